//! A timeout proves nothing. So a server's waits for the seats, and a challenger's costs its bond only if
//! the answer stands.

use tollgate_protocol::{
    AnswerNo, By, Credits, LogTime, Reach, Refusal, ReportView, Status, Transaction,
};
use tollgate_rules::Outlook;

use crate::auditing::permit;
use crate::harness::*;
use crate::toy::{LENGTHS, Run, TOY};
use crate::volunteers::{OTHER, assert_all_is_cleared_away, challenged, miss_deadline, volunteer};

/// A challenged answer, beside a seat that reports nothing.
fn beside_an_absent_seat(run: &Run) -> (Harness, AnswerNo) {
    let (mut room, answer) = challenged(run);
    room.sit(WATCHER);
    room.reporting.clear();
    (room, answer)
}

/// The watcher has volunteered with no stake but its seat's bond, and the server is out.
fn defended_on_a_seats_bond(run: &Run) -> (Harness, AnswerNo) {
    let (mut room, answer) = challenged(run);
    room.sit(WATCHER);
    room.amend(|terms| terms.min_stake = Credits(1));
    room.must(WATCHER, Transaction::Unstake { total: STAKE - room.seat_bond() });
    room.must(WATCHER, volunteer(answer));
    room.restart();
    room.time_server_out(answer);
    (room, answer)
}

#[test]
fn a_lost_servers_answer_waits_for_a_seat_that_is_away_for_its_whole_allowance() {
    let honest = Run::honest();
    let (mut room, answer) = beside_an_absent_seat(&honest);
    room.sit(OTHER);
    let missed = room.next_move(SERVER, answer, &honest).unwrap();
    room.time_server_out(answer);
    room.restart();
    room.wait(SETTINGS.allowance_ms - 1);
    assert_eq!(room.refusal(SERVER, &missed), Refusal::Late);

    room.must(WATCHER, volunteer(answer));
    room.wait(1);
    room.play_out(answer, &[(WATCHER, &honest), (RIVAL, &Run::lying(9, 20))]);
    [WATCHER, OTHER].into_iter().for_each(|party| room.leave(party));
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), Status::Final);
}

#[test]
fn a_silent_cheater_falls_soon_after_the_last_seat_has_reported() {
    let (mut room, answer) = beside_an_absent_seat(&Run::lying(9, 20));
    miss_deadline(&mut room, SERVER, answer);
    assert_eq!(room.status(answer), Status::Pending);
    let report = Transaction::Report {
        model: TOY.manifest.root(),
        reach: Reach::all_before(room.rules.now()),
    };
    room.must(WATCHER, report);
    room.wait(SETTINGS.response_window_ms / 4);
    assert_eq!(room.status(answer), Status::Overturned(By::Timeout));
}

#[test]
fn a_seat_that_reports_calls_alone_lets_a_silent_cheater_fall_and_no_lie_become_final() {
    let lie = Run::lying(9, 20);
    let (mut room, answer) = beside_an_absent_seat(&lie);
    let unchallenged = room.sell(&lie);
    miss_deadline(&mut room, SERVER, answer);
    let report = |answered_before| Transaction::Report {
        model: TOY.manifest.root(),
        reach: Reach { checked_before: LogTime(0), answered_before },
    };
    let now = room.rules.now();
    assert!(matches!(room.refusal(WATCHER, &report(now.after(1))), Refusal::Malformed(_)));
    assert_eq!(room.refusal(RIVAL, &report(now)), Refusal::OutOfTurn);
    let reports = room.seat(WATCHER).unwrap().reports.unwrap();
    room.must(WATCHER, report(now));
    assert_eq!(room.refusal(WATCHER, &report(now)), Refusal::Repeated);
    room.wait(0);
    room.restart();
    room.wait(SETTINGS.response_window_ms / 4);
    assert_eq!(room.status(answer), Status::Overturned(By::Timeout));
    assert_eq!(
        room.seat(WATCHER).unwrap().reports,
        Some(ReportView { answered_before: now, ..reports })
    );
    room.wait_until(room.answer(unchallenged).receipt.window_closes_at.after(1));
    assert_eq!(room.status(unchallenged), Status::Pending);
}

#[test]
fn a_seat_that_reports_past_every_answer_can_still_save_one_whose_call_it_has_not_answered() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = beside_an_absent_seat(&honest);
    miss_deadline(&mut room, SERVER, answer);
    let reach = Reach { checked_before: room.rules.now(), answered_before: LogTime(0) };
    room.must(WATCHER, Transaction::Report { model: TOY.manifest.root(), reach });
    room.wait(SETTINGS.response_window_ms);
    room.must(WATCHER, volunteer(answer));
    let reach = Reach::all_before(room.rules.now());
    room.must(WATCHER, Transaction::Report { model: TOY.manifest.root(), reach });
    room.wait(SETTINGS.response_window_ms);
    room.play_out(answer, &[(WATCHER, &honest), (RIVAL, &liar)]);
    assert_eq!(room.verdict(RIVAL, answer).unwrap().by, By::Step);
}

#[test]
fn a_seat_that_never_reports_adds_to_a_verdict_just_what_the_outlook_says() {
    let (mut room, answer) = beside_an_absent_seat(&Run::lying(9, 20));
    let outlook = Outlook::new(&room.genesis.settings, &TOY.manifest, LENGTHS, 1, None).unwrap();
    room.wait_until(room.deadline(SERVER, answer).after(outlook.absent_seat_adds_ms));
    assert_eq!(room.status(answer), Status::Pending);
    room.wait(1);
    assert_eq!(room.status(answer), Status::Overturned(By::Timeout));
}

#[test]
fn a_seat_with_no_free_stake_saves_a_lost_servers_answer_and_has_its_bond_back_only_then() {
    let honest = Run::honest();
    let (mut room, answer) = defended_on_a_seats_bond(&honest);
    room.leave(WATCHER);
    assert_eq!(room.account(WATCHER).funds.locked, room.seat_bond());
    room.play_out(answer, &[(WATCHER, &honest), (RIVAL, &Run::lying(9, 20))]);
    assert_all_is_cleared_away(&mut room);
    assert!(room.status(answer) == Status::Final && room.gain(WATCHER) > 0);
}

#[test]
fn a_seat_that_defends_a_lie_on_its_bond_loses_that_even_if_it_has_left_or_is_barred() {
    let ends: [fn(&mut Harness); 3] = [
        |_| {},
        |room| room.leave(WATCHER),
        |room| _ = room.must(OPERATOR, permit(WATCHER, 1, false)),
    ];
    for end in ends {
        let lie = Run::lying(9, 20);
        let (mut room, answer) = defended_on_a_seats_bond(&lie);
        end(&mut room);
        room.play_out(answer, &[(WATCHER, &lie), (RIVAL, &Run::honest())]);
        assert_all_is_cleared_away(&mut room);
        assert_eq!(room.status(answer), Status::Overturned(By::Timeout));
        assert_eq!((room.gain(WATCHER), room.staffing().seats), (-(room.seat_bond().0 as i64), 0));
    }
}

#[test]
fn challengers_that_have_timed_out_have_their_bonds_back_however_the_answer_falls() {
    const CROWD: std::ops::Range<u32> = RIVAL.0..150;
    for by in [By::Step, By::Timeout] {
        let (mut room, lie) = (Harness::with(SETTINGS, CROWD.end), Run::lying(9, 20));
        room.sit(WATCHER);
        let answer = room.sell(&lie);
        CROWD.for_each(|party| room.challenge(Party(party), answer));
        room.make_move(SERVER, answer, &lie);
        while room.overview().counts.open_games > 0 {
            room.wait(1000);
        }
        room.restart();
        room.draw();
        room.challenge(WATCHER, answer);
        match by {
            By::Step => room.play_out(answer, &[(SERVER, &lie), (WATCHER, &Run::honest())]),
            _ => room.time_server_out(answer),
        }
        assert_eq!(room.status(answer), Status::Overturned(by));
        for party in CROWD.map(Party) {
            assert_eq!(room.gain(party), -(room.quote().fee.0 as i64), "{party:?}");
        }
        room.leave(WATCHER);
        room.assert_at_rest();
    }
}
