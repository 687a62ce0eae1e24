//! `tollgate watcher`: does its audits, checks other answers, challenges the wrong ones, and defends the right
//! ones of servers that are late.

mod backlog;
mod bookmark;
#[cfg(test)]
#[path = "../../../party/src/far_judge.rs"]
mod far_judge;
mod notices;
mod seat;
#[cfg(test)]
mod tests;

use std::cell::OnceCell;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::{mpsc, watch};
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::sleep;
use tollgate_client::{Client, Party, Relay};
use tollgate_model::{Engine, Model};
use tollgate_model_import::ModelName;
use tollgate_party::account::{Account, Part};
use tollgate_party::device::Hardware;
use tollgate_party::obligations::Obligations;
use tollgate_party::soundness::Soundness;
use tollgate_party::startup::{RETRY, admitted, fitness, load, registered, stake, weights};
use tollgate_party::{NoHooks, link};
use tollgate_player_runtime::{Challenger, PartyNo, PlayerRuntime, Setup, Speeds};
use tollgate_protocol::{
    Access, AccountView, AnswerNo, Credits, Identity, Manifest, Overview, PartyKey, Root, Side,
    Speed, Transcript,
};
use tollgate_service::{Probes, Stop};
use tollgate_wire::{MirrorUrl, read_key};

use self::bookmark::{Bookmark, Find, Watch};
use self::notices::{counter, listener, noting_enrolments};
use self::seat::Seat;
use crate::{Config, Progress, Watcher, secret_share};

/// What is kept out of the stake. At the default tariff a challenge locks about ten prices or more,
/// so this has a refund for each.
const REFUND_PERCENT: u8 = 10;
/// Finds are read so many at a time, so that the oldest are challenged before the last have come.
const FINDS_AT_ONCE: usize = 128;

/// Lets a workload change a watcher as it starts. By default nothing is changed.
pub trait Hooks: tollgate_party::Hooks {
    /// Changes how it plays its games.
    fn adapt_games(&self, _client: &Client, _engine: &Engine, setup: Setup) -> Setup {
        setup
    }

    /// Changes what it checks, and when it accuses.
    fn adapt_checks(&self, _runtime: &PlayerRuntime<Challenger>, config: Config) -> Config {
        config
    }
}

impl Hooks for NoHooks {}

/// A watcher's settings.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,

    /// The watcher's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,

    /// Where to serve /livez, /readyz and /metrics
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,

    /// Whose answers to check: tiny, micro, smollm2, gemma3, 7b-shape, hf:ORG/NAME, a folder of safetensors, or a GGUF file
    #[arg(long)]
    model: ModelName,

    // A bookmark spares a restarted watcher the answers that it has checked. The gain over having
    // none was not measured. It is off until a directory is named; no other reason is recorded.
    // Give one to any watcher that may restart, as deploy/watcher.toml does. See
    // journal/bugs/bug-W15-skipped-lies.md.
    /// Where to note how far it has got [default: check every open answer again after a restart]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,

    /// The share of answers to check besides its audits, from 0 to 1. Which ones is secret
    #[arg(long, default_value = "1", value_parser = share)]
    share: f64,

    // With no seat, a watcher risks no seat's bond and is given no new audits; that gain was not
    // measured. It is off by default because only audits are paid, and a model needs auditors. Turn
    // it on, with `--share 0`, before stopping for good or changing the model. See
    // journal/decisions/auditors.md.
    /// Take no seat for the model's audits, and leave any that this key has
    #[arg(long)]
    no_seat: bool,

    /// The most credits to have staked, in all. What is left in its balance refunds the buyers of
    /// answers that it challenges [default: nine tenths of its credits, or else the least stake]
    #[arg(long, value_name = "CREDITS")]
    stake: Option<u64>,

    // Spares the judge this watcher's notes, under 40 bytes a claim. Its sample's tokens still come from
    // the judge, and claims arrive about 3 s later. It is off by default for that delay, and because it needs
    // a mirror that relays. Turn it on when thousands of watchers each check a tiny share, and windows last
    // a minute or more. See journal/decisions/claim-notes.md.
    /// A mirror to take the claims from, as http://HOST:PORT. The judge confirms them, and takes the
    /// mirror's place if that lies or lags [default: take them from the judge]
    #[arg(long, value_name = "URL")]
    mirror: Option<MirrorUrl>,

    #[command(flatten)]
    hardware: Hardware,
}

/// Parses a share of answers.
pub fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("use a number from 0 to 1")
}

/// Runs a watcher until it is stopped.
pub fn run(args: Args, hooks: Arc<dyn Hooks>) -> anyhow::Result<()> {
    tollgate_service::run_probed(args.http, async |probes, stop| {
        hooks.clone().start(probes);
        let probes = probes.clone();
        Ok(async move {
            let starting = Starting::default();
            let started = tokio::select! {
                biased;
                started = start(args, &probes, &*hooks, stop.clone(), &starting) => Some(started?),
                () = stop.clone() => None,
            };
            let Some((obligations, seat, watching)) = started else {
                starting.part().await;
                return Ok(());
            };
            let parting = async move {
                stop.await;
                tokio::join!(seat.leave(), obligations.warn());
            };
            let result = tokio::select! {
                () = parting => Ok(()),
                result = watching => result,
            };
            starting.party.get().expect("it has started").stop_process().await;
            result
        })
    })
}

/// What a start has made so far.
#[derive(Default)]
struct Starting {
    party: OnceCell<Party>,
    seat: OnceCell<Arc<Seat>>,
}

impl Starting {
    /// For a process that is stopped as it starts. Its key may still have a seat, and games.
    async fn part(&self) {
        let Some(party) = self.party.get() else { return };
        let (client, key) = (party.client().clone(), party.key());
        let obligations = Obligations { client, key, side: Side::Challenger };
        let leaving = async {
            match self.seat.get() {
                Some(seat) => seat.leave().await,
                None => seat::suspend_all(party).await,
            }
        };
        tokio::join!(leaving, obligations.warn());
    }
}

/// It waits first, since on a slow link it would hold up the first challenges.
async fn take_process_number(party: Party) {
    let window_ms = party.client().genesis().settings.response_window_ms;
    tokio::time::sleep(std::time::Duration::from_millis(window_ms)).await;
    _ = party.start_process().await;
}

/// The watcher's key, and its way to the judge.
fn connect(
    args: &Args,
    probes: &Probes,
    hooks: &dyn Hooks,
    stop: Stop,
) -> anyhow::Result<(Identity, Client)> {
    let directory = link::directory(&args.cluster, args.data.as_deref())?;
    let identity = read_key(&args.key)?;
    let client = hooks.connect(&directory.as_party(&identity));
    let (data, cluster) = (args.data.clone(), client.cluster());
    link::forget_at_a_restore(&client, stop, move || Bookmark::void(data.as_deref(), cluster));
    link::publish(probes, &client, &directory);
    Ok((identity, client))
}

/// The model that `name` means, and what the judge says of it, of the market and of `key`.
async fn first_reads(
    client: &Client,
    name: ModelName,
    key: PartyKey,
) -> anyhow::Result<(Arc<Model>, Manifest, Overview, Option<AccountView>, Access)> {
    let mut found = weights(client, name.clone(), (key, Side::Challenger)).await.ok();
    loop {
        if let Some(model) = found {
            // Games wait for these, and each round trip comes out of the allowance.
            let (manifest, overview, view, access) = tokio::join!(
                registered(client, &model),
                client.overview(),
                client.account(key),
                client.access(key)
            );
            if let Ok(manifest) = manifest {
                return Ok((model, manifest, overview, view, access));
            }
        }
        // This says what is wrong, or waits until it is put right. The other reads are stale by then.
        found = Some(load(client, name.clone(), (key, Side::Challenger)).await?.0);
    }
}

async fn start(
    args: Args,
    probes: &Probes,
    hooks: &dyn Hooks,
    stop: Stop,
    starting: &Starting,
) -> anyhow::Result<(Obligations, Arc<Seat>, impl Future<Output = anyhow::Result<()>> + use<>)> {
    let (identity, client) = connect(&args, probes, hooks, stop)?;
    let key = identity.key();
    let lot = volunteers_lot(&args, &identity);
    let party = starting.party.get_or_init(|| client.party(identity)).clone();
    let part = Part::Watcher { needs_access: lot.is_some() };
    let account = Account::publish(probes, &client, party.key(), part);
    let has_file = !matches!(args.model, ModelName::Tiny);
    let (model, manifest, overview, view, access) = first_reads(&client, args.model, key).await?;
    let bookmark = open_bookmark(&party, &manifest, has_file, args.data.as_deref(), args.share);
    let obligations = Obligations { client: client.clone(), key, side: Side::Challenger };
    let is_bonded = view.as_ref().is_some_and(|it| it.is_bonded);
    if view.as_ref().is_some_and(|it| has_other_models(it, manifest.root())) {
        leave_other_models(&party, &obligations, &manifest, args.share == 0.0).await?;
    }

    let has_pending_moves = async || obligations.is_any_open().await;
    let opened = args.hardware.open(model.clone(), &manifest, has_pending_moves, probes).await;
    // The last life may have made its finds on what has now failed its test.
    if !opened.as_ref().is_ok_and(|(engine, _)| engine.device_failure().is_none()) {
        disown_finds_now(&bookmark);
    }
    let (engine, mut setup) = opened?;

    // Games left over from before a restart must be played, whatever else is wrong.
    let seat = Arc::new(Seat::new(party.clone(), manifest.root(), !args.no_seat));
    starting.seat.get_or_init(|| seat.clone());
    let soundness = Arc::<Soundness>::default();
    let first_new = AnswerNo(overview.counts.claimed);
    let listener = listener(bookmark.clone(), first_new, seat.clone(), soundness.clone(), probes);
    let was_over_cap = Arc::<AtomicBool>::default();
    setup.notify = Arc::new(noting_enrolments(account.clone(), was_over_cap.clone(), listener));
    setup.lot = lot;
    let setup = hooks.adapt_games(&client, &engine, setup);
    let player_runtime = PlayerRuntime::prosecute(&client, vec![party.clone()], setup);
    player_runtime.hold_new_games(true);
    tokio::spawn(stop_if_condemned(soundness.clone(), player_runtime.clone()));

    let (accuse, challenge_lies) =
        accuser(player_runtime.clone(), bookmark.clone(), soundness.clone(), probes);
    let mut challenge_lies = Some(challenge_lies);
    let mirror = link::relay(probes, args.mirror);
    let config = checks(&party, &bookmark, args.share, mirror, accuse);

    fitness(&model, &manifest, probes).await.inspect_err(|_| disown_finds_now(&bookmark))?;
    player_runtime.hold_new_games(false);
    // Windows close during each round trip, so these two and the checks go on side by side.
    let inheriting = inherit(&client, &player_runtime, &bookmark, &obligations);
    let preparing = async {
        let staking = || stake(&party, args.stake.map(Credits), REFUND_PERCENT, probes);
        // It may wait for credits for hours, in which a trial would go stale and lies would pile up.
        if !is_bonded {
            staking().await;
        }
        // One that is winding down only plays its open games, and those need no admission.
        if !access.reads_all() && lot.is_some() {
            admitted(&party, probes).await;
        }
        // Before the checks, whose replays would slow it.
        let speeds =
            spawn_blocking(trial(&engine, &player_runtime)).await.expect("it does not panic");
        let config = hooks.adapt_checks(&player_runtime, config);
        // The first reads are stale after a wait. And with no bookmark, what has closed since was not missed.
        let has_waited = !is_bonded || !access.reads_all();
        let recent = (!has_waited && config.first_unseen > AnswerNo(0)).then(|| overview.clone());
        let watcher = Watcher::start_muted(&client, player_runtime.clone(), config.clone(), recent);
        let wanted_seat = (!args.no_seat).then(|| manifest.root());
        if !has_waited && view.is_some_and(|it| is_set_up(&it, &overview, speeds, wanted_seat)) {
            _ = challenge_lies.take().map(tokio::spawn);
        }
        if is_bonded {
            staking().await;
        }
        adjust(&party, &player_runtime, &seat, speeds, false).await;
        (speeds, config, watcher)
    };
    let ((is_kept, is_early), (speeds, config, mut watcher)) = tokio::join!(inheriting, preparing);
    if !is_kept {
        // What it has replayed came from the judge, and holds. What it has passed over does not.
        let config = Config { from: bookmark.start(), first_unseen: bookmark.frontier(), ..config };
        watcher = Watcher::start(&client, player_runtime.clone(), config);
    }
    watcher.unmute();
    account.refresh();
    mind_speed_and_seat(
        party.clone(),
        player_runtime.clone(),
        seat.clone(),
        engine,
        speeds,
        was_over_cap,
    );

    if !is_early {
        challenge_finds(&client, &player_runtime, &bookmark).await;
    }
    _ = challenge_lies.map(tokio::spawn);
    tokio::spawn(take_process_number(party.clone()));
    publish(probes, account, &watcher, &player_runtime, soundness.clone());
    tokio::spawn(backlog::publish(probes, watcher.progress(), bookmark.clone(), player_runtime));
    tracing::info!(key = %party.key(), "watching, at {} times the floor speed", speeds.measured);
    let watching = watch(bookmark, watcher, soundness, model, seat.clone());
    Ok((obligations, seat, watching))
}

/// Keeps the bookmark up to date, until that fails or this machine is shown to compute wrongly.
async fn watch(
    bookmark: Arc<Bookmark>,
    watcher: Watcher,
    soundness: Arc<Soundness>,
    model: Arc<Model>,
    seat: Arc<Seat>,
) -> anyhow::Result<()> {
    tokio::select! {
        result = bookmark.clone().follow(watcher.progress()) => result,
        error = soundness.guard(model) => {
            disown_finds_now(&bookmark);
            seat.leave().await;
            Err(error)
        }
    }
}

/// See [`Setup::lot`]. A watcher with no seat and no share is winding down, and must take on no new game.
fn volunteers_lot(args: &Args, identity: &Identity) -> Option<[u8; 16]> {
    let lot = blake3::derive_key("tollgate 1 watcher's lot", &identity.secret());
    lot.first_chunk().copied().filter(|_| !args.no_seat || args.share > 0.0)
}

/// A machine that has been shown to compute wrongly starts no more games.
async fn stop_if_condemned(soundness: Arc<Soundness>, player_runtime: PlayerRuntime<Challenger>) {
    soundness.condemned().await;
    player_runtime.stop_challenging();
}

/// Checks that take up where `bookmark` left off.
fn checks(
    party: &Party,
    bookmark: &Arc<Bookmark>,
    share: f64,
    mirror: Option<Arc<Relay>>,
    accuse: impl Fn(Arc<Transcript>) + Send + Sync + 'static,
) -> Config {
    let is_in_share = secret_share(party.identity(), share);
    let earlier = bookmark.clone();
    Config {
        identity: party.identity().clone(),
        seats: vec![party.clone()],
        from: bookmark.start(),
        first_unseen: bookmark.frontier(),
        checked: bookmark.checked().clone(),
        mirror,
        select: Arc::new(move |it| earlier.selects(it.answer, || is_in_share(it.answer))),
        replays: Arc::new(|_| true),
        accuse: Arc::new(accuse),
    }
}

/// A trial of speed, which blocks.
fn trial(
    engine: &Engine,
    player_runtime: &PlayerRuntime<Challenger>,
) -> impl Fn() -> Speeds + use<> {
    let (engine, setup) = (engine.clone(), player_runtime.setup().clone());
    move || Speeds::to_declare(&engine, &setup, Side::Challenger)
}

/// From now on, holds challenges back while it is too slow, and keeps [adjusting](adjust).
fn mind_speed_and_seat(
    party: Party,
    player_runtime: PlayerRuntime<Challenger>,
    seat: Arc<Seat>,
    engine: Engine,
    speeds: Speeds,
    was_over_cap: Arc<AtomicBool>,
) {
    // After a slow spell it declares by what it has measured since.
    let (remeasured, latest) = watch::channel(speeds);
    let trial = trial(&engine, &player_runtime);
    tokio::spawn(player_runtime.mind_speed(move || {
        let speeds = trial();
        remeasured.send_replace(speeds);
        speeds.by_clock
    }));
    tokio::spawn(async move {
        loop {
            sleep(RETRY).await;
            // What it measured of a device says nothing of the processor that has taken over.
            let speeds = *latest.borrow();
            let speeds = engine.device_failure().map_or(speeds, |_| Speeds::exactly(Speed::FLOOR));
            let needs_room = was_over_cap.swap(false, Ordering::Relaxed);
            adjust(&party, &player_runtime, &seat, speeds, needs_room).await;
        }
    });
}

/// Whether a start has no speed to declare and no seat to take, either of which a challenge could prevent.
fn is_set_up(
    account: &AccountView,
    overview: &Overview,
    speeds: Speeds,
    wanted_seat: Option<Root>,
) -> bool {
    let may_sit = account.permit.map_or(overview.terms.seat_ration > 0, |it| it.is_granted);
    let has_seat = |model| account.seats.iter().any(|seat| seat.is_taken && seat.model == model);
    let speed = speeds.choose(account, overview.settings.least_speed(account.load));
    speed == account.speed && (!may_sit || wanted_seat.is_none_or(has_seat))
}

/// Holds the bookmark to the judge's log. Says whether it is kept, and whether its finds have been challenged.
async fn inherit(
    client: &Client,
    player_runtime: &PlayerRuntime<Challenger>,
    bookmark: &Bookmark,
    obligations: &Obligations,
) -> (bool, bool) {
    let is_kept = bookmark.hold_to(client).await;
    // A key with no game may have to lower its speed, which a challenge would prevent. One with games is
    // held to its speed anyway, so its finds need not wait for the trial.
    let is_early = !bookmark.earlier_finds().is_empty() && obligations.is_any_open().await;
    if is_early {
        challenge_finds(client, player_runtime, bookmark).await;
    }
    (is_kept, is_early)
}

/// Whether a start with `model` may have a seat to leave, or games that it would abandon.
fn has_other_models(account: &AccountView, model: Root) -> bool {
    account.seats.iter().any(|seat| seat.is_held() && seat.model != model)
        || account.obligations.iter().any(|obligation| obligation.model != model)
}

/// Leaves the key's seats for any model but that of `manifest`, unless it has games open on those.
async fn leave_other_models(
    party: &Party,
    obligations: &Obligations,
    manifest: &Manifest,
    is_winding_down: bool,
) -> anyhow::Result<()> {
    // A start that is refused must keep its seats, since lies may be waiting for them.
    obligations.check(manifest, is_winding_down).await?;
    seat::leave_others(party, manifest.root()).await?;
    // An audit may have been drawn in between.
    Ok(obligations.check(manifest, is_winding_down).await?)
}

/// What the last life left. It has yet to be [held to](Bookmark::hold_to) the judge's log.
fn open_bookmark(
    party: &Party,
    manifest: &Manifest,
    has_file: bool,
    data: Option<&Path>,
    share: f64,
) -> Arc<Bookmark> {
    let client = party.client();
    let watch = Watch {
        cluster: client.cluster(),
        epoch: client.epoch().expect("the judge has answered"),
        model: manifest.root(),
        key: party.key(),
        share,
    };
    let bookmark = Bookmark::open(data, watch);
    let catalog = tollgate_model_import::Catalog::from_env();
    if has_file && catalog.cache().is_ok_and(|cache| bookmark.predates_weights_in(cache)) {
        disown_finds_now(&bookmark);
    }
    Arc::new(bookmark)
}

/// Challenges what earlier lives found wrong, with no replay. They had begun to, so this risks nothing that
/// they did not. A find whose claim the judge does not hold is left to the checks.
async fn challenge_finds(
    client: &Client,
    player_runtime: &PlayerRuntime<Challenger>,
    bookmark: &Bookmark,
) {
    for answers in bookmark.earlier_finds().chunks(FINDS_AT_ONCE) {
        // A start must not wait here for an admission. The checks do, and they select every find.
        let Ok(mut standing) = client.try_transcripts_of(answers.to_vec()).await else { continue };
        let now = client.now();
        standing
            .retain(|it| it.window_closes_at > now && bookmark.has_find(it.answer, Find::of(it)));
        let is_gone = |answer: &&AnswerNo| standing.iter().all(|it| it.answer != **answer);
        answers.iter().filter(is_gone).for_each(|&answer| bookmark.put_back(answer));
        tracing::info!(
            finds = standing.len(),
            "challenging what it had found wrong before this start"
        );
        standing
            .into_iter()
            .for_each(|transcript| player_runtime.inherit_challenge(transcript.into()));
    }
}

/// Returns once the file has no finds, since the process may be about to end.
fn disown_finds_now(bookmark: &Bookmark) {
    bookmark.forget_finds();
    block_in_place(|| bookmark.erase_forgotten_finds());
}

/// Challenges each wrong answer, unless this machine has been shown to be wrong.
///
/// The function takes the answers, and the future challenges them. So they wait until a start has seen to the
/// speed and the seat, and runs that future.
fn accuser(
    player_runtime: PlayerRuntime<Challenger>,
    bookmark: Arc<Bookmark>,
    soundness: Arc<Soundness>,
    probes: &Probes,
) -> (impl Fn(Arc<Transcript>) + use<>, impl Future<Output = ()> + use<>) {
    let help =
        "Answers found wrong, and not challenged since this machine has been shown to be wrong";
    let unchallenged = counter(probes, "watcher_unchallenged", help);
    let (sender, mut lies) = mpsc::unbounded_channel();
    let held = bookmark.clone();
    let accuse = move |transcript: Arc<Transcript>| {
        // At once, since the frontier is about to pass it.
        held.hold(transcript.answer);
        _ = sender.send(transcript);
    };
    let challenge = move |transcript: Arc<Transcript>| {
        if soundness.fault().is_some() {
            unchallenged.fetch_add(1, Ordering::Relaxed);
            return;
        }
        // The next life must not make a challenge that this one holds back.
        if !player_runtime.is_too_slow() {
            bookmark.hand_on(transcript.answer, Find::of(&transcript), || soundness.is_trusted());
        }
        tracing::info!(id = %transcript.id, answer = %transcript.answer, "wrong; challenging");
        player_runtime.challenge(transcript, vec![PartyNo(0)]);
    };
    let challenge_lies = async move {
        while let Some(transcript) = lies.recv().await {
            challenge(transcript);
        }
    };
    (accuse, challenge_lies)
}

/// Declares what its games and audits call for, and sees to its seat.
///
/// It `needs_room` if the judge has refused it as a volunteer at its cap. Its load does not show that, since
/// a refusal adds nothing to it.
async fn adjust(
    party: &Party,
    player_runtime: &PlayerRuntime<Challenger>,
    seat: &Seat,
    speeds: Speeds,
    needs_room: bool,
) {
    let Some(account) = party.client().account(party.key()).await else { return };
    let needed = party.client().genesis().settings.least_speed(account.load);
    let speed = speeds.choose(&account, if needs_room { speeds.most } else { needed });
    if speed != account.speed
        && let Err(refusal) = player_runtime.declare(party, speed).await
    {
        tracing::warn!("cannot declare a speed of {speed}: {refusal}");
    } else if speed > speeds.measured {
        let measured = speeds.measured;
        tracing::warn!(
            "its games are at risk: it is held to a speed of {speed}, and has {measured}"
        );
    }
    seat.review(&AccountView { speed, ..account }, speeds.measured, player_runtime.is_too_slow())
        .await;
}

fn publish(
    probes: &Probes,
    account: Account,
    watcher: &Watcher,
    player_runtime: &PlayerRuntime<Challenger>,
    soundness: Arc<Soundness>,
) {
    let read = |field: fn(&Progress) -> u64| {
        let progress = watcher.progress();
        move || field(&progress.borrow())
    };
    probes.counter("watcher_checked", "Answers checked", read(|it| it.checked));
    probes.counter("watcher_wrong", "Answers found wrong", read(|it| it.wrong));
    probes.counter("watcher_missed", "Windows that closed unchecked", read(|it| it.missed));
    let window_ms = account.settings().challenge_window_ms;
    probes.gauge("challenge_window_seconds", "How long it has to check an answer", move || {
        window_ms as f64 / 1e3
    });
    let lag_ms = read(|it| it.lag_ms);
    let help = "The age of the oldest answer that waits for its check";
    probes.gauge("watcher_lag_seconds", help, move || lag_ms() as f64 / 1e3);
    let [games, replays, minded] = [(); 3].map(|()| player_runtime.clone());
    probes.gauge("watcher_open_games", "Games in play", move || games.stats().open_answers as f64);
    probes
        .counter("watcher_replays", "Runs made again for a game", move || replays.stats().replays);

    let progress = watcher.progress();
    probes.ready_when(move || {
        if let Some(why) = soundness.fault() {
            return Err(format!("playing its games, but not challenging: {why}"));
        }
        if minded.is_too_slow() {
            return Err(
                "playing its games, but not challenging: this machine has become too slow \
                for its deadlines; it challenges again once it has its processors back"
                    .to_owned(),
            );
        }
        account.readiness()?;
        progress
            .borrow()
            .is_following
            .then_some(())
            .ok_or("waiting for the judge's feed".to_owned())
    });
}
