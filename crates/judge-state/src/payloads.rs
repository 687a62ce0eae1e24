//! Between a [`Payload`] and the form in which replicas store and exchange it.

use std::io;

use tollgate_protocol::{KeptClaim, MAX_TOKENS, Payload, Transcript, encode};
use tollgate_segments::{Lookup, Packed, Store, Unpacked};

/// The folder in a data directory that holds the payloads.
pub const FOLDER: &str = "payloads";

/// The stored form of `payload`.
pub fn pack(payload: &Payload) -> Packed {
    Packed::new(&payload.user.0, &encode(&payload.context), &[&payload.prompt, &payload.output])
}

/// None if [`pack`] cannot have made it. The result has not been [checked](Payload::check).
pub fn unpack(packed: &Packed) -> Option<Payload> {
    if packed.token_count() > 2 * MAX_TOKENS {
        return None;
    }
    let Unpacked { owner, opaque, streams } = packed.unpack();
    let [prompt, output] = streams.try_into().ok()?;
    let context = borsh::from_slice(&opaque).ok()?;
    Some(Payload { user: tollgate_protocol::PartyKey(owner), context, prompt, output })
}

/// Joins `claim` with its payload. None if `store` lacks that, or finds it damaged. Blocks.
pub fn read_transcript(store: &Store, claim: &KeptClaim) -> io::Result<Option<Transcript>> {
    Ok(match store.get(&claim.payload_id.0, Some(claim.summary.answer.0))? {
        Lookup::Found(packed) => unpack(&packed).map(|payload| claim.join(payload)),
        Lookup::Absent | Lookup::Damaged | Lookup::Unreadable => None,
    })
}
