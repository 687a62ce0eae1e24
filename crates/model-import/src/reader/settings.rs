//! A file's keys, read as a [`Blueprint`].

use tollgate_model::fixed::SCORE_BITS;
use tollgate_model::{
    Architecture, Blueprint, Experts, Extras, LayerTensor, MAX_ATTENDED, Model, Precision,
    Revision, Rope, Shape, ShapeError, Tensor, Windows, Yarn,
};
use tollgate_vm::{Depths, Image, MAX_TOKENS};

use super::families::{Family, unsupported};
use super::tensors::Mixture;
use crate::gguf::float::{FRACTION_BITS, from_f32};
use crate::gguf::metadata::Metadata;
use crate::refusal::{Refusal, missing, out_of_range};

const ONE: u64 = 1 << FRACTION_BITS;
const SHARED_WIDTH: &str = "expert_shared_feed_forward_length";
const ORIGINAL_CONTEXT: &str = "rope.scaling.original_context_length";

/// The keys of a file that begin with its family's name.
#[derive(Clone, Copy)]
pub(super) struct Settings<'a> {
    pub metadata: &'a Metadata,
    pub family: &'static Family,
}

/// How a model was stretched to a longer context than it was first trained with.
enum Stretch {
    /// Every wavelength is multiplied by this.
    Linear(u64),
    Yarn(Yarn),
    Llama3(Llama3),
}

/// Llama 3.1's stretch, as `config.json` states it. A GGUF file has the factors worked out, in a tensor.
#[derive(Clone, Copy)]
struct Llama3 {
    stretch_q32: u64,
    original_context: u64,
    /// A pair that made fewer turns than this within that context is slowed by the whole stretch.
    slow_turns_q32: u64,
    /// A pair that made more keeps its frequency.
    fast_turns_q32: u64,
}

impl Llama3 {
    /// What the frequency of `pair` is divided by. Between the slow pairs and the fast ones, the
    /// frequency is a straight mix of the stretched one and the old one.
    fn factor_q32(self, rope: &Rope, pair: usize) -> u64 {
        let turns_q32 = u64::from(rope.frequency(pair)) * self.original_context;
        let span = self.fast_turns_q32 - self.slow_turns_q32;
        let past_slow = turns_q32.saturating_sub(self.slow_turns_q32).min(span);
        let kept = (u128::from(past_slow) << FRACTION_BITS) / u128::from(span);
        let stretch = u128::from(self.stretch_q32);
        let speed_up = u128::from(ONE) - kept + ((kept * stretch) >> FRACTION_BITS);
        ((stretch << FRACTION_BITS) / speed_up) as u64
    }
}

impl<'a> Settings<'a> {
    /// Refuses a model that is not of a known family.
    pub fn new(metadata: &'a Metadata) -> Result<Self, Refusal> {
        let family = Family::named(metadata.text("general.architecture")?.unwrap_or("unnamed"))?;
        let settings = Self { metadata, family };
        if settings.experts()?.is_some() && family.experts.is_none() {
            return Err(unsupported(format!("{} as a mixture of experts", family.name)));
        }
        match metadata.text("general.type")?.filter(|&kind| kind != "model") {
            Some(other) => Err(unsupported(format!("a file of the type {other:.64}"))),
            None => Ok(settings),
        }
    }

    pub fn shape(
        self,
        vocabulary: usize,
        tied_output: bool,
        precision: Precision,
    ) -> Result<Shape, Refusal> {
        const EPSILON: &str = "attention.layer_norm_rms_epsilon";
        let width = self.required("embedding_length")?;
        let heads = self.required("attention.head_count")?;
        let epsilon = self.fixed(EPSILON)?.ok_or_else(|| missing(&self.key(EPSILON)))?;
        let epsilon_q32 = epsilon.try_into().map_err(|_| out_of_range(&self.key(EPSILON)))?;
        let hidden = match self.count("expert_feed_forward_length")? {
            Some(hidden) => hidden,
            None => self.required("feed_forward_length")?,
        };
        // A shared network is cut into experts of the usual width.
        let shared = self.count(SHARED_WIDTH)?.unwrap_or(0).div_ceil(hidden.max(1));
        let shared_experts =
            u8::try_from(shared).map_err(|_| out_of_range(&self.key(SHARED_WIDTH)))?;
        let with_shared = |Experts { count, active }| Experts {
            count: count.saturating_add(shared_experts.into()),
            active: active.saturating_add(shared_experts.into()),
        };
        let layers = self.family.layers;
        let mut shape = Shape {
            layers: self.required("block_count")?,
            width,
            hidden,
            heads,
            kv_heads: self.count("attention.head_count_kv")?.unwrap_or(heads),
            head_size: self.count("attention.key_length")?.unwrap_or(width / heads.max(1)),
            vocabulary,
            context: self.longest_context()?.min(if precision.allows_long_attention() {
                MAX_TOKENS
            } else {
                MAX_ATTENDED
            }),
            epsilon_q32,
            inner_epsilon_q32: epsilon_q32,
            score_bits: SCORE_BITS,
            tied_output,
            architecture: Architecture {
                biases: self.flag("attention.biases")?.unwrap_or(layers.biases),
                head_norms: self.flag("attention.head_norms")?.unwrap_or(layers.head_norms),
                windows: self.windows()?,
                ..layers
            },
            revision: Revision::LATEST,
            precision,
            experts: self.experts()?.map(with_shared),
            extras: Extras { shared_experts, ..self.family.extras },
        };
        if self.count("attention.value_length")?.is_some_and(|size| size != shape.head_size) {
            let key = self.key("attention.value_length");
            return Err(unsupported(format!("a {key} other than the keys'")));
        }
        self.mixture(&shape)?;
        // A shorter context is the same model, and its cache needs shorter proofs.
        Model::check_shape(&Shape { context: shape.context.min(1), ..shape })?;
        while is_too_long(&shape) {
            shape.context /= 2;
        }
        Ok(shape)
    }

    fn experts(self) -> Result<Option<Experts>, Refusal> {
        const ACTIVE: &str = "expert_used_count";
        let count = self.count("expert_count")?.unwrap_or(0) as u32;
        let active = self.count(ACTIVE)?.unwrap_or(0) as u32;
        match (count, active) {
            (0, 0) => Ok(None),
            (_, 0) => Err(missing("the number that are active in a mixture of experts")),
            _ if active > count => Err(out_of_range(&self.key(ACTIVE))),
            _ => Ok(Some(Experts { count, active })),
        }
    }

    /// What a mixture's files have besides its routed experts.
    pub fn mixture(self, shape: &Shape) -> Result<Mixture, Refusal> {
        let dense_layers = self.count("leading_dense_block_count")?.unwrap_or(0);
        let dense_hidden = if dense_layers > 0 { self.required("feed_forward_length")? } else { 0 };
        if dense_hidden > shape.active_experts().saturating_mul(shape.hidden) {
            return Err(unsupported("a dense layer that is wider than the active experts".into()));
        }
        Ok(Mixture {
            names: self.family.experts,
            dense_layers,
            dense_hidden,
            shared_hidden: self.count(SHARED_WIDTH)?.unwrap_or(0),
            routed_factor_q32: self.fixed("expert_weights_scale")?.unwrap_or(ONE),
        })
    }

    /// What a tensor is multiplied by, in Q32. Granite scales what joins the residual stream, and its logits.
    pub fn factor(self, tensor: Tensor) -> Result<u64, Refusal> {
        const LOGIT_SCALE: &str = "logit_scale";
        match tensor {
            Tensor::Layer(_, LayerTensor::AttentionOutput | LayerTensor::Down) => {
                Ok(self.scale("residual_scale")?.unwrap_or(ONE))
            }
            Tensor::OutputNorm => {
                let divisor = u128::from(self.scale(LOGIT_SCALE)?.unwrap_or(ONE));
                u64::try_from(u128::from(ONE).pow(2) / divisor)
                    .map_err(|_| out_of_range(&self.key(LOGIT_SCALE)))
            }
            _ => Ok(ONE),
        }
    }

    /// A factor, for which a zero means that there is none.
    fn scale(self, name: &str) -> Result<Option<u64>, Refusal> {
        Ok(self.fixed(name)?.filter(|&scale| scale > 0))
    }

    /// `factors_q32` are those of the file's own tensor, if it has one: one for each rotated pair.
    pub fn blueprint(self, shape: Shape, factors_q32: Vec<u64>) -> Result<Blueprint, Refusal> {
        let dimensions = self.rotated_dimensions(&shape)?;
        let base = |name| Ok::<_, Refusal>(self.fixed(name)?.unwrap_or(10_000 * ONE));
        let plain =
            Rope { theta_q32: base("rope.freq_base")?, dimensions, factors_q32: Vec::new() };
        let stretch = self.stretch(&shape, dimensions)?;
        let factor = |pair: usize| {
            let stretch = match stretch {
                Stretch::Linear(stretch) => stretch,
                Stretch::Yarn(yarn) => yarn.factor_q32(&plain, pair),
                Stretch::Llama3(llama3) => llama3.factor_q32(&plain, pair),
            };
            times(factors_q32.get(pair).copied().unwrap_or(ONE), stretch, "a RoPE factor")
        };
        let factors_q32 = (0..dimensions / 2).map(factor).collect::<Result<_, _>>()?;
        let rope = Rope { factors_q32, ..plain.clone() };
        let score_scale = self.scale("attention.scale")?;
        let for_stretch = match stretch {
            Stretch::Linear(_) | Stretch::Llama3(_) => ONE,
            Stretch::Yarn(yarn) => self.score_factor(yarn)?,
        };
        let has_nominal_heads = self.family.layers_with_nominal_heads == Some(shape.layers);
        Ok(Blueprint {
            // They are the tokenizer's to give.
            spellings: Vec::new(),
            shape,
            local_rope: match self.family.has_one_rope {
                true => rope.clone(),
                false => Rope { theta_q32: base("rope.freq_base_swa")?, ..plain },
            },
            rope,
            pairing: self.family.pairing,
            embedding_factor_q32: match self.family.scales_embedding {
                true => ((shape.width as u128) << (2 * FRACTION_BITS)).isqrt() as u64,
                false => self.scale("embedding_scale")?.unwrap_or(ONE),
            },
            // Only `config.json` states it.
            score_divisor: match self.count("attention.score_divisor")? {
                Some(stated) => stated,
                None if score_scale.is_some() => 1,
                None if has_nominal_heads => shape.width / shape.heads,
                None => shape.head_size,
            },
            score_factor_q32: times(
                for_stretch,
                score_scale.unwrap_or(ONE),
                "the scale of attention",
            )?,
        })
    }

    pub fn rotated_dimensions(self, shape: &Shape) -> Result<usize, Refusal> {
        const DIMENSIONS: &str = "rope.dimension_count";
        // Only `config.json` states a share. Its float may lie just under the fraction that it stands for.
        let share = self.fixed("rope.dimension_share")?.unwrap_or(ONE).min(2 * ONE);
        let of_share = ((share + (1 << 8)) * shape.head_size as u64) >> FRACTION_BITS;
        let dimensions = self.count(DIMENSIONS)?.unwrap_or(of_share as usize);
        match dimensions <= shape.head_size && dimensions.is_multiple_of(2) {
            true => Ok(dimensions),
            false => Err(out_of_range(&self.key(DIMENSIONS))),
        }
    }

    pub fn stated_context(self) -> Result<usize, Refusal> {
        self.required("context_length")
    }

    /// Beyond its original context, a model with a temperature lengthens its queries, which the engine cannot.
    fn longest_context(self) -> Result<usize, Refusal> {
        // Only `config.json` states the windows of a family that has none here, as for the first Mistral.
        // Up to their length the model is the same without them.
        let window = self.count("attention.shortest_window")?.unwrap_or(usize::MAX);
        let context = self.stated_context()?.min(window);
        // A window that was shortened is the model's own only up to its new length.
        let is_shortened = self.count("attention.sliding_window")? > Some(MAX_ATTENDED);
        let context = if is_shortened { context.min(MAX_ATTENDED) } else { context };
        match self.fixed("attention.temperature_scale")? {
            Some(1..) => Ok(context.min(self.count(ORIGINAL_CONTEXT)?.unwrap_or(context))),
            _ => Ok(context),
        }
    }

    fn windows(self) -> Result<Option<Windows>, Refusal> {
        let positions = self.count("attention.sliding_window")?.filter(|&positions| positions > 0);
        let period = self.count("attention.sliding_window_pattern")?.or(self.family.window_period);
        let windows = |(positions, period): (usize, _)| Windows {
            positions: positions.min(MAX_ATTENDED),
            period,
        };
        Ok(positions.zip(period).map(windows))
    }

    fn stretch(self, shape: &Shape, dimensions: usize) -> Result<Stretch, Refusal> {
        let factor = self.fixed("rope.scaling.factor")?.or(self.fixed("rope.scale_linear")?);
        let stretch_q32 = factor.filter(|&factor| factor > 0).unwrap_or(ONE);
        // YaRN's magnitude goes into the scores of every layer and every dimension.
        let suits_yarn = dimensions == shape.head_size
            && (shape.architecture.windows.is_none() || self.family.has_one_rope)
            && stretch_q32 >= ONE;
        match self.metadata.text(&self.key("rope.scaling.type"))?.unwrap_or("linear") {
            "none" => Ok(Stretch::Linear(ONE)),
            "linear" => Ok(Stretch::Linear(stretch_q32)),
            "yarn" if suits_yarn => Ok(Stretch::Yarn(Yarn {
                stretch_q32,
                original_context: self.count(ORIGINAL_CONTEXT)?.unwrap_or(self.stated_context()?)
                    as u32,
                fast_turns_q32: self.fixed("rope.scaling.yarn_beta_fast")?.unwrap_or(32 * ONE),
                slow_turns_q32: self.fixed("rope.scaling.yarn_beta_slow")?.unwrap_or(ONE),
                truncates: self.flag("rope.scaling.yarn_truncates")?.unwrap_or(true),
            })),
            "llama3" if stretch_q32 >= ONE => self.llama3(stretch_q32).map(Stretch::Llama3),
            other => Err(Refusal::Unsupported {
                what: format!(
                    "this model's RoPE scaling by {:.64}",
                    other.escape_debug().to_string()
                ),
                advice: "use linear scaling, or YaRN that lengthens whole heads without sliding windows",
            }),
        }
    }

    fn llama3(self, stretch_q32: u64) -> Result<Llama3, Refusal> {
        const FAST: &str = "rope.scaling.high_freq_factor";
        let turns = |name| self.fixed(name)?.ok_or_else(|| missing(&self.key(name)));
        let slow_turns_q32 = turns("rope.scaling.low_freq_factor")?;
        let fast_turns_q32 = turns(FAST)?;
        if fast_turns_q32 <= slow_turns_q32 {
            return Err(out_of_range(&self.key(FAST)));
        }
        let original_context = self.required(ORIGINAL_CONTEXT)? as u64;
        Ok(Llama3 { stretch_q32, original_context, slow_turns_q32, fast_turns_q32 })
    }

    /// Queries and keys are both lengthened, so a score gets the square.
    fn score_factor(self, yarn: Yarn) -> Result<u64, Refusal> {
        let cancelled =
            yarn.magnitude_q32(self.fixed("rope.scaling.yarn_log_multiplier")?.unwrap_or(0));
        let magnitude =
            (u128::from(yarn.magnitude_q32(ONE)) << FRACTION_BITS) / u128::from(cancelled);
        times(magnitude as u64, magnitude as u64, "YaRN's magnitude")
    }

    fn key(self, name: &str) -> String {
        format!("{}.{name}", self.family.name)
    }

    pub fn count(self, name: &str) -> Result<Option<usize>, Refusal> {
        Ok(self.metadata.count(&self.key(name))?.map(|count| count as usize))
    }

    /// Only `config.json` states any of these, which are restated as 0 or 1.
    fn flag(self, name: &str) -> Result<Option<bool>, Refusal> {
        Ok(self.count(name)?.map(|flag| flag > 0))
    }

    fn required(self, name: &str) -> Result<usize, Refusal> {
        self.count(name)?.ok_or_else(|| missing(&self.key(name)))
    }

    /// A setting that is stored as a float and cannot be negative, in Q32.
    fn fixed(self, name: &str) -> Result<Option<u64>, Refusal> {
        let key = self.key(name);
        let convert = |bits| from_f32(bits).and_then(|value| value.try_into().ok());
        let bits = self.metadata.float_bits(&key)?;
        bits.map(|bits| convert(bits).ok_or_else(|| out_of_range(&key))).transpose()
    }
}

/// Whether the context must be halved. With `+rows`, that is also when three paths in the cache would not
/// fit a proof. Earlier releases cut it there, and the root binds it.
fn is_too_long(shape: &Shape) -> bool {
    match Model::outline(shape) {
        Ok((image, _)) => {
            let depths = Depths { weights: 0, scratch: image.depths.cache, ..image.depths };
            !shape.precision.allows_long_attention() && !Image { depths, ..image }.is_valid()
        }
        Err(error) => matches!(error, ShapeError::TooLarge | ShapeError::ProofTooLong { .. }),
    }
}

/// The product of two numbers in Q32, which must be more than zero.
fn times(a: u64, b: u64, what: &str) -> Result<u64, Refusal> {
    let product = u64::try_from((u128::from(a) * u128::from(b)) >> FRACTION_BITS).ok();
    product.filter(|&product| product > 0).ok_or_else(|| out_of_range(what))
}
