//! Calls of tools are held to their tools' names and schemas.

use serde_json::json;
use tollgate_constraints::{Calls, Constraint, Otherwise};
use tollgate_model::Revision;
use tollgate_model::spec::automaton::START;
use tollgate_model::spec::spellings::{Spellings, tabulate};
use tollgate_model::spec::steering::{BANNED, Context, Steering};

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
fn an_unknown_tool_can_be_named_only_where_text_is_free() {
    let unknown = r#"<<call h with {"x":1}>"#;
    let after_known = r#"<<call f with {"x":1} and h with {"x":1}>"#;
    for (otherwise, is_taken) in [
        (Otherwise::Nothing, false),
        (Otherwise::Schema(json!({"type": "null"})), false),
        (Otherwise::Text { is_reasoning: false }, true),
    ] {
        let words = compile(Constraint::Calls(Calls { otherwise, ..calls() })).unwrap();
        for text in [unknown, after_known, &format!("so <{unknown}")] {
            assert_eq!(matches(&words, text.as_bytes()), is_taken, "{text}");
        }
        let then_wrong = format!(r#"{unknown} <<call f with {{"y":1}}>"#);
        assert!(!matches(&words, then_wrong.as_bytes()));
    }
}

#[test]
fn compiling_gives_up_once_nobody_waits() {
    let wanted = tollgate_cancel::Waiter::default().wanted();
    assert!(wanted.run(|| compile(Constraint::Calls(calls()))).is_err());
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

/// Whether free text beside strict tools may begin with a token that has this `spelling`.
fn allows_token(spelling: &[u8]) -> bool {
    let or_text = Calls { otherwise: Otherwise::Text { is_reasoning: false }, ..calls() };
    let words = compile(Constraint::Calls(or_text)).unwrap();
    let (by_token, trie) = tabulate(&[spelling.into(), b"a"[..].into()], 288);
    let spellings = Spellings { by_token: &by_token, trie: &trie };
    let context = Context { spellings, prompt: &[1], output: &[], stop: &[], state: START };
    let mut logits = [0; 288];
    Steering::new(&words, Revision::LATEST).unwrap().steer(&context, &mut logits);
    logits[0] != BANNED
}

#[test]
#[should_panic(expected = "a long token is banned")]
fn free_text_beside_a_strict_tool_may_have_a_token_of_any_length() {
    assert!(allows_token(&[b'-'; 31]));
    assert!(allows_token(&[b'-'; 32]), "a long token is banned");
}

#[test]
#[should_panic(expected = "a control token is banned")]
fn free_text_beside_a_strict_tool_may_have_a_control_token() {
    assert!(allows_token(b""), "a control token is banned");
}
