//! Games on orders with steering.

use std::sync::LazyLock;

use tollgate_adversary::{Edit, Forgery, Lie, Play, Plot, Rng, Word};
use tollgate_constraints::{Constraint, Preferences};
use tollgate_model::spec::automaton::COUNT_SHIFT;
use tollgate_model::{Engine, Model, Revision, Shape, Weights};
use tollgate_protocol::{BadPayload, NodeIndex, Refusal, Sampling, StepIndex};
use tollgate_vm::{MAX_STEERING, tokens_root};

use crate::table::{OVERTURNED, TINY, Table, UPHELD, last_step};

fn steered(words: &[u32]) -> Table {
    with_steering(Table::new(32), words)
}

fn with_steering(mut table: Table, words: &[u32]) -> Table {
    table.prompt.extend(words);
    table.task.steering_len = words.len() as u32;
    table.task.prompt_root = tokens_root(&table.prompt);
    table.task.stop = vec![256];
    table
}

fn constrained() -> Table {
    let preferences = Preferences {
        top_k: 20,
        min_p: 0.001,
        frequency_penalty: 1.0,
        repetition_penalty: 1.3,
        logit_bias: [(48, 2.0)].into(),
        constraint: Some(Constraint::Regex("[0-9][a-z]+".to_owned())),
        ..Preferences::default()
    };
    steered(&preferences.compile(50_000, 288, TINY.shape().revision).unwrap())
}

/// The nodes from the logits on, of each position that samples.
fn closing_nodes(output_len: usize) -> impl Iterator<Item = NodeIndex> {
    let ends = (3..3 + output_len).map(|position| TINY.shape().first_node(position).0);
    ends.flat_map(|end| end - 5..end).map(NodeIndex)
}

#[test]
fn a_server_that_ignores_the_constraint_is_overturned() {
    let mut table = constrained();
    let (mut sale, _) = table.cheat(1, Plot { lie: Lie::Input, play: Play::Prompt }).unwrap();
    assert!(!(48..58).contains(&sale.transcript.output[0]));
    assert_eq!(table.watch(&mut sale).verdict, OVERTURNED);
}

#[test]
fn a_lie_inside_the_steering_is_traced_to_its_node() {
    let (mut table, mut rng) = (constrained(), Rng::new(3, &[]));
    let truth = table.assignment().truth();
    for node in closing_nodes(truth.output.len()) {
        let step = StepIndex(rng.below(TINY.graph().steps(node)));
        let lie = table.assignment().corrupt(&truth, node, step, &mut rng);
        let mut sale = table.sell(lie).unwrap();
        let game = table.watch(&mut sale);
        assert_eq!((game.verdict, game.end.lone_step().unwrap().0), (OVERTURNED, node));
    }
}

#[test]
fn no_steering_that_the_judge_admits_traps_an_honest_server() {
    let mut rng = Rng::new(4, &[]);
    let noise: Vec<_> = (0..MAX_STEERING).map(|_| rng.below(u32::MAX)).collect();
    let tables = [&noise[..], &[u32::MAX; MAX_STEERING], &[0; 300], &[1]].map(steered);
    for mut table in tables.into_iter().chain([constrained()]) {
        let mut sale = table.sell_truth();
        for node in closing_nodes(sale.transcript.output.len()) {
            for step in [StepIndex(rng.below(TINY.graph().steps(node))), last_step(node)] {
                assert_eq!(table.attack(&mut sale, node, step).verdict, UPHELD, "at {node:?}");
            }
        }
    }
}

#[test]
fn the_judge_refuses_too_much_steering_and_a_prompt_outside_the_vocabulary_before_it() {
    let truth = || steered(&[1]).assignment().truth();
    let too_long = steered(&[1; MAX_STEERING + 1]).sell(truth());
    assert!(matches!(too_long, Err(Refusal::BadPayload(BadPayload::OverLimit))));

    let mut table = steered(&[1]);
    table.prompt[2] = 288;
    table.task.prompt_root = tokens_root(&table.prompt);
    assert!(matches!(table.sell(truth()), Err(Refusal::BadPayload(BadPayload::OutsideVocabulary))));
}

static COUNTING: LazyLock<Engine> = LazyLock::new(|| {
    let weights = Weights::seeded(Shape { revision: Revision::Second, ..Shape::TINY }, 0);
    Engine::single_threaded(Model::new(weights.unwrap()).unwrap().into())
});

/// An order for a string of up to `most` letters, whose model would rather never close it.
fn counted(most: u32) -> Table {
    let schema = format!(r#"{{"pattern": "^[a-z]*$", "maxLength": {most}}}"#);
    let preferences = Preferences {
        logit_bias: [(b'"'.into(), -100.0)].into(),
        constraint: Some(Constraint::Schema(schema.parse().unwrap())),
        ..Preferences::default()
    };
    let table = Table::on(&COUNTING, 32, &[72, 105, 33], Sampling::GREEDY, 10);
    with_steering(table, &preferences.compile(0, 288, Revision::Second).unwrap())
}

/// The node `steer` that follows so many tokens of the output.
fn steer_after(tokens: usize) -> NodeIndex {
    NodeIndex(TINY.shape().first_node(3 + tokens).0 - 4)
}

#[test]
fn a_server_that_overruns_a_counted_length_is_overturned() {
    let mut table = counted(3);
    assert_eq!(table.assignment().truth().output.len(), 6, "two quotes, three letters and a stop");
    let lie = table.assignment().pass_off(counted(4).assignment().truth());
    assert_eq!(lie.output.len(), 7);
    let mut sale = table.sell(lie).unwrap();
    assert_eq!(table.watch(&mut sale).verdict, OVERTURNED);
}

#[test]
fn a_lie_in_the_count_is_traced_to_its_step() {
    let (mut table, node, step) = (counted(3), steer_after(4), StepIndex(100));
    let edit = Edit { node, step, word: Word::State, xor: 1 << COUNT_SHIFT };
    let lie = Forgery::of(table.assignment().edited(&[], edit), Some(edit));
    assert!(
        (97..123).contains(&lie.output[4]),
        "a count that is one short lets a fourth letter in"
    );
    let mut sale = table.sell(lie).unwrap();
    let game = table.watch(&mut sale);
    assert_eq!((game.verdict, game.end.lone_step().unwrap()), (OVERTURNED, (node, step)));
}

#[test]
fn a_server_that_counts_rightly_is_upheld() {
    let (mut table, mut rng) = (counted(3), Rng::new(5, &[]));
    let mut sale = table.sell_truth();
    for node in (0..6).map(steer_after).cycle().take(24) {
        let step = StepIndex(rng.below(COUNTING.model().graph().steps(node)));
        assert_eq!(table.attack(&mut sale, node, step).verdict, UPHELD, "at {node:?}");
    }
}
