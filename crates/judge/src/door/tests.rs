//! A real replica behind a door with little room.

use std::sync::Arc;

use futures::future::select_all;
use futures::{FutureExt, StreamExt, stream};
use tempfile::TempDir;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tollgate_listener::CONNECTION_BYTES;
use tollgate_protocol::{Act, Batch, Credits, PartyKey, Settings, Terms, Topics, encode};
use tollgate_wire::{Cluster, Dial, Judge, Pulse, Response, Submission};

use super::*;
use crate::LocalJudge;

const ROOM_BYTES: usize = 8 << 20;

struct Bench {
    judge: LocalJudge,
    /// Names the small door as replica 0's.
    cluster: Cluster,
    _directory: TempDir,
}

impl Bench {
    async fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let judge =
            LocalJudge::start(directory.path(), Settings::default(), Terms::default()).unwrap();
        judge.ready().await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut cluster = judge.cluster().clone();
        cluster.replicas[0].parties = listener.local_addr().unwrap().to_string();
        let door = Listener::for_many(listener, ROOM_BYTES);
        let (replica, tls) = (judge.replica(0).unwrap().clone(), judge.secrets(0).party_tls());
        tokio::spawn(serve_parties(replica, cluster.clone().into(), tls, door));
        Self { judge, cluster, _directory: directory }
    }

    async fn dial(&self) -> Arc<dyn Judge> {
        self.cluster.dial(0).await.unwrap()
    }

    /// Has a batch of the operator's applied, through as many elections as it takes.
    async fn issue(&self, line: &dyn Judge) {
        let acts = vec![Act::Issue { to: PartyKey([1; 32]), total: Credits(1) }];
        let batch = self.judge.operator().sign(self.cluster.genesis.cluster, Batch { acts });
        let submission = Submission { id: 0, term: None, batch: encode(&batch).into() };
        loop {
            let ack = line.submit(stream::iter([submission.clone()]).boxed()).next().await;
            if matches!(ack.expect("the line is open").response, Response::Outcomes(_)) {
                return;
            }
        }
    }
}

/// Waits until the replica hangs up on the line that `calls` are made on.
async fn hung_up<T>(calls: impl Iterator<Item = stream::BoxStream<'static, T>>) {
    select_all(calls.map(StreamExt::count)).await;
}

/// Reads past the pulses that have arrived, and waits for one more.
async fn assert_beating(mut pulses: stream::BoxStream<'static, Pulse>) {
    while let Some(pulse) = pulses.next().now_or_never() {
        pulse.expect("the line is open");
    }
    pulses.next().await.expect("the line is open");
}

#[tokio::test]
async fn a_crowd_of_idle_connections_evicts_no_bonded_party_and_keeps_nobody_out() {
    let bench = Bench::new().await;
    let bonded = bench.dial().await;
    bench.issue(&*bonded).await;
    let mut pulses = bonded.pulses();
    pulses.next().await.unwrap();

    let mut crowd = vec![];
    for _ in 0..2 * ROOM_BYTES / CONNECTION_BYTES {
        crowd.push(TcpStream::connect(&bench.cluster.replicas[0].parties).await.unwrap());
    }
    for oldest in &mut crowd[..ROOM_BYTES / CONNECTION_BYTES] {
        assert_eq!(oldest.read(&mut [0]).await.unwrap(), 0);
    }
    bench.issue(&*bench.dial().await).await;
    assert_beating(pulses).await;
}

#[tokio::test]
async fn whoever_holds_too_much_is_hung_up_on_and_nobody_else() {
    let bench = Bench::new().await;
    let modest = bench.dial().await;
    let mut pulses = modest.pulses();
    pulses.next().await.unwrap();

    let many_calls = bench.dial().await;
    hung_up((0..1000).map(|_| many_calls.pulses())).await;

    let servers = (0..25_000u32).map(|n| PartyKey(*blake3::hash(&n.to_le_bytes()).as_bytes()));
    let (long_requests, topics) =
        (bench.dial().await, Topics { servers: servers.collect(), ..Topics::default() });
    hung_up((0..10).map(|_| long_requests.feed(None, topics.clone()))).await;

    let (deaf, junk) =
        (bench.dial().await, Submission { id: 0, term: None, batch: vec![0; 8].into() });
    let mut unread = deaf.submit(stream::repeat(junk).boxed());
    unread.next().await;
    hung_up([deaf.pulses()].into_iter()).await;

    assert_beating(pulses).await;
}
