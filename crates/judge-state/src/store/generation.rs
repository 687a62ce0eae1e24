//! One database of the [state](super::state), and the directory that it is in.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::ops::Bound;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use fjall::{AbstractTree, Database, Keyspace, PersistMode, SeqNo};
use lsm_tree::Guard;
use parking_lot::Mutex;
use tollgate_rules::{FIRST_GAMES, Table};

use super::digest::{Digest, Digests, FILLER, Kept, Keys, combine, damaged, explain, loses_rows};
use super::directory::flush_directory;
use super::inspection::{check_files, inspect};
use super::key_filter::KeyFilter;
use super::recent_writes::{FoundWrites, RecentWrites};
use super::scrub::{Checks, Doubt};
use super::tuning::{open_database, options};
use super::undo::{Undo, UndoWriter};
use super::warming::warm;
use crate::Position;
use crate::host::{Anchor, Changes, Export, Row, Rows, TableNo};
use crate::state::{TABLES, with_changes};

pub const CHOSEN: &str = "chosen";
const POSITION: &str = "position";
const RECENT_WRITES: &str = "recent writes";
const ANCHOR: &str = "anchor";
/// The one that is being written, and one whose tables are on their way into files.
const USUAL_JOURNALS: usize = 2;
const FLUSH_POLL: Duration = Duration::from_millis(5);

/// What is written with each checkpoint's rows.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub position: Position,
    pub digests: Digests,
}

pub struct Generation {
    pub tables: Vec<Keyspace>,
    position: Keyspace,
    database: Database,
    /// Covers [`Table::Purchases`]. Whatever first reads or writes all of that table completes it.
    pub purchases: KeyFilter,
    /// Keeps an export from starting in the middle of a checkpoint.
    writing: Mutex<()>,
    /// What [`FIRST_GAMES`] was when files were last deleted.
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
        let (writing, forgotten_games) = Default::default();
        Ok(Self {
            tables,
            position,
            database,
            purchases: KeyFilter::new(),
            writing,
            forgotten_games,
            directory,
        })
    }

    /// Opens one that has been chosen, if its tables are all as of one checkpoint.
    ///
    /// It reads the rows of those that are under `small_bytes`, or whose [`RecentWrites`] do not show that.
    pub fn reopen(path: PathBuf, doubt: &Doubt, small_bytes: u64) -> io::Result<Self> {
        let mut found = inspect(&path, TABLES + 1)?;
        if doubt.exists()? {
            found.clear();
        }
        // Opening may merge a journal into the files, and a gap in it could then no longer be seen.
        doubt.raise()?;
        let generation = Self::open(path, true)?;
        let seal = generation.seal()?.ok_or_else(|| damaged("it has no checkpoint"))?;
        let kept = generation.kept().map_err(explain)?;
        let prove = |table: Table| {
            let mut found = Digest::default();
            for row in generation.rows(table, kept.keys(table), SeqNo::MAX) {
                let (key, value) = row?;
                found.add(&key, &value);
                generation.note_key(table, &key);
            }
            seal.digests[table as usize].require(found, table)?;
            if table == Table::Purchases {
                generation.purchases.complete();
            }
            check_files(&generation.tables[table as usize].tree).collect::<io::Result<()>>()
        };
        let unproven = generation.tables_to_read(&found, small_bytes)?;
        thread::scope(|scope| {
            let proofs = Vec::from_iter(unproven.iter().map(|&it| scope.spawn(move || prove(it))));
            proofs.into_iter().try_for_each(|proof| proof.join().expect("reading does not panic"))
        })?;
        doubt.clear()?;
        // This is how an operator has the last copy of the state taken as it is.
        if generation.anchor()?.is_some_and(|it| it.position.index < seal.position.index)
            && !generation.undo().exists()?
        {
            tracing::warn!(
                "the way back to the anchor is gone; the last checkpoint takes its place"
            );
            generation.position.remove(ANCHOR).map_err(explain)?;
        }
        Ok(generation)
    }

    fn tables_to_read(
        &self,
        found: &BTreeMap<OsString, FoundWrites>,
        small_bytes: u64,
    ) -> io::Result<Vec<Table>> {
        let Some((recorded, checkpoint)) = self.recent_writes()? else {
            return Ok(Table::ALL.into());
        };
        let must_read = |&table: &Table| {
            let keyspace = &self.tables[table as usize];
            let found = keyspace.path().file_name().and_then(|folder| found.get(folder));
            keyspace.disk_space() < small_bytes
                || !found.is_some_and(|found| recorded[table as usize].are(found, checkpoint))
        };
        Ok(Table::ALL.into_iter().filter(must_read).collect())
    }

    /// What the last checkpoint recorded, and the number of its batch.
    fn recent_writes(&self) -> io::Result<Option<([RecentWrites; TABLES], SeqNo)>> {
        let row = self.position.tree.get_internal_entry(RECENT_WRITES.as_bytes(), SeqNo::MAX);
        let row = row.map_err(|error| explain(error.into()))?;
        row.map(|row| Ok((borsh::from_slice(&row.value)?, row.key.seqno))).transpose()
    }

    pub fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        if table == Table::Purchases && self.purchases.rules_out(key) {
            return Ok(None);
        }
        Ok(self.tables[table as usize].get(key).map_err(explain)?.map(Bytes::from))
    }

    /// `table` has this key, or is about to.
    pub fn note_key(&self, table: Table, key: &[u8]) {
        if table == Table::Purchases {
            self.purchases.insert(key);
        }
    }

    /// Has the kernel load the rows that checks read. Proofs are large, and mostly for queries.
    pub fn warm(&self) {
        let is_read = |table: &Table| *table != Table::Proofs;
        warm(
            self.tables[Table::Purchases as usize].path(),
            Table::ALL.into_iter().filter(is_read).map(|table| self.tables[table as usize].path()),
        );
    }

    /// Reads the trees directly. One of `fjall`'s own snapshots would keep every later memtable in
    /// memory for as long as the export lasted; these iterators pin only what exists now.
    ///
    /// Each table's rows end in an error unless they are those that were written.
    pub fn export(self: Arc<Self>) -> io::Result<Export> {
        let writing = self.writing.lock();
        let Seal { position, digests } = self.seal()?.unwrap_or_default();
        let kept = self.kept().map_err(explain)?;
        let tables = Table::ALL.map(|table| {
            let mut rows = self.rows(table, kept.keys(table), self.now());
            let mut found = Some(Digest::default());
            let generation = self.clone();
            std::iter::from_fn(move || {
                let _files_stay = &generation;
                let Some(row) = rows.next() else {
                    return digests[table as usize].require(found.take()?, table).err().map(Err);
                };
                Some(row.map(|(key, value)| {
                    found.iter_mut().for_each(|found| found.add(&key, &value));
                    Row { table: table as TableNo, key, value }
                }))
            })
        });
        drop(writing);
        Ok(Export { position, rows: Box::new(tables.into_iter().flatten()) })
    }

    /// Checks every row, and then every file, in short steps.
    pub fn check_all(self: Arc<Self>) -> io::Result<Checks> {
        let generation = self.clone();
        let note =
            move |row: Row| generation.note_key(Table::ALL[usize::from(row.table)], &row.key);
        let rows = self.clone().export()?.rows.map(move |row| row.map(&note));
        // The caller stops at an error, so it gets this far only if the rows were right.
        let files = std::iter::once_with(move || {
            self.purchases.complete();
            (0..TABLES).flat_map(move |table| check_files(&self.tables[table].tree))
        });
        Ok(Box::new(rows.chain(files.flatten())))
    }

    /// Pruned rows that the anchor had are still in their files.
    pub fn export_anchor(self: Arc<Self>) -> io::Result<Rows> {
        let writing = self.writing.lock();
        let anchor = self.anchor()?.ok_or_else(|| damaged("it has no anchor"))?;
        let (kept, last) = (self.kept_at_anchor()?, self.position()?);
        let tables = Table::ALL.map(|table| {
            let generation = self.clone();
            self.rows(table, kept.keys(table), self.now()).map(move |row| {
                let _files_stay = &generation;
                row.map(|(key, value)| Row { table: table as TableNo, key, value })
            })
        });
        drop(writing);
        let changes = self.undo().changes(anchor.position.index..last.index, kept)?;
        Ok(with_changes(Box::new(tables.into_iter().flatten()), changes))
    }

    pub fn digest(&self) -> io::Result<u64> {
        Ok(combine(&self.seal()?.unwrap_or_default().digests))
    }

    pub fn anchor(&self) -> io::Result<Option<Anchor>> {
        let bytes = self.position.get(ANCHOR).map_err(explain)?;
        bytes.map(|bytes| borsh::from_slice(&bytes)).transpose()
    }

    pub fn set_anchor(&self, anchor: Anchor) -> io::Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncAll));
        batch.insert(&self.position, ANCHOR, borsh::to_vec(&anchor)?);
        batch.commit().map_err(explain)?;
        self.undo().forget_before(anchor.position.index)
    }

    fn undo(&self) -> Undo {
        Undo::of(&self.directory.path)
    }

    /// The rows that no file may be deleted with.
    fn kept_at_anchor(&self) -> io::Result<Kept> {
        let (now, last) = (self.kept().map_err(explain)?, self.position()?);
        let Some(anchor) = self.anchor()?.filter(|it| it.position.index < last.index) else {
            return Ok(now);
        };
        // Damage to that file must not cost a row that is in use.
        let then = self.undo().kept_at(anchor.position.index);
        Ok(Kept { first_games: then.first_games.min(now.first_games) })
    }

    /// Deletes the files that hold only rows which were pruned by the time of the anchor.
    pub fn forget_pruned(&self) -> io::Result<()> {
        let kept = self.kept_at_anchor()?;
        self.forget_games(kept.first_games).map_err(explain)
    }

    fn rows(
        &self,
        table: Table,
        keys: Keys,
        as_of: SeqNo,
    ) -> impl Iterator<Item = io::Result<(Bytes, Bytes)>> + Send + use<> {
        self.tables[table as usize].tree.range(keys, as_of, None).map(|row| {
            let (key, value) = row.into_inner().map_err(|error| explain(error.into()))?;
            Ok((key.into(), value.into()))
        })
    }

    pub fn scan(&self, table: Table, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        let keys = self.kept().map_err(explain)?.keys(table);
        self.rows(table, keys, self.now()).try_for_each(|row| row.map(|(_, value)| visit(&value)))
    }

    fn now(&self) -> SeqNo {
        self.database.visible_seqno()
    }

    pub fn position(&self) -> io::Result<Position> {
        Ok(self.seal()?.unwrap_or_default().position)
    }

    fn seal(&self) -> io::Result<Option<Seal>> {
        let bytes = self.position.get(POSITION).map_err(explain)?;
        bytes.map(|bytes| borsh::from_slice(&bytes)).transpose()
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
        let (last, kept) = (self.position()?, self.kept().map_err(explain)?);
        let mut undo = self.anchor()?.map(|_| self.undo().begin(last.index, kept)).transpose()?;
        let digests = self.digests_after(changes, undo.as_mut())?;
        undo.map(|undo| self.undo().finish(undo)).transpose()?;
        self.commit(changes, &Seal { position, digests })
    }

    pub fn commit(&self, changes: &Changes, seal: &Seal) -> io::Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncAll));
        let (mut writes, _) = self.recent_writes()?.unwrap_or_default();
        for (number, (table, writes)) in self.tables.iter().zip(&mut writes).enumerate() {
            let rows = changes.get(number).filter(|rows| !rows.is_empty());
            writes.advance(
                table.tree.get_highest_persisted_seqno(),
                rows.map(|_| self.database.seqno()),
            );
            for (key, value) in rows.into_iter().flatten() {
                match value {
                    Some(value) => batch.insert(table, &key[..], value.clone()),
                    None => batch.remove(table, &key[..]),
                }
            }
        }
        let purchases = changes.get(Table::Purchases as usize).into_iter().flatten();
        purchases.for_each(|(key, _)| self.purchases.insert(key));
        batch.insert(&self.position, RECENT_WRITES, borsh::to_vec(&writes)?);
        batch.insert(&self.position, POSITION, borsh::to_vec(seal)?);
        let _writing = self.writing.lock();
        batch.commit().map_err(explain)
    }

    /// Reads the rows that `changes` replace, delete or prune. Those that they write over go to `undo`.
    fn digests_after(
        &self,
        changes: &Changes,
        mut undo: Option<&mut UndoWriter>,
    ) -> io::Result<Digests> {
        let mut digests = self.seal()?.unwrap_or_default().digests;
        let before = self.kept().map_err(explain)?;
        let mut after = before;
        for (name, value) in changes.get(Table::Singles as usize).into_iter().flatten() {
            after.note(name, value.as_deref());
        }
        for (table, digest) in Table::ALL.into_iter().zip(&mut digests) {
            if let Some((from, to)) = before.first(table).zip(after.first(table))
                && from < to
            {
                let pruned = (Bound::Included(from.into()), Bound::Excluded(to.into()));
                for row in self.rows(table, pruned, self.now()) {
                    row.map(|(key, value)| digest.remove(&key, &value))?;
                }
            }
            for (key, value) in changes.get(table as usize).into_iter().flatten() {
                let old = self.get(table, key)?;
                undo.as_mut().map(|undo| undo.add(table, key, old.as_deref())).transpose()?;
                if after.contains(table, key) {
                    old.inspect(|old| digest.remove(key, old));
                    value.as_ref().inspect(|value| digest.add(key, value));
                }
            }
        }
        Ok(digests)
    }

    fn kept(&self) -> fjall::Result<Kept> {
        let mut kept = Kept::default();
        kept.note(FIRST_GAMES, self.tables[Table::Singles as usize].get(FIRST_GAMES)?.as_deref());
        Ok(kept)
    }

    /// Deletes the files that hold only pruned games. The newest may be among them, and `fjall` tells by
    /// that how much of its journal has been flushed. So a file with the [`FILLER`] takes its place. After a
    /// kill in between, the next checkpoint does all this again.
    fn forget_games(&self, first: u64) -> fjall::Result<()> {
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

    /// `fjall` deletes a journal once every table has a file as new as its last write there. A
    /// compaction may leave a table with no such file, if its last rows were deleted. A file with the
    /// [`FILLER`] then lets the journals go.
    pub fn release_journals(&self) -> fjall::Result<()> {
        if self.database.journal_count() > USUAL_JOURNALS {
            // `fjall` asks only for what holds the oldest journal, and rows that shared a file with
            // the filler could never be pruned.
            for keyspace in self.tables.iter().chain([&self.position]) {
                keyspace.rotate_memtable()?;
            }
            self.make_room()?;
            for table in Table::ALL.into_iter().filter(|&table| loses_rows(table)) {
                let table = &self.tables[table as usize];
                table.insert(FILLER, [])?;
                table.rotate_memtable()?;
            }
            self.make_room()?;
        }
        Ok(())
    }

    /// Sorts all that is in memory into files.
    #[cfg(test)]
    pub fn flush(&self) {
        for keyspace in self.tables.iter().chain([&self.position]) {
            keyspace.rotate_memtable_and_wait().unwrap();
        }
    }

    /// Has its files deleted once nobody reads them. Its mark goes now, since its successor may have
    /// begun to arrive first, and so have the lower number.
    pub fn retire(&self) -> io::Result<()> {
        fs::remove_file(self.directory.path.join(CHOSEN))?;
        flush_directory(&self.directory.path)?;
        self.directory.chosen.store(false, Ordering::Relaxed);
        Ok(())
    }

    pub fn choose(&self) -> io::Result<()> {
        let path = &self.directory.path;
        // If what follows fails, the marker may be durable even so, and then the files must stay.
        self.directory.chosen.store(true, Ordering::Relaxed);
        // `fjall` does not flush the names of its keyspaces' folders.
        flush_directory(&path.join("keyspaces"))?;
        File::create(path.join(CHOSEN))?.sync_all()?;
        path.ancestors().take(2).try_for_each(flush_directory)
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

        use crate::host::{Key, StateDisk};
        use crate::store::FileState;
        use crate::store::footprint::files_under;

        let directory = tempfile::tempdir().unwrap();
        let generation = Generation::open(directory.path().join("0"), false).unwrap();
        let answers = &generation.tables[Table::Answers as usize];
        let mut changes = vec![<_>::default(); TABLES];
        let row = |no: u64| (Key::new(&no.to_be_bytes()), Some(vec![1; 200].into()));
        changes[Table::Answers as usize] = (0..1000).map(row).collect();
        generation.checkpoint(&changes, Position::default()).unwrap();
        answers.rotate_memtable_and_wait().unwrap();
        generation.choose().unwrap();
        let files = files_under(answers.path());
        drop(generation);
        let cut_power = || {
            for file in files.iter().filter_map(|(path, _)| File::open(path).ok()) {
                fadvise(file, 0, None, Advice::DontNeed).unwrap();
            }
        };
        let from_disk = || {
            let counts = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
            counts.lines().find(|line| line.starts_with("read_bytes")).map(str::to_owned)
        };

        cut_power();
        let state = FileState::open(directory.path()).unwrap();
        let read = |no: u64| state.get(Table::Answers as TableNo, &no.to_be_bytes()).unwrap();
        let before = from_disk();
        assert!(read(500).is_some());
        assert_eq!(from_disk(), before);
        drop(state);

        // Proving the rows reads them too, but a large state's later ones push the earlier out.
        let generation = Generation::open(directory.path().join("0"), true).unwrap();
        cut_power();
        generation.warm();
        let before = from_disk();
        let answers = &generation.tables[Table::Answers as usize];
        assert!(answers.get(500_u64.to_be_bytes()).unwrap().is_some());
        assert_eq!(from_disk(), before);
    }

    #[test]
    fn a_write_that_failed_in_the_background_is_no_sign_of_a_failed_disk() {
        let why = crate::halt::Stopped::disk(&explain(fjall::Error::Poisoned)).to_string();
        assert!(why.contains("has room") && !why.contains("aside"), "{why}");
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
