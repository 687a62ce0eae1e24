//! JSON as Python writes it. A model was trained on those very spaces, in that order of keys.

use std::fmt::{self, Write};
use std::sync::Arc;

use minijinja::value::{Kwargs, Object, ObjectRepr, ValueKind};
use minijinja::{Error, ErrorKind, Value};

/// The most that a template may write.
pub(super) const MAX_PROMPT_BYTES: usize = 8 << 20;
/// As deep as `serde_json` reads. A template can build deeper values, and even circles.
pub(super) const MAX_DEPTH: usize = 128;
const MAX_INDENT: usize = 64;
/// The characters that mark a control token as text. Unicode keeps them for a program's own use, and no real
/// text has them. They must reach the encoder as they are.
pub(super) const ESCAPES: std::ops::RangeInclusive<char> = '\u{fdd0}'..='\u{fdef}';

/// A JSON value whose objects keep their keys in the order in which they were written.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(transparent)]
pub struct Json(serde_json::Value);

impl From<serde_json::Value> for Json {
    fn from(value: serde_json::Value) -> Self {
        Self(value)
    }
}

impl Json {
    /// `serde_json` rounds an integer that fits no 64 bits. A string of this noncharacter and the integer's
    /// digits stands for it exactly.
    pub const INTEGER_MARK: char = '\u{ffff}';

    /// What a template is given.
    pub(super) fn value(&self) -> Value {
        for_template(&self.0)
    }

    /// Adds `text` to the description of the tool that this is. Any other value stays as it is.
    pub(super) fn add_to_description(&mut self, text: &str) {
        if let Some(function) = self.0.get_mut("function").filter(|it| it.is_object()) {
            let description = function["description"].as_str().unwrap_or_default();
            function["description"] = format!("{description}{text}").trim_start().into();
        }
    }

    /// Writes each `default` in the tool that this is as text, if it is not.
    pub(super) fn spell_defaults(&mut self) {
        let mut unvisited = vec![&mut self.0];
        while let Some(value) = unvisited.pop() {
            // A parameter may be named `default` too.
            let is_schema = ["type", "enum", "oneOf", "anyOf"]
                .iter()
                .any(|&key| value[key].is_string() || value[key].is_array());
            if let Some(default) =
                value.get_mut("default").filter(|it| is_schema && !it.is_string())
            {
                *default = Self(default.take()).to_string().into();
            }
            match value {
                serde_json::Value::Array(items) => unvisited.extend(items),
                serde_json::Value::Object(members) => unvisited.extend(members.values_mut()),
                _ => {}
            }
        }
    }

    /// Rounds its long integers, as `serde_json` would have. Says whether it then has a float.
    pub(super) fn round(&mut self) -> bool {
        let mut has_float = false;
        let mut unvisited = vec![&mut self.0];
        while let Some(value) = unvisited.pop() {
            if let Some(rounded) = digits_of(value).and_then(|digits| digits.parse().ok()) {
                *value = rounded;
            }
            match value {
                serde_json::Value::Array(items) => unvisited.extend(items),
                serde_json::Value::Object(members) => unvisited.extend(members.values_mut()),
                other => has_float |= other.is_f64(),
            }
        }
        has_float
    }
}

/// Gives `edit` every string in `value`, and every key.
pub(super) fn edit_strings(value: &mut serde_json::Value, edit: &mut impl FnMut(&mut String)) {
    match value {
        serde_json::Value::String(text) => edit(text),
        serde_json::Value::Array(items) => {
            items.iter_mut().for_each(|item| edit_strings(item, edit))
        }
        serde_json::Value::Object(members) => {
            for (mut key, mut value) in std::mem::take(members) {
                edit(&mut key);
                edit_strings(&mut value, edit);
                members.insert(key, value);
            }
        }
        _ => {}
    }
}

fn for_template(value: &serde_json::Value) -> Value {
    match (value, digits_of(value)) {
        (_, Some(digits)) => Value::from_object(SpeltNumber(digits.to_owned())),
        (serde_json::Value::Array(items), _) => {
            Vec::from_iter(items.iter().map(for_template)).into()
        }
        (serde_json::Value::Object(members), _) => {
            Value::from_pairs(members.iter().map(|(key, value)| (key.clone(), for_template(value))))
        }
        _ => serde::Deserialize::deserialize(value)
            .expect("a template's values include all of JSON's"),
    }
}

fn digits_of(value: &serde_json::Value) -> Option<&str> {
    let digits = value.as_str()?.strip_prefix(Json::INTEGER_MARK)?;
    let magnitude = digits.strip_prefix('-').unwrap_or(digits);
    (!magnitude.is_empty() && magnitude.bytes().all(|it| it.is_ascii_digit())).then_some(digits)
}

/// A number that is printed as this text.
#[derive(Debug)]
pub(super) struct SpeltNumber(pub String);

impl Object for SpeltNumber {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }

    fn render(self: &Arc<Self>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// As `json.dumps` writes it, but that it escapes no more than it must.
impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (comma, colon) = (", ".into(), ": ".into());
        let text = String::new();
        let mut writer =
            Writer { text, indent: None, comma, colon, ascii_only: false, sorts_keys: false };
        // A value that was read from a request is within both limits of the writer.
        _ = writer.value(&self.value(), 0);
        f.write_str(&writer.text)
    }
}

/// The filter `tojson` of `transformers`, which is Python's `json.dumps`.
pub(super) fn to_json(value: &Value, options: Kwargs) -> Result<String, Error> {
    let indent = options.get::<Option<usize>>("indent")?.map(|it| it.min(MAX_INDENT));
    let (comma, colon) = match options.get::<Option<Vec<String>>>("separators")?.as_deref() {
        Some([comma, colon]) => (comma.clone(), colon.clone()),
        Some(_) => return Err(failure("tojson takes two separators")),
        None => (if indent.is_some() { "," } else { ", " }.into(), ": ".into()),
    };
    let is_set = |name| options.get::<Option<bool>>(name).map(Option::unwrap_or_default);
    let (ascii_only, sorts_keys) = (is_set("ensure_ascii")?, is_set("sort_keys")?);
    options.assert_all_used()?;
    let mut writer = Writer { text: String::new(), indent, comma, colon, ascii_only, sorts_keys };
    writer.value(value, 0).map(|()| writer.text)
}

struct Writer {
    text: String,
    indent: Option<usize>,
    comma: String,
    colon: String,
    ascii_only: bool,
    sorts_keys: bool,
}

impl Writer {
    fn value(&mut self, value: &Value, depth: usize) -> Result<(), Error> {
        if depth > MAX_DEPTH || self.text.len() > MAX_PROMPT_BYTES {
            return Err(failure("the value is too large for tojson"));
        }
        match value.kind() {
            _ if value.downcast_object_ref::<SpeltNumber>().is_some() => {
                write!(self.text, "{value}")?
            }
            ValueKind::None => self.text += "null",
            ValueKind::Bool => self.text += if value.is_true() { "true" } else { "false" },
            ValueKind::Number if value.is_integer() => write!(self.text, "{value}")?,
            ValueKind::Number => self.text += &fraction(value)?,
            ValueKind::String => self.string(&value.to_string())?,
            ValueKind::Seq | ValueKind::Iterable => {
                let item = |writer: &mut Self, item| writer.value(&item, depth + 1);
                self.list(['[', ']'], value.try_iter()?, depth, item)?;
            }
            ValueKind::Map => {
                let mut keys: Vec<_> = value.try_iter()?.collect();
                if self.sorts_keys {
                    keys.sort();
                }
                self.list(['{', '}'], keys.into_iter(), depth, |writer, key| {
                    writer.string(&key.to_string())?;
                    writer.text += &writer.colon;
                    writer.value(&value.get_item(&key)?, depth + 1)
                })?;
            }
            kind => return Err(failure(format!("tojson cannot write {kind}"))),
        }
        Ok(())
    }

    fn list(
        &mut self,
        [open, close]: [char; 2],
        items: impl Iterator<Item = Value>,
        depth: usize,
        write: impl Fn(&mut Self, Value) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.text.push(open);
        let mut is_empty = true;
        for item in items {
            if !std::mem::take(&mut is_empty) {
                self.text += &self.comma;
            }
            self.new_line(depth + 1);
            write(self, item)?;
        }
        if !is_empty {
            self.new_line(depth);
        }
        self.text.push(close);
        Ok(())
    }

    fn new_line(&mut self, depth: usize) {
        if let Some(indent) = self.indent {
            self.text.push('\n');
            self.text.extend(std::iter::repeat_n(' ', indent * depth));
        }
    }

    fn string(&mut self, text: &str) -> std::fmt::Result {
        for character in serde_json::Value::from(text).to_string().chars() {
            if !self.ascii_only || character <= '~' || ESCAPES.contains(&character) {
                self.text.push(character);
                continue;
            }
            for unit in character.encode_utf16(&mut [0; 2]) {
                write!(self.text, "\\u{unit:04x}")?;
            }
        }
        Ok(())
    }
}

/// Python gives an exponent where Rust does, but with a sign and at least two digits.
#[expect(clippy::disallowed_types, reason = "it is only printed, and decides no root")]
pub(super) fn fraction(value: &Value) -> Result<String, Error> {
    let shortest = format!("{:?}", f64::try_from(value.clone())?);
    let Some((digits, exponent)) = shortest.split_once('e') else { return Ok(shortest) };
    let (sign, exponent) = exponent.strip_prefix('-').map_or(('+', exponent), |it| ('-', it));
    Ok(format!("{digits}e{sign}{exponent:0>2}"))
}

fn failure(why: impl Into<String>) -> Error {
    Error::new(ErrorKind::InvalidOperation, why.into())
}
