//! Why a model could not be opened, each reason in one line that ends with what to do.

use std::io;
use std::path::{Path, PathBuf};

use tollgate_model::ShapeError;

use crate::refusal::Refusal;

pub(crate) const CACHE_VARIABLE: &str = "TOLLGATE_CACHE";

/// Why a model or its tokenizer could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The name is neither built in nor a file.
    #[error(
        "there is no model {0}; use tiny, micro, smollm2, gemma3, 7b-shape or the path of a GGUF file or of a folder of safetensors, or hf:ORG/NAME, each perhaps followed by +a8, +q8, +q4 or +rows"
    )]
    Unknown(PathBuf),
    /// What follows `hf:` is no repository's name.
    #[error("hf:{0} names no repository; write hf:ORG/NAME or hf:ORG/NAME@REVISION")]
    BadRepository(String),
    /// The model cannot be imported.
    #[error("cannot use {model}: {cause}")]
    Refused {
        /// The model, or the one of its files that is at fault.
        model: String,
        /// What is wrong with it.
        cause: Refusal,
    },
    /// The model is beyond what the machine can prove steps of.
    #[error(transparent)]
    Shape(#[from] ShapeError),
    /// A model could be neither fetched nor found.
    #[error("cannot get {name} ({cause}); {advice}")]
    Download {
        /// The model.
        name: String,
        /// What went wrong.
        cause: String,
        /// What to do about it.
        advice: String,
    },
    /// The environment names no place for the cache.
    #[error("there is no home directory to keep models in; set {CACHE_VARIABLE} to a directory")]
    NoCache,
    /// The cache cannot be written or read.
    #[error("cannot keep a model in {directory}: {cause}; make room, or set {CACHE_VARIABLE}")]
    Cache {
        /// Where the model was to be kept.
        directory: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
}

impl Error {
    pub(crate) fn unreadable(path: &Path, cause: io::Error) -> Self {
        Self::Refused { model: path.display().to_string(), cause: cause.into() }
    }

    pub(crate) fn in_file(path: &Path, cause: Refusal) -> Self {
        match cause {
            Refusal::Unreadable(error) if error.kind() == io::ErrorKind::NotFound => {
                Self::Unknown(path.to_owned())
            }
            cause => Self::Refused { model: path.display().to_string(), cause },
        }
    }
}
