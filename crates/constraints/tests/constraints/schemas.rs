//! Every text of a schema's automaton is valid, by the word of an independent validator.

use proptest::prelude::*;
use proptest::sample::{select, subsequence};
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use serde_json::{Map, Value, json};
use tollgate_constraints::{Constraint, Revision};

use crate::walk::Walker;
use crate::{compile, compile_for, matches};

pub fn assert_only_valid_texts(schema: &Value, words: &[u32], count: usize) {
    let validator = jsonschema::options().should_validate_formats(true).build(schema).unwrap();
    let walker = Walker::new(words);
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for round in 0..count {
        let text = String::from_utf8(walker.text(&mut rng, round % 60)).unwrap();
        let value = serde_json::from_str(&text).unwrap();
        assert!(validator.is_valid(&value), "{text} under {schema}");
    }
}

/// The schema takes each of `texts`, and only valid ones besides.
fn assert_takes(schema: &Value, texts: &[&str]) {
    let words = compile(Constraint::Schema(schema.clone())).unwrap();
    for text in texts {
        assert!(matches(&words, text.as_bytes()), "{text} under {schema}");
    }
    assert_only_valid_texts(schema, &words, 500);
}

#[test]
fn keys_come_in_the_order_of_properties() {
    let schema = json!({"required": ["answer", "reason"], "properties": {
        "reason": {"const": 1}, "note": {"const": 2}, "answer": {"const": 3}}});
    assert_takes(&schema, &[r#"{"reason":1,"answer":3}"#, r#"{"reason":1,"note":2,"answer":3}"#]);
    let words = compile(Constraint::Schema(schema)).unwrap();
    assert!(!matches(&words, br#"{"answer":3,"reason":1}"#));
}

#[test]
fn schemas_as_zod_writes_them_are_enforced() {
    let safe = (1_i64 << 53) - 1;
    let integer = json!({"type": "integer", "minimum": -safe, "maximum": safe});
    assert_takes(&integer, &["0", "-9007199254740991", "9007199254740991"]);
    let email = r"^(?!\.)(?!.*\.\.)([A-Za-z0-9_'+\-\.]*)[A-Za-z0-9_+-]@([A-Za-z0-9][A-Za-z0-9\-]*\.)+[A-Za-z]{2,}$";
    let email = json!({"type": "string", "format": "email", "pattern": email});
    assert_takes(&email, &[r#""ann.lee+x@mail.example.org""#]);
    let record = json!({"type": "object", "propertyNames": {"type": "string", "enum": ["a", "b"]},
        "additionalProperties": {"type": "number", "exclusiveMinimum": 0}});
    assert_takes(&record, &["{}", r#"{"b": 0.001, "a": 2e-7}"#]);
    let tuple = json!({"type": "array", "prefixItems": [{"type": "string"}, {"type": "boolean"}]});
    assert_takes(&tuple, &[r#"["a", true]"#]);
}

#[test]
fn schemas_as_pydantic_writes_them_are_enforced() {
    let pet = |kind| {
        json!({"type": "object", "title": kind, "required": ["kind"], "properties": {
        "kind": {"const": kind, "type": "string"}, "age": {"type": "integer", "x-order": 1}}})
    };
    let union = json!({"$defs": {"Cat": pet("cat"), "Dog": pet("dog")},
        "oneOf": [{"$ref": "#/$defs/Cat"}, {"$ref": "#/$defs/Dog", "description": "A dog"}],
        "discriminator": {"propertyName": "kind"}});
    assert_takes(&union, &[r#"{"kind": "cat"}"#, r#"{"kind": "dog", "age": 3}"#]);
    let decimal = json!({"type": "string", "pattern": r"^(?!^[-+.]*$)[+-]?0*\d*\.?\d*$"});
    assert_takes(&decimal, &[r#""-1.50""#]);
    let cents = json!({"type": "number", "multipleOf": 0.01, "minimum": 0});
    assert_takes(&cents, &["0", "19.99", "0.5"]);
    let set = json!({"type": "array", "uniqueItems": true, "items": {"enum": ["r", "g", "b"]}});
    assert_takes(&set, &["[]", r#"["b", "r", "g"]"#]);
    let tree = json!({"$ref": "#/$defs/Node", "$defs": {"Node": {"type": "object",
        "required": ["parts"], "properties": {"parts": {"items": {"$ref": "#/$defs/Node"}}}}}});
    assert_takes(&tree, &[r#"{"parts":[{"parts":[]},{"parts":[{"parts":[{"parts":[]}]}]}]}"#]);
}

#[test]
fn each_format_takes_a_usual_value_and_only_valid_ones() {
    for (format, text) in [
        ("date", "2028-02-29"),
        ("time", "23:59:01.5+01:00"),
        ("date-time", "2027-01-31T12:00:00Z"),
        ("duration", "P3DT4H30M"),
        ("uuid", "123e4567-e89b-12d3-a456-426614174000"),
        ("ipv4", "192.0.2.255"),
        ("ipv6", "2001:db8::1"),
        ("hostname", "a-b.example.org"),
        ("email", "ann@example.org"),
        ("uri", "https://example.org:80/a%20b?c=d#e"),
        ("uri-reference", "../a?b"),
        ("uri-template", "/users/{id}"),
        ("json-pointer", "/a/~0"),
        ("relative-json-pointer", "1/a"),
        ("an annotation", "anything"),
    ] {
        assert_takes(&json!({"type": "string", "format": format}), &[&format!("\"{text}\"")]);
    }
}

#[test]
fn alternatives_that_differ_in_their_properties_are_kept_apart() {
    let size = json!({"type": "integer"});
    let properties = json!({"shape": {"enum": ["disc", "box"]}, "r": size, "w": size, "h": size});
    let (disc, boxed) = (r#"{"shape":"disc","r":1}"#, r#"{"shape":"box","w":1,"h":2}"#);
    for condition in [
        json!({"oneOf": [{"required": ["r"]}, {"required": ["w", "h"]}]}),
        json!({"not": {"required": ["r", "w"]}}),
        json!({"dependentRequired": {"w": ["h"]}}),
        json!({"if": {"properties": {"shape": {"const": "disc"}}},
            "then": {"required": ["r"]}, "else": {"required": ["w"]}}),
    ] {
        assert_takes(&json!({"properties": properties, "allOf": [condition]}), &[disc, boxed]);
    }
}

#[test]
fn each_pattern_of_names_has_its_own_values() {
    let schema =
        json!({"patternProperties": {"^is_": {"type": "boolean"}, "_count$": {"type": "integer"}}});
    assert_takes(&schema, &[r#"{"is_a": true, "b_count": 2}"#]);
}

/// An object with some of `members`.
fn some_of(members: Vec<(&'static str, BoxedStrategy<Value>)>) -> BoxedStrategy<Value> {
    let (names, values): (Vec<_>, Vec<_>) = members.into_iter().unzip();
    let values = Vec::from_iter(values.into_iter().map(prop::option::of));
    let named = move |values: Vec<Option<Value>>| {
        let pairs = names.iter().zip(values).filter_map(|(name, it)| Some((name.to_string(), it?)));
        Value::Object(Map::from_iter(pairs))
    };
    values.prop_map(named).boxed()
}

fn one_of(values: Value) -> BoxedStrategy<Value> {
    select(serde_json::from_value::<Vec<Value>>(values).unwrap()).boxed()
}

fn schemas() -> impl Strategy<Value = Value> {
    let bound = || one_of(json!([-1e18, -10, -0.5, 0, 0.1, 1, 7, 99.99, 9007199254740993_u64]));
    let count = || one_of(json!([0, 1, 2, 3]));
    let patterns =
        || one_of(json!(["a", "^a+$", "[^a]$", r"^\d{2}\s[^\s]", "^(?!a).", "é|\"", "^.🦉"]));
    let constants = json!([[null], [1, 2.5, "a"], ["a", "é\\"], [true, 0]]);
    let leaves = prop_oneof![
        one_of(json!([true, false, {"type": "null"}, {"type": ["boolean", "string"]}])),
        some_of(vec![("enum", one_of(constants)), ("minimum", bound())]),
        some_of(vec![
            ("type", one_of(json!(["integer", "number"]))),
            ("minimum", bound()),
            ("exclusiveMaximum", bound()),
        ]),
        some_of(vec![
            ("exclusiveMinimum", bound()),
            ("maximum", bound()),
            ("multipleOf", one_of(json!([1, 3])))
        ]),
        some_of(vec![("minLength", count()), ("maxLength", count()), ("pattern", patterns())]),
    ];
    leaves.prop_recursive(3, 12, 3, move |inner| {
        let list = || prop::collection::vec(inner.clone(), 1..3).prop_map(Value::from).boxed();
        let names = || subsequence(vec!["a", "b", "é"], 0..3).prop_map(Value::from).boxed();
        let keyed =
            |keys: &[&'static str]| some_of(keys.iter().map(|&it| (it, inner.clone())).collect());
        let record = || some_of(vec![("properties", keyed(&["b", "a"])), ("required", names())]);
        let records = prop::collection::vec(record(), 2..4).prop_map(Value::from).boxed();
        prop_oneof![
            some_of(vec![
                ("items", inner.clone()),
                ("prefixItems", list()),
                ("minItems", count()),
                ("maxItems", count()),
            ]),
            some_of(vec![
                ("properties", keyed(&["b", "a", "é"])),
                ("required", names()),
                ("additionalProperties", inner.clone()),
                ("patternProperties", keyed(&["^a", "b$"])),
                ("dependentRequired", some_of(vec![("a", names())])),
            ]),
            some_of(vec![
                ("propertyNames", some_of(vec![("pattern", patterns())])),
                ("minProperties", count()),
                ("maxProperties", count()),
                ("properties", keyed(&["a", "b"])),
            ]),
            some_of(vec![("patternProperties", keyed(&["^a", "b$"])), ("allOf", list())]),
            some_of(vec![("anyOf", list()), ("allOf", list())]),
            some_of(vec![("oneOf", list()), ("not", inner.clone())]),
            some_of(vec![("properties", keyed(&["a", "b"])), ("oneOf", records)]),
            some_of(vec![("if", record()), ("then", inner.clone()), ("else", inner.clone())]),
        ]
    })
}

proptest! {
    #[test]
    fn a_random_schema_is_refused_or_has_only_valid_texts(schema in schemas()) {
        for revision in Revision::ALL {
        if let Ok(words) = compile_for(revision, Constraint::Schema(schema.clone())) {
            assert_only_valid_texts(&schema, &words, 100);
        }}
    }
}

#[test]
fn a_constant_is_written_only_if_it_has_its_format() {
    let days = json!(["2027-01-31", "2027-02-30", "soon", 7]);
    let date = json!({"format": "date"});
    for condition in [date.clone(), json!({"not": {"not": date}})] {
        assert_takes(&json!({"enum": days, "allOf": [condition]}), &[r#""2027-01-31""#, "7"]);
    }
    let names = json!({"propertyNames": date, "properties": {"2027-01-31": {"const": 1}, "soon": {"const": 1}}});
    assert_takes(&names, &[r#"{"2027-01-31":1}"#]);
    assert!(compile(Constraint::Schema(json!({"const": "soon", "format": "date"}))).is_err());
}

/// A format's pattern has only its usual spellings, so a text outside it may still be valid.
#[test]
fn an_unusual_spelling_does_not_escape_an_excluded_format() {
    let schema = json!({"enum": ["2027-01-31t12:00:00z", 7], "not": {"type": "string", "format": "date-time"}});
    assert_takes(&schema, &["7"]);
}

#[test]
fn a_multiple_is_reckoned_in_decimals() {
    let taken = |schema: Value, texts: &[&'static str]| {
        let words = compile(Constraint::Schema(schema)).unwrap();
        Vec::from_iter(texts.iter().copied().filter(|text| matches(&words, text.as_bytes())))
    };
    let texts = ["-1.5", "-0.5", "0", "0.25", "0.3", "0.35", "2", "2.0", "3", "4.5", "5.5"];
    let halves = json!({"type": "number", "minimum": -1, "maximum": 5, "multipleOf": 0.5});
    assert_eq!(taken(halves, &texts), ["-0.5", "0", "2", "2.0", "3", "4.5"]);
    let whole = json!({"type": "integer", "minimum": -2, "maximum": 5, "multipleOf": 1.5});
    assert_eq!(taken(whole, &texts), ["0", "3"]);
    assert_eq!(taken(json!({"enum": [0.3, 0.35, 2], "multipleOf": 0.1}), &texts), ["0.3", "2"]);
}

#[test]
fn a_base_that_many_nested_levels_share_is_no_recursion() {
    let level =
        |inner| json!({"$ref": "#/$defs/base", "properties": {"a": inner}, "required": ["a"]});
    let mut schema = (0..7).fold(json!({"const": 1}), |inner, _| level(inner));
    schema["$defs"] = json!({"base": {"type": "object"}});
    let words = compile(Constraint::Schema(schema)).unwrap();
    assert!(matches(&words, (r#"{"a":"#.repeat(7) + "1" + &"}".repeat(7)).as_bytes()));
}

#[test]
fn an_example_defines_no_anchor_though_a_property_of_that_name_may() {
    let code = json!({"$anchor": "code", "const": 1});
    let schema =
        json!({"$ref": "#code", "$defs": {"examples": code}, "examples": [{"id": "#code"}]});
    let words = compile(Constraint::Schema(schema)).unwrap();
    assert!(matches(&words, b"1") && !matches(&words, b"2"));
}
