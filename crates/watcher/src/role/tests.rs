//! What a start and the player runtime's notices do to the bookmark.

use std::collections::BTreeSet;
use std::future::pending;
use std::num::NonZeroUsize;
use std::sync::OnceLock;
use std::time::Duration;

use futures::FutureExt;
use tempfile::TempDir;
use tokio::runtime::{Builder, Handle};
use tokio::time::Instant;
use tollgate_client::Landmark;
use tollgate_judge::LocalJudge;
use tollgate_model::{Engine, Model};
use tollgate_player_runtime::{Notice, Setup, Workers};
use tollgate_protocol::{
    By, Economics, Filing, Fund, GameParams, Identity, LogTime, Obligation, Order, Refusal,
    ReportView, Root, Salt, Sampling, Tariff, Task, Transaction,
};
use tollgate_vm::tokens_root;
use tollgate_wire::{Addresses, Cursor, Directory, found, new_identity, write_key};

use super::far_judge::{FarJudge, LAST_INDEX, landmark};
use super::notices::release_if_closed;
use super::*;

const LIE: AnswerNo = AnswerNo(0);

/// A judge that holds one lie, and a watcher that has accused it and has then been refused as late.
struct Refused {
    client: Client,
    bookmark: Arc<Bookmark>,
    _judge: LocalJudge,
    _data: TempDir,
}

async fn refused_as_late(challenge_window_ms: u64, is_closed: bool) -> Refused {
    let data = tempfile::tempdir().unwrap();
    let settings = GameParams { challenge_window_ms, ..GameParams::default() };
    let judge = LocalJudge::start(data.path(), settings, Economics::default()).unwrap();
    judge.ready().await;
    let (client, model) = (Client::connect(judge.cluster()), Model::tiny());
    let operator = client.party(judge.operator().clone());
    operator.make_public().await.unwrap();
    operator.register(tollgate_player::manifest(&model, "tiny")).await.unwrap();
    let [user, server, watcher] = [(); 3].map(|()| client.party(new_identity()));
    for party in [&user, &server] {
        operator.issue(party.key(), Credits(1 << 40)).await.unwrap();
    }
    server.stake(Credits(1 << 40)).await.unwrap();
    let order = Order {
        nonce: [0; 16],
        server: server.key(),
        model: model.root(),
        task: Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: tokens_root(&[1]),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 1,
            salt: Salt::NONE,
        },
        tariff: Tariff { prompt_token: Credits(1), output_token: Credits(2) },
        expires_at: client.now().after(600_000),
        epoch: 0,
        audit: false,
        shortened_by: 0,
        stop_seal: None,
        replay_price: None,
    };
    let order = user.identity().place(client.cluster(), order).order;
    let manifest = tollgate_player::manifest(&model, "tiny");
    let claim = Filing::new(client.cluster(), &order, &manifest, &[1], &[7], Root::from([9; 32]));
    let receipt = server.claim(&claim).await.unwrap().body;
    if is_closed {
        until(async || client.overview().await.now >= receipt.window_closes_at).await;
    }

    let (cluster, key) = (client.cluster(), watcher.key());
    let watch = Watch { cluster, epoch: 0, model: model.root(), key, share: 1.0 };
    let bookmark = Arc::new(Bookmark::open(None, watch));
    let seat = Arc::new(Seat::new(watcher, model.root(), false));
    let notify = listener(bookmark.clone(), LIE, seat, Arc::default(), &Probes::default());
    bookmark.hold(LIE);
    notify(Notice::Refused(LIE, key, Refusal::Late));
    Refused { client, bookmark, _judge: judge, _data: data }
}

async fn until(holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_move_leaves_the_lie_for_the_next_life_while_its_window_is_open() {
    let refused = refused_as_late(3_600_000, false).await;
    // The listener's own read cannot be waited for.
    release_if_closed(refused.client.clone(), refused.bookmark.clone(), LIE).await;
    assert!(refused.bookmark.holds(LIE));
    assert_eq!(refused.bookmark.checked().words(), Default::default());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_challenge_that_missed_the_window_does_not_hold_the_bookmark_back() {
    let refused = refused_as_late(2000, true).await;
    until(async || !refused.bookmark.holds(LIE)).await;
}

#[tokio::test]
async fn a_volunteer_that_loses_a_step_by_its_own_moves_stops_trusting_its_machine() {
    let first_new = AnswerNo(5);
    let adoption = Notice::OrphanReplayed { answer: AnswerNo(4), is_right: true };
    for (notices, is_condemned) in [
        (vec![Notice::DefenceLost(first_new, By::Step)], true),
        (vec![Notice::DefenceLost(first_new, By::Timeout)], false),
        (vec![Notice::DefenceLost(AnswerNo(4), By::Step)], false),
        (vec![adoption, Notice::DefenceLost(AnswerNo(4), By::Step)], true),
    ] {
        let party = FarJudge::connect(TRIP).party(new_identity());
        let model = Root::default();
        let watch = Watch {
            cluster: party.client().cluster(),
            epoch: 0,
            model,
            key: party.key(),
            share: 1.0,
        };
        let bookmark = Arc::new(Bookmark::open(None, watch));
        let seat = Arc::new(Seat::new(party, model, false));
        let soundness = Arc::<Soundness>::default();
        let notify = listener(bookmark, first_new, seat, soundness.clone(), &Probes::default());
        notices.iter().cloned().for_each(notify);
        assert_eq!(soundness.fault().is_some(), is_condemned, "{notices:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_that_is_stopped_keeps_its_seat_while_closed_windows_wait_for_its_report() {
    let data = tempfile::tempdir().unwrap();
    let settings = GameParams { challenge_window_ms: 1000, ..GameParams::default() };
    let terms = Economics { seat_ration: 1, ..Economics::default() };
    let judge = LocalJudge::start(data.path(), settings, terms).unwrap();
    judge.ready().await;
    let client = Client::connect(judge.cluster());
    let model = Model::tiny();
    let operator = client.party(judge.operator().clone());
    operator.make_public().await.unwrap();
    operator.register(tollgate_player::manifest(&model, "tiny")).await.unwrap();
    let watcher = client.party(new_identity());
    operator.issue(watcher.key(), Credits(1 << 40)).await.unwrap();
    watcher.stake(Credits(1 << 40)).await.unwrap();
    watcher.seat(model.root(), true).await.unwrap();
    let overdue_at = client.overview().await.now.after(settings.challenge_window_ms);
    until(async || client.now() > overdue_at).await;

    let held = async || client.account(watcher.key()).await.unwrap().seats[0];
    let reports = held().await.reports;
    seat::suspend_all(&watcher).await;
    assert_eq!((held().await.is_taken, held().await.reports), (false, reports));
    // The second was started with `--no-seat`.
    for is_wanted in [true, false] {
        watcher.seat(model.root(), true).await.unwrap();
        Seat::new(watcher.clone(), model.root(), is_wanted).leave().await;
        let seat = held().await;
        assert_eq!((seat.is_taken, seat.reports), (false, reports.filter(|_| is_wanted)));
        assert_eq!(seat.is_held(), is_wanted);
    }
}

const TRIP: Duration = Duration::from_millis(2500);
const FRONTIER: AnswerNo = AnswerNo(9);

fn leave_bookmark(data: &Path, party: &Party, landmarks: &[Landmark], place: u64) {
    let (cluster, model) = (party.client().cluster(), Model::tiny().root());
    let watch = Watch { cluster, epoch: 0, model, key: party.key(), share: 1.0 };
    Bookmark::open(Some(data), watch).save_at(FRONTIER, landmarks, Cursor::at(place));
}

fn trips(span: Duration) -> u32 {
    span.div_duration_f32(TRIP).round() as u32
}

/// Where a restarted watcher takes up its checks, and the round trips that it has needed to learn that.
async fn restart_on_a_slow_link(landmarks: &[Landmark], place: u64) -> (AnswerNo, u32) {
    let (data, client) = (tempfile::tempdir().unwrap(), FarJudge::connect(TRIP));
    let party = client.party(new_identity());
    client.ready().await;
    leave_bookmark(data.path(), &party, landmarks, place);

    let began = Instant::now();
    let manifest = registered(&client, &Model::tiny()).await.unwrap();
    let bookmark = open_bookmark(&party, &manifest, false, Some(data.path()), 1.0);
    // Its games may take note of a lie meanwhile.
    bookmark.hold(LIE);
    bookmark.hold_to(&client).await;
    assert!(bookmark.holds(LIE));
    (bookmark.start(), trips(began.elapsed()))
}

/// One is for the models, and three are for the place.
#[tokio::test(start_paused = true)]
async fn a_start_makes_its_independent_reads_together() {
    assert_eq!(restart_on_a_slow_link(&[0, 1, 2].map(landmark), 1).await, (FRONTIER, 4));
}

#[tokio::test(start_paused = true)]
async fn a_start_forgets_its_bookmark_if_any_one_of_those_reads_shows_a_loss() {
    let kept = [0, 1, 2].map(landmark);
    assert_eq!(restart_on_a_slow_link(&kept, LAST_INDEX + 1).await.0, AnswerNo(0));
    for lost in 0..kept.len() {
        let mut landmarks = kept;
        landmarks[lost].root = 1;
        assert_eq!(restart_on_a_slow_link(&landmarks, 1).await.0, AnswerNo(0));
    }
}

/// Gives a start a client that has been connected since some moment.
struct Connected(Client, Instant);

impl tollgate_party::Hooks for Connected {
    fn connect(&self, _: &Directory) -> Client {
        self.0.clone()
    }
}

impl Hooks for Connected {
    fn adapt_games(&self, _: &Client, _: &Engine, setup: Setup) -> Setup {
        let trips = trips(self.1.elapsed());
        assert!(trips <= 1, "its games have waited for {trips} round trips");
        setup
    }
}

/// Those of a watcher whose files are in `data`. Nothing answers at the cluster file's addresses.
fn args_in(data: &Path, identity: &Identity) -> Args {
    let nowhere = |replica| {
        let [parties, peers, http] = [1, 2, 3].map(|port| format!("127.0.0.{replica}:{port}"));
        Addresses { parties, peers, http }
    };
    let founding =
        found((1..=5).map(nowhere).collect(), GameParams::default(), Economics::default());
    let [cluster, key] = ["cluster", "key"].map(|name| data.join(name));
    founding.unwrap().cluster.write(&cluster).unwrap();
    write_key(&key, identity).unwrap();
    let paths = [("cluster", &*cluster), ("key", &key), ("data", data)];
    let paths = paths.map(|(flag, path)| format!("--{flag}={}", path.display()));
    let rest = ["watcher", "--model=tiny", "--http=127.0.0.1:0", "--threads=1"].map(String::from);
    let command = <Args as clap::Args>::augment_args(clap::Command::new("watcher"));
    let matches = command.get_matches_from(rest.into_iter().chain(paths));
    clap::FromArgMatches::from_arg_matches(&matches).unwrap()
}

/// The judge hears the watcher all through its start, so that comes out of its allowance.
#[tokio::test(start_paused = true)]
async fn a_start_on_a_slow_link_keeps_its_games_waiting_for_one_round_trip_at_most() {
    let (data, judge) = (tempfile::tempdir().unwrap(), FarJudge::new(TRIP));
    let party = judge.client().party(new_identity());
    party.client().ready().await;
    leave_bookmark(data.path(), &party, &[landmark(0)], 1);

    let hooks = Connected(party.client().clone(), Instant::now());
    let (args, probes) = (args_in(data.path(), party.identity()), Probes::default());
    let asked_at = || *judge.asked_for_pending_moves_at.lock().unwrap();
    let connected = Starting::default();
    tokio::select! {
        ended = start(args, &probes, &hooks, pending().boxed().shared(), &connected) => panic!("{:?}", ended.err()),
        () = until(async || asked_at().is_some()) => {}
    }
    // The second is the games' own, for their feed to begin.
    assert_eq!(trips(asked_at().unwrap() - hooks.1), 2);
}

/// Gives a start a connected client, and workers that the paused clock waits for.
struct Timed {
    client: Client,
    checks_began_at: OnceLock<Instant>,
}

struct Blocking(Handle);

impl Workers for Blocking {
    fn count(&self) -> NonZeroUsize {
        NonZeroUsize::MIN
    }

    fn spawn(&self, job: Box<dyn FnOnce() + Send>) {
        self.0.spawn_blocking(job);
    }
}

impl tollgate_party::Hooks for Timed {
    fn connect(&self, _: &Directory) -> Client {
        self.client.clone()
    }
}

impl Hooks for Timed {
    fn adapt_games(&self, _: &Client, _: &Engine, setup: Setup) -> Setup {
        Setup { workers: Arc::new(Blocking(Handle::current())), ..setup }
    }

    fn adapt_checks(&self, _: &PlayerRuntime<Challenger>, config: Config) -> Config {
        self.checks_began_at.get_or_init(Instant::now);
        config
    }
}

/// A lie that the bookmark has passed. The other is at its frontier.
const PASSED: AnswerNo = AnswerNo(5);

/// What a restarted watcher has done by its challenge of one lie. Times are in round trips.
struct Restart {
    checks_waited: u32,
    challenge_waited: u32,
    transactions: Vec<Transaction>,
}

/// The key is held to more speed than any machine has. Unless it `has_games`, it must lower that and take a seat.
async fn restart_until_it_challenges(lie: AnswerNo, place: u64, has_games: bool) -> Restart {
    let (data, mut judge) = (tempfile::tempdir().unwrap(), FarJudge::new(TRIP));
    judge.lies = vec![PASSED, FRONTIER];
    judge.account.lock().unwrap().speed = Speed::new(1 << 30);
    let model = Model::tiny().root();
    let game = Obligation { model, answers: 0, games: 1, last_window_closes_at: LogTime(0) };
    judge.account.lock().unwrap().obligations.extend(has_games.then_some(game));
    let party = judge.client().party(new_identity());
    party.client().ready().await;
    leave_bookmark(data.path(), &party, &[landmark(0)], place);

    let hooks = Timed { client: party.client().clone(), checks_began_at: OnceLock::new() };
    let (args, probes) = (args_in(data.path(), party.identity()), Probes::default());
    let began = Instant::now();
    let connected = Starting::default();
    let _running =
        start(args, &probes, &hooks, pending().boxed().shared(), &connected).await.unwrap();
    let is_it = |transaction: &Transaction| match transaction {
        Transaction::ChallengeMany { answers, .. } => answers.iter().any(|it| it == lie),
        _ => false,
    };
    let sent_at =
        || judge.transactions.lock().unwrap().iter().find(|it| is_it(&it.0)).map(|it| it.1);
    until(async || sent_at().is_some()).await;
    let transactions = judge.transactions.lock().unwrap().iter().map(|it| it.0.clone()).collect();
    Restart {
        checks_waited: trips(*hooks.checks_began_at.get().unwrap() - began),
        challenge_waited: trips(sent_at().unwrap() - began),
        transactions,
    }
}

/// The wait spends its allowance, and finality does not wait for a watcher with no seat.
#[tokio::test(start_paused = true)]
async fn a_start_on_a_slow_link_keeps_its_checks_waiting_for_one_round_trip_at_most() {
    let Restart { checks_waited, challenge_waited, .. } =
        restart_until_it_challenges(FRONTIER, 1, true).await;
    assert!(checks_waited <= 1, "its checks have waited for {checks_waited} round trips");
    // The checks' own is for the notes and the tokens together.
    assert_eq!(challenge_waited, 2);
}

/// The wait spends its allowance, and finality does not wait for a watcher with no seat.
#[tokio::test(start_paused = true)]
async fn a_start_on_a_slow_link_challenges_an_open_lie_after_two_round_trips_at_most() {
    let trips = restart_until_it_challenges(FRONTIER, 1, true).await.challenge_waited;
    assert!(trips <= 2, "its challenge has waited for {trips} round trips");
}

/// A game would keep it from lowering its speed, and could take the stake that its seat needs.
#[tokio::test(start_paused = true)]
async fn a_lie_that_is_found_during_a_start_waits_for_the_stake_the_speed_and_the_seat() {
    use Transaction::{ChallengeMany, Declare, Seat, Stake};
    let Restart { challenge_waited, transactions, .. } =
        restart_until_it_challenges(FRONTIER, 1, false).await;
    assert!(
        matches!(
            transactions[..],
            [Stake { .. }, Declare { .. }, Seat { .. }, ChallengeMany { .. }]
        ),
        "{transactions:?}"
    );
    assert_eq!(challenge_waited, 9);
}

#[tokio::test(start_paused = true)]
async fn checks_that_began_on_a_bookmark_that_the_judge_has_lost_go_back_for_what_it_passed() {
    restart_until_it_challenges(PASSED, LAST_INDEX + 1, true).await;
}

/// A watcher that is to replace another, whose seat has held some lies past their windows.
struct Replacement {
    judge: FarJudge,
    identity: Identity,
    data: TempDir,
}

impl Replacement {
    fn new(lies: u64) -> Self {
        let mut judge = FarJudge::new(TRIP);
        judge.tokens_trip = 4 * TRIP;
        judge.lies = (0..lies).map(AnswerNo).collect();
        judge.now = LogTime(GameParams::default().challenge_window_ms + 1000);
        Self { judge, identity: new_identity(), data: tempfile::tempdir().unwrap() }
    }

    /// Runs one process, from its start until `script` ends.
    fn live(&self, script: impl AsyncFnOnce(&Probes)) {
        // Its tasks end with its runtime.
        let runtime = Builder::new_current_thread().enable_all().start_paused(true).build();
        runtime.unwrap().block_on(self.run(script));
        for written_at_each_start in ["cluster", "key"] {
            std::fs::remove_file(self.data.path().join(written_at_each_start)).unwrap();
        }
    }

    async fn run(&self, script: impl AsyncFnOnce(&Probes)) {
        let hooks = Timed { client: self.judge.client(), checks_began_at: OnceLock::new() };
        let (args, probes) = (args_in(self.data.path(), &self.identity), Probes::default());
        let starting = Starting::default();
        let (.., watching) =
            start(args, &probes, &hooks, pending().boxed().shared(), &starting).await.unwrap();
        tokio::select! {
            ended = watching => panic!("it ended with {ended:?}"),
            () = script(&probes) => {}
        }
    }

    fn grant_seat(&self) {
        self.judge.transactions.lock().unwrap().clear();
        let reports = ReportView {
            checked_before: self.judge.now,
            answered_before: self.judge.now,
            deadline: LogTime(u64::MAX / 8),
            frontier: LogTime(0),
        };
        self.judge.account.lock().unwrap().seats[0].reports = Some(reports);
    }

    /// The answers that it has sent challenges of since it has had a seat.
    fn challenged(&self) -> BTreeSet<AnswerNo> {
        let named = |(transaction, _): &(Transaction, Instant)| match transaction {
            Transaction::ChallengeMany { answers, .. } => answers.iter().collect(),
            _ => vec![],
        };
        self.judge.transactions.lock().unwrap().iter().flat_map(named).collect()
    }

    async fn until_every_lie_is_challenged(&self) {
        until(async || self.challenged().iter().eq(&self.judge.lies)).await;
    }
}

fn backlog(probes: &Probes) -> u64 {
    let scraped = probes.scrape();
    let reading = scraped.lines().find_map(|it| it.strip_prefix("tollgate_watcher_backlog "));
    reading.unwrap().parse::<f64>().unwrap() as u64
}

/// More than a watcher replays before it learns that it has no seat.
const MANY_LIES: u64 = 50;

#[test]
fn a_watcher_that_is_seated_after_its_start_goes_back_for_the_lies_that_still_wait() {
    for lies in [1, MANY_LIES] {
        let watcher = Replacement::new(lies);
        let script = async |_: &Probes| {
            sleep(40 * TRIP).await;
            watcher.grant_seat();
            watcher.until_every_lie_is_challenged().await;
        };
        watcher.live(script);
    }
}

#[test]
fn a_watcher_that_takes_a_seat_at_a_restart_goes_back_for_the_lies_that_still_wait() {
    for seatless_lives in [1, 2] {
        let watcher = Replacement::new(MANY_LIES);
        for _ in 0..seatless_lives {
            watcher.live(async |_| sleep(40 * TRIP).await);
        }
        watcher.grant_seat();
        watcher.live(async |_| watcher.until_every_lie_is_challenged().await);
    }
}

#[test]
fn a_watcher_that_is_restarted_as_it_goes_back_for_waiting_lies_goes_back_again() {
    let watcher = Replacement::new(MANY_LIES);
    watcher.live(async |_| sleep(40 * TRIP).await);
    watcher.live(async |_| {
        sleep(40 * TRIP).await;
        watcher.grant_seat();
        until(async || !watcher.challenged().is_empty()).await;
    });
    assert!(watcher.challenged().len() < watcher.judge.lies.len());
    watcher.live(async |_| watcher.until_every_lie_is_challenged().await);
}

#[test]
fn an_answer_whose_tokens_are_missing_holds_up_no_other_and_is_checked_once_they_are_found() {
    const MISSING: AnswerNo = AnswerNo(3);
    for is_seated_late in [false, true] {
        let watcher = Replacement::new(MANY_LIES);
        watcher.judge.missing.lock().unwrap().push(MISSING);
        if !is_seated_late {
            watcher.live(async |_| sleep(40 * TRIP).await);
            watcher.grant_seat();
        }
        let script = async |probes: &Probes| {
            if is_seated_late {
                sleep(40 * TRIP).await;
                watcher.grant_seat();
            }
            let others = || watcher.judge.lies.iter().filter(|&&it| it != MISSING);
            until(async || watcher.challenged().iter().eq(others())).await;
            sleep(40 * TRIP).await;
            assert_eq!(backlog(probes), 1);
            watcher.judge.missing.lock().unwrap().clear();
            watcher.until_every_lie_is_challenged().await;
        };
        watcher.live(script);
    }
}

/// An operator goes by that figure to deny the seat that holds the lies.
#[test]
fn the_backlog_counts_each_waiting_lie_until_the_judge_has_taken_its_challenge() {
    for lies in [1, MANY_LIES] {
        let watcher = Replacement::new(lies);
        let script = async |probes: &Probes| {
            sleep(40 * TRIP).await;
            assert_eq!(backlog(probes), lies, "with no seat");

            let unfunded = Refusal::Unfunded {
                fund: Fund::Stake,
                needed: Credits(1),
                available: Credits::ZERO,
            };
            *watcher.judge.challenge_refusal.lock().unwrap() = Some(unfunded);
            watcher.grant_seat();
            watcher.until_every_lie_is_challenged().await;
            sleep(40 * TRIP).await;
            assert_eq!(backlog(probes), lies, "with no stake");
        };
        watcher.live(script);

        *watcher.judge.challenge_refusal.lock().unwrap() = None;
        let script = async |probes: &Probes| {
            sleep(40 * TRIP).await;
            assert_eq!(backlog(probes), 0, "with every game open");
        };
        watcher.live(script);
    }
}

/// A seat that is left behind is drawn for audits that nobody does, and loses its bond.
#[tokio::test(start_paused = true)]
async fn a_watcher_that_stops_on_a_slow_link_leaves_its_seat() {
    let judge = FarJudge::new(TRIP);
    let party = judge.client().party(new_identity());
    let account = || judge.account.lock().unwrap().clone();
    let seat = Seat::new(party, Model::tiny().root(), true);
    seat.review(&account(), Speed::FLOOR, false).await;
    assert!(account().seats[0].is_taken);
    seat.leave().await;
    assert!(!account().seats[0].is_taken);
}

/// Its start is dropped while that transaction is on its way.
#[tokio::test(start_paused = true)]
async fn a_watcher_that_stops_as_it_takes_its_seat_leaves_it() {
    let judge = FarJudge::new(TRIP);
    let party = judge.client().party(new_identity());
    party.client().ready().await;
    let account = || judge.account.lock().unwrap().clone();
    let (seat, before) = (Seat::new(party, Model::tiny().root(), true), account());
    let taking = seat.review(&before, Speed::FLOOR, false);
    assert!(tokio::time::timeout(TRIP + TRIP / 10, taking).await.is_err());
    seat.leave().await;
    sleep(4 * TRIP).await;
    assert!(!account().seats[0].is_taken);
}

#[tokio::test(start_paused = true)]
async fn a_watcher_that_is_refused_at_its_cap_declares_all_the_speed_that_it_may() {
    let judge = FarJudge::new(TRIP);
    let (party, model) = (judge.client().party(new_identity()), Arc::new(Model::tiny()));
    let engine = Engine::single_threaded(model.clone());
    let setup =
        Setup::honest(tollgate_player::manifest(&model, "tiny"), &engine, NonZeroUsize::MIN);
    let player_runtime = PlayerRuntime::prosecute(party.client(), vec![party.clone()], setup);
    let seat = Arc::new(Seat::new(party.clone(), model.root(), false));
    let speeds = Speeds { opening: Speed::new(3), ..Speeds::exactly(Speed::new(4)) };
    let was_over_cap = Arc::<AtomicBool>::default();
    let part = Part::Watcher { needs_access: true };
    let account = Account::publish(&Probes::default(), party.client(), party.key(), part);
    let notify = noting_enrolments(account, was_over_cap.clone(), drop);
    mind_speed_and_seat(party.clone(), player_runtime, seat, engine, speeds, was_over_cap);
    let declared = || judge.account.lock().unwrap().speed;
    until(async || declared() == speeds.opening).await;
    notify(Notice::Refused(LIE, party.key(), Refusal::OverCap { needed: speeds.most }));
    until(async || declared() == speeds.most).await;
}
