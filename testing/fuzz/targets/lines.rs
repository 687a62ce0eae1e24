//! The frames of a line, sent to each of its ends. Neither end panics, spins or outlives its socket, and a
//! replica's holds no more than the frames explain.
//!
//! A message is a frame's kind and its body. One that begins with [`RAW`] is sent as it is, with no header.

#![no_main]

use std::future::poll_fn;
use std::sync::{Arc, LazyLock};
use std::task::Poll;
use std::time::Duration;

use futures::future::{BoxFuture, join, join4, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use libfuzzer_sys::fuzz_target;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::sleep;
use tollgate_fuzz::{paused, split};
use tollgate_protocol::{AnswerNo, Event, LogTime, Query, REPLICAS, Reply, Topics, encode};
use tollgate_wire::frames::{self, Decoder};
use tollgate_wire::fuzzing::Message;
use tollgate_wire::{
    Ack, Addresses, Cluster, Cursor, Echo, EventBatch, Heartbeat, Judge, Pace, ReplicaEnd,
    Response, Submission, Unavailable, found, over_line, service,
};

const RAW: u8 = 0xff;
const SOCKET_BYTES: usize = 1 << 24;
const HEARTBEAT: Heartbeat =
    Heartbeat { term: 1, leader: None, now: LogTime(1), lag_ms: 0, history: None, pause: None };

static CLUSTER: LazyLock<Cluster> = LazyLock::new(|| {
    let [parties, peers, http] = ["127.0.0.1:1"; 3].map(str::to_owned);
    let addresses = vec![Addresses { parties, peers, http }; REPLICAS];
    found(addresses, <_>::default(), <_>::default()).unwrap().cluster
});

fuzz_target!(init: tollgate_fuzz::sow("lines", seeds()), |input: &[u8]| {
    let mut stream = vec![];
    for message in split(input) {
        match message {
            [RAW, bytes @ ..] => stream.extend(bytes),
            [kind, body @ ..] => frames::put(&mut stream, *kind, |out| out.extend(body)),
            [] => {}
        }
    }
    paused(join(to_replica(&stream), to_party(&stream)));
});

/// Sends `stream` in small pieces, hangs up, and checks that what came back was frames.
async fn send(mut socket: DuplexStream, stream: &[u8]) {
    for piece in stream.chunks(61) {
        _ = socket.write_all(piece).await;
        sleep(Duration::from_millis(300)).await;
    }
    _ = socket.shutdown().await;
    let mut received = vec![];
    socket.read_to_end(&mut received).await.unwrap();
    let mut received = &received[..];
    let mut decoder = Decoder::new(1 << 20);
    while decoder.decode(&mut received).unwrap().is_some() {}
}

async fn to_replica(stream: &[u8]) {
    let (near, far) = duplex(SOCKET_BYTES);
    let edge = service(Arc::new(Obliging), CLUSTER.clone().into());
    let mut end = ReplicaEnd::new(far, edge, Some(Echo::default()), Duration::from_secs(1));
    let serving = async move {
        poll_fn(|context| {
            let outcome = end.take_turn(context, &mut 0);
            assert!(end.held_bytes() <= (128 << 10) + 512 * stream.len());
            outcome.map_or(Poll::Ready(()), |()| Poll::Pending)
        })
        .await;
    };
    join(serving, send(near, stream)).await;
}

async fn to_party(stream: &[u8]) {
    let (near, far) = duplex(SOCKET_BYTES);
    let judge = over_line(near);
    let calls = join4(
        judge.heartbeats(Pace::Quick).count(),
        judge.submit(stream::pending().boxed()).count(),
        judge.query(Query::Models),
        judge.feed(None, Topics::default()).count(),
    );
    _ = join(calls, send(far, stream)).await;
}

struct Obliging;

impl Judge for Obliging {
    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        stream::iter([HEARTBEAT]).chain(stream::pending()).boxed()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        submissions.map(|submission| ack(submission.id)).boxed()
    }

    fn query(&self, _: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        ready(Ok(Reply::Models(vec![]))).boxed()
    }

    fn feed(&self, after: Option<Cursor>, _: Topics) -> BoxStream<'static, EventBatch> {
        stream::iter(after.map(event_batch)).boxed()
    }
}

fn ack(id: u64) -> Ack {
    Ack { id, credit: None, response: Response::Outcomes(vec![]), entry: None }
}

fn event_batch(cursor: Cursor) -> EventBatch {
    EventBatch { cursor, now: LogTime(1), gap: false, events: vec![] }
}

/// What an honest party sends, and what an honest replica does.
fn seeds() -> [Vec<u8>; 2] {
    let frame =
        |kind: u8, call: u64, rest: &[u8]| [&[kind][..], &call.to_le_bytes(), rest].concat();
    let with = |kind, call, message: Message| frame(kind, call, &message.encode()[1..]);
    let from_party = [
        frame(0, 0, &[]),
        frame(1, 1, &[]),
        with(0x10, 1, Message::Submission(Submission::new(1, None, vec![0; 8].into()))),
        with(2, 2, Message::Query(Query::Models)),
        frame(3, 3, &[0x08, 1, 0x12, 0]),
        frame(0x12, 0, &100u64.to_le_bytes()),
        frame(0x11, 1, &[]),
        frame(0x13, 0, &[]),
        vec![0xf1, 0],
    ];
    let called = Event::Called { answer: AnswerNo(1) };
    let from_replica = [
        with(0x10, 0, Message::Heartbeat(HEARTBEAT)),
        with(0x10, 1, Message::Ack(ack(1))),
        with(0x10, 2, Message::Reply(Reply::Models(vec![]))),
        frame(0x11, 2, &[]),
        frame(0x10, 3, &[&[1; 25][..], &encode(&called), &[0xff, 2, 0x0a, 0]].concat()),
        frame(0x11, 3, b"why"),
        vec![0xf0, 0],
        vec![0x20],
    ];
    [tollgate_fuzz::join(from_party), tollgate_fuzz::join(from_replica)]
}
