//! Which of two processes that run under one replica's number is the later.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Genesis, Identity, Signable, Signed};
use tollgate_wire::Relocation;

use crate::{Boot, Position, ReplicaId};

/// One process of one replica. The greater succeeds the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Incarnation {
    pub rank: Rank,
    /// Where the judge's log had got to when it came to rejoin, and until then what its predecessor
    /// had here. That is a clock which does not go back, so it outdoes any earlier start, even one
    /// that nobody within reach has heard of.
    pub since: Position,
    /// Orders the processes that are equal so far. It begins as the time of the start, and a process that has
    /// yet to take part in Raft may raise it, so a wrong clock keeps nobody out.
    pub number: u64,
    /// Breaks a tie.
    pub boot: Boot,
    /// Its disk: see [`Report::born`](crate::Report::born).
    pub born: Boot,
}

/// What the operator has said of a process. Only `operator replace` can outdo it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Rank {
    /// That of the replica's relocation when the process started.
    pub serial: u64,
    /// False on a disk that last had a recovery bound under an earlier serial. The disk may have been carried
    /// to the new host, or the old host may have been given the new file. So such a process may
    /// take an empty place, and never a successor's. A disk that has had no bound ranks as an empty one.
    pub is_on_own_disk: bool,
}

impl Signable for Incarnation {
    const PURPOSE: &'static str = "tollgate 1 incarnation";
}

/// An incarnation with its proof, so that any replica may pass it on and none can make one up.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    signed: Signed<Incarnation>,
    /// The operator's word for the serial, unless that is 0.
    relocation: Option<Relocation>,
}

impl Credential {
    pub fn sign(
        genesis: &Genesis,
        identity: &Identity,
        incarnation: Incarnation,
        relocation: Option<Relocation>,
    ) -> Self {
        Self { signed: identity.sign(genesis.cluster, incarnation), relocation }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.signed.body
    }

    pub fn is_valid(&self, genesis: &Genesis, replica: ReplicaId) -> bool {
        let serial = self.signed.body.rank.serial;
        let is_signed =
            |it: &Relocation| (it.replica, it.serial) == (replica, serial) && it.is_valid(genesis);
        self.signed.signer == genesis.replicas[replica as usize]
            && self.signed.verify(genesis.cluster).is_ok()
            && self.relocation.as_ref().map_or(serial == 0, is_signed)
    }
}
