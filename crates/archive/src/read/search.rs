//! Finding answers and parties by what a person has typed.

use tollgate_protocol::{AnswerNo, AnswerRef};

use super::answers::{SELECT, answer};
use super::{Archive, party};
use crate::error::Result;
use crate::records::{Answer, Party};
use crate::schema::fold;

/// Fewer digits of an id or a key would match whatever happens to come first.
const LEAST_DIGITS: usize = 4;

/// What a search has found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Found {
    /// The answer with that number, and then those whose id begins so.
    pub answers: Vec<Answer>,
    /// The parties whose key begins so, and then those whose name does, whatever its case.
    pub parties: Vec<Party>,
}

impl Archive {
    /// Finds up to `most` matches of each kind.
    pub fn search(&self, text: &str, most: u32) -> Result<Found> {
        let text = text.trim();
        let mut found = Found::default();
        if let Ok(number) = text.trim_start_matches('#').replace(',', "").parse() {
            found.answers.extend(self.answer(AnswerRef::No(AnswerNo(number)))?);
        }
        if let Some([low, high]) = names_beginning(text) {
            let select = format!(
                "{SELECT} WHERE substr(answers.id, 1, 8) BETWEEN ? AND ?
                 AND answers.id BETWEEN ? AND ? LIMIT ?"
            );
            found.answers.extend(self.all(
                &select,
                (&low[..8], &high[..8], low, high, most),
                answer,
            )?);
            let select = "SELECT key, name FROM accounts WHERE key BETWEEN ? AND ? LIMIT ?";
            found.parties = self.all(select, (low, high, most), |row| party(row, 0))?;
        }
        if !text.is_empty() {
            // No byte of UTF-8 is 255.
            let (low, high) = (fold(text), [fold(text), vec![255]].concat());
            let select = "SELECT key, name FROM accounts WHERE folded_name BETWEEN ? AND ? LIMIT ?";
            let mut named = self.all(select, (low, high, most), |row| party(row, 0))?;
            named.retain(|party| !found.parties.contains(party));
            found.parties.append(&mut named);
        }
        Ok(found)
    }
}

/// The first and the last 32 bytes whose hexadecimal spelling begins with `digits`.
fn names_beginning(digits: &str) -> Option<[[u8; 32]; 2]> {
    let padded = |digit: &str| {
        let name = digits.to_owned() + &digit.repeat(64_usize.checked_sub(digits.len())?);
        Some(name.parse::<tollgate_protocol::PartyKey>().ok()?.0)
    };
    Some([padded("0")?, padded("f")?]).filter(|_| digits.len() >= LEAST_DIGITS)
}
