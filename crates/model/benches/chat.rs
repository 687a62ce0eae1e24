//! The wait for the first token of a chat's later turn, on smollm2:
//! `cargo bench -p tollgate-model --bench chat -- [THREADS]`.
//!
//! The earlier turns have 2,260 tokens and the new one 40. llama.cpp's time for the same is that of
//! `llama-bench -d 2260 -p 40 -n 0`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tollgate_model::spec::sampling::random;
use tollgate_model::{Engine, Kernels, Replay, Run};
use tollgate_model_import::{Catalog, ModelName};
use tollgate_vm::{Salt, Sampling, Task, Token, tokens_root};

const EARLIER: u64 = 2260;
const NEW: u64 = 40;
const TURNS: u64 = 9;

fn main() {
    let threads = std::env::args().find_map(|word| word.parse().ok()).unwrap_or(8);
    let model = Catalog::from_env().model(&ModelName::Smollm2).expect("smollm2 can be fetched");
    let engine = Engine::new(Arc::new(model), Kernels::best(), threads).with_prefixes(1 << 30);
    let tokens = |seed, count| (0..count).map(move |index| random(seed, index) as Token % 40_000);

    let first = first_token(&engine, tokens(0, EARLIER).collect());
    let later = |seed| first_token(&engine, tokens(0, EARLIER).chain(tokens(seed, NEW)).collect());
    let mut waits = Vec::from_iter((1..=TURNS).map(later));
    waits.sort();
    let [least, median, most] =
        [0, waits.len() / 2, waits.len() - 1].map(|it| waits[it].as_secs_f64());
    println!("threads={threads}: {:.3} s with nothing kept", first.as_secs_f64());
    println!("a later turn: {median:.3} s, from {least:.3} to {most:.3}");
}

/// Answers as a server does, and says how long the first token took.
fn first_token(engine: &Engine, prompt: Vec<Token>) -> Duration {
    let (prompt_len, prompt_root) = (prompt.len() as u32, tokens_root(&prompt));
    let task = Task {
        prompt_len,
        steering_len: 0,
        prompt_root,
        sampling: Sampling::GREEDY,
        stop: vec![],
        max_tokens: 1,
        salt: Salt::NONE,
    };
    let start = Instant::now();
    let mut run = Run::new(engine.model(), task, prompt).expect("the chat fits the model");
    engine.finish(&mut run);
    let wait = start.elapsed();
    Replay::of_run(engine, run).cache_root();
    wait
}
