//! The narrowed vector that one thread multiplies its pieces of a matrix by.

use tollgate_kernels::{Isa, Vectors, vectorised};

use super::exchange::Member;
use crate::processor::elementwise::{self, Effect};
use crate::processor::grid::Grid;
use crate::spec::layout::PANEL_ROWS;
use crate::spec::tables::Tables;
use crate::weights::Matrix;

/// A product is cut into at least so many pieces for each thread, if it has the panels.
const PIECES_PER_THREAD: usize = 4;

/// The most panels in a piece.
const MAX_PANELS: usize = 8;

#[derive(Default)]
pub struct Input {
    values: Grid<i16>,
    shift: u32,
}

impl Input {
    pub fn set(&mut self, isa: Isa, activations: &[i32]) {
        self.values.reshape(1, activations.len());
        self.shift = vectorised!(isa, elementwise::narrow(activations, self.values.row_mut(0)));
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
        let panels = matrix.rows() / PANEL_ROWS / (member.threads() * PIECES_PER_THREAD);
        // An even number are read two at a time.
        let length = (panels.min(MAX_PANELS) / 2 * 2).max(1) * PANEL_ROWS;
        let mut sums = [0; MAX_PANELS * PANEL_ROWS];
        member.contribute(results, length, |rows, results| {
            let (piece, sums) = (matrix.slice(rows), &mut sums[..results.len()]);
            isa.multiply(piece.panels.as_chunks().0, self.vector(), sums);
            vectorised!(isa, elementwise::scale(sums, piece.scales, self.shift, effect, results));
        });
    }

    /// Leaves in `gates` the activation of a panel of gates and the panel of their operands.
    pub fn activate(&self, isa: Isa, tables: &Tables, gate: Matrix, up: Matrix, gates: &mut [i32]) {
        let [mut gate_sums, mut up_sums, mut ups] = [[0; PANEL_ROWS]; 3];
        let panels = [gate, up].map(|matrix| matrix.panels.as_chunks().0);
        isa.multiply_twins(panels, self.vector(), [&mut gate_sums, &mut up_sums]);
        vectorised!(isa, {
            elementwise::scale(&gate_sums, gate.scales, self.shift, Effect::Replace, gates);
            elementwise::scale(&up_sums, up.scales, self.shift, Effect::Replace, &mut ups);
            elementwise::activate(tables, gates, &ups);
        });
    }

    fn vector(&self) -> Vectors<'_> {
        let values = self.values.row(0);
        Vectors { values, stride: values.len(), count: 1, columns: values.len() }
    }
}
