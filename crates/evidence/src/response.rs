//! A response of the gateway, as its buyer has saved it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde::de::IgnoredAny;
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
    /// The plain text of each choice, if it has one.
    texts: Vec<Option<String>>,
}

/// Where a response, or one of its choices, has its text.
#[derive(Deserialize)]
struct Shown {
    text: Option<Value>,
    message: Option<Box<Shown>>,
    content: Option<Value>,
    tool_calls: Option<IgnoredAny>,
}

impl Shown {
    /// None if it is in blocks or between calls, since its tokens then do not spell it in one piece.
    fn plain_text(json: &str) -> Option<String> {
        let shown: Self = serde_json::from_str(json).ok()?;
        let shown =
            shown.message.map_or(shown.text, |it| it.content.filter(|_| it.tool_calls.is_none()));
        shown?.as_str().map(str::to_owned)
    }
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
    /// The text of the choice in this place has been changed.
    #[error(
        "the text of choice {0} is not what its tokens spell. If it echoes its prompt, verify its proof instead"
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
        let texts = match &listed[..] {
            [] => vec![Shown::plain_text(response)],
            listed => listed.iter().map(|choice| Shown::plain_text(choice.get())).collect(),
        };
        Ok(Self { receipt, choices, unchecked, texts })
    }

    /// Fails if a choice shows words that its signed tokens do not spell, by `decode`. A stop string or reasoning
    /// leaves some out, and an echo adds a prompt. So a text that passes is still not known to be whole.
    pub fn check_texts(
        &self,
        decode: impl Fn(&[Token]) -> Option<String>,
    ) -> Result<(), BadResponse> {
        for (place, text) in self.texts.iter().enumerate() {
            let receipt = self.choices.get(place).unwrap_or(&self.receipt);
            if let Some((text, tokens)) = text.as_ref().zip(receipt.tokens())
                && !decode(tokens).is_some_and(|it| it.contains(text) || text.ends_with(&it))
            {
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
