//! Mixtures of experts. `testing/bench/fidelity/folders.py` holds their logits against `transformers`.

use serde_json::json;
use tollgate_model::Experts;

use crate::families::{BIASES, HEAD_NORMS, of_family};
use crate::hostile::assert_refused;
use crate::saved::{Saved, assert_fails};
use crate::specimen::{F32, Specimen, Tensor, count, float};

const EXPERTS: usize = 3;
/// Each kind of an expert's matrices, Mixtral's name for it, and its size.
const KINDS: [(&str, &str, [usize; 2]); 3] =
    [("gate", "w1", [64, 32]), ("up", "w3", [64, 32]), ("down", "w2", [32, 64])];

/// Numbers that differ for each `matrix`.
fn numbers(matrix: usize, len: usize) -> Vec<f32> {
    (matrix * 5000..).take(len).map(|i| f32::from(((i * i * 40_503) >> 11) as i8) / 256.0).collect()
}

fn matrix(expert: usize, kind: usize) -> Vec<f32> {
    numbers(1 + 3 * expert + kind, 64 * 32)
}

fn stack(kinds: &[usize]) -> Vec<f32> {
    (0..EXPERTS)
        .flat_map(|expert| kinds.iter().flat_map(move |&kind| matrix(expert, kind)))
        .collect()
}

fn without_feed_forward(family: &str) -> Specimen {
    let mut specimen = of_family(family, if family == "qwen3moe" { &HEAD_NORMS } else { &[] });
    specimen.tensors.extend(Specimen::new(F32).tensors);
    specimen.tensors.retain(|name, _| !name.contains("ffn") || name.contains("norm"));
    specimen
}

fn gguf(family: &str) -> Specimen {
    let tensor = |columns: usize, numbers: Vec<f32>| Tensor {
        columns: columns as u64,
        rows: (numbers.len() / columns) as u64,
        encoding: F32,
        data: numbers.into_iter().flat_map(f32::to_le_bytes).collect(),
    };
    let mut specimen = without_feed_forward(family)
        .with(&format!("{family}.expert_count"), count(EXPERTS as u32))
        .with(&format!("{family}.expert_used_count"), count(2))
        .with_tensor("blk.0.ffn_gate_inp.weight", tensor(32, numbers(0, EXPERTS * 32)));
    for (kind, (word, _, [_, columns])) in KINDS.into_iter().enumerate() {
        specimen = specimen
            .with_tensor(&format!("blk.0.ffn_{word}_exps.weight"), tensor(columns, stack(&[kind])));
    }
    specimen
}

fn saved(family: &str, model_type: &str) -> Saved {
    let keys = json!({"num_local_experts": EXPERTS, "num_experts_per_tok": 2, "moe_intermediate_size": 64,
        "norm_topk_prob": true});
    let mut saved = Saved::of(&without_feed_forward(family), model_type).with("config.json", keys);
    let mut add = |name: &str, shape: &[usize], numbers| {
        saved.tensors.insert(format!("model.layers.0.{name}.weight"), (shape.to_vec(), numbers));
    };
    if model_type == "granitemoe" {
        add("block_sparse_moe.router.layer", &[EXPERTS, 32], numbers(0, EXPERTS * 32));
        add("block_sparse_moe.input_linear", &[EXPERTS, 128, 32], stack(&[0, 1]));
        add("block_sparse_moe.output_linear", &[EXPERTS, 32, 64], stack(&[2]));
        return saved;
    }
    let block = if model_type == "mixtral" { "block_sparse_moe" } else { "mlp" };
    add(&format!("{block}.gate"), &[EXPERTS, 32], numbers(0, EXPERTS * 32));
    for (kind, (word, letter, shape)) in KINDS.into_iter().enumerate() {
        let name = if model_type == "mixtral" { letter.to_owned() } else { format!("{word}_proj") };
        (0..EXPERTS).for_each(|expert| {
            add(&format!("{block}.experts.{expert}.{name}"), &shape, matrix(expert, kind))
        });
    }
    saved
}

#[test]
fn every_way_to_save_a_mixture_has_the_root_of_its_gguf_file() {
    let scales = json!({"attention_multiplier": 0.125, "embedding_multiplier": 12, "logits_scaling": 6,
        "residual_multiplier": 0.25});
    let granite = (gguf("granitemoe").with("granitemoe.attention.scale", float(0.125)))
        .with("granitemoe.embedding_scale", float(12.0))
        .with("granitemoe.logit_scale", float(6.0))
        .with("granitemoe.residual_scale", float(0.25));
    for (saved, specimen) in [
        (saved("llama", "mixtral"), gguf("llama")),
        (saved("qwen3moe", "qwen3_moe"), gguf("qwen3moe")),
        (saved("granitemoe", "granitemoe").with("config.json", scales), granite),
    ] {
        let model = saved.on_disk().model().unwrap();
        assert_eq!(model.shape().experts, Some(Experts { count: 3, active: 2 }));
        assert_eq!(model.root(), specimen.on_disk().model().unwrap().root());
    }
}

#[test]
fn a_mixture_that_would_be_run_wrongly_is_refused_from_its_settings() {
    for (keys, expected) in [
        (json!({"norm_topk_prob": false}), "norm_topk_prob"),
        (json!({"mlp_only_layers": [0]}), "mlp_only_layers"),
        (json!({"decoder_sparse_step": 2}), "decoder_sparse_step"),
        (json!({"num_experts_per_tok": 4}), "expert_used_count is out of range"),
        (json!({"num_local_experts": u32::MAX}), "expert count"),
        (json!({"model_type": "qwen2_moe"}), "qwen2_moe as a mixture of experts"),
    ] {
        let folder = saved("qwen3moe", "qwen3_moe").with("config.json", keys).on_disk();
        assert_fails(folder.tokenizer(), expected);
        assert_fails(folder.model(), expected);
    }
    let shared = gguf("llama").with_tensor("blk.0.ffn_up_shexp.weight", Tensor::new(64, 32, F32));
    assert_refused(shared.on_disk(), "ffn_up_shexp");
    let dense = (of_family("qwen2", &BIASES).with("qwen2.expert_count", count(2)))
        .with("qwen2.expert_used_count", count(1));
    assert_refused(dense.on_disk(), "qwen2 as a mixture of experts");
}
