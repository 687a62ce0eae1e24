//! The product in portable code: the twin that the SIMD kernels are tested against.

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

pub fn panel_times<W: Element>(panel: &[ColumnPair<W>], vector: &[[i16; 2]]) -> [i32; PANEL_ROWS] {
    let times = |weight: W, value: i16| i32::from(weight.into()).wrapping_mul(value.into());
    let mut sums = [0_i32; PANEL_ROWS];
    for (pair, &[left, right]) in panel.iter().zip(vector) {
        for (sum, weights) in sums.iter_mut().zip(pair.as_chunks::<2>().0) {
            *sum = sum.wrapping_add(times(weights[0], left).wrapping_add(times(weights[1], right)));
        }
    }
    sums
}
