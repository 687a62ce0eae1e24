//! Plays the games of a set of servers, of their standbys, or of a set of challengers, against the judge.
//!
//! A move goes this way. The feed's news reaches a `shard`, which keeps the [`GameTracker`] for a
//! share of the answers. The game tracker asks for a move; the `scheduler` gives it its turn; and
//! the `solver` works it out, once for all the parties, from a trace that is in the `cache` or is
//! made again. The shard then has the client send it, and tells the game tracker the outcome.
//!
//! A player runtime has no disk. Whenever its feed starts or skips, it asks the judge what its
//! parties owe, so a restart is nothing special.

mod cache;
mod fitness;
mod inboxes;
mod inheritance;
mod listing;
mod move_time;
mod naming;
mod scheduler;
mod setup;
mod shard;
mod shared;
mod slowness;
mod solver;
mod spare;
mod speeds;
mod unchallenged;

use std::marker::PhantomData;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tollgate_client::{Client, Party};
pub use tollgate_player::PartyNo;
use tollgate_player::{GameTracker, Role, Trace};
use tollgate_protocol::{AnswerNo, LogTime, PartyKey, Refusal, Speed, Transcript};

pub use crate::fitness::{check_fitness, thread_time};
use crate::inboxes::{Inboxes, Message};
pub use crate::move_time::ReplayRates;
use crate::scheduler::MOST_KEYS;
pub use crate::setup::{Courier, Notice, Setup, Threads, Workers, equip, is_small, sales_bytes};
use crate::shard::Shard;
use crate::shared::Shared;
use crate::solver::{Solved, Solver};
pub use crate::spare::{Audit, Check, SpareWork};
pub use crate::speeds::Speeds;

/// After a gap, thousands of parties may all want to ask the judge at once.
const MAX_QUERIES: usize = 32;

/// A handle on a running player runtime, which stops when the last one is dropped.
pub struct PlayerRuntime<D>(Arc<Handle>, PhantomData<fn() -> D>);

/// Marks a [`PlayerRuntime`] whose parties are servers.
pub enum Defender {}

/// Marks a [`PlayerRuntime`] whose party is the standby of some servers.
pub enum Standby {}

/// Marks a [`PlayerRuntime`] whose parties challenge, audit and volunteer.
pub enum Challenger {}

struct Handle {
    shared: Arc<Shared>,
    _tasks: JoinSet<()>,
}

/// What a player runtime has done and holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Runs that it has had to re-execute.
    pub replays: u64,
    /// Moves that it has worked out.
    pub moves: u64,
    /// Moves that it has yet to work out.
    pub backlog: usize,
    /// Answers on which its parties have games.
    pub open_answers: usize,
    /// The memory that its traces hold.
    pub cached_bytes: usize,
}

impl PlayerRuntime<Defender> {
    /// Starts defending every answer of `servers`, on the current runtime.
    pub fn defend(client: &Client, servers: Vec<Party>, setup: Setup) -> Self {
        Self::start(client, Role::Servers, servers, setup, 1)
    }
}

impl PlayerRuntime<Standby> {
    /// Starts volunteering for `servers` whenever they are late, on the current runtime. An overloaded judge
    /// guarantees the owner of a connection the rate of one server, so each server needs a standby with a
    /// key and a client of its own to be safe from that.
    pub fn stand_by(client: &Client, standby: Party, servers: &[PartyKey], setup: Setup) -> Self {
        let role = Role::Standby(servers.iter().copied().collect());
        let player_runtime = Self::start(client, role, vec![standby], setup, 1);
        // Its servers may raise their speeds at any time, and do not tell it.
        player_runtime
            .0
            .shared
            .solver
            .plan(|scheduler| scheduler.keep_up_with(Speed::new(u64::MAX)));
        player_runtime
    }
}

impl PlayerRuntime<Challenger> {
    /// Starts playing every game of `challengers`, and doing their audits, on the current runtime.
    pub fn prosecute(client: &Client, challengers: Vec<Party>, setup: Setup) -> Self {
        // Keeping track of a move is a small part of working it out, so shards need be only few.
        let shards = if challengers.len() == 1 { 1 } else { setup.workers.count().get().isqrt() };
        Self::start(client, Role::Watchers { lot: setup.lot }, challengers, setup, shards)
    }

    /// Replays one more batch of an answer on the caller's thread, from `trace` if it has been begun.
    pub fn check(&self, transcript: &Arc<Transcript>, trace: Option<Box<dyn Trace>>) -> Check {
        // An audit is only one party's, and any others still need to be told of a lie.
        let gives_way = self.0.shared.parties.len() == 1;
        let check = self.0.shared.solver.check(transcript, trace, gives_way);
        if matches!(check, Check::Wrong) {
            self.0.shared.unchallenged.insert(transcript.answer);
        }
        check
    }

    /// The first answer from `from` on that has been found wrong, and whose challenge the judge has yet to
    /// accept or to refuse for good. `from` must never go back.
    pub async fn first_unchallenged(&self, from: AnswerNo) -> Option<AnswerNo> {
        self.0.shared.unchallenged.first(from, &self.0.shared.inboxes).await
    }

    /// See [`GameTracker::open_challenges`].
    pub async fn open_challenges(&self) -> impl Iterator<Item = AnswerNo> + use<> {
        self.0.shared.inboxes.ask_all(GameTracker::open_challenges).await.into_iter().flatten()
    }

    /// See [`GameTracker::answered_calls_before`].
    pub async fn answered_calls_before(&self) -> LogTime {
        let times = self.0.shared.inboxes.ask_all(GameTracker::answered_calls_before).await;
        times.into_iter().min().unwrap_or_default()
    }

    /// How far it is with its audit of `answer`. None if it has none, or no longer.
    pub fn audit_of(&self, answer: AnswerNo) -> Option<Audit> {
        self.0.shared.solver.audit_of(answer)
    }

    /// Has each of `challengers` challenge an answer, and keep trying while its window is open. While it
    /// [is too slow](Self::is_too_slow), that waits.
    pub fn challenge(&self, transcript: Arc<Transcript>, challengers: Vec<PartyNo>) {
        if self.puts_off(transcript.answer, &challengers) {
            return;
        }
        let (answer, solver) = (transcript.answer, self.0.shared.solver.clone());
        let call = move |tracker: &mut GameTracker| {
            tracker.challenge(&transcript, &challengers);
            solver.expect_pending_moves(transcript);
        };
        self.0.shared.inboxes.send(answer, Message::Call(Box::new(call)));
        self.0.shared.unchallenged.remove(answer);
    }

    /// Leaves an answer that a [check](Self::check) has found wrong unchallenged. Seats may then report past it.
    pub fn waive_challenge(&self, answer: AnswerNo) {
        self.0.shared.unchallenged.remove(answer);
    }

    /// Has a lone challenger challenge an answer that an earlier process found wrong. It needs no worker.
    /// The game is [inherited](Notice::Inherited), so the answer is replayed only for its moves.
    pub fn inherit_challenge(&self, transcript: Arc<Transcript>) {
        let solver = &self.0.shared.solver;
        if !solver.has_inherited(transcript.answer) {
            self.0.shared.unchallenged.insert(transcript.answer);
            solver.inherit(transcript.answer);
            self.challenge(transcript, vec![PartyNo(0)]);
        }
    }
}

impl<D> PlayerRuntime<D> {
    /// Each of the `shards` sends in its own order of deadlines, and they share a key's rate of moves
    /// equally. Opponents choose answers, and so can starve one shard. So only a crowd of challengers
    /// in one process, which is promised nothing, may have more than one.
    fn start(
        client: &Client,
        role: Role,
        parties: Vec<Party>,
        setup: Setup,
        shards: usize,
    ) -> Self {
        let keys: Vec<_> = parties.iter().map(Party::key).collect();
        let (params, strategy) = (client.genesis().settings, setup.strategy.clone());
        let takes_turns =
            matches!(role, Role::Watchers { .. }) && (2..=MOST_KEYS).contains(&keys.len());
        let tracker = || {
            let tracker = GameTracker::new(role.clone(), &keys, params, strategy.clone());
            if takes_turns { tracker.with_arrivals() } else { tracker }
        };
        let (inboxes, messages) = Inboxes::new(shards);
        let (inboxes, mut tasks) = (Arc::new(inboxes), JoinSet::new());
        let is_feed_urgent = watch::Sender::new(false);
        let feed = client.feed_with_urgency(tracker().topics(), is_feed_urgent.subscribe());
        tasks.spawn(inboxes.clone().forward_feed(feed));
        let to_shards = inboxes.clone();
        let deliver = move |solved: Solved| to_shards.send(solved.answer, Message::Move(solved));
        let shared = Arc::new(Shared {
            client: client.clone(),
            keys: keys.iter().copied().collect(),
            stands_by_for: match &role {
                Role::Standby(servers) => Some(servers.iter().copied().collect()),
                Role::Servers | Role::Watchers { .. } => None,
            },
            parties,
            solver: Solver::new(&setup, &client.genesis().settings, Box::new(deliver)),
            setup,
            inboxes,
            query_permits: Semaphore::new(MAX_QUERIES),
            urgent_permits: Semaphore::new(MAX_QUERIES),
            open_answers: AtomicUsize::new(0),
            is_feed_urgent,
            put_off: Mutex::default(),
            unchallenged: Default::default(),
        });
        for (number, messages) in messages.into_iter().enumerate() {
            tasks.spawn(Shard::new(shared.clone(), number, tracker()).run(messages));
        }
        tasks.spawn(keep_up_with_declared_speeds(shared.clone()));
        if let Role::Standby(servers) = role {
            for server in servers {
                tasks.spawn(naming::follow(shared.clone(), server));
            }
        }
        Self(Arc::new(Handle { shared, _tasks: tasks }), PhantomData)
    }

    /// Has `party`, which is one of its own, declare `speed`, and works at that pace from now on.
    pub async fn declare(&self, party: &Party, speed: Speed) -> Result<(), Refusal> {
        self.0.shared.solver.plan(|scheduler| scheduler.keep_up_with(speed));
        party.declare(speed).await
    }

    /// Offers a trace that is at hand anyway. It saves a replay if a game needs it before the memory
    /// is needed for something else.
    pub fn keep(&self, transcript: Arc<Transcript>, trace: Box<dyn Trace>) {
        self.0.shared.solver.keep(transcript, trace);
    }

    /// Has its workers call `step`, in the time that moves leave them, until that says that no more
    /// is left. A move may have to wait for one call, so each should be short.
    pub fn spare(&self, step: impl FnMut() -> bool + Send + 'static) -> SpareWork {
        self.0.shared.solver.spare(step)
    }

    /// What it was given to work with.
    pub fn setup(&self) -> &Setup {
        &self.0.shared.setup
    }

    /// Waits until its workers have nothing to do. Other work on the same processors should.
    pub async fn idle(&self) {
        self.0.shared.solver.idle().await;
    }

    /// Whether its moves have as many fetches under way as they may. Other reads of tokens should then keep to one
    /// query at a time, since all share the rate that the judge guarantees.
    pub fn is_busy_fetching(&self) -> bool {
        self.0.shared.solver.is_busy_fetching()
    }

    /// Its workers take up no more runs once those that they hold have so many positions together.
    /// Other replays in the same memory should keep to that too. It is never zero.
    pub fn hand_positions(&self) -> u64 {
        self.0.shared.setup.hand_positions()
    }

    /// What it has done and holds.
    pub fn stats(&self) -> Stats {
        let open_answers = self.0.shared.open_answers.load(Ordering::Relaxed);
        Stats { open_answers, ..self.0.shared.solver.stats() }
    }
}

/// A declaration outlasts a restart.
async fn keep_up_with_declared_speeds(shared: Arc<Shared>) {
    for party in &shared.parties {
        if let Some(account) = shared.client.account(party.key()).await
            && account.speed > Speed::FLOOR
        {
            shared.solver.plan(|scheduler| scheduler.keep_up_with(account.speed));
        }
    }
}

impl<D> Clone for PlayerRuntime<D> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.shared.solver.close();
    }
}
