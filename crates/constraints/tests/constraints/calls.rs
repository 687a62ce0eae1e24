//! Calls of tools are held to their tools' names and schemas.

use serde_json::json;
use tollgate_constraints::{Calls, Constraint, Otherwise};

use crate::{answer, compile, matches};

fn calls() -> Calls {
    let takes = |name: &str| json!({"required": [name], "properties": {name: {"enum": [1, 2]}}});
    Calls {
        open: "<<call ".to_owned(),
        middle: " with ".to_owned(),
        between: Some(" and ".to_owned()),
        close: ">".to_owned(),
        is_parallel: true,
        tools: vec![("f".to_owned(), Some(takes("x"))), ("g".to_owned(), Some(takes("y")))],
        otherwise: Otherwise::Nothing,
    }
}

/// Which of these texts `calls` takes: one call, two, a wrong one, text, text and a call, text and a
/// wrong one, and JSON.
fn taken(calls: Calls) -> [bool; 7] {
    let words = compile(Constraint::Calls(calls)).unwrap();
    [
        r#"<<call f with {"x":1}>"#,
        r#"<<call g with {"y":2} and f with {"x":1}>"#,
        r#"<<call f with {"y":1}>"#,
        "no <call <<cal",
        r#"so <<<call f with {"x":1}>"#,
        r#"so <<<call g with {"x":1}>"#,
        "null",
    ]
    .map(|text| matches(&words, text.as_bytes()))
}

#[test]
fn a_forced_output_is_calls_and_nothing_else() {
    assert_eq!(taken(calls()), [true, true, false, false, false, false, false]);
    let single = Calls { between: None, ..calls() };
    assert_eq!(taken(single), [true, false, false, false, false, false, false]);
}

#[test]
fn an_output_that_may_be_something_else_is_still_held_once_it_begins_a_call() {
    let or_text = Calls { otherwise: Otherwise::Text { is_reasoning: false }, ..calls() };
    assert_eq!(taken(or_text), [true, true, false, true, true, false, true]);
    let or_json = Calls { otherwise: Otherwise::Schema(json!({"type": "null"})), ..calls() };
    assert_eq!(taken(or_json), [true, true, false, false, false, false, true]);
}

#[test]
fn a_tool_whose_schema_cannot_be_enforced_is_named() {
    for schema in [json!({"type": "string"}), json!({"properties": {"a": {"contains": {}}}})] {
        let calls = Calls { tools: vec![("odd".to_owned(), Some(schema))], ..calls() };
        let message = compile(Constraint::Calls(calls)).unwrap_err().to_string();
        assert!(message.contains("`odd`"), "{message}");
    }
}

#[test]
fn a_tool_that_a_model_need_not_call_changes_none_of_its_answers() {
    let or_text = Calls { otherwise: Otherwise::Text { is_reasoning: false }, ..calls() };
    let words = compile(Constraint::Calls(or_text)).unwrap();
    let answers = |words| Vec::from_iter((0..30).map(|seed| answer(words, seed)));
    let free = answers(&[]);
    assert!(free.iter().flatten().count() > 5);
    assert_eq!(answers(&words), free);
}
