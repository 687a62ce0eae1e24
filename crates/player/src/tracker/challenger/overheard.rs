//! Dissections and calls that the feed brought before any of our games had got to them.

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
pub(super) struct EarlyEvents {
    dissections: BTreeMap<(AnswerNo, Interval), Dissection>,
    /// A reply that shows us a follower may be older than its call.
    calls: BTreeMap<AnswerNo, SequenceNo>,
}

impl EarlyEvents {
    pub fn insert(&mut self, answer: AnswerNo, interval: Interval, dissection: Dissection) {
        self.dissections.insert((answer, interval), dissection);
        if self.dissections.len() > CAPACITY {
            self.dissections.pop_first();
        }
    }

    pub fn get(&self, answer: AnswerNo, interval: Interval) -> Option<Dissection> {
        self.dissections.get(&(answer, interval)).cloned()
    }

    pub fn insert_call(&mut self, answer: AnswerNo, sequence: SequenceNo) {
        self.calls.insert(answer, sequence);
        if self.calls.len() > CAPACITY {
            self.calls.pop_first();
        }
    }

    pub fn call(&self, answer: AnswerNo) -> Option<SequenceNo> {
        self.calls.get(&answer).copied()
    }

    pub fn forget(&mut self, answer: AnswerNo) {
        self.calls.remove(&answer);
        self.dissections.extract_if(keys_of(answer), |_, _| true).for_each(drop);
    }
}

fn keys_of(answer: AnswerNo) -> RangeInclusive<(AnswerNo, Interval)> {
    let least = Interval::Nodes { start: NodeIndex(0), end: NodeIndex(0) };
    (answer, least)..=(answer, Interval::of_step(NodeIndex(u32::MAX), StepIndex(u32::MAX)))
}
