//! What a protobuf message will take in memory, found before it is decoded.
//!
//! Only a list can take much more than its length: an empty key is 2 bytes on the wire and 32 in
//! memory. So this walks a message's tags, allocating nothing, and adds up the items of its lists.

use bytes::Bytes;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

use crate::proto;

/// A list grows by doubling.
const GROWTH: usize = 2;
/// A list starts with room for so many items.
const FIRST_ITEMS: usize = 4;
/// Prost refuses messages that are nested deeper.
const MAX_DEPTH: u32 = 100;

/// The lists of a message, and the fields that may hold lists, by their tags.
pub(crate) trait Layout {
    const FIELDS: &[(u32, Field)];
}

include!(concat!(env!("OUT_DIR"), "/layouts.rs"));

type Fields = &'static [(u32, Field)];

#[derive(Clone, Copy)]
pub(crate) enum Field {
    /// A list of numbers, packed or not.
    Numbers { each_bytes: usize },
    /// A message, a list of them, or a list of strings. `fields` is a function since a message may
    /// hold its own kind.
    Nested { each_bytes: usize, fields: fn() -> Fields },
}

impl Field {
    const STRINGS: Self = Self::Nested { each_bytes: size_of::<Bytes>(), fields: || &[] };

    const fn message<M: Layout>() -> Self {
        Self::Nested { each_bytes: 0, fields: || M::FIELDS }
    }

    const fn messages<M: Layout>() -> Self {
        Self::Nested { each_bytes: size_of::<M>(), fields: || M::FIELDS }
    }
}

/// The most that the lists take when `message` is decoded as an `M`.
///
/// None if it is garbled, and it must then not be decoded: prost reads the whole of a list that runs
/// past the end of the message that holds it, and fails only afterwards.
pub(crate) fn list_bytes<M: Layout>(message: &[u8]) -> Option<usize> {
    let mut total = 0;
    walk(message, M::FIELDS, MAX_DEPTH, &mut total).map(|()| total)
}

fn walk(mut message: &[u8], fields: Fields, depth: u32, total: &mut usize) -> Option<()> {
    let mut seen = 0u64;
    while !message.is_empty() {
        let (tag, wire_type) = decode_key(&mut message).ok()?;
        let content = if wire_type == WireType::LengthDelimited {
            let length = usize::try_from(decode_varint(&mut message).ok()?).ok()?;
            message.split_off(..length)?
        } else {
            skip_field(wire_type, tag, &mut message, DecodeContext::default()).ok()?;
            &[0]
        };
        let Some(place) = fields.iter().position(|field| field.0 == tag) else { continue };
        let (each_bytes, items) = match fields[place].1 {
            Field::Numbers { each_bytes } => {
                (each_bytes, content.iter().filter(|&&byte| byte < 0x80).count())
            }
            Field::Nested { each_bytes, fields } => {
                if !fields().is_empty() {
                    walk(content, fields(), depth.checked_sub(1)?, total)?;
                }
                (each_bytes, 1)
            }
        };
        let spare = if seen >> place & 1 == 0 { FIRST_ITEMS } else { 0 };
        seen |= 1 << place;
        *total += each_bytes * (GROWTH * items + spare);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use prost::Message;

    use super::*;

    fn held<T>(list: &Vec<T>) -> usize {
        list.capacity() * size_of::<T>()
    }

    /// `message` as its receiver holds it, and what that was reckoned to take.
    fn receive<M: Message + Default + Layout>(message: &M) -> (M, usize) {
        let bytes = message.encode_to_vec();
        (M::decode(&bytes[..]).unwrap(), list_bytes::<M>(&bytes).unwrap())
    }

    proptest! {
        #[test]
        fn no_list_takes_more_than_was_reckoned(count in 0..3000usize, number: u32, shift in 0..32u32) {
            let (keys, number) = (vec![Bytes::new(); count], number >> shift);
            let topics = proto::Topics { servers: keys.clone(), auditors: keys, ..<_>::default() };
            let (feed, bytes) = receive(&proto::FeedRequest { after: None, after_seal: 0, topics: Some(topics) });
            let topics = feed.topics.unwrap();
            let taken = held(&topics.servers) + held(&topics.auditors);
            prop_assert!((taken..=2 * taken + 256).contains(&bytes));

            let (scope, bytes) = receive(&proto::Scope { first: None, only: vec![number.into(); count] });
            prop_assert!(held(&scope.only) <= bytes);

            let (order, bytes) = receive(&proto::SellRequest { prompt: vec![number; count], ..<_>::default() });
            prop_assert!(held(&order.prompt) <= bytes);

            let stages = vec![proto::Stage { repeat: 0, nodes: vec![<_>::default()] }; count];
            let (graph, bytes) = receive(&proto::Graph { stages });
            let nodes: usize = graph.stages.iter().map(|stage| held(&stage.nodes)).sum();
            prop_assert!(held(&graph.stages) + nodes <= bytes);
        }
    }

    #[test]
    fn numbers_count_the_same_packed_or_not() {
        let packed = list_bytes::<proto::Scope>(&[0x12, 4, 1, 0x80, 1, 3]);
        assert_eq!(list_bytes::<proto::Scope>(&[0x10, 1, 0x10, 0x80, 1, 0x10, 3]), packed);
    }

    #[test]
    fn a_list_that_runs_past_the_end_of_its_message_is_garbled() {
        assert!(list_bytes::<proto::Query>(&[0x3a, 5, 0x12, 3, 0, 0, 0]).is_some());
        assert_eq!(list_bytes::<proto::Query>(&[0x3a, 2, 0x12, 3, 0, 0, 0]), None);
    }
}
