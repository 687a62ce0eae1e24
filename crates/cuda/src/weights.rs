//! The weights on the device. Each region that a node names is kept under its offset in the segment.

use std::collections::HashMap;
use std::ops::Range;

use tollgate_model::backend::DeviceError;
use tollgate_model::spec::layout::MatrixLayout;
use tollgate_model::spec::ops::Op;
use tollgate_model::{Precision, Weights};

use crate::driver::{Address, Buffer, Stream, launch};
use crate::kernel::{Grid, Kernel, Module};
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
        plain + projections(weights).map(Stack::bytes).sum::<usize>()
    }

    pub fn upload(stream: &Stream, weights: &Weights) -> Result<Self, DeviceError> {
        let (mut plain, mut tiled) = (HashMap::new(), HashMap::new());
        for region in plain_regions(weights) {
            let buffer = stream.gpu.allocate(region.len())?;
            stream.upload(buffer.address, &weights.bytes()[region.clone()])?;
            plain.insert(region.start, buffer);
        }
        let largest = |len: fn(&MatrixLayout) -> usize| {
            projections(weights).map(|it| len(it.matrix)).max().unwrap_or(0)
        };
        let panels = stream.gpu.allocate(largest(|matrix| matrix.panels.len()))?;
        let multipliers = stream.gpu.allocate(largest(|matrix| matrix.multipliers.len()))?;
        for stack @ Stack { matrix, rows } in projections(weights) {
            let buffer = stream.gpu.allocate(stack.bytes())?;
            stream.upload(panels.address, &weights.bytes()[matrix.panels.clone()])?;
            if matrix.precision.has_blocks() {
                stream.upload(multipliers.address, &weights.bytes()[matrix.multipliers.clone()])?;
            }
            let grid = Grid {
                blocks: (rows.div_ceil(TILE), matrix.rows / rows),
                threads: TILE,
                shared_bytes: 0,
            };
            let are_nibbles = u32::from(matrix.precision == Precision::Nibbles);
            launch!(
                stream,
                Kernel::CUT_TILES,
                grid,
                stack.view(&buffer),
                panels.address,
                if matrix.precision.has_blocks() { multipliers.address } else { 0 },
                are_nibbles
            )?;
            tiled.insert(matrix.panels.start, buffer);
        }
        stream.wait()?;
        Ok(Self { plain, tiled })
    }

    /// An empty region is at address 0, which tells a kernel that there is none.
    pub fn region(&self, region: &Range<usize>) -> Address {
        if region.is_empty() { 0 } else { self.plain[&region.start].address }
    }

    /// The first so many `rows` of `matrix`: all of them, or those of one expert.
    pub fn matrix(&self, matrix: &MatrixLayout, rows: usize) -> Matrix {
        Stack { matrix, rows }.view(&self.tiled[&matrix.panels.start])
    }
}

fn plain_regions(weights: &Weights) -> impl Iterator<Item = &Range<usize>> {
    let of_ops = weights.ops().iter().filter_map(|op| match op {
        Op::Embed { matrix, gains } => {
            Some(vec![&matrix.scales, &matrix.multipliers, &matrix.panels, gains])
        }
        Op::AdjustHeads { biases, gains } => Some(vec![biases, gains]),
        Op::Normalise { gains } | Op::AddNormalised { gains } => Some(vec![gains]),
        Op::Project { matrix, .. } | Op::ProjectExperts { matrix, .. } => {
            Some(vec![&matrix.scales, &matrix.biases])
        }
        Op::Attend { sinks, .. } => Some(vec![sinks]),
        Op::Route { biases } => Some(vec![biases]),
        Op::Rotate { .. }
        | Op::Activate
        | Op::Mix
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

fn projections(weights: &Weights) -> impl Iterator<Item = Stack<'_>> {
    weights.ops().iter().filter_map(|op| match op {
        Op::Project { matrix, .. } => Some(Stack { matrix, rows: matrix.rows }),
        // Gates and their operands are one stack.
        Op::ProjectExperts { matrix, spread } if spread.first_row == 0 => {
            Some(Stack { matrix, rows: spread.rows })
        }
        _ => None,
    })
}

/// A matrix as a stack of matrices of so many `rows`, each of which starts on a tile.
#[derive(Clone, Copy)]
struct Stack<'a> {
    matrix: &'a MatrixLayout,
    rows: usize,
}

impl Stack<'_> {
    fn bands(self) -> usize {
        self.matrix.rows / self.rows * self.rows.div_ceil(TILE)
    }

    fn tiles_bytes(self) -> usize {
        self.bands()
            * self.matrix.columns.div_ceil(TILE)
            * Module::of(self.matrix.precision).tile_bytes()
    }

    fn bytes(self) -> usize {
        self.tiles_bytes() + self.bands() * TILE * size_of::<u32>()
    }

    fn view(self, buffer: &Buffer) -> Matrix {
        Matrix {
            tiles: buffer.address,
            corrections: buffer.address + self.tiles_bytes() as u64,
            rows: self.rows as u32,
            columns: self.matrix.columns as u32,
        }
    }
}
