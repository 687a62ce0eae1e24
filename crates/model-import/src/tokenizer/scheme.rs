//! The tokenizers that are known to give their owners' tokens. Any other is refused.
//!
//! A GGUF file holds a vocabulary, but only names the rules that cut text into words. To allow
//! another name, add its rules here. A test in `references` then asks for its test vectors.

use super::words::{self, Pattern};
use crate::gguf::metadata::Metadata;
use crate::refusal::Refusal;

const COMPOSES: &str = "tokenizer.ggml.normalizer.nfc";
const PREPEND: &str = "tokenizer.ggml.metaspace.prepend_scheme";

/// What is done to text before its bytes are merged.
pub(super) struct PreTokenizer {
    /// Its values of `tokenizer.ggml.pre`. The first is in the tokenizer's digest, and so must stay first.
    pub names: &'static [&'static str],
    /// Each cuts the words that the one before it left.
    pub patterns: &'static [Pattern],
    /// Whether accents are first joined to their letters, as Unicode's form NFC has them.
    pub composes: bool,
    /// Whether a word in the vocabulary is one token, even if no merges lead to it.
    pub keeps_known_words: bool,
    /// Whether prompts have a start token, if the file does not say.
    pub adds_start: bool,
}

const PLAIN: PreTokenizer = PreTokenizer {
    names: &[],
    patterns: &[words::DIGIT, words::GPT_2],
    composes: false,
    keeps_known_words: false,
    adds_start: false,
};

pub(super) const PRE_TOKENIZERS: [PreTokenizer; 10] = [
    PreTokenizer {
        names: &["llama-bpe", "llama-v3", "llama3"],
        patterns: &[words::LLAMA_3],
        keeps_known_words: true,
        adds_start: true,
        ..PLAIN
    },
    PreTokenizer {
        names: &["tekken", "pixtral"],
        patterns: &[words::TEKKEN],
        keeps_known_words: true,
        adds_start: true,
        ..PLAIN
    },
    PreTokenizer {
        names: &["qwen2", "deepseek-r1-qwen"],
        patterns: &[words::QWEN_2],
        composes: true,
        ..PLAIN
    },
    PreTokenizer { names: &["smollm", "starcoder", "refact"], ..PLAIN },
    PreTokenizer { names: &["gpt-2"], patterns: &[words::GPT_2], ..PLAIN },
    PreTokenizer { names: &["command-r"], composes: true, ..PLAIN },
    PreTokenizer { names: &["deepseek-coder"], patterns: words::DEEPSEEK_CODER, ..PLAIN },
    PreTokenizer { names: &["deepseek-v3"], patterns: words::DEEPSEEK_3, ..PLAIN },
    PreTokenizer { names: &["qwen35"], patterns: &[words::QWEN_3_5], composes: true, ..PLAIN },
    PreTokenizer {
        names: &["gpt-4o", "llama4"],
        patterns: &[words::O200K],
        keeps_known_words: true,
        ..PLAIN
    },
];

/// How text is merged into tokens, and how the vocabulary writes their bytes.
#[derive(Clone, Copy)]
pub(super) enum Algorithm {
    /// Tokens are text, with `▁` for a space and `<0x0A>` for a lone byte: Llama 2, Gemma 3.
    SentencePiece { prefix: SpacePrefix },
    /// Tokens have one printable character for each byte, as GPT-2's do: Llama 3, Qwen, SmolLM.
    BytePairs(&'static PreTokenizer),
}

/// Which stretches of text between control tokens begin with a space that nobody wrote. The numbers are
/// in the tokenizer's digest.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum SpacePrefix {
    Never = 0,
    Always = 1,
    /// Each that does not begin with a space already.
    IfAbsent = 2,
    /// The same, but only at the very start of the text.
    IfAbsentAtStart = 3,
}

impl SpacePrefix {
    /// Reads the `prepend_scheme` of the pre-tokenizer that Hugging Face calls Metaspace.
    pub fn of_metaspace(scheme: &str) -> Option<Self> {
        match scheme {
            "never" => Some(Self::Never),
            "always" => Some(Self::IfAbsent),
            "first" => Some(Self::IfAbsentAtStart),
            _ => None,
        }
    }

    pub fn applies_to(self, stretch: &str, is_at_start: bool) -> bool {
        let is_absent = !stretch.starts_with([' ', '▁']);
        match self {
            Self::Never => false,
            Self::Always => true,
            Self::IfAbsent => is_absent,
            Self::IfAbsentAtStart => is_absent && is_at_start,
        }
    }
}

/// How a file's text is to be tokenized.
#[derive(Clone, Copy)]
pub(super) struct Scheme {
    pub algorithm: Algorithm,
    /// Whether every prompt begins with the start token.
    pub adds_start: bool,
}

impl PreTokenizer {
    pub fn named(name: &str) -> Option<&'static Self> {
        PRE_TOKENIZERS.iter().find(|known| known.names.contains(&name))
    }
}

impl Scheme {
    pub fn read(metadata: &Metadata) -> Result<Self, Refusal> {
        let pre = metadata.text("tokenizer.ggml.pre")?.unwrap_or("default");
        let adds_space = metadata.flag("tokenizer.ggml.add_space_prefix")?;
        let prefix =
            |name| SpacePrefix::of_metaspace(name).ok_or_else(|| unsupported(PREPEND, name));
        let prepending = metadata.text(PREPEND)?.map(prefix).transpose()?;
        let model = metadata.text("tokenizer.ggml.model")?.unwrap_or("none");
        let (algorithm, adds_start) = match (model, PreTokenizer::named(pre)) {
            ("llama", _) if pre == "default" => {
                let prefix = match (adds_space, prepending) {
                    // The flag restates `add_prefix_space`, which overrides `tokenizer.json`.
                    (Some(false), _) | (None, Some(SpacePrefix::Never)) => SpacePrefix::Never,
                    (Some(true), Some(SpacePrefix::Never)) => {
                        return Err(unsupported("tokenizer.ggml.add_space_prefix with", PREPEND));
                    }
                    (_, stated) => stated.unwrap_or(SpacePrefix::Always),
                };
                (Algorithm::SentencePiece { prefix }, true)
            }
            ("gpt2", Some(_)) if adds_space == Some(true) => {
                let kind = "tokenizer.ggml.add_space_prefix with the pre-tokenizer";
                return Err(unsupported(kind, pre));
            }
            ("gpt2", Some(_)) if prepending.is_some_and(|it| it != SpacePrefix::Never) => {
                return Err(unsupported(&format!("{PREPEND} with the pre-tokenizer"), pre));
            }
            ("gpt2", Some(known)) => (Algorithm::BytePairs(known), known.adds_start),
            ("llama" | "gpt2", _) => return Err(unsupported("the pre-tokenizer", pre)),
            (other, _) => return Err(unsupported("the tokenizer", other)),
        };
        let composes = matches!(algorithm, Algorithm::BytePairs(known) if known.composes);
        if let Some(stated) = metadata.flag(COMPOSES)?.filter(|&stated| stated != composes) {
            return Err(unsupported(&format!("{COMPOSES} = {stated} with the pre-tokenizer"), pre));
        }
        // llama.cpp goes by this name to strip the space after each control token.
        let name = metadata.text("general.name")?.unwrap_or_default().to_lowercase();
        if name.contains("phi-3") || name.contains("phi3") {
            return Err(unsupported("the tokenizer of", "Phi-3"));
        }
        let adds_start = metadata.flag("tokenizer.ggml.add_bos_token")?.unwrap_or(adds_start);
        Ok(Self { algorithm, adds_start })
    }
}

pub(super) fn unsupported(kind: &str, name: &str) -> Refusal {
    Refusal::Unsupported {
        what: format!("{kind} {:.64}", name.escape_debug().to_string()),
        advice: "use a model with the tokenizer of Llama 2 to 4, Qwen 2 to 3.5, Gemma 3, Mistral, \
                 gpt-oss, GLM 4, SmolLM, StarCoder, Command R, or DeepSeek Coder or V3",
    }
}
