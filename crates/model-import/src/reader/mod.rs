//! A model's files read as a model: its blueprint, and its tensors by role.

mod families;
mod metadata;
mod settings;
mod tensors;

use std::collections::HashMap;

use tollgate_model::{Blueprint, ImportError, Pairing, Precision, Source, Tensor};

use self::families::unsupported;
use self::settings::Settings;
use self::tensors::{Cut, EMBEDDING, Layout, OUTPUT, Part};
use crate::folder::config::Config;
use crate::gguf::float::FRACTION_BITS;
use crate::gguf::{self, Element, Gguf};
use crate::progress;
use crate::refusal::{Refusal, missing, out_of_range};

const ROPE_FACTORS: &str = "rope_freqs.weight";

type Named<'a> = HashMap<String, gguf::Tensor<'a>>;

/// What a model's keys say of it.
pub(crate) struct Outline<'a> {
    pub blueprint: Blueprint,
    settings: Settings<'a>,
    layout: Layout,
}

/// A model that has every tensor that its dimensions call for, and no other.
pub(crate) struct Reader<'a> {
    pub outline: Outline<'a>,
    tensors: HashMap<Tensor, Located<'a>>,
}

/// Where a role's rows are.
struct Located<'a> {
    /// The rows of each part.
    height: usize,
    /// A part that is in no file is all zeros.
    parts: Vec<Option<Piece<'a>>>,
}

/// Some rows of a tensor, and what is done to their numbers.
struct Piece<'a> {
    rows: gguf::Tensor<'a>,
    first_column: usize,
    offset: i64,
    factor_q32: u64,
}

/// Which end of an import failed.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) enum ImportFailure {
    Reading(#[from] Refusal),
    Writing(#[from] ImportError),
}

impl<'a> Outline<'a> {
    pub fn of_config(
        config: &'a Config,
        tied_output: bool,
        precision: Precision,
    ) -> Result<Self, Refusal> {
        let settings = Settings::new(&config.metadata)?;
        let shape = settings.shape(config.vocabulary, tied_output, precision)?;
        let blueprint =
            Blueprint { pairing: Pairing::Halves, ..settings.blueprint(shape, Vec::new())? };
        Ok(Self { blueprint, settings, layout: Layout::Safetensors })
    }

    pub fn warn_of_a_cut_context(&self, model: &str) {
        let context = self.blueprint.shape.context;
        if let Some(stated) = self.settings.stated_context().ok().filter(|&it| it > context) {
            progress::warn_once(format!(
                "{model} has a context of {stated} tokens, which is cut to the {context} that the engine can hold"
            ));
        }
    }
}

impl<'a> Reader<'a> {
    /// Reads only the header, and RoPE's factors.
    pub fn of_gguf(gguf: &'a Gguf, precision: Precision) -> Result<Self, Refusal> {
        let settings = Settings::new(gguf.metadata())?;
        if !settings.family.is_read_from_gguf() {
            return Err(unsupported(format!("the architecture {}", settings.family.name)));
        }
        metadata::check(gguf.metadata(), settings.family.name, settings.family.own_keys)?;
        let mut named = gguf.tensors()?;
        let vocabulary =
            named.get(EMBEDDING.gguf).ok_or_else(|| missing(EMBEDDING.gguf))?.rows as usize;
        let tokens = gguf.metadata().array_len("tokenizer.ggml.tokens", Element::Text)?;
        let tokens = tokens.map(|len| len as usize);
        if tokens.into_iter().chain(settings.count("vocab_size")?).any(|size| size != vocabulary) {
            return Err(Refusal::Damaged("the tokenizer and the embedding differ in size".into()));
        }
        let shape = settings.shape(vocabulary, !named.contains_key(OUTPUT.gguf), precision)?;
        let factors =
            rope_factors(named.remove(ROPE_FACTORS), settings.rotated_dimensions(&shape)? / 2)?;
        let blueprint = settings.blueprint(shape, factors)?;
        Self::new(Outline { blueprint, settings, layout: Layout::Gguf }, named)
    }

    /// Reads no tensor.
    pub fn of_safetensors(
        config: &'a Config,
        named: Named<'a>,
        precision: Precision,
    ) -> Result<Self, Refusal> {
        // A fine-tuned model may have an output of its own, and still say that it is tied.
        let tied_output = config.may_tie_output && !named.contains_key(OUTPUT.safetensors);
        Self::new(Outline::of_config(config, tied_output, precision)?, named)
    }

    fn new(outline: Outline<'a>, mut named: Named<'a>) -> Result<Self, Refusal> {
        let family = outline.settings.family;
        let is_safetensors = outline.layout == Layout::Safetensors;
        let mut tensors = HashMap::new();
        let shape = &outline.blueprint.shape;
        let expected = tensors::expected(shape, outline.layout, outline.settings.mixture(shape)?);
        for Part { role, height, cut } in &expected {
            let locate = |cut: &Cut| {
                let Cut { name, size, rows, row_step, first_column, factor_q32 } = cut;
                let whole = sized(name, named.get(name), *size)?;
                let rows = match role {
                    Tensor::Bias(..) => whole
                        .as_column()
                        .ok_or_else(|| out_of_range(name))?
                        .slice(rows.clone(), *row_step),
                    _ => whole.slice(rows.clone(), *row_step),
                };
                let is_centred =
                    is_safetensors && family.has_centred_gains && name.ends_with("norm.weight");
                let both = u128::from(outline.settings.factor(*role)?) * u128::from(*factor_q32);
                Ok::<_, Refusal>(Piece {
                    rows,
                    first_column: *first_column,
                    offset: i64::from(is_centred) << FRACTION_BITS,
                    factor_q32: u64::try_from(both >> FRACTION_BITS)
                        .map_err(|_| out_of_range(name))?,
                })
            };
            let located =
                tensors.entry(*role).or_insert(Located { height: *height, parts: Vec::new() });
            located.parts.push(cut.as_ref().map(locate).transpose()?);
        }
        for cut in expected.iter().filter_map(|part| part.cut.as_ref()) {
            named.remove(&cut.name);
        }
        if family.has_draft_layers {
            let layer = |name: &str| name.strip_prefix("layers.")?.split('.').next()?.parse().ok();
            named.retain(|name, _| layer(name) < Some(shape.layers));
        }
        // To ignore a bias, say, would import another model under this one's name.
        match named.keys().min() {
            Some(name) => Err(unsupported(format!("{} with the tensor {name:.256}", family.name))),
            None => Ok(Self { outline, tensors }),
        }
    }
}

impl Source for Reader<'_> {
    type Error = ImportFailure;

    fn row(&self, tensor: Tensor, row: usize, values: &mut [i64]) -> Result<(), ImportFailure> {
        let Located { height, parts } = &self.tensors[&tensor];
        let (piece, row) = (parts[row / height].as_ref(), (row % height) as u32);
        let Some(Piece { rows, first_column, offset, factor_q32 }) =
            piece.filter(|it| row < it.rows.rows)
        else {
            values.fill(0);
            return Ok(());
        };
        if rows.columns as usize == values.len() {
            rows.read_row(row, values)?;
        } else {
            let mut whole = vec![0; rows.columns as usize];
            rows.read_row(row, &mut whole)?;
            whole.resize(whole.len().max(first_column + values.len()), 0);
            values.copy_from_slice(&whole[*first_column..][..values.len()]);
        }
        if (*offset, *factor_q32) != (0, 1 << FRACTION_BITS) {
            for value in values {
                let scaled =
                    (i128::from(*value + offset) * i128::from(*factor_q32)) >> FRACTION_BITS;
                *value = scaled.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
            }
        }
        Ok(())
    }
}

fn rope_factors(tensor: Option<gguf::Tensor>, pairs: usize) -> Result<Vec<u64>, Refusal> {
    if tensor.is_none() {
        return Ok(Vec::new());
    }
    let mut factors = vec![0; pairs];
    sized(ROPE_FACTORS, tensor.as_ref(), (1, pairs))?.read_row(0, &mut factors)?;
    factors
        .into_iter()
        .map(|factor| factor.try_into().map_err(|_| out_of_range("a RoPE factor")))
        .collect()
}

fn sized<'t, 'a>(
    name: &str,
    tensor: Option<&'t gguf::Tensor<'a>>,
    (rows, columns): (usize, usize),
) -> Result<&'t gguf::Tensor<'a>, Refusal> {
    let tensor = tensor.ok_or_else(|| missing(name))?;
    if (tensor.rows as usize, tensor.columns as usize) != (rows, columns) {
        let found = format!("{} by {}", tensor.rows, tensor.columns);
        return Err(Refusal::Damaged(format!("{name} is {found}, not {rows} by {columns}")));
    }
    Ok(tensor)
}
