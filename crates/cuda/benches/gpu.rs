//! A typical answer on the first GPU: `cargo bench --bench gpu [MODEL]`, by default with `7b-shape`.
//!
//! It prints one JSON object, with the keys of `testing/bench/pytorch.py`. Each time is a median, is of the whole
//! engine, and includes sampling with a nucleus. It fails unless the processor gets the same root.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Instant;

use serde_json::json;
use tollgate_cuda::Cuda;
use tollgate_model::backend::Backend;
use tollgate_model::spec::sampling::random;
use tollgate_model::{Engine, Kernels, Model, Replay, Run};
use tollgate_model_import::Catalog;
use tollgate_vm::{NodeIndex, Salt, Sampling, Task, Token, tokens_root};

const PROMPT: usize = 1020;
const OUTPUT: usize = 129;
const REPEATS: usize = 21;

fn main() {
    let name = std::env::args().skip(1).find(|word| !word.starts_with('-'));
    let name = name.as_deref().unwrap_or("7b-shape").parse().unwrap();
    let model = Arc::new(Catalog::from_env().model(&name).unwrap());
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let processor = Engine::new(model.clone(), Kernels::best(), cores);
    let gpu = Arc::new(Cuda::open(0, &model).unwrap_or_else(|error| panic!("{error}")));
    let engine = processor.clone().with_device(gpu.clone());

    let mut answer = order(&model, 0);
    engine.finish(&mut answer);
    let root = engine.commit(&answer).root;
    let replay =
        |engine| Replay::new(engine, answer.task(), answer.prompt(), answer.output()).unwrap();
    let mut report = json!({"device": gpu.name(), "root": root.to_string()});
    report["replay_ms"] = median_ms(REPEATS, || assert_eq!(replay(&engine).root(), root)).into();
    report["prefill_ms"] = median_ms(REPEATS, || drop(prefilled(&engine, 0))).into();
    for count in [1, 16, 64] {
        let mut runs: Vec<_> = (0..count).map(|seed| prefilled(&engine, seed)).collect();
        let runs: &mut Vec<_> = &mut runs.iter_mut().collect();
        let step = || engine.advance(runs, count as usize);
        report[format!("decode_{count}_ms")] = median_ms(OUTPUT - 1, step).into();
    }

    // What a game asks for once it has come down to one position.
    let first = model.shape().first_node(PROMPT).0;
    let cuts = (first + 1..model.shape().first_node(PROMPT + 1).0).step_by(10);
    let cuts: Vec<_> = cuts.map(NodeIndex).collect();
    let mut trace = replay(&engine);
    trace.root();
    let mut roots = Vec::new();
    report["inside_ms"] = median_ms(1, || roots = trace.node_roots(&cuts)).into();
    assert_eq!(engine.device_failure(), None);

    let mut trace = Replay::of_run(&processor, expecting(&model, answer.output()));
    report["processor_replay_ms"] = median_ms(1, || assert_eq!(trace.root(), root)).into();
    assert_eq!(trace.node_roots(&cuts), roots);
    println!("{report}");
}

fn order(model: &Model, seed: u64) -> Run {
    let vocabulary = model.shape().vocabulary as u64;
    let token = |index| (random(seed, index as u64) % vocabulary) as Token;
    let prompt: Vec<_> = (0..PROMPT).map(token).collect();
    let task = Task {
        prompt_len: PROMPT as u32,
        steering_len: 0,
        prompt_root: tokens_root(&prompt),
        sampling: Sampling { temperature_q16: 1 << 16, top_p_q16: 62_259, seed },
        stop: Vec::new(),
        max_tokens: OUTPUT as u32,
        salt: Salt::NONE,
    };
    Run::new(model, task, prompt).unwrap()
}

fn expecting(model: &Model, output: &[Token]) -> Run {
    let mut run = order(model, 0);
    run.expect(output.to_vec());
    run
}

/// A run that has its first token.
fn prefilled(engine: &Engine, seed: u64) -> Run {
    let mut run = order(engine.model(), seed);
    while run.output().is_empty() {
        engine.advance(&mut [&mut run], engine.batch_positions());
    }
    run
}

fn median_ms(repeats: usize, mut work: impl FnMut()) -> f64 {
    let time = |_| {
        let start = Instant::now();
        work();
        start.elapsed()
    };
    let mut times: Vec<_> = (0..repeats).map(time).collect();
    times.sort();
    times[repeats / 2].as_micros() as f64 / 1e3
}
