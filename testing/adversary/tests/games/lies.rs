//! Wherever a lie is, the game finds it.

use tollgate_adversary::{Edit, Lie, Play, Plot, Rng};
use tollgate_protocol::{BadPayload, Interval, NodeIndex, Refusal, Sampling, StepIndex};

use crate::table::{ARITIES, Fork, OVERTURNED, TINY, Table, UPHELD, last_step};

/// The first, the last and a random step of each node of the table's run.
fn places(table: &Table) -> Vec<(NodeIndex, StepIndex)> {
    let mut rng = Rng::new(1, &[]);
    let nodes = (0..table.assignment().nodes(&table.assignment().truth())).map(NodeIndex);
    let steps = |node| {
        let random = StepIndex(rng.below(TINY.graph().steps(node)));
        [StepIndex(0), random, last_step(node)].map(|step| (node, step))
    };
    nodes.flat_map(steps).collect()
}

#[test]
fn a_corrupted_value_in_any_node_is_traced_to_the_step_that_made_it() {
    for arity in ARITIES {
        let (mut table, mut rng) = (Table::new(arity), Rng::new(2, &[]));
        let truth = table.assignment().truth();
        for (node, step) in places(&table) {
            let lie = table.assignment().corrupt(&truth, node, step, &mut rng);
            let edit = lie.edit.unwrap();
            let mut sale = table.sell(lie).unwrap();
            let game = table.watch(&mut sale);

            assert_eq!(game.verdict, OVERTURNED, "{edit:?} at arity {arity}");
            let (found_node, found_step) = game.end.lone_step().unwrap();
            let is_at_halt = tollgate_vm::describe_step(&game.proof.unwrap()).ends_with("halt");
            assert_eq!(found_node, node);
            assert!(found_step == edit.step || (is_at_halt && found_step < edit.step), "{edit:?}");
        }
    }
}

#[test]
fn a_right_claim_with_false_dissections_is_overturned_at_the_first_false_step() {
    for arity in ARITIES {
        let mut table = Table::new(arity);
        let mut places = places(&table);
        // The end of the very last step is the claim itself.
        places.pop();
        for (node, step) in places {
            let mut sale = table.sell_truth();
            sale.server.trace = Box::new(Fork { inner: sale.server.trace, node, step });
            let game = table.watch(&mut sale);
            // The server either states a false fingerprint or rejects a true one, if the game has a cut
            // after its fork. The challenger heads for the end of the run until then, so it has.
            assert_eq!((game.end, game.verdict), (Interval::of_step(node, step), OVERTURNED));
        }
    }
}

#[test]
fn an_honest_server_is_upheld_at_whichever_step_is_attacked() {
    for arity in ARITIES {
        let mut table = Table::new(arity);
        let mut sale = table.sell_truth();
        for (node, step) in places(&table) {
            let game = table.attack(&mut sale, node, step);
            assert_eq!((game.end, game.verdict), (Interval::of_step(node, step), UPHELD));
        }
    }
}

#[test]
fn the_first_and_last_lies_are_in_the_first_and_last_nodes() {
    let mut table = Table::new(32);
    let nodes = table.assignment().nodes(&table.assignment().truth());
    for (lie, node) in [(Lie::First, 0), (Lie::Last, nodes - 1)] {
        for seed in 0..10 {
            let (mut sale, _) = table.cheat(seed, Plot { lie, play: Play::Prompt }).unwrap();
            assert_eq!(table.watch(&mut sale).end.lone_step().unwrap().0, NodeIndex(node));
        }
    }
}

#[test]
fn a_lie_is_made_in_the_middle_of_a_node_more_often_than_at_its_end() {
    let table = Table::new(32);
    let edit = |seed| {
        table.assignment().forge(Lie::Anywhere, || unreachable!(), &mut Rng::new(seed, &[])).edit
    };
    let at_end = (0..60).filter(|&seed| edit(seed).unwrap().step == Edit::END).count();
    assert!(at_end < 30, "{at_end} of 60");
}

#[test]
fn a_hidden_or_made_up_stop_token_is_overturned() {
    for arity in ARITIES {
        let mut table = Table::with(arity, &[9, 8], Table::new(2).task.sampling, 8);
        table.task.stop = vec![table.assignment().truth().output[3]];
        let true_len = table.assignment().truth().output.len();
        let plot = Plot { lie: Lie::Stop, play: Play::Prompt };
        let mut lengths = Vec::new();
        for seed in 0..12 {
            let (mut sale, _) = table.cheat(seed, plot).unwrap();
            assert_eq!(table.watch(&mut sale).verdict, OVERTURNED);
            lengths.push(sale.transcript.output.len());
        }
        assert!(lengths.iter().any(|&len| len < true_len), "{lengths:?}");
        assert!(lengths.iter().any(|&len| len > true_len), "{lengths:?}");
    }
}

#[test]
fn an_output_that_just_ends_early_or_runs_on_is_rejected_at_purchase() {
    for max_tokens in [1, 4] {
        let mut table = Table::with(32, &[9, 8], Sampling::GREEDY, max_tokens);
        let refusal = table.cheat(0, Plot { lie: Lie::Stop, play: Play::Prompt }).err();
        assert_eq!(refusal, Some(Refusal::BadPayload(BadPayload::StopRule)));
    }
}

#[test]
fn the_judge_takes_every_claim_of_a_cheater_that_streams_other_tokens() {
    let mut table = Table::with(32, &[9, 8], Sampling::GREEDY, 4);
    let truth = table.assignment().truth().output;
    table.task.stop = vec![truth[2]];
    for seed in 0..64 {
        let sale = table.cheat(seed, Plot { lie: Lie::Output, play: Play::Prompt });
        assert_eq!(sale.err(), None, "seed {seed}");
    }
}
