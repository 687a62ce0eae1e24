//! What a party's calls are charged. Each figure stands for a buffer that the caller can fill.

use std::sync::Arc;

use axum::http::{Request, Response};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use http_body_util::BodyExt;
use tokio::sync::{Semaphore, mpsc};
use tollgate_protocol::{Query, Reply, Topics};
use tollgate_wire::{
    Ack, Bulletin, Cursor, Judge, MAX_REQUEST_BYTES, Pulse, Submission, Unavailable,
};
use tonic::Status;
use tonic::body::Body;
use tonic::transport::ServerTlsConfig;
use tower::ServiceExt;

use super::{Charge, Door, Guest, Owner};
use crate::Replica;
use crate::intake::Session;

/// A call's task, and its two buffers as they start.
const CALL_BYTES: usize = 20 << 10;
/// A message is held as it travels, in a buffer that doubles, and as what it means.
const COPIES: usize = 3;
/// What a waiting frame costs beyond its bytes.
const FRAME_BYTES: usize = 256;
/// All that one party has in flight.
const BACKLOG_BYTES: usize = 2 << 20;
/// What HTTP/2 holds for a stream that is not read: its window, and as much again if the frames
/// are tiny.
const UNREAD_BYTES: usize = 8 << 20;

/// Serves whoever comes to `door`.
pub async fn serve_parties(
    replica: Replica,
    tls: ServerTlsConfig,
    door: Door,
) -> Result<(), tonic::transport::Error> {
    door.report_to(&replica);
    let service = tower::service_fn(move |request: Request<Body>| {
        let guest = Guest::of(request.extensions()).clone();
        let decoder = Arc::new(guest.charge(CALL_BYTES));
        let is_streamed = request.uri().path().ends_with("/Submit");
        let request = request.map(|body| {
            let frames = body.into_data_stream();
            let frames =
                if is_streamed { drain(frames, guest.clone()).boxed() } else { frames.boxed() };
            axum::body::Body::from_stream(charge_messages(frames, decoder.clone()))
        });
        let reception = Reception { replica: replica.clone(), guest: guest.clone() };
        let response = tollgate_wire::service(Arc::new(reception)).oneshot(request);
        response.map_ok(move |response| charge_response(response, guest, decoder))
    });
    tollgate_wire::server().tls_config(tls)?.serve_with_incoming(service, door.incoming()).await
}

/// Takes frames from HTTP/2 as they come, since nobody can tell how much it holds back. Only a
/// session that is far behind stops reading, and is then charged for the worst.
fn drain(
    mut frames: impl Stream<Item = Result<Bytes, Status>> + Send + Unpin + 'static,
    guest: Guest,
) -> impl Stream<Item = Result<Bytes, Status>> {
    let (backlog, mut drained) = mpsc::unbounded_channel();
    let (room, unread) = (Arc::new(Semaphore::new(BACKLOG_BYTES)), guest.charge(0));
    tokio::spawn(async move {
        loop {
            let frame = match tokio::task::coop::unconstrained(frames.next()).now_or_never() {
                Some(frame) => frame,
                None => {
                    unread.set(0);
                    tokio::select! {
                        biased;
                        frame = frames.next() => frame,
                        () = backlog.closed() => None,
                    }
                }
            };
            // A small frame would keep the whole of the buffer that it was read into.
            let frame = Bytes::copy_from_slice(&frame?.ok()?);
            let bytes = BACKLOG_BYTES.min(frame.len() + FRAME_BYTES);
            if room.available_permits() < bytes {
                unread.set(UNREAD_BYTES);
            }
            let place = room.clone().acquire_many_owned(bytes as u32).await.ok()?;
            if backlog.send((frame, place, guest.charge(bytes))).is_err() {
                return Some(());
            }
        }
    });
    stream::poll_fn(move |context| drained.poll_recv(context)).map(|(frame, ..)| Ok(frame))
}

/// The decoder makes room for a message as soon as it has read its length.
fn charge_messages(
    frames: impl Stream<Item = Result<Bytes, Status>>,
    decoder: Arc<Charge>,
) -> impl Stream<Item = Result<Bytes, Status>> {
    let mut lengths = Lengths::default();
    frames.inspect_ok(move |frame| {
        decoder.raise(CALL_BYTES + COPIES * lengths.longest_in(frame).min(MAX_REQUEST_BYTES));
    })
}

/// Follows gRPC's framing: a flag, a length of four bytes, and the message.
#[derive(Default)]
pub(super) struct Lengths {
    prefix: Vec<u8>,
    to_skip: usize,
}

impl Lengths {
    /// The longest message that the next `bytes` of the stream announce.
    pub fn longest_in(&mut self, mut bytes: &[u8]) -> usize {
        let mut longest = 0;
        loop {
            let skipped = self.to_skip.min(bytes.len());
            self.to_skip -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return longest };
            bytes = rest;
            self.prefix.push(byte);
            if let [_, a, b, c, d] = self.prefix[..] {
                self.to_skip = u32::from_be_bytes([a, b, c, d]) as usize;
                longest = longest.max(self.to_skip);
                self.prefix.clear();
            }
        }
    }
}

/// A frame is charged for until it has gone to the socket, and the call until its last frame has.
fn charge_response(response: Response<Body>, guest: Guest, decoder: Arc<Charge>) -> Response<Body> {
    let call = Arc::new((guest.charge(0), decoder));
    let charge = move |bytes: Bytes| {
        let (encoder, _) = &*call;
        encoder.raise((COPIES - 1) * bytes.len());
        let _charges = (guest.charge(bytes.len() + FRAME_BYTES), call.clone());
        Bytes::from_owner(Unsent { bytes, _charges })
    };
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&charge))))
}

struct Unsent<C> {
    bytes: Bytes,
    _charges: C,
}

impl<C> AsRef<[u8]> for Unsent<C> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The replica, as one connection sees it.
struct Reception {
    replica: Replica,
    guest: Guest,
}

impl Judge for Reception {
    fn pulses(&self) -> BoxStream<'static, Pulse> {
        self.replica.pulses()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        let session = Arc::<Session>::default();
        let mut acks = session.clone().serve(self.replica.clone(), submissions).boxed();
        let (held, mut stranger) = (self.guest.charge(0), Some(self.guest.clone()));
        // A session takes in batches, and lets go of them, only while it is polled.
        self.replica.until_stopped(stream::poll_fn(move |context| {
            let ack = acks.poll_next_unpin(context);
            held.set(session.held_bytes());
            if let Some(party) = session.bonded()
                && let Some(guest) = stranger.take()
            {
                guest.identify(Owner::Party(party));
            }
            ack
        }))
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        self.replica.query(query)
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, Bulletin> {
        self.replica.feed(after, topics)
    }
}
