//! A user's regular expression or schema, and any words at all as an order's steering.

#![no_main]

use std::sync::{Arc, LazyLock};

use libfuzzer_sys::fuzz_target;
use regex_automata::nfa::thompson::pikevm::PikeVM;
use regex_automata::{Anchored, Input, MatchKind};
use serde_json::Value;
use tollgate_constraints::{Constraint, Preferences, fits};
use tollgate_fuzz::{join, split};
use tollgate_model::{Engine, Model, Revision, Run, Shape, Weights};
use tollgate_vm::{MAX_STEERING, Salt, Sampling, Task, tokens_root};

const REGEX: u8 = b'r';
const SCHEMA: u8 = b's';
const WORDS: u8 = b'w';
const VOCABULARY: u32 = 288;

/// Each is a constraint, and then a text that fits it.
const SEEDS: [[&str; 2]; 5] = [
    [r"r[0-9]{2}-(a|bé)*(?-u:\w)?", "12-abé"],
    [r"r(?i)^k[^x-z&&[a-zé]]+?$", "Kq"],
    [r#"s{"enum":["a",1.5,null,{"b":[]}]}"#, "1.5"],
    [
        r##"s{"type":"object","properties":{"a":{"$ref":"#/$defs/b"},"c":{"anyOf":[{"const":1},{}]}},
        "required":["a"],"additionalProperties":false,"$defs":{"b":{"type":["string","null"],"maxLength":2}}}"##,
        r#"{"a":"x"}"#,
    ],
    [r#"s{"type":"array","items":{"type":"number"},"minItems":1,"maxItems":2}"#, "[-1e3, 0]"],
];

static TINY: LazyLock<Arc<Model>> = LazyLock::new(|| {
    let shape = Shape { revision: Revision::LATEST, ..Shape::TINY };
    Arc::new(Model::new(Weights::seeded(shape, 0).unwrap()).unwrap())
});

fuzz_target!(init: tollgate_fuzz::sow("steering", seeds()), |input: &[u8]| {
    steer(input);
});

fn compile(constraint: Constraint) -> Option<Vec<u32>> {
    let constraint = Some(constraint);
    let logit_bias = [(7, 1.0)].into();
    let preferences = Preferences { constraint, logit_bias, top_k: 9, ..Preferences::default() };
    preferences.compile(1 << 16, VOCABULARY, Revision::LATEST).ok()
}

fn steer(input: &[u8]) -> Option<()> {
    let mut texts = split(input);
    match texts.next()? {
        [REGEX, regex @ ..] => {
            let regex = str::from_utf8(regex).ok()?;
            let words = compile(Constraint::Regex(regex.to_owned()))?;
            let longest = PikeVM::config().match_kind(MatchKind::All);
            let reference = PikeVM::builder().configure(longest).build(regex).unwrap();
            for text in texts {
                let input = Input::new(text).anchored(Anchored::Yes);
                let found = reference.find(&mut reference.create_cache(), input);
                let is_whole = found.is_some_and(|found| found.end() == text.len());
                assert_eq!(fits(&words, text.iter().copied()), is_whole);
            }
        }
        [SCHEMA, schema @ ..] => {
            let words = compile(Constraint::Schema(serde_json::from_slice(schema).ok()?))?;
            for text in texts.filter(|text| fits(&words, text.iter().copied())) {
                serde_json::from_slice::<serde::de::IgnoredAny>(text).expect("what fits is JSON");
            }
        }
        [WORDS, bytes @ ..] => {
            let words = bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word));
            run(&Vec::from_iter(words.take(MAX_STEERING)))?;
        }
        _ => {}
    }
    Some(())
}

fn run(words: &[u32]) -> Option<()> {
    let input = [&[1], words].concat();
    let task = Task {
        prompt_len: 1,
        steering_len: words.len() as u32,
        prompt_root: tokens_root(&input),
        sampling: Sampling { temperature_q16: 1 << 16, ..Sampling::GREEDY },
        stop: vec![256],
        max_tokens: 3,
        salt: Salt::NONE,
    };
    let mut run = Run::new(&TINY, task, input).ok()?;
    Engine::single_threaded(TINY.clone()).finish(&mut run);
    assert!(run.output().iter().all(|&token| token < VOCABULARY));
    Some(())
}

fn seeds() -> Vec<Vec<u8>> {
    let words = compile(Constraint::Schema(Value::from_iter([("type", "integer")]))).unwrap();
    let words = [WORDS].into_iter().chain(words.into_iter().flat_map(u32::to_le_bytes));
    let constraints = SEEDS.map(|seed| join(seed.map(Vec::from)));
    constraints.into_iter().chain([words.collect()]).collect()
}
