//! An index of the moves and audits whose clocks are running.
//!
//! A deadline allows only for the moves that were counted before it. So a party that has lost track of its moves
//! must be told of them in that order, and not in the order of their answers.

use std::collections::BTreeMap;
use std::ops::Range;

use tollgate_protocol::{AnswerNo, AssertionNo, SequenceNo};

use crate::answers::answer::Answer;
use crate::rows::numbers::AccountNo;

/// It mirrors the disputes' rows, and is not saved. Only queries read it.
#[derive(Default)]
pub(crate) struct Demands(BTreeMap<(AccountNo, SequenceNo), (AnswerNo, AssertionNo)>);

impl Demands {
    pub fn insert(
        &mut self,
        debtor: AccountNo,
        sequence: SequenceNo,
        answer: AnswerNo,
        at: AssertionNo,
    ) {
        self.0.insert((debtor, sequence), (answer, at));
    }

    /// Takes note of the audit of `answer`, if that is owed.
    pub fn insert_audit(&mut self, answer: &Answer) {
        let owed = answer.audit.as_ref().and_then(|audit| audit.owed().zip(audit.auditor));
        if let Some(((_, sequence), auditor)) = owed {
            self.insert(auditor, sequence, answer.no, AssertionNo::default());
        }
    }

    pub fn remove(&mut self, debtor: AccountNo, sequence: SequenceNo) {
        self.0.remove(&(debtor, sequence));
    }

    /// Those of `debtor` that have these `sequences`, in order.
    pub fn of(
        &self,
        debtor: AccountNo,
        sequences: Range<SequenceNo>,
    ) -> impl Iterator<Item = (SequenceNo, AnswerNo, AssertionNo)> {
        let keys = (debtor, sequences.start)..(debtor, sequences.end.max(sequences.start));
        self.0.range(keys).map(|(&(_, sequence), &(answer, at))| (sequence, answer, at))
    }
}
