//! The narrowed vector that one thread multiplies its pieces of a matrix by.

use std::ops::Range;

use tollgate_kernels::{Isa, Vectors, vectorised};

use super::exchange::Member;
use crate::processor::elementwise::{self, Effect};
use crate::processor::inputs::Inputs;
use crate::processor::product;
use crate::spec::architecture::Activation;
use crate::spec::layout::PANEL_ROWS;
use crate::spec::shape::Shape;
use crate::weights::Matrix;

/// A product is cut into at least so many pieces for each thread, if it has the panels.
const PIECES_PER_THREAD: usize = 4;

/// The most panels in a piece.
const MAX_PANELS: usize = 8;

#[derive(Default)]
pub struct Input(Inputs);

impl Input {
    /// Narrows `activations`, for matrices of so many `columns`.
    pub fn set(&mut self, isa: Isa, shape: &Shape, activations: &[i32], columns: usize) {
        self.0.reshape(1, activations.len(), shape.precision);
        for row in self.0.rows_mut(1) {
            vectorised!(isa, row.set(isa, shape, activations, columns));
        }
    }

    /// Contributes to the product with `matrix`, a few panels at a time if there are plenty.
    pub fn project(
        &self,
        isa: Isa,
        member: &Member,
        matrix: Matrix,
        effect: Effect,
        results: &mut [i32],
    ) {
        let length = piece_rows(member, matrix.rows());
        member.contribute(results, length, |rows, results| {
            self.multiply(isa, matrix.slice(rows), 0, effect, results);
        });
    }

    /// Contributes to the products of some `experts`, each with its own part of the vector.
    pub fn project_each(&self, isa: Isa, member: &Member, experts: &[Matrix], results: &mut [i32]) {
        let each = experts[0].rows();
        // No piece may span two experts.
        let lengths = (PANEL_ROWS..=piece_rows(member, results.len())).step_by(PANEL_ROWS);
        let length =
            lengths.filter(|&length| each.is_multiple_of(length)).fold(PANEL_ROWS, usize::max);
        member.contribute(results, length, |rows, results| {
            let (rank, piece) = piece_among(experts, rows);
            self.multiply(isa, piece, rank * piece.columns, Effect::Replace, results);
        });
    }

    fn multiply(
        &self,
        isa: Isa,
        piece: Matrix,
        first_column: usize,
        effect: Effect,
        results: &mut [i32],
    ) {
        let sums = &mut [0; MAX_PANELS * PANEL_ROWS][..results.len()];
        product::multiply(isa, piece, self.vector(first_column, piece.columns), None, sums);
        vectorised!(isa, elementwise::scale(sums, piece, self.shift(), effect, results));
    }

    /// Leaves in `gates` the activation of a panel of gates and the panel of their operands.
    pub fn activate(
        &self,
        isa: Isa,
        activation: Activation,
        gate: Matrix,
        up: Matrix,
        gates: &mut [i32],
    ) {
        let [mut gate_sums, mut up_sums, mut ups] = [[0; PANEL_ROWS]; 3];
        product::multiply_twins(
            isa,
            [gate, up],
            self.vector(0, gate.columns),
            [&mut gate_sums, &mut up_sums],
        );
        vectorised!(isa, {
            elementwise::scale(&gate_sums, gate, self.shift(), Effect::Replace, gates);
            elementwise::scale(&up_sums, up, self.shift(), Effect::Replace, &mut ups);
            elementwise::activate(activation, gates, &ups);
        });
    }

    fn vector(&self, first: usize, columns: usize) -> Vectors<'_> {
        self.0.vectors(0..1, first..first + columns)
    }

    fn shift(&self) -> u32 {
        self.0.shifts()[0]
    }
}

/// The rows in a piece of a product that has so many in all.
fn piece_rows(member: &Member, rows: usize) -> usize {
    let panels = rows / PANEL_ROWS / (member.threads() * PIECES_PER_THREAD);
    // An even number are read two at a time.
    (panels.min(MAX_PANELS) / 2 * 2).max(1) * PANEL_ROWS
}

/// Which of `experts` has these `rows`, counted through them all, and its matrix of them.
pub fn piece_among<'a>(experts: &[Matrix<'a>], rows: Range<usize>) -> (usize, Matrix<'a>) {
    let (rank, start) = (rows.start / experts[0].rows(), rows.start % experts[0].rows());
    (rank, experts[rank].slice(start..start + rows.len()))
}
