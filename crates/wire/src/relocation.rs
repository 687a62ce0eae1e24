//! The operator's word that a replica has a new address.
//!
//! A relocation carries its own proof and its own place in time. So anyone may pass it on, in any order
//! and any number of times, and all who have heard the same ones agree on where the replicas are.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tollgate_protocol::{Genesis, Identity, Signable, Signed, encode};

use crate::{REPLICAS, ReplicaId, file};

/// Where one replica listens, each as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Addresses {
    /// For parties: gRPC over TLS.
    pub parties: String,
    /// For the other replicas: gRPC over mutual TLS.
    pub peers: String,
    /// For operators and monitoring: plain HTTP.
    pub http: String,
}

/// One replica's change of address. Holding one proves nothing until it has been verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Relocation {
    /// Which replica has moved.
    pub replica: ReplicaId,
    /// Of one replica's relocations, the one with the highest serial holds. Its first address has 0.
    pub serial: u64,
    /// Where it is now.
    #[serde(serialize_with = "as_list")]
    pub to: Addresses,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

/// A file's own `parties = ` lines may be edited, as for a tunnel. These are signed, and so must not
/// look like them. Either form is read.
fn as_list<S: serde::Serializer>(to: &Addresses, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq([&to.parties, &to.peers, &to.http])
}

impl file::Versioned for Relocation {
    const VERSION: i64 = 1;
}

/// What the operator signs.
#[derive(BorshSerialize)]
struct Statement<'a>(ReplicaId, u64, &'a Addresses);

impl Signable for Statement<'_> {
    const PURPOSE: &'static str = "tollgate 1 relocation";
}

impl Relocation {
    /// The word of `operator` that `replica` is at `to`, from `serial` on.
    pub fn sign(
        genesis: &Genesis,
        operator: &Identity,
        replica: ReplicaId,
        serial: u64,
        to: Addresses,
    ) -> Self {
        let signature = operator.sign(genesis.cluster, Statement(replica, serial, &to)).signature;
        Self { replica, serial, to, signature }
    }

    /// Whether the operator has signed it.
    pub fn is_valid(&self, genesis: &Genesis) -> bool {
        let body = Statement(self.replica, self.serial, &self.to);
        let signed = Signed { body, signer: genesis.operator, signature: self.signature };
        self.replica < REPLICAS as ReplicaId && signed.verify(genesis.cluster).is_ok()
    }

    /// As it travels: in Borsh.
    pub fn encode(&self) -> Bytes {
        encode(self).into()
    }
}
