//! Real replicas behind doors with little room.

#[expect(dead_code, reason = "these tests play no game")]
#[path = "../../../tests/judge/test_market.rs"]
mod test_market;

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

use self::test_market::{OUTPUT, PROMPT, TestMarket};
use super::*;
use crate::LocalJudge;
use crate::admission::Session;
use crate::clock::Pause;
use crate::clock::budgets::OutageBudget;
use crate::clock::presence::{MISSED_MS, MissedParties};
use crate::proto::Sounding;

const ROOM_BYTES: usize = 8 << 20;
/// How a TLS hello begins.
const HELLO: &[u8] = &[0x16, 3, 1];

struct Bench {
    judge: LocalJudge,
    /// Names the small doors as the replicas' own.
    cluster: Cluster,
    doors: Vec<Arc<PartyPort>>,
    _directory: TempDir,
}

impl Bench {
    async fn new() -> Self {
        Self::with_lobby(&Handle::current()).await
    }

    async fn with_lobby(lobby: &Handle) -> Self {
        let directory = TempDir::new().unwrap();
        let judge =
            LocalJudge::start(directory.path(), GameParams::default(), Economics::default())
                .unwrap();
        judge.ready().await;
        let (mut cluster, mut doors) = (judge.cluster().clone(), vec![]);
        for id in 0..REPLICAS as ReplicaId {
            let socket = TcpListener::bind("127.0.0.1:0").unwrap();
            cluster.replicas[id as usize].parties = socket.local_addr().unwrap().to_string();
            let door = PartyPort::new(
                judge.replica(id).unwrap(),
                cluster.clone().into(),
                judge.secrets(id),
                ROOM_BYTES,
            )
            .unwrap();
            door.open(socket, lobby).unwrap();
            doors.push(door);
        }
        Self { judge, cluster, doors, _directory: directory }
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
    async fn issue(&self, line: &dyn Judge) {
        let transactions = vec![Transaction::Issue { to: PartyKey([1; 32]), total: Credits(1) }];
        let batch =
            self.judge.operator().sign_batch(self.cluster.genesis.cluster, Batch { transactions });
        let submission = Submission { id: 0, term: None, batch: encode(&batch).into() };
        loop {
            let ack = line.submit(stream::iter([submission.clone()]).boxed()).next().await;
            if matches!(ack.expect("the line is open").response, Response::Outcomes(_)) {
                return;
            }
        }
    }

    /// Stakes by way of the large doors, and waits until every replica knows.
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
        self.doors.iter().map(|door| door.replica.machine.now()).max().unwrap()
    }

    fn held_clock_ms(&self) -> u64 {
        self.doors.iter().map(|door| reading(&door.replica, "door_held_clock_ms")).sum()
    }

    fn crowd_held_clock_ms(&self) -> u64 {
        self.doors
            .iter()
            .map(|door| {
                door.replica.clock.governor().paused_for(Pause::PortCrowded).as_millis() as u64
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

    /// Waits until a door has held the clock for a while, and sees that it stood still.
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

/// Waits until the replica hangs up on the line that `calls` are made on.
async fn hung_up<T>(calls: impl Iterator<Item = stream::BoxStream<'static, T>>) {
    select_all(calls.map(StreamExt::count)).await;
}

/// Reads past the heartbeats that have arrived, and waits for one more.
async fn assert_beating(heartbeats: &mut stream::BoxStream<'static, Heartbeat>) {
    while let Some(heartbeat) = heartbeats.next().now_or_never() {
        heartbeat.expect("the line is open");
    }
    heartbeats.next().await.expect("the line is open");
}

#[tokio::test]
async fn a_crowd_of_idle_connections_evicts_no_bonded_party_and_keeps_nobody_out() {
    let bench = Bench::new().await;
    let bonded = bench.cluster.as_party(bench.judge.operator()).dial(0).await.unwrap();
    bench.issue(&*bonded).await;
    let mut heartbeats = bonded.heartbeats(Pace::Quick);
    heartbeats.next().await.unwrap();

    let mut crowd = vec![];
    for _ in 0..2 * ROOM_BYTES / CONNECTION_BYTES {
        crowd.push(TcpStream::connect(&bench.cluster.replicas[0].parties).await.unwrap());
    }
    for oldest in &mut crowd[..ROOM_BYTES / CONNECTION_BYTES] {
        assert_eq!(oldest.read(&mut [0]).await.unwrap(), 0);
    }
    bench.issue(&*bench.dial().await).await;
    assert_beating(&mut heartbeats).await;
}

#[tokio::test]
async fn whoever_holds_too_much_is_hung_up_on_and_nobody_else() {
    let bench = Bench::new().await;
    let modest = bench.dial().await;
    let mut heartbeats = modest.heartbeats(Pace::Quick);
    heartbeats.next().await.unwrap();

    let many_calls = bench.dial().await;
    hung_up((0..1000).map(|_| many_calls.heartbeats(Pace::Quick))).await;

    let servers = (0..25_000u32).map(|n| PartyKey(*blake3::hash(&n.to_le_bytes()).as_bytes()));
    let (long_requests, topics) =
        (bench.dial().await, Topics { servers: servers.collect(), ..Topics::default() });
    hung_up((0..10).map(|_| long_requests.feed(None, topics.clone()))).await;

    let (deaf, junk) =
        (bench.dial().await, Submission { id: 0, term: None, batch: vec![0; 8].into() });
    let mut unread = deaf.submit(stream::repeat(junk).boxed());
    unread.next().await;
    hung_up([deaf.heartbeats(Pace::Quick)].into_iter()).await;

    assert_beating(&mut heartbeats).await;
}

#[tokio::test]
async fn a_request_is_charged_for_what_it_becomes_and_not_for_its_length() {
    let bench = Bench::new().await;
    let follower = (bench.judge.ready().await + 1) % REPLICAS as ReplicaId;
    let line = bench.cluster.dial(follower).await.unwrap();
    let mut heartbeats = line.heartbeats(Pace::Quick);
    heartbeats.next().await.unwrap();
    let ask = |answers| line.query(Query::Transcripts(Scope::Only(vec![AnswerNo(0); answers])));
    while ask(100_000).await.is_err() {}

    // A megabyte on the wire, and as large as the whole room once it is decoded.
    assert!(ask(1_048_000).await.is_err());
    hung_up([heartbeats].into_iter()).await;
}

#[tokio::test]
async fn a_batch_is_charged_for_what_its_transactions_become() {
    let bench = Bench::new().await;
    let replica = bench.judge.replica(bench.judge.ready().await).unwrap();
    let client = Client::connect(bench.judge.cluster());
    TestMarket::open(&client, bench.judge.operator()).await;
    let mut manifest = client.models().await.remove(0);
    manifest.graph.stages = vec![tollgate_vm::Stage { repeat: 0, nodes: vec![] }; 450];
    let transactions = vec![Transaction::Register(Box::new(manifest)); 8];
    let batch = new_identity().sign_batch(bench.cluster.genesis.cluster, Batch { transactions });
    let submission = Submission { id: 0, term: None, batch: encode(&batch).into() };

    let submissions = stream::iter([submission]).boxed();
    let session = Session::new(replica.admission.clone(), replica.admission.origin(), submissions);
    let (held_bytes, mut acks) = (session.held_bytes(), session.acks().boxed());
    assert!(acks.next().now_or_never().is_none());
    assert!(held_bytes() > 8 * 450 * size_of::<tollgate_vm::Stage>());
    acks.next().await.unwrap();
    assert_eq!(held_bytes(), 0);
}

#[tokio::test]
async fn a_connection_stays_charged_for_the_tables_that_its_calls_have_grown() {
    const CALLS: usize = 200;
    let bench = Bench::new().await;
    // The leader's room has its probes in it too.
    let follower = (bench.judge.ready().await + 1) % REPLICAS as ReplicaId;
    let (line, room) =
        (bench.cluster.dial(follower).await.unwrap(), &bench.doors[follower as usize].room);
    let mut calls = Vec::from_iter((0..CALLS).map(|_| line.heartbeats(Pace::Quick)));
    join_all(calls.iter_mut().map(StreamExt::next)).await;
    drop(calls);

    until(|| room.held_bytes() < CONNECTION_BYTES + CALLS * CALL_BYTES / 4).await;
    let mut heartbeats = line.heartbeats(Pace::Quick);
    // By the second of these, the replica has had the time to end every other call.
    heartbeats.by_ref().take(2).count().await;
    assert!(room.held_bytes() > CONNECTION_BYTES + CALLS * 1000);
}

#[tokio::test]
async fn a_call_with_more_headers_than_it_is_charged_for_is_refused() {
    let bench = Bench::new().await;
    let (address, tls) = (&bench.cluster.replicas[0].parties, bench.cluster.party_tls(0));
    let channel = tollgate_wire::endpoint(address, tls).unwrap().connect().await.unwrap();
    let status_with = async |headers| {
        let call = Request::post("/tollgate.v1.Judge/Pulses");
        let call = (0..headers).fold(call, |call, _| call.header("a", ""));
        channel.clone().oneshot(call.body(Body::empty()).unwrap()).await.map(|it| it.status()).ok()
    };
    assert_eq!(status_with(20).await, Some(StatusCode::OK));
    assert_ne!(status_with(400).await, Some(StatusCode::OK));
}

#[tokio::test]
async fn a_party_that_stakes_after_it_has_dialled_outlasts_strangers_handshakes() {
    let (bench, party) = (Bench::new().await, new_identity());
    let mut heartbeats = bench.listen(&party, 0).await;
    let mut unbonded = bench.listen(&new_identity(), 0).await;
    bench.bond(std::slice::from_ref(&party)).await;
    assert_beating(&mut heartbeats).await;

    let mut handshakes = vec![];
    for _ in 0..2 * ROOM_BYTES / CONNECTION_BYTES {
        handshakes.push(bench.begin_handshake(None, 0).await);
    }
    assert_beating(&mut heartbeats).await;
    assert_beating(&mut unbonded).await;

    // A stranger's call gives way only to other calls.
    let flood = async {
        let mut crowd = vec![];
        loop {
            crowd.push(bench.listen(&new_identity(), 0).await);
        }
    };
    tokio::select! {
        _ = unbonded.count() => {}
        () = flood => {}
    }
    assert_beating(&mut heartbeats).await;
}

#[tokio::test]
async fn a_bonded_party_gets_in_while_strangers_fill_the_line_for_handshakes() {
    let (bench, party) = (Bench::new().await, new_identity());
    bench.bond(std::slice::from_ref(&party)).await;
    let stranger = |number| Owner::at(std::net::Ipv4Addr::from_bits(number).into());
    let _line =
        Vec::from_iter((0..).map_while(|it| bench.doors[0].shares.place_in_line(stranger(it))));

    assert!(bench.cluster.dial(0).await.is_err());
    assert!(bench.cluster.as_party(&new_identity()).dial(0).await.is_err());
    bench.listen(&party, 0).await.next().await.unwrap();
}

#[tokio::test]
async fn a_buyer_with_an_account_and_no_stake_gets_in_while_strangers_fill_the_line_and_takes_no_seat()
 {
    let (bench, buyer) = (Bench::new().await, new_identity());
    let operator = Client::connect(bench.judge.cluster()).party(bench.judge.operator().clone());
    operator.issue(buyer.key(), Credits(1)).await.unwrap();
    bench.judge.ready().await;
    let stranger = |number| Owner::at(std::net::Ipv4Addr::from_bits(number).into());
    let _line =
        Vec::from_iter((0..).map_while(|it| bench.doors[0].shares.place_in_line(stranger(it))));

    assert!(bench.cluster.as_party(&new_identity()).dial(0).await.is_err());
    let mut heartbeats = bench.listen(&buyer, 0).await;
    heartbeats.next().await.unwrap();
    assert_eq!(bench.doors[0].seats.taken(), 0);
}

/// W11.
#[tokio::test]
async fn a_buyer_gets_in_while_other_accounts_fill_the_line() {
    let (bench, buyer) = (Bench::new().await, new_identity());
    let operator = Client::connect(bench.judge.cluster()).party(bench.judge.operator().clone());
    operator.issue(buyer.key(), Credits(1)).await.unwrap();
    bench.judge.ready().await;
    let place = |number| bench.doors[0].shares.place_in_line(Owner::Holder(PartyKey([number; 32])));
    let _line = Vec::from_iter((0..200).filter_map(place));
    bench.listen(&buyer, 0).await.next().await.unwrap();
}

/// W11.
#[tokio::test]
async fn log_time_waits_while_a_buyer_would_get_no_turn_at_the_leader() {
    let bench = Bench::new().await;
    let holder = Owner::Holder(PartyKey([1; 32]));
    let turns = join_all(bench.doors.iter().map(|it| it.scheduler.wait_in_line(holder))).await;
    bench.assert_clock_stands_still().await;
    drop(turns);
    bench.wait_for_clock().await;
}

/// W11.
#[tokio::test]
async fn a_dial_that_a_buyer_has_given_up_gets_no_handshake() {
    let (bench, buyer) = (Bench::new().await, new_identity());
    let operator = Client::connect(bench.judge.cluster()).party(bench.judge.operator().clone());
    operator.issue(buyer.key(), Credits(1)).await.unwrap();
    bench.judge.ready().await;
    let door = &bench.doors[0];
    let turn = door.scheduler.wait_in_line(Owner::Holder(PartyKey([1; 32]))).await;
    let mut dial = bench.begin_handshake(Some(&buyer), 0).await;
    dial.shutdown().await.unwrap();
    drop(turn);
    let _ = dial.read(&mut [0]).await;
    assert_eq!(door.replica.machine.meters.strangers_refused.get(), 1, "it was let in");
}

/// W28. Any of the unread bytes may be the move of a party that cannot reach the leader.
#[tokio::test]
async fn log_time_waits_for_what_the_followers_have_yet_to_read() {
    let bench = Bench::new().await;
    let party = Owner::Party(PartyKey([1; 32]));
    let turns = join_all(bench.doors.iter().map(|it| it.scheduler.wait_in_line(party))).await;
    let laggards =
        || bench.doors.iter().map(|it| it.replica.clock.path_probe.laggards().busy).max();
    until(|| laggards() > Some(REPLICAS / 2)).await;
    drop(turns);
    until(|| laggards() == Some(0)).await;
    bench.wait_for_clock().await;
}

#[tokio::test]
async fn a_replica_that_starts_from_a_checkpoint_knows_who_is_bonded() {
    let (bench, party) = (Bench::new().await, new_identity());
    bench.bond(std::slice::from_ref(&party)).await;
    let Bench { mut judge, doors, _directory, .. } = bench;
    let (leader, peers) = (judge.ready().await, doors[0].replica.leader_transfer.peers.clone());
    peers.state_hash(0, peers.hash_state(leader).await.unwrap()).await.unwrap();
    drop((peers, doors));
    judge.stop(0);
    // The small door's tasks hold the replica's files until they have seen it stop.
    while judge.restart(0).is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(Tickets::new(judge.replica(0).unwrap()).has_priority(party.key()));
}

#[tokio::test]
async fn a_replicas_key_does_not_pass_for_a_party_that_signs_its_tickets() {
    let bench = Bench::new().await;
    let (tickets, party) = (&bench.doors[0].tickets, bench.judge.operator());
    let own = TicketKey::of_party(party, bench.cluster.genesis.replicas[0]).unwrap();
    let thiefs = TicketKey::of_replica(&bench.judge.secrets(0).identity(), party.key()).unwrap();
    let ticket = |bytes: Vec<u8>| Opening::parse(&bytes).unwrap().ticket.unwrap();
    let [here, there] = [1, 2].map(|host| Owner::at([10, 0, 0, host].into()));

    // An older client's tickets are like the thief's. They must not make the party's look old.
    let first = ticket(own.open_with(0, HELLO));
    assert!((0..50).all(|_| tickets.admit(&ticket(thiefs.open_with(0, HELLO))).is_some()));
    assert_eq!(tickets.confirm(&first), Some(party.key()));
    assert_eq!(tickets.admit(&ticket(own.open_with(0, HELLO))), Some(party.key()));

    let unsigned = thiefs.open_with(0, HELLO);
    let forged = ticket(thiefs.signing_as(&bench.judge.secrets(0).identity()).open_with(0, HELLO));
    assert!(tickets.looks_good(&forged, there));
    for stolen in [&ticket(unsigned.clone()), &forged] {
        assert_eq!((tickets.admit(stolen), tickets.confirm(stolen)), (None, None));
    }
    tickets.handle_forgery(&forged, there);
    assert!(tickets.looks_good(&ticket(own.open_with(0, HELLO)), here));
}

#[tokio::test]
async fn one_key_has_few_bad_signatures_checked_however_many_addresses_it_has() {
    let bench = Bench::new().await;
    let (tickets, party) = (&bench.doors[0].tickets, bench.judge.operator());
    let key = TicketKey::of_party(party, bench.cluster.genesis.replicas[0]).unwrap();
    let ticket =
        |key: &TicketKey| Opening::parse(&key.open_with(0, HELLO)).unwrap().ticket.unwrap();
    let at = |host| Owner::at(std::net::Ipv4Addr::from_bits(host).into());
    let first = ticket(&key);
    assert!(tickets.admit(&first).is_some());
    tickets.handle_admission(&first, at(0));

    let forged = ticket(&key.clone().signing_as(&bench.judge.secrets(0).identity()));
    let began = std::time::Instant::now();
    let checked = (1..=1000).map(at).filter(|&from| tickets.looks_good(&forged, from));
    let checked = checked.inspect(|&from| tickets.handle_forgery(&forged, from)).count() as u64;
    assert!(checked <= 4 * (began.elapsed().as_secs() + 2), "{checked} signatures were checked");
    assert!(tickets.looks_good(&ticket(&key), at(0)), "the party is a stranger at its own address");
}

/// A ticket that is not admitted is not used up. So each copy would have a signature checked, and would
/// make a stranger of the party at the address that it came from.
#[tokio::test]
async fn an_eavesdropper_cannot_have_a_bad_signature_checked_in_a_partys_name() {
    let bench = Bench::new().await;
    let (tickets, party) = (&bench.doors[0].tickets, bench.judge.operator());
    let own = TicketKey::of_party(party, bench.cluster.genesis.replicas[0]).unwrap();
    let looks_good = |bytes: &[u8]| {
        let ticket = Opening::parse(bytes).unwrap().ticket.unwrap();
        tickets.looks_good(&ticket, Owner::at([10, 0, 0, 1].into()))
    };
    let mut overheard = own.open_with(0, HELLO);
    assert!(looks_good(&overheard));
    let signature_at = overheard.len() - HELLO.len() - 64;
    overheard[signature_at] ^= 1;
    assert!(!looks_good(&overheard), "anybody can spoil a ticket's signature");
    assert!(!looks_good(&[b"T", &overheard[1..signature_at], HELLO].concat()));
}

#[tokio::test]
async fn a_copy_of_a_ticket_is_not_admitted_and_a_clock_that_is_set_back_is_forgiven() {
    let bench = Bench::new().await;
    let (tickets, operator) = (&bench.doors[0].tickets, bench.judge.operator());
    let key = TicketKey::of_party(operator, bench.cluster.genesis.replicas[0]).unwrap();
    let ticket = |_| Opening::parse(&key.open_with(0, HELLO)).unwrap().ticket.unwrap();
    let [unseen, next, later @ ..] = std::array::from_fn::<_, 50, _>(ticket);

    assert!(later.iter().all(|ticket| tickets.admit(ticket) == Some(operator.key())));
    assert!(later.iter().chain([&unseen]).all(|ticket| tickets.admit(ticket).is_none()));
    assert_eq!(tickets.confirm(&unseen), Some(operator.key()));
    assert_eq!(tickets.admit(&next), Some(operator.key()));
}

#[tokio::test]
async fn log_time_stands_still_while_the_leader_accepts_no_connection() {
    let lobby = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (handle, (resume, resumed)) = (lobby.handle().clone(), std::sync::mpsc::channel());
    let (_running, ended) = tokio::sync::oneshot::channel::<()>();
    std::thread::spawn(move || resumed.recv().map(|()| lobby.block_on(ended)));
    let bench = Bench::with_lobby(&handle).await;

    bench.assert_clock_stands_still().await;
    resume.send(()).unwrap();
    bench.wait_for_clock().await;
}

#[tokio::test]
async fn of_too_many_parties_the_excess_is_told_to_wait_but_never_one_that_owes_a_move() {
    let bench = Bench::new().await;
    let client = Client::connect(bench.judge.cluster());
    let test_market = TestMarket::open(&client, bench.judge.operator()).await;
    let (server, watcher) =
        (test_market.party(&client, 1).await, test_market.party(&client, 2).await);
    let receipt =
        server.claim(&test_market.claim(server.key(), 0), &PROMPT, &OUTPUT).await.unwrap();
    open_game(&watcher, receipt.body.answer).await;
    let parties = Vec::from_iter((0..ROOM_BYTES / CONNECTION_BYTES).map(|_| new_identity()));
    bench.bond(&parties).await;

    let is_told_to_wait = AtomicBool::new(false);
    let stay_connected = async |party, replica| loop {
        match bench.cluster.as_party(party).dial(replica).await {
            Ok(line) => _ = line.heartbeats(Pace::Resting).count().await,
            Err(why) => _ = is_told_to_wait.fetch_or(why.0.contains("told to wait"), Relaxed),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    let everywhere = |party| (0..REPLICAS as ReplicaId).map(move |replica| (party, replica));
    let crowd = parties.iter().flat_map(everywhere).map(|(party, id)| stay_connected(party, id));
    // On a starved machine a handshake may not begin in time, and a client then dials again.
    let get_in = async |(party, replica)| loop {
        match bench.cluster.as_party(party).dial(replica).await {
            Ok(line) => break line.heartbeats(Pace::Quick),
            Err(why) => assert!(!why.0.contains("told to wait"), "{why:?}"),
        }
    };
    let disputants = async {
        let waits = |door: &Arc<PartyPort>| door.replica.machine.meters.parties_told_to_wait.get();
        until(|| is_told_to_wait.load(Relaxed) && bench.doors.iter().all(|it| waits(it) > 0)).await;
        let both = [&server, &watcher].into_iter().flat_map(|party| everywhere(party.identity()));
        let mut lines = join_all(both.map(get_in)).await;
        join_all(lines.iter_mut().map(assert_beating)).await;
        // By then every seat has come up for changing hands.
        let door = &bench.doors[0];
        let handshakes = || door.replica.machine.meters.handshakes.get();
        let enough = handshakes() + 2 * door.seats.taken() as u64;
        until(|| handshakes() > enough).await;
        bench.assert_clock_stands_still_between_rounds().await;
        join_all(lines.iter_mut().map(assert_beating)).await;
    };
    tokio::select! {
        _ = join_all(crowd) => {}
        () = disputants => {}
    }
    assert!(bench.doors.iter().all(|door| door.room.parties_crowded_out() == 0));
    until(|| bench.doors[0].seats.taken() == 0).await;
    get_in((&parties[0], 0)).await.next().await.unwrap();
    bench.wait_for_clock().await;
}

#[tokio::test]
async fn log_time_stands_still_while_there_is_no_room_for_all_parties_that_are_in_disputes() {
    let bench = Bench::new().await;
    let client = Client::connect(bench.judge.cluster());
    let test_market = TestMarket::open(&client, bench.judge.operator()).await;
    let server = test_market.party(&client, 0).await;
    let receipt =
        server.claim(&test_market.claim(server.key(), 0), &PROMPT, &OUTPUT).await.unwrap();
    let challenge = async |number| {
        let party = test_market.party(&client, number as u32).await;
        open_game(&party, receipt.body.answer).await;
        party.identity().clone()
    };
    let parties = join_all((1..=ROOM_BYTES / CONNECTION_BYTES).map(challenge)).await;
    bench.judge.ready().await;
    let stay_connected = async |party, replica| loop {
        if let Ok(line) = bench.cluster.as_party(party).dial(replica).await {
            line.heartbeats(Pace::Quick).count().await;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    let everywhere = |party| (0..REPLICAS as ReplicaId).map(move |replica| (party, replica));
    let crowd = parties.iter().flat_map(everywhere).map(|(party, id)| stay_connected(party, id));
    tokio::select! {
        _ = join_all(crowd) => {}
        () = bench.assert_clock_stands_still_between_rounds() => {}
    }
    bench.wait_for_clock().await;
}

#[tokio::test]
async fn endless_handshakes_by_strangers_and_by_one_party_hold_no_clock_and_evict_no_other_party() {
    let (bench, [hostile, honest]) = (Bench::new().await, [(); 2].map(|()| new_identity()));
    bench.bond(&[hostile.clone(), honest.clone()]).await;
    let leader = bench.judge.ready().await;
    let mut heartbeats = bench.listen(&honest, leader).await;

    let flood = async |party| {
        let mut crowd = std::collections::VecDeque::new();
        loop {
            crowd.push_front(bench.begin_handshake(party, leader).await);
            crowd.truncate(2 * ROOM_BYTES / CONNECTION_BYTES);
        }
    };
    let room = &bench.doors[leader as usize].room;
    let watch = async {
        until(|| room.held_bytes() > ROOM_BYTES - 2 * CONNECTION_BYTES).await;
        bench.wait_for_clock().await;
    };
    tokio::select! {
        _ = join_all([flood(None), flood(Some(&hostile))]) => {}
        () = watch => {}
    }
    assert_eq!(room.parties_crowded_out(), 0);
    assert_beating(&mut heartbeats).await;
}

#[tokio::test]
async fn a_ticket_that_arrives_in_pieces_counts_against_its_party_s_line() {
    let bench = Bench::new().await;
    let (door, operator) = (&bench.doors[0], bench.judge.operator());
    let owner = Owner::Party(operator.key());
    let _line = Vec::from_iter(std::iter::from_fn(|| door.shares.place_in_line(owner)));
    let key = TicketKey::of_party(operator, bench.cluster.genesis.replicas[0]).unwrap();

    let mut stream = TcpStream::connect(&bench.cluster.replicas[0].parties).await.unwrap();
    stream.set_nodelay(true).unwrap();
    for piece in key.open_with(0, HELLO).chunks(7) {
        stream.write_all(piece).await.unwrap();
        tokio::task::yield_now().await;
    }
    until(|| door.replica.machine.meters.parties_refused.get() == 1).await;
}

#[tokio::test]
async fn a_dial_whose_first_attempts_go_unanswered_gets_in_with_a_later_one() {
    let bench = Bench::new().await;
    let flooded = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = flooded.local_addr().unwrap().to_string();
    let door = bench.cluster.replicas[0].parties.clone();
    tokio::spawn(async move {
        let _unanswered = [flooded.accept().await, flooded.accept().await];
        let (mut caller, _) = flooded.accept().await?;
        tokio::io::copy_bidirectional(&mut caller, &mut TcpStream::connect(door).await?).await
    });
    bench
        .cluster
        .dial_at(0, &address, None)
        .await
        .unwrap()
        .heartbeats(Pace::Quick)
        .next()
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_whose_handshake_cannot_begin_in_time_is_hung_up_on_while_those_inside_are_served()
{
    let (bench, parties) = (Bench::new().await, [new_identity(), new_identity()]);
    bench.bond(&parties).await;
    let mut inside = bench.listen(&parties[0], 0).await;
    let turns = bench.doors[0].handshakes.acquire_many(HANDSHAKES_A_ROUND as u32).await;
    let mut outside = bench.begin_handshake(Some(&parties[1]), 0).await;
    let began = std::time::Instant::now();
    assert_eq!(outside.read(&mut [0]).await.unwrap(), 0);
    assert!(began.elapsed() < connection::HANDSHAKE_TIMEOUT);
    inside.next().await.unwrap();
    drop(turns);
    let _heartbeats = bench.listen(&parties[1], 0).await;
}

#[tokio::test]
async fn an_address_gets_few_streams_of_the_log_and_each_is_charged_for_a_part() {
    let bench = Bench::new().await;
    let follower = (bench.judge.ready().await + 1) % REPLICAS as ReplicaId;
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let (replica, secrets) =
        (bench.judge.replica(follower).unwrap(), bench.judge.secrets(follower));
    let door =
        PartyPort::new(replica, bench.cluster.clone().into(), secrets, PARTIES_ROOM_BYTES).unwrap();
    door.open(socket, &Handle::current()).unwrap();

    let mut streams = vec![];
    let open = async || {
        let line = bench.cluster.dial_at(follower, &address, None).await.unwrap();
        let mut parts = line.log(tollgate_wire::LogRequest::Entries { after: 0 });
        parts.next().await.map(|_| (line, parts))
    };
    for _ in 0..shares::LOG_STREAMS {
        streams.push(open().await.unwrap());
    }
    assert!(door.room.held_bytes() > shares::LOG_STREAMS * (512 << 10));
    assert!(open().await.is_none());
    streams.pop();
    while open().await.is_none() {}
}

/// Carries connections to `address`, and drops their packets while `is_cut`. Gives its own address.
async fn cable_to(address: String, is_cut: tokio::sync::watch::Receiver<bool>) -> String {
    let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own = socket.local_addr().unwrap().to_string();
    let carry = async |mut caller, address, mut is_cut: tokio::sync::watch::Receiver<bool>| {
        let mut door = TcpStream::connect::<String>(address).await.ok()?;
        let mut carrying = std::pin::pin!(tokio::io::copy_bidirectional(&mut caller, &mut door));
        loop {
            is_cut.wait_for(|&is_cut| !is_cut).await.ok()?;
            tokio::select! {
                biased;
                changed = is_cut.changed() => changed.ok()?,
                ended = &mut carrying => return ended.ok(),
            }
        }
    };
    tokio::spawn(async move {
        while let Ok((caller, _)) = socket.accept().await {
            tokio::spawn(carry(caller, address.clone(), is_cut.clone()));
        }
    });
    own
}

#[tokio::test]
async fn log_time_stands_still_while_the_parties_are_cut_off_though_a_cheater_gets_in() {
    let (bench, parties) = (Bench::new().await, [(); 3].map(|()| new_identity()));
    bench.bond(&parties).await;
    let (cluster, is_cut) = (bench.judge.cluster(), tokio::sync::watch::Sender::new(false));
    let [cheater, honest @ ..] = &parties;
    let mut lines = vec![cluster.as_party(cheater).dial(0).await.unwrap()];
    for (replica, party) in (1..).zip(honest) {
        let door = cluster.replicas[replica as usize].parties.clone();
        let address = cable_to(door, is_cut.subscribe()).await;
        let key = TicketKey::of_party(party, cluster.genesis.replicas[replica as usize]);
        lines.push(cluster.dial_at(replica, &address, key).await.unwrap());
    }
    let replicas = || bench.doors.iter().map(|door| &door.replica);
    until(|| {
        replicas()
            .take(3)
            .all(|it| it.clock.path_probe.presence.tracker.lock().settled_connections() == 1)
    })
    .await;

    is_cut.send_replace(true);
    let held_ms = || replicas().map(|it| reading(it, "absence_held_clock_ms")).sum::<u64>();
    // On a busy machine, an earlier hold may have been for a moment's silence.
    loop {
        let (before, began_at) = (held_ms(), bench.now());
        until(|| held_ms() >= before + 4000).await;
        if bench.now() == began_at {
            break;
        }
    }
    is_cut.send_replace(false);
    bench.wait_for_clock().await;
}

#[tokio::test]
async fn log_time_goes_on_once_parties_that_fell_silent_have_been_killed() {
    let (bench, parties) = (Bench::new().await, [(); 3].map(|()| new_identity()));
    bench.bond(&parties).await;
    let (cluster, is_cut) = (bench.judge.cluster(), tokio::sync::watch::Sender::new(false));
    let [survivor, doomed @ ..] = &parties;
    let mut lines = vec![cluster.as_party(survivor).dial(0).await.unwrap()];
    for (replica, party) in (1..).zip(doomed) {
        let door = cluster.replicas[replica as usize].parties.clone();
        let address = cable_to(door, is_cut.subscribe()).await;
        let key = TicketKey::of_party(party, cluster.genesis.replicas[replica as usize]);
        lines.push(cluster.dial_at(replica, &address, key).await.unwrap());
    }
    let replicas = || bench.doors.iter().map(|door| &door.replica);
    until(|| {
        replicas()
            .take(3)
            .all(|it| it.clock.path_probe.presence.tracker.lock().settled_connections() == 1)
    })
    .await;

    is_cut.send_replace(true);
    let held_ms = || replicas().map(|it| reading(it, "absence_held_clock_ms")).sum::<u64>();
    let before = held_ms();
    until(|| held_ms() >= before + 1000).await;
    // The cables close their sockets, with pings unread.
    drop(is_cut);
    bench.wait_for_clock().await;
}

/// It was cut off, or it has started again with an old file, and it has yet to catch up with the log.
#[tokio::test]
async fn a_follower_that_lags_holds_nothing_for_those_whom_it_missed_long_ago() {
    let mut bench = Bench::new().await;
    until(|| bench.doors[0].replica.machine.now() > LogTime(3000)).await;
    bench.judge.stop(1);
    let (machine, path_probe) =
        (&bench.doors[0].replica.machine, &bench.doors[0].replica.clock.path_probe);
    let (caller, absent) = (1, vec![1, 2]);
    let sounding = Sounding { caller, was_echoed: true, absent, missed_at_ms: 0, ..<_>::default() };
    path_probe.handle_probe(sounding).unwrap();
    let now = std::time::Instant::now();
    assert!(!OutageBudget::new(&machine.genesis.settings, now).pauses(now, path_probe.headcount()));
}

/// W1. Its parties can reach no other replica, and fall silent while its rules are stalled.
#[tokio::test]
async fn a_follower_that_lags_begins_a_hold_for_a_new_silence_and_keeps_it_once_it_has_caught_up() {
    let (bench, parties) = (Bench::new().await, [(); 2].map(|()| new_identity()));
    bench.bond(&parties).await;
    let id = (bench.judge.ready().await + 1) % REPLICAS as ReplicaId;
    let (cluster, follower) = (bench.judge.cluster(), &bench.doors[id as usize].replica);
    let (is_cut, mut lines) = (tokio::sync::watch::Sender::new(false), vec![]);
    for party in &parties {
        let door = cluster.replicas[id as usize].parties.clone();
        let address = cable_to(door, is_cut.subscribe()).await;
        let key = TicketKey::of_party(party, cluster.genesis.replicas[id as usize]);
        lines.push(cluster.dial_at(id, &address, key).await.unwrap());
    }
    until(|| follower.clock.path_probe.presence.tracker.lock().settled_connections() == 2).await;
    let ((resume, stall), machine) = (std::sync::mpsc::channel::<()>(), follower.machine.clone());
    tokio::spawn(async move { machine.query(Query::Overview, move || _ = stall.recv()).await });
    until(|| bench.now().since(follower.machine.now()) > 6000).await;

    is_cut.send_replace(true);
    let replicas = || bench.doors.iter().map(|door| &door.replica);
    let held_ms = || replicas().map(|it| reading(it, "absence_held_clock_ms")).sum::<u64>();
    let assert_held = async || {
        let (before, began_at) = (held_ms(), bench.now());
        // That is longer than a grace.
        until(|| held_ms() >= before + 3500 || bench.now().since(began_at) > 10_000).await;
        assert!(held_ms() >= before + 3500, "log time ran on");
    };
    assert_held().await;
    drop(resume);
    bench.judge.ready().await;
    assert_held().await;
    is_cut.send_replace(false);
    bench.wait_for_clock().await;
}

const MTU: usize = 1280;

/// Copies until more than [`MTU`] bytes come at once while the way `is_narrow`. That blocks it for good.
async fn carry(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    is_narrow: Arc<AtomicBool>,
) -> io::Result<()> {
    let mut packet = [0; MTU + 1];
    loop {
        match from.read(&mut packet).await? {
            0 => return Ok(()),
            length if length > MTU && is_narrow.load(Relaxed) => std::future::pending().await,
            length => to.write_all(&packet[..length]).await?,
        }
    }
}

/// A way between the parties and the first replica, on which large packets can be lost.
#[derive(Default)]
struct Strait {
    is_narrow_in: Arc<AtomicBool>,
    is_narrow_out: Arc<AtomicBool>,
}

impl Strait {
    async fn dial(&self, bench: &Bench, party: &Identity) -> Arc<dyn Judge> {
        let cluster = bench.judge.cluster();
        loop {
            let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = socket.local_addr().unwrap().to_string();
            let door = cluster.replicas[0].parties.clone();
            let (inward, outward) = (self.is_narrow_in.clone(), self.is_narrow_out.clone());
            tokio::spawn(async move {
                let (from_party, to_party) = socket.accept().await?.0.into_split();
                let (from_door, to_door) = TcpStream::connect(door).await?.into_split();
                tokio::spawn(carry(from_door, to_party, outward));
                carry(from_party, to_door, inward).await
            });
            let key = TicketKey::of_party(party, cluster.genesis.replicas[0]);
            if let Ok(line) = cluster.dial_at(0, &address, key).await {
                return line;
            }
        }
    }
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

#[tokio::test]
async fn log_time_stands_still_while_no_large_packet_gets_from_a_party_to_any_replica() {
    let (bench, party, strait) = (Bench::new().await, new_identity(), Strait::default());
    bench.bond(std::slice::from_ref(&party)).await;
    strait.is_narrow_in.store(true, Relaxed);
    let lines = [strait.dial(&bench, &party).await, strait.dial(&bench, &party).await];
    let large = Submission { id: 0, term: None, batch: vec![0; 8 * MTU].into() };
    let mut acks = lines[0].submit(stream::iter([large]).boxed());
    tokio::spawn(async move { acks.next().await });
    bench.assert_clock_waits_within(3000).await;

    strait.is_narrow_in.store(false, Relaxed);
    let _line = strait.dial(&bench, &party).await;
    bench.wait_for_clock().await;
}

#[tokio::test]
async fn a_replica_tells_a_party_whose_echo_is_lost_that_it_cannot_hear_it() {
    let (bench, party, strait) = (Bench::new().await, new_identity(), Strait::default());
    bench.bond(std::slice::from_ref(&party)).await;
    let line = strait.dial(&bench, &party).await;
    tokio::spawn(line.heartbeats(Pace::Resting).count());
    let presence = &bench.doors[0].replica.clock.path_probe.presence;
    until(|| presence.tracker.lock().settled_connections() == 1 && !line.is_unheard()).await;
    strait.is_narrow_in.store(true, Relaxed);
    until(|| line.is_unheard()).await;
}

#[tokio::test]
async fn log_time_stands_still_once_no_large_packet_gets_from_any_replica_to_an_idle_party() {
    let (bench, party, strait) = (Bench::new().await, new_identity(), Strait::default());
    bench.bond(std::slice::from_ref(&party)).await;
    let _line = strait.dial(&bench, &party).await;
    until(|| {
        bench.doors[0].replica.clock.path_probe.presence.tracker.lock().settled_connections() == 1
    })
    .await;
    strait.is_narrow_out.store(true, Relaxed);
    bench.assert_clock_waits_within(5000).await;

    strait.is_narrow_out.store(false, Relaxed);
    let _line = strait.dial(&bench, &party).await;
    bench.wait_for_clock().await;
}

#[tokio::test]
async fn log_time_still_stands_still_after_all_five_have_restarted_during_an_outage() {
    let (mut bench, party, strait) = (Bench::new().await, new_identity(), Strait::default());
    bench.bond(std::slice::from_ref(&party)).await;
    strait.is_narrow_in.store(true, Relaxed);
    let _line = strait.dial(&bench, &party).await;
    bench.assert_clock_waits_within(5000).await;
    until(|| bench.judge.data(0).join("attendance").metadata().is_ok_and(|it| it.len() > 16)).await;

    bench.doors.clear();
    // Only the first has heard of the party.
    (0..REPLICAS as ReplicaId).rev().for_each(|id| bench.judge.stop(id));
    for id in 0..REPLICAS as ReplicaId {
        // The small door's tasks hold the replica's files until they have seen it stop.
        while bench.judge.restart(id).is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    bench.judge.ready().await;
    bench.assert_clock_waits_within(5000).await;
}

/// Three bonded parties that can reach only one replica each, and a guest that gets in elsewhere.
struct Site {
    bench: Bench,
    parties: [Identity; 3],
    lines: Vec<Arc<dyn Judge>>,
    /// Those that are left, once the site is lost.
    others: Vec<ReplicaId>,
    /// The longest that this thread, which answers for the parties, was held up before the site had stopped.
    longest_stall: Duration,
}

impl Site {
    /// The site's replicas, so many places after the leader, stop together with its parties.
    async fn lose(places: &[ReplicaId]) -> Self {
        let mut site = Self::stop(places).await;
        site.let_a_guest_in().await;
        site
    }

    async fn stop(places: &[ReplicaId]) -> Self {
        let (mut bench, parties) = (Bench::new().await, [(); 3].map(|()| new_identity()));
        bench.bond(&parties).await;
        let leader = bench.judge.ready().await;
        let near = Vec::from_iter(places.iter().map(|it| (leader + it) % REPLICAS as ReplicaId));
        let others = Vec::from_iter((0..REPLICAS as ReplicaId).filter(|id| !near.contains(id)));
        let mut lines = vec![];
        let getting_in = async {
            for (party, &id) in parties.iter().zip(near.iter().cycle()) {
                lines.push(bench.judge.cluster().as_party(party).dial(id).await.unwrap());
            }
            let path_probe = |id: &ReplicaId| &bench.judge.replica(*id).unwrap().clock.path_probe;
            let settled = || {
                near.iter().map(|id| path_probe(id).presence.tracker.lock().settled_connections())
            };
            until(|| settled().sum::<usize>() == 3).await;
            until(|| {
                others.iter().all(|id| {
                    path_probe(id).presence.listed_parties(path_probe(id).latest_log_time()) >= 3
                })
            })
            .await;
        };
        let (mut woke_at, mut longest_stall) = (std::time::Instant::now(), Duration::ZERO);
        let timing = async {
            loop {
                tokio::time::sleep(Duration::from_millis(10)).await;
                longest_stall = longest_stall.max(woke_at.elapsed());
                woke_at = std::time::Instant::now();
            }
        };
        tokio::select! {
            () = getting_in => {}
            () = timing => {}
        }
        bench.doors.clear();
        // Waiting for one to end blocks this thread, so its parties would fall silent at the rest.
        near.iter().for_each(|&id| bench.judge.replica(id).unwrap().stop());
        near.iter().for_each(|&id| bench.judge.stop(id));
        let longest_stall = longest_stall.max(woke_at.elapsed());
        Self { bench, parties, lines, others, longest_stall }
    }

    /// Whether a replica has saved that a party fell silent, as one does if this thread is starved.
    fn has_saved_a_silence(&self) -> bool {
        (0..REPLICAS as ReplicaId).filter(|id| !self.others.contains(id)).any(|id| {
            let file = std::fs::read(self.bench.judge.data(id).join("attendance"));
            file.is_ok_and(|it| {
                MissedParties::deserialize(&mut &*it).is_ok_and(|it| it.has_silences())
            })
        })
    }

    async fn let_a_guest_in(&mut self) {
        self.bench.judge.ready().await;
        self.lines.push(self.bench.judge.cluster().dial(self.others[0]).await.unwrap());
    }

    async fn restart(&mut self, replicas: &[ReplicaId]) {
        replicas.iter().for_each(|&id| self.bench.judge.stop(id));
        for &id in replicas {
            // The small door's tasks hold the replica's files until they have seen it stop.
            while self.bench.judge.restart(id).is_err() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        self.let_a_guest_in().await;
    }

    /// The parties get in at another replica, and the clock goes on.
    async fn fail_over(mut self) {
        let (judge, id) = (&self.bench.judge, self.others[0]);
        for party in &self.parties {
            self.lines.push(judge.cluster().as_party(party).dial(id).await.unwrap());
        }
        let replica = judge.replica(id).unwrap();
        let before = replica.machine.now();
        until(|| replica.machine.now().since(before) > 1000).await;
    }
}

/// W37.
#[tokio::test]
async fn log_time_stands_still_for_parties_that_are_lost_with_one_follower_or_two() {
    for places in [&[1][..], &[1, 2]] {
        let site = Site::lose(places).await;
        site.bench.assert_clock_waits_within(5000).await;
        site.fail_over().await;
    }
}

#[tokio::test]
async fn log_time_stands_still_for_parties_that_are_lost_with_the_leader_whoever_leads_next() {
    let mut site = Site::lose(&[0]).await;
    site.bench.assert_clock_waits_within(5000).await;
    for _ in 0..2 {
        let leader = site.bench.judge.ready().await;
        site.restart(&[leader]).await;
        site.bench.assert_clock_waits_within(3000).await;
    }
    site.fail_over().await;
}

#[tokio::test]
async fn log_time_stands_still_for_stranded_parties_after_every_replica_has_restarted() {
    let mut site = Site::lose(&[0, 1]).await;
    site.bench.assert_clock_waits_within(5000).await;
    let file = site.bench.judge.data(site.others[0]).join("attendance");
    until(|| file.metadata().is_ok_and(|it| it.len() > 16 + 3 * 8)).await;
    site.restart(&Vec::from_iter(0..REPLICAS as ReplicaId)).await;
    site.bench.assert_clock_waits_within(3000).await;
    site.fail_over().await;
}

#[tokio::test]
async fn log_time_goes_on_after_parties_have_failed_over_and_left_while_there_was_no_leader() {
    let mut site = Site::stop(&[0, 1, 2]).await;
    // Parties that were cut off before their replicas stopped are another case, which is X19.
    for _ in 0..4 {
        if site.has_saved_a_silence() && site.longest_stall >= Duration::from_millis(100) {
            site = Site::stop(&[0, 1, 2]).await;
        }
    }
    assert!(!site.has_saved_a_silence(), "parties that were heard are saved as silent");
    let judge = &site.bench.judge;
    for (party, &id) in site.parties.iter().zip(site.others.iter().cycle()) {
        let presence = &judge.replica(id).unwrap().clock.path_probe.presence;
        let line = judge.cluster().as_party(party).dial(id).await.unwrap();
        until(|| {
            presence.tracker.lock().settled_connections() == 1
                && !presence.report().present.is_empty()
        })
        .await;
        drop(line);
        until(|| presence.tracker.lock().settled_connections() == 0).await;
    }
    let stopped = (0..REPLICAS as ReplicaId).filter(|id| !site.others.contains(id));
    site.restart(&Vec::from_iter(stopped)).await;
    let machine = &site.bench.judge.replica(site.others[0]).unwrap().machine;
    let before = machine.now();
    until(|| machine.now().since(before) > MISSED_MS).await;
}

#[tokio::test]
async fn a_key_loses_its_place_at_the_door_as_soon_as_the_least_stake_is_raised_above_its_own() {
    let (bench, party) = (Bench::new().await, new_identity());
    bench.bond(std::slice::from_ref(&party)).await;
    assert!(bench.doors.iter().all(|door| door.tickets.has_priority(party.key())));

    let terms =
        Economics { min_stake: Economics::default().min_stake.times(2), ..Economics::default() };
    let client = Client::connect(bench.judge.cluster());
    let amend = Transaction::Amend { version: 1, terms: terms.into() };
    client.party(bench.judge.operator().clone()).transact(amend).await.unwrap();
    bench.judge.ready().await;
    assert!(!bench.doors.iter().any(|door| door.tickets.has_priority(party.key())));
}
