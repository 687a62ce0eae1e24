//! A run can say how likely its tokens were, and is the same run.

use std::sync::Arc;

use tollgate_model::spec::steering::{Settings, Steering};
use tollgate_model::{Engine, Kernels, Model, Replay, Run, Saturation};
use tollgate_vm::Sampling;

use crate::cases::{finished, prompt, steered, task};

#[test]
fn scores_are_those_of_the_logits_before_steering_and_change_no_root() {
    let (model, tokens) = (Arc::new(Model::tiny()), prompt(1, 150, 256));
    let steering = Steering::encode(Settings::default(), &[(7, 5 << 14)], &[]);
    let sampling = Sampling { temperature_q16: 1 << 17, ..Sampling::GREEDY };
    let (task, input) = steered(task(&tokens, sampling, 9), &tokens, &steering);
    let engine = Engine::new(model.clone(), Kernels::best(), 2).with_prefixes(1 << 20);
    let plain = finished(&engine, &task, &input);
    // This leaves a prefix to be reused.
    let root = Replay::new(&engine, &task, &input, plain.output()).unwrap().root();
    let (all, mut logits) = ([&tokens, plain.output()].concat(), Vec::new());
    engine.score(&all, &mut Saturation::default(), |_, row| logits.push(row.to_vec())).unwrap();

    for (with_prompt, first) in [(true, 0), (false, 149)] {
        let mut run = Run::new(&model, task.clone(), input.clone()).unwrap();
        run.keep_scores(3, with_prompt);
        engine.finish(&mut run);
        assert_eq!(engine.commit(&run).root, root);
        let scores = run.take_scores();
        assert_eq!(scores.len(), all.len() - 1 - first);
        for ((score, logits), &token) in scores.iter().zip(&logits[first..]).zip(&all[first + 1..])
        {
            let best = *logits.iter().max().unwrap();
            let mut ranked: Vec<_> =
                (0..).zip(logits.iter().map(|it| best.abs_diff(*it))).collect();
            assert_eq!(score.behind[0], ranked[token as usize]);
            let sum: f64 = ranked.iter().map(|it| (f64::from(it.1) / -16_384.0).exp()).sum();
            assert!((score.mass as f64 / score.best_weight as f64 / sum - 1.0).abs() < 0.001);
            ranked.sort_by_key(|&(_, behind)| behind);
            assert_eq!(score.behind[1..], ranked[..3]);
        }
    }
}

#[test]
fn a_batch_copies_the_logits_of_few_prompt_positions_however_large_it_may_be() {
    let model = Arc::new(Model::tiny());
    let engine = Engine::single_threaded(model.clone());
    let tokens = prompt(1, 400, 256);
    let new = || Run::new(&model, task(&tokens, Sampling::GREEDY, 2), tokens.clone()).unwrap();
    let [mut first, mut second, mut plain] = [new(), new(), new()];
    first.keep_scores(20, true);
    second.keep_scores(20, true);

    engine.advance(&mut [&mut first, &mut second, &mut plain], 2048);
    assert_eq!([first.position(), second.position(), plain.position()], [129, 1, 400]);

    while !second.is_finished() {
        engine.advance(&mut [&mut first, &mut second, &mut plain], 2048);
    }
    assert_eq!(engine.commit(&second).root, engine.commit(&plain).root);
    assert_eq!(first.take_scores(), second.take_scores());
}
