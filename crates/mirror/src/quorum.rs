//! Whose word a mirror takes.

use tollgate_protocol::REPLICAS;

/// How many replicas must sign something before a mirror acts on it.
pub const QUORUM: usize = REPLICAS / 2 + 1;
