//! However the work is done, the bytes are the reference's.

use std::sync::Arc;

use proptest::prelude::*;
use tollgate_model::spec::reference;
use tollgate_model::spec::sampling::random;
use tollgate_model::{
    Boundary, Engine, Experts, Kernels, Memory, Model, Precision, Run, Scratch, Shape,
};
use tollgate_vm::{MAX_TOKENS, NodeIndex, Sampling};

use crate::cases::{
    self, Recipe, boundary, by_reference, cache_root, finished, hostile_bytes, prompt, recipes,
    rows, samplings, task,
};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn every_node_agrees_with_the_reference_whatever_memory_holds(
        recipe in recipes(), sampling in samplings(), position in 0_usize..70, seed: u64,
    ) {
        let (model, shape) = (recipe.model(), recipe.shape);
        let tokens = prompt(seed, position + 1, shape.vocabulary + 2);
        let mut before = Memory::start(&shape, task(&tokens, sampling, 2), tokens);
        for index in shape.first_node(position).0..shape.first_node(position + 1).0 {
            let (index, seed) = (NodeIndex(index), random(seed, index.into()));
            let row = |row| hostile_bytes(random(seed, row), model.cache_layout().row_bytes);
            before.cache = (0..=position as u64).map(|i| bytemuck::cast_slice(&row(i)).to_vec()).collect();
            let layout = model.scratch_layout();
            before.scratch = Scratch::from_bytes(layout, &hostile_bytes(seed, layout.bytes));
            let mut after = before.clone();
            reference::apply(model.weights(), &mut after, index);

            for kernels in Kernels::available() {
                let mut at = boundary(&model, &before, index);
                Engine::new(model.clone(), kernels, 1).apply(&mut Run::from_memory(&before, position), &mut at);
                let expected = Boundary { next: at.next, ..boundary(&model, &after, index) };
                prop_assert!(at == expected, "{kernels}: {}", shape.node(index));
            }
        }
    }

    #[test]
    fn kernels_threads_batches_and_guesses_change_no_bit(
        recipe in recipes(),
        orders in prop::collection::vec((1_usize..50, 1_u32..20, samplings(), 0_usize..30), 1..5),
        threads in 1_usize..5,
        max_positions in 0_usize..200,
    ) {
        let model = recipe.model();
        let (mut starts, mut expected) = (Vec::new(), Vec::new());
        for (length, max_tokens, sampling, wrong_from) in orders {
            let tokens = prompt(sampling.seed, length, recipe.shape.vocabulary);
            let mut task = task(&tokens, sampling, max_tokens);
            task.stop = vec![3];
            let memory = by_reference(&model, &task, &tokens);
            let mut run = Run::new(&model, task, tokens).unwrap();
            run.expect(memory.output.iter().copied().take(wrong_from).chain([1, 900, 2]).collect());
            starts.push(run);
            expected.push(memory);
        }
        for kernels in Kernels::available() {
            let (engine, mut runs) = (Engine::new(model.clone(), kernels, threads), starts.clone());
            while !runs.iter().all(Run::is_finished) {
                engine.advance(&mut runs.iter_mut().collect::<Vec<_>>(), max_positions);
            }
            for (run, memory) in runs.iter_mut().zip(&expected) {
                prop_assert!(run.output() == memory.output && rows(&engine, run) == memory.cache, "{kernels}");
                prop_assert_eq!(engine.commit(run).cache_root, cache_root(&model, memory));
            }
        }
    }
}

/// The random shapes are too small for a product to be cut into slabs, bands and blocks.
#[test]
fn wide_hostile_models_agree_with_the_reference_in_large_batches() {
    let (width, hidden, heads, kv_heads, head_size) = (600, 70, 2, 1, 96);
    let shape = Shape { width, hidden, heads, kv_heads, head_size, ..Shape::TINY };
    let other = Shape { architecture: cases::EVERYTHING, head_size: 256, ..shape };
    let blocks = Shape { precision: Precision::Blocks, context: MAX_TOKENS, ..shape };
    let mixture = Shape {
        precision: Precision::Nibbles,
        experts: Some(Experts { count: 3, active: 2 }),
        ..shape
    };
    let bytes = Shape { precision: Precision::ByteInputs, width: 512, hidden: 384, ..shape };
    let mixed_bytes = Shape { precision: Precision::ByteInputs, ..mixture };
    for (shape, seed, hostile) in [shape, other, blocks, mixture, bytes, mixed_bytes]
        .into_iter()
        .flat_map(|shape| [(shape, 0, false), (shape, 1, true)])
    {
        let (model, tokens) = (Recipe { shape, seed, hostile }.model(), prompt(seed, 290, 256));
        let task = task(&tokens, Sampling::GREEDY, 2);
        let memory = by_reference(&model, &task, &tokens);
        for (kernels, threads) in Kernels::available().flat_map(|set| [(set, 1), (set, 3)]) {
            let engine = Engine::new(model.clone(), kernels, threads);
            let root = engine.commit(&finished(&engine, &task, &tokens)).cache_root;
            assert_eq!(root, cache_root(&model, &memory), "{kernels} on {threads} threads");
        }
    }
}

#[test]
fn tiny_agrees_with_the_reference_after_every_node() {
    let model = Arc::new(Model::tiny());
    let (engine, shape, tokens) = (cases::engine(&model), model.shape(), prompt(1, 30, 256));
    let task = task(&tokens, Sampling { temperature_q16: 50_000, top_p_q16: 60_000, seed: 7 }, 8);
    let mut run = finished(&engine, &task, &tokens);
    let mut memory = Memory::start(shape, task, tokens);
    for position in 0..=run.position() {
        let mut at = Boundary::start(&model, &run, position);
        for index in (at.next.0..shape.first_node(position + 1).0).map(NodeIndex) {
            assert!(at == boundary(&model, &memory, index), "before {}", shape.node(index));
            engine.apply(&mut run, &mut at);
            reference::apply(model.weights(), &mut memory, index);
        }
    }
    assert!(run.output() == memory.output && rows(&engine, &mut run) == memory.cache);
}
