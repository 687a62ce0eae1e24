//! A dispute that is laid out to be read slowly, and is never in memory.
//!
//! Each assertion on the way to the proof has a page to itself, and so has the game that made it.

use tollgate_protocol::{
    AnswerNo, Bisection, By, Effect, GameParams, NodeIndex, Refusal, Status, StepIndex, StepProof,
    Transaction,
};
use tollgate_vm::{Stage, StepBound};

use crate::counting::Counting;
use crate::harness::{Harness, Party, SERVER, SETTINGS};
use crate::made_up::{Charade, Place};
use crate::toy::{LENGTHS, Run, TOY, task};
use crate::worst_cases::Meter;

const GAMES_PER_PAGE: u32 = 128;
/// Each stray adds a server's reply, and an assertion of its own.
const REPLIES_PER_PAGE: usize = 24;
const FIRST_CHALLENGER: u32 = 3;
const ANSWER: AnswerNo = AnswerNo(0);

struct Maze<'a> {
    room: Harness<Counting>,
    meter: Meter<'a>,
}

/// Plays a game of 51 rounds at arity 2, or of 11 at arity 32.
pub fn run(arity: u8, meter: Meter) {
    let mut manifest = TOY.manifest.clone();
    let nodes = vec![StepBound { base: 1 << 30, per_position: 0 }];
    manifest.graph.stages = vec![Stage { repeat: 1 << 18, nodes }];
    let (bisection, honest) = (Bisection::new(&manifest.graph, arity), Run::honest());
    // Everybody states this at every cut: a state whose next step can be proven.
    let root = honest.machine_root(NodeIndex(0), 1);
    let start_root = manifest.image.start_root(&task());
    let mut charade = Charade { start_root, root, ..Charade::new(bisection, ANSWER) };
    let rounds = bisection.round_bound(LENGTHS);
    let crowd = FIRST_CHALLENGER..FIRST_CHALLENGER + GAMES_PER_PAGE * u32::from(rounds);
    let settings = GameParams { arity, ..SETTINGS };
    let mut room = Harness::for_model(&manifest, Counting::default(), settings, crowd.end);
    room.sell(&honest);
    let mut maze = Maze { room, meter };
    for party in crowd.clone().map(Party) {
        maze.transact("cold challenge", party, Transaction::challenge(ANSWER)).unwrap();
    }

    let (leaders, strays): (Vec<_>, Vec<_>) =
        crowd.map(Party).partition(|party| party.0 % GAMES_PER_PAGE == FIRST_CHALLENGER);
    let mut strays = strays.into_iter();
    let challenge = Place::of_challenge(bisection.whole(LENGTHS));
    let top = charade.defend(challenge, &mut |party, made| maze.make(party, made));
    let (mut at, mut leaders) = (top, &leaders[..]);
    while !at.is_step() {
        let replies = charade.replies.len() + REPLIES_PER_PAGE;
        while charade.replies.len() < replies {
            let stray = strays.next().unwrap();
            let mut make = |party, made| maze.make(party, made);
            let aside = charade.pick(stray, top, 0, &mut make);
            charade.stray(stray, aside, stray.0, &mut make);
        }
        let segment = at.segments - 1;
        let mut picked = at;
        for &leader in leaders {
            picked = charade.pick(leader, at, segment, &mut |party, made| maze.make(party, made));
        }
        let repeat = maze.transact("cold repeat", leaders[0], charade.reply(at, segment));
        assert_eq!(repeat, Err(Refusal::Repeated));
        leaders = &leaders[1..];
        at = charade.defend(picked, &mut |party, made| maze.make(party, made));
        if !picked.is_step() {
            let repeat = charade.reply(picked, picked.segments - 1);
            assert_eq!(maze.transact("cold repeat", SERVER, repeat), Err(Refusal::Repeated));
        }
    }

    let bad = StepProof::of_no_step(&[0]);
    let good = honest.prove(NodeIndex(0), StepIndex(1));
    let prove = |proof| charade.prove(at, proof);
    assert_eq!(maze.transact("cold proof", SERVER, prove(&bad)), Err(Refusal::BadProof));
    maze.transact("cold proof", SERVER, prove(&good)).unwrap();
    assert_eq!(maze.room.status(ANSWER), Status::Overturned(By::Step));
    let rules = &mut maze.room.rules;
    while rules.has_deferred() {
        rules.shed(0);
        (maze.meter)("cold tick", &mut |inspector| rules.tick_observed(0, inspector));
    }
    maze.room.assert_at_rest();
}

impl Maze<'_> {
    fn transact(
        &mut self,
        kind: &'static str,
        party: Party,
        transaction: Transaction,
    ) -> Result<Effect, Refusal> {
        let (key, rules) = (party.key(), &mut self.room.rules);
        rules.shed(0);
        assert_eq!(rules.held_bytes(), 0);
        let mut outcome = None;
        (self.meter)(kind, &mut |inspector| {
            outcome = Some(rules.transact_observed(key, &transaction, inspector));
        });
        rules.events();
        outcome.unwrap()
    }

    fn make(&mut self, party: Party, made: Transaction) -> Effect {
        self.transact("cold move", party, made).unwrap()
    }
}
