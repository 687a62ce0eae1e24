//! Where everything lies within the weights, the cache and scratch.
//!
//! Offsets are in bytes from the start of their segment. Numbers are little-endian.

use std::ops::Range;

use tollgate_merkle::LEAF_BYTES;

use super::architecture::Architecture;
use super::experts::Route;
use super::extras::Extras;
use super::precision::{BLOCK_COLUMNS, Precision};
use super::sampling::Sample;
pub use super::shape::PANEL_ROWS;
use super::shape::Shape;
use super::spellings::{Spelling, trie_entries};
use super::tables::Tables;

/// Hands out consecutive regions, each starting on a leaf.
struct Regions {
    end: usize,
}

impl Regions {
    fn take<T>(&mut self, count: usize) -> Range<usize> {
        let region = self.end..self.end + count * size_of::<T>();
        self.end = region.end.next_multiple_of(LEAF_BYTES);
        region
    }

    fn matrix(&mut self, rows: usize, columns: usize, precision: Precision) -> MatrixLayout {
        self.biased_matrix(rows, columns, precision, false)
    }

    fn biased_matrix(
        &mut self,
        rows: usize,
        columns: usize,
        precision: Precision,
        has_biases: bool,
    ) -> MatrixLayout {
        MatrixLayout {
            rows,
            columns,
            precision,
            scales: self.take::<i32>(rows),
            biases: self.take::<i32>(if has_biases { rows } else { 0 }),
            multipliers: self.take::<i8>(precision.multipliers(rows * columns)),
            panels: self.take::<i8>(rows * columns / precision.codes_per_byte()),
        }
    }
}

/// A matrix; see [`Precision`].
///
/// Rows are stored in panels of [`PANEL_ROWS`], two columns at a time, so a leaf holds four
/// columns of 32 rows. A product then keeps one sum in each vector lane and never adds across
/// lanes, and the bytes under the model's root are the very bytes that the kernels read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MatrixLayout {
    /// A multiple of [`PANEL_ROWS`].
    pub rows: usize,
    /// A multiple of [`PANEL_ROWS`].
    pub columns: usize,
    /// How its weights are kept.
    pub precision: Precision,
    /// An `i32` for each row.
    pub scales: Range<usize>,
    /// An activation for each row, which is added to its result, unless this is empty.
    pub biases: Range<usize>,
    /// An `i8` for each block, if it has blocks; see [`multiplier_index`].
    pub multipliers: Range<usize>,
    /// A code for each weight; see [`panel_index`] and [`nibble_index`].
    pub panels: Range<usize>,
}

/// The place of one weight among the panels of a matrix with `columns` columns.
pub const fn panel_index(columns: usize, row: usize, column: usize) -> usize {
    let panel = row / PANEL_ROWS * PANEL_ROWS * columns;
    panel + column / 2 * 2 * PANEL_ROWS + row % PANEL_ROWS * 2 + column % 2
}

/// The same for codes of 4 bits, counted from a byte's low half. A leaf holds eight columns, each row in turn
/// as two 16-bit words: its even columns, and its odd ones. A shift of every word then gives two columns.
pub const fn nibble_index(columns: usize, row: usize, column: usize) -> usize {
    let panel = row / PANEL_ROWS * PANEL_ROWS * columns;
    panel + column / 8 * 8 * PANEL_ROWS + row % PANEL_ROWS * 8 + column % 2 * 4 + column % 8 / 2
}

/// The place of a weight's multiplier. A panel's are stored block by block.
pub const fn multiplier_index(columns: usize, row: usize, column: usize) -> usize {
    (row / PANEL_ROWS * columns + column) / BLOCK_COLUMNS * PANEL_ROWS + row % PANEL_ROWS
}

/// One transformer block's weights. A region that the architecture has no use for is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LayerLayout {
    /// `i32` gains.
    pub attention_norm: Range<usize>,
    /// The rows of all query heads, then all key heads, then all value heads. Within a query or
    /// key head, row `i` is rotated with row `i + padded_head / 2`.
    pub qkv: MatrixLayout,
    /// An activation for each row of `qkv`.
    pub biases: Range<usize>,
    /// `i32` gains for any query head, and then for any key head.
    pub head_norms: Range<usize>,
    /// A score for each query head.
    pub sinks: Range<usize>,
    /// From the heads back to the residual stream.
    pub attention_output: MatrixLayout,
    /// `i32` gains.
    pub attention_post_norm: Range<usize>,
    /// `i32` gains.
    pub feed_norm: Range<usize>,
    /// A row for each routed expert, which gives its score. For softmax it carries the factor of log2(e).
    pub router: MatrixLayout,
    /// A sigmoid router's bias for each routed expert.
    pub router_biases: Range<usize>,
    /// All gate rows, expert by expert, and then all up rows.
    pub gate_up: MatrixLayout,
    /// From the hidden vector back to the residual stream, expert by expert.
    pub down: MatrixLayout,
    /// `i32` gains.
    pub feed_post_norm: Range<usize>,
}

/// The weights segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WeightLayout {
    /// The format and the [`Shape`], so that the root binds them.
    pub preamble: Range<usize>,
    /// A copy of [`Tables`], for the VM.
    pub tables: Range<usize>,
    /// For each of the [sets](Shape::ropes), and each of a head's `padded_head / 2` pairs, a `u32`: its
    /// turns a position, times 2^32.
    pub frequencies: Range<usize>,
    /// A row for each token.
    pub embedding: MatrixLayout,
    /// `i32` gains for its columns where it is also the output, and otherwise empty. With them, one
    /// matrix can have the scales that each of its two uses needs.
    pub embedding_gains: Range<usize>,
    /// Evenly spaced.
    pub layers: Vec<LayerLayout>,
    /// `i32` gains.
    pub output_norm: Range<usize>,
    /// The same as `embedding` where the two are [shared](Shape::shares_embedding).
    pub output: MatrixLayout,
    /// A [`Spelling`] for each token.
    pub spellings: Range<usize>,
    /// Their [trie](super::spellings::Spellings::trie).
    pub trie: Range<usize>,
    /// The length of it all: whole leaves.
    pub bytes: usize,
}

impl WeightLayout {
    /// Lays out the weights of `shape`.
    pub fn new(shape: &Shape) -> Self {
        let (width, hidden) = (shape.padded_width(), shape.padded_hidden());
        let mut regions = Regions { end: 0 };
        let preamble = regions.take::<u8>(LEAF_BYTES);
        let tables = regions.take::<Tables>(1);
        let frequencies = regions.take::<u32>(shape.ropes() * shape.padded_head() / 2);
        let (precision, sensitive) = (shape.precision, shape.precision.of_sensitive_matrices());
        let embedding = regions.matrix(shape.padded_vocabulary(), width, precision.of_embedding());
        let only_if = |is_needed: bool, count: usize| if is_needed { count } else { 0 };
        let embedding_gains = regions.take::<i32>(only_if(shape.shares_embedding(), width));
        let Architecture { biases, head_norms, post_norms, .. } = shape.architecture;
        let Extras { sigmoid_router, sinks, matrix_biases, .. } = shape.extras;
        let (experts, routed) = (shape.expert_count(), shape.routed_experts());
        let router_rows = only_if(shape.experts.is_some(), routed.next_multiple_of(PANEL_ROWS));
        let layer = |_| LayerLayout {
            attention_norm: regions.take::<i32>(width),
            qkv: regions.matrix(shape.qkv_width(), width, precision),
            biases: regions.take::<i32>(only_if(biases, shape.qkv_width())),
            head_norms: regions.take::<i32>(only_if(head_norms, 2 * shape.padded_head())),
            sinks: regions.take::<i32>(only_if(sinks, shape.heads)),
            attention_output: regions.biased_matrix(
                width,
                shape.query_width(),
                precision,
                matrix_biases,
            ),
            attention_post_norm: regions.take::<i32>(only_if(post_norms, width)),
            feed_norm: regions.take::<i32>(width),
            router: regions.biased_matrix(router_rows, width, sensitive, matrix_biases),
            router_biases: regions.take::<i32>(only_if(sigmoid_router, router_rows)),
            gate_up: regions.biased_matrix(2 * experts * hidden, width, precision, matrix_biases),
            down: regions.biased_matrix(experts * width, hidden, precision, matrix_biases),
            feed_post_norm: regions.take::<i32>(only_if(post_norms, width)),
        };
        let layers = (0..shape.layers).map(layer).collect();
        let output_norm = regions.take::<i32>(width);
        let output = match shape.shares_embedding() {
            true => embedding.clone(),
            false => regions.matrix(shape.padded_vocabulary(), width, sensitive),
        };
        let spellings = regions.take::<Spelling>(shape.vocabulary);
        let trie = regions.take::<u32>(trie_entries(shape.vocabulary));
        let bytes = regions.end;
        Self {
            preamble,
            tables,
            frequencies,
            embedding,
            embedding_gains,
            layers,
            output_norm,
            output,
            spellings,
            trie,
            bytes,
        }
    }
}

/// The cache segment: a row for each position, in two halves. The first holds, layer by layer, all keys
/// and then all values, as `i16`. The second starts with the position's [`Sample`], if it has one.
///
/// Rows start a power of two apart, so that each is one subtree and is hashed once. A backend keeps
/// and hashes only the first half, which follows from the tokens alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheLayout {
    /// The length of one layer's keys and values within a row.
    pub layer_bytes: usize,
    /// The length of a row's keys and values.
    pub row_bytes: usize,
    /// The length of half a row, and so the offset of its sample.
    pub half_stride: usize,
    /// The distance between rows.
    pub row_stride: usize,
    /// The length of a whole context's rows.
    pub bytes: usize,
}

impl CacheLayout {
    /// Lays out the cache of `shape`.
    pub const fn new(shape: &Shape) -> Self {
        let layer_bytes = 2 * shape.kv_width() * size_of::<i16>();
        let row_bytes = shape.layers * layer_bytes;
        let half_stride = row_bytes.next_power_of_two();
        let row_stride = 2 * half_stride;
        Self { layer_bytes, row_bytes, half_stride, row_stride, bytes: shape.context * row_stride }
    }

    /// The height of one row's subtree.
    pub const fn row_depth(&self) -> u8 {
        self.half_depth() + 1
    }

    /// The height of the subtree of half a row.
    pub const fn half_depth(&self) -> u8 {
        (self.half_stride / LEAF_BYTES).ilog2() as u8
    }

    /// A row as the VM has it, up to the end of its sample.
    pub fn whole_row(&self, keys_and_values: &[i16], sample: Sample) -> Vec<i16> {
        let mut row = keys_and_values.to_vec();
        row.resize(self.half_stride / size_of::<i16>(), 0);
        row.extend_from_slice(bytemuck::cast_slice(&[sample]));
        row
    }
}

/// The scratch segment: the fields of [`Scratch`](super::memory::Scratch), and room for routines.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct ScratchLayout {
    pub residual: Range<usize>,
    pub input: Range<usize>,
    pub input_shift: Range<usize>,
    pub query: Range<usize>,
    pub product: Range<usize>,
    pub logits: Range<usize>,
    pub routes: Range<usize>,
    /// A VM routine's own: a few leaves, and an `i32` for each position, token, value of a byte or
    /// transformed activation. Zero between nodes.
    pub work: Range<usize>,
    /// The length of it all: whole leaves.
    pub bytes: usize,
}

impl ScratchLayout {
    /// The leaves of `work` besides its list. They hold states of the automaton, which a count widens.
    pub(crate) fn spare_leaves(shape: &Shape) -> usize {
        2 + usize::from(shape.revision.has_counter())
    }

    /// Lays out the scratch of `shape`.
    pub fn new(shape: &Shape) -> Self {
        let transformed =
            if shape.precision == Precision::ByteInputs { shape.input_width() } else { 0 };
        let longest_list = shape
            .context
            .max(shape.vocabulary)
            .max(256)
            .max(transformed)
            .next_multiple_of(PANEL_ROWS);
        let mut regions = Regions { end: 0 };
        Self {
            residual: regions.take::<i32>(shape.padded_width()),
            input: regions.take::<i16>(shape.input_width()),
            input_shift: regions.take::<u32>(1),
            query: regions.take::<i16>(shape.query_width()),
            product: regions.take::<i32>(shape.product_width()),
            logits: regions.take::<i32>(shape.padded_vocabulary()),
            routes: regions.take::<Route>(shape.experts.map_or(0, |_| shape.active_experts())),
            work: regions.take::<i32>(Self::spare_leaves(shape) * PANEL_ROWS + longest_list),
            bytes: regions.end,
        }
    }
}
