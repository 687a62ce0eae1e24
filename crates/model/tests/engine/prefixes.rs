//! Taking over the start of another run's cache saves work, and changes no root.

use std::sync::Arc;

use proptest::prelude::*;
use tollgate_model::{Engine, Kernels, Model, Replay, Run};
use tollgate_vm::{NodeIndex, Sampling, Token};

use crate::cases::{by_reference, cache_root, engine, prompt, recipes, samplings, task};

/// Runs `tokens` with one more to come, and says how many positions that took.
fn positions_to_answer(engine: &Engine, tokens: &[Token]) -> u64 {
    let (before, task) = (engine.positions_run(), task(tokens, Sampling::GREEDY, 1));
    Replay::new(engine, &task, tokens, &[0]).unwrap().root();
    engine.positions_run() - before
}

fn tiny(bytes: usize) -> Engine {
    engine(&Arc::new(Model::tiny())).with_prefixes(bytes)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// Each prompt is some of the last run's tokens, its output included, and then new ones.
    #[test]
    fn any_split_between_kept_and_new_rows_gives_the_reference_s_roots(
        recipe in recipes(),
        turns in prop::collection::vec((25_usize..90, 0_usize..20, 1_u32..6, samplings(), any::<bool>()), 2..5),
        max_positions in 1_usize..100,
    ) {
        let (model, mut tokens) = (recipe.model(), prompt(0, 70, recipe.shape.vocabulary));
        let engines = Vec::from_iter(Kernels::available().map(|it| Engine::new(model.clone(), it, 1).with_prefixes(1 << 26)));
        let mut earlier = Vec::new();
        for (kept, new, max_tokens, sampling, is_sold) in turns {
            tokens.truncate(kept);
            tokens.extend(prompt(sampling.seed, new, recipe.shape.vocabulary));
            let task = task(&tokens, sampling, max_tokens);
            let memory = by_reference(&model, &task, &tokens);
            for engine in &engines {
                let mut run = Run::new(&model, task.clone(), tokens.clone()).unwrap();
                while is_sold && !run.is_finished() {
                    engine.advance(&mut [&mut run], max_positions);
                }
                let mut replay = Replay::of_run(engine, run);
                prop_assert_eq!(replay.cache_root(), cache_root(&model, &memory));
                prop_assert_eq!(replay.output(), &memory.output);
                let inside = [NodeIndex(recipe.shape.first_node(tokens.len() - 1).0 + 6)];
                let mut alone = Replay::new(&crate::cases::engine(&model), &task, &tokens, &memory.output).unwrap();
                earlier.push((replay, inside, alone.node_roots(&inside)));
            }
            tokens.extend(&memory.output);
        }
        // Later runs have written to what they took over, and the runs that they took it from have not changed.
        for (mut replay, inside, roots) in earlier {
            prop_assert_eq!(replay.node_roots(&inside), roots);
        }
    }
}

#[test]
fn only_what_no_earlier_prompt_shares_is_run() {
    let (engine, chat) = (tiny(1 << 20), prompt(0, 300, 256));
    assert_eq!(positions_to_answer(&engine, &chat[..200]), 200);
    assert_eq!(positions_to_answer(&engine, &chat), 100);
    assert_eq!(positions_to_answer(&engine, &chat[..250]), 1, "the last position samples");
    assert_eq!(positions_to_answer(&engine, &[&chat[..77], &[256; 9]].concat()), 9);
    assert_eq!(positions_to_answer(&engine, &chat[1..]), 299);
}

#[test]
fn a_chat_keeps_one_cache_and_the_least_recently_used_gives_way_within_the_budget() {
    let (budget, chats) = (80_000, [0, 1, 2].map(|seed| prompt(seed, 128, 256)));
    let engine = tiny(budget);
    for length in [40, 90, 128] {
        positions_to_answer(&engine, &chats[0][..length]);
    }
    assert!(engine.prefix_bytes() < budget / 2);
    let work = [1, 0, 2, 0, 1].map(|chat| positions_to_answer(&engine, &chats[chat]));
    assert_eq!(work, [128, 1, 128, 1, 128]);
    assert!(engine.prefix_bytes() <= budget);
    assert_eq!(positions_to_answer(&engine, &prompt(3, 1000, 256)), 1000);
    assert_eq!(positions_to_answer(&engine, &chats[1]), 1, "one that cannot fit turns nothing out");
}

#[test]
fn no_row_is_reused_that_does_not_follow_from_its_tokens() {
    let (engine, tokens) = (tiny(1 << 20), prompt(0, 100, 256));
    let task = task(&tokens, Sampling::GREEDY, 1);
    let mut patched = Replay::new(&engine, &task, &tokens, &[0]).unwrap();
    let zeros = patched.enter(50).unwrap();
    patched.resume(zeros);
    let mut right = Replay::new(&engine, &task, &tokens, &[0]).unwrap();
    assert_ne!(patched.root(), right.root());
    assert_eq!(right.root(), Replay::new(&tiny(0), &task, &tokens, &[0]).unwrap().root());
}
