//! Random play, honest and not, on two replicas of which one keeps restarting.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use tollgate_protocol::{AnswerNo, AssertionNo, Event, LogTime, Side, Status, Transaction};

use crate::harness::*;
use crate::toy::{NODES, Run};

const PARTIES: u32 = 7;

#[derive(Clone, Debug)]
enum Step {
    /// The server sells a run with this lie, if any.
    Sell(Option<u32>),
    Challenge(Party, u64),
    /// Everyone whose bit is set makes their next move on an answer, by what they believe.
    Moves(u8, u64),
    Pick(Party, u64, u8),
    Volunteer(Party, u64),
    Wait(u64),
    /// A tick alone, which may leave deferred steps undone.
    Tick,
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let (party, answer) = (|| (2..PARTIES).prop_map(Party), || 0..3u64);
    prop_oneof![
        2 => prop::option::of(0..NODES).prop_map(Step::Sell),
        5 => (party(), answer()).prop_map(|(party, answer)| Step::Challenge(party, answer)),
        24 => (any::<u8>(), answer()).prop_map(|(who, answer)| Step::Moves(who, answer)),
        3 => (party(), answer(), 0..5u8).prop_map(|(p, a, s)| Step::Pick(p, a, s)),
        2 => (party(), answer()).prop_map(|(party, answer)| Step::Volunteer(party, answer)),
        2 => (0..25_000u64).prop_map(Step::Wait),
        1 => Just(Step::Tick),
        2 => Just(Step::Restart),
    ]
}

struct World {
    room: Harness,
    sold: Vec<Run>,
    /// The first is the truth, which [`WATCHER`] believes.
    beliefs: Vec<Run>,
}

impl World {
    fn new() -> Self {
        let lies = (4..PARTIES).map(|party| Run::lying(party * 2, party));
        let beliefs = [Run::honest()].into_iter().chain(lies).collect();
        Self { room: Harness::with(SETTINGS, PARTIES), sold: vec![], beliefs }
    }

    fn take(&mut self, step: &Step) {
        let room = &mut self.room;
        match *step {
            Step::Sell(lie) => {
                self.sold.push(lie.map_or_else(Run::honest, |node| Run::lying(node, 1)));
                room.sell(self.sold.last().unwrap());
            }
            Step::Challenge(party, no) => {
                _ = room.transact(party, &Transaction::challenge(AnswerNo(no)))
            }
            Step::Moves(who, no) => {
                let runs = self.sold.get(no as usize).into_iter().chain(&self.beliefs);
                for (party, run) in (2..).zip(runs).filter(|(party, _)| who >> party & 1 == 1) {
                    let transaction = room.next_move(Party(party), AnswerNo(no), run);
                    let _ =
                        transaction.map(|transaction| room.transact(Party(party), &transaction));
                }
            }
            Step::Pick(party, no, segment) => {
                if let Some(pick) =
                    room.next_pick(party, AnswerNo(no), &self.beliefs[0], |_| segment)
                {
                    _ = room.transact(party, &pick);
                }
            }
            Step::Volunteer(party, no) => {
                let contest = AssertionNo(0);
                _ = room.transact(party, &Transaction::Defend { answer: AnswerNo(no), contest });
            }
            Step::Wait(ms) => room.wait(ms),
            Step::Tick => room.rules.tick(7),
            Step::Restart => {}
        }
    }

    /// Takes a step a tick at a time, and checks that each clock has a whole window from its start.
    fn take_timed(&mut self, step: &Step) {
        let tick_ms = SETTINGS.max_tick_ms;
        if let &Step::Wait(ms) = step
            && ms > tick_ms
        {
            (0..ms / tick_ms).for_each(|_| self.take_timed(&Step::Wait(tick_ms)));
            return self.take_timed(&Step::Wait(ms % tick_ms));
        }
        self.take(step);
        for event in self.room.rules.events() {
            if let Event::Demanded { deadline, .. } = event {
                assert!(deadline.since(self.room.rules.now()) >= SETTINGS.response_window_ms);
            }
        }
    }

    fn answers(&self) -> impl Iterator<Item = AnswerNo> + use<> {
        (0..self.sold.len() as u64).map(AnswerNo)
    }
}

/// What has been seen before, for the promises about what never happens afterwards.
#[derive(Default)]
struct Past {
    settled: BTreeMap<AnswerNo, Status>,
    deadlines: BTreeMap<(u32, AnswerNo, AssertionNo, Side), LogTime>,
}

impl Past {
    /// It was last called at `before`. A clock can have started at any time since.
    fn check(&mut self, room: &Harness, answer: AnswerNo, before: LogTime) {
        let view = room.answer(answer);
        if view.status != Status::Pending || self.settled.contains_key(&answer) {
            assert_eq!(*self.settled.entry(answer).or_insert(view.status), view.status);
        }
        if view.status == Status::Final {
            assert!(view.now >= view.receipt.window_closes_at);
            assert!(view.games.items.iter().all(|game| game.verdict.is_some()));
        }
        for party in 2..PARTIES {
            for pending_move in room.pending_moves(Party(party), answer) {
                let Some(deadline) = pending_move.deadline else { continue };
                let key = (party, answer, pending_move.assertion, pending_move.side);
                let first = self.deadlines.entry(key).or_insert_with(|| {
                    assert!(deadline.since(before) >= SETTINGS.response_window_ms);
                    deadline
                });
                assert_eq!(*first, deadline, "a deadline moved");
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn credits_are_conserved_status_moves_forward_and_deadlines_stay(steps in vec(step(), 0..250)) {
        let (mut world, mut past) = (World::new(), Past::default());
        for step in &steps {
            let before = world.room.rules.now();
            world.take_timed(step);
            world.room.assert_conserved();
            world.answers().for_each(|answer| past.check(&world.room, answer, before));
        }
        world.room.wait(2 * SETTINGS.challenge_window_ms);
        world.answers().for_each(|answer| past.check(&world.room, answer, world.room.rules.now()));
        prop_assert_eq!(past.settled.len(), world.sold.len());
        world.room.assert_at_rest();
    }

    #[test]
    fn a_replica_that_restarts_stays_the_same_as_one_that_never_saves(steps in vec(step(), 0..250)) {
        let (mut steady, mut restarting) = (World::new(), World::new());
        for step in &steps {
            steady.take(step);
            restarting.take(step);
            prop_assert_eq!(steady.room.rules.events(), restarting.room.rules.events());
            if matches!(step, Step::Restart) {
                restarting.room.restart();
            }
        }
        prop_assert!(steady.room.rows() == restarting.room.rows());
    }

    #[test]
    fn saving_ahead_and_shedding_change_nothing(steps in vec((step(), any::<[u16; 2]>()), 0..250)) {
        let (mut steady, mut eager) = (World::new(), World::new());
        for (step, [left_bytes, most_bytes]) in &steps {
            steady.take(step);
            eager.take(step);
            eager.room.rules.save_ahead(usize::from(left_bytes / 8));
            prop_assert!(eager.room.rules.unsaved_bytes() <= usize::from(left_bytes / 8));
            eager.room.rules.shed(usize::from(most_bytes / 8));
            prop_assert!(eager.room.rules.held_bytes() <= usize::from(most_bytes / 8));
            prop_assert_eq!(steady.room.rules.events(), eager.room.rules.events());
        }
        prop_assert!(steady.room.rows() == eager.room.rows());
    }
}
