//! A tree that remembers its upper levels and rehashes the lower ones on demand.

use crate::{
    LEAF, LEAF_BYTES, Root, depth_for, empties, empty, hash_parents, leaf, leaf_at, parent,
    parent_of_each, subtree_bytes,
};

/// Bytes are hashed in subtrees of this depth (128 KiB), whose levels stay in the processor's cache.
pub(crate) const BLOCK_DEPTH: u8 = 10;

/// The nodes of a tree from level `floor` up, where leaves are level 0.
///
/// The bytes stay with the caller, who passes the same ones to every method. All levels together
/// would weigh half as much as the bytes; each step up of the floor halves that.
#[derive(Clone, Debug)]
pub struct Tree {
    floor: u8,
    /// From the floor to the root. Each level stops where only zeros lie below it.
    levels: Vec<Vec<Root>>,
}

impl Tree {
    /// The tree over `bytes` followed by zeros.
    ///
    /// # Panics
    /// If the bytes do not fit a tree of this depth, or the floor is above the root.
    pub fn new(bytes: &[u8], depth: u8, floor: u8) -> Self {
        assert!(depth_for(bytes.len()) <= depth, "{} bytes overflow depth {depth}", bytes.len());
        Self::from_floor(Self::floor_of(bytes, floor), depth, floor)
    }

    /// The nodes of level `floor` over `bytes`. Whole subtrees may be hashed apart, on several
    /// threads, and the results joined for [`Tree::from_floor`].
    pub fn floor_of(bytes: &[u8], floor: u8) -> Vec<Root> {
        let blocks = bytes.chunks(LEAF_BYTES << floor.max(BLOCK_DEPTH));
        let nodes = blocks.map(|block| (0..floor).fold(leaves(block), |n, l| parents(&n, l)));
        nodes.collect::<Vec<_>>().concat()
    }

    /// The tree whose level `floor` starts with `nodes` and is empty after them.
    ///
    /// # Panics
    /// If the nodes do not fit a tree of this depth, or the floor is above the root.
    pub fn from_floor(nodes: Vec<Root>, depth: u8, floor: u8) -> Self {
        assert!(floor <= depth && nodes.len() <= 1 << (depth - floor), "nodes overflow the tree");
        let mut levels = vec![nodes];
        for level in floor..depth {
            levels.push(parents(&levels[levels.len() - 1], level));
        }
        Self { floor, levels }
    }

    /// The number of siblings on a path.
    pub fn depth(&self) -> u8 {
        self.floor + self.levels.len() as u8 - 1
    }

    /// The lowest level that it remembers.
    pub fn floor(&self) -> u8 {
        self.floor
    }

    /// What [`Tree::from_floor`] needs to make it again, in half the memory.
    pub fn into_floor(mut self) -> Vec<Root> {
        self.levels.swap_remove(0)
    }

    /// The commitment to all the bytes.
    pub fn root(&self) -> Root {
        self.node(&[], self.depth(), 0)
    }

    /// The two nodes whose parent is the root.
    ///
    /// # Panics
    /// If the root is on the floor.
    pub fn children(&self) -> [Root; 2] {
        assert!(self.depth() > self.floor, "the tree does not remember its root's children");
        [0, 1].map(|index| self.node(&[], self.depth() - 1, index))
    }

    /// Node `index` of `level`. One below the floor is hashed from `subtree`, the bytes under the
    /// floor's node above it.
    pub fn node(&self, subtree: &[u8], level: u8, index: usize) -> Root {
        let stored = match level.checked_sub(self.floor) {
            Some(above) => self.levels[usize::from(above)].get(index).copied(),
            None => {
                let within = index % (1 << (self.floor - level));
                Self::floor_of(subtree_bytes(subtree, level, within), level).pop()
            }
        };
        stored.unwrap_or_else(|| empty(level))
    }

    /// The siblings on the way from leaf `index` to the root, as [`crate::climb`] takes them.
    pub fn path(&self, bytes: &[u8], index: usize) -> Vec<Root> {
        let subtree = subtree_bytes(bytes, self.floor, index >> self.floor);
        (0..self.depth()).map(|level| self.node(subtree, level, (index >> level) ^ 1)).collect()
    }

    /// For each of `counts`, the root that the tree would have if all but that many nodes of its
    /// floor were empty.
    pub fn prefix_roots(&self, counts: &[usize]) -> Vec<Root> {
        // Each climbs from its last node: to its left the tree is as stored, and to its right empty.
        let last_node = |&count: &usize| {
            self.levels[0][..count].last().copied().unwrap_or_else(|| empty(self.floor))
        };
        let mut nodes: Vec<_> = counts.iter().map(last_node).collect();
        let mut pairs: Vec<[Root; 2]> = bytemuck::zeroed_vec(counts.len());
        for (above, stored) in self.levels[..self.levels.len() - 1].iter().enumerate() {
            let zeros = &empties()[usize::from(self.floor) + above];
            for ((pair, node), count) in pairs.iter_mut().zip(&nodes).zip(counts) {
                // No branch could predict which side a node is on.
                let index = count.saturating_sub(1) >> above;
                let left = stored.get(index & !1).unwrap_or(zeros);
                pair[1 - index % 2] = *[zeros, left][index % 2];
                pair[index % 2] = *node;
            }
            hash_parents(&pairs, &mut nodes);
        }
        nodes
    }

    /// The memory that the tree holds.
    pub fn bytes(&self) -> usize {
        self.levels.iter().map(|level| level.capacity() * size_of::<Root>()).sum()
    }
}

fn leaves(bytes: &[u8]) -> Vec<Root> {
    let (whole, rest) = bytes.as_chunks::<LEAF_BYTES>();
    let mut nodes = LEAF.hash_each(whole);
    if !rest.is_empty() {
        nodes.push(leaf(&leaf_at(rest, 0)));
    }
    nodes
}

/// The level above `nodes`, which are at `level`.
fn parents(nodes: &[Root], level: u8) -> Vec<Root> {
    let (pairs, rest) = nodes.as_chunks::<2>();
    let mut above = parent_of_each(pairs);
    if let [last] = rest {
        above.reserve_exact(1);
        above.push(parent(last, &empty(level)));
    }
    above
}
