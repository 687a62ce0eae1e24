//! A file's keys, read as a [`Blueprint`].

use tollgate_model::fixed::SCORE_BITS;
use tollgate_model::{
    Architecture, Blueprint, MAX_ATTENDED, Model, Rope, Shape, ShapeError, Windows, Yarn,
};

use super::families::{Family, unsupported};
use crate::gguf::float::{FRACTION_BITS, from_f32};
use crate::gguf::{Gguf, GgufError};

const ONE: u64 = 1 << FRACTION_BITS;
const ORIGINAL_CONTEXT: &str = "rope.scaling.original_context_length";

/// The keys of a file that begin with its family's name.
#[derive(Clone, Copy)]
pub(super) struct Settings<'a> {
    pub gguf: &'a Gguf,
    pub family: &'static Family,
}

/// How a model was stretched to a longer context than it was first trained with.
enum Stretch {
    /// Every wavelength is multiplied by this.
    Linear(u64),
    Yarn(Yarn),
}

impl Settings<'_> {
    pub fn shape(self, vocabulary: usize, tied_output: bool) -> Result<Shape, GgufError> {
        const EPSILON: &str = "attention.layer_norm_rms_epsilon";
        let width = self.required("embedding_length")?;
        let heads = self.required("attention.head_count")?;
        let epsilon = self.fixed(EPSILON)?.ok_or_else(|| missing(&self.key(EPSILON)))?;
        let epsilon_q32 = epsilon.try_into().map_err(|_| out_of_range(&self.key(EPSILON)))?;
        let mut shape = Shape {
            layers: self.required("block_count")?,
            width,
            hidden: self.required("feed_forward_length")?,
            heads,
            kv_heads: self.count("attention.head_count_kv")?.unwrap_or(heads),
            head_size: self.count("attention.key_length")?.unwrap_or(width / heads.max(1)),
            vocabulary,
            context: self.longest_context()?,
            epsilon_q32,
            inner_epsilon_q32: epsilon_q32,
            score_bits: SCORE_BITS,
            tied_output,
            architecture: Architecture { windows: self.windows()?, ..self.family.layers },
        };
        if self.count("attention.value_length")?.is_some_and(|size| size != shape.head_size) {
            let key = self.key("attention.value_length");
            return Err(unsupported(format!("a {key} other than the keys'")));
        }
        // A shorter context is the same model, and its cache needs shorter proofs.
        Model::check_shape(&Shape { context: shape.context.min(1), ..shape })?;
        while let Err(ShapeError::TooLarge | ShapeError::ProofTooLong { .. }) =
            Model::check_shape(&shape)
        {
            shape.context /= 2;
        }
        Ok(shape)
    }

    /// `factors_q32` are those of the file's own tensor, if it has one: one for each rotated pair.
    pub fn blueprint(self, shape: Shape, factors_q32: Vec<u64>) -> Result<Blueprint, GgufError> {
        let dimensions = self.rotated_dimensions(&shape)?;
        let base = |name| Ok::<_, GgufError>(self.fixed(name)?.unwrap_or(10_000 * ONE));
        let plain =
            Rope { theta_q32: base("rope.freq_base")?, dimensions, factors_q32: Vec::new() };
        let stretch = self.stretch(&shape, dimensions)?;
        let factor = |pair: usize| {
            let stretch = match stretch {
                Stretch::Linear(stretch) => stretch,
                Stretch::Yarn(yarn) => yarn.factor_q32(&plain, pair),
            };
            times(factors_q32.get(pair).copied().unwrap_or(ONE), stretch, "a RoPE factor")
        };
        let factors_q32 = (0..dimensions / 2).map(factor).collect::<Result<_, _>>()?;
        let has_nominal_heads = self.family.layers_with_nominal_heads == Some(shape.layers);
        Ok(Blueprint {
            // They are the tokenizer's to give.
            spellings: Vec::new(),
            shape,
            local_rope: Rope { theta_q32: base("rope.freq_base_swa")?, ..plain.clone() },
            rope: Rope { factors_q32, ..plain },
            pairing: self.family.pairing,
            embedding_factor_q32: match self.family.scales_embedding {
                true => ((shape.width as u128) << (2 * FRACTION_BITS)).isqrt() as u64,
                false => ONE,
            },
            score_divisor: if has_nominal_heads {
                shape.width / shape.heads
            } else {
                shape.head_size
            },
            score_factor_q32: match stretch {
                Stretch::Linear(_) => ONE,
                Stretch::Yarn(yarn) => self.score_factor(yarn)?,
            },
        })
    }

    pub fn rotated_dimensions(self, shape: &Shape) -> Result<usize, GgufError> {
        const DIMENSIONS: &str = "rope.dimension_count";
        let dimensions = self.count(DIMENSIONS)?.unwrap_or(shape.head_size);
        match dimensions <= shape.head_size && dimensions.is_multiple_of(2) {
            true => Ok(dimensions),
            false => Err(out_of_range(&self.key(DIMENSIONS))),
        }
    }

    pub fn stated_context(self) -> Result<usize, GgufError> {
        self.required("context_length")
    }

    /// Beyond its original context, a model with a temperature lengthens its queries, which the engine cannot.
    fn longest_context(self) -> Result<usize, GgufError> {
        let context = self.stated_context()?.min(MAX_ATTENDED);
        match self.fixed("attention.temperature_scale")? {
            Some(1..) => Ok(context.min(self.count(ORIGINAL_CONTEXT)?.unwrap_or(context))),
            _ => Ok(context),
        }
    }

    fn windows(self) -> Result<Option<Windows>, GgufError> {
        let positions = self.count("attention.sliding_window")?.filter(|&positions| positions > 0);
        let period = self.count("attention.sliding_window_pattern")?.or(self.family.window_period);
        let windows = |(positions, period): (usize, _)| Windows {
            positions: positions.min(MAX_ATTENDED),
            period,
        };
        Ok(positions.zip(period).map(windows))
    }

    fn stretch(self, shape: &Shape, dimensions: usize) -> Result<Stretch, GgufError> {
        let factor = self.fixed("rope.scaling.factor")?.or(self.fixed("rope.scale_linear")?);
        let stretch_q32 = factor.filter(|&factor| factor > 0).unwrap_or(ONE);
        // YaRN's magnitude goes into the scores of every layer and every dimension.
        let suits_yarn = dimensions == shape.head_size
            && shape.architecture.windows.is_none()
            && stretch_q32 >= ONE;
        match self.gguf.text(&self.key("rope.scaling.type"))?.unwrap_or("linear") {
            "none" => Ok(Stretch::Linear(ONE)),
            "linear" => Ok(Stretch::Linear(stretch_q32)),
            "yarn" if suits_yarn => Ok(Stretch::Yarn(Yarn {
                stretch_q32,
                original_context: self.count(ORIGINAL_CONTEXT)?.unwrap_or(self.stated_context()?)
                    as u32,
                fast_turns_q32: self.fixed("rope.scaling.yarn_beta_fast")?.unwrap_or(32 * ONE),
                slow_turns_q32: self.fixed("rope.scaling.yarn_beta_slow")?.unwrap_or(ONE),
            })),
            other => Err(GgufError::Unsupported {
                what: format!(
                    "this model's RoPE scaling by {:.64}",
                    other.escape_debug().to_string()
                ),
                advice: "use linear scaling, or YaRN that lengthens whole heads without sliding windows",
            }),
        }
    }

    /// Queries and keys are both lengthened, so a score gets the square.
    fn score_factor(self, yarn: Yarn) -> Result<u64, GgufError> {
        let cancelled =
            yarn.magnitude_q32(self.fixed("rope.scaling.yarn_log_multiplier")?.unwrap_or(0));
        let magnitude =
            (u128::from(yarn.magnitude_q32(ONE)) << FRACTION_BITS) / u128::from(cancelled);
        times(magnitude as u64, magnitude as u64, "YaRN's magnitude")
    }

    fn key(self, name: &str) -> String {
        format!("{}.{name}", self.family.name)
    }

    pub fn count(self, name: &str) -> Result<Option<usize>, GgufError> {
        Ok(self.gguf.count(&self.key(name))?.map(|count| count as usize))
    }

    fn required(self, name: &str) -> Result<usize, GgufError> {
        self.count(name)?.ok_or_else(|| missing(&self.key(name)))
    }

    /// A setting that is stored as a float and cannot be negative, in Q32.
    fn fixed(self, name: &str) -> Result<Option<u64>, GgufError> {
        let key = self.key(name);
        let convert = |bits| from_f32(bits).and_then(|value| value.try_into().ok());
        let bits = self.gguf.float_bits(&key)?;
        bits.map(|bits| convert(bits).ok_or_else(|| out_of_range(&key))).transpose()
    }
}

/// The product of two numbers in Q32, which must be more than zero.
fn times(a: u64, b: u64, what: &str) -> Result<u64, GgufError> {
    let product = u64::try_from((u128::from(a) * u128::from(b)) >> FRACTION_BITS).ok();
    product.filter(|&product| product > 0).ok_or_else(|| out_of_range(what))
}

pub(super) fn missing(what: &str) -> GgufError {
    GgufError::Damaged(format!("{what} is missing"))
}

pub(super) fn out_of_range(what: &str) -> GgufError {
    GgufError::Damaged(format!("{what} is out of range"))
}
