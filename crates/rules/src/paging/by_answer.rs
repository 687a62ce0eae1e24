//! A map from answers' numbers, which come in runs.
//!
//! A tree with a key for each of a storm's disputes does not stay in the processor's cache, and a hash
//! table would now and then have one check move all of it. So this is a fixed table of short arrays.
//! An array whose place in the table is taken goes to a tree.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::AnswerNo;

const WIDTH: u64 = 32;
/// Answers that are this many blocks apart want the same place. That is two minutes of a busy market.
const PLACES: usize = if cfg!(test) { 2 } else { 1 << 13 };

struct Block<T> {
    number: u64,
    slots: [Option<T>; WIDTH as usize],
}

/// It keeps no block that is empty.
pub(super) struct ByAnswer<T> {
    /// It is whole from the start, so that no check has to fill it.
    table: Vec<Option<Box<Block<T>>>>,
    displaced: BTreeMap<u64, Box<Block<T>>>,
    /// Those of all blocks.
    numbers: BTreeSet<u64>,
}

impl<T> Default for ByAnswer<T> {
    fn default() -> Self {
        let table = std::iter::repeat_with(|| None).take(PLACES).collect();
        Self { table, displaced: BTreeMap::new(), numbers: BTreeSet::new() }
    }
}

/// The number of its block, and its slot there.
fn split(no: AnswerNo) -> (u64, usize) {
    (no.0 / WIDTH, (no.0 % WIDTH) as usize)
}

fn place(number: u64) -> usize {
    number as usize % PLACES
}

impl<T> ByAnswer<T> {
    /// The memory that grows with its values, beside what they point to.
    pub fn bytes(&self) -> usize {
        self.numbers.len() * size_of::<Block<T>>()
    }

    #[inline]
    pub fn get(&self, no: AnswerNo) -> Option<&T> {
        let (number, slot) = split(no);
        self.block(number)?.slots[slot].as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, no: AnswerNo) -> Option<&mut T> {
        let (number, slot) = split(no);
        self.block_mut(number)?.slots[slot].as_mut()
    }

    pub fn insert(&mut self, no: AnswerNo, value: T) -> &mut T {
        let (number, slot) = split(no);
        if self.numbers.insert(number) {
            let block = Box::new(Block { number, slots: Default::default() });
            match &mut self.table[place(number)] {
                Some(_) => _ = self.displaced.insert(number, block),
                free => *free = Some(block),
            }
        }
        self.block_mut(number).expect("it has a block").slots[slot].insert(value)
    }

    pub fn remove(&mut self, no: AnswerNo) -> Option<T> {
        let (number, slot) = split(no);
        let slots = &mut self.block_mut(number)?.slots;
        let value = slots[slot].take();
        if slots.iter().all(Option::is_none) {
            self.numbers.remove(&number);
            self.table[place(number)].take_if(|block| block.number == number);
            self.displaced.remove(&number);
        }
        value
    }

    /// The first number from `from` on that has a value.
    pub fn first_from(&self, from: AnswerNo) -> Option<AnswerNo> {
        let blocks = self.numbers.range(split(from).0..).filter_map(|&number| self.block(number));
        let numbers = blocks.flat_map(|block| {
            let taken = (0..).zip(&block.slots).filter(|(_, it)| it.is_some());
            taken.map(|(slot, _)| block.number * WIDTH + slot)
        });
        numbers.map(AnswerNo).find(|&no| no >= from)
    }

    #[inline]
    fn block(&self, number: u64) -> Option<&Block<T>> {
        match &self.table[place(number)] {
            Some(block) if block.number == number => Some(block),
            Some(_) | None => self.displaced.get(&number).map(|block| &**block),
        }
    }

    #[inline]
    fn block_mut(&mut self, number: u64) -> Option<&mut Block<T>> {
        match &mut self.table[place(number)] {
            Some(block) if block.number == number => Some(block),
            Some(_) | None => self.displaced.get_mut(&number).map(|block| &mut **block),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_behaves_as_a_tree_and_frees_what_it_no_longer_needs(
            steps in vec((prop_oneof![0..100_u64, u64::MAX - 40..], any::<bool>()), 0..200),
        ) {
            let (mut map, mut tree) = (ByAnswer::default(), BTreeMap::new());
            for (step, (no, is_insert)) in steps.into_iter().enumerate() {
                let no = AnswerNo(no);
                prop_assert_eq!(map.first_from(no), tree.range(no..).next().map(|(&no, _)| no));
                prop_assert_eq!(map.get(no), tree.get(&no));
                prop_assert_eq!(map.get_mut(no), tree.get_mut(&no));
                prop_assert!(map.bytes() >= tree.len() * size_of::<usize>());
                if is_insert {
                    map.insert(no, step);
                    tree.insert(no, step);
                } else {
                    prop_assert_eq!(map.remove(no), tree.remove(&no));
                }
            }
            tree.into_keys().for_each(|no| _ = map.remove(no));
            prop_assert_eq!(map.bytes(), 0);
        }
    }
}
