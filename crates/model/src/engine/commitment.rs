//! The roots of a run.
//!
//! Scratch is zero between positions, so a server that nobody challenges hashes only its tokens and
//! its cache, and each row of that once.

use std::ops::Range;

use tollgate_merkle::{self as merkle, Root, Tree};
use tollgate_vm::tokens_root;

use super::device::Placed;
use super::{Engine, Run};
use crate::backend::Backend;
use crate::spec::sampling::Sample;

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
        let keys_and_values = self.with_crew(|engine| engine.with_rows(run, rows.end, hash));
        let depth = self.model().cache_layout().half_depth();
        let mut halves: Vec<_> =
            keys_and_values.into_iter().map(|first| [first, merkle::empty(depth)]).collect();
        let sampling = rows.start.max(run.prompt().len() - 1)..rows.end;
        let samples = sample_roots(sampling.map(|position| run.sample(position)), depth);
        for (halves, root) in halves.iter_mut().rev().zip(samples.into_iter().rev()) {
            halves[1] = root;
        }
        merkle::parent_of_each(&halves)
    }
}

/// For each of `samples`, the root of a tree of this `depth` that holds nothing else.
fn sample_roots(samples: impl Iterator<Item = Sample>, depth: u8) -> Vec<Root> {
    let leaves: Vec<_> = samples.map(|it| merkle::leaf_at(bytemuck::bytes_of(&it), 0)).collect();
    (0..depth).fold(Tree::floor_of(leaves.as_flattened(), 0), |nodes, level| {
        let pairs = nodes.into_iter().map(|node| [node, merkle::empty(level)]);
        merkle::parent_of_each(&pairs.collect::<Vec<_>>())
    })
}
