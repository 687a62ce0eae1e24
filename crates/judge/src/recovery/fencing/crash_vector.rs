//! A roster as it travels. It goes with heartbeats, so it should fit a small packet.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_wire::REPLICAS;

use super::incarnation::{Credential, Incarnation};
use super::record::{Credentials, Record, SignedHistory, SignedLoss};
use crate::ReplicaId;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct CrashVector {
    /// Its own place in `latest` says which process it is, since a superseded one sends no vector.
    pub sender: ReplicaId,
    pub history: Option<SignedHistory>,
    pub loss: Option<SignedLoss>,
    pub latest: Credentials,
    joined: [Joined; REPLICAS],
}

/// Which incarnation of a replica last had a recovery bound, in few bytes.
#[derive(BorshSerialize, BorshDeserialize)]
enum Joined {
    /// None, or an earlier one on the disk that began the history. The receiver assumes that disk anyway.
    Unsaid,
    Latest,
    Earlier(Box<Credential>),
}

impl CrashVector {
    pub fn of(sender: ReplicaId, record: &Record) -> Self {
        let joined = |replica: usize| {
            let joined = record.joined[replica].as_ref()?;
            let first_disk = record.history()?.first_disk(replica as ReplicaId);
            match joined.incarnation() {
                it if it == record.latest[replica].as_ref()?.incarnation() => Some(Joined::Latest),
                it if Some(it.born) == first_disk => None,
                _ => Some(Joined::Earlier(joined.clone().into())),
            }
        };
        let joined = std::array::from_fn(|replica| joined(replica).unwrap_or(Joined::Unsaid));
        Self {
            sender,
            history: record.history,
            loss: record.loss,
            latest: record.latest.clone(),
            joined,
        }
    }

    /// The latest incarnation of `replica` that the sender has heard of.
    pub fn incarnation(&self, replica: ReplicaId) -> Option<Incarnation> {
        Some(self.latest.get(replica as usize)?.as_ref()?.incarnation())
    }

    pub fn joined(&self) -> Credentials {
        std::array::from_fn(|replica| match &self.joined[replica] {
            Joined::Unsaid => None,
            Joined::Latest => self.latest[replica].clone(),
            Joined::Earlier(credential) => Some((**credential).clone()),
        })
    }
}
