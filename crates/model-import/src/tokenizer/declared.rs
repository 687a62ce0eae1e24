//! The tokens and settings that the files beside `tokenizer.json` declare, held against that file.

use std::collections::HashMap;

use serde_json::Value as Json;

use super::scheme::{Algorithm, SpacePrefix};
use super::trained::Description;
use super::vocabulary::{Kind, Vocabulary};

/// A token that `transformers` would read otherwise than `read` has it, because of the file `declared`.
pub(super) fn misread_token<'a>(read: &Description, declared: &'a Json) -> Option<&'a str> {
    let Vocabulary { texts, kinds, .. } = &read.vocabulary;
    let tokens: HashMap<&str, usize> = texts.iter().map(String::as_str).zip(0..).collect();
    let kind = |text: &str| tokens.get(text).map(|&token| kinds[token]);
    let is_unmarked = |text: &&str| kind(text).is_some_and(|kind| kind != Kind::Control);
    let is_in_template =
        |word: &str| read.template.iter().chain(&read.tool_template).any(|it| it.contains(word));
    let added_otherwise = |(id, added): (&String, &'a Json)| {
        let token = id.parse().ok().filter(|&token: &usize| token < texts.len())?;
        let is_alike = match kinds[token] {
            Kind::Control => true,
            Kind::Literal | Kind::Byte => added["special"] != true,
            Kind::Normal => false,
        };
        text_of(added).filter(|&text| !is_alike || text != texts[token])
    };
    declared.as_object()?.iter().find_map(|(key, value)| match (key.as_str(), value) {
        ("added_tokens_decoder", Json::Object(added)) => added.iter().find_map(added_otherwise),
        ("additional_special_tokens" | "extra_special_tokens", _) => {
            let named = value.as_object().into_iter().flat_map(|it| it.values());
            let listed = value.as_array().into_iter().flatten().chain(named);
            listed.filter_map(text_of).find(is_unmarked)
        }
        // `added_tokens.json` has only texts and their tokens.
        (text, Json::Number(id)) => {
            let is_added = id.as_u64() == tokens.get(text).map(|&token| token as u64);
            (is_added && kind(text) == Some(Kind::Normal)).then_some(text)
        }
        // Any ordinary token may be named as the padding, say. That changes no prompt unless a template writes it.
        (key, _) if key.ends_with("_token") => text_of(value).filter(|text| {
            let is_known_end = key == "eos_token" && kind(text) == Some(Kind::Literal);
            is_unmarked(text) && !is_known_end && (is_in_template(key) || is_in_template(text))
        }),
        _ => None,
    })
}

/// The name of a token in `declared` that a template reads, and that only `transformers` would give it.
///
/// A tokenizer's digest does not cover these, so two gateways could differ in them unnoticed.
pub(super) fn withheld_token(read: &Description, declared: &Json) -> Option<&'static str> {
    let is_read = |name: &str| {
        let reads =
            |source: &String| source.contains(name) && !source.contains(&format!("set {name}"));
        read.template.iter().chain(&read.tool_template).any(reads)
    };
    let names = ["pad_token", "unk_token", "sep_token", "cls_token", "mask_token"];
    names.into_iter().find(|&name| text_of(&declared[name]).is_some() && is_read(name))
}

/// A key of `tokenizer_config.json` for which `transformers` 4 and 5 both cut text otherwise than `read` does.
///
/// Where the two differ from each other, as for `legacy` alone, `tokenizer.json` decides.
pub(super) fn overriding_key(read: Algorithm, settings: &Json) -> Option<&'static str> {
    // Only Llama's class builds its own SentencePiece pipeline from the settings.
    let is_llama = settings["tokenizer_class"].as_str().is_none_or(|it| it.starts_with("Llama"));
    let spaces_otherwise = match (read, settings["add_prefix_space"].as_bool()) {
        (Algorithm::BytePairs(_), stated) => stated == Some(true),
        (Algorithm::SentencePiece { prefix }, Some(adds)) if is_llama => {
            let is_only_at_start = prefix == SpacePrefix::IfAbsentAtStart;
            let stated_only_at_start = settings["legacy"].as_bool().map(|legacy| !legacy);
            adds == (prefix == SpacePrefix::Never)
                || (adds && stated_only_at_start.is_some_and(|stated| stated != is_only_at_start))
        }
        (Algorithm::SentencePiece { .. }, _) => false,
    };
    let overrides = [
        ("add_prefix_space", spaces_otherwise),
        ("split_special_tokens", settings["split_special_tokens"] == true),
        ("fast_tokenizer_files", !settings["fast_tokenizer_files"].is_null()),
    ];
    overrides.into_iter().find_map(|(key, overrides)| overrides.then_some(key))
}

fn text_of(token: &Json) -> Option<&str> {
    token.as_str().or(token["content"].as_str())
}
