//! `tollgate perplexity`: how well the integer model predicts a text. This is a measure of quality
//! and decides no root, so it may use floats.

use std::fmt;
use std::path::PathBuf;

use anyhow::{anyhow, ensure};
use clap::value_parser;
use serde::Serialize;
use tollgate_model::fixed::ACTIVATION_BITS;
use tollgate_model::{Engine, Format, Saturation};
use tollgate_vm::Token;

use crate::engine::EngineArgs;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    engine: EngineArgs,

    /// The text, in UTF-8
    #[arg(long)]
    file: PathBuf,

    /// Tokens in a window; each but the first is predicted from those before it in the window
    #[arg(long, default_value_t = 512, value_parser = value_parser!(u32).range(2..))]
    window: u32,

    /// How many windows to take from the start of the text
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(1..))]
    windows: u32,
}

#[derive(Serialize)]
struct Report {
    perplexity: f64,
    predictions: usize,
    /// The share of numbers that were at the limit of their format.
    saturated: f64,
    formats: Vec<FormatReport>,
}

#[derive(Serialize)]
struct FormatReport {
    name: String,
    limit: u64,
    /// The largest magnitude, as a share of the limit.
    peak: f64,
    saturated: u64,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    let (path, window, windows) =
        (args.file.display(), args.window as usize, args.windows as usize);
    let text = std::fs::read_to_string(&args.file)
        .map_err(|error| anyhow!("cannot read {path}: {error}; give --file a UTF-8 text"))?;
    let tokenizer = args.engine.tokenizer()?;
    let context = tokenizer.context();
    ensure!(args.window <= context, "the model's context is {context} tokens; lower --window");
    let mut tokens = tokenizer.encode(&text)?;
    ensure!(
        tokens.len() / window >= windows,
        "{path} has {} tokens, too few for {windows} windows of {window}; \
         give a longer text or lower --windows",
        tokens.len()
    );

    let engine = args.engine.engine()?;
    let mut saturation = engine.weights_saturation();
    let mut nats = 0.0;
    for tokens in tokens.chunks_mut(window).take(windows) {
        // As in llama.cpp: a model trained with a start token is lost without one.
        tokens[0] = tokenizer.start_token().unwrap_or(tokens[0]);
        nats += surprise(&engine, tokens, &mut saturation)?;
    }
    let predictions = windows * (window - 1);
    let tallies = Format::ALL.map(|format| saturation.of(format));
    let numbers: u64 = tallies.iter().map(|tally| tally.numbers).sum();
    let saturated: u64 = tallies.iter().map(|tally| tally.saturated).sum();
    let formats = Format::ALL.into_iter().zip(tallies).map(|(format, tally)| FormatReport {
        name: format.to_string(),
        limit: format.limit(),
        peak: f64::from(tally.peak_permille) / 1000.0,
        saturated: tally.saturated,
    });
    output.print(&Report {
        perplexity: (nats / predictions as f64).exp(),
        predictions,
        saturated: saturated as f64 / numbers as f64,
        formats: formats.collect(),
    })
}

/// Minus the logarithm of the probability of all that follows the first token.
fn surprise(engine: &Engine, tokens: &[Token], saturation: &mut Saturation) -> anyhow::Result<f64> {
    let real = |logit: i32| f64::from(logit) / f64::from(1 << ACTIVATION_BITS);
    let mut nats = 0.0;
    engine.score(&tokens[..tokens.len() - 1], saturation, |position, logits| {
        let best = real(logits.iter().copied().fold(i32::MIN, i32::max));
        let sum: f64 = logits.iter().map(|&logit| (real(logit) - best).exp()).sum();
        nats += best + sum.ln() - real(logits[tokens[position + 1] as usize]);
    })?;
    Ok(nats)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "perplexity {:.3} over {} predictions", self.perplexity, self.predictions)?;
        for FormatReport { name, saturated, .. } in &self.formats {
            if *saturated > 0 {
                write!(f, "\n{saturated} {name} were clamped to their limit")?;
            }
        }
        Ok(())
    }
}
