//! From a model's name to its weights, tokenizer and chat template.
//!
//! The two are opened apart, because a gateway needs only the tokenizer, and a server or a watcher
//! only the weights. Importing uses integers alone, so one file gives one root on every machine.
//!
//! A verdict cannot tell that everyone runs the wrong model, so a file is refused unless all of it
//! is known to be handled rightly: its keys and tensors (`reader`), its tokenizer
//! (`tokenizer::scheme`), the size of its numbers and its distance from float (`sample`).

#![deny(clippy::float_arithmetic, clippy::disallowed_types)]

mod cache;
mod distance;
mod error;
mod fingerprint;
mod folder;
mod gguf;
mod hub;
mod import;
mod legacy;
mod name;
mod progress;
mod reader;
mod refusal;
mod sample;
mod tokenizer;

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use tollgate_model::{Model, Revision, Shape};

use crate::error::CACHE_VARIABLE;
pub use crate::error::Error;
use crate::folder::files::Local;
use crate::hub::client::Client;
use crate::hub::snapshot::Snapshot;
use crate::legacy::Legacy;
pub use crate::name::ModelName;
pub use crate::refusal::Refusal;
pub use crate::tokenizer::{
    CallFormat, ChatPrompt, Conversation, Date, Decoder, Dialect, Json, Message, RECIPIENT,
    TextError, Tokenizer, ToolCall, isolate_templates,
};

const SMOLLM2: &str =
    "HuggingFaceTB/SmolLM2-135M-Instruct@12fd25f77366fa6b3b4b768ec3050bf629380bac";
const GEMMA3: &str = "google/gemma-3-270m@9b0cfec892e2bc2afd938c98eabe4e4a7b1e0ca1";

/// The models that this machine can open.
#[derive(Clone)]
pub struct Catalog {
    cache: Option<PathBuf>,
    hub: Client,
    /// The copies of legacy files that variables name, by variable.
    supplied: HashMap<&'static str, PathBuf>,
}

/// Where a model's numbers come from.
enum Origin<'a> {
    Seeded(Shape),
    Gguf(PathBuf),
    Folder(&'a Path),
    Hub(Snapshot<'a>),
}

impl Catalog {
    /// Keeps models in `$TOLLGATE_CACHE`, or else in `tollgate` under the user's cache directory.
    pub fn from_env() -> Self {
        Self::from_variables(|name| std::env::var_os(name))
    }

    /// The same, with `variable` in place of the environment.
    pub fn from_variables(variable: impl Fn(&str) -> Option<OsString>) -> Self {
        let variable = |name: &str| variable(name).filter(|value| !value.is_empty());
        let path = |name| variable(name).map(PathBuf::from);
        let user_cache = path("XDG_CACHE_HOME").filter(|path| path.is_absolute());
        let user_cache = user_cache.or_else(|| Some(std::env::home_dir()?.join(".cache")));
        let legacy_variables = [legacy::SMOLLM2.variable, legacy::GEMMA3.variable].into_iter();
        Self {
            hub: Client::new(&variable, user_cache.as_deref()),
            cache: path(CACHE_VARIABLE).or_else(|| Some(user_cache?.join("tollgate"))),
            supplied: legacy_variables.filter_map(|name| Some((name, path(name)?))).collect(),
        }
    }

    /// Keeps models in `cache`, which is made when it is first needed.
    pub fn at(cache: impl Into<PathBuf>) -> Self {
        Self { cache: Some(cache.into()), ..Self::from_env() }
    }

    /// The model's weights and program, fetched and imported first if need be. Any number of processes
    /// may ask at once: one does the work while the rest wait, and all then map the same file.
    pub fn model(&self, name: &ModelName) -> Result<Model, Error> {
        let precision = self.resolve(name).precision();
        let weights = match self.origin(name)? {
            Origin::Seeded(_) if *name == ModelName::Tiny => return Ok(Model::tiny()),
            Origin::Seeded(shape) => {
                import::seeded(self.cache()?, name, Shape { precision, ..shape })?
            }
            Origin::Gguf(path) => {
                import::gguf(self.cache()?, &path, self.revision(name), precision)?
            }
            Origin::Folder(path) => import::folder(self.cache()?, path, precision)?,
            Origin::Hub(snapshot) => import::snapshot(self.cache()?, &snapshot, precision)?,
        };
        Ok(Model::new(weights)?)
    }

    /// The model's tokenizer and chat template. Neither fetches nor reads any weights.
    pub fn tokenizer(&self, name: &ModelName) -> Result<Tokenizer, Error> {
        let precision = self.resolve(name).precision();
        let tokenizer = match self.origin(name)? {
            Origin::Seeded(shape) => Tokenizer::seeded(&shape),
            Origin::Gguf(path) => import::gguf_tokenizer(&path, precision)?,
            Origin::Folder(path) => import::folder_tokenizer(&Local(path), precision)?,
            Origin::Hub(snapshot) => import::folder_tokenizer(&snapshot, precision)?,
        };
        Ok(match name.source() {
            ModelName::Smollm2 | ModelName::LegacySmollm2 => tokenizer.trusted(),
            ModelName::Gemma3 | ModelName::LegacyGemma3 => tokenizer.with_transcripts(),
            _ => tokenizer,
        })
    }

    /// Refuses a model whose files mean something else to their makers' programs than they do here. It must pass
    /// before it is registered. Opening it does not ask, since an earlier release may have registered it, and
    /// its answers must still be defended with that root and tokenizer.
    pub fn check_meaning(&self, name: &ModelName) -> Result<(), Error> {
        if !matches!(name.source(), ModelName::Hub(_) | ModelName::Gguf(_)) {
            return Ok(());
        }
        match self.origin(name)? {
            Origin::Seeded(_) => Ok(()),
            Origin::Gguf(path) => import::check_gguf_meaning(&path, name.precision()),
            Origin::Folder(path) => import::check_meaning(&Local(path), name.precision()),
            Origin::Hub(snapshot) => import::check_meaning(&snapshot, name.precision()),
        }
    }

    /// The name that means the same files on any machine, for good. A path has none.
    pub fn portable_name(&self, name: &ModelName) -> Result<Option<ModelName>, Error> {
        let files = match self.resolve(name.source()) {
            ModelName::Hub(repository) => {
                Snapshot::open(&self.hub, self.cache()?, &repository)?.pinned_name().into()
            }
            other => other,
        };
        let portable = match *name {
            ModelName::Requantised(_, precision) => ModelName::Requantised(files.into(), precision),
            _ => files.with_its_precision(),
        };
        Ok(Some(portable).filter(|it| !it.is_local()))
    }

    /// What `name` means on this machine: a legacy file, if a variable supplies one for it.
    pub fn resolve(&self, name: &ModelName) -> ModelName {
        let is_supplied = name.legacy().is_some_and(|it| self.supplied.contains_key(it.variable));
        if is_supplied { name.before_the_hub() } else { name.clone() }
    }

    /// The revision of the model's routines. Reads nothing.
    pub fn revision(&self, name: &ModelName) -> Revision {
        self.resolve(name).revision()
    }

    /// The folder that it keeps models in.
    pub fn cache(&self) -> Result<&Path, Error> {
        self.cache.as_deref().ok_or(Error::NoCache)
    }

    fn origin<'a>(&'a self, name: &'a ModelName) -> Result<Origin<'a>, Error> {
        let hub = |name| Snapshot::open(&self.hub, self.cache()?, name).map(Origin::Hub);
        let legacy = |file: Legacy| {
            let supplied = self.supplied.get(file.variable).map(PathBuf::as_path);
            file.gguf(self.cache()?, supplied).map(Origin::Gguf)
        };
        let is_supplied = self.resolve(name) != *name;
        match name {
            ModelName::Requantised(source, _) => self.origin(source),
            ModelName::Tiny => Ok(Origin::Seeded(Shape::TINY)),
            ModelName::Micro => Ok(Origin::Seeded(Shape::MICRO)),
            ModelName::SevenBShape => Ok(Origin::Seeded(Shape::LLAMA_2_7B)),
            ModelName::EightBShape => Ok(Origin::Seeded(Shape::LLAMA_3_8B)),
            ModelName::Smollm2 if !is_supplied => hub(SMOLLM2),
            ModelName::Gemma3 if !is_supplied => hub(GEMMA3),
            ModelName::Smollm2 | ModelName::LegacySmollm2 => legacy(legacy::SMOLLM2),
            ModelName::Gemma3 | ModelName::LegacyGemma3 => legacy(legacy::GEMMA3),
            ModelName::Hub(repository) => hub(repository),
            ModelName::Gguf(path) if path.is_dir() => Ok(Origin::Folder(path)),
            ModelName::Gguf(path) | ModelName::LegacyGguf(path) => Ok(Origin::Gguf(path.clone())),
        }
    }
}
