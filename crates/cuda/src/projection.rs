//! How to share a projection among the multiprocessors.
//!
//! One slot is bound by reading the weights, and a thousand by the tensor cores. In between it matters
//! most that the last round of jobs leaves few multiprocessors idle. So each way to cut the work is priced,
//! and the cheapest taken. Every way gives the same sums.

use tollgate_model::spec::layout::MatrixLayout;

use crate::driver::Gpu;
use crate::kernel::{GROUP_SIZES, Grid, Module};
use crate::layout::TILE;

/// `MAX_STAGES` in the kernel.
const MAX_STAGES: usize = 12;
const MAX_PARTS: usize = 8;
const THREADS: usize = 320;

// An H200's rates, for each cycle. Only their ratios matter, and other GPUs' are not far off.
const PRODUCTS_PER_MULTIPROCESSOR: usize = 4096;
const BYTES_PER_MULTIPROCESSOR: usize = 44;
const BYTES_FROM_MEMORY: usize = 2400;

/// One way to cut a projection into jobs; see `Projection` in the kernel.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    bands: usize,
    tile_bytes: usize,
    pub group_size: usize,
    pub groups: usize,
    pub parts: usize,
}

impl Plan {
    pub fn new(matrix: &MatrixLayout, slots: usize, group_size: usize, parts: usize) -> Self {
        let (bands, groups) = (matrix.rows.div_ceil(TILE), slots.div_ceil(group_size));
        Self {
            bands,
            tile_bytes: Module::of(matrix.precision).tile_bytes(),
            group_size,
            groups,
            parts,
        }
    }

    /// The cheapest among those whose sums fit in `room` bytes.
    pub fn best(gpu: &Gpu, matrix: &MatrixLayout, slots: usize, room: usize) -> Self {
        let strips = matrix.columns.div_ceil(TILE);
        let part_bytes = slots * matrix.rows * size_of::<i32>();
        let most_parts = MAX_PARTS.min(strips).min(room / part_bytes);
        let plans = GROUP_SIZES.into_iter().flat_map(|group_size| {
            (1..=most_parts).map(move |parts| Self::new(matrix, slots, group_size, parts))
        });
        let cycles = |plan: &Self| {
            // The next node reads the parts, with one multiprocessor for each slot.
            let reading = (slots * BYTES_PER_MULTIPROCESSOR).min(BYTES_FROM_MEMORY);
            plan.cycles(gpu.multiprocessors, strips) + plan.parts * part_bytes / reading
        };
        plans.min_by_key(cycles).expect("there is room for one part")
    }

    fn jobs(&self) -> usize {
        self.bands * self.groups * self.parts
    }

    /// A tile of weights, and a group's strip of input.
    fn stage_bytes(&self) -> usize {
        self.tile_bytes + 2 * self.group_size * TILE
    }

    fn cycles(&self, multiprocessors: usize, strips: usize) -> usize {
        let round = |jobs: usize| {
            let multiplying = TILE * TILE * 2 * self.group_size / PRODUCTS_PER_MULTIPROCESSOR;
            let fetching = self.stage_bytes() / BYTES_PER_MULTIPROCESSOR;
            let reading = jobs.div_ceil(self.groups) * TILE * TILE / BYTES_FROM_MEMORY;
            let storing = TILE * self.group_size * size_of::<i32>() / BYTES_PER_MULTIPROCESSOR;
            strips.div_ceil(self.parts) * multiplying.max(fetching).max(reading) + storing
        };
        let (full, left) = (self.jobs() / multiprocessors, self.jobs() % multiprocessors);
        full * round(multiprocessors) + if left > 0 { round(left) } else { 0 }
    }

    /// How many buffers a block has in shared memory.
    pub fn stages(&self, gpu: &Gpu) -> usize {
        (gpu.shared_bytes / self.stage_bytes()).min(MAX_STAGES)
    }

    pub fn grid(&self, gpu: &Gpu) -> Grid {
        let shared_bytes = self.stages(gpu) * self.stage_bytes();
        Grid { blocks: (self.jobs().min(gpu.multiprocessors), 1), threads: THREADS, shared_bytes }
    }
}
