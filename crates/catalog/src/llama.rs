//! A GGUF file read as a Llama: its dimensions, its position encoding, and its tensors by role.

use std::collections::HashMap;

use tollgate_model::{
    ImportError, LayerTensor, MAX_CONTEXT, Rope, Shape, ShapeError, Source, Tensor,
};

use crate::gguf::float::{FRACTION_BITS, from_f32};
use crate::gguf::{self, Element, Gguf, GgufError};
use crate::metadata;

const ONE: u64 = 1 << FRACTION_BITS;
const EMBEDDING: &str = "token_embd.weight";
const OUTPUT: &str = "output.weight";
const CONTEXT: &str = "llama.context_length";
const ROPE_FACTORS: &str = "rope_freqs.weight";

/// A model that has every tensor that its dimensions call for, and no other.
pub(crate) struct Llama<'a> {
    pub shape: Shape,
    /// The context that the file states, if the shape's is shorter.
    pub uncut_context: Option<u32>,
    pub rope: Rope,
    tensors: HashMap<Tensor, gguf::Tensor<'a>>,
}

/// Which end of an import failed.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) enum ImportFailure {
    Reading(#[from] GgufError),
    Writing(#[from] ImportError),
}

type Named<'a> = HashMap<&'a str, gguf::Tensor<'a>>;

impl<'a> Llama<'a> {
    pub fn read(gguf: &'a Gguf) -> Result<Self, GgufError> {
        match gguf.text("general.architecture")?.unwrap_or("unnamed") {
            "llama" => {}
            other => return Err(unsupported(format!("the architecture {other:.64}"))),
        }
        if gguf.count("split.count")?.is_some_and(|parts| parts > 1) {
            let advice = "join the parts with llama-gguf-split --merge";
            return Err(GgufError::Unsupported { what: "a model in several files".into(), advice });
        }
        if gguf.count("llama.expert_count")?.is_some_and(|experts| experts > 0) {
            return Err(unsupported("a mixture of experts".into()));
        }
        if let Some(other) = gguf.text("general.type")?.filter(|&kind| kind != "model") {
            return Err(unsupported(format!("a file of the type {other:.64}")));
        }
        metadata::check(gguf)?;
        let mut named = gguf.tensors()?;
        let shape = shape(gguf, &named)?;
        let uncut_context = gguf.count(CONTEXT)?.filter(|&stated| stated as usize > shape.context);
        let rope = rope(gguf, &shape, named.remove(ROPE_FACTORS))?;
        let mut tensors = HashMap::new();
        for (role, name, size) in expected_tensors(&shape) {
            tensors.insert(role, sized(&name, named.remove(name.as_str()), size)?);
        }
        // To ignore a bias, say, would import another model under this one's name.
        match named.keys().min() {
            Some(name) => Err(unsupported(format!("the tensor {name}"))),
            None => Ok(Self { shape, uncut_context, rope, tensors }),
        }
    }
}

impl Source for Llama<'_> {
    type Error = ImportFailure;

    fn row(&self, tensor: Tensor, row: usize, values: &mut [i64]) -> Result<(), ImportFailure> {
        Ok(self.tensors[&tensor].read_row(row as u32, values)?)
    }
}

fn shape(gguf: &Gguf, named: &Named) -> Result<Shape, GgufError> {
    const EPSILON: &str = "llama.attention.layer_norm_rms_epsilon";
    let count_or = |key: &str, default: Option<usize>| {
        let count = gguf.count(key)?.map(|count| count as usize);
        count.or(default).ok_or_else(|| missing(key))
    };
    let width = count_or("llama.embedding_length", None)?;
    let heads = count_or("llama.attention.head_count", None)?;
    let vocabulary = named.get(EMBEDDING).ok_or_else(|| missing(EMBEDDING))?.rows;
    let tokens = gguf.array_len("tokenizer.ggml.tokens", Element::Text)?;
    if tokens.into_iter().chain(gguf.count("llama.vocab_size")?).any(|size| size != vocabulary) {
        return Err(GgufError::Damaged("the tokenizer and the embedding differ in size".into()));
    }
    let epsilon = fixed(gguf, EPSILON)?.ok_or_else(|| missing(EPSILON))?;
    let mut shape = Shape {
        layers: count_or("llama.block_count", None)?,
        width,
        hidden: count_or("llama.feed_forward_length", None)?,
        heads,
        kv_heads: count_or("llama.attention.head_count_kv", Some(heads))?,
        head_size: count_or("llama.attention.key_length", Some(width / heads.max(1)))?,
        vocabulary: vocabulary as usize,
        context: count_or(CONTEXT, None)?.min(MAX_CONTEXT),
        epsilon_q32: epsilon.try_into().map_err(|_| out_of_range(EPSILON))?,
        tied_output: !named.contains_key(OUTPUT),
    };
    if count_or("llama.attention.value_length", Some(shape.head_size))? != shape.head_size {
        return Err(unsupported("a llama.attention.value_length other than the keys'".into()));
    }
    // A shorter context is the same model, and may let its cache fit the address space.
    while shape.check() == Err(ShapeError::TooLarge) && shape.context > 1 {
        shape.context /= 2;
    }
    shape.check()?;
    Ok(shape)
}

fn rope(gguf: &Gguf, shape: &Shape, factors: Option<gguf::Tensor>) -> Result<Rope, GgufError> {
    const DIMENSIONS: &str = "llama.rope.dimension_count";
    let dimensions = gguf.count(DIMENSIONS)?.map_or(shape.head_size, |count| count as usize);
    if dimensions > shape.head_size || !dimensions.is_multiple_of(2) {
        return Err(out_of_range(DIMENSIONS));
    }
    let mut factors_q32 = vec![ONE.cast_signed(); dimensions / 2];
    if factors.is_some() {
        sized(ROPE_FACTORS, factors, (1, dimensions / 2))?.read_row(0, &mut factors_q32)?;
    }
    let stretch = u128::from(linear_stretch(gguf)?);
    let stretched = |factor: i64| {
        let product = (u128::try_from(factor).ok()? * stretch) >> FRACTION_BITS;
        u64::try_from(product).ok().filter(|&product| product > 0)
    };
    Ok(Rope {
        theta_q32: fixed(gguf, "llama.rope.freq_base")?.unwrap_or(10_000 * ONE),
        dimensions,
        factors_q32: (factors_q32.into_iter().map(stretched).collect::<Option<_>>())
            .ok_or_else(|| out_of_range("a RoPE factor"))?,
    })
}

/// What every wavelength is multiplied by, in a model that was stretched to a longer context.
fn linear_stretch(gguf: &Gguf) -> Result<u64, GgufError> {
    let factor = fixed(gguf, "llama.rope.scaling.factor")?;
    let factor = factor.or(fixed(gguf, "llama.rope.scale_linear")?).filter(|&factor| factor > 0);
    match gguf.text("llama.rope.scaling.type")?.unwrap_or("linear") {
        "none" => Ok(ONE),
        "linear" => Ok(factor.unwrap_or(ONE)),
        other => Err(unsupported(format!("RoPE scaling by {other:.64}"))),
    }
}

/// Each tensor's role, name, and rows and columns.
fn expected_tensors(shape: &Shape) -> Vec<(Tensor, String, (usize, usize))> {
    let Shape { width, hidden, vocabulary, .. } = *shape;
    let (queries, keys) = (shape.heads * shape.head_size, shape.kv_heads * shape.head_size);
    let mut tensors = vec![
        (Tensor::Embedding, EMBEDDING.into(), (vocabulary, width)),
        (Tensor::OutputNorm, "output_norm.weight".into(), (1, width)),
    ];
    if !shape.tied_output {
        tensors.push((Tensor::Output, OUTPUT.into(), (vocabulary, width)));
    }
    let in_a_layer = [
        (LayerTensor::AttentionNorm, "attn_norm", (1, width)),
        (LayerTensor::Query, "attn_q", (queries, width)),
        (LayerTensor::Key, "attn_k", (keys, width)),
        (LayerTensor::Value, "attn_v", (keys, width)),
        (LayerTensor::AttentionOutput, "attn_output", (width, queries)),
        (LayerTensor::FeedNorm, "ffn_norm", (1, width)),
        (LayerTensor::Gate, "ffn_gate", (hidden, width)),
        (LayerTensor::Up, "ffn_up", (hidden, width)),
        (LayerTensor::Down, "ffn_down", (width, hidden)),
    ];
    for layer in 0..shape.layers {
        tensors.extend(in_a_layer.map(|(role, name, size)| {
            (Tensor::Layer(layer, role), format!("blk.{layer}.{name}.weight"), size)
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

/// A setting that is stored as a float and cannot be negative, in Q32.
fn fixed(gguf: &Gguf, key: &str) -> Result<Option<u64>, GgufError> {
    let convert = |bits| from_f32(bits).and_then(|value| value.try_into().ok());
    gguf.float_bits(key)?.map(|bits| convert(bits).ok_or_else(|| out_of_range(key))).transpose()
}

fn missing(what: &str) -> GgufError {
    GgufError::Damaged(format!("{what} is missing"))
}

fn out_of_range(what: &str) -> GgufError {
    GgufError::Damaged(format!("{what} is out of range"))
}

fn unsupported(what: String) -> GgufError {
    let advice = "use a plain Llama-architecture model, such as Llama 2 or 3, Mistral or SmolLM";
    GgufError::Unsupported { what, advice }
}
