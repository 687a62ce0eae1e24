//! A GGUF file read as a model: its blueprint, and its tensors by role.

mod families;
mod metadata;
mod settings;

use std::collections::HashMap;

use tollgate_model::{Blueprint, ImportError, LayerTensor, Shape, Source, Tensor};

use self::families::{Family, unsupported};
use self::settings::{Settings, missing, out_of_range};
use crate::gguf::{self, Element, Gguf, GgufError};

const EMBEDDING: &str = "token_embd.weight";
const OUTPUT: &str = "output.weight";
const ROPE_FACTORS: &str = "rope_freqs.weight";

/// A model that has every tensor that its dimensions call for, and no other.
pub(crate) struct Reader<'a> {
    pub blueprint: Blueprint,
    /// The context that the file states. The shape's may be shorter.
    pub stated_context: usize,
    tensors: HashMap<Tensor, gguf::Tensor<'a>>,
}

/// Which end of an import failed.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) enum ImportFailure {
    Reading(#[from] GgufError),
    Writing(#[from] ImportError),
}

impl<'a> Reader<'a> {
    /// Reads only the header, and RoPE's factors.
    pub fn new(gguf: &'a Gguf) -> Result<Self, GgufError> {
        let family = Family::named(gguf.text("general.architecture")?.unwrap_or("unnamed"))?;
        let settings = Settings { gguf, family };
        if settings.count("expert_count")?.is_some_and(|experts| experts > 0) {
            return Err(unsupported("a mixture of experts".into()));
        }
        if let Some(other) = gguf.text("general.type")?.filter(|&kind| kind != "model") {
            return Err(unsupported(format!("a file of the type {other:.64}")));
        }
        metadata::check(gguf, family.name, family.own_keys)?;
        let mut named = gguf.tensors()?;
        let vocabulary = named.get(EMBEDDING).ok_or_else(|| missing(EMBEDDING))?.rows as usize;
        let tokens =
            gguf.array_len("tokenizer.ggml.tokens", Element::Text)?.map(|len| len as usize);
        if tokens.into_iter().chain(settings.count("vocab_size")?).any(|size| size != vocabulary) {
            return Err(GgufError::Damaged(
                "the tokenizer and the embedding differ in size".into(),
            ));
        }
        let shape = settings.shape(vocabulary, !named.contains_key(OUTPUT))?;
        let factors =
            rope_factors(named.remove(ROPE_FACTORS), settings.rotated_dimensions(&shape)? / 2)?;
        let blueprint = settings.blueprint(shape, factors)?;
        let mut tensors = HashMap::new();
        for (role, name, size) in expected_tensors(&shape) {
            tensors.insert(role, sized(&name, named.remove(name.as_str()), size)?);
        }
        // To ignore a bias, say, would import another model under this one's name.
        match named.keys().min() {
            Some(name) => Err(unsupported(format!("{} with the tensor {name}", family.name))),
            None => Ok(Self { blueprint, stated_context: settings.stated_context()?, tensors }),
        }
    }
}

impl Source for Reader<'_> {
    type Error = ImportFailure;

    fn row(&self, tensor: Tensor, row: usize, values: &mut [i64]) -> Result<(), ImportFailure> {
        Ok(self.tensors[&tensor].read_row(row as u32, values)?)
    }
}

fn rope_factors(tensor: Option<gguf::Tensor>, pairs: usize) -> Result<Vec<u64>, GgufError> {
    if tensor.is_none() {
        return Ok(Vec::new());
    }
    let mut factors = vec![0; pairs];
    sized(ROPE_FACTORS, tensor, (1, pairs))?.read_row(0, &mut factors)?;
    factors
        .into_iter()
        .map(|factor| factor.try_into().map_err(|_| out_of_range("a RoPE factor")))
        .collect()
}

/// Each tensor's role, name, and rows and columns.
fn expected_tensors(shape: &Shape) -> Vec<(Tensor, String, (usize, usize))> {
    let Shape { width, hidden, vocabulary, head_size, architecture, .. } = *shape;
    let (queries, keys) = (shape.heads * shape.head_size, shape.kv_heads * shape.head_size);
    let mut tensors = vec![
        (Tensor::Embedding, EMBEDDING.into(), (vocabulary, width)),
        (Tensor::OutputNorm, "output_norm.weight".into(), (1, width)),
    ];
    if !shape.tied_output {
        tensors.push((Tensor::Output, OUTPUT.into(), (vocabulary, width)));
    }
    let mut in_a_layer = vec![
        (LayerTensor::AttentionNorm, "attn_norm.weight", (1, width)),
        (LayerTensor::Query, "attn_q.weight", (queries, width)),
        (LayerTensor::Key, "attn_k.weight", (keys, width)),
        (LayerTensor::Value, "attn_v.weight", (keys, width)),
        (LayerTensor::AttentionOutput, "attn_output.weight", (width, queries)),
        (LayerTensor::FeedNorm, "ffn_norm.weight", (1, width)),
        (LayerTensor::Gate, "ffn_gate.weight", (hidden, width)),
        (LayerTensor::Up, "ffn_up.weight", (hidden, width)),
        (LayerTensor::Down, "ffn_down.weight", (width, hidden)),
    ];
    if architecture.biases {
        in_a_layer.push((LayerTensor::QueryBias, "attn_q.bias", (1, queries)));
        in_a_layer.push((LayerTensor::KeyBias, "attn_k.bias", (1, keys)));
        in_a_layer.push((LayerTensor::ValueBias, "attn_v.bias", (1, keys)));
    }
    if architecture.head_norms {
        in_a_layer.push((LayerTensor::QueryNorm, "attn_q_norm.weight", (1, head_size)));
        in_a_layer.push((LayerTensor::KeyNorm, "attn_k_norm.weight", (1, head_size)));
    }
    if architecture.post_norms {
        in_a_layer.push((LayerTensor::AttentionPostNorm, "post_attention_norm.weight", (1, width)));
        in_a_layer.push((LayerTensor::FeedPostNorm, "post_ffw_norm.weight", (1, width)));
    }
    for layer in 0..shape.layers {
        tensors.extend(in_a_layer.iter().map(|&(role, name, size)| {
            (Tensor::Layer(layer, role), format!("blk.{layer}.{name}"), size)
        }));
    }
    tensors
}

fn sized<'a>(
    name: &str,
    tensor: Option<gguf::Tensor<'a>>,
    (rows, columns): (usize, usize),
) -> Result<gguf::Tensor<'a>, GgufError> {
    let tensor = tensor.ok_or_else(|| missing(name))?;
    if (tensor.rows as usize, tensor.columns as usize) != (rows, columns) {
        let found = format!("{} by {}", tensor.rows, tensor.columns);
        return Err(GgufError::Damaged(format!("{name} is {found}, not {rows} by {columns}")));
    }
    Ok(tensor)
}
