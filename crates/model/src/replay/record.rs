//! What a run leaves behind, and the memory that this implies between its positions.

use std::sync::Arc;

use bytemuck::cast_slice;
use tollgate_merkle::{self as merkle, History, Root, Tree};
use tollgate_vm::{Header, MemoryRoots, NodeIndex, TOKEN_DEPTH};

use crate::{Boundary, Engine, Model, Run};

/// Rows wait until there are so many to hash, unless their roots may be needed sooner.
const HASHED_TOGETHER: usize = 128;

pub struct Record {
    pub engine: Engine,
    pub run: Run,
    /// The run stops after this many positions, finished or not.
    limit: usize,
    hashed: Hashed,
}

/// The roots of the rows that have been hashed.
enum Hashed {
    Rows {
        roots: Vec<Root>,
    },
    /// With a row under each node of its floor. It takes twice the memory.
    Tree {
        tree: Arc<Tree>,
        rows: usize,
    },
}

impl Record {
    pub fn new(engine: &Engine, run: Run, limit: usize) -> Self {
        Self { engine: engine.clone(), run, limit, hashed: Hashed::Rows { roots: Vec::new() } }
    }

    fn model(&self) -> &Model {
        self.engine.model()
    }

    /// Does one more batch toward having run and hashed so many `positions`, and says whether more is left.
    pub fn advance(&mut self, positions: usize) -> bool {
        let hashed = self.hashed_rows();
        if hashed >= self.within_run(positions) {
            return false;
        }
        if self.run.cache_rows() < self.within_run(positions) {
            self.engine.extend(&mut self.run, positions.min(self.limit));
        }
        let (written, wanted) = (self.run.cache_rows(), self.within_run(positions));
        // Beyond a wrong token each position is dear, and any may be the last that is asked about.
        let together = if self.run.has_left_expectation() { 1 } else { HASHED_TOGETHER };
        if written > hashed && written >= wanted.min(hashed + together) {
            let roots = self.engine.row_roots(&mut self.run, hashed..written);
            self.row_roots().extend(roots);
            if written >= self.within_run(usize::MAX) {
                self.engine.keep_prefix(&self.run);
            }
        }
        self.hashed_rows() < wanted
    }

    /// Runs and hashes so many `positions`, or all that there are, and makes the [tree](Self::tree).
    pub fn reach(&mut self, positions: usize) {
        while self.advance(positions) {}
        if let Hashed::Rows { roots } = &mut self.hashed {
            let (model, roots) = (self.engine.model(), std::mem::take(roots));
            let (depth, rows) = (model.image().depths.cache, roots.len());
            let tree = Tree::from_floor(roots, depth, model.cache_layout().row_depth());
            self.hashed = Hashed::Tree { tree: Arc::new(tree), rows };
        }
    }

    /// Makes one more batch of the rows that `position` reads, and says whether there was any to make.
    pub fn recall(&mut self, position: usize) -> bool {
        let wanted = position.min(self.run.position());
        let is_short = self.run.cache_rows() < wanted;
        if is_short {
            self.engine.extend(&mut self.run, wanted);
        }
        is_short
    }

    /// Goes on from the `end` of a position, and forgets what came of that one and later ones.
    pub fn resume(&mut self, end: Boundary) {
        self.row_roots().truncate(end.position);
        self.run.resume(end);
    }

    /// Keeps only the tokens, and a root for each position.
    pub fn shed(&mut self) {
        self.run.shed();
        self.row_roots().shrink_to_fit();
    }

    /// A tree over the rows that were last [reached](Self::reach).
    pub fn tree(&self) -> &Arc<Tree> {
        let Hashed::Tree { tree, .. } = &self.hashed else { panic!("no rows have been reached") };
        tree
    }

    /// Reaches the position of `node`. Returns the node, or the end of the run if that comes first: the
    /// memory is the same at both.
    pub fn reach_node(&mut self, node: NodeIndex) -> NodeIndex {
        let shape = *self.model().shape();
        let position = shape.node(node).position;
        self.reach(position);
        match self.within_run(position + 1) {
            end if end <= position => shape.first_node(end),
            _ => node,
        }
    }

    /// The root of the memory at the start of each of `positions`.
    pub fn roots(&self, positions: &[usize]) -> Vec<Root> {
        let (mut headers, mut outputs) = (History::new(0), History::new(TOKEN_DEPTH));
        let mut header = Header::new(self.run.task());
        for (&position, state) in positions.iter().zip(self.run.states_at(self.model(), positions))
        {
            header.state = state;
            let output =
                &self.run.output()[..(position + 1).saturating_sub(self.run.prompt().len())];
            header.output_len = output.len() as u32;
            header.finished = (self.run.is_finished() && position == self.run.position()).into();
            headers.record(&header.to_leaf());
            outputs.record(cast_slice(output));
        }
        let (model, prompt) = (self.model().root(), self.run.task().prompt_root);
        let scratch = merkle::empty(self.model().image().depths.scratch);
        let memory = |((header, output), cache)| MemoryRoots {
            model,
            prompt,
            header,
            output,
            cache,
            scratch,
        };
        let caches = self.tree().prefix_roots(positions);
        let [headers, outputs] = History::take_roots([&mut headers, &mut outputs]);
        let parts = headers.into_iter().zip(outputs).zip(caches);
        MemoryRoots::root_of_each(&parts.map(memory).collect::<Vec<_>>())
    }

    pub fn hashed_rows(&self) -> usize {
        match &self.hashed {
            Hashed::Rows { roots } => roots.len(),
            Hashed::Tree { rows, .. } => *rows,
        }
    }

    pub fn bytes(&self) -> usize {
        let roots = match &self.hashed {
            Hashed::Rows { roots } => roots.capacity() * size_of::<Root>(),
            Hashed::Tree { tree, .. } => tree.bytes(),
        };
        self.run.heap_bytes() + roots
    }

    /// So many `positions`, or fewer if the run is known to stop sooner.
    fn within_run(&self, positions: usize) -> usize {
        let end = if self.run.is_finished() { self.run.position() } else { self.limit };
        positions.min(end)
    }

    fn row_roots(&mut self) -> &mut Vec<Root> {
        let empty = Hashed::Rows { roots: Vec::new() };
        self.hashed = match std::mem::replace(&mut self.hashed, empty) {
            Hashed::Tree { tree, .. } => {
                Hashed::Rows { roots: Arc::unwrap_or_clone(tree).into_floor() }
            }
            rows => rows,
        };
        let Hashed::Rows { roots } = &mut self.hashed else { unreachable!("just made") };
        roots
    }
}
