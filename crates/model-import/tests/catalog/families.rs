//! What each family's files are read as. `testing/bench/fidelity` holds the results against llama.cpp's.

use tollgate_model::{Activation, Architecture, Windows};

use crate::hostile::assert_refused;
use crate::specimen::{Q8_0, Specimen, Tensor, array, count, float, text};

/// The small Llama under another family's name, with some more vectors in its layer.
pub fn of_family(family: &str, vectors: &[(&str, u64)]) -> Specimen {
    let mut specimen = Specimen::new(Q8_0).with("general.architecture", text(family));
    let renamed = |(key, value): (String, _)| match key.strip_prefix("llama.") {
        Some(name) => (format!("{family}.{name}"), value),
        None => (key, value),
    };
    specimen.metadata = specimen.metadata.into_iter().map(renamed).collect();
    let add = |specimen: Specimen, &(name, len): &(&str, u64)| {
        specimen.with_tensor(&format!("blk.0.{name}"), Tensor::filled(len, 0.5))
    };
    vectors.iter().fold(specimen, add)
}

pub const BIASES: [(&str, u64); 3] =
    [("attn_q.bias", 32), ("attn_k.bias", 16), ("attn_v.bias", 16)];
pub const HEAD_NORMS: [(&str, u64); 2] = [("attn_q_norm.weight", 16), ("attn_k_norm.weight", 16)];
const POST_NORMS: [(&str, u64); 2] =
    [("post_attention_norm.weight", 32), ("post_ffw_norm.weight", 32)];

pub fn gemma3() -> Specimen {
    of_family("gemma3", &[HEAD_NORMS, POST_NORMS].concat())
        .with("gemma3.attention.sliding_window", count(8))
}

fn architecture(specimen: Specimen) -> Architecture {
    specimen.on_disk().model().unwrap().shape().architecture
}

#[test]
fn each_family_has_its_own_parts() {
    let llama = Architecture::LLAMA;
    assert_eq!(architecture(of_family("mistral3", &[])), llama);
    assert_eq!(architecture(of_family("qwen2", &BIASES)), Architecture { biases: true, ..llama });
    assert_eq!(
        architecture(of_family("qwen3", &HEAD_NORMS)),
        Architecture { head_norms: true, ..llama }
    );
    let windows = Some(Windows { positions: 8, period: 6 });
    let activation = Activation::Gelu;
    let gemma = Architecture { head_norms: true, post_norms: true, activation, windows, ..llama };
    assert_eq!(architecture(gemma3()), gemma);
}

#[test]
fn what_belongs_to_another_family_or_to_none_is_refused_with_the_list_of_families() {
    assert_refused(of_family("phi3", &[]).on_disk(), "phi3 is not supported");
    assert_refused(of_family("qwen2moe", &[]).on_disk(), "one of llama, qwen2,");
    assert_refused(of_family("qwen2", &[]).on_disk(), "blk.0.attn_q.bias is missing");
    assert_refused(of_family("mistral3", &HEAD_NORMS).on_disk(), "mistral3 with the tensor");
    let windowed = of_family("qwen2", &BIASES).with("qwen2.attention.sliding_window", count(8));
    assert_refused(windowed.on_disk(), "qwen2.attention.sliding_window");
    assert_refused(
        gemma3().with("gemma3.final_logit_softcapping", float(30.0)).on_disk(),
        "softcapping",
    );
    assert_refused(gemma3().with("gemma3.rope.scaling.type", text("yarn")).on_disk(), "by yarn");
    assert_refused(
        gemma3().with("gemma3.attention.sliding_window_pattern", count(0)).on_disk(),
        "period",
    );
}

#[test]
fn linear_scaling_stretches_only_the_global_layers() {
    let fastest = |specimen: Specimen| {
        let model = specimen.on_disk().model().unwrap();
        [0, 1].map(|rope| model.weights().frequencies(rope)[0])
    };
    let [global, local] = fastest(gemma3());
    assert_eq!(
        fastest(gemma3().with("gemma3.rope.scaling.factor", float(8.0))),
        [global / 8, local]
    );
}

#[test]
fn the_context_ends_where_a_temperature_would_begin() {
    let file = (of_family("mistral3", &[])
        .with("mistral3.attention.temperature_scale", float(0.1)))
    .with("mistral3.rope.scaling.original_context_length", count(48))
    .on_disk();
    assert_eq!(file.model().unwrap().shape().context, 48);
    assert_eq!(file.tokenizer().unwrap().context(), 48);
}

#[test]
fn a_mistral_file_with_its_own_tokenizer_imports() {
    let file = (of_family("mistral3", &[]).with("tokenizer.ggml.model", text("gpt2")))
        .with("tokenizer.ggml.merges", array([text("▁h i")]))
        .with("tokenizer.ggml.pre", text("tekken"))
        .on_disk();
    file.model().unwrap();
    file.tokenizer().unwrap();
}

#[test]
fn a_short_window_does_not_make_a_model_unlike_its_original() {
    let mut specimen = gemma3().with("gemma3.attention.sliding_window", count(1));
    // A specimen's own numbers are too regular for attention to matter.
    for (name, tensor) in specimen.tensors.iter_mut().filter(|(_, tensor)| tensor.rows > 1) {
        *tensor = Tensor::new(tensor.rows, tensor.columns, crate::specimen::F32);
        let mut noise = vec![0; tensor.data.len() / 4];
        blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut noise);
        let number = |&byte: &u8| (f32::from(byte.cast_signed()) / 256.0).to_le_bytes();
        tensor.data = noise.iter().flat_map(number).collect();
    }
    for (_, gains) in specimen.tensors.iter_mut().filter(|(name, _)| name.contains("norm")) {
        *gains = Tensor::filled(gains.columns, 1.0);
    }
    specimen.tensors.get_mut("blk.0.post_attention_norm.weight").unwrap().scale(8.0);
    specimen.on_disk().model().unwrap();
}
