//! `config.json`, restated in GGUF's keys.
//!
//! Its `model_type` names code in `transformers`, which reads a fixed set of keys and passes over the rest.
//! So each key of that set is restated or refused here, and the notes that publishers add are ignored.

use serde_json::{Map, Value as Json, json};

use super::needs::missing_parts;
use super::quantised::Quantisation;
use crate::gguf::metadata::{Metadata, Value};
use crate::refusal::{Refusal, missing, out_of_range};

/// Each `model_type`, and its name in GGUF.
const FAMILIES: [(&str, &str); 14] = [
    ("llama", "llama"),
    ("mistral", "llama"),
    ("qwen2", "qwen2"),
    ("qwen3", "qwen3"),
    // Its RoPE has a position for each axis of an image. In text they are all the same, which is plain RoPE.
    ("qwen3_vl_text", "qwen3"),
    ("gemma3_text", "gemma3"),
    ("ministral3", "mistral3"),
    ("mixtral", "llama"),
    ("qwen3_moe", "qwen3moe"),
    ("granite", "granite"),
    ("granitemoe", "granitemoe"),
    ("granitemoeshared", "granitemoe"),
    // These two have names of their own, since their GGUF files are not read.
    ("glm4_moe", "glm4_moe"),
    ("gpt_oss", "gpt_oss"),
];

const REQUIRED_COUNTS: [(&str, &str); 5] = [
    ("num_hidden_layers", "block_count"),
    ("hidden_size", "embedding_length"),
    ("intermediate_size", "feed_forward_length"),
    ("num_attention_heads", "attention.head_count"),
    ("max_position_embeddings", "context_length"),
];

const OPTIONAL_COUNTS: [(&str, &str); 2] =
    [("num_key_value_heads", "attention.head_count_kv"), ("head_dim", "attention.key_length")];

const GRANITE_SCALES: [(&str, &str); 4] = [
    ("attention_multiplier", "attention.scale"),
    ("embedding_multiplier", "embedding_scale"),
    ("logits_scaling", "logit_scale"),
    ("residual_multiplier", "residual_scale"),
];
/// Each `model_type` that is a mixture of experts.
const MIXTURES: [&str; 6] =
    ["mixtral", "qwen3_moe", "granitemoe", "granitemoeshared", "glm4_moe", "gpt_oss"];
const EXPERT_COUNTS: [&str; 3] = ["num_local_experts", "num_experts", "n_routed_experts"];

/// Keys that ask for what the engine lacks, unless they are null or false.
const MUST_BE_OFF: [&str; 7] = [
    "attention_bias",
    "attn_logit_softcapping",
    "final_logit_softcapping",
    "mlp_bias",
    "per_layer_config",
    "rope_interleaved",
    "use_bidirectional_attention",
];

/// What `config.json` says of a model.
pub(crate) struct Config {
    pub metadata: Metadata,
    pub vocabulary: usize,
    /// Whether the embedding makes the logits too, if no tensor is saved for them.
    pub may_tie_output: bool,
    pub quantisation: Quantisation,
    /// Its `eos_token_id`: null, a token or a list of tokens.
    pub ends: Json,
    /// The file of weights, or their index, that it tells `transformers` to read.
    pub weights_file: Option<String>,
    /// Why a new model must not be made of it, though one that is registered must keep its root.
    pub misreading: Option<Refusal>,
}

impl Config {
    pub fn new(file: Map<String, Json>) -> Result<Self, Refusal> {
        // A multimodal model keeps its language model's keys apart.
        let file = Json::Object(file);
        let stated = overlaid(&[&file, &file["text_config"]]);
        let kind = stated["model_type"].as_str().ok_or_else(|| missing("model_type"))?;
        Self::restate(&file, &stated, kind).map_err(|refusal| with_all_needs(refusal, &stated))
    }

    fn restate(file: &Json, stated: &Json, kind: &str) -> Result<Self, Refusal> {
        let is_mixture = MIXTURES.contains(&kind);
        if !is_mixture && EXPERT_COUNTS.iter().any(|&key| stated[key].as_u64() > Some(0)) {
            return Err(unsupported(format!("{kind:.64} as a mixture of experts")));
        }
        let &(_, family) = (FAMILIES.iter().find(|(known, _)| *known == kind))
            .ok_or_else(|| unsupported(format!("the architecture {kind:.64}")))?;
        let keys = overlaid(&[&common_defaults(), &defaults(kind), stated]);
        check_class(file, kind)?;
        check_layers(&keys, family)?;
        let settings = &keys["quantization_config"];
        let quantisation = Quantisation::read(settings)
            .ok_or_else(|| not_handled("quantization_config", settings))?;
        if kind == "gpt_oss" && quantisation != Quantisation::Mxfp4 {
            return Err(Refusal::Unsupported {
                what: "a gpt_oss whose experts are not in MXFP4".into(),
                advice: "use the weights as OpenAI publishes them",
            });
        }

        let mut restated = Restated { family, metadata: Metadata::default() };
        restated.metadata.insert("general.architecture".into(), Value::Text(family.into()));
        restated.dimensions(&keys)?;
        if is_mixture {
            restated.experts(&keys, kind)?;
        }
        if family.starts_with("granite") {
            restated.granite_scales(&keys)?;
        }
        match family {
            "gemma3" => restated.gemma_attention(&keys)?,
            "gpt_oss" => restated.gpt_oss_attention(&keys)?,
            "glm4_moe" => restated.glm_attention(&keys)?,
            _ => restated.attention(&keys)?,
        }
        Ok(Self {
            metadata: restated.metadata,
            vocabulary: required(&keys, "vocab_size")? as usize,
            may_tie_output: [file, &keys].iter().any(|it| it["tie_word_embeddings"] == true),
            quantisation,
            ends: keys["eos_token_id"].clone(),
            weights_file: file["transformers_weights"].as_str().map(str::to_owned),
            misreading: misreading(&keys, kind),
        })
    }
}

/// A refusal names the first thing that it met. This adds whatever else the engine lacks, so that nobody
/// mends one key only to meet the next.
fn with_all_needs(mut refusal: Refusal, keys: &Json) -> Refusal {
    let parts = missing_parts(keys);
    if let Refusal::Unsupported { what, .. } | Refusal::UnsupportedModel { what, .. } = &mut refusal
        && !parts.is_empty()
    {
        *what = format!("with {}, {what}", parts.join(", "));
    }
    refusal
}

/// A key that is restated otherwise than `transformers` reads it.
fn misreading(keys: &Json, kind: &str) -> Option<Refusal> {
    const ORIGINAL: &str = "original_max_position_embeddings";
    let parameters = &keys["rope_parameters"];
    let rope = overlaid(&[parameters, &parameters["full_attention"], &keys["rope_scaling"]]);
    let is_stretched_by = |kind: &str| rope["rope_type"] == kind || rope["type"] == kind;
    let has_window =
        ["mistral", "mixtral", "ministral3"].contains(&kind) && !keys["sliding_window"].is_null();
    let is_zero = |key: &&str| matches!(float_bits(&rope, key), Ok(Some(0)));
    let (what, advice) = if ["yarn", "llama3"].into_iter().any(is_stretched_by)
        && !keys[ORIGINAL].is_null()
        && keys[ORIGINAL] != rope[ORIGINAL]
    {
        (format!("{ORIGINAL} outside the RoPE's own keys"), "move it there, in a copy of the model")
    } else if is_stretched_by("yarn")
        && let Some(key) = ["beta_fast", "beta_slow"].into_iter().find(is_zero)
    {
        (format!("{key} = 0"), "remove it, in a copy of the model")
    } else if has_window && keys["use_sliding_window"] == false {
        (format!("use_sliding_window = false in a {kind}"), "remove it, in a copy of the model")
    } else if !keys["configuration_files"].is_null() {
        (
            "configuration_files".into(),
            "save the one that you mean as config.json, in a copy of the model",
        )
    } else {
        return None;
    };
    Some(Refusal::Unsupported { what, advice })
}

fn common_defaults() -> Json {
    json!({"rms_norm_eps": 1e-6, "rope_theta": 10_000, "tie_word_embeddings": false, "hidden_act": "silu"})
}

/// What `transformers` assumes for a key that is left out.
fn defaults(model_type: &str) -> Json {
    match model_type {
        "mistral" => json!({"num_key_value_heads": 8, "sliding_window": 4096}),
        "qwen2" => json!({"use_sliding_window": false, "sliding_window": 4096}),
        "qwen3" => json!({"use_sliding_window": false, "sliding_window": 4096, "head_dim": 128}),
        "qwen3_vl_text" => {
            json!({"num_key_value_heads": 32, "head_dim": 128, "rope_theta": 500_000})
        }
        "qwen3_moe" => {
            json!({"use_sliding_window": false, "sliding_window": 4096, "num_key_value_heads": 4})
        }
        "mixtral" => {
            json!({"num_key_value_heads": 8, "rms_norm_eps": 1e-5, "rope_theta": 1_000_000})
        }
        "granite" | "granitemoe" | "granitemoeshared" => {
            GRANITE_SCALES.iter().map(|&(key, _)| (key, 1)).collect()
        }
        // Its default RoPE is a whole YaRN. The null makes a file state its own.
        "ministral3" => {
            json!({"num_key_value_heads": 8, "head_dim": 128, "rms_norm_eps": 1e-5, "rope_theta": null})
        }
        "gemma3_text" => json!({
            "vocab_size": 262_208, "num_attention_heads": 8, "num_key_value_heads": 4,
            "head_dim": 256, "max_position_embeddings": 131_072, "tie_word_embeddings": true,
            "hidden_activation": "gelu_pytorch_tanh", "query_pre_attn_scalar": 256,
            "rope_theta": 1_000_000, "rope_local_base_freq": 10_000,
            "sliding_window": 4096, "sliding_window_pattern": 6,
        }),
        "glm4_moe" => json!({
            "num_key_value_heads": 8, "rms_norm_eps": 1e-5, "partial_rotary_factor": 0.5,
            "n_shared_experts": 1, "first_k_dense_replace": 1, "routed_scaling_factor": 1,
            "norm_topk_prob": true,
        }),
        // As with Ministral, its default RoPE is a whole YaRN, so a file must state its own.
        "gpt_oss" => json!({
            "num_key_value_heads": 8, "head_dim": 64, "rms_norm_eps": 1e-5, "rope_theta": 150_000,
            "sliding_window": 128, "sliding_window_pattern": 2, "attention_bias": true,
        }),
        _ => Json::Null,
    }
}

/// Refuses a model that other code runs than that of its `model_type` for generating text.
fn check_class(file: &Json, kind: &str) -> Result<(), Refusal> {
    let outer = file["model_type"].as_str().unwrap_or(kind);
    if ![kind, "gemma3", "mistral3", "qwen3_vl"].contains(&outer) {
        return Err(unsupported(format!("the architecture {outer:.64}")));
    }
    if !file["auto_map"]["AutoModelForCausalLM"].is_null() {
        return Err(unsupported("a model that brings its own code (auto_map)".into()));
    }
    let generates =
        |class: &str| class.ends_with("ForCausalLM") || class.ends_with("ForConditionalGeneration");
    match file["architectures"][0].as_str() {
        Some(class) if !generates(class) => Err(unsupported(format!("the class {class:.64}"))),
        _ => Ok(()),
    }
}

fn check_layers(keys: &Json, family: &str) -> Result<(), Refusal> {
    // Qwen 2 has biases, whatever its file says.
    let has_biases = ["qwen2", "glm4_moe", "gpt_oss"].contains(&family);
    let is_read = |key: &&str| !(has_biases && *key == "attention_bias");
    MUST_BE_OFF.into_iter().filter(is_read).try_for_each(|key| only(keys, key, false.into()))?;
    only(keys, "is_causal", true.into())?;
    if family != "glm4_moe" {
        only_one(keys, "partial_rotary_factor")?;
    }
    match family {
        "gemma3" => only(keys, "hidden_activation", "gelu_pytorch_tanh".into()),
        _ => only(keys, "hidden_act", "silu".into()),
    }
}

/// The keys of one family, as a GGUF file would have them.
struct Restated {
    family: &'static str,
    metadata: Metadata,
}

impl Restated {
    fn dimensions(&mut self, keys: &Json) -> Result<(), Refusal> {
        for (from, to) in REQUIRED_COUNTS {
            self.set_count(to, Some(required(keys, from)?));
        }
        for (from, to) in OPTIONAL_COUNTS {
            self.set_count(to, count(keys, from)?);
        }
        self.require_float(keys, "rms_norm_eps", "attention.layer_norm_rms_epsilon")
    }

    fn experts(&mut self, keys: &Json, kind: &str) -> Result<(), Refusal> {
        const SHARED_WIDTH: &str = "expert_shared_feed_forward_length";
        let stated = EXPERT_COUNTS.into_iter().find(|&key| !keys[key].is_null());
        self.set_count("expert_count", Some(required(keys, stated.unwrap_or(EXPERT_COUNTS[0]))?));
        self.set_count("expert_used_count", count(keys, "num_experts_per_tok")?);
        let optional = |key| if keys[key] == 0 { Ok(None) } else { count(keys, key) };
        match kind {
            "granitemoeshared" => {
                self.set_count(SHARED_WIDTH, optional("shared_intermediate_size")?);
                return Ok(());
            }
            "qwen3_moe" => {
                only_one(keys, "decoder_sparse_step")?;
                only(keys, "mlp_only_layers", json!([]))?;
            }
            "glm4_moe" => {
                only_one(keys, "n_group")?;
                self.set_count("leading_dense_block_count", optional("first_k_dense_replace")?);
                self.require_float(keys, "routed_scaling_factor", "expert_weights_scale")?;
                let each = required(keys, "moe_intermediate_size")?;
                let width = each.checked_mul(required(keys, "n_shared_experts")?);
                self.set_count(
                    SHARED_WIDTH,
                    Some(width.ok_or_else(|| out_of_range("n_shared_experts"))?),
                );
            }
            _ => return Ok(()),
        }
        // The engine's shares always add up to one.
        if keys["norm_topk_prob"] != true {
            return Err(not_handled("norm_topk_prob", &false.into()));
        }
        self.set_count(
            "expert_feed_forward_length",
            Some(required(keys, "moe_intermediate_size")?),
        );
        Ok(())
    }

    fn granite_scales(&mut self, keys: &Json) -> Result<(), Refusal> {
        for (from, to) in GRANITE_SCALES {
            // In GGUF's keys, a scale that rounds to zero would mean that there is none.
            if keys[from].as_f64() < Some(1e-6) {
                return Err(out_of_range(from));
            }
            self.copy_float(keys, from, to)?;
        }
        Ok(())
    }

    fn attention(&mut self, keys: &Json) -> Result<(), Refusal> {
        let window = count(keys, "sliding_window")?.filter(|_| keys["use_sliding_window"] != false);
        self.set_count("attention.shortest_window", window);
        self.rope(keys, &keys["rope_parameters"])
    }

    fn gemma_attention(&mut self, keys: &Json) -> Result<(), Refusal> {
        self.set_count("attention.sliding_window", Some(required(keys, "sliding_window")?));
        self.set_count("attention.sliding_window_pattern", Some(window_period(keys)?));
        self.set_count("attention.score_divisor", Some(required(keys, "query_pre_attn_scalar")?));
        let base = json!({"rope_theta": keys["rope_local_base_freq"]});
        let local = overlaid(&[&base, &keys["rope_parameters"]["sliding_attention"]]);
        only(&local, "rope_type", "default".into())?;
        self.require_float(&local, "rope_theta", "rope.freq_base_swa")?;
        self.rope(keys, &keys["rope_parameters"]["full_attention"])
    }

    fn gpt_oss_attention(&mut self, keys: &Json) -> Result<(), Refusal> {
        only(keys, "attention_bias", true.into())?;
        if keys["swiglu_limit"].as_f64().is_some_and(|limit| limit != 7.0) {
            return Err(not_handled("swiglu_limit", &keys["swiglu_limit"]));
        }
        if keys["rope_parameters"].is_null() && keys["rope_scaling"].is_null() {
            return Err(missing("rope_scaling"));
        }
        self.set_count("attention.sliding_window", Some(required(keys, "sliding_window")?));
        self.set_count("attention.sliding_window_pattern", Some(window_period(keys)?));
        self.rope(keys, &keys["rope_parameters"])
    }

    fn glm_attention(&mut self, keys: &Json) -> Result<(), Refusal> {
        const SHARE: &str = "partial_rotary_factor";
        self.set_flag("attention.biases", keys, "attention_bias")?;
        self.set_flag("attention.head_norms", keys, "use_qk_norm")?;
        let rope = overlaid(&[keys, &keys["rope_parameters"], &keys["rope_scaling"]]);
        self.require_float(&rope, SHARE, "rope.dimension_share")?;
        self.rope(keys, &keys["rope_parameters"])
    }

    /// Version 5 of `transformers` saves `parameters`, and version 4 `rope_theta` and `rope_scaling`.
    fn rope(&mut self, keys: &Json, parameters: &Json) -> Result<(), Refusal> {
        let base = json!({"rope_theta": keys["rope_theta"]});
        let scaling = &keys["rope_scaling"];
        let rope = &overlaid(&[&base, parameters, scaling]);
        if self.family != "glm4_moe" {
            only_one(rope, "partial_rotary_factor")?;
        }
        self.require_float(rope, "rope_theta", "rope.freq_base")?;
        let original = count(rope, "original_max_position_embeddings")?;
        self.set_count("rope.scaling.original_context_length", original);
        self.copy_float(rope, "llama_4_scaling_beta", "attention.temperature_scale")?;
        let kinds = [&scaling["rope_type"], &scaling["type"], &rope["rope_type"], &rope["type"]];
        let kind = kinds.into_iter().find_map(Json::as_str).unwrap_or("default");
        match kind {
            "default" => return Ok(()),
            "yarn" => self.yarn(rope)?,
            "llama3" => {
                self.require_float(rope, "low_freq_factor", "rope.scaling.low_freq_factor")?;
                self.require_float(rope, "high_freq_factor", "rope.scaling.high_freq_factor")?;
            }
            "linear" => {}
            other => return Err(not_handled("rope_type", &other.into())),
        }
        self.set("rope.scaling.type", Some(Value::Text(kind.into())));
        self.require_float(rope, "factor", "rope.scaling.factor")
    }

    fn yarn(&mut self, rope: &Json) -> Result<(), Refusal> {
        only(rope, "attention_factor", Json::Null)?;
        self.set_flag("rope.scaling.yarn_truncates", rope, "truncate")?;
        only_one(rope, "mscale")?;
        if !rope["mscale"].is_null() {
            self.copy_float(rope, "mscale_all_dim", "rope.scaling.yarn_log_multiplier")?;
        }
        self.copy_float(rope, "beta_fast", "rope.scaling.yarn_beta_fast")?;
        self.copy_float(rope, "beta_slow", "rope.scaling.yarn_beta_slow")
    }

    fn require_float(&mut self, keys: &Json, from: &str, to: &str) -> Result<(), Refusal> {
        if keys[from].is_null() { Err(missing(from)) } else { self.copy_float(keys, from, to) }
    }

    fn copy_float(&mut self, keys: &Json, from: &str, to: &str) -> Result<(), Refusal> {
        self.set(to, float_bits(keys, from)?.map(Value::FloatBits));
        Ok(())
    }

    fn set_flag(&mut self, name: &str, keys: &Json, key: &str) -> Result<(), Refusal> {
        match keys[key] {
            Json::Null => {}
            Json::Bool(flag) => self.set_count(name, Some(flag.into())),
            _ => return Err(out_of_range(key)),
        }
        Ok(())
    }

    fn set_count(&mut self, name: &str, count: Option<u32>) {
        self.set(name, count.map(|count| Value::Integer(count.into())));
    }

    fn set(&mut self, name: &str, value: Option<Value>) {
        if let Some(value) = value {
            self.metadata.insert(format!("{}.{name}", self.family), value);
        }
    }
}

/// The distance between global layers, which newer files give as a list of every layer's kind.
fn window_period(keys: &Json) -> Result<u32, Refusal> {
    let Some(kinds) = keys["layer_types"].as_array() else {
        return required(keys, "sliding_window_pattern");
    };
    let period = 1 + kinds.iter().take_while(|kind| *kind == "sliding_attention").count();
    let expected = |layer: usize| match layer.is_multiple_of(period) {
        true => "full_attention",
        false => "sliding_attention",
    };
    let is_periodic = (1..).zip(kinds).all(|(layer, kind)| kind == expected(layer));
    match is_periodic && kinds.len() == required(keys, "num_hidden_layers")? as usize {
        true => Ok(period as u32),
        false => Err(not_handled("layer_types", &keys["layer_types"])),
    }
}

/// The keys of all these objects. Of two with one name, the later counts.
fn overlaid(objects: &[&Json]) -> Json {
    objects.iter().filter_map(|object| object.as_object()).flat_map(Map::clone).collect()
}

/// A whole number from 1 up.
fn count(keys: &Json, key: &str) -> Result<Option<u32>, Refusal> {
    let count = keys[key].as_u64().and_then(|count| count.try_into().ok());
    match count {
        Some(1..) => Ok(count),
        _ if keys[key].is_null() => Ok(None),
        _ if keys[key].is_f64() || keys[key].is_string() => Err(Refusal::Unsupported {
            what: format!("{key} = {:.64}", keys[key].to_string()),
            advice: "write a whole number, with no point and no quotes",
        }),
        _ => Err(out_of_range(key)),
    }
}

fn required(keys: &Json, key: &str) -> Result<u32, Refusal> {
    count(keys, key)?.ok_or_else(|| missing(key))
}

/// The nearest 32-bit float, which is what a GGUF file of the same model holds.
#[expect(clippy::disallowed_types, reason = "Rust rounds a cast alike on every platform")]
fn float_bits(keys: &Json, key: &str) -> Result<Option<u32>, Refusal> {
    match keys[key].as_f64() {
        Some(number) => Ok(Some((number as f32).to_bits())),
        None if keys[key].is_null() => Ok(None),
        None => Err(out_of_range(key)),
    }
}

/// Refuses a key that is set to anything but `allowed`.
fn only(keys: &Json, key: &str, allowed: Json) -> Result<(), Refusal> {
    let value = &keys[key];
    if value.is_null() || *value == allowed { Ok(()) } else { Err(not_handled(key, value)) }
}

fn only_one(keys: &Json, key: &str) -> Result<(), Refusal> {
    only(keys, key, json!(1)).or_else(|_| only(keys, key, json!(1.0)))
}

fn not_handled(key: &str, value: &Json) -> Refusal {
    Refusal::Unsupported {
        what: format!("{key} = {:.64}", value.to_string()),
        advice: "use a model that does not set it so",
    }
}

fn unsupported(what: String) -> Refusal {
    Refusal::UnsupportedModel { what, supported: FAMILIES.map(|(kind, _)| kind).join(", ") }
}
