//! The tensors that a shape calls for, and what each format calls them.

use std::ops::Range;

use tollgate_model::{LayerTensor, Shape, Tensor};

use crate::gguf::float::FRACTION_BITS;

/// Whose conventions a model's tensors follow.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Layout {
    Gguf,
    Safetensors,
}

#[derive(Clone, Copy)]
pub(super) struct Names {
    pub gguf: &'static str,
    pub safetensors: &'static str,
}

/// Whose names the experts have in safetensors. GGUF has one tensor of each kind for all of a layer's.
#[derive(Clone, Copy)]
pub(super) enum ExpertNames {
    Mixtral,
    Qwen,
    /// One tensor has each expert's gates and then its operands, and another all ways back.
    Granite,
    /// The same, but gates and operands alternate.
    GptOss,
}

/// What a mixture's files have besides its routed experts. The engine knows only experts of one width, so each
/// wider network is cut into several, whose results add up to its own.
#[derive(Clone, Copy)]
pub(super) struct Mixture {
    /// None in GGUF.
    pub names: Option<ExpertNames>,
    /// So many layers, from the first, have one network and no router.
    pub dense_layers: usize,
    pub dense_hidden: usize,
    /// The width of the network that every position uses, in the other layers.
    pub shared_hidden: usize,
    /// What the routed experts' results are multiplied by, in Q32.
    pub routed_factor_q32: u64,
}

/// So many of a role's rows. Those are its parts' in turn, which are equally high.
pub(super) struct Part {
    pub role: Tensor,
    pub height: usize,
    /// Rows and columns that this lacks are zeros.
    pub cut: Option<Cut>,
}

/// A rectangle of a file's tensor. That of a bias is cut from all its numbers as one column.
pub(super) struct Cut {
    pub name: String,
    pub size: Size,
    pub rows: Range<usize>,
    pub row_step: usize,
    pub first_column: usize,
    pub factor_q32: u64,
}

impl Cut {
    fn whole(name: String, size: Size) -> Self {
        Self { name, size, rows: 0..size.0, row_step: 1, first_column: 0, factor_q32: ONE }
    }

    fn of_bias(name: String, size: Size) -> Self {
        Self { rows: 0..size.0 * size.1, ..Self::whole(name, size) }
    }
}

impl Part {
    fn whole(role: Tensor, name: String, size: Size) -> Self {
        Self { role, height: size.0, cut: Some(Cut::whole(name, size)) }
    }

    fn bias(layer: usize, matrix: LayerTensor, name: &str, rows: usize) -> Self {
        let cut = Some(Cut::of_bias(format!("{name}.bias"), (1, rows)));
        Self { role: Tensor::Bias(layer, matrix), height: rows, cut }
    }
}

const ONE: u64 = 1 << FRACTION_BITS;

/// Rows, and columns.
type Size = (usize, usize);

pub(super) const EMBEDDING: Names = names("token_embd.weight", "embed_tokens.weight");
pub(super) const OUTPUT: Names = names("output.weight", "lm_head.weight");
const OUTPUT_NORM: Names = names("output_norm.weight", "norm.weight");
const LAYERS: Names = names("blk", "layers");

const fn names(gguf: &'static str, safetensors: &'static str) -> Names {
    Names { gguf, safetensors }
}

pub(super) fn expected(shape: &Shape, layout: Layout, mixture: Mixture) -> Vec<Part> {
    let name = |names: Names| match layout {
        Layout::Gguf => names.gguf,
        Layout::Safetensors => names.safetensors,
    };
    let mut tensors = vec![
        Part::whole(Tensor::Embedding, name(EMBEDDING).into(), (shape.vocabulary, shape.width)),
        Part::whole(Tensor::OutputNorm, name(OUTPUT_NORM).into(), (1, shape.width)),
    ];
    if !shape.tied_output {
        tensors.push(Part::whole(
            Tensor::Output,
            name(OUTPUT).into(),
            (shape.vocabulary, shape.width),
        ));
    }
    let in_a_layer = in_a_layer(shape);
    for layer in 0..shape.layers {
        let within = |mut part: Part| {
            if let Some(cut) = &mut part.cut {
                cut.name = format!("{}.{layer}.{}", name(LAYERS), cut.name);
            }
            part
        };
        let whole = |&(role, names, size): &(_, Names, _)| {
            Part::whole(Tensor::Layer(layer, role), name(names).into(), size)
        };
        tensors.extend(in_a_layer.iter().map(whole).map(within));
        if shape.extras.matrix_biases {
            let bias =
                Part::bias(layer, LayerTensor::AttentionOutput, "self_attn.o_proj", shape.width);
            tensors.push(within(bias));
        }
        if shape.experts.is_some() {
            let names = mixture.names.filter(|_| layout == Layout::Safetensors);
            let of_layer = MixedLayer { shape, layer, mixture: Mixture { names, ..mixture } };
            tensors.extend(of_layer.parts().into_iter().map(within));
        }
    }
    tensors
}

/// One layer of a mixture.
struct MixedLayer<'a> {
    shape: &'a Shape,
    layer: usize,
    mixture: Mixture,
}

impl MixedLayer<'_> {
    fn parts(&self) -> Vec<Part> {
        use LayerTensor::*;
        let Self { shape, layer, .. } = *self;
        let mut parts = self.router();
        for (matrix, height) in [(Gate, shape.hidden), (Up, shape.hidden), (Down, shape.width)] {
            let part = |role, cut| Part { role, height, cut };
            let experts = 0..shape.expert_count();
            parts.extend(
                experts
                    .clone()
                    .map(|it| part(Tensor::Layer(layer, matrix), self.expert(matrix, it))),
            );
            if shape.extras.matrix_biases {
                parts.extend(
                    experts
                        .map(|it| part(Tensor::Bias(layer, matrix), Some(self.bias(matrix, it)))),
                );
            }
        }
        parts
    }

    fn is_dense(&self) -> bool {
        self.layer < self.mixture.dense_layers
    }

    /// That of a dense layer is all zeros, and so chooses the first experts, with equal shares.
    fn router(&self) -> Vec<Part> {
        let Self { shape, layer, mixture } = *self;
        let count = shape.routed_experts();
        let name = match mixture.names {
            None => "ffn_gate_inp",
            Some(ExpertNames::Mixtral) => "block_sparse_moe.gate",
            Some(ExpertNames::Qwen) => "mlp.gate",
            Some(ExpertNames::Granite) => "block_sparse_moe.router.layer",
            Some(ExpertNames::GptOss) => "mlp.router",
        };
        let whole = |role, end: &str, size| {
            Part::whole(Tensor::Layer(layer, role), format!("{name}.{end}"), size)
        };
        let mut parts = vec![whole(LayerTensor::Router, "weight", (count, shape.width))];
        if shape.extras.sigmoid_router {
            parts.push(whole(LayerTensor::RouterBias, "e_score_correction_bias", (1, count)));
        }
        if shape.extras.matrix_biases {
            parts.push(Part::bias(layer, LayerTensor::Router, name, count));
        }
        if self.is_dense() {
            parts.iter_mut().for_each(|part| part.cut = None);
        }
        parts
    }

    /// A dense layer's network fills the shared experts first, and then those that its router chooses.
    fn expert(&self, matrix: LayerTensor, expert: usize) -> Option<Cut> {
        let Self { shape, mixture, .. } = *self;
        let (word, routed) = (word(matrix), shape.routed_experts());
        let (cut, factor_q32) = match (expert.checked_sub(routed), self.is_dense()) {
            (None, false) => (self.routed(matrix, expert), mixture.routed_factor_q32),
            (Some(piece), false) => (self.shared(matrix, piece)?, ONE),
            (shared, true) => {
                let piece = shared.unwrap_or(usize::from(shape.extras.shared_experts) + expert);
                let cut = self.piece(
                    matrix,
                    format!("mlp.{word}_proj.weight"),
                    mixture.dense_hidden,
                    piece,
                )?;
                (cut, if shared.is_some() { ONE } else { ONE * shape.chosen_experts() as u64 })
            }
        };
        Some(if matrix == LayerTensor::Down { Cut { factor_q32, ..cut } } else { cut })
    }

    fn routed(&self, matrix: LayerTensor, expert: usize) -> Cut {
        let (count, Shape { width, hidden, .. }) = (self.shape.routed_experts(), *self.shape);
        let (is_down, is_up, word) =
            (matrix == LayerTensor::Down, matrix == LayerTensor::Up, word(matrix));
        let size @ (rows, columns) = if is_down { (width, hidden) } else { (hidden, width) };
        let stacked = |name: &str, place: usize, places: usize| Cut {
            rows: place * rows..(place + 1) * rows,
            ..Cut::whole(name.into(), (places * rows, columns))
        };
        match self.mixture.names {
            None => stacked(&format!("ffn_{word}_exps.weight"), expert, count),
            Some(ExpertNames::Mixtral) => {
                let number = 1 + usize::from(is_down) + 2 * usize::from(is_up);
                Cut::whole(format!("block_sparse_moe.experts.{expert}.w{number}.weight"), size)
            }
            Some(ExpertNames::Qwen) => {
                Cut::whole(format!("mlp.experts.{expert}.{word}_proj.weight"), size)
            }
            Some(ExpertNames::Granite) if is_down => {
                stacked("block_sparse_moe.output_linear.weight", expert, count)
            }
            Some(ExpertNames::Granite) => stacked(
                "block_sparse_moe.input_linear.weight",
                2 * expert + usize::from(is_up),
                2 * count,
            ),
            Some(ExpertNames::GptOss) if is_down => {
                stacked("mlp.experts.down_proj_blocks", expert, count)
            }
            Some(ExpertNames::GptOss) => Cut {
                rows: 2 * expert * rows + usize::from(is_up)..2 * (expert + 1) * rows,
                row_step: 2,
                ..stacked("mlp.experts.gate_up_proj_blocks", 0, 2 * count)
            },
        }
    }

    /// Only gpt-oss has these. They lie as the rows of its matrices do.
    fn bias(&self, matrix: LayerTensor, expert: usize) -> Cut {
        let (count, cut) = (self.shape.routed_experts(), self.routed(matrix, expert));
        Cut { name: cut.name.replace("_blocks", "_bias"), size: (count, cut.size.0 / count), ..cut }
    }

    fn shared(&self, matrix: LayerTensor, piece: usize) -> Option<Cut> {
        let whole = self.mixture.shared_hidden;
        let cut = |name: &str| self.piece(matrix, format!("{name}.weight"), whole, piece);
        match self.mixture.names {
            Some(ExpertNames::Granite) if matrix == LayerTensor::Down => {
                cut("shared_mlp.output_linear")
            }
            Some(ExpertNames::Granite) => {
                let cut = cut("shared_mlp.input_linear")?;
                let first = if matrix == LayerTensor::Up { whole } else { 0 };
                let rows = first + cut.rows.start..first + cut.rows.end;
                Some(Cut { rows, size: (2 * whole, cut.size.1), ..cut })
            }
            _ => cut(&format!("mlp.shared_experts.{}_proj", word(matrix))),
        }
    }

    /// One expert's `piece` of a network whose hidden vector is `whole` long, unless that ends before it.
    fn piece(&self, matrix: LayerTensor, name: String, whole: usize, piece: usize) -> Option<Cut> {
        let Shape { width, hidden, .. } = *self.shape;
        let first = Some(piece * hidden).filter(|&first| first < whole)?;
        Some(match matrix {
            LayerTensor::Down => Cut { first_column: first, ..Cut::whole(name, (width, whole)) },
            _ => Cut { rows: first..whole.min(first + hidden), ..Cut::whole(name, (whole, width)) },
        })
    }
}

/// What tensors' names call one of a network's three matrices.
fn word(matrix: LayerTensor) -> &'static str {
    match matrix {
        LayerTensor::Gate => "gate",
        LayerTensor::Up => "up",
        _ => "down",
    }
}

fn in_a_layer(shape: &Shape) -> Vec<(LayerTensor, Names, Size)> {
    use LayerTensor::*;
    // In safetensors this is whichever norm comes first after attention.
    const AFTER_ATTENTION: &str = "post_attention_layernorm.weight";
    let Shape { width, hidden, head_size, architecture, .. } = *shape;
    let queries = shape.heads * head_size;
    let keys = shape.kv_heads * head_size;
    let gains = (1, width);
    let feed_norm =
        if architecture.post_norms { "pre_feedforward_layernorm.weight" } else { AFTER_ATTENTION };
    let mut tensors = vec![
        (AttentionNorm, names("attn_norm.weight", "input_layernorm.weight"), gains),
        (Query, names("attn_q.weight", "self_attn.q_proj.weight"), (queries, width)),
        (Key, names("attn_k.weight", "self_attn.k_proj.weight"), (keys, width)),
        (Value, names("attn_v.weight", "self_attn.v_proj.weight"), (keys, width)),
        (AttentionOutput, names("attn_output.weight", "self_attn.o_proj.weight"), (width, queries)),
        (FeedNorm, names("ffn_norm.weight", feed_norm), gains),
    ];
    if shape.experts.is_none() {
        tensors.extend([
            (Gate, names("ffn_gate.weight", "mlp.gate_proj.weight"), (hidden, width)),
            (Up, names("ffn_up.weight", "mlp.up_proj.weight"), (hidden, width)),
            (Down, names("ffn_down.weight", "mlp.down_proj.weight"), (width, hidden)),
        ]);
    }
    if architecture.biases {
        tensors.extend([
            (QueryBias, names("attn_q.bias", "self_attn.q_proj.bias"), (1, queries)),
            (KeyBias, names("attn_k.bias", "self_attn.k_proj.bias"), (1, keys)),
            (ValueBias, names("attn_v.bias", "self_attn.v_proj.bias"), (1, keys)),
        ]);
    }
    if shape.extras.sinks {
        tensors.push((Sinks, names("attn_sinks.weight", "self_attn.sinks"), (1, shape.heads)));
    }
    if architecture.head_norms {
        tensors.extend([
            (QueryNorm, names("attn_q_norm.weight", "self_attn.q_norm.weight"), (1, head_size)),
            (KeyNorm, names("attn_k_norm.weight", "self_attn.k_norm.weight"), (1, head_size)),
        ]);
    }
    if architecture.post_norms {
        tensors.extend([
            (AttentionPostNorm, names("post_attention_norm.weight", AFTER_ATTENTION), gains),
            (
                FeedPostNorm,
                names("post_ffw_norm.weight", "post_feedforward_layernorm.weight"),
                gains,
            ),
        ]);
    }
    tensors
}
