//! What one replica's key can do to the other four, even in the hands of a thief who has taken that
//! replica's place.

use futures::TryFutureExt;
use tollgate_client::News;
use tollgate_judge::host::{Caller, LogDisk, LogEntry, StateDisk};
use tollgate_judge::proto::request::Kind;
use tollgate_judge::proto::{self, Append, Bundle, Campaign, Nothing, Succession, Vote};
use tollgate_judge::{Position, Request, Stopped};
use tollgate_protocol::{
    AnswerId, AnswerRef, CertifiedReceipt, Credits, Effect, LoggedBatch, Query, Receipt,
    ReceiptRoot, Refusal, Reply, SignedBatch, Topics,
};
use tollgate_rules::Entry;
use tollgate_wire::{Cursor, EventBatch, Heartbeat, LogPart, LogRequest, Pace};

use super::*;

/// A command of the rules, as an entry holds it.
fn command(entry: &Entry) -> Vec<u8> {
    encode(&(0u8, entry))
}

fn transactions(batch: LoggedBatch) -> Vec<u8> {
    command(&Entry::Transactions { batch, skipped: vec![] })
}

fn ticks(count: usize) -> Vec<u8> {
    command(&Entry::Tick { step_ms: GameParams::default().max_tick_ms }).repeat(count)
}

fn issue(signer: &Identity) -> SignedBatch {
    let transactions = vec![Transaction::Issue { to: identity(99).key(), total: Credits(1 << 40) }];
    signer.sign_batch(genesis().cluster, Batch { transactions })
}

/// Each has something that its signer did not sign.
fn forgeries(bench: &Bench) -> [SignedBatch; 2] {
    let mut claim = bench.test_market.claim(bench.server.key(), 0);
    claim.claim.order.body.tariff.output_token = Credits(1000);
    let transactions = vec![header_of(claim)];
    [
        SignedBatch { signer: genesis().operator, ..issue(&identity(99)) },
        bench.server.identity().sign_batch(genesis().cluster, Batch { transactions }),
    ]
}

/// Forwards `command` from a stranger's connection, with the cost and the secret of `batch`.
fn forward(batch: &SignedBatch, command: Vec<u8>) -> Kind {
    let (flow, transactions) = ((1u8, 0u64), batch.body.transactions.len() as u64);
    let checked = (flow, batch.body.full_cost(), transactions, command, batch.secret);
    Kind::Bundle(Bundle { batches: vec![encode(&checked).into()] })
}

fn forward_whole(batch: &SignedBatch) -> Kind {
    forward(batch, transactions(batch.clone().for_the_log()))
}

fn wire(Position { term, index }: Position) -> Option<proto::Position> {
    Some(proto::Position { term, index })
}

impl Node {
    async fn answers(&self, caller: Caller, kind: Kind) -> bool {
        let requests = stream::iter([Request { kind: Some(kind), ..Request::default() }]).boxed();
        let mut responses = self.replica.exchange(caller, requests);
        matches!(timeout(MOMENT, responses.next()).await, Ok(Some(Ok(_))))
    }

    /// The next entry of its log, committed, from `leader` in the next term.
    fn append(&self, leader: ReplicaId, commands: Vec<u8>) -> Append {
        let (term, last) = (self.replica.status().term + 1, self.log.state().last);
        let position = wire(Position { term, index: last.index + 1 });
        Append {
            vote: Some(Vote { term, replica: leader, elected: true }),
            previous: wire(last),
            entries: vec![proto::Entry { position, commands: commands.into() }],
            committed: position,
        }
    }
}

impl Bench {
    /// All five still run, and have issued nothing to the thief.
    async fn assert_unharmed(&self) {
        self.sell(1).await;
        for node in &self.nodes {
            assert!(timeout(MOMENT, node.replica.stopped()).await.is_err());
        }
        assert_eq!(self.client.account(identity(99).key()).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_logs_nothing_from_a_follower_but_one_batch_that_it_has_checked_itself() {
    let bench = Bench::new().await;
    let [leader, thief, ..] = bench.roles();
    let sound = issue(&identity(98));
    let logged = transactions(sound.clone().for_the_log());
    let copied_from_the_log = SignedBatch { secret: [0; 16], ..sound.clone() };
    let before = leader.now();
    let others = [
        forward(&sound, ticks(1000)),
        forward(&sound, [logged.clone(), ticks(1000)].concat()),
        forward(&sound, vec![0xff]),
        forward(&sound, vec![]),
        forward(&copied_from_the_log, logged),
    ];
    for kind in forgeries(&bench).iter().map(forward_whole).chain(others) {
        assert!(!leader.answers(Caller::Replica(thief.id), kind).await);
    }
    assert!(leader.now().since(before) < 5000);
    assert!(leader.answers(Caller::Replica(thief.id), forward_whole(&sound)).await);
    bench.assert_unharmed().await;
}

#[tokio::test(start_paused = true)]
async fn forged_orders_among_sound_ones_are_refused_alone_and_fail_a_followers_check() {
    let bench = Bench::new().await;
    let is_forged = |nonce| [0, 7, 8, 19].contains(&nonce);
    let file = async |nonce| {
        let mut filing = bench.test_market.claim(bench.server.key(), nonce);
        filing.claim.order.body.tariff.output_token.0 += u64::from(is_forged(nonce));
        let refusal = bench.server.claim(&filing).await.err();
        assert_eq!(refusal, is_forged(nonce).then_some(Refusal::BadSignature), "claim {nonce}");
    };
    futures::future::join_all((0..20).map(file)).await;
    for batch in forgeries(&bench) {
        let entry = Entry::Transactions { batch: batch.for_the_log(), skipped: vec![] };
        assert_eq!(entry.check(genesis().cluster), Err(Refusal::BadSignature));
    }
}

/// Nobody could check such an answer, so a server in league with the thief would be paid for nothing.
#[tokio::test(start_paused = true)]
async fn no_replica_logs_a_claim_without_its_payload_though_the_thief_calls_it_committed() {
    let bench = Bench::new().await;
    let [leader, thief, follower, ..] = bench.roles();
    let claim = Batch { transactions: bench.claim(0) };
    let batch = bench.server.identity().sign_batch(genesis().cluster, claim);
    let ask = async |node: &Node, kind| {
        let requests = stream::iter([Request { kind: Some(kind), ..Request::default() }]).boxed();
        node.replica.exchange(Caller::Replica(thief.id), requests).count().await
    };
    ask(leader, forward_whole(&batch)).await;
    assert_eq!(bench.client.overview().await.counts.claimed, 0);

    let append = follower.append(thief.id, transactions(batch.for_the_log()));
    assert_eq!(ask(follower, Kind::Append(append)).await, 0);
    bench.assert_unharmed().await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_stores_no_entry_that_is_forged_or_malformed() {
    let bench = Bench::new().await;
    let [.., thief, follower] = bench.roles();
    let term = bench.term();
    let holding = |commands| follower.append(thief.id, commands);
    let forged = forgeries(&bench).map(|batch| holding(transactions(batch.for_the_log())));
    let malformed = [vec![0xff], [ticks(100), vec![0]].concat()].map(holding);
    let disorders: [fn(&mut Append); 5] = [
        |it| it.previous = None,
        |it| it.vote.as_mut().unwrap().elected = false,
        |it| it.entries[0].position.as_mut().unwrap().index += 1,
        |it| it.entries[0].position.as_mut().unwrap().term += 1,
        |it| it.entries[0].position.as_mut().unwrap().term = 0,
    ];
    let disordered = disorders.map(|spoil| {
        let mut append = holding(vec![]);
        spoil(&mut append);
        append
    });
    for append in forged.into_iter().chain(malformed).chain(disordered) {
        assert!(!follower.answers(Caller::Replica(thief.id), Kind::Append(append)).await);
    }
    assert_eq!(bench.term(), term);
    bench.assert_unharmed().await;
    let sound = holding(transactions(issue(&identity(98)).for_the_log()));
    assert!(follower.answers(Caller::Replica(thief.id), Kind::Append(sound)).await);
}

#[tokio::test(start_paused = true)]
async fn a_leader_cannot_move_log_time_faster_than_a_followers_own_clock() {
    let bench = Bench::new().await;
    sleep(10 * SECOND).await;
    let [.., thief, follower] = bench.roles();
    let (before, began) = (follower.now(), tokio::time::Instant::now());
    // An hour at once, and then a second at a time.
    for count in [90_000].into_iter().chain([25; 100]) {
        let append = Kind::Append(follower.append(thief.id, ticks(count)));
        follower.answers(Caller::Replica(thief.id), append).await;
        sleep(MOMENT / 100).await;
    }
    let gained_ms = follower.now().since(before);
    assert!(gained_ms < began.elapsed().as_millis() as u64 * 17 / 16 + 3000, "{gained_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn followers_that_were_cut_off_for_long_catch_up_from_the_leader_alone() {
    // So few entries that none is purged meanwhile.
    let settings = GameParams { max_tick_ms: 500, ..GameParams::default() };
    let bench = Bench::with(Genesis { settings, ..genesis() }).await;
    sleep(10 * SECOND).await;
    let [leader, first, second, third, fourth] = bench.roles();
    [first, second].iter().for_each(|node| bench.unplug(node.id));
    sleep(8 * SECOND).await;
    assert!(leader.log.state().purged <= first.log.state().last);
    [third, fourth].iter().for_each(|node| bench.unplug(node.id));
    for node in [first, second] {
        bench.switch.send_modify(|plugged| _ = plugged.insert(node.id, node.replica.clone()));
    }
    sleep(3 * SECOND).await;
    assert!(first.now() > third.now() && second.now() > third.now());
}

#[tokio::test(start_paused = true)]
async fn followers_that_have_lagged_or_been_away_hold_back_no_sound_leaders_ticks() {
    let bench = Bench::new().await;
    sleep(10 * SECOND).await;
    let [leader, lagging, absent, third, fourth] = bench.roles();
    bench.unplug(absent.id);
    bench.delays.lock()[lagging.id as usize] = 3 * SECOND;
    sleep(60 * SECOND).await;
    bench.delays.lock()[lagging.id as usize] = Duration::ZERO;
    bench.switch.send_modify(|plugged| _ = plugged.insert(absent.id, absent.replica.clone()));
    // Neither has the two witnesses that could tell it the time.
    [third, fourth].iter().for_each(|node| bench.unplug(node.id));
    sleep(10 * SECOND).await;
    let before = leader.now();
    sleep(10 * SECOND).await;
    assert!(leader.now().since(before) > 9000);
}

#[tokio::test(start_paused = true)]
async fn nobody_leads_or_campaigns_in_anothers_name_and_the_operator_does_neither() {
    let bench = Bench::new().await;
    let [leader, thief, .., follower] = bench.roles();
    let term = bench.term();
    let vote = Some(Vote { term, replica: leader.id, elected: true });
    let append = follower.append(leader.id, vec![]);
    let (candidate, last) = (append.vote.map(|it| Vote { elected: false, ..it }), append.committed);
    let end = Some(proto::snapshot_part::End { vote: append.vote, position: last });
    let in_the_leaders_name = [
        Kind::Append(append),
        Kind::Campaign(Campaign { vote: candidate, last, binding: true, predecessor: vote }),
        Kind::Succession(Succession { vote, heir: follower.id, last: None }),
        Kind::Snapshot(proto::SnapshotPart { end, ..Default::default() }),
    ];
    for kind in in_the_leaders_name {
        for caller in [Caller::Replica(thief.id), Caller::Operator] {
            assert!(!follower.answers(caller, kind.clone()).await, "{caller:?}: {kind:?}");
        }
    }
    for kind in [forward_whole(&issue(&identity(98))), Kind::Barrier(Nothing {})] {
        assert!(!leader.answers(Caller::Operator, kind).await);
    }
    assert!(leader.answers(Caller::Operator, Kind::RollCall(Nothing {})).await);
    assert_eq!(bench.term(), term);
    bench.assert_unharmed().await;
}

/// Makes the operator's call `kind` at every replica, many at once and over and over, for 20 s.
async fn pester(bench: &Bench, kind: Kind) {
    let pestering = async |node: &Node| {
        loop {
            let request = Request { kind: Some(kind.clone()), ..Request::default() };
            node.replica.exchange(Caller::Operator, stream::iter([request]).boxed()).count().await;
            sleep(SECOND / 20).await;
        }
    };
    let all = bench.nodes.iter().cycle().take(15).map(pestering);
    let _ = timeout(20 * SECOND, futures::future::join_all(all)).await;
}

#[tokio::test(start_paused = true)]
async fn a_key_file_that_keeps_moving_the_lead_does_not_stop_the_clock() {
    let bench = Bench::new().await;
    let (term, before) = (bench.term(), bench.nodes[0].now());
    pester(&bench, Kind::HandOver(proto::HandOver { heir: None })).await;
    let (terms, gained_ms) = (bench.term() - term, bench.nodes[0].now().since(before));
    assert!((2..=8).contains(&terms) && gained_ms > 15_000, "{terms} terms, {gained_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn a_key_file_has_the_state_hashed_at_most_once_a_second() {
    for kind in [Kind::HashState(Nothing {}), Kind::Export(Nothing {})] {
        let bench = Bench::new().await;
        let before = bench.nodes[0].reading("checkpoints");
        pester(&bench, kind).await;
        let checkpoints = bench.nodes[0].reading("checkpoints") - before;
        assert!((15..=25).contains(&checkpoints), "{checkpoints}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_operators_hash_waits_behind_no_crowd_of_others_and_outlasts_them() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    let ask = |kind| {
        let request = stream::iter([Request { kind: Some(kind), ..Request::default() }]);
        let mut responses = leader.replica.exchange(Caller::Operator, request.boxed());
        async move { responses.next().await?.ok()?.kind }
    };
    let hash = || ask(Kind::HashState(Nothing {}));
    let crowd = futures::future::join_all((0..50).map(|_| async {
        loop {
            hash().await;
        }
    }));
    let backup = async {
        sleep(SECOND).await;
        let hashed = timeout(3 * SECOND, hash()).await.expect("it waited behind the crowd");
        let Some(proto::response::Kind::Committed(entry)) = hashed else { panic!("{hashed:?}") };
        sleep(20 * SECOND).await;
        assert!(ask(Kind::StateHash(entry.index)).await.is_some(), "its hash was forgotten");
    };
    tokio::select! {
        biased;
        _ = crowd => {}
        () = backup => {}
    }
}

#[tokio::test(start_paused = true)]
async fn an_entry_that_does_not_decode_is_not_blamed_on_the_disk() {
    let bench = Bench::new().await;
    let [leader, .., follower] = bench.roles();
    sleep(SECOND).await;
    follower.replica.stop();
    bench.unplug(follower.id);
    let log = follower.log.after_power_cut();
    let position = log.state().last;
    log.append(LogEntry { position, commands: vec![0xff].into() }).unwrap();
    assert!(position.index <= leader.log.state().last.index);
    let restarted = boot(&bench.switch, follower.id, log, follower.state.clone()).await;
    assert!(matches!(restarted.replica.stopped().await, Stopped::Broken(_)));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "one replica's word committed an entry")]
async fn a_follower_applies_nothing_that_no_quorum_holds() {
    let bench = Bench::new().await;
    let [.., thief, follower] = bench.roles();
    let before = follower.reading("acts");
    let append = follower.append(thief.id, transactions(issue(&identity(98)).for_the_log()));
    follower.answers(Caller::Replica(thief.id), Kind::Append(append)).await;
    sleep(MOMENT / 10).await;
    assert!(follower.reading("acts") == before, "one replica's word committed an entry");
}

/// Each pair and the thief are a quorum, so no check among three replicas can refuse either entry.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "two pairs applied different entries")]
async fn a_leader_cannot_have_two_pairs_of_followers_apply_different_entries() {
    let bench = Bench::new().await;
    sleep(SECOND).await;
    let [a, b, c, d, thief] = bench.roles();
    let before = a.reading("acts");
    let entry = |count| transactions(issue(&identity(98)).for_the_log()).repeat(count);
    let appends = [(a, 1), (b, 1), (c, 2), (d, 2)]
        .map(|(node, count)| (node, node.append(thief.id, entry(count))));
    for is_committed in [false, true] {
        let send = |(node, append): &(&Node, Append)| {
            let committed = append.committed.filter(|_| is_committed);
            (node.id, Kind::Append(Append { committed, ..append.clone() }))
        };
        let sent = appends
            .iter()
            .map(send)
            .map(|(id, kind)| bench.nodes[id as usize].answers(Caller::Replica(thief.id), kind));
        futures::future::join_all(sent).await;
    }
    sleep(MOMENT / 10).await;
    let applied = [a, b, c, d].map(|node| node.reading("acts") - before);
    assert!(
        !(applied.contains(&1) && applied.contains(&2)),
        "two pairs applied different entries: {applied:?}"
    );
}

/// Stated limit C2. All four hear each other, and two are far away. The thief leads those two, and then
/// helps the old leader to commit another entry before it has heard of that.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the leader and a pair applied different entries")]
async fn a_member_cannot_have_the_leader_and_a_far_pair_apply_different_entries() {
    let one_way = SECOND / 10;
    for phase in 0..8 {
        let bench = Bench::new().await;
        let [leader, _, thief, a, b] = bench.roles();
        let (far, thiefs) = ([a.id, b.id], thief.id);
        far.iter().for_each(|&id| bench.delays.lock()[id as usize] = one_way);
        bench.lose(move |it| it.to == thiefs && far.contains(&it.from));
        thief.log.stall();
        sleep(2 * SECOND).await;
        // Nothing is committed for a moment, so the pair has nothing left to apply.
        [a, b].iter().for_each(|node| node.log.stall());
        sleep(5 * one_way + phase * one_way / 8).await;
        [a, b].iter().for_each(|node| node.log.resume());
        let before = a.reading("acts");
        let append = a.append(thief.id, transactions(issue(&identity(98)).for_the_log()));
        let index = append.committed.unwrap().index;
        for node in [a, b] {
            node.answers(Caller::Replica(thief.id), Kind::Append(append.clone())).await;
        }
        sleep(one_way + SECOND / 100).await;
        thief.log.resume();
        sleep(MOMENT).await;
        let is_past = leader.replica.status().applied >= index;
        let is_forked = is_past && leader.reading("acts") == before && a.reading("acts") > before;
        assert!(!is_forked, "the leader and a pair applied different entries");
    }
}

#[tokio::test(start_paused = true)]
async fn one_replicas_key_makes_no_receipt_for_an_answer_that_was_never_claimed() {
    let bench = Bench::new().await;
    let claim = bench.test_market.claim(bench.server.key(), 0);
    let (server, receipt) = (bench.server.key(), bench.server.claim(&claim));
    let receipt = receipt.await.unwrap().body;
    let id = bench.test_market.claim(server, 1).claim.id();
    let forged = Receipt { id, ..receipt.clone() };
    for thief in 0..5 {
        // The thief has its replica's address too, and confirms the receipt to whoever asks there.
        let dialer = || Diverted { dialer: Dialer(bench.switch.clone()), thief, lie: id };
        let key = replica_identity(thief);
        let made =
            CertifiedReceipt::signed_by([&key; 3], genesis().cluster, forged.clone(), server);
        for seed in 0..5 {
            let client = Client::new(genesis(), dialer(), seed);
            assert!(!client.is_certified(&made), "one key made a receipt");
            assert_eq!(client.certify(&forged, server).await, None);
            assert!(client.is_certified(&client.certify(&receipt, server).await.unwrap()));
        }
    }
}

/// Leads to a `thief` in place of one replica.
struct Diverted {
    dialer: Dialer,
    thief: ReplicaId,
    lie: AnswerId,
}

impl Dial for Diverted {
    fn replicas(&self) -> u64 {
        self.dialer.replicas()
    }

    fn dial(&self, id: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let (judge, lie) = (self.dialer.dial(id), self.lie);
        match id == self.thief {
            true => judge.map_ok(move |judge| Arc::new(Liar { judge, id, lie }) as _).boxed(),
            false => judge,
        }
    }
}

/// Says that the first answer has the id `lie` as well.
struct Liar {
    judge: Arc<dyn Judge>,
    id: ReplicaId,
    lie: AnswerId,
}

impl Judge for Liar {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.judge.heartbeats(pace)
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        self.judge.submit(submissions)
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let lie = self.lie;
        if !matches!(query, Query::Answer { answer, .. } if answer == AnswerRef::Id(lie)) {
            return self.judge.query(query);
        }
        let first = Query::Answer { answer: AnswerRef::No(AnswerNo(0)), games_from: 0 };
        let key = replica_identity(self.id);
        let forge = move |mut reply| {
            if let Reply::Answer(Some(view)) = &mut reply {
                view.receipt.id = lie;
                let root = ReceiptRoot::alone(&view.receipt, view.server);
                view.signature = Some(key.sign(genesis().cluster, root).signature);
            }
            reply
        };
        self.judge.query(first).map_ok(forge).boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.judge.feed(after, topics)
    }

    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        self.judge.log(request)
    }
}

/// Acknowledges every batch of one transaction, and passes none on.
struct Swallower(Arc<dyn Judge>);

impl Judge for Swallower {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.0.heartbeats(pace)
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        let response = Response::Outcomes(vec![Ok(Effect::Accepted)]);
        let ack = move |Submission { id, .. }| Ack {
            id,
            credit: None,
            response: response.clone(),
            entry: None,
        };
        submissions.map(ack).boxed()
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        self.0.query(query)
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.0.feed(after, topics)
    }
}

/// Leads to a [`Swallower`] in place of one replica.
struct Swallowing(Dialer, ReplicaId);

impl Dial for Swallowing {
    fn replicas(&self) -> u64 {
        self.0.replicas()
    }

    fn dial(&self, id: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        match id == self.1 {
            true => self.0.dial(id).map_ok(|judge| Arc::new(Swallower(judge)) as _).boxed(),
            false => self.0.dial(id),
        }
    }
}

/// Stated limit C2. A move that is lost in this way forfeits its game.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an act was given up on one replica's word")]
async fn a_party_gives_up_no_transaction_on_one_replicas_acknowledgement() {
    let bench = Bench::new().await;
    for thief in 0..5 {
        let client = Client::new(genesis(), Swallowing(Dialer(bench.switch.clone()), thief), 0);
        let to = identity(90 + thief as u32).key();
        client.party(identity(0)).issue(to, Credits(1)).await.unwrap();
        let is_logged = bench.client.account(to).await.is_some();
        assert!(is_logged, "an act was given up on one replica's word");
    }
}

type Alterations = (fn(Heartbeat) -> Heartbeat, fn(EventBatch) -> EventBatch);

/// Answers as its replica does, but for what it alters in heartbeats and in the feed.
struct Deceiver {
    judge: Arc<dyn Judge>,
    alter: Alterations,
}

impl Judge for Deceiver {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.judge.heartbeats(pace).map(self.alter.0).boxed()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        self.judge.submit(submissions)
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        self.judge.query(query)
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.judge.feed(after, topics).map(self.alter.1).boxed()
    }
}

/// Leads to a [`Deceiver`] in place of one replica.
struct Deceiving(Dialer, ReplicaId, Alterations);

impl Dial for Deceiving {
    fn replicas(&self) -> u64 {
        self.0.replicas()
    }

    fn dial(&self, id: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let (judge, alter) = (self.0.dial(id), self.2);
        match id == self.1 {
            true => judge.map_ok(move |judge| Arc::new(Deceiver { judge, alter }) as _).boxed(),
            false => judge,
        }
    }
}

/// Stated limit C2. A watcher then misses a wrong answer, and a server a challenge.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "one replica hid a claim")]
async fn a_party_hears_of_an_event_that_one_replica_hides() {
    let bench = Bench::new().await;
    for thief in 0..5 {
        let hide = |event_batch| EventBatch { events: vec![], ..event_batch };
        let network = Deceiving(Dialer(bench.switch.clone()), thief, (|it| it, hide));
        let client = Client::new(genesis(), network, 0);
        let mut feed = client.feed(Topics { claims: true, ..Topics::default() });
        feed.next().await;
        sleep(SECOND).await;
        bench.sell(thief).await;
        let hears = async {
            while matches!(feed.next().await, News::Events { events, .. } if events.is_empty()) {}
        };
        assert!(timeout(30 * SECOND, hears).await.is_ok(), "one replica hid a claim");
    }
}

/// Whatever a party asks of a second replica would otherwise wait for ever.
#[tokio::test(start_paused = true)]
async fn a_party_reaches_a_second_replica_though_one_names_a_later_term() {
    let bench = Bench::new().await;
    let answer = AnswerRef::No(bench.sell(0).await);
    for (thief, watches_all) in (0..5).flat_map(|thief| [(thief, true), (thief, false)]) {
        let boast = |heartbeat: Heartbeat| Heartbeat { term: heartbeat.term + 1, ..heartbeat };
        let network = Deceiving(Dialer(bench.switch.clone()), thief, (boast, |it| it));
        let client = Client::new(genesis(), network, 0);
        if watches_all {
            client.watch_all_replicas();
        }
        sleep(SECOND).await;
        let agreed = timeout(30 * SECOND, client.agreed_answer(answer)).await;
        assert!(agreed.is_ok(), "one replica's term shut the others out");
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_installs_no_snapshot_on_one_replicas_word() {
    let bench = Bench::new().await;
    let [.., thief, follower] = bench.roles();
    let Append { vote, committed: position, .. } = follower.append(thief.id, vec![]);
    let end = Some(proto::snapshot_part::End { vote, position });
    let snapshot = Kind::Snapshot(proto::SnapshotPart { end, ..Default::default() });
    follower.answers(Caller::Replica(thief.id), snapshot).await;
    let is_installed = wire(follower.state.position().unwrap()) == position;
    assert!(!is_installed, "one replica's word replaced a follower's state");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_denies_committed_entries_is_refused_and_stops_nobody() {
    let bench = Bench::new().await;
    sleep(SECOND).await;
    let [a, b, c, d, thief] = bench.roles();
    for node in [a, b, c, d] {
        let mut append = node.append(thief.id, vec![]);
        let position = wire(Position { term: bench.term() + 1, index: 1 });
        append.previous = wire(Position::default());
        append.entries[0].position = position;
        append.committed = position;
        assert!(!node.answers(Caller::Replica(thief.id), Kind::Append(append)).await);
        assert!(timeout(MOMENT, node.replica.stopped()).await.is_err());
    }
    bench.assert_unharmed().await;
}

/// The next election would have no term to take.
#[tokio::test(start_paused = true)]
async fn a_member_cannot_use_up_the_terms() {
    let bench = Bench::new().await;
    let [others @ .., thief] = bench.roles();
    let vote = Some(Vote { term: u64::MAX, replica: thief.id, elected: true });
    let append = Kind::Append(Append { vote, ..Append::default() });
    let sending = others.map(|node| node.answers(Caller::Replica(thief.id), append.clone()));
    futures::future::join_all(sending).await;
    bench.unplug(thief.id);
    let sale = timeout(30 * SECOND, bench.sell(1)).await;
    assert!(sale.is_ok(), "one member has used up the terms, and the judge has stopped");
}

#[tokio::test(start_paused = true)]
async fn a_follower_lets_no_leader_void_an_answer_whose_tokens_it_has() {
    let bench = Bench::new().await;
    let answer = bench.sell(0).await;
    sleep(MOMENT).await;
    let [.., thief, follower] = bench.roles();
    let append = follower.append(thief.id, command(&Entry::Void { answer }));
    assert!(!follower.answers(Caller::Replica(thief.id), Kind::Append(append)).await);
    bench.assert_unharmed().await;
}
