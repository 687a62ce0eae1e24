//! The 32-byte names of clusters, parties and answers, which people see as hexadecimal.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Text or bytes that spell no name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected 32 bytes, written as 64 hexadecimal digits")]
pub struct BadName;

macro_rules! name {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; 32]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({self:.12})", stringify!($name))
            }
        }

        impl FromStr for $name {
            type Err = BadName;

            fn from_str(text: &str) -> Result<Self, BadName> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| BadName)
            }
        }

        impl TryFrom<&[u8]> for $name {
            type Error = BadName;

            fn try_from(bytes: &[u8]) -> Result<Self, BadName> {
                bytes.try_into().map(Self).map_err(|_| BadName)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as Deserialize>::deserialize(deserializer)?.parse().map_err(de::Error::custom)
            }
        }
    };
}

name!(
    /// Drawn at random when a cluster is made. Every signature covers it, so nothing signed for one
    /// cluster means anything on another.
    ClusterId
);
name!(
    /// The Ed25519 public key of a user, server, watcher, operator or judge.
    PartyKey
);
name!(
    /// The name of an answer, known from the moment that it is ordered. See [`AnswerId::of`].
    AnswerId
);
name!(
    /// The address of a [`Payload`](crate::Payload): a hash of what its claim states about it.
    PayloadId
);

impl AnswerId {
    pub(crate) const PURCHASE_BYTES: usize = 8;

    /// The part that all orders with one user and nonce share. The judge accepts one claim for each
    /// purchase, so a gateway can offer the same one to a second server and never pay twice.
    pub fn purchase(&self) -> &[u8] {
        &self.0[..Self::PURCHASE_BYTES]
    }
}
