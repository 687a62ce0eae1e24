use std::convert::Infallible;
use std::future::pending;
use std::net::SocketAddr;

use axum::http::{Request, Response};
use http_body_util::BodyExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tollgate_listener::grpc::{CALL_BYTES, Requests};
use tollgate_listener::{CONNECTION_BYTES, IDLE_TIMEOUT, http2};
use tonic::body::Body;

use crate::{ROOM_BYTES, eventually, listen, pass, until_hung_up};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const END_HEADERS: u8 = 4;
const ACK: u8 = 1;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// `POST /`, with a body still to come.
fn call(number: u32) -> Vec<u8> {
    frame(HEADERS, END_HEADERS, 2 * number + 1, &[0x83, 0x86, 0x84])
}

/// Gives the address, and a way to read what the connections are charged.
async fn start() -> (SocketAddr, impl Fn() -> usize) {
    let (listener, address) = listen().await;
    let held_bytes = listener.held_bytes();
    let service = tower::service_fn(async |request: Request<Body>| {
        let _ = request.into_body().collect().await;
        Ok::<_, Infallible>(Response::new(Body::empty()))
    });
    let requests = Requests { max_bytes: 1 << 20, list_bytes: |_, _| Some(0) };
    tokio::spawn(http2::serve(listener, service, requests, pending()));
    (address, held_bytes)
}

async fn send(address: SocketAddr, frames: impl Iterator<Item = Vec<u8>>) -> TcpStream {
    let preface = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frame(SETTINGS, 0, 0, &[])];
    let bytes = Vec::from_iter(preface.into_iter().chain(frames).flatten());
    let mut stream = TcpStream::connect(address).await.unwrap();
    let _ = stream.write_all(&bytes).await;
    stream
}

/// Returns once the server has read all that was sent before.
async fn ping(stream: &mut TcpStream) {
    stream.write_all(&frame(PING, 0, 0, b"anybody?")).await.unwrap();
    let (pong, mut heard) = (frame(PING, ACK, 0, b"anybody?"), Vec::new());
    while !heard.ends_with(&pong) {
        heard.push(eventually("it answers", stream.read_u8()).await.unwrap());
    }
}

#[tokio::test]
async fn whoever_leaves_too_many_calls_unfinished_is_hung_up_on_and_nobody_else() {
    let (address, _) = start().await;
    let mut modest = send(address, (0..10).map(call)).await;
    until_hung_up(&mut send(address, (0..1000).map(call)).await).await;
    assert!(tollgate_listener::evicted_connections() > 0);
    ping(&mut modest).await;

    let announce = |number| frame(DATA, 0, 2 * number + 1, &[0, 0, 0x10, 0, 0]);
    let long_messages = (0..10).flat_map(|number| [call(number), announce(number)]);
    until_hung_up(&mut send(address, long_messages).await).await;
    ping(&mut modest).await;
}

#[tokio::test]
async fn a_connection_stays_charged_for_the_tables_that_a_burst_has_grown() {
    let (address, held_bytes) = start().await;
    let reset = |number| frame(RESET, 0, 2 * number + 1, &8u32.to_be_bytes());
    let mut stream = send(address, (0..100).flat_map(|number| [call(number), reset(number)])).await;
    ping(&mut stream).await;
    let calls_end = async {
        while held_bytes() > CONNECTION_BYTES + 20 * CALL_BYTES {
            tokio::task::yield_now().await;
        }
    };
    eventually("the calls have ended", calls_end).await;
    ping(&mut stream).await;
    assert!(held_bytes() > 2 * CONNECTION_BYTES);
}

#[tokio::test]
async fn a_call_under_way_outlasts_any_number_of_idle_connections() {
    let (address, _) = start().await;
    let mut busy = send(address, (0..1).map(call)).await;
    ping(&mut busy).await;
    let mut pool = Vec::new();
    for _ in 0..2 * ROOM_BYTES / CONNECTION_BYTES {
        let mut idle = send(address, std::iter::empty()).await;
        ping(&mut idle).await;
        pool.push(idle);
    }
    until_hung_up(&mut pool[0]).await;
    ping(&mut busy).await;
}

/// It sends no preface, so the server's pings cannot end it.
#[tokio::test]
async fn a_connection_that_makes_no_call_times_out() {
    let (address, _) = start().await;
    let mut silent = TcpStream::connect(address).await.unwrap();
    eventually("the server sends its settings", silent.read_u8()).await.unwrap();
    pass(2 * IDLE_TIMEOUT).await;
    until_hung_up(&mut silent).await;
}
