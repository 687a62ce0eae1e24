//! The weights on the device. Each region that a node names is kept under its offset in the segment.

use std::collections::HashMap;
use std::ops::Range;

use tollgate_model::Weights;
use tollgate_model::backend::DeviceError;
use tollgate_model::spec::layout::MatrixLayout;
use tollgate_model::spec::ops::Op;

use crate::driver::{Address, Buffer, Stream, launch};
use crate::kernel::{Grid, Kernel};
use crate::layout::{Matrix, TILE};

pub struct DeviceWeights {
    /// Regions that are copied as they are.
    plain: HashMap<usize, Buffer>,
    /// The matrices of projections, as tiles and then each row's correction.
    tiled: HashMap<usize, Buffer>,
}

impl DeviceWeights {
    /// The memory that [`Self::upload`] keeps.
    pub fn bytes(weights: &Weights) -> usize {
        let plain: usize = plain_regions(weights).map(ExactSizeIterator::len).sum();
        plain + projections(weights).map(tiled_bytes).sum::<usize>()
    }

    pub fn upload(stream: &Stream, weights: &Weights) -> Result<Self, DeviceError> {
        let (mut plain, mut tiled) = (HashMap::new(), HashMap::new());
        for region in plain_regions(weights) {
            let buffer = stream.gpu.allocate(region.len())?;
            stream.upload(buffer.address, &weights.bytes()[region.clone()])?;
            plain.insert(region.start, buffer);
        }
        let largest = projections(weights).map(|matrix| matrix.panels.len()).max();
        let panels = stream.gpu.allocate(largest.unwrap_or(0))?;
        for matrix in projections(weights) {
            let buffer = stream.gpu.allocate(tiled_bytes(matrix))?;
            stream.upload(panels.address, &weights.bytes()[matrix.panels.clone()])?;
            let grid =
                Grid { blocks: (matrix.rows.div_ceil(TILE), 1), threads: TILE, shared_bytes: 0 };
            launch!(stream, Kernel::CUT_TILES, grid, view(matrix, &buffer), panels.address)?;
            tiled.insert(matrix.panels.start, buffer);
        }
        stream.wait()?;
        Ok(Self { plain, tiled })
    }

    /// An empty region is at address 0, which tells a kernel that there is none.
    pub fn region(&self, region: &Range<usize>) -> Address {
        if region.is_empty() { 0 } else { self.plain[&region.start].address }
    }

    pub fn matrix(&self, matrix: &MatrixLayout) -> Matrix {
        view(matrix, &self.tiled[&matrix.panels.start])
    }
}

fn plain_regions(weights: &Weights) -> impl Iterator<Item = &Range<usize>> {
    let of_ops = weights.ops().iter().filter_map(|op| match op {
        Op::Embed { matrix, gains } => Some(vec![&matrix.scales, &matrix.panels, gains]),
        Op::AdjustHeads { biases, gains } => Some(vec![biases, gains]),
        Op::Normalise { gains } | Op::AddNormalised { gains } => Some(vec![gains]),
        Op::Project { matrix, .. } => Some(vec![&matrix.scales]),
        Op::Rotate { .. }
        | Op::Attend { .. }
        | Op::Activate
        | Op::Steer
        | Op::Truncate
        | Op::Sample
        | Op::Finish => None,
    });
    of_ops
        .flatten()
        .filter(|region| !region.is_empty())
        .chain([&weights.layout().tables, &weights.layout().frequencies])
}

fn projections(weights: &Weights) -> impl Iterator<Item = &MatrixLayout> {
    weights.ops().iter().filter_map(|op| match op {
        Op::Project { matrix, .. } => Some(matrix),
        _ => None,
    })
}

fn tiles_bytes(matrix: &MatrixLayout) -> usize {
    matrix.rows.next_multiple_of(TILE) * matrix.columns.next_multiple_of(TILE)
}

fn tiled_bytes(matrix: &MatrixLayout) -> usize {
    tiles_bytes(matrix) + matrix.rows.next_multiple_of(TILE) * size_of::<u32>()
}

fn view(matrix: &MatrixLayout, buffer: &Buffer) -> Matrix {
    Matrix {
        tiles: buffer.address,
        corrections: buffer.address + tiles_bytes(matrix) as u64,
        rows: matrix.rows as u32,
        columns: matrix.columns as u32,
    }
}
