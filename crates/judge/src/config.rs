//! What a replica is started with.

use tollgate_protocol::{Genesis, Identity};
use tollgate_wire::ReplicaId;

/// Which replica of which judge to be.
#[derive(Clone, Debug)]
pub struct Config {
    /// This replica.
    pub id: ReplicaId,
    /// The same on all five.
    pub genesis: Genesis,
    /// Its own key, which the genesis lists.
    pub identity: Identity,
    /// How much log to keep. A peer that falls further behind is sent a snapshot, and a mirror
    /// must ask for one.
    pub log_retention_bytes: u64,
}

impl Config {
    /// The default.
    pub const LOG_RETENTION_BYTES: u64 = crate::state::LOG_RETENTION_BYTES;
}
