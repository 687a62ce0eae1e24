//! What a game costs the store.

use bytes::Bytes;
use tollgate_protocol::{By, Status};
use tollgate_rules::{MemoryStore, Store, Table};

use crate::harness::*;
use crate::toy::Run;

/// Notes the table of each row that is written or deleted.
#[derive(Clone, Default)]
struct Recording {
    rows: MemoryStore,
    written: Vec<Table>,
    /// The keys of the rows that were written to the tables that are pruned.
    game_keys: Vec<Vec<u8>>,
    is_readable: bool,
}

impl Store for Recording {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        assert!(self.is_readable, "a row of {table:?} was read");
        self.rows.get(table, key)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.written.push(table);
        self.game_keys.extend(Table::GAMES.contains(&table).then(|| key.to_vec()));
        self.rows.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.written.push(table);
        self.rows.delete(table, key);
    }

    fn scan(&self, table: Table, visit: impl FnMut(&[u8])) {
        self.rows.scan(table, visit);
    }
}

fn room() -> Harness<Recording> {
    Harness::over(Recording { is_readable: true, ..Recording::default() }, SETTINGS, 5)
}

fn take_written(room: &mut Harness<Recording>) -> Vec<Table> {
    let mut written = std::mem::take(&mut room.rules.store_mut().written);
    written.retain(|table| !matches!(table, Table::Singles | Table::Accounts));
    written.sort();
    written
}

#[test]
fn a_game_that_is_over_before_the_next_save_writes_only_its_outcome_and_leaves_memory_at_once() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    for mut room in [room(), room().without_duels()] {
        let answer = room.sell(&lie);
        take_written(&mut room);
        room.challenge(WATCHER, answer);
        room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
        assert_eq!(room.status(answer), Status::Overturned(By::Step));
        room.rules.shed(usize::MAX);
        assert_eq!(room.rules.held_bytes(), 0);
        room.rules.save();
        assert_eq!(take_written(&mut room), [Table::Answers, Table::Stories, Table::Proofs]);
    }
}

#[test]
fn a_game_that_stalls_is_written_once_and_its_next_pick_reads_nothing() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    for (mut room, written) in [
        (room(), &[Table::Disputes][..]),
        (room().without_duels(), &[Table::Disputes, Table::Dissections]),
    ] {
        let answer = room.sell(&lie);
        take_written(&mut room);
        room.challenge(WATCHER, answer);
        assert!(room.make_move(SERVER, answer, &lie));
        room.rules.save();
        assert_eq!(take_written(&mut room), written);
        room.wait(1000);
        room.rules.save();
        assert_eq!(take_written(&mut room), []);
        room.rules.store_mut().is_readable = false;
        assert!(room.make_move(WATCHER, answer, &honest));
    }
}

/// A store prunes these tables by key, so a row under any other key could vanish in mid-game.
#[test]
fn every_row_of_a_game_has_a_key_that_begins_with_its_answers_number() {
    let store = Recording { is_readable: true, ..Recording::default() };
    let mut room = Harness::over(store, SETTINGS, 20);
    let honest = Run::honest();
    room.sell(&honest);
    let answer = room.sell(&honest);
    for liar in (3..20).map(Party) {
        room.challenge(liar, answer);
        room.play_to_proof(answer, &honest, (liar, &Run::lying(liar.0, 1)));
        room.rules.save();
    }
    let keys = &room.rules.store().game_keys;
    assert!(keys.iter().all(|key| key.starts_with(&answer.0.to_be_bytes())));
    // Those of a page, a dissection and a reply.
    assert!([25, 40, 47].iter().all(|&bytes| keys.iter().any(|key| key.len() == bytes)));
}
