//! Every kind of transaction, from anybody, with any numbers, in any order, on two models.
//!
//! Audits, seats, backups, standbys, volunteers, refunds, speeds and pruning all meet here. Nothing may
//! panic, no status may go back, credits are conserved, and in the end nothing is locked or owed. The
//! honest move only at the last moment, and never lose. A second judge keeps forgetting and restarting,
//! and must say the same.
//!
//! `RANDOM_PLAY_SEEDS=from..to` runs other seeds.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use tollgate_protocol::StepProof;

use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tollgate_protocol::*;
use tollgate_rules::{MemoryStore, Rules, Store, Table};
use tollgate_vm::{Depths, Image, Stage, StepBound, tokens_root};

use crate::counting::{Counting, Inspector};
use crate::harness::CLUSTER;
use crate::toy::{NODES, OUTPUT, PROMPT, Run, SALT, TOY, pass_under, task};

const OPERATOR: u32 = 0;
const USER: u32 = 1;
/// Sells only right answers. It may be lost for good, if its standby is honest.
const SERVER: u32 = 2;
const STANDBY: u32 = 3;
/// Both challenge only wrong answers. The first takes a seat.
const AUDITOR: u32 = 4;
const WATCHER: u32 = 5;
/// The rogues start here, and the first three of them sell most.
const ROGUES: u32 = 6;
const RICH: u64 = 1 << 50;

/// The honest run, and then some lies.
static RUNS: LazyLock<Vec<Run>> = LazyLock::new(|| {
    let lies = [(0, 0), (2, 1), (7, 2), (9, 20), (NODES - 1, 3)];
    [Run::honest()].into_iter().chain(lies.map(|(node, step)| Run::lying(node, step))).collect()
});

fn key(party: u32) -> PartyKey {
    PartyKey(*[party.to_be_bytes(); 8].as_flattened().as_array().unwrap())
}

/// The rules take signatures as checked.
fn signed<T>(party: u32, body: T) -> Signed<T> {
    Signed { body, signer: key(party), signature: [0; 64] }
}

macro_rules! ask {
    ($it:expr, $kind:ident $($query:tt)?) => {
        match $it.steady.query(&Query::$kind $($query)?) {
            Reply::$kind(reply) => reply,
            other => panic!("the reply is of another kind: {other:?}"),
        }
    };
}

struct Sold {
    server: u32,
    id: AnswerId,
    output: Vec<Token>,
    /// Its place in [`RUNS`], if it is on the toy model.
    run: Option<usize>,
    is_right: bool,
    status: Status,
    /// When it was last seen to be pending.
    pending_at: LogTime,
    /// Whether an honest party has challenged it.
    is_caught: bool,
    move_bound: u8,
    /// Its challengers and volunteers.
    challengers: Vec<u32>,
    /// The claim of its latest contest.
    contest: AssertionNo,
}

struct RandomPlay {
    rng: ChaCha8Rng,
    genesis: Genesis,
    steady: Rules<MemoryStore>,
    forgetful: Rules<Counting>,
    /// Whether that judge keeps disputes in the short form too. The steady one always does.
    has_duels: bool,
    audiences: Audiences,
    models: [Manifest; 2],
    parties: u32,
    sold: Vec<Sold>,
    /// The output and the run of each claim that has been sent.
    payloads: BTreeMap<PayloadId, (Vec<Token>, usize)>,
    /// Pieces that are held back, and transactions that may be sent again.
    dispute_cache: Vec<(u32, Transaction)>,
    nonce: u128,
    is_standby_honest: bool,
    is_server_lost: bool,
    seen: BTreeMap<String, u64>,
}

#[test]
fn no_sequence_of_any_transactions_stops_the_judge_or_costs_the_honest_anything() {
    run_seeds(RandomPlay::step);
}

#[test]
fn no_sequence_in_which_rogues_start_again_and_volunteer_costs_the_honest_anything() {
    run_seeds(|random_play| {
        random_play.step();
        random_play.challenge_again();
        random_play.volunteer();
    });
}

#[test]
fn nor_does_one_in_which_totals_are_raised_by_exact_amounts() {
    run_seeds(|random_play| {
        random_play.step();
        random_play.raise();
    });
}

#[test]
fn no_sequence_with_deposits_and_transfers_moves_credits_that_are_at_risk_or_moves_any_twice() {
    run_seeds(|random_play| {
        random_play.step();
        random_play.pay();
    });
}

#[test]
fn no_sequence_in_which_seats_report_late_or_falsely_costs_the_honest_anything() {
    run_seeds(|random_play| {
        random_play.step();
        random_play.report();
    });
}

fn run_seeds(step: fn(&mut RandomPlay)) {
    let seeds = std::env::var("RANDOM_PLAY_SEEDS").unwrap_or("0..40".into());
    let (from, to) = seeds.split_once("..").expect("write from..to");
    let mut seen = BTreeMap::<String, u64>::new();
    for seed in from.parse::<u64>().unwrap()..to.parse().unwrap() {
        let outcome = std::panic::catch_unwind(|| {
            let mut random_play = RandomPlay::new(seed);
            (0..700).for_each(|_| step(&mut random_play));
            random_play.finish()
        });
        let counts = outcome.unwrap_or_else(|_| panic!("seed {seed} failed"));
        counts.into_iter().for_each(|(what, count)| *seen.entry(what).or_default() += count);
    }
    seen.iter().for_each(|(what, count)| println!("{count:>10} {what}"));
}

/// The name of a value's variant.
fn name(value: &impl std::fmt::Debug) -> String {
    struct Word(String);
    impl std::fmt::Write for Word {
        fn write_str(&mut self, text: &str) -> std::fmt::Result {
            self.0.extend(text.chars().take_while(|it| it.is_alphanumeric()));
            Err(std::fmt::Error)
        }
    }
    let mut word = Word(String::new());
    _ = std::fmt::write(&mut word, format_args!("{value:?}"));
    word.0
}

fn forgetful(store: Counting, genesis: &Genesis, has_duels: bool) -> Rules<Counting> {
    let rules = Rules::open(store, genesis).unwrap();
    if has_duels { rules } else { rules.without_duels() }
}

impl RandomPlay {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let tick = *[40, 1000, 1000, 20_000_000].choose(&mut rng).unwrap();
        let settings = GameParams {
            arity: *[2, 3, 4, 32, GameParams::MAX_ARITY].choose(&mut rng).unwrap(),
            challenge_window_ms: tick * rng.random_range(10..120),
            response_window_ms: tick * rng.random_range(10..14),
            allowance_ms: tick * *[0, 3, 30].choose(&mut rng).unwrap(),
            max_tick_ms: tick,
            retention_ms: tick * rng.random_range(0..20),
            horizon_ms: *[10 * tick, GameParams::NO_HORIZON_MS].choose(&mut rng).unwrap(),
        };
        settings.check().unwrap();
        let terms = Economics {
            audit_share_ppm: *[0, MILLION / 2, MILLION].choose(&mut rng).unwrap(),
            audit_wait_ms: (tick * 50).min(LONGEST_AUDIT_WAIT_MS),
            seat_ration: 64,
            ..Economics::default()
        };
        let (operator, replicas) = (key(OPERATOR), [key(u32::MAX); REPLICAS]);
        let genesis = Genesis { cluster: CLUSTER, operator, replicas, settings, terms };

        let depths = Depths { program: 1, weights: 9, cache: rng.random_range(0..3), scratch: 2 };
        let mut other = Manifest {
            name: "other".to_owned(),
            image: Image::new(depths, Root::from([1; 32]), Root::from([2; 32])),
            vocabulary: u32::MAX,
            context: 2048,
            ..TOY.manifest.clone()
        };
        other.floor.move_ns = tick * 1_000_000 * rng.random_range(0..3);
        other.floor.steer_ns = 1000;
        let nodes = vec![StepBound { base: rng.random_range(2..99), per_position: 7 }];
        other.graph.stages = vec![Stage { repeat: rng.random_range(2..40), nodes }];

        let has_duels = seed.is_multiple_of(2);
        let mut it = Self {
            parties: ROGUES + *[3, 6, 12, 200, 600].choose(&mut rng).unwrap(),
            is_standby_honest: rng.random(),
            rng,
            steady: Rules::open(MemoryStore::default(), &genesis).unwrap(),
            forgetful: forgetful(Counting::default(), &genesis, has_duels),
            has_duels,
            audiences: Audiences::new(&settings),
            genesis,
            models: [TOY.manifest.clone(), other],
            sold: vec![],
            payloads: BTreeMap::new(),
            dispute_cache: vec![],
            nonce: 0,
            is_server_lost: false,
            seen: BTreeMap::new(),
        };
        it.transact(OPERATOR, Transaction::MakePublic).unwrap();
        for manifest in it.models.clone() {
            it.transact(OPERATOR, Transaction::Register(Box::new(manifest))).unwrap();
        }
        for party in USER..it.parties {
            it.transact(OPERATOR, Transaction::Issue { to: key(party), total: Credits(RICH) })
                .unwrap();
            it.transact(party, Transaction::Stake { total: Credits(RICH / 2) }).unwrap();
        }
        it.transact(SERVER, Transaction::NameStandby { version: 1, standby: Some(key(STANDBY)) })
            .unwrap();
        it
    }

    fn count(&mut self, what: String) {
        *self.seen.entry(what).or_default() += 1;
    }

    fn transact(&mut self, party: u32, transaction: Transaction) -> Result<Effect, Refusal> {
        Batch { transactions: vec![transaction.clone()] }.check_size()?;
        let screened = transaction.check(CLUSTER, key(party));
        screened.or_else(|why| if why == Refusal::BadSignature { Ok(()) } else { Err(why) })?;
        let before = self.rng.random_ratio(1, 300).then(|| {
            self.steady.save();
            self.steady.store().clone()
        });
        self.forget();
        let mut steady = Inspector::start();
        let outcome = self.steady.transact_observed(key(party), &transaction, &mut steady);
        let mut forgetful = Inspector::start();
        assert_eq!(
            outcome,
            self.forgetful.transact_observed(key(party), &transaction, &mut forgetful)
        );
        let events = self.hear();
        if outcome.is_err() {
            assert_eq!(events, 0, "{outcome:?} of {transaction:?} made events");
            if let Some(before) = before {
                self.steady.save();
                assert!(
                    before == *self.steady.store(),
                    "{outcome:?} of {transaction:?} changed state"
                );
            }
        }
        let said = outcome.as_ref().map_or_else(name, name);
        self.count(format!("{}: {said}", name(&transaction)));
        if let (Transaction::Claim(claim), Ok(Effect::Claimed(receipt))) = (&transaction, &outcome)
            && receipt.answer.0 == self.sold.len() as u64
        {
            self.note(party, claim, receipt.answer);
        }
        let started = match (&transaction, &outcome) {
            (
                Transaction::Challenge { answer, .. }
                | Transaction::Defend { answer, .. }
                | Transaction::StandBy { answer, .. },
                Ok(_),
            ) => vec![*answer],
            (Transaction::ChallengeMany { answers, .. }, Ok(Effect::Each(each))) => {
                answers.iter().zip(each).filter(|it| it.1.is_ok()).map(|it| it.0).collect()
            }
            _ => vec![],
        };
        for no in started {
            self.sold[no.0 as usize].challengers.push(party);
            self.sold[no.0 as usize].is_caught |= [AUDITOR, WATCHER].contains(&party);
        }
        if self.rng.random_ratio(1, 20) {
            self.dispute_cache.push((party, transaction));
        }
        outcome
    }

    fn note(&mut self, server: u32, claim: &Claim, no: AnswerNo) {
        let order = &claim.order.body;
        let (output, run) = self.payloads[&self.steady.kept_claim(no).unwrap().payload_id].clone();
        let manifest = self.models.iter().find(|it| it.root() == order.model).unwrap();
        let is_toy = order.model == TOY.manifest.root();
        let run = RUNS.iter().position(|it| it.cache_root() == RUNS[run].cache_root());
        self.sold.push(Sold {
            server,
            id: claim.id(),
            is_right: is_toy && run == Some(0) && output == OUTPUT,
            output,
            run: is_toy.then_some(run.unwrap_or(1)),
            status: Status::Pending,
            pending_at: self.steady.now(),
            is_caught: false,
            move_bound: Bisection::new(&manifest.graph, self.genesis.settings.arity)
                .move_bound(claim.lengths()),
            challengers: vec![],
            contest: AssertionNo(0),
        });
    }

    fn forget(&mut self) {
        let rules = &mut self.forgetful;
        match self.rng.random_range(0..6) {
            0 => rules.save_ahead(self.rng.random_range(0..=rules.unsaved_bytes())),
            1 => rules.shed(self.rng.random_range(0..=rules.held_bytes())),
            2 => rules.shed(0),
            _ => {}
        }
    }

    /// Restarts from a store that has dropped all that it may.
    fn restart(&mut self) {
        self.forgetful.save();
        let mut store = self.forgetful.store().clone();
        for no in 0..ask!(self, Overview).pruned_before.0 {
            store.delete(Table::Stories, &no.to_be_bytes());
        }
        self.forgetful = forgetful(store, &self.genesis, self.has_duels);
    }

    fn hear(&mut self) -> usize {
        let (events, insiders) = self.steady.news();
        assert!((events.clone(), insiders.clone()) == self.forgetful.news());
        for event in &events {
            let what = match event {
                Event::Audit { audit, .. } => format!("event Audit {}", audit.status),
                Event::Settled { status, .. } => format!("event Settled {status:?}"),
                Event::Dismissed { by, .. } => format!("event Dismissed {by}"),
                _ => format!("event {}", name(event)),
            };
            self.count(what);
            if let Event::Dismissed { party, .. } = event {
                assert!(![key(AUDITOR), key(WATCHER)].contains(party), "{event:?}");
            }
            if let Event::Asserted { answer, assertion, .. } = event
                && assertion.dissection.is_empty()
                && assertion.interval.lone_step().is_none()
            {
                self.sold[answer.0 as usize].contest = assertion.parent;
            }
        }
        let count = events.len();
        let told = self.audiences.address(self.steady.now(), events, &insiders);
        self.assert_no_subscriber_passes_over_what_it_wants(&told);
        count
    }

    fn assert_no_subscriber_passes_over_what_it_wants(&self, told: &[Addressed]) {
        let onlooker = Topics { games: true, ..Topics::default() };
        let narrowed = (0..ROGUES + 4).take_while(|_| !told.is_empty()).map(key).flat_map(|key| {
            let challenger = Topics { challengers: [key].into(), ..onlooker.clone() };
            [challenger, Topics { servers: [key].into(), ..Topics::default() }]
        });
        for topics in narrowed.chain([onlooker.clone()]) {
            let is_wanted = topics.filter();
            for addressed in told.iter().filter(|it| is_wanted(it)) {
                assert!(addressed.interest().meets(topics.interest()), "{addressed:?}");
            }
        }
    }

    fn extreme(&mut self) -> u64 {
        let large = [255, u32::MAX.into(), 1 << 40, RICH, 1 << 62, 1 << 63, u64::MAX - 1, u64::MAX];
        match self.rng.random_range(0..3) {
            0 => *large.choose(&mut self.rng).unwrap(),
            _ => self.rng.random_range(0..4),
        }
    }

    fn mostly(&mut self, usual: u64) -> u64 {
        if self.rng.random_ratio(1, 12) { self.extreme() } else { usual }
    }

    fn rogue(&mut self) -> u32 {
        match self.rng.random_range(0..40) {
            0 => u32::MAX - 1,
            1..25 => self.rng.random_range(ROGUES..self.parties.min(ROGUES + 8)),
            _ => self.rng.random_range(ROGUES..self.parties),
        }
    }

    /// Mostly one of the latest that are pending.
    fn answer(&mut self) -> AnswerNo {
        let pending = Vec::from_iter(self.pending());
        let latest = &pending[pending.len().saturating_sub(self.rng.random_range(1..9))..];
        let usual = latest.choose(&mut self.rng).map_or(0, |no| no.0);
        AnswerNo(self.mostly(usual))
    }

    fn pending(&self) -> impl Iterator<Item = AnswerNo> {
        let pending = (0..).zip(&self.sold).filter(|(_, it)| it.status == Status::Pending);
        pending.map(|(no, _)| AnswerNo(no))
    }

    fn account(&self, party: u32) -> Option<AccountView> {
        ask!(self, Account(key(party)))
    }

    fn pending_moves(&self, party: u32, no: AnswerNo) -> Vec<PendingMove> {
        ask!(self, PendingMoves { party: key(party), scope: Scope::Only(vec![no]) }).items
    }

    fn step(&mut self) {
        let (no, rogue) = (self.answer(), self.rogue());
        match self.rng.random_range(0..200) {
            0..5 => self.sell(SERVER),
            5..16 => {
                let seller = self.rng.random_range(ROGUES..ROGUES + 3);
                self.sell(if rogue.is_multiple_of(5) { rogue } else { seller });
            }
            16..36 => {
                let refunds = self.rng.random();
                _ = self.transact(rogue, Transaction::Challenge { answer: no, refunds });
            }
            36..39 => {
                let most = self.rng.random_range(1..self.parties);
                for party in (ROGUES..self.parties).rev().take(most as usize) {
                    _ = self.transact(party, Transaction::challenge(no));
                }
            }
            39..42 => {
                let count = self.rng.random_range(1..6);
                let mut numbers = Vec::from_iter((0..count).map(|_| self.answer()));
                numbers.sort();
                for answers in Answers::pack(numbers) {
                    _ = self.transact(
                        rogue,
                        Transaction::ChallengeMany { answers, refunds: count > 2 },
                    );
                }
            }
            42..85 => (0..self.rng.random_range(1..5)).for_each(|_| self.play(no)),
            85..100 => self.defend(no),
            100..106 => self.watch(no),
            106..118 => self.audit(),
            118..130 => self.sit(rogue),
            130..140 => self.meddle(rogue, no),
            140..147 => self.manage(rogue),
            147..152 => self.govern(rogue),
            152..156 if !self.dispute_cache.is_empty() => {
                let place = self.rng.random_range(0..self.dispute_cache.len());
                let (party, transaction) = self.dispute_cache.swap_remove(place);
                _ = self.transact(party, transaction);
            }
            156 => self.contradict(rogue, no),
            157..160 => self.restart(),
            160..163 => self.question(rogue, no),
            163..178 => self.draw(),
            178..184 => self.tick(0),
            184 if self.rng.random_ratio(1, 4) => self.is_server_lost = self.is_standby_honest,
            185..197 => {
                let step_ms = self.rng.random_range(0..=self.genesis.settings.max_tick_ms);
                let step_ms = self.mostly(step_ms);
                self.tick(step_ms);
            }
            _ => (0..self.rng.random_range(0..15)).for_each(|_| self.tick(u64::MAX)),
        }
        self.check();
    }

    fn sell(&mut self, server: u32) {
        let is_honest = server == SERVER;
        let is_toy = is_honest || self.rng.random_ratio(2, 3);
        let (mut task, mut input, mut output) = (task(), PROMPT.to_vec(), OUTPUT.to_vec());
        let run = if is_honest { 0 } else { self.rng.random_range(0..RUNS.len()) };
        if !is_toy {
            let lens = [(); 3].map(|()| *[1u32, 2, 255, 257, 900].choose(&mut self.rng).unwrap());
            let steering = lens[1] - 1;
            input = Vec::from_iter((0..lens[0] + steering).map(|_| self.rng.random::<u32>() >> 1));
            output = vec![1 << self.rng.random_range(0..31); lens[2] as usize];
            task = Task {
                prompt_len: self.mostly(lens[0].into()) as u32,
                steering_len: self.mostly(steering.into()) as u32,
                prompt_root: tokens_root(&input),
                max_tokens: self.mostly(lens[2].into()) as u32,
                stop: vec![3; self.rng.random_range(0..10)],
                ..task
            };
        } else if !is_honest && self.rng.random_ratio(1, 5) {
            output = [vec![9], vec![0, 9], vec![0, 1, 0]].choose(&mut self.rng).unwrap().clone();
        }
        let manifest = self.models[usize::from(!is_toy)].clone();
        self.nonce += u128::from(is_honest || self.rng.random_ratio(19, 20));
        let expiry = self.steady.now().0 + 30 * self.genesis.settings.max_tick_ms;
        let order = Order {
            nonce: self.nonce.to_le_bytes(),
            server: key(server),
            model: manifest.root(),
            task,
            tariff: Tariff {
                prompt_token: Credits(self.mostly(1)),
                output_token: Credits(self.mostly(4)),
            },
            expires_at: LogTime(self.mostly(expiry)),
            epoch: 0,
            audit: self.rng.random_ratio(1, 3),
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let user = *[USER, USER, server, self.rogue()].choose(&mut self.rng).unwrap();
        let order = signed(user, order);
        let filing =
            Filing::new(CLUSTER, &order, &manifest, &input, &output, RUNS[run].cache_root())
                .with_pass_lock(&RUNS[run].cache_children());
        self.payloads.insert(filing.claim.payload_id(), (output, run));
        // Its payload is not checked, so the rules meet every header.
        if is_honest || self.rng.random_ratio(9, 10) {
            _ = self.transact(server, filing.claim.into());
        } else {
            self.dispute_cache.push((server, filing.claim.into()));
        }
    }

    /// The move of one who believes in run number `run`, or of one who plays at random.
    fn answer_to(&mut self, pending_move: &PendingMove, run: Option<usize>) -> Option<Transaction> {
        let PendingMove { answer, assertion, interval, .. } = *pending_move;
        let claimed = self.sold[answer.0 as usize].run;
        let graph = &self.models[usize::from(claimed.is_none())].graph;
        let bisection = Bisection::new(graph, self.genesis.settings.arity);
        Some(match (&pending_move.turn, run.filter(|_| claimed.is_some())) {
            (Turn::Wait, _) => return None,
            (Turn::Reply(_), Some(run)) => RUNS[run].respond(bisection, pending_move)?,
            (Turn::Reply(stated), None) => {
                let segment = self.rng.random_range(0..=stated.len()) as u8;
                let picked = bisection.segment(interval, segment).filter(|_| !stated.is_empty());
                let cuts = bisection.cuts(picked.unwrap_or(interval));
                let made_up = Fingerprint([self.rng.random_range(0..2); 16]);
                let dissection = Dissection::Stated(cuts.map(|_| made_up).collect());
                Transaction::Move(Move { answer, reply_to: assertion, segment, dissection })
            }
            (Turn::Prove, run) => {
                let (node, step) = interval.lone_step().unwrap();
                Transaction::Prove {
                    answer,
                    assertion,
                    proof: RUNS[run.or(claimed)?].prove(node, step),
                }
            }
            (Turn::Audit, _) if run == Some(0) && !self.sold[answer.0 as usize].is_right => {
                Transaction::Challenge { answer, refunds: true }
            }
            (Turn::Audit, _) => RUNS[claimed.unwrap_or(0)].pass(answer),
        })
    }

    /// Some of an answer's false challengers and volunteers move, and then its server may.
    fn play(&mut self, no: AnswerNo) {
        let Some(sold) = self.sold.get(no.0 as usize) else { return };
        let mut challengers = sold.challengers.clone();
        challengers.retain(|&party| party >= ROGUES);
        let count = challengers.len().div_ceil(1 << self.rng.random_range(0..4));
        for party in Vec::from_iter(challengers.sample(&mut self.rng, count).copied()) {
            let belief = Some(party as usize % 9).filter(|&run| run < RUNS.len());
            let pending_move = self.pending_moves(party, no).pop();
            if let Some(transaction) =
                pending_move.and_then(|pending_move| self.answer_to(&pending_move, belief))
            {
                _ = self.transact(party, transaction);
            }
        }
        if self.rng.random() {
            self.defend(no);
        }
    }

    fn defend(&mut self, no: AnswerNo) {
        let Some(&Sold { server, run, .. }) = self.sold.get(no.0 as usize) else { return };
        let standby = self.account(server).unwrap().standby;
        let standby = standby.map(|key| u32::from_be_bytes(*key.0.first_chunk().unwrap()));
        let is_standby = self.rng.random_ratio(1, 3) || (server == SERVER && self.is_server_lost);
        let party = standby.filter(|_| is_standby).unwrap_or(server);
        let is_true = match party {
            SERVER => true,
            STANDBY => self.is_standby_honest,
            _ => self.rng.random_ratio(19, 20),
        };
        if party != server {
            let contest = self.sold[no.0 as usize].contest;
            _ = self.enrol(party, no, contest);
        }
        for pending_move in self.pending_moves(server, no) {
            if pending_move.side == Side::Server
                && self.rng.random_ratio(9, 10)
                && let Some(transaction) = self.answer_to(&pending_move, run.filter(|_| is_true))
            {
                _ = self.transact(party, transaction);
            }
        }
    }

    /// An honest challenge of a wrong answer is refused only if it is late or has been made.
    fn watch(&mut self, no: AnswerNo) {
        if self.sold.get(no.0 as usize).is_none_or(|it| it.is_right || it.run.is_none()) {
            return;
        }
        let party = *[AUDITOR, WATCHER].choose(&mut self.rng).unwrap();
        let view = ask!(self, Answer { answer: AnswerRef::No(no), games_from: 0 }).unwrap();
        match self.transact(party, Transaction::Challenge { answer: no, refunds: true }) {
            Ok(_)
            | Err(Refusal::Repeated | Refusal::Unfunded { .. } | Refusal::NotBonded { .. }) => {}
            Err(Refusal::Settled(_)) => assert_ne!(view.status, Status::Pending),
            Err(Refusal::Late) => assert!(view.now >= view.receipt.window_closes_at),
            Err(refusal) => panic!("an honest challenge got {refusal:?}"),
        }
    }

    /// Rogues that hold audits pass them, rightly or not, or challenge them.
    fn audit(&mut self) {
        for no in Vec::from_iter(self.pending()) {
            let view = ask!(self, Answer { answer: AnswerRef::No(no), games_from: u64::MAX });
            let Some(auditor) = view.unwrap().audit.and_then(|audit| audit.auditor) else {
                continue;
            };
            let party = u32::from_be_bytes(*auditor.0.first_chunk().unwrap());
            let run = self.sold[no.0 as usize].run.unwrap_or(0);
            match self.rng.random_range(0..6) {
                _ if party < ROGUES => {}
                0 => _ = self.transact(party, RUNS[run].pass(no)),
                1 | 2 => {
                    _ = self
                        .transact(party, Transaction::Challenge { answer: no, refunds: run > 2 })
                }
                _ => {}
            }
        }
    }

    fn sit(&mut self, rogue: u32) {
        let party = if self.rng.random_ratio(1, 8) { AUDITOR } else { rogue };
        let model =
            self.models[usize::from(party != AUDITOR && self.rng.random_ratio(1, 3))].root();
        let is_taken = self.rng.random_ratio(3, 4);
        let version = self.next_seat_version(party, model);
        let change = if is_taken || version.is_multiple_of(2) {
            Transaction::Seat { version, model, is_taken }
        } else {
            Transaction::SuspendSeat { version, model }
        };
        _ = self.transact(party, change);
    }

    fn next_seat_version(&self, party: u32, model: Root) -> u64 {
        let seats = self.account(party).map_or(vec![], |account| account.seats);
        seats.iter().find(|seat| seat.model == model).map_or(0, |seat| seat.version) + 1
    }

    fn challenge_again(&mut self) {
        let answer = self.answer();
        let challengers = self.sold.get(answer.0 as usize).map_or(&[][..], |it| &it.challengers);
        let party = challengers.choose(&mut self.rng).copied().filter(|&party| party >= ROGUES);
        let party = party.unwrap_or_else(|| self.rogue());
        let serial = self.rng.random_range(1..3);
        let serial = self.mostly(serial) as u32;
        let refunds = self.rng.random();
        _ = self.transact(party, Transaction::ChallengeAgain { answer, refunds, serial });
    }

    fn volunteer(&mut self) {
        let (answer, party) = (self.answer(), self.rogue());
        let contest = self.sold.get(answer.0 as usize).map_or(0, |it| it.contest.0);
        let contest = AssertionNo(self.mostly(contest.into()) as u32);
        _ = self.enrol(party, answer, contest);
    }

    /// Enrols `party` as the server's standby if it is named, and otherwise as a volunteer.
    fn enrol(
        &mut self,
        party: u32,
        answer: AnswerNo,
        contest: AssertionNo,
    ) -> Result<Effect, Refusal> {
        match self.transact(party, Transaction::StandBy { answer, contest }) {
            Err(Refusal::NotStandby) => {
                self.transact(party, Transaction::Defend { answer, contest })
            }
            outcome => outcome,
        }
    }

    fn report(&mut self) {
        let party = if self.rng.random_ratio(1, 8) { AUDITOR } else { self.rogue() };
        let model = self.models[usize::from(self.rng.random_ratio(1, 3))].root();
        let [checked_before, answered_before] = [(); 2].map(|()| {
            let age_ms = self.rng.random_range(0..2 * self.genesis.settings.challenge_window_ms);
            LogTime(self.mostly(self.steady.now().0.saturating_sub(age_ms)))
        });
        let reach = Reach { checked_before, answered_before };
        _ = self.transact(party, Transaction::Report { model, reach });
    }

    fn raise(&mut self) {
        let rogue = self.rogue();
        let total = [Total::Staked, Total::Unstaked, Total::Issued(key(rogue))];
        let total = *total.choose(&mut self.rng).unwrap();
        let is_operator = matches!(total, Total::Issued(_)) && self.rng.random_ratio(9, 10);
        // The one rogue without an account stays so, since the last count of credits leaves it out.
        let signer = if is_operator && rogue < self.parties { OPERATOR } else { rogue };
        let read = |it: &Self| total.of(it.account(rogue).map(|it| it.funds).unwrap_or_default());
        let before = read(self);
        let from = Credits(self.mostly(before.0));
        let to = from + Credits(self.mostly(1000));
        let [transaction, rival] =
            [(); 2].map(|()| Transaction::Raise { total, from, to, id: self.rng.random() });
        if self.transact(signer, transaction.clone()).is_ok() {
            assert_eq!(self.transact(signer, transaction), Err(Refusal::Repeated));
            assert_eq!(self.transact(signer, rival), Err(Refusal::Overtaken));
            assert_eq!((before, read(self)), (from, to));
        } else {
            assert_eq!(read(self), before);
        }
    }

    fn pay(&mut self) {
        let (from, to) = (self.rogue(), self.rogue());
        let funds = |it: &Self, party| it.account(party).map(|it| it.funds).unwrap_or_default();
        let before = [from, to].map(|party| funds(self, party));
        let amount = Credits(self.mostly(before[0].balance.0 / 2));
        let reference = Reference::of(&self.rng.random_range(0..500).to_string());
        let expiry = Expiry { at: LogTime(self.mostly(u64::MAX)), epoch: 0 };
        let payment = Payment { to: key(to), amount, reference, expiry };
        // The one rogue without an account stays so, since the last count of credits leaves it out.
        let is_deposit = to < self.parties && from != to && self.rng.random_ratio(1, 20);
        let is_redemption = !is_deposit && self.rng.random_ratio(1, 4);
        let redemption = Redemption { amount, reference, memo: "cash".into() }.into();
        if is_redemption {
            let decision = Decision::Window { epoch: 0, is_open: true }.into();
            _ = self.transact(OPERATOR, Transaction::Decide { version: 1, decision });
        }
        let (signer, transaction) = match is_deposit {
            true => (OPERATOR, Transaction::Deposit(payment)),
            false if is_redemption => (from, Transaction::Redeem { redemption, expiry }),
            false => (from, Transaction::Transfer(payment)),
        };
        let mut expected = before;
        if self.transact(signer, transaction.clone()).is_ok() {
            assert_eq!(self.transact(signer, transaction), Err(Refusal::Repeated));
            if !is_redemption {
                expected[1].balance += amount;
            } else if from == to {
                expected[1].balance -= amount;
            }
            match is_deposit {
                true => expected[1].total_issued += amount,
                false => expected[0].balance -= amount,
            }
        }
        assert_eq!([from, to].map(|party| funds(self, party)), expected);
    }

    /// A move that is made up, by anybody but the honest.
    fn meddle(&mut self, rogue: u32, answer: AnswerNo) {
        let [a, b, c] = [(); 3].map(|()| self.extreme() as u32);
        let server = self.sold.get(answer.0 as usize).map(|it| it.server);
        let party = server.filter(|&it| it != SERVER && self.rng.random()).unwrap_or(rogue);
        let pending_move = server.and_then(|server| self.pending_moves(server, answer).pop());
        let assertion =
            pending_move.filter(|_| c % 3 == 0).map_or(AssertionNo(a), |it| it.assertion);
        let junk = Root::from([a as u8; 32]);
        let stated = Dissection::Stated(vec![Fingerprint([0; 16]); c as usize % 128].into());
        let reply = |dissection| {
            Transaction::Move(Move { answer, reply_to: assertion, segment: b as u8, dissection })
        };
        let transaction = match self.rng.random_range(0..4) {
            0 => reply(Dissection::Named(stated.hash())),
            1 => reply(stated),
            2 => Transaction::Prove {
                answer,
                assertion,
                proof: StepProof::of_no_step(&vec![c as u8; c as usize % 4000]).into(),
            },
            _ => pass_under(PassLock::NONE, answer, [junk; 2]),
        };
        _ = self.transact(party, transaction);
    }

    fn manage(&mut self, rogue: u32) {
        let Some(account) = self.account(rogue) else {
            let version = self.extreme();
            _ = self.transact(rogue, Transaction::Stake { total: Credits(version) });
            _ = self.transact(rogue, Transaction::Unstake { total: Credits(version) });
            _ = self.transact(rogue, Transaction::Declare { version, speed: Speed::FLOOR });
            _ = self.transact(rogue, Transaction::Offer { version, offer: None });
            _ = self.transact(rogue, Transaction::NameStandby { version, standby: None });
            return;
        };
        let (funds, number) = (account.funds, self.extreme());
        let transaction = match self.rng.random_range(0..6) {
            0 => Transaction::Stake {
                total: funds.total_staked + Credits(self.mostly(funds.balance.0)),
            },
            1 => Transaction::Unstake {
                total: funds.total_unstaked + Credits(self.mostly(funds.stake.0)),
            },
            2 => {
                let version = self.mostly(account.speed_version.saturating_add(1));
                match number % 3 {
                    0 => Transaction::DeclareLeastMove { version, time: Work(number) },
                    _ => Transaction::Declare { version, speed: Speed::new(number) },
                }
            }
            3 => {
                let offer = Offer {
                    name: "x".repeat(number as usize % 70),
                    endpoint: String::new(),
                    model: self.models[number as usize % 2].root(),
                    tariff: Tariff { prompt_token: Credits(number), output_token: Credits(number) },
                    cache_discount: 0,
                };
                let version = self.mostly(account.offer_version.saturating_add(1));
                Transaction::Offer {
                    version,
                    offer: self.rng.random_ratio(1, 3).then(|| Box::new(offer)),
                }
            }
            _ => {
                let standby = self.rng.random_ratio(5, 6).then(|| key(self.rogue()));
                Transaction::NameStandby { version: account.standby_version + 1, standby }
            }
        };
        _ = self.transact(rogue, transaction);
    }

    fn govern(&mut self, rogue: u32) {
        let signer = if self.rng.random_ratio(1, 10) { rogue } else { OPERATOR };
        let overview = ask!(self, Overview);
        let transaction = match self.rng.random_range(0..8) {
            0 | 1 => {
                let tick = self.genesis.settings.max_tick_ms;
                let [bond, replay, fee] =
                    [5000, 4000, 40].map(|most| self.rng.random_range(0..most));
                let terms = Economics {
                    min_stake: Credits(self.mostly(100_000)),
                    bond: Credits(self.mostly(bond)),
                    collateral_multiple: self.mostly(100) as u32,
                    replay_per_work_s: Credits(self.mostly(replay)),
                    fee_per_work_ms: Credits(self.mostly(fee)),
                    burn_percent: self.rng.random_range(0..=100),
                    offer_lifetime_ms: self.mostly(3_600_000),
                    audit_share_ppm: *[0, MILLION / 2, MILLION].choose(&mut self.rng).unwrap(),
                    seat_ration: self.mostly(64) as u32,
                    seat_bond_replays: self.mostly(100) as u32,
                    audit_wait_ms: (tick * self.rng.random_range(0..99)).min(LONGEST_AUDIT_WAIT_MS),
                };
                Transaction::Amend { version: overview.terms_version + 1, terms: Box::new(terms) }
            }
            2..5 => {
                let party = if self.rng.random_ratio(1, 6) { AUDITOR } else { rogue };
                let last = self.account(party).and_then(|account| account.permit);
                let version = last.map_or(0, |last| last.version) + 1;
                let permit = Permit { version, is_granted: self.rng.random() };
                Transaction::Permit { to: key(party), permit }
            }
            5 => Transaction::Issue { to: key(USER), total: Credits(self.extreme()) },
            _ => Transaction::Prune { before: AnswerNo(self.mostly(overview.prunable_before.0)) },
        };
        let outcome = self.transact(signer, transaction);
        assert!(signer == OPERATOR || outcome.is_err());
    }

    fn contradict(&mut self, rogue: u32, no: AnswerNo) {
        let start = self.mostly(0) as u32;
        let Some(sold) = self.sold.get(no.0 as usize) else { return };
        let signer = if sold.server == SERVER { rogue } else { sold.server };
        let excerpt = signed(signer, SignedTokens { id: sold.id, start, tokens: vec![7] });
        if let Some(evidence) = Equivocation::find(no, &excerpt, &sold.output, SALT) {
            _ = self.transact(rogue, Transaction::Contradict(evidence.into()));
        }
    }

    fn question(&mut self, rogue: u32, answer: AnswerNo) {
        let (from, party) = (self.extreme(), key(rogue));
        let id = self.sold.get(answer.0 as usize).map_or(AnswerId([0; 32]), |it| it.id);
        for query in [
            Query::Overview,
            Query::Staffing,
            Query::LateServers(AnswerNo(from)),
            Query::Refunds(AnswerNo(from)),
            Query::Account(party),
            Query::Offers { from },
            Query::Answer { answer: AnswerRef::No(answer), games_from: from },
            Query::Answer { answer: AnswerRef::Id(id), games_from: 0 },
            Query::Purchase { user: party, id },
            Query::GameHistory { answer, challenger: party },
            Query::PendingMoves { party, scope: Scope::From(AnswerNo(from)) },
        ] {
            self.forget();
            assert_eq!(self.steady.query(&query), self.forgetful.query(&query), "{query:?}");
        }
        [rogue, SERVER, STANDBY, AUDITOR, WATCHER]
            .into_iter()
            .for_each(|party| self.compare_owed_moves(party));
        for scope in [Scope::From(AnswerNo(from)), Scope::Only(vec![answer, AnswerNo(from)])] {
            self.forget();
            assert_eq!(self.steady.kept_claims(&scope), self.forgetful.kept_claims(&scope));
        }
        assert_eq!(self.steady.live_answers(), self.forgetful.live_answers());
    }

    /// The index of owed moves is made anew at a restart, and must list just what the disputes hold.
    fn compare_owed_moves(&self, party: u32) {
        let all =
            (0..self.sold.len() as u64).flat_map(|no| self.pending_moves(party, AnswerNo(no)));
        let mut owed = Vec::from_iter(all.filter(|it| it.sequence.is_some()));
        owed.sort_by_key(|it| it.sequence);
        let (party, server) = (key(party), key(SERVER));
        for debtor in [party, server] {
            let (mut listed, mut parts) = (vec![], vec![[SequenceNo(0), SequenceNo(u64::MAX)]]);
            while let Some([from, before]) = parts.pop() {
                let query = Query::OwedMoves { party, debtor, from, before };
                assert_eq!(self.steady.query(&query), self.forgetful.query(&query));
                let page = ask!(self, OwedMoves { party, debtor, from, before });
                listed.extend(page.items);
                parts.extend(page.bounds.windows(2).rev().map(|it| [it[0], it[1]]));
            }
            let expected = owed.iter().filter(|it| it.standby_for.unwrap_or(party) == debtor);
            assert_eq!(listed, Vec::from_iter(expected.cloned()));
        }
    }

    fn draw(&mut self) {
        assert_eq!(self.steady.awaits_draw(), self.forgetful.awaits_draw());
        let before = AnswerNo(self.mostly(self.sold.len() as u64));
        let entropy = Entropy(self.rng.random());
        self.forget();
        self.steady.draw_observed(before, entropy, &mut Inspector::start());
        self.forgetful.draw_observed(before, entropy, &mut Inspector::start());
        self.hear();
    }

    /// Lets time go by, once the honest have made the moves that cannot wait for that.
    fn tick(&mut self, step_ms: u64) {
        let then = self.steady.now().after(step_ms.min(self.genesis.settings.max_tick_ms));
        for no in Vec::from_iter(self.pending()) {
            for party in [SERVER, AUDITOR, WATCHER] {
                let is_due = |pending_move: &PendingMove| {
                    pending_move.deadline.is_some_and(|due| due < then)
                };
                for mut pending_move in self.pending_moves(party, no).into_iter().filter(is_due) {
                    let mut signer = party;
                    if party == SERVER && self.is_server_lost {
                        let contest = self.sold[no.0 as usize].contest;
                        _ = self.enrol(STANDBY, no, contest);
                        signer = STANDBY;
                        pending_move.standby_for = Some(key(SERVER));
                    }
                    // An earlier move may have ended the contest, and a standby makes none for its server.
                    // One that has only spent some of the allowance leaves this one owed.
                    let allowance_ms = pending_move.allowance_ms;
                    let is_it = |it| PendingMove { allowance_ms, ..it } == pending_move;
                    if !self.pending_moves(signer, no).into_iter().any(is_it) {
                        continue;
                    }
                    let transaction = self.answer_to(&pending_move, Some(0)).unwrap();
                    let outcome = self.transact(signer, transaction);
                    assert!(outcome.is_ok(), "{party} got {outcome:?} for {pending_move:?}");
                }
            }
        }
        self.forget();
        let before = self.steady.now();
        self.steady.tick_observed(step_ms, &mut Inspector::start());
        self.forgetful.tick_observed(step_ms, &mut Inspector::start());
        assert!(self.steady.now() >= before);
        assert_eq!(self.steady.has_deferred(), self.forgetful.has_deferred());
        self.hear();
    }

    fn check(&mut self) {
        let is_thorough = self.rng.random_ratio(1, 20);
        let staffing = ask!(self, Staffing);
        let frontier_of = |model| staffing.iter().find(|it| it.model == model).unwrap().frontier;
        for (no, place) in (0..).map(AnswerNo).zip(0..self.sold.len()) {
            if self.sold[place].status != Status::Pending && !is_thorough {
                continue;
            }
            let games_from = if is_thorough { 0 } else { u64::MAX };
            let view = ask!(self, Answer { answer: AnswerRef::No(no), games_from }).unwrap();
            let sold = &mut self.sold[place];
            assert!([Status::Pending, view.status].contains(&sold.status), "{no} went back");
            sold.status = view.status;
            assert!(view.games.items.iter().all(|game| game.moves < sold.move_bound));
            match view.status {
                Status::Final => {
                    assert!(!sold.is_caught, "{no} was caught, and is final");
                    assert!(view.now >= view.receipt.window_closes_at);
                    assert!(view.receipt.claimed_at < frontier_of(view.model));
                    assert!(view.audit.is_none_or(|audit| !audit.status.is_open()));
                }
                Status::Overturned(_) => assert_ne!(sold.server, SERVER, "{no} was right"),
                Status::Pending => sold.pending_at = view.now,
            }
            let due_at = sold.pending_at.after(self.genesis.settings.retention_ms);
            if is_thorough && (view.status == Status::Pending || view.now < due_at) {
                let found = self.steady.kept_claims(&Scope::Only(vec![no])).items;
                assert_eq!(found.len(), 1, "{no} has lost its tokens too soon");
            }
        }
    }

    fn finish(mut self) -> BTreeMap<String, u64> {
        let mut ticks = 0;
        while self.pending().next().is_some() || self.steady.has_deferred() {
            if self.steady.awaits_draw().is_some() {
                self.draw();
            }
            self.tick(u64::MAX);
            self.check();
            ticks += 1;
            assert!(ticks < 200_000, "{:?} are never settled", Vec::from_iter(self.pending()));
        }
        let pruned_at = self.steady.now().after(self.genesis.settings.retention_ms);
        while self.steady.now() < pruned_at {
            self.tick(u64::MAX);
        }
        self.tick(0);
        while self.steady.has_deferred() {
            self.tick(0);
        }
        let mut held = Credits::ZERO;
        for party in USER..self.parties {
            for SeatView { model, .. } in self.account(party).unwrap().seats {
                let version = self.next_seat_version(party, model);
                self.transact(party, Transaction::Seat { version, model, is_taken: false })
                    .unwrap();
            }
            let it = self.account(party).unwrap();
            let left = [it.funds.locked.0, it.funds.escrowed.0, it.owed_work.0, it.owed_moves];
            assert_eq!((left, it.load.0, it.recent.challenged), ([0; 4], 0, 0), "{it:?}");
            assert!(party >= ROGUES || it.record.seats_lost == 0, "{it:?}");
            held += it.funds.balance + it.funds.stake;
        }
        let Overview { issued, burned, redeemed, counts, .. } = ask!(self, Overview);
        assert_eq!((held + burned + redeemed, counts.open_games), (issued, 0));
        assert_eq!(counts.paid + counts.overturned, counts.claimed);
        self.steady.save();
        self.forgetful.save();
        for table in [Table::Singles, Table::Accounts, Table::Answers] {
            let [mut steady, mut forgetful] = [vec![], vec![]];
            self.steady.store().scan(table, |row| steady.push(row.to_vec()));
            self.forgetful.store().scan(table, |row| forgetful.push(row.to_vec()));
            assert!(steady == forgetful, "the judges differ in {table:?}");
        }
        self.assert_empty(Table::Disputes);
        self.assert_empty(Table::Dissections);
        let due_at = self.steady.now().after(self.genesis.settings.retention_ms);
        while self.steady.now() < due_at || self.steady.has_deferred() {
            self.tick(due_at.since(self.steady.now()));
            self.check();
        }
        self.assert_empty(Table::KeptTokens);
        self.seen
    }

    fn assert_empty(&self, table: Table) {
        self.steady.store().scan(table, |_| panic!("a row of {table:?} is left over"));
        self.forgetful.store().scan(table, |_| panic!("a row of {table:?} is left over"));
    }
}
