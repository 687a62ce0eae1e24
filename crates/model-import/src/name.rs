//! What a user writes for `MODEL`.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tollgate_merkle::Root;
use tollgate_model::{Precision, Revision, Shape};

use crate::gguf::split;
use crate::legacy::{self, Legacy};

/// What a name may end in, to ask for a precision. The first is a trained model's usual one.
const SUFFIXES: [(&str, Precision); 4] = [
    ("+a8", Precision::ByteInputs),
    ("+q8", Precision::Blocks),
    ("+q4", Precision::Nibbles),
    ("+rows", Precision::Rows),
];

/// A built-in model, or one to import. In settings and on the command line it is one string.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub enum ModelName {
    /// `tiny`: seeded weights, about a million of them.
    Tiny,
    /// `micro`: seeded weights in one narrow layer, for very long answers.
    Micro,
    /// `smollm2`: SmolLM2-135M-Instruct, fetched on first use.
    Smollm2,
    /// `smollm2@gguf`: the 4-bit file that earlier releases called `smollm2`.
    LegacySmollm2,
    /// `gemma3`: Gemma 3 270M, fetched on first use. It is gated, and was not tuned to chat.
    Gemma3,
    /// `gemma3@gguf`: the 4-bit file that earlier releases called `gemma3`.
    LegacyGemma3,
    /// `7b-shape`: seeded weights in the shapes of Llama-2-7B.
    SevenBShape,
    /// `8b-shape`: seeded weights in the shapes of Llama-3.1-8B, with inputs of 8 bits.
    EightBShape,
    /// `hf:ORG/NAME` or `hf:ORG/NAME@REVISION`, of which this holds what follows the colon.
    Hub(String),
    /// Anything else: the path of a folder of safetensors, of a GGUF file, or of the first of several.
    Gguf(PathBuf),
    /// `PATH@legacy`: a GGUF file as earlier releases imported it, with no counter in its steering.
    LegacyGguf(PathBuf),
    /// `NAME+a8`, `NAME+q8`, `NAME+q4` or `NAME+rows`: a model that is imported at that precision.
    Requantised(Box<ModelName>, Precision),
}

impl ModelName {
    /// What the judge and the OpenAI API call it. That has no revision, and a file goes by its stem,
    /// wherever it is kept.
    pub fn title(&self) -> String {
        let mut title = match self.source() {
            Self::Gguf(path) | Self::LegacyGguf(path) => title_of_path(path),
            other => other.to_string().split('@').take(1).collect(),
        };
        title.truncate(title.floor_char_boundary(64 - self.suffix().len()));
        title + self.suffix()
    }

    /// The name without its precision, which says where the numbers come from.
    pub fn source(&self) -> &Self {
        match self {
            Self::Requantised(source, _) => source.source(),
            other => other,
        }
    }

    /// Whether it names a file or a folder, and so may mean nothing on another machine.
    pub fn is_local(&self) -> bool {
        matches!(self.source(), Self::Gguf(_) | Self::LegacyGguf(_))
    }

    /// Whether it leaves open which files are meant: it is a bare name, or a repository with no revision.
    pub fn is_only_a_title(&self) -> bool {
        match self.source() {
            Self::Gguf(path) => is_no_path(path),
            Self::Hub(repository) => !repository.contains('@'),
            _ => false,
        }
    }

    /// The same model, by a name that holds in any directory.
    pub fn absolute(&self) -> std::io::Result<Self> {
        Ok(match self {
            Self::Gguf(path) => Self::Gguf(std::path::absolute(path)?),
            Self::LegacyGguf(path) => Self::LegacyGguf(std::path::absolute(path)?),
            Self::Requantised(source, precision) => {
                Self::Requantised(source.absolute()?.into(), *precision)
            }
            other => other.clone(),
        })
    }

    /// How its weights are kept.
    pub(crate) fn precision(&self) -> Precision {
        match self {
            Self::Requantised(_, precision) => *precision,
            Self::Smollm2 | Self::Gemma3 | Self::Hub(_) | Self::Gguf(_) => Precision::ByteInputs,
            Self::Tiny | Self::Micro | Self::SevenBShape => Precision::Rows,
            Self::EightBShape => Shape::LLAMA_3_8B.precision,
            Self::LegacySmollm2 | Self::LegacyGemma3 | Self::LegacyGguf(_) => Precision::Rows,
        }
    }

    fn suffix(&self) -> &'static str {
        let Self::Requantised(_, precision) = self else { return "" };
        SUFFIXES.iter().find(|(_, known)| known == precision).map_or("", |(suffix, _)| suffix)
    }

    /// What this name meant to the releases that fetched no model from the hub.
    pub fn before_the_hub(&self) -> Self {
        match self {
            Self::Smollm2 => Self::LegacySmollm2,
            Self::Gemma3 => Self::LegacyGemma3,
            Self::Gguf(path) if !path.is_dir() => Self::LegacyGguf(path.clone()),
            other => other.clone(),
        }
    }

    /// What this name meant to the releases that had no inputs of 8 bits.
    pub fn before_byte_inputs(&self) -> Self {
        self.or_with(Precision::Blocks)
    }

    /// The same model, by a name whose meaning no release changes.
    pub fn with_its_precision(&self) -> Self {
        self.or_with(self.precision())
    }

    /// The name with this `precision`, if it leaves that to the release.
    fn or_with(&self, precision: Precision) -> Self {
        match self {
            Self::Smollm2 | Self::Gemma3 | Self::Hub(_) | Self::Gguf(_) => {
                Self::Requantised(self.clone().into(), precision)
            }
            other => other.clone(),
        }
    }

    /// The revision that it is run by. What an earlier release could register keeps its root.
    pub(crate) fn revision(&self) -> Revision {
        match self {
            Self::Requantised(source, _) => source.revision(),
            Self::Tiny => Shape::TINY.revision,
            Self::Micro => Shape::MICRO.revision,
            Self::SevenBShape => Shape::LLAMA_2_7B.revision,
            Self::EightBShape => Shape::LLAMA_3_8B.revision,
            Self::LegacySmollm2 | Self::LegacyGemma3 | Self::LegacyGguf(_) => Revision::First,
            Self::Smollm2 | Self::Gemma3 | Self::Hub(_) | Self::Gguf(_) => Revision::LATEST,
        }
    }

    /// What this name means in a market that has registered models of these names, roots and revisions.
    /// A name keeps the meaning that the market was founded with.
    pub fn in_market<'a>(
        &self,
        registered: impl IntoIterator<Item = (&'a str, Root, Revision)>,
    ) -> Self {
        let registered = Vec::from_iter(registered);
        if let Self::Gguf(_) = self {
            let title = self.title();
            let is_old = registered.iter().any(|it| it.0 == title && it.2 == Revision::First);
            return if is_old { self.before_the_hub() } else { self.clone() };
        }
        let Some(legacy) = self.legacy() else { return self.clone() };
        let is_legacy = |(_, root, _): &(&str, Root, _)| root.to_string() == legacy.root;
        let keeps_legacy = match registered.iter().find(|(name, ..)| *name == legacy.name) {
            Some(namesake) => is_legacy(namesake),
            None => registered.iter().any(is_legacy),
        };
        if keeps_legacy { self.before_the_hub() } else { self.clone() }
    }

    /// The file that this name stands for, or once did.
    pub(crate) fn legacy(&self) -> Option<&'static Legacy> {
        match self {
            Self::Smollm2 | Self::LegacySmollm2 => Some(&legacy::SMOLLM2),
            Self::Gemma3 | Self::LegacyGemma3 => Some(&legacy::GEMMA3),
            _ => None,
        }
    }
}

/// Whether it can only be a market's name for a model. That may have a dot in it, as `qwen2.5` does.
fn is_no_path(path: &Path) -> bool {
    let is_gguf = path.extension().is_some_and(|it| it.eq_ignore_ascii_case("gguf"));
    path.is_relative() && !is_gguf && !path.exists()
}

fn title_of_path(path: &Path) -> String {
    if path.is_dir() {
        // A path such as `.` has no name of its own.
        let full = path.canonicalize().unwrap_or_default();
        return path.file_name().or(full.file_name()).unwrap_or_default().to_string_lossy().into();
    }
    if is_no_path(path) {
        return path.to_string_lossy().into();
    }
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    split::of_first_part(&stem).map_or(&*stem, |(name, ..)| name).to_owned()
}

impl From<String> for ModelName {
    fn from(name: String) -> Self {
        for (suffix, precision) in SUFFIXES {
            if let Some(source) = name.strip_suffix(suffix) {
                return Self::Requantised(Self::plain(source.to_owned()).into(), precision);
            }
        }
        Self::plain(name)
    }
}

impl ModelName {
    fn plain(name: String) -> Self {
        match name.as_str() {
            "tiny" => Self::Tiny,
            "micro" => Self::Micro,
            "smollm2" => Self::Smollm2,
            "gemma3" => Self::Gemma3,
            "7b-shape" => Self::SevenBShape,
            "8b-shape" => Self::EightBShape,
            "smollm2@gguf" => Self::LegacySmollm2,
            "gemma3@gguf" => Self::LegacyGemma3,
            other => match other.strip_prefix("hf:") {
                Some(repository) => Self::Hub(repository.to_owned()),
                None => match other.strip_suffix("@legacy") {
                    Some(path) => Self::LegacyGguf(path.into()),
                    None => Self::Gguf(name.into()),
                },
            },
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
            Self::EightBShape => formatter.write_str("8b-shape"),
            Self::LegacySmollm2 => formatter.write_str("smollm2@gguf"),
            Self::LegacyGemma3 => formatter.write_str("gemma3@gguf"),
            Self::Hub(repository) => write!(formatter, "hf:{repository}"),
            Self::LegacyGguf(path) => write!(formatter, "{}@legacy", path.display()),
            Self::Gguf(path) => path.display().fmt(formatter),
            Self::Requantised(source, _) => write!(formatter, "{source}{}", self.suffix()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_precision_stays_in_the_name_and_in_the_title() {
        let long = format!("{}+q4", "m".repeat(70));
        let cut = format!("{}+q4", "m".repeat(61));
        for (written, title, precision) in [
            ("smollm2", "smollm2", Precision::ByteInputs),
            ("8b-shape", "8b-shape", Precision::ByteInputs),
            ("8b-shape+q8", "8b-shape+q8", Precision::Blocks),
            ("smollm2+q8", "smollm2+q8", Precision::Blocks),
            ("smollm2+rows", "smollm2+rows", Precision::Rows),
            ("smollm2+a8", "smollm2+a8", Precision::ByteInputs),
            ("hf:a/b@main+q4", "hf:a/b+q4", Precision::Nibbles),
            ("models/own.gguf+q4", "own+q4", Precision::Nibbles),
            ("own.gguf@legacy", "own", Precision::Rows),
            ("qwen2.5+q4", "qwen2.5+q4", Precision::Nibbles),
            (&long, &cut, Precision::Nibbles),
        ] {
            let name = ModelName::from(written.to_owned());
            assert_eq!(
                (&*name.to_string(), &*name.title(), name.precision()),
                (written, title, precision)
            );
        }
    }

    #[test]
    fn a_file_is_imported_with_the_revision_that_its_market_registered() {
        let file = ModelName::from("models/own.gguf".to_owned());
        let meaning = |name, revision| file.in_market([(name, Root::from([1; 32]), revision)]);
        assert_eq!(meaning("own", Revision::First), "models/own.gguf@legacy".parse().unwrap());
        assert_eq!(meaning("own", Revision::First).title(), "own");
        assert_eq!(meaning("own", Revision::Second), file);
        assert_eq!(meaning("tiny", Revision::First), file);
    }

    #[test]
    fn a_name_keeps_its_meaning_in_a_market_that_registers_both_models() {
        let old: [u8; 32] = hex::decode(legacy::SMOLLM2.root).unwrap().try_into().unwrap();
        let [old, new] = [old, [1; 32]].map(Root::from);
        let meaning = |models: &[(&str, Root)]| {
            ModelName::Smollm2.in_market(models.iter().map(|it| (it.0, it.1, Revision::First)))
        };
        assert_eq!(meaning(&[]), ModelName::Smollm2);
        assert_eq!(meaning(&[("renamed", old)]), ModelName::LegacySmollm2);
        assert_eq!(meaning(&[("smollm2", old), ("other", new)]), ModelName::LegacySmollm2);
        assert_eq!(meaning(&[("smollm2", new), ("other", old)]), ModelName::Smollm2);
    }
}
