//! A feed's messages on a line: the end of the batch, and then its events in Borsh.
//!
//! A storm has a hundred thousand events a second. Protobuf needs an allocation for each key in them, and
//! Borsh needs none. Only notes stay in protobuf, where each states just how it differs from the last.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use prost::Message;
use tollgate_protocol::{ClaimNote, Event};

use crate::convert::Convert;
use crate::{Cursor, EventBatch, proto};

/// Stands in place of the tag of [`Event::Noted`].
const NOTES: u8 = u8::MAX;
/// About what an assertion with a short dissection takes.
const USUAL_EVENT_BYTES: usize = 256;

pub fn encode(EventBatch { cursor, now, gap, events }: &EventBatch) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_EVENT_BYTES * (1 + events.len()));
    let written = (cursor.index, cursor.seal, now, gap).serialize(&mut bytes).and_then(|()| {
        events.iter().try_for_each(|event| match event {
            Event::Noted(notes) => {
                let notes: proto::ClaimNotes = notes.to_vec().to_proto();
                bytes.push(NOTES);
                Ok(notes.encode_length_delimited(&mut bytes)?)
            }
            event => event.serialize(&mut bytes),
        })
    });
    written.expect("a vector takes any write");
    bytes
}

pub fn decode(mut bytes: &[u8]) -> io::Result<EventBatch> {
    let (index, seal, now, gap) = BorshDeserialize::deserialize(&mut bytes)?;
    let mut events = vec![];
    while !bytes.is_empty() {
        events.push(if let Some(rest) = bytes.strip_prefix(&[NOTES]) {
            bytes = rest;
            let notes = proto::ClaimNotes::decode_length_delimited(&mut bytes)?;
            Event::Noted(Vec::<ClaimNote>::from_proto(notes).map_err(io::Error::other)?.into())
        } else {
            Event::deserialize(&mut bytes)?
        });
    }
    Ok(EventBatch { cursor: Cursor { index, seal }, now, gap, events })
}
