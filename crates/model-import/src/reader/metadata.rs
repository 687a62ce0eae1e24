//! Every metadata key that a file may have.
//!
//! An unknown key of the model's family or of its tokenizer may change what the model computes or how
//! text is split. To ignore it would sell another model's answers under this one's name, so it is refused.
//! Keys in other namespaces, such as a publisher's own, only describe the file.

use crate::gguf::float::{FRACTION_BITS, from_f32};
use crate::gguf::metadata::Metadata;
use crate::refusal::Refusal;

/// What is known of a key.
#[derive(Clone, Copy)]
pub(super) enum Known {
    /// `settings` or `tokenizer` reads it, and refuses the values that it cannot honour.
    Read,
    /// No value of it changes the tokens of a prompt, or the logits.
    Harmless,
    /// Handled rightly only with this value, with which it asks for nothing.
    OnlyFlag(bool),
    /// Likewise, for a count.
    OnlyZero,
    /// Likewise, for a float.
    OnlyOne,
}

/// The namespaces, besides the family's, in which a key can change a model. The few keys in `general`
/// that matter are read.
const GUARDED_PREFIXES: [&str; 2] = ["adapter.", "tokenizer."];

fn known(key: &str, family: &str, own_keys: &[(&str, Known)]) -> Option<Known> {
    if let Some(name) = key.strip_prefix(family).and_then(|rest| rest.strip_prefix('.')) {
        let own = own_keys.iter().find(|(own, _)| *own == name);
        return own.map(|&(_, known)| known).or_else(|| known_of_every_family(name));
    }
    if let Some(name) = key.strip_prefix("tokenizer.ggml.") {
        return known_of_tokenizer(name);
    }
    match key {
        "tokenizer.chat_template" | "tokenizer.chat_template.tool_use" => Some(Known::Read),
        "tokenizer.chat_templates" | "tokenizer.huggingface.json" => Some(Known::Harmless),
        _ if key.starts_with("tokenizer.chat_template.") => Some(Known::Harmless),
        _ if GUARDED_PREFIXES.iter().any(|prefix| key.starts_with(prefix)) => None,
        _ => Some(Known::Harmless),
    }
}

fn known_of_every_family(name: &str) -> Option<Known> {
    Some(match name {
        "attention.head_count"
        | "attention.head_count_kv"
        | "attention.key_length"
        | "attention.layer_norm_rms_epsilon"
        | "attention.value_length"
        | "block_count"
        | "context_length"
        | "embedding_length"
        | "expert_count"
        | "expert_used_count"
        | "feed_forward_length"
        | "rope.dimension_count"
        | "rope.freq_base"
        | "rope.scale_linear"
        | "rope.scaling.factor"
        | "rope.scaling.original_context_length"
        | "rope.scaling.type"
        | "rope.scaling.yarn_beta_fast"
        | "rope.scaling.yarn_beta_slow"
        | "vocab_size" => Known::Read,
        "rope.scaling.finetuned" => Known::Harmless,
        "attention.causal" => Known::OnlyFlag(true),

        "rope.scaling.attn_factor" => Known::OnlyOne,
        _ => return None,
    })
}

fn known_of_tokenizer(name: &str) -> Option<Known> {
    Some(match name {
        "add_bos_token"
        | "add_space_prefix"
        | "bos_token_id"
        | "eom_token_id"
        | "eos_token_id"
        | "eot_token_id"
        | "merges"
        | "model"
        | "pre"
        | "scores"
        | "token_type"
        | "tokens"
        | "unknown_token_id"
        | "metaspace.prepend_scheme"
        | "normalizer.nfc" => Known::Read,
        // It would tidy the spaces of a decoded text. An answer's text is its tokens' own.
        "clean_spaces" => Known::Harmless,
        // Tokens for padding, masking and filling in the middle, which only a prompt's author uses.
        // The format spells "seperator" so.
        "fim_mid_token_id" | "fim_pad_token_id" | "fim_pre_token_id" | "fim_rep_token_id"
        | "fim_sep_token_id" | "fim_suf_token_id" | "mask_token_id" | "middle_token_id"
        | "padding_token_id" | "prefix_token_id" | "seperator_token_id" | "suffix_token_id" => {
            Known::Harmless
        }
        // Ollama's list of the tokens that end a turn, which are found here by their texts. A model
        // is registered only if those are all.
        "eos_token_ids" => Known::Harmless,
        "add_eos_token"
        | "add_mask_token"
        | "add_padding_token"
        | "add_unknown_token"
        | "add_sep_token"
        | "dna_auto_tags"
        | "normalizer.lowercase"
        | "normalizer.strip_accents"
        | "remove_extra_whitespaces" => Known::OnlyFlag(false),
        _ => return None,
    })
}

/// Refuses the first key, in alphabetical order, that is not known to be handled rightly.
pub(super) fn check(
    metadata: &Metadata,
    family: &str,
    own_keys: &[(&str, Known)],
) -> Result<(), Refusal> {
    for key in metadata.keys() {
        let Some(known) = known(key, family, own_keys) else {
            return Err(Refusal::Unsupported {
                what: format!("the metadata key {}", key.escape_debug()),
                advice: "if it changes nothing in the model, remove it with gguf-new-metadata",
            });
        };
        let (is_handled, only) = match known {
            Known::Read | Known::Harmless => continue,
            Known::OnlyFlag(only) => (metadata.flag(key)? == Some(only), only.to_string()),
            Known::OnlyZero => (metadata.count(key)? == Some(0), "0".into()),
            Known::OnlyOne => (
                metadata.float_bits(key)?.and_then(from_f32) == Some(1 << FRACTION_BITS),
                "1".into(),
            ),
        };
        if !is_handled {
            let what = format!("any value of {key} but {only}");
            return Err(Refusal::Unsupported { what, advice: "use a model that does not set it" });
        }
    }
    Ok(())
}
