//! What the next matrix multiplies, for each slot of a batch.

use std::cell::Cell;
use std::ops::Range;

use tollgate_kernels::{Codes, Vectors};

use super::elementwise;
use super::grid::Grid;
use crate::spec::byte_inputs::{self, Step};
use crate::spec::precision::Precision;
use crate::spec::shape::Shape;

/// At least a cache line between two slots' inputs. Many models' widths are powers of two, and the inputs that
/// a kernel reads together would then all compete for the same few sets of the processor's caches.
const PADDING: usize = 64;

/// The numbers that the widest register holds.
const LANES: usize = 16;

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
    pub fn set(self, shape: &Shape, activations: &[i32], columns: usize) {
        thread_local!(static TRANSFORMED: Cell<Grid<i32>> = Cell::default());
        if shape.precision != Precision::ByteInputs {
            *self.shift = elementwise::narrow(shape, activations, self.values);
            return;
        }
        let mut buffer = TRANSFORMED.take();
        buffer.reshape(1, activations.len());
        let transformed = buffer.row_mut(0);
        let headroom = byte_inputs::headroom_shift(largest_magnitude(activations));
        hadamard(activations, headroom, byte_inputs::span(columns), transformed);
        let step = Step::new(largest_magnitude(transformed));
        // The loop needs a length of its own, or a short vector would be left to its scalar tail.
        let results = self.codes.as_chunks_mut().0.iter_mut().zip(self.values.as_chunks_mut().0);
        for ((codes, values), numbers) in results.zip(transformed.as_chunks::<{ 2 * LANES }>().0) {
            let mut found = [0; 2 * LANES];
            let mut inputs = [0; 2 * LANES];
            for lane in 0..2 * LANES {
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

/// [`byte_inputs::hadamard`] of `values` after their `shift`, a register at a time.
#[inline(always)]
fn hadamard(values: &[i32], shift: u32, span: usize, results: &mut [i32]) {
    let results = results.as_chunks_mut::<LANES>().0;
    for (results, values) in results.iter_mut().zip(values.as_chunks::<LANES>().0) {
        let mut lanes = *values;
        lanes.iter_mut().for_each(|lane| *lane = lane.wrapping_shr(shift));
        *results = butterflies::<8>(butterflies::<4>(butterflies::<2>(butterflies::<1>(lanes))));
    }
    for half in (0..(span / LANES).ilog2()).map(|stage| 1 << stage) {
        for both in results.chunks_exact_mut(2 * half) {
            let (lows, highs) = both.split_at_mut(half);
            for (low, high) in lows.iter_mut().zip(highs) {
                let (mut sums, mut differences) = ([0; LANES], [0; LANES]);
                for lane in 0..LANES {
                    sums[lane] = low[lane].wrapping_add(high[lane]);
                    differences[lane] = low[lane].wrapping_sub(high[lane]);
                }
                (*low, *high) = (sums, differences);
            }
        }
    }
}

/// One stage of the transform, whose pairs are `HALF` lanes apart.
#[inline(always)]
fn butterflies<const HALF: usize>(lanes: [i32; LANES]) -> [i32; LANES] {
    let mut results = [0; LANES];
    for lane in 0..LANES {
        let sign = if lane & HALF == 0 { 1 } else { -1 };
        results[lane] = lanes[lane ^ HALF].wrapping_add(lanes[lane].wrapping_mul(sign));
    }
    results
}
