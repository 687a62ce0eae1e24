//! One wrong word in an otherwise right run: what any lie about a run comes down to.

use std::mem::offset_of;
use std::ops::Range;

use tollgate_model::{Model, Op, Target};
use tollgate_vm::{Header, Machine, NodeIndex, Prover, Ram, Rom, Segment, StepIndex, Token};

const WORD_BYTES: usize = size_of::<u32>();

/// A 32-bit word among those that a position writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    /// The word of this number in scratch. It is lost when the position ends.
    Scratch(usize),
    /// The word of this number in the position's row of the cache.
    Cache(usize),
    /// The token that the position appends to the output.
    Token,
    /// The low word of the state of the steering's automaton. It is put right when the position ends.
    State,
}

/// A change to one word, after which the run goes on correctly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edit {
    /// The node in which it happens.
    pub node: NodeIndex,
    /// The step that makes it. If the node halts sooner, as with [`Edit::END`], its halt does.
    pub step: StepIndex,
    /// The word that changes. If the position has yet to write it, the change may be lost.
    pub word: Word,
    /// The bits that flip.
    pub xor: u32,
}

impl Edit {
    /// The [`Edit::step`] of a change to a node's result.
    pub const END: StepIndex = StepIndex(u32::MAX);

    /// The word's segment and its offset in a [`Ram`], if the position writes such a word.
    pub(crate) fn locate(&self, model: &Model, prompt_len: usize) -> Option<(Segment, usize)> {
        let (segment, word, bytes) = match self.word {
            Word::Scratch(word) => (Segment::Scratch, word, model.scratch_layout().work.start),
            Word::Cache(word) => (Segment::Cache, word, model.cache_layout().row_bytes),
            Word::State => return Some((Segment::Header, offset_of!(Header, state))),
            Word::Token => {
                let position = model.shape().node(self.node).position;
                let index = (position + 1).checked_sub(prompt_len)?;
                return Some((Segment::Output, index * size_of::<Token>()));
            }
        };
        (word < bytes / WORD_BYTES).then(|| (segment, word * WORD_BYTES))
    }
}

/// An edit, and where in a [`Ram`] its word lies.
#[derive(Clone, Copy)]
pub(crate) struct Patch {
    pub edit: Edit,
    pub place: (Segment, usize),
}

impl Patch {
    pub fn apply(&self, ram: &mut Ram) {
        let (segment, offset) = self.place;
        let bytes = ram.get_mut(segment)[offset..].iter_mut();
        bytes.zip(self.edit.xor.to_le_bytes()).for_each(|(byte, flips)| *byte ^= flips);
    }

    /// Takes `prover` through `steps` of `node`, and makes the edit if it falls among them.
    pub fn run(&self, rom: Rom<'_>, node: NodeIndex, prover: &mut Prover, steps: Range<u32>) {
        let (step, mut left) = (self.edit.step.0, steps.end - steps.start);
        if node == self.edit.node && step >= steps.start && prover.machine != Machine::HALTED {
            left -= prover.run(rom, left.min((step - steps.start).saturating_add(1)));
            if step < steps.end || prover.machine == Machine::HALTED {
                self.apply(&mut prover.ram);
            }
        }
        prover.run(rom, left);
    }

    /// What takes a prover from step `start` of `node` to each of `cuts` in turn.
    pub fn legs(
        self,
        rom: Rom<'_>,
        node: NodeIndex,
        mut start: u32,
        cuts: &[u32],
    ) -> impl Iterator<Item = impl FnOnce(&mut Prover)> {
        cuts.iter().map(move |&cut| {
            let leg = std::mem::replace(&mut start, cut)..cut;
            move |prover: &mut Prover| self.run(rom, node, prover, leg)
        })
    }
}

impl Word {
    /// The words that hold the result of `node` and that the rest of its run depends on, in a run
    /// whose prompt has `prompt_len` tokens. A node that has no such result, because it does nothing
    /// within the prompt or only tidies up, gives the position's row of the cache.
    pub fn results(model: &Model, node: NodeIndex, prompt_len: usize) -> Vec<Self> {
        let (shape, scratch, cache) = (model.shape(), model.scratch_layout(), model.cache_layout());
        let (op, node) = (model.weights().op(node), shape.node(node));
        let words = |start: usize, bytes: usize| start / WORD_BYTES..(start + bytes) / WORD_BYTES;
        let within = |region: &Range<usize>, bytes| words(region.start, bytes).map(Word::Scratch);
        let wide = |region, len: usize| within(region, len * size_of::<i32>()).collect();
        let input = |len: usize| within(&scratch.input, len * size_of::<i16>()).collect();
        let cached = |start, bytes| words(start, bytes).map(Word::Cache).collect();
        let is_idle = node.kind.serves_sampling() && node.position + 1 < prompt_len;
        match op {
            _ if is_idle => cached(0, cache.row_bytes),
            Op::Embed { .. }
            | Op::Mix
            | Op::AddNormalised { .. }
            | Op::Project { into: Target::Residual, .. } => wide(&scratch.residual, shape.width),
            Op::Normalise { .. } => input(shape.width),
            Op::Project { matrix, into: Target::Product } => wide(&scratch.product, matrix.rows),
            Op::Project { into: Target::Logits, .. } | Op::Steer | Op::Truncate => {
                wide(&scratch.logits, shape.vocabulary)
            }
            Op::AdjustHeads { .. } => wide(&scratch.product, shape.qkv_width()),
            Op::Rotate { layer } => cached(layer * cache.layer_bytes, cache.layer_bytes),
            Op::Attend { .. } => input(shape.query_width()),
            Op::Activate => input(shape.hidden),
            Op::Route { .. } => within(&scratch.routes, scratch.routes.len()).collect(),
            Op::ProjectExperts { spread, .. } => {
                let first = scratch.product.start / WORD_BYTES;
                spread
                    .results(shape.active_experts())
                    .map(|word| Word::Scratch(first + word))
                    .collect()
            }
            Op::Sample => vec![Word::Token],
            Op::Finish => cached(0, cache.row_bytes),
        }
    }
}
