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

use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use tollgate_protocol::Credits;
use unicode_normalization::is_nfc;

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
    /// Whether it may make keys for customers. It then has no limit.
    pub manages: bool,
    /// Counted from 1.
    pub line: usize,
}

/// The entries that can be used, and what is wrong with the others.
#[derive(Debug, Default)]
pub struct Parsed {
    pub entries: Vec<Entry>,
    pub problems: Vec<String>,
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
    let mut entry =
        Entry { api_key, key_file: PathBuf::new(), name: None, limit: None, manages: false, line };
    let members = serde_json::from_str(value.get());
    let Members(members) = members.unwrap_or_else(|_| Members(vec![("key_file".into(), value)]));
    let read = read_fields(&mut entry, &members);
    read.map_err(|why| format!("the API key {} {why}", abbreviate(&entry.api_key)))?;
    Ok(entry)
}

fn read_fields(entry: &mut Entry, members: &[(String, &RawValue)]) -> Result<(), String> {
    fn read<T: DeserializeOwned>(value: &RawValue, expected: &str) -> Result<T, String> {
        serde_json::from_str(value.get()).map_err(|_| format!("needs {expected}"))
    }
    const KEY_FILE: &str =
        r#"the path of a key file, or {"key_file": PATH, "name": TEXT, "limit": CREDITS}"#;
    let mut is_name_exact = false;
    for (index, (field, value)) in members.iter().enumerate() {
        match field.as_str() {
            _ if members[..index].iter().any(|(earlier, _)| earlier == field) => {
                return Err(format!("has `{field}` twice; remove one"));
            }
            "key_file" => entry.key_file = read(value, KEY_FILE)?,
            "name" => entry.name = read(value, "a `name` in quotes")?,
            "limit" => {
                entry.limit =
                    read(value, "a `limit` that is a whole number, with no quotes, point or sign")?
            }
            "manages" => entry.manages = read(value, "a `manages` of true or false")?,
            "exact_name" => is_name_exact = read(value, "an `exact_name` of true or false")?,
            _ => {
                // Anything but a short word may be an API key in the wrong place.
                let is_word = field.len() <= 16
                    && field.chars().all(|it| it.is_alphabetic() || "_ ".contains(it));
                let shown = if is_word { format!("`{field}`") } else { abbreviate(field) };
                return Err(format!("has the unknown field {shown}; it needs {KEY_FILE}"));
            }
        }
    }
    if entry.key_file.as_os_str().is_empty() {
        return Err(format!("needs {KEY_FILE}"));
    }
    if entry.manages && entry.limit.is_some() {
        return Err("has a `limit`, which the keys that it `manages` would pass; remove one".into());
    }
    entry.name.as_deref().map_or(Ok(()), |name| check_name(name, is_name_exact))
}

/// A name that only looks like another is an account of its own, with its whole limit. It is refused and never
/// mended, since the books may already have spending under this very spelling.
fn check_name(name: &str, is_exact: bool) -> Result<(), String> {
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) || name.contains(char::is_control) {
        return Err(format!(
            "has an unfit name; a name is one line of 1 to {MAX_NAME_BYTES} bytes"
        ));
    }
    // That is how Rust shows a character that has no picture.
    let has_hidden_character = name.escape_debug().to_string().contains(r"\u{");
    if is_exact || !(has_hidden_character || name.split(' ').any(str::is_empty) || !is_nfc(name)) {
        return Ok(());
    }
    Err(format!(
        "has the name \"{}\", whose stray space, hidden character or loose accent makes it look like another; \
         type it again, or, to keep what it has spent under this spelling, add \"exact_name\": true",
        name.escape_default()
    ))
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
