//! Game trackers and the real rules, joined by a network that does its worst.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use tollgate_adversary::{Arena, Assignment, Cheat, Lie, Play, Plot, Rng};
use tollgate_model::{Engine, Model};
use tollgate_player::{GameTracker, PartyNo, Request, Role, Strategy, Trace, manifest};
use tollgate_protocol::{
    Addressed, AnswerNo, AnswerRef, AnswerView, Audiences, Bisection, Dissection, Event,
    GameParams, Identity, LogTime, Query, Refusal, Reply, Salt, Sampling, Task, Transaction,
    Transcript, Turn,
};
use tollgate_vm::tokens_root;

pub static TINY: LazyLock<Arc<Model>> = LazyLock::new(|| Arc::new(Model::tiny()));

pub const WINDOW_MS: u64 = 10_000;

/// What goes wrong between a game tracker and the judge.
#[derive(Clone, Copy, Default)]
pub struct Weather {
    /// Each message is late by up to this, so they pass one another.
    pub delay_ms: u32,
    /// Transactions that are lost, and as many again whose acknowledgements are.
    pub loss_percent: u32,
    /// Transactions that someone else has delivered first.
    pub replay_percent: u32,
    /// Events that never arrive, with no word of a gap.
    pub silent_loss_percent: u32,
}

type Errand = Box<dyn FnOnce(&mut Side, &mut World)>;

/// A set of parties, with their game tracker and all that is on its way to or from it.
pub struct Side {
    pub tracker: GameTracker,
    pub parties: Vec<Identity>,
    pub weather: Weather,
    /// Every transaction that it has sent.
    pub sent: Vec<Transaction>,
    /// Every event that its feed has brought.
    pub heard: Vec<Event>,
    pub rereads: usize,
    /// Every request that has been served.
    pub served: Vec<Request>,
    pub strategy: Arc<dyn Strategy>,
    traces: BTreeMap<AnswerNo, Box<dyn Trace>>,
    errands: BTreeMap<(LogTime, u64), Errand>,
    /// The feed is in order, however late.
    feed_until: LogTime,
}

pub struct World {
    pub arena: Arena,
    pub cheat: Arc<Cheat>,
    pub server: Identity,
    pub transcripts: Vec<Transcript>,
    pub rng: Rng,
    audiences: Audiences,
    errands: u64,
}

impl World {
    /// A server that has sold `wrong` wrong answers and then `right` right ones. Nobody has any
    /// allowance.
    pub fn new(seed: u64, wrong: u64, right: u64) -> Self {
        Self::with_arity(GameParams::default().arity, seed, wrong, right)
    }

    pub fn with_arity(arity: u8, seed: u64, wrong: u64, right: u64) -> Self {
        let settings = GameParams {
            arity,
            allowance_ms: 0,
            response_window_ms: WINDOW_MS,
            ..GameParams::default()
        };
        let mut arena = Arena::new(manifest(&TINY, "tiny"), settings);
        let plot = Plot { lie: Lie::Anywhere, play: Play::Prompt };
        let plan = move |_, task: &Task| (task.sampling.seed < wrong).then_some(plot);
        let (cheat, server) =
            (Cheat::new(Engine::single_threaded(TINY.clone()), seed, plan), arena.enlist("server"));
        let sell = |seed| {
            let (prompt, sampling) = (&[1, 2, 3][..], Sampling { seed, ..Sampling::GREEDY });
            let prompt_root = tokens_root(prompt);
            let task = &Task {
                prompt_len: 3,
                steering_len: 0,
                prompt_root,
                sampling,
                stop: vec![],
                max_tokens: 2,
                salt: Salt::NONE,
            };
            let order = arena.order(server.key(), task);
            let answer = (cheat.forge(order.id(arena.genesis.cluster), task, prompt))
                .unwrap_or_else(|| {
                    Assignment { engine: &Engine::single_threaded(TINY.clone()), task, prompt }
                        .truth()
                });
            arena.claim(&server, order, prompt, &answer).unwrap()
        };
        let transcripts = (0..wrong + right).map(sell).collect();
        let (rng, audiences) = (Rng::new(seed, &[]), Audiences::new(&settings));
        Self { arena, cheat, server, transcripts, rng, audiences, errands: 0 }
    }

    pub fn defence(&self) -> Side {
        let settings = self.arena.genesis.settings;
        let tracker =
            GameTracker::new(Role::Servers, &[self.server.key()], settings, self.cheat.clone());
        Side::new(tracker, vec![self.server.clone()], self.cheat.clone(), self.now())
    }

    /// The same name gives the same parties, as after a restart on an empty disk.
    pub fn challenger(&mut self, name: &str, size: u32, strategy: Arc<dyn Strategy>) -> Side {
        let parties: Vec<_> =
            (0..size).map(|no| self.arena.enlist(&format!("{name} {no}"))).collect();
        let keys: Vec<_> = parties.iter().map(Identity::key).collect();
        let settings = self.arena.genesis.settings;
        let role = Role::Watchers { lot: Some(Rng::new(0, &[name.as_bytes()]).bytes()) };
        let tracker = GameTracker::new(role, &keys, settings, strategy.clone());
        Side::new(tracker, parties, strategy, self.now())
    }

    /// Whoever joins a dispute after this has a game from the start, and does not follow.
    pub fn stop_following(&mut self) {
        self.arena.rules.without_backups();
    }

    pub fn now(&self) -> LogTime {
        self.arena.rules.now()
    }

    /// Moves on by one tick, and returns what has happened since the last.
    pub fn tick(&mut self) -> Vec<Addressed> {
        assert!(self.now() < LogTime(60 * WINDOW_MS), "the games are stuck");
        self.arena.rules.tick(self.arena.genesis.settings.max_tick_ms);
        let (events, insiders) = self.arena.rules.news();
        self.audiences.address(self.now(), events, &insiders)
    }

    /// As if every feed had moved to a replica that has just started from a snapshot.
    pub fn restart_feed(&mut self) {
        self.audiences = Audiences::new(&self.arena.genesis.settings);
    }

    pub fn view(&self, answer: u64) -> AnswerView {
        let query = Query::Answer { answer: AnswerRef::No(AnswerNo(answer)), games_from: 0 };
        let Reply::Answer(Some(view)) = self.arena.rules.query(&query) else { unreachable!() };
        view
    }

    fn chance(&mut self, percent: u32) -> bool {
        self.rng.below(100) < percent
    }
}

impl Side {
    pub fn challenge(&mut self, transcripts: &[Transcript]) {
        let everyone: Vec<_> = (0..self.parties.len() as u32).map(PartyNo).collect();
        for transcript in transcripts {
            self.tracker.challenge(transcript, &everyone);
        }
    }

    fn new(
        mut tracker: GameTracker,
        parties: Vec<Identity>,
        strategy: Arc<dyn Strategy>,
        now: LogTime,
    ) -> Self {
        tracker.handle_gap(now);
        let (weather, sent, heard, rereads, served, traces, errands) = Default::default();
        Self {
            tracker,
            parties,
            weather,
            sent,
            heard,
            rereads,
            served,
            strategy,
            traces,
            errands,
            feed_until: now,
        }
    }

    pub fn replies_sent(&self) -> usize {
        self.sent.iter().filter(|sent| matches!(sent, Transaction::Move(_))).count()
    }

    /// All its replies but those that pick a single step.
    pub fn dissections_sent(&self) -> usize {
        let none = Dissection::Stated([].into());
        let dissects = |sent: &&_| matches!(sent, Transaction::Move(it) if it.dissection != none);
        self.sent.iter().filter(dissects).count()
    }

    /// Hears of `events`, and does nothing about them yet.
    pub fn hear(&mut self, events: &[Addressed]) {
        let fresh = events.iter().filter(|it| !it.is_repeat());
        fresh.for_each(|it| self.tracker.handle_event(&it.event));
    }

    /// Hears of `events`, and does all that is due by now.
    pub fn step(&mut self, world: &mut World, events: &[Addressed]) {
        let (now, topics, lost) =
            (world.now(), self.tracker.topics(), self.weather.silent_loss_percent);
        let mut events = events.to_vec();
        let is_wanted = topics.filter();
        events.retain(|it| is_wanted(it) && !world.chance(lost));
        self.heard.extend(events.iter().map(|it| it.event.clone()));
        self.feed_until = self.feed_until.max(self.arrival(world));
        self.at(self.feed_until, world, move |side, _| {
            events.iter().for_each(|it| side.tracker.handle_event(&it.event));
            if lost == 0 {
                side.tracker.handle_feed_time(now);
            }
            side.tracker.handle_time(now);
        });
        loop {
            while let Some(request) = self.tracker.poll_request() {
                self.later(world, |side, world| side.serve(world, request));
            }
            while let Some((party, transactions)) = self.tracker.poll_transactions() {
                self.sent.extend(transactions.iter().cloned());
                self.later(world, move |side, world| side.deliver(world, party, transactions));
            }
            let Some(errand) = self.errands.first_entry().filter(|due| due.key().0 <= now) else {
                return;
            };
            errand.remove()(self, world);
        }
    }

    fn serve(&mut self, world: &mut World, request: Request) {
        self.served.push(request.clone());
        match request {
            Request::Respond(line, pending_move) => {
                let transcript = &world.transcripts[pending_move.answer.0 as usize];
                let trace = self.traces.entry(pending_move.answer);
                let trace = trace.or_insert_with(|| self.strategy.trace(transcript)).as_mut();
                let bisection = Bisection::new(TINY.graph(), world.arena.genesis.settings.arity)
                    .fitted_to(transcript.lengths());
                let made = match pending_move.turn {
                    Turn::Audit => self.strategy.audit(transcript, trace),
                    _ => self.strategy.respond(line, transcript, bisection, trace, &pending_move),
                };
                if let Some(transaction) = made {
                    self.tracker.handle_move(line, transaction);
                }
            }
            Request::ListLateServers(gaps) => {
                let reply = world.arena.rules.query(&Query::LateServers(AnswerNo(0)));
                let Reply::LateServers(page) = reply else { unreachable!() };
                self.later(world, move |side, _| {
                    side.tracker.handle_late_servers(gaps, page.items)
                });
            }
            Request::Reread(party, scope) => {
                let query = Query::PendingMoves {
                    party: self.parties[party.index()].key(),
                    scope: scope.clone(),
                };
                let Reply::PendingMoves(page) = world.arena.rules.query(&query) else {
                    unreachable!()
                };
                assert_eq!(page.next, None);
                self.rereads += 1;
                self.later(world, move |side, _| {
                    side.tracker.handle_pending_moves(party, &scope, page.items)
                });
            }
            Request::Close(answer, None) => {
                let AnswerView { status, .. } = world.view(answer.0);
                self.later(world, move |side, _| side.tracker.handle_status(answer, status));
            }
            Request::Promote(..)
            | Request::Withdraw(..)
            | Request::Close(..)
            | Request::Forget(_)
            | Request::ReportEnrolment(_) => {}
            Request::Report(_, answer, refusal) => panic!("{answer}: {refusal}"),
        }
    }

    fn deliver(&mut self, world: &mut World, party: PartyNo, transactions: Vec<Transaction>) {
        let (key, cluster) = (self.parties[party.index()].key(), world.arena.genesis.cluster);
        let [is_lost, is_unacknowledged] =
            [(); 2].map(|()| world.chance(self.weather.loss_percent));
        if world.chance(self.weather.replay_percent) {
            transactions
                .iter()
                .for_each(|transaction| _ = world.arena.rules.transact(key, transaction));
        }
        let busy = Err(Refusal::Busy { retry_after_ms: 50 });
        let outcome = |transaction: &Transaction| {
            let outcome = (!is_lost).then(|| world.arena.rules.transact(key, transaction));
            let outcome = outcome.filter(|_| !is_unacknowledged).unwrap_or(busy.clone());
            outcome.map(|done| done.seal(cluster, &self.parties[0]))
        };
        let outcomes: Vec<_> = transactions.iter().map(outcome).collect();
        self.later(world, move |side, _| {
            for (transaction, outcome) in transactions.into_iter().zip(outcomes) {
                side.tracker.handle_outcome(party, transaction, outcome);
            }
        });
    }

    fn arrival(&self, world: &mut World) -> LogTime {
        world.now().after(world.rng.below(self.weather.delay_ms + 1).into())
    }

    fn later(&mut self, world: &mut World, errand: impl FnOnce(&mut Self, &mut World) + 'static) {
        self.at(self.arrival(world), world, errand);
    }

    fn at(
        &mut self,
        time: LogTime,
        world: &mut World,
        errand: impl FnOnce(&mut Self, &mut World) + 'static,
    ) {
        world.errands += 1;
        self.errands.insert((time, world.errands), Box::new(errand));
    }
}
