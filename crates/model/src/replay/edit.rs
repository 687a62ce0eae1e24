//! One wrong word in an otherwise right run: what any lie about a run comes down to.

use std::cell::OnceCell;
use std::ops::Range;

use tollgate_merkle::Leaf;
use tollgate_vm::{NodeIndex, Ram, Segment, StepIndex, Token};

use crate::Model;
use crate::spec::graph::NodeKind;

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

/// An edit, and once it has been made, the leaves that it leaves otherwise than its node would.
pub(super) struct Tampering {
    pub edit: Edit,
    pub effect: OnceCell<Vec<(Segment, usize, Leaf)>>,
}

impl Edit {
    /// The [`Edit::step`] of a change to a node's result.
    pub const END: StepIndex = StepIndex(u32::MAX);

    /// The word's segment and its offset in a [`Ram`], if the position writes such a word.
    pub(super) fn locate(&self, model: &Model, prompt_len: usize) -> Option<(Segment, usize)> {
        let (segment, word, bytes) = match self.word {
            Word::Scratch(word) => (Segment::Scratch, word, model.scratch_layout().work.start),
            Word::Cache(word) => (Segment::Cache, word, model.cache_layout().row_bytes),
            Word::Token => {
                let position = model.shape().node(self.node).position;
                let index = (position + 1).checked_sub(prompt_len)?;
                return Some((Segment::Output, index * size_of::<Token>()));
            }
        };
        (word < bytes / WORD_BYTES).then(|| (segment, word * WORD_BYTES))
    }

    pub(super) fn apply(&self, model: &Model, prompt_len: usize, ram: &mut Ram) {
        let (segment, offset) = self.locate(model, prompt_len).expect("checked when it was given");
        let bytes = ram.get_mut(segment)[offset..].iter_mut();
        bytes.zip(self.xor.to_le_bytes()).for_each(|(byte, flips)| *byte ^= flips);
    }
}

impl Model {
    /// The words that hold the result of `node` and that the rest of its run depends on, in a run
    /// whose prompt has `prompt_len` tokens. A node that has no such result, because it does nothing
    /// within the prompt or only tidies up, gives the position's row of the cache.
    pub fn results(&self, node: NodeIndex, prompt_len: usize) -> Vec<Word> {
        let (shape, scratch, cache) = (self.shape(), self.scratch_layout(), self.cache_layout());
        let node = shape.node(node);
        let words = |start: usize, bytes: usize| start / WORD_BYTES..(start + bytes) / WORD_BYTES;
        let within = |region: &Range<usize>, bytes| words(region.start, bytes).map(Word::Scratch);
        let wide = |region, len: usize| within(region, len * size_of::<i32>()).collect();
        let input = |len: usize| within(&scratch.input, len * size_of::<i16>()).collect();
        let cached = |start, bytes| words(start, bytes).map(Word::Cache).collect();
        let samples = node.position + 1 >= prompt_len;
        match node.kind {
            NodeKind::Embed | NodeKind::AttentionOutput | NodeKind::Down => {
                wide(&scratch.residual, shape.width)
            }
            NodeKind::AttentionNorm | NodeKind::FeedNorm => input(shape.width),
            NodeKind::Qkv => wide(&scratch.product, shape.qkv_width()),
            NodeKind::Rotate => cached(node.layer * cache.layer_bytes, cache.layer_bytes),
            NodeKind::Attend => input(shape.query_width()),
            NodeKind::GateUp => wide(&scratch.product, 2 * shape.padded_hidden()),
            NodeKind::Activate => input(shape.hidden),
            NodeKind::OutputNorm if samples => input(shape.width),
            NodeKind::Logits if samples => wide(&scratch.logits, shape.vocabulary),
            NodeKind::Sample if samples => vec![Word::Token],
            NodeKind::OutputNorm | NodeKind::Logits | NodeKind::Sample | NodeKind::Finish => {
                cached(0, cache.row_bytes)
            }
        }
    }
}
