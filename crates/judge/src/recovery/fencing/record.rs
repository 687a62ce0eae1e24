//! What a replica keeps on its disk beside Raft's vote.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollgate_protocol::{Genesis, Signed, encode};
use tollgate_wire::REPLICAS;

use super::incarnation::Credential;
use crate::consensus::peer::{Disk, HistoryStart, Vouch};
use crate::{Boot, ReplicaId};

/// One incarnation of each replica.
pub type Credentials = [Option<Credential>; REPLICAS];

/// The start of a history with the operator's signature, so that any replica may pass it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHistory {
    pub start: HistoryStart,
    signature: [u8; 64],
}

impl SignedHistory {
    const INHERITED: Self = Self { start: HistoryStart::INHERITED, signature: [0; 64] };

    pub fn new(order: &Signed<HistoryStart>) -> Self {
        Self { start: order.body, signature: order.signature }
    }

    pub fn is_valid(&self, genesis: &Genesis) -> bool {
        let order =
            Signed { body: self.start, signer: genesis.operator, signature: self.signature };
        *self == Self::INHERITED || order.verify(genesis.cluster).is_ok()
    }
}

/// A vouch that accepts a loss, with the operator's signature, so that any replica may pass it on.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct SignedLoss {
    boot: Boot,
    /// See [`Vouch::known_epoch`].
    pub known_epoch: u64,
    signature: [u8; 64],
}

impl SignedLoss {
    pub fn new(vouch: &Signed<Vouch>) -> Self {
        let Vouch { boot, known_epoch, .. } = vouch.body;
        Self { boot, known_epoch, signature: vouch.signature }
    }

    pub fn is_valid(&self, genesis: &Genesis) -> bool {
        let body = Vouch { boot: self.boot, accepts_loss: true, known_epoch: self.known_epoch };
        let vouch = Signed { body, signer: genesis.operator, signature: self.signature };
        vouch.verify(genesis.cluster).is_ok()
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    /// The latest incarnations that this replica has heard of.
    pub(super) latest: Credentials,
    /// The latest that have had a recovery bound in this history.
    pub(super) joined: Credentials,
    /// The relocation's serial under which this disk last had a bound, if it has had one.
    pub(super) serial: Option<u64>,
    pub(super) disk: Disk,
    /// See [`Report::born`](crate::Report::born).
    pub(super) born: Option<Boot>,
    pub(super) history: Option<SignedHistory>,
    /// See [`CommitMark`](crate::payloads::CommitMark).
    pub(super) committed: u64,
    /// See [`Roster::note_loss`](super::Roster::note_loss).
    pub(super) loss: Option<SignedLoss>,
}

impl Record {
    /// The record of a disk that holds a backup.
    pub fn of_backup() -> Self {
        Self { disk: Disk::Restored, ..Self::default() }
    }

    /// The record of a disk that an upgrade has written. It holds all that the judge has committed.
    pub fn of_upgrade() -> Self {
        Self { disk: Disk::Whole, history: Some(SignedHistory::INHERITED), ..Self::default() }
    }

    /// What the record `saved` is worth on a copy of its disk, which may lack anything since.
    pub fn of_copy(saved: &[u8]) -> io::Result<Bytes> {
        let copy = Self { disk: Disk::Blank, born: None, ..borsh::from_slice(saved)? };
        Ok(encode(&copy).into())
    }

    /// Whether the record `saved` calls its disk whole. It reads only the fields with which records have
    /// begun since the data directory's format 5, so an upgrade can ask too.
    pub fn is_of_whole_disk(mut saved: &[u8]) -> io::Result<bool> {
        let (_, _, _, disk) =
            <(Credentials, Credentials, Option<u64>, Disk)>::deserialize(&mut saved)?;
        Ok(disk == Disk::Whole)
    }

    pub(super) fn history(&self) -> Option<HistoryStart> {
        self.history.map(|it| it.start)
    }

    /// The only disk of `replica` that can be whole, if this record knows which that is.
    pub(super) fn disk_in_use(&self, replica: ReplicaId) -> Option<Boot> {
        let joined = self.joined[replica as usize].as_ref().map(|it| it.incarnation().born);
        joined.or_else(|| self.history()?.first_disk(replica))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `operator wait` would begin a history from it, though the operator restored no backup there.
    #[test]
    fn a_copy_of_a_restored_disk_is_not_marked_restored() {
        let copy = Record::of_copy(&encode(&Record::of_backup())).unwrap();
        assert_eq!(borsh::from_slice::<Record>(&copy).unwrap().disk, Disk::Blank);
    }
}
