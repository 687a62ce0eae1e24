//! A device may fail at any call and change no root, and one that is wrong is found out before it is used.

use std::sync::Arc;

use proptest::prelude::*;
use tollgate_merkle::Root;
use tollgate_model::backend::DeviceError;
use tollgate_model::{BackendError, Engine, Kernels, Model, Op, Replay, Run, Shape, Weights};
use tollgate_vm::{NodeIndex, Sampling, StepIndex};

use crate::cases::{engine, finished, prompt, recipes, task};
use crate::faulty::{Fault, Faulty, Other};

const WARM: Sampling = Sampling { temperature_q16: 50_000, top_p_q16: 60_000, seed: 7 };

/// Sells two answers together, checks a later turn of one, and plays a game in its attention.
fn trade(engine: &Engine) -> (Vec<Root>, Vec<u8>) {
    let (engine, model) = (engine.clone().with_prefixes(1 << 20), engine.model());
    let tokens = prompt(1, 60, model.shape().vocabulary);
    let start =
        |length| Run::new(model, task(&tokens[..length], WARM, 3), tokens[..length].to_vec());
    let [mut long, mut short] = [45, 3].map(|length| start(length).unwrap());
    while !(long.is_finished() && short.is_finished()) {
        engine.advance(&mut [&mut long, &mut short], engine.batch_positions());
    }
    let mut roots = vec![engine.commit(&short).root, Replay::of_run(&engine, long).root()];

    let mut replay = Replay::new(&engine, &task(&tokens, WARM, 3), &tokens, &[0, 0, 0]).unwrap();
    roots.push(replay.root());
    let attend = model.weights().ops().iter().rposition(|op| matches!(op, Op::Attend { .. }));
    let node = NodeIndex(model.shape().first_node(61).0 + attend.unwrap() as u32);
    roots.extend(replay.node_roots(&[node, NodeIndex(node.0 + 1)]));
    replay.shed();
    roots.extend(replay.step_roots(node, &[StepIndex(model.graph().steps(node))]));
    (roots, (200..220).flat_map(|step| replay.prove(node, StepIndex(step))).collect())
}

#[test]
fn whichever_call_of_a_device_fails_every_root_and_proof_is_the_same() {
    let model = Arc::new(
        Model::new(Weights::seeded(Shape { width: 32, hidden: 32, ..Shape::TINY }, 0).unwrap())
            .unwrap(),
    );
    let (expected, sound) = (trade(&engine(&model)), Faulty::new(&model, Fault::None));
    assert_eq!(trade(&engine(&model).with_device(sound.clone())), expected);
    for call in 0..sound.calls() {
        let full = Faulty::engine(&model, Fault::Once(call, DeviceError::OutOfMemory));
        assert!(trade(&full) == expected && full.is_on_device(), "call {call}");

        let device =
            Faulty::new(&model, Fault::Once(call, DeviceError::Failed("it fell off".into())));
        let broken = engine(&model).with_device(device.clone());
        assert!(trade(&broken) == expected, "call {call}");
        assert_eq!(broken.device_failure(), Some("the device failed: it fell off"), "call {call}");
        assert_eq!(device.calls(), call + 1, "nothing more is asked of it");
    }
}

#[test]
fn a_device_that_is_too_small_wrong_or_broken_is_refused_in_one_line() {
    let model = Arc::new(Model::tiny());
    let other = model
        .weights()
        .altered(|bytes| bytes[model.weights().layout().layers[1].qkv.panels.end - 9] ^= 64);
    let other = Arc::new(Other(Arc::new(Model::new(other.unwrap()).unwrap())));
    let refusal = |fault| {
        let error = Faulty::engine(&model, fault).self_test().unwrap_err();
        assert!(error.to_string().contains("; ") && !error.to_string().contains('\n'), "{error}");
        error
    };
    assert_eq!(Faulty::engine(&model, Fault::None).self_test(), Ok(()));
    assert!(matches!(
        refusal(Fault::TooSmall),
        BackendError::TooSmall { has_mib: 1, needs_mib: 2, .. }
    ));
    for fault in [Fault::WrongNode, Fault::WrongBatch, Fault::WrongHash, Fault::WrongWeights(other)]
    {
        assert!(matches!(refusal(fault.clone()), BackendError::Wrong { .. }), "{fault:?}");
    }
    for error in [DeviceError::OutOfMemory, DeviceError::Failed("it fell off".into())] {
        assert!(matches!(refusal(Fault::Once(2, error)), BackendError::Failed(_)));
    }
}

#[test]
fn a_device_that_is_wrong_only_on_a_long_prompt_or_a_full_batch_is_refused() {
    let shape = Shape { width: 32, hidden: 32, context: 4096, ..Shape::TINY };
    let model = Arc::new(Model::new(Weights::seeded(shape, 0).unwrap()).unwrap());
    let wrong =
        |what: &str| Err(BackendError::Wrong { name: "the device".into(), what: what.into() });
    assert_eq!(Faulty::engine(&model, Fault::None).self_test(), Ok(()));
    assert_eq!(Faulty::engine(&model, Fault::WrongWhenLong).self_test(), wrong("a long prompt"));
    assert_eq!(Faulty::engine(&model, Fault::WrongWhenCrowded).self_test(), wrong("a full batch"));
}

#[test]
fn replays_that_decode_while_the_device_is_busy_share_its_next_batch() {
    let (model, tokens) = (Arc::new(Model::tiny()), [1, 2]);
    let task = |seed| task(&tokens, Sampling { seed, ..WARM }, 200);
    let device = Faulty::new(&model, Fault::None);
    let shared = engine(&model).with_device(device.clone());
    let root = |seed| Replay::new(&shared, &task(seed), &tokens, &[u32::MAX; 200]).unwrap().root();
    let expected = [0, 1, 2, 3]
        .map(|seed| engine(&model).commit(&finished(&engine(&model), &task(seed), &tokens)).root);
    // How many come in time for one batch is up to the system's scheduler.
    while device.batches.lock().unwrap().iter().all(|&runs| runs == 1) {
        std::thread::scope(|scope| {
            let callers = [0, 1, 2, 3].map(|seed| scope.spawn(move || root(seed)));
            assert_eq!(callers.map(|caller| caller.join().unwrap()), expected);
        });
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn every_set_of_kernels_passes_the_self_test_on_any_model(recipe in recipes()) {
        for kernels in Kernels::available() {
            prop_assert_eq!(Engine::new(recipe.model(), kernels, 1).self_test(), Ok(()));
        }
    }
}
