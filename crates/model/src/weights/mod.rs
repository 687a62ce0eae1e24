//! A model's read-only numbers, and the tree over them.

mod axis;
mod file;
mod format;
mod import;
mod matrix;
mod quantise;
mod rope;
mod scales;
mod seeded;
mod source;

use std::ops::Range;

use bytemuck::{Pod, cast_slice};
use memmap2::Mmap;
use tollgate_merkle::{Root, Tree};
use tollgate_vm::NodeIndex;

pub use self::format::{FORMAT, ImportError};
pub use self::matrix::Matrix;
pub use self::rope::{Rope, Yarn};
pub(crate) use self::scales::{Log, Scales};
pub use self::seeded::seeded_spelling;
pub use self::source::{Blueprint, LayerTensor, Pairing, Source, Tensor};
use crate::spec::layout::{MatrixLayout, WeightLayout};
use crate::spec::ops::Op;
use crate::spec::shape::Shape;
use crate::spec::spellings::Spellings;
use crate::spec::tables::Tables;

/// The weights segment, mapped into memory. The kernels and the VM read the same bytes.
pub struct Weights {
    shape: Shape,
    layout: WeightLayout,
    ops: Vec<Op>,
    map: Mmap,
    tree: Tree,
}

impl Weights {
    /// The model's dimensions.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// Where everything lies in [`Self::bytes`].
    pub fn layout(&self) -> &WeightLayout {
        &self.layout
    }

    /// What each of a position's nodes does, in order.
    pub fn ops(&self) -> &[Op] {
        &self.ops
    }

    /// What the node does that runs from boundary `index` to the next.
    pub fn op(&self, index: NodeIndex) -> &Op {
        &self.ops[index.0 as usize % self.ops.len()]
    }

    /// The segment, less the zeros that fill its tree.
    pub fn bytes(&self) -> &[u8] {
        &self.map[..self.layout.bytes]
    }

    /// About how many of those bytes one position reads: all but those of the experts that it does not use.
    pub fn active_bytes(&self) -> usize {
        let (shape, layer) = (&self.shape, &self.layout.layers[0]);
        let of_an_expert =
            (layer.down.panels.end - layer.gate_up.scales.start) / shape.expert_count();
        self.layout.bytes
            - shape.layers * (shape.expert_count() - shape.active_experts()) * of_an_expert
    }

    /// The tree over [`Self::bytes`].
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// The root of the segment.
    pub fn root(&self) -> Root {
        self.tree.root()
    }

    /// RoPE's frequency for each pair of a head, in one of the model's [sets](Shape::ropes).
    pub fn frequencies(&self, rope: usize) -> &[u32] {
        let pairs = self.shape.padded_head() / 2;
        &self.numbers(&self.layout.frequencies)[rope * pairs..][..pairs]
    }

    /// The tables for the model's activation, of which the segment has a copy.
    pub fn tables(&self) -> &'static Tables {
        Tables::of(self.shape.architecture.activation)
    }

    /// The bytes of each token.
    pub fn spellings(&self) -> Spellings<'_> {
        let by_token = self.numbers(&self.layout.spellings);
        Spellings { by_token, trie: self.numbers(&self.layout.trie) }
    }

    /// The numbers in a `region` of the layout.
    pub fn numbers<T: Pod>(&self, region: &Range<usize>) -> &[T] {
        cast_slice(&self.map[region.clone()])
    }

    /// One of the layout's matrices.
    pub fn matrix(&self, layout: &MatrixLayout) -> Matrix<'_> {
        let (scales, panels) = (self.numbers(&layout.scales), self.numbers(&layout.panels));
        let (biases, multipliers) =
            (self.numbers(&layout.biases), self.numbers(&layout.multipliers));
        Matrix {
            columns: layout.columns,
            precision: layout.precision,
            scales,
            biases,
            multipliers,
            panels,
        }
    }
}
