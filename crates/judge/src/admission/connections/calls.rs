//! Serves a connection's calls, and charges it for their memory. Each figure below is the size
//! of a buffer that the caller can fill.
//!
//! Whatever a call causes stays its caller's until it has ended, even if the call is cancelled. So work runs in the
//! call, or waits in a line that it leaves with the call, or keeps the call's place and charge in a task of its own.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::http::{Request, Response};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::sync::{Semaphore, mpsc};
use tollgate_listener::grpc::{CALL_BYTES, FRAME_BYTES, charge_messages, charge_response};
use tollgate_listener::{Behind, Executor, OpenCalls, Owner, Usage};
use tollgate_protocol::{Query, Reply, Topics};
use tollgate_wire::{
    Ack, Cursor, Edge, EventBatch, Heartbeat, Judge, LogPart, LogRequest, MAX_REQUEST_BYTES, Pace,
    REQUESTS, Submission, Unavailable,
};
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use super::caller::Caller;
use crate::Replica;
use crate::admission::Session;
use crate::consensus::reads::Asker;

/// All that one party has in flight.
const BACKLOG_BYTES: usize = 2 << 20;
/// What HTTP/2 holds for a stream that is not read: its window, and as much again if the frames
/// are tiny.
const UNREAD_BYTES: usize = 8 << 20;
/// A full page, from when the rules have made it until it is encoded.
const REPLY_BYTES: usize = 256 << 10;
/// A full part of the log, from when it has been read until it is encoded.
const LOG_PART_BYTES: usize = 704 << 10;

/// Answers one gRPC call. It is charged at once, since its connection's next turn may be far off.
pub(super) fn answer(
    request: Request<Incoming>,
    caller: Arc<Caller>,
    open_calls: &OpenCalls,
    executor: &Executor,
) -> impl Future<Output = Result<Response<Body>, Infallible>> + use<> {
    let (tab, call) = (caller.tab.clone(), open_calls.add());
    let decoder = Arc::new(tab.charge(CALL_BYTES));
    let request = request.map(Body::new);
    let request = match request.uri().path().ends_with("/Submit") {
        true => request.map(|body| {
            let frames =
                drain(body.into_data_stream(), tab.clone(), open_calls.clone(), executor.clone());
            let messages = charge_messages(frames, decoder.clone(), MAX_REQUEST_BYTES);
            Body::new(axum::body::Body::from_stream(messages))
        }),
        false => REQUESTS.charge(request, decoder.clone()),
    };
    edge(caller).oneshot(request).map_ok(|response| charge_response(response, tab, (decoder, call)))
}

/// The replica's calls, as `caller` may make them on either kind of connection.
pub(super) fn edge(caller: Arc<Caller>) -> Edge {
    let directory = caller.port.directory.clone();
    let handler = CallHandler { replica: caller.replica().clone(), caller };
    tollgate_wire::service(Arc::new(handler), directory)
}

/// Reads frames as they arrive, since HTTP/2 does not say how much it is buffering. A session that
/// is far behind stops reading, and is then charged for the most that HTTP/2 could hold.
fn drain(
    mut frames: impl Stream<Item = Result<Bytes, Status>> + Send + Unpin + 'static,
    tab: Usage,
    open_calls: OpenCalls,
    executor: Executor,
) -> impl Stream<Item = Result<Bytes, Status>> {
    let (backlog, mut drained) = mpsc::unbounded_channel();
    let (room, unread) = (Arc::new(Semaphore::new(BACKLOG_BYTES)), tab.charge(0));
    let draining = async move {
        let mut behind = None::<Behind>;
        loop {
            let frame = match tokio::task::coop::unconstrained(frames.next()).now_or_never() {
                Some(frame) => frame,
                None => {
                    unread.set(0);
                    behind = None;
                    tokio::select! {
                        biased;
                        frame = frames.next() => frame,
                        () = backlog.closed() => None,
                    }
                }
            };
            // A small frame would keep the whole of the buffer that it was read into.
            let frame = Bytes::copy_from_slice(&frame?.ok()?);
            behind.iter().for_each(|behind| behind.handle_frame(frame.len()));
            let bytes = BACKLOG_BYTES.min(frame.len() + FRAME_BYTES);
            if room.available_permits() < bytes {
                unread.set(UNREAD_BYTES);
                behind.get_or_insert_with(|| open_calls.fall_behind());
            }
            let place = room.clone().acquire_many_owned(bytes as u32).await.ok()?;
            if backlog.send((frame, place, tab.charge(bytes))).is_err() {
                return Some(());
            }
        }
    };
    hyper::rt::Executor::execute(&executor, draining.map(drop));
    stream::poll_fn(move |context| drained.poll_recv(context)).map(|(frame, ..)| Ok(frame))
}

/// The replica, as one connection sees it.
struct CallHandler {
    replica: Replica,
    caller: Arc<Caller>,
}

impl Judge for CallHandler {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.replica.heartbeats(pace)
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        let caller = self.caller.clone();
        let acks = async move {
            let tab = caller.sessions.open(caller.tab.charge(0)).await;
            let admission = caller.replica().admission.clone();
            let session = Session::new(admission, caller.origin.clone(), submissions);
            let session = session.kept_by_batches(tab.kept());
            let (held_bytes, mut acks) = (session.held_bytes(), session.acks().boxed());
            // A session takes in batches, and lets go of them, only while it is polled.
            stream::poll_fn(move |context| {
                let ack = acks.poll_next_unpin(context);
                tab.set(held_bytes());
                ack
            })
        };
        self.replica.until_stopped(acks.flatten_stream())
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        ask(self.caller.clone(), query).boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.replica.feed(after, topics)
    }

    fn introduce(&self, process: u64) -> BoxFuture<'static, ()> {
        self.caller.process.get().inspect(|it| it.store(process, Relaxed));
        async {}.boxed()
    }

    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        if matches!(request, LogRequest::Heads { .. }) {
            return self.replica.log(request);
        }
        let share = self.caller.share();
        let Ok(place) = share.log_streams.clone().try_acquire_owned() else {
            return stream::empty().boxed();
        };
        let held = (share, place, self.caller.tab.charge(LOG_PART_BYTES));
        let reader = *self.caller.key.lock();
        self.replica.log_for(reader, request).inspect(move |_| _ = &held).boxed()
    }
}

async fn ask(caller: Arc<Caller>, query: Query) -> Result<Reply, Unavailable> {
    caller.replica().reads.become_current().await?;
    let share = caller.share();
    let place = share.queries.clone().acquire_many_owned(query.weight()).await;
    let reply_bytes = REPLY_BYTES * query.weight() as usize / Query::PAGE_WEIGHT as usize;
    let asker = match share.owner {
        Owner::Party(party) => Asker::Party(Some(party)),
        Owner::Holder(holder) => Asker::Holder(holder),
        _ => Asker::Stranger(*caller.key.lock()),
    };
    // In a task of its own, since the queue for the rules must not wait for this owner's turn. A cancelled task
    // has its place until the runtime gets to it, which bounds how many of them can pile up.
    let (asking, reply) = async move {
        let reply = caller.replica().reads.ask_rules(query, asker).await;
        (reply, caller.tab.charge(reply_bytes), place, share)
    }
    .remote_handle();
    tokio::spawn(asking);
    reply.await.0
}
