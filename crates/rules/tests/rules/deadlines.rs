//! Each term of a deadline. Every term has a size of its own here, so none can stand in for another.

use tollgate_protocol::{
    AnswerNo, Dissection, Event, FloorSpeed, GameParams, Interval, Lengths, Manifest, Move,
    Transaction, Turn, Work,
};
use tollgate_rules::MemoryStore;
use tollgate_vm::MAX_PROOF_BYTES;

use crate::harness::*;
use crate::toy::{Run, TOY};

/// Ticks so long that delivering a move takes milliseconds.
pub const SLOW: GameParams = GameParams { max_tick_ms: 1000, ..SETTINGS };

const MS: u64 = 1_000_000;
pub const STEP_MS: u64 = 2;
pub const FLOOR: FloorSpeed = FloorSpeed {
    prefill_ns: 10 * MS,
    decode_ns: 300 * MS,
    attention_ns: 7 * MS,
    steer_ns: 0,
    step_ns: STEP_MS * MS,
    move_ns: 500 * MS,
};
/// Five positions in a batch, which attend to twelve between them.
pub const SERVER_MS: u64 = 5 * 10 + 12 * 7 + 500;
/// The same, but two of the positions wait for their tokens.
pub const CHALLENGER_MS: u64 = 3 * 10 + 2 * 300 + 12 * 7 + 500;
const CONTEXT: u32 = 10;
/// The whole context as one batch, which outlasts the rest of a move.
const STRETCH_MS: u64 = 10 * (10 + 10 * 7);
pub const FRAMING_BYTES: usize = 28;
/// A short answer's tokens are fetched in a twentieth of a tick, which outlasts the delivery of all but a proof.
pub const FETCH_US: u64 = 1000 * SLOW.max_tick_ms / 20;
const DISSECTION_BYTES: usize = 3 * 16;

pub fn room_at(floor: FloorSpeed) -> Harness {
    let manifest = Manifest { floor, context: CONTEXT, ..TOY.manifest.clone() };
    Harness::for_model(&manifest, MemoryStore::default(), SLOW, 200)
}

fn work(computing_ms: u64, payload_bytes: usize) -> Work {
    Work(1000 * computing_ms + SLOW.delivery(FRAMING_BYTES + payload_bytes).0.max(FETCH_US))
}

/// What `party` is given for its move, beyond the response window and the stretch.
pub fn given_ms(room: &Harness, party: Party, answer: AnswerNo) -> u64 {
    room.deadline(party, answer).since(room.rules.now()) - SLOW.response_window_ms - STRETCH_MS
}

#[test]
fn every_move_of_a_game_is_given_a_window_a_stretch_four_times_its_computing_and_the_allowance() {
    [SLOW.arity, 9, 64].into_iter().for_each(check_every_deadline_of_a_game);
}

fn check_every_deadline_of_a_game(arity: u8) {
    let manifest = Manifest { floor: FLOOR, context: CONTEXT, ..TOY.manifest.clone() };
    let settings = GameParams { arity, ..SLOW };
    let mut room = Harness::for_model(&manifest, MemoryStore::default(), settings, 200);
    let (honest, lie) = (Run::honest(), Run::lying(6, 9));
    let answer = room.sell(&lie);
    room.wait(777);
    room.challenge(WATCHER, answer);
    loop {
        let owed = room.pending_moves(SERVER, answer).pop();
        let (party, run) = if owed.is_some() { (SERVER, &lie) } else { (WATCHER, &honest) };
        let pending_move = owed.unwrap_or_else(|| room.pending_moves(WATCHER, answer).remove(0));
        let is_challenge = pending_move.turn == Turn::Reply([].into());
        let stepping_ms = match pending_move.interval {
            // Its segments are single nodes, and the reply dissects the steps of one.
            Interval::Nodes { start, end } if end.0 - start.0 <= 4 && !is_challenge => {
                STEP_MS * most_steps()
            }
            Interval::Nodes { .. } => 0,
            Interval::Steps { end, .. } => STEP_MS * u64::from(end.0),
        };
        let computing_ms = stepping_ms + if party == SERVER { SERVER_MS } else { CHALLENGER_MS };
        let bytes_of_pick = |segment| match run.pick(room.bisection(), &pending_move, segment) {
            Transaction::Move(Move { dissection: Dissection::Stated(it), .. }) => size_of_val(&*it),
            other => panic!("{other:?} states no dissection"),
        };
        let payload_bytes = match (&pending_move.turn, pending_move.interval) {
            // The judge does not look at each node that might be picked.
            (_, Interval::Nodes { .. }) if stepping_ms > 0 => usize::from(arity - 1) * 16,
            (Turn::Reply(cuts), _) => (0..=cuts.len() as u8).map(bytes_of_pick).max().unwrap(),
            _ => MAX_PROOF_BYTES,
        };
        let expected = work(computing_ms, payload_bytes);
        assert_eq!(room.account(party).owed_work, expected, "{pending_move:?}");
        assert_eq!(
            given_ms(&room, party, answer),
            expected.ms() + 3 * computing_ms + SLOW.allowance_ms
        );
        if pending_move.turn == Turn::Prove {
            return;
        }
        room.make_move(party, answer, run);
    }
}

#[test]
fn a_deadline_counts_all_that_is_owed_and_the_largest_move_since_nothing_was() {
    let mut room = room_at(FLOOR);
    let (honest, lie) = (Run::honest(), Run::lying(6, 9));
    let [proven, picked @ ..] = [(); 4].map(|()| room.sell(&lie));
    room.challenge(WATCHER, proven);
    let proof = room.play_to_proof(proven, &lie, (WATCHER, &honest));
    let (large, small) =
        (room.account(WATCHER).owed_work.0, work(CHALLENGER_MS, DISSECTION_BYTES).0);
    let crash = 3 * (large - work(0, MAX_PROOF_BYTES).0);
    let owe_pick = |room: &mut Harness, answer| {
        room.challenge(WATCHER, answer);
        room.make_move(SERVER, answer, &lie);
        given_ms(room, WATCHER, answer) - SLOW.allowance_ms
    };

    assert_eq!(owe_pick(&mut room, picked[0]), Work(large + small + crash).ms());
    room.must(WATCHER, proof);
    assert_eq!(owe_pick(&mut room, picked[1]), Work(2 * small + crash).ms());
    picked[..2].iter().for_each(|&answer| _ = room.make_move(WATCHER, answer, &honest));
    assert_eq!(owe_pick(&mut room, picked[2]), Work(small).ms() + 3 * CHALLENGER_MS);
}

#[test]
fn a_late_move_leaves_what_it_had_to_spare_to_a_challengers_games_or_to_a_servers_answer() {
    for (party, left_elsewhere_ms) in [(SERVER, SLOW.allowance_ms), (WATCHER, 1234)] {
        let mut room = room_at(FLOOR);
        let honest = Run::honest();
        let [late, other] = [(); 2].map(|()| room.sell(&honest));
        let opponent = if party == SERVER { WATCHER } else { SERVER };
        let await_move = |room: &mut Harness, answer| {
            if room
                .pending_moves(party, answer)
                .first()
                .is_none_or(|pending_move| pending_move.deadline.is_none())
            {
                room.make_move(opponent, answer, &honest);
            }
            let owed = room.account(party).owed_work;
            let crash = Work(owed.0 - work(0, DISSECTION_BYTES).0);
            given_ms(room, party, answer) - owed.ms() - 3 * crash.ms()
        };
        room.challenge(WATCHER, late);
        assert_eq!(await_move(&mut room, late), SLOW.allowance_ms);
        room.wait(room.deadline(party, late).0 - 1234);
        room.make_move(party, late, &honest);
        assert_eq!(await_move(&mut room, late), 1234);
        room.make_move(party, late, &honest);

        room.challenge(WATCHER, other);
        assert_eq!(await_move(&mut room, other), left_elsewhere_ms);
    }
}

#[test]
fn each_of_a_crowd_is_told_of_its_move_only_as_its_clock_starts_and_has_all_its_time_from_then() {
    let manifest = Manifest { floor: FLOOR, context: CONTEXT, ..TOY.manifest.clone() };
    let mut room = Harness::for_model(&manifest, MemoryStore::default(), SLOW, 600);
    let lie = Run::lying(6, 9);
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.stop_following();
    (RIVAL.0..600).for_each(|party| room.challenge(Party(party), answer));
    room.wait(0);
    room.rules.events();
    room.make_move(SERVER, answer, &lie);

    let own_ms = work(4 * CHALLENGER_MS, DISSECTION_BYTES).ms();
    let given_ms = SLOW.response_window_ms + STRETCH_MS + own_ms + SLOW.allowance_ms;
    let mut told_at = Vec::new();
    while told_at.len() < (600 - WATCHER.0) as usize {
        for event in room.rules.events() {
            if let Event::Demanded { deadline, .. } = event {
                assert_eq!(deadline, room.rules.now().after(given_ms));
                told_at.push(room.rules.now());
            }
        }
        room.rules.tick(1);
    }
    assert!(told_at.first() < told_at.last());
}

#[test]
fn the_stretch_is_a_batch_at_the_end_of_the_context_or_the_rest_of_a_move_if_that_is_longer() {
    let stretch_ms = |floor| Manifest { floor, ..TOY.manifest.clone() }.longest_stretch().ms();
    assert_eq!(stretch_ms(FLOOR), 96 * (10 + u64::from(TOY.manifest.context) * 7));
    let no_batch = FloorSpeed { prefill_ns: 0, attention_ns: 0, ..FLOOR };
    assert_eq!(stretch_ms(no_batch), 500 + STEP_MS * most_steps());
}

#[test]
fn no_move_is_given_more_than_a_week_of_work() {
    let mut room = room_at(FloorSpeed { move_ns: u64::MAX, attention_ns: u64::MAX, ..FLOOR });
    room.amend(|terms| {
        terms.replay_per_work_s.0 = 0;
        terms.fee_per_work_ms.0 = 0;
    });
    let answer = room.sell(&Run::honest());
    room.challenge(WATCHER, answer);
    assert_eq!(room.account(SERVER).owed_work.0 / 1_000_000, 7 * 24 * 3600);
}

pub fn most_steps() -> u64 {
    let bounds = TOY.manifest.graph.stages.iter().flat_map(|stage| &stage.nodes);
    bounds.map(|bound| bound.base.into()).max().unwrap()
}

#[test]
fn a_long_answers_fetch_is_counted_by_its_tokens() {
    let settings = GameParams::default();
    let fetch_us = |lengths| settings.fetch_time(lengths).0;
    assert_eq!(fetch_us(Lengths::plain(400, 100)), 2000);
    assert_eq!(fetch_us(Lengths { prompt: 90_000, steering: 9000, output: 1000 }), 400_000);
}
