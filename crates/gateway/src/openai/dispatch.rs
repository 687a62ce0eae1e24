//! Keeping a purchase unfinished until the last byte of its response is in the socket.
//!
//! Until then a failure is one that the gateway can know of, and a retry must find the purchase. So is a
//! close that crosses the last write, which opens the purchase again. Whether bytes that did arrive are ever
//! read, it cannot know.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::sync::watch;
use tollgate_listener::Usage;

use super::Gateway;
use super::idempotency::{Ticket, Turn};

/// A request's ticket, which its completion and every unsent piece of its response share.
pub struct Dispatch {
    pub ticket: Ticket,
    /// Dropped after the ticket, so that a retry which waits for it finds the purchase.
    turn: Option<Turn>,
    connection: Option<Usage>,
    /// What had been written to that before this response.
    earlier_bytes: usize,
    gateway: Arc<Gateway>,
    /// Keeps that from ending its process.
    _unsettled: watch::Receiver<()>,
    is_last_word: AtomicBool,
    must_run_on: AtomicBool,
    /// Set if its response has other purchases too, since a connection keeps only one callback.
    shared: OnceLock<Reopenings>,
}

/// What opens each purchase of a response again, if that response is lost.
pub type Reopenings = Arc<Mutex<Vec<Box<dyn FnOnce() + Send>>>>;

/// The HTTP server drops a piece once it has written it, or just after it has dropped the connection.
struct Unsent {
    bytes: Bytes,
    _dispatch: Arc<Dispatch>,
}

impl Dispatch {
    pub fn new(
        gateway: Arc<Gateway>,
        ticket: Ticket,
        turn: Option<Turn>,
        connection: Option<Usage>,
    ) -> Arc<Self> {
        Arc::new(Self {
            ticket,
            turn,
            earlier_bytes: connection.as_ref().map_or(0, Usage::written_bytes),
            connection,
            _unsettled: gateway.dispatches.subscribe(),
            gateway,
            is_last_word: AtomicBool::new(false),
            must_run_on: AtomicBool::new(false),
            shared: OnceLock::new(),
        })
    }

    /// Whether its client is known to have hung up before any of the response had arrived.
    pub fn has_delivered_nothing(&self) -> bool {
        self.connection.as_ref().is_some_and(|it| it.was_closed_within(self.earlier_bytes))
    }

    /// The response says how the purchase ended, so a client that gets it has nothing to retry.
    pub fn conclude(&self) {
        self.is_last_word.store(true, Ordering::Relaxed);
    }

    /// The response will not be sent after all, so a retry must find the purchase.
    pub fn withdraw(&self) {
        self.is_last_word.store(false, Ordering::Relaxed);
    }

    /// The gateway ends the stream, and not its client, whose retry will want the whole answer.
    pub fn run_on(&self) {
        self.must_run_on.store(true, Ordering::Relaxed);
    }

    pub fn must_run_on(&self) -> bool {
        self.must_run_on.load(Ordering::Relaxed)
    }

    /// Its response is also that of the others that are given these `reopenings`.
    pub fn share(&self, reopenings: &Reopenings) {
        _ = self.shared.set(reopenings.clone());
    }

    /// The one that has [sent](Self::send) `response`.
    pub fn of(response: &Response) -> Option<Arc<Self>> {
        response.extensions().get::<Weak<Self>>()?.upgrade()
    }

    /// Finishes its purchase, which has nothing left to deliver, and takes up the `next`.
    pub fn pass_on_to(&mut self, next: Ticket) {
        std::mem::replace(&mut self.ticket, next).finish_for_now(false);
        *self.is_last_word.get_mut() = false;
    }

    pub fn send(self: Arc<Self>, response: Response) -> Response {
        let (mut head, body) = response.into_parts();
        head.extensions.insert(Arc::downgrade(&self));
        if let Some(length) = body.size_hint().exact() {
            head.headers.insert(CONTENT_LENGTH, length.into());
        }
        let hold = move |bytes| Bytes::from_owner(Unsent { bytes, _dispatch: self.clone() });
        Response::from_parts(head, Body::from_stream(body.into_data_stream().map_ok(hold)))
    }
}

impl Drop for Dispatch {
    fn drop(&mut self) {
        let is_connected =
            self.connection.as_ref().is_none_or(|connection| connection.owner().is_some());
        // Either way the connection is about to end, which shows whether the response was lost.
        let is_in_doubt = self.connection.as_ref().is_some_and(|connection| {
            self.ticket.is_keyless()
                && (self.gateway.is_stopping.load(Ordering::SeqCst) || connection.has_hung_up())
        });
        if *self.is_last_word.get_mut()
            && is_connected
            && let Some(reopen) = self.ticket.finish_for_now(is_in_doubt)
            && let Some(connection) = &self.connection
        {
            let turn = self.turn.take();
            let all = self.shared.take().unwrap_or_default();
            all.lock().push(Box::new(move || reopen(turn)));
            connection.if_unreceived(move || all.lock().drain(..).for_each(|reopen| reopen()));
        }
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
