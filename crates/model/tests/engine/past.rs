//! A game in attention reads the earlier rows of the cache where the engine keeps them.

use bytemuck::cast_slice;
use proptest::prelude::*;
use tollgate_merkle::{LEAF_BYTES, leaf_at};
use tollgate_model::{NodeKind, Replay, Shape};
use tollgate_vm::{NodeIndex, Past, Sampling, StepIndex};

use crate::cases::{Recipe, engine, finished, prompt, recipes, task};

#[test]
fn a_game_in_attention_at_the_end_of_a_long_answer_takes_no_second_cache() {
    let shape = Shape { layers: 12, width: 32, hidden: 32, kv_heads: 4, ..Shape::TINY };
    let (model, tokens) = (Recipe { shape, seed: 1, hostile: false }.model(), prompt(1, 1000, 256));
    let run = finished(&engine(&model), &task(&tokens, Sampling::GREEDY, 1), &tokens);
    let cache_bytes = (run.cache_rows() * model.cache_layout().row_bytes) as u64;
    let mut nodes = (0..shape.first_node(run.position()).0).map(NodeIndex);
    let node = nodes.rfind(|&node| shape.node(node).kind == NodeKind::Attend).unwrap();
    let mut replay = Replay::of_run(&engine(&model), run);

    let heap = allocation_counter::measure(|| {
        replay.step_roots(node, &[StepIndex(model.graph().steps(node))]);
        // These go more than once round the loop over the earlier keys.
        for step in (1000..1020).map(StepIndex) {
            let roots = replay.step_roots(node, &[step, StepIndex(step.0 + 1)]);
            assert_eq!(model.image().check_step(roots[0], &replay.prove(node, step)), Ok(roots[1]));
        }
    });
    assert!(heap.bytes_max < cache_bytes / 10, "{} bytes beside {cache_bytes}", heap.bytes_max);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn the_leaves_of_a_row_are_its_bytes_and_then_zeros(recipe in recipes(), rows in 1_usize..70) {
        let (model, tokens) = (recipe.model(), prompt(recipe.seed, rows, recipe.shape.vocabulary));
        let run = finished(&engine(&model), &task(&tokens, Sampling::GREEDY, 1), &tokens);
        for position in 0..rows {
            let row = run.cache_row(position);
            for index in 0..model.cache_layout().row_stride / LEAF_BYTES {
                prop_assert_eq!(run.past().leaf(position, index), leaf_at(cast_slice(&row), index));
            }
        }
    }
}
