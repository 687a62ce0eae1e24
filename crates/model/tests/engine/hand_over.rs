//! Whatever is ordered and claimed, each node's steps run between the roots that the judge derives.
//!
//! The other tests of replays take `tiny`, with most of its context to spare. These take odd shapes,
//! and fill the context to its last row.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tollgate_model::{Model, Replay};
use tollgate_vm::{MAX_STOP_TOKENS, NodeIndex, StepIndex, entry_root, halted_root};

use crate::cases::{Recipe, engine, finished, hostile_bytes, prompt, recipes, samplings, task};

/// The least, and those around a panel of the engine's cache and a whole tree of the committed one.
const CONTEXTS: [usize; 7] = [2, 3, 4, 32, 33, 34, 64];

/// The recipe's model, or one whose every number is `noise`, padding and scales too.
fn model(recipe: Recipe, noise: Option<u64>) -> Arc<Model> {
    let model = recipe.model();
    let Some(seed) = noise else { return model };
    let start = model.weights().layout().tables.end;
    let weights = model.weights().altered(|bytes| {
        let numbers = &mut bytes[start..];
        numbers.copy_from_slice(&hostile_bytes(seed, numbers.len()));
    });
    Arc::new(Model::new(weights.unwrap()).unwrap())
}

/// Checks both ends of every node of `position`, and the proof of one step of each.
fn assert_hands_over(model: &Model, replay: &mut Replay, position: usize, step: Index) {
    let [start, end] = [position, position + 1].map(|at| model.shape().first_node(at).0);
    let nodes: Vec<_> = (start..=end).map(NodeIndex).collect();
    for (&node, memory) in nodes.iter().zip(replay.node_roots(&nodes).windows(2)) {
        let (name, bound) = (model.shape().node(node), model.graph().steps(node));
        let step = step.index(bound as usize) as u32;
        let roots = replay.step_roots(node, &[0, step, step + 1, bound].map(StepIndex));
        let derived = [entry_root(node, memory[0]), halted_root(memory[1])];
        assert_eq!([roots[0], roots[3]], derived, "{name}");
        let proof = replay.prove(node, StepIndex(step));
        assert_eq!(model.image().check_step(roots[1], &proof), Ok(roots[2]), "{name}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn every_node_of_a_claim_that_fills_the_context_can_be_handed_over(
        (mut recipe, context, noise) in (recipes(), select(&CONTEXTS), any::<Option<u64>>()),
        (sampling, stop) in (samplings(), vec(0_u32..80, 0..=MAX_STOP_TOKENS)),
        (prompt_len, right, claimed_len) in any::<(Index, Index, Option<Index>)>(),
        (position, step) in any::<(Index, Index)>(),
    ) {
        recipe.shape.context = context;
        let (model, prompt_len) = (model(recipe, noise), 1 + prompt_len.index(context - 1));
        let (tokens, room) =
            (prompt(sampling.seed, prompt_len, recipe.shape.vocabulary), context - prompt_len);
        let mut task = task(&tokens, sampling, room as u32);
        task.stop = stop;
        let run = finished(&engine(&model), &task, &tokens);

        // True for a while, and then zeros: it may end before the true run does, or after.
        let mut claimed = run.output()[..right.index(run.output().len() + 1)].to_vec();
        claimed.resize(claimed_len.map_or(room, |len| 1 + len.index(room)), 0);
        let mut replay = Replay::new(&engine(&model), &task, &tokens, &claimed).unwrap();
        prop_assert_eq!(replay.node_roots(&[NodeIndex(0)]), [model.image().start_root(&task)]);
        let is_long_enough = claimed.len() >= run.output().len();
        prop_assert_eq!(replay.root() == engine(&model).commit(&run).root, is_long_enough);

        let positions = prompt_len + claimed.len() - 1;
        for position in [positions - 1, position.index(positions)] {
            assert_hands_over(&model, &mut replay, position, step);
            replay.shed();
        }
    }
}
