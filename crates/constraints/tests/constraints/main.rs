//! What is compiled means what was asked for, and what cannot be is refused in one line.

mod calls;
mod expansion;
mod lengths;
mod schemas;
mod spellings;
mod walk;

use std::io::{BufRead, BufReader, read_to_string, stdin};
use std::process::{Command, Stdio};
use std::sync::{Arc, LazyLock};
use std::thread::sleep;
use std::time::Duration;

use proptest::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tollgate_constraints::{Constraint, Error, Preferences};
use tollgate_model::spec::automaton::{Automaton, START};
use tollgate_model::spec::steering::{BANNED, Context, Settings, Steering};
use tollgate_model::{Engine, Model, Revision, Run, Shape, Weights, seeded_spelling};
use tollgate_vm::{Salt, Sampling, Task, tokens_root};

/// `tiny`, but with a counter.
static TINY: LazyLock<Arc<Model>> = LazyLock::new(|| {
    let shape = Shape { revision: Revision::LATEST, ..Shape::TINY };
    Arc::new(Model::new(Weights::seeded(shape, 0).unwrap()).unwrap())
});
const STOP: u32 = 256;
const ONE: i32 = 1 << 14;

fn compile(constraint: Constraint) -> Result<Vec<u32>, Error> {
    compile_for(Revision::LATEST, constraint)
}

fn compile_for(revision: Revision, constraint: Constraint) -> Result<Vec<u32>, Error> {
    Preferences { constraint: Some(constraint), ..Preferences::default() }.compile(
        1 << 16,
        288,
        revision,
    )
}

fn matches(words: &[u32], text: &[u8]) -> bool {
    let automaton = Automaton::new(&words[size_of::<Settings>() / 4..], Revision::LATEST);
    automaton.accepts(automaton.read(START, text))
}

/// The text that `tiny` answers with, if it ends by itself.
fn answer(words: &[u32], seed: u64) -> Option<Vec<u8>> {
    let input = [&[1, 2, 3], words].concat();
    let task = Task {
        prompt_len: 3,
        steering_len: words.len() as u32,
        prompt_root: tokens_root(&input),
        sampling: Sampling { temperature_q16: 2 << 16, seed, ..Sampling::GREEDY },
        stop: vec![STOP],
        max_tokens: 400,
        salt: Salt::NONE,
    };
    let mut run = Run::new(&TINY, task, input).unwrap();
    Engine::single_threaded(TINY.clone()).finish(&mut run);
    let text = run.output().iter().flat_map(|&token| seeded_spelling(token)).collect();
    (run.output().last() == Some(&STOP)).then_some(text)
}

/// The first five of `tiny`'s logits, after a prompt of token 0 and an output of 1, 1 and 2.
fn steered(preferences: &Preferences, temperature_q16: u32, logits: [i32; 5]) -> [i32; 5] {
    let words = preferences.compile(temperature_q16, 288, Revision::LATEST).unwrap();
    let (steering, spellings) =
        (Steering::new(&words, Revision::LATEST).unwrap(), TINY.weights().spellings());
    let mut all = vec![-1000 * ONE; 288];
    all[..5].copy_from_slice(&logits.map(|logit| logit * ONE));
    let context = Context { spellings, prompt: &[0], output: &[1, 1, 2], stop: &[], state: START };
    steering.steer(&context, &mut all);
    steering.truncate(&mut all);
    std::array::from_fn(|token| if all[token] == BANNED { BANNED } else { all[token] / ONE })
}

#[test]
fn defaults_take_no_words() {
    let all_tokens = Preferences { top_k: -1, ..Preferences::default() };
    assert_eq!(all_tokens.compile(1 << 16, 288, Revision::LATEST), Ok(vec![]));
}

#[test]
fn each_setting_has_vllm_s_meaning() {
    let (plain, logits) = (Preferences::default(), [8, -4, 6, 6, 2]);
    for (preferences, expected) in [
        (Preferences { repetition_penalty: 2.0, ..plain.clone() }, [4, -8, 3, 6, 2]),
        (Preferences { presence_penalty: 1.0, ..plain.clone() }, [8, -5, 5, 6, 2]),
        (Preferences { frequency_penalty: -2.0, ..plain.clone() }, [8, 0, 8, 6, 2]),
        (Preferences { top_k: 2, ..plain.clone() }, [8, BANNED, 6, 6, BANNED]),
        (Preferences { min_p: 0.13, ..plain.clone() }, [8, BANNED, 6, 6, BANNED]),
        (Preferences { min_p: 0.14, ..plain.clone() }, [8, BANNED, BANNED, BANNED, BANNED]),
        (Preferences { min_p: 1.0, ..plain.clone() }, [8, BANNED, BANNED, BANNED, BANNED]),
        (
            Preferences {
                logit_bias: [(0, 2.0), (4, -100.0)].into(),
                repetition_penalty: 2.0,
                ..plain.clone()
            },
            [5, -8, 3, 6, -98],
        ),
    ] {
        assert_eq!(steered(&preferences, 1 << 16, logits), expected, "{preferences:?}");
    }
    let hot = steered(&Preferences { min_p: 0.14, ..plain }, 2 << 16, logits);
    assert_eq!(hot, [8, BANNED, 6, 6, BANNED], "min_p comes after the temperature");
}

#[test]
fn a_schema_s_automaton_takes_valid_texts_and_no_others() {
    let person = json!({"type": "object", "required": ["name", "age"], "properties": {
        "name": {"type": "string", "minLength": 1, "maxLength": 3}, "age": {"type": "integer"},
        "pets": {"type": "array", "items": {"$ref": "#/$defs/pet"}, "maxItems": 2}},
        "$defs": {"pet": {"type": "string", "enum": ["cat", "d.g", 7]}}});
    let optional = json!({"properties": {"a": {"const": 1}, "b\"": {"type": ["null", "number"]}}});
    let cases: [(Value, &[&str], &[&str]); 3] = [
        (
            person,
            &[r#"{"name":"Zoë","age":-3}"#, r#"{"name": "\n", "age": 0, "pets": ["d.g", "cat"]}"#],
            &[
                r#"{"name":"","age":1}"#,
                r#"{"name":"four","age":1}"#,
                r#"{"name":"a","age":1.5}"#,
                r#"{"name":"a","age":01}"#,
                r#"{"name":"a"}"#,
                r#"{"name":"a","age":1,"pets":["dog"]}"#,
                r#"{"name":"a","age":1,"pets":[7]}"#,
                r#"{"name":"a","age":1,"pets":["cat","cat","cat"]}"#,
            ],
        ),
        (
            optional,
            &["{}", r#"{"a":1}"#, r#"{"b\"":2.5e3}"#, r#"{"a":1,"b\"":null}"#],
            &[r#"{,"b\"":1}"#, r#"{"a":1,}"#, r#"{"a":2}"#],
        ),
        (
            json!({"type": "object"}),
            &["{}", r#"{"a":[1,{"b":true}],"c":"d"}"#],
            &["[]", "{", r#"{"a":[1}"#, "{} "],
        ),
    ];
    for (schema, valid, invalid) in cases {
        let words = compile(Constraint::Schema(schema)).unwrap();
        valid.iter().for_each(|text| assert!(matches(&words, text.as_bytes()), "{text}"));
        invalid.iter().for_each(|text| assert!(!matches(&words, text.as_bytes()), "{text}"));
    }
}

#[test]
fn a_model_that_knows_no_json_is_made_to_write_it() {
    let schema = json!({"required": ["word", "flags"], "properties": {
        "word": {"maxLength": 6}, "flags": {"items": {"type": "boolean"}, "minItems": 1, "maxItems": 3}}});
    let words = compile(Constraint::Schema(schema)).unwrap();
    for seed in 0..50 {
        let value: Value = serde_json::from_slice(&answer(&words, seed).unwrap()).unwrap();
        assert!(value["word"].as_str().unwrap().chars().count() <= 6);
        assert!((1..=3).contains(&value["flags"].as_array().unwrap().len()));
    }
}

#[test]
fn a_dead_end_ends_the_output() {
    let mut words = compile(Constraint::Regex("abc".to_owned())).unwrap();
    let table = size_of::<Settings>() / 4 + 64;
    // Nothing leads on from the second state.
    words[table..].iter_mut().filter(|word| **word != 0).for_each(|word| *word |= 0x3000_0000);
    assert_eq!(answer(&words, 0).unwrap(), b"a");
}

#[test]
fn a_schema_that_would_be_misread_is_refused() {
    let inner = r##"{"$id": "https://example.org/inner", "$defs": {"v": {"const": 1}, "w": {"$ref": "#/$defs/v"}},
        "items": {"$ref": "#/$defs/v"}}"##;
    let bundle =
        |to| format!(r##"{{"$defs": {{"v": {{"const": 2}}, "inner": {inner}}}, "$ref": "{to}"}}"##);
    let read = |text: &str| compile(Constraint::Schema(serde_json::from_str(text).unwrap()));
    for text in [
        r#"{"enum": [123456789012345678901234567890]}"#,
        r#"{"const": {"a": [-9223372036854775809]}}"#,
        &bundle("#/$defs/inner"),
        &bundle("#/$defs/inner/$defs/w"),
    ] {
        assert!(matches!(read(text), Err(Error::Schema(_))), "{text}");
    }
    assert!(matches(&read(&bundle("#/$defs/inner/$defs/v")).unwrap(), b"1"));
    let encoded = read(
        r##"{"$defs": {"a b": {"const": 1}, "a%20b": {"const": 2}}, "$ref": "#/$defs/a%20b"}"##,
    )
    .unwrap();
    assert!(matches(&encoded, b"1") && !matches(&encoded, b"2"));
    let named = r##"{"$id": "root", "$defs": {"v": {"const": 1}}, "items": {"$id": "#a", "$ref": "#/$defs/v"}}"##;
    assert!(matches(&read(named).unwrap(), b"[1]"));
}

#[test]
fn a_constant_of_sixteen_digits_is_kept_exactly() {
    let schema = serde_json::from_str(r#"{"const": 0.9403315647482273}"#).unwrap();
    let words = compile(Constraint::Schema(schema)).unwrap();
    assert!(matches(&words, b"0.9403315647482273"), "it has another last digit");
}

#[test]
fn what_is_not_supported_is_named_in_one_line() {
    let schema = Constraint::Schema;
    for (constraint, named) in [
        (schema(json!({"type": "number", "multipleOf": 0.3})), "\"multipleOf\""),
        (schema(json!({"items": {"contains": {}}})), "\"contains\""),
        (schema(json!({"items": {"type": "string"}, "uniqueItems": true})), "\"uniqueItems\""),
        (schema(json!({"oneOf": [{"pattern": "a"}, {"pattern": "b"}]})), "oneOf"),
        (schema(json!({"pattern": "(a)\\1"})), "backreferences"),
        (schema(json!({"enum": ["a"], "maxLength": 0})), "no value fits"),
        (schema(json!({"anyOf": [{"$ref": "#"}]})), "recursion"),
        (schema(json!({"$ref": "https://example.org/x"})), "$ref"),
        (schema(json!({"required": ["a"], "additionalProperties": false})), "no value fits"),
        (schema(json!({"type": "string", "enum": [1]})), "no value fits"),
        (Constraint::Regex("(?=a)".to_owned()), "look-around"),
        (Constraint::Regex(r"a\b".to_owned()), "word boundary"),
        (Constraint::Regex(format!("(?i){}", r"[\S]".repeat(1023))), "the flag i"),
        (Constraint::Regex(format!("(?i:[{}\\S])", r"\S&&".repeat(200))), "the flag i"),
        (Constraint::Regex("a$b".to_owned()), "no text matches"),
    ] {
        let message = compile(constraint).unwrap_err().to_string();
        assert!(message.contains(named) && !message.contains('\n'), "{message}");
    }
}

#[test]
fn an_automaton_that_would_explode_is_refused() {
    let doubling = (0..10).map(|level| {
        let next = json!({"$ref": format!("#/$defs/{}", level + 1)});
        (level.to_string(), json!({"anyOf": vec![next; 50]}))
    });
    let mut defs: serde_json::Map<_, _> = doubling.collect();
    defs.insert("10".to_owned(), json!({"type": "null"}));
    let regexes = ["[ab]*a[ab]{40}", r"\w{1000}", "((a{1000}){1000}){1000}", "(a?){20000}b"];
    let schemas = [json!({"$ref": "#/$defs/0", "$defs": defs}), json!({"maxItems": 60_000})];
    let regexes = regexes.map(|regex| Constraint::Regex(regex.to_owned()));
    for constraint in regexes.into_iter().chain(schemas.map(Constraint::Schema)) {
        assert_eq!(compile(constraint), Err(Error::TooLarge));
    }
}

/// A copy of this program compiles again and again, and is paused for longer than the limit on time.
/// Nearly all of its time goes into the part that has the limit.
#[test]
fn an_automaton_that_fits_is_not_refused_for_a_pause() {
    const NAME: &str = "an_automaton_that_fits_is_not_refused_for_a_pause";
    if std::env::var_os(NAME).is_some() {
        let input = std::thread::spawn(|| read_to_string(stdin()));
        while !input.is_finished() {
            compile(Constraint::Regex("([ab]*){500}a[ab]{8}".to_owned())).unwrap();
            eprintln!("compiled");
        }
        return;
    }
    let mut copy = Command::new(std::env::current_exe().unwrap());
    copy.args(["--exact", NAME, "--nocapture"]).env(NAME, "");
    let mut copy =
        copy.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(copy.stderr.take().unwrap()).lines().map(Result::unwrap);
    for _ in 0..3 {
        lines.next();
        // These sleeps are the fault. The first one keeps the pause from falling between two rounds.
        sleep(Duration::from_millis(100));
        kill_process(Pid::from_child(&copy), Signal::STOP).unwrap();
        sleep(Duration::from_millis(2100));
        kill_process(Pid::from_child(&copy), Signal::CONT).unwrap();
    }
    drop(copy.stdin.take());
    let complaints = Vec::from_iter(lines.filter(|line| line != "compiled"));
    assert!(copy.wait().unwrap().success(), "{complaints:?}");
}

fn regexes() -> impl Strategy<Value = String> {
    let atoms = prop::sample::select(vec!["a", "b", "é", "[ab]", "[^a]", "", "$", "^"]);
    atoms.prop_map(str::to_owned).prop_recursive(4, 24, 2, |inner| {
        prop_oneof![
            (inner.clone(), inner.clone()).prop_map(|(a, b)| format!("{a}{b}")),
            (inner.clone(), inner.clone()).prop_map(|(a, b)| format!("(?:{a}|{b})")),
            (inner, prop::sample::select(vec!["*", "+?", "?", "{2,3}"]))
                .prop_map(|(a, repeat)| format!("(?:{a}){repeat}")),
        ]
    })
}

proptest! {
    #[test]
    fn a_packed_automaton_matches_what_its_expression_does(
        regex in regexes(),
        texts in prop::collection::vec("[abéz]{0,5}", 40),
    ) {
        let oracle = regex_automata::nfa::thompson::pikevm::PikeVM::new(&format!("^(?:{regex})$")).unwrap();
        let words = compile(Constraint::Regex(regex));
        for text in texts {
            let ours = words.as_ref().is_ok_and(|words| matches(words, text.as_bytes()));
            prop_assert_eq!(ours, oracle.is_match(&mut oracle.create_cache(), text.as_bytes()), "{}", text);
        }
    }
}
