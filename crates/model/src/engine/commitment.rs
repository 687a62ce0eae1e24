//! The roots of a run.
//!
//! Scratch is zero between positions, so a server that nobody challenges hashes only its tokens and
//! its cache, and each row of that once.

use std::ops::Range;

use bytemuck::{Zeroable, cast_slice};
use tollgate_merkle::{Root, Tree};
use tollgate_vm::tokens_root;

use super::grid::cut;
use super::{Engine, Run};
use crate::kernels::vectorised;
use crate::spec::layout::PANEL_ROWS;

/// Rows are gathered a panel at a time, or fewer if those would not stay in cache until hashed.
const GATHERED_BYTES: usize = 512 << 10;

/// What a server claims of a finished run, besides its tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commitment {
    /// The root of the cache segment.
    pub cache_root: Root,
    /// The root of the whole memory.
    pub root: Root,
}

impl Engine {
    /// The roots that `run` has once it is finished.
    pub fn commit(&self, run: &Run) -> Commitment {
        let (image, output) = (self.model.image(), run.output());
        let rows = self.row_roots(run, 0..run.cache_rows());
        let row_depth = self.model.cache_layout().row_depth();
        let cache_root = Tree::from_floor(rows, image.depths.cache, row_depth).root();
        let root =
            image.final_root(run.task(), output.len() as u32, tokens_root(output), cache_root);
        Commitment { cache_root, root }
    }

    /// The root of each of some of the cache's rows. A row never changes once its position is done.
    pub(crate) fn row_roots(&self, run: &Run, positions: Range<usize>) -> Vec<Root> {
        let layout = self.model.cache_layout();
        // Gathering and hashing take about a cycle a byte.
        let cycles = positions.len() * layout.row_stride;
        let pass = self.threads.begin_pass(cycles);
        let share = positions.len().div_ceil(pass.threads_for(cycles));
        let together = share.min(GATHERED_BYTES / layout.row_stride).clamp(1, PANEL_ROWS);
        let mut roots = vec![Root::zeroed(); positions.len()];
        let pieces = cut(positions, together).zip(roots.chunks_mut(together));
        pass.for_each(cycles, pieces, |(positions, roots)| {
            let stride = layout.row_stride / size_of::<i16>();
            let rows = vectorised!(self.isa, run.cache.rows(positions, stride));
            roots.copy_from_slice(&Tree::floor_of(cast_slice(&rows), layout.row_depth()));
        });
        roots
    }
}
