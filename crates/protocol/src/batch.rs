//! Acts under one signature.
//!
//! A signature costs the judge as much as twenty dissections or two hundred picks do, so it must
//! cover several times that many. Each act is still checked by itself.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::signed::SEAL_BYTES;
use crate::{Act, ClusterId, Lane, MAX_ACT_BYTES, Refusal, Signable, Signed, encoded_len};

/// How many batches of moves, and how many of challenges, a bonded party may always have in flight.
pub const GUARANTEED_BATCHES: usize = 2;

/// Acts that are done in order. Each is done or refused by itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// At least one, and no more than there is [room](Self::ROOM) for.
    pub acts: Vec<Act>,
}

impl Signable for Batch {
    const PURPOSE: &'static str = "tollgate 1 batch";
}

impl Batch {
    /// What the acts of one batch may [take](Self::room_for) between them.
    pub const ROOM: usize = 8 * MAX_ACT_BYTES;

    /// The longest that a signed batch can be: its acts, their count, a key and a signature.
    pub const MAX_SIGNED_BYTES: usize = Self::ROOM + size_of::<u32>() + SEAL_BYTES;

    /// The room that an act of `bytes` takes. A pick is tiny on the wire, but not in the judge's
    /// time or memory.
    pub fn room_for(bytes: usize) -> usize {
        bytes.max(64)
    }

    /// Decodes a signed batch, without yet believing the signature.
    pub fn decode(bytes: &[u8]) -> Result<Signed<Self>, Refusal> {
        if bytes.len() > Self::MAX_SIGNED_BYTES {
            return Err(Refusal::Oversized);
        }
        match borsh::from_slice::<Signed<Self>>(bytes) {
            Ok(batch) if batch.body.is_oversized() => Err(Refusal::Oversized),
            Ok(batch) if !batch.body.acts.is_empty() => Ok(batch),
            _ => Err(Refusal::malformed("these bytes are not a signed batch of acts")),
        }
    }

    /// Decodes a signed batch and checks its signature.
    pub fn open(cluster: ClusterId, bytes: &[u8]) -> Result<Signed<Self>, Refusal> {
        let batch = Self::decode(bytes)?;
        batch.verify(cluster).map(|()| batch)
    }

    fn is_oversized(&self) -> bool {
        let mut taken = 0;
        self.acts.iter().map(encoded_len).any(|bytes| {
            taken += Self::room_for(bytes);
            bytes > MAX_ACT_BYTES || taken > Self::ROOM
        })
    }

    /// The queue that it waits in.
    pub fn lane(&self) -> Lane {
        Lane::of(&self.acts)
    }
}
