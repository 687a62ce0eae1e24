//! Keeping a purchase unfinished until the last byte of its response is in the socket.
//!
//! Until then a failure is one that the gateway can know of, and a retry must find the purchase. What
//! becomes of the bytes afterwards it cannot know.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use futures::TryStreamExt;
use tollgate_listener::Tab;

use super::nonces::Ticket;

/// A request's ticket, which its completion and every unsent piece of its response share.
pub struct Dispatch {
    pub ticket: Ticket,
    tab: Option<Tab>,
    is_last_word: AtomicBool,
}

/// The HTTP server drops a piece once it has written it, or just after it has dropped the connection.
struct Unsent {
    bytes: Bytes,
    _dispatch: Arc<Dispatch>,
}

impl Dispatch {
    pub fn new(ticket: Ticket, tab: Option<Tab>) -> Arc<Self> {
        Arc::new(Self { ticket, tab, is_last_word: AtomicBool::new(false) })
    }

    /// The response says how the purchase ended, so a client that gets it has nothing to retry.
    pub fn conclude(&self) {
        self.is_last_word.store(true, Ordering::Relaxed);
    }

    pub fn send(self: Arc<Self>, response: Response) -> Response {
        let (mut head, body) = response.into_parts();
        if let Some(length) = body.size_hint().exact() {
            head.headers.insert(CONTENT_LENGTH, length.into());
        }
        let hold = move |bytes| Bytes::from_owner(Unsent { bytes, _dispatch: self.clone() });
        Response::from_parts(head, Body::from_stream(body.into_data_stream().map_ok(hold)))
    }
}

impl Drop for Dispatch {
    fn drop(&mut self) {
        let is_connected = self.tab.as_ref().is_none_or(|tab| tab.owner().is_some());
        if *self.is_last_word.get_mut() && is_connected {
            self.ticket.finish();
        }
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
