//! A cheater that turns open defence against watchers' stakes, or against the bound on its own delay.

use tollgate_protocol::{
    AnswerNo, By, Credits, FloorSpeed, Fund, GameParams, Manifest, Move, Query, Refusal, Reply,
    Speed, Status, Transaction,
};
use tollgate_rules::{MemoryStore, Outlook, Quote};

use crate::deadlines::{FLOOR, SERVER_MS, SLOW};
use crate::harness::*;
use crate::toy::{LENGTHS, Run, TOY};
use crate::volunteers::{VOLUNTEER, miss_deadline, volunteer};

const SPEED: u64 = 100;

/// The server is fast, and all others have the floor speed.
fn room_with(settings: GameParams, floor: FloorSpeed) -> Harness {
    let manifest = Manifest { floor, context: 10, ..TOY.manifest.clone() };
    let mut room = Harness::for_model(&manifest, MemoryStore::default(), settings, 7);
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(SPEED) });
    room
}

fn outlook(room: &Harness, lies: u64) -> Outlook {
    let manifest = &ask!(room, Models)[0];
    Outlook::new(&room.genesis.settings, manifest, LENGTHS, lies, Some(Speed::new(SPEED))).unwrap()
}

/// A right answer that the server's accomplice has challenged.
fn decoy(room: &mut Harness, honest: &Run) -> AnswerNo {
    let answer = room.sell(honest);
    room.challenge(RIVAL, answer);
    answer
}

/// The watcher volunteers for one decoy after another, until it is refused.
fn volunteer_for_decoys(room: &mut Harness, honest: &Run) {
    loop {
        let answer = decoy(room, honest);
        if room.transact(WATCHER, &volunteer(answer)).is_err() {
            break;
        }
    }
}

#[test]
fn a_watcher_that_volunteers_for_every_decoy_can_still_challenge_lies_with_half_of_its_stake() {
    let (mut room, stake) = (room_with(SLOW, FLOOR), Credits(1_000_000));
    let (honest, lie) = (Run::honest(), Run::lying(7, 2));
    room.must(WATCHER, Transaction::Unstake { total: STAKE - stake });
    volunteer_for_decoys(&mut room, &honest);
    let (terms, manifest) = (room.overview().terms, &ask!(room, Models)[0]);
    let quote = Quote::new(&SLOW, terms, manifest, LENGTHS, Speed::new(SPEED));
    let tied = room.account(WATCHER).funds.locked;
    let cost = (quote.bond.percent(50) + quote.fee).times(room.overview().counts.claimed);
    for challenged in 0..stake.0 / 2 / (quote.bond + quote.reserve).0 {
        let answer = room.sell(&lie);
        let outcome = room.transact(WATCHER, &Transaction::challenge(answer));
        assert!(outcome.is_ok(), "{cost} tie up {tied}, and leave enough for {challenged} lies");
    }
}

#[test]
fn a_volunteer_keeps_as_much_free_as_its_open_defences_lock_whether_the_others_were_won_or_lost() {
    let (mut room, honest) = (room_with(SLOW, FLOOR), Run::honest());
    room.amend(|terms| terms.min_stake = Credits(1));
    let [won, lost] = [(); 2].map(|()| decoy(&mut room, &honest));
    room.must(WATCHER, volunteer(won));
    let bond = room.account(WATCHER).funds.locked;
    room.must(WATCHER, volunteer(lost));
    room.play_out(won, &[(SERVER, &honest), (RIVAL, &Run::lying(7, 2))]);
    miss_deadline(&mut room, SERVER, lost);
    miss_deadline(&mut room, WATCHER, lost);

    let [first, second] = [(); 2].map(|()| decoy(&mut room, &honest));
    room.must(WATCHER, volunteer(first));
    room.restart();
    let (needed, available) = (bond.times(3), bond.times(3) - Credits(1));
    let total = room.account(WATCHER).funds.stake - available;
    room.must(WATCHER, Transaction::Unstake { total });
    let unfunded = Refusal::Unfunded { fund: Fund::Stake, needed, available };
    assert_eq!(room.refusal(WATCHER, &volunteer(second)), unfunded);
    room.must(WATCHER, Transaction::Stake { total: STAKE + Credits(1) });
    room.must(WATCHER, volunteer(second));
}

#[test]
fn a_standby_that_enrols_at_once_saves_up_no_allowance_while_its_server_stalls() {
    let settings = GameParams { allowance_ms: GameParams::default().allowance_ms, ..SLOW };
    let (mut room, honest, lie) = (room_with(settings, FLOOR), Run::honest(), Run::lying(6, 9));
    room.must(SERVER, Transaction::NameStandby { version: 1, standby: Some(VOLUNTEER.key()) });
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.must(VOLUNTEER, volunteer(answer));
    miss_deadline(&mut room, SERVER, answer);
    while room.status(answer) == Status::Pending {
        room.wait_until(room.deadline(VOLUNTEER, answer));
        room.make_move(VOLUNTEER, answer, &lie);
        while room.make_move(WATCHER, answer, &honest) {}
    }
    let (took_ms, most_ms) = (room.rules.now().0, outlook(&room, 1).through_standby_ms);
    assert!(took_ms <= most_ms, "{took_ms} ms, where the outlook is {most_ms}");
}

/// The cap refuses no challenge, and a volunteer that challenges its cheater's other lies wins those games.
/// It must not be given the time for all of them in its defence too.
#[test]
fn a_false_volunteer_gains_no_time_by_challenging_its_cheaters_other_lies() {
    const LIES: u64 = 2000;
    let mut room = room_with(GameParams { horizon_ms: 20_000, ..SLOW }, FLOOR);
    let (honest, lie) = (Run::honest(), Run::lying(6, 9));
    let stalled = room.sell(&lie);
    room.challenge(WATCHER, stalled);
    room.must(VOLUNTEER, volunteer(stalled));
    let bond = room.account(VOLUNTEER).funds.locked;
    let others = Vec::from_iter((1..LIES).map(|_| room.sell(&lie)));
    for &answer in &others {
        room.challenge(VOLUNTEER, answer);
        room.make_move(SERVER, answer, &lie);
    }
    miss_deadline(&mut room, SERVER, stalled);
    // It need not wait for a demand, and the same move suits each of these lies.
    let Some(Transaction::Move(made)) = room.next_move(VOLUNTEER, others[0], &honest) else {
        panic!("the volunteer owes a move");
    };
    for &answer in &others {
        room.must(VOLUNTEER, Transaction::Move(Move { answer, ..made.clone() }));
    }
    miss_deadline(&mut room, VOLUNTEER, stalled);
    while room.overview().counts.open_games > 0 {
        room.wait(1000);
    }
    assert_eq!(room.overview().counts.overturned, LIES);
    assert!(room.gain(VOLUNTEER) >= -(bond.0 as i64));
    let (took_ms, most_ms) = (room.rules.now().0, outlook(&room, LIES).through_standby_ms);
    assert!(
        took_ms <= most_ms,
        "a false volunteer has outlasted the outlook: {took_ms} ms of {most_ms}, for {bond}"
    );
}

/// A volunteer on a right answer, whose server is then lost, challenges far more lies than its cap holds.
fn flooded_volunteer(honest: &Run, lie: &Run) -> (Harness, AnswerNo, Vec<AnswerNo>) {
    let settings = GameParams { horizon_ms: 20_000, challenge_window_ms: 10_000_000, ..SLOW };
    let mut room = room_with(settings, FLOOR);
    let orphan = decoy(&mut room, honest);
    room.must(VOLUNTEER, volunteer(orphan));
    let lies = Vec::from_iter((0..100).map(|_| room.sell(lie)));
    for &answer in &lies {
        room.challenge(VOLUNTEER, answer);
        room.make_move(SERVER, answer, lie);
    }
    assert!(room.account(VOLUNTEER).owed_moves < 50, "the other moves are demanded later");
    (room, orphan, lies)
}

#[test]
fn a_flooded_volunteer_of_exactly_its_speed_wins_its_defence_and_all_of_its_challenges() {
    let (honest, lie) = (Run::honest(), Run::lying(6, 9));
    let (mut room, orphan, lies) = flooded_volunteer(&honest, &lie);
    while room.overview().counts.open_games > 0 {
        let owed = lies.iter().chain([&orphan]).flat_map(|&it| room.pending_moves(VOLUNTEER, it));
        let first = owed.filter_map(|it| Some((it.sequence?, it.answer))).min();
        room.wait(SERVER_MS);
        if let Some((_, answer)) = first {
            room.make_move(VOLUNTEER, answer, &honest);
            room.make_move(if answer == orphan { RIVAL } else { SERVER }, answer, &lie);
        }
    }
    assert!(lies.iter().all(|&it| room.status(it) == Status::Overturned(By::Step)));
    assert_eq!(room.status(orphan), Status::Pending);
}

#[test]
fn a_volunteer_that_makes_none_of_its_postponed_moves_loses_each_of_those_games() {
    let (mut room, _, lies) = flooded_volunteer(&Run::honest(), &Run::lying(6, 9));
    room.restart();
    room.wait(1_000_000);
    assert_eq!(room.account(VOLUNTEER).record.challenges_lost, lies.len() as u64);
}

#[test]
fn the_slowest_false_volunteer_with_a_full_cap_stalls_no_longer_than_its_outlook() {
    let settings = GameParams { horizon_ms: 4000, challenge_window_ms: 10_000_000, ..SLOW };
    let (mut room, honest, lie) = (room_with(settings, FLOOR), Run::honest(), Run::lying(6, 9));
    let mut lies = Vec::new();
    while lies.last().is_none_or(|&last| room.transact(VOLUNTEER, &volunteer(last)).is_ok()) {
        lies.push(room.sell(&lie));
        room.challenge(WATCHER, lies[lies.len() - 1]);
    }
    while room.overview().counts.open_games > 0 {
        let soon = Some(room.rules.now().after(1000));
        for &answer in &lies {
            let deadline = room.pending_moves(VOLUNTEER, answer).pop().and_then(|it| it.deadline);
            if deadline.is_some() && deadline < soon {
                room.make_move(VOLUNTEER, answer, &lie);
                while room.make_move(WATCHER, answer, &honest) {}
            }
        }
        room.wait(1000);
    }
    let (took_ms, outlook) = (room.rules.now().0, outlook(&room, lies.len() as u64));
    let expected = outlook.through_standby_ms..=outlook.through_slowest_volunteer_ms;
    assert!(expected.contains(&took_ms), "{took_ms} ms, against {outlook:?}");
}

#[test]
fn a_seat_whose_stake_decoys_have_tied_up_still_saves_a_lost_servers_answer() {
    let (mut room, honest) = (room_with(SLOW, FLOOR), Run::honest());
    room.must(WATCHER, Transaction::Unstake { total: STAKE - Credits(1_000_000) });
    let orphan = decoy(&mut room, &honest);
    volunteer_for_decoys(&mut room, &honest);
    room.must(WATCHER, Transaction::Stake { total: STAKE + room.staffing().seat_bond });
    room.sit(WATCHER);
    _ = room.transact(WATCHER, &volunteer(orphan));
    room.time_server_out(orphan);
    assert_eq!(room.status(orphan), Status::Pending, "a right answer has fallen beside a seat");
    assert!(room.make_move(WATCHER, orphan, &honest));
}
