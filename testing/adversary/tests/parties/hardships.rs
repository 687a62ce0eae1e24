//! Honest parties whose work is chosen by an opponent, or whose stake is tied up.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use futures::StreamExt;
use tokio::sync::mpsc;
use tollgate_client::Party;
use tollgate_player::{GameTracker, Honest, Line, Role, manifest};
use tollgate_player_runtime::{Defender, PartyNo, PlayerRuntime, Setup};
use tollgate_protocol::{
    AnswerId, AnswerNo, AssertionNo, Bisection, By, Credits, Economics, Effect, Event, Fund,
    GameParams, LogTime, Order, PartyKey, PassLock, PendingMove, PlacedOrder, Refusal, Salt,
    Sampling, Scope, SequenceNo, Side, Speed, Status, Tariff, Task, Token, Transaction, Transcript,
    Turn,
};
use tollgate_server::{FileOutbox, Full, Job, Limits, Provider, Runner, Server};
use tollgate_vm::{MAX_STEERING, tokens_root};
use tollgate_wire::market::Seller;
use tollgate_wire::random;

use crate::resent::TransactOnce;
use crate::test_market::{TINY, TestMarket, setup};
use crate::{BRISK, ByHand, PLOT};

fn task(prompt_len: u32, input: &[Token], max_tokens: u32) -> Task {
    Task {
        prompt_len,
        steering_len: input.len() as u32 - prompt_len,
        prompt_root: tokens_root(input),
        sampling: Sampling::GREEDY,
        stop: vec![],
        max_tokens,
        salt: Salt::NONE,
    }
}

const LIES: u64 = 10_000;
const ROUND_TRIP_MS: u64 = 80;
const PARTY: PartyNo = PartyNo(0);

/// A watcher's game tracker that has found many lies, and a judge that refuses those which it
/// cannot afford.
struct Pauper {
    tracker: GameTracker,
    now: LogTime,
    /// The first lie needs 20,000 credits, and each later one a credit less.
    free_stake: u64,
    /// The windows of this lie and all later ones have closed.
    first_late: u64,
    in_flight: Vec<Transaction>,
}

impl Pauper {
    fn new() -> Self {
        let strategy = Arc::new(Honest::single_threaded(TINY.clone()));
        let role = Role::Watchers { lot: None };
        let mut tracker =
            GameTracker::new(role, &[PartyKey([1; 32])], GameParams::default(), strategy);
        (0..LIES).for_each(|answer| tracker.challenge(&Self::lie(answer), &[PARTY]));
        let (free_stake, first_late) = (0, u64::MAX);
        let mut pauper =
            Self { tracker, now: LogTime(0), free_stake, first_late, in_flight: vec![] };
        pauper.sent_in(4000);
        pauper
    }

    fn lie(answer: u64) -> Transcript {
        Transcript {
            answer: AnswerNo(answer),
            id: AnswerId([0; 32]),
            user: PartyKey([0; 32]),
            server: PartyKey([2; 32]),
            model: TINY.root(),
            task: task(1, &[1], 1),
            prompt: vec![1],
            output: vec![7],
            root: [9; 32].into(),
            window_closes_at: LogTime(3_600_000),
            pass_lock: PassLock::NONE,
        }
    }

    /// The answers of the challenges that it sends in so much time.
    fn sent_in(&mut self, ms: u64) -> Vec<u64> {
        let answers = |transaction: &Transaction| match transaction {
            Transaction::ChallengeMany { answers, .. } => {
                Vec::from_iter(answers.iter().map(|it| it.0))
            }
            _ => unreachable!("no game gets so far"),
        };
        let mut sent = Vec::new();
        for _ in 0..ms / ROUND_TRIP_MS {
            self.now = self.now.after(ROUND_TRIP_MS);
            self.tracker.handle_time(self.now);
            for transaction in self.in_flight.drain(..) {
                let outcome = |answer| match 2 * LIES - answer {
                    _ if answer >= self.first_late => Err(Refusal::Late),
                    needed if needed <= self.free_stake => {
                        Ok(Effect::Backed { assertion: AssertionNo(1), ahead: 0 })
                    }
                    needed => Err(Refusal::Unfunded {
                        fund: Fund::Stake,
                        needed: Credits(needed),
                        available: Credits(self.free_stake),
                    }),
                };
                let outcomes = answers(&transaction).into_iter().map(outcome).collect();
                self.tracker.handle_outcome(PARTY, transaction, Ok(Effect::Each(outcomes)));
            }
            while self.tracker.poll_request().is_some() {}
            while let Some((_, transactions)) = self.tracker.poll_transactions() {
                sent.extend(transactions.iter().flat_map(answers));
                self.in_flight.extend(transactions);
            }
        }
        sent
    }

    fn fail_audit(&mut self, answer: u64) {
        self.fail_audit_after(answer, |_| {});
    }

    /// The game tracker is given some `news` between the draw and the end of the replay.
    fn fail_audit_after(&mut self, answer: u64, news: impl FnOnce(&mut GameTracker)) {
        let bisection = Bisection::new(TINY.graph(), GameParams::default().arity);
        let (interval, answer) = (bisection.whole(Self::lie(answer).lengths()), AnswerNo(answer));
        let audit = PendingMove {
            answer,
            interval,
            side: Side::Challenger,
            assertion: AssertionNo(0),
            turn: Turn::Audit,
            deadline: None,
            sequence: Some(SequenceNo(1)),
            following: None,
            standby_for: None,
            allowance_ms: None,
        };
        self.tracker.handle_pending_moves(PARTY, &Scope::Only(vec![]), vec![audit]);
        news(&mut self.tracker);
        self.tracker.handle_move(Line::default(), Transaction::Challenge { answer, refunds: true });
    }
}

#[test]
fn an_auditors_challenge_is_sent_though_older_lies_cannot_be_afforded() {
    // The watcher has found the second by itself, and been refused.
    for answer in [LIES, LIES - 100] {
        let mut pauper = Pauper::new();
        (LIES + 1..LIES + 5000).for_each(|it| pauper.tracker.challenge(&Pauper::lie(it), &[PARTY]));
        pauper.fail_audit(answer);
        assert!(pauper.sent_in(ROUND_TRIP_MS).contains(&answer));
    }
}

fn take_audits_away(tracker: &mut GameTracker) {
    tracker.handle_gap(LogTime(0));
    tracker.handle_pending_moves(PARTY, &Scope::From(AnswerNo(LIES)), vec![]);
}

/// The checks have left the answer to its audit, and count it as done.
#[test]
fn a_lie_that_an_audit_finds_just_as_it_is_taken_away_is_still_challenged() {
    let mut pauper = Pauper::new();
    pauper.fail_audit_after(LIES, take_audits_away);
    assert!(pauper.sent_in(ROUND_TRIP_MS).contains(&LIES));
}

/// That challenge is no longer a move that it owes.
#[test]
fn a_lie_whose_audit_was_taken_away_is_held_back_by_a_watcher_that_is_too_slow_or_wrong() {
    for is_wrong in [false, true] {
        let mut pauper = Pauper::new();
        pauper.tracker.keep_parked(true);
        if is_wrong {
            pauper.tracker.stop_challenging();
        }
        pauper.fail_audit_after(LIES, take_audits_away);
        assert!(!pauper.sent_in(2000).contains(&LIES));
        pauper.tracker.keep_parked(false);
        assert_eq!(pauper.sent_in(2000).contains(&LIES), !is_wrong);
    }
}

#[test]
fn lies_that_cannot_be_afforded_are_tried_again_in_turn_and_keep_no_new_one_waiting() {
    let mut pauper = Pauper::new();
    pauper.tracker.challenge(&Pauper::lie(LIES), &[PARTY]);
    assert!(pauper.sent_in(ROUND_TRIP_MS).contains(&LIES));
    let mut sent = pauper.sent_in(30_000);
    assert!(sent.len() < 15_000, "{} refused challenges in 30 s", sent.len());
    sent.sort();
    sent.dedup();
    assert_eq!(sent.len() as u64, LIES + 1);
}

#[test]
fn stake_that_comes_free_is_used_within_a_moment_on_all_that_it_covers() {
    let mut pauper = Pauper::new();
    assert!((0..10).any(|_| pauper.sent_in(ROUND_TRIP_MS).is_empty()), "it never pauses");
    pauper.free_stake = LIES + 1000;
    let sent = pauper.sent_in(2000);
    assert!((LIES - 1000..LIES).all(|answer| sent.contains(&answer)));
}

#[test]
fn stake_that_comes_free_is_not_used_while_the_watcher_is_too_slow() {
    let mut pauper = Pauper::new();
    pauper.tracker.keep_parked(true);
    pauper.sent_in(2000);
    pauper.free_stake = 2 * LIES;
    assert_eq!(pauper.sent_in(2000), [0; 0]);
    pauper.tracker.keep_parked(false);
    assert!(pauper.sent_in(2000).contains(&(LIES - 1)));
}

#[test]
fn a_watcher_that_has_stopped_challenging_does_not_begin_again_when_it_recovers_its_speed() {
    let mut pauper = Pauper::new();
    pauper.tracker.stop_challenging();
    pauper.sent_in(2000);
    pauper.free_stake = 2 * LIES;
    pauper.tracker.keep_parked(false);
    pauper.tracker.challenge(&Pauper::lie(LIES), &[PARTY]);
    assert_eq!(pauper.sent_in(2000), [0; 0]);
}

#[test]
fn cheap_lies_that_are_settled_or_past_their_windows_keep_no_dear_one_parked() {
    for are_settled in [true, false] {
        let mut pauper = Pauper::new();
        assert!((0..10).any(|_| pauper.sent_in(ROUND_TRIP_MS).is_empty()), "it never pauses");
        (pauper.free_stake, pauper.first_late) = (2 * LIES, 1);
        for answer in (1..LIES).filter(|_| are_settled) {
            let Transcript { answer, id, server, .. } = Pauper::lie(answer);
            let status = Status::Overturned(By::Step);
            pauper.tracker.handle_event(&Event::Settled { answer, id, server, status });
        }
        assert!(pauper.sent_in(2000).contains(&0), "the dear lie is still parked");
    }
}

/// Takes every job and finishes none, as if the judge were slow with their receipts.
struct Hoarder(mpsc::UnboundedSender<Job>);

impl Runner for Hoarder {
    fn start(&self, job: Job) -> bool {
        self.0.send(job).is_ok()
    }
}

/// The test market's server, which hands its runs to `jobs`.
async fn open_server(
    test_market: &TestMarket,
    player_runtime: PlayerRuntime<Defender>,
    jobs: mpsc::UnboundedSender<Job>,
    outbox: &Path,
) -> (Server, Tariff) {
    let (config, provider) = server_parts(test_market, player_runtime, jobs, outbox);
    let tariff = provider.tariff;
    (Server::open(config, vec![provider]).await.unwrap(), tariff)
}

pub fn server_parts(
    test_market: &TestMarket,
    player_runtime: PlayerRuntime<Defender>,
    jobs: mpsc::UnboundedSender<Job>,
    outbox: &Path,
) -> (tollgate_server::Config, Provider) {
    let manifest = manifest(&TINY, "tiny");
    let tariff = tollgate_rules::default_tariff(Economics::default(), &manifest);
    let config = tollgate_server::Config {
        client: test_market.client.clone(),
        endpoint: "http://127.0.0.1:1".to_owned(),
        runner: Arc::new(Hoarder(jobs)),
        player_runtime,
        outbox: Arc::new(FileOutbox::open(outbox.into()).unwrap()),
        limits: Limits::for_model(&manifest),
        on_filing: Box::new(|_| {}),
        manifest,
    };
    let identity = test_market.server.identity().clone();
    (
        config,
        Provider {
            identity,
            name: "me".to_owned(),
            tariff,
            stake: Credits::ZERO,
            cache_discount: 0,
        },
    )
}

/// For one token after the first of `input`, with the rest as its steering.
fn order(test_market: &TestMarket, user: &Party, tariff: Tariff, input: &[Token]) -> PlacedOrder {
    let order = Order {
        nonce: random(),
        server: test_market.server.key(),
        model: TINY.root(),
        task: task(1, input, 1),
        tariff,
        expires_at: LogTime(u64::MAX),
        epoch: 0,
        audit: false,
        shortened_by: 0,
        stop_seal: None,
        replay_price: None,
    };
    user.identity().place(test_market.client.cluster(), order)
}

#[tokio::test(flavor = "multi_thread")]
async fn orders_with_long_steering_keep_to_the_memory_for_sales() {
    const BUDGET_BYTES: usize = 4 << 20;
    let (test_market, outbox) =
        (TestMarket::new(GameParams::default(), vec![]).await, tempfile::tempdir());
    let (sender, mut jobs) = mpsc::unbounded_channel();
    let player_runtime = test_market.defend(Setup { hand_bytes: BUDGET_BYTES, ..setup() });
    let (server, tariff) =
        open_server(&test_market, player_runtime, sender, outbox.as_ref().unwrap().path()).await;

    let (user, mut taken) = (test_market.enlist(1).await.remove(0), vec![]);
    let input = [vec![1], vec![0; MAX_STEERING]].concat();
    for _ in 0..1000 {
        let order = order(&test_market, &user, tariff, &input);
        let mut deliveries = server.sell(order, input.clone());
        tokio::select! {
            job = jobs.recv() => taken.extend(job),
            _declined = deliveries.next() => break,
        }
    }
    let bytes = taken.len() * size_of_val(&input[..]);
    assert!(bytes <= BUDGET_BYTES, "{} orders are under way, of {} MiB", taken.len(), bytes >> 20);
}

/// Its workers get no processor, until the test gives them one.
#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_that_has_become_too_slow_starts_no_new_game() {
    let test_market = TestMarket::new(BRISK, vec![PLOT; 2]).await;
    let (_server, lies) = (test_market.defend(setup()), test_market.sell(0..2).await);
    let (sender, mut jobs) = mpsc::unbounded_channel();
    let starved = Setup { workers: Arc::new(ByHand(1, sender)), ..setup() };
    let watcher =
        PlayerRuntime::prosecute(&test_market.client, test_market.enlist(1).await, starved);
    // Its first trial finds it still below the floor.
    let trials = Arc::new(AtomicUsize::new(0));
    let count = trials.clone();
    tokio::spawn(
        watcher.mind_speed(move || (count.fetch_add(1, SeqCst) > 0).then_some(Speed::FLOOR)),
    );
    let counts = async || test_market.client.overview().await.counts;
    watcher.challenge(lies[0].clone(), vec![PARTY]);
    test_market.until("it had begun", async || counts().await.games == 1).await;
    test_market.until("it had timed out", async || counts().await.open_games == 0).await;
    assert!(watcher.is_too_slow());
    watcher.challenge(lies[1].clone(), vec![PARTY]);
    let later = test_market.client.now().after(BRISK.response_window_ms);
    test_market
        .until("a challenge would have come", async || test_market.client.now() > later)
        .await;
    assert_eq!(counts().await.games, 1, "it has staked again");

    tokio::spawn(async move {
        while let Some(job) = jobs.recv().await {
            tokio::task::spawn_blocking(job);
        }
    });
    // It also starts a second game on the first lie, so the count of games does not tell.
    let has_challenged = async || test_market.view(&lies[1]).await.games.items.len() == 1;
    test_market.until("it had challenged", has_challenged).await;
    assert!(trials.load(SeqCst) >= 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_has_become_too_slow_sells_nothing_and_says_so_until_it_has_recovered() {
    let (test_market, outbox) =
        (TestMarket::new(BRISK, vec![]).await, tempfile::tempdir().unwrap());
    let (workers, mut moves) = mpsc::unbounded_channel();
    let player_runtime =
        test_market.defend(Setup { workers: Arc::new(ByHand(1, workers)), ..setup() });
    let is_fast = Arc::new(AtomicBool::new(false));
    let has_speed = is_fast.clone();
    tokio::spawn(
        player_runtime.clone().mind_speed(move || has_speed.load(SeqCst).then_some(Speed::FLOOR)),
    );
    let (sender, mut runs) = mpsc::unbounded_channel();
    let (server, tariff) =
        open_server(&test_market, player_runtime.clone(), sender, outbox.path()).await;
    let (stranger, sold) = (test_market.enlist(1).await.remove(0), test_market.sell(0..1).await);
    stranger.transact_once(Transaction::challenge(sold[0].answer)).await.unwrap();
    test_market.until("it was found out", async || server.why_full() == Some(Full::Lagging)).await;

    tokio::spawn(async move {
        while let Some(job) = moves.recv().await {
            tokio::task::spawn_blocking(job);
        }
    });
    player_runtime.idle().await;
    let mut is_taken = async || {
        let mut deliveries = server.sell(order(&test_market, &stranger, tariff, &[1]), vec![1]);
        tokio::select! {
            _run = runs.recv() => true,
            _declined = deliveries.next() => false,
        }
    };
    assert!(!is_taken().await);
    is_fast.store(true, SeqCst);
    test_market.until("it had recovered", async || server.why_full().is_none()).await;
    assert!(is_taken().await);
}
