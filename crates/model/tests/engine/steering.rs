//! A steered run is the same however it is made, and a plain one pays nothing for steering.

use proptest::prelude::*;
use tollgate_model::{Engine, Kernels, Model, NodeKind, Replay, Shape};
use tollgate_vm::{NodeIndex, StepIndex, Task, entry_root, halted_root};

use crate::cases::{
    by_reference, cache_root, finished, prompt, recipes, samplings, steered, steerings, task,
};

#[test]
fn steering_never_has_the_most_steps_so_it_adds_no_round_to_a_plain_order_s_bound() {
    for shape in [Shape::TINY, Shape::LLAMA_2_7B] {
        let (_, graph) = Model::outline(&shape).unwrap();
        for position in 0..shape.context {
            let nodes = shape.first_node(position).0..shape.first_node(position + 1).0;
            let longest = nodes.map(NodeIndex).max_by_key(|&node| graph.steps(node)).unwrap();
            let kind = shape.node(longest).kind;
            assert!(
                !matches!(kind, NodeKind::Steer | NodeKind::Truncate),
                "{kind:?} at {position}"
            );
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn a_graph_shows_its_revision(recipe in recipes()) {
        let revision = recipe.shape.revision;
        for shape in [recipe.shape, Shape::TINY, Shape::MICRO, Shape::LLAMA_2_7B] {
            let (_, graph) = Model::outline(&Shape { revision, ..shape }).unwrap();
            prop_assert_eq!(Model::revision_of(&graph, shape.vocabulary as u32, shape.context as u32), revision);
        }
    }

    #[test]
    fn decoding_replaying_and_the_vm_all_make_the_reference_s_steered_run(
        (recipe, sampling, steering) in (recipes(), samplings(), steerings()),
        (prompt_len, max_tokens, threads) in (1_usize..8, 1_u32..10, 1_usize..3),
        stop in prop::collection::vec(0_u32..3, 0..2),
        (wrong, place) in any::<(prop::sample::Index, prop::sample::Index)>(),
    ) {
        let (model, shape) = (recipe.model(), recipe.shape);
        let tokens = prompt(recipe.seed, prompt_len, shape.vocabulary);
        let (task, input) = steered(Task { stop, ..task(&tokens, sampling, max_tokens) }, &tokens, &steering);
        let (engine, expected) = (Engine::new(model.clone(), Kernels::best(), threads), by_reference(&model, &task, &input));
        let run = finished(&engine, &task, &input);
        let commitment = engine.commit(&run);
        prop_assert_eq!((run.output(), commitment.cache_root), (&expected.output[..], cache_root(&model, &expected)));

        let mut guess = expected.output.clone();
        guess[wrong.index(expected.output.len())] ^= 1;
        prop_assert_eq!(Replay::new(&engine, &task, &input, &guess).unwrap().root(), commitment.root);
        let mut replay = Replay::new(&engine, &task, &input, &expected.output).unwrap();
        prop_assert_eq!(replay.root(), commitment.root);
        prop_assert_eq!(replay.node_roots(&[NodeIndex(0)])[0], model.image().start_root(&task));

        // The last four nodes of a position that samples, and the first of the next.
        let end = shape.first_node(prompt_len + place.index(expected.output.len())).0;
        for node in (end - 4..=end).map(NodeIndex) {
            let memory = replay.node_roots(&[node, NodeIndex(node.0 + 1)]);
            let machine = replay.step_roots(node, &[StepIndex(0), StepIndex(model.graph().steps(node))]);
            prop_assert_eq!(machine, [entry_root(node, memory[0]), halted_root(memory[1])]);
        }
    }
}
