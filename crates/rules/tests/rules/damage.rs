//! A replica whose disk fails stops and says why. The rules must return for it to do that.

use std::cell::Cell;

use bytes::Bytes;
use tollgate_protocol::{AnswerRef, Credits, Query, Scope, Transaction, encode};
use tollgate_rules::{MemoryStore, Rules, Store, Table};

use crate::harness::*;
use crate::toy::Run;

/// No row of one table can be read, once it has been named.
struct Damaged<'a> {
    rows: MemoryStore,
    table: &'a Cell<Option<Table>>,
    admits_it: bool,
}

impl Store for Damaged<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.rows.get(table, key).filter(|_| Some(table) != self.table.get())
    }

    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.rows.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.rows.delete(table, key);
    }

    fn scan(&self, table: Table, visit: impl FnMut(&[u8])) {
        if Some(table) != self.table.get() {
            self.rows.scan(table, visit);
        }
    }

    fn has_failed(&self) -> bool {
        self.admits_it
    }
}

/// Does all that reads an answer's row or a dissection's, in the middle of a game.
fn play_without(mut room: Harness, table: Table, admits_it: bool) {
    let (honest, lie) = (Run::honest(), Run::lying(6, 20));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    let dissection = room.next_move(SERVER, answer, &lie).unwrap();
    room.must(SERVER, dissection.clone());
    let pick = room.next_move(WATCHER, answer, &honest).unwrap();
    let id = AnswerRef::Id(room.answer(answer).receipt.id);

    let damage = Cell::new(Some(table));
    let mut open =
        || Rules::open(Damaged { rows: room.rows(), table: &damage, admits_it }, &room.genesis);
    // A replica that finds the damage on opening goes no further.
    open().unwrap();
    damage.set(None);
    let mut rules = open().unwrap();
    damage.set(Some(table));
    rules.query(&Query::Answer { answer: id, games_from: 0 });
    rules.query(&Query::PendingMoves { party: WATCHER.key(), scope: Scope::From(answer) });
    let _ = rules.transact(SERVER.key(), &dissection);
    let _ = rules.transact(WATCHER.key(), &pick);
    rules.tick(SETTINGS.max_tick_ms);
}

#[test]
fn a_row_that_a_failed_disk_hides_causes_no_panic() {
    for table in Table::ALL {
        play_without(Harness::new(), table, true);
        play_without(Harness::new().without_duels(), table, true);
    }
}

#[test]
fn a_failed_disk_causes_no_panic_on_opening_while_a_crowds_clocks_are_being_started() {
    let (mut room, lie) = (Harness::with(SETTINGS, 200), Run::lying(7, 7));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.stop_following();
    (RIVAL.0..200).for_each(|party| room.challenge(Party(party), answer));
    // More games wait for this dissection than one transaction tells of it.
    assert!(room.make_move(SERVER, answer, &lie));
    for table in Table::ALL {
        let damage = Cell::new(Some(table));
        let store = Damaged { rows: room.rows(), table: &damage, admits_it: true };
        Rules::open(store, &room.genesis).unwrap();
    }
}

#[test]
fn a_dispute_that_a_failed_disk_may_hide_is_not_begun_again() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    let damage = Cell::new(Some(Table::Stories));
    let store = Damaged { rows: room.rows(), table: &damage, admits_it: true };
    let mut rules = Rules::open(store, &room.genesis).unwrap();
    assert!(rules.transact(WATCHER.key(), &Transaction::challenge(answer)).is_err());
}

#[test]
#[should_panic = "a row of Dissections has gone missing"]
fn a_row_missing_from_a_sound_disk_is_a_broken_invariant() {
    play_without(Harness::new().without_duels(), Table::Dissections, false);
}

#[test]
#[should_panic = "a row of Disputes has gone missing"]
fn a_duel_missing_from_a_sound_disk_is_a_broken_invariant() {
    play_without(Harness::new(), Table::Disputes, false);
}

#[test]
#[should_panic = "credits are conserved"]
fn a_ledger_that_does_not_add_up_stops_the_replica_at_the_next_payment() {
    let mut room = Harness::new();
    let (mut rows, issued) = (room.rows(), room.overview().issued);
    rows.put(Table::Singles, b"supply", encode(&(issued, Credits(1))).into());
    room.rules = Rules::open(rows, &room.genesis).unwrap();
    room.sell(&Run::honest());
}

#[test]
#[should_panic = "a row of Pages has gone missing"]
fn a_store_is_taken_to_be_sound_unless_it_says_otherwise() {
    MemoryStore::default().get_kept(Table::Pages, b"key");
}
