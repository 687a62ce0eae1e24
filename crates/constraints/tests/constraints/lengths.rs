//! The counter holds a string to its lengths exactly as a state for each character does.

use std::collections::HashSet;

use proptest::prelude::*;
use serde_json::{Value, json};
use tollgate_constraints::{Constraint, Error, Revision};
use tollgate_model::spec::automaton::{COUNT_SHIFT, DEAD, START};
use tollgate_model::spec::steering::Steering;

use crate::schemas::assert_only_valid_texts;
use crate::{answer, compile, compile_for, matches};

#[test]
fn every_spelling_of_a_character_counts_once() {
    let words =
        compile(Constraint::Schema(json!({"minLength": 70_000, "maxLength": 70_001}))).unwrap();
    for one in ["a", "é", "€", "🦉", r"\n", r"\\", r#"\""#, r"\u00fc", r"\ud83e\udd89"] {
        let fits = |count| matches(&words, format!("\"{}\"", one.repeat(count)).as_bytes());
        assert_eq!([69_999, 70_000, 70_001, 70_002].map(fits), [false, true, true, false], "{one}");
    }
}

#[test]
fn a_longer_string_takes_no_more_room() {
    let size = |most: u64| compile(Constraint::Schema(json!({"maxLength": most}))).unwrap().len();
    assert!(size(10) < 256);
    assert_eq!([500, 70_000, 4_000_000].map(size), [size(10); 3]);
}

#[test]
fn a_model_is_held_to_the_lengths_of_each_string() {
    let text = json!({"type": "string", "minLength": 20, "maxLength": 23});
    let schema = json!({"items": text, "minItems": 2, "maxItems": 2});
    let words = compile(Constraint::Schema(schema.clone())).unwrap();
    for seed in 0..50 {
        let value = serde_json::from_slice(&answer(&words, seed).unwrap()).unwrap();
        assert!(jsonschema::is_valid(&schema, &value), "{value}");
    }
}

#[test]
fn long_strings_go_with_patterns_formats_constants_and_names() {
    for schema in [
        json!({"format": "email", "maxLength": 320}),
        json!({"pattern": "^[a-z]+-[0-9]{3}$", "minLength": 8, "maxLength": 5000}),
        json!({"anyOf": [{"maxLength": 5000}, {"enum": ["none", null]}]}),
        json!({"propertyNames": {"maxLength": 900}, "additionalProperties": {"minLength": 600}}),
    ] {
        let words = compile(Constraint::Schema(schema.clone())).unwrap();
        assert_only_valid_texts(&schema, &words, 100);
    }
}

#[test]
fn a_length_that_cannot_be_counted_is_refused_with_the_reason() {
    let long = Constraint::Schema(json!({"maxLength": 60_000}));
    assert_eq!(compile_for(Revision::First, long), Err(Error::NoCounter));
    let two = json!({"anyOf": [{"maxLength": 5}, {"minLength": 60_000}]});
    assert_eq!(compile(Constraint::Schema(two)), Err(Error::Uncountable));
}

fn strings() -> impl Strategy<Value = Value> {
    let patterns = vec!["a", "^a+b{3}$", "^(ab)+$", "^(a|bbbb)$", "é|\"", r"\\$", "^.🦉"];
    let parts = (0..5, prop::option::of(0..7), prop::option::of(prop::sample::select(patterns)));
    let bounded = parts.prop_map(|(least, most, pattern)| {
        let mut schema = json!({"minLength": least, "maxLength": most, "pattern": pattern});
        schema.as_object_mut().unwrap().retain(|_, value| !value.is_null());
        schema
    });
    prop_oneof![4 => bounded, 1 => r#"[aé"\\]{0,5}"#.prop_map(|text| json!({"const": text}))]
}

proptest! {
    /// It visits every pair of states that the two automata can be in, so it also rules out dead ends.
    #[test]
    fn the_counter_allows_the_same_bytes_as_states_do(
        [a, b, c] in [strings(), strings(), strings()],
        form in 0_usize..4,
    ) {
        let pair = |first, second| json!({"prefixItems": [first, second], "minItems": 2});
        let schemas = [
            json!({"items": a}),
            json!({"anyOf": [a, b]}),
            json!({"properties": {"x": a, "y": b}}),
            json!({"anyOf": [pair(&a, &b), pair(&c, &a)]}),
        ];
        let [unrolled, counted] = Revision::ALL.map(|it| compile_for(it, Constraint::Schema(schemas[form].clone())));
        prop_assert_eq!(unrolled.as_ref().err(), counted.as_ref().err());
        let (Ok(unrolled), Ok(counted)) = (unrolled, counted) else { return Ok(()) };
        let [unrolled, counted] = [(&unrolled, Revision::First), (&counted, Revision::Second)]
            .map(|(words, revision)| Steering::new(words, revision).unwrap().automaton().unwrap().clone());
        let (mut seen, mut unvisited) = (HashSet::new(), vec![(START, START)]);
        while let Some((left, right)) = unvisited.pop() {
            prop_assert_eq!((left == DEAD, unrolled.accepts(left)), (right == DEAD, counted.accepts(right)));
            let next = (0..=u8::MAX).map(|byte| (unrolled.step(left, byte), counted.step(right, byte)));
            // A string with no maximum counts on and on, though every bound here is below 8.
            unvisited.extend(next.filter(|&pair| pair.1 >> COUNT_SHIFT < 12 && seen.insert(pair)));
        }
    }
}
