//! A response of the gateway, as its buyer has saved it.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::Value;

use crate::SavedReceipt;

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
    /// Finds the receipts in `response`. It checks none of them.
    pub fn read(response: &Value) -> Result<Self, BadResponse> {
        let receipt = SavedReceipt::deserialize(response).map_err(BadResponse::Receipt)?;
        let mut unchecked = BTreeSet::from_iter(unchecked_in(response, &receipt));
        let listed = match response["choices"].as_array().map(Vec::as_slice) {
            Some([only]) if only["id"].is_null() && only["receipt"].is_null() => &[],
            listed => listed.unwrap_or_default(),
        };
        let mut choices = vec![];
        let mut ids = BTreeSet::new();
        for (place, choice) in listed.iter().enumerate() {
            let receipt = SavedReceipt::deserialize(choice);
            let receipt = receipt.map_err(|error| BadResponse::Choice(place, error))?;
            if !ids.insert(receipt.id) {
                return Err(BadResponse::Repeated(place));
            }
            unchecked.remove("choices");
            unchecked
                .extend(unchecked_in(choice, &receipt).map(|path| format!("choices[].{path}")));
            choices.push(receipt);
        }
        Ok(Self { receipt, choices, unchecked })
    }
}

fn unchecked_in(object: &Value, receipt: &SavedReceipt) -> impl Iterator<Item = String> {
    let names = object.as_object().into_iter().flat_map(|fields| fields.keys());
    let beside = names.filter(|name| !["id", "receipt"].contains(&name.as_str())).cloned();
    beside.chain(receipt.unchecked().map(|name| format!("receipt.{name}")))
}
