//! What follows `hf:` in a model's name.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::error::Error;

/// A repository, and the branch, tag or commit that is wanted of it.
#[derive(Clone, Copy)]
pub(crate) struct Repository<'a> {
    /// `ORG/NAME`, which is safe in a path and in a URL.
    pub id: &'a str,
    pub revision: &'a str,
}

impl<'a> Repository<'a> {
    /// Reads `ORG/NAME` or `ORG/NAME@REVISION`.
    pub fn parse(text: &'a str) -> Result<Self, Error> {
        let (id, revision) = text.split_once('@').unwrap_or((text, "main"));
        let is_word = |word: &str| {
            (1..=96).contains(&word.len())
                && !word.starts_with('.')
                && word.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
        };
        let has_id = id.split_once('/').is_some_and(|(org, name)| is_word(org) && is_word(name));
        match has_id && revision.len() <= 96 && revision.split('/').all(is_word) {
            true => Ok(Self { id, revision }),
            false => Err(Error::BadRepository(text.to_owned())),
        }
    }
}

/// `text` as one segment of a path or a URL.
pub(super) fn segment(text: &str) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
    utf8_percent_encode(text, ESCAPED).to_string()
}
