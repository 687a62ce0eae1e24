//! Helpers change a run's speed, and nothing else.

use std::sync::Arc;

use tollgate_model::{Engine, Kernels, Model, Run, Shape, Weights};
use tollgate_vm::Sampling;

use crate::cases::{self, prompt, task};

const WARM: Sampling = Sampling { temperature_q16: 50_000, top_p_q16: 60_000, seed: 7 };

/// Large enough for one position to be worth the helpers, and with nothing that divides evenly.
const SHAPE: Shape = Shape {
    layers: 3,
    width: 600,
    hidden: 1100,
    heads: 6,
    kv_heads: 3,
    head_size: 40,
    vocabulary: 2100,
    ..Shape::TINY
};

/// Runs of several lengths, taken to their ends together.
fn finished(engine: &Engine, count: usize) -> Vec<Run> {
    let start = |index| {
        let tokens = prompt(index as u64, 25 + index, SHAPE.vocabulary);
        Run::new(engine.model(), task(&tokens, WARM, 12 + index as u32), tokens).unwrap()
    };
    let mut runs: Vec<_> = (0..count).map(start).collect();
    while !runs.iter().all(Run::is_finished) {
        engine.advance(&mut runs.iter_mut().collect::<Vec<_>>(), engine.batch_positions());
    }
    runs
}

fn model() -> Arc<Model> {
    Arc::new(Model::new(Weights::seeded(SHAPE, 0).unwrap()).unwrap())
}

#[test]
fn decoding_gives_the_same_bits_on_any_number_of_threads_even_beyond_the_cores() {
    let model = model();
    let beyond = 2 * std::thread::available_parallelism().map_or(1, usize::from) + 1;
    for count in [1, 5] {
        let expected = finished(&cases::engine(&model), count);
        let sets = Kernels::available().map(|kernels| (kernels, 2));
        for (kernels, threads) in sets.chain([3, 8, beyond].map(|it| (Kernels::best(), it))) {
            let engine = Engine::new(model.clone(), kernels, threads);
            assert!(finished(&engine, count) == expected, "{count} runs, {threads} of {kernels}");
        }
    }
}

#[test]
fn callers_that_decode_on_the_same_helpers_do_not_disturb_each_other() {
    let model = model();
    let expected = finished(&cases::engine(&model), 2);
    let shared = Engine::new(model, Kernels::best(), 3);
    std::thread::scope(|scope| {
        let callers = [(); 4].map(|()| scope.spawn(|| finished(&shared, 2)));
        assert!(callers.into_iter().all(|caller| caller.join().unwrap() == expected));
    });
}
