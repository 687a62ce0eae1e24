//! Answers a second on the first GPU, for seeded weights in the shape of Llama-3.1-8B:
//! `cargo bench --bench answers [ANSWERS] [LAYERS]`.
//!
//! Each answer is 2,048 tokens in and 128 out. The time is the whole engine's, with sampling and every root.
//! It prints a line for each precision, and fails unless the processor gets the first answer's root.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Instant;

use serde_json::json;
use tollgate_cuda::Cuda;
use tollgate_model::backend::Backend;
use tollgate_model::spec::sampling::random;
use tollgate_model::{Engine, Kernels, Model, Precision, Replay, Run, Shape, Weights};
use tollgate_vm::{Salt, Sampling, Task, Token, tokens_root};

const PROMPT: u32 = 2048;
const OUTPUT: u32 = 128;
const LLAMA_3_1_8B: Shape =
    Shape { hidden: 14_336, kv_heads: 8, vocabulary: 128_256, ..Shape::LLAMA_2_7B };

fn main() {
    let mut numbers = std::env::args().filter_map(|word| word.parse().ok());
    let answers = numbers.next().unwrap_or(256);
    let layers = numbers.next().unwrap_or(LLAMA_3_1_8B.layers);
    for precision in [Precision::Rows, Precision::Blocks] {
        let path = std::env::temp_dir().join(format!("tollgate-{}.weights", std::process::id()));
        let weights =
            Weights::seeded_file(&path, Shape { layers, precision, ..LLAMA_3_1_8B }, 0, &|_, _| {})
                .unwrap();
        std::fs::remove_file(path).unwrap();
        measure(&Arc::new(Model::new(weights).unwrap()), answers);
    }
}

fn measure(model: &Arc<Model>, answers: usize) {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let processor = Engine::new(model.clone(), Kernels::best(), cores);
    let gpu = Arc::new(Cuda::open(0, model).unwrap_or_else(|error| panic!("{error}")));
    let engine = processor.clone().with_device(gpu.clone());
    let mut runs = Vec::from_iter((0..answers as u64).map(|seed| order(model, seed)));

    let start = Instant::now();
    for run in &mut runs {
        while run.output().is_empty() {
            engine.advance(&mut [&mut *run], engine.batch_positions());
        }
    }
    let prefilled = start.elapsed();
    while !runs.iter().all(Run::is_finished) {
        engine.advance(&mut Vec::from_iter(&mut runs), answers);
    }
    let decoded = start.elapsed();
    let roots = Vec::from_iter(runs.iter().map(|run| engine.commit(run).root));
    let whole = start.elapsed();
    assert!(engine.device_failure().is_none() && runs.iter().all(Run::is_on_device));

    let first = &runs[0];
    assert_eq!(
        Replay::new(&processor, first.task(), first.prompt(), first.output()).unwrap().root(),
        roots[0]
    );
    let report = json!({
        "device": gpu.name(),
        "precision": format!("{:?}", model.shape().precision),
        "answers": answers,
        "answers_per_s": answers as f64 / whole.as_secs_f64(),
        "prefill_s": prefilled.as_secs_f64(),
        "decode_s": (decoded - prefilled).as_secs_f64(),
        "commit_s": (whole - decoded).as_secs_f64(),
    });
    println!("{report}");
}

fn order(model: &Model, seed: u64) -> Run {
    let token = |index| (random(seed, index) % model.shape().vocabulary as u64) as Token;
    let prompt = Vec::from_iter((0..PROMPT.into()).map(token));
    let task = Task {
        prompt_len: PROMPT,
        steering_len: 0,
        prompt_root: tokens_root(&prompt),
        sampling: Sampling { temperature_q16: 1 << 16, top_p_q16: 62_259, seed },
        stop: Vec::new(),
        max_tokens: OUTPUT,
        salt: Salt::NONE,
    };
    Run::new(model, task, prompt).unwrap()
}
