//! A dispute that is laid out to be read slowly, and is never in memory.
//!
//! Each subgame on the way to the proof has a page to itself, and so has the game that made it.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_protocol::{
    AnswerNo, Bisection, By, GameParams, Interval, NodeIndex, Refusal, Root, Status, StepIndex,
    Transaction,
};
use tollgate_vm::{Stage, StepBound};

use crate::counting::Counting;
use crate::harness::{Harness, Party, SERVER, SETTINGS};
use crate::toy::{LENGTHS, Run, TOY};
use crate::worst_cases::Meter;

const GAMES_PER_PAGE: u32 = 128;
const SUBGAMES_PER_PAGE: usize = 32;
const FIRST_CHALLENGER: u32 = 3;
const ANSWER: AnswerNo = AnswerNo(0);

struct Maze<'a> {
    room: Harness<Counting>,
    meter: Meter<'a>,
    bisection: Bisection<'a>,
    /// The server posts this at every cut: a state whose next step can be proven.
    root: Root,
    dissected: BTreeSet<Interval>,
}

/// Plays a game of 51 rounds at arity 2, or of 11 at arity 32.
pub fn run(arity: u8, meter: Meter) {
    let mut manifest = TOY.manifest.clone();
    let nodes = vec![StepBound { base: 1 << 30, per_position: 0 }];
    manifest.graph.stages = vec![Stage { repeat: 1 << 18, nodes }];
    let (bisection, honest) = (Bisection::new(&manifest.graph, arity), Run::honest());
    let (node, step) = (NodeIndex(0), StepIndex(1));
    let root =
        honest.roots(bisection, Interval::Steps { node, start: StepIndex(0), end: StepIndex(2) });
    let rounds = bisection.round_bound(LENGTHS);
    let crowd = FIRST_CHALLENGER..FIRST_CHALLENGER + GAMES_PER_PAGE * u32::from(rounds);
    let settings = GameParams { arity, ..SETTINGS };
    let mut room = Harness::for_model(&manifest, Counting::default(), settings, crowd.end);
    room.sell(&honest);
    let mut maze = Maze { room, meter, bisection, root: root[0], dissected: BTreeSet::new() };
    for party in crowd.clone().map(Party) {
        maze.transact("cold challenge", party, Transaction::challenge(ANSWER), None);
    }

    let (leaders, strays): (Vec<_>, Vec<_>) =
        crowd.map(Party).partition(|party| party.0 % GAMES_PER_PAGE == FIRST_CHALLENGER);
    let (mut interval, mut strays) = (bisection.whole(LENGTHS), strays.into_iter());
    for round in 0..rounds {
        maze.dissect(interval);
        let segment = bisection.segments(interval) - 1;
        let pick = Transaction::Pick { answer: ANSWER, round, segment };
        for &leader in &leaders[round.into()..] {
            maze.transact("cold pick", leader, pick.clone(), None);
        }
        maze.transact("cold repeat", leaders[leaders.len() - 1], pick, Some(Refusal::Repeated));
        maze.transact("cold repeat", SERVER, maze.dissection(interval), Some(Refusal::Repeated));
        interval = bisection.segment(interval, segment).unwrap();
        let subgames = maze.dissected.len() + SUBGAMES_PER_PAGE;
        while maze.dissected.len() < subgames {
            maze.stray(strays.next().unwrap());
        }
    }
    maze.overturn(interval, honest.prove(node, step));
}

impl Maze<'_> {
    fn transact(
        &mut self,
        kind: &'static str,
        party: Party,
        transaction: Transaction,
        refusal: Option<Refusal>,
    ) {
        let (key, rules) = (party.key(), &mut self.room.rules);
        rules.shed(0);
        assert_eq!(rules.held_bytes(), 0);
        (self.meter)(kind, &mut |inspector| {
            assert_eq!(
                rules.transact_observed(key, &transaction, inspector).err(),
                refusal,
                "{kind}"
            );
        });
        rules.events();
    }

    fn dissection(&self, interval: Interval) -> Transaction {
        let roots = self.bisection.cuts(interval).map(|_| self.root).collect();
        Transaction::Dissect { answer: ANSWER, interval, roots }
    }

    fn dissect(&mut self, interval: Interval) {
        if self.dissected.insert(interval) {
            self.transact("cold dissection", SERVER, self.dissection(interval), None);
        }
    }

    /// Leaves the leaders at once, and heads for a step of its own.
    fn stray(&mut self, party: Party) {
        let (mut interval, mut round, mut turns) = (self.bisection.whole(LENGTHS), 0, party.0);
        while interval.lone_step().is_none() {
            self.dissect(interval);
            let segments = if round == 0 { 1 } else { self.bisection.segments(interval).into() };
            let segment = (turns % segments) as u8;
            self.transact(
                "cold pick",
                party,
                Transaction::Pick { answer: ANSWER, round, segment },
                None,
            );
            interval = self.bisection.segment(interval, segment).unwrap();
            (round, turns) = (round + 1, turns / segments);
        }
    }

    fn overturn(&mut self, interval: Interval, proof: Arc<[u8]>) {
        let (node, step) = interval.lone_step().unwrap();
        let prove = |proof| Transaction::Prove { answer: ANSWER, node, step, proof };
        self.transact("cold proof", SERVER, prove([0].into()), Some(Refusal::BadProof));
        self.transact("cold proof", SERVER, prove(proof), None);
        assert_eq!(self.room.status(ANSWER), Status::Overturned(By::Step));
        let rules = &mut self.room.rules;
        while rules.has_deferred() {
            rules.shed(0);
            (self.meter)("cold tick", &mut |inspector| rules.tick_observed(0, inspector));
        }
        self.room.assert_at_rest();
    }
}
