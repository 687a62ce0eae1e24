//! A game in attention reads one layer of the earlier rows of the cache.

use bytemuck::cast_slice;
use proptest::prelude::*;
use tollgate_merkle::{LEAF_BYTES, leaf_at};
use tollgate_model::{NodeKind, Op, Replay, Shape};
use tollgate_vm::{NodeIndex, Sampling, StepIndex};

use crate::cases::{Recipe, engine, finished, prompt, recipes, rows, task};

#[test]
fn a_game_in_attention_at_the_end_of_a_long_answer_takes_no_second_cache() {
    let shape = Shape { layers: 32, width: 32, hidden: 32, kv_heads: 4, ..Shape::TINY };
    let (model, tokens) = (Recipe { shape, seed: 1, hostile: false }.model(), prompt(1, 1000, 256));
    let run = finished(&engine(&model), &task(&tokens, Sampling::GREEDY, 1), &tokens);
    let cache_bytes = (run.cache_rows() * model.cache_layout().row_bytes) as u64;
    let mut nodes = (0..shape.first_node(run.position()).0).map(NodeIndex);
    let node = nodes.rfind(|&node| shape.node(node).kind == NodeKind::Attend).unwrap();
    let mut replay = Replay::of_run(&engine(&model), run);
    replay.root();

    let heap = allocation_counter::measure(|| {
        replay.step_roots(node, &[StepIndex(model.graph().steps(node))]);
        // These go more than once round the loop over the earlier keys.
        for step in (1000..1020).map(StepIndex) {
            let roots = replay.step_roots(node, &[step, StepIndex(step.0 + 1)]);
            assert_eq!(model.image().check_step(roots[0], &replay.prove(node, step)), Ok(roots[1]));
        }
    });
    // It takes a copy of the one layer, so that the rest can be shed.
    assert!(heap.bytes_max < cache_bytes / 20, "{} bytes beside {cache_bytes}", heap.bytes_max);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn attention_finds_its_layer_of_each_earlier_row(recipe in recipes(), length in 2_usize..70) {
        let (model, tokens) = (recipe.model(), prompt(recipe.seed, length, recipe.shape.vocabulary));
        let mut run = finished(&engine(&model), &task(&tokens, Sampling::GREEDY, 1), &tokens);
        let (rows, leaves) = (rows(&engine(&model), &mut run), model.cache_layout().layer_bytes / LEAF_BYTES);
        let mut replay = Replay::of_run(&engine(&model), run);
        for (node, op) in (recipe.shape.first_node(length - 1).0..).zip(model.weights().ops()) {
            let &Op::Attend { layer, .. } = op else { continue };
            let past = replay.rom(NodeIndex(node)).past;
            for (position, row) in rows[..length - 1].iter().enumerate() {
                for index in layer * leaves..(layer + 1) * leaves {
                    prop_assert_eq!(past.leaf(position, index), leaf_at(cast_slice(row), index));
                }
            }
        }
    }
}
