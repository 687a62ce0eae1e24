//! The tensors that a shape calls for, and what each format calls them.

use std::ops::Range;

use tollgate_model::{LayerTensor, Shape, Tensor};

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
}

/// Some rows of a file's tensor. A role's rows are those of its parts in turn, which are equally long.
pub(super) struct Part {
    pub role: Tensor,
    pub name: String,
    pub size: Size,
    pub rows: Range<usize>,
}

impl Part {
    fn whole(role: Tensor, name: String, size: Size) -> Self {
        Self { role, name, size, rows: 0..size.0 }
    }
}

/// Rows, and columns.
type Size = (usize, usize);

pub(super) const EMBEDDING: Names = names("token_embd.weight", "embed_tokens.weight");
pub(super) const OUTPUT: Names = names("output.weight", "lm_head.weight");
const OUTPUT_NORM: Names = names("output_norm.weight", "norm.weight");
const LAYERS: Names = names("blk", "layers");

const fn names(gguf: &'static str, safetensors: &'static str) -> Names {
    Names { gguf, safetensors }
}

pub(super) fn expected(shape: &Shape, layout: Layout, experts: Option<ExpertNames>) -> Vec<Part> {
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
        let within =
            |part: Part| Part { name: format!("{}.{layer}.{}", name(LAYERS), part.name), ..part };
        let whole = |&(role, names, size): &(_, Names, _)| {
            Part::whole(Tensor::Layer(layer, role), name(names).into(), size)
        };
        tensors.extend(in_a_layer.iter().map(whole).map(within));
        if shape.experts.is_some() {
            let names = experts.filter(|_| layout == Layout::Safetensors);
            tensors.extend(of_experts(shape, layer, names).into_iter().map(within));
        }
    }
    tensors
}

/// Without `names`, those of GGUF.
fn of_experts(shape: &Shape, layer: usize, names: Option<ExpertNames>) -> Vec<Part> {
    use LayerTensor::*;
    let (count, Shape { width, hidden, .. }) = (shape.expert_count(), *shape);
    let whole = |role, name: &str, size| {
        Part::whole(Tensor::Layer(layer, role), format!("{name}.weight"), size)
    };
    let router = match names {
        None => "ffn_gate_inp",
        Some(ExpertNames::Mixtral) => "block_sparse_moe.gate",
        Some(ExpertNames::Qwen) => "mlp.gate",
        Some(ExpertNames::Granite) => "block_sparse_moe.router.layer",
    };
    let mut parts = vec![whole(Router, router, (count, width))];
    let kinds = [
        (Gate, "gate", "w1", (hidden, width)),
        (Up, "up", "w3", (hidden, width)),
        (Down, "down", "w2", (width, hidden)),
    ];
    for (role, word, letter, size @ (rows, columns)) in kinds {
        let stacked = |name: &str, place: usize, places: usize| Part {
            rows: place * rows..(place + 1) * rows,
            ..whole(role, name, (places * rows, columns))
        };
        parts.extend((0..count).map(|expert| match names {
            None => stacked(&format!("ffn_{word}_exps"), expert, count),
            Some(ExpertNames::Mixtral) => {
                whole(role, &format!("block_sparse_moe.experts.{expert}.{letter}"), size)
            }
            Some(ExpertNames::Qwen) => {
                whole(role, &format!("mlp.experts.{expert}.{word}_proj"), size)
            }
            Some(ExpertNames::Granite) if role == Down => {
                stacked("block_sparse_moe.output_linear", expert, count)
            }
            Some(ExpertNames::Granite) => stacked(
                "block_sparse_moe.input_linear",
                2 * expert + usize::from(role == Up),
                2 * count,
            ),
        }));
    }
    parts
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
