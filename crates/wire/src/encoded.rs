//! Encoding an event once, however many parties are sent it.
//!
//! Every watcher takes every claim and every dissection, at about the same moment. Protobuf lays
//! out an embedded message just as it does bytes, so an event batch can carry events that are
//! encoded already.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use prost::Message;
use tollgate_protocol::{AnswerNo, Event, LogTime};

use crate::convert::{BadMessage, Convert};
use crate::{Cursor, EventBatch, proto};

/// Seconds of a busy market, and a tenth of one of a storm. The events themselves take a few times
/// as much.
const KEPT_BYTES: usize = 4 << 20;
/// What an entry costs beyond its encoding.
const ENTRY_BYTES: usize = 256;
/// An answer in a long game has no more than its latest events kept, so finding one is quick.
const EVENTS_PER_ANSWER: usize = 16;

/// `EventBatch` in `judge.proto`.
#[derive(Clone, PartialEq, Message)]
pub struct EncodedEventBatch {
    #[prost(uint64, tag = "1")]
    cursor: u64,
    #[prost(uint64, tag = "2")]
    now: u64,
    #[prost(bool, tag = "3")]
    gap: bool,
    #[prost(bytes = "bytes", repeated, tag = "4")]
    events: Vec<Bytes>,
    #[prost(fixed64, tag = "5")]
    seal: u64,
}

impl EncodedEventBatch {
    fn new(event_batch: &EventBatch, encode: impl FnMut(&Event) -> Bytes) -> Self {
        let EventBatch { cursor, now, gap, ref events } = *event_batch;
        let events = events.iter().map(encode).collect();
        Self { cursor: cursor.index, now: now.0, gap, events, seal: cursor.seal }
    }
}

fn encode(event: &Event) -> Bytes {
    Convert::<proto::Event>::to_proto(event).encode_to_vec().into()
}

impl Convert<EncodedEventBatch> for EventBatch {
    fn to_proto(&self) -> EncodedEventBatch {
        EncodedEventBatch::new(self, encode)
    }

    fn from_proto(event_batch: EncodedEventBatch) -> Result<Self, BadMessage> {
        let EncodedEventBatch { cursor: index, now, gap, events, seal } = event_batch;
        let decode = |bytes| {
            let event = proto::Event::decode(bytes).map_err(|_| BadMessage("an event is garbled"));
            Event::from_proto(event?)
        };
        let events = events.into_iter().map(decode).collect::<Result<_, _>>()?;
        Ok(Self { cursor: Cursor { index, seal }, now: LogTime(now), gap, events })
    }
}

/// The encodings of the events that one replica has lately sent. Clones share them.
#[derive(Clone, Default)]
pub struct Encodings(Arc<Mutex<Kept>>);

#[derive(Default)]
struct Kept {
    by_answer: BTreeMap<AnswerNo, Vec<(Event, Bytes)>>,
    bytes: usize,
}

impl Encodings {
    pub(crate) fn of(&self, event_batch: &EventBatch) -> EncodedEventBatch {
        EncodedEventBatch::new(event_batch, |event| {
            let found = self.lock().find(event);
            found.unwrap_or_else(|| {
                let bytes = encode(event);
                self.lock().keep(event, &bytes);
                bytes
            })
        })
    }

    fn lock(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().expect("no thread panics while it holds the encodings")
    }
}

impl Kept {
    fn find(&self, event: &Event) -> Option<Bytes> {
        let mut kept = self.by_answer.get(&event.answer())?.iter().rev();
        kept.find(|(other, _)| other == event).map(|(_, bytes)| bytes.clone())
    }

    /// Forgetting all at once costs only a second encoding of what some have yet to be sent.
    fn keep(&mut self, event: &Event, bytes: &Bytes) {
        if self.bytes > KEPT_BYTES {
            *self = Self::default();
        }
        self.bytes += ENTRY_BYTES + bytes.len();
        let kept = self.by_answer.entry(event.answer()).or_insert_with(|| Vec::with_capacity(1));
        if kept.len() == EVENTS_PER_ANSWER {
            kept.remove(0);
        }
        kept.push((event.clone(), bytes.clone()));
    }
}

#[test]
fn an_event_is_encoded_once_and_never_taken_for_another_on_its_answer() {
    let event_batch = |servers: std::ops::Range<u8>| {
        let cleared = |server| Event::Cleared {
            answer: AnswerNo(7),
            server: tollgate_protocol::PartyKey([server; 32]),
        };
        let events = servers.map(cleared).collect();
        EventBatch { cursor: Cursor { index: 1, seal: 3 }, now: LogTime(2), gap: false, events }
    };
    let encodings = Encodings::default();
    let [first, second] = [0..2, 1..20].map(|servers| encodings.of(&event_batch(servers)));
    assert_eq!(first.events[1].as_ptr(), second.events[0].as_ptr());
    assert_eq!(EventBatch::from_proto(second), Ok(event_batch(1..20)));
}
