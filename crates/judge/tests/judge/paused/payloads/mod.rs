//! Claims' tokens: checked and flushed before a receipt, and kept through lost disks and damage.

use tollgate_judge::host::{Files, Link, LogDisk};
use tollgate_judge::{Disk, Peers};
use tollgate_protocol::{
    BadPayload, Effect, MAX_TOKENS, Payload, Query, Refusal, Reply, Scope, Token,
};

use super::*;

mod losses;
mod readers;
mod restarts;
mod skipped;
mod slow_flushes;

/// About the mean length of a real prompt.
const LONG: usize = 6000;

type Sales = Vec<(AnswerNo, Filing)>;

impl Bench {
    /// A claim whose prompt is like no other's.
    pub(super) fn filing(&self, nonce: u64, prompt_len: usize) -> Filing {
        let token = |place| ((nonce + 1) * place as u64 % 31_013) as Token;
        self.test_market.claim_on(
            self.server.key(),
            nonce,
            &Vec::from_iter((0..prompt_len).map(token)),
        )
    }

    /// Sells short and long answers by turns.
    async fn sell_many(&self, nonces: std::ops::Range<u64>) -> Sales {
        let mut sales = vec![];
        for nonce in nonces {
            let filing = self.filing(nonce, [50, LONG][nonce as usize % 2]);
            let receipt = timeout(20 * SECOND, self.server.claim(&filing)).await;
            sales.push((receipt.expect("the judge serves").unwrap().body.answer, filing));
        }
        sales
    }

    /// Starts replica `id` again, on what a power cut leaves of its disk or on an empty one.
    pub(super) async fn reboot(&mut self, id: usize, keeps_disk: bool) {
        self.reboot_keeping(RETENTION_BYTES, id, keeps_disk).await;
    }

    async fn reboot_keeping(&mut self, log_bytes: u64, id: usize, keeps_disk: bool) {
        self.unplug(id as ReplicaId);
        let node = &mut self.nodes[id];
        node.replica.stop();
        sleep(MOMENT / 10).await;
        let (log, state) = (node.log.after_power_cut(), Arc::new(node.state.copy()));
        state.payloads.crash(id as u64);
        let (log, state) = if keeps_disk { (log, state) } else { <_>::default() };
        let delays = Delays::default();
        let genesis = self.client.genesis().clone();
        *node = boot_keeping(log_bytes, genesis, delays, &self.switch, node.id, log, state).await;
    }

    async fn disk_mark(&self, id: usize) -> Disk {
        let (switch, own) = (self.switch.clone(), id as ReplicaId);
        let record = Mutex::default();
        let peers: Peers = crate::memory::operator(&switch, &genesis(), identity(0), &record).peers;
        peers.report(own).await.unwrap().disk
    }

    /// Waits until no log reaches back to the present.
    pub(super) async fn purge_logs(&self) {
        let last = self.roles()[0].log.state().last;
        until(|| self.nodes.iter().all(|node| node.log.state().purged > last)).await;
    }
}

impl Node {
    async fn read(&self, answer: AnswerNo) -> Result<Option<[Vec<Token>; 2]>, Unavailable> {
        let query = Query::Transcripts(Scope::Only(vec![answer]));
        match self.replica.query(query).await? {
            Reply::Transcripts(mut page) => Ok(page.items.pop().map(|it| [it.prompt, it.output])),
            Reply::Missing(missing) if missing == [answer] => Err(Unavailable("missing".into())),
            other => panic!("{other:?}"),
        }
    }

    async fn assert_reads(&self, sales: &Sales) {
        for (answer, Filing { payload, .. }) in sales {
            let tokens = [payload.prompt.clone(), payload.output.clone()];
            assert!(self.read(*answer).await == Ok(Some(tokens)), "{answer:?} at {}", self.id);
        }
    }

    /// It reads every token back, and asks no peer for any.
    async fn assert_holds(&self, sales: &Sales) {
        self.until_whole().await;
        let fetched = self.reading("payloads_fetched");
        self.assert_reads(sales).await;
        assert_eq!(self.reading("payloads_fetched"), fetched);
    }

    pub(super) async fn until_serving(&self) {
        until(|| matches!(self.replica.status().role, Role::Leader | Role::Follower)).await;
    }

    async fn until_whole(&self) {
        self.until_serving().await;
        until(|| !self.replica.status().is_refilling).await;
    }
}

pub(super) async fn until(holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            sleep(MOMENT / 10).await;
        }
    };
    timeout(300 * SECOND, waiting).await.expect("it never came about");
}

#[tokio::test(start_paused = true)]
async fn tokens_that_do_not_fit_their_header_are_refused_and_the_rest_of_the_batch_is_not() {
    let bench = Bench::new().await;
    let spoiled = |nonce, spoil: fn(&mut Payload)| {
        let mut filing = bench.filing(nonce, 50);
        spoil(Arc::make_mut(&mut filing.payload));
        filing
    };
    let mut too_long = bench.filing(4, 50);
    too_long.claim.output_len = MAX_TOKENS as u32 + 1;
    let cases = [
        (spoiled(0, |it| it.prompt[7] += 1), Some(BadPayload::WrongPrompt.into())),
        (spoiled(1, |it| it.output[7] += 1), Some(Refusal::WrongRoot)),
        (bench.filing(2, 50), None),
        (spoiled(3, |it| it.output[7] = 1 << 20), Some(BadPayload::OutsideVocabulary.into())),
        (too_long, Some(BadPayload::OverLimit.into())),
        (spoiled(5, |it| it.output.truncate(3)), Some(BadPayload::StopRule.into())),
    ];
    let batches = bench.client.stats().batches;
    let outcomes = cases.iter().map(|(filing, _)| bench.server.file(filing.clone()));
    for (outcome, (_, refusal)) in futures::future::join_all(outcomes).await.iter().zip(&cases) {
        assert_eq!(outcome.as_ref().err(), refusal.as_ref());
    }
    assert_eq!(bench.client.stats().batches, batches + 1);
    bench.nodes[0].assert_holds(&vec![(AnswerNo(0), cases[2].0.clone())]).await;

    let bare = bench.server.transact(bench.filing(6, 50).claim.into()).await;
    assert!(bare.unwrap_err().to_string().contains("one payload for each claim"));
}

#[tokio::test(start_paused = true)]
async fn the_longest_prompt_is_checked_in_steps_that_are_within_the_limit() {
    let bench = Bench::new().await;
    bench.server.declare(tollgate_protocol::Speed::new(1 << 20)).await.unwrap();
    let filing = bench.filing(0, MAX_TOKENS - crate::test_market::OUTPUT.len());
    let sales = vec![(bench.server.claim(&filing).await.unwrap().body.answer, filing)];
    for node in &bench.nodes {
        node.assert_holds(&sales).await;
        assert!(node.reading("metered_check_us") < 1000);
    }
}

#[tokio::test(start_paused = true)]
async fn no_replica_appends_a_claim_before_it_has_flushed_the_payload() {
    let bench = Bench::new().await;
    let [leader, taker, others @ ..] = bench.roles();
    for (nonce, stalled) in (0..).zip([&others[..], &others, &[leader], &[leader]]) {
        let claim = header_of(bench.filing(nonce, [50, LONG][nonce as usize % 2]));
        let log_bytes = |node: &&Node| node.log.size_bytes();
        let before = Vec::from_iter(stalled.iter().map(log_bytes));
        stalled.iter().for_each(|node| node.cpu.stall(Pool::Flush));
        let mut acks = taker.submit(bench.server.identity(), vec![claim.clone()], 1);
        assert!(timeout(MOMENT, acks.next()).await.is_err());
        for (now, before) in stalled.iter().map(log_bytes).zip(before) {
            assert!(now < before + encode(&claim).len() as u64);
        }
        stalled.iter().for_each(|node| node.cpu.resume());
        let Response::Outcomes(outcomes) = acks.next().await.unwrap().response else { panic!() };
        assert!(matches!(outcomes[..], [Ok(Effect::Claimed(_))]));
        sleep(MOMENT).await;
    }
}

#[tokio::test(start_paused = true)]
async fn moves_pass_the_claims_whose_payloads_the_leader_is_still_checking() {
    let bench = Bench::new().await;
    let [leader, taker, ..] = bench.roles();
    leader.cpu.stall(Pool::Payloads);
    let claim = header_of(bench.filing(0, LONG));
    let mut claims = taker.submit(bench.server.identity(), vec![claim], 50);
    assert!(timeout(MOMENT, claims.next()).await.is_err());
    let moved =
        timeout(MOMENT / 10, taker.submit(bench.server.identity(), picks(), 1).next()).await;
    assert!(moved.unwrap().unwrap().entry.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_pushes_do_not_reach_fetches_the_payloads() {
    let bench = Bench::new().await;
    let [leader, taker, others @ ..] = bench.roles();
    let (from, spared) = (taker.id, leader.id);
    bench.lose(move |it| it.link == Link::Payloads && it.from == from && it.to != spared);
    let filing = bench.filing(0, LONG);
    let mut acks = taker.submit(bench.server.identity(), vec![header_of(filing.clone())], 1);
    assert!(timeout(MOMENT, acks.next()).await.unwrap().unwrap().entry.is_some());
    for node in others {
        node.assert_holds(&vec![(AnswerNo(0), filing.clone())]).await;
        assert_eq!(node.reading("payloads_fetched"), 1);
    }
    assert_eq!(leader.reading("payloads_fetched"), 0);
}

#[tokio::test(start_paused = true)]
async fn tokens_that_only_three_acknowledged_survive_a_power_cut_that_destroys_two_of_those() {
    for survivor in 0..2 {
        let mut bench = Bench::new().await;
        let ids = bench.roles().map(|node| node.id as usize);
        ids[3..].iter().for_each(|&id| bench.unplug(id as ReplicaId));
        let sales = bench.sell_many(0..4).await;
        bench.nodes.iter().for_each(|node| node.replica.stop());
        for (place, id) in ids.into_iter().enumerate() {
            bench.reboot(id, place == survivor || place >= 3).await;
        }
        bench.sell_many(4..5).await;
        sleep(SECOND).await;
        for node in &bench.nodes {
            node.assert_holds(&sales).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn tokens_outlive_every_disk_that_first_held_them_if_two_are_replaced_at_a_time() {
    let mut bench = Bench::new().await;
    let mut sales = bench.sell_many(0..6).await;
    for (round, pair) in (1..).zip([[0, 1], [2, 3], [4, 0]]) {
        bench.purge_logs().await;
        for id in pair {
            bench.reboot(id, false).await;
        }
        sales.extend(bench.sell_many(10 * round..10 * round + 2).await);
        for id in pair {
            bench.nodes[id].until_whole().await;
            assert!(bench.nodes[id].reading("snapshots_installed") > 0);
        }
    }
    bench.nodes.iter().for_each(|node| node.replica.stop());
    for id in 0..5 {
        bench.reboot(id, true).await;
    }
    for node in &bench.nodes {
        node.assert_holds(&sales).await;
        assert_eq!(node.reading("payloads_refilled"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_refilling_replica_helps_to_commit_but_is_not_whole_until_it_has_every_payload() {
    let mut bench = Bench::new().await;
    let mut sales = bench.sell_many(0..6).await;
    bench.purge_logs().await;
    let [.., down, also_down, new] = bench.roles().map(|node| node.id as usize);
    bench.reboot(new, false).await;
    let node = &bench.nodes[new];
    node.cpu.stall(Pool::Segments);
    node.until_serving().await;
    [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    sales.extend(bench.sell_many(6..8).await);
    assert!(node.replica.status().is_refilling);
    assert_eq!(bench.disk_mark(new).await, Disk::Blank);

    // Nor is it whole until the mark that says so would survive a power cut.
    node.log.stall();
    node.cpu.resume();
    sleep(MOMENT).await;
    assert!(node.reading("payloads_refilled") > 0 && node.replica.status().is_refilling);

    node.log.resume();
    node.assert_holds(&sales).await;
    assert_eq!(bench.disk_mark(new).await, Disk::Whole);
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_is_never_served_and_is_repaired_whether_or_not_anybody_reads_it() {
    let bench = Bench::new().await;
    let sales = bench.sell_many(0..6).await;
    sleep(MOMENT).await;
    let [read, unread, ..] = bench.roles();
    for node in [read, unread] {
        assert!((0..3).all(|seed| node.state.payloads.flip_bit(seed).is_some()));
    }
    read.assert_reads(&sales).await;
    assert!(read.reading("payloads_fetched") > 0);
    until(|| unread.reading("payloads_refilled") > 0).await;
    for node in [read, unread] {
        node.assert_holds(&sales).await;
    }
}

/// Windows close and tokens expire within a minute, and the log is never purged.
async fn forgetful_bench() -> Bench {
    let settings =
        GameParams { challenge_window_ms: 40_000, retention_ms: 1000, ..GameParams::default() };
    Bench::keeping(u64::MAX >> 8, Genesis { settings, ..genesis() }).await
}

#[tokio::test(start_paused = true)]
async fn expired_tokens_leave_the_disks_and_laggards_catch_up_without_them_from_the_last_holder() {
    let bench = forgetful_bench().await;
    let [leader, second, third, laggards @ ..] = bench.roles();
    laggards.iter().for_each(|node| bench.unplug(node.id));
    let sales = bench.sell_many(0..20).await;
    let stored =
        |node: &Node| node.state.payloads.list().unwrap().iter().map(|(_, len)| len).sum::<u64>();
    assert!(stored(leader) > 100_000);
    until(|| stored(leader) < 1000).await;

    // The holder that is left must first be elected, and can commit nothing until the laggards catch up.
    until(|| stored(third) < 1000).await;
    [leader, second].iter().for_each(|node| bench.unplug(node.id));
    laggards.iter().for_each(|node| bench.replug(node.id as usize));
    let later = bench.sell_many(20..22).await;
    for node in laggards {
        node.assert_holds(&later).await;
        assert_eq!(node.read(sales[1].0).await, Ok(None));
        assert_eq!(node.reading("snapshots_installed"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_buyers_repeated_prefix_is_pushed_once_whichever_replica_takes_its_next_claim() {
    let bench = Bench::new().await;
    bench.server.declare(tollgate_protocol::Speed::new(1 << 20)).await.unwrap();
    let (server, text) = (bench.server.key(), bench.filing(0, 60_000).payload);
    let turn = |nonce| {
        bench.test_market.claim_on(server, nonce, &text.prompt[..50_000 + 1000 * nonce as usize])
    };
    let by_another = bench.test_market.claim_of(
        &identity(7),
        server,
        9,
        &text.context.task,
        &text.prompt,
        &text.output,
    );
    bench.test_market.fund(identity(7).key()).await;
    let filings = [turn(0), turn(1), turn(2), turn(3), by_another];
    let sales = Vec::from_iter((0..).map(AnswerNo).zip(filings));
    for (node, (_, filing)) in bench.nodes.iter().zip(&sales) {
        node.submit(bench.server.identity(), vec![header_of(filing.clone())], 1).count().await;
        sleep(MOMENT).await;
    }
    let pushed_kb = Vec::from_iter(bench.nodes.iter().map(|it| it.reading("pushed_bytes") / 1000));
    assert!(pushed_kb[1..4].iter().all(|&kb| kb < 3) && pushed_kb[4] > 100, "{pushed_kb:?}");
    for node in &bench.nodes {
        node.assert_holds(&sales).await;
        assert_eq!(node.reading("payloads_fetched"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_only_copy_of_an_uncommitted_payload_is_damaged_gives_way() {
    let bench = Bench::new().await;
    let ([leader, ..], term) = (bench.roles(), bench.term());
    let cut_until = tokio::time::Instant::now() + MOMENT;
    // The push is lost for good, and the followers' fetches arrive after the damage.
    let from = leader.id;
    bench.lose(move |it| {
        let is_push = it.from == from && it.called_at + MOMENT <= cut_until;
        it.link == Link::Payloads && (is_push || tokio::time::Instant::now() < cut_until)
    });
    let claim = header_of(bench.filing(0, LONG));
    let mut acks = leader.submit(bench.server.identity(), vec![claim], 1);
    assert!(timeout(MOMENT / 2, acks.next()).await.is_err());
    assert!((0..8).all(|seed| leader.state.payloads.flip_bit(seed).is_some()));

    let sales = bench.sell_many(1..3).await;
    assert!(bench.term() > term && sales[0].0 == AnswerNo(0));
    sleep(SECOND).await;
    leader.assert_holds(&sales).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_flush_of_payloads_hangs_hands_over() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    leader.cpu.stall(Pool::Flush);
    let sales = timeout(4 * SECOND, bench.sell_many(0..4)).await.expect("another replica leads");
    leader.cpu.resume();
    sleep(5 * SECOND).await;
    leader.assert_holds(&sales).await;
}

#[tokio::test(start_paused = true)]
async fn five_replicas_that_all_flush_payloads_slowly_settle_on_a_leader() {
    let bench = Bench::new().await;
    let flush_slowly = async {
        loop {
            bench.nodes.iter().for_each(|node| node.cpu.stall(Pool::Flush));
            sleep(3 * SECOND).await;
            bench.nodes.iter().for_each(|node| node.cpu.resume());
        }
    };
    let sell = async {
        bench.sell_many(0..20).await;
        let term = bench.term();
        bench.sell_many(20..40).await;
        assert_eq!(bench.term(), term);
    };
    tokio::select! {
        biased;
        () = flush_slowly => {}
        () = sell => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_is_cut_off_during_a_fetch_is_not_taken_to_lack_the_payload() {
    let bench = Bench::new().await;
    let sales = bench.sell_many(1..2).await;
    sleep(MOMENT).await;
    let [damaged @ .., holder] = bench.roles();
    holder.cpu.stall(Pool::Segments);
    for node in damaged {
        assert!((0..8).all(|seed| node.state.payloads.flip_bit(seed).is_some()));
    }
    // After this the holder is asked last, when the others have said that they lack it.
    assert!(damaged[0].read(AnswerNo(0)).await.is_err());
    let cut = sleep(MOMENT).map(|()| bench.unplug(holder.id));
    assert!(tokio::join!(damaged[0].read(AnswerNo(0)), cut).0.is_err());

    holder.cpu.resume();
    bench.replug(holder.id as usize);
    damaged[0].assert_holds(&sales).await;
}

#[tokio::test(start_paused = true)]
async fn a_last_holder_whose_reads_fail_for_a_while_is_not_taken_to_lack_the_tokens() {
    let mut bench = Bench::new().await;
    let sales = bench.sell_many(1..2).await;
    bench.purge_logs().await;
    let [holder, emptied, damaged @ ..] = bench.roles().map(|node| node.id as usize);
    bench.nodes[holder].state.payloads.fail_reads(Some(""));
    for files in damaged.map(|id| &bench.nodes[id].state.payloads) {
        let segments = files.list().unwrap().into_iter().filter(|it| it.0.ends_with(".fresh"));
        segments.for_each(|(name, len)| files.write(&name, 0, &vec![0; len as usize]).unwrap());
    }
    bench.reboot(emptied, false).await;
    sleep(30 * SECOND).await;
    assert_eq!(bench.disk_mark(emptied).await, Disk::Blank);
    for node in &bench.nodes {
        assert!(node.read(sales[0].0).await.is_err(), "replica {} denies the answer", node.id);
        assert!(node.replica.status().is_refilling);
    }

    bench.nodes[holder].state.payloads.fail_reads(None);
    for node in &bench.nodes {
        node.assert_holds(&sales).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_catches_up_though_the_leaders_reads_of_tokens_hang() {
    let bench = Bench::keeping(64 << 20, genesis()).await;
    let [leader, .., laggard] = bench.roles();
    bench.unplug(laggard.id);
    let sales = bench.sell_many(1..2).await;
    // No push is waiting for it any more.
    sleep(20 * SECOND).await;
    leader.cpu.stall(Pool::Segments);
    bench.replug(laggard.id as usize);
    let last = leader.log.state().last;
    until(|| laggard.log.state().last >= last).await;
    laggard.assert_holds(&sales).await;
}

/// Nobody can check such an answer, so it must not become final.
#[tokio::test(start_paused = true)]
async fn a_salvage_from_a_disk_that_was_refilling_leaves_no_answer_pending_without_its_tokens() {
    let mut bench = Bench::new().await;
    let (answer, _) = bench.sell_many(0..1).await.remove(0);
    bench.purge_logs().await;
    let [lost @ .., survivor] = bench.roles().map(|node| node.id as usize);
    bench.reboot(survivor, false).await;
    bench.nodes[survivor].cpu.stall(Pool::Segments);
    bench.nodes[survivor].until_serving().await;
    lost.iter().for_each(|&id| bench.nodes[id].replica.stop());
    for id in lost {
        bench.reboot(id, false).await;
    }
    sleep(10 * SECOND).await;
    let record = Mutex::default();
    let operator = crate::memory::operator(&bench.switch, &genesis(), identity(0), &record);
    operator.salvage(tollgate_judge::HistoryId(2), true).await.unwrap();
    let node = &bench.nodes[survivor];
    node.cpu.resume();
    sleep(10 * SECOND).await;

    let Ok(Reply::Overview(overview)) = node.replica.query(Query::Overview).await else { panic!() };
    let has_tokens = node.read(answer).await.unwrap().is_some();
    assert!(
        has_tokens || overview.counts.claimed == overview.counts.overturned,
        "an answer is pending without its tokens"
    );
}

/// Known issue P15. It fetches the tokens that a read needs, so its answers are right.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it answers before it has every token")]
async fn a_replica_answers_nobody_until_it_has_refilled() {
    let mut bench = Bench::new().await;
    bench.sell_many(0..1).await;
    bench.purge_logs().await;
    let newcomer = bench.roles()[4].id as usize;
    bench.reboot(newcomer, false).await;
    let node = &bench.nodes[newcomer];
    node.cpu.stall(Pool::Segments);
    sleep(30 * SECOND).await;
    assert!(node.replica.status().is_refilling);
    let reply = node.replica.query(Query::Overview).await;
    assert!(reply.is_err(), "it answers before it has every token");
}
