//! Scales for the columns of a matrix, so that eight bits lose as little as they can.
//!
//! A row has one step size, which its largest weight sets. A column that is made larger, with its input
//! made smaller, has a smaller share of the rounding error, but may coarsen the step of every row. The sum
//! of the two harms is least where a column's size is the square root of its *importance*: its size times
//! that of its input. No rescaling changes that product, so outlying columns end like any others.

use super::profile::Channel;
use crate::spec::layout::PANEL_ROWS;
use crate::weights::{Log, Matrix};

/// A short sample says little of a channel that it hardly wakes. So each column is given this many times the
/// mean importance on top of its own.
const PRIOR: u128 = 3;

/// A column, or several that must share a scale.
#[derive(Clone, Copy, Default)]
pub struct Column {
    /// The sum of the squares of its weights, each in steps of its own row.
    squares: u64,
    /// The sum of the magnitudes of its input.
    input: u64,
}

impl Column {
    /// The columns of `matrix` that have an input. Column `i` is pooled with all that have the same `pool(i)`.
    pub fn measure(matrix: Matrix, inputs: &[Channel], pool: impl Fn(usize) -> usize) -> Vec<Self> {
        let mut squares = vec![[0_u64; 2]; matrix.columns / 2];
        for panel in matrix.panels.chunks(PANEL_ROWS * matrix.columns) {
            for (squares, pairs) in
                squares.iter_mut().zip(panel.as_chunks::<{ 2 * PANEL_ROWS }>().0)
            {
                for (side, squares) in squares.iter_mut().enumerate() {
                    let square = |pair: &[i8; 2]| u32::from(pair[side].unsigned_abs()).pow(2);
                    *squares += u64::from(pairs.as_chunks().0.iter().map(square).sum::<u32>());
                }
            }
        }
        let mut columns = Vec::new();
        for (index, (squares, input)) in squares.as_flattened().iter().zip(inputs).enumerate() {
            columns.resize(columns.len().max(pool(index) + 1), Self::default());
            columns[pool(index)].squares += squares;
            columns[pool(index)].input += input.total;
        }
        columns
    }

    fn size(self) -> u64 {
        (self.squares << 8).isqrt()
    }

    fn importance(self) -> u128 {
        u128::from(self.size()) * u128::from(self.input)
    }
}

/// What to multiply each column's input by, but for a factor that is common to all.
pub fn balance(columns: &[Column]) -> Vec<Log> {
    let count = columns.len().max(1);
    let mean = columns.iter().map(|column| column.importance()).sum::<u128>() / count as u128;
    // An empty column would otherwise be blown up without limit.
    let least_size = columns.iter().map(|column| column.size()).sum::<u64>() / count as u64 / 64;
    let scale = |column: &Column| {
        let importance = ((column.importance() + PRIOR * mean) << 16) / mean.max(1);
        Log::of(column.size().max(least_size)) - Log::of(importance as u64).square_root()
    };
    columns.iter().map(scale).collect()
}
