//! The product in portable code: the twin that the SIMD kernels are tested against.

use super::blocks::{BLOCK_COLUMNS, CheckedBlocks, block_bytes};
use super::{Checked, ColumnPair, Element, PANEL_ROWS};

pub fn multiply<W: Element>(Checked { panels, vectors, sums }: Checked<W>) {
    let (sums, _) = sums.as_chunks_mut::<PANEL_ROWS>();
    let panels = panels.chunks(vectors.columns / 2);
    let panel_count = panels.len();
    for (index, panel) in panels.enumerate() {
        for vector in 0..vectors.count {
            let values = &vectors.values[vector * vectors.stride..][..vectors.columns];
            sums[vector * panel_count + index] = panel_times(panel, values.as_chunks().0);
        }
    }
}

fn panel_times<W: Element>(panel: &[ColumnPair<W>], vector: &[[i16; 2]]) -> [i32; PANEL_ROWS] {
    let times = |weight: W, value: i16| i32::from(weight.into()).wrapping_mul(value.into());
    let mut sums = [0_i32; PANEL_ROWS];
    for (pair, &[left, right]) in panel.iter().zip(vector) {
        for (sum, weights) in sums.iter_mut().zip(pair.as_chunks::<2>().0) {
            *sum = sum.wrapping_add(times(weights[0], left).wrapping_add(times(weights[1], right)));
        }
    }
    sums
}

pub fn multiply_blocks(CheckedBlocks { blocks, vectors, sums }: CheckedBlocks) {
    sums.fill(0);
    let (sums, _) = sums.as_chunks_mut::<PANEL_ROWS>();
    let panel_count = sums.len() / vectors.count;
    let in_a_panel = vectors.columns / BLOCK_COLUMNS;
    let codes = blocks.codes.chunks(block_bytes(blocks.are_nibbles));
    for (index, (codes, multipliers)) in codes.zip(blocks.multipliers).enumerate() {
        let weights = weights_of(codes, multipliers, blocks.are_nibbles);
        for vector in 0..vectors.count {
            let start = vector * vectors.stride + index % in_a_panel * BLOCK_COLUMNS;
            let terms = panel_times(&weights, vectors.values[start..].as_chunks().0);
            for (sum, term) in sums[vector * panel_count + index / in_a_panel].iter_mut().zip(terms)
            {
                *sum = sum.wrapping_add(term);
            }
        }
    }
}

fn weights_of(
    codes: &[i8],
    multipliers: &[i8; PANEL_ROWS],
    are_nibbles: bool,
) -> [ColumnPair<i16>; BLOCK_COLUMNS / 2] {
    let code = |pair: usize, place: usize| match are_nibbles {
        true => {
            codes[(pair / 4 * 2 * PANEL_ROWS + place) * 2 + pair % 4 / 2] << (4 - pair % 2 * 4) >> 4
        }
        false => codes[pair * 2 * PANEL_ROWS + place],
    };
    let weight = |pair, place| i16::from(code(pair, place)) * i16::from(multipliers[place / 2]);
    std::array::from_fn(|pair| std::array::from_fn(|place| weight(pair, place)))
}
