//! The roots of many versions of one tree, hashed side by side.
//!
//! A dissection asks for some thirty roots of a memory that differs little from one to the next.
//! Each alone is a chain of hashes that wait for each other. Taken a level at a time, all thirty
//! chains advance in one SIMD call.

use crate::{LEAF, LEAF_BYTES, Leaf, Root, Tree, empty, leaf_at, parent_of_each};

/// Most of a version is as it was, so leaves are first compared this many at a time.
const COMPARED_LEAVES: usize = 8;

/// Versions of a tree that consists of a fixed prefix, a changing tail, and zeros.
#[derive(Debug)]
pub struct History<'a> {
    /// A tree that starts with the prefix, whose length in leaves is `start`.
    prefix: Option<&'a Tree>,
    start: usize,
    depth: u8,
    /// The tail as last recorded.
    tail: Vec<Leaf>,
    versions: usize,
    /// In order of version, then of index.
    changes: Vec<Change>,
    /// What each change wrote.
    written: Vec<Leaf>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Change {
    version: usize,
    index: usize,
}

/// One history on its way up, from the leaves to the roots.
struct Ascent<'h> {
    history: &'h History<'h>,
    /// The nodes of this level that change, and what each changes to.
    changes: Vec<Change>,
    hashes: Vec<Root>,
    /// The level below, as the last version leaves it: the nodes over the tail, from index `first`.
    nodes: Vec<Root>,
    first: usize,
}

impl<'a> History<'a> {
    /// A history of no versions, in which the tail starts at the first leaf.
    pub fn new(depth: u8) -> Self {
        let (tail, changes, written) = Default::default();
        Self { prefix: None, start: 0, depth, tail, versions: 0, changes, written }
    }

    /// A history of no versions, in which the tail follows the first `count` nodes of `tree`'s floor.
    pub fn after(tree: &'a Tree, count: usize) -> Self {
        Self { prefix: Some(tree), start: count << tree.floor(), ..Self::new(tree.depth()) }
    }

    /// Adds a version. Only the leaves that differ from the last one will be hashed.
    ///
    /// # Panics
    /// If the tail does not fit the tree, or the prefix leaves no room for one.
    pub fn record(&mut self, tail: &[u8]) {
        let len = self.make_room(tail.len().div_ceil(LEAF_BYTES));
        self.written.reserve(len.saturating_sub(self.written.len()));
        let (whole, _) = tail.as_chunks::<LEAF_BYTES>();
        for (first, leaves) in (0..).step_by(COMPARED_LEAVES).zip(whole.chunks(COMPARED_LEAVES)) {
            if self.changes.is_empty() || self.tail[first..][..leaves.len()] != *leaves {
                (first..).zip(leaves).for_each(|(at, leaf)| self.write(at, leaf));
            }
        }
        for at in whole.len()..len {
            self.write(at, &leaf_at(tail, at));
        }
        self.versions += 1;
    }

    /// [`History::record`], for a tail that differs from the last only at some of `suspects`, which
    /// ascend. A first version is taken whole.
    pub fn record_among(&mut self, tail: &[Leaf], suspects: impl Iterator<Item = usize>) {
        if self.versions == 0 {
            return self.record(tail.as_flattened());
        }
        self.make_room(tail.len());
        suspects.for_each(|at| self.write(at, &tail[at]));
        self.versions += 1;
    }

    /// The root of each version of each history. Most change little, and would leave lanes idle by
    /// themselves.
    pub fn roots_of_each<const N: usize>(histories: [&Self; N]) -> [Vec<Root>; N] {
        let (mut ascents, mut pairs) = (histories.map(Ascent::new), Vec::new());
        for height in 0..histories.iter().map(|history| history.depth).max().unwrap_or(0) {
            let is_below_root = |ascent: &&mut Ascent| height < ascent.history.depth;
            pairs.clear();
            ascents.iter_mut().filter(is_below_root).for_each(|it| it.replay(height, &mut pairs));
            let mut hashes = parent_of_each(&pairs).into_iter();
            ascents.iter_mut().filter(is_below_root).for_each(|it| it.rise(&mut hashes));
        }
        ascents.map(Ascent::roots)
    }

    /// The siblings of leaf `index` in the last version, as [`crate::climb`] takes them. A leaf
    /// within the prefix needs its `subtree`: the bytes under the node of the floor that is above it.
    pub fn path(&self, subtree: &[u8], index: usize) -> Vec<Root> {
        let (mut ascent, mut pairs) = (Ascent::new(self), Vec::new());
        let sibling = |height| {
            pairs.clear();
            ascent.replay(height, &mut pairs);
            ascent.rise(&mut parent_of_each(&pairs).into_iter());
            let sibling = (index >> height) ^ 1;
            match sibling.checked_sub(ascent.first) {
                Some(at) => ascent.nodes.get(at).copied().unwrap_or_else(|| empty(height)),
                None => self.prefix_node(subtree, height, sibling),
            }
        };
        (0..self.depth).map(sibling).collect()
    }

    /// Makes the tail at least so many `leaves` long, and returns its length.
    fn make_room(&mut self, leaves: usize) -> usize {
        let len = leaves.max(self.tail.len()).max(1);
        assert!(self.start + len <= 1 << self.depth, "the tail overflows the tree");
        self.tail.resize(len, [0; LEAF_BYTES]);
        len
    }

    /// The tail's first leaf is always hashed once, so that every node which lies over both
    /// prefix and tail is computed here, and the prefix's tree is asked only for its own.
    fn write(&mut self, at: usize, leaf: &Leaf) {
        if self.tail[at] != *leaf || self.changes.is_empty() && at == 0 {
            self.tail[at] = *leaf;
            self.changes.push(Change { version: self.versions, index: self.start + at });
            self.written.push(*leaf);
        }
    }

    fn prefix_node(&self, subtree: &[u8], height: u8, index: usize) -> Root {
        self.prefix.expect("only a prefix lies left of the tail").node(subtree, height, index)
    }
}

impl<'h> Ascent<'h> {
    fn new(history: &'h History<'h>) -> Self {
        let (changes, hashes) = (history.changes.clone(), LEAF.hash_each(&history.written));
        Self { history, changes, hashes, nodes: Vec::new(), first: 0 }
    }

    /// Applies the changes at `height` in order, and replaces them with those that they cause one
    /// level up. `pairs` receives the children of each of those, as they were in its version.
    fn replay(&mut self, height: u8, pairs: &mut Vec<[Root; 2]>) {
        self.reset(height);
        let mut caused = 0;
        for (change, hash) in self.hashes.iter().enumerate() {
            let Change { version, index } = self.changes[change];
            let (at, above) = (index - self.first, Change { version, index: index / 2 });
            self.nodes[at] = *hash;
            if caused > 0 && self.changes[caused - 1] == above {
                pairs.pop();
            } else {
                self.changes[caused] = above;
                caused += 1;
            }
            pairs.push([self.nodes[at & !1], self.nodes[at | 1]]);
        }
        self.changes.truncate(caused);
    }

    /// Takes the hashes of the pairs that it gave.
    fn rise(&mut self, hashes: &mut impl Iterator<Item = Root>) {
        self.hashes.clear();
        self.hashes.extend(hashes.take(self.changes.len()));
    }

    /// Makes the nodes those at `height` before the first version, from an even index on.
    fn reset(&mut self, height: u8) {
        let History { start, ref tail, .. } = *self.history;
        let (start, end) = (start >> height, (start + tail.len()) >> height);
        self.first = start & !1;
        self.nodes.clear();
        self.nodes.resize((end | 1) + 1 - self.first, empty(height));
        if start != self.first {
            self.nodes[0] = self.history.prefix_node(&[], height, self.first);
        }
    }

    /// At the top. A version that changed nothing has the root of the one before it.
    fn roots(self) -> Vec<Root> {
        let mut roots = Vec::with_capacity(self.history.versions);
        let later = self.changes.iter().skip(1).map(|change| change.version);
        let ends = later.chain([self.history.versions]);
        self.hashes.into_iter().zip(ends).for_each(|(root, end)| roots.resize(end, root));
        roots
    }
}
