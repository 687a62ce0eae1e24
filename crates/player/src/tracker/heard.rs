//! The assertions that the feed has brought. It may bring one before any of our games has come to it.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{AnswerNo, AssertionNo, AssertionView, Dissection, Move, Transaction};

/// About 40 MB, with dissections of 32 segments. One that is forgotten costs a query if it turns out to be needed.
const CAPACITY: usize = 1 << 16;

const FIRST: AssertionNo = AssertionNo(0);
const LAST: AssertionNo = AssertionNo(u32::MAX);

#[derive(Default)]
pub(super) struct Heard {
    assertions: BTreeMap<(AnswerNo, AssertionNo), AssertionView>,
    /// The same, after their parents.
    by_parent: BTreeSet<(AnswerNo, AssertionNo, AssertionNo)>,
}

impl Heard {
    pub fn insert(&mut self, answer: AnswerNo, assertion: AssertionView) {
        self.by_parent.insert((answer, assertion.parent, assertion.no));
        self.assertions.insert((answer, assertion.no), assertion);
        if self.assertions.len() > CAPACITY
            && let Some(((answer, no), oldest)) = self.assertions.pop_first()
        {
            self.by_parent.remove(&(answer, oldest.parent, no));
        }
    }

    pub fn get(&self, answer: AnswerNo, no: AssertionNo) -> Option<&AssertionView> {
        self.assertions.get(&(answer, no))
    }

    pub fn replies_to(
        &self,
        answer: AnswerNo,
        parent: AssertionNo,
    ) -> impl Iterator<Item = &AssertionView> {
        let replies = self.by_parent.range((answer, parent, FIRST)..=(answer, parent, LAST));
        replies.map(|&(answer, _, no)| &self.assertions[&(answer, no)])
    }

    /// Whether no later assertion on the answer has been heard of.
    pub fn is_newest(&self, answer: AnswerNo, no: AssertionNo) -> bool {
        self.assertions.range((answer, no)..=(answer, LAST)).nth(1).is_none()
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
        self.assertions.extract_if((answer, FIRST)..=(answer, LAST), |_, _| true).for_each(drop);
        let all = (answer, FIRST, FIRST)..=(answer, LAST, LAST);
        self.by_parent.extract_if(all, |_| true).for_each(drop);
    }
}
