//! The text files of a Hugging Face model, imported beside sound weights and then used in a chat.
//! An input is a JSON object from each file's name to its content.

#![no_main]
#![expect(dead_code, reason = "the tests use the rest")]

#[path = "../../../crates/model-import/tests/catalog/saved.rs"]
mod saved;
#[path = "../../../crates/model-import/tests/catalog/specimen.rs"]
mod specimen;

use std::sync::LazyLock;

use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use saved::{Files, Folder, Saved};
use serde_json::{Map, Value, json};
use specimen::{F32, Specimen, Tensor};
use tollgate_fuzz::json::JsonMutator;
use tollgate_model_import::{Conversation, Message};

const CONFIG: &str = "config.json";
/// No other is written, since a name could lead out of the folder.
const NAMES: [&str; 7] = [
    CONFIG,
    "tokenizer.json",
    "tokenizer_config.json",
    "special_tokens_map.json",
    "generation_config.json",
    "chat_template.json",
    "chat_template.jinja",
];
const TOOL_TEMPLATE: &str = "{{ tools | tojson }}{{ strftime_now('%d %b') }}{% for m in messages %}\
    {{ m.content.strip()[:99] }}{% for c in m.tool_calls or [] %}<c>{\"name\": \"{{ c.function.name }}\", \
    \"arguments\": {{ c.function.arguments | tojson(indent=none) }}}</c>{% endfor %}</s>{% endfor %}";
/// The vectors that each family's layer has beside a Llama's.
const FAMILIES: [(&str, &[(&str, u64)]); 4] = [
    ("llama", &[]),
    ("qwen2", &[("attn_q.bias", 32), ("attn_k.bias", 16), ("attn_v.bias", 16)]),
    ("qwen3", &[("attn_q_norm.weight", 16), ("attn_k_norm.weight", 16)]),
    (
        "gemma3_text",
        &[
            ("attn_q_norm.weight", 16),
            ("attn_k_norm.weight", 16),
            ("post_attention_norm.weight", 32),
            ("post_ffw_norm.weight", 32),
        ],
    ),
];

static WEIGHTS: LazyLock<[Vec<u8>; 4]> =
    LazyLock::new(|| FAMILIES.map(|it| of_family(it).files().remove("model.safetensors").unwrap()));
static MUTATOR: LazyLock<JsonMutator> = LazyLock::new(|| {
    JsonMutator::new(&seeds(), &["model-import/src/folder", "model-import/src/tokenizer"])
});

fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    MUTATOR.mutate(data, size, max_size, seed)
});

fuzz_target!(init: tollgate_fuzz::sow("folders", seeds().iter().map(Value::to_string)), |bytes: &[u8]| {
    let Ok(input) = serde_json::from_slice::<Value>(bytes) else { return };
    let family = FAMILIES.iter().position(|it| input[CONFIG]["model_type"] == it.0);
    let mut files = Files::from([("model.safetensors".into(), WEIGHTS[family.unwrap_or(0)].clone())]);
    for name in NAMES {
        let text = input.get(name).map(|it| it.as_str().map_or_else(|| it.to_string(), String::from));
        files.extend(text.map(|text| (name.into(), text.into())));
    }
    let folder = Folder::new(&files);
    _ = folder.model();
    let Ok(tokenizer) = folder.tokenizer() else { return };
    let chat = Conversation::new(vec![Message::new("user", "hi é</s>\0")]);
    _ = tokenizer.decode(&tokenizer.encode_conversation(&chat).unwrap_or_default());
    let tools = vec![json!({"type": "function", "function": {"name": "f"}}).into()];
    if let Ok((chat, _)) = tokenizer.adapt_tools(Conversation { tools, ..chat }, false) {
        _ = tokenizer.encode_conversation(&chat);
    }
});

fn of_family((model_type, vectors): (&str, &[(&str, u64)])) -> Saved {
    let add = |specimen: Specimen, &(name, len): &(&str, u64)| {
        specimen.with_tensor(&format!("blk.0.{name}"), Tensor::filled(len, 0.5))
    };
    Saved::of(&vectors.iter().fold(Specimen::new(F32), add), model_type)
}

fn seeds() -> Vec<Value> {
    let [llama, qwen2, qwen3, gemma3] = FAMILIES.map(of_family);
    let llama3 = json!({"rope_type": "llama3", "factor": 8, "low_freq_factor": 1, "high_freq_factor": 4,
        "original_max_position_embeddings": 16});
    let yarn = json!({"rope_type": "yarn", "factor": 4, "original_max_position_embeddings": 16});
    let metaspace =
        json!({"type": "Metaspace", "replacement": "▁", "split": false, "prepend_scheme": "first"});
    let models = [
        llama
            .with(CONFIG, json!({"rope_scaling": llama3}))
            .with("generation_config.json", json!({"eos_token_id": [2, 0]})),
        qwen2.with("tokenizer_config.json", json!({"chat_template": TOOL_TEMPLATE})),
        qwen3
            .with(CONFIG, json!({"rope_scaling": yarn}))
            .with("tokenizer.json", json!({"normalizer": null, "pre_tokenizer": metaspace})),
        gemma3.with(CONFIG, json!({"sliding_window": 8, "query_pre_attn_scalar": 16})),
    ];
    let texts = |saved: Saved| {
        let folder = saved.on_disk();
        folder.model().and(folder.tokenizer()).expect("a seed is a sound model");
        Map::from_iter(saved.json.into_iter().map(|(name, json)| (name.into(), json))).into()
    };
    models.map(texts).into()
}
