//! Whether a response under TLS counts as received.

use std::future::pending;
use std::sync::Arc;

use axum::body::Body;
use axum::{Extension, Router};
use futures::channel::{mpsc, oneshot};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tollgate_listener::{CONNECTION_BYTES, Usage, http};

use crate::{ROOM_BYTES, eventually, listen};

const FIRST: &str = "the first piece of the answer";

#[allow(deprecated, reason = "the gateway serves with this provider")]
fn both_ends() -> (TlsAcceptor, TlsConnector) {
    let issued = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(issued.signing_key.serialize_der());
    let provider = Arc::new(ring::default_provider());
    let mut roots = RootCertStore::empty();
    roots.add(issued.cert.der().clone()).unwrap();
    let server = ServerConfig::builder_with_provider(provider.clone());
    let server = server.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let server = server.with_single_cert(vec![issued.cert.der().clone()], key.into()).unwrap();
    let client = ClientConfig::builder_with_provider(provider);
    let client =
        client.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    (Arc::new(server).into(), Arc::new(client.with_no_client_auth()).into())
}

/// The peer reads the first piece of a response, and closes just as the rest is sent. The loss of the rest is watched
/// for, or else the loss of the whole.
async fn is_lost(watches_rest: bool, says_goodbye: bool) -> bool {
    let (listener, address) = listen().await;
    let (acceptor, connector) = both_ends();
    let (pieces, body) = mpsc::unbounded();
    let (report, loss) = oneshot::channel();
    let once = Arc::new(Mutex::new(Some((body, report))));
    let peer = Arc::new(Mutex::new(None::<TlsStream<TcpStream>>));
    let closing = peer.clone();
    let respond = async move |Extension(tab): Extension<Usage>| {
        let (body, report) = once.lock().take().unwrap();
        let mut report = Some(report);
        Body::from_stream(body.map(move |piece| {
            if let Some(report) = report.take_if(|_| watches_rest == (piece != FIRST)) {
                tab.if_unreceived(|| _ = report.send(()));
            }
            if let Some(mut peer) = closing.lock().take().filter(|_| says_goodbye) {
                peer.shutdown().now_or_never().unwrap().unwrap();
            }
            std::io::Result::Ok(piece)
        }))
    };
    tokio::spawn(http::serve_tls(listener, acceptor, Router::new().fallback(respond), pending()));

    let socket = TcpStream::connect(address).await.unwrap();
    let mut stream = connector.connect("localhost".try_into().unwrap(), socket).await.unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    pieces.unbounded_send(FIRST).unwrap();
    let mut received = vec![];
    while !String::from_utf8_lossy(&received).contains(FIRST) {
        assert_ne!(stream.read_buf(&mut received).await.unwrap(), 0);
    }
    *peer.lock() = Some(stream);
    pieces.unbounded_send("data: [DONE]\n\n").unwrap();
    drop(pieces);
    eventually("the response's fate is known", loss).await.is_ok()
}

#[tokio::test]
async fn a_response_is_not_lost_if_its_peer_has_received_a_part_of_it() {
    for says_goodbye in [false, true] {
        assert!(!is_lost(false, says_goodbye).await);
    }
}

#[tokio::test]
async fn what_is_sent_after_the_peers_close_is_lost() {
    for says_goodbye in [false, true] {
        assert!(is_lost(true, says_goodbye).await);
    }
}

/// Known issue N7. Its handshake is over, so it could be told.
#[tokio::test]
#[should_panic(expected = "it is closed with no word")]
async fn a_connection_that_is_evicted_before_its_first_turn_is_told_when_to_come_back() {
    let (listener, address) = listen().await;
    let (acceptor, connector) = both_ends();
    tokio::spawn(http::serve_tls(listener, acceptor, Router::new(), pending()));
    let socket = TcpStream::connect(address).await.unwrap();
    let mut oldest = connector.connect("localhost".try_into().unwrap(), socket).await.unwrap();
    let mut crowd = Vec::new();
    for _ in 0..2 * ROOM_BYTES / CONNECTION_BYTES {
        crowd.push(TcpStream::connect(address).await.unwrap());
    }
    let mut said = String::new();
    // A close with no goodbye is an error under TLS.
    let _ = eventually("it is hung up on", oldest.read_to_string(&mut said)).await;
    assert!(said.contains("retry-after: "), "it is closed with no word");
}
