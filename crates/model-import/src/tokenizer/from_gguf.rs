//! The tokenizer in a GGUF file.

use tollgate_vm::Token;

use super::scheme::Scheme;
use super::trained::Description;
use super::vocabulary::{Vocabulary, damaged};
use crate::gguf::Gguf;
use crate::refusal::Refusal;

pub(super) fn describe(gguf: &Gguf) -> Result<Description, Refusal> {
    let scheme = Scheme::read(gguf.metadata())?;
    let vocabulary = Vocabulary::read(gguf, scheme.algorithm)?;
    let named = |name| named_token(gguf, name, &vocabulary);
    // Other programs each have their own guess at one that is missing.
    let missing = |name| damaged(format!("tokenizer.ggml.{name}_token_id is missing"));
    let text = |key| gguf.metadata().text(key).map(|text| text.map(str::to_owned));
    Ok(Description {
        scheme,
        start: Some(named("bos")?.ok_or_else(|| missing("bos"))?),
        end: named("eos")?.ok_or_else(|| missing("eos"))?,
        other_ends: named("eot")?.into_iter().chain(named("eom")?).collect(),
        template: text("tokenizer.chat_template")?,
        tool_template: text("tokenizer.chat_template.tool_use")?,
        vocabulary,
    })
}

fn named_token(gguf: &Gguf, name: &str, of: &Vocabulary) -> Result<Option<Token>, Refusal> {
    match gguf.metadata().count(&format!("tokenizer.ggml.{name}_token_id"))? {
        Some(token) if token as usize >= of.texts.len() => {
            Err(damaged(format!("its {name} token is outside the vocabulary")))
        }
        token => Ok(token),
    }
}
