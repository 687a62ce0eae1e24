//! An auditor's pass opens the children of the cache's root. Finding them must take the whole replay.

use std::sync::Arc;

use tollgate_merkle::{Root, parent};
use tollgate_model::{Boundary, Engine, Model, NodeKind, Replay};
use tollgate_vm::{Sampling, Token};

use crate::cases::{engine, finished, prompt, task};

const OUTPUT: usize = 5;

/// So cold that the softmax sum is that of the likeliest token alone.
const COLD: Sampling = Sampling { temperature_q16: 1, ..Sampling::GREEDY };
const WARM: Sampling = Sampling { temperature_q16: 1 << 16, ..Sampling::GREEDY };

fn replay(engine: &Engine, tokens: &[Token], sampling: Sampling) -> Replay {
    Replay::of_run(engine, finished(engine, &task(tokens, sampling, OUTPUT as u32), tokens))
}

/// The output and the children of a run in which `edit` happens just before `position` samples.
fn edited(
    mut replay: Replay,
    position: usize,
    edit: impl Fn(&mut Boundary),
) -> (Vec<Token>, [Root; 2]) {
    let (shape, mut at) = (*replay.model().shape(), replay.enter(position).unwrap());
    while at.next < shape.first_node(position + 1) {
        if shape.node(at.next).kind == NodeKind::Sample {
            edit(&mut at);
        }
        replay.apply(&mut at);
    }
    replay.resume(at);
    (replay.output().to_vec(), replay.cache_children())
}

#[test]
fn the_children_depend_on_the_last_bit_of_the_least_logit_of_every_token() {
    let (engine, tokens) = (engine(&Arc::new(Model::tiny())), prompt(0, 40, 256));
    let vocabulary = engine.model().shape().vocabulary;
    let nudge = |at: &mut Boundary| *at.scratch.logits[..vocabulary].iter_mut().min().unwrap() ^= 1;
    for sampling in [Sampling::GREEDY, COLD, WARM] {
        let mut right = replay(&engine, &tokens, sampling);
        let (output, children) = (right.output().to_vec(), right.cache_children());
        assert_eq!(parent(&children[0], &children[1]), right.cache_root());
        for position in (tokens.len() - 1..).take(OUTPUT) {
            let run = || replay(&engine, &tokens, sampling);
            assert_eq!(edited(run(), position, |_| ()), (output.clone(), children));
            let nudged = edited(run(), position, nudge);
            assert!(nudged.0 == output && nudged.1 != children, "{sampling:?} at {position}");
        }
    }
}

#[test]
fn orders_with_the_same_tokens_and_another_seed_or_split_have_other_children() {
    let engine = engine(&Arc::new(Model::tiny())).with_prefixes(1 << 20);
    let tokens = prompt(0, 40, 256);
    let mut first = replay(&engine, &tokens, Sampling::GREEDY);
    let (output, children) = (first.output().to_vec(), first.cache_children());

    let mut reseeded = replay(&engine, &tokens, Sampling { seed: 1, ..Sampling::GREEDY });
    assert!(reseeded.output() == output && reseeded.cache_children() != children);

    // Its prompt takes over rows in which the first run sampled.
    let longer = [&tokens[..], &output[..OUTPUT - 1]].concat();
    let (task, last) = (task(&longer, Sampling::GREEDY, 1), &output[OUTPUT - 1..]);
    let of = |engine: &Engine| Replay::new(engine, &task, &longer, last).unwrap().cache_children();
    assert_ne!(of(&engine), children);
    assert_eq!(of(&engine), of(&engine.clone().with_prefixes(0)));
}
