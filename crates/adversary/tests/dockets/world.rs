//! Dockets and the real rules, joined by a network that does its worst.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use tollgate_adversary::{Arena, Assignment, Cheat, Dice, Lie, Play, Plot};
use tollgate_model::{Engine, Model};
use tollgate_player::{Defence, Docket, PartyNo, Prosecution, Request, Strategy, Trace, manifest};
use tollgate_protocol::{
    Act, Addressed, AnswerNo, AnswerRef, AnswerView, Audiences, Course, Event, Identity, LogTime,
    Query, Refusal, Reply, Sampling, Settings, Task, Transcript,
};
use tollgate_vm::tokens_root;

pub static TINY: LazyLock<Arc<Model>> = LazyLock::new(|| Arc::new(Model::tiny()));

pub const WINDOW_MS: u64 = 10_000;

/// What goes wrong between a docket and the judge.
#[derive(Clone, Copy, Default)]
pub struct Weather {
    /// Each message is late by up to this, so they pass one another.
    pub delay_ms: u32,
    /// Acts that are lost, and as many again whose acknowledgements are.
    pub loss_percent: u32,
    /// Acts that someone else has delivered first.
    pub replay_percent: u32,
    /// Events that never arrive, with no word of a gap.
    pub silent_loss_percent: u32,
}

type Errand<D> = Box<dyn FnOnce(&mut Side<D>, &mut World)>;

/// A set of parties, with their docket and all that is on its way to or from it.
pub struct Side<D> {
    pub docket: D,
    pub parties: Vec<Identity>,
    pub weather: Weather,
    /// Every act that it has sent.
    pub sent: Vec<Act>,
    /// Every event that its feed has brought.
    pub heard: Vec<Event>,
    pub rereads: usize,
    /// Every request that has been served.
    pub served: Vec<Request>,
    pub strategy: Arc<dyn Strategy>,
    traces: BTreeMap<AnswerNo, Box<dyn Trace>>,
    errands: BTreeMap<(LogTime, u64), Errand<D>>,
    /// The feed is in order, however late.
    feed_until: LogTime,
}

pub struct World {
    pub arena: Arena,
    pub cheat: Arc<Cheat>,
    pub server: Identity,
    pub transcripts: Vec<Transcript>,
    pub dice: Dice,
    audiences: Audiences,
    errands: u64,
}

impl World {
    /// A server that has sold `wrong` wrong answers and then `right` right ones. Nobody has any
    /// allowance.
    pub fn new(seed: u64, wrong: u64, right: u64) -> Self {
        Self::with_arity(Settings::default().arity, seed, wrong, right)
    }

    pub fn with_arity(arity: u8, seed: u64, wrong: u64, right: u64) -> Self {
        let settings = Settings {
            arity,
            allowance_ms: 0,
            response_window_ms: WINDOW_MS,
            ..Settings::default()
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
        let (dice, audiences) = (Dice::new(seed, &[]), Audiences::new(&settings));
        Self { arena, cheat, server, transcripts, dice, audiences, errands: 0 }
    }

    pub fn defence(&self) -> Side<Defence> {
        let docket = Defence::new(&[self.server.key()]);
        Side::new(docket, vec![self.server.clone()], self.cheat.clone(), self.now())
    }

    /// The same name gives the same parties, as after a restart on an empty disk.
    pub fn prosecution(
        &mut self,
        name: &str,
        size: u32,
        strategy: Arc<dyn Strategy>,
    ) -> Side<Prosecution> {
        let parties: Vec<_> =
            (0..size).map(|no| self.arena.enlist(&format!("{name} {no}"))).collect();
        let keys: Vec<_> = parties.iter().map(Identity::key).collect();
        let settings = self.arena.genesis.settings;
        let docket = Prosecution::new(&keys, TINY.graph().clone(), settings, strategy.clone());
        Side::new(docket, parties, strategy, self.now())
    }

    /// Whoever joins a dispute after this has a game from the start, and does not follow.
    pub fn stop_following(&mut self) {
        let amend = Act::Amend { version: 1, terms: self.arena.genesis.terms.into() };
        self.arena.rules.act(self.arena.genesis.operator, &amend).unwrap();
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
        self.dice.below(100) < percent
    }
}

impl Side<Prosecution> {
    pub fn challenge(&mut self, transcripts: &[Transcript]) {
        let everyone: Vec<_> = (0..self.parties.len() as u32).map(PartyNo).collect();
        for transcript in transcripts {
            self.docket.challenge(transcript, &everyone);
        }
    }
}

impl<D: Docket + 'static> Side<D> {
    fn new(
        mut docket: D,
        parties: Vec<Identity>,
        strategy: Arc<dyn Strategy>,
        now: LogTime,
    ) -> Self {
        docket.handle_gap(now);
        let (weather, sent, heard, rereads, served, traces, errands) = Default::default();
        Self {
            docket,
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

    /// Hears of `events`, and does nothing about them yet.
    pub fn hear(&mut self, events: &[Addressed]) {
        let fresh = events.iter().filter(|it| !it.is_repeat());
        fresh.for_each(|it| self.docket.handle_event(&it.event));
    }

    /// Hears of `events`, and does all that is due by now.
    pub fn step(&mut self, world: &mut World, events: &[Addressed]) {
        let (now, topics, lost) =
            (world.now(), self.docket.topics(), self.weather.silent_loss_percent);
        let mut events = events.to_vec();
        let is_wanted = topics.filter();
        events.retain(|it| is_wanted(it) && !world.chance(lost));
        self.heard.extend(events.iter().map(|it| it.event.clone()));
        self.feed_until = self.feed_until.max(self.arrival(world));
        self.at(self.feed_until, world, move |side, _| {
            events.iter().for_each(|it| side.docket.handle_event(&it.event));
            if lost == 0 {
                side.docket.handle_feed_time(now);
            }
            side.docket.handle_time(now);
        });
        loop {
            while let Some(request) = self.docket.poll_request() {
                self.later(world, |side, world| side.serve(world, request));
            }
            while let Some((party, acts)) = self.docket.poll_acts() {
                self.sent.extend(acts.iter().cloned());
                self.later(world, move |side, world| side.deliver(world, party, acts));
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
            Request::Respond(line, duty) => {
                let transcript = &world.transcripts[duty.answer.0 as usize];
                let trace = self.traces.entry(duty.answer);
                let trace = trace.or_insert_with(|| self.strategy.trace(transcript)).as_mut();
                let course = Course::new(TINY.graph(), world.arena.genesis.settings.arity);
                if let Some(act) = self.strategy.respond(line, transcript, course, trace, &duty) {
                    self.docket.handle_move(line, duty.interval, act);
                }
            }
            Request::Reread(party, scope) => {
                let query = Query::Duties {
                    party: self.parties[party.index()].key(),
                    scope: scope.clone(),
                };
                let Reply::Duties(page) = world.arena.rules.query(&query) else { unreachable!() };
                assert_eq!(page.next, None);
                self.rereads += 1;
                self.later(world, move |side, _| {
                    side.docket.handle_duties(party, &scope, page.items)
                });
            }
            Request::Close(answer, None) => {
                let AnswerView { status, now, .. } = world.view(answer.0);
                self.later(world, move |side, _| side.docket.handle_status(answer, status, now));
            }
            Request::Promote(..)
            | Request::Withdraw(..)
            | Request::Close(..)
            | Request::Forget(_) => {}
            Request::Report(_, answer, refusal) => panic!("{answer}: {refusal}"),
        }
    }

    fn deliver(&mut self, world: &mut World, party: PartyNo, acts: Vec<Act>) {
        let (key, cluster) = (self.parties[party.index()].key(), world.arena.genesis.cluster);
        let [is_lost, is_unacknowledged] =
            [(); 2].map(|()| world.chance(self.weather.loss_percent));
        if world.chance(self.weather.replay_percent) {
            acts.iter().for_each(|act| _ = world.arena.rules.act(key, act));
        }
        let busy = Err(Refusal::Busy { retry_after_ms: 50 });
        let outcome = |act: &Act| {
            let outcome = (!is_lost).then(|| world.arena.rules.act(key, act));
            let outcome = outcome.filter(|_| !is_unacknowledged).unwrap_or(busy.clone());
            outcome.map(|done| done.seal(cluster, &self.parties[0]))
        };
        let outcomes: Vec<_> = acts.iter().map(outcome).collect();
        self.later(world, move |side, _| {
            for (act, outcome) in acts.into_iter().zip(outcomes) {
                side.docket.handle_outcome(party, act, outcome);
            }
        });
    }

    fn arrival(&self, world: &mut World) -> LogTime {
        world.now().after(world.dice.below(self.weather.delay_ms + 1).into())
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
