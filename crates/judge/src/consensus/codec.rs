//! Decodes another replica's message only if it will not take much more memory than its length.
//!
//! An empty entry or row is 2 bytes on the wire and some 70 in memory. So the fields of a message, and
//! those of the messages in it, are counted first. No request has a list that lies deeper.

use std::marker::PhantomData;

use bytes::Buf;
use prost::Message;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tonic::Status;
use tonic::codec::{BufferSettings, Codec, DecodeBuf, Decoder};
use tonic_prost::{ProstCodec, ProstEncoder};

/// The longest message that is no part of a snapshot.
pub const SMALL_MESSAGE_BYTES: usize = 4 << 20;
/// The field tags that a longer message may have: a request's `snapshot`, a response's `exported`,
/// and the list of replicas' processes.
const LARGE_TAGS: [u32; 3] = [3, 11, 50];
/// A part of a snapshot has the most fields, with a row for every few bytes of its 256 KiB.
const MOST_FIELDS: usize = 1 << 17;

/// Sends a `T`, and receives a `U`.
pub struct Bounded<T, U>(PhantomData<(T, U)>);

impl<T, U> Default for Bounded<T, U> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T: Message + 'static, U: Message + Default + 'static> Codec for Bounded<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstCodec::<T, U>::raw_encoder(BufferSettings::default())
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<T, U: Message + Default> Decoder for Bounded<T, U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        if !is_within_limits(message.chunk()) {
            return Err(Status::out_of_range("no sound replica sends so much in one message"));
        }
        U::decode(message).map(Some).map_err(|why| Status::internal(why.to_string()))
    }
}

fn is_within_limits(message: &[u8]) -> bool {
    let mut all = fields(message).flat_map(|(_, content)| fields(content).map(drop).chain([()]));
    let is_small = message.len() <= SMALL_MESSAGE_BYTES;
    all.nth(MOST_FIELDS).is_none()
        && (is_small || fields(message).all(|(tag, _)| LARGE_TAGS.contains(&tag)))
}

/// Each field's tag and contents. The iterator ends where the message is malformed, as decoding
/// would.
fn fields(mut message: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || match decode_key(&mut message).ok()? {
        (tag, WireType::LengthDelimited) => {
            let length = usize::try_from(decode_varint(&mut message).ok()?).ok()?;
            Some((tag, message.split_off(..length)?))
        }
        (tag, kind) => {
            skip_field(kind, tag, &mut message, DecodeContext::default()).ok()?;
            Some((tag, &[][..]))
        }
    })
}

#[test]
fn a_message_of_many_empty_items_is_refused_and_only_a_snapshot_may_be_long() {
    use crate::proto::request::Kind;
    use crate::proto::snapshot_part::Row;
    use crate::proto::{Append, Request, SnapshotPart, Sounding};

    let passes =
        |kind| is_within_limits(&Request { kind: Some(kind), ..<_>::default() }.encode_to_vec());
    let append = |count| Append { entries: vec![<_>::default(); count], ..<_>::default() };
    let part = |rows| Kind::Snapshot(SnapshotPart { rows, ..<_>::default() });
    assert!(passes(Kind::Append(append(4096))) && !passes(Kind::Append(append(1 << 18))));
    assert!(!passes(part(vec![Row::default(); 1 << 18])));
    assert!(passes(part(vec![Row { value: vec![0; 8 << 20].into(), ..Row::default() }])));
    assert!(!passes(Kind::Sounding(Sounding { present: vec![0; 1 << 20], ..<_>::default() })));
}
