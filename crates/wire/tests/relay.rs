//! What a mirror's relay and its readers can make each other hold.

mod unfinished;

use std::future::{pending, ready};
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use prost::encoding::bytes::encode as put_field;
use tokio::net::TcpListener;
use tollgate_listener::{Listener, http2};
use tollgate_protocol::{LogTime, PartyKey, Query, Reply, Settings, Terms, Topics};
use tollgate_wire::{
    Ack, Addresses, Bulletin, Cursor, Dial, Judge, LogPart, LogRequest, MirrorUrl, Pace, Pulse,
    REPLICAS, REQUESTS, Row, Submission, Unavailable, found,
};

use self::unfinished::{unfinished_call, until};

/// Its feed is one heartbeat, and its log is the parts that it was given.
struct Canned(Vec<LogPart>);

impl Judge for Canned {
    fn pulses(&self, _: Pace) -> BoxStream<'static, Pulse> {
        stream::pending().boxed()
    }

    fn submit(&self, _: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        stream::empty().boxed()
    }

    fn query(&self, _: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        ready(Err(Unavailable("this is a mirror".to_owned()))).boxed()
    }

    fn feed(&self, _: Option<Cursor>, _: Topics) -> BoxStream<'static, Bulletin> {
        let heartbeat = Bulletin { cursor: Cursor(1), now: LogTime(1), gap: false, events: vec![] };
        stream::iter([heartbeat]).boxed()
    }

    fn log(&self, _: LogRequest) -> BoxStream<'static, LogPart> {
        stream::iter(self.0.clone()).boxed()
    }
}

/// Gives its address, and a way to read what its readers are charged.
async fn relay(log: Vec<LogPart>, room_bytes: usize) -> (String, impl Fn() -> usize) {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    let listener = Listener::for_many(socket, room_bytes);
    let held_bytes = listener.held_bytes();
    let at = || "127.0.0.1:1".to_owned();
    let addresses = vec![Addresses { parties: at(), peers: at(), http: at() }; REPLICAS];
    let cluster = found(addresses, Settings::default(), Terms::default()).unwrap().cluster;
    let service = tollgate_wire::service(Arc::new(Canned(log)), cluster.into(), <_>::default());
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

    let modest = unfinished_call(&endpoint, FEED, &empty_keys(50_000)).await;
    until(|| held_bytes() > 50_000 * size_of::<bytes::Bytes>()).await;
    let greedy = unfinished_call(&endpoint, FEED, &empty_keys(524_000)).await;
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
