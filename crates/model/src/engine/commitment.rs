//! The roots of a run.
//!
//! Scratch is zero between positions, so a server that nobody challenges hashes only its tokens and
//! its cache, and each row of that once.

use std::ops::Range;

use tollgate_merkle::{Root, Tree};
use tollgate_vm::tokens_root;

use super::placement::Placed;
use super::{Engine, Run};
use crate::backend::Backend;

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
        let (image, output) = (self.model().image(), run.output());
        let rows = self.row_roots(&mut run.clone(), 0..run.position());
        let row_depth = self.model().cache_layout().row_depth();
        let cache_root = Tree::from_floor(rows, image.depths.cache, row_depth).root();
        let root =
            image.final_root(run.task(), output.len() as u32, tokens_root(output), cache_root);
        Commitment { cache_root, root }
    }

    /// The root of each of some of the cache's rows. A row never changes once its position is done.
    pub(crate) fn row_roots(&self, run: &mut Run, rows: Range<usize>) -> Vec<Root> {
        let hash = |backend: &dyn Backend, placed: &mut Placed| {
            backend.row_roots(placed.cache(), rows.clone())
        };
        self.with_crew(|engine| engine.with_rows(run, rows.end, hash))
    }
}
