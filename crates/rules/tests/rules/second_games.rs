//! A challenger that has timed out starts a new game, and its old verdict stands.

use tollgate_meter::{LIMIT_NS, Meter};
use tollgate_protocol::{
    AnswerNo, AuditStatus, By, GameParams, LogTime, Query, Refusal, Reply, Side, Status,
    Transaction, Verdict,
};

use crate::auditing::audited;
use crate::harness::*;
use crate::scatterers::Dearest;
use crate::toy::Run;

const LONG_WINDOW: GameParams = GameParams { challenge_window_ms: 86_400_000, ..SETTINGS };

fn again(room: &Harness, party: Party, answer: AnswerNo) -> Transaction {
    let games = ask!(room, GameHistory { answer, challenger: party.key() });
    let serial = games.map_or(0, |history| history.game.serial) + 1;
    Transaction::ChallengeAgain { answer, refunds: true, serial }
}

fn verdict(room: &Harness, party: Party, answer: AnswerNo) -> Option<Verdict> {
    ask!(room, GameHistory { answer, challenger: party.key() })?.game.verdict
}

fn time_out(room: &mut Harness, party: Party, answer: AnswerNo) {
    room.wait_until(room.deadline(party, answer).after(1));
    assert_eq!(room.verdict(party, answer).unwrap().by, By::Timeout);
}

#[test]
fn a_lie_falls_though_its_challenger_times_out_at_every_move_and_each_loss_stays_on_record() {
    let (mut room, lie) = (Harness::with(LONG_WINDOW, 5), Run::lying(7, 2));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    let mut losses = 0;
    loop {
        for _ in 0..losses {
            room.make_move(SERVER, answer, &lie);
            room.wait(0);
            assert!(room.make_move(WATCHER, answer, &Run::honest()));
            room.wait(0);
        }
        if room.status(answer) != Status::Pending {
            break;
        }
        room.make_move(SERVER, answer, &lie);
        room.wait(0);
        time_out(&mut room, WATCHER, answer);
        losses += 1;
        room.restart();
        room.must(WATCHER, again(&room, WATCHER, answer));
        assert_eq!(room.verdict(WATCHER, answer), None);
    }
    assert!(losses > 2);
    let mut verdicts = vec![Some(Verdict { winner: Side::Server, by: By::Timeout }); losses];
    verdicts.push(Some(Verdict { winner: Side::Challenger, by: By::Step }));
    assert!(room.answer(answer).games.items.iter().map(|game| game.verdict).eq(verdicts));
    assert_eq!(room.account(WATCHER).record.challenges_lost, losses as u64);
    room.wait(1);
    room.assert_at_rest();
}

#[test]
fn nobody_can_spend_another_bond_of_an_absent_challenger_by_replaying_its_transactions() {
    let (mut room, lie) = (Harness::with(LONG_WINDOW, 5), Run::lying(7, 2));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.make_move(SERVER, answer, &lie);
    let second = again(&room, WATCHER, answer);
    assert_eq!(room.refusal(WATCHER, &second), Refusal::OutOfTurn);
    time_out(&mut room, WATCHER, answer);
    for serial in [2, u32::MAX] {
        let early = Transaction::ChallengeAgain { answer, refunds: true, serial };
        assert_eq!(room.refusal(WATCHER, &early), Refusal::OutOfTurn);
    }
    assert_eq!(room.refusal(RIVAL, &second), Refusal::OutOfTurn);
    room.must(WATCHER, second.clone());
    assert_eq!(room.refusal(WATCHER, &second), Refusal::Repeated);
    room.make_move(SERVER, answer, &lie);
    time_out(&mut room, WATCHER, answer);
    for replayed in [second, Transaction::challenge(answer)] {
        assert_eq!(room.refusal(WATCHER, &replayed), Refusal::TimedOut { next_serial: 2 });
    }
}

#[test]
fn a_false_challenger_pays_a_bond_each_time_and_cannot_start_again_after_the_window() {
    let (mut room, truth) = (Harness::with(LONG_WINDOW, 5), Run::honest());
    let answer = room.sell(&truth);
    room.challenge(RIVAL, answer);
    room.make_move(SERVER, answer, &truth);
    time_out(&mut room, RIVAL, answer);
    let quote = room.quote();
    let first = -((quote.bond + quote.fee).0 as i64);
    let damages = (quote.bond - quote.bond.percent(50)).0 as i64;
    room.wait_until(LogTime(room.answer(answer).receipt.window_closes_at.0 - 1));
    room.must(RIVAL, Transaction::ChallengeAgain { answer, refunds: false, serial: 1 });
    room.make_move(SERVER, answer, &truth);
    time_out(&mut room, RIVAL, answer);
    assert_eq!(room.gain(RIVAL), 2 * first);
    assert_eq!(room.gain(SERVER), 2 * damages + PRICE.0 as i64);
    assert_eq!(room.refusal(RIVAL, &again(&room, RIVAL, answer)), Refusal::Settled(Status::Final));
    room.assert_at_rest();
}

#[test]
fn a_new_game_is_not_bound_by_the_moves_of_the_old_one_in_the_same_contest() {
    let (mut room, lie) = (Harness::with(LONG_WINDOW, 5), Run::lying(7, 2));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.play_to_proof(answer, &lie, (WATCHER, &lie));
    room.wait(1000);
    room.challenge(RIVAL, answer);
    time_out(&mut room, WATCHER, answer);
    room.must(WATCHER, again(&room, WATCHER, answer));
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &Run::honest())]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
    room.assert_at_rest();
}

#[test]
fn the_only_seat_overturns_a_lie_that_it_timed_out_on_though_the_window_has_closed() {
    let (mut room, lie) = (audited(&[WATCHER]), Run::lying(7, 2));
    let answer = room.sell_and_draw(&lie);
    room.challenge(WATCHER, answer);
    room.make_move(SERVER, answer, &lie);
    time_out(&mut room, WATCHER, answer);
    room.close_windows();
    assert_eq!(room.refusal(WATCHER, &again(&room, WATCHER, answer)), Refusal::Late);
    room.sit(WATCHER);
    room.draw();
    assert_eq!(room.audit_status(answer), AuditStatus::Owed);
    room.must(WATCHER, again(&room, WATCHER, answer));
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &Run::honest())]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
    room.wait(1);
    room.leave(WATCHER);
    room.assert_at_rest();
}

/// The later challenger has the older account, which would break a tie.
#[test]
fn a_game_that_starts_later_does_not_take_the_reward_of_a_second_game() {
    for is_second in [false, true] {
        let (mut room, lie) = (Harness::with(LONG_WINDOW, 5), Run::lying(7, 2));
        let (answer, first, later) = (room.sell(&lie), RIVAL, WATCHER);
        room.challenge(first, answer);
        room.make_move(SERVER, answer, &lie);
        time_out(&mut room, first, answer);
        if is_second {
            room.challenge(later, answer);
            room.make_move(SERVER, answer, &lie);
            time_out(&mut room, later, answer);
        }
        let before = room.gain(later);
        room.must(first, again(&room, first, answer));
        room.must(
            later,
            if is_second { again(&room, later, answer) } else { Transaction::challenge(answer) },
        );
        room.play_out(answer, &[(SERVER, &lie), (first, &Run::honest())]);
        room.wait(1);
        assert_eq!(room.gain(later), before, "the later challenger has the reward");
        room.assert_at_rest();
    }
}

/// Their games are on many pages, at every depth and at one step, and none is ever in memory.
#[test]
fn a_crowd_that_times_out_and_starts_again_twice_gets_the_same_from_a_judge_that_keeps_nothing() {
    let (lie, truth) = (Run::lying(7, 2), Run::honest());
    let crowd = Vec::from_iter((3..900).map(Party));
    let [steady, forgetful] = [false, true].map(|forgets| {
        let mut room = Harness::with(LONG_WINDOW, 900);
        let answer = room.sell(&truth);
        let forget = |room: &mut Harness| {
            if forgets {
                room.rules.save();
                room.rules.shed(0);
            }
        };
        for &party in &crowd {
            room.challenge(party, answer);
            for _ in 0..party.0 % 12 {
                room.make_move(SERVER, answer, &truth);
                match room.next_move(party, answer, &lie) {
                    Some(pick @ Transaction::Move(_)) => _ = room.must(party, pick),
                    _ => break,
                }
            }
        }
        room.make_move(SERVER, answer, &truth);
        for _ in 0..2 {
            while room.overview().counts.open_games > 0 {
                while room.make_move(SERVER, answer, &truth) {}
                room.wait(10_000);
            }
            for &party in crowd.iter().rev() {
                forget(&mut room);
                let (transaction, mut dearest) =
                    (again(&room, party, answer), Dearest(Meter::start(), 0));
                room.rules.transact_observed(party.key(), &transaction, &mut dearest).unwrap();
                assert!(dearest.1 <= LIMIT_NS, "a check costs {} ns", dearest.1);
            }
        }
        forget(&mut room);
        let players = crowd[..100].iter().map(|&party| (party, &lie));
        let players = Vec::from_iter([(SERVER, &truth)].into_iter().chain(players));
        room.wait(0);
        room.play_out(answer, &players);
        room.wait_until(room.answer(answer).receipt.window_closes_at.after(1));
        assert_eq!(room.status(answer), Status::Final);
        room.assert_at_rest();
        assert!(crowd.iter().all(|&party| room.account(party).record.challenges_lost == 3));
        Vec::from_iter(crowd.iter().map(|&party| (room.gain(party), verdict(&room, party, answer))))
    });
    assert_eq!(steady, forgetful);
    assert!(steady.iter().filter(|(_, verdict)| verdict.unwrap().by == By::Step).count() > 64);
}
