//! What a `config.json` asks for that the engine lacks, so that one refusal can name it all.
//!
//! These are the keys by which published models state such parts. An unknown family may need more than its keys show.

use serde_json::Value as Json;

use super::quantised::Quantisation;

/// Each part, and the keys that ask for it unless they are null, false or zero.
const PARTS: [(&str, &[&str]); 17] = [
    ("latent attention", &["kv_lora_rank", "q_lora_rank"]),
    ("linear attention", &["linear_num_key_heads", "linear_attn_config"]),
    ("state-space layers", &["mamba_d_state", "ssm_state_size", "state_size"]),
    ("convolutions", &["conv_L_cache"]),
    ("sparse attention", &["index_topk"]),
    ("chunked attention", &["attention_chunk_size"]),
    ("gated attention", &["attn_output_gate"]),
    ("capped attention scores", &["attn_logit_softcapping"]),
    ("capped logits", &["final_logit_softcapping"]),
    ("heads of two sizes", &["global_head_dim", "per_layer_config", "swa_head_dim"]),
    ("keys that serve as values", &["attention_k_eq_v"]),
    ("layers that share a cache", &["num_kv_shared_layers"]),
    ("an embedding for each layer", &["hidden_size_per_layer_input"]),
    ("layers without RoPE", &["no_rope_layers"]),
    ("hyper-connections", &["hc_mult"]),
    ("a gated shared expert", &["shared_expert_intermediate_size"]),
    ("LayerNorm", &["layer_norm_eps", "layer_norm_epsilon"]),
];

/// Each part that `keys` ask for, with the key that does.
pub(super) fn missing_parts(keys: &Json) -> Vec<String> {
    let is_set = |key: &&&str| !(keys[key].is_null() || keys[key] == false || keys[key] == 0);
    let named =
        PARTS.iter().filter_map(|(part, asking)| Some((*part, *asking.iter().find(is_set)?)));
    let by_value = [
        ("routing by groups of experts", "n_group", keys["n_group"].as_u64() > Some(1)),
        ("shares that do not add up to one", "norm_topk_prob", keys["norm_topk_prob"] == false),
        ("one norm across all heads", "model_type", keys["model_type"] == "minimax_m2"),
        (
            "weights in another form than BF16, F16, F32, FP8 or MXFP4",
            "quantization_config",
            Quantisation::read(&keys["quantization_config"]).is_none(),
        ),
    ];
    let valued = by_value.into_iter().filter(|it| it.2).map(|(part, key, _)| (part, key));
    named.chain(valued).map(|(part, key)| format!("{part} ({key})")).collect()
}
