//! Serving HTTP.
//!
//! Only HTTP/1.1 is spoken, so a connection has one request at a time. It is charged for that
//! request's body until the response has ended, and for the response until that has been sent.

use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::Request;
use bytes::Bytes;
use futures::TryFutureExt;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use crate::listener::Stopping;
use crate::scheduler::within_turns;
use crate::usage::Work;
use crate::{Charge, Connection, Listener, Usage};

/// The most that is buffered each way, and so the longest head of a request.
const BUFFER_BYTES: usize = 32 << 10;
/// A body is held as it arrived, in one piece, and as what it means.
const COPIES: usize = 3;
/// For a connection that loses its place before its first turn.
const PORT_FULL: &[u8] =
    b"HTTP/1.1 503 Service Unavailable\r\nretry-after: 5\r\nconnection: close\r\n\
    content-length: 0\r\n\r\n";

/// Serves `router` until `stop` resolves, and then until the requests under way are answered.
///
/// Each request has its connection's [`Usage`] among its extensions.
pub async fn serve(listener: Listener, router: Router, stop: impl Future<Output = ()>) {
    let serve_one = move |mut connection: Connection, stopping| {
        connection.refusal = Some(PORT_FULL);
        converse(connection.tab().clone(), connection, router.clone(), stopping)
    };
    listener.serve(serve_one, stop).await;
    crate::unreceived::until_none_lingers().await;
}

/// The same, under TLS.
pub async fn serve_tls(
    listener: Listener,
    tls: TlsAcceptor,
    router: Router,
    stop: impl Future<Output = ()>,
) {
    let serve_one = move |usage, socket, stopping| converse(usage, socket, router, stopping);
    listener.serve_tls(tls, serve_one, stop).await;
    crate::unreceived::until_none_lingers().await;
}

async fn converse(
    usage: Usage,
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    stopping: Stopping,
) {
    let service = service_fn(move |request| answer(router.clone(), usage.clone(), request));
    let connection = http1::Builder::new()
        .max_buf_size(BUFFER_BYTES)
        // The listener times idle connections itself, in a way that allows for a pause of the process.
        .header_read_timeout(None)
        .serve_connection(TokioIo::new(socket), service);
    stopping.drive(connection, http1::Connection::graceful_shutdown).await;
}

fn answer(
    router: Router,
    usage: Usage,
    mut request: Request<Incoming>,
) -> impl Future<Output = Result<axum::response::Response, std::convert::Infallible>> {
    usage.take_on_loss();
    request.extensions_mut().insert(usage.clone());
    let exchange = Arc::new(Exchange { body: usage.charge(0), work: OnceLock::new() });
    let mut upload = Upload { usage: usage.clone(), exchange: exchange.clone(), received: 0 };
    match request.body().is_end_stream() {
        true => upload.end(),
        false => usage.begin_upload(),
    }
    let count = move |bytes: Bytes| upload.count(&bytes);
    let request = request.map(|body| Body::new(body.map_frame(each_piece(count))));
    // Requests that were read together are answered without another read, so this must ask too.
    within_turns(router.oneshot(request)).map_ok(move |response| {
        let hold = move |bytes| usage.charge_until_sent(bytes, exchange.clone());
        response.map(|body| Body::new(body.map_frame(each_piece(hold))))
    })
}

/// What a request holds until the last of its response has been sent.
struct Exchange {
    body: Charge,
    work: OnceLock<Work>,
}

/// A request's body. Its work begins once the handler has dropped that.
struct Upload {
    usage: Usage,
    exchange: Arc<Exchange>,
    received: usize,
}

impl Upload {
    fn count(&mut self, bytes: &[u8]) -> Bytes {
        self.received += bytes.len();
        self.exchange.body.set(COPIES * self.received);
        // A small piece would keep the whole of the buffer that it was read into.
        Bytes::copy_from_slice(bytes)
    }

    fn end(&self) {
        self.exchange.work.get_or_init(|| self.usage.begin_work());
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.end();
    }
}

type Frame = hyper::body::Frame<Bytes>;

fn each_piece(mut map: impl FnMut(Bytes) -> Bytes) -> impl FnMut(Frame) -> Frame {
    move |frame| frame.map_data(&mut map)
}
