//! Sending one response: marking its answers as sent before the first byte, and taking that back if none arrived.
//!
//! Only the connection can show that a client saw nothing. Either nothing was written, or the client had closed before
//! the first byte reached it. Whether bytes that did arrive were ever read, the gateway cannot know.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::sync::watch;
use tollgate_listener::Usage;

use super::Gateway;
use super::error::ApiError;
use super::idempotency::{RequestTurn, Ticket};
use crate::books::Books;
use crate::books::keyless::{self, Tenure, Unsendable};

/// A request's completions and every unwritten piece of its response share this.
pub struct Dispatch {
    sending: Arc<Sending>,
    connection: Option<Usage>,
    /// How much had been written to the connection before the answers, once they are on their way.
    earlier_bytes: Mutex<Option<usize>>,
    /// Whether the HTTP server has taken a piece of the answers.
    has_begun: AtomicBool,
    /// Whether it has been done with one.
    has_dropped_piece: AtomicBool,
    /// Keeps the gateway from ending its process.
    _unsettled: watch::Receiver<()>,
}

/// What the connection keeps until it knows whether the response was lost.
struct Sending {
    books: Books,
    /// The purchases that may have been marked as sent.
    marked: Mutex<Vec<Tenure>>,
    /// A like request at a peer waits while these are held.
    tickets: Mutex<Vec<Arc<Ticket>>>,
    /// Dropped after the tickets, so that a retry which waits for it finds the purchases free.
    _turn: Option<RequestTurn>,
}

/// The HTTP server drops a piece once it has written it, or just after it has dropped the connection.
struct Piece {
    bytes: Bytes,
    dispatch: Arc<Dispatch>,
}

impl Dispatch {
    pub fn new(
        gateway: &Gateway,
        turn: Option<RequestTurn>,
        connection: Option<Usage>,
    ) -> Arc<Self> {
        let books = gateway.books.clone();
        let sending =
            Sending { books, marked: <_>::default(), tickets: <_>::default(), _turn: turn };
        Arc::new(Self {
            sending: sending.into(),
            connection,
            earlier_bytes: Mutex::default(),
            has_begun: AtomicBool::new(false),
            has_dropped_piece: AtomicBool::new(false),
            _unsettled: gateway.dispatches.subscribe(),
        })
    }

    /// Flushes that the answers with no key are sent. If other requests have sent some, it gives their places in
    /// `tickets`, and marks none.
    pub async fn mark_sent(&self, tickets: &[Arc<Ticket>]) -> Result<Vec<usize>, ApiError> {
        let tenures = Vec::from_iter(tickets.iter().filter_map(|ticket| ticket.tenure()));
        if tenures.is_empty() {
            return Ok(Vec::new());
        }
        // These come first, since the write goes ahead even if the request is dropped.
        self.sending.marked.lock().clone_from(&tenures);
        *self.sending.tickets.lock() = tickets.to_vec();
        match self.sending.books.write(move |db| keyless::send(db, &tenures)).await? {
            _ if self.has_hung_up() => Err(ApiError::hung_up()),
            Ok(()) => Ok(Vec::new()),
            Err(Unsendable::Taken(places)) => {
                self.sending.marked.lock().clear();
                self.sending.tickets.lock().clear();
                Ok(places)
            }
            Err(Unsendable::Forgotten) => Err(ApiError::forgotten()),
        }
    }

    /// Hands over a `response` whose answers have been [marked](Self::mark_sent).
    pub fn send(self: Arc<Self>, response: Response) -> Response {
        if let Some(connection) = &self.connection {
            *self.earlier_bytes.lock() = Some(connection.written_bytes());
            let sending = self.sending.clone();
            connection.if_unreceived(move || sending.unsend());
        }
        let (mut head, body) = response.into_parts();
        if let Some(length) = body.size_hint().exact() {
            head.headers.insert(CONTENT_LENGTH, length.into());
        }
        let hold = move |bytes| {
            self.has_begun.store(true, Relaxed);
            Bytes::from_owner(Piece { bytes, dispatch: self.clone() })
        };
        Response::from_parts(head, Body::from_stream(body.into_data_stream().map_ok(hold)))
    }

    /// Whether its client seems to have hung up before any of the answers had arrived.
    pub fn has_delivered_nothing(&self) -> bool {
        let closed_early = self.connection.as_ref().zip(*self.earlier_bytes.lock());
        self.has_written_nothing()
            || closed_early.is_some_and(|(it, bytes)| it.was_closed_within(bytes))
    }

    fn has_hung_up(&self) -> bool {
        self.connection.as_ref().is_some_and(Usage::has_hung_up)
    }

    /// Whether no byte of the answers has been written, or will be. It must be asked only once the response is dropped.
    fn has_written_nothing(&self) -> bool {
        let is_unwritten = |it: &Usage| {
            it.owner().is_none() && Some(it.written_bytes()) == *self.earlier_bytes.lock()
        };
        !self.has_begun.load(Relaxed) || self.connection.as_ref().is_some_and(is_unwritten)
    }
}

impl Sending {
    fn unsend(&self) {
        for tenure in std::mem::take(&mut *self.marked.lock()) {
            self.books.write_eventually(move |db| keyless::unsend(db, &tenure));
        }
    }
}

impl Drop for Dispatch {
    fn drop(&mut self) {
        if self.has_written_nothing() {
            self.sending.unsend();
        }
        // Otherwise the connection is about to end, which shows whether the response was lost.
        if !self.has_hung_up() {
            self.sending.tickets.lock().clear();
        }
    }
}

impl Drop for Piece {
    /// A stream holds its purchases for long. Any other response lets go of them now, which says as much.
    fn drop(&mut self) {
        let dispatch = &self.dispatch;
        if dispatch.has_dropped_piece.swap(true, Relaxed) || dispatch.has_hung_up() {
            return;
        }
        for &tenure in dispatch.sending.marked.lock().iter().filter(|it| it.request.is_stream) {
            dispatch.sending.books.write_eventually(move |db| keyless::note_written(db, &tenure));
        }
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
