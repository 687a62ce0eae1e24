//! From a model's name to its weights, tokenizer and chat template.
//!
//! The two are opened apart, because a gateway needs only the tokenizer, and a server or a watcher
//! only the weights. Importing uses integers alone, so one file gives one root on every machine.
//!
//! A verdict cannot tell that everyone runs the wrong model, so a file is refused unless all of it
//! is known to be handled rightly: its keys and tensors (`reader`), its tokenizer
//! (`tokenizer::scheme`), and the size of its numbers (`sample`).

#![deny(clippy::float_arithmetic, clippy::disallowed_types)]

mod cache;
mod download;
mod error;
mod gguf;
mod import;
mod name;
mod progress;
mod reader;
mod sample;
mod tokenizer;

use std::path::{Path, PathBuf};

pub use tollgate_model::spec::spellings::MAX_SPELLING;
use tollgate_model::{Model, Shape};

use crate::download::{GEMMA3, SMOLLM2};
pub use crate::error::Error;
use crate::gguf::Gguf;
pub use crate::gguf::GgufError;
pub use crate::name::ModelName;
use crate::reader::Reader;
pub use crate::tokenizer::{
    CallFormat, Conversation, Date, Decoder, Json, Message, TextError, Tokenizer, ToolCall,
    isolate_templates,
};

const CACHE_VARIABLE: &str = "TOLLGATE_CACHE";

/// The models that this machine can open.
#[derive(Clone, Debug)]
pub struct Catalog {
    cache: Option<PathBuf>,
}

impl Catalog {
    /// Keeps models in `$TOLLGATE_CACHE`, or else in `tollgate` under the user's cache directory.
    pub fn from_env() -> Self {
        let variable = |name| std::env::var_os(name).filter(|v| !v.is_empty()).map(PathBuf::from);
        let user_cache = variable("XDG_CACHE_HOME").filter(|path| path.is_absolute());
        let user_cache = user_cache.or_else(|| Some(std::env::home_dir()?.join(".cache")));
        Self { cache: variable(CACHE_VARIABLE).or_else(|| Some(user_cache?.join("tollgate"))) }
    }

    /// Keeps models in `cache`, which is made when it is first needed.
    pub fn at(cache: impl Into<PathBuf>) -> Self {
        Self { cache: Some(cache.into()) }
    }

    /// The model's weights and program, imported first if need be. Any number of processes may
    /// ask at once: one imports while the rest wait, and all then map the same file.
    pub fn model(&self, name: &ModelName) -> Result<Model, Error> {
        let weights = match name {
            ModelName::Tiny => return Ok(Model::tiny()),
            ModelName::Micro => import::seeded(self.cache()?, name, Shape::MICRO)?,
            ModelName::SevenBShape => import::seeded(self.cache()?, name, Shape::LLAMA_2_7B)?,
            ModelName::Smollm2 => import::gguf(self.cache()?, &SMOLLM2.gguf(self.cache()?)?)?,
            ModelName::Gemma3 => import::gguf(self.cache()?, &GEMMA3.gguf(self.cache()?)?)?,
            ModelName::Gguf(path) => import::gguf(self.cache()?, path)?,
        };
        Ok(Model::new(weights)?)
    }

    /// The model's tokenizer and chat template. Reads no weights.
    pub fn tokenizer(&self, name: &ModelName) -> Result<Tokenizer, Error> {
        match name {
            ModelName::Tiny => Ok(Tokenizer::seeded(&Shape::TINY)),
            ModelName::Micro => Ok(Tokenizer::seeded(&Shape::MICRO)),
            ModelName::SevenBShape => Ok(Tokenizer::seeded(&Shape::LLAMA_2_7B)),
            ModelName::Smollm2 => {
                read_tokenizer(&SMOLLM2.gguf(self.cache()?)?).map(Tokenizer::trusted)
            }
            ModelName::Gemma3 => {
                read_tokenizer(&GEMMA3.gguf(self.cache()?)?).map(Tokenizer::with_transcripts)
            }
            ModelName::Gguf(path) => read_tokenizer(path),
        }
    }

    /// The folder that it keeps models in.
    pub fn cache(&self) -> Result<&Path, Error> {
        self.cache.as_deref().ok_or(Error::NoCache)
    }
}

fn read_tokenizer(path: &Path) -> Result<Tokenizer, Error> {
    let read = || {
        let gguf = Gguf::open(path)?;
        Tokenizer::from_gguf(&gguf, read_model(&gguf, path)?.blueprint.shape.context)
    };
    read().map_err(|cause| Error::in_file(path, cause))
}

fn read_model<'a>(gguf: &'a Gguf, path: &Path) -> Result<Reader<'a>, GgufError> {
    let reader = Reader::new(gguf)?;
    let (stated, context) = (reader.stated_context, reader.blueprint.shape.context);
    if stated > context {
        progress::warn_once(format!(
            "{} has a context of {stated} tokens, which is cut to the {context} that the engine can hold",
            path.display()
        ));
    }
    Ok(reader)
}
