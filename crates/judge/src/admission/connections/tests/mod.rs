//! Real replicas behind ports that have little memory.

/// Runs each of these tests once for each [`Speech`].
macro_rules! in_either_speech {
    ($($test:ident),* $(,)?) => {
        mod on_lines {
            $(#[tokio::test] async fn $test() { super::$test(super::Speech::Lines).await })*
        }
        mod over_grpc {
            $(#[tokio::test] async fn $test() { super::$test(super::Speech::Grpc).await })*
        }
    };
}

mod clock;
mod handshakes;
mod lines;
mod lost_sites;
mod memory;
mod presence;
#[expect(dead_code, reason = "these tests play no game")]
#[path = "../../../../tests/judge/test_market.rs"]
mod test_market;
mod tickets;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use axum::http::{Request, StatusCode};
use borsh::BorshDeserialize;
use futures::future::{join_all, select_all};
use futures::{FutureExt, StreamExt, stream};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tollgate_client::{Client, Party};
use tollgate_listener::grpc::CALL_BYTES;
use tollgate_listener::{CONNECTION_BYTES, Owner};
use tollgate_protocol::{
    AnswerNo, Batch, Credits, Economics, GameParams, Identity, LogTime, PartyKey, Query, Refusal,
    Scope, Topics, Transaction, encode,
};
use tollgate_wire::{
    Cluster, Dial, Heartbeat, Judge, Opening, Pace, REPLICAS, ReplicaId, Response, Submission,
    TicketKey, new_identity,
};
use tonic::body::Body;
use tower::ServiceExt;

use self::test_market::TestMarket;
use super::*;
use crate::LocalJudge;
use crate::admission::Session;
use crate::clock::Pause;
use crate::clock::budgets::OutageBudget;
use crate::clock::presence::{MISSED_MS, MissedParties};
use crate::proto::Sounding;

const MEMORY_BYTES: usize = 8 << 20;
/// How a TLS hello begins.
const HELLO: &[u8] = &[0x16, 3, 1];

/// What a party with a ticket speaks.
#[derive(Clone, Copy, PartialEq)]
enum Speech {
    Lines,
    Grpc,
}

impl Speech {
    fn directory(self, cluster: &Cluster, party: &Identity) -> Directory {
        let directory = cluster.as_party(party);
        if self == Self::Lines { directory } else { directory.without_lines() }
    }

    fn key(self, party: &Identity, replica: PartyKey) -> Option<TicketKey> {
        let key = TicketKey::of_party(party, replica)?;
        Some(if self == Self::Lines { key } else { key.without_lines() })
    }

    /// So many idle connections of bonded parties take all of a small port's memory.
    fn full_port(self) -> usize {
        MEMORY_BYTES / CONNECTION_BYTES * if self == Self::Lines { LINES_PER_SLOT } else { 1 }
    }
}

struct Bench {
    judge: LocalJudge,
    /// Names the small ports as the replicas' own.
    cluster: Cluster,
    ports: Vec<Arc<PartyPort>>,
    _directory: TempDir,
}

impl Bench {
    async fn new() -> Self {
        Self::with_acceptor(&Handle::current()).await
    }

    async fn with_acceptor(acceptor: &Handle) -> Self {
        let directory = TempDir::new().unwrap();
        let judge =
            LocalJudge::start(directory.path(), GameParams::default(), Economics::default())
                .unwrap();
        judge.ready().await;
        let (mut cluster, mut ports) = (judge.cluster().clone(), vec![]);
        for id in 0..REPLICAS as ReplicaId {
            let socket = TcpListener::bind("127.0.0.1:0").unwrap();
            cluster.replicas[id as usize].parties = socket.local_addr().unwrap().to_string();
            let port = PartyPort::new(
                judge.replica(id).unwrap(),
                cluster.clone().into(),
                judge.secrets(id),
                MEMORY_BYTES,
            )
            .unwrap();
            port.open(socket, acceptor).unwrap();
            ports.push(port);
        }
        Self { judge, cluster, ports, _directory: directory }
    }

    async fn dial(&self) -> Arc<dyn Judge> {
        self.cluster.dial(0).await.unwrap()
    }

    /// The heartbeats of a new connection of `party`'s, after the first.
    async fn listen(
        &self,
        party: &Identity,
        replica: ReplicaId,
    ) -> stream::BoxStream<'static, Heartbeat> {
        let mut heartbeats =
            self.cluster.as_party(party).dial(replica).await.unwrap().heartbeats(Pace::Quick);
        heartbeats.next().await.unwrap();
        heartbeats
    }

    /// Begins a handshake that is never finished.
    async fn begin_handshake(&self, party: Option<&Identity>, replica: ReplicaId) -> TcpStream {
        let key = party.and_then(|party| {
            TicketKey::of_party(party, self.cluster.genesis.replicas[replica as usize])
        });
        let opening = key.map_or(HELLO.to_vec(), |key| key.open_with(replica, HELLO));
        let address = &self.cluster.replicas[replica as usize].parties;
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(&opening).await.unwrap();
        stream
    }

    /// Has a batch of the operator's applied, through as many elections as it takes.
    async fn issue(&self, connection: &dyn Judge) {
        let transactions = vec![Transaction::Issue { to: PartyKey([1; 32]), total: Credits(1) }];
        let batch =
            self.judge.operator().sign_batch(self.cluster.genesis.cluster, Batch { transactions });
        let submission = Submission::new(0, None, encode(&batch).into());
        loop {
            let ack = connection.submit(stream::iter([submission.clone()]).boxed()).next().await;
            if matches!(ack.expect("the connection is open").response, Response::Outcomes(_)) {
                return;
            }
        }
    }

    /// Stakes by way of the large ports, and waits until every replica knows.
    async fn bond(&self, parties: &[Identity]) {
        let (client, stake) =
            (Client::connect(self.judge.cluster()), Economics::default().min_stake);
        let operator = client.party(self.judge.operator().clone());
        let bond = async |party: &Identity| {
            operator.issue(party.key(), stake).await.unwrap();
            client.party(party.clone()).stake(stake).await.unwrap();
        };
        join_all(parties.iter().map(bond)).await;
        self.judge.ready().await;
    }

    fn now(&self) -> LogTime {
        self.ports.iter().map(|port| port.replica.machine.now()).max().unwrap()
    }

    fn held_clock_ms(&self) -> u64 {
        self.ports.iter().map(|port| reading(&port.replica, "door_held_clock_ms")).sum()
    }

    fn crowd_held_clock_ms(&self) -> u64 {
        self.ports
            .iter()
            .map(|port| {
                port.replica.clock.governor().paused_for(Pause::PortCrowded).as_millis() as u64
            })
            .sum()
    }

    /// Log time, once `meter` has gained 500 ms.
    async fn time_after_hold(&self, meter: fn(&Self) -> u64) -> LogTime {
        let before = meter(self);
        until(|| meter(self) >= before + 500).await;
        // A tick that was on its way has landed once a read has.
        self.judge.ready().await;
        self.now()
    }

    /// Waits until a port has held the clock for a while, and sees that it stood still.
    async fn assert_clock_stands_still(&self) {
        let time = || self.time_after_hold(Self::held_clock_ms);
        assert_eq!(time().await, time().await);
    }

    /// The same for a crowd, which lets the clock run for a while after each 12 s or more.
    /// A slow probe's holds do not count, since the clock rightly runs between those.
    async fn assert_clock_stands_still_between_rounds(&self) {
        let metered_before = self.held_clock_ms();
        let time = || self.time_after_hold(Self::crowd_held_clock_ms);
        let times = [time().await, time().await, time().await];
        // One round may lie in the first span, in the second, or across the reading between them.
        if times[0] != times[1] && times[1] != times[2] {
            assert_eq!(time().await, time().await);
        }
        until(|| self.held_clock_ms() >= metered_before + 1500).await;
    }

    async fn wait_for_clock(&self) {
        let before = self.now();
        until(|| self.now().since(before) > 1000).await;
    }
}

fn reading(replica: &Replica, name: &str) -> u64 {
    replica.clock.readings().iter().find(|it| it.name == name).unwrap().value
}

fn is_bonded(replica: &Replica, party: &Identity) -> bool {
    gate::owner(replica, party.key()) == Some(Owner::Party(party.key()))
}

async fn until(holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), waiting).await.expect("it never came about");
}

/// On a busy machine the client sends a challenge twice, and may hear only of the second.
async fn open_game(party: &Party, answer: AnswerNo) {
    let outcome = party.transact(Transaction::challenge(answer)).await;
    assert!(matches!(outcome, Ok(_) | Err(Refusal::Repeated)), "{outcome:?}");
}

/// Waits until the replica hangs up on the connection that `calls` are made on.
async fn hung_up<T>(calls: impl Iterator<Item = stream::BoxStream<'static, T>>) {
    select_all(calls.map(StreamExt::count)).await;
}

/// Reads past the heartbeats that have arrived, and waits for one more.
async fn assert_open(heartbeats: &mut stream::BoxStream<'static, Heartbeat>) {
    while let Some(heartbeat) = heartbeats.next().now_or_never() {
        heartbeat.expect("the connection is open");
    }
    heartbeats.next().await.expect("the connection is open");
}

impl Bench {
    /// Waits until the clock has stood still through 4 s of a hold for absent parties. Till then it
    /// may gain less than `most_ms`.
    async fn assert_clock_waits_within(&self, most_ms: u64) {
        let replicas = || (0..REPLICAS as ReplicaId).filter_map(|id| self.judge.replica(id));
        let held_ms = || replicas().map(|it| reading(it, "absence_held_clock_ms")).sum::<u64>();
        let now = || replicas().map(|it| it.machine.now()).max().unwrap();
        let began_at = now();
        loop {
            let (before, stopped_at) = (held_ms(), now());
            until(|| held_ms() >= before + 4000 || now() != stopped_at).await;
            assert!(now().since(began_at) < most_ms, "the clock ran");
            if now() == stopped_at {
                return;
            }
        }
    }
}
