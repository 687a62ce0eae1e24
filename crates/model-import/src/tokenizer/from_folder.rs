//! The tokenizer in `tokenizer.json`, with the chat template and the stop tokens from the files beside it.
//!
//! That file spells out a pipeline for Hugging Face's `tokenizers`. It is accepted only if the whole
//! pipeline is one that `scheme` knows.

use std::collections::HashMap;

use serde::Deserialize;
use serde_json::{Value as Json, json};
use tollgate_vm::Token;

use super::declared::{misread_token, overriding_key, withheld_token};
use super::scheme::{Algorithm, PRE_TOKENIZERS, Scheme, SpacePrefix, unsupported};
use super::trained::Description;
use super::vocabulary::{Kind, TURN_ENDS, Vocabulary, damaged};
use super::words::{self, Pattern};
use crate::error::Error;
use crate::folder::config::Config;
use crate::folder::files::Files;
use crate::refusal::Refusal;

#[derive(Deserialize)]
struct TokenizerFile {
    model: Model,
    #[serde(default)]
    added_tokens: Vec<AddedToken>,
    #[serde(default)]
    normalizer: Json,
    #[serde(default)]
    pre_tokenizer: Json,
    #[serde(default)]
    post_processor: Json,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Model {
    r#type: Option<String>,
    /// A map from texts to tokens, if the type is BPE.
    vocab: Json,
    merges: Vec<Merge>,
    byte_fallback: bool,
    ignore_merges: bool,
    continuing_subword_prefix: Option<String>,
    end_of_word_suffix: Option<String>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Merge {
    Spaced(String),
    Pair([String; 2]),
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct AddedToken {
    id: usize,
    content: String,
    special: bool,
    normalized: bool,
    single_word: bool,
    lstrip: bool,
    rstrip: bool,
}

/// The caller has checked the size of the vocabulary in `config`.
pub(super) fn describe(files: &dyn Files, config: &Config) -> Result<Description, Error> {
    let refuse = |cause| files.refuse(cause);
    let optional = |name| files.json::<Json>(name).map(Option::unwrap_or_default);
    let file: TokenizerFile = files.required_json("tokenizer.json")?;
    let algorithm = file.algorithm().map_err(refuse)?;
    let vocabulary = file.vocabulary(algorithm, config.vocabulary).map_err(refuse)?;

    let settings = optional("tokenizer_config.json")?;
    let older_settings = optional("special_tokens_map.json")?;
    let named = |key: &str| {
        let stated = [&settings[key], &older_settings[key]];
        let text = stated.into_iter().find_map(|it| it.as_str().or(it["content"].as_str()));
        let find = |text| vocabulary.texts.iter().rposition(|it| it == text);
        let unknown = || refuse(damaged(format!("its {key} is outside the vocabulary")));
        text.map(|text| find(text).map(|token| token as Token).ok_or_else(unknown)).transpose()
    };
    let generation = optional("generation_config.json")?;
    let ends = [&generation["eos_token_id"], &config.ends].into_iter().find(|it| !it.is_null());
    let other_ends = listed(ends.unwrap_or_default(), config.vocabulary).map_err(refuse)?;
    let end = named("eos_token")?.or(other_ends.first().copied());
    let added_start = file.added_start(config.vocabulary).map_err(refuse)?;
    let start = added_start.or(named("bos_token")?);
    let adds_start = added_start.is_some() || settings["add_bos_token"] == true;
    let [template, tool_template] = templates(files, &settings["chat_template"])?;
    Ok(Description {
        scheme: Scheme { algorithm, adds_start },
        start,
        end: end.ok_or_else(|| refuse(damaged("it has no eos_token")))?,
        other_ends,
        template,
        tool_template,
        vocabulary,
    })
}

/// Refuses a token or a setting by which another file overrides `tokenizer.json`. `transformers` honours
/// them all, but only that one is read here.
pub(crate) fn check_declared_tokens(files: &dyn Files, config: &Config) -> Result<(), Error> {
    let description = describe(files, config)?;
    let settings = files.json("tokenizer_config.json")?.unwrap_or_default();
    if let Some(key) = overriding_key(description.scheme.algorithm, &settings) {
        return Err(files.refuse(Refusal::Unsupported {
            what: format!("{key} in tokenizer_config.json, which overrides tokenizer.json,"),
            advice: "load the tokenizer with transformers and save it, which writes tokenizer.json to agree, \
                     or remove that key, in a copy of the model",
        }));
    }
    for file in ["tokenizer_config.json", "special_tokens_map.json", "added_tokens.json"] {
        let declared = files.json(file)?.unwrap_or_default();
        if let Some(text) = misread_token(&description, &declared) {
            let text = text.escape_debug().to_string();
            return Err(files.refuse(Refusal::Unsupported {
                what: format!("the token {text:.64}, as only {file} declares it,"),
                advice: "declare it alike in tokenizer.json, as saving the tokenizer with transformers does",
            }));
        }
        if let Some(name) = withheld_token(&description, &declared) {
            return Err(files.refuse(Refusal::Unsupported {
                what: format!("a chat template that reads {name}"),
                advice: "write that token's text in the template instead",
            }));
        }
    }
    Ok(())
}

/// The chat template, and the one for conversations with tools. A file of its own takes precedence.
fn templates(files: &dyn Files, in_settings: &Json) -> Result<[Option<String>; 2], Error> {
    if let Some(template) = files.text("chat_template.jinja")? {
        return Ok([Some(template), files.text("additional_chat_templates/tool_use.jinja")?]);
    }
    let of_processor: Json = files.json("chat_template.json")?.unwrap_or_default();
    let stated = if in_settings.is_null() { &of_processor["chat_template"] } else { in_settings };
    let named = |name: &str| {
        stated.as_array()?.iter().find(|entry| entry["name"] == name)?["template"].as_str()
    };
    Ok([stated.as_str().or(named("default")), named("tool_use")].map(|it| it.map(str::to_owned)))
}

/// No token, one, or a list of them.
fn listed(tokens: &Json, vocabulary: usize) -> Result<Vec<Token>, Refusal> {
    match tokens {
        Json::Null => Ok(Vec::new()),
        Json::Array(tokens) => tokens.iter().map(|id| token(id, vocabulary)).collect(),
        id => Ok(vec![token(id, vocabulary)?]),
    }
}

fn token(id: &Json, vocabulary: usize) -> Result<Token, Refusal> {
    let token = id.as_u64().filter(|&id| id < vocabulary as u64).map(|id| id as Token);
    token.ok_or_else(|| damaged(format!("the token {id} is outside the model's vocabulary")))
}

/// The steps of one stage of the pipeline, which has none, one, or a sequence under the key `list`.
fn steps<'a>(stage: &'a Json, list: &str) -> &'a [Json] {
    match stage[list].as_array() {
        Some(steps) => steps,
        None if stage.is_null() => &[],
        None => std::slice::from_ref(stage),
    }
}

impl TokenizerFile {
    fn algorithm(&self) -> Result<Algorithm, Refusal> {
        let Model { r#type, continuing_subword_prefix, end_of_word_suffix, .. } = &self.model;
        if let Some(other) = r#type.as_deref().filter(|&kind| kind != "BPE") {
            return Err(unsupported("the tokenizer", other));
        }
        let mut marks = continuing_subword_prefix.iter().chain(end_of_word_suffix);
        if let Some(mark) = marks.find(|mark| !mark.is_empty()) {
            return Err(unsupported("a tokenizer that marks words with", mark));
        }
        let normalizers = steps(&self.normalizer, "normalizers");
        let cutters = steps(&self.pre_tokenizer, "pretokenizers");
        let known = match (self.model.byte_fallback, self.model.ignore_merges) {
            (true, true) => None,
            (true, false) => {
                space_prefix(normalizers, cutters).map(|prefix| Algorithm::SentencePiece { prefix })
            }
            (false, keeps_known_words) => byte_pairs(normalizers, cutters, keeps_known_words),
        };
        known.ok_or_else(|| unsupported("the normalizer or pre-tokenizer in", "tokenizer.json"))
    }

    /// One token for each of the embedding's `size` rows. Models pad the embedding with rows that no text
    /// spells, and some leave out their last added tokens, which are for images.
    fn vocabulary(&self, algorithm: Algorithm, size: usize) -> Result<Vocabulary, Refusal> {
        let mut texts = vec![String::new(); size];
        let mut kinds = vec![Kind::Control; size];
        let bytes: HashMap<_, _> = (0..=u8::MAX)
            .filter(|_| self.model.byte_fallback)
            .map(|byte| (format!("<0x{byte:02X}>"), Kind::Byte))
            .collect();
        for (text, id) in self.model.vocab.as_object().ok_or_else(|| damaged("it has no vocab"))? {
            let token = token(id, size)? as usize;
            if !texts[token].is_empty() {
                return Err(damaged(format!("the token {token} has two texts")));
            }
            texts[token].clone_from(text);
            kinds[token] = bytes.get(text).copied().unwrap_or(Kind::Normal);
        }
        for added in self.added_tokens.iter().filter(|added| added.id < size) {
            texts[added.id].clone_from(&added.content);
            kinds[added.id] = added.kind(algorithm)?;
        }
        let merges = self.model.merges.iter().map(|merge| match merge {
            Merge::Spaced(pair) => pair.clone(),
            Merge::Pair(pair) => pair.join(" "),
        });
        Ok(Vocabulary { texts, kinds, scores: Vec::new(), merges: merges.collect() })
    }

    /// The token that the post-processor puts before every text.
    fn added_start(&self, vocabulary: usize) -> Result<Option<Token>, Refusal> {
        let unknown = || unsupported("the post-processor in", "tokenizer.json");
        let all = steps(&self.post_processor, "processors");
        // That one only adjusts offsets.
        let step = match Vec::from_iter(all.iter().filter(|it| it["type"] != "ByteLevel"))[..] {
            [] => return Ok(None),
            [step] if step["type"] == "TemplateProcessing" => step,
            _ => return Err(unknown()),
        };
        match step["single"].as_array().ok_or_else(unknown)?.as_slice() {
            [text] if text["Sequence"].is_object() => Ok(None),
            [start, text] if text["Sequence"].is_object() => {
                let name = start["SpecialToken"]["id"].as_str().ok_or_else(unknown)?;
                match listed(&step["special_tokens"][name]["ids"], vocabulary)?[..] {
                    [token] => Ok(Some(token)),
                    _ => Err(unknown()),
                }
            }
            _ => Err(unknown()),
        }
    }
}

impl AddedToken {
    /// The encoder finds an added token only exactly as it is written, so any other is refused.
    fn kind(&self, algorithm: Algorithm) -> Result<Kind, Refusal> {
        let normalizer_changes_it = match algorithm {
            Algorithm::SentencePiece { prefix: SpacePrefix::Always } => true,
            Algorithm::SentencePiece { .. } => self.content.contains([' ', '▁']),
            Algorithm::BytePairs(pre) => pre.composes && !self.content.is_ascii(),
        };
        let depends_on_neighbours = self.single_word || self.lstrip || self.rstrip;
        if depends_on_neighbours || (self.normalized && normalizer_changes_it) {
            return Err(unsupported("inexact matching of the token", &self.content));
        }
        let is_control = self.special || TURN_ENDS.contains(&self.content.as_str());
        Ok(if is_control { Kind::Control } else { Kind::Literal })
    }
}

/// Recognises the ways in which `transformers` has converted SentencePiece over the years.
fn space_prefix(normalizers: &[Json], cutters: &[Json]) -> Option<SpacePrefix> {
    let prepend = json!({"type": "Prepend", "prepend": "▁"});
    let replace = json!({"type": "Replace", "pattern": {"String": " "}, "content": "▁"});
    // Gemma cuts at spaces, after it has replaced them all.
    let is_idle = |step: &Json| {
        step["type"] == "Split" && step["pattern"]["String"] == " " && step["invert"] != true
    };
    match (normalizers, cutters) {
        ([only], _) if *only == replace && cutters.iter().all(is_idle) => Some(SpacePrefix::Never),
        (both, []) if both == [prepend, replace] => Some(SpacePrefix::Always),
        ([], [step])
            if step["type"] == "Metaspace"
                && step["replacement"] == "▁"
                && step["split"] == false =>
        {
            SpacePrefix::of_metaspace(step["prepend_scheme"].as_str()?)
        }
        _ => None,
    }
}

fn byte_pairs(
    normalizers: &[Json],
    cutters: &[Json],
    keeps_known_words: bool,
) -> Option<Algorithm> {
    let composes = match normalizers {
        [] => false,
        [only] if only["type"] == "NFC" => true,
        _ => return None,
    };
    let (last, earlier) = cutters.split_last()?;
    if last["type"] != "ByteLevel" || last["add_prefix_space"] != false {
        return None;
    }
    let expression = |step: &Json| match step["type"].as_str()? {
        "Digits" if step["individual_digits"] == true => Some(words::DIGIT.as_published()),
        "Split" if step["behavior"] == "Isolated" && step["invert"] != true => {
            Some(step["pattern"]["Regex"].as_str()?.replace('\r', r"\r").replace('\n', r"\n"))
        }
        _ => None,
    };
    let mut expressions = earlier.iter().map(expression).collect::<Option<Vec<_>>>()?;
    expressions.extend((last["use_regex"] != false).then(|| words::GPT_2.as_published()));
    let known = PRE_TOKENIZERS.iter().find(|known| {
        (known.composes, known.keeps_known_words) == (composes, keeps_known_words)
            && Vec::from_iter(known.patterns.iter().map(Pattern::as_published)) == expressions
    });
    known.map(Algorithm::BytePairs)
}
