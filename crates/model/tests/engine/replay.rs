//! A replay gives the roots that the judge derives, and wins the game against any edit.

use std::sync::{Arc, LazyLock};

use proptest::prelude::*;
use proptest::sample::Index;
use tollgate_merkle::Root;
use tollgate_model::{Edit, Model, Replay, ReplayError, Run, TaskError, Word};
use tollgate_vm::{
    NodeIndex, Sampling, StepIndex, Task, Token, entry_root, halted_root, tokens_root,
};

use crate::cases::{engine, finished, prompt, samplings, task};

static TINY: LazyLock<Arc<Model>> = LazyLock::new(|| Arc::new(Model::tiny()));

fn answer(prompt_len: usize, sampling: Sampling, max_tokens: u32) -> Run {
    let tokens = prompt(sampling.seed, prompt_len, 256);
    finished(&engine(&TINY), &task(&tokens, sampling, max_tokens), &tokens)
}

fn replay(run: &Run, claimed: &[Token]) -> Replay {
    Replay::new(TINY.clone(), run.task(), run.prompt(), claimed).unwrap()
}

fn final_root(task: &Task, replay: &mut Replay) -> Root {
    let (cache_root, output) = (replay.cache_root(), replay.output());
    TINY.image().final_root(task, output.len() as u32, tokens_root(output), cache_root)
}

/// Narrows `0..end` to the index at which two sides part, `arity` segments at a time.
fn dissect(mut end: u32, arity: u32, mut sides: impl FnMut(&[u32]) -> [Vec<Root>; 2]) -> u32 {
    let mut start = 0;
    while end - start > 1 {
        let segments = arity.min(end - start);
        let cuts: Vec<_> =
            (1..segments).map(|cut| start + (end - start) * cut / segments).collect();
        let [ours, theirs] = sides(&cuts);
        let agreed = ours.iter().zip(&theirs).take_while(|(a, b)| a == b).count();
        start = cuts[..agreed].last().copied().unwrap_or(start);
        end = cuts.get(agreed).copied().unwrap_or(end);
    }
    start
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn both_phases_begin_and_end_at_the_roots_that_the_judge_derives(
        (prompt_len, max_tokens, sampling) in (1_usize..70, 1_u32..40, samplings()),
        node: Index,
    ) {
        let run = answer(prompt_len, sampling, max_tokens);
        let (mut replay, end) = (replay(&run, run.output()), TINY.shape().first_node(run.position()));
        let ends = [TINY.image().start_root(run.task()), engine(&TINY).commit(&run).root];
        prop_assert_eq!(replay.node_roots(&[NodeIndex(0), end]), ends);

        // Some nodes lie past the end, where a claim that is too long would put them.
        let node = NodeIndex(node.index(end.0 as usize + 30) as u32);
        let memory = replay.node_roots(&[node, NodeIndex(node.0 + 1)]);
        let machine = replay.step_roots(node, &[StepIndex(0), StepIndex(TINY.graph().steps(node))]);
        prop_assert_eq!(machine, [entry_root(node, memory[0]), halted_root(memory[1])]);
    }

    #[test]
    fn the_true_run_finds_any_edit_and_proves_its_step(
        (prompt_len, max_tokens, sampling) in (1_usize..40, 1_u32..10, samplings()),
        (node, step, word, xor) in (any::<Index>(), any::<Option<Index>>(), any::<Index>(), 1_u32..),
        arity in prop_oneof![Just(2_u32), Just(32), 3_u32..40],
    ) {
        let run = answer(prompt_len, sampling, max_tokens);
        let end = TINY.shape().first_node(run.position()).0;
        let node = NodeIndex(node.index(end as usize) as u32);
        let bound = TINY.graph().steps(node);
        let step = step.map_or(Edit::END, |step| StepIndex(step.index(bound as usize) as u32));
        let edit = Edit { node, step, word: *word.get(&TINY.results(node, prompt_len)), xor };
        let mut liar = Replay::edited(TINY.clone(), run.task(), run.prompt(), &[], edit).unwrap();
        let mut honest = replay(&run, liar.output());
        prop_assert_eq!(liar.root(), final_root(run.task(), &mut liar));
        // The node may yet overwrite the word, or round the change away.
        prop_assume!(honest.root() != liar.root());

        let found = dissect(end, arity, |cuts| {
            let cuts: Vec<_> = cuts.iter().copied().map(NodeIndex).collect();
            [honest.node_roots(&cuts), liar.node_roots(&cuts)]
        });
        prop_assert_eq!(found, node.0);
        let disputed = halted_root(liar.node_roots(&[NodeIndex(node.0 + 1)])[0]);
        prop_assert_eq!(liar.step_roots(node, &[StepIndex(bound)]), [disputed]);
        let found = dissect(bound, arity, |cuts| {
            let cuts: Vec<_> = cuts.iter().copied().map(StepIndex).collect();
            [honest.step_roots(node, &cuts), liar.step_roots(node, &cuts)]
        });
        prop_assert!(found <= step.0);

        let (step, proof) = ([StepIndex(found), StepIndex(found + 1)], honest.prove(node, StepIndex(found)));
        let (claimed, truth) = (liar.step_roots(node, &step), honest.step_roots(node, &step));
        prop_assert_eq!(TINY.image().check_step(claimed[0], &proof), Ok(truth[1]));
        prop_assert_ne!(claimed[1], truth[1]);
    }

    #[test]
    fn a_replay_gives_the_same_answers_whenever_it_sheds_its_memory(
        (prompt_len, max_tokens, sampling) in (1_usize..200, 1_u32..20, samplings()),
        (node, word, xor) in (any::<Index>(), any::<Index>(), 1_u32..),
        questions in proptest::collection::vec(any::<(Index, Index, bool)>(), 6),
    ) {
        let run = answer(prompt_len, sampling, max_tokens);
        let end = TINY.shape().first_node(run.position()).0 as usize;
        let node = NodeIndex(node.index(end) as u32);
        let edit = Edit { node, step: Edit::END, word: *word.get(&TINY.results(node, prompt_len)), xor };
        let edited = || Replay::edited(TINY.clone(), run.task(), run.prompt(), run.output(), edit).unwrap();
        let mut shedding = edited();
        for (node, step, sheds) in questions {
            let node = NodeIndex(node.index(end + 30) as u32);
            let step = StepIndex(step.index(TINY.graph().steps(node) as usize) as u32);
            let ask = |replay: &mut Replay| {
                let nodes = replay.node_roots(&[node, NodeIndex(node.0 + 1), NodeIndex(node.0 + 99)]);
                (nodes, replay.step_roots(node, &[step]), replay.prove(node, step), replay.root())
            };
            prop_assert_eq!(ask(&mut shedding), ask(&mut edited()));
            if sheds {
                shedding.shed();
            }
        }
    }

    #[test]
    fn an_honest_party_gives_the_same_answers_after_shedding_whatever_was_claimed(
        (prompt_len, max_tokens, sampling) in (1_usize..150, 1_u32..90, samplings()),
        (right, wrong) in (any::<Index>(), proptest::collection::vec(0_u32..256, 1..9)),
        questions in proptest::collection::vec(any::<(Index, Index)>(), 4),
    ) {
        let run = answer(prompt_len, sampling, max_tokens);
        let claimed = [&run.output()[..right.index(run.output().len() + 1)], &wrong].concat();
        let end = TINY.shape().first_node(prompt_len + claimed.len()).0 as usize;
        let watcher = [(); 2].map(|()| replay(&run, &claimed));
        let server = [replay(&run, run.output()), Replay::of_run(&engine(&TINY), run)];
        for [mut keeping, mut shedding] in [watcher, server] {
            for (node, step) in &questions {
                let node = NodeIndex(node.index(end) as u32);
                let step = StepIndex(step.index(TINY.graph().steps(node) as usize) as u32);
                let nodes = [NodeIndex(node.0 / 2), node, NodeIndex(node.0 + 99)];
                shedding.shed();
                prop_assert_eq!(shedding.node_roots(&nodes), keeping.node_roots(&nodes));
                shedding.shed();
                while shedding.prepare(node..node) {}
                prop_assert_eq!(shedding.prove(node, step), keeping.prove(node, step));
            }
        }
    }
}

#[test]
fn a_root_is_the_same_whatever_is_asked_with_it_or_before_it() {
    let run = answer(3, Sampling::GREEDY, 3);
    let (mut together, mut alone) =
        (replay(&run, run.output()), Replay::of_run(&engine(&TINY), run));
    let nodes: Vec<_> = (0..TINY.shape().first_node(6).0).map(NodeIndex).collect();
    for (node, root) in nodes.iter().zip(together.node_roots(&nodes)).rev() {
        assert_eq!(alone.node_roots(&[*node]), [root]);
    }
    let (node, steps) = (nodes[27], (0..3000).step_by(37).map(StepIndex).collect::<Vec<_>>());
    for (step, root) in steps.iter().zip(together.step_roots(node, &steps)).rev() {
        assert_eq!(alone.step_roots(node, &[*step]), [root]);
    }
}

#[test]
fn a_wrong_claim_changes_nothing_but_the_number_of_positions() {
    let run = answer(5, Sampling { temperature_q16: 1 << 16, ..Sampling::GREEDY }, 8);
    let (output, root) = (run.output(), engine(&TINY).commit(&run).root);
    let swapped = [&output[..3], &[u32::MAX], &output[4..]].concat();
    assert_eq!(replay(&run, &swapped).root(), root);
    assert_eq!(replay(&run, &[output, &[1, 2]].concat()).root(), root);

    let mut cut_short = replay(&run, &output[..5]);
    assert_eq!(cut_short.output(), &output[..5]);
    assert_ne!(cut_short.root(), final_root(run.task(), &mut cut_short), "it has not finished");
}

#[test]
fn an_edited_token_is_what_the_run_goes_on_from() {
    let run = answer(5, Sampling::GREEDY, 6);
    let node = NodeIndex(TINY.shape().first_node(7).0 - 2);
    let edit = Edit { node, step: Edit::END, word: Word::Token, xor: 1 };
    let mut liar =
        Replay::edited(TINY.clone(), run.task(), run.prompt(), run.output(), edit).unwrap();
    let told = [run.prompt(), &run.output()[..2], &[run.output()[2] ^ 1]].concat();
    let rest = finished(&engine(&TINY), &task(&told, Sampling::GREEDY, 3), &told);
    assert_eq!(liar.output(), [&told[5..], rest.output()].concat());
}

#[test]
fn a_replay_takes_memory_for_its_positions_and_not_for_the_context() {
    let run = answer(100, Sampling::GREEDY, 29);
    let mut replay = replay(&run, run.output());
    replay.step_roots(NodeIndex(2000), &[StepIndex(5)]);
    assert!(replay.bytes() < 2 * 128 * TINY.cache_layout().row_stride, "{}", replay.bytes());
    replay.shed();
    assert!(replay.bytes() < 2 * 128 * size_of::<Root>(), "{}", replay.bytes());
}

#[test]
fn another_prompt_and_a_word_that_is_never_written_are_refused() {
    let run = answer(5, Sampling::GREEDY, 2);
    let other = Replay::new(TINY.clone(), run.task(), &[1; 5], run.output());
    assert_eq!(other.err(), Some(TaskError::WrongPrompt.into()));
    for word in [Word::Token, Word::Cache(64), Word::Scratch(usize::MAX)] {
        let edit = Edit { node: NodeIndex(0), step: Edit::END, word, xor: 1 };
        let edited = Replay::edited(TINY.clone(), run.task(), run.prompt(), &[], edit);
        assert_eq!(edited.err(), Some(ReplayError::NoSuchWord));
    }
}
