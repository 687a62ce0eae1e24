//! Why a model could not be opened, each reason in one line that ends with what to do.

use std::io;
use std::path::{Path, PathBuf};

use tollgate_model::ShapeError;

use crate::{CACHE_VARIABLE, GgufError};

/// Why a model or its tokenizer could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The name is neither built in nor a file.
    #[error(
        "there is no model {0}; use tiny, smollm2, gemma3, 7b-shape or the path of a GGUF file"
    )]
    Unknown(PathBuf),
    /// The file cannot be imported.
    #[error("cannot use {path}: {cause}")]
    Gguf {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        cause: GgufError,
    },
    /// The model is beyond what the machine can prove steps of.
    #[error(transparent)]
    Shape(#[from] ShapeError),
    /// A built-in model could be neither fetched nor found.
    #[error("cannot get {name} ({cause}); {advice}")]
    Download {
        /// The model.
        name: &'static str,
        /// What went wrong.
        cause: io::Error,
        /// How to supply it by hand.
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
    pub(crate) fn in_file(path: &Path, cause: GgufError) -> Self {
        match cause {
            GgufError::Unreadable(error) if error.kind() == io::ErrorKind::NotFound => {
                Self::Unknown(path.to_owned())
            }
            cause => Self::Gguf { path: path.to_owned(), cause },
        }
    }
}
