//! Tokens a second for one model, in the cases of `llama-batched-bench`: `speed MODEL THREADS [KERNELS]`.
//! Each figure is that of the quickest batch, because other work on the machine only ever adds time.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use tollgate_model::{Engine, Kernels, Run};
use tollgate_model_import::Catalog;
use tollgate_vm::{Salt, Sampling, Task, tokens_root};

const PROMPT: u32 = 256;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [name, threads, rest @ ..] = &arguments[..] else {
        return Err("give a model and a number of threads".into());
    };
    let kernels =
        Kernels::available().filter(|set| rest.iter().all(|name| *name == set.to_string())).last();
    let kernels = kernels.ok_or("this processor has no such kernels")?;
    let model = Catalog::from_env().model(&name.parse()?).map_err(|error| error.to_string())?;
    let engine = Engine::new(Arc::new(model), kernels, threads.parse()?);
    let start = |seed: u32, prompt_len| {
        let prompt = Vec::from_iter((0..prompt_len).map(|at| (at * at + 17 * seed) % 251));
        let task = Task {
            prompt_len,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling::GREEDY,
            stop: Vec::new(),
            max_tokens: 64,
            salt: Salt::NONE,
        };
        Run::new(engine.model(), task, prompt).expect("every model has so many tokens")
    };
    let rate = |runs: &mut [Run], positions: u32| {
        let begun = Instant::now();
        engine.advance(&mut Vec::from_iter(runs), positions as usize);
        f64::from(positions) / begun.elapsed().as_secs_f64()
    };
    let prefill = (0..3).map(|_| rate(&mut [start(0, PROMPT)], PROMPT)).fold(0.0, f64::max);
    let [one, sixteen] = [(1, 24), (16, 8)].map(|(buyers, steps)| {
        let mut runs = Vec::from_iter((0..buyers).map(|seed| start(seed, 1)));
        (0..steps).map(|_| rate(&mut runs, buyers)).fold(0.0, f64::max)
    });
    println!("{name} on {kernels}: prefill {prefill:.0}, one buyer {one:.1}, sixteen {sixteen:.0}");
    Ok(())
}
