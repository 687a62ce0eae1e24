//! The text that a model's scales are fitted to, and the trial that it must then pass before its import
//! is kept: on that text and on a chat, none of its numbers may reach the limit of its format. On another
//! text, its predictions must then be close to those of the same model in float.
//!
//! A share would be the wrong test. What saturates first is a handful of outliers, such as the
//! few huge values at the first position, and a model depends on exactly those.

use std::num::NonZero;
use std::sync::Arc;

use tollgate_model::{Blueprint, Engine, Kernels, Model};
use tollgate_vm::Token;

use crate::distance::Distance;
use crate::reader::{ImportFailure, Reader};
use crate::{Message, Refusal, Tokenizer};

/// Prose, digits, code and other scripts, since each excites other channels.
pub(crate) const TEXT: &str = "The ferry left at 7:45, and by noon the keeper had counted 1,293 \
    carts.\n\nWhat does this print?\n```python\nfor i in range(3):\n    print(f\"{i ** 2}\")\n```\n\
    Où est la gare ? Wie spät ist es? Где мост? 今天的天气很好。🙂";

/// No scale is fitted to this.
const HELD_OUT: &str = "When the river froze, the villagers carried their grain across on sledges. \
                        Nobody could remember a colder winter.\n\ndef mean(values):\n    \
                        return sum(values) / len(values)\n\nQ: How many days are in three weeks?\nA: \
                        There are 21 days, because each week has seven.";
/// The most positions that any prompt takes: one batch, and so one reading of the weights.
const MAX_POSITIONS: usize = 96;

pub(crate) struct Sample {
    /// The root depends on these tokens, so they depend on no chat template.
    pub text: Vec<Token>,
    /// Empty if the model has no template.
    chat: Vec<Token>,
    held_out: Vec<Token>,
}

impl Sample {
    pub fn new(tokenizer: &Tokenizer) -> Result<Self, Refusal> {
        let encode = |text| {
            (tokenizer.encode(text)).map_err(|error| {
                Refusal::Damaged(format!("the tokenizer fails on a sample: {error}"))
            })
        };
        let mut text = encode(TEXT)?;
        let mut held_out = encode(HELD_OUT)?;
        let question = Message::new("user", "Why is the sky blue?");
        let mut chat = tokenizer.encode_chat(&[question]).unwrap_or_default();
        let positions = MAX_POSITIONS.min(tokenizer.context() as usize);
        text.truncate(positions);
        chat.truncate(positions);
        held_out.truncate(positions);
        Ok(Self { text, chat, held_out })
    }

    /// Gives the same result on every machine, as the engine does.
    pub fn check_saturation(&self, engine: &Engine) -> Result<(), Refusal> {
        let mut saturation = engine.weights_saturation();
        for prompt in [&self.text, &self.chat].into_iter().filter(|prompt| !prompt.is_empty()) {
            (engine.score(prompt, &mut saturation, |_, _| {})).map_err(|error| {
                Refusal::Damaged(format!("the model fails on a sample: {error}"))
            })?;
        }
        let Some(format) = saturation.first_saturated() else { return Ok(()) };
        Err(Refusal::Saturated { format, tally: saturation.of(format) })
    }

    pub fn check_distance(
        &self,
        engine: &Engine,
        blueprint: &Blueprint,
        reader: &Reader,
    ) -> Result<Distance, ImportFailure> {
        let distance = Distance::measure(engine, blueprint, reader, &self.held_out)?;
        match distance.is_tolerable() {
            true => Ok(distance),
            false => Err(Refusal::Inexact(distance.to_string()).into()),
        }
    }
}

pub(crate) fn engine(model: Model) -> Engine {
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(8);
    Engine::new(Arc::new(model), Kernels::best(), threads)
}
