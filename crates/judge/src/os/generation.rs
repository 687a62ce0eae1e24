//! One database of the [state](super::state), and the directory that it is in.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use std::{io, thread};

use fjall::{AbstractTree, Database, Keyspace, PersistMode, SeqNo};
use lsm_tree::Guard;
use parking_lot::Mutex;
use tollgate_rules::{FIRST_GAMES, FIRST_TOKENS, Table};

use super::tuning::{open_database, options};
use super::warming::warm;
use crate::Position;
use crate::host::{Changes, Export, Row, TableNo};

pub const CHOSEN: &str = "chosen";
const POSITION: &str = "position";
/// Looking for files of pruned tokens takes several flushes, so it waits for this many answers.
const FORGOTTEN_AT_ONCE: u64 = 1 << 14;
/// A key after every answer's, in each table of games. It is no part of the state.
const FILLER: &[u8] = &[0xff; 8];
const FLUSH_POLL: Duration = Duration::from_millis(5);

pub struct Generation {
    pub tables: Vec<Keyspace>,
    position: Keyspace,
    database: Database,
    /// Keeps an export from starting in the middle of a checkpoint.
    writing: Mutex<()>,
    /// What [`FIRST_TOKENS`] was when files were last deleted.
    forgotten: AtomicU64,
    /// The same for [`FIRST_GAMES`].
    forgotten_games: AtomicU64,
    /// Last, so that the database has closed before its files go.
    directory: Directory,
}

impl Generation {
    pub fn open(path: PathBuf, chosen: bool) -> io::Result<Self> {
        let directory = Directory { path, chosen: AtomicBool::new(chosen) };
        let database = open_database(&directory.path).map_err(explain)?;
        let keyspace =
            |name: &str, table| database.keyspace(name, || options(table)).map_err(explain);
        let tables =
            Table::ALL.map(|table| keyspace(&format!("table-{}", table as TableNo), table));
        let tables = tables.into_iter().collect::<io::Result<_>>()?;
        let position = keyspace(POSITION, Table::Singles)?;
        let (writing, forgotten, forgotten_games) = Default::default();
        Ok(Self { tables, position, database, writing, forgotten, forgotten_games, directory })
    }

    /// Has the kernel load the rows that checks read. Tokens and proofs are large, and mostly for queries.
    pub fn warm(&self) {
        let is_read =
            |table: &Table| !matches!(table, Table::Tokens | Table::KeptTokens | Table::Proofs);
        warm(
            self.tables[Table::Purchases as usize].path(),
            Table::ALL.into_iter().filter(is_read).map(|table| self.tables[table as usize].path()),
        );
    }

    /// Reads the trees directly. One of `fjall`'s own snapshots would keep every later memtable in
    /// memory for as long as the export lasted; these iterators pin only what exists now.
    pub fn export(self: Arc<Self>) -> io::Result<Export> {
        let writing = self.writing.lock();
        let position = self.position()?;
        // Which pruned rows are still in a file differs between replicas, and their hashes must not.
        let first_tokens = self.first_kept(FIRST_TOKENS).map_err(explain)?.to_be_bytes();
        let first_games = self.first_kept(FIRST_GAMES).map_err(explain)?.to_be_bytes();
        let trees = Table::ALL.map(|table| {
            let tree = &self.tables[table as usize].tree;
            if Table::GAMES.contains(&table) {
                return tree.range(&first_games[..]..FILLER, self.now(), None);
            }
            let from = if table == Table::Tokens { &first_tokens[..] } else { &[] };
            tree.range(from.., self.now(), None)
        });
        drop(writing);
        let rows = (0..).zip(trees).flat_map(|(table, rows)| rows.map(move |row| (table, row)));
        let rows = rows.map(move |(table, row)| {
            let _files_stay = &self;
            let (key, value) = row.into_inner().map_err(|error| explain(error.into()))?;
            Ok(Row { table, key: key.into(), value: value.into() })
        });
        Ok(Export { position, rows: Box::new(rows) })
    }

    fn now(&self) -> SeqNo {
        self.database.visible_seqno()
    }

    pub fn position(&self) -> io::Result<Position> {
        let bytes = self.position.get(POSITION).map_err(explain)?;
        bytes.map_or(Ok(Position::default()), |bytes| borsh::from_slice(&bytes))
    }

    /// Sees the last checkpoint out of memory. `fjall` would let four wait for their turn to be
    /// sorted into files, and even then keep each for readers of the past until another had filled.
    pub fn make_room(&self) -> fjall::Result<()> {
        while self.tables.iter().any(|table| table.tree.sealed_memtable_count() > 0) {
            // This fails if they never will be sorted.
            self.database.persist(PersistMode::Buffer)?;
            thread::sleep(FLUSH_POLL);
        }
        // Only an export reads the past, and once it has started it holds what it needs.
        let _writing = self.writing.lock();
        for table in &self.tables {
            table.tree.get_version_history_lock().maintenance(table.path(), self.now())?;
        }
        Ok(())
    }

    pub fn checkpoint(&self, changes: &Changes, position: Position) -> io::Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncAll));
        for (table, rows) in self.tables.iter().zip(changes) {
            for (key, value) in rows {
                match value {
                    Some(value) => batch.insert(table, &key[..], value.clone()),
                    None => batch.remove(table, &key[..]),
                }
            }
        }
        batch.insert(&self.position, POSITION, borsh::to_vec(&position)?);
        let _writing = self.writing.lock();
        batch.commit().map_err(explain)
    }

    fn first_kept(&self, name: &[u8]) -> fjall::Result<u64> {
        let key = self.tables[Table::Singles as usize].get(name)?;
        Ok(key.and_then(|key| key[..].try_into().ok()).map_or(0, u64::from_be_bytes))
    }

    /// Deletes the files that hold only pruned tokens. The newest stays even so, since `fjall` tells
    /// by it how much of its journal has been flushed.
    pub fn forget_tokens(&self) -> fjall::Result<()> {
        let (first, tokens) =
            (self.first_kept(FIRST_TOKENS)?, &self.tables[Table::Tokens as usize]);
        if first >= self.forgotten.load(Ordering::Relaxed) + FORGOTTEN_AT_ONCE
            && let Some(last) = tokens.last_key_value()
        {
            self.forgotten.store(first, Ordering::Relaxed);
            tokens.tree.drop_range(..last.key()?.min(first.to_be_bytes().into()))?;
        }
        Ok(())
    }

    /// Deletes the files that hold only pruned games. Answers are not settled in order, so the newest
    /// file may be among them. A file with the [`FILLER`] then takes its place. After a kill in
    /// between, the next checkpoint does all this again.
    pub fn forget_games(&self) -> fjall::Result<()> {
        let first = self.first_kept(FIRST_GAMES)?;
        if self.forgotten_games.swap(first, Ordering::Relaxed) < first {
            let flush = |table: &Keyspace| table.rotate_memtable().and_then(|_| self.make_room());
            for table in Table::GAMES.map(|table| &self.tables[table as usize]) {
                flush(table)?;
                table.tree.drop_range(..first.to_be_bytes())?;
                table.insert(FILLER, [])?;
                flush(table)?;
            }
        }
        Ok(())
    }

    /// Has its files deleted once nobody reads them.
    pub fn retire(&self) {
        self.directory.chosen.store(false, Ordering::Relaxed);
    }

    pub fn choose(&self) -> io::Result<()> {
        let path = &self.directory.path;
        // If what follows fails, the marker may be durable even so, and then the files must stay.
        self.directory.chosen.store(true, Ordering::Relaxed);
        File::create(path.join(CHOSEN))?.sync_all()?;
        path.ancestors().take(2).try_for_each(|directory| File::open(directory)?.sync_all())
    }
}

pub fn explain(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error,
        fjall::Error::Locked => {
            io::Error::new(io::ErrorKind::ResourceBusy, "another replica is using it")
        }
        fjall::Error::Poisoned => {
            io::Error::other("an earlier write to the state failed, perhaps for lack of room")
        }
        other => io::Error::new(io::ErrorKind::InvalidData, format!("damaged state: {other}")),
    }
}

struct Directory {
    path: PathBuf,
    chosen: AtomicBool,
}

impl Drop for Directory {
    fn drop(&mut self) {
        if !self.chosen.load(Ordering::Relaxed) {
            // Whatever this leaves behind goes at the next start.
            let _ = fs::remove_dir_all(&self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_that_has_left_the_first_level_is_loaded_before_any_claim_needs_it() {
        let directory = tempfile::tempdir().unwrap();
        let open = || Generation::open(directory.path().join("0"), true).unwrap();
        let generation = open();
        let purchases = &generation.tables[Table::Purchases as usize];
        purchases.insert("key", "value").unwrap();
        purchases.rotate_memtable_and_wait().unwrap();
        while purchases.tree.l0_run_count() > 0 {
            thread::sleep(FLUSH_POLL);
        }
        drop(generation);
        assert!(open().tables[Table::Purchases as usize].tree.pinned_filter_size() > 0);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn an_answer_is_not_read_from_the_disk_by_the_first_check_after_a_power_cut() {
        use rustix::fs::{Advice, fadvise};

        use crate::host::StateDisk;
        use crate::os::FileState;
        use crate::os::footprint::files_under;

        let directory = tempfile::tempdir().unwrap();
        let generation = Generation::open(directory.path().join("0"), false).unwrap();
        let answers = &generation.tables[Table::Answers as usize];
        (0..1000u64).for_each(|no| answers.insert(no.to_be_bytes(), [1; 200]).unwrap());
        answers.rotate_memtable_and_wait().unwrap();
        generation.choose().unwrap();
        let files = files_under(answers.path());
        drop(generation);
        for file in files.iter().filter_map(|(path, _)| File::open(path).ok()) {
            fadvise(file, 0, None, Advice::DontNeed).unwrap();
        }

        let state = FileState::open(directory.path()).unwrap();
        let from_disk = || {
            let counts = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
            counts.lines().find(|line| line.starts_with("read_bytes")).map(str::to_owned)
        };
        let read = |no: u64| state.get(Table::Answers as TableNo, &no.to_be_bytes()).unwrap();
        let before = from_disk();
        assert!(read(500).is_some());
        assert_eq!(from_disk(), before);
    }

    #[test]
    fn rows_that_are_in_a_file_leave_memory_by_the_next_checkpoint() {
        let directory = tempfile::tempdir().unwrap();
        let generation = Generation::open(directory.path().join("0"), false).unwrap();
        let table = &generation.tables[0];
        table.insert("key", "value").unwrap();
        let rows = Arc::downgrade(&table.tree.active_memtable());
        table.rotate_memtable().unwrap();
        // The thread that wrote the file may take a moment more to let go.
        let has_left = |_| {
            generation.checkpoint(&Changes::new(), Position::default()).unwrap();
            generation.make_room().unwrap();
            thread::sleep(FLUSH_POLL);
            rows.strong_count() == 0
        };
        assert!((0..1000).any(has_left));
    }
}
