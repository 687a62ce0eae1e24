//! What one check costs with 50,000 challengers on one answer of a model with the graph of `7b-shape`.

use tollgate_meter::{LIMIT_NS, Meter};
use tollgate_protocol::{
    AnswerNo, AssertionNo, Bisection, By, Dissection, Effect, Event, GameParams, Interval,
    MAX_TRANSACTION_BYTES, Manifest, NodeIndex, Root, Status, StepIndex, Transaction, encoded_len,
};

use crate::counting::{Counting, MOST_ROWS, reads};
use crate::harness::*;
use crate::made_up::{Charade, Place};
use crate::scatterers::{Dearest, SEVEN_B_LENGTHS, sell_a_long_answer, seven_b_shape};
use crate::toy::Run;

const ANSWER: AnswerNo = AnswerNo(0);
const CHALLENGERS: std::ops::Range<u32> = 3..50_003;
const VOLUNTEERS: std::ops::Range<u32> = 50_003..51_003;
/// Lists this long are cut into chapters, which are rows too. A move uses two of the assertions', and one
/// each of the players' and the stances'.
const CHAPTERS: usize = 4;

struct Siege {
    room: Harness<Counting>,
    /// Whether the judge has none of the dispute in memory when a transaction comes.
    is_cold: bool,
    most_ns: u64,
    most_rows: usize,
    demands: usize,
}

impl Siege {
    fn new(manifest: &Manifest) -> (Self, Charade<'_>) {
        let settings = GameParams { arity: GameParams::default().arity, ..SETTINGS };
        let mut room = Harness::for_model(manifest, Counting::default(), settings, VOLUNTEERS.end);
        let start_root = manifest.image.start_root(&sell_a_long_answer(&mut room));
        // Everybody states this at every cut: a state whose next step can be proven.
        let root = Run::honest().machine_root(NodeIndex(0), 1);
        let bisection = Bisection::new(&manifest.graph, settings.arity);
        let charade = Charade::new(bisection.fitted_to(room.answer(ANSWER).lengths), ANSWER);
        let siege = Self { room, is_cold: false, most_ns: 0, most_rows: 0, demands: 0 };
        (siege, Charade { start_root, root, ..charade })
    }

    fn make(&mut self, party: Party, transaction: Transaction) -> Effect {
        assert!(encoded_len(&transaction) <= MAX_TRANSACTION_BYTES);
        let rules = &mut self.room.rules;
        while self.is_cold && rules.held_bytes() > 0 {
            rules.shed(0);
        }
        let mut dearest = Dearest(Meter::start(), 0);
        let (effect, read) =
            reads(|| rules.transact_observed(party.key(), &transaction, &mut dearest));
        self.most_rows = self.most_rows.max(read.rows);
        self.note(&dearest);
        effect.unwrap()
    }

    /// Lets one tick's time pass, and does all the work that is then due.
    fn tick(&mut self, mut step_ms: u64) {
        loop {
            let mut dearest = Dearest(Meter::start(), 0);
            self.room.rules.tick_observed(std::mem::take(&mut step_ms), &mut dearest);
            self.note(&dearest);
            if !self.room.rules.has_deferred() {
                return;
            }
        }
    }

    fn note(&mut self, dearest: &Dearest) {
        let events = self.room.rules.events();
        self.demands += events.iter().filter(|it| matches!(it, Event::Demanded { .. })).count();
        self.most_ns = self.most_ns.max(dearest.1);
        assert!(self.demands <= 1_000_000, "the demands have no bound");
    }

    fn assert_cheap(&self) {
        let Self { most_ns, most_rows, demands, .. } = *self;
        println!("at most {most_ns} ns and {most_rows} rows a check; {demands} demands");
        assert!(most_ns <= LIMIT_NS && most_rows <= MOST_ROWS + CHAPTERS);
        self.room.assert_at_rest();
    }
}

fn by_name(mut transaction: Transaction) -> Transaction {
    if let Transaction::Move(made) = &mut transaction
        && matches!(&made.dissection, Dissection::Stated(cuts) if !cuts.is_empty())
    {
        made.dissection = Dissection::Named(made.dissection.hash());
    }
    transaction
}

/// Half of them each head for a step of their own, and the others follow those by naming their dissections.
#[test]
fn no_check_passes_a_millisecond_or_4_kib_at_7b_with_50_000_challengers() {
    let manifest = seven_b_shape();
    let (mut siege, mut charade) = Siege::new(&manifest);
    let top = Place::of_challenge(charade.bisection.whole(SEVEN_B_LENGTHS));
    let mut steps = vec![];
    for (count, party) in (0..).zip(CHALLENGERS.map(Party)) {
        siege.is_cold = count % 50 == 0;
        siege.make(party, Transaction::challenge(ANSWER));
        steps.push(charade.stray(party, top, count % 25_000, &mut |party, made| {
            siege.make(party, if count < 25_000 { made } else { by_name(made) })
        }));
    }

    siege.is_cold = true;
    let is_inside_its_node = |at: &&Place| {
        at.is_step() && matches!(at.interval, Interval::Steps { end, .. } if end.0 < 1 << 21)
    };
    let at = *steps.iter().rfind(is_inside_its_node).unwrap();
    let proof = Run::honest().prove(NodeIndex(0), StepIndex(1));
    siege.make(WATCHER, charade.prove(at, &proof));
    assert_eq!(siege.room.status(ANSWER), Status::Overturned(By::Step));
    siege.tick(0);
    siege.assert_cheap();
}

#[test]
fn a_thousand_volunteers_that_differ_demand_only_a_few_moves_of_each_of_50_000_challengers() {
    let manifest = seven_b_shape();
    let (mut siege, mut charade) = Siege::new(&manifest);
    let top = Place::of_challenge(charade.bisection.whole(SEVEN_B_LENGTHS));
    for party in CHALLENGERS.map(Party) {
        siege.make(party, Transaction::challenge(ANSWER));
    }
    for party in VOLUNTEERS.map(Party) {
        siege.make(party, Transaction::Defend { answer: ANSWER, contest: AssertionNo(0) });
    }
    while siege.room.account(Party(VOLUNTEERS.start)).owed_moves == 0 {
        siege.tick(u64::MAX);
    }
    siege.is_cold = true;
    for party in VOLUNTEERS.map(Party) {
        charade.root = Root::from(party.key().0);
        siege.make(party, charade.reply(top, 0));
        siege.tick(0);
    }
    assert_eq!(siege.demands, 1 + VOLUNTEERS.len() + 6 * CHALLENGERS.len());

    // A challenger that moves meets every volunteer, and waits for no clock.
    let mut replies = 0;
    while let Some(owed) = siege.room.pending_moves(WATCHER, ANSWER).pop()
        && owed.deadline.is_some()
    {
        let segments = charade.bisection.segments(owed.interval);
        let reply =
            charade.reply(Place { no: owed.assertion, interval: owed.interval, segments }, 0);
        siege.make(WATCHER, if replies == 0 { reply } else { by_name(reply) });
        siege.tick(0);
        replies += 1;
    }
    assert_eq!(replies, VOLUNTEERS.len());
    while siege.room.status(ANSWER) == Status::Pending {
        siege.tick(u64::MAX);
    }
    assert_eq!(siege.room.status(ANSWER), Status::Overturned(By::Timeout));
    siege.assert_cheap();
}
