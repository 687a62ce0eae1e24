//! The types of a tool's parameters, as far as a call in XML needs them.
//!
//! Such a call writes a string bare, so only the schema says whether `3.10` is text or a number.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use percent_encoding::percent_decode_str;
use serde::de::IgnoredAny;
use serde_json::Value;

/// References are followed this deep. A type that lies deeper counts as unstated.
const MAX_DEPTH: usize = 64;
const BRANCHES: [&str; 3] = ["anyOf", "oneOf", "allOf"];

#[derive(Debug, Default, PartialEq)]
pub struct ParameterTypes {
    named: BTreeMap<String, ValueType>,
    /// Of every other key, unless the schema forbids those.
    others: Option<ValueType>,
}

/// What a schema says of a value's type.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ValueType {
    /// Whether a string may read as JSON.
    takes_text: bool,
    takes_null: bool,
    /// Whether it takes a number, a truth value, a list or an object.
    takes_json: bool,
    /// Whether one of the strings that it lists reads as null.
    lists_null_as_text: bool,
}

impl ParameterTypes {
    /// Takes time in proportion to the size of `schema`.
    pub fn of(schema: &Value) -> Self {
        let mut resolver = Resolver { root: schema, known: HashMap::new() };
        let mut types = Self { named: BTreeMap::new(), others: Some(ValueType::default()) };
        let mut followed = BTreeSet::new();
        let mut unvisited = vec![schema];
        while let Some(object) = unvisited.pop() {
            for (key, property) in object["properties"].as_object().into_iter().flatten() {
                let known = types.named.entry(key.clone()).or_default();
                *known = known.or(resolver.type_of(property, 0));
            }
            types.others = match &object["additionalProperties"] {
                Value::Bool(false) if object["patternProperties"].is_null() => None,
                others => types.others.map(|known| known.or(resolver.type_of(others, 0))),
            };
            let reference = object["$ref"].as_str().filter(|&it| followed.insert(it));
            unvisited.extend(
                reference.and_then(|it| resolver.target(it)).into_iter().chain(branches(object)),
            );
        }
        types
    }

    pub fn names(&self, key: &str) -> bool {
        self.named.contains_key(key)
    }

    /// None if a call may not have this key.
    pub fn of_key(&self, key: &str) -> Option<ValueType> {
        self.named.get(key).copied().or(self.others)
    }
}

impl ValueType {
    /// The JSON for a value that is written as `text`.
    pub fn read(self, text: &str) -> String {
        let is_stated = self.takes_text || self.takes_json;
        let is_json = |json: &&str| match *json {
            "null" if self.takes_text => {
                self.takes_null && !self.lists_null_as_text && text == text.trim()
            }
            _ if self.takes_text => false,
            // No template prints a number with a needless zero, so that is a version or a code.
            _ => is_stated || !(json.contains('.') && json.ends_with('0') && !json.ends_with(".0")),
        };
        as_json(text).filter(is_json).map_or_else(|| Value::from(text).to_string(), str::to_owned)
    }

    fn or(self, other: Self) -> Self {
        Self {
            takes_text: self.takes_text || other.takes_text,
            takes_null: self.takes_null || other.takes_null,
            takes_json: self.takes_json || other.takes_json,
            lists_null_as_text: self.lists_null_as_text || other.lists_null_as_text,
        }
    }

    fn named(name: &Value) -> Self {
        Self {
            takes_text: name == "string",
            takes_null: name == "null",
            takes_json: name.is_string() && name != "string" && name != "null",
            lists_null_as_text: false,
        }
    }

    /// A listed string that cannot be read as JSON stays text anyway, and says nothing of the other values.
    fn listing(value: &Value) -> Self {
        let json = value.as_str().and_then(as_json);
        Self {
            takes_text: json.is_some(),
            takes_null: value.is_null(),
            takes_json: !value.is_string() && !value.is_null(),
            lists_null_as_text: json == Some("null"),
        }
    }
}

/// Templates write a truth value or a null as Python does.
fn as_json(text: &str) -> Option<&str> {
    let json = match text.trim() {
        "True" => "true",
        "False" => "false",
        "None" => "null",
        other => other,
    };
    serde_json::from_str::<IgnoredAny>(json).is_ok().then_some(json)
}

fn branches(schema: &Value) -> impl Iterator<Item = &Value> {
    BRANCHES.iter().filter_map(|&keyword| schema[keyword].as_array()).flatten()
}

struct Resolver<'a> {
    root: &'a Value,
    /// The type behind each reference. One that is being followed has none yet, which ends a circle.
    known: HashMap<&'a str, ValueType>,
}

impl<'a> Resolver<'a> {
    fn target(&self, reference: &str) -> Option<&'a Value> {
        self.root.pointer(&percent_decode_str(reference.strip_prefix('#')?).decode_utf8().ok()?)
    }

    fn type_of(&mut self, schema: &'a Value, depth: usize) -> ValueType {
        let list = |keyword: &str| schema[keyword].as_array().into_iter().flatten();
        let named = list("type").chain([&schema["type"]]).map(ValueType::named);
        let listed = list("enum").chain(schema.get("const")).map(ValueType::listing);
        let own = ValueType { takes_null: schema["nullable"] == true, ..ValueType::default() };
        let mut found = named.chain(listed).fold(own, ValueType::or);
        if depth == MAX_DEPTH {
            return found;
        }
        for branch in branches(schema) {
            found = found.or(self.type_of(branch, depth + 1));
        }
        if let Some(reference) = schema["$ref"].as_str() {
            if !self.known.contains_key(reference) {
                self.known.insert(reference, ValueType::default());
                let behind = self.target(reference).map(|it| self.type_of(it, depth + 1));
                self.known.insert(reference, behind.unwrap_or_default());
            }
            found = found.or(self.known[reference]);
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_value_has_the_type_that_its_schema_gives_it_through_references_and_branches() {
        let version = json!({"$ref": "#/$defs/A%20version"});
        for (schema, text, json) in [
            (version.clone(), "3.10", r#""3.10""#),
            (json!({"allOf": [version]}), "3", r#""3""#),
            (json!({"anyOf": [version, {"type": "null"}]}), "3.10", r#""3.10""#),
            (json!({"anyOf": [version, {"type": "null"}]}), "None", "null"),
            (json!({"type": ["string", "null"]}), "null", "null"),
            (json!({"type": "string", "nullable": true}), "None", "null"),
            (json!({"type": "string"}), "None", r#""None""#),
            (json!({"enum": ["None", "Some", null]}), "None", r#""None""#),
            (json!({"anyOf": [{"type": "integer"}, {"const": "auto"}]}), "5", "5"),
            (json!({"anyOf": [{"type": "integer"}, {"const": "auto"}]}), "auto", r#""auto""#),
            (json!({"type": "number"}), "3.10", "3.10"),
            (json!({"$ref": "#/$defs/circle"}), "True", "true"),
            (json!({}), "3.10", r#""3.10""#),
            (json!({}), "[3.0]", "[3.0]"),
        ] {
            let definitions = json!({"A version": {"type": "string"}, "circle": {"$ref": "#/$defs/circle"},
                "Arguments": {"properties": {"a": schema}}});
            let types =
                ParameterTypes::of(&json!({"$ref": "#/$defs/Arguments", "$defs": definitions}));
            assert_eq!(types.of_key("a").unwrap().read(text), json, "{schema}");
        }
    }

    #[test]
    fn a_key_that_the_schema_does_not_name_has_the_type_of_additional_properties() {
        let other =
            |it: Value| ParameterTypes::of(&json!({"additionalProperties": it})).of_key("a");
        assert_eq!(other(json!({"type": "string"})).unwrap().read("1"), r#""1""#);
        assert_eq!(other(json!(false)), None);
    }
}
