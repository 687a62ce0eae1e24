//! Checkpoints in 8 and 4 bits, and the families with extras. `testing/bench/fidelity/folders.py` holds their
//! logits against `transformers`.

use std::sync::Arc;

use safetensors::Dtype;
use serde_json::{Value, json};
use tollgate_model::{Activation, Engine, Experts, Extras, Model, Saturation};
use tollgate_model_import::Message;

use crate::saved::{Saved, assert_fails};

const CONFIG: &str = "config.json";
const UP: &str = "model.layers.0.mlp.up_proj.weight";

fn bytes(len: usize) -> impl Iterator<Item = u8> {
    (0..len).map(|at| ((at * at * 40_503) >> 11) as u8)
}

/// A Llama whose matrix [`UP`], of 64 by 32, is in FP8, with `scales` of this `shape`. And the same in float.
fn in_fp8(settings: Value, end: &str, shape: &[usize], block: [usize; 2]) -> [Saved; 2] {
    let codes = Vec::from_iter(bytes(64 * 32).map(|byte| byte & 0xbf | 0x08));
    let scales =
        Vec::from_iter((0..shape.iter().product()).map(|at: usize| (1 + at) as f32 / 256.0));
    let weight = |(at, &code): (usize, &u8)| {
        let magnitude = f32::from(8 + code % 8) * 2_f32.powi(i32::from(code >> 3 & 15) - 10);
        let scale = scales[at / 32 / block[0] * 32_usize.div_ceil(block[1]) + at % 32 / block[1]];
        scale * if code < 128 { magnitude } else { -magnitude }
    };
    let mut plain = Saved::llama();
    plain.tensors.insert(UP.into(), (vec![64, 32], codes.iter().enumerate().map(weight).collect()));
    let mut coded = Saved::llama().with(CONFIG, json!({"quantization_config": settings}));
    coded.tensors.remove(UP);
    coded.tensors.insert(format!("{UP}{end}"), (shape.to_vec(), scales));
    coded.tensors.insert(UP.replace("weight", "input_scale"), (vec![], vec![0.5]));
    coded.coded.insert(UP.into(), (Dtype::F8_E4M3, vec![64, 32], codes));
    [coded, plain]
}

#[test]
fn a_checkpoint_in_fp8_is_the_model_that_its_codes_and_scales_stand_for() {
    let blocks = json!({"quant_method": "fp8", "weight_block_size": [48, 20]});
    let by_rows = json!({"quant_method": "compressed-tensors", "format": "float-quantized",
        "config_groups": {"group_0": {"weights": {"num_bits": 8, "strategy": "channel"}}}});
    for (settings, end, shape, block) in [
        (blocks, "_scale_inv", &[2, 2][..], [48, 20]),
        (by_rows, "_scale", &[64, 1], [1, 32]),
        (json!({"quant_method": "fp8"}), "_scale_inv", &[], [64, 32]),
    ] {
        let roots =
            in_fp8(settings, end, shape, block).map(|it| it.on_disk().model().unwrap().root());
        assert_eq!(roots[0], roots[1], "{shape:?}");
    }
}

#[test]
fn codes_without_their_scales_or_their_settings_are_refused() {
    let fp8 = || json!({"quant_method": "fp8"});
    for (settings, end, shape, expected) in [
        (Value::Null, "_scale", &[1, 1], "(F8_E4M3)"),
        (fp8(), "_other", &[1, 1], "the scale of layers.0.mlp.up_proj.weight is missing"),
        (fp8(), "_scale", &[3, 1], "do not fit it"),
    ] {
        let [coded, _] = in_fp8(settings, end, shape, [64, 32]);
        assert_fails(coded.on_disk().model(), expected);
    }
}

fn logits(model: Model) -> Vec<f64> {
    let mut all = Vec::new();
    let keep = |_, logits: &[i32]| all.extend(logits.iter().copied().map(f64::from));
    let engine = Engine::single_threaded(Arc::new(model));
    engine.score(&[1, 70, 30, 200, 9], &mut Saturation::default(), keep).unwrap();
    all
}

/// The network's 64 channels become a shared expert of 24, a routed one of 24, and most of another.
#[test]
fn a_dense_layer_of_a_mixture_gives_the_logits_of_the_same_layer_in_a_llama() {
    let keys = json!({"model_type": "glm4_moe", "n_routed_experts": 5, "num_experts_per_tok": 3,
        "moe_intermediate_size": 24, "routed_scaling_factor": 2.5, "partial_rotary_factor": 1});
    let mut saved = Saved::llama().with(CONFIG, keys);
    saved.tensors.insert("model.layers.1.enorm.weight".into(), (vec![1], vec![1.0]));
    let mixture = saved.on_disk().model().unwrap();
    assert_eq!(mixture.shape().experts, Some(Experts { count: 6, active: 4 }));
    assert_eq!(
        mixture.shape().extras,
        Extras { shared_experts: 1, sigmoid_router: true, ..Extras::NONE }
    );

    let [found, expected] = [mixture, Saved::llama().on_disk().model().unwrap()].map(logits);
    let error: f64 = found.iter().zip(&expected).map(|(a, b)| (a - b).powi(2)).sum();
    let share = (error / expected.iter().map(|it| it * it).sum::<f64>()).sqrt();
    assert!(share < 0.03, "{share}");

    let narrow = saved.with(CONFIG, json!({"moe_intermediate_size": 8}));
    assert_fails(
        narrow.on_disk().tokenizer(),
        "a dense layer that is wider than the active experts",
    );
}

fn gpt_oss() -> Saved {
    let template = "{% for m in messages %}<|start|>{{ m.role }}<|message|>{{ m.content }}<|end|>{% endfor %}\
                    <|start|>assistant";
    let keys = json!({"model_type": "gpt_oss", "num_local_experts": 3, "num_experts_per_tok": 2,
        "sliding_window": 8, "quantization_config": {"quant_method": "mxfp4"},
        "rope_scaling": {"rope_type": "yarn", "factor": 4, "truncate": false}});
    let mut saved = Saved::llama()
        .with(CONFIG, keys)
        .with("tokenizer_config.json", json!({"chat_template": template}));
    saved.tensors.retain(|name, _| !name.contains("mlp"));
    for (name, shape) in [
        ("self_attn.q_proj.bias", &[32][..]),
        ("self_attn.k_proj.bias", &[16]),
        ("self_attn.v_proj.bias", &[16]),
        ("self_attn.o_proj.bias", &[32]),
        ("self_attn.sinks", &[2]),
        ("mlp.router.weight", &[3, 32]),
        ("mlp.router.bias", &[3]),
        ("mlp.experts.gate_up_proj_bias", &[3, 128]),
        ("mlp.experts.down_proj_bias", &[3, 32]),
    ] {
        let numbers = bytes(shape.iter().product()).map(|it| f32::from(it.cast_signed()) / 64.0);
        saved.tensors.insert(format!("model.layers.0.{name}"), (shape.to_vec(), numbers.collect()));
    }
    for (name, rows, blocks, least) in [("gate_up", 128, 1, 125), ("down", 32, 2, 118)] {
        let (name, count) = (format!("model.layers.0.mlp.experts.{name}_proj"), 3 * rows * blocks);
        let codes = (Dtype::U8, vec![3, rows, blocks, 16], bytes(16 * count).collect());
        let scales = bytes(count).map(|it| least + it % 2).collect();
        saved.coded.insert(format!("{name}_blocks"), codes);
        saved.coded.insert(format!("{name}_scales"), (Dtype::U8, vec![3, rows, blocks], scales));
    }
    saved
}

/// The import fails unless the engine's logits are near those of the same numbers in float.
#[test]
fn gpt_oss_is_imported_from_mxfp4_and_from_nothing_else() {
    let shape = *gpt_oss().on_disk().model().unwrap().shape();
    assert_eq!(shape.architecture.activation, Activation::ClampedSilu);
    assert_eq!(shape.extras, Extras { sinks: true, matrix_biases: true, ..Extras::NONE });
    let plain = gpt_oss().with(CONFIG, json!({"quantization_config": null}));
    assert_fails(plain.on_disk().model(), "whose experts are not in MXFP4");
}

#[test]
fn a_chat_with_gpt_oss_opens_the_channel_of_the_answer() {
    let tokenizer = gpt_oss().on_disk().tokenizer().unwrap();
    let prompt = tokenizer.encode_chat(&[Message::new("user", "hi")]).unwrap();
    let text = tokenizer.spell_out(&prompt).unwrap();
    assert!(text.ends_with("hi<|end|><|start|>assistant<|channel|>final<|message|>"), "{text}");
}

#[test]
fn a_refusal_names_every_part_that_the_engine_lacks() {
    let keys = json!({"model_type": "deepseek_v32", "n_routed_experts": 256, "n_group": 8,
        "kv_lora_rank": 512, "index_topk": 2048, "quantization_config": {"quant_method": "awq"}});
    let folder = Saved::llama().with(CONFIG, keys).on_disk();
    for part in [
        "deepseek_v32",
        "latent attention",
        "sparse attention",
        "groups of experts",
        "quantization_config",
    ] {
        assert_fails(folder.tokenizer(), part);
    }
}
