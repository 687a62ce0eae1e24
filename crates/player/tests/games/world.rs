//! Game trackers around the real rules, on `tiny`, with a network that delays and reorders.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tollgate_model::{Model, Replay};
use tollgate_player::{
    GameTracker, Honest, Line, PartyNo, Request, Role, Strategy, Trace, manifest,
};
use tollgate_protocol::{
    AnswerNo, AnswerRef, AnswerView, Audiences, Bisection, CertifiedReceipt, ClusterId, Credits,
    Economics, Effect, Entropy, Filing, GameParams, Genesis, Identity, LogTime, Manifest, Order,
    PartyKey, Payload, PendingMove, Query, Refusal, Reply, Root, Salt, Sampling, Status, StepProof,
    Tariff, Task, Transaction, Transcript, Turn,
};
use tollgate_rules::{MemoryStore, Rules};
use tollgate_vm::tokens_root;

const CLUSTER: ClusterId = ClusterId([1; 32]);
const TICK_MS: u64 = 40;
pub const PARAMS: GameParams = GameParams {
    arity: 8,
    challenge_window_ms: 60_000,
    response_window_ms: 4000,
    allowance_ms: 8000,
    max_tick_ms: TICK_MS,
    retention_ms: 60_000,
    horizon_ms: GameParams::NO_HORIZON_MS,
};
pub const OPERATOR: u8 = 0;
const USER: u8 = 1;
pub const SERVER: u8 = 2;
const PARTIES: u8 = 12;

pub static HONEST: LazyLock<Honest> =
    LazyLock::new(|| Honest::single_threaded(Arc::new(Model::tiny())));

fn identity(party: u8) -> Identity {
    Identity::from_secret([party; 32])
}

pub fn key(party: u8) -> PartyKey {
    static KEYS: LazyLock<Vec<PartyKey>> =
        LazyLock::new(|| (0..PARTIES).map(|party| identity(party).key()).collect());
    KEYS[usize::from(party)]
}

/// An effect as a party is told it.
pub fn seal(effect: Effect) -> Effect<CertifiedReceipt> {
    effect.seal(CLUSTER, &identity(OPERATOR))
}

/// What is on its way to a game tracker.
type Delivery = Box<dyn FnOnce(&mut GameTracker)>;

pub struct Process {
    role: Role,
    keys: Vec<PartyKey>,
    strategy: Arc<dyn Strategy>,
    /// None while it is down.
    tracker: Option<GameTracker>,
    traces: BTreeMap<AnswerNo, Box<dyn Trace>>,
    inbox: Vec<(LogTime, Delivery)>,
    /// The answers that it challenges, whenever it starts.
    suspects: Vec<AnswerNo>,
    /// All that the judge has taken from it.
    pub sent: Vec<Transaction>,
    pub replays: usize,
    pub moves_worked_out: usize,
}

pub struct World {
    pub rules: Rules<MemoryStore>,
    /// By answer.
    payloads: Vec<Payload>,
    pub processes: Vec<Process>,
    pub rng: ChaCha8Rng,
    /// Whether the judge is busy at times, and what it says comes late and out of order.
    pub is_rough: bool,
    /// How long an outcome takes to come back.
    pub outcome_delay_ms: u64,
    /// The judge is too busy for every transaction of this key's.
    pub deaf_to: Option<PartyKey>,
    manifest: Manifest,
    audiences: Audiences,
    orders: u128,
}

macro_rules! ask {
    ($rules:expr, $kind:ident $query:tt) => {
        match $rules.query(&Query::$kind $query) {
            Reply::$kind(reply) => reply,
            other => panic!("the reply is of another kind: {other:?}"),
        }
    };
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut world = Self::private(seed);
        world.must(OPERATOR, Transaction::MakePublic);
        world
    }

    pub fn private(seed: u64) -> Self {
        let terms = Economics { seat_ration: 4, ..Economics::default() };
        let (operator, settings) = (key(OPERATOR), PARAMS);
        let genesis =
            Genesis { cluster: CLUSTER, operator, replicas: [operator; _], settings, terms };
        let mut world = Self {
            rules: Rules::open(MemoryStore::default(), &genesis).unwrap(),
            payloads: vec![],
            processes: vec![],
            rng: ChaCha8Rng::seed_from_u64(seed),
            is_rough: false,
            outcome_delay_ms: 0,
            deaf_to: None,
            manifest: manifest(HONEST.0.model(), "tiny"),
            audiences: Audiences::new(&PARAMS),
            orders: 0,
        };
        world.must(OPERATOR, Transaction::Register(Box::new(world.manifest.clone())));
        for party in USER..PARTIES {
            world.must(OPERATOR, Transaction::Issue { to: key(party), total: Credits(1 << 40) });
            world.must(party, Transaction::Stake { total: Credits(1 << 39) });
        }
        world
    }

    pub fn must(&mut self, party: u8, transaction: Transaction) -> Effect {
        self.rules.transact(key(party), &transaction).unwrap()
    }

    pub fn take_seat(&mut self, party: u8) {
        self.must(
            party,
            Transaction::Seat {
                version: 1 + self.rules.now().0,
                model: self.manifest.root(),
                is_taken: true,
            },
        );
    }

    /// A wrong answer has the right tokens, and another cache.
    pub fn sell(&mut self, is_right: bool, audit: bool) -> AnswerNo {
        let prompt = [1, 2, 3];
        let task = Task {
            prompt_len: 3,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 3,
            salt: Salt::NONE,
        };
        let mut run = Replay::new(&HONEST.0, &task, &prompt, &[0; 3]).unwrap();
        let output = run.output().to_vec();
        let cache_root = if is_right { run.cache_root() } else { Root::default() };
        self.orders += 1;
        let order = Order {
            nonce: self.orders.to_le_bytes(),
            server: key(SERVER),
            model: self.manifest.root(),
            task,
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
            expires_at: self.rules.now().after(1000),
            epoch: 0,
            audit,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let order = identity(USER).sign(CLUSTER, order);
        let Filing { claim, payload } =
            Filing::new(CLUSTER, &order, &self.manifest, &prompt, &output, cache_root);
        let Effect::Claimed(receipt) = self.must(SERVER, claim.into()) else {
            panic!("no receipt");
        };
        self.payloads.push((*payload).clone());
        receipt.answer
    }

    /// Starts a process, and gives its number.
    pub fn add(&mut self, role: Role, parties: &[u8], strategy: impl Strategy + 'static) -> usize {
        self.processes.push(Process {
            role,
            keys: parties.iter().copied().map(key).collect(),
            strategy: Arc::new(strategy),
            tracker: None,
            traces: BTreeMap::new(),
            inbox: vec![],
            suspects: vec![],
            sent: vec![],
            replays: 0,
            moves_worked_out: 0,
        });
        self.restart(self.processes.len() - 1);
        self.processes.len() - 1
    }

    pub fn kill(&mut self, process: usize) {
        let process = &mut self.processes[process];
        process.tracker = None;
        process.inbox.clear();
    }

    /// Has a process miss all that happens `meanwhile`, and then hear of a gap.
    pub fn cut_off(&mut self, process: usize, meanwhile: impl FnOnce(&mut Self)) {
        let mut tracker = self.processes[process].tracker.take().unwrap();
        meanwhile(self);
        tracker.handle_gap(self.rules.now());
        self.processes[process].tracker = Some(tracker);
    }

    pub fn tracker(&mut self, process: usize) -> &mut GameTracker {
        self.processes[process].tracker.as_mut().unwrap()
    }

    pub fn restart(&mut self, no: usize) {
        self.kill(no);
        let process = &mut self.processes[no];
        let mut tracker =
            GameTracker::new(process.role.clone(), &process.keys, PARAMS, process.strategy.clone());
        tracker.handle_gap(self.rules.now());
        process.tracker = Some(tracker);
        std::mem::take(&mut process.suspects)
            .into_iter()
            .for_each(|answer| self.challenge(no, answer));
    }

    pub fn challenge(&mut self, process: usize, answer: AnswerNo) {
        let process = &mut self.processes[process];
        process.suspects.push(answer);
        let parties = Vec::from_iter((0..process.keys.len() as u32).map(PartyNo));
        if let Some(tracker) = &mut process.tracker {
            tracker.challenge(&transcript(&self.rules, &self.payloads, answer), &parties);
        }
    }

    pub fn answer(&self, answer: AnswerNo) -> AnswerView {
        ask!(self.rules, Answer { answer: AnswerRef::No(answer), games_from: 0 }).unwrap()
    }

    pub fn transcript(&self, answer: AnswerNo) -> Transcript {
        transcript(&self.rules, &self.payloads, answer)
    }

    pub fn run_for(&mut self, ms: u64) {
        (0..ms / TICK_MS).for_each(|_| self.step());
    }

    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let end = self.rules.now().after(5 * PARAMS.challenge_window_ms);
        while !is_done(self) {
            assert!(self.rules.now() < end, "it never comes about");
            self.step();
        }
    }

    pub fn settle(&mut self, answer: AnswerNo) -> Status {
        self.run_until(|world| world.answer(answer).status != Status::Pending);
        self.answer(answer).status
    }

    /// No process that is up has anything left, once all answers are settled.
    pub fn assert_idle(&mut self) {
        self.run_for(PARAMS.allowance_ms);
        let mut trackers = self.processes.iter().filter_map(|process| process.tracker.as_ref());
        assert!(trackers.all(GameTracker::is_idle));
    }

    fn step(&mut self) {
        if let Some(before) = self.rules.awaits_draw() {
            self.rules.draw(before, Entropy(self.rng.random()));
        }
        self.rules.tick(TICK_MS);
        let now = self.rules.now();
        let (events, insiders) = self.rules.news();
        let told = self.audiences.address(now, events, &insiders);
        for no in 0..self.processes.len() {
            let Some(mut tracker) = self.processes[no].tracker.take() else { continue };
            tracker.handle_time(now);
            let topics = tracker.topics();
            let is_wanted = topics.filter();
            told.iter().filter(|it| is_wanted(it)).for_each(|it| tracker.handle_event(&it.event));
            tracker.handle_feed_time(now);
            let due = self.processes[no].inbox.extract_if(.., |(at, _)| *at <= now);
            due.for_each(|(_, deliver)| deliver(&mut tracker));
            while let Some(request) = tracker.poll_request() {
                self.serve(no, request);
            }
            while let Some((party, transactions)) = tracker.poll_transactions() {
                self.send(no, party, transactions);
            }
            self.processes[no].tracker = Some(tracker);
        }
    }

    fn deliver(&mut self, process: usize, delivery: impl FnOnce(&mut GameTracker) + 'static) {
        let delay_ms = if self.is_rough { self.rng.random_range(0..300) } else { 0 };
        self.processes[process].inbox.push((self.rules.now().after(delay_ms), Box::new(delivery)));
    }

    fn send(&mut self, process: usize, party: PartyNo, transactions: Vec<Transaction>) {
        let is_busy = self.is_rough && self.rng.random_ratio(1, 8);
        let is_busy = is_busy || self.deaf_to == Some(self.processes[process].keys[party.index()]);
        for transaction in transactions {
            let outcome = match is_busy {
                true => Err(Refusal::Busy { retry_after_ms: 50 }),
                false => {
                    self.rules.transact(self.processes[process].keys[party.index()], &transaction)
                }
            };
            self.processes[process].sent.extend(outcome.is_ok().then(|| transaction.clone()));
            let outcome = outcome.map(seal);
            self.deliver(process, move |tracker| {
                tracker.handle_outcome(party, transaction, outcome)
            });
            self.processes[process].inbox.last_mut().unwrap().0.0 += self.outcome_delay_ms;
        }
    }

    fn serve(&mut self, process: usize, request: Request) {
        match request {
            Request::Respond(line, pending_move) => {
                if let Some((made, proof)) = self.respond(process, line, &pending_move) {
                    self.deliver(process, move |tracker| match proof {
                        Some(proof) => tracker.handle_last_pick(line, made, proof),
                        None => tracker.handle_move(line, made),
                    });
                }
            }
            Request::Reread(party, scope) => {
                let key = self.processes[process].keys[party.index()];
                let moves =
                    ask!(self.rules, PendingMoves { party: key, scope: scope.clone() }).items;
                self.deliver(process, move |it| it.handle_pending_moves(party, &scope, moves));
            }
            Request::ListLateServers(gaps) => {
                let late = ask!(self.rules, LateServers(AnswerNo(0))).items;
                self.deliver(process, move |it| it.handle_late_servers(gaps, late));
            }
            Request::Close(answer, None) => {
                let status = self.answer(answer).status;
                self.deliver(process, move |tracker| tracker.handle_status(answer, status));
            }
            Request::Close(..)
            | Request::Promote(..)
            | Request::Withdraw(..)
            | Request::Forget(_)
            | Request::Report(..)
            | Request::ReportEnrolment(_) => {}
        }
    }

    fn respond(
        &mut self,
        process: usize,
        line: Line,
        owed: &PendingMove,
    ) -> Option<(Transaction, Option<Box<StepProof>>)> {
        let Process { strategy, traces, replays, .. } = &mut self.processes[process];
        let transcript = transcript(&self.rules, &self.payloads, owed.answer);
        let trace = traces.entry(owed.answer).or_insert_with(|| strategy.trace(&transcript));
        if owed.turn == Turn::Audit {
            *replays += 1;
            return Some((strategy.audit(&transcript, trace.as_mut())?, None));
        }
        let bisection = Bisection::new(&self.manifest.graph, PARAMS.arity);
        let made = strategy.respond(line, &transcript, bisection, trace.as_mut(), owed)?;
        let proof = strategy.early_proof(bisection, trace.as_mut(), owed, &made);
        self.processes[process].moves_worked_out += 1;
        Some((made, proof))
    }
}

fn transcript(rules: &Rules<MemoryStore>, payloads: &[Payload], answer: AnswerNo) -> Transcript {
    rules.kept_claim(answer).unwrap().join(payloads[answer.0 as usize].clone())
}
