//! Disputes of many pages, and what they cost in memory and in rows read.

use std::sync::Arc;

use tollgate_protocol::{
    AnswerNo, By, Dissection, Fingerprint, GameParams, Query, Refusal, Reply, Scope, Status,
    Transaction,
};
use tollgate_rules::Rules;

use crate::counting::{Counting, MOST_ROWS, Reads, reads};
use crate::harness::*;
use crate::toy::{NODES, Run};

const CROWD: u32 = 700;

/// In no order of account, so that pages split in the middle.
fn crowd() -> impl Iterator<Item = Party> {
    (0..CROWD).map(|place| Party(5 + place * 263 % CROWD))
}

/// The crowd challenges, and each heads for a step of its own, where it falls silent. Every
/// transaction is made by `make`.
fn scatter(
    room: &mut Harness,
    answer: AnswerNo,
    run: &Run,
    mut make: impl FnMut(&mut Harness, Party, Transaction),
) {
    crowd().for_each(|party| make(room, party, Transaction::challenge(answer)));
    for round in 0..8 {
        room.wait(0);
        for owed in room.pending_moves(SERVER, answer) {
            make(room, SERVER, run.respond(room.bisection(), &owed).unwrap());
        }
        room.wait(0);
        for party in crowd() {
            let choice = party.0.wrapping_mul(0x9e37_79b9).rotate_left(4 + 4 * round);
            let choose = |segments| (choice % u32::from(segments)) as u8;
            if let Some(Transaction::Move(mut made)) = room.next_pick(party, answer, run, choose) {
                let Dissection::Stated(stated) = &mut made.dissection else { unreachable!() };
                if let Some(last) = Arc::make_mut(stated).last_mut() {
                    *last = Fingerprint([party.0 as u8 % 16; 16]);
                }
                make(room, party, Transaction::Move(made));
            }
        }
    }
}

fn scattered(run: &Run) -> (Harness, AnswerNo) {
    let mut room = Harness::with(SETTINGS, 5 + CROWD);
    let answer = room.sell(run);
    scatter(&mut room, answer, run, |room, party, transaction| _ = room.must(party, transaction));
    (room, answer)
}

#[test]
fn a_judge_that_keeps_nothing_in_memory_rules_as_one_that_keeps_everything() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    for (run, patience_ms) in [(&lie, 0), (&lie, 40_010), (&honest, 200_000)] {
        let [kept, shed] = [usize::MAX, 0].map(|most_bytes| {
            let mut room = Harness::with(SETTINGS, 5 + CROWD);
            let answer = room.sell(run);
            let wait = |room: &mut Harness, ms| {
                let until = room.rules.now().after(ms);
                while room.rules.now() < until || room.rules.has_deferred() {
                    room.rules.shed(most_bytes);
                    room.rules.tick(until.since(room.rules.now()));
                }
            };
            let make = |room: &mut Harness, party, transaction| {
                room.rules.shed(most_bytes);
                room.must(party, transaction);
            };
            scatter(&mut room, answer, run, make);
            wait(&mut room, patience_ms);
            if room.transact(WATCHER, &Transaction::challenge(answer)).is_ok() {
                wait(&mut room, 0);
                while let Some((party, transaction)) = [(SERVER, run), (WATCHER, &honest)]
                    .into_iter()
                    .find_map(|(party, run)| Some((party, room.next_move(party, answer, run)?)))
                {
                    make(&mut room, party, transaction);
                    wait(&mut room, 0);
                }
                assert_eq!(room.status(answer), Status::Overturned(By::Step));
            }
            wait(&mut room, 0);
            room.assert_at_rest();
            (room.rules.events(), room.rows())
        });
        assert!(kept == shed);
    }
}

#[test]
fn a_crowd_that_is_saved_a_few_pages_at_a_time_and_restarted_from_leaves_the_same_rows() {
    let lie = Run::lying(9, 20);
    let (mut steady, mut eager) = (scattered(&lie).0, Harness::with(SETTINGS, 5 + CROWD));
    let (answer, mut transactions) = (eager.sell(&lie), 0);
    scatter(&mut eager, answer, &lie, |room, party, transaction| {
        room.must(party, transaction);
        transactions += 1;
        room.rules.save_ahead(room.rules.unsaved_bytes() / 8 * (transactions % 9));
        if transactions % 97 == 0 {
            room.restart();
        }
    });
    assert!(steady.rows() == eager.rows());
    [&mut steady, &mut eager].into_iter().for_each(|room| room.wait(50_000));
    assert!(steady.rows() == eager.rows());
}

#[test]
fn a_dispute_whose_games_are_all_lost_leaves_memory_and_forgets_nothing() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = scattered(&lie);
    room.wait(50_000);
    room.rules.save();
    assert_eq!((room.overview().counts.open_games, room.rules.held_bytes()), (0, 0));
    assert_eq!(
        room.refusal(Party(5), &Transaction::challenge(answer)),
        Refusal::TimedOut { next_serial: 1 }
    );
    assert_eq!(room.rules.held_bytes(), 0);

    room.challenge(WATCHER, answer);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
}

/// What `work` reads in a judge that has just been restarted.
fn read_cold(room: &mut Harness, work: impl FnOnce(&mut Rules<Counting>)) -> Reads {
    let mut rules = Rules::open(Counting(room.rows()), &room.genesis).unwrap();
    reads(|| work(&mut rules)).1
}

#[test]
fn a_move_reads_only_a_few_pages_of_a_dispute_that_is_not_in_memory() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = scattered(&lie);
    let whole_bytes = room.rules.held_bytes();
    room.challenge(WATCHER, answer);
    let proof = room.play_to_proof(answer, &lie, (WATCHER, &honest));
    for (party, transaction) in [(RIVAL, Transaction::challenge(answer)), (WATCHER, proof)] {
        let read =
            read_cold(&mut room, |rules| _ = rules.transact(party.key(), &transaction).unwrap());
        assert!(read.rows <= MOST_ROWS, "{read:?}");
        assert!(read.bytes < 64 << 10 && read.bytes < whole_bytes / 2, "{read:?} of {whole_bytes}");
    }
}

/// The dearest transaction in a small dispute, where it does all the deferred steps: it reads the
/// answer too.
#[test]
fn a_proof_that_comes_after_every_other_game_is_lost_reads_only_a_few_rows() {
    let (honest, lie) = (Run::honest(), Run::lying(NODES - 1, 3));
    for parties in 10..50 {
        let mut room = Harness::with(GameParams { arity: 2, ..SETTINGS }, parties);
        let answer = room.sell(&lie);
        for stray in (RIVAL.0..parties).map(Party) {
            room.challenge(stray, answer);
            room.play_to_proof(answer, &lie, (stray, &Run::lying(stray.0 % NODES, stray.0 / 4)));
        }
        room.wait(25_000);
        room.challenge(WATCHER, answer);
        let proof = room.play_to_proof(answer, &lie, (WATCHER, &honest));
        room.wait(25_000);
        assert_eq!(room.overview().counts.open_games, 1);
        let read = read_cold(&mut room, |rules| _ = rules.transact(WATCHER.key(), &proof).unwrap());
        assert!(read.rows <= MOST_ROWS, "{read:?} among {parties}");
        room.must(WATCHER, proof);
        room.wait(0);
        assert_eq!(room.status(answer), Status::Overturned(By::Step));
        room.assert_at_rest();
    }
}

/// Attack 18. Anyone may ask, for nothing, and may name one answer any number of times.
#[test]
fn a_page_of_a_servers_pending_moves_ends_early_if_it_has_to_look_through_a_crowd() {
    let (room, answer) = scattered(&Run::honest());
    let page =
        ask!(room, PendingMoves { party: SERVER.key(), scope: Scope::Only(vec![answer; 2000]) });
    assert!(page.next.is_some_and(|read| read < 200), "{:?}", page.next);
}

#[test]
fn a_servers_pending_moves_are_found_without_reading_the_games_of_a_crowd_that_keeps_together() {
    let mut room = Harness::with(SETTINGS, 3003);
    let answer = room.sell(&Run::honest());
    (3..3003).for_each(|party| room.challenge(Party(party), answer));
    room.make_move(SERVER, answer, &Run::honest());
    room.wait(0);
    let query = Query::PendingMoves { party: SERVER.key(), scope: Scope::Only(vec![answer]) };
    let read = read_cold(&mut room, |rules| _ = rules.query(&query));
    // The dispute, and the pages with the server's game and with its stances.
    assert!(read.rows <= 3, "{read:?}");
}
