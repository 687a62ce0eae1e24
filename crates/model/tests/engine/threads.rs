//! Helpers change a run's speed, and nothing else.

use std::sync::Arc;

use tollgate_model::{
    Architecture, Commitment, Engine, Kernels, Model, Replay, Run, Shape, Weights, Windows,
};
use tollgate_vm::{NodeIndex, Sampling};

use crate::cases::{self, Recipe, prompt, task};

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
fn finished(engine: &Engine, count: usize) -> Vec<Commitment> {
    let start = |index| {
        let tokens = prompt(index as u64, 25 + index, SHAPE.vocabulary);
        Run::new(engine.model(), task(&tokens, WARM, 12 + index as u32), tokens).unwrap()
    };
    let mut runs: Vec<_> = (0..count).map(start).collect();
    while !runs.iter().all(Run::is_finished) {
        engine.advance(&mut runs.iter_mut().collect::<Vec<_>>(), engine.batch_positions());
    }
    runs.iter().map(|run| engine.commit(run)).collect()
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

/// The shapes of `agreement` are too small for one position to wake a helper.
#[test]
fn a_lone_position_gives_the_same_bits_on_many_threads_whatever_the_weights() {
    let one_key_head = Shape { heads: 13, kv_heads: 1, head_size: 70, tied_output: true, ..SHAPE };
    let wide_heads = Shape { heads: 5, kv_heads: 5, head_size: 250, hidden: 90, ..SHAPE };
    let windows = Some(Windows { positions: 3, period: 2 });
    let other = Shape { architecture: Architecture { windows, ..cases::EVERYTHING }, ..SHAPE };
    for (seed, shape) in (0..).zip([SHAPE, one_key_head, wide_heads, other, other]) {
        let model = Recipe { shape, seed, hostile: seed < 4 }.model();
        let engine = Engine::new(model.clone(), Kernels::best(), 3);
        assert!(finished(&engine, 1) == finished(&cases::engine(&model), 1), "{shape:?}");
    }
}

#[test]
fn replays_that_borrow_each_other_s_cores_give_the_same_roots() {
    // Enough weights for two threads.
    let model = Arc::new(
        Model::new(Weights::seeded(Shape { vocabulary: 9000, ..SHAPE }, 0).unwrap()).unwrap(),
    );
    let (alone, tokens) = (cases::engine(&model), prompt(0, 40, SHAPE.vocabulary));
    let (shared, task) = (alone.clone().with_shared_cores(4), task(&tokens, WARM, 4));
    assert_eq!(shared.threads_a_replay(), 2);
    let nodes = [17, 1000, u32::MAX].map(NodeIndex);
    let roots = |engine| Replay::new(engine, &task, &tokens, &[0; 4]).unwrap().node_roots(&nodes);
    let expected = roots(&alone);
    std::thread::scope(|scope| {
        let callers = [(); 3].map(|()| scope.spawn(|| roots(&shared)));
        assert!(callers.into_iter().all(|caller| caller.join().unwrap() == expected));
    });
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

#[test]
fn callers_that_share_an_engines_threads_do_not_disturb_each_other() {
    let (alone, prompt) = (cases::engine(&Arc::new(Model::tiny())), prompt(0, 200, 256));
    let task = task(&prompt, WARM, 20);
    let expected = alone.commit(&cases::finished(&alone, &task, &prompt));
    let shared = Engine::new(alone.model().clone(), Kernels::best(), 3);
    let work =
        || (0..10).all(|_| shared.commit(&cases::finished(&shared, &task, &prompt)) == expected);
    std::thread::scope(|scope| {
        let callers = [(); 4].map(|()| scope.spawn(work));
        assert!(callers.into_iter().all(|caller| caller.join().unwrap()));
    });
}
