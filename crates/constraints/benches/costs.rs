//! What steering costs: to compile, in an order, for each token, and in the VM.
//!
//! `cargo bench -p tollgate-constraints -- [MODEL]`

use std::time::{Duration, Instant};

use serde_json::json;
use tollgate_constraints::{Constraint, Preferences};
use tollgate_model::backend::Steered;
use tollgate_model::spec::automaton::START;
use tollgate_model::spec::sampling::{random, sample};
use tollgate_model::spec::steering::{Context, Steering};
use tollgate_model::spec::tables::Tables;
use tollgate_model::{Model, NodeKind};
use tollgate_model_import::Catalog;
use tollgate_vm::{NodeIndex, Sampling};

fn main() {
    let name = std::env::args().skip(1).find(|it| !it.starts_with('-')).unwrap_or("tiny".into());
    let model = Catalog::from_env().model(&name.parse().unwrap()).unwrap();
    let (shape, spellings) = (model.shape(), model.weights().spellings());
    let entries = spellings.trie.iter().filter(|&&entry| entry != 0).count();
    let unspelt = spellings.by_token.iter().filter(|spelling| spelling[0] == 0).count();
    println!("{entries} of {} entries of the trie; {unspelt} tokens unspelt", spellings.trie.len());
    for node in (0..shape.first_node(1).0).map(NodeIndex) {
        if NodeKind::CLOSING.contains(&shape.node(node).kind) {
            println!("{}: {} steps", shape.node(node).kind.name(), model.graph().steps(node));
        }
    }

    let person = json!({"required": ["name", "age", "city", "hobbies"], "properties": {
        "name": {"type": "string"}, "age": {"type": "integer"}, "city": {"type": "string"},
        "hobbies": {"items": {"type": "string"}, "maxItems": 3}}});
    let regex = |regex: &str| Constraint::Regex(regex.to_owned());
    for (name, constraint) in [
        ("an address", regex(r"([0-9]{1,3}\.){3}[0-9]{1,3}")),
        ("any text", regex("(?s).*")),
        ("even length", regex("([a-m].|[^a-m][aeiou ])*")),
        ("a person", Constraint::Schema(person)),
        ("any object", Constraint::Schema(json!({"type": "object"}))),
        ("100 characters", Constraint::Schema(json!({"maxLength": 100}))),
        ("200 characters", Constraint::Schema(json!({"maxLength": 200}))),
        ("255 characters", Constraint::Schema(json!({"maxLength": 255}))),
        ("a million characters", Constraint::Schema(json!({"maxLength": 1_000_000}))),
        ("2^40 states", regex("[ab]*a[ab]{40}")),
        ("large sets", regex(r"(?s)(.?){3000}\w")),
        ("a long chain", regex("a{16000}")),
    ] {
        let preferences = Preferences { constraint: Some(constraint), ..Preferences::default() };
        let start = Instant::now();
        let words = preferences.compile(1 << 16, shape.vocabulary as u32, shape.revision);
        print!("{name}: {:.1?} to compile, ", start.elapsed());
        match words {
            Ok(words) => {
                println!("{} bytes, {:.1?} a token", 4 * words.len(), cost(&model, &words))
            }
            Err(_) => println!("refused"),
        }
    }
    let constraint = Some(regex("([a-m].|[^a-m][aeiou ])*"));
    let dearest = Preferences { top_k: 100, min_p: 0.1, constraint, ..Preferences::default() };
    let words = dearest.compile(1 << 16, shape.vocabulary as u32, shape.revision).unwrap();
    println!("with top_k and min_p: {:.1?} a token", cost(&model, &words));
    println!("no steering: {:.1?} a token", cost(&model, &[]));
}

/// The least time to steer random logits in the automaton's first state, and to draw with top-p.
fn cost(model: &Model, words: &[u32]) -> Duration {
    let (steering, spellings) =
        (Steering::new(words, model.shape().revision), model.weights().spellings());
    let context = Context { spellings, prompt: &[1; 64], output: &[], stop: &[0], state: START };
    let sampling = Sampling { temperature_q16: 1 << 16, top_p_q16: 60_000, seed: 0 };
    let once = |seed| {
        let tokens = 0..model.shape().vocabulary as u64;
        let mut logits: Vec<_> = tokens.map(|token| random(seed, token) as i32 >> 13).collect();
        let start = Instant::now();
        steering.iter().for_each(|steering| Steered { steering, context }.apply(&mut logits));
        std::hint::black_box(sample(Tables::get(), &logits, &sampling, 0));
        start.elapsed()
    };
    (0..50).map(once).min().unwrap()
}
