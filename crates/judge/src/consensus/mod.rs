//! Agreeing on the log: the Raft adapter, calls between replicas, and linearizable reads.

pub(crate) mod append_validation;
pub(crate) mod codec;
pub(crate) mod merging;
pub(crate) mod peer;
pub(crate) mod raft;
pub(crate) mod read_index;
pub(crate) mod read_queue;
pub(crate) mod reads;
pub(crate) mod receipts;
pub(crate) mod term_limit;
