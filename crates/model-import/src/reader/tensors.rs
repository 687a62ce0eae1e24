//! The tensors that a shape calls for, and what each format calls them.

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

/// Rows, and columns.
type Size = (usize, usize);

pub(super) const EMBEDDING: Names = names("token_embd.weight", "embed_tokens.weight");
pub(super) const OUTPUT: Names = names("output.weight", "lm_head.weight");
const OUTPUT_NORM: Names = names("output_norm.weight", "norm.weight");
const LAYERS: Names = names("blk", "layers");

const fn names(gguf: &'static str, safetensors: &'static str) -> Names {
    Names { gguf, safetensors }
}

/// Each tensor's role, name and size.
pub(super) fn expected(shape: &Shape, layout: Layout) -> Vec<(Tensor, String, Size)> {
    let name = |names: Names| match layout {
        Layout::Gguf => names.gguf,
        Layout::Safetensors => names.safetensors,
    };
    let mut tensors = vec![
        (Tensor::Embedding, name(EMBEDDING).into(), (shape.vocabulary, shape.width)),
        (Tensor::OutputNorm, name(OUTPUT_NORM).into(), (1, shape.width)),
    ];
    if !shape.tied_output {
        tensors.push((Tensor::Output, name(OUTPUT).into(), (shape.vocabulary, shape.width)));
    }
    let in_a_layer = in_a_layer(shape);
    for layer in 0..shape.layers {
        tensors.extend(in_a_layer.iter().map(|&(role, names, size)| {
            (Tensor::Layer(layer, role), format!("{}.{layer}.{}", name(LAYERS), name(names)), size)
        }));
    }
    tensors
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
        (Gate, names("ffn_gate.weight", "mlp.gate_proj.weight"), (hidden, width)),
        (Up, names("ffn_up.weight", "mlp.up_proj.weight"), (hidden, width)),
        (Down, names("ffn_down.weight", "mlp.down_proj.weight"), (width, hidden)),
    ];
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
