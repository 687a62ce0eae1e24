//! Why a model's files are not imported, in one line that ends with what to do.

use std::io::{self, ErrorKind};

use tollgate_model::{Format, ShapeError, Tally};

/// What is wrong with a model's files.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    /// The file cannot be read at all.
    #[error("{0}; check the path and its permissions")]
    Unreadable(io::Error),
    /// It is some other kind of file.
    #[error("not a GGUF file; convert it, or name the folder that holds the model's safetensors")]
    Foreign,
    /// A folder or a repository lacks this file.
    #[error(
        "it has no {0}; use a model with config.json, tokenizer.json and all its safetensors, or name a GGUF file"
    )]
    Incomplete(String),
    /// It ends before its own header says that it should.
    #[error("the file is cut short; download it again")]
    Truncated,
    /// It contradicts itself or the format.
    #[error("{0}; the file is damaged, so download or convert it again")]
    Damaged(String),
    /// Its dimensions are beyond the engine's limits.
    #[error(transparent)]
    Shape(#[from] ShapeError),
    /// It may be sound, but holds something that Tollgate cannot run.
    #[error("{what} is not supported; {advice}")]
    Unsupported {
        /// What the file holds.
        what: String,
        /// What to use in its place.
        advice: &'static str,
    },
    /// It is a kind of model that Tollgate cannot run.
    #[error("{what} is not supported; use a text model whose architecture is one of {supported}")]
    UnsupportedModel {
        /// What the file holds.
        what: String,
        /// The architectures that can be imported.
        supported: String,
    },
    /// It is a part of a model in several files, and the others are not as it says.
    #[error(
        "{0}; keep all the parts together under their own names, and give the path of the first"
    )]
    Split(String),
    /// The engine's predictions are this far from the model's own.
    #[error(
        "it would answer too unlike the original: {0}; use a finer precision, such as +q8, or another model"
    )]
    Inexact(String),
    /// No scales make its numbers fit the engine, whose answers would not be the model's.
    #[error(
        "on a sample text, {} of the model's {} {format} saturate, however it is scaled; \
         use another model",
        tally.saturated,
        tally.numbers
    )]
    Saturated {
        /// The first kind of number that does not fit.
        format: Format,
        /// How many there were.
        tally: Tally,
    },
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::UnexpectedEof => Self::Truncated,
            _ => Self::Unreadable(error),
        }
    }
}

impl Refusal {
    pub(crate) fn bad_json(error: &serde_json::Error) -> Self {
        Self::Damaged(format!("its JSON is invalid ({:.200})", error.to_string()))
    }
}

pub(crate) fn missing(what: &str) -> Refusal {
    Refusal::Damaged(format!("{what} is missing"))
}

pub(crate) fn out_of_range(what: &str) -> Refusal {
    Refusal::Damaged(format!("{what} is out of range"))
}
