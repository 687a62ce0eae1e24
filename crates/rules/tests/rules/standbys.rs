//! A standby is a volunteer that plays on its server's clock and collateral.

use tollgate_protocol::{
    AnswerNo, AssertionNo, By, Credits, Query, Refusal, Reply, Speed, Status, Transaction,
};
use tollgate_rules::Outlook;

use crate::deadlines::{FLOOR, SLOW, room_at};
use crate::harness::*;
use crate::toy::{LENGTHS, Run};
use crate::volunteers::{
    OTHER as SUCCESSOR, VOLUNTEER as STANDBY, assert_all_is_cleared_away, challenged,
    miss_deadline, volunteer,
};

fn name(version: u64, standby: Option<Party>) -> Transaction {
    Transaction::NameStandby { version, standby: standby.map(Party::key) }
}

fn stand_by(answer: AnswerNo) -> Transaction {
    Transaction::StandBy { answer, contest: AssertionNo(0) }
}

/// A challenged answer whose standby has no stake, and has volunteered.
fn covered(run: &Run) -> (Harness, AnswerNo) {
    let (mut room, answer) = challenged(run);
    room.must(STANDBY, Transaction::Unstake { total: STAKE });
    room.must(SERVER, name(1, Some(STANDBY)));
    room.must(STANDBY, stand_by(answer));
    (room, answer)
}

#[test]
fn a_lost_servers_answer_waits_out_one_deadline_and_then_its_standby_wins_the_bond_for_it() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = covered(&honest);
    assert_eq!(room.refusal(STANDBY, &stand_by(answer)), Refusal::Repeated);
    room.restart();
    miss_deadline(&mut room, SERVER, answer);
    assert_eq!((room.account(SERVER).allowance_ms, room.account(SERVER).owed_moves), (0, 1));
    room.play_out(answer, &[(STANDBY, &honest), (RIVAL, &liar)]);
    assert_all_is_cleared_away(&mut room);
    assert_eq!((room.status(answer), room.gain(STANDBY)), (Status::Final, 0));
    let bond = room.quote().bond;
    assert_eq!(room.gain(SERVER), (PRICE + bond - bond.percent(50)).0 as i64);
}

#[test]
fn a_lying_standby_changes_nothing_while_its_server_meets_its_deadlines() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = covered(&honest);
    while let Some(truth) = room.next_move(SERVER, answer, &honest) {
        room.wait_until(room.deadline(SERVER, answer));
        let lie = room.next_move(SERVER, answer, &Run::lying(0, 0)).unwrap();
        assert_eq!(room.refusal(STANDBY, &lie), Refusal::OutOfTurn);
        room.must(SERVER, truth);
        room.make_move(RIVAL, answer, &liar);
    }
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), Status::Final);
}

#[test]
fn a_lying_standby_does_not_bring_down_an_answer_that_a_volunteer_defends() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = covered(&honest);
    room.must(WATCHER, volunteer(answer));
    miss_deadline(&mut room, SERVER, answer);
    room.play_out(answer, &[(STANDBY, &Run::lying(0, 0)), (RIVAL, &liar)]);
    room.play_out(answer, &[(WATCHER, &honest), (RIVAL, &liar)]);
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), Status::Final);
}

#[test]
fn a_standbys_game_on_one_answer_gives_it_no_say_on_another() {
    let honest = Run::honest();
    let (mut room, lost) = covered(&honest);
    let other = room.sell(&honest);
    miss_deadline(&mut room, SERVER, lost);
    room.challenge(RIVAL, other);
    let made = room.next_move(SERVER, other, &honest).unwrap();
    assert_eq!(room.refusal(STANDBY, &made), Refusal::OutOfTurn);
}

#[test]
fn a_server_that_comes_back_may_play_on_in_its_standbys_game() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = covered(&honest);
    miss_deadline(&mut room, SERVER, answer);
    room.make_move(STANDBY, answer, &honest);
    room.play_out(answer, &[(RIVAL, &liar), (SERVER, &honest)]);
    assert_eq!(room.verdict(RIVAL, answer).unwrap().by, By::Step);
    assert_all_is_cleared_away(&mut room);
}

#[test]
fn a_new_standby_takes_the_old_ones_game_and_the_old_one_has_no_more_say() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = covered(&honest);
    miss_deadline(&mut room, SERVER, answer);
    let made = room.next_move(STANDBY, answer, &honest).unwrap();
    room.must(SERVER, name(2, Some(SUCCESSOR)));
    assert_eq!(room.refusal(SERVER, &name(2, None)), Refusal::Repeated);
    assert_eq!(room.refusal(STANDBY, &made), Refusal::OutOfTurn);
    room.play_out(answer, &[(SUCCESSOR, &honest), (RIVAL, &liar)]);
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), Status::Final);
}

#[test]
fn a_standby_that_does_not_volunteer_in_time_saves_nothing() {
    let (mut room, answer) = challenged(&Run::honest());
    room.must(SERVER, name(1, Some(STANDBY)));
    miss_deadline(&mut room, SERVER, answer);
    let fallen = Refusal::Settled(Status::Overturned(By::Timeout));
    assert_eq!(room.refusal(STANDBY, &stand_by(answer)), fallen);
    assert_eq!(room.account(STANDBY).funds.locked, Credits::ZERO);
}

#[test]
fn a_cheater_that_stalls_by_itself_and_then_through_its_standby_takes_no_longer_than_the_outlook() {
    const LIES: u64 = 20;
    let (honest, lie) = (Run::honest(), Run::lying(6, 9));
    let mut room = room_at(FLOOR);
    room.must(SERVER, name(1, Some(STANDBY)));
    let answers = Vec::from_iter((0..LIES).map(|_| room.sell(&lie)));
    for &answer in &answers {
        room.challenge(WATCHER, answer);
        room.must(STANDBY, stand_by(answer));
    }
    let last_move = u32::from(room.bisection().move_bound(LENGTHS)) - 1;
    loop {
        let owed = answers.iter().flat_map(|&answer| room.pending_moves(SERVER, answer));
        let Some(owed) = owed.filter(|it| it.deadline.is_some()).min_by_key(|it| it.deadline)
        else {
            break;
        };
        room.wait_until(owed.deadline.unwrap());
        if owed.assertion.0 == last_move {
            room.wait(1);
            continue;
        }
        room.must(SERVER, lie.respond(room.bisection(), &owed).unwrap());
        while room.make_move(WATCHER, owed.answer, &honest) {}
    }
    assert_eq!(room.overview().counts.overturned, LIES);
    let manifest = &ask!(room, Models)[0];
    let outlook = Outlook::new(&SLOW, manifest, LENGTHS, LIES, Some(Speed::FLOOR)).unwrap();
    let took_ms = room.rules.now().0;
    assert!(
        (outlook.stalling_ms..=outlook.through_standby_ms).contains(&took_ms),
        "{took_ms} {outlook:?}"
    );
}

#[test]
fn a_standby_is_another_key_and_is_named_by_one_with_an_account() {
    let mut room = Harness::new();
    assert!(matches!(room.refusal(SERVER, &name(1, Some(SERVER))), Refusal::Malformed(_)));
    assert!(matches!(room.refusal(STRANGER, &name(1, Some(SERVER))), Refusal::NotBonded { .. }));
}

#[test]
fn an_enrolment_as_the_standby_is_taken_only_while_the_key_is_named_and_never_locks_a_bond() {
    let (mut room, answer) = challenged(&Run::honest());
    let stand_by = Transaction::StandBy { answer, contest: AssertionNo(0) };
    for (version, named) in [(1, None), (2, Some(SUCCESSOR))] {
        room.must(SERVER, name(version, named));
        assert_eq!(room.refusal(STANDBY, &stand_by), Refusal::NotStandby);
    }
    room.must(SERVER, name(3, Some(STANDBY)));
    room.must(STANDBY, stand_by.clone());
    assert_eq!(room.refusal(STANDBY, &stand_by), Refusal::Repeated);
    assert_eq!(room.account(STANDBY).funds.locked, Credits::ZERO);
}
