//! Honest play on a machine that is no faster than it has to be.

use std::time::Duration;

use tollgate_player::{Honest, Strategy, Trace};
use tollgate_protocol::{
    Fingerprint, FloorSpeed, Image, Interval, Lengths, NodeIndex, Root, Side, StepIndex,
    Transcript, Work,
};

use crate::scenario::MODEL;
use crate::world::compute;

/// A replay can be given up, or put aside, this many times on its way.
const STRETCHES: u64 = 8;

/// A strategy whose move, with nothing cached, takes `percent` of the time that its deadline counts.
#[derive(Clone, Copy)]
pub struct Paced {
    pub floor: FloorSpeed,
    pub side: Side,
    pub percent: u64,
}

impl Strategy for Paced {
    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace> {
        let trace = Honest::single_threaded(MODEL.clone()).trace(transcript);
        let lengths = transcript.lengths();
        Box::new(PacedTrace {
            pace: *self,
            lengths,
            trace,
            stretches_left: STRETCHES,
            picked_from: None,
        })
    }
}

struct PacedTrace {
    pace: Paced,
    lengths: Lengths,
    trace: Box<dyn Trace>,
    stretches_left: u64,
    /// Set between the two halves of a move: its pick and its dissection.
    picked_from: Option<Interval>,
}

impl PacedTrace {
    fn charge(&self, work: Work) {
        compute(Duration::from_nanos(work.0 * 10 * self.pace.percent));
    }

    fn replay(&mut self, stretches: u64) {
        let Paced { floor, side, .. } = self.pace;
        let whole = FloorSpeed { move_ns: 0, ..floor }.work(side, self.lengths, 0);
        let stretches = stretches.min(self.stretches_left);
        self.stretches_left -= stretches;
        self.charge(Work(whole.0 * stretches / STRETCHES));
    }

    fn make_move(&mut self, steps: u32) {
        let FloorSpeed { step_ns, move_ns, .. } = self.pace.floor;
        self.replay(STRETCHES);
        self.charge(Work((move_ns + step_ns * u64::from(steps)) / 1000));
    }
}

impl Trace for PacedTrace {
    fn advance(&mut self, _: Interval) -> bool {
        self.replay(1);
        self.stretches_left > 0
    }

    fn roots(&mut self, interval: Interval, cuts: &[u32]) -> Vec<Root> {
        match self.picked_from.take() {
            None => self.make_move(steps_to_end(interval)),
            Some(Interval::Nodes { .. }) => self
                .charge(Work(self.pace.floor.step_ns * u64::from(steps_to_end(interval)) / 1000)),
            // The pick has been charged for these steps.
            Some(Interval::Steps { .. }) => {}
        }
        self.trace.roots(interval, cuts)
    }

    fn agreed(&mut self, interval: Interval, cuts: &[u32], stated: &[Fingerprint]) -> usize {
        self.make_move(steps_to_end(interval));
        self.picked_from = Some(interval);
        self.trace.agreed(interval, cuts, stated)
    }

    fn image(&self) -> Image {
        self.trace.image()
    }

    fn start_root(&self) -> Root {
        self.trace.start_root()
    }

    fn cache_children(&mut self) -> [Root; 2] {
        self.replay(STRETCHES);
        self.trace.cache_children()
    }

    fn prove(&mut self, node: NodeIndex, step: StepIndex) -> Vec<u8> {
        self.make_move(step.0 + 1);
        self.trace.prove(node, step)
    }

    fn shed(&mut self) {
        self.stretches_left = STRETCHES;
        self.trace.shed();
    }

    fn heap_bytes(&self) -> usize {
        self.trace.heap_bytes()
    }
}

fn steps_to_end(interval: Interval) -> u32 {
    match interval {
        Interval::Nodes { .. } => 0,
        Interval::Steps { end, .. } => end.0,
    }
}
