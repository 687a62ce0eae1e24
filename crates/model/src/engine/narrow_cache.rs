//! A trial, under the feature `narrow-cache`: keys and values of 8 bits, with a step size for each
//! position and head. A Hadamard transform first spreads a key's outliers over all its dimensions, and
//! the same transform of the queries leaves the scores as they were.
//!
//! It is here to be timed and scored. The reference and the VM do not follow it, so its answers could
//! not be defended. Heads must be a power of two long, and the steps are left out of the roots.

use bytemuck::{Pod, Zeroable, cast, cast_slice, cast_slice_mut};

use super::attention::{Buffers, Queries};
use super::elementwise;
use crate::kernels::{Vectors, vectorised};
use crate::spec::fixed::{self, ACTIVATION_BITS, RECIPROCAL_BITS, VALUE_BITS};
use crate::spec::layout::PANEL_ROWS;
use crate::spec::tables::Tables;

/// The fractional bits of a step, in units of the 16-bit formats.
const STEP_BITS: u32 = 7;

const LONGEST_HEAD: usize = 256;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Pairs([[i8; 2]; PANEL_ROWS]);

/// One key head in one layer, in the same panels as with 16 bits.
#[derive(Clone)]
pub struct Head {
    keys: Vec<Pairs>,
    values: Vec<Vec<Pairs>>,
    key_steps: Vec<i32>,
    value_steps: Vec<i32>,
}

#[inline(always)]
fn hadamard(numbers: &mut [i32]) {
    #[inline(always)]
    fn within<const DISTANCE: usize>(lanes: [i32; 16]) -> [i32; 16] {
        std::array::from_fn(|i| match i & DISTANCE {
            0 => lanes[i ^ DISTANCE].wrapping_add(lanes[i]),
            _ => lanes[i ^ DISTANCE].wrapping_sub(lanes[i]),
        })
    }
    let blocks = numbers.as_chunks_mut::<16>().0;
    for block in &mut *blocks {
        *block = within::<8>(within::<4>(within::<2>(within::<1>(*block))));
    }
    for distance in (0..blocks.len().ilog2()).map(|level| 1 << level) {
        for low in (0..blocks.len()).filter(|low| low & distance == 0) {
            let (a, b) = (blocks[low], blocks[low + distance]);
            blocks[low] = std::array::from_fn(|i| a[i].wrapping_add(b[i]));
            blocks[low + distance] = std::array::from_fn(|i| a[i].wrapping_sub(b[i]));
        }
    }
}

#[inline(always)]
fn widen<'a>(numbers: &[i16], wide: &'a mut [i32; LONGEST_HEAD]) -> &'a mut [i32] {
    wide.iter_mut().zip(numbers).for_each(|(wide, &number)| *wide = number.into());
    &mut wide[..numbers.len()]
}

/// Rounds `numbers` to `bytes`, and returns their step.
#[inline(always)]
fn quantise(numbers: &[i32], bytes: &mut [i8]) -> i32 {
    let largest = numbers.iter().fold(1, |largest, number| number.unsigned_abs().max(largest));
    let step = (u64::from(largest) << STEP_BITS).div_ceil(127);
    let inverse = ((1 << (24 + STEP_BITS)) / step) as i32;
    for (byte, &number) in bytes.iter_mut().zip(numbers) {
        *byte = fixed::narrow(number.wrapping_mul(inverse), 24) as i8;
    }
    step as i32
}

impl Head {
    pub(super) fn new(size: usize) -> Self {
        let values = vec![Vec::new(); size / PANEL_ROWS];
        Self { keys: Vec::new(), values, key_steps: Vec::new(), value_steps: Vec::new() }
    }

    pub(super) fn size(&self) -> usize {
        self.values.len() * PANEL_ROWS
    }

    #[inline(always)]
    pub fn write(&mut self, position: usize, key: &[i16], value: &[i16]) {
        let (size, mut wide, mut bytes) = (self.size(), [0; _], [0; LONGEST_HEAD]);
        let key = widen(&key[..size], &mut wide);
        hadamard(key);
        self.key_steps[position] = quantise(key, &mut bytes);
        let panel = &mut self.keys[position / PANEL_ROWS * (size / 2)..][..size / 2];
        for (pairs, pair) in panel.iter_mut().zip(bytes.as_chunks().0) {
            pairs.0[position % PANEL_ROWS] = *pair;
        }
        self.value_steps[position] = quantise(widen(&value[..size], &mut wide), &mut bytes);
        let shift = position % 2 * 8;
        for (panel, &bytes) in self.values.iter_mut().zip(bytes.as_chunks::<PANEL_ROWS>().0) {
            let mut lanes: [u16; PANEL_ROWS] = cast(panel[position / 2]);
            for (lane, byte) in lanes.iter_mut().zip(bytes) {
                *lane = (*lane & !(0xff << shift)) | (u16::from(byte as u8) << shift);
            }
            panel[position / 2] = cast(lanes);
        }
    }

    /// Leaves two bytes in each number.
    #[inline(always)]
    pub(super) fn read(&self, position: usize, key: &mut [i16], value: &mut [i16]) {
        let panel = &self.keys[position / PANEL_ROWS * (self.size() / 2)..][..self.size() / 2];
        for (pair, pairs) in key.iter_mut().zip(panel) {
            *pair = cast(pairs.0[position % PANEL_ROWS]);
        }
        let blocks = cast_slice_mut::<_, u8>(value).as_chunks_mut::<PANEL_ROWS>().0;
        for (block, panel) in blocks.iter_mut().zip(&self.values) {
            let lanes: [u16; PANEL_ROWS] = cast(panel[position / 2]);
            *block = std::array::from_fn(|i| (lanes[i] >> (position % 2 * 8)) as u8);
        }
    }

    pub(super) fn grow(&mut self, positions: usize) {
        let padded = positions.next_multiple_of(PANEL_ROWS);
        let key_pairs = padded / PANEL_ROWS * (self.size() / 2);
        super::cache::resize(&mut self.keys, key_pairs);
        self.values.iter_mut().for_each(|panel| super::cache::resize(panel, padded / 2));
        self.key_steps.resize(padded, 0);
        self.value_steps.resize(padded, 0);
    }

    pub(super) fn fork(&self, _: usize) -> Self {
        self.clone()
    }

    pub(super) fn bytes(&self) -> usize {
        let pairs: usize = self.values.iter().chain([&self.keys]).map(Vec::capacity).sum();
        pairs * size_of::<Pairs>() + 2 * size_of_val(&self.key_steps[..])
    }
}

impl Queries<'_> {
    pub(super) fn weigh(&self, buffers: &mut Buffers, head: &Head) {
        let Buffers { queries, sums: scores, weights, reciprocals, shifts, .. } = buffers;
        let (count, size) = (self.count(), self.shape.padded_head());
        let padded = self.horizon().next_multiple_of(PANEL_ROWS);
        // The two transforms together multiply a score by the head's size.
        let query_shift = size.ilog2().div_ceil(2);
        let score_shift = STEP_BITS + size.ilog2() - query_shift;
        vectorised!(self.isa, {
            let mut wide = [0; _];
            for query in queries.rows_mut(0..self.slots.len()).flat_map(|row| row.chunks_mut(size))
            {
                let wide = widen(query, &mut wide);
                hadamard(wide);
                query
                    .iter_mut()
                    .zip(wide)
                    .for_each(|(q, wide)| *q = fixed::narrow(*wide, query_shift));
            }
        });
        let queries = Vectors { values: queries.rows_from(0), stride: size, count, columns: size };
        scores.reshape(1, count * padded);
        let keys = cast_slice(&head.keys[..padded / PANEL_ROWS * size / 2]);
        self.isa.multiply::<i8>(keys, queries, scores.row_mut(0));

        weights.reshape(count, padded);
        reciprocals.clear();
        shifts.clear();
        let (tables, group) = (Tables::get(), self.shape.group());
        let rows = scores.row_mut(0).chunks_mut(padded).zip(weights.rows_mut(0..count));
        for (query, (scores, weights)) in rows.enumerate() {
            let visible = self.slots[query / group].position + 1;
            vectorised!(self.isa, {
                for (score, &step) in scores.iter_mut().zip(&head.key_steps) {
                    *score = fixed::multiply(*score, step, score_shift);
                }
                reciprocals.push(elementwise::softmax(tables, scores, visible, weights));
                for ((scaled, &weight), &step) in
                    scores.iter_mut().zip(&*weights).zip(&head.value_steps)
                {
                    *scaled = step.wrapping_mul(weight.into());
                }
                shifts.push(elementwise::narrow(scores, weights));
            });
        }
    }

    pub(super) fn mix(&self, buffers: &mut Buffers, head: &Head, means: &mut [&mut [i32]]) {
        let Buffers { sums, weights, reciprocals, shifts, .. } = buffers;
        let (count, columns) = (self.count(), weights.width());
        let weights = Vectors { values: weights.rows_from(0), stride: columns, count, columns };
        sums.reshape(1, count * PANEL_ROWS);
        for (index, panel) in head.values.iter().enumerate() {
            self.isa.multiply::<i8>(cast_slice(&panel[..columns / 2]), weights, sums.row_mut(0));
            let sums =
                sums.row(0).as_chunks::<PANEL_ROWS>().0.iter().zip(&*reciprocals).zip(&*shifts);
            let means = means.iter_mut().flat_map(|part| part.chunks_mut(self.shape.padded_head()));
            vectorised!(self.isa, {
                for (((sums, &reciprocal), shift), means) in sums.zip(means) {
                    let shift = RECIPROCAL_BITS + VALUE_BITS + STEP_BITS - ACTIVATION_BITS - shift;
                    means.as_chunks_mut::<PANEL_ROWS>().0[index] =
                        std::array::from_fn(|row| fixed::multiply(sums[row], reciprocal, shift));
                }
            });
        }
    }
}
