//! Dissections that the feed brought before any of our games had got to them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tollgate_protocol::{AnswerNo, Interval, NodeIndex, Root, SequenceNo, StepIndex};

/// About 50 MB at the default arity. One that is forgotten costs a query if it turns out to be needed.
const CAPACITY: usize = 1 << 16;

#[derive(Clone)]
pub(super) struct Dissection {
    pub roots: Arc<[Root]>,
    /// That of the picks of the games that were waiting for it.
    pub sequence: SequenceNo,
}

#[derive(Default)]
pub(super) struct Overheard(BTreeMap<(AnswerNo, Interval), Dissection>);

impl Overheard {
    pub fn insert(&mut self, answer: AnswerNo, interval: Interval, dissection: Dissection) {
        self.0.insert((answer, interval), dissection);
        if self.0.len() > CAPACITY {
            self.0.pop_first();
        }
    }

    pub fn get(&self, answer: AnswerNo, interval: Interval) -> Option<Dissection> {
        self.0.get(&(answer, interval)).cloned()
    }

    pub fn forget(&mut self, answer: AnswerNo) {
        self.0.extract_if(keys_of(answer), |_, _| true).for_each(drop);
    }
}

fn keys_of(answer: AnswerNo) -> RangeInclusive<(AnswerNo, Interval)> {
    let least = Interval::Nodes { start: NodeIndex(0), end: NodeIndex(0) };
    (answer, least)..=(answer, Interval::of_step(NodeIndex(u32::MAX), StepIndex(u32::MAX)))
}
