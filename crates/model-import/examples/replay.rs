//! Times a watcher's replay of one answer, with its root: `replay MODEL THREADS [PROMPT OUTPUT [REPEATS]]`.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use tollgate_model::{Engine, Kernels, Replay, Run};
use tollgate_model_import::Catalog;
use tollgate_vm::{Salt, Sampling, Task, tokens_root};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [name, numbers @ ..] = &arguments[..] else {
        return Err("give a model and a number of threads".into());
    };
    let number = |place: usize, usual: u32| numbers.get(place).map_or(Ok(usual), |it| it.parse());
    let (prompt_len, max_tokens) = (number(1, 1020)?, number(2, 129)?);
    let model = Catalog::from_env().model(&name.parse()?).map_err(|error| error.to_string())?;
    let engine = Engine::new(Arc::new(model), Kernels::best(), number(0, 1)? as usize);
    let prompt = Vec::from_iter((0..prompt_len).map(|at| (at * at + 17) % 251));
    let task = Task {
        prompt_len,
        steering_len: 0,
        prompt_root: tokens_root(&prompt),
        sampling: Sampling::GREEDY,
        stop: Vec::new(),
        max_tokens,
        salt: Salt::NONE,
    };
    let mut run = Run::new(engine.model(), task, prompt)?;
    engine.finish(&mut run);
    for _ in 0..number(3, 3)? {
        let begun = Instant::now();
        let root = Replay::new(&engine, run.task(), run.prompt(), run.output())?.root();
        println!("{name}: a replay in {:.3?}, to {root:?}", begun.elapsed());
    }
    Ok(())
}
