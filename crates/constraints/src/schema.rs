//! From a JSON schema to a regular expression, every match of which is valid under it.
//!
//! The expression need not match every valid text. It fixes the order of properties, allows at most one
//! space at a time, and limits how deep a value with no schema nests. A keyword that it could not
//! enforce is refused, and never ignored.

use regex_syntax::escape;
use serde_json::{Map, Value};

use crate::Error;

pub const SUPPORTED: &str = "type, properties, required, additionalProperties, items, minItems, \
    maxItems, minLength and maxLength; enum or const, with at most a type; and anyOf or a local $ref \
    that is not recursive, each alone";

const ANNOTATIONS: [&str; 12] = [
    "$schema",
    "$id",
    "$comment",
    "$defs",
    "definitions",
    "title",
    "description",
    "default",
    "examples",
    "deprecated",
    "readOnly",
    "writeOnly",
];
const OF_TYPES: [&str; 9] = [
    "type",
    "properties",
    "required",
    "additionalProperties",
    "items",
    "minItems",
    "maxItems",
    "minLength",
    "maxLength",
];
const TYPES: [&str; 6] = ["string", "number", "boolean", "null", "array", "object"];

const CHARACTER: &str = r#"(?:[^"\\\x00-\x1f]|\\["\\/bfnrt])"#;
const INTEGER: &str = "-?(?:0|[1-9][0-9]*)";
const FRACTION: &str = r"(?:\.[0-9]+)?(?:[eE][+-]?[0-9]{1,2})?";
const COMMA: &str = ", ?";

/// How many arrays and objects may nest within a value that has no schema.
const FREE_DEPTH: usize = 2;
const MAX_DEPTH: usize = 24;
const MAX_REGEX_BYTES: usize = 256 << 10;
/// Copying and reading that one schema may cause, in bytes. References could make that exponential.
const MAX_WORK: usize = 8 << 20;

type Schema = Map<String, Value>;

pub fn to_regex(root: &Value) -> Result<String, Error> {
    Writer { root, work: 0, depth: 0, is_rebased: false }.value(root)
}

struct Writer<'a> {
    root: &'a Value,
    work: usize,
    depth: usize,
    /// Whether it is within a part that has its own `$id`, where a `$ref` is not into the root.
    is_rebased: bool,
}

impl<'a> Writer<'a> {
    fn value(&mut self, schema: &Value) -> Result<String, Error> {
        if self.depth == MAX_DEPTH {
            return Err(unsupported(format!("recursion, or more than {MAX_DEPTH} levels")));
        }
        self.depth += 1;
        let was_rebased = self.is_rebased;
        self.is_rebased |= self.has_own_id(schema);
        let regex = match schema {
            Value::Bool(true) => free_value(FREE_DEPTH),
            Value::Object(schema) => self.keywords(schema)?,
            _ => return Err(unsupported("a part that is neither an object nor true")),
        };
        self.is_rebased = was_rebased;
        self.depth -= 1;
        self.spend(regex)
    }

    /// An `$id` that is only a fragment changes no reference.
    fn has_own_id(&self, part: &Value) -> bool {
        !std::ptr::eq(part, self.root)
            && part["$id"].as_str().is_some_and(|id| !id.starts_with('#'))
    }

    /// The part that a `$ref` names.
    fn target(&mut self, reference: &Value) -> Result<&'a Value, Error> {
        let nowhere = || unsupported("a $ref to no part of itself");
        let pointer = reference.as_str().and_then(|it| it.strip_prefix('#')).ok_or_else(nowhere)?;
        if self.is_rebased || pointer.contains('%') {
            return Err(unsupported("a $ref with a %, or under an $id that is not the root's"));
        }
        self.work += pointer.len();
        let target = self.root.pointer(pointer).ok_or_else(nowhere)?;
        let mut part = self.root;
        for step in pointer.split('/').skip(1) {
            part = part.pointer(&format!("/{step}")).ok_or_else(nowhere)?;
            self.is_rebased |= self.has_own_id(part);
        }
        Ok(target)
    }

    fn spend(&mut self, regex: String) -> Result<String, Error> {
        self.work += regex.len() + 64;
        let fits = regex.len() <= MAX_REGEX_BYTES && self.work <= MAX_WORK;
        if fits { Ok(regex) } else { Err(Error::TooLarge) }
    }

    fn keywords(&mut self, schema: &Schema) -> Result<String, Error> {
        let keywords = || schema.keys().filter(|key| !ANNOTATIONS.contains(&key.as_str()));
        let only = |allowed: &[&str]| match keywords().find(|key| !allowed.contains(&key.as_str()))
        {
            Some(key) => {
                Err(unsupported(format!("the keyword {:.64} where it stands", quoted(key))))
            }
            None => Ok(()),
        };
        if let Some(reference) = schema.get("$ref") {
            only(&["$ref"])?;
            let target = self.target(reference)?;
            self.value(target)
        } else if schema.contains_key("anyOf") {
            only(&["anyOf"])?;
            either(list(schema, "anyOf")?.iter().map(|option| self.value(option)))
        } else if let Some(constant) = schema.get("const") {
            only(&["const", "type"])?;
            self.constants(schema, std::slice::from_ref(constant))
        } else if schema.contains_key("enum") {
            only(&["enum", "type"])?;
            self.constants(schema, list(schema, "enum")?)
        } else if keywords().next().is_none() {
            Ok(free_value(FREE_DEPTH))
        } else {
            only(&OF_TYPES)?;
            either(types(schema)?.into_iter().map(|name| self.of_type(name, schema)))
        }
    }

    fn constants(&mut self, schema: &Schema, values: &[Value]) -> Result<String, Error> {
        let types = if schema.contains_key("type") { types(schema)? } else { TYPES.to_vec() };
        let mut options = Vec::new();
        for value in values {
            if has_rounded_integer(value) {
                return Err(unsupported("a constant with a number beyond 64 bits"));
            }
            let regex = self.spend(escape(&value.to_string()))?;
            options.extend(types.iter().any(|name| has_type(value, name)).then_some(Ok(regex)));
        }
        either(options.into_iter())
    }

    fn of_type(&mut self, name: &str, schema: &Schema) -> Result<String, Error> {
        let regex = match name {
            "string" => {
                format!(r#""{CHARACTER}{}""#, repeats(counts(schema, "minLength", "maxLength")?))
            }
            "integer" => INTEGER.to_owned(),
            "array" => self.array(schema)?,
            "object" => self.object(schema)?,
            scalar => free_scalar(scalar),
        };
        self.spend(regex)
    }

    fn array(&mut self, schema: &Schema) -> Result<String, Error> {
        let item = self.value(schema.get("items").unwrap_or(&Value::Bool(true)))?;
        Ok(format!(r"\[{}\]", separated(&item, counts(schema, "minItems", "maxItems")?)))
    }

    /// The required properties come in the order of their list, and the rest follow by name.
    fn object(&mut self, schema: &Schema) -> Result<String, Error> {
        let others = schema.get("additionalProperties").unwrap_or(&Value::Bool(true));
        let none = Map::new();
        let properties = match schema.get("properties") {
            None => &none,
            Some(Value::Object(properties)) => properties,
            Some(_) => return Err(unsupported("properties that are not an object")),
        };
        let required = list(schema, "required")?;
        if properties.is_empty() && required.is_empty() && *others != false {
            return Ok(free_object(&self.value(others)?));
        }
        let mut member = |name: &str| {
            let value = self.value(properties.get(name).unwrap_or(others))?;
            self.spend(format!("{}: ?{value}", escape(&quoted(name))))
        };
        let (mut named, mut members) = (std::collections::BTreeSet::new(), Vec::new());
        for name in required {
            let name = name.as_str().filter(|&name| named.insert(name));
            members.push(member(
                name.ok_or_else(|| unsupported("required names that are not distinct strings"))?,
            )?);
        }
        let mut regex = members.join(COMMA);
        for name in properties.keys().filter(|name| !named.contains(name.as_str())) {
            let next = member(name)?;
            if regex.is_empty() {
                regex = next;
            } else if required.is_empty() {
                // This may be the first member that is present.
                regex = format!("(?:{regex}(?:{COMMA}{next})?|{next})");
            } else {
                regex += &format!("(?:{COMMA}{next})?");
            }
            if regex.len() > MAX_REGEX_BYTES {
                return Err(Error::TooLarge);
            }
        }
        Ok(format!(r"\{{(?:{regex}){}\}}", if required.is_empty() { "?" } else { "" }))
    }
}

/// With no `type`, those that the other keywords speak of.
fn types(schema: &Schema) -> Result<Vec<&str>, Error> {
    let has = |keywords: &[&str]| keywords.iter().any(|&keyword| schema.contains_key(keyword));
    let names = match schema.get("type") {
        None if has(&["properties", "required", "additionalProperties"]) => {
            return Ok(vec!["object"]);
        }
        None if has(&["items", "minItems", "maxItems"]) => return Ok(vec!["array"]),
        None => return Ok(vec!["string"]),
        Some(Value::Array(names)) => &names[..],
        Some(name) => std::slice::from_ref(name),
    };
    let known = names.iter().map(Value::as_str).map(|name| {
        name.filter(|name| {
            names.len() <= TYPES.len() + 1 && (*name == "integer" || TYPES.contains(name))
        })
    });
    known.collect::<Option<_>>().ok_or_else(|| unsupported("a type that JSON does not have"))
}

/// A whole number that fits no 64 bits has been read as the nearest float, and its digits are gone.
fn has_rounded_integer(value: &Value) -> bool {
    match value {
        Value::Number(number) if number.is_f64() => {
            number.as_f64().is_some_and(|it| it.abs() >= i64::MAX as f64)
        }
        Value::Array(items) => items.iter().any(has_rounded_integer),
        Value::Object(members) => members.values().any(has_rounded_integer),
        _ => false,
    }
}

fn has_type(value: &Value, name: &str) -> bool {
    match value {
        Value::Null => name == "null",
        Value::Bool(_) => name == "boolean",
        Value::Number(number) => name == "number" || name == "integer" && !number.is_f64(),
        Value::String(_) => name == "string",
        Value::Array(_) => name == "array",
        Value::Object(_) => name == "object",
    }
}

fn free_scalar(name: &str) -> String {
    match name {
        "string" => format!(r#""{CHARACTER}*""#),
        "number" => format!("{INTEGER}{FRACTION}"),
        "boolean" => "(?:true|false)".to_owned(),
        _ => "null".to_owned(),
    }
}

fn free_value(depth: usize) -> String {
    let mut options: Vec<_> = TYPES[..4].iter().map(|name| free_scalar(name)).collect();
    if let Some(inner) = depth.checked_sub(1).map(free_value) {
        options.extend([format!(r"\[{}\]", separated(&inner, (0, None))), free_object(&inner)]);
    }
    format!("(?:{})", options.join("|"))
}

fn free_object(value: &str) -> String {
    format!(r"\{{{}\}}", separated(&format!("{}: ?{value}", free_scalar("string")), (0, None)))
}

/// From the least to the most of `item`, with commas between.
fn separated(item: &str, (least, most): (u64, Option<u64>)) -> String {
    if most == Some(0) {
        return String::new();
    }
    let later = repeats((least.saturating_sub(1), most.map(|most| most - 1)));
    format!("(?:{item}(?:{COMMA}{item}){later}){}", if least == 0 { "?" } else { "" })
}

fn repeats((least, most): (u64, Option<u64>)) -> String {
    format!("{{{least},{}}}", most.map_or(String::new(), |most| most.to_string()))
}

fn counts(schema: &Schema, least: &str, most: &str) -> Result<(u64, Option<u64>), Error> {
    let count = |keyword: &str| match schema.get(keyword).map(Value::as_u64) {
        Some(None) => Err(unsupported(format!("a {keyword} that is not a whole number"))),
        Some(Some(count)) if count > u16::MAX.into() => Err(Error::TooLarge),
        count => Ok(count.flatten()),
    };
    match (count(least)?.unwrap_or(0), count(most)?) {
        (low, Some(high)) if low > high => Err(unsupported(format!("a {least} above its {most}"))),
        counts => Ok(counts),
    }
}

fn list<'a>(schema: &'a Schema, keyword: &str) -> Result<&'a [Value], Error> {
    match schema.get(keyword) {
        None => Ok(&[]),
        Some(Value::Array(values)) => Ok(values),
        Some(_) => Err(unsupported(format!("a value of {keyword} that is not a list"))),
    }
}

fn either(options: impl Iterator<Item = Result<String, Error>>) -> Result<String, Error> {
    match &options.collect::<Result<Vec<_>, _>>()?[..] {
        [] => Err(unsupported("a choice that no value fits")),
        [only] => Ok(only.clone()),
        options => Ok(format!("(?:{})", options.join("|"))),
    }
}

fn quoted(text: &str) -> String {
    Value::from(text).to_string()
}

fn unsupported(what: impl Into<String>) -> Error {
    Error::Schema(what.into())
}
