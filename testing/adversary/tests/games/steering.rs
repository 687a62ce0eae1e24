//! Games on orders with steering.

use tollgate_adversary::{Lie, Play, Plot, Rng};
use tollgate_constraints::{Constraint, Preferences};
use tollgate_protocol::{NodeIndex, Refusal, StepIndex};
use tollgate_vm::{MAX_STEERING, tokens_root};

use crate::table::{OVERTURNED, TINY, Table, UPHELD, last_step};

fn steered(words: &[u32]) -> Table {
    let mut table = Table::new(32);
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
    steered(&preferences.compile(50_000, 288).unwrap())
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
    assert!(matches!(too_long, Err(Refusal::Malformed(why)) if why.contains("steering")));

    let mut table = steered(&[1]);
    table.prompt[2] = 288;
    table.task.prompt_root = tokens_root(&table.prompt);
    assert!(
        matches!(table.sell(truth()), Err(Refusal::Malformed(why)) if why.contains("vocabulary"))
    );
}
