//! Where the cuts of a game fall. The judge and both players work this out for themselves, from the
//! manifest and the lengths; no move ever carries an end point or a step count.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_vm::Graph;

use crate::{Lengths, NodeIndex, StepIndex};

/// A stretch of a run. The players agree on the state at its start, and not on the one at its end.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Interval {
    /// Phase one: two or more nodes of the graph.
    Nodes {
        /// The first node.
        start: NodeIndex,
        /// The node after the last.
        end: NodeIndex,
    },
    /// Phase two: steps of one node's routine in the VM.
    Steps {
        /// The node.
        node: NodeIndex,
        /// The first step.
        start: StepIndex,
        /// The step after the last.
        end: StepIndex,
    },
}

impl Interval {
    /// The interval that is just this step.
    pub fn of_step(node: NodeIndex, step: StepIndex) -> Self {
        Self::Steps { node, start: step, end: StepIndex(step.0.saturating_add(1)) }
    }

    /// The one step that is left, once there is nothing more to dissect.
    pub fn lone_step(self) -> Option<(NodeIndex, StepIndex)> {
        match self {
            Self::Steps { node, start, .. } if self == Self::of_step(node, start) => {
                Some((node, start))
            }
            Self::Nodes { .. } | Self::Steps { .. } => None,
        }
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Nodes { start, end } => write!(f, "nodes {}..{}", start.0, end.0),
            Self::Steps { node, start, end } => {
                write!(f, "steps {}..{} of node {}", start.0, end.0, node.0)
            }
        }
    }
}

/// The geometry of every game on one model. Its methods take only intervals that it made itself.
///
/// A game narrows to one position, then to one node of it, then to one step of that. Positions come
/// first because a root between positions falls out of a batched replay.
///
/// A wide dissection costs roots and bytes, and pays only where it saves the defender a move. So a high
/// arity is only a limit, within which each answer's game is [fitted](Self::fitted_to) to its lengths.
#[derive(Clone, Copy, Debug)]
pub struct Bisection<'a> {
    graph: &'a Graph,
    /// The cluster's arity.
    limit: u32,
    /// The arity of each stage: among positions, among the nodes of one, and among the steps of one.
    arities: [u32; 3],
}

/// The arity of each stage of one answer's game: among positions, among the nodes of one, and among the steps of one.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Arities(pub [u8; 3]);

/// The stages that a game may widen, the cheapest choice first. Roots between positions cost least.
const WIDENINGS: [&[usize]; 8] = [&[], &[0], &[2], &[1], &[0, 2], &[0, 1], &[1, 2], &[0, 1, 2]];

/// An interval as `units` equal units, to be shared out among `segments`.
struct Ruler {
    start: u32,
    unit: u32,
    units: u32,
    segments: u32,
}

impl Ruler {
    fn mark(&self, index: u32) -> u32 {
        let units = u64::from(self.units) * u64::from(index) / u64::from(self.segments);
        self.start + units as u32 * self.unit
    }
}

impl<'a> Bisection<'a> {
    /// An arity up to this applies to every stage of every game.
    pub const HIGHEST_FIXED_ARITY: u8 = 120;

    /// Under a higher one, this is the arity of each stage that is not widened. See journal/decisions/arity.md.
    pub const USUAL_ARITY: u8 = 64;

    /// The graph whose runs it cuts.
    pub fn graph(self) -> &'a Graph {
        self.graph
    }

    /// The bisection over `graph` on which a dissection has at most `arity` segments. [Fit](Self::fitted_to) it
    /// to an answer before cutting that answer's intervals.
    pub fn new(graph: &'a Graph, arity: u8) -> Self {
        assert!(arity >= 2, "an interval cannot be narrowed by cutting it in one");
        let usual = if arity > Self::HIGHEST_FIXED_ARITY { Self::USUAL_ARITY } else { arity };
        Self { graph, limit: arity.into(), arities: [usual.into(); 3] }
    }

    /// The bisection of an answer of these lengths. It widens the first choice of stages that leaves the
    /// defender as few moves as widening them all would.
    pub fn fitted_to(self, lengths: Lengths) -> Self {
        if self.limit <= Self::HIGHEST_FIXED_ARITY.into() {
            return self;
        }
        let (sizes, usual) = (self.sizes(lengths), Self::USUAL_ARITY.into());
        let narrow = sizes.map(|units| rounds(units, usual));
        let saved = [0, 1, 2].map(|stage| narrow[stage] - rounds(sizes[stage], self.limit));
        let defender_rounds = |stages: &[usize]| {
            (narrow.iter().sum::<u32>() - stages.iter().map(|&it| saved[it]).sum::<u32>()) / 2
        };
        let fewest = defender_rounds(&[0, 1, 2]);
        let stages = WIDENINGS.into_iter().find(|stages| defender_rounds(stages) == fewest);
        let mut arities = [usual; 3];
        for &stage in stages.expect("the last choice widens them all") {
            arities[stage] = fewest_segments(sizes[stage], self.limit);
        }
        Self { arities, ..self }
    }

    /// What [fitting](Self::fitted_to) has chosen. A judge keeps that, so as not to choose again at each move.
    pub fn arities(self) -> Arities {
        Arities(self.arities.map(|arity| arity as u8))
    }

    /// The bisection that has those [`arities`](Self::arities).
    #[inline]
    pub fn with_arities(self, Arities(arities): Arities) -> Self {
        Self { arities: arities.map(u32::from), ..self }
    }

    /// The most segments in any of its dissections.
    pub fn widest(&self) -> u8 {
        self.arities.into_iter().max().unwrap_or(0) as u8
    }

    /// The most segments in a dissection of a node's steps.
    pub fn widest_in_steps(&self) -> u8 {
        self.arities[2] as u8
    }

    /// Where every game on an answer of these lengths begins.
    pub fn whole(&self, lengths: Lengths) -> Interval {
        let end = NodeIndex(lengths.positions() * self.graph.nodes_per_position());
        Interval::Nodes { start: NodeIndex(0), end }
    }

    /// How many segments a dissection of `interval` has: one more than its roots.
    pub fn segments(&self, interval: Interval) -> u8 {
        self.ruler(interval).segments as u8
    }

    /// The node indexes (phase one) or step indexes (phase two) at which a dissection of `interval`
    /// states roots, in ascending order.
    pub fn cuts(&self, interval: Interval) -> impl Iterator<Item = u32> + use<> {
        let ruler = self.ruler(interval);
        (1..ruler.segments).map(move |index| ruler.mark(index))
    }

    /// Where picking segment `index` of `interval` leads. A single node is handed over to the VM at
    /// once: the result is then all of its steps.
    pub fn segment(&self, interval: Interval, index: u8) -> Option<Interval> {
        let (ruler, index) = (self.ruler(interval), u32::from(index));
        if index >= ruler.segments {
            return None;
        }
        let (start, end) = (ruler.mark(index), ruler.mark(index + 1));
        Some(match interval {
            Interval::Steps { node, .. } => {
                Interval::Steps { node, start: StepIndex(start), end: StepIndex(end) }
            }
            Interval::Nodes { .. } if end - start == 1 => {
                let node = NodeIndex(start);
                let end = StepIndex(self.graph.steps(node));
                Interval::Steps { node, start: StepIndex(0), end }
            }
            Interval::Nodes { .. } => {
                Interval::Nodes { start: NodeIndex(start), end: NodeIndex(end) }
            }
        })
    }

    /// The most steps that any node of such an answer takes.
    pub fn most_steps(&self, lengths: Lengths) -> u32 {
        let last = lengths.positions() - 1;
        let bounds = self.graph.stages.iter().flat_map(|stage| &stage.nodes);
        bounds.map(|bound| bound.at(last)).max().unwrap_or(0)
    }

    /// The most rounds, each with one dissection, that a game on such an answer can last.
    pub fn round_bound(&self, lengths: Lengths) -> u8 {
        let stages = std::iter::zip(self.sizes(lengths), self.fitted_to(lengths).arities);
        stages.map(|(units, arity)| rounds(units, arity) as u8).sum()
    }

    /// The most moves between one challenger and one defender: a dissection in each round, the pick of
    /// the last step, and its proof.
    pub fn move_bound(&self, lengths: Lengths) -> u8 {
        self.round_bound(lengths) + 2
    }

    /// The most of those that are the defender's. The challenge and each challenger's move but the
    /// last demand one.
    pub fn defender_move_bound(&self, lengths: Lengths) -> u8 {
        self.round_bound(lengths) / 2 + 1
    }

    /// The most units that each stage narrows down.
    fn sizes(&self, lengths: Lengths) -> [u32; 3] {
        [lengths.positions(), self.graph.nodes_per_position(), self.most_steps(lengths)]
    }

    fn ruler(&self, interval: Interval) -> Ruler {
        let position = self.graph.nodes_per_position();
        let (start, len, unit, stage) = match interval {
            Interval::Nodes { start, end } if end.0 - start.0 > position => {
                (start.0, end.0 - start.0, position, 0)
            }
            Interval::Nodes { start, end } => (start.0, end.0 - start.0, 1, 1),
            Interval::Steps { start, end, .. } => (start.0, end.0 - start.0, 1, 2),
        };
        let units = len / unit;
        Ruler { start, unit, units, segments: fewest_segments(units, self.arities[stage]) }
    }
}

/// The fewest segments that finish in the fewest rounds: at arity 32, 80 positions are cut 9 by 9 and not
/// 32 by 3, which takes the same two rounds and half the roots.
fn fewest_segments(units: u32, arity: u32) -> u32 {
    if units <= arity {
        return units.max(1);
    }
    if units <= arity * arity {
        return (units - 1).isqrt() + 1;
    }
    let rounds = rounds(units, arity);
    let (mut too_few, mut segments) = (0, arity);
    while segments - too_few > 1 {
        let middle = too_few.midpoint(segments);
        if middle.saturating_pow(rounds) >= units { segments = middle } else { too_few = middle }
    }
    segments
}

fn rounds(units: u32, arity: u32) -> u32 {
    let (mut rounds, mut covered) = (0, 1u64);
    while covered < units.into() {
        rounds += 1;
        covered *= u64::from(arity);
    }
    rounds
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tollgate_vm::{Stage, StepBound};

    use super::*;
    use crate::GameParams;

    #[test]
    fn a_stage_is_widened_only_where_that_saves_the_defender_a_move() {
        let nodes = vec![StepBound { base: 27_000, per_position: 0 }];
        let graph = Graph { stages: vec![Stage { repeat: 31, nodes }] };
        let arities = |arity, positions| {
            Bisection::new(&graph, arity).fitted_to(Lengths::plain(positions, 1)).arities
        };
        assert_eq!(arities(250, 64), [64, 64, 64]);
        assert_eq!(arities(250, 80), [80, 64, 64]);
        assert_eq!(arities(250, 1000), [64, 64, 165]);
        assert_eq!(arities(120, 1000), [120, 120, 120]);
    }

    proptest! {
        #[test]
        fn every_path_reaches_one_step_within_the_round_bound(
            (prompt, output) in (1..5000u32, 1..3000u32),
            (repeat, base, per_position) in (2..400u32, 2..5_000_000u32, 0..9000u32),
            arity in 2..=GameParams::MAX_ARITY,
            picks in vec(any::<u8>(), 64),
        ) {
            let nodes = vec![StepBound { base, per_position }];
            let graph = Graph { stages: vec![Stage { repeat, nodes }] };
            let lengths = Lengths::plain(prompt, output);
            let bisection = Bisection::new(&graph, arity).fitted_to(lengths);
            // No stage that is left narrow costs the defender a move.
            let widest: u32 = bisection.sizes(lengths).map(|it| rounds(it, arity.into())).iter().sum();
            prop_assert_eq!(u32::from(bisection.defender_move_bound(lengths)), widest / 2 + 1);
            let mut interval = bisection.whole(lengths);
            for pick in &picks[..bisection.round_bound(lengths).into()] {
                if interval.lone_step().is_some() {
                    break;
                }
                let segments = bisection.segments(interval);
                prop_assert!(bisection.widest() <= arity && (2..=bisection.widest()).contains(&segments));
                prop_assert!(bisection.cuts(interval).is_sorted_by(|a, b| a < b));
                prop_assert_eq!(bisection.segment(interval, segments), None);
                interval = bisection.segment(interval, pick % segments).unwrap();
            }
            prop_assert!(interval.lone_step().is_some());
        }
    }
}
