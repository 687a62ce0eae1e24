//! Moves and fingerprints on real models.

use std::sync::Arc;

use tollgate_model::{Engine, Model, Replay, Shape};
use tollgate_player::{Trace, manifest, outline};
use tollgate_protocol::{
    Bisection, Cut, Fingerprint, GameParams, Lengths, MAX_TRANSACTION_BYTES, Move, NodeIndex, Salt,
    Sampling, Span, Task,
};
use tollgate_rules::Outlook;
use tollgate_vm::tokens_root;

/// A game in which only the server dissects has a dissection and a pick in each round, and a proof.
/// It was played at arity 32.
#[test]
fn a_game_in_which_both_sides_dissect_has_at_most_half_as_many_moves_and_two() {
    for (shape, lengths, one_sided, moves) in [
        (Shape::TINY, Lengths::plain(64, 64), 13, [8, 7]),
        (Shape::LLAMA_2_7B, Lengths::plain(64, 64), 19, [11, 9]),
        (Shape::LLAMA_2_7B, Lengths::plain(1020, 129), 21, [12, 9]),
        (Shape::LLAMA_2_7B, Lengths::plain(6300, 250), 21, [12, 9]),
    ] {
        let manifest = outline(&shape, "model").unwrap();
        let bisections =
            [32, GameParams::default().arity].map(|arity| Bisection::new(&manifest.graph, arity));
        assert_eq!(2 * bisections[0].round_bound(lengths) + 1, one_sided);
        assert_eq!(bisections.map(|bisection| bisection.move_bound(lengths)), moves);
        assert!(moves.iter().all(|&moves| moves <= one_sided / 2 + 2));
        assert!(manifest.image.max_proof_bytes() + Move::FRAMING_BYTES <= MAX_TRANSACTION_BYTES);
    }
}

#[test]
fn eight_thousand_stalled_7b_answers_fall_within_15_hours_at_the_default_arity() {
    let challenge_window_ms = 3_600_000;
    let horizon_ms = GameParams::usual_horizon_ms(challenge_window_ms);
    let params = GameParams { challenge_window_ms, horizon_ms, ..GameParams::default() };
    let manifest = outline(&Shape::LLAMA_2_7B, "model").unwrap();
    let outlook = Outlook::new(&params, &manifest, Lengths::plain(1020, 129), 8000, None).unwrap();
    assert!(outlook.stalling_ms <= 15 * 3_600_000, "{outlook:?}");
}

/// Always to pick the first segment leads to the hand-over, and the last to the check of the halt.
#[test]
fn true_fingerprints_lead_to_steps_that_the_true_proof_bears_out() {
    let engine = Engine::single_threaded(Arc::new(Model::tiny()));
    let manifest = manifest(engine.model(), "tiny");
    let bisection = Bisection::new(&manifest.graph, GameParams::default().arity);
    let prompt = [1, 2, 3];
    let task = Task {
        prompt_len: 3,
        steering_len: 0,
        prompt_root: tokens_root(&prompt),
        sampling: Sampling::GREEDY,
        stop: vec![],
        max_tokens: 4,
        salt: Salt::NONE,
    };
    let mut run = Replay::new(&engine, &task, &prompt, &[0; 4]).unwrap();
    let start_root = manifest.image.start_root(&task);
    let nodes = Lengths::of(&task, 4).positions() * manifest.graph.nodes_per_position();
    let whole = Span::of_run(NodeIndex(nodes), start_root, run.root());

    let picks: [fn(usize) -> usize; 3] = [|_| 0, |cuts| cuts / 2, |cuts| cuts];
    for pick in picks {
        let mut span = whole;
        let (node, step) = loop {
            if let Some(step) = span.interval.lone_step() {
                break step;
            }
            let cuts: Vec<_> = bisection.cuts(span.interval).collect();
            let fingerprint =
                |(&cut, root)| Fingerprint::new(start_root, Cut::inside(span.interval, cut), root);
            let roots = run.roots(span.interval, &cuts);
            let dissection: Vec<_> = cuts.iter().zip(roots).map(fingerprint).collect();
            span = span.segment(bisection, &dissection, pick(cuts.len()) as u8).unwrap();
        };
        let proof = run.prove(node, step);
        assert_eq!(span.check_step(&manifest, start_root, &proof), Ok(true), "{}", span.interval);
        let false_end = Span { end: whole.start, ..span };
        assert_eq!(false_end.check_step(&manifest, start_root, &proof), Ok(false));
    }
}
