//! The types that `openraft` is generic over.

use std::fmt;

use bytes::Bytes;
use openraft::impls::{EmptyNode, leader_id_std};

use super::responder::Responder;
use super::runtime::Seeded;
use crate::ReplicaId;
use crate::payloads::Held;
use crate::state::Effects;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Commands,
        R = Vec<Effects>,
        NodeId = ReplicaId,
        Node = EmptyNode,
        LeaderId = leader_id_std::LeaderId<u64, ReplicaId>,
        Responder<T> = Responder<T>,
        AsyncRuntime = Seeded,
);

/// What an entry holds: [`Command`](crate::state::Command)s in Borsh, end to end. They stay bytes
/// until they are applied, so replicating an entry copies it and never parses it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Commands {
    pub bytes: Bytes,
    /// Its claims' payloads, on its way into the log. They are no part of the entry.
    pub payloads: Held,
}

impl Commands {
    pub fn new(bytes: Bytes) -> Self {
        Self { bytes, payloads: Held::default() }
    }
}

impl fmt::Display for Commands {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes of commands", self.bytes.len())
    }
}
