//! Disputes of many pages, and what they cost in memory and in rows read.

use std::cell::RefCell;
use std::ops::ControlFlow;

use bytes::Bytes;
use tollgate_protocol::{Act, AnswerNo, By, Query, Refusal, Reply, Scope, Status, Turn};
use tollgate_rules::{MemoryStore, Rules, Store, Table};

use crate::courtroom::*;
use crate::toy::Run;

const CROWD: u32 = 700;

/// In no order of account, so that pages split in the middle.
fn crowd() -> impl Iterator<Item = Party> {
    (0..CROWD).map(|place| Party(5 + place * 263 % CROWD))
}

/// The crowd challenges, and each heads for a step of its own, where it falls silent. Every act is
/// made by `make`.
fn scatter(
    room: &mut Courtroom,
    answer: AnswerNo,
    run: &Run,
    mut make: impl FnMut(&mut Courtroom, Party, Act),
) {
    crowd().for_each(|party| make(room, party, Act::Challenge { answer }));
    for round in 0..8 {
        while let Some(dissection) = room.next_move(SERVER, answer, run) {
            make(room, SERVER, dissection);
        }
        for party in crowd() {
            let Turn::Pick(roots) = room.duties(party, answer).remove(0).turn else { continue };
            let choice = party.0.wrapping_mul(0x9e37_79b9).rotate_left(4 + 4 * round);
            let round = room.duties(party, answer)[0].round;
            let segment = (choice as usize % (roots.len() + 1)) as u8;
            make(room, party, Act::Pick { answer, round, segment });
        }
    }
}

fn scattered(run: &Run) -> (Courtroom, AnswerNo) {
    let mut room = Courtroom::with(SETTINGS, 5 + CROWD);
    let answer = room.sell(run);
    scatter(&mut room, answer, run, |room, party, act| _ = room.must(party, act));
    (room, answer)
}

#[test]
fn a_judge_that_keeps_nothing_in_memory_rules_as_one_that_keeps_everything() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    for (run, patience_ms) in [(&lie, 0), (&lie, 40_010), (&honest, 200_000)] {
        let [kept, shed] = [usize::MAX, 0].map(|most_bytes| {
            let mut room = Courtroom::with(SETTINGS, 5 + CROWD);
            let answer = room.sell(run);
            let wait = |room: &mut Courtroom, ms| {
                let until = room.rules.now().after(ms);
                while room.rules.now() < until || room.rules.has_chores() {
                    room.rules.shed(most_bytes);
                    room.rules.tick(until.since(room.rules.now()));
                }
            };
            let make = |room: &mut Courtroom, party, act| {
                room.rules.shed(most_bytes);
                room.must(party, act);
            };
            scatter(&mut room, answer, run, make);
            wait(&mut room, patience_ms);
            if room.act(WATCHER, &Act::Challenge { answer }).is_ok() {
                while let Some((party, act)) = [(SERVER, run), (WATCHER, &honest)]
                    .into_iter()
                    .find_map(|(party, run)| Some((party, room.next_move(party, answer, run)?)))
                {
                    make(&mut room, party, act);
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
    let (mut steady, mut eager) = (scattered(&lie).0, Courtroom::with(SETTINGS, 5 + CROWD));
    let (answer, mut acts) = (eager.sell(&lie), 0);
    scatter(&mut eager, answer, &lie, |room, party, act| {
        room.must(party, act);
        acts += 1;
        room.rules.save_ahead(room.rules.unsaved_bytes() / 8 * (acts % 9));
        if acts % 97 == 0 {
            room.rules = Rules::open(room.rows(), &room.genesis).unwrap();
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
    assert_eq!(room.refusal(Party(5), &Act::Challenge { answer }), Refusal::GameOver);
    assert_eq!(room.rules.held_bytes(), 0);

    room.challenge(WATCHER, answer);
    assert!(matches!(room.duties(WATCHER, answer)[0].turn, Turn::Pick(_)));
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
}

/// Keeps the length of each row that is read.
struct Counting(MemoryStore, RefCell<Vec<usize>>);

/// The rows that `work` reads in a judge that has just been restarted.
fn rows_read(room: &mut Courtroom, work: impl FnOnce(&mut Rules<Counting>)) -> Vec<usize> {
    let mut rules = Rules::open(Counting(room.rows(), RefCell::default()), &room.genesis).unwrap();
    rules.store().1.take();
    work(&mut rules);
    rules.store().1.take()
}

impl Store for Counting {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.0.get(table, key).inspect(|row| self.1.borrow_mut().push(row.len()))
    }

    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.0.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0.delete(table, key);
    }

    fn scan(&self, table: Table, from: &[u8], visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>) {
        self.0.scan(table, from, visit);
    }
}

#[test]
fn a_move_reads_only_a_few_pages_of_a_dispute_that_is_not_in_memory() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = scattered(&lie);
    let whole_bytes = room.rules.held_bytes();
    room.challenge(WATCHER, answer);
    let proof = room.play_to_proof(answer, &lie, (WATCHER, &honest));
    for (party, act) in [(RIVAL, Act::Challenge { answer }), (WATCHER, proof)] {
        let rows = rows_read(&mut room, |rules| _ = rules.act(party.key(), &act).unwrap());
        assert!(rows.len() <= 8, "{rows:?}");
        let read_bytes: usize = rows.iter().sum();
        assert!(
            read_bytes < 64 << 10 && read_bytes < whole_bytes / 2,
            "{read_bytes} of {whole_bytes}"
        );
    }
}

/// Attack 18. Anyone may ask, for nothing, and may name one answer any number of times.
#[test]
fn a_page_of_a_servers_duties_ends_early_if_it_has_to_look_through_a_crowd() {
    let (room, answer) = scattered(&Run::honest());
    let page = ask!(room, Duties { party: SERVER.key(), scope: Scope::Only(vec![answer; 2000]) });
    assert!(page.next.is_some_and(|read| read < 200), "{:?}", page.next);
}

#[test]
fn a_servers_duties_are_found_without_reading_the_games_of_a_crowd_that_keeps_together() {
    let mut room = Courtroom::with(SETTINGS, 3003);
    let answer = room.sell(&Run::honest());
    (3..3003).for_each(|party| room.challenge(Party(party), answer));
    room.make_move(SERVER, answer, &Run::honest());
    room.wait(0);
    let query = Query::Duties { party: SERVER.key(), scope: Scope::Only(vec![answer]) };
    let rows = rows_read(&mut room, |rules| _ = rules.query(&query));
    assert!(rows.len() <= 2, "{rows:?}");
}
