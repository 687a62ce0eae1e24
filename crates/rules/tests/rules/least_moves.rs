//! The least time that a fast server is given for the moves of challengers who scatter.

use tollgate_protocol::{AnswerNo, Lengths, LogTime, Refusal, Side, Speed, Transaction, Work};

use crate::deadlines::{FLOOR, room_at};
use crate::harness::*;
use crate::toy::{LENGTHS, Run, TOY};

/// Less than the shortest move at floor speed, and far more than any move at the server's.
const LEAST: Work = Work(400_000);
const CROWD: std::ops::Range<u32> = 10..74;

fn fast_server(least: Work) -> Harness {
    let mut room = room_at(FLOOR);
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(100_000) });
    room.must(SERVER, Transaction::DeclareLeastMove { version: 2, time: least });
    room
}

/// The server's deadlines for the further moves that it owes once a crowd has scattered over `answer`, in order.
fn scatter(room: &mut Harness, answer: AnswerNo) -> Vec<LogTime> {
    CROWD.for_each(|party| room.challenge(Party(party), answer));
    let bound = u32::from(room.bisection().move_bound(LENGTHS));
    for round in 0..2 {
        while room.make_move(SERVER, answer, &Run::honest()) {}
        room.wait(1);
        for party in CROWD {
            let segment = |count: u8| (party >> (2 * round)) as u8 % count;
            let pick = room.next_pick(Party(party), answer, &Run::lying(9, 20), segment);
            _ = pick.map(|pick| room.transact(Party(party), &pick));
        }
        room.wait(1);
        let owed = room.pending_moves(SERVER, answer).into_iter();
        let further = owed.filter(|it| it.assertion.0 > bound).filter_map(|it| it.deadline);
        let mut deadlines = Vec::from_iter(further);
        if deadlines.len() > 1 {
            deadlines.sort();
            return deadlines;
        }
    }
    panic!("the crowd has not scattered");
}

fn least_gap_ms(deadlines: &[LogTime]) -> u64 {
    deadlines.windows(2).map(|pair| pair[1].since(pair[0])).min().unwrap()
}

#[test]
fn each_further_move_is_given_the_least_time_that_its_server_has_declared() {
    for least in [Work(0), LEAST] {
        let mut room = fast_server(least);
        let answer = room.sell(&Run::honest());
        let gap_ms = least_gap_ms(&scatter(&mut room, answer));
        assert_eq!(gap_ms >= LEAST.ms(), least == LEAST, "{gap_ms} ms");
    }
}

#[test]
fn it_gives_a_cheater_that_has_no_accomplice_no_more_time() {
    let [without, with] = [Work(0), LEAST].map(|least| {
        let (mut room, lie) = (fast_server(least), Run::lying(9, 20));
        let answer = room.sell(&lie);
        [WATCHER, RIVAL].into_iter().for_each(|party| room.challenge(party, answer));
        let mut deadlines = vec![];
        while room.next_move(SERVER, answer, &lie).is_some() {
            deadlines.push(room.deadline(SERVER, answer));
            room.make_move(SERVER, answer, &lie);
            room.make_move(WATCHER, answer, &Run::honest());
        }
        deadlines
    });
    assert!(without.len() > 1);
    assert_eq!(with, without);
}

#[test]
fn fees_and_collateral_pay_for_it_and_it_ends_at_the_floor_speed() {
    let locks = |least| {
        let mut room = fast_server(least);
        let answer = room.sell(&Run::honest());
        room.challenge(WATCHER, answer);
        [SERVER, WATCHER].map(|party| room.account(party).funds.locked)
    };
    let [none, some] = [Work(0), LEAST].map(locks);
    assert!(some[0] > none[0] && some[1] > none[1], "{none:?} and {some:?}");

    let manifest = tollgate_protocol::Manifest { floor: FLOOR, ..TOY.manifest.clone() };
    let at_floor = manifest.worst_move(Side::Server, Lengths::plain(1, 1));
    assert_eq!(locks(Work(u64::MAX)), locks(at_floor));
}

#[test]
fn a_longer_time_applies_only_to_later_answers_however_often_it_is_declared() {
    let mut room = fast_server(Work(0));
    let earlier = room.sell(&Run::honest());
    let declaration = |version, time| Transaction::DeclareLeastMove { version, time };
    room.must(SERVER, declaration(3, LEAST));
    room.must(SERVER, declaration(4, Work(LEAST.0 + 1)));
    assert_eq!(room.refusal(SERVER, &declaration(4, Work(0))), Refusal::Repeated);
    room.restart();
    let later = room.sell(&Run::honest());
    assert!(least_gap_ms(&scatter(&mut room, earlier)) < LEAST.ms());
    assert!(least_gap_ms(&scatter(&mut room, later)) >= LEAST.ms());
}
