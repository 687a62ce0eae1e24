//! Attacks that have broken other dispute games, as far as they need a real trace to try.

use tollgate_adversary::{Edit, Forgery, Lie, Mob, Play, Plot, Word};
use tollgate_protocol::{Interval, NodeIndex, Sampling, Side, StepIndex, Transaction, Turn};
use tollgate_vm::describe_step;

use crate::table::{ARITIES, Fork, OVERTURNED, TINY, Table, UPHELD, last_step};

const ANYWHERE: Plot = Plot { lie: Lie::Anywhere, play: Play::Prompt };

#[test]
fn the_padding_after_a_halt_does_not_defeat_a_true_claim() {
    let mut table = Table::new(32);
    let mut sale = table.sell_truth();
    // In the prompt the logits are skipped, so nearly all of this node's steps are padding.
    let node = NodeIndex(TINY.graph().nodes_per_position() - 3);
    for step in [StepIndex(last_step(node).0 / 2), last_step(node)] {
        let game = table.attack(&mut sale, node, step);
        assert_eq!(describe_step(&game.proof.unwrap()), "the machine has halted");
        assert_eq!(game.verdict, UPHELD);
    }
}

#[test]
fn a_lie_cannot_hide_in_the_padding_after_a_halt() {
    let mut table = Table::new(32);
    let (mut sale, _) = table.cheat(0, Plot { lie: Lie::Last, ..ANYWHERE }).unwrap();
    // The server tells the truth for as long as it can: up to the very last step.
    sale.server.trace = Box::new(table.assignment().truth().trace);
    let game = table.watch(&mut sale);
    let (node, step) = game.end.lone_step().unwrap();
    assert_eq!((step, game.verdict), (last_step(node), OVERTURNED));
}

#[test]
fn a_lie_that_sends_the_run_wild_can_still_be_challenged() {
    let mut table = Table::new(32);
    let truth = table.assignment().truth();
    let shift = Word::Scratch(TINY.scratch_layout().input_shift.start / 4);
    let mut games = 0;
    for node in (0..TINY.graph().nodes_per_position() - 1).map(NodeIndex) {
        for word in [shift, Word::results(&TINY, node, table.prompt.len())[0]] {
            let edit = Edit { node, step: Edit::END, word, xor: 0xC000_003F };
            let lie = Forgery::of(table.assignment().edited(&truth.output, edit), Some(edit));
            if lie.cache_root != truth.cache_root {
                let mut sale = table.sell(lie).unwrap();
                assert_eq!(table.watch(&mut sale).verdict, OVERTURNED, "{edit:?}");
                games += 1;
            }
        }
    }
    assert!(games > 10);
}

#[test]
fn roots_of_no_machine_at_all_can_still_be_challenged() {
    for arity in ARITIES {
        let mut table = Table::new(arity);
        let (mut sale, _) = table.cheat(0, ANYWHERE).unwrap();
        let (node, step) = (NodeIndex(0), StepIndex(0));
        sale.server.trace = Box::new(Fork { inner: sale.server.trace, node, step });
        let game = table.watch(&mut sale);
        assert_eq!((game.end, game.verdict), (Interval::of_step(node, step), OVERTURNED));
    }
}

#[test]
fn a_move_at_the_last_moment_leaves_time_to_build_the_trace_from_nothing() {
    let mut table = Table::new(32);
    let (mut sale, _) = table.cheat(1, Plot { play: Play::LastMoment, ..ANYWHERE }).unwrap();
    let (transcript, answer) = (sale.transcript.clone(), sale.transcript.answer);
    let identity = table.watcher(&sale).identity;
    table.arena.transact(&identity, Transaction::challenge(answer)).unwrap();
    while let Some(pending_move) = table.arena.pending_moves(identity.key(), answer).pop() {
        if let Some(owed) = table.arena.pending_moves(sale.server.identity.key(), answer).pop() {
            assert!(table.arena.take_turn(&transcript, &mut sale.server, &owed).is_some());
            continue;
        }
        let steps = if let Interval::Steps { end, .. } = pending_move.interval { end.0 } else { 0 };
        let work = table.arena.manifest.floor.work(Side::Challenger, transcript.lengths(), steps);
        let window_ms = table.arena.genesis.settings.response_window_ms;
        table.arena.wait_until(table.arena.rules.now().after(window_ms + work.ms()));
        let mut with_nothing_cached = table.watcher(&sale);
        assert!(
            table.arena.take_turn(&transcript, &mut with_nothing_cached, &pending_move).is_some()
        );
    }
    assert_eq!(table.arena.story(answer, identity.key()).unwrap().game.verdict, Some(OVERTURNED));
}

#[test]
fn accomplices_who_lose_first_shield_nothing() {
    for (arity, lie) in
        ARITIES.into_iter().flat_map(|k| [Lie::First, Lie::Anywhere].map(|l| (k, l)))
    {
        let mut table = Table::new(arity);
        let (mut sale, cheat) = table.cheat(4, Plot { lie, play: Play::Prompt }).unwrap();
        let mob = Mob::new(cheat);
        for (member, play) in Play::ALL.into_iter().chain([Play::Throw; 8]).enumerate() {
            let name = format!("accomplice {member}");
            let mut accomplice = table.duellist(&name, mob.clone(), &sale.transcript, play);
            mob.enrol(accomplice.identity.key(), sale.transcript.answer, play);
            assert_eq!(table.play(&mut sale, &mut accomplice).verdict.winner, Side::Server);
        }
        assert_eq!(table.watch(&mut sale).verdict, OVERTURNED);
    }
}

#[test]
fn a_challenger_wins_by_a_proof_that_someone_else_sends() {
    let mut table = Table::new(32);
    let (mut sale, _) = table.cheat(2, ANYWHERE).unwrap();
    let mut watcher = table.watcher(&sale);
    let mut stranger = table.watcher(&sale);
    stranger.identity = table.arena.enlist("stranger");
    let (arena, transcript, answer) = (&mut table.arena, &sale.transcript, sale.transcript.answer);
    arena.transact(&watcher.identity, Transaction::challenge(answer)).unwrap();
    while let Some(pending_move) = arena.pending_moves(watcher.identity.key(), answer).pop() {
        match (arena.pending_moves(sale.server.identity.key(), answer).pop(), &pending_move.turn) {
            (Some(owed), _) => arena.take_turn(transcript, &mut sale.server, &owed),
            (None, Turn::Prove) => arena.take_turn(transcript, &mut stranger, &pending_move),
            (None, _) => arena.take_turn(transcript, &mut watcher, &pending_move),
        };
    }
    assert_eq!(arena.story(answer, watcher.identity.key()).unwrap().game.verdict, Some(OVERTURNED));
}

#[test]
fn a_run_from_another_prompt_loses_at_its_first_step() {
    let mut table = Table::new(32);
    let (mut sale, _) = table.cheat(0, Plot { lie: Lie::Input, ..ANYWHERE }).unwrap();
    let game = table.watch(&mut sale);
    let first = Interval::of_step(NodeIndex(0), StepIndex(0));
    assert_eq!((game.end, game.verdict), (first, OVERTURNED));
}

/// The last step of a node agrees with the native kernel only if the routine has halted by then.
#[test]
fn no_order_that_the_judge_admits_traps_an_honest_server() {
    let (most, top) = (u32::MAX, TINY.shape().vocabulary as u32 - 1);
    let samplings =
        [(0, 0), (1, 0), (1, most), (most, 0), (most, 1), (most, most), (1 << 16, 1 << 16)];
    let prompts = [vec![0], vec![top], vec![top; 300]];
    let orders = samplings.into_iter().zip(prompts.iter().cycle());
    for ((temperature_q16, top_p_q16), prompt) in orders {
        let sampling = Sampling { temperature_q16, top_p_q16, seed: u64::MAX };
        let mut table = Table::with(32, prompt, sampling, 2);
        table.task.stop = vec![0, 0, top, 1, 2, 3, 4, 5];
        let mut sale = table.sell_truth();
        let Interval::Nodes { end, .. } = table.bisection().whole(sale.transcript.lengths()) else {
            unreachable!()
        };
        for node in (end.0 - TINY.graph().nodes_per_position()..end.0).map(NodeIndex) {
            let verdict = table.attack(&mut sale, node, last_step(node)).verdict;
            assert_eq!(verdict, UPHELD, "{sampling:?} at {node:?}");
        }
    }
}
