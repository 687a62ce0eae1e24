//! The assertions that the feed has brought. It may bring one before any of our games has come to it.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use tollgate_protocol::{AnswerNo, AssertionNo, AssertionView, Dissection, Move, Transaction};

/// About 40 MB, with dissections of 32 segments. One that is forgotten costs a query if it turns out to be needed.
const CAPACITY: usize = 1 << 16;

/// The challenge, six dissections and the pick of a step.
const USUAL_ASSERTIONS: usize = 8;

#[derive(Default)]
pub(super) struct Heard {
    by_answer: FxHashMap<AnswerNo, Assertions>,
    /// The keys of that. The oldest answer is the first to be forgotten.
    answers: BTreeSet<AnswerNo>,
    count: usize,
}

/// Those on one answer, which lie side by side since a move reads several. There is at least one.
struct Assertions {
    /// In order of number.
    views: VecDeque<AssertionView>,
    /// Each one's parent and number, in that order.
    by_parent: VecDeque<(AssertionNo, AssertionNo)>,
}

impl Assertions {
    fn get(&self, no: AssertionNo) -> Option<&AssertionView> {
        self.views.get(self.views.binary_search_by_key(&no, |it| it.no).ok()?)
    }

    /// Says whether its number is new.
    fn insert(&mut self, view: AssertionView) -> bool {
        let place = self.views.binary_search_by_key(&view.no, |it| it.no);
        place.into_iter().for_each(|index| self.remove(index));
        let key = (view.parent, view.no);
        self.by_parent.insert(self.by_parent.partition_point(|it| *it < key), key);
        self.views.insert(place.unwrap_or_else(|index| index), view);
        place.is_err()
    }

    fn remove(&mut self, index: usize) {
        let Some(view) = self.views.remove(index) else { return };
        self.by_parent.remove(self.by_parent.partition_point(|it| *it < (view.parent, view.no)));
    }
}

impl Heard {
    pub fn insert(&mut self, answer: AnswerNo, assertion: AssertionView) {
        let assertions = self.by_answer.entry(answer).or_insert_with(|| {
            self.answers.insert(answer);
            Assertions {
                views: VecDeque::with_capacity(USUAL_ASSERTIONS),
                by_parent: VecDeque::with_capacity(USUAL_ASSERTIONS),
            }
        });
        self.count += usize::from(assertions.insert(assertion));
        if self.count > CAPACITY
            && let Some(&oldest) = self.answers.first()
            && let Some(assertions) = self.by_answer.get_mut(&oldest)
        {
            assertions.remove(0);
            self.count -= 1;
            if assertions.views.is_empty() {
                self.forget(oldest);
            }
        }
    }

    pub fn get(&self, answer: AnswerNo, no: AssertionNo) -> Option<&AssertionView> {
        self.by_answer.get(&answer)?.get(no)
    }

    pub fn replies_to(
        &self,
        answer: AnswerNo,
        parent: AssertionNo,
    ) -> impl Iterator<Item = &AssertionView> {
        self.by_answer.get(&answer).into_iter().flat_map(move |assertions| {
            let first = assertions.by_parent.partition_point(|it| it.0 < parent);
            let replies = assertions.by_parent.range(first..).take_while(move |it| it.0 == parent);
            replies.filter_map(|&(_, no)| assertions.get(no))
        })
    }

    /// Whether no later assertion on the answer has been heard of.
    pub fn is_newest(&self, answer: AnswerNo, no: AssertionNo) -> bool {
        self.by_answer.get(&answer).and_then(|it| it.views.back()).is_none_or(|last| last.no <= no)
    }

    /// The assertion that somebody else has made with the same move.
    pub fn same_reply(&self, answer: AnswerNo, ours: &Transaction) -> Option<&AssertionView> {
        let Transaction::Move(Move {
            reply_to, segment, dissection: Dissection::Stated(ours), ..
        }) = ours
        else {
            return None;
        };
        let is_same = |it: &&AssertionView| it.segment == *segment && it.dissection == *ours;
        self.replies_to(answer, *reply_to).filter(is_same).last()
    }

    pub fn forget(&mut self, answer: AnswerNo) {
        if let Some(assertions) = self.by_answer.remove(&answer) {
            self.answers.remove(&answer);
            self.count -= assertions.views.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Side;

    use super::*;
    use crate::trace::ANY_RUN;

    fn view(no: u32, parent: u32) -> AssertionView {
        let (no, parent) = (AssertionNo(no), AssertionNo(parent));
        let dissection = [].into();
        AssertionView { no, parent, segment: 0, side: Side::Server, interval: ANY_RUN, dissection }
    }

    fn replies(heard: &Heard, answer: u64, parent: u32) -> Vec<u32> {
        heard.replies_to(AnswerNo(answer), AssertionNo(parent)).map(|it| it.no.0).collect()
    }

    #[test]
    fn assertions_may_come_in_any_order_and_again_with_their_parents() {
        let mut heard = Heard::default();
        for (no, parent) in [(4, u32::MAX), (2, 1), (5, 2), (3, 1), (4, 1), (2, 1)] {
            heard.insert(AnswerNo(7), view(no, parent));
        }
        assert_eq!(replies(&heard, 7, 1), [2, 3, 4]);
        assert_eq!(replies(&heard, 7, u32::MAX), []);
        assert_eq!([4, 5].map(|no| heard.is_newest(AnswerNo(7), AssertionNo(no))), [false, true]);
        heard.forget(AnswerNo(7));
        assert_eq!((heard.count, heard.answers.len()), (0, 0));
    }

    #[test]
    fn the_first_assertions_of_the_oldest_answer_make_room() {
        let mut heard = Heard::default();
        (1..=CAPACITY as u32 - 1).for_each(|no| heard.insert(AnswerNo(9), view(no, 0)));
        heard.insert(AnswerNo(8), view(1, 0));
        (1..=2).for_each(|no| heard.insert(AnswerNo(10), view(no, 0)));
        assert_eq!((replies(&heard, 8, 0), replies(&heard, 10, 0)), (vec![], vec![1, 2]));
        assert_eq!((replies(&heard, 9, 0)[0], heard.count, heard.answers.len()), (2, CAPACITY, 2));
    }
}
