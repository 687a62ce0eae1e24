//! Fixed-depth Merkle trees over zero-padded bytes.
//!
//! A tree of depth `d` always has `2^d` leaves of [`LEAF_BYTES`]. Whoever checks a path knows the
//! depth beforehand, so a path has one possible length, and an empty tree is no special case.

#![deny(clippy::float_arithmetic, clippy::disallowed_types)]

mod domain;
mod history;
mod root;
mod tree;

use std::sync::LazyLock;

pub use domain::Domain;
pub use history::History;
pub use root::{BadRoot, Root};
pub use tree::Tree;

/// The size of a leaf: the largest at which three paths into a 7B model fit a 4 KiB proof.
pub const LEAF_BYTES: usize = 128;

/// The depth of the deepest tree, which holds 512 GiB.
pub const MAX_DEPTH: u8 = 32;

/// The bytes of one leaf.
pub type Leaf = [u8; LEAF_BYTES];

const LEAF: Domain = Domain::new("tollgate leaf");
const PARENT: Domain = Domain::new("tollgate parent");

/// The hash of one leaf.
pub fn leaf(bytes: &Leaf) -> Root {
    LEAF.hash(bytes)
}

/// The hash of the node above `left` and `right`.
pub fn parent(left: &Root, right: &Root) -> Root {
    PARENT.hash(bytemuck::bytes_of(&[*left, *right]))
}

/// [`parent`] of each pair, side by side.
pub fn parent_of_each(pairs: &[[Root; 2]]) -> Vec<Root> {
    let mut parents = bytemuck::zeroed_vec(pairs.len());
    hash_parents(pairs, &mut parents);
    parents
}

fn hash_parents(pairs: &[[Root; 2]], parents: &mut [Root]) {
    PARENT.hash_into::<{ size_of::<[Root; 2]>() }>(bytemuck::cast_slice(pairs), parents);
}

/// The root of a tree of zeros.
///
/// # Panics
/// If `depth` exceeds [`MAX_DEPTH`].
pub fn empty(depth: u8) -> Root {
    empties()[usize::from(depth)]
}

/// [`empty`] of each depth.
fn empties() -> &'static [Root] {
    static ROOTS: LazyLock<Vec<Root>> = LazyLock::new(|| {
        let roots = std::iter::successors(Some(leaf(&[0; LEAF_BYTES])), |r| Some(parent(r, r)));
        roots.take(usize::from(MAX_DEPTH) + 1).collect()
    });
    &ROOTS
}

/// The depth of the shallowest tree that holds `len` bytes.
pub fn depth_for(len: usize) -> u8 {
    len.div_ceil(LEAF_BYTES).next_power_of_two().trailing_zeros() as u8
}

/// The root of `bytes` followed by zeros. The work is in proportion to `bytes`, not to the tree.
///
/// # Panics
/// If the bytes do not fit a tree of this depth.
pub fn root_of(bytes: &[u8], depth: u8) -> Root {
    Tree::new(bytes, depth, depth.min(tree::BLOCK_DEPTH)).root()
}

/// The root that a leaf and its siblings, lowest first, lead to.
pub fn climb(bytes: &Leaf, mut index: usize, siblings: &[Root]) -> Root {
    siblings.iter().fold(leaf(bytes), |node, sibling| {
        let is_left = index.is_multiple_of(2);
        index /= 2;
        if is_left { parent(&node, sibling) } else { parent(sibling, &node) }
    })
}

/// Leaf number `index` of `bytes` followed by zeros.
#[inline]
pub fn leaf_at(bytes: &[u8], index: usize) -> Leaf {
    if let Some(whole) = bytes.as_chunks().0.get(index) {
        return *whole;
    }
    let present = subtree_bytes(bytes, 0, index);
    let mut leaf = [0; LEAF_BYTES];
    leaf[..present.len()].copy_from_slice(present);
    leaf
}

/// As much of `bytes` as lies under node `index` of `level`, where leaves are level 0.
fn subtree_bytes(bytes: &[u8], level: u8, index: usize) -> &[u8] {
    bytes.chunks(LEAF_BYTES << level).nth(index).unwrap_or_default()
}
