//! A dispute that is laid out to be read slowly, and is never in memory.
//!
//! Each spot on the way to the proof has a page to itself, and so has the game that made it.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_protocol::{
    Act, AnswerNo, By, Course, Interval, NodeIndex, Refusal, Root, Settings, Status, StepIndex,
};
use tollgate_vm::{Stage, StepBound};

use crate::counting::Counting;
use crate::courtroom::{Courtroom, Party, SERVER, SETTINGS};
use crate::ordeal::Meter;
use crate::toy::{LENGTHS, Run, TOY};

const GAMES_PER_PAGE: u32 = 128;
const SPOTS_PER_PAGE: usize = 32;
const FIRST_CHALLENGER: u32 = 3;
const ANSWER: AnswerNo = AnswerNo(0);

struct Maze<'a> {
    room: Courtroom<Counting>,
    meter: Meter<'a>,
    course: Course<'a>,
    /// The server posts this at every cut: a state whose next step can be proven.
    root: Root,
    dissected: BTreeSet<Interval>,
}

/// Plays a game of 51 rounds at arity 2, or of 11 at arity 32.
pub fn run(arity: u8, meter: Meter) {
    let mut manifest = TOY.manifest.clone();
    let nodes = vec![StepBound { base: 1 << 30, per_position: 0 }];
    manifest.graph.stages = vec![Stage { repeat: 1 << 18, nodes }];
    let (course, honest) = (Course::new(&manifest.graph, arity), Run::honest());
    let (node, step) = (NodeIndex(0), StepIndex(1));
    let root =
        honest.roots(course, Interval::Steps { node, start: StepIndex(0), end: StepIndex(2) });
    let rounds = course.round_bound(LENGTHS);
    let crowd = FIRST_CHALLENGER..FIRST_CHALLENGER + GAMES_PER_PAGE * u32::from(rounds);
    let settings = Settings { arity, ..SETTINGS };
    let mut room = Courtroom::for_model(&manifest, Counting::default(), settings, crowd.end);
    room.sell(&honest);
    let mut maze = Maze { room, meter, course, root: root[0], dissected: BTreeSet::new() };
    for party in crowd.clone().map(Party) {
        maze.act("cold challenge", party, Act::challenge(ANSWER), None);
    }

    let (leaders, strays): (Vec<_>, Vec<_>) =
        crowd.map(Party).partition(|party| party.0 % GAMES_PER_PAGE == FIRST_CHALLENGER);
    let (mut interval, mut strays) = (course.whole(LENGTHS), strays.into_iter());
    for round in 0..rounds {
        maze.dissect(interval);
        let segment = course.segments(interval) - 1;
        let pick = Act::Pick { answer: ANSWER, round, segment };
        for &leader in &leaders[round.into()..] {
            maze.act("cold pick", leader, pick.clone(), None);
        }
        maze.act("cold repeat", leaders[leaders.len() - 1], pick, Some(Refusal::Repeated));
        maze.act("cold repeat", SERVER, maze.dissection(interval), Some(Refusal::Repeated));
        interval = course.segment(interval, segment).unwrap();
        let spots = maze.dissected.len() + SPOTS_PER_PAGE;
        while maze.dissected.len() < spots {
            maze.stray(strays.next().unwrap());
        }
    }
    maze.overturn(interval, honest.prove(node, step));
}

impl Maze<'_> {
    fn act(&mut self, kind: &'static str, party: Party, act: Act, refusal: Option<Refusal>) {
        let (key, rules) = (party.key(), &mut self.room.rules);
        rules.shed(0);
        assert_eq!(rules.held_bytes(), 0);
        (self.meter)(kind, &mut |inspector| {
            assert_eq!(rules.act_observed(key, &act, inspector).err(), refusal, "{kind}");
        });
        rules.events();
    }

    fn dissection(&self, interval: Interval) -> Act {
        let roots = self.course.cuts(interval).map(|_| self.root).collect();
        Act::Dissect { answer: ANSWER, interval, roots }
    }

    fn dissect(&mut self, interval: Interval) {
        if self.dissected.insert(interval) {
            self.act("cold dissection", SERVER, self.dissection(interval), None);
        }
    }

    /// Leaves the leaders at once, and heads for a step of its own.
    fn stray(&mut self, party: Party) {
        let (mut interval, mut round, mut turns) = (self.course.whole(LENGTHS), 0, party.0);
        while interval.lone_step().is_none() {
            self.dissect(interval);
            let segments = if round == 0 { 1 } else { self.course.segments(interval).into() };
            let segment = (turns % segments) as u8;
            self.act("cold pick", party, Act::Pick { answer: ANSWER, round, segment }, None);
            interval = self.course.segment(interval, segment).unwrap();
            (round, turns) = (round + 1, turns / segments);
        }
    }

    fn overturn(&mut self, interval: Interval, proof: Arc<[u8]>) {
        let (node, step) = interval.lone_step().unwrap();
        let prove = |proof| Act::Prove { answer: ANSWER, node, step, proof };
        self.act("cold proof", SERVER, prove([0].into()), Some(Refusal::BadProof));
        self.act("cold proof", SERVER, prove(proof), None);
        assert_eq!(self.room.status(ANSWER), Status::Overturned(By::Step));
        let rules = &mut self.room.rules;
        while rules.has_chores() {
            rules.shed(0);
            (self.meter)("cold tick", &mut |inspector| rules.tick_observed(0, inspector));
        }
        self.room.assert_at_rest();
    }
}
