//! How far an imported model's predictions are from those of its own numbers in float.
//!
//! Nothing here decides a root. It decides only whether the import is kept.

#![allow(clippy::float_arithmetic, clippy::disallowed_types, reason = "float is the yardstick")]

mod float;

use std::fmt;

use tollgate_model::fixed::ACTIVATION_BITS;
use tollgate_model::{Blueprint, Engine, ImportError, Precision, Saturation};
use tollgate_vm::Token;

use crate::Refusal;
use crate::reader::{ImportFailure, Reader};

/// The mean KL divergence of some positions, in nats.
pub(crate) struct Distance {
    divergence: f64,
    limit: f64,
    positions: usize,
}

impl Distance {
    pub fn measure(
        engine: &Engine,
        blueprint: &Blueprint,
        reader: &Reader,
        tokens: &[Token],
    ) -> Result<Self, ImportFailure> {
        // A tokenizer is outside input, and may make nothing of a text.
        let tokens =
            if tokens.is_empty() { &[0] } else { &tokens[..tokens.len().min(float::POSITIONS)] };
        let threads = rayon::ThreadPoolBuilder::new().build();
        let threads = threads.map_err(|error| ImportError::System(std::io::Error::other(error)))?;
        let exact = threads.install(|| float::logits(blueprint, reader, tokens))?;
        let mut total = 0.0;
        let scored = engine.score(tokens, &mut Saturation::default(), |position, logits| {
            let exact = log_softmax(exact.iter().map(|logits| logits[position].into()).collect());
            let ours = log_softmax(
                logits
                    .iter()
                    .map(|&logit| f64::from(logit) / f64::from(1 << ACTIVATION_BITS))
                    .collect(),
            );
            total += exact
                .iter()
                .zip(ours)
                .map(|(exact, ours)| exact.exp() * (exact - ours))
                .sum::<f64>();
        });
        scored
            .map_err(|error| Refusal::Damaged(format!("the model fails on a sample: {error}")))?;
        // Each is several times the most that a sound import has shown. See journal/decisions/blocks.md.
        let limit = match blueprint.shape.precision {
            Precision::Rows | Precision::Blocks | Precision::ByteInputs => 0.1,
            Precision::Nibbles => 1.0,
        };
        Ok(Self { divergence: total / tokens.len() as f64, limit, positions: tokens.len() })
    }

    /// It is not if the model overflows in float too, which leaves no number.
    pub fn is_tolerable(&self) -> bool {
        self.divergence <= self.limit
    }
}

impl fmt::Display for Distance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { divergence, limit, positions } = self;
        write!(
            formatter,
            "its KL divergence from float32 on {positions} tokens is {divergence:.4}, of {limit} allowed"
        )
    }
}

fn log_softmax(mut logits: Vec<f64>) -> Vec<f64> {
    let best = logits.iter().copied().fold(f64::MIN, f64::max);
    let log_sum = best + logits.iter().map(|logit| (logit - best).exp()).sum::<f64>().ln();
    logits.iter_mut().for_each(|logit| *logit -= log_sum);
    logits
}
