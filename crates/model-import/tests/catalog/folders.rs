//! Folders of safetensors. `testing/bench/fidelity/folders.py` holds their logits against `transformers`.

use proptest::prelude::*;
use proptest::sample::{Index, select};
use safetensors::Dtype;
use serde_json::{Value, json};
use tollgate_model_import::{Catalog, Message};

use crate::families::{BIASES, HEAD_NORMS, gemma3, of_family};
use crate::saved::{Folder, Saved, TEMPLATE, assert_fails};
use crate::specimen::{F32, Specimen, Tensor, VOCABULARY, float};

const CONFIG: &str = "config.json";
const TOKENIZER: &str = "tokenizer.json";

fn in_f32(mut specimen: Specimen) -> Specimen {
    specimen.tensors.extend(Specimen::new(F32).tensors);
    // Tensors of one size would be equal, and could then be mixed up unnoticed.
    for (number, tensor) in (0_u8..).zip(specimen.tensors.values_mut()) {
        tensor.scale(1.0 + f32::from(number) / 16.0);
    }
    specimen
}

pub fn saved_gemma3() -> Saved {
    let keys = json!({"sliding_window": 8, "query_pre_attn_scalar": 16});
    Saved::of(&in_f32(gemma3()), "gemma3_text").with(CONFIG, keys)
}

#[track_caller]
fn assert_same_root(folder: Folder, specimen: &Specimen) {
    assert_eq!(folder.model().unwrap().root(), specimen.on_disk().model().unwrap().root());
}

#[test]
fn every_family_has_the_root_of_its_gguf_file() {
    for (model_type, specimen) in [
        ("llama", of_family("llama", &[])),
        ("mistral", of_family("llama", &[])),
        ("ministral3", of_family("mistral3", &[])),
        ("qwen2", of_family("qwen2", &BIASES)),
        ("qwen3", of_family("qwen3", &HEAD_NORMS)),
    ] {
        let specimen = in_f32(specimen);
        assert_same_root(Saved::of(&specimen, model_type).on_disk(), &specimen);
    }
    assert_same_root(saved_gemma3().on_disk(), &in_f32(gemma3()));
}

#[test]
fn a_saved_output_is_used_even_if_the_configuration_ties_it() {
    let specimen =
        in_f32(Specimen::new(F32).with_tensor("output.weight", Tensor::new(VOCABULARY, 32, F32)));
    assert_same_root(Saved::of(&specimen, "llama").on_disk(), &specimen);
}

#[test]
fn neither_shards_nor_the_encoding_change_the_root() {
    for (dtype, shards) in [(Dtype::F32, 3), (Dtype::F16, 1), (Dtype::BF16, 2)] {
        assert_same_root(Saved { dtype, shards, ..Saved::llama() }.on_disk(), &Specimen::new(F32));
    }
}

#[test]
fn a_multimodal_model_is_imported_as_its_language_model() {
    let stretch = json!({"full_attention": {"rope_type": "linear", "factor": 8.0}});
    let mut saved = saved_gemma3().with(CONFIG, json!({"rope_parameters": stretch}));
    saved.json.insert(CONFIG, json!({"model_type": "gemma3", "text_config": saved.json[CONFIG]}));
    let nested = |(name, tensor)| (format!("language_model.{name}"), tensor);
    saved.tensors = saved.tensors.into_iter().map(nested).collect();
    saved.tensors.insert("vision_tower.patches".into(), (vec![1, 1, 1, 1], vec![0.0]));
    let specimen = in_f32(gemma3()).with("gemma3.rope.scaling.factor", float(8.0));
    assert_same_root(saved.on_disk(), &specimen);
}

#[test]
fn the_text_model_inside_qwen3_vl_has_the_root_of_qwen3() {
    let specimen = in_f32(of_family("qwen3", &HEAD_NORMS));
    let axes =
        json!({"rope_type": "default", "mrope_section": [4, 2, 2], "mrope_interleaved": true});
    let mut saved =
        Saved::of(&specimen, "qwen3_vl_text").with(CONFIG, json!({"rope_scaling": axes}));
    saved.json.insert(CONFIG, json!({"model_type": "qwen3_vl", "text_config": saved.json[CONFIG]}));
    let nested =
        |(name, tensor): (String, _)| (name.replace("model.", "model.language_model."), tensor);
    saved.tensors = saved.tensors.into_iter().map(nested).collect();
    saved.tensors.insert("model.visual.pos_embed.weight".into(), (vec![1, 1], vec![0.0]));
    assert_same_root(saved.on_disk(), &specimen);
}

#[test]
fn llama_3s_stretch_slows_each_pair_as_its_formula_says() {
    let frequencies =
        |saved: Saved| saved.on_disk().model().unwrap().weights().frequencies(0)[..8].to_vec();
    let stretch = json!({"rope_scaling": {"rope_type": "llama3", "factor": 8, "low_freq_factor": 1,
        "high_freq_factor": 4, "original_max_position_embeddings": 48}});
    let stretched = frequencies(Saved::llama().with(CONFIG, stretch));
    for (plain, stretched) in frequencies(Saved::llama()).into_iter().map(f64::from).zip(stretched)
    {
        let smooth = ((48.0 * plain / 2_f64.powi(32) - 1.0) / 3.0).clamp(0.0, 1.0);
        let expected = (1.0 - smooth) * plain / 8.0 + smooth * plain;
        assert!((f64::from(stretched) - expected).abs() < 2.0, "{stretched} is not {expected}");
    }
}

#[test]
fn the_context_ends_with_a_window_that_the_engine_would_not_slide() {
    let context = |saved: Saved| saved.on_disk().model().unwrap().shape().context;
    let windowed = |kind, vectors| {
        Saved::of(&in_f32(of_family(kind, vectors)), kind)
            .with(CONFIG, json!({"sliding_window": 40}))
    };
    assert_eq!(context(windowed("mistral", &[])), 40);
    assert_eq!(context(windowed("qwen2", &BIASES)), 64);
    assert_eq!(
        context(windowed("qwen2", &BIASES).with(CONFIG, json!({"use_sliding_window": true}))),
        40
    );
}

#[test]
fn a_configuration_that_would_be_run_wrongly_is_refused_by_name() {
    for (keys, expected) in [
        (json!({"model_type": "granitemoe", "num_local_experts": 32}), "a mixture of experts"),
        (json!({"model_type": "gpt2"}), "the architecture gpt2"),
        (json!({"architectures": ["LlamaForSequenceClassification"]}), "the class Llama"),
        (json!({"auto_map": {"AutoModelForCausalLM": "own.Model"}}), "its own code"),
        (json!({"quantization_config": {"quant_method": "awq"}}), "quantization_config"),
        (json!({"hidden_act": "gelu"}), "hidden_act"),
        (json!({"final_logit_softcapping": 30}), "final_logit_softcapping"),
        (json!({"partial_rotary_factor": 0.5}), "partial_rotary_factor"),
        (json!({"rope_scaling": {"type": "dynamic", "factor": 2}}), "dynamic"),
        (json!({"hidden_size": null}), "hidden_size is missing"),
        (json!({"hidden_size": "32"}), "hidden_size = \"32\" is not supported"),
        (json!({"vocab_size": u32::MAX}), "vocabulary"),
    ] {
        let folder = Saved::llama().with(CONFIG, keys).on_disk();
        assert_fails(folder.model(), expected);
        assert_fails(folder.tokenizer(), expected);
    }
}

#[test]
fn a_tokenizer_that_would_give_other_tokens_is_refused() {
    let closing = json!([{"Sequence": {}}, {"SpecialToken": {"id": "</s>"}}]);
    for (keys, expected) in [
        (json!({"model": {"type": "Unigram", "vocab": [["a", 0]]}}), "the tokenizer Unigram"),
        (json!({"normalizer": {"type": "Lowercase"}}), "normalizer"),
        (json!({"pre_tokenizer": {"type": "Whitespace"}}), "pre-tokenizer"),
        (
            json!({"post_processor": {"type": "TemplateProcessing", "single": closing}}),
            "post-processor",
        ),
        (json!({"added_tokens": [{"id": 2, "content": "</s>", "rstrip": true}]}), "the token </s>"),
    ] {
        assert_fails(Saved::llama().with(TOKENIZER, keys).on_disk().model(), expected);
    }
}

/// The expected tokens are those of Hugging Face's `tokenizers`.
#[test]
fn each_conversion_of_sentencepiece_adds_its_own_spaces() {
    let metaspace = |scheme: &str| {
        let step = json!({"type": "Metaspace", "replacement": "▁", "prepend_scheme": scheme, "split": false});
        json!({"normalizer": null, "pre_tokenizer": step})
    };
    let gemma = json!({
        "normalizer": {"type": "Replace", "pattern": {"String": " "}, "content": "▁"},
        "pre_tokenizer": {"type": "Split", "pattern": {"String": " "}, "behavior": "MergedWithPrevious"},
    });
    for (keys, expected) in [
        (json!({}), &[1, 7, 2, 7, 2, 3, 7, 41][..]),
        (metaspace("always"), &[1, 7, 2, 7, 2, 7, 41]),
        (metaspace("first"), &[1, 7, 2, 4, 5, 2, 7, 41]),
        (gemma, &[1, 4, 5, 2, 4, 5, 2, 7, 41]),
    ] {
        let tokenizer = Saved::llama().with(TOKENIZER, keys).on_disk().tokenizer().unwrap();
        assert_eq!(tokenizer.encode("hi</s>hi</s> hi!").unwrap(), expected);
    }
}

#[test]
fn the_template_and_the_stop_tokens_are_found_wherever_they_are_saved() {
    let chat = |folder: Folder| {
        folder.tokenizer().unwrap().encode_chat(&[Message::new("user", "hi")]).unwrap()
    };
    assert_eq!(chat(Saved::llama().on_disk()), [1, 7, 18]);
    let list = json!({"chat_template": [{"name": "rag", "template": "i"}, {"name": "default", "template": "h"}]});
    let listed = Saved::llama().with("tokenizer_config.json", list);
    assert_eq!(chat(listed.on_disk()), [6]);
    let mut files = listed.files();
    files.insert("chat_template.jinja".into(), TEMPLATE.into());
    assert_eq!(chat(Folder::new(&files)), [1, 7, 18]);

    let stopping = Saved::llama().with("generation_config.json", json!({"eos_token_id": [9, 5]}));
    assert_eq!(stopping.on_disk().tokenizer().unwrap().stop_tokens(), [2, 5, 9]);
}

#[test]
fn files_that_windows_has_saved_read_as_clean_ones_or_are_told_their_encoding() {
    let mut files = Saved { shards: 2, ..Saved::llama() }.files();
    files.insert("chat_template.jinja".into(), TEMPLATE.into());
    let clean = Folder::new(&files);
    for (_, bytes) in files.iter_mut().filter(|(name, _)| !name.ends_with(".safetensors")) {
        *bytes = format!("\u{feff}{}", str::from_utf8(bytes).unwrap().replace('\n', "\r\n")).into();
    }
    let windows = Folder::new(&files);
    assert_eq!(windows.model().unwrap().root(), clean.model().unwrap().root());
    assert_eq!(windows.tokenizer().unwrap().digest(), clean.tokenizer().unwrap().digest());

    files.insert(CONFIG.into(), "\u{feff}{}".encode_utf16().flat_map(u16::to_le_bytes).collect());
    assert_fails(Folder::new(&files).model(), "save the file as UTF-8");
}

#[test]
fn a_file_that_is_missing_or_broken_is_named() {
    let whole = Saved { shards: 2, ..Saved::llama() }.files();
    let shard = "model-00002-of-00002.safetensors";
    for name in [CONFIG, TOKENIZER, shard] {
        let mut files = whole.clone();
        files.remove(name);
        assert_fails(Folder::new(&files).model(), &format!("it has no {name}"));
    }
    let escaping = br#"{"weight_map": {"a": "../model.safetensors"}}"#;
    let cuts =
        [0, 7, 100, whole[shard].len() - 1].map(|len| (shard, &whole[shard][..len], "cut short"));
    let others: [(_, &[u8], _); 4] = [
        (shard, b"version https://git-lfs", "git lfs pull"),
        (shard, &[0xff; 16], "its header claims"),
        (CONFIG, b"{\n,", "line 2"),
        ("model.safetensors.index.json", escaping, "beside it"),
    ];
    for (name, bytes, expected) in cuts.into_iter().chain(others) {
        let mut files = whole.clone();
        files.insert(name.into(), bytes.into());
        assert_fails(Folder::new(&files).model(), expected);
        assert_fails(Folder::new(&files).model(), name);
    }
}

#[test]
fn a_folder_goes_by_its_whole_name_and_is_imported_again_when_it_changes() {
    let folder = Saved::llama().on_disk();
    assert!(folder.name().title().ends_with("-1.7B"));
    let before = folder.model().unwrap().root();
    let mut files = Saved::llama().with(CONFIG, json!({"rope_theta": 500})).files();
    files.retain(|name, _| name == CONFIG);
    folder.write(&files);
    assert_ne!(folder.model().unwrap().root(), before);
}

/// The JSON pointer of every value inside `json`, but for most of the vocabulary.
fn pointers(json: &Value) -> Vec<String> {
    let members =
        json.as_object().into_iter().flatten().map(|(key, it)| (key.replace('/', "~1"), it));
    let elements =
        (0..).map(|index: u32| index.to_string()).zip(json.as_array().into_iter().flatten());
    let within = |(key, child): (String, _)| {
        pointers(child).into_iter().chain([String::new()]).map(move |rest| format!("/{key}{rest}"))
    };
    members.chain(elements).take(24).flat_map(within).collect()
}

proptest! {
    #[test]
    fn a_mutated_folder_opens_or_is_refused_and_never_panics(
        file in select(vec![CONFIG, TOKENIZER, "tokenizer_config.json"]),
        stretch in select(vec!["linear", "llama3", "yarn"]),
        place: Index,
        value in select(vec!["null", "0", "1", "-1", "1e-30", "2e9", "1e300", "4294967295", "true", "\"\"", "[]", "{}"]),
    ) {
        let keys = json!({"rope_scaling": {"rope_type": stretch, "factor": 8, "low_freq_factor": 1,
            "high_freq_factor": 4, "original_max_position_embeddings": 48}});
        let mut saved = if stretch == "linear" { saved_gemma3() } else { Saved::llama() }.with(CONFIG, keys);
        let json = saved.json.get_mut(file).unwrap();
        let pointer: String = place.get(&pointers(json)).clone();
        *json.pointer_mut(&pointer).unwrap() = value.parse().unwrap();
        let folder = saved.on_disk();
        if let Ok(model) = folder.model() {
            prop_assert_eq!(folder.tokenizer().unwrap().vocabulary() as usize, model.shape().vocabulary);
        }
    }
}

#[test]
fn files_that_transformers_reads_otherwise_make_no_new_model_but_a_registered_one_still_opens() {
    const SETTINGS: &str = "tokenizer_config.json";
    const ORIGINAL: &str = "original_max_position_embeddings";
    let check = |folder: &Folder| Catalog::from_env().check_meaning(&folder.name());
    let declared =
        |id: &str, text| json!({"added_tokens_decoder": {id: {"content": text, "special": true}}});
    let yarn = json!({"rope_type": "yarn", "factor": 2, ORIGINAL: 32});
    for (file, keys, named) in [
        (SETTINGS, declared("4", "h"), "the token h"),
        (SETTINGS, declared("2", "<end>"), "the token <end>"),
        (SETTINGS, json!({"additional_special_tokens": ["i"]}), "the token i"),
        (SETTINGS, json!({"extra_special_tokens": {"turn_token": "i"}}), "the token i"),
        (SETTINGS, json!({"bos_token": "i", "chat_template": "{{ bos_token }}"}), "the token i"),
        ("special_tokens_map.json", json!({"additional_special_tokens": ["i"]}), "the token i"),
        (SETTINGS, json!({"pad_token": "</s>", "chat_template": "{{ pad_token }}"}), "pad_token"),
        ("added_tokens.json", json!({"h": 4}), "the token h"),
        (SETTINGS, json!({"add_prefix_space": false}), "add_prefix_space"),
        (SETTINGS, json!({"add_prefix_space": true, "legacy": false}), "add_prefix_space"),
        (SETTINGS, json!({"split_special_tokens": true}), "split_special_tokens"),
        (SETTINGS, json!({"fast_tokenizer_files": ["tokenizer.4.0.json"]}), "fast_tokenizer_files"),
        (CONFIG, json!({"transformers_weights": "tuned.safetensors"}), "transformers_weights"),
        (CONFIG, json!({"configuration_files": ["config.4.0.json"]}), "configuration_files"),
        ("adapter_config.json", json!({"peft_type": "LORA"}), "adapter"),
        (CONFIG, json!({"rope_scaling": yarn, ORIGINAL: 16}), ORIGINAL),
        (
            CONFIG,
            json!({"model_type": "mistral", "use_sliding_window": false}),
            "use_sliding_window",
        ),
    ] {
        let folder = Saved::llama().with(file, keys).on_disk();
        assert_fails(check(&folder), named);
        folder.model().and(folder.tokenizer()).unwrap();
    }
    let agreeing = (Saved::llama().with(SETTINGS, declared("2", "</s>")))
        .with(SETTINGS, json!({"add_prefix_space": true, "legacy": true}))
        .with(CONFIG, json!({"transformers_weights": "model.safetensors"}));
    check(&agreeing.with(CONFIG, json!({"rope_scaling": yarn, ORIGINAL: 32})).on_disk()).unwrap();
}

/// Stated limit B40. A Mistral has no such key in `transformers`, so its window holds either way.
#[test]
#[should_panic(expected = "it keeps its old reading")]
fn a_registered_model_is_read_as_transformers_reads_it() {
    let root = |keys| {
        let mistral = json!({"model_type": "mistral", "sliding_window": 8});
        Saved::llama().with(CONFIG, mistral).with(CONFIG, keys).on_disk().model().unwrap().root()
    };
    let is_ignored = root(json!({"use_sliding_window": false})) == root(json!({}));
    assert!(is_ignored, "it keeps its old reading");
}

#[test]
fn a_count_that_is_no_whole_number_is_called_so() {
    for layers in [json!(1.0), json!("1")] {
        let saved = Saved::llama().with(CONFIG, json!({"num_hidden_layers": layers}));
        assert_fails(saved.on_disk().model(), "write a whole number");
    }
}
