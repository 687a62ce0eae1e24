//! What a party's calls are charged. Each figure stands for a buffer that the caller can fill.

use std::sync::Arc;

use axum::http::Request;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt};
use http_body_util::BodyExt;
use tokio::sync::{Semaphore, mpsc};
use tollgate_listener::grpc::{CALL_BYTES, FRAME_BYTES, charge_messages, charge_response};
use tollgate_listener::{Listener, Owner, Tab};
use tollgate_protocol::{Query, Reply, Topics};
use tollgate_wire::{
    Ack, Bulletin, Cursor, Directory, Judge, MAX_REQUEST_BYTES, Pulse, Submission, Unavailable,
};
use tonic::Status;
use tonic::body::Body;
use tonic::transport::ServerTlsConfig;
use tower::ServiceExt;

use super::report;
use crate::Replica;
use crate::intake::Session;

/// All that one party has in flight.
const BACKLOG_BYTES: usize = 2 << 20;
/// What HTTP/2 holds for a stream that is not read: its window, and as much again if the frames
/// are tiny.
const UNREAD_BYTES: usize = 8 << 20;

/// Serves whoever comes to `listener`.
pub async fn serve_parties(
    replica: Replica,
    directory: Directory,
    tls: ServerTlsConfig,
    listener: Listener,
) -> Result<(), tonic::transport::Error> {
    report(&listener, &replica);
    let service = tower::service_fn(move |request: Request<Body>| {
        let tab = Tab::of(request.extensions()).clone();
        let decoder = Arc::new(tab.charge(CALL_BYTES));
        let is_streamed = request.uri().path().ends_with("/Submit");
        let request = request.map(|body| {
            let frames = body.into_data_stream();
            let frames =
                if is_streamed { drain(frames, tab.clone()).boxed() } else { frames.boxed() };
            axum::body::Body::from_stream(charge_messages(
                frames,
                decoder.clone(),
                MAX_REQUEST_BYTES,
            ))
        });
        let reception = Reception { replica: replica.clone(), tab: tab.clone() };
        let response =
            tollgate_wire::service(Arc::new(reception), directory.clone()).oneshot(request);
        response.map_ok(move |response| charge_response(response, tab, decoder))
    });
    tollgate_wire::server().tls_config(tls)?.serve_with_incoming(service, listener.incoming()).await
}

/// Takes frames from HTTP/2 as they come, since nobody can tell how much it holds back. Only a
/// session that is far behind stops reading, and is then charged for the worst.
fn drain(
    mut frames: impl Stream<Item = Result<Bytes, Status>> + Send + Unpin + 'static,
    tab: Tab,
) -> impl Stream<Item = Result<Bytes, Status>> {
    let (backlog, mut drained) = mpsc::unbounded_channel();
    let (room, unread) = (Arc::new(Semaphore::new(BACKLOG_BYTES)), tab.charge(0));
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
            if backlog.send((frame, place, tab.charge(bytes))).is_err() {
                return Some(());
            }
        }
    });
    stream::poll_fn(move |context| drained.poll_recv(context)).map(|(frame, ..)| Ok(frame))
}

/// The replica, as one connection sees it.
struct Reception {
    replica: Replica,
    tab: Tab,
}

impl Judge for Reception {
    fn pulses(&self) -> BoxStream<'static, Pulse> {
        self.replica.pulses()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        let origin = self.tab.state(|| self.replica.intake.origin());
        let session = Session::new(self.replica.clone(), origin.clone(), submissions);
        let (held_bytes, mut acks) = (session.held_bytes(), session.acks().boxed());
        let (held, mut stranger) = (self.tab.charge(0), Some(self.tab.clone()));
        // A session takes in batches, and lets go of them, only while it is polled.
        self.replica.until_stopped(stream::poll_fn(move |context| {
            let ack = acks.poll_next_unpin(context);
            held.set(held_bytes());
            if let Some(party) = origin.owner()
                && let Some(tab) = stranger.take()
            {
                tab.identify(Owner::Party(party));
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
