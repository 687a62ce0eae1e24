//! A [`Specimen`] as `transformers` would save it, whose parts a test can change before it is written.

use std::collections::BTreeMap;
use std::fs;

use safetensors::Dtype;
use safetensors::tensor::TensorView;
use serde_json::{Map, Value, json};
use tempfile::TempDir;
use tollgate_model::Model;
use tollgate_model_import::{Catalog, Error, ModelName, Tokenizer};

use crate::specimen::{F32, Specimen, VOCABULARY, WORDS};

pub type Files = BTreeMap<String, Vec<u8>>;

pub const TEMPLATE: &str = "{{ bos_token }}{% for m in messages %}{{ m.content }}\n{% endfor %}";

/// The parts of a tensor's name in GGUF, and in safetensors.
const RENAMED: [(&str, &str); 17] = [
    ("output", "lm_head"),
    ("token_embd", "embed_tokens"),
    ("output_norm", "norm"),
    ("blk", "layers"),
    ("attn_norm", "input_layernorm"),
    ("attn_q", "self_attn.q_proj"),
    ("attn_k", "self_attn.k_proj"),
    ("attn_v", "self_attn.v_proj"),
    ("attn_output", "self_attn.o_proj"),
    ("attn_q_norm", "self_attn.q_norm"),
    ("attn_k_norm", "self_attn.k_norm"),
    ("ffn_norm", "post_attention_layernorm"),
    ("ffn_gate", "mlp.gate_proj"),
    ("ffn_up", "mlp.up_proj"),
    ("ffn_down", "mlp.down_proj"),
    ("post_attention_norm", "post_attention_layernorm"),
    ("post_ffw_norm", "post_feedforward_layernorm"),
];

pub struct Saved {
    pub json: BTreeMap<&'static str, Value>,
    /// Each tensor's shape and numbers.
    pub tensors: BTreeMap<String, (Vec<usize>, Vec<f32>)>,
    /// Further tensors, each with a type of its own, its shape and its bytes. They go in the first shard.
    pub coded: BTreeMap<String, (Dtype, Vec<usize>, Vec<u8>)>,
    pub dtype: Dtype,
    pub shards: usize,
}

impl Saved {
    pub fn llama() -> Self {
        Self::of(&Specimen::new(F32), "llama")
    }

    /// Undoes what llama.cpp's converter does to the tensors, which must be in [`F32`].
    pub fn of(specimen: &Specimen, model_type: &str) -> Self {
        let is_gemma = model_type == "gemma3_text";
        let is_permuted =
            ["llama", "mistral", "ministral3", "mixtral", "granitemoe"].contains(&model_type);
        let mut tensors = BTreeMap::new();
        for (name, tensor) in &specimen.tensors {
            let mut numbers =
                Vec::from_iter(tensor.data.as_chunks().0.iter().copied().map(f32::from_le_bytes));
            if is_gemma && name.contains("norm") {
                numbers.iter_mut().for_each(|gain| *gain -= 1.0);
            }
            if is_permuted && (name.contains("attn_q.") || name.contains("attn_k.")) {
                let rows = Vec::from_iter(numbers.chunks(32));
                let source = |row: usize| rows[row / 16 * 16 + row % 8 * 2 + row % 16 / 8];
                numbers = (0..rows.len()).flat_map(source).copied().collect();
            }
            let parts = name.split('.').map(|part| match part {
                "ffn_norm" if is_gemma => "pre_feedforward_layernorm",
                _ => RENAMED.iter().find(|names| names.0 == part).map_or(part, |names| names.1),
            });
            let shape = [tensor.rows as usize, tensor.columns as usize];
            let shape = shape[usize::from(tensor.rows == 1)..].to_vec();
            tensors.insert(format!("model.{}", Vec::from_iter(parts).join(".")), (shape, numbers));
        }
        let config = json!({
            "model_type": model_type, "num_hidden_layers": 1, "max_position_embeddings": 64,
            "hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 2,
            "num_key_value_heads": 1, "head_dim": 16, "rms_norm_eps": 1e-5, "rope_theta": 10_000,
            "vocab_size": VOCABULARY, "tie_word_embeddings": true, "a_publishers_note": [1],
        });
        let settings = json!({"bos_token": "<s>", "eos_token": {"content": "</s>"}, "chat_template": TEMPLATE});
        let json = [
            ("config.json", config),
            ("tokenizer.json", tokenizer()),
            ("tokenizer_config.json", settings),
        ];
        Self { json: json.into(), tensors, coded: BTreeMap::new(), dtype: Dtype::F32, shards: 1 }
    }

    /// Sets these `keys` in a JSON `file`.
    pub fn with(mut self, file: &'static str, keys: Value) -> Self {
        for (key, value) in keys.as_object().unwrap() {
            self.json.entry(file).or_default()[key] = value.clone();
        }
        self
    }

    pub fn files(&self) -> Files {
        let text =
            |(name, json): (&&str, _)| (name.to_string(), serde_json::to_vec_pretty(json).unwrap());
        let mut files: Files = self.json.iter().map(text).collect();
        let mut weight_map = Map::new();
        for shard in 0..self.shards {
            let file = match self.shards {
                1 => "model.safetensors".to_owned(),
                count => format!("model-{:05}-of-{count:05}.safetensors", shard + 1),
            };
            let tensors = Vec::from_iter(self.tensors.iter().skip(shard).step_by(self.shards));
            let bytes =
                Vec::from_iter(tensors.iter().map(|(_, (_, numbers))| self.encode(numbers)));
            let views = tensors.iter().zip(&bytes).map(|((name, (shape, _)), bytes)| {
                weight_map.insert(name.to_string(), file.as_str().into());
                (*name, TensorView::new(self.dtype, shape.clone(), bytes).unwrap())
            });
            let coded =
                self.coded.iter().filter(|_| shard == 0).map(|(name, (dtype, shape, bytes))| {
                    (name, TensorView::new(*dtype, shape.clone(), bytes).unwrap())
                });
            let content = safetensors::serialize(views.chain(coded), None).unwrap();
            files.insert(file, content);
        }
        if self.shards > 1 {
            let index = json!({"weight_map": weight_map}).to_string();
            files.insert("model.safetensors.index.json".into(), index.into());
        }
        files
    }

    /// A specimen's numbers have 8 bits, so every encoding holds them exactly.
    fn encode(&self, numbers: &[f32]) -> Vec<u8> {
        let encode = |number: &f32| match (self.dtype, number.to_bits()) {
            (Dtype::F16, bits @ 1..) => {
                let half = (bits >> 31 << 15) | ((bits << 1 >> 14) - ((127 - 15) << 10));
                half.to_le_bytes()[..2].to_vec()
            }
            (Dtype::F16 | Dtype::BF16, bits) => bits.to_le_bytes()[2..].to_vec(),
            (_, bits) => bits.to_le_bytes().to_vec(),
        };
        numbers.iter().flat_map(encode).collect()
    }

    pub fn on_disk(&self) -> Folder {
        Folder::new(&self.files())
    }
}

fn tokenizer() -> Value {
    let bytes = (0..=255).map(|byte| format!("<0x{byte:02X}>"));
    let texts = WORDS.into_iter().map(String::from).chain(bytes);
    let vocab: Map<_, _> = texts.zip((0..).map(Value::from)).collect();
    let added = [1, 2].map(|id| json!({"id": id, "content": WORDS[id], "special": true}));
    json!({
        "model": {"type": "BPE", "byte_fallback": true, "vocab": vocab, "merges": ["▁ h", ["▁h", "i"]]},
        "added_tokens": added,
        "normalizer": {"type": "Sequence", "normalizers": [
            {"type": "Prepend", "prepend": "▁"},
            {"type": "Replace", "pattern": {"String": " "}, "content": "▁"},
        ]},
        "post_processor": {
            "type": "TemplateProcessing",
            "single": [{"SpecialToken": {"id": "<s>"}}, {"Sequence": {"id": "A"}}],
            "special_tokens": {"<s>": {"ids": [1]}},
        },
    })
}

/// A folder, with an empty cache of its own.
pub struct Folder(TempDir);

impl Folder {
    pub fn new(files: &Files) -> Self {
        let folder = Self(TempDir::with_suffix("-1.7B").unwrap());
        folder.write(files);
        folder
    }

    pub fn write(&self, files: &Files) {
        files.iter().for_each(|(name, bytes)| fs::write(self.0.path().join(name), bytes).unwrap());
    }

    pub fn name(&self) -> ModelName {
        self.0.path().display().to_string().into()
    }

    pub fn model(&self) -> Result<Model, Error> {
        Catalog::at(self.0.path().join("cache")).model(&self.name())
    }

    pub fn tokenizer(&self) -> Result<Tokenizer, Error> {
        Catalog::at(self.0.path().join("cache")).tokenizer(&self.name())
    }
}

#[track_caller]
pub fn assert_fails<T>(result: Result<T, Error>, expected: &str) {
    let error = result.err().unwrap_or_else(|| panic!("nothing said {expected:?}")).to_string();
    assert!(error.contains(expected), "{error:?} does not say {expected:?}");
    assert!(error.contains("; ") && !error.contains('\n'), "{error:?} is not one line of advice");
}
