//! How files of evidence spell binary values.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A value that a file holds as its one encoding, in hexadecimal.
#[derive(Clone, Debug)]
pub struct Hex<T>(pub T);

impl<T: BorshSerialize> Serialize for Hex<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(tollgate_protocol::encode(&self.0)))
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Hex<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <String as Deserialize>::deserialize(deserializer)?;
        let bytes = hex::decode(text).map_err(de::Error::custom)?;
        borsh::from_slice(&bytes).map(Self).map_err(de::Error::custom)
    }
}
