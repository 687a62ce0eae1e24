//! Declared speeds, and the cap that the horizon puts on a server's load.

use std::collections::BTreeMap;

use tollgate_protocol::{
    AnswerNo, GameParams, Manifest, PendingMove, Refusal, Side, Speed, Transaction, Work,
};
use tollgate_rules::{MemoryStore, Outlook};

use crate::deadlines::*;
use crate::harness::*;
use crate::toy::{LENGTHS, OUTPUT, Run, TOY, task};

fn declaration(version: u64, floors: u64) -> Transaction {
    Transaction::Declare { version, speed: Speed::new(floors) }
}

fn worst_ms(replay_ms: u64) -> u64 {
    replay_ms + STEP_MS * most_steps()
}

/// One whose horizon holds exactly two answers at floor speed.
fn capped_room() -> Harness {
    room_with_horizon(2 * worst_ms(SERVER_MS))
}

fn room_with_horizon(horizon_ms: u64) -> Harness {
    Harness::for_model(&manifest(), MemoryStore::default(), GameParams { horizon_ms, ..SLOW }, 5)
}

fn manifest() -> Manifest {
    Manifest { floor: FLOOR, context: 10, ..TOY.manifest.clone() }
}

fn next_claim(room: &mut Harness) -> Transaction {
    claim(room.order(task()), &OUTPUT, &Run::honest())
}

/// A server of this speed, with five answers that are all challenged at once.
fn besieged(floors: u64) -> (Harness, [AnswerNo; 5]) {
    let mut room = room_at(FLOOR);
    room.must(SERVER, declaration(1, floors));
    let answers = [(); 5].map(|()| room.sell(&Run::honest()));
    answers.iter().for_each(|&answer| room.challenge(WATCHER, answer));
    (room, answers)
}

#[test]
fn a_speed_divides_what_is_owed_but_neither_the_largest_move_nor_delivery() {
    for floors in [1, 2, 4, 1000] {
        let (room, answers) = besieged(floors);
        let delivery_us = room.account(SERVER).owed_work.0 / 5 - SERVER_MS * 1000;
        let computing_us = SERVER_MS * 1000 / floors;
        // Each is delivered while the next is computed, and the schedule runs a hundredth slow.
        let each_us = (computing_us.max(delivery_us) * 100).div_ceil(99);
        let all_ms = (5 * each_us + computing_us.min(delivery_us)).div_ceil(1000);
        let margin_ms = (4 * SERVER_MS * 1000 - computing_us).div_ceil(1000);
        let given_ms = given_ms(&room, SERVER, answers[4]) - SLOW.allowance_ms;
        // Where computing takes next to no time, the plain sum is sooner than the schedule.
        let sum_ms = Work(4 * computing_us + 4 * SERVER_MS * 1000 + 5 * delivery_us).ms();
        assert_eq!(given_ms, sum_ms.min(all_ms + margin_ms), "at {floors}");
    }
}

#[test]
fn a_challengers_speed_divides_its_backlog_but_neither_the_largest_move_nor_delivery() {
    let given = |floors| {
        let (mut room, answers) = besieged(1);
        room.must(WATCHER, declaration(1, floors));
        answers.iter().for_each(|&answer| assert!(room.make_move(SERVER, answer, &Run::honest())));
        let delivery_ms = room.account(WATCHER).owed_work.ms() - 5 * CHALLENGER_MS;
        given_ms(&room, WATCHER, answers[4]) - SLOW.allowance_ms - delivery_ms
    };
    assert_eq!([1, 2, 4].map(given), [8, 6, 5].map(|moves| moves * CHALLENGER_MS));
}

#[test]
fn moves_that_a_server_has_sat_on_buy_it_no_time_for_the_next() {
    let (mut room, answers) = besieged(1);
    let given_at_first_ms = given_ms(&room, SERVER, answers[0]);
    room.wait(6 * SERVER_MS);
    let late = room.sell(&Run::honest());
    room.challenge(WATCHER, late);
    assert_eq!(room.account(SERVER).owed_moves, 6);
    assert!(given_ms(&room, SERVER, late) <= given_at_first_ms + SERVER_MS.div_ceil(99));
}

#[test]
fn moves_that_a_server_has_made_early_buy_it_no_time_for_the_next() {
    let (mut room, answers) = besieged(1);
    let given_at_first_ms = given_ms(&room, SERVER, answers[0]);
    answers.iter().for_each(|&answer| _ = room.make_move(SERVER, answer, &Run::honest()));
    let [sat_on, late] = [(); 2].map(|()| room.sell(&Run::honest()));
    room.challenge(WATCHER, sat_on);
    room.wait(2 * SERVER_MS);
    room.challenge(WATCHER, late);
    assert!(given_ms(&room, SERVER, late) <= given_at_first_ms + SERVER_MS.div_ceil(99));
}

#[test]
fn a_server_that_was_cut_off_trails_its_schedule_by_all_that_it_owes_less_the_time_since() {
    for since_ms in [100, 300] {
        let (mut room, [late, ..]) = besieged(2);
        room.wait_until(room.deadline(SERVER, late));
        room.make_move(SERVER, late, &Run::honest());
        let delivery_us = room.account(SERVER).owed_work.0 / 4 - SERVER_MS * 1000;
        let computing_us = SERVER_MS * 1000 / 2;
        let behind_ms = Work(4 * (computing_us + delivery_us)).ms() - since_ms;
        room.wait(since_ms);
        room.make_move(WATCHER, late, &Run::honest());

        let own_ms = Work((computing_us * 100).div_ceil(99) + delivery_us).ms();
        let margin_ms = Work(7 * computing_us).ms();
        assert_eq!(given_ms(&room, SERVER, late), behind_ms + own_ms + margin_ms);
    }
}

#[test]
fn the_outlook_for_a_silent_server_counts_a_full_dissection_of_every_answer() {
    let (settings, manifest) = (GameParams { arity: 32, ..SLOW }, manifest());
    let outlook = Outlook::new(&settings, &manifest, LENGTHS, 1000, Some(Speed::FLOOR)).unwrap();
    let delivery_ms = settings.delivery(FRAMING_BYTES + 31 * 16).0.max(FETCH_US);
    let work_ms = manifest.longest_stretch().ms() + 1003 * worst_ms(SERVER_MS) + delivery_ms;
    let waiting_ms = SLOW.response_window_ms + SLOW.allowance_ms + SLOW.max_tick_ms;
    assert_eq!(outlook.silent_ms, work_ms + waiting_ms);
}

/// It follows the watcher's picks, each as late as it can. It is on the winning side, so it pays nothing.
#[test]
fn a_cheater_that_challenges_its_own_lies_stalls_no_longer_than_the_outlook() {
    const LIES: u64 = 100;
    let (mut room, truth, lie) = (room_at(FLOOR), Run::honest(), Run::lying(6, 9));
    let mut picks = BTreeMap::from_iter((0..LIES).map(|_| (room.sell(&lie), None)));
    for party in [WATCHER, SERVER] {
        picks.keys().for_each(|&answer| room.challenge(party, answer));
    }
    loop {
        let pending_moves = picks.keys().flat_map(|&answer| room.pending_moves(SERVER, answer));
        let owed = pending_moves.filter(|pending_move| pending_move.side == Side::Server);
        let Some(owed @ PendingMove { answer, deadline, .. }) = owed.min_by_key(|it| it.deadline)
        else {
            break;
        };
        room.wait_until(deadline.unwrap());
        let pick = picks.get_mut(&answer).unwrap();
        pick.iter().for_each(|pick| _ = room.transact(SERVER, pick));
        room.must(SERVER, lie.respond(room.bisection(), &owed).unwrap());
        *pick = room.next_move(WATCHER, answer, &truth);
        while room.make_move(WATCHER, answer, &truth) {}
    }
    assert_eq!(room.overview().counts.overturned, LIES);
    let outlook = Outlook::new(&SLOW, &manifest(), LENGTHS, LIES, Some(Speed::FLOOR)).unwrap();
    let (took_ms, most_ms) = (room.rules.now().0, outlook.stalling_ms);
    assert!(took_ms <= most_ms, "it has stalled for {took_ms} ms, and was quoted {most_ms}");
}

#[test]
fn a_game_that_just_fills_its_challengers_cap_loses_no_more_than_any_other() {
    let [one, two, three] = [1, 2, 3].map(|games| {
        let mut room = room_with_horizon(2 * worst_ms(CHALLENGER_MS));
        room.must(SERVER, declaration(1, 2));
        for _ in 0..games {
            let answer = room.sell(&Run::honest());
            room.challenge(WATCHER, answer);
            room.make_move(SERVER, answer, &Run::honest());
        }
        room.wait(SLOW.challenge_window_ms);
        room.assert_at_rest();
        -room.gain(WATCHER)
    });
    assert!(one > 0 && two == 2 * one && three > 3 * one, "{one}, {two}, {three}");
}

#[test]
fn a_party_that_starts_again_may_declare_the_speed_that_it_has_in_use() {
    let (mut room, _) = besieged(9);
    room.must(SERVER, declaration(2, 9));
    assert_eq!(room.account(SERVER).speed_version, 2);
}

#[test]
fn a_claim_past_the_cap_is_refused_with_the_least_speed_that_admits_it() {
    let mut room = capped_room();
    for floors in 2..5 {
        (0..2).for_each(|_| _ = room.sell(&Run::honest()));
        let claim = next_claim(&mut room);
        assert_eq!(room.refusal(SERVER, &claim), Refusal::OverCap { needed: Speed::new(floors) });
        room.must(SERVER, declaration(floors, floors));
    }
}

#[test]
fn a_full_server_still_gets_its_receipts_again_and_has_room_once_answers_are_settled() {
    let mut room = capped_room();
    let claims = [(); 3].map(|()| next_claim(&mut room));
    [0, 1, 1].iter().for_each(|&place| _ = room.must(SERVER, claims[place].clone()));
    room.restart();
    assert!(matches!(room.refusal(SERVER, &claims[2]), Refusal::OverCap { .. }));
    room.wait(SLOW.challenge_window_ms);
    assert_eq!(room.account(SERVER).load, Work(0));
    room.must(SERVER, claims[2].clone());
}

#[test]
fn no_challenge_is_refused_for_the_load_of_either_party() {
    let mut room = capped_room();
    room.must(SERVER, declaration(1, 3));
    for _ in 0..6 {
        let answer = room.sell(&Run::honest());
        room.challenge(WATCHER, answer);
    }
    assert_eq!(room.account(SERVER).load.ms(), 6 * worst_ms(SERVER_MS));
    assert_eq!(room.account(WATCHER).load.ms(), 6 * worst_ms(CHALLENGER_MS));
}

#[test]
fn a_speed_is_raised_at_any_time_and_lowered_only_with_nothing_open() {
    let mut room = room_at(FLOOR);
    let answer = room.sell(&Run::honest());
    room.challenge(WATCHER, answer);
    let deadline = room.deadline(SERVER, answer);
    for party in [SERVER, WATCHER] {
        room.must(party, declaration(1, 9));
        let in_use = Refusal::SpeedInUse { declared: Speed::new(9) };
        assert_eq!(room.refusal(party, &declaration(2, 8)), in_use);
    }
    assert_eq!(room.deadline(SERVER, answer), deadline);

    room.wait_until(deadline.after(1));
    for party in [SERVER, WATCHER] {
        room.must(party, declaration(2, 1));
        assert_eq!(room.refusal(party, &declaration(2, 9)), Refusal::Repeated);
        assert_eq!(room.account(party).speed, Speed::FLOOR);
    }
    room.assert_at_rest();
    assert!(matches!(room.refusal(STRANGER, &declaration(1, 2)), Refusal::NotBonded { .. }));
}

fn claim_at(room: &mut Harness, speed: Option<Speed>) -> Transaction {
    let mut transaction =
        claim(room.order(crate::toy::task()), &crate::toy::OUTPUT, &Run::honest());
    let Transaction::Claim(claim) = &mut transaction else { unreachable!() };
    claim.speed = speed;
    transaction
}

/// A server with a slow model sells until its cap is full, and every answer is challenged. Gives how many it has sold, the
/// last one's collateral and deposit, and the latest deadline. It declares a speed for each step.
fn siege_at(own: Option<u64>, declared: [u64; 2]) -> (u64, [tollgate_protocol::Credits; 2], u64) {
    let floor =
        tollgate_protocol::FloorSpeed { move_ns: 4_000_000_000, ..crate::toy::TOY.manifest.floor };
    let manifest = tollgate_protocol::Manifest { floor, ..crate::toy::TOY.manifest.clone() };
    let settings = GameParams { horizon_ms: 50_000, ..SETTINGS };
    let mut room =
        Harness::for_model(&manifest, tollgate_rules::MemoryStore::default(), settings, 5);
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(declared[0]) });
    loop {
        let claim = claim_at(&mut room, own.map(Speed::new));
        match room.transact(SERVER, &claim) {
            Ok(_) => {}
            Err(Refusal::OverCap { .. }) => break,
            Err(refusal) => panic!("{refusal}"),
        }
    }
    room.restart();
    let answers = Vec::from_iter((0..room.rules.next_answer().0).map(tollgate_protocol::AnswerNo));
    let last = *answers.last().unwrap();
    let view = room.answer(last);
    for (place, &answer) in answers.iter().enumerate() {
        if place == answers.len() / 2 {
            room.must(SERVER, Transaction::Declare { version: 2, speed: Speed::new(declared[1]) });
        }
        room.challenge(WATCHER, answer);
    }
    let deadline = room.deadline(SERVER, last).0;
    room.wait(10 * SETTINGS.challenge_window_ms);
    room.assert_at_rest();
    (answers.len() as u64, [view.collateral, view.challenge_locks], deadline)
}

#[test]
fn a_claim_with_a_speed_of_its_own_has_the_cap_the_fees_and_the_deadlines_of_that_speed() {
    for own in [1, 4, 16] {
        let (sold, amounts, deadline) = siege_at(None, [own; 2]);
        for declared in [[1, 1], [own, own], [1000, 1000], [own, 1_000_000]] {
            let stated = siege_at(Some(own), declared);
            assert_eq!((stated.0, stated.1), (sold, amounts), "{own} beside {declared:?}");
            // The server has no less time. A cheater gains no more than the sending of its moves.
            assert!(
                (deadline - 1..deadline + deadline / 50).contains(&stated.2),
                "{own} beside {declared:?}: {} for {deadline}",
                stated.2
            );
        }
    }
}
