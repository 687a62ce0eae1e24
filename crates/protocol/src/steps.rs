//! Hashes a long sequence in steps, each of which is one check of the judge's.

use tollgate_merkle::{LEAF_BYTES, Tree, empty, parent, parent_of_each};

use crate::{Root, Token};

/// The most that one step hashes, not counting the nodes that it makes itself.
pub(crate) const STEP_BYTES: usize = 4 << 10;
/// The most tokens in one step.
pub const STEP_TOKENS: usize = STEP_BYTES / size_of::<Token>();
pub(crate) const STEP_LEAVES: usize = STEP_BYTES / LEAF_BYTES;

/// Cuts work into steps. Small pieces share one.
pub(crate) struct Steps<'a> {
    bytes: usize,
    stepped: &'a mut dyn FnMut(),
}

impl<'a> Steps<'a> {
    /// Calls `stepped` between every two steps.
    pub fn new(stepped: &'a mut dyn FnMut()) -> Self {
        Self { bytes: 0, stepped }
    }

    /// A piece of so many `bytes` comes next.
    pub fn make_room(&mut self, bytes: usize) {
        assert!(bytes <= STEP_BYTES);
        if self.bytes + bytes > STEP_BYTES {
            (self.stepped)();
            self.bytes = 0;
        }
        self.bytes += bytes;
    }

    /// The root of a tree of this `depth` whose level `floor` begins with `nodes`.
    pub fn root_above(&mut self, mut nodes: Vec<Root>, floor: u8, depth: u8) -> Root {
        for level in floor..depth {
            if !nodes.len().is_multiple_of(2) {
                nodes.push(empty(level));
            }
            if let [left, right] = &mut nodes[..] {
                self.make_room(2 * size_of::<Root>());
                *left = parent(left, right);
                nodes.pop();
                continue;
            }
            let pieces = nodes.chunks(STEP_BYTES / size_of::<Root>());
            let parents = pieces.flat_map(|piece| {
                self.make_room(size_of_val(piece));
                parent_of_each(piece.as_chunks().0)
            });
            nodes = parents.collect();
        }
        Tree::from_floor(nodes, depth, depth).root()
    }
}
