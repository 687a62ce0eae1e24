//! Serving plain HTTP.
//!
//! Only HTTP/1.1 is spoken, so a connection has one request at a time. It is charged for that
//! request's body until the response has ended, and for the response until that has been sent.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::http::Request;
use bytes::Bytes;
use futures::TryFutureExt;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tower::ServiceExt;

use crate::listener::Stopping;
use crate::scheduler::within_turns;
use crate::{Connection, Listener, Usage};

/// The most that is buffered each way, and so the longest head of a request.
const BUFFER_BYTES: usize = 32 << 10;
/// A body is held as it arrived, in one piece, and as what it means.
const COPIES: usize = 3;

/// Serves `router` until `stop` resolves, and then until the requests under way are answered.
///
/// Each request has its connection's [`Usage`] among its extensions.
pub async fn serve(listener: Listener, router: Router, stop: impl Future<Output = ()>) {
    let mut server = http1::Builder::new();
    // A connection that is slow or idle may stay until its room is needed.
    server.max_buf_size(BUFFER_BYTES).header_read_timeout(None);
    let serve_one = move |connection: Connection, stopping: Stopping| {
        let (router, tab) = (router.clone(), connection.tab().clone());
        let service = service_fn(move |request| answer(router.clone(), tab.clone(), request));
        let connection = server.serve_connection(TokioIo::new(connection), service);
        stopping.drive(connection, http1::Connection::graceful_shutdown)
    };
    listener.serve(serve_one, stop).await;
    crate::unreceived::until_none_lingers().await;
}

fn answer(
    router: Router,
    tab: Usage,
    mut request: Request<Incoming>,
) -> impl Future<Output = Result<axum::response::Response, std::convert::Infallible>> {
    tab.take_on_loss();
    request.extensions_mut().insert(tab.clone());
    let upload = Arc::new(tab.charge(0));
    let (charge, mut received) = (upload.clone(), 0);
    let count = move |bytes: Bytes| {
        received += bytes.len();
        charge.set(COPIES * received);
        // A small piece would keep the whole of the buffer that it was read into.
        Bytes::copy_from_slice(&bytes)
    };
    let request = request.map(|body| Body::new(body.map_frame(each_piece(count))));
    // Requests that were read together are answered without another read, so this must ask too.
    within_turns(router.oneshot(request)).map_ok(move |response| {
        let hold = move |bytes| tab.charge_until_sent(bytes, upload.clone());
        response.map(|body| Body::new(body.map_frame(each_piece(hold))))
    })
}

type Frame = hyper::body::Frame<Bytes>;

fn each_piece(mut map: impl FnMut(Bytes) -> Bytes) -> impl FnMut(Frame) -> Frame {
    move |frame| frame.map_data(&mut map)
}
