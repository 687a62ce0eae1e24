//! A crowd that plays at random, early, late and out of turn, faster than the judge does its chores.
//!
//! Every outcome and every credit is held against the [`Reference`]. A second judge, which is for ever
//! forgetting and restarting, must say the same, and at the same cost by the work meter. And the honest
//! move only at the last moment.

use proptest::prelude::*;
use rand::rngs::ChaCha8Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tollgate_protocol::{
    Act, AnswerNo, Contradiction, Course, Credits, Done, Event, Excerpt, Interval, NodeIndex,
    Refusal, SequenceNo, Settings, Status, StepIndex, Terms, Turn,
};
use tollgate_rules::Store;

use crate::counting::{Counting, Inspector, MOST_ROWS, reads};
use crate::courtroom::*;
use crate::reference::{Day, Reference};
use crate::toy::{NODES, OUTPUT, Run, TOY};

/// The outcome of `act`, and what each of its checks cost.
fn inspect<S: Store>(
    room: &mut Courtroom<S>,
    party: Party,
    act: &Act,
) -> (Result<Done, Refusal>, Vec<u64>) {
    let (key, screened) = (party.key(), act.check(CLUSTER, party.key()));
    let mut inspector = Inspector::start();
    let outcome = screened.and_then(|()| room.rules.act_observed(key, act, &mut inspector));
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
    steady: Courtroom,
    forgetful: Courtroom<Counting>,
    /// All but [`WATCHER`], who is honest, from [`SERVER`] on.
    crowd: Vec<Party>,
    honest: Run,
    cases: Vec<Case>,
    /// How many moves the judge has been heard to count.
    counted: u64,
    /// When the chores were last all done.
    rested_on: Option<Day>,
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
        let settings = Settings {
            arity: *[2, 3, 4, 32, Settings::MAX_ARITY].choose(&mut rng).unwrap(),
            challenge_window_ms: rng.random_range(20_000..200_000),
            allowance_ms: *[0, 30_000].choose(&mut rng).unwrap(),
            max_tick_ms: 1000,
            ..SETTINGS
        };
        let parties = *[8, 100, 300, 900].choose(&mut rng).unwrap();
        let mut riot = Self {
            rng,
            steady: Courtroom::with(settings, parties),
            forgetful: Courtroom::over(Counting::default(), settings, parties),
            crowd: (SERVER.0..parties).map(Party).filter(|&party| party != WATCHER).collect(),
            honest: Run::honest(),
            cases: vec![],
            counted: 0,
            rested_on: None,
        };
        for party in [WATCHER, RIVAL] {
            let keep_for_refunds = Act::Unstake { total: PRICE.times(1000) };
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
                    self.act(party, &Act::Challenge { answer: no, refunds: party == RIVAL });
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
            terms_version: self.steady.overview().terms_version,
            next_sequence: SequenceNo(self.counted + 1),
        }
    }

    fn course(&self) -> Course<'static> {
        Course::new(&TOY.manifest.graph, self.steady.genesis.settings.arity)
    }

    fn sell(&mut self) {
        let node = self.rng.random_range(0..NODES);
        let step = self.rng.random_range(0..TOY.manifest.graph.steps(NodeIndex(node)));
        let is_right = self.rng.random_ratio(1, 3);
        let run = if is_right { self.honest.clone() } else { Run::lying(node, step) };
        let lie = (!is_right).then(|| Interval::of_step(NodeIndex(node), StepIndex(step)));
        assert_eq!(self.steady.sell(&run), self.forgetful.sell(&run));
        let reference = Reference::new(&self.steady.genesis.settings, lie, self.day());
        let is_defended = is_right || self.rng.random();
        self.cases.push(Case { run, is_right, is_defended, reference });
        self.hear();
    }

    fn amend(&mut self) {
        let terms = Box::new(Terms {
            bond: Credits(self.rng.random_range(0..5000)),
            collateral_multiple: self.rng.random_range(0..200),
            replay_per_work_s: Credits(self.rng.random_range(0..4000)),
            fee_per_work_ms: Credits(self.rng.random_range(0..40)),
            burn_percent: self.rng.random_range(1..100),
            ..Terms::default()
        });
        let act = Act::Amend { version: self.steady.overview().terms_version + 1, terms };
        assert_eq!(self.steady.must(OPERATOR, act.clone()), self.forgetful.must(OPERATOR, act));
    }

    fn contradict(&mut self, no: AnswerNo) {
        let excerpt = Excerpt { id: self.steady.answer(no).receipt.id, start: 0, tokens: vec![1] };
        let evidence = Contradiction::find(no, &SERVER.identity().sign(CLUSTER, excerpt), &OUTPUT);
        if !self.cases[no.0 as usize].is_right {
            self.act(USER, &Act::Contradict(Box::new(evidence.unwrap())));
        }
    }

    fn watch(&mut self, no: AnswerNo) {
        if !self.cases[no.0 as usize].is_right {
            self.act(WATCHER, &Act::Challenge { answer: no, refunds: true });
        }
    }

    /// The party picks any segment, or now and then proves the step that it has come to.
    fn play(&mut self, party: Party, answer: AnswerNo) {
        let case = &self.cases[answer.0 as usize];
        let Some(game) = case.reference.games.get(&party.key()) else { return };
        let act = match game.at.lone_step() {
            Some(_) if self.rng.random_ratio(29, 30) => return,
            Some((node, step)) => {
                Act::Prove { answer, node, step, proof: case.run.prove(node, step) }
            }
            None => {
                let segment = self.rng.random_range(0..self.course().segments(game.at));
                Act::Pick {
                    answer,
                    round: case.reference.spots[&game.at].picks.len() as u8,
                    segment,
                }
            }
        };
        self.act(party, &act);
    }

    fn defend(&mut self, answer: AnswerNo) {
        let spots = self.cases[answer.0 as usize].reference.spots.iter();
        let owed = spots.filter(|(_, spot)| spot.demand.is_some() && self.rng.random_ratio(9, 10));
        for interval in Vec::from_iter(owed.map(|(&interval, _)| interval)) {
            self.dissect(SERVER, answer, interval);
        }
    }

    fn dissect(&mut self, party: Party, answer: AnswerNo, interval: Interval) {
        let roots = self.cases[answer.0 as usize].run.roots(self.course(), interval);
        self.act(party, &Act::Dissect { answer, interval, roots });
    }

    /// A move at any spot, whether or not it is due or has been made.
    fn meddle(&mut self, answer: AnswerNo) {
        let (case, rng) = (&self.cases[answer.0 as usize], &mut self.rng);
        let Some(&interval) = case.reference.spots.keys().choose(rng) else { return };
        let party = *[SERVER, *self.crowd.choose(rng).unwrap()].choose(rng).unwrap();
        let (round, segment) = (rng.random_range(0..8), *[0, 1, 2, u8::MAX].choose(rng).unwrap());
        match (rng.random_range(0..3), interval.lone_step()) {
            (0, Some((node, step))) => {
                self.act(
                    party,
                    &Act::Prove { answer, node, step, proof: case.run.prove(node, step) },
                );
            }
            (1, _) => self.dissect(party, answer, interval),
            _ => self.act(party, &Act::Pick { answer, round, segment }),
        }
    }

    fn act(&mut self, party: Party, act: &Act) {
        let (day, no) = (self.day(), act.answer().unwrap());
        let is_late = matches!(act, Act::Pick { .. })
            && self.steady.duties(party, no).iter().any(|duty| {
                duty.turn != Turn::Dissect && duty.deadline.is_some_and(|due| due < day.now)
            });
        let expected = self.cases[no.0 as usize].reference.act(day, party.key(), act, is_late);
        let (outcome, steady_costs) = inspect(&mut self.steady, party, act);
        assert_eq!(outcome, expected, "{party:?} {act:?}");
        self.forget();
        let ((outcome, costs), read) = reads(|| inspect(&mut self.forgetful, party, act));
        assert_eq!(outcome, expected);
        assert_eq!(costs, steady_costs, "{act:?}");
        assert!(read.rows <= MOST_ROWS, "{read:?} for {act:?}");
        assert!(party != WATCHER || !matches!(outcome, Err(Refusal::GameOver)));
        if let Ok(Done::Arrived { sequence, .. }) = outcome {
            self.counted += u64::from(sequence.is_some());
            let duty = self.steady.duties(party, no).pop().filter(|it| it.turn != Turn::Dissect);
            assert!(duty.is_none_or(|duty| duty.sequence == sequence));
        }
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
            if let Event::Demanded { sequence, .. }
            | Event::Dissected { sequence, .. }
            | Event::Called { sequence, .. } = event
            {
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
            for duty in self.steady.duties(SERVER, no) {
                let is_due = duty.turn == Turn::Dissect && duty.deadline < Some(then);
                if is_due && self.cases[no.0 as usize].is_defended {
                    self.dissect(SERVER, no, duty.interval);
                }
            }
            let deadline = self.steady.duties(WATCHER, no).pop().and_then(|duty| duty.deadline);
            if deadline.is_some_and(|deadline| deadline < then) {
                self.act(WATCHER, &self.steady.next_move(WATCHER, no, &self.honest).unwrap());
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

    /// Once the chores are done, no game is forgotten: each has a clock running, or waits for one, or follows.
    fn rest(&mut self) {
        while self.steady.rules.has_chores() {
            self.tick(0);
        }
        let day @ Day { now, .. } = self.day();
        let earlier = self.rested_on.replace(day).unwrap_or(day);
        for (no, Case { reference, .. }) in (0..).map(AnswerNo).zip(&self.cases) {
            assert_eq!(self.steady.status(no), reference.status(now));
            for &party in self.crowd.iter().filter(|_| reference.status(now) == Status::Pending) {
                let Some(game) = reference.games.get(&party.key()) else { continue };
                let (spot, duty) =
                    (&reference.spots[&game.at], self.steady.duties(party, no).pop());
                let deadline = spot.demand.map(|(due, _)| due).or(duty.and_then(|it| it.deadline));
                if game.is_following {
                    assert!(reference.is_lead_brisk(earlier, day));
                } else {
                    assert!(game.is_lost || (!spot.is_upheld && deadline >= Some(now)));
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
