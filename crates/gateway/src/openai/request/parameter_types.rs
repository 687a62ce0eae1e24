//! The types of a tool's parameters, as far as a call in XML needs them.
//!
//! Such a call writes a string bare, so only the schema says whether `3.10` is text or a number.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ptr;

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
        let mut visited = BTreeSet::new();
        let mut unvisited = vec![schema];
        while let Some(object) = unvisited.pop() {
            if !visited.insert(ptr::from_ref(object)) {
                continue;
            }
            for (key, property) in object["properties"].as_object().into_iter().flatten() {
                let known = types.named.entry(key.clone()).or_default();
                *known = known.or(resolver.type_of(property, 0));
            }
            // No pattern is matched, so a key that is not named may have the type of any.
            let patterns =
                object["patternProperties"].as_object().into_iter().flat_map(|it| it.values());
            let mut others = patterns
                .chain([&object["additionalProperties"]])
                .filter(|&it| it != false)
                .peekable();
            let known = types.others.filter(|_| others.peek().is_some());
            types.others =
                known.map(|known| others.fold(known, |sum, it| sum.or(resolver.type_of(it, 0))));
            unvisited.extend(resolver.parts(object));
        }
        types
    }

    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.named.keys().map(String::as_str)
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

struct Resolver<'a> {
    root: &'a Value,
    /// The type of each part of it, however many references lead there. One that is being read has none yet, which
    /// ends a circle.
    known: HashMap<*const Value, ValueType>,
}

impl<'a> Resolver<'a> {
    fn target(&self, reference: &str) -> Option<&'a Value> {
        self.root.pointer(&percent_decode_str(reference.strip_prefix('#')?).decode_utf8().ok()?)
    }

    /// The branches of `schema`, and what it refers to.
    fn parts(&self, schema: &'a Value) -> impl Iterator<Item = &'a Value> + use<'a> {
        let branches = BRANCHES.iter().filter_map(|&keyword| schema[keyword].as_array()).flatten();
        branches.chain(schema["$ref"].as_str().and_then(|reference| self.target(reference)))
    }

    fn type_of(&mut self, schema: &'a Value, depth: usize) -> ValueType {
        if let Some(&known) = self.known.get(&ptr::from_ref(schema)) {
            return known;
        }
        self.known.insert(schema, ValueType::default());
        let list = |keyword: &str| schema[keyword].as_array().into_iter().flatten();
        let named = list("type").chain([&schema["type"]]).map(ValueType::named);
        let listed = list("enum").chain(schema.get("const")).map(ValueType::listing);
        let own = ValueType { takes_null: schema["nullable"] == true, ..ValueType::default() };
        let mut found = named.chain(listed).fold(own, ValueType::or);
        for part in self.parts(schema).filter(|_| depth < MAX_DEPTH) {
            found = found.or(self.type_of(part, depth + 1));
        }
        self.known.insert(schema, found);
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

    #[test]
    fn a_key_that_only_a_pattern_describes_has_its_type() {
        let schema =
            json!({"patternProperties": {"^A": {"type": "string"}}, "additionalProperties": false});
        assert_eq!(ParameterTypes::of(&schema).of_key("A").unwrap().read("1"), r#""1""#);
    }

    #[test]
    fn a_part_of_a_schema_is_read_once_however_its_references_are_spelt() {
        let references =
            ["#/$defs/ab", "#/$defs/%61b", "#/$defs/a%62"].map(|it| json!({"$ref": it}));
        let schema = json!({"anyOf": references, "$defs": {"ab": {"type": "string"}}});
        let mut resolver = Resolver { root: &schema, known: HashMap::new() };
        assert!(resolver.type_of(&schema, 0).takes_text);
        assert_eq!(resolver.known.len(), 1 + references.len() + 1);
    }
}
