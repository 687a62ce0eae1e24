//! What a user writes for `MODEL`.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::gguf::split;

/// A built-in model, or a file to import. In settings and on the command line it is one string.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub enum ModelName {
    /// `tiny`: seeded weights, about a million of them.
    Tiny,
    /// `micro`: seeded weights in one narrow layer, for very long answers.
    Micro,
    /// `smollm2`: SmolLM2-135M-Instruct, fetched on first use.
    Smollm2,
    /// `gemma3`: Gemma 3 270M, fetched on first use. It was not tuned to chat.
    Gemma3,
    /// `7b-shape`: seeded weights in the shapes of Llama-2-7B.
    SevenBShape,
    /// Anything else: the path of a GGUF file, or of the first of several.
    Gguf(PathBuf),
}

impl ModelName {
    /// What the judge and the OpenAI API call it: a file goes by its stem, wherever it is kept.
    pub fn title(&self) -> String {
        let Self::Gguf(path) = self else { return self.to_string() };
        let stem = path.file_stem().unwrap_or_default().to_string_lossy();
        let stem = split::of_first_part(&stem).map_or(&*stem, |(name, _)| name);
        stem[..stem.floor_char_boundary(64)].to_owned()
    }
}

impl From<String> for ModelName {
    fn from(name: String) -> Self {
        match name.as_str() {
            "tiny" => Self::Tiny,
            "micro" => Self::Micro,
            "smollm2" => Self::Smollm2,
            "gemma3" => Self::Gemma3,
            "7b-shape" => Self::SevenBShape,
            _ => Self::Gguf(name.into()),
        }
    }
}

impl FromStr for ModelName {
    type Err = std::convert::Infallible;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Ok(name.to_owned().into())
    }
}

impl From<ModelName> for String {
    fn from(name: ModelName) -> Self {
        name.to_string()
    }
}

impl fmt::Display for ModelName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tiny => formatter.write_str("tiny"),
            Self::Micro => formatter.write_str("micro"),
            Self::Smollm2 => formatter.write_str("smollm2"),
            Self::Gemma3 => formatter.write_str("gemma3"),
            Self::SevenBShape => formatter.write_str("7b-shape"),
            Self::Gguf(path) => path.display().fmt(formatter),
        }
    }
}
