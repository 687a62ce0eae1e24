//! An edited replay is consistent with itself, and the true run wins the game against it.

use proptest::prelude::*;
use proptest::sample::Index;
use tollgate_adversary::{Edit, EditedReplay, Word};
use tollgate_model::spec::sampling::random;
use tollgate_model::{Engine, Replay, Run};
use tollgate_player::Trace;
use tollgate_protocol::{Interval, NodeIndex, Root, Salt, Sampling, StepIndex, Task, Token};
use tollgate_vm::{halted_root, tokens_root};

use crate::table::TINY;

fn engine() -> Engine {
    Engine::single_threaded(TINY.clone())
}

fn samplings() -> impl Strategy<Value = Sampling> {
    let temperature = prop_oneof![Just(0), 1_u32..1 << 17];
    (temperature, 0_u32..1 << 17, any::<u64>()).prop_map(|(temperature_q16, top_p_q16, seed)| {
        Sampling { temperature_q16, top_p_q16, seed }
    })
}

fn finished(prompt: &[Token], sampling: Sampling, max_tokens: u32) -> Run {
    let (prompt_len, prompt_root) = (prompt.len() as u32, tokens_root(prompt));
    let task = Task {
        prompt_len,
        steering_len: 0,
        prompt_root,
        sampling,
        stop: Vec::new(),
        max_tokens,
        salt: Salt::NONE,
    };
    let mut run = Run::new(&TINY, task, prompt.to_vec()).unwrap();
    engine().finish(&mut run);
    run
}

fn answer(prompt_len: usize, sampling: Sampling, max_tokens: u32) -> Run {
    let token = |index| (random(sampling.seed, index) % 256) as Token;
    finished(&Vec::from_iter((0..prompt_len as u64).map(token)), sampling, max_tokens)
}

fn edited(truth: &Run, guess: &[Token], edit: Edit) -> Option<EditedReplay> {
    let mut run = Run::new(&TINY, truth.task().clone(), truth.prompt().to_vec()).unwrap();
    run.expect(guess.to_vec());
    EditedReplay::new(Replay::of_run(&engine(), run), edit)
}

fn final_root(task: &Task, replay: &mut EditedReplay) -> Root {
    let (cache_root, output) = (replay.cache_root(), replay.output());
    TINY.image().final_root(task, output.len() as u32, tokens_root(output), cache_root)
}

fn node_roots(replay: &mut EditedReplay, nodes: &[NodeIndex]) -> Vec<Root> {
    let all = Interval::Nodes { start: NodeIndex(0), end: NodeIndex(u32::MAX) };
    replay.roots(all, &Vec::from_iter(nodes.iter().map(|node| node.0)))
}

fn step_roots(replay: &mut EditedReplay, node: NodeIndex, steps: &[StepIndex]) -> Vec<Root> {
    let all = Interval::Steps { node, start: StepIndex(0), end: StepIndex(u32::MAX) };
    replay.roots(all, &Vec::from_iter(steps.iter().map(|step| step.0)))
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
        let edit = Edit { node, step, word: *word.get(&Word::results(&TINY, node, prompt_len)), xor };
        let mut liar = edited(&run, &[], edit).unwrap();
        let mut honest = Replay::new(&engine(), run.task(), run.prompt(), liar.output()).unwrap();
        prop_assert_eq!(liar.root(), final_root(run.task(), &mut liar));
        // The node may yet overwrite the word, or round the change away.
        prop_assume!(honest.root() != liar.root());

        let found = dissect(end, arity, |cuts| {
            let cuts: Vec<_> = cuts.iter().copied().map(NodeIndex).collect();
            [honest.node_roots(&cuts), node_roots(&mut liar, &cuts)]
        });
        prop_assert_eq!(found, node.0);
        let disputed = halted_root(node_roots(&mut liar, &[NodeIndex(node.0 + 1)])[0]);
        prop_assert_eq!(step_roots(&mut liar, node, &[StepIndex(bound)]), [disputed]);
        let found = dissect(bound, arity, |cuts| {
            let cuts: Vec<_> = cuts.iter().copied().map(StepIndex).collect();
            [honest.step_roots(node, &cuts), step_roots(&mut liar, node, &cuts)]
        });
        prop_assert!(found <= step.0);

        let (step, proof) = ([StepIndex(found), StepIndex(found + 1)], honest.prove(node, StepIndex(found)));
        let (claimed, truth) = (step_roots(&mut liar, node, &step), honest.step_roots(node, &step));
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
        let edit = Edit { node, step: Edit::END, word: *word.get(&Word::results(&TINY, node, prompt_len)), xor };
        let liar = || edited(&run, run.output(), edit).unwrap();
        let mut shedding = liar();
        for (node, step, sheds) in questions {
            let node = NodeIndex(node.index(end + 30) as u32);
            let step = StepIndex(step.index(TINY.graph().steps(node) as usize) as u32);
            let ask = |replay: &mut EditedReplay| {
                let nodes = node_roots(replay, &[node, NodeIndex(node.0 + 1), NodeIndex(node.0 + 99)]);
                (nodes, step_roots(replay, node, &[step]), replay.prove(node, step), replay.root())
            };
            prop_assert_eq!(ask(&mut shedding), ask(&mut liar()));
            if sheds {
                shedding.shed();
            }
        }
    }
}

#[test]
fn an_edited_token_is_what_the_run_goes_on_from() {
    let run = answer(5, Sampling::GREEDY, 6);
    let node = NodeIndex(TINY.shape().first_node(7).0 - 2);
    let edit = Edit { node, step: Edit::END, word: Word::Token, xor: 1 };
    let mut liar = edited(&run, run.output(), edit).unwrap();
    let told = [run.prompt(), &run.output()[..2], &[run.output()[2] ^ 1]].concat();
    let rest = finished(&told, Sampling::GREEDY, 3);
    assert_eq!(liar.output(), [&told[5..], rest.output()].concat());
}

#[test]
fn a_word_that_is_never_written_cannot_be_edited() {
    let run = answer(5, Sampling::GREEDY, 2);
    for word in [Word::Token, Word::Cache(64), Word::Scratch(usize::MAX)] {
        let edit = Edit { node: NodeIndex(0), step: Edit::END, word, xor: 1 };
        assert!(edited(&run, &[], edit).is_none());
    }
}
