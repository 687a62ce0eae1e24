//! A limit on the memory that a peer's calls may take, since that peer's key may have been stolen.
//!
//! Each peer has an allowance of its own. A call is charged for the most that it could hold if all its
//! messages were like its largest, and ends if that is too much. A sound peer uses about a quarter.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::TryStreamExt;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tollgate_listener::{Framing, Usage};
use tonic::Status;
use tonic::body::Body;

use crate::admission::MOST_FORWARDED_WEIGHT;
use crate::consensus::merging::MERGED_BYTES;
use crate::payloads::{PUSHES_AT_ONCE, expanded_len};
use crate::proto::Request;
use crate::proto::request::Kind;

/// Room for the longest part of a snapshot, and for the calls beside it.
const ALLOWANCE_BYTES: usize = 288 << 20;
/// Each connection may hold a window of unread frames. A sound peer has four, and its last ones may linger.
const CONNECTIONS: usize = 12;
/// A call's task and buffers, and a response that is not read.
const CALL_BYTES: usize = 256 << 10;
/// The parts of a snapshot that are read ahead of the caller.
const EXPORT_BYTES: usize = 2 << 20;
/// The payloads that are read ahead of the caller.
const FETCHED_BYTES: usize = 1 << 20;
/// Raft has 64 appends of a call in hand, and more are being checked.
const APPENDS_HELD: usize = 100;
/// What an entry or a row takes beyond its bytes.
const ITEM_BYTES: usize = 160;

#[derive(Default)]
pub struct Allowance {
    held_bytes: Mutex<usize>,
    connections: Mutex<Vec<Usage>>,
}

/// One call's part of an allowance, until it is dropped.
pub struct Call {
    allowance: Arc<Allowance>,
    /// It changes only under the allowance's lock.
    bytes: AtomicUsize,
    longest_message: AtomicUsize,
}

impl Allowance {
    /// A new call on the connection that has this `tab`.
    pub fn open(self: &Arc<Self>, tab: &Usage) -> Result<Arc<Call>, Status> {
        let mut connections = self.connections.lock();
        if !connections.contains(tab) {
            connections.retain(|tab| tab.owner().is_some());
            if connections.len() >= CONNECTIONS {
                return Err(Status::resource_exhausted(
                    "your replica has too many connections here",
                ));
            }
            connections.push(tab.clone());
        }
        let call = self.call();
        call.raise(0).map(|()| Arc::new(call))
    }

    fn call(self: &Arc<Self>) -> Call {
        Call { allowance: self.clone(), bytes: 0.into(), longest_message: 0.into() }
    }
}

impl Call {
    /// Wraps `body`, so that each message is charged as soon as its length has been read.
    pub fn meter(self: &Arc<Self>, body: Body) -> Body {
        let (call, mut messages) = (self.clone(), Framing::grpc());
        let frames = body.into_data_stream().and_then(move |frame| {
            let longest = messages.lengths_in(&frame).max().unwrap_or(0);
            call.longest_message.fetch_max(longest, Relaxed);
            ready(call.raise(longest).map(|()| frame))
        });
        Body::new(axum::body::Body::from_stream(frames))
    }

    /// Charges for as many requests like this one as the replica keeps at a time.
    pub fn hold(&self, request: &Request) -> Result<(), Status> {
        let longest = self.longest_message.load(Relaxed);
        self.raise(match &request.kind {
            Some(Kind::Append(it)) if it.entries.is_empty() => APPENDS_HELD * longest,
            Some(Kind::Append(it)) => {
                APPENDS_HELD * MERGED_BYTES.max(longest + it.entries.len() * ITEM_BYTES)
            }
            Some(Kind::Bundle(it)) => {
                longest + it.batches.len() * ITEM_BYTES + MOST_FORWARDED_WEIGHT as usize
            }
            Some(Kind::Snapshot(part)) => longest + part.rows.len() * ITEM_BYTES,
            Some(Kind::Push(it)) => {
                let expanded = it.payloads.iter().map(|it| expanded_len(it) + ITEM_BYTES);
                PUSHES_AT_ONCE * longest.max(expanded.sum())
            }
            Some(Kind::Fetch(it)) => longest + it.wanted.len() * ITEM_BYTES + FETCHED_BYTES,
            Some(Kind::Export(_)) => longest + EXPORT_BYTES,
            // It is held three times: encoded, decoded, and in the reply that echoes it.
            _ => 4 * longest,
        })
    }

    fn raise(&self, bytes: usize) -> Result<(), Status> {
        let mut held_bytes = self.allowance.held_bytes.lock();
        let more = (CALL_BYTES + bytes).saturating_sub(self.bytes.load(Relaxed));
        if *held_bytes + more > ALLOWANCE_BYTES {
            return Err(Status::resource_exhausted("your replica's calls hold too much here"));
        }
        *held_bytes += more;
        self.bytes.fetch_add(more, Relaxed);
        Ok(())
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        *self.allowance.held_bytes.lock() -= *self.bytes.get_mut();
    }
}

#[test]
fn a_few_calls_of_full_appends_fit_and_make_room_when_they_end() {
    let entries = vec![<_>::default(); 4096];
    let append = Kind::Append(crate::proto::Append { entries, ..<_>::default() });
    let append = Request { kind: Some(append), ..Request::default() };
    let allowance = Arc::<Allowance>::default();
    let open = || {
        let call = allowance.call();
        call.longest_message.store(700 << 10, Relaxed);
        call.hold(&append).ok().map(|()| call)
    };
    for _ in 0..2 {
        assert_eq!(Vec::from_iter(std::iter::from_fn(open).take(10)).len(), 2);
    }
}
