//! The API keys file: a JSON object with an entry for each key.
//!
//! ```json
//! {"sk-first": "user.key",
//!  "sk-second": {"key_file": "user.key", "name": "ci", "limit": 50000}}
//! ```
//!
//! No message quotes a whole API key, since logs are read more widely than the file is.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use tollgate_protocol::Credits;

const EXAMPLE: &str = r#"{"sk-secret": "user.key"}"#;
const MAX_NAME_BYTES: usize = 128;

/// One key of the file.
#[derive(Debug, PartialEq, Eq)]
pub struct Entry {
    /// What a client sends.
    pub api_key: String,
    /// Of the user who pays. It is relative to the API keys file.
    pub key_file: PathBuf,
    /// What its usage is recorded under.
    pub name: Option<String>,
    /// The most that it may spend.
    pub limit: Option<Credits>,
    /// Counted from 1.
    pub line: usize,
}

/// The entries that can be used, and what is wrong with the others.
#[derive(Debug, Default)]
pub struct Parsed {
    pub entries: Vec<Entry>,
    pub problems: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    key_file: PathBuf,
    name: Option<String>,
    limit: Option<u64>,
}

/// An object's members in order. A map would keep only the last of two with one name.
struct Members<'a>(Vec<(String, &'a RawValue)>);

impl<'de> Deserialize<'de> for Members<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Members(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Members<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}

/// Fails only if `text` is no JSON object.
pub fn parse(text: &str) -> Result<Parsed, String> {
    let Members(members) = serde_json::from_str(text).map_err(|error| match error.is_data() {
        // Only this kind of message quotes the text.
        true => format!("line {}: it must be a JSON object such as {EXAMPLE}", error.line()),
        false => format!("{error}; it must be a JSON object such as {EXAMPLE}"),
    })?;
    let mut parsed = Parsed::default();
    let mut lines_of_keys = BTreeMap::<String, Vec<usize>>::new();
    let mut line = 1;
    let mut counted_to = 0;
    for (api_key, value) in members {
        let offset = value.get().as_ptr().addr() - text.as_ptr().addr();
        line += text[counted_to..offset].matches('\n').count();
        counted_to = offset;
        lines_of_keys.entry(api_key.clone()).or_default().push(line);
        match entry(api_key, value, line) {
            Ok(entry) => parsed.entries.push(entry),
            Err(problem) => parsed.problems.push(format!("line {line}: {problem}")),
        }
    }
    for (api_key, lines) in &lines_of_keys {
        if let [first, second, ..] = lines[..] {
            let shown = abbreviate(api_key);
            parsed.problems.push(format!(
                "line {second}: the API key {shown} is listed twice, first on line {first}; remove one"
            ));
        }
    }
    parsed.entries.retain(|entry| lines_of_keys[&entry.api_key].len() == 1);
    Ok(parsed)
}

fn entry(api_key: String, value: &RawValue, line: usize) -> Result<Entry, String> {
    let is_sendable = |byte: u8| byte.is_ascii_graphic() || byte == b' ';
    if api_key.is_empty() || api_key.trim() != api_key || !api_key.bytes().all(is_sendable) {
        return Err(
            "no client could send this API key; use ASCII, with no space at either end".into()
        );
    }
    let plain = |key_file| Fields { key_file, name: None, limit: None };
    let fields = match value.get().starts_with('{') {
        true => serde_json::from_str(value.get()),
        false => serde_json::from_str(value.get()).map(plain),
    };
    let Fields { key_file, name, limit } = fields.map_err(|_| {
        let fields = r#"{"key_file": PATH, "name": TEXT, "limit": CREDITS}"#;
        format!("the API key {} needs the path of a key file, or {fields}", abbreviate(&api_key))
    })?;
    let is_unfit = |name: &String| {
        !(1..=MAX_NAME_BYTES).contains(&name.len()) || name.contains(char::is_control)
    };
    if name.as_ref().is_some_and(is_unfit) {
        return Err(format!("a name is one line of 1 to {MAX_NAME_BYTES} bytes"));
    }
    Ok(Entry { api_key, key_file, name, limit: limit.map(Credits), line })
}

/// Enough to find a key by, and at most half of it.
fn abbreviate(api_key: &str) -> String {
    let letters = Vec::from_iter(api_key.chars());
    let shown = (letters.len() / 4).min(4);
    let [start, end] =
        [&letters[..shown], &letters[letters.len() - shown..]].map(String::from_iter);
    format!("`{}...{}`", start.escape_debug(), end.escape_debug())
}

/// What stands between quotes in a file that does not parse, but for what is commented out.
pub fn quoted(file: &[u8]) -> Vec<String> {
    // API keys are ASCII, which other encodings leave alone or pad with zeros.
    let text = String::from_utf8_lossy(file).replace('\0', "");
    let text = text.replace(r"\\", " ").replace("\\\"", " ");
    let mut rest = text.as_str();
    let mut kept = String::new();
    while let Some(start) = rest.find(['"', '/', '#']) {
        let (opening, after) = rest[start..].split_at(1);
        let (inside, next) = match opening {
            "\"" => after.split_once(['"', '\n']),
            "/" if after.starts_with('*') => after[1..].split_once("*/"),
            "/" if after.starts_with('/') => after.split_once('\n'),
            "#" if start == 0 && kept.ends_with('"') => after.split_once('\n'),
            _ if rest[..start].ends_with([' ', '\t', '\n', ',']) || rest.len() == text.len() => {
                after.split_once('\n')
            }
            // It is part of a path or a key, after a missing quote.
            _ => {
                kept += &rest[..=start];
                rest = after;
                continue;
            }
        }
        .unwrap_or_default();
        kept += &rest[..start];
        if opening == "\"" {
            kept.extend([opening, inside, opening]);
        }
        rest = next;
    }
    // After a missing quote, what seems to be between strings is one.
    (kept + rest).split('"').map(str::to_owned).collect()
}
