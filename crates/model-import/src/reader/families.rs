//! Every family of models that can be imported. To add one whose parts the engine has, add it here, and
//! hold it against llama.cpp with `testing/bench/fidelity`.

use tollgate_model::{Activation, Architecture, Extras, Pairing};

use super::metadata::Known;
use super::tensors::ExpertNames;
use crate::refusal::Refusal;

/// What a name in `general.architecture` stands for, beyond what a file's own keys say.
pub(super) struct Family {
    /// That name, with which its keys begin too.
    pub name: &'static str,
    /// What its layers are made of, but for their windows.
    pub layers: Architecture,
    /// Its rarer parts, but for shared experts, which its keys count.
    pub extras: Extras,
    /// Whether local layers have the RoPE of global ones.
    pub has_one_rope: bool,
    /// Whether its files have further layers that only draft tokens, which `transformers` passes over.
    pub has_draft_layers: bool,
    /// As its GGUF files have it. In safetensors, every family pairs halves.
    pub pairing: Pairing,
    /// Whether its safetensors hold each of a norm's gains less one.
    pub has_centred_gains: bool,
    /// The distance between global layers in a file that has sliding windows and does not state it.
    pub window_period: Option<usize>,
    /// Whether an embedding is multiplied by the square root of its length.
    pub scales_embedding: bool,
    /// In a model of so many layers, scores are scaled as if the heads added up to the residual stream.
    /// No key says so.
    pub layers_with_nominal_heads: Option<usize>,
    /// How its safetensors name experts, if it can have any.
    pub experts: Option<ExpertNames>,
    /// The keys that its files may have besides those of every family.
    pub own_keys: &'static [(&'static str, Known)],
}

const LLAMA: Family = Family {
    name: "llama",
    layers: Architecture::LLAMA,
    extras: Extras::NONE,
    has_one_rope: false,
    has_draft_layers: false,
    pairing: Pairing::Adjacent,
    has_centred_gains: false,
    window_period: None,
    scales_embedding: false,
    layers_with_nominal_heads: None,
    experts: None,
    own_keys: &[],
};

const QWEN3: Family = Family {
    name: "qwen3",
    layers: Architecture { head_norms: true, ..Architecture::LLAMA },
    pairing: Pairing::Halves,
    ..LLAMA
};

const GRANITE: Family = Family {
    name: "granite",
    own_keys: &[
        ("attention.scale", Known::Read),
        ("embedding_scale", Known::Read),
        ("expert_shared_feed_forward_length", Known::OnlyZero),
        ("logit_scale", Known::Read),
        ("residual_scale", Known::Read),
        // In this family it says whether there is any RoPE.
        ("rope.scaling.finetuned", Known::OnlyFlag(true)),
    ],
    ..LLAMA
};

const FAMILIES: &[Family] = &[
    Family { experts: Some(ExpertNames::Mixtral), ..LLAMA },
    Family {
        name: "qwen2",
        layers: Architecture { biases: true, ..Architecture::LLAMA },
        pairing: Pairing::Halves,
        ..LLAMA
    },
    QWEN3,
    Family {
        name: "qwen3moe",
        experts: Some(ExpertNames::Qwen),
        own_keys: &[("expert_feed_forward_length", Known::Read)],
        ..QWEN3
    },
    Family {
        name: "gemma3",
        layers: Architecture {
            head_norms: true,
            post_norms: true,
            activation: Activation::Gelu,
            ..Architecture::LLAMA
        },
        pairing: Pairing::Halves,
        has_centred_gains: true,
        window_period: Some(6),
        scales_embedding: true,
        layers_with_nominal_heads: Some(62),
        own_keys: &[
            ("attention.sliding_window", Known::Read),
            ("attention.sliding_window_pattern", Known::Read),
            ("rope.freq_base_swa", Known::Read),
        ],
        ..LLAMA
    },
    Family {
        name: "mistral3",
        own_keys: &[
            ("attention.temperature_scale", Known::Read),
            ("rope.scaling.yarn_log_multiplier", Known::Read),
        ],
        ..LLAMA
    },
    GRANITE,
    Family { name: "granitemoe", experts: Some(ExpertNames::Granite), ..GRANITE },
    Family {
        name: "glm4_moe",
        extras: Extras { sigmoid_router: true, ..Extras::NONE },
        has_draft_layers: true,
        experts: Some(ExpertNames::Qwen),
        ..LLAMA
    },
    Family {
        name: "gpt_oss",
        layers: Architecture {
            biases: true,
            activation: Activation::ClampedSilu,
            ..Architecture::LLAMA
        },
        extras: Extras { sinks: true, matrix_biases: true, ..Extras::NONE },
        has_one_rope: true,
        experts: Some(ExpertNames::GptOss),
        ..LLAMA
    },
];

impl Family {
    /// The tensors and keys of the extras are known only as safetensors have them.
    pub fn is_read_from_gguf(&self) -> bool {
        self.extras == Extras::NONE
    }

    pub fn named(name: &str) -> Result<&'static Self, Refusal> {
        let family = FAMILIES.iter().find(|family| family.name == name);
        family.ok_or_else(|| unsupported(format!("the architecture {:.64}", name)))
    }
}

/// Refuses `what`, and names every family that GGUF files are read of.
pub(super) fn unsupported(what: String) -> Refusal {
    let names: Vec<_> = FAMILIES
        .iter()
        .filter(|family| family.is_read_from_gguf())
        .map(|family| family.name)
        .collect();
    Refusal::UnsupportedModel { what, supported: names.join(", ") }
}
