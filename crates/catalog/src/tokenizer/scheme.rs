//! The tokenizers that are known to give llama.cpp's tokens. Any other is refused.
//!
//! The library accepts any pre-tokenizer's name and guesses at the rest, and some of its patterns
//! drop text. To allow another, add it here and run the test in `vectors`.

use crate::gguf::{Element, Gguf, GgufError};

/// The pre-tokenizers of Llama 3, whose prompts have a start token unless the file says otherwise.
const LLAMA_3: [&str; 3] = ["llama-bpe", "llama-v3", "llama3"];
const OTHER_PRE_TOKENIZERS: [&str; 6] =
    ["command-r", "deepseek-coder", "qwen2", "refact", "smollm", "starcoder"];

/// How a vocabulary writes the bytes of its tokens.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Spelling {
    /// As text, with `▁` for a space and `<0x0A>` for a lone byte: Llama 2, Mistral.
    SentencePiece,
    /// Each byte as one printable character: Llama 3, SmolLM.
    Gpt2,
}

/// How a file's text is to be tokenized.
#[derive(Clone, Copy)]
pub(super) struct Scheme {
    pub spelling: Spelling,
    /// Whether every prompt begins with the start token.
    pub adds_start: bool,
    /// Whether each stretch of text begins with a space that nobody wrote.
    pub adds_space: bool,
}

impl Scheme {
    pub fn read(gguf: &Gguf) -> Result<Self, GgufError> {
        let pre = gguf.text("tokenizer.ggml.pre")?.unwrap_or("default");
        let is_llama_3 = LLAMA_3.contains(&pre);
        let spelling = match gguf.text("tokenizer.ggml.model")?.unwrap_or("none") {
            "llama" if pre == "default" => Spelling::SentencePiece,
            "gpt2" if is_llama_3 || OTHER_PRE_TOKENIZERS.contains(&pre) => Spelling::Gpt2,
            "llama" | "gpt2" => return Err(unsupported("the pre-tokenizer", pre)),
            other => return Err(unsupported("the tokenizer", other)),
        };
        // llama.cpp goes by this name to strip the space after each control token.
        let name = gguf.text("general.name")?.unwrap_or_default().to_lowercase();
        if name.contains("phi-3") || name.contains("phi3") {
            return Err(unsupported("the tokenizer of", "Phi-3"));
        }
        check_lists(gguf, spelling)?;

        let is_sentence_piece = spelling == Spelling::SentencePiece;
        let adds_space = gguf.flag("tokenizer.ggml.add_space_prefix")?.unwrap_or(is_sentence_piece);
        if adds_space && !is_sentence_piece {
            return Err(unsupported("tokenizer.ggml.add_space_prefix with the pre-tokenizer", pre));
        }
        let adds_start = gguf.flag("tokenizer.ggml.add_bos_token")?;
        let adds_start = adds_start.unwrap_or(is_sentence_piece || is_llama_3);
        Ok(Self { spelling, adds_start, adds_space })
    }
}

/// The library takes a list of the wrong type for an absent one, and carries on without it.
fn check_lists(gguf: &Gguf, spelling: Spelling) -> Result<(), GgufError> {
    let lists = [
        ("tokenizer.ggml.tokens", Element::Text, true),
        ("tokenizer.ggml.token_type", Element::I32, true),
        ("tokenizer.ggml.scores", Element::F32, spelling == Spelling::SentencePiece),
        ("tokenizer.ggml.merges", Element::Text, spelling == Spelling::Gpt2),
    ];
    for (key, element, is_needed) in lists {
        if gguf.array_len(key, element)?.is_none() && is_needed {
            return Err(GgufError::Damaged(format!("{key} is missing")));
        }
    }
    Ok(())
}

fn unsupported(kind: &str, name: &str) -> GgufError {
    GgufError::Unsupported {
        what: format!("{kind} {:.64}", name.escape_debug().to_string()),
        advice: "use a model with the tokenizer of Llama 2 or 3, Mistral 7B, SmolLM or Qwen 2",
    }
}
