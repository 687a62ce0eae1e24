use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::routing::{get, post};
use axum::{Extension, Router};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot};
use tollgate_listener::{CONNECTION_BYTES, IDLE_TIMEOUT, Owner, Usage, http};
use tollgate_protocol::PartyKey;

use crate::{ROOM_BYTES, eventually, listen, pass, until_hung_up};

async fn start() -> SocketAddr {
    let (listener, address) = listen().await;
    let identify = async |Extension(tab): Extension<Usage>| {
        tab.identify(Owner::Party(PartyKey([1; 32])));
    };
    let router = Router::new()
        .route("/", get(async || ()))
        .route("/identify", get(identify))
        .route("/never", get(pending::<()>))
        .route("/large", get(async || vec![0; 2 * ROOM_BYTES]))
        .route("/upload", post(async |body: Body| _ = to_bytes(body, usize::MAX).await));
    tokio::spawn(http::serve(listener, router, pending()));
    address
}

async fn send(address: SocketAddr, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    let _ = stream.write_all(text.as_bytes()).await;
    stream
}

async fn assert_served(stream: &mut TcpStream, path: &str) {
    stream.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(eventually("it is served", stream.read_u8()).await.unwrap());
    }
    assert!(head.starts_with(b"HTTP/1.1 200"));
}

#[tokio::test]
async fn a_crowd_evicts_its_own_oldest_whatever_they_wait_for_and_never_a_known_party() {
    // With a second request in its buffer, the server has no reason to read the socket.
    for stall in ["", "GET / HT", "GET /never HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\n\r\n"] {
        assert_crowd_evicts_its_oldest(stall).await;
    }
}

async fn assert_crowd_evicts_its_oldest(stall: &str) {
    let address = start().await;
    let mut known = send(address, "").await;
    assert_served(&mut known, "/identify").await;
    let (fitting, mut crowd) = (ROOM_BYTES / CONNECTION_BYTES, Vec::new());
    for _ in 0..2 * fitting {
        crowd.push(send(address, stall).await);
    }
    for oldest in &mut crowd[..fitting] {
        until_hung_up(oldest).await;
    }
    assert_served(&mut known, "/").await;
    assert_served(&mut send(address, "").await, "/").await;
}

#[tokio::test]
async fn whoever_makes_it_hold_too_much_is_hung_up_on_and_nobody_else() {
    let address = start().await;
    let mut modest = send(address, "").await;
    let filler = "x".repeat(ROOM_BYTES);
    let long_head = format!("GET / HTTP/1.1\r\nx: {}", &filler[..64 << 10]);
    let long_body = format!("POST /upload HTTP/1.1\r\ncontent-length: 999999999\r\n\r\n{filler}");
    let other_protocol = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    for attack in [&long_head, &long_body, "GET /large HTTP/1.1\r\n\r\n", other_protocol] {
        until_hung_up(&mut send(address, attack).await).await;
        assert_served(&mut modest, "/").await;
    }
}

#[tokio::test]
async fn a_stop_waits_for_the_requests_under_way_and_not_for_idle_connections() {
    let (listener, address) = listen().await;
    let (stop, stopped) = oneshot::channel::<()>();
    let [begun, released] = [(); 2].map(|()| Arc::new(Notify::new()));
    let (begin, release) = (begun.clone(), released.clone());
    let slow = async move || {
        begin.notify_one();
        released.notified().await;
    };
    let router = Router::new().route("/", get(slow));
    let serving = tokio::spawn(http::serve(listener, router, async { _ = stopped.await }));
    let mut idle = send(address, "").await;
    let mut busy = send(address, "GET / HTTP/1.1\r\n\r\n").await;
    begun.notified().await;

    drop(stop);
    until_hung_up(&mut idle).await;
    assert!(!serving.is_finished());
    release.notify_one();
    assert!(until_hung_up(&mut busy).await.starts_with("HTTP/1.1 200"));
    serving.await.unwrap();
}

/// Serves one request, which is answered once the result has been notified.
async fn with_a_request_under_way() -> (SocketAddr, TcpStream, Arc<Notify>) {
    let (listener, address) = listen().await;
    let [begun, released] = [(); 2].map(|()| Arc::new(Notify::new()));
    let (begin, release) = (begun.clone(), released.clone());
    let slow = async move |_body: String| {
        begin.notify_one();
        released.notified().await;
    };
    let router = Router::new().route("/", get(async || ()).post(slow));
    tokio::spawn(http::serve(listener, router, pending()));
    let request = "POST / HTTP/1.1\r\nconnection: close\r\ncontent-length: 2\r\n\r\nhi";
    let busy = send(address, request).await;
    begun.notified().await;
    (address, busy, release)
}

#[tokio::test]
async fn a_request_under_way_outlasts_any_number_of_idle_connections() {
    let (address, mut busy, release) = with_a_request_under_way().await;
    let mut pool = Vec::new();
    for _ in 0..2 * ROOM_BYTES / CONNECTION_BYTES {
        let mut idle = send(address, "").await;
        assert_served(&mut idle, "/").await;
        pool.push(idle);
    }
    until_hung_up(&mut pool[0]).await;
    release.notify_one();
    assert!(until_hung_up(&mut busy).await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn idle_connections_time_out_and_a_slow_request_does_not() {
    let (address, mut busy, release) = with_a_request_under_way().await;
    let mut idle = Vec::new();
    for said in ["", "GET / HT", "POST / HTTP/1.1\r\ncontent-length: 2\r\n\r\nh"] {
        idle.push(send(address, said).await);
    }
    let mut reused = send(address, "").await;
    for _ in 0..3 {
        assert_served(&mut reused, "/").await;
        pass(IDLE_TIMEOUT * 9 / 10).await;
    }
    pass(IDLE_TIMEOUT / 2).await;
    for stream in idle.iter_mut().chain([&mut reused]) {
        until_hung_up(stream).await;
    }
    release.notify_one();
    assert!(until_hung_up(&mut busy).await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn a_connection_that_is_evicted_before_its_first_turn_is_told_when_to_come_back() {
    let address = start().await;
    let mut crowd = Vec::new();
    for _ in 0..2 * ROOM_BYTES / CONNECTION_BYTES {
        crowd.push(send(address, "").await);
    }
    let mut response = String::new();
    eventually("it is refused", crowd[0].read_to_string(&mut response)).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 503") && response.contains("retry-after: 5\r\n"));
}

/// Known issue N7. Its client may be sending the next request at that moment.
#[tokio::test]
#[should_panic(expected = "it is closed with no word")]
async fn a_connection_that_is_evicted_between_requests_is_told_when_to_come_back() {
    let address = start().await;
    let mut pool = Vec::new();
    for _ in 0..2 * ROOM_BYTES / CONNECTION_BYTES {
        let mut idle = send(address, "").await;
        assert_served(&mut idle, "/").await;
        pool.push(idle);
    }
    let said = until_hung_up(&mut pool[0]).await;
    assert!(said.contains("retry-after: "), "it is closed with no word");
}
