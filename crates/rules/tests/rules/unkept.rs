//! Promises that the documents make and the rules do not keep yet. Each is in the README's known issues.

use tollgate_protocol::{AnswerNo, Credits, GameParams, Transaction};

use crate::auditing::*;
use crate::harness::*;
use crate::toy::Run;

/// X8. An ordinary challenger pays a credit for each millisecond that it adds to a server's deadlines.
#[test]
#[should_panic(expected = "a seat has bought delay below its price")]
fn delay_costs_a_seat_what_it_costs_any_other_challenger() {
    let settings = GameParams { horizon_ms: GameParams::default().horizon_ms, ..SETTINGS };
    let (mut room, truth) = (audited_with(settings, &[RIVAL]), Run::honest());
    let answers = Vec::from_iter((0..20_000).map(|_| room.sell_and_draw(&truth)));
    answers.iter().for_each(|&answer| room.challenge(RIVAL, answer));
    let bought_ms = room.account(SERVER).owed_work.ms();
    room.play_out(AnswerNo(0), &[(SERVER, &truth), (RIVAL, &Run::lying(2, 1))]);
    let paid = room.gain(RIVAL).unsigned_abs();
    assert!(
        paid >= bought_ms,
        "a seat has bought delay below its price: {bought_ms} ms for {paid}"
    );
}

/// A seat with no stake but its bond challenges 20,000 answers. Gives the time that their server is given for that.
fn challenge_with_only_a_bond(claimed: &Run) -> (Harness, u64) {
    let settings = GameParams { horizon_ms: GameParams::default().horizon_ms, ..SETTINGS };
    let mut room = audited_with(settings, &[RIVAL]);
    room.amend(|terms| terms.min_stake = Credits(1));
    room.must(RIVAL, Transaction::Unstake { total: STAKE - room.seat_bond() });
    let answers = Vec::from_iter((0..20_000).map(|_| room.sell_and_draw(claimed)));
    answers.iter().for_each(|&answer| room.challenge(RIVAL, answer));
    let given_ms = room.account(SERVER).owed_work.ms();
    (room, given_ms)
}

/// X8. To take fees from a seat's free stake would cure only the case above.
#[test]
#[should_panic(expected = "a seat has bought delay below its price")]
fn so_it_does_a_seat_that_has_no_other_stake() {
    let (mut room, bought_ms) = challenge_with_only_a_bond(&Run::honest());
    room.play_out(AnswerNo(0), &[(SERVER, &Run::honest()), (RIVAL, &Run::lying(2, 1))]);
    let paid = room.gain(RIVAL).unsigned_abs();
    assert!(
        paid >= bought_ms,
        "a seat has bought delay below its price: {bought_ms} ms for {paid}"
    );
}

/// What a cure for X8 must keep. Until a game ends, the judge cannot tell this from the case above.
#[test]
fn an_honest_seat_that_has_no_other_stake_challenges_all_the_lies_that_it_is_given() {
    let (room, _) = challenge_with_only_a_bond(&Run::lying(7, 2));
    assert_eq!(room.overview().counts.open_games, 20_000);
}
