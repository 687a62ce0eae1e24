use proptest::prelude::*;
use proptest::sample::{Index, select};
use tollgate_model_import::{Catalog, Message, ModelName};

use crate::specimen::{F32, OnDisk, Q8_0, Specimen, Tensor, VOCABULARY, array, count, float, text};

#[track_caller]
pub fn assert_refused(file: OnDisk, expected: &str) {
    let error = file.model().err().expect("the file was imported").to_string();
    assert!(error.contains(expected), "{error:?} does not say {expected:?}");
    assert!(error.contains("; ") && !error.contains('\n'), "{error:?} is not one line of advice");
    assert!(file.cached().is_empty(), "a failed import left {:?}", file.cached());
}

pub fn with(key: &str, value: crate::specimen::Value) -> OnDisk {
    Specimen::new(Q8_0).with(key, value).on_disk()
}

fn with_tensor(name: &str, tensor: Tensor) -> OnDisk {
    Specimen::new(Q8_0).with_tensor(name, tensor).on_disk()
}

#[test]
fn a_mistyped_name_is_told_the_right_ones() {
    let error = Catalog::at("unused").model(&ModelName::Gguf("smolm2".into())).err().unwrap();
    assert!(error.to_string().contains("use tiny, micro, smollm2, gemma3, 7b-shape or"), "{error}");
}

#[test]
fn a_foreign_file_is_refused() {
    assert_refused(OnDisk::new(b""), "not a GGUF file");
    assert_refused(OnDisk::new(b"<!doctype html><title>404</title>"), "not a GGUF file");
    assert_refused(OnDisk::new(b"GGUF\0\0\0\x03"), "little-endian");
}

#[test]
fn a_file_cut_short_anywhere_is_refused() {
    let whole = Specimen::new(Q8_0).bytes();
    for len in (4..whole.len()).step_by(37).chain([whole.len() - 1]) {
        assert_refused(OnDisk::new(&whole[..len]), "cut short");
    }
}

#[test]
fn control_tokens_of_megabytes_are_refused() {
    let long = ["a", "b", "c"].map(|letter| text(&letter.repeat(500_000)));
    let rest = (3..VOCABULARY).map(|token| text(&format!("<0x{:02X}>", token % 256)));
    assert_refused(with("tokenizer.ggml.tokens", array(long.into_iter().chain(rest))), "1 MiB");
}

#[test]
fn a_key_that_appears_twice_is_refused() {
    let mut bytes = Specimen::new(Q8_0).with("llama.block_counT", count(2)).bytes();
    let last_letter = bytes.windows(5).position(|window| window == b"counT").unwrap() + 4;
    bytes[last_letter] = b't';
    assert_refused(OnDisk::new(&bytes), "appears twice");
}

#[test]
fn what_the_engine_would_compute_wrongly_is_refused() {
    assert_refused(with("general.architecture", text("mamba")), "the architecture mamba");
    assert_refused(with("llama.expert_count", count(8)), "mixture of experts");
    assert_refused(with("llama.rope.scaling.type", text("longrope")), "RoPE scaling by longrope");
    assert_refused(with("split.count", count(2)), "several files");
    assert_refused(with_tensor("blk.0.attn_q.bias", Tensor::filled(32, 0.5)), "attn_q.bias");
    assert_refused(with_tensor("output_norm.weight", Tensor::new(1, 32, 19)), "GGML type 19");
}

#[test]
fn dimensions_that_the_tensors_do_not_have_are_refused() {
    assert_refused(with("llama.block_count", count(2)), "blk.1.attn_norm.weight is missing");
    assert_refused(with("llama.block_count", count(u32::MAX)), "layer count");
    assert_refused(with("llama.attention.head_count", count(0)), "head count");
    assert_refused(with("llama.feed_forward_length", count(96)), "64 by 32, not 96 by 32");
    assert_refused(with("llama.rope.freq_base", float(f32::NAN)), "out of range");
    assert_refused(with("tokenizer.ggml.tokens", array([text("a")])), "differ in size");
}

#[test]
fn lengths_that_would_exhaust_memory_stack_or_disk_are_refused() {
    assert_refused(with("general.name", (8, u64::MAX.to_le_bytes().into())), "claims a length");
    let nested = (0..10_000).fold(count(0), |inner, _| array([inner]));
    assert_refused(with("general.tags", nested), "nested more than 16 deep");
    let hollow = Tensor { data: Vec::new(), ..Tensor::new(32, 32, F32) };
    assert_refused(with_tensor("blk.0.attn_q.weight", hollow), "overlaps");
}

#[test]
fn a_bad_number_in_the_last_tensor_leaves_no_half_written_model() {
    for value in [f32::NAN, f32::INFINITY, 1e9] {
        let file = with_tensor("output_norm.weight", Tensor::filled(32, value));
        assert_refused(file, "output_norm.weight holds");
    }
}

#[test]
fn a_template_that_is_broken_or_endless_fails_chat_but_not_raw_text() {
    let spin = "{% for a in range(9999) %}{% for b in range(9999) %}{% endfor %}{% endfor %}";
    let flood = "{% for a in range(9999) %}{{ 'x' * 999999 }}{% endfor %}";
    for template in ["{% for", spin, flood, "{{ raise_exception('no') }}"] {
        let tokenizer = with("tokenizer.chat_template", text(template)).tokenizer().unwrap();
        assert!(tokenizer.encode_chat(&[Message::new("user", "hi")]).is_err(), "{template}");
        tokenizer.encode("hi").unwrap();
    }
}

/// Bytes that a parser is likeliest to trip on: small types and lengths, and extremes.
fn mutation() -> impl Strategy<Value = Vec<u8>> {
    let extremes = vec![0, u64::MAX, u64::MAX >> 1, u64::from(u32::MAX), 1 << 31, 1 << 20];
    prop_oneof![
        any::<u8>().prop_map(|byte| vec![byte]),
        (0..32_u8).prop_map(|byte| vec![byte]),
        (select(extremes), select(vec![4, 8])).prop_map(|(n, len)| n.to_le_bytes()[..len].into()),
    ]
}

/// Where the numbers are: in the 28 bytes after each key and each tensor's name.
fn fields(specimen: &Specimen, file: &[u8]) -> Vec<usize> {
    let end_of = |name: &String| {
        let name = text(name).1;
        file.windows(name.len()).position(|window| window == name).unwrap() + name.len()
    };
    let ends = specimen.metadata.keys().chain(specimen.tensors.keys()).map(end_of);
    ends.chain([0]).flat_map(|end| end..end + 28).collect()
}

proptest! {
    #[test]
    fn a_mutated_file_opens_or_is_refused_and_never_panics(
        edits in prop::collection::vec((any::<Index>(), any::<bool>(), mutation()), 1..3),
        is_gemma: bool,
    ) {
        let specimen = if is_gemma { crate::families::gemma3() } else { Specimen::new(Q8_0) };
        let mut bytes = specimen.bytes();
        let fields = fields(&specimen, &bytes);
        for (place, in_field, edit) in edits {
            let at = if in_field { *place.get(&fields) } else { place.index(bytes.len() - 8) };
            bytes[at..at + edit.len()].copy_from_slice(&edit);
        }
        let file = OnDisk::new(&bytes);
        if file.model().is_err() {
            prop_assert!(file.cached().is_empty());
        }
        if let Ok(tokenizer) = file.tokenizer() {
            let prompt = tokenizer.encode_chat(&[Message::new("user", "hi é</s>\0")]);
            tokenizer.decode(&prompt.unwrap_or_default()).unwrap();
            tokenizer.decode(&Vec::from_iter(0..tokenizer.vocabulary())).unwrap();
        }
    }
}
