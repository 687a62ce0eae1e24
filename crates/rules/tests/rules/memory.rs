//! What the rules say that they hold in memory and have left to save. A replica's limits rest on it.

use bytes::Bytes;
use tollgate_protocol::{AnswerNo, Transaction};
use tollgate_rules::{MemoryStore, Store, Table};

use crate::harness::*;
use crate::toy::Run;

const ACCOUNT_BYTES: usize = 512;

/// Once it is closed, it lets go of whatever is written to it.
#[derive(Default)]
struct Sink {
    rows: MemoryStore,
    is_closed: bool,
}

impl Store for Sink {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.rows.get(table, key)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        if !self.is_closed {
            self.rows.put(table, key, value);
        }
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.rows.delete(table, key);
    }

    fn scan(&self, table: Table, visit: impl FnMut(&[u8])) {
        self.rows.scan(table, visit);
    }
}

/// So many answers, each with so many games, of which the first is two rounds in.
fn storm(answers: u64, games: u32) -> Harness<Sink> {
    let mut room = Harness::over(Sink::default(), SETTINGS, RIVAL.0 + games);
    let honest = Run::honest();
    for _ in 0..answers {
        let answer = room.sell(&honest);
        room.challenge(WATCHER, answer);
        room.stop_following();
        (RIVAL.0 + 1..RIVAL.0 + games).for_each(|party| room.challenge(Party(party), answer));
        for party in [SERVER, WATCHER, SERVER] {
            assert!(room.make_move(party, answer, &honest));
            room.wait(0);
        }
    }
    room
}

#[test]
fn the_memory_that_disputes_are_said_to_hold_is_within_a_tenth_of_what_shedding_them_frees() {
    for (answers, games) in [(64, 1), (1, 700)] {
        let mut room = storm(answers, games);
        room.rules.events();
        room.rules.store_mut().is_closed = true;
        let said = room.rules.held_bytes() as i64;
        let freed = -allocation_counter::measure(|| room.rules.shed(0)).bytes_current;
        assert!((said - freed).abs() < freed / 10, "{said} were said, and {freed} freed");
        assert_eq!(room.rules.held_bytes(), 0);
    }
}

#[test]
fn each_follower_counts_for_eight_bytes() {
    let mut room = Harness::with(SETTINGS, 104);
    let answer = room.sell(&Run::honest());
    room.challenge(WATCHER, answer);
    let before = room.rules.held_bytes();
    (RIVAL.0..104).for_each(|party| room.challenge(Party(party), answer));
    assert_eq!(room.rules.held_bytes() - before, 100 * 8);
}

#[test]
fn shedding_stops_as_soon_as_the_disputes_fit() {
    let mut room = storm(20, 1);
    let held = room.rules.held_bytes();
    room.rules.shed(held);
    assert_eq!(room.rules.held_bytes(), held);
    room.rules.shed(held / 2);
    assert!((held / 2 - held / 20..=held / 2).contains(&room.rules.held_bytes()));
}

#[test]
fn saving_ahead_does_no_more_than_it_must_and_leaves_the_accounts_for_last() {
    let mut room = storm(20, 1);
    // The user, the server, the watcher and a rival that has only staked.
    let accounts = 4 * ACCOUNT_BYTES;
    let disputes = room.rules.unsaved_dispute_bytes();
    assert_eq!(room.rules.unsaved_bytes(), disputes + accounts);
    for (left, disputes_left) in [(disputes / 2 + accounts, disputes / 2), (accounts / 2, 0)] {
        room.rules.save_ahead(left);
        assert_eq!(room.rules.unsaved_bytes(), left);
        assert_eq!(room.rules.unsaved_dispute_bytes(), disputes_left);
    }
    assert!(room.rules.held_bytes() > disputes / 2, "what is open stays in memory");
}

#[test]
fn a_refused_move_leaves_nothing_to_save() {
    let mut room = storm(1, 1);
    room.rules.save();
    assert!(room.transact(WATCHER, &Transaction::challenge(AnswerNo(0))).is_err());
    assert_eq!(room.rules.unsaved_bytes(), 0);
}
