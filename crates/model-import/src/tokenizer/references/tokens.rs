use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::Path;

use base64::prelude::*;
use serde::Deserialize;
use tollgate_vm::Token;
use unicode_normalization::{UnicodeNormalization, is_nfc};

use super::packages::{DEEPSEEK, LLAMA_4, TEKKEN, downloaded, llama_cpp_models, or_skip};
use super::pip::{GEMMA3, SMOLLM2};
use super::{cases, digest, recorded};
use crate::gguf::Gguf;
use crate::refusal::Refusal;
use crate::tokenizer::scheme::{Algorithm, PRE_TOKENIZERS, PreTokenizer};
use crate::tokenizer::trained::TrainedEncoder;
use crate::tokenizer::vocabulary::{Kind, Vocabulary, byte_characters};
use crate::tokenizer::{Tokenizer, from_gguf};
use crate::{Catalog, ModelName};

const SEPARATOR: &str = "\n__ggml_vocab_test__\n";

/// One that adds no start token, as the references do not.
fn open(path: &Path) -> Result<Tokenizer, Refusal> {
    Ok(Tokenizer { start: None, ..Tokenizer::from_gguf(&Gguf::open(path)?, 0)? })
}

fn without_joining_accents(path: &Path) -> TrainedEncoder {
    let description = from_gguf::describe(&Gguf::open(path).unwrap()).unwrap();
    let Algorithm::BytePairs(pre) = description.scheme.algorithm else {
        panic!("it has no such step")
    };
    let pre = Box::leak(Box::new(PreTokenizer { composes: false, ..*pre }));
    TrainedEncoder::new(&description.vocabulary, Algorithm::BytePairs(pre)).unwrap()
}

#[test]
fn every_tokenizer_is_refused_or_matches_llama_cpps_vectors() {
    let Some(folder) = llama_cpp_models() else { return };
    let paths = fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path());
    let mut matched = BTreeSet::new();
    for inputs in paths.filter(|path| path.extension().is_some_and(|end| end == "inp")) {
        let file = inputs.with_extension("");
        let name = file.file_stem().unwrap().to_str().unwrap().replace("ggml-vocab-", "");
        let tokenizer = match open(&file) {
            Err(Refusal::Unsupported { .. }) => continue,
            tokenizer => tokenizer.unwrap(),
        };
        let outputs = fs::read_to_string(inputs.with_extension("out")).unwrap();
        let texts = fs::read_to_string(&inputs).unwrap();
        let (texts, outputs) = (texts.split_terminator(SEPARATOR), outputs.lines());
        assert_eq!(texts.clone().count(), outputs.clone().count(), "{name}");
        // llama.cpp never joins accents to their letters, and Qwen 3.5's own tokenizer does. So a text with
        // loose accents is held to its vector with only that step left out.
        let unjoined = (name == "qwen35").then(|| without_joining_accents(&file));
        for (text, line) in texts.zip(outputs) {
            let expected: Vec<Token> =
                line.split_whitespace().map(|token| token.parse().unwrap()).collect();
            let tokens = match unjoined.as_ref().filter(|_| !is_nfc(text)) {
                Some(unjoined) => {
                    let joined = unjoined
                        .encode(&String::from_iter(text.nfc()), None, &Default::default())
                        .unwrap();
                    assert_eq!(tokenizer.encode(text).unwrap(), joined, "{name}: {text:?}");
                    unjoined.encode(text, None, &Default::default())
                }
                None => tokenizer.encode(text),
            };
            assert_eq!(tokens.unwrap(), expected, "{name}: {text:?}");
        }
        matched.insert(name);
    }
    assert!(matched.contains("llama-spm"));
    // llama.cpp has no vectors for these, which the tests below hold against other programs.
    let recorded_only = ["tekken", "gpt-4o", "deepseek-v3"];
    for pre in &PRE_TOKENIZERS {
        let has_vectors = |name| folder.join(format!("ggml-vocab-{name}.gguf.inp")).exists();
        match recorded_only.contains(&pre.names[0]) {
            true => assert!(!pre.names.iter().any(has_vectors), "{:?} has vectors now", pre.names),
            false => assert!(pre.names.iter().any(|&it| matched.contains(it)), "{:?}", pre.names),
        }
    }
}

/// Tries every string of three fragments.
fn assert_as_recorded(name: &str, encode: impl Fn(&str) -> Vec<Token>) {
    #[derive(Deserialize)]
    struct Cases {
        fragments: Vec<String>,
    }
    let Cases { fragments } = cases();
    let mut lines = String::new();
    for first in &fragments {
        for second in &fragments {
            for third in &fragments {
                lines += &format!("{:?}\n", encode(&format!("{first}{second}{third}")));
            }
        }
    }
    assert_eq!(recorded(name).unwrap(), [digest(&lines)], "{name}");
}

#[test]
fn awkward_text_gets_the_recorded_tokens() {
    let folder = llama_cpp_models();
    let vocabulary = |name| folder.as_ref().map(|it| it.join(format!("ggml-vocab-{name}.gguf")));
    let files = ["llama-bpe", "llama-spm", "qwen2", "qwen35"].map(|name| (name, vocabulary(name)));
    let models = [("smollm", downloaded(&SMOLLM2)), ("gemma3", downloaded(&GEMMA3))];
    for (name, path) in files.into_iter().chain(models) {
        let Some(path) = path else { continue };
        let tokenizer = open(&path).unwrap();
        assert_as_recorded(name, |text| tokenizer.encode(text).unwrap());
    }
}

#[test]
fn smollm2s_own_tokenizer_json_gives_the_recorded_tokens() {
    let tokenizer = Catalog::from_env().tokenizer(&ModelName::Smollm2);
    let Some(tokenizer) = or_skip(tokenizer) else { return };
    assert_as_recorded("smollm", |text| tokenizer.encode(text).unwrap());
}

fn tekken_as_converted(path: &Path) -> Vocabulary {
    const CONTROL_TOKENS: usize = 1_000;
    const TOKENS: usize = 131_072;
    #[derive(Deserialize)]
    struct File {
        vocab: Vec<Entry>,
    }
    #[derive(Deserialize)]
    struct Entry {
        token_bytes: String,
    }
    let File { vocab } = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let ranked = vocab.iter().map(|entry| entry.token_bytes.as_str());
    as_converted(CONTROL_TOKENS, ranked.take(TOKENS - CONTROL_TOKENS))
}

/// Tokens are `ranked`, each in base64, and a GGUF file has every pair that spells one, in that order.
fn as_converted<'a>(control_tokens: usize, ranked: impl Iterator<Item = &'a str>) -> Vocabulary {
    let characters = byte_characters();
    let spell = |token| {
        let bytes = BASE64_STANDARD.decode(token).unwrap();
        bytes.into_iter().map(|byte| characters[usize::from(byte)]).collect::<String>()
    };
    let control = (0..control_tokens).map(|token| format!("<SPECIAL_{token}>"));
    let texts: Vec<_> = control.chain(ranked.map(spell)).collect();
    let ranks: HashMap<&str, u32> = texts.iter().map(String::as_str).zip(0..).collect();
    let mut merges = Vec::new();
    for text in &texts[control_tokens..] {
        let halves = text.char_indices().map(|(place, _)| text.split_at(place));
        let rank = |(left, right)| Some((ranks.get(left)?, ranks.get(right)?, left, right));
        let pairs: BTreeSet<_> = halves.filter_map(rank).collect();
        merges.extend(pairs.into_iter().map(|(_, _, left, right)| format!("{left} {right}")));
    }
    let mut kinds = vec![Kind::Control; control_tokens];
    kinds.resize(texts.len(), Kind::Normal);
    Vocabulary { texts, kinds, scores: Vec::new(), merges }
}

#[test]
fn awkward_text_gets_the_tokens_that_mistrals_program_gives() {
    let Some(path) = downloaded(&TEKKEN) else { return };
    let algorithm = Algorithm::BytePairs(PreTokenizer::named("tekken").unwrap());
    let encoder = TrainedEncoder::new(&tekken_as_converted(&path), algorithm).unwrap();
    assert_as_recorded("tekken", |text| encoder.encode(text, None, &Default::default()).unwrap());
}

#[test]
fn awkward_text_gets_the_tokens_that_metas_program_gives_for_llama_4() {
    let Some(path) = downloaded(&LLAMA_4) else { return };
    let lines = fs::read_to_string(path).unwrap();
    let vocabulary = as_converted(0, lines.lines().map(|line| line.split_once(' ').unwrap().0));
    let algorithm = Algorithm::BytePairs(PreTokenizer::named("llama4").unwrap());
    let encoder = TrainedEncoder::new(&vocabulary, algorithm).unwrap();
    assert_as_recorded("llama4", |text| encoder.encode(text, None, &Default::default()).unwrap());
}

#[test]
fn deepseeks_tokenizer_json_gives_the_recorded_tokens() {
    let Some(path) = downloaded(&DEEPSEEK) else { return };
    let folder = tempfile::tempdir().unwrap();
    let config = serde_json::json!({
        "model_type": "llama", "num_hidden_layers": 1, "hidden_size": 32, "intermediate_size": 32,
        "num_attention_heads": 1, "max_position_embeddings": 64, "vocab_size": 129_280, "eos_token_id": 1,
    });
    fs::write(folder.path().join("config.json"), config.to_string()).unwrap();
    fs::copy(path, folder.path().join("tokenizer.json")).unwrap();
    let tokenizer = Catalog::from_env().tokenizer(&ModelName::Gguf(folder.path().into())).unwrap();
    assert_as_recorded("deepseek-v3", |text| tokenizer.encode(text).unwrap());
}

/// In quadratic time, any of these would take hours.
#[test]
fn a_megabyte_without_a_break_comes_back_whole() {
    let Some(folder) = llama_cpp_models() else { return };
    for (name, space) in [("llama-bpe", ""), ("llama-spm", " ")] {
        let tokenizer = open(&folder.join(format!("ggml-vocab-{name}.gguf"))).unwrap();
        for unit in [" ", "a", " \n", "7", "\u{301}"] {
            let text = unit.repeat((1 << 20) / unit.len());
            let decoded = tokenizer.decode(&tokenizer.encode(&text).unwrap()).unwrap();
            assert!(decoded.strip_prefix(space) == Some(&text), "{name}: {unit:?}");
        }
    }
}
