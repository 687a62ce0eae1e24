//! What a game asks of a replay, with the engine on a GPU.

use std::sync::Arc;

use proptest::prelude::*;
use tollgate_model::{Replay, Run, Shape};
use tollgate_vm::{NodeIndex, Sampling, StepIndex};

use crate::cases::{Recipe, engine, finished, prompt, samplings, steered, steerings, task};
use crate::devices::open;

#[test]
fn a_replay_gives_the_roots_and_proofs_that_the_processor_gives() {
    let shape = Shape { width: 64, hidden: 96, ..Shape::TINY };
    let model = Recipe { shape, seed: 2, hostile: false }.model();
    let processor = engine(&model);
    let gpu = processor.clone().with_device(Arc::new(open(&model, false)));
    let prompt = prompt(1, 66, shape.vocabulary);
    let task = task(&prompt, Sampling { temperature_q16: 1 << 16, top_p_q16: 50_000, seed: 4 }, 6);
    // From its third token on the claim is wrong, so the replay decodes its own.
    let mut claimed = finished(&processor, &task, &prompt).output().to_vec();
    claimed[2] ^= 1;

    let inside: Vec<_> = (shape.first_node(67).0..=shape.first_node(68).0).map(NodeIndex).collect();
    let [on_gpu, on_processor] = [&gpu, &processor].map(|engine| {
        let mut replay = Replay::new(engine, &task, &prompt, &claimed).unwrap();
        let roots = (replay.root(), replay.node_roots(&inside));
        let proofs: Vec<_> =
            inside.iter().map(|&node| replay.prove(node, StepIndex(150))).collect();
        (roots, proofs)
    });
    assert!(on_gpu == on_processor);
    assert_eq!(gpu.device_failure(), None);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]

    #[test]
    fn steered_runs_and_plain_ones_share_a_batch(
        (sampling, steerings) in (samplings(), prop::array::uniform3(steerings())),
    ) {
        let shape = Shape { layers: 1, width: 32, hidden: 32, ..Shape::TINY };
        let model = Recipe { shape, seed: 2, hostile: false }.model();
        let processor = engine(&model);
        let gpu = processor.clone().with_device(Arc::new(open(&model, false)));
        let prompt = prompt(1, 3, shape.vocabulary);
        let [on_gpu, on_processor] = [&gpu, &processor].map(|engine| {
            let mut runs = [&steerings[0][..], &[], &steerings[1], &steerings[2]].map(|steering| {
                let (task, input) = steered(task(&prompt, sampling, 4), &prompt, steering);
                Run::new(&model, task, input).unwrap()
            });
            runs[1].keep_scores(2, true);
            runs[2].keep_scores(2, false);
            while !runs.iter().all(Run::is_finished) {
                engine.advance(&mut runs.each_mut(), 16);
            }
            runs.map(|mut run| (engine.commit(&run), run.take_scores()))
        });
        prop_assert_eq!(on_gpu, on_processor);
        prop_assert_eq!(gpu.device_failure(), None);
    }
}
