//! Times a crowd of answers, batched as a server does it: `crowd MODEL THREADS [KERNELS [RUNS PROMPT OUTPUT]]`.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use tollgate_model::spec::sampling::random;
use tollgate_model::{Engine, Kernels, Run};
use tollgate_model_import::Catalog;
use tollgate_vm::{Salt, Sampling, Task, Token, tokens_root};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let name = arguments.first().ok_or("give a model and a number of threads")?;
    let number = |at: usize, usual: u32| arguments.get(at).map_or(Ok(usual), |it| it.parse());
    let named = Kernels::available().find(|set| arguments.get(2) == Some(&set.to_string()));
    let kernels = named.unwrap_or(Kernels::best());
    let model = Catalog::from_env().model(&name.parse()?).map_err(|error| error.to_string())?;
    let engine = Engine::new(Arc::new(model), kernels, number(1, 1)? as usize);
    let (count, prompt_len, max_tokens) = (number(3, 16)?, number(4, 256)?, number(5, 64)?);
    let vocabulary = engine.model().shape().vocabulary as u64;
    let run = |seed: u64| {
        let token = |at: u32| (random(seed, at.into()) % vocabulary) as Token;
        let prompt = Vec::from_iter((0..prompt_len).map(token));
        let task = Task {
            prompt_len,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling { temperature_q16: 1 << 16, top_p_q16: 62_259, seed },
            stop: Vec::new(),
            max_tokens,
            salt: Salt::NONE,
        };
        Run::new(engine.model(), task, prompt)
    };
    let mut runs = (0..count.into()).map(run).collect::<Result<Vec<_>, _>>()?;
    let begun = Instant::now();
    while !runs.iter().all(Run::is_finished) {
        let positions = runs.len() + engine.batch_positions() - 1;
        engine.advance(&mut Vec::from_iter(&mut runs), positions);
    }
    let roots = Vec::from_iter(runs.iter().map(|run| engine.commit(run).root));
    let rate = f64::from(count) / begun.elapsed().as_secs_f64();
    println!("{name}, {kernels}: {rate:.3} answers a second, the last to {:?}", roots.last());
    Ok(())
}
