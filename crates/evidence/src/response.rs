//! A response of the gateway, as its buyer has saved it.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::value::RawValue;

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
        Ok(Self { receipt, choices, unchecked })
    }
}

fn unchecked_in(fields: &Fields, receipt: &SavedReceipt) -> impl Iterator<Item = String> {
    let beside = fields.keys().filter(|name| !CHECKED.contains(&name.as_str())).cloned();
    beside.chain(receipt.unchecked().map(|name| format!("receipt.{name}")))
}
