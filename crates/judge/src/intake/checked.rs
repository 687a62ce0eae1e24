//! What goes from a replica that has screened a batch to the leader, and what comes back.

use borsh::{BorshDeserialize, BorshSerialize};

use super::pipeline::BATCH_WEIGHT;
use super::queue::Flow;
use crate::state::Effects;

/// Acts that have passed every check that needs no state, ready to be copied into an entry.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checked {
    pub flow: Flow,
    /// The [full cost](tollgate_protocol::Batch::full_cost) of the batch as it was sent.
    pub full_cost: u64,
    /// Four answers of a challenge of many count as one.
    pub acts: usize,
    pub command: Vec<u8>,
}

impl Checked {
    /// What is left of its cost once its signatures are checked, in units of roughly 5 ns.
    pub fn weight(&self) -> u64 {
        BATCH_WEIGHT + (self.command.len() + 100 * self.acts) as u64
    }
}

/// What the rules made of a checked batch.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Applied {
    pub effects: Effects,
    /// From being proposed until it was committed. All its other waits were for a processor.
    pub trip_us: u64,
}

/// None if the leader changed or could not be reached. The batch may yet be applied.
pub(crate) type Fate = Option<Applied>;
