//! A view of one matrix of the weights.

use std::ops::Range;

use crate::spec::layout::{multiplier_index, nibble_index, panel_index};
use crate::spec::precision::Precision;

/// One matrix; see [`MatrixLayout`](crate::spec::layout::MatrixLayout).
#[derive(Clone, Copy)]
pub struct Matrix<'a> {
    /// The length of a row.
    pub columns: usize,
    /// How its weights are kept.
    pub precision: Precision,
    /// What one unit of each row is worth.
    pub scales: &'a [i32],
    /// What is added to each row's result, unless there are none.
    pub biases: &'a [i32],
    /// That of each block, if it has blocks; see [`multiplier_index`].
    pub multipliers: &'a [i8],
    /// The codes; see [`panel_index`] and [`nibble_index`].
    pub panels: &'a [i8],
}

impl Matrix<'_> {
    /// The number of rows.
    pub fn rows(&self) -> usize {
        self.scales.len()
    }

    /// One weight, in units of its row's scale.
    #[inline(always)]
    pub fn weight(&self, row: usize, column: usize) -> i16 {
        let code = match self.precision {
            Precision::Rows | Precision::ByteInputs => {
                return self.panels[panel_index(self.columns, row, column)].into();
            }
            Precision::Blocks => self.panels[panel_index(self.columns, row, column)],
            Precision::Nibbles => {
                let nibble = nibble_index(self.columns, row, column);
                self.panels[nibble / 2] << (4 - nibble % 2 * 4) >> 4
            }
        };
        i16::from(code) * i16::from(self.multipliers[multiplier_index(self.columns, row, column)])
    }

    /// The matrix of some whole panels' rows.
    pub fn slice(self, rows: Range<usize>) -> Self {
        let (start, end) = (rows.start * self.columns, rows.end * self.columns);
        let Self { precision, .. } = self;
        Self {
            biases: if self.biases.is_empty() { &[] } else { &self.biases[rows.clone()] },
            scales: &self.scales[rows],
            multipliers: &self.multipliers
                [precision.multipliers(start)..precision.multipliers(end)],
            panels: &self.panels
                [start / precision.codes_per_byte()..end / precision.codes_per_byte()],
            ..self
        }
    }
}
