//! A model that has begun a valid spelling can finish it, and no run of digits or spaces goes on for ever.

use proptest::prelude::*;
use serde_json::{Value, json};
use tollgate_constraints::Constraint;
use tollgate_model::Revision;
use tollgate_model::spec::automaton::{DEAD, START};
use tollgate_model::spec::steering::Steering;

use crate::{compile, matches};

fn words(schema: Value) -> Vec<u32> {
    compile(Constraint::Schema(schema)).unwrap()
}

/// One character, as it is or escaped in either case.
fn spell(character: char, style: u8) -> String {
    let units = character.encode_utf16(&mut [0; 2]).to_vec();
    match style % 3 {
        0 => json!(character).to_string()[1..].strip_suffix('"').unwrap().to_owned(),
        1 => units.iter().map(|unit| format!("\\u{unit:04x}")).collect(),
        _ => units.iter().map(|unit| format!("\\u{unit:04X}")).collect(),
    }
}

#[test]
fn every_spelling_of_a_string_fits_wherever_a_string_does() {
    let places = [
        (json!({"type": "string"}), "#"),
        (json!({"type": "string", "maxLength": 6}), "#"),
        (json!({"type": "string", "maxLength": 255}), "#"),
        (json!({"type": "string", "pattern": "^[\\s\\S]*$"}), "#"),
        (json!({"type": "object"}), "{#: [#]}"),
    ];
    let places = places.map(|(schema, frame)| (words(schema), frame));
    proptest!(|(characters in prop::collection::vec(any::<(char, u8)>(), 0..=6))| {
        let inside = String::from_iter(characters.iter().map(|&(it, style)| spell(it, style)));
        for (words, frame) in &places {
            let text = frame.replace('#', &format!("\"{inside}\""));
            prop_assert!(matches(words, text.as_bytes()), "{}", text);
        }
    });
}

#[test]
fn names_and_constants_may_escape_what_is_not_ascii() {
    let words = words(json!({"properties": {"größe": {"enum": ["Zürich", "Zug", "🦉\n"]}}}));
    for value in ["Zürich", r"Z\u00fcrich", r"Z\u00FCrich", r"\ud83e\udd89\n", r"🦉\u000a"] {
        let text = format!(r#"{{"gr\u00f6ße": "{value}"}}"#);
        assert!(matches(&words, text.as_bytes()), "{text}");
    }
}

#[test]
fn half_a_surrogate_pair_is_no_character_and_a_whole_pair_is_one() {
    let words = words(json!({"type": "string", "maxLength": 1}));
    assert!(matches(&words, br#""\ud83e\udd89""#));
    for text in [r#""\ud83e""#, r#""\udd89""#, r#""\ud83e\u0041""#, r#""\u0041\u0041""#] {
        assert!(!matches(&words, text.as_bytes()), "{text}");
    }
}

#[test]
fn numbers_fit_as_programs_print_them() {
    let (integers, numbers) = (words(json!({"type": "integer"})), words(json!({"type": "number"})));
    proptest!(|(signed: i64, unsigned: u64, mantissa in -10.0..10.0_f64, power in -190..190)| {
        for text in [signed.to_string(), unsigned.to_string()] {
            prop_assert!(matches(&integers, text.as_bytes()) && matches(&numbers, text.as_bytes()));
        }
        for text in [format!("{mantissa:.17}"), format!("{mantissa:.3}e{power:+03}"), format!("1E{power}")] {
            prop_assert!(matches(&numbers, text.as_bytes()), "{}", text);
        }
    });
}

#[test]
fn every_run_of_digits_or_spaces_must_end() {
    let number = json!({"type": "number"});
    for (schema, starts) in [
        (json!({"type": "integer"}), &["3", "-3"][..]),
        (json!({"type": "integer", "minimum": 1}), &["3"]),
        (json!({"type": "number", "minimum": 0, "maximum": 4}), &["3."]),
        (json!({"items": number}), &["[3", "[3.", "[3e", "[3,"]),
        (json!({"type": "object"}), &[r#"{"a":"#, r#"{"a":[0."#]),
        (json!({"format": "date-time"}), &["\"2027-01-31T12:00:00."]),
    ] {
        let words = words(schema);
        let steering = Steering::new(&words, Revision::LATEST).unwrap();
        let automaton = steering.automaton().unwrap();
        for start in starts {
            let state = automaton.read(START, start.as_bytes());
            assert_ne!(state, DEAD, "{start}");
            for byte in *b"01 \n\t" {
                assert_eq!(automaton.read(state, &[byte; 21]), DEAD, "{start} and {byte}");
            }
        }
    }
}

proptest! {
    #[test]
    fn a_range_has_exactly_the_numbers_between_its_bounds(
        bounds in [-1200..1200_i32, -1200..1200],
        are_exclusive: [bool; 2],
        is_integer: bool,
    ) {
        let [low, high] = [bounds[0].min(bounds[1]) - 20, bounds[0].max(bounds[1])];
        let schema = json!({
            "type": if is_integer { "integer" } else { "number" },
            if are_exclusive[0] { "exclusiveMinimum" } else { "minimum" }: f64::from(low) / 10.0,
            if are_exclusive[1] { "exclusiveMaximum" } else { "maximum" }: f64::from(high) / 10.0,
        });
        let words = words(schema);
        let range = low + i32::from(are_exclusive[0])..=high - i32::from(are_exclusive[1]);
        for tenths in -1300..1300 {
            let text = (f64::from(tenths) / 10.0).to_string();
            let is_valid = range.contains(&tenths) && (!is_integer || tenths % 10 == 0);
            prop_assert_eq!(matches(&words, text.as_bytes()), is_valid, "{}", text);
        }
    }
}

#[test]
fn a_large_bound_that_a_float_holds_exactly_is_inclusive() {
    for bound in [10_i128.pow(19), 89_885_032_120_040_046_592, -89_885_032_120_040_046_592] {
        let float = bound as f64;
        let words = words(json!({"type": "integer", "minimum": float, "maximum": float}));
        for output in [bound - 1, bound, bound + 1] {
            assert_eq!(matches(&words, output.to_string().as_bytes()), output == bound, "{output}");
        }
    }
}
