//! What depends on timing or on a failing machine. The clock is tokio's paused one, so "a second
//! later" is exact and costs nothing.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::time::{sleep, timeout};
use tollgate_client::{Client, Party, Standing};
use tollgate_judge::host::Pool;
use tollgate_judge::{Boot, Config, Host, Peers, Replica, Role, Stopped};
use tollgate_protocol::{
    Act, AnswerNo, AnswerRef, Batch, GUARANTEED_BATCHES, Genesis, Identity, LogTime, Query,
    Refusal, Settings, Signed, Terms, Topics, encode,
};
use tollgate_wire::{Ack, Dial, Judge, ReplicaId, Response, Submission, Unavailable};

use crate::memory::{Cable, Log, Processor, State, Switch};
use crate::stall::{OUTPUT, PROMPT, Stall, identity};

mod slowness;
mod window;

const SECOND: Duration = Duration::from_secs(1);
/// Long enough for many commits, and too short for an election.
const MOMENT: Duration = Duration::from_millis(300);
const RETENTION_BYTES: u64 = 256 << 10;

struct Node {
    replica: Replica,
    log: Arc<Log>,
    state: Arc<State>,
    cpu: Arc<Processor>,
    is_mute: Arc<AtomicBool>,
}

struct Bench {
    nodes: Vec<Node>,
    switch: Switch,
    client: Client,
    stall: Stall,
    server: Party,
}

fn genesis() -> Genesis {
    let (cluster, key) = (tollgate_protocol::ClusterId([1; 32]), identity(0).key());
    Genesis {
        cluster,
        operator: key,
        judge: key,
        settings: Settings::default(),
        terms: Terms::default(),
    }
}

async fn boot(switch: &Switch, id: ReplicaId, log: Log, state: Arc<State>) -> Node {
    let (log, cpu) = (Arc::new(log), Arc::new(Processor::default()));
    let is_mute = Arc::<AtomicBool>::default();
    let host = Host {
        log: log.clone(),
        state: state.clone(),
        network: Arc::new(Cable(switch.clone(), id, is_mute.clone())),
        cpu: cpu.clone(),
        consensus: tokio::runtime::Handle::current(),
        boot: Boot(u64::from_le_bytes(tollgate_wire::random())),
    };
    let config = Config {
        id,
        genesis: genesis(),
        judge: identity(0),
        log_retention_bytes: RETENTION_BYTES,
        lane_room: Config::LANE_ROOM,
    };
    let replica = Replica::start(config, host).await.unwrap();
    switch.send_modify(|plugged| _ = plugged.insert(id, replica.clone()));
    Node { replica, log, state, cpu, is_mute }
}

struct Dialer(Switch);

impl Dial for Dialer {
    fn replicas(&self) -> u64 {
        5
    }

    fn dial(&self, id: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let replica = self.0.borrow().get(&id).map(|replica| Arc::new(replica.clone()) as _);
        ready(replica.ok_or_else(|| Unavailable("unplugged".into()))).boxed()
    }
}

impl Bench {
    async fn new() -> Self {
        let (switch, mut nodes) = (Switch::default(), vec![]);
        for id in 0..5 {
            nodes.push(boot(&switch, id, Log::default(), Arc::default()).await);
        }
        let client = Client::new(genesis(), Dialer(switch.clone()), 0);
        let stall = Stall::open(&client, &identity(0)).await;
        let server = stall.party(&client, 1).await;
        client.clock().wait_for(|&now| now > LogTime(0)).await.unwrap();
        Self { nodes, switch, client, stall, server }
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

    async fn sell(&self, nonce: u64) -> AnswerNo {
        let claim = self.stall.claim(self.server.key(), nonce);
        self.server.claim(&claim, &PROMPT, &OUTPUT).await.unwrap().body.answer
    }

    fn claim(&self, nonce: u64) -> Vec<Act> {
        self.stall.claim(self.server.key(), nonce).pieces(&PROMPT, &OUTPUT)
    }
}

impl Node {
    /// Sends `copies` of a batch on a session of their own.
    fn submit(&self, signer: &Identity, acts: Vec<Act>, copies: usize) -> BoxStream<'static, Ack> {
        let batch = Bytes::from(encode(&signer.sign(genesis().cluster, Batch { acts })));
        let submissions = (0..copies as u64).map(move |id| Submission { id, batch: batch.clone() });
        self.replica.submit(stream::iter(submissions).boxed())
    }

    fn reading(&self, name: &str) -> u64 {
        self.replica.status().readings.iter().find(|it| it.name == name).unwrap().value
    }

    fn now(&self) -> LogTime {
        self.replica.status().now
    }
}

fn picks() -> Vec<Act> {
    vec![Act::Pick { answer: AnswerNo(0), round: 0, segment: 0 }; 370]
}

#[tokio::test(start_paused = true)]
async fn nothing_is_acknowledged_until_three_disks_have_flushed_it() {
    let bench = Bench::new().await;
    let [leader, second, third, ..] = bench.roles();
    [leader, second, third].iter().for_each(|node| node.log.stall());
    let mut acks = leader.submit(bench.server.identity(), bench.claim(0), 1);
    assert!(timeout(MOMENT, acks.next()).await.is_err());
    third.log.resume();
    assert!(matches!(acks.next().await.unwrap().response, Response::Outcomes(it) if it[0].is_ok()));
}

#[tokio::test(start_paused = true)]
async fn claims_survive_a_power_cut_between_checkpoints_with_two_disks_lost() {
    let mut bench = Bench::new().await;
    for nonce in 0..100 {
        bench.sell(nonce).await;
    }
    let logs = Vec::from_iter(bench.nodes.iter().map(|node| node.log.after_power_cut()));
    bench.nodes.iter().for_each(|node| node.replica.stop());
    (0..5).for_each(|id| bench.unplug(id));
    for (id, log) in (0..).zip(logs) {
        let kept = (log, bench.nodes[id as usize].state.clone());
        let (log, state) = if id < 2 { Default::default() } else { kept };
        bench.nodes[id as usize] = boot(&bench.switch, id, log, state).await;
    }
    assert_eq!(bench.client.overview().await.counts.claimed, 100);
    assert_eq!(bench.sell(42).await, AnswerNo(42));

    let peers = Peers::new(Arc::new(Cable(bench.switch.clone(), 4, Arc::default())));
    sleep(SECOND).await;
    let index = peers.hash_state(bench.roles()[0].replica.status().leader.unwrap()).await.unwrap();
    for id in 1..5 {
        assert_eq!(
            peers.state_hash(id, index).await.unwrap(),
            peers.state_hash(0, index).await.unwrap()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_stops_its_replica_and_counts_toward_no_commit() {
    let bench = Bench::new().await;
    let [leader, full @ .., _] = bench.roles();
    full.iter().for_each(|node| *node.log.failure.lock() = Some(ErrorKind::StorageFull));
    let ack = leader.submit(bench.server.identity(), bench.claim(0), 1).next().await.unwrap();
    assert_eq!(ack.response, Response::Elsewhere { leader: None });
    for node in full {
        assert!(matches!(node.replica.stopped().await, Stopped::DiskFull(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_cannot_be_read_is_never_reported_missing() {
    let bench = Bench::new().await;
    let id = bench.stall.claim(bench.server.key(), 0).order.id(genesis().cluster);
    bench.sell(0).await;
    sleep(5 * SECOND).await;
    let [_, follower, ..] = bench.roles();
    *follower.state.failure.lock() = Some(ErrorKind::InvalidData);
    let query = Query::Answer { answer: AnswerRef::Id(id), games_from: 0 };
    assert!(follower.replica.query(query).await.is_err());
    assert!(matches!(follower.replica.stopped().await, Stopped::DiskFailed(_)));
}

#[tokio::test(start_paused = true)]
async fn log_time_waits_for_a_move_whose_signature_has_yet_to_be_checked() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    leader.cpu.stall(Pool::Signatures);
    let (sent_at, mut acks) = (leader.now(), leader.submit(bench.server.identity(), picks(), 1));
    assert!(timeout(10 * SECOND, acks.next()).await.is_err());
    assert!(leader.now().since(sent_at) <= 2 * Settings::default().max_tick_ms);
    leader.cpu.resume();
    assert!(matches!(acks.next().await.unwrap().response, Response::Outcomes(_)));
}

/// Whether ticks wait for a batch, once `copies` of it have been answered on its session.
async fn holds_the_clock(bench: &Bench, batch: &Signed<Batch>, copies: u64) -> bool {
    holds_the_clock_after(bench, (batch, copies), batch).await
}

async fn holds_the_clock_after(
    bench: &Bench,
    (earlier, copies): (&Signed<Batch>, u64),
    batch: &Signed<Batch>,
) -> bool {
    let [leader, ..] = bench.roles();
    let (sending, submissions) = futures::channel::mpsc::unbounded();
    let mut acks = leader.replica.submit(submissions.boxed());
    let send = |id, batch| sending.unbounded_send(Submission { id, batch: encode(batch).into() });
    for id in 0..copies {
        send(id, earlier).unwrap();
        acks.next().await;
    }
    leader.cpu.stall(Pool::Signatures);
    let sent_at = leader.now();
    send(copies, batch).unwrap();
    assert!(timeout(SECOND, acks.next()).await.is_err());
    let passed_ms = leader.now().since(sent_at);
    leader.cpu.resume();
    acks.next().await.expect("it is answered all the same");
    passed_ms < 500
}

#[tokio::test(start_paused = true)]
async fn ticks_wait_for_the_moves_of_a_watcher_that_keeps_challenging_more_than_it_can_afford() {
    let (bench, watcher) = (Bench::new().await, identity(2));
    let (party, terms) = (bench.client.party(watcher.clone()), Terms::default());
    bench.stall.fund(party.key()).await;
    party.stake(terms.min_stake + terms.bond.times(10)).await.unwrap();
    let mut unfunded = vec![];
    for nonce in 0..200 {
        let challenge = Act::Challenge { answer: bench.sell(nonce).await };
        if let Err(Refusal::Unfunded { .. }) = party.act(challenge.clone()).await {
            unfunded.push(challenge);
        }
    }
    let sign = |acts| watcher.sign(genesis().cluster, Batch { acts });
    let (challenges, moves) = (sign(unfunded), sign(picks()));
    assert!(holds_the_clock_after(&bench, (&challenges, 200), &moves).await);
    assert!(!holds_the_clock(&bench, &challenges, 1).await);
}

#[tokio::test(start_paused = true)]
async fn ticks_do_not_wait_for_strangers_forgers_or_parties_that_keep_being_refused() {
    let bench = Bench::new().await;
    let sign = |signer: &Identity| signer.sign(genesis().cluster, Batch { acts: picks() });
    let (bonded, stranger) = (sign(bench.server.identity()), sign(&identity(99)));
    let forged = Signed { signer: bonded.signer, ..stranger.clone() };
    assert!(!holds_the_clock(&bench, &stranger, 1).await);
    assert!(!holds_the_clock(&bench, &forged, 100).await);
    assert!(holds_the_clock(&bench, &bonded, 20).await);
    assert!(!holds_the_clock(&bench, &bonded, 100).await);
    sleep(20 * SECOND).await;
    assert!(holds_the_clock(&bench, &bonded, 1).await);
}

#[tokio::test(start_paused = true)]
async fn a_party_that_reads_no_acknowledgements_does_not_hold_the_clock() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    let mut acks = leader.submit(bench.server.identity(), picks(), 100_000);
    acks.next().await;
    let stopped_at = leader.now();
    sleep(2 * SECOND).await;
    assert!(leader.now().since(stopped_at) > 1900);
}

#[tokio::test(start_paused = true)]
async fn a_flood_gets_an_answer_to_every_batch_and_takes_nobodys_guarantee() {
    const FLOOD: usize = 1000;
    let bench = Bench::new().await;
    let watcher = bench.stall.party(&bench.client, 2).await;
    let [leader, ..] = bench.roles();
    bench.nodes.iter().for_each(|node| node.log.stall());
    let all = |signer: &_, copies| {
        tokio::spawn(leader.submit(signer, picks(), copies).collect::<Vec<_>>())
    };
    let floods = [all(bench.server.identity(), FLOOD), all(&identity(99), FLOOD)];
    sleep(MOMENT / 2).await;
    let modest = all(watcher.identity(), GUARANTEED_BATCHES);
    sleep(MOMENT / 2).await;
    bench.nodes.iter().for_each(|node| node.log.resume());

    let is_busy = |ack: &Ack| matches!(ack.response, Response::Refused(Refusal::Busy { .. }));
    let is_applied = |ack: &Ack| matches!(ack.response, Response::Outcomes(_));
    assert!(modest.await.unwrap().iter().all(is_applied));
    for flood in floods {
        let mut acks = flood.await.unwrap();
        assert!(acks.iter().any(is_busy) && acks.iter().all(|ack| is_busy(ack) || is_applied(ack)));
        acks.sort_by_key(|ack| ack.id);
        assert!(acks.iter().map(|ack| ack.id).eq(0..FLOOD as u64));
    }
}

#[tokio::test(start_paused = true)]
async fn followers_that_hear_the_leader_and_cannot_call_it_are_passed_over_until_they_can() {
    let bench = Bench::new().await;
    let [_, _, mute @ ..] = bench.roles();
    mute.iter().for_each(|node| node.is_mute.store(true, Ordering::Relaxed));
    let errands = async {
        for nonce in 0..8 {
            bench.sell(nonce).await;
            bench.client.overview().await;
        }
    };
    timeout(SECOND, errands).await.unwrap();

    mute.iter().for_each(|node| node.is_mute.store(false, Ordering::Relaxed));
    sleep(2 * SECOND).await;
    assert!(!bench.client.standings().contains(&Standing::Waiting));
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_answers_no_read_and_its_feed_falls_silent() {
    let bench = Bench::new().await;
    let [deposed, ..] = bench.roles();
    let mut feed = deposed.replica.feed(None, Topics::default());
    assert!(feed.next().await.unwrap().gap && !feed.next().await.unwrap().gap);
    bench.unplug(deposed.replica.status().leader.unwrap());
    assert!(deposed.replica.query(Query::Overview).await.is_err());

    let ack = deposed.submit(bench.server.identity(), bench.claim(0), 1).next().await.unwrap();
    assert!(matches!(ack.response, Response::Elsewhere { .. }));
    assert_eq!(bench.sell(1).await, AnswerNo(0));
    assert!(deposed.replica.query(Query::Overview).await.is_err());
    let _ = timeout(MOMENT, feed.next()).await;
    assert!(timeout(10 * SECOND, feed.next()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn one_of_fifty_identical_step_proofs_reaches_the_log() {
    let bench = Bench::new().await;
    let (answer, watcher) = (bench.sell(0).await, bench.stall.party(&bench.client, 2).await);
    watcher.act(Act::Challenge { answer }).await.unwrap();
    for (round, &interval) in (0..).zip(bench.stall.path.split_last().unwrap().1) {
        bench.server.act(bench.stall.dissection(answer, interval)).await.unwrap();
        watcher.act(Act::Pick { answer, round, segment: 0 }).await.unwrap();
    }
    let [leader, ..] = bench.roles();
    let applied =
        || leader.replica.status().readings.iter().find(|it| it.name == "acts").unwrap().value;
    let before = applied();
    let proofs = (0..50).map(|n| leader.submit(&identity(n), vec![bench.stall.proof(answer)], 1));
    let outcomes = stream::select_all(proofs).map(|ack| match ack.response {
        Response::Outcomes(mut outcomes) => outcomes.remove(0),
        other => panic!("{other:?}"),
    });
    let outcomes: Vec<_> = outcomes.collect().await;
    assert!(
        outcomes[0].is_ok()
            && outcomes[1..].iter().all(|it| matches!(it, Err(Refusal::Settled(_))))
    );
    assert_eq!(applied() - before, 1);
}

#[tokio::test(start_paused = true)]
async fn the_log_stays_within_its_retention() {
    use tollgate_judge::host::LogDisk;
    let bench = Bench::new().await;
    sleep(60 * SECOND).await;
    for state in bench.nodes.iter().map(|node| node.log.state()) {
        assert!(
            state.last.index > 2000 && state.last.index - state.purged.index < 256,
            "{state:?}"
        );
    }
}
