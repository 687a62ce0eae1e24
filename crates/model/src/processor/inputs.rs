//! What the next matrix multiplies, for each slot of a batch.

use std::cell::Cell;
use std::ops::Range;

use tollgate_kernels::{Codes, Isa, Vectors};

use super::elementwise;
use super::grid::Grid;
use crate::spec::byte_inputs::{self, Step};
use crate::spec::layout::PANEL_ROWS;
use crate::spec::precision::Precision;
use crate::spec::shape::Shape;

/// At least a cache line between two slots' inputs. Many models' widths are powers of two, and the inputs that
/// a kernel reads together would then all compete for the same few sets of the processor's caches.
const PADDING: usize = 64;

/// Each slot's input, and its [codes](byte_inputs) too if the model has those.
#[derive(Default)]
pub struct Inputs {
    values: Grid<i16>,
    shifts: Vec<u32>,
    codes: Grid<i8>,
    multipliers: Vec<i32>,
    /// Whether each value is its code times its multiplier.
    are_coded: bool,
}

/// One slot's part of [`Inputs`].
pub struct InputRow<'a> {
    values: &'a mut [i16],
    shift: &'a mut u32,
    codes: &'a mut [i8],
    multiplier: &'a mut i32,
}

impl Inputs {
    /// Makes room for so many `slots`, with inputs up to `width` long.
    pub fn reshape(&mut self, slots: usize, width: usize, precision: Precision) {
        self.are_coded = precision == Precision::ByteInputs;
        self.make_room(slots, width);
    }

    fn make_room(&mut self, slots: usize, width: usize) {
        self.values.reshape(slots, width + PADDING / size_of::<i16>());
        let codes = if self.are_coded { width.next_multiple_of(PADDING) } else { 0 };
        self.codes.reshape(slots, codes + PADDING);
        self.shifts.resize(slots, 0);
        self.multipliers.resize(slots, 0);
    }

    /// The first so many `slots`, to be set.
    pub fn rows_mut(&mut self, slots: usize) -> impl Iterator<Item = InputRow<'_>> + Send {
        let vectors = self.values.rows_mut(0..slots).zip(self.codes.rows_mut(0..slots));
        vectors.zip(self.shifts.iter_mut().zip(&mut self.multipliers)).map(
            |((values, codes), (shift, multiplier))| InputRow { values, shift, codes, multiplier },
        )
    }

    /// Gives the first slot any numbers at all. A cheater's need not be multiples of anything.
    pub fn load(&mut self, values: &[i16], shift: u32) {
        self.values.row_mut(0)[..values.len()].copy_from_slice(values);
        self.shifts[0] = shift;
        self.are_coded = false;
    }

    /// Becomes so many `columns` of some inputs of `all`. Each is given by its slot and its first column.
    pub fn gather(
        &mut self,
        all: &Self,
        chosen: impl ExactSizeIterator<Item = (usize, usize)>,
        columns: usize,
    ) {
        self.are_coded = all.are_coded;
        let count = chosen.len();
        self.make_room(count, columns);
        for (row, (slot, first)) in self.rows_mut(count).zip(chosen) {
            row.values[..columns].copy_from_slice(&all.values.row(slot)[first..][..columns]);
            if all.are_coded {
                row.codes[..columns].copy_from_slice(&all.codes.row(slot)[first..][..columns]);
            }
            (*row.shift, *row.multiplier) = (all.shifts[slot], all.multipliers[slot]);
        }
    }

    /// Some `columns` of some `slots`.
    pub fn vectors(&self, slots: Range<usize>, columns: Range<usize>) -> Vectors<'_> {
        Vectors {
            values: &self.values.rows_from(slots.start)[columns.start..],
            stride: self.values.width(),
            count: slots.len(),
            columns: columns.len(),
        }
    }

    /// The codes of some `slots`, if they have any.
    pub fn codes(&self, slots: Range<usize>) -> Option<Codes<'_>> {
        self.are_coded.then(|| Codes {
            codes: self.codes.rows_from(slots.start),
            stride: self.codes.width(),
            multipliers: &self.multipliers[slots],
        })
    }

    /// What each slot's values have been divided by, as a power of two.
    pub fn shifts(&self) -> &[u32] {
        &self.shifts
    }
}

impl InputRow<'_> {
    /// Narrows `activations`, for matrices of so many `columns`.
    #[inline(always)]
    pub fn set(self, isa: Isa, shape: &Shape, activations: &[i32], columns: usize) {
        thread_local!(static TRANSFORMED: Cell<Grid<i32>> = Cell::default());
        if shape.precision != Precision::ByteInputs {
            *self.shift = elementwise::narrow(shape, activations, self.values);
            return;
        }
        let mut buffer = TRANSFORMED.take();
        buffer.reshape(1, activations.len());
        let transformed = buffer.row_mut(0);
        let headroom = byte_inputs::headroom_shift(largest_magnitude(activations));
        isa.hadamard(activations, headroom, byte_inputs::span(columns), transformed);
        let step = Step::new(largest_magnitude(transformed));
        // The loop needs a length of its own, or a short vector would be left to its scalar tail.
        let results = self.codes.as_chunks_mut().0.iter_mut().zip(self.values.as_chunks_mut().0);
        for ((codes, values), numbers) in results.zip(transformed.as_chunks::<PANEL_ROWS>().0) {
            let mut found = [0; PANEL_ROWS];
            let mut inputs = [0; PANEL_ROWS];
            for lane in 0..PANEL_ROWS {
                found[lane] = step.code(numbers[lane]);
                inputs[lane] = step.input(found[lane]);
            }
            (*codes, *values) = (found, inputs);
        }
        (*self.shift, *self.multiplier) = (headroom + step.shift, step.multiplier);
        TRANSFORMED.set(buffer);
    }
}

#[inline(always)]
fn largest_magnitude(values: &[i32]) -> u32 {
    values.iter().fold(0, |largest, value| value.unsigned_abs().max(largest))
}
