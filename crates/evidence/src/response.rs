//! A response of the gateway, as its buyer has saved it.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;
use serde_json::value::RawValue;
use tollgate_protocol::Token;

use crate::SavedReceipt;

/// The fields of a response, or of a choice, that make up its receipt.
const CHECKED: [&str; 2] = ["id", "receipt"];

/// An object whose values are left as text. Decoded, log-probabilities would take many times their length.
type Fields<'a> = BTreeMap<String, &'a RawValue>;

/// Every field of a response is in one of its receipts, or is named as unchecked.
#[derive(Debug)]
pub struct SavedResponse {
    /// That of the response's own `id`.
    pub receipt: SavedReceipt,
    /// That of each choice, in order. Empty if the response's own is that of its only choice.
    pub choices: Vec<SavedReceipt>,
    /// The paths of the fields that no signature covers, such as `choices[].text`.
    pub unchecked: BTreeSet<String>,
    /// What each choice shows, if that is one plain text.
    texts: Vec<Option<String>>,
}

/// Where the APIs show an answer, in a response or in one of its choices.
const SHOWN_IN: [&str; 6] = ["text", "message", "delta", "content", "output", "output_text"];
/// The fields in those that are no part of the answer.
const LABELS: [&str; 7] = ["id", "type", "role", "status", "format", "verbosity", "logprobs"];

/// The text that an object with these `fields` shows. None if it shows anything beside one plain text, such as
/// reasoning or a call.
fn plain_text(fields: &Fields) -> Option<String> {
    fn gather(name: &str, value: &Value, found: &mut Vec<Option<String>>) {
        match value {
            _ if LABELS.contains(&name) => {}
            Value::Null => {}
            Value::String(text) if text.is_empty() => {}
            Value::String(text) if SHOWN_IN.contains(&name) => found.push(Some(text.clone())),
            Value::Array(items) => items.iter().for_each(|it| gather(name, it, found)),
            Value::Object(fields) if SHOWN_IN.contains(&name) => {
                fields.iter().for_each(|(name, it)| gather(name, it, found));
            }
            _ => found.push(None),
        }
    }
    let mut found = Vec::new();
    for (name, value) in fields.iter().filter(|it| SHOWN_IN.contains(&it.0.as_str())) {
        gather(name, &serde_json::from_str(value.get()).ok()?, &mut found);
    }
    if found.len() > 1 { None } else { found.pop().unwrap_or(Some(String::new())) }
}

/// Why a file is not a response that a gateway has given.
#[derive(Debug, thiserror::Error)]
pub enum BadResponse {
    /// Its own id or receipt is missing or malformed.
    #[error(transparent)]
    Receipt(serde_json::Error),
    /// So is that of the choice in this place.
    #[error("choice {0}: {1}")]
    Choice(usize, serde_json::Error),
    /// One purchase is passed off as two.
    #[error("choice {0} has the id of an earlier choice")]
    Repeated(usize),
    /// The choice in this place shows something else than its whole output, as one plain text.
    #[error(
        "the text of choice {0} is not what its tokens spell. Either it has been changed, or it has a stop string, \
         reasoning, a call or an echo: verify its proof instead, from /v1/answers/ID/proof"
    )]
    Text(usize),
}

impl SavedResponse {
    /// Finds the receipts in the JSON text `response`. It checks none of them, and decodes nothing else.
    pub fn read(response: &str) -> Result<Self, BadResponse> {
        let fields: Fields = serde_json::from_str(response).map_err(BadResponse::Receipt)?;
        let receipt = serde_json::from_str(response).map_err(BadResponse::Receipt)?;
        let mut unchecked = BTreeSet::from_iter(unchecked_in(&fields, &receipt));
        let listed = fields.get("choices").map_or("null", |list| list.get());
        let listed: Option<Vec<&RawValue>> =
            serde_json::from_str(listed).map_err(BadResponse::Receipt)?;
        let listed = listed.unwrap_or_default();
        let mut choices = vec![];
        let mut ids = BTreeSet::new();
        for (place, choice) in listed.iter().enumerate() {
            let malformed = |error| BadResponse::Choice(place, error);
            let fields: Fields = serde_json::from_str(choice.get()).map_err(malformed)?;
            let has = |name: &&str| fields.get(*name).is_some_and(|value| value.get() != "null");
            if listed.len() == 1 && !CHECKED.iter().any(has) {
                break;
            }
            let receipt: SavedReceipt = serde_json::from_str(choice.get()).map_err(malformed)?;
            if !ids.insert(receipt.id) {
                return Err(BadResponse::Repeated(place));
            }
            unchecked.remove("choices");
            unchecked
                .extend(unchecked_in(&fields, &receipt).map(|path| format!("choices[].{path}")));
            choices.push(receipt);
        }
        let text_of = |choice: &&RawValue| plain_text(&serde_json::from_str(choice.get()).ok()?);
        let texts = match plain_text(&fields) {
            own if listed.is_empty() => vec![own],
            Some(own) if own.is_empty() => listed.iter().map(text_of).collect(),
            _ => vec![None],
        };
        Ok(Self { receipt, choices, unchecked, texts })
    }

    /// Fails unless each choice shows just what its signed tokens spell, by `decode`. A response does not say what its
    /// request has asked for, so a text that was cut or added to cannot be told from a forged one.
    pub fn check_texts(
        &self,
        decode: impl Fn(&[Token]) -> Option<String>,
    ) -> Result<(), BadResponse> {
        for (place, text) in self.texts.iter().enumerate() {
            let receipt = self.choices.get(place).unwrap_or(&self.receipt);
            if text.is_none() || *text != receipt.tokens().and_then(&decode) {
                return Err(BadResponse::Text(place));
            }
        }
        Ok(())
    }
}

fn unchecked_in(fields: &Fields, receipt: &SavedReceipt) -> impl Iterator<Item = String> {
    let beside = fields.keys().filter(|name| !CHECKED.contains(&name.as_str())).cloned();
    beside.chain(receipt.unchecked().map(|name| format!("receipt.{name}")))
}
