//! A position's nodes, fused into the steps after which the threads meet.

use crate::spec::layout::MatrixLayout;
use crate::spec::ops::{Op, Spread, Target};
use crate::spec::shape::Shape;
use crate::weights::{Matrix, Weights};

/// One node, or a few.
#[derive(Clone, Copy)]
pub enum Step<'a> {
    Embed {
        matrix: Matrix<'a>,
        gains: &'a [i32],
    },
    AdjustHeads {
        biases: &'a [i32],
        gains: &'a [i32],
    },
    AddNormalised(&'a [i32]),
    Normalise(&'a [i32]),
    Project(Matrix<'a>, Target),
    RotateAndAttend {
        layer: usize,
        sinks: &'a [i32],
    },
    ProjectAndActivate {
        gate: Matrix<'a>,
        up: Matrix<'a>,
    },
    /// All from the choice of experts to their mix, with their gates, operands and ways back. It has two meetings.
    Experts {
        biases: &'a [i32],
        matrices: [(&'a MatrixLayout, &'a Spread); 3],
    },
}

/// The steps up to the logits.
#[derive(Default)]
pub struct Plan<'a> {
    /// Each with the number of matrices that have been read by its end.
    steps: Vec<(Step<'a>, usize)>,
    matrices: Vec<Matrix<'a>>,
}

impl<'a> Plan<'a> {
    /// There is none if some node fits no step.
    pub fn new(weights: &'a Weights) -> Option<Self> {
        let mut plan = Self::default();
        let mut ops = weights.ops();
        while *ops.first()? != Op::Steer {
            let (step, nodes) = Step::first_of(weights, ops)?;
            match step {
                Step::Project(matrix, _) => plan.matrices.push(matrix),
                Step::ProjectAndActivate { gate, up } => plan.matrices.extend([gate, up]),
                Step::Embed { .. } | Step::Normalise(_) | Step::RotateAndAttend { .. } => {}
                Step::AdjustHeads { .. } | Step::AddNormalised(_) | Step::Experts { .. } => {}
            }
            plan.steps.push((step, plan.matrices.len()));
            ops = &ops[nodes..];
        }
        Some(plan)
    }

    /// Each step, and the matrices that come after it.
    pub fn steps(&self) -> impl Iterator<Item = (Step<'a>, &[Matrix<'a>])> {
        self.steps.iter().map(|&(step, read)| (step, &self.matrices[read..]))
    }

    /// How many results each step has that the threads share.
    pub fn shared_results(&self, shape: &Shape) -> impl Iterator<Item = usize> {
        let of_steps = self.steps().flat_map(|(step, _)| match step {
            Step::Embed { .. } | Step::Normalise(_) => [0, 0],
            Step::AdjustHeads { .. } | Step::AddNormalised(_) => [0, 0],
            Step::Project(matrix, _) => [matrix.rows(), 0],
            Step::RotateAndAttend { .. } => [shape.query_width(), 0],
            Step::ProjectAndActivate { gate, .. } => [gate.rows(), 0],
            Step::Experts { .. } => {
                [shape.active_hidden(), shape.active_experts() * shape.padded_width()]
            }
        });
        of_steps.filter(|&results| results > 0)
    }
}

impl<'a> Step<'a> {
    /// The step that `ops` begin with, and how many of them it covers.
    fn first_of(weights: &'a Weights, ops: &'a [Op]) -> Option<(Self, usize)> {
        Some(match ops {
            [Op::Embed { matrix, gains }, ..] => {
                (Self::Embed { matrix: weights.matrix(matrix), gains: weights.numbers(gains) }, 1)
            }
            [Op::AdjustHeads { biases, gains }, ..] => {
                let (biases, gains) = (weights.numbers(biases), weights.numbers(gains));
                (Self::AdjustHeads { biases, gains }, 1)
            }
            [Op::AddNormalised { gains }, ..] => (Self::AddNormalised(weights.numbers(gains)), 1),
            [Op::Normalise { gains }, ..] => (Self::Normalise(weights.numbers(gains)), 1),
            [Op::Project { matrix, into: Target::Product }, Op::Activate, ..] => {
                let (both, half) = (weights.matrix(matrix), matrix.rows / 2);
                let (gate, up) = (both.slice(0..half), both.slice(half..matrix.rows));
                (Self::ProjectAndActivate { gate, up }, 2)
            }
            [Op::Project { matrix, into }, ..] => (Self::Project(weights.matrix(matrix), *into), 1),
            [Op::Rotate { layer }, Op::Attend { layer: read, sinks }, ..] if read == layer => {
                (Self::RotateAndAttend { layer: *layer, sinks: weights.numbers(sinks) }, 2)
            }
            [
                Op::Route { biases },
                Op::ProjectExperts { matrix: gate, spread: gates },
                Op::ProjectExperts { matrix: up, spread: ups },
                Op::Activate,
                Op::ProjectExperts { matrix: down, spread: downs },
                Op::Mix,
                ..,
            ] => {
                let matrices = [(gate, gates), (up, ups), (down, downs)];
                (Self::Experts { biases: weights.numbers(biases), matrices }, 6)
            }
            _ => return None,
        })
    }
}
