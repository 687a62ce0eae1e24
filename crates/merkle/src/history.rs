//! The roots of many versions of one tree, hashed side by side.
//!
//! A dissection asks for some thirty roots of a memory that differs little from one to the next.
//! Each alone is a chain of hashes that wait for each other. Taken a level at a time, all thirty
//! chains advance in one SIMD call.
//!
//! A history keeps its nodes as its last version left them. So more versions can follow, and cost
//! only their changes.

use std::ops::Range;

use crate::{LEAF, LEAF_BYTES, Leaf, MAX_DEPTH, Root, Tree, empties, hash_parents, leaf_at};

/// Changed leaves are hashed once there are so many, while they are still in the processor's cache.
const STAGED_LEAVES: usize = 32;

/// Room is made at once for so many changes after the first version. Most segments never change again.
const USUAL_CHANGES: usize = 128;

/// Versions of a tree that consists of a fixed prefix, a changing tail, and zeros.
#[derive(Debug)]
pub struct History {
    /// The length of the prefix, in leaves.
    start: usize,
    depth: u8,
    /// The tail as last recorded.
    tail: Vec<Leaf>,
    /// The nodes over the tail, as the last version that was hashed left them.
    nodes: Nodes,
    /// How many versions have been recorded since roots were last taken.
    versions: u32,
    /// What those versions changed, in order of version and then of index.
    changes: Vec<Change>,
    /// The leaf that each change replaced, but for those of the first version, which is never undone.
    replaced: Vec<Leaf>,
    /// The hashes of what the first changes wrote, and then what the others wrote.
    hashes: Vec<Root>,
    staged: Vec<Leaf>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Change {
    version: u32,
    index: u32,
}

/// For each level below the root, the nodes over a stretch of leaves, in whole pairs.
#[derive(Debug)]
struct Nodes {
    leaves: Range<usize>,
    /// Where each level begins among the pairs.
    starts: [u32; MAX_DEPTH as usize + 1],
    pairs: Vec<[Root; 2]>,
    root: Root,
}

/// One history on its way up, from the leaves to the roots.
struct Ascent<'h> {
    history: &'h mut History,
    /// The nodes of this level that change.
    changes: Vec<Change>,
    /// Where, among the level's hashes, it begins to say what they change to.
    first_hash: usize,
}

impl History {
    /// A history of no versions, in which the tail starts at the first leaf.
    pub fn new(depth: u8) -> Self {
        Self::starting_at(0, depth)
    }

    /// A history of no versions, in which the tail follows the first `count` nodes of `tree`'s floor.
    pub fn after(tree: &Tree, count: usize) -> Self {
        let mut history = Self::starting_at(count << tree.floor(), tree.depth());
        if count > 0 {
            history.make_room(1);
            for height in tree.floor()..tree.depth() {
                let index = history.start >> height;
                if !index.is_multiple_of(2) {
                    history.nodes.level_mut(height)[0][0] = tree.node(&[], height, index - 1);
                }
            }
            // Every node that lies over both prefix and tail is then computed here.
            history.write(0, &[0; LEAF_BYTES]);
        }
        history
    }

    fn starting_at(start: usize, depth: u8) -> Self {
        let root = empties()[usize::from(depth)];
        let nodes = Nodes { leaves: start..start, starts: [0; _], pairs: Vec::new(), root };
        let (tail, changes, replaced, hashes, staged) = Default::default();
        Self { start, depth, tail, nodes, versions: 0, changes, replaced, hashes, staged }
    }

    /// Adds a version. Only the leaves that differ from the last one will be hashed.
    ///
    /// # Panics
    /// If the tail does not fit the tree, or the prefix leaves no room for one.
    pub fn record(&mut self, tail: &[u8]) {
        self.begin_version(tail.len().div_ceil(LEAF_BYTES));
        let (whole, _) = tail.as_chunks::<LEAF_BYTES>();
        whole.iter().enumerate().for_each(|(at, leaf)| self.update(at, leaf));
        (whole.len()..self.tail.len()).for_each(|at| self.update(at, &leaf_at(tail, at)));
        self.versions += 1;
    }

    /// [`History::record`], for a tail that differs from the last only at some of `suspects`, which ascend.
    pub fn record_among(&mut self, tail: &[Leaf], suspects: impl Iterator<Item = usize>) {
        self.begin_version(tail.len());
        suspects.for_each(|at| self.update(at, &tail[at]));
        self.versions += 1;
    }

    /// The root of each version of each history, since roots were last taken. Most change little, and would
    /// leave lanes idle by themselves.
    pub fn take_roots<const N: usize>(histories: [&mut Self; N]) -> [Vec<Root>; N] {
        let mut hashes = Vec::with_capacity(histories.iter().map(|it| it.pending().len()).sum());
        let mut ascents = histories.map(|history| Ascent::new(history, &mut hashes));
        let mut pairs = bytemuck::zeroed_vec(hashes.len());
        let mut roots = [const { Vec::new() }; N];
        for height in 0.. {
            let mut caused = 0;
            for (ascent, roots) in ascents.iter_mut().zip(&mut roots) {
                if ascent.history.versions == 0 {
                    continue;
                }
                let hashes = &hashes[ascent.first_hash..][..ascent.changes.len()];
                if height == ascent.history.depth || hashes.is_empty() {
                    *roots = ascent.finish(hashes);
                } else {
                    ascent.replay(height, hashes, &mut pairs[caused..]);
                    ascent.first_hash = caused;
                    caused += ascent.changes.len();
                }
            }
            if caused == 0 {
                break;
            }
            hash_parents(&pairs[..caused], &mut hashes[..caused]);
        }
        roots
    }

    /// The tail as it was in `version` of those whose roots were last taken, with zeros up to its present
    /// length. No version must have been added since.
    pub fn tail_in(&self, version: usize) -> Vec<Leaf> {
        let mut tail = self.tail.clone();
        let changes = self.changes.iter().rev().zip(self.replaced.iter().rev());
        for (change, leaf) in changes.take_while(|(change, _)| change.version as usize > version) {
            tail[change.index as usize - self.start] = *leaf;
        }
        tail
    }

    /// The siblings of leaf `index` in the last version whose root was taken, as [`crate::climb`] takes them.
    /// `prefix_node` gives a node of the prefix's tree, by its level and index.
    pub fn path(&self, index: usize, prefix_node: impl Fn(u8, usize) -> Root) -> Vec<Root> {
        let sibling = |height: u8| {
            let sibling = (index >> height) ^ 1;
            match sibling.checked_sub((self.start >> height) & !1) {
                Some(at) => {
                    let node = self.nodes.level(height).as_flattened().get(at);
                    *node.unwrap_or(&empties()[usize::from(height)])
                }
                None => prefix_node(height, sibling),
            }
        };
        (0..self.depth).map(sibling).collect()
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        let leaves = self.tail.capacity() + self.replaced.capacity() + self.staged.capacity();
        let roots = 2 * self.nodes.pairs.capacity() + self.hashes.capacity();
        leaves * LEAF_BYTES
            + roots * size_of::<Root>()
            + self.changes.capacity() * size_of::<Change>()
    }

    /// The changes that have yet to be taken up the tree.
    fn pending(&self) -> &[Change] {
        if self.versions == 0 { &[] } else { &self.changes }
    }

    fn begin_version(&mut self, leaves: usize) {
        // The changes of the versions that were last hashed are kept only for `tail_in`.
        if self.versions == 0 && self.hashes.is_empty() && self.staged.is_empty() {
            self.changes.clear();
            self.replaced.clear();
        }
        if leaves > self.tail.len() {
            self.make_room(leaves);
        }
    }

    /// Makes the tail so many `leaves` long.
    fn make_room(&mut self, leaves: usize) {
        let end = self.start + leaves;
        assert!(end <= 1 << self.depth, "the tail overflows the tree");
        // Routines work in a few leaves beyond those that they are given.
        let room = (leaves + leaves / 4).min((1 << self.depth) - self.start);
        if end > self.nodes.leaves.end {
            self.tail.reserve_exact(room - self.tail.len());
            self.nodes.widen(self.start + room, self.depth);
            self.changes.reserve(room + room.min(USUAL_CHANGES));
            self.hashes.reserve(room + room.min(USUAL_CHANGES));
        }
        self.tail.resize(leaves, [0; LEAF_BYTES]);
    }

    #[inline]
    fn update(&mut self, at: usize, leaf: &Leaf) {
        // A call to the library would take longer than this whole comparison.
        let words = self.tail[at].as_chunks().0.iter().zip(leaf.as_chunks().0);
        let differences =
            words.map(|(&old, &new)| u64::from_ne_bytes(old) ^ u64::from_ne_bytes(new));
        if differences.fold(0, |all, word| all | word) != 0 {
            self.write(at, leaf);
        }
    }

    fn write(&mut self, at: usize, leaf: &Leaf) {
        // No tree is deeper than 32 levels.
        self.changes.push(Change { version: self.versions, index: (self.start + at) as u32 });
        if self.versions > 0 {
            if self.replaced.capacity() == 0 {
                self.replaced.reserve_exact((2 * self.tail.len()).min(USUAL_CHANGES));
            }
            self.replaced.push(self.tail[at]);
        }
        self.tail[at] = *leaf;
        if self.staged.capacity() == 0 {
            self.staged.reserve_exact(STAGED_LEAVES);
        }
        self.staged.push(*leaf);
        if self.staged.len() == STAGED_LEAVES {
            self.hash_staged();
        }
    }

    fn hash_staged(&mut self) {
        LEAF.append_hashes(&self.staged, &mut self.hashes);
        self.staged.clear();
    }
}

impl Nodes {
    fn level(&self, height: u8) -> &[[Root; 2]] {
        &self.pairs[self.range(height)]
    }

    fn level_mut(&mut self, height: u8) -> &mut [[Root; 2]] {
        let range = self.range(height);
        &mut self.pairs[range]
    }

    fn range(&self, height: u8) -> Range<usize> {
        let height = usize::from(height);
        self.starts[height] as usize..self.starts[height + 1] as usize
    }

    /// Takes in the leaves up to `end`, which are zeros.
    fn widen(&mut self, end: usize, depth: u8) {
        let leaves = self.leaves.start..end;
        let pairs = Vec::with_capacity(leaves.len() + 2 * usize::from(depth));
        let mut wider = Self { leaves, starts: [0; _], pairs, root: self.root };
        for (height, &zeros) in (0..depth).zip(empties()) {
            let count = ((end - 1) >> height >> 1) - (self.leaves.start >> height >> 1) + 1;
            let level_end = wider.pairs.len() + count;
            wider.pairs.extend(self.level(height));
            wider.pairs.resize(level_end, [zeros; 2]);
            wider.starts[usize::from(height) + 1] = level_end as u32;
        }
        *self = wider;
    }
}

impl<'h> Ascent<'h> {
    /// Adds the hashes of the history's changed leaves to those of the lowest level.
    fn new(history: &'h mut History, hashes: &mut Vec<Root>) -> Self {
        let (changes, first_hash) = (history.pending().to_vec(), hashes.len());
        if !changes.is_empty() {
            hashes.append(&mut history.hashes);
            LEAF.append_hashes(&history.staged, hashes);
            history.staged.clear();
        }
        Self { history, changes, first_hash }
    }

    /// Applies the changes at `height` in order, and replaces them with those that they cause one level up.
    /// `pairs` receives the children of each of those, as they were in its version.
    fn replay(&mut self, height: u8, hashes: &[Root], pairs: &mut [[Root; 2]]) {
        let first_pair = self.history.start >> height >> 1;
        let level = self.history.nodes.level_mut(height);
        let mut last = Change { version: u32::MAX, index: 0 };
        let mut caused = 0;
        for (place, hash) in hashes.iter().enumerate() {
            let Change { version, index } = self.changes[place];
            let above = Change { version, index: index / 2 };
            let pair = &mut level[above.index as usize - first_pair];
            pair[index as usize % 2] = *hash;
            // Its sibling may have changed in the same version, just before. No branch could predict that.
            caused += usize::from(above != last);
            last = above;
            self.changes[caused - 1] = above;
            pairs[caused - 1] = *pair;
        }
        self.changes.truncate(caused);
    }

    /// The root of each version. One that changed nothing has the root of the one before it.
    fn finish(&mut self, hashes: &[Root]) -> Vec<Root> {
        let History { versions, nodes, .. } = &mut *self.history;
        let versions = std::mem::take(versions) as usize;
        let mut roots = Vec::with_capacity(versions);
        for (change, hash) in self.changes.iter().zip(hashes) {
            roots.resize(change.version as usize, nodes.root);
            nodes.root = *hash;
        }
        roots.resize(versions, nodes.root);
        roots
    }
}
