//! What a run leaves behind, and the memory that this implies between its positions.

use std::cell::OnceCell;
use std::mem;
use std::sync::Arc;

use bytemuck::cast_slice;
use tollgate_merkle::{self as merkle, History, Root, Tree};
use tollgate_vm::{Header, MemoryRoots, NodeIndex, TOKEN_DEPTH};

use super::edit::{Edit, Tampering};
use super::position::Position;
use crate::{Engine, Kernels, Model, Run};

const INCOMPLETE: &str = "a replay completes its run before it answers";

pub struct Record {
    pub engine: Engine,
    pub run: Run,
    tampering: Option<Tampering>,
    /// The run stops after this many positions, finished or not.
    limit: usize,
    stage: Stage,
}

enum Stage {
    Running,
    /// The tree is over the cache, with a row under each node of its floor. The cache has only its
    /// first rows if it has been shed.
    Stopped {
        tree: Tree,
        edited_row: Option<EditedRow>,
    },
    /// As small as can be.
    Shed {
        row_roots: Vec<Root>,
        edited_row: Option<EditedRow>,
    },
}

/// The one row that does not follow from the tokens and the rows before it.
type EditedRow = (usize, Vec<i16>);

impl Stage {
    fn tree(&self) -> &Tree {
        let Self::Stopped { tree, .. } = self else { panic!("{INCOMPLETE}") };
        tree
    }
}

impl Record {
    pub fn new(model: Arc<Model>, run: Run, limit: usize, edit: Option<Edit>) -> Self {
        let engine = Engine::new(model, Kernels::best(), 1);
        let tampering = edit.map(|edit| Tampering { edit, effect: OnceCell::new() });
        Self { engine, run, tampering, limit, stage: Stage::Running }
    }

    pub fn model(&self) -> &Model {
        self.engine.model()
    }

    pub fn edit(&self) -> Option<Edit> {
        self.tampering.as_ref().map(|tampering| tampering.edit)
    }

    /// Runs one more batch, and says whether more is left.
    pub fn advance(&mut self) -> bool {
        if !self.has_stopped() {
            self.run_batch();
        }
        match mem::replace(&mut self.stage, Stage::Running) {
            Stage::Running if self.has_stopped() => self.stop(&self.engine.clone()),
            Stage::Shed { row_roots, edited_row } => {
                self.stage = Stage::Stopped { tree: self.tree_over(row_roots), edited_row };
            }
            stage => self.stage = stage,
        }
        matches!(self.stage, Stage::Running)
    }

    /// Hashes the cache of a run that has stopped, on the threads of `engine`.
    pub fn stop(&mut self, engine: &Engine) {
        let (shape, rows) = (self.model().shape(), self.run.position());
        let edited = self.edit().map(|edit| shape.node(edit.node).position).filter(|&at| at < rows);
        let edited_row = edited.map(|position| (position, self.run.cache_row(position)));
        let tree = self.tree_over(engine.row_roots(&self.run, 0..rows));
        self.stage = Stage::Stopped { tree, edited_row };
    }

    /// Keeps only the tokens, and a root for each position.
    pub fn shed(&mut self) {
        self.stage = match mem::replace(&mut self.stage, Stage::Running) {
            Stage::Stopped { tree, edited_row } => {
                self.run.shed_cache(self.engine.model().shape());
                Stage::Shed { row_roots: tree.into_floor(), edited_row }
            }
            stage => stage,
        };
    }

    /// Makes one more batch of the rows that `position` reads, and says whether there was any to make.
    pub fn recall(&mut self, position: usize) -> bool {
        let (held, wanted) = (self.run.cache_rows(), position.min(self.run.position()));
        let Stage::Stopped { edited_row, .. } = &self.stage else { panic!("{INCOMPLETE}") };
        match edited_row.as_ref().filter(|(edited, _)| (held..wanted).contains(edited)) {
            _ if held >= wanted => return false,
            Some((edited, row)) if *edited == held => self.run.set_cache_row(held, row),
            Some(&(edited, _)) => self.engine.refill(&mut self.run, edited),
            None => self.engine.refill(&mut self.run, wanted),
        }
        true
    }

    /// Shows `visit` the start of `position`, and the tree.
    pub fn revisit<T>(&mut self, position: usize, visit: impl FnOnce(Position, &Tree) -> T) -> T {
        while self.recall(position) {}
        let Self { engine, run, tampering, stage, .. } = self;
        run.revisit(position, |run| {
            visit(Position::enter(engine, run, tampering.as_ref()), stage.tree())
        })
    }

    pub fn tree(&self) -> &Tree {
        self.stage.tree()
    }

    /// `node`, or the end of the run if that comes first: the memory is the same at both.
    pub fn clamp(&self, node: NodeIndex) -> NodeIndex {
        node.min(self.model().shape().first_node(self.run.position()))
    }

    /// The root of the memory at the start of each of `positions`.
    pub fn roots(&self, positions: &[usize]) -> Vec<Root> {
        let (mut headers, mut outputs) = (History::new(0), History::new(TOKEN_DEPTH));
        let mut header = Header::new(self.run.task());
        for &position in positions {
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
        let [headers, outputs] = History::roots_of_each([&headers, &outputs]);
        let parts = headers.into_iter().zip(outputs).zip(caches);
        MemoryRoots::root_of_each(&parts.map(memory).collect::<Vec<_>>())
    }

    pub fn bytes(&self) -> usize {
        let (roots, edited_row) = match &self.stage {
            Stage::Running => (0, &None),
            Stage::Stopped { tree, edited_row } => (tree.bytes(), edited_row),
            Stage::Shed { row_roots, edited_row } => (size_of_val(&**row_roots), edited_row),
        };
        let row = edited_row.as_ref().map_or(0, |(_, row)| size_of_val(&**row));
        let effect = self.tampering.as_ref().and_then(|tampering| tampering.effect.get());
        self.run.heap_bytes() + roots + row + effect.map_or(0, |leaves| size_of_val(&**leaves))
    }

    fn tree_over(&self, row_roots: Vec<Root>) -> Tree {
        let (depths, cache) = (self.model().image().depths, self.model().cache_layout());
        Tree::from_floor(row_roots, depths.cache, cache.row_depth())
    }

    /// A batch stops short of the edit's position, which is then taken node by node.
    fn run_batch(&mut self) {
        let (shape, position) = (self.engine.model().shape(), self.run.position());
        let edited = self.edit().map(|edit| shape.node(edit.node).position);
        match edited.filter(|&edited| edited >= position).unwrap_or(self.limit) - position {
            0 => Position::enter(&self.engine, &mut self.run, self.tampering.as_ref())
                .advance_to(shape.first_node(position + 1)),
            left => {
                self.engine.advance(&mut [&mut self.run], left.min(self.engine.batch_positions()))
            }
        }
    }

    fn has_stopped(&self) -> bool {
        self.run.is_finished() || self.run.position() >= self.limit
    }
}
