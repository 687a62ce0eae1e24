//! A set of answers' numbers, which come in runs.
//!
//! A tree with a key for each of a storm's disputes does not stay in the processor's cache. One with a key for each
//! word of bits does.

use std::collections::BTreeMap;
use std::iter;

use tollgate_protocol::AnswerNo;

/// It keeps no word that is zero.
#[derive(Default)]
pub(super) struct AnswerSet(BTreeMap<u64, u64>);

/// The number of its word, and its bit there.
fn split(no: AnswerNo) -> (u64, u64) {
    (no.0 / 64, 1 << (no.0 % 64))
}

impl AnswerSet {
    pub fn contains(&self, no: AnswerNo) -> bool {
        let (number, bit) = split(no);
        self.0.get(&number).is_some_and(|word| word & bit != 0)
    }

    pub fn insert(&mut self, no: AnswerNo) {
        let (number, bit) = split(no);
        *self.0.entry(number).or_default() |= bit;
    }

    pub fn remove(&mut self, no: AnswerNo) {
        let (number, bit) = split(no);
        let Some(word) = self.0.get_mut(&number) else { return };
        *word &= !bit;
        if *word == 0 {
            self.0.remove(&number);
        }
    }

    pub fn first_from(&self, first: AnswerNo) -> Option<AnswerNo> {
        self.iter_from(first).next()
    }

    /// Those from `first` on, in order.
    pub fn iter_from(&self, first: AnswerNo) -> impl Iterator<Item = AnswerNo> {
        let numbers = self.0.range(split(first).0..).flat_map(|(&number, &word)| {
            let left = iter::successors(Some(word), |it| Some(it & (it - 1)).filter(|&it| it != 0));
            left.map(move |left| AnswerNo(number * 64 + u64::from(left.trailing_zeros())))
        });
        numbers.skip_while(move |&no| no < first)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_behaves_as_a_tree(
            steps in vec((prop_oneof![0..200_u64, u64::MAX - 70..], any::<bool>()), 0..200),
        ) {
            let (mut set, mut tree) = (AnswerSet::default(), BTreeSet::new());
            for (no, is_insert) in steps {
                let no = AnswerNo(no);
                if is_insert {
                    set.insert(no);
                    tree.insert(no);
                } else {
                    set.remove(no);
                    tree.remove(&no);
                }
                prop_assert_eq!(set.contains(no), is_insert);
                prop_assert!(set.iter_from(no).eq(tree.range(no..).copied()));
            }
            tree.into_iter().for_each(|no| set.remove(no));
            prop_assert!(set.0.is_empty());
        }
    }
}
