//! What a mirror's relay and its readers can make each other hold.

mod unfinished;

use std::future::{pending, ready};
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use prost::encoding::bytes::encode as put_field;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tollgate_listener::grpc::CALL_BYTES;
use tollgate_listener::{Listener, http2};
use tollgate_protocol::{Economics, GameParams, LogTime, PartyKey, Query, Reply, Topics};
use tollgate_wire::{
    Ack, Addresses, Cursor, Dial, EventBatch, Heartbeat, Judge, LogPart, LogRequest, MirrorUrl,
    Pace, REPLICAS, REQUESTS, Row, Submission, Unavailable, found,
};
use tonic::transport::Endpoint;
use tower::ServiceExt;

use self::unfinished::{unfinished_call, until};

/// Its feed is one heartbeat, and its log is the parts that it was given.
struct Canned(Vec<LogPart>);

impl Judge for Canned {
    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        stream::pending().boxed()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        submissions.filter_map(|_| ready(None)).boxed()
    }

    fn query(&self, _: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        ready(Err(Unavailable("this is a mirror".to_owned()))).boxed()
    }

    fn feed(&self, _: Option<Cursor>, _: Topics) -> BoxStream<'static, EventBatch> {
        let heartbeat =
            EventBatch { cursor: Cursor::at(1), now: LogTime(1), gap: false, events: vec![] };
        stream::iter([heartbeat]).boxed()
    }

    fn log(&self, _: LogRequest) -> BoxStream<'static, LogPart> {
        stream::iter(self.0.clone()).boxed()
    }
}

fn canned_service(log: Vec<LogPart>) -> impl http2::Grpc {
    let at = || "127.0.0.1:1".to_owned();
    let addresses = vec![Addresses { parties: at(), peers: at(), http: at() }; REPLICAS];
    let cluster = found(addresses, GameParams::default(), Economics::default()).unwrap().cluster;
    tollgate_wire::service(Arc::new(Canned(log)), cluster.into())
}

/// Gives its address, and a way to read what its readers are charged.
async fn relay(log: Vec<LogPart>, room_bytes: usize) -> (String, impl Fn() -> usize) {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    let listener = Listener::for_many(socket, room_bytes);
    let held_bytes = listener.held_bytes();
    let service = canned_service(log);
    tokio::spawn(http2::serve(listener, service, REQUESTS, pending()));
    (endpoint, held_bytes)
}

fn field(tag: u32, content: Vec<u8>) -> Vec<u8> {
    let mut message = vec![];
    put_field(tag, &content, &mut message);
    message
}

#[tokio::test]
async fn a_request_that_is_never_finished_is_charged_as_decoded_and_a_long_honest_one_is_served() {
    const FEED: &str = "/tollgate.v1.Judge/Feed";
    let (endpoint, held_bytes) = relay(vec![], 16 << 20).await;
    let empty_keys = |count| field(2, field(4, vec![]).repeat(count));

    let connect =
        async || Endpoint::from_shared(endpoint.clone()).unwrap().connect().await.unwrap();
    let modest = unfinished_call(connect().await, FEED, &empty_keys(50_000));
    until(|| held_bytes() > 50_000 * size_of::<bytes::Bytes>()).await;
    let greedy = unfinished_call(connect().await, FEED, &empty_keys(524_000));
    until(|| greedy.is_finished()).await;

    let servers = (0..30_000u32).map(|n| PartyKey(*blake3::hash(&n.to_le_bytes()).as_bytes()));
    let topics = Topics { servers: servers.collect(), ..Topics::default() };
    let reader = endpoint.parse::<MirrorUrl>().unwrap().dial(0).await.unwrap();
    assert!(reader.feed(None, topics).next().await.is_some());
    assert!(!modest.is_finished());
}

#[tokio::test]
async fn a_reader_takes_a_relay_s_large_parts_and_leaves_at_one_that_would_swell_in_memory() {
    let rows = |count, value_bytes| {
        let row = Row { table: 0, key: <_>::default(), value: vec![1; value_bytes].into() };
        LogPart::Rows(vec![row; count])
    };
    // The third is 2 MB on the wire.
    let parts = vec![rows(1, 4 << 20), rows(100_000, 8), rows(1_000_000, 0), LogPart::Compacted];
    let (endpoint, _) = relay(parts.clone(), 256 << 20).await;
    let reader = endpoint.parse::<MirrorUrl>().unwrap().dial(0).await.unwrap();
    let taken: Vec<_> = reader.log(LogRequest::Snapshot).collect().await;
    assert_eq!(taken.len(), 2);
    assert!(taken == parts[..2]);
}

/// A listener charges a call nothing for the messages that have passed.
#[test]
fn an_open_call_keeps_no_buffer_of_a_long_message_either_way() {
    const LENGTH: usize = 1 << 20;
    let row = Row { table: 0, key: <_>::default(), value: vec![1; LENGTH].into() };
    let service = canned_service(vec![LogPart::Rows(vec![row]); 2]);
    let submission = field(2, vec![1; LENGTH]);
    let prefix = [&[0][..], &(submission.len() as u32).to_be_bytes()].concat();
    let submitted = stream::iter([prefix, submission].map(bytes::Bytes::from));
    // It asks for the entries after the first.
    let log_request = bytes::Bytes::from_static(&[0, 0, 0, 0, 2, 8, 1]);
    let calls = [
        ("Submit", submitted.clone().chain(stream::pending()).boxed(), false),
        ("Log", stream::iter([log_request]).boxed(), true),
    ];
    for (method, frames, is_answered) in calls {
        let body = StreamBody::new(frames.map(|it| Ok::<_, tonic::Status>(Frame::data(it))));
        let request = hyper::Request::post(format!("/tollgate.v1.Judge/{method}"));
        let call = service.clone().oneshot(request.body(tonic::body::Body::new(body)).unwrap());
        let mut response = None;
        let kept = allocation_counter::measure(|| {
            let response = response.insert(call.now_or_never().unwrap().unwrap());
            let sent = response.frame().now_or_never().map(|it| it.unwrap().unwrap().into_data());
            assert_eq!(sent.map(|it| it.unwrap().len() > LENGTH), is_answered.then_some(true));
        });
        assert!(kept.bytes_max > LENGTH as u64);
        assert!(kept.bytes_current < CALL_BYTES as i64, "{method} keeps {}", kept.bytes_current);
    }
}

fn frame(kind: u8, flags: u8, stream: u8, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, stream], payload].concat()
}

/// Each frame of one byte keeps the buffer that it shares with an ignored frame.
#[tokio::test]
async fn a_reader_that_is_busy_hangs_up_on_a_relay_that_leaves_many_frames_waiting() {
    const MOST_BYTES: usize = 256 << 20;
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url: MirrorUrl = format!("http://{}", port.local_addr().unwrap()).parse().unwrap();
    let lying = async {
        let (mut socket, _) = port.accept().await.unwrap();
        socket.read_exact(&mut [0; 24]).await.unwrap();
        socket.write_all(&frame(4, 0, 0, &[])).await.unwrap();
        // Until the call's headers have come.
        let mut header = [0; 9];
        while header[3] != 1 {
            socket.read_exact(&mut header).await.unwrap();
            let length = u16::from_be_bytes([header[1], header[2]]);
            socket.read_exact(&mut vec![0; length.into()]).await.unwrap();
        }
        let compacted = [0, 0, 0, 0, 2, 0x10, 1];
        let opening = [frame(4, 1, 0, &[]), frame(1, 4, 1, &[0x88]), frame(0, 0, 1, &compacted)];
        socket.write_all(&opening.concat()).await.unwrap();
        socket
    };
    let reading = async {
        let reader = url.dial(0).await.unwrap();
        let mut parts = reader.log(LogRequest::Snapshot);
        assert_eq!(parts.next().await, Some(LogPart::Compacted));
        (reader, parts)
    };
    let (mut socket, _busy_reader) = tokio::join!(lying, reading);
    let crumb = [frame(0, 0, 1, &[0]), frame(0xee, 0, 0, &[0; 16_000])].concat();
    for _ in 0..MOST_BYTES / crumb.len() {
        if socket.write_all(&crumb).await.is_err() {
            return;
        }
    }
    panic!("the reader holds all that was sent");
}

#[tokio::test]
async fn a_reader_that_keeps_up_takes_any_number_of_frames() {
    let row = Row { table: 0, key: <_>::default(), value: vec![1; 1 << 20].into() };
    let (endpoint, _) = relay(vec![LogPart::Rows(vec![row]); 100], 256 << 20).await;
    let reader = endpoint.parse::<MirrorUrl>().unwrap().dial(0).await.unwrap();
    assert_eq!(reader.log(LogRequest::Snapshot).count().await, 100);
}
