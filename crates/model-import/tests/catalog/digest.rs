//! The digest by which a manifest names a tokenizer.

use std::collections::BTreeSet;

use tollgate_model_import::{Catalog, ModelName};

use crate::specimen::{F32, Q8_0, Specimen, VOCABULARY, array, count, flag, float, text};

fn digest(specimen: Specimen) -> String {
    specimen.on_disk().tokenizer().unwrap().digest().to_string()
}

#[test]
fn whatever_changes_a_prompt_or_an_answers_text_changes_the_digest() {
    let with = |key: &str, value| Specimen::new(F32).with(&format!("tokenizer.{key}"), value);
    let bytes = (0..=255).map(|byte| text(&format!("<0x{byte:02X}>")));
    let swapped = ["<unk>", "<s>", "</s>", "▁", "i", "h", "▁h", "▁hi"].map(text);
    let kinds = [2, 3, 3, 1, 1, 1, 1, 4].into_iter().chain([6; 256]);
    let pairs = |pre, merges: &[&str]| {
        with("ggml.model", text("gpt2"))
            .with("tokenizer.ggml.pre", text(pre))
            .with("tokenizer.ggml.merges", array(merges.iter().copied().map(text)))
    };
    let digests = [
        Specimen::new(F32),
        with("ggml.tokens", array(swapped.into_iter().chain(bytes))),
        with("ggml.token_type", array(kinds.map(|kind| (5, count(kind).1)))),
        with("ggml.scores", array((0..VOCABULARY).map(|token| float(token as f32)))),
        with("ggml.bos_token_id", count(0)),
        with("ggml.eos_token_id", count(0)),
        with("ggml.eot_token_id", count(0)),
        with("ggml.add_bos_token", flag(false)),
        with("ggml.add_space_prefix", flag(false)),
        with("chat_template", text("{{ messages[0].content }}")),
        with("chat_template.tool_use", text("{{ tools }}")),
        pairs("smollm", &["▁ h", "▁h i"]),
        pairs("smollm", &["▁h i", "▁ h"]),
        pairs("qwen2", &["▁ h", "▁h i"]),
    ]
    .map(digest);
    assert_eq!(BTreeSet::from_iter(&digests).len(), digests.len(), "{digests:#?}");
}

/// If these change, no gateway can offer a model that an earlier release has registered.
#[test]
fn a_digest_depends_on_neither_the_weights_nor_the_release() {
    let tiny = Catalog::from_env().tokenizer(&ModelName::Tiny).unwrap().digest().to_string();
    let digests = [tiny, digest(Specimen::new(F32)), digest(Specimen::new(Q8_0))];
    assert_eq!(
        digests.each_ref().map(|it| &it[..16]),
        ["8cf227ec7f1e3905", "bcafe773389e3190", "bcafe773389e3190"]
    );
}
