//! A map from answers' numbers, which come in runs.
//!
//! A tree with a key for each of a storm's disputes does not stay in the processor's cache, and a hash
//! table would now and then have one check move all of it. So this is a small tree of short arrays.

use std::collections::BTreeMap;

use tollgate_protocol::AnswerNo;

const WIDTH: u64 = 32;

type Block<T> = [Option<Box<T>>; WIDTH as usize];

/// It keeps no block that is empty.
pub(super) struct ByAnswer<T>(BTreeMap<u64, Box<Block<T>>>);

impl<T> Default for ByAnswer<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

fn place(no: AnswerNo) -> (u64, usize) {
    (no.0 / WIDTH, (no.0 % WIDTH) as usize)
}

impl<T> ByAnswer<T> {
    /// Its memory, beside that of the values.
    pub fn bytes(&self) -> usize {
        self.0.len() * size_of::<Block<T>>()
    }

    pub fn get(&self, no: AnswerNo) -> Option<&T> {
        let (block, slot) = place(no);
        self.0.get(&block)?[slot].as_deref()
    }

    pub fn get_mut(&mut self, no: AnswerNo) -> Option<&mut T> {
        let (block, slot) = place(no);
        self.0.get_mut(&block)?[slot].as_deref_mut()
    }

    pub fn insert(&mut self, no: AnswerNo, value: T) -> &mut T {
        let (block, slot) = place(no);
        self.0.entry(block).or_default()[slot].insert(Box::new(value))
    }

    pub fn remove(&mut self, no: AnswerNo) -> Option<Box<T>> {
        let (block, slot) = place(no);
        let slots = self.0.get_mut(&block)?;
        let value = slots[slot].take();
        if slots.iter().all(Option::is_none) {
            self.0.remove(&block);
        }
        value
    }

    /// The first number from `from` on that has a value.
    pub fn first_from(&self, from: AnswerNo) -> Option<AnswerNo> {
        let numbers = self.0.range(place(from).0..).flat_map(|(block, slots)| {
            (0..)
                .zip(slots.iter())
                .filter(|(_, it)| it.is_some())
                .map(move |(slot, _)| block * WIDTH + slot)
        });
        numbers.map(AnswerNo).find(|&no| no >= from)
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
                prop_assert!(map.bytes() >= tree.len() * size_of::<Box<usize>>());
                if is_insert {
                    map.insert(no, step);
                    tree.insert(no, step);
                } else {
                    prop_assert_eq!(map.remove(no).map(|it| *it), tree.remove(&no));
                }
            }
            tree.into_keys().for_each(|no| _ = map.remove(no));
            prop_assert_eq!(map.bytes(), 0);
        }
    }
}
