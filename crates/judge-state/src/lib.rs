//! The [rules](tollgate_rules), applied to a log and kept on a disk.
//!
//! This crate knows nothing of Raft or of the network. A replica feeds a [`state::Machine`] the
//! entries that Raft has committed. A mirror feeds the same code through a [`LogReplayer`], so it
//! makes the same heads and snapshots as an honest replica.

pub mod errands;
pub mod feed;
pub mod halt;
pub mod host;
mod log_replayer;
pub mod metrics;
pub mod payloads;
pub mod position;
mod reserve;
pub mod state;
pub mod store;
mod threads;
pub mod timing;

pub use halt::Stopped;
pub use host::LocalHost;
pub use log_replayer::{
    AppliedEntry, CheckedEntry, Durable, LiveRules, LogReplayer, Transactions, Witness,
};
pub use position::Position;
pub use reserve::touch_program;
pub use state::{STRETCH_BYTES, TABLES};
pub use store::describe_footprint;
pub use threads::{Threads, cores};
use tollgate_wire::ReplicaId;
