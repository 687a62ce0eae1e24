//! Serving gRPC, for services whose requests are one message each.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{Request, Response};
use futures::TryFutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsAcceptor;
use tonic::body::Body;
use tower::{Service, ServiceExt};

use crate::grpc::{CALL_BYTES, Requests, charge_response};
use crate::listener::Stopping;
use crate::{Connection, Executor, Listener, Usage, charge_tables, in_one_task};

/// The most calls on a connection. They are charged only once they start, so this bounds a burst.
const MAX_CALLS: u32 = 4096;
/// A few times what a gRPC client sends. A header of one byte on the wire takes a hundred here.
pub const MAX_HEADER_BYTES: u32 = 2048;
/// A caller that vanishes without closing its connection is forgotten after twice this long.
const PING_INTERVAL: Duration = Duration::from_secs(30);

/// A gRPC service that keeps no buffer from one message to the next.
pub trait Grpc:
    Service<Request<Body>, Response = Response<Body>, Error = Infallible, Future: Send>
    + Clone
    + Send
    + 'static
{
}

impl<S> Grpc for S
where
    S: Service<Request<Body>, Response = Response<Body>, Error = Infallible, Future: Send>,
    S: Clone + Send + 'static,
{
}

/// Serves `service` until `stop` resolves, and then until the calls under way have ended.
///
/// Each request has its connection's [`Usage`] among its extensions.
pub async fn serve(
    listener: Listener,
    service: impl Grpc,
    requests: Requests,
    stop: impl Future<Output = ()>,
) {
    let serve_one = move |connection: Connection, stopping| {
        converse(connection.tab().clone(), connection, service.clone(), Some(requests), stopping)
    };
    listener.serve(serve_one, stop).await;
}

/// The same under TLS, for a service that accounts for its calls and their requests itself.
pub async fn serve_tls(
    listener: Listener,
    tls: TlsAcceptor,
    service: impl Grpc,
    stop: impl Future<Output = ()>,
) {
    let serve_one = move |usage, socket, stopping| converse(usage, socket, service, None, stopping);
    listener.serve_tls(tls, serve_one, stop).await;
}

fn converse(
    usage: Usage,
    socket: impl AsyncRead + AsyncWrite + Send + 'static,
    service: impl Grpc,
    requests: Option<Requests>,
    stopping: Stopping,
) -> impl Future<Output = ()> + Send {
    let (socket, open_calls) = charge_tables(socket, &usage);
    let call = move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(usage.clone());
        let mut request = request.map(Body::new);
        let decoder = Arc::new(usage.charge(0));
        if let Some(requests) = requests {
            decoder.set(CALL_BYTES);
            request = requests.charge(request, decoder.clone());
        }
        let (usage, call) = (usage.clone(), open_calls.add());
        let response = service.clone().oneshot(request);
        response.map_ok(move |response| charge_response(response, usage, (decoder, call)))
    };
    let (executor, calls) = in_one_task();
    let connection = server(executor).serve_connection(TokioIo::new(socket), service_fn(call));
    calls.beside(stopping.drive(connection, http2::Connection::graceful_shutdown))
}

fn server(executor: Executor) -> http2::Builder<Executor> {
    let mut server = http2::Builder::new(executor);
    server
        .timer(TokioTimer::new())
        .max_concurrent_streams(MAX_CALLS)
        // A buyer may give up on all its calls at once.
        .max_pending_accept_reset_streams(MAX_CALLS as usize)
        .max_header_list_size(MAX_HEADER_BYTES)
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_INTERVAL);
    server
}
