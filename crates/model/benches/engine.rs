//! The engine's speed on seeded weights: `cargo bench -p tollgate-model --bench engine`.
//!
//! Arguments are words that a case's line must contain, such as `tiny avx2`. Each figure is the
//! best of several runs, because other work on the machine only ever adds time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tollgate_model::spec::sampling::random;
use tollgate_model::{Engine, Kernels, Model, Precision, Run, Shape, Weights};
use tollgate_vm::{Salt, Sampling, Task, Token, tokens_root};

const SMOLLM2: Shape = Shape {
    layers: 30,
    width: 576,
    hidden: 1536,
    heads: 9,
    kv_heads: 3,
    head_size: 64,
    vocabulary: 49_152,
    context: 8192,
    epsilon_q32: 42_950,
    tied_output: true,
    ..Shape::TINY
};

/// How long each case is repeated for.
const TIMEOUT: Duration = Duration::from_secs(2);

struct Case {
    name: &'static str,
    buyers: u64,
    prompt: u64,
    output: u32,
    /// Whether the output is known beforehand, as it is to a watcher.
    replayed: bool,
}

const CASES: [Case; 6] = [
    Case { name: "prefill", buyers: 1, prompt: 512, output: 1, replayed: false },
    Case { name: "decode", buyers: 1, prompt: 1, output: 128, replayed: false },
    Case { name: "sixteen", buyers: 16, prompt: 1, output: 64, replayed: false },
    Case { name: "answer", buyers: 1, prompt: 105, output: 23, replayed: false },
    Case { name: "market", buyers: 16, prompt: 105, output: 23, replayed: false },
    Case { name: "replay", buyers: 1, prompt: 105, output: 23, replayed: true },
];

fn main() {
    let words: Vec<_> = std::env::args().skip(1).filter(|word| !word.starts_with('-')).collect();
    let [rows, blocks, nibbles, bytes] =
        Precision::ALL.map(|precision| Shape { precision, ..SMOLLM2 });
    let models = [
        ("tiny", Shape::TINY),
        ("smollm2-shape", rows),
        ("smollm2-blocks", blocks),
        ("smollm2-q4", nibbles),
        ("smollm2-a8", bytes),
    ];
    for (name, shape) in models {
        let mut model = None;
        for (kernels, threads) in Kernels::available().flat_map(|k| [(k, 1), (k, 8)]) {
            for case in &CASES {
                let line = format!("{name:14} {kernels:7} threads={threads} {:8}", case.name);
                if words.iter().all(|word| line.contains(word)) {
                    let seeded =
                        || Arc::new(Model::new(Weights::seeded(shape, 0).unwrap()).unwrap());
                    let engine =
                        Engine::new(model.get_or_insert_with(seeded).clone(), kernels, threads);
                    println!("{line} {}", case.measure(&engine));
                }
            }
        }
    }
}

impl Case {
    fn measure(&self, engine: &Engine) -> String {
        let starts: Vec<_> = (0..self.buyers).map(|seed| self.start(engine, seed)).collect();
        let (begun, mut running, mut committing) = (Instant::now(), Duration::MAX, Duration::MAX);
        while begun.elapsed() < TIMEOUT {
            let (mut runs, start) = (starts.clone(), Instant::now());
            let mut runs: Vec<_> = runs.iter_mut().collect();
            while !runs.iter().all(|run| run.is_finished()) {
                engine.advance(&mut runs, engine.batch_positions());
            }
            running = running.min(start.elapsed());
            let start = Instant::now();
            runs.iter().for_each(|run| _ = std::hint::black_box(engine.commit(run)));
            committing = committing.min(start.elapsed());
        }
        let positions = self.buyers * (self.prompt + u64::from(self.output) - 1);
        let rate = positions as f64 / running.as_secs_f64();
        let share = 100.0 * committing.as_secs_f64() / (running + committing).as_secs_f64();
        format!("{rate:8.0} positions/s, {:8.2} us each, commit {share:.2}%", 1e6 / rate)
    }

    fn start(&self, engine: &Engine, seed: u64) -> Run {
        let prompt: Vec<_> = (0..self.prompt).map(|i| random(seed, i) as Token % 256).collect();
        let task = Task {
            prompt_len: prompt.len() as u32,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling::GREEDY,
            stop: Vec::new(),
            max_tokens: self.output,
            salt: Salt::NONE,
        };
        let mut run = Run::new(engine.model(), task, prompt).unwrap();
        if self.replayed {
            let mut original = run.clone();
            engine.finish(&mut original);
            run.expect(original.output().to_vec());
        }
        run
    }
}
