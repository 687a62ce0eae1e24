//! An answer whose tokens the judge has lost is undone, and nobody is punished for that.

use tollgate_protocol::{By, Side, Status, Verdict};

use crate::auditing::*;
use crate::harness::*;
use crate::toy::Run;
use crate::volunteers::*;

const VOID: Status = Status::Overturned(By::Loss);

#[test]
fn a_void_answer_costs_nobody_anything_before_or_after_its_draw() {
    for is_drawn in [false, true] {
        let mut room = audited(&[WATCHER]);
        let answer = room.sell(&Run::honest());
        if is_drawn {
            room.draw();
        }
        room.rules.void(answer, &mut ());
        room.rules.void(answer, &mut ());
        room.rules.draw(answer.next(), entropy(0));
        room.close_windows();
        assert_eq!(room.status(answer), VOID);
        assert_eq!([USER, SERVER, WATCHER].map(|party| room.gain(party)), [0; 3]);
        assert_eq!(room.account(SERVER).record.overturned, 0);
        assert_eq!(room.pending_moves(WATCHER, answer), []);
        assert!(room.seat(WATCHER).is_some());
        room.assert_conserved();
    }
}

#[test]
fn a_game_on_a_void_answer_ends_at_any_move_and_unlocks_every_stake() {
    let honest = Run::honest();
    let lying = Run::lying(3, 1);
    for moves in 0..6 {
        let mut room = Harness::new();
        let answer = room.sell(&honest);
        room.challenge(WATCHER, answer);
        room.challenge(RIVAL, answer);
        for _ in 0..moves {
            _ = room.make_move(SERVER, answer, &honest) || room.make_move(WATCHER, answer, &lying);
        }
        let before = [SERVER, WATCHER, RIVAL].map(|party| room.gain(party));
        room.rules.void(answer, &mut ());
        room.restart();
        room.wait(SETTINGS.challenge_window_ms + SETTINGS.retention_ms);
        assert_eq!(room.status(answer), VOID);
        assert_eq!([SERVER, WATCHER, RIVAL].map(|party| room.gain(party)), before);
        assert_eq!(room.gain(USER), 0);
        room.assert_at_rest();
    }
}

#[test]
fn an_answer_that_is_final_or_unknown_is_not_voided() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    room.wait(SETTINGS.challenge_window_ms);
    room.rules.void(answer, &mut ());
    room.rules.void(answer.next(), &mut ());
    assert_eq!(room.status(answer), Status::Final);
    assert_eq!(room.overview().counts.overturned, 0);
}

#[test]
fn the_user_of_a_void_answer_pays_nothing_for_an_ordered_audit_that_has_passed() {
    let mut room = Harness::new();
    room.sit(WATCHER);
    let answer = room.sell_with_audit_ordered(&Run::honest());
    room.draw();
    room.must(WATCHER, pass(answer, &Run::honest()));
    room.rules.void(answer, &mut ());
    room.close_windows();
    let price = room.audit_price();
    assert_eq!([USER, SERVER, WATCHER].map(|party| room.gain(party)), [0, -price, price]);
    room.assert_conserved();
}

#[test]
fn a_volunteer_that_has_timed_out_has_its_bond_back_if_the_answer_is_voided() {
    let (mut room, answer) = challenged(&Run::honest());
    room.must(VOLUNTEER, volunteer(answer));
    room.must(OTHER, volunteer(answer));
    miss_deadline(&mut room, SERVER, answer);
    assert!(room.make_move(OTHER, answer, &Run::honest()));
    miss_deadline(&mut room, VOLUNTEER, answer);
    let timeout = Verdict { winner: Side::Challenger, by: By::Timeout };
    assert_eq!(room.verdict(VOLUNTEER, answer), Some(timeout));

    let challengers_gain = room.gain(RIVAL);
    room.rules.void(answer, &mut ());
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), VOID);
    assert_eq!([VOLUNTEER, OTHER, RIVAL].map(|party| room.gain(party)), [0, 0, challengers_gain]);
}

#[test]
fn a_void_is_no_win_on_a_challengers_record() {
    let (mut room, answer) = challenged(&Run::honest());
    room.rules.void(answer, &mut ());
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.account(RIVAL).record.challenges_won, 0);
}
