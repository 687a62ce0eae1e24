//! A check pays for a few of its dispute's pages, and not for the whole list of them.

use tollgate_meter::{LIMIT_NS, Meter};
use tollgate_protocol::{
    AnswerNo, Bisection, GameParams, Lengths, Manifest, Status, Task, Transaction, Work,
};
use tollgate_rules::{MemoryStore, Observer, Store};
use tollgate_vm::{Stage, StepBound, tokens_root};

use crate::harness::*;
use crate::made_up::{Charade, Place};
use crate::toy::{Run, TOY, task};

pub struct Dearest(pub Meter, pub u64);

impl Observer for Dearest {
    fn loaded(&mut self) {}

    fn checked(&mut self) {
        self.1 = self.1.max(self.0.lap());
    }
}

pub const SEVEN_B_LENGTHS: Lengths = Lengths::plain(1020, 129);

/// The toy's memory and program, with a graph as large as that of `7b-shape`.
pub fn seven_b_shape() -> Manifest {
    let nodes = vec![StepBound { base: 1 << 22, per_position: 0 }];
    let mut manifest = TOY.manifest.clone();
    manifest.graph.stages = vec![Stage { repeat: 293, nodes }];
    manifest
}

pub fn sell_a_long_answer(room: &mut Harness<impl Store>) -> Task {
    let (prompt, output) = ([5; 1020], [0; 129]);
    let prompt_root = tokens_root(&prompt);
    let task = Task { prompt_len: 1020, prompt_root, max_tokens: 129, ..task() };
    let order = room.order(task.clone());
    room.must(
        SERVER,
        admitted(filing(&TOY.manifest, order, &prompt, &output, &Run::honest())).unwrap(),
    );
    task
}

/// So many challengers each head for a step of their own, on one typical answer of a model that has
/// the graph of `7b-shape`. The server and they are all in league, and no root is true.
fn assert_cheap_among_scatterers(arity: u8, crowd: u32) {
    let manifest = seven_b_shape();
    let bisection = Bisection::new(&manifest.graph, arity);
    let settings = GameParams { arity, ..SETTINGS };
    let mut room = Harness::for_model(&manifest, MemoryStore::default(), settings, 3 + crowd);
    sell_a_long_answer(&mut room);

    let answer = AnswerNo(0);
    let mut charade = Charade::new(bisection, answer);
    for (count, party) in (1..).zip((3..3 + crowd).map(Party)) {
        let mut make = |party: Party, transaction: Transaction| {
            let mut dearest = Dearest(Meter::start(), 0);
            let effect =
                room.rules.transact_observed(party.key(), &transaction, &mut dearest).unwrap();
            room.rules.events();
            assert!(
                dearest.1 <= LIMIT_NS,
                "with {count} challengers a check costs {} ns",
                dearest.1
            );
            effect
        };
        make(party, Transaction::challenge(answer));
        charade.stray(
            party,
            Place::of_challenge(bisection.whole(SEVEN_B_LENGTHS)),
            party.0,
            &mut make,
        );
    }

    // Nobody proves a step. So every game is found overdue and lost, and then all is undone.
    room.restart();
    while room.status(answer) == Status::Pending || room.rules.has_deferred() {
        let mut dearest = Dearest(Meter::start(), 0);
        room.rules.tick_observed(u64::MAX, &mut dearest);
        room.rules.events();
        assert!(dearest.1 <= LIMIT_NS, "a chore costs {} ns", dearest.1);
    }
    assert_eq!((room.status(answer), room.overview().counts.open_games), (Status::Final, 0));
    assert_eq!(room.account(SERVER).owed_work, Work(0));
}

#[test]
fn no_check_costs_a_millisecond_among_100_000_challengers_who_scatter() {
    assert_cheap_among_scatterers(32, 100_000);
}

/// The brief's market has 30,000 accounts, and its games about 40 rounds.
#[test]
fn no_check_costs_a_millisecond_among_30_000_challengers_who_scatter_at_arity_2() {
    assert_cheap_among_scatterers(2, 30_000);
}
