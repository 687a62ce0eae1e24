//! What depends on timing or on a failing machine. The clock is tokio's paused one, so "a second
//! later" is exact and costs nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tollgate_client::{Client, Party};
use tollgate_judge::host::{MemoryFiles, Pool};
use tollgate_judge::{Boot, Config, Host, Replica, Role};
use tollgate_protocol::{
    AnswerNo, AssertionNo, Batch, Dissection, Economics, Filing, GameParams, Genesis, Identity,
    LogTime, Move, PayloadId, Transaction, encode,
};
use tollgate_wire::{Ack, Dial, Judge, PayloadList, ReplicaId, Response, Submission, Unavailable};

use crate::memory::{Cable, Delays, Log, Processor, State, Switch};
use crate::test_market::{TestMarket, identity};

mod admission;
mod backups;
mod boasting;
mod bundles;
mod cancelled_calls;
mod catch_up;
mod clock;
mod comparison;
mod counters;
mod disks;
mod distance;
mod failover;
mod handover;
mod hosts;
mod links;
mod partitions;
mod payloads;
mod pipeline;
mod readings;
mod receipts;
mod recovery;
mod refusals;
mod replacements;
mod signed_log;
mod slowness;
mod snapshots;
mod stolen_key;
mod token_reads;
mod unequal_disks;

const SECOND: Duration = Duration::from_secs(1);
/// Long enough for many commits, and too short for an election.
const MOMENT: Duration = Duration::from_millis(300);
const RETENTION_BYTES: u64 = 256 << 10;

/// Stands in for the wall clock, by which a later process starts later.
static STARTS: AtomicU64 = AtomicU64::new(1);

struct Node {
    id: ReplicaId,
    replica: Replica,
    log: Arc<Log>,
    state: Arc<State>,
    cpu: Arc<Processor>,
    is_mute: Arc<AtomicBool>,
    loss: links::Loss,
}

struct Bench {
    nodes: Vec<Node>,
    switch: Switch,
    delays: Delays,
    client: Client,
    test_market: TestMarket,
    server: Party,
}

fn replica_identity(id: ReplicaId) -> Identity {
    Identity::from_secret([200 + id as u8; 32])
}

fn genesis() -> Genesis {
    let (cluster, key) = (tollgate_protocol::ClusterId([1; 32]), identity(0).key());
    Genesis {
        cluster,
        operator: key,
        replicas: std::array::from_fn(|id| replica_identity(id as ReplicaId).key()),
        settings: GameParams::default(),
        terms: Economics::default(),
    }
}

async fn boot(switch: &Switch, id: ReplicaId, log: Log, state: Arc<State>) -> Node {
    boot_at(genesis(), Delays::default(), switch, id, log, state).await
}

async fn boot_at(
    genesis: Genesis,
    delays: Delays,
    switch: &Switch,
    id: ReplicaId,
    log: Log,
    state: Arc<State>,
) -> Node {
    boot_keeping(RETENTION_BYTES, genesis, delays, switch, id, log, state).await
}

async fn boot_keeping(
    log_retention_bytes: u64,
    genesis: Genesis,
    delays: Delays,
    switch: &Switch,
    id: ReplicaId,
    log: Log,
    state: Arc<State>,
) -> Node {
    let (log, cpu) = (Arc::new(log), Arc::new(Processor::reading_from(&state.payloads)));
    let is_mute = Arc::<AtomicBool>::default();
    let loss = links::Loss::default();
    let host = Host {
        draw_secret: [7; 32],
        log: log.clone(),
        state: state.clone(),
        payloads: state.payloads.clone(),
        network: Arc::new(links::Lossy {
            network: Cable { switch: switch.clone(), id, is_mute: is_mute.clone(), delays },
            id,
            loss: loss.clone(),
        }),
        cpu: cpu.clone(),
        consensus: tokio::runtime::Handle::current(),
        boot: Boot(u64::from_le_bytes(tollgate_wire::random())),
        started_us: STARTS.fetch_add(1, Ordering::Relaxed),
        wall_clock_s: None,
        relocation: None,
    };
    let config = Config { id, genesis, identity: replica_identity(id), log_retention_bytes };
    let replica = Replica::start(config, host).await.unwrap();
    switch.send_modify(|plugged| _ = plugged.insert(id, replica.clone()));
    Node { id, replica, log, state, cpu, is_mute, loss }
}

struct Dialer(Switch);

impl Dial for Dialer {
    fn replicas(&self) -> u64 {
        5
    }

    fn dial(&self, id: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let replica = self
            .0
            .borrow()
            .get(&id)
            .map(|replica| Arc::new(replica.as_party(genesis().operator)) as _);
        ready(replica.ok_or_else(|| Unavailable("unplugged".into()))).boxed()
    }
}

impl Bench {
    async fn new() -> Self {
        Self::with(genesis()).await
    }

    async fn with(genesis: Genesis) -> Self {
        Self::keeping(RETENTION_BYTES, genesis).await
    }

    async fn keeping(log_retention_bytes: u64, genesis: Genesis) -> Self {
        Self::opened_by(TestMarket::open, log_retention_bytes, genesis).await
    }

    async fn opened_by(
        open: impl AsyncFnOnce(&Client, &Identity) -> TestMarket,
        log_retention_bytes: u64,
        genesis: Genesis,
    ) -> Self {
        let (switch, mut nodes) = (Switch::default(), vec![]);
        let delays = Delays::default();
        for id in 0..5 {
            nodes.push(
                boot_keeping(
                    log_retention_bytes,
                    genesis.clone(),
                    delays.clone(),
                    &switch,
                    id,
                    Log::default(),
                    Arc::default(),
                )
                .await,
            );
        }
        crate::memory::found(&switch, &genesis, identity(0)).await;
        let client = Client::new(genesis, Dialer(switch.clone()), 0);
        let test_market = open(&client, &identity(0)).await;
        let server = test_market.party(&client, 1).await;
        client.clock().wait_for(|&now| now > LogTime(0)).await.unwrap();
        Self { nodes, switch, delays, client, test_market, server }
    }

    /// The leader, and then the others.
    fn roles(&self) -> [&Node; 5] {
        let mut nodes = std::array::from_fn(|id| &self.nodes[id]);
        nodes.sort_by_key(|node| node.replica.status().role != Role::Leader);
        nodes
    }

    fn unplug(&self, id: ReplicaId) {
        self.switch.send_modify(|plugged| _ = plugged.remove(&id));
    }

    fn replug(&self, id: usize) {
        let replica = self.nodes[id].replica.clone();
        self.switch.send_modify(|plugged| _ = plugged.insert(id as ReplicaId, replica));
    }

    /// Puts every replica on a site of its own.
    fn spread(&self, round_trip: Duration) {
        *self.delays.lock() = [round_trip / 2; 5];
    }

    fn term(&self) -> u64 {
        self.nodes.iter().map(|node| node.replica.status().term).max().unwrap()
    }

    async fn sell(&self, nonce: u64) -> AnswerNo {
        let claim = self.test_market.claim(self.server.key(), nonce);
        self.server.claim(&claim).await.unwrap().body.answer
    }

    fn claim(&self, nonce: u64) -> Vec<Transaction> {
        vec![header_of(self.test_market.claim(self.server.key(), nonce))]
    }
}

/// The payloads of the claims that tests send as bare transactions.
static PAYLOADS: Mutex<BTreeMap<PayloadId, Vec<u8>>> = Mutex::new(BTreeMap::new());

/// The claim's transaction. Its payload is kept for [`payloads_of`].
fn header_of(Filing { claim, payload }: Filing) -> Transaction {
    PAYLOADS.lock().insert(claim.payload_id(), encode(&payload));
    claim.into()
}

fn payloads_of(transactions: &[Transaction]) -> PayloadList {
    PayloadList::new(transactions.iter().filter_map(|transaction| match transaction {
        Transaction::Claim(claim) => Some(PAYLOADS.lock()[&claim.payload_id()].clone()),
        _ => None,
    }))
}

impl Node {
    /// Sends `copies` of a batch on a session of their own.
    fn submit(
        &self,
        signer: &Identity,
        transactions: Vec<Transaction>,
        copies: usize,
    ) -> BoxStream<'static, Ack> {
        let payloads = payloads_of(&transactions);
        let batch =
            Bytes::from(encode(&signer.sign_batch(genesis().cluster, Batch { transactions })));
        let submissions = (0..copies as u64).map(move |id| {
            Submission::new(id, None, batch.clone()).with_payloads(payloads.clone())
        });
        self.replica.as_party(signer.key()).submit(stream::iter(submissions).boxed())
    }

    fn reading(&self, name: &str) -> u64 {
        self.replica.status().readings.iter().find(|it| it.name == name).unwrap().value
    }

    fn now(&self) -> LogTime {
        self.replica.status().now
    }
}

fn picks() -> Vec<Transaction> {
    let (answer, dissection) = (AnswerNo(0), Dissection::Stated([].into()));
    vec![Transaction::Move(Move { answer, reply_to: AssertionNo(0), segment: 0, dissection }); 370]
}
