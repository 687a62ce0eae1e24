//! Sound files that the engine or the tokenizer would get wrong.

use std::sync::Arc;

use tollgate_model::{Engine, Format, Kernels, Model, Shape, ShapeError};
use tollgate_model_import::{Error, Refusal};

use crate::hostile::{assert_refused, with};
use crate::saved::assert_fails;
use crate::specimen::{
    F32, OnDisk, Q8_0, Specimen, Tensor, VOCABULARY, array, count, flag, float, text,
};

/// Refused by both halves, and before the import has met the bad number that it would stop at.
#[track_caller]
fn assert_refused_unread(specimen: Specimen, expected: &str) {
    let file =
        specimen.with_tensor("blk.0.attn_norm.weight", Tensor::filled(32, f32::NAN)).on_disk();
    let error = file.tokenizer().err().expect("the tokenizer opened").to_string();
    assert!(error.contains(expected), "{error:?} does not say {expected:?}");
    assert_refused(file, expected);
}

fn byte_pairs(pre: &str) -> Specimen {
    (Specimen::new(Q8_0).with("tokenizer.ggml.model", text("gpt2")))
        .with("tokenizer.ggml.merges", array([text("▁h i")]))
        .with("tokenizer.ggml.pre", text(pre))
}

#[test]
fn a_key_that_is_unknown_or_asks_for_something_else_is_refused_by_name() {
    for (key, value) in [
        ("llama.attention.causal", flag(false)),
        ("llama.attention.sliding_window", count(16)),
        ("llama.attention.value_length", count(8)),
        ("llama.expert_used_count", count(2)),
        ("llama.logit_scale", float(0.5)),
        ("llama.rope.scaling.attn_factor", float(1.2)),
        ("tokenizer.ggml.add_eos_token", flag(true)),
        ("tokenizer.ggml.add_padding_token", flag(true)),
        ("tokenizer.ggml.precompiled_charsmap", array([count(0)])),
        ("tokenizer.ggml.remove_extra_whitespaces", flag(true)),
        ("adapter.lora.alpha", float(16.0)),
    ] {
        assert_refused_unread(Specimen::new(Q8_0).with(key, value), key);
    }
    assert_refused(with("general.type", text("adapter")), "the type adapter");
}

#[test]
fn an_end_token_that_only_ollamas_list_names_makes_no_new_model() {
    let check = |token| {
        let file = with("tokenizer.ggml.eos_token_ids", array([count(2), count(token)]));
        file.tokenizer().unwrap();
        let (catalog, name) = file.named("");
        catalog.check_meaning(&name)
    };
    check(2).unwrap();
    assert_fails(check(4), "the end token 4");
}

#[test]
fn keys_that_ask_for_nothing_change_nothing() {
    let wordy = (Specimen::new(Q8_0).with("general.license", text("mit")))
        .with("llama.attention.causal", flag(true))
        .with("llama.rope.scaling.attn_factor", float(1.0))
        .with("quantize.imatrix.entries_count", count(7))
        .with("publisher.build", text("nightly"))
        .with(
            "publisher.scores",
            array([array([text("a"), text("b")]), array([array([count(1)])])]),
        )
        .with("tokenizer.ggml.add_padding_token", flag(false))
        .with("tokenizer.ggml.eos_token_ids", array([count(2)]))
        .with("tokenizer.ggml.add_eos_token", flag(false));
    let [wordy, plain] = [wordy, Specimen::new(Q8_0)].map(|file| file.on_disk().model().unwrap());
    assert_eq!(wordy.root(), plain.root());
}

#[test]
fn a_tokenizer_not_known_to_match_llama_cpp_is_refused_by_name() {
    for pre in ["smollm", "llama-bpe", "qwen2", "tekken", "pixtral", "gpt-2"] {
        byte_pairs(pre).on_disk().tokenizer().unwrap();
    }
    for pre in ["tekken-num3", "mpt", "falcon", "kimi-k2", "deepseek-llm", "default"] {
        assert_refused_unread(byte_pairs(pre), &format!("the pre-tokenizer {pre} "));
    }
    let plain = || Specimen::new(Q8_0);
    assert_refused_unread(
        plain().with("tokenizer.ggml.pre", text("smollm")),
        "pre-tokenizer smollm",
    );
    assert_refused_unread(plain().with("tokenizer.ggml.model", text("t5")), "the tokenizer t5");
    assert_refused_unread(plain().with("general.name", text("Phi-3 mini")), "Phi-3");
    let spaced = byte_pairs("smollm").with("tokenizer.ggml.add_space_prefix", flag(true));
    assert_refused_unread(spaced, "add_space_prefix");
}

#[test]
fn a_vocabulary_that_contradicts_itself_is_refused() {
    let stray = byte_pairs("smollm").with("tokenizer.ggml.merges", array([text("i h")]));
    assert_refused_unread(stray, "is not of its tokens");
    let short = Specimen::new(Q8_0).with("tokenizer.ggml.scores", array([float(0.0)]));
    assert_refused_unread(short, "differ in length");
}

#[test]
fn a_part_of_the_tokenizer_that_others_would_guess_at_is_refused_by_name() {
    for name in ["scores", "token_type", "bos_token_id", "eos_token_id"] {
        let mut lacking = Specimen::new(Q8_0);
        lacking.metadata.remove(&format!("tokenizer.ggml.{name}"));
        assert_refused_unread(lacking, &format!("{name} is missing"));
    }
    let counts = || array((0..VOCABULARY).map(|_| count(1)));
    for (name, value) in
        [("scores", counts()), ("token_type", counts()), ("add_bos_token", count(0))]
    {
        let mistyped = Specimen::new(Q8_0).with(&format!("tokenizer.ggml.{name}"), value);
        assert_refused_unread(mistyped, &format!("{name} has the wrong type"));
    }
}

#[test]
fn a_shape_whose_steps_cannot_be_proved_is_known_without_its_weights() {
    let llama_70b = Shape {
        layers: 80,
        width: 8192,
        hidden: 28_672,
        heads: 64,
        kv_heads: 8,
        ..Shape::LLAMA_2_7B
    };
    assert_eq!(llama_70b.check(), Ok(()));
    assert_eq!(Model::check_shape(&llama_70b), Ok(()));
    let huge = Shape { layers: 256, width: 16_384, hidden: 65_536, ..llama_70b };
    assert_eq!(Model::check_shape(&huge), Err(ShapeError::TooLarge));
    assert_eq!(Model::check_shape(&Shape::LLAMA_2_7B), Ok(()));

    // Only the header says so: the tensors are still those of the small model.
    let sizes =
        [("block_count", 256), ("embedding_length", 16_384), ("feed_forward_length", 65_536)];
    let heads = [("attention.head_count", 64), ("attention.head_count_kv", 8)];
    let set = |file: Specimen, (key, value)| file.with(&format!("llama.{key}"), count(value));
    assert_refused_unread(
        sizes.into_iter().chain(heads).fold(Specimen::new(Q8_0), set),
        "does not fit the machine",
    );
}

fn scaled(factors: &[(&str, f32)]) -> OnDisk {
    let mut specimen = Specimen::new(F32);
    for (name, factor) in factors {
        specimen.tensors.get_mut(&format!("{name}.weight")).unwrap().scale(*factor);
    }
    specimen.on_disk()
}

#[test]
fn a_model_that_would_saturate_is_rescaled_until_nothing_does() {
    let cases: [&[(&str, f32)]; 7] = [
        &[("blk.0.ffn_down", 600.0)],
        &[("output_norm", 5_000.0)],
        &[("blk.0.ffn_norm", 200.0), ("blk.0.ffn_down", 400.0)],
        &[("blk.0.ffn_norm", 20.0), ("blk.0.ffn_down", 200.0)],
        &[("blk.0.attn_q", 200.0)],
        &[("blk.0.attn_k", 400.0)],
        &[("blk.0.attn_v", 200.0)],
    ];
    for (factors, suffix) in cases.into_iter().flat_map(|it| [(it, "+q8"), (it, "")]) {
        let file = scaled(factors);
        // With logits in the thousands, the rounding of an input to 8 bits changes the likeliest token.
        if (factors, suffix) == (cases[1], "") {
            assert_refused(file, "use a finer precision, such as +q8,");
            continue;
        }
        let (catalog, name) = file.named(suffix);
        let model = catalog.model(&name).unwrap_or_else(|error| panic!("{factors:?}: {error}"));
        let engine = Engine::new(Arc::new(model), Kernels::best(), 1);
        let mut saturation = engine.weights_saturation();
        engine.score(&Vec::from_iter(100..160), &mut saturation, |_, _| {}).unwrap();
        assert_eq!(saturation.first_saturated(), None, "{factors:?}");
    }
}

#[test]
fn a_model_that_saturates_however_it_is_scaled_is_refused_and_told_where() {
    let cases: [(Format, &[(&str, f32)]); 2] = [
        (Format::RowScale, &[("output_norm", 2_000.0), ("token_embd", 400.0)]),
        (Format::RowScale, &[("blk.0.ffn_gate", 1e4)]),
    ];
    let in_blocks = [Format::Activation, Format::ResidualLength];
    for ((expected, factors), in_blocks) in cases.into_iter().zip(in_blocks) {
        let file = scaled(factors);
        // Blocks make a row's scale smaller, so there it is the row's result that does not fit.
        for (suffix, expected) in [("+rows", expected), ("+q8", in_blocks)] {
            let (catalog, name) = file.named(suffix);
            match catalog.model(&name).err() {
                Some(Error::Refused { cause: Refusal::Saturated { format, .. }, .. }) => {
                    assert_eq!(format, expected);
                }
                other => panic!("{expected}: {other:?}"),
            }
            // A second attempt finds nothing in the cache to slip by with.
            assert_fails(catalog.model(&name), &format!("{expected} saturate"));
        }
        assert_refused(file, &format!("{expected} saturate"));
    }
}

#[test]
fn the_keys_of_llama_cpps_current_converter_are_obeyed_or_refused() {
    const COMPOSES: &str = "tokenizer.ggml.normalizer.nfc";
    const PREPEND: &str = "tokenizer.ggml.metaspace.prepend_scheme";
    let digest = |specimen: Specimen| specimen.on_disk().tokenizer().unwrap().digest();
    for tidies in [false, true] {
        let stated = Specimen::new(Q8_0).with("tokenizer.ggml.clean_spaces", flag(tidies));
        assert_eq!(digest(stated), digest(Specimen::new(Q8_0)));
    }
    assert_eq!(digest(byte_pairs("qwen2").with(COMPOSES, flag(true))), digest(byte_pairs("qwen2")));
    assert_refused_unread(byte_pairs("smollm").with(COMPOSES, flag(true)), COMPOSES);
    assert_refused_unread(byte_pairs("smollm").with(PREPEND, text("first")), PREPEND);
    assert_refused_unread(Specimen::new(Q8_0).with(PREPEND, text("last")), PREPEND);

    for (scheme, expected) in
        [("never", "hi</s>hi"), ("first", " hi</s>hi"), ("always", " hi</s> hi")]
    {
        let tokenizer = with(PREPEND, text(scheme)).tokenizer().unwrap();
        let tokens = tokenizer.encode("hi</s>hi").unwrap();
        let spellings = tokens[1..].iter().map(|&token| tokenizer.spelling(token).unwrap());
        assert_eq!(Vec::from_iter(spellings).concat(), expected.as_bytes(), "{scheme}");
    }
}
