//! A crowd that plays at random, early, late and out of turn, faster than the judge does its
//! deferred steps.
//!
//! Every outcome and every credit is held against the [`Reference`]. A second judge, which is for ever
//! forgetting and restarting, must say the same, and at the same cost by the work meter. And the honest
//! move only at the last moment.

use proptest::prelude::*;
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tollgate_protocol::{
    AnswerNo, AssertionNo, Bisection, Credits, Economics, Effect, Equivocation, Event, GameParams,
    NodeIndex, PendingMove, Refusal, Side, SignedTokens, Status, Transaction, Turn,
};
use tollgate_rules::Store;

use crate::counting::{Counting, Inspector, MOST_ROWS, reads};
use crate::harness::*;
use crate::reference::{Day, Reference};
use crate::toy::{NODES, OUTPUT, Run, SALT, TOY};

/// The outcome of `transaction`, and what each of its checks cost.
fn inspect<S: Store>(
    room: &mut Harness<S>,
    party: Party,
    transaction: &Transaction,
) -> (Result<Effect, Refusal>, Vec<u64>) {
    let (key, screened) = (party.key(), transaction.check(CLUSTER, party.key()));
    let mut inspector = Inspector::start();
    let outcome =
        screened.and_then(|()| room.rules.transact_observed(key, transaction, &mut inspector));
    (outcome, inspector.costs_ns)
}

struct Case {
    run: Run,
    is_right: bool,
    /// Whether the server meets every deadline. It does if it is right.
    is_defended: bool,
    reference: Reference,
}

struct Riot {
    rng: ChaCha8Rng,
    steady: Harness,
    forgetful: Harness<Counting>,
    /// All but [`WATCHER`], who is honest, from [`SERVER`] on.
    crowd: Vec<Party>,
    honest: Run,
    cases: Vec<Case>,
    /// How many moves the judge has been heard to count.
    counted: u64,
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(48) })]

    #[test]
    fn a_hostile_crowd_gets_the_outcomes_and_the_credits_that_the_plain_rules_give(seed: u64) {
        let mut riot = Riot::new(seed);
        (0..120).for_each(|_| riot.step());
        riot.finish();
    }
}

impl Riot {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let settings = GameParams {
            arity: *[2, 3, 4, 32, GameParams::MAX_ARITY].choose(&mut rng).unwrap(),
            challenge_window_ms: rng.random_range(20_000..200_000),
            allowance_ms: *[0, 30_000].choose(&mut rng).unwrap(),
            max_tick_ms: 1000,
            ..SETTINGS
        };
        let parties = *[8, 100, 300, 900].choose(&mut rng).unwrap();
        let mut riot = Self {
            rng,
            steady: Harness::with(settings, parties),
            forgetful: Harness::over(Counting::default(), settings, parties),
            crowd: (SERVER.0..parties).map(Party).filter(|&party| party != WATCHER).collect(),
            honest: Run::honest(),
            cases: vec![],
            counted: 0,
        };
        for party in [WATCHER, RIVAL] {
            let keep_for_refunds = Transaction::Unstake { total: PRICE.times(1000) };
            riot.steady.must(party, keep_for_refunds.clone());
            riot.forgetful.must(party, keep_for_refunds);
        }
        riot.sell();
        riot
    }

    fn step(&mut self) {
        let no = AnswerNo(
            self.rng.random_range(0..self.cases.len()).max(self.cases.len().saturating_sub(2))
                as u64,
        );
        match self.rng.random_range(0..200) {
            0..6 => self.sell(),
            6..10 => self.amend(),
            10 => self.contradict(no),
            11..14 => self.forgetful.restart(),
            14..20 => self.watch(no),
            20..50 => {
                for party in self.some() {
                    self.transact(
                        party,
                        &Transaction::Challenge { answer: no, refunds: party == RIVAL },
                    );
                }
            }
            50..110 => self.some().into_iter().for_each(|party| self.play(party, no)),
            110..160 => self.defend(no),
            160..170 => (0..20).for_each(|_| self.meddle(no)),
            170..185 => self.tick(0),
            185..190 => self.rest(),
            _ => (0..self.rng.random_range(0..25)).for_each(|_| self.tick(1000)),
        }
    }

    /// Some of the crowd, in no order.
    fn some(&mut self) -> Vec<Party> {
        let count = self.crowd.len() >> self.rng.random_range(0..3);
        self.crowd.sample(&mut self.rng, count).copied().collect()
    }

    fn day(&self) -> Day {
        let (now, quote) = (self.steady.rules.now(), self.steady.quote());
        Day {
            now,
            quote,
            burn_percent: self.steady.overview().terms.burn_percent,
            takes_followers: self.steady.takes_followers,
        }
    }

    fn bisection(&self) -> Bisection<'static> {
        Bisection::new(&TOY.manifest.graph, self.steady.genesis.settings.arity)
    }

    fn sell(&mut self) {
        let node = self.rng.random_range(0..NODES);
        let step = self.rng.random_range(0..TOY.manifest.graph.steps(NodeIndex(node)));
        let is_right = self.rng.random_ratio(1, 3);
        let run = if is_right { self.honest.clone() } else { Run::lying(node, step) };
        let answer = self.steady.sell(&run);
        assert_eq!(answer, self.forgetful.sell(&run));
        let claimed = self.steady.answer(answer).receipt.root;
        let reference = Reference::new(&self.steady.genesis.settings, claimed, self.day());
        let is_defended = is_right || self.rng.random();
        self.cases.push(Case { run, is_right, is_defended, reference });
        self.hear();
    }

    fn amend(&mut self) {
        if self.rng.random_ratio(1, 3) {
            self.steady.stop_following();
            self.forgetful.stop_following();
        }
        let terms = Box::new(Economics {
            bond: Credits(self.rng.random_range(0..5000)),
            collateral_multiple: self.rng.random_range(0..200),
            replay_per_work_s: Credits(self.rng.random_range(0..4000)),
            fee_per_work_ms: Credits(self.rng.random_range(0..40)),
            burn_percent: self.rng.random_range(1..100),
            ..Economics::default()
        });
        let transaction =
            Transaction::Amend { version: self.steady.overview().terms_version + 1, terms };
        assert_eq!(
            self.steady.must(OPERATOR, transaction.clone()),
            self.forgetful.must(OPERATOR, transaction)
        );
    }

    fn contradict(&mut self, no: AnswerNo) {
        let excerpt =
            SignedTokens { id: self.steady.answer(no).receipt.id, start: 0, tokens: vec![1] };
        let evidence =
            Equivocation::find(no, &SERVER.identity().sign(CLUSTER, excerpt), &OUTPUT, SALT);
        if !self.cases[no.0 as usize].is_right {
            self.transact(USER, &Transaction::Contradict(evidence.unwrap().into()));
        }
    }

    fn watch(&mut self, no: AnswerNo) {
        if !self.cases[no.0 as usize].is_right {
            self.transact(WATCHER, &Transaction::Challenge { answer: no, refunds: true });
        }
    }

    /// The server's run has the move at an assertion, whether or not that is due.
    fn move_at(&self, answer: AnswerNo, no: usize, segment: Option<u8>) -> Transaction {
        let case = &self.cases[answer.0 as usize];
        let at = &case.reference.assertions[no];
        let interval = at.span.interval;
        let is_step = interval.lone_step().is_some();
        let at = PendingMove {
            answer,
            side: at.side,
            assertion: AssertionNo(no as u32),
            interval,
            turn: if is_step { Turn::Prove } else { Turn::Reply(at.dissection.clone()) },
            deadline: None,
            sequence: None,
            following: None,
            standby_for: None,
            allowance_ms: None,
        };
        match segment.filter(|_| !is_step) {
            Some(segment) => case.run.pick(self.bisection(), &at, segment),
            None => case.run.respond(self.bisection(), &at).unwrap(),
        }
    }

    /// The party picks any segment, or now and then proves the step that it has come to.
    fn play(&mut self, party: Party, answer: AnswerNo) {
        let reference = &self.cases[answer.0 as usize].reference;
        let Some(game) = reference.games.get(&party.key()) else { return };
        let no = reference.place_of(game);
        let at = &reference.assertions[no];
        let is_step = at.span.interval.lone_step().is_some();
        if if is_step { self.rng.random_ratio(1, 30) } else { at.side == Side::Server } {
            let segment = self.rng.random_range(0..=at.dissection.len() as u8);
            self.transact(party, &self.move_at(answer, no, Some(segment)));
        }
    }

    fn defend(&mut self, answer: AnswerNo) {
        let clocks = self.cases[answer.0 as usize].reference.clocks.keys();
        let owed = clocks.filter(|it| it.1 == Side::Server && self.rng.random_ratio(9, 10));
        for no in Vec::from_iter(owed.map(|it| it.2)) {
            self.transact(SERVER, &self.move_at(answer, no, None));
        }
    }

    /// A move at any assertion, whether or not it is due or has been made.
    fn meddle(&mut self, answer: AnswerNo) {
        let (assertions, rng) =
            (&self.cases[answer.0 as usize].reference.assertions, &mut self.rng);
        if assertions.is_empty() {
            return;
        }
        let no = rng.random_range(0..assertions.len());
        let party = *[SERVER, *self.crowd.choose(rng).unwrap()].choose(rng).unwrap();
        let segment = *[None, Some(0), Some(1), Some(2), Some(u8::MAX)].choose(rng).unwrap();
        // A server that picked at random would throw right answers away.
        let is_defence = party == SERVER && assertions[no].side == Side::Challenger;
        let segment = segment.filter(|&segment| !is_defence || segment == u8::MAX);
        self.transact(party, &self.move_at(answer, no, segment));
    }

    fn transact(&mut self, party: Party, transaction: &Transaction) {
        let (day, no) = (self.day(), transaction.answer().unwrap());
        let (expected, steady_costs) = inspect(&mut self.steady, party, transaction);
        self.cases[no.0 as usize].reference.check(day, party.key(), transaction, &expected);
        self.forget();
        let ((outcome, costs), read) = reads(|| inspect(&mut self.forgetful, party, transaction));
        assert_eq!(outcome, expected);
        assert_eq!(costs, steady_costs, "{transaction:?}");
        assert!(read.rows <= MOST_ROWS, "{read:?} for {transaction:?}");
        assert!(party != WATCHER || !matches!(outcome, Err(Refusal::GameOver)));
        self.hear();
    }

    fn forget(&mut self) {
        let rules = &mut self.forgetful.rules;
        match self.rng.random_range(0..4) {
            0 => rules.save_ahead(self.rng.random_range(0..=rules.unsaved_bytes())),
            1 => rules.shed(self.rng.random_range(0..=rules.held_bytes())),
            2 => rules.shed(0),
            _ => {}
        }
    }

    fn hear(&mut self) {
        let (day, events) = (self.day(), self.steady.rules.events());
        assert_eq!(events, self.forgetful.rules.events());
        for event in &events {
            if let Event::Demanded { sequence, .. } = event {
                self.counted += 1;
                assert_eq!(sequence.0, self.counted);
            }
            self.cases[event.answer().0 as usize].reference.hear(day, event);
        }
    }

    /// Lets `step_ms` go by, once the honest have made the moves that cannot wait for that.
    fn tick(&mut self, step_ms: u64) {
        let then = self.steady.rules.now().after(step_ms);
        for no in (0..self.cases.len() as u64).map(AnswerNo) {
            for pending_move in self.steady.pending_moves(SERVER, no) {
                let is_due =
                    pending_move.side == Side::Server && pending_move.deadline < Some(then);
                if is_due && self.cases[no.0 as usize].is_defended {
                    self.transact(
                        SERVER,
                        &self.move_at(no, pending_move.assertion.0 as usize, None),
                    );
                }
            }
            let deadline = self
                .steady
                .pending_moves(WATCHER, no)
                .pop()
                .and_then(|pending_move| pending_move.deadline);
            if deadline.is_some_and(|deadline| deadline < then) {
                self.transact(WATCHER, &self.steady.next_move(WATCHER, no, &self.honest).unwrap());
            }
        }
        self.forget();
        let mut steady = Inspector::start();
        self.steady.rules.tick_observed(step_ms, &mut steady);
        let mut forgetful = Inspector::start();
        self.forgetful.rules.tick_observed(step_ms, &mut forgetful);
        assert_eq!(steady.costs_ns, forgetful.costs_ns);
        self.hear();
    }

    /// Once the deferred steps are done, no game is forgotten: each has a clock running, or waits
    /// for one, or follows.
    fn rest(&mut self) {
        while self.steady.rules.has_deferred() {
            self.tick(0);
        }
        let day @ Day { now, .. } = self.day();
        for (no, Case { reference, .. }) in (0..).map(AnswerNo).zip(&self.cases) {
            assert_eq!(self.steady.status(no), reference.status(now));
            for &party in self.crowd.iter().filter(|_| reference.status(now) == Status::Pending) {
                let Some(game) = reference.games.get(&party.key()) else { continue };
                let deadline = reference.deadline_for(party.key());
                if game.is_following {
                    assert!(reference.is_lead_brisk(day));
                } else if !game.is_lost {
                    assert!(!reference.assertions[game.at].is_refuted && deadline >= Some(now));
                    let owed =
                        self.steady.pending_moves(party, no).pop().and_then(|it| it.deadline);
                    assert!(owed.is_none() || owed == deadline || party == SERVER);
                }
            }
        }
    }

    fn finish(mut self) {
        let is_open = |riot: &Self| {
            let now = riot.steady.rules.now();
            riot.cases.iter().any(|case| case.reference.status(now) == Status::Pending)
        };
        while is_open(&self) {
            self.tick(1000);
        }
        self.rest();
        self.steady.assert_at_rest();
        assert!(self.steady.rows() == self.forgetful.rows().0);
        for Case { is_right, reference, .. } in &self.cases {
            let is_final = reference.status(self.steady.rules.now()) == Status::Final;
            assert!(is_final || !is_right, "a right answer was overturned");
            let watched = reference.games.get(&WATCHER.key());
            assert!(watched.is_none_or(|game| !is_final && !game.is_lost), "the watcher lost");
        }
        for &party in self.crowd.iter().chain(&[USER, WATCHER]) {
            let gains = self.cases.iter().filter_map(|case| case.reference.gains.get(&party.key()));
            assert_eq!(self.steady.gain(party), gains.sum::<i64>(), "{party:?}");
        }
    }
}
