//! Which history of the judge a client is in.
//!
//! A restore begins a new epoch of terms. Log time, the feed's cursors and answers' numbers then go
//! back, so all that a client knew is void. A replica in another epoch is of no use to it until
//! enough of them agree, so that no one replica can make it start again.

use tollgate_protocol::TERMS_PER_EPOCH;
use tollgate_wire::{Pulse, ReplicaId};

/// So many replicas must name a leader in a later epoch. An earlier one takes a majority, since
/// replicas from before a restore may still be running.
const WITNESSES: usize = 2;

pub(crate) struct Epochs {
    /// At first, that of the first leader heard of.
    current: Option<u64>,
    /// In which each replica names a leader now.
    named: Vec<Option<u64>>,
}

/// What a pulse's epoch is to a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Age {
    Current,
    /// Nothing that it says can be compared with what the client knows.
    Foreign,
    /// It has just taken the place of another.
    New,
}

impl Epochs {
    pub(crate) fn new(replicas: u64) -> Self {
        Self { current: None, named: vec![None; replicas as usize] }
    }

    pub(crate) fn current(&self) -> Option<u64> {
        self.current
    }

    pub(crate) fn handle_pulse(&mut self, replica: ReplicaId, pulse: Pulse) -> Age {
        let epoch = pulse.term / TERMS_PER_EPOCH;
        let named = pulse.leader.map(|_| epoch);
        self.named[replica as usize] = named;
        self.current = self.current.or(named);
        if self.current == Some(epoch) {
            return Age::Current;
        }
        let needed = if Some(epoch) > self.current { WITNESSES } else { self.named.len() / 2 + 1 };
        if self.named.iter().filter(|&&it| it == Some(epoch)).count() < needed {
            return Age::Foreign;
        }
        self.current = Some(epoch);
        Age::New
    }

    pub(crate) fn handle_loss(&mut self, replica: ReplicaId) {
        self.named[replica as usize] = None;
    }
}
