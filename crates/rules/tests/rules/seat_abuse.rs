//! What a cheater can do with seats of its own. Some of these attacks work, and their tests state the price.

use tollgate_protocol::{AnswerNo, Credits, GameParams, Speed, Status};

use crate::auditing::*;
use crate::harness::*;
use crate::toy::Run;

/// [`RIVAL`] has challenged two answers as their auditor, and has then been barred.
fn barred_in_mid_game(claimed: &Run) -> (Harness, [AnswerNo; 2]) {
    let mut room = audited(&[RIVAL]);
    let answers = [(); 2].map(|()| room.sell_and_draw(claimed));
    answers.iter().for_each(|&answer| room.challenge(RIVAL, answer));
    room.must(OPERATOR, permit(RIVAL, 1, false));
    room.wait(0);
    room.restart();
    (room, answers)
}

/// Otherwise the operator's only remedy against false challenges would make them free.
#[test]
fn to_be_barred_saves_no_false_challenger_its_bond() {
    let (truth, lie) = (Run::honest(), Run::lying(2, 1));
    let (mut room, answers) = barred_in_mid_game(&truth);
    for answer in answers {
        room.play_out(answer, &[(SERVER, &truth), (RIVAL, &lie)]);
        assert_eq!(room.gain(RIVAL), -(room.seat_bond().0 as i64));
    }
    let bond = room.quote().bond;
    assert_eq!(room.gain(SERVER), (bond - bond.percent(50)).0 as i64);
    assert_eq!(room.account(RIVAL).funds.locked, Credits::ZERO);
}

#[test]
fn a_barred_auditor_that_was_right_has_its_bond_back_with_its_last_win() {
    let (truth, lie) = (Run::honest(), Run::lying(7, 2));
    let (mut room, answers) = barred_in_mid_game(&lie);
    for answer in answers {
        assert_eq!(room.seat(RIVAL).unwrap().bond, room.seat_bond());
        room.play_out(answer, &[(SERVER, &lie), (RIVAL, &truth)]);
    }
    assert!(room.gain(RIVAL) > 0);
    room.assert_at_rest();
}

/// The cure is the operator's: a ration of 0, and permits.
#[test]
fn open_seats_can_be_taken_for_one_draw_at_no_cost_unless_the_ration_is_0() {
    let mut room = Harness::with(SETTINGS, 67);
    room.sit(WATCHER);
    let (accomplices, lie) = (Vec::from_iter((RIVAL.0..67).map(Party)), Run::lying(7, 2));
    let lies = Vec::from_iter((0..200).map(|_| room.sell_with_audit_ordered(&lie)));
    accomplices.iter().for_each(|&party| room.sit(party));
    room.draw();
    let mut passed = 0;
    for &party in &accomplices {
        room.leave(party);
        for &answer in &lies {
            passed += usize::from(room.transact(party, &pass(answer, &lie)).is_ok());
        }
        assert_eq!(room.account(party).funds.stake, STAKE);
    }
    assert!(passed > 190 && room.staffing().seats == 1, "{passed}");

    room.amend(|terms| terms.seat_ration = 0);
    assert!(room.transact(RIVAL, &room.seat_transaction(RIVAL, true)).is_err());
}

/// A seat's games pay no fees, and go on when it is lost. The server's deadlines count them all.
#[test]
fn each_seat_that_is_thrown_away_buys_its_server_up_to_a_horizon_of_owed_work() {
    let settings = GameParams { horizon_ms: 20_000, ..SETTINGS };
    let (mut room, truth) = (audited_with(settings, &[]), Run::honest());
    let mut answers = vec![];
    let has_room = |room: &Harness, sold: u64| {
        room.account(SERVER).load.0 / sold.max(1) * (sold + 1) <= settings.cap(Speed::FLOOR).0
    };
    while has_room(&room, answers.len() as u64) {
        answers.push(room.sell_and_draw(&truth));
    }
    let thrown = answers.pop().unwrap();
    for (segment, party) in (0..).zip([WATCHER, RIVAL, THIRD]) {
        room.sit(party);
        room.draw();
        for &answer in &answers {
            room.challenge(party, answer);
            if segment == 0 {
                room.make_move(SERVER, answer, &truth);
            }
            room.must(party, room.next_pick(party, answer, &truth, |_| segment).unwrap());
        }
        room.challenge(party, thrown);
        room.play_out(thrown, &[(SERVER, &truth), (party, &Run::lying(2, 1))]);
        assert_eq!(room.gain(party), -(room.seat_bond().0 as i64));
    }
    assert_eq!(room.account(SERVER).owed_moves, 3 * answers.len() as u64);
    assert!(room.account(SERVER).owed_work.ms() > 2 * settings.horizon_ms);
    assert!(answers.iter().all(|&answer| room.status(answer) == Status::Pending));
}
