//! A replay gives the roots that the judge derives, whatever it is asked first and whenever it sheds.

use std::sync::{Arc, LazyLock};

use proptest::prelude::*;
use proptest::sample::Index;
use tollgate_merkle::Root;
use tollgate_model::{Model, Op, Replay, Run, TaskError};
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
    Replay::new(&engine(&TINY), run.task(), run.prompt(), claimed).unwrap()
}

fn final_root(task: &Task, replay: &mut Replay) -> Root {
    let (cache_root, output) = (replay.cache_root(), replay.output());
    TINY.image().final_root(task, output.len() as u32, tokens_root(output), cache_root)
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
    fn a_comparison_finds_the_first_false_root_and_changes_no_later_answer(
        (prompt_len, max_tokens, sampling) in (1_usize..40, 1_u32..9, samplings()),
        (position, lies) in any::<(Index, [Index; 3])>(),
    ) {
        let run = answer(prompt_len, sampling, max_tokens);
        let [mut stating, mut comparing] = [(); 2].map(|()| replay(&run, run.output()));
        // A lie may be left out, and the roots after one are true again.
        let falsify = |mut roots: Vec<Root>, lie: Index| {
            let first = lie.index(roots.len() + 1);
            roots.get_mut(first).into_iter().for_each(|root| *root = Root::from([7; 32]));
            (roots, first)
        };
        let agreeing = |stated: &[Root], own: &[Root]| stated.iter().zip(own).take_while(|(a, b)| a == b).count();
        let position = position.index(run.position());
        let [first, end] = [position, position + 1].map(|at| TINY.shape().first_node(at).0);
        let nodes = Vec::from_iter((first + 1..end).map(NodeIndex));
        let (stated, agreed) = falsify(stating.node_roots(&nodes), lies[0]);
        prop_assert_eq!(comparing.agreed_nodes(&nodes, |at, own| agreeing(&stated[at..], own)), agreed);

        let (node, mut start) = (NodeIndex(first + agreed as u32), StepIndex(0));
        for (lie, apart) in [(lies[1], 40), (lies[2], 1)] {
            let steps = Vec::from_iter((1..40).map(|cut| StepIndex(start.0 + cut * apart)));
            let (stated, agreed) = falsify(stating.step_roots(node, &steps), lie);
            prop_assert_eq!(comparing.agreed_steps(node, start, &steps, |at, own| agreeing(&stated[at..], own)), agreed);
            start.0 += agreed as u32 * apart;
        }
        prop_assert_eq!(comparing.prove(node, start), stating.prove(node, start));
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
                while shedding.prepare_proof(node) {}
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
fn a_replay_takes_memory_for_its_positions_and_not_for_the_context() {
    let run = answer(100, Sampling::GREEDY, 29);
    let mut replay = replay(&run, run.output());
    replay.root();
    replay.step_roots(NodeIndex(2000), &[StepIndex(5)]);
    assert!(replay.bytes() < 2 * 128 * TINY.cache_layout().half_stride, "{}", replay.bytes());
    replay.shed();
    let game = kept_for_a_game(&run, NodeIndex(2000 % TINY.shape().first_node(1).0));
    assert!(replay.bytes() - game < 2 * 128 * size_of::<Root>(), "{}", replay.bytes());
}

/// How much more a replay holds after shedding if a game has come inside `node`.
fn kept_for_a_game(run: &Run, node: NodeIndex) -> usize {
    let mut replay = replay(run, run.output());
    replay.root();
    replay.shed();
    let idle = replay.bytes();
    replay.step_roots(node, &[StepIndex(5)]);
    replay.shed();
    replay.bytes() - idle
}

#[test]
fn a_game_keeps_one_machine_at_any_position_and_for_attention_one_layer_of_the_cache() {
    let run = answer(100, Sampling::GREEDY, 29);
    for node in 0..TINY.shape().first_node(1).0 {
        let first = kept_for_a_game(&run, NodeIndex(node));
        assert!(first < 11 << 10, "{first} at node {node}");
        let is_attention = matches!(TINY.weights().op(NodeIndex(node)), Op::Attend { .. });
        let earlier = if is_attention { 127 * TINY.cache_layout().layer_bytes } else { 0 };
        let last = kept_for_a_game(&run, NodeIndex(TINY.shape().first_node(127).0 + node));
        assert_eq!(last, first + earlier, "at node {node}");
    }
}

#[test]
fn a_replay_runs_no_further_than_it_is_asked_about() {
    let run = answer(100, Sampling::GREEDY, 29);
    let mut replay = replay(&run, run.output());
    replay.node_roots(&[NodeIndex(TINY.shape().first_node(40).0 + 3)]);
    assert_eq!(replay.run().position(), 40);
}

#[test]
fn a_game_that_has_come_inside_a_position_needs_the_cache_again_only_for_attention() {
    let (run, first) = (answer(100, Sampling::GREEDY, 9), TINY.shape().first_node(103));
    let nodes = Vec::from_iter((first.0..TINY.shape().first_node(104).0).map(NodeIndex));
    let [mut keeping, mut shedding] = [(); 2].map(|()| replay(&run, run.output()));
    shedding.node_roots(&nodes[1..2]);
    shedding.shed();
    assert_eq!(shedding.node_roots(&nodes), keeping.node_roots(&nodes));
    for &node in &nodes {
        let is_attention = matches!(TINY.weights().op(node), Op::Attend { .. });
        let steps = [StepIndex(TINY.graph().steps(node) / 2)];
        assert_eq!(shedding.prepare_steps(node), is_attention);
        shedding.step_roots(node, &[StepIndex(1)]);
        shedding.shed();
        assert!(!shedding.prepare_steps(node));
        assert_eq!(shedding.step_roots(node, &steps), keeping.step_roots(node, &steps));
        assert_eq!(shedding.run().cache_rows(), 0);
        assert_eq!(shedding.prove(node, steps[0]), keeping.prove(node, steps[0]));
        assert!(is_attention || shedding.run().cache_rows() == 0);
        shedding.shed();
    }
}

#[test]
fn another_prompt_is_refused() {
    let run = answer(5, Sampling::GREEDY, 2);
    let other = Replay::new(&engine(&TINY), run.task(), &[1; 5], run.output());
    assert_eq!(other.err(), Some(TaskError::WrongPrompt));
}
