//! Many answers, named in two bytes each.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::AnswerNo;

/// One or more answers, in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answers {
    first: AnswerNo,
    /// From each to the next.
    gaps: Vec<u16>,
}

impl Answers {
    /// The most that one transaction has [room](crate::Batch::room_of) for.
    pub const MOST: usize = 256;

    /// A list of one.
    pub fn new(first: AnswerNo) -> Self {
        Self { first, gaps: Vec::new() }
    }

    /// Shares `answers` out among lists, in their order. A list ends when it is full, or when the
    /// next answer is not a little way after its last.
    pub fn pack(answers: impl IntoIterator<Item = AnswerNo>) -> Vec<Self> {
        let mut lists = Vec::<Self>::new();
        let mut last = AnswerNo(0);
        for answer in answers {
            let gap = answer.0.checked_sub(last.0).and_then(|gap| gap.try_into().ok());
            match lists.last_mut().filter(|list| list.count() < Self::MOST).zip(gap) {
                Some((list, gap)) => list.gaps.push(gap),
                None => lists.push(Self::new(answer)),
            }
            last = answer;
        }
        lists
    }

    /// How many it names.
    pub fn count(&self) -> usize {
        1 + self.gaps.len()
    }

    /// Each in turn.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = AnswerNo> {
        let later = self.gaps.iter().scan(self.first, |answer, &gap| {
            answer.0 = answer.0.saturating_add(gap.into());
            Some(*answer)
        });
        std::iter::once(self.first).chain(later)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_answers_come_back_in_their_order(
            mut numbers in vec(prop_oneof![9 => 0..200_000u64, 1 => any::<u64>()], 0..900),
            is_sorted: bool,
        ) {
            if is_sorted {
                numbers.sort();
            }
            let lists = Answers::pack(numbers.iter().copied().map(AnswerNo));
            prop_assert!(lists.iter().all(|list| list.count() <= Answers::MOST));
            let unpacked = lists.iter().flat_map(Answers::iter).map(|answer| answer.0);
            prop_assert_eq!(Vec::from_iter(unpacked), numbers);
        }
    }
}
