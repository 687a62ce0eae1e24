//! The rules' rows in `fjall`, a log-structured merge tree.
//!
//! Each snapshot is received into a database of its own, a *generation*, in a numbered directory.
//! To install it is to create the file `chosen` there, and then to remove its predecessor's. A crash
//! in between leaves two, and either will do, since nothing yet rests on the new one. The highest chosen
//! generation is the state, and every other is deleted when it is no longer read, or at the next start.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use bytes::Bytes;
use parking_lot::RwLock;
use tollgate_rules::Table;

use super::digest::{Digests, FILLER, Kept, combine, damaged, explain, loses_rows};
use super::directory::create_private_directory;
use super::generation::{CHOSEN, Generation, Seal};
use super::scrub::{Doubt, FIRST_PAUSE, Scrub};
use crate::Position;
use crate::host::{Anchor, Changes, Export, Row, Rows, Staged, StateDisk, TableNo};

/// How much of a snapshot is gathered in memory to make one file.
const RUN_BYTES: usize = 32 << 20;

/// A start reads every row of a table whose files are smaller than this, since that takes little time.
const SMALL_TABLE_BYTES: u64 = 32 << 20;

/// This file is there until the first generation has been chosen.
const UNFINISHED: &str = "unfinished";
/// While this file is there, the state is not opened. It says why.
const DEVIANT: &str = "deviant";
/// A process that has been killed may take a moment to let go of its lock.
const LOCK_PATIENCE: Duration = Duration::from_millis(200);

/// A [`StateDisk`] in one directory.
pub struct FileState {
    /// First, so that it has stopped reading before the lock is given up.
    scrub: Scrub,
    doubt: Doubt,
    directory: PathBuf,
    current: Arc<RwLock<Arc<Generation>>>,
    next_number: AtomicU64,
    _lock: Lock,
}

impl FileState {
    /// Fails unless all tables are as of one checkpoint. Damage inside a large table may be found only
    /// later: by the first read that meets it, or by a scrub in the background, which fails the next call.
    pub fn open(directory: &Path) -> io::Result<Self> {
        Self::open_with(directory, SMALL_TABLE_BYTES, FIRST_PAUSE)
    }

    pub(super) fn open_with(
        directory: &Path,
        small_table_bytes: u64,
        scrub_after: Duration,
    ) -> io::Result<Self> {
        create_private_directory(directory)?;
        let lock = Lock::take(directory)?;
        let deviant = directory.join(DEVIANT);
        if deviant.try_exists()? {
            let why = format!("{} says: {}", deviant.display(), fs::read_to_string(&deviant)?);
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
        let mut numbers = vec![];
        for entry in fs::read_dir(directory)? {
            numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        let path = |number: u64| directory.join(number.to_string());
        let mut chosen = None;
        for &number in &numbers {
            chosen = chosen.max(path(number).join(CHOSEN).try_exists()?.then_some(number));
        }
        let unfinished = directory.join(UNFINISHED);
        if chosen.is_none() && !numbers.is_empty() && !unfinished.try_exists()? {
            return Err(damaged(format_args!("no folder in {} is chosen", directory.display())));
        }
        let began_at = Instant::now();
        let doubt = Doubt::in_directory(directory);
        let reopen = |number| Generation::reopen(path(number), &doubt, small_table_bytes);
        let found = chosen.map(reopen).transpose()?;
        tracing::info!("checked the state in {:.1?}", began_at.elapsed());
        for stale in numbers.into_iter().filter(|&number| Some(number) != chosen) {
            fs::remove_dir_all(path(stale))?;
        }
        let generation = match found {
            Some(generation) => generation,
            None => {
                File::create(&unfinished)?;
                lock.0.sync_all()?;
                let generation = Generation::open(path(0), false)?;
                generation.commit(&Changes::new(), &Seal::default())?;
                generation.purchases.complete();
                generation
            }
        };
        generation.choose()?;
        if unfinished.try_exists()? {
            fs::remove_file(unfinished)?;
        }
        generation.warm();
        let current = Arc::new(RwLock::new(Arc::new(generation)));
        let scrubbed = current.clone();
        let all_rows = move || {
            let generation = scrubbed.read().clone();
            generation.check_all()
        };
        Ok(Self {
            scrub: Scrub::start(scrub_after, doubt.clone(), all_rows)?,
            doubt,
            directory: directory.to_owned(),
            current,
            next_number: AtomicU64::new(chosen.unwrap_or(0) + 1),
            _lock: lock,
        })
    }

    fn current(&self) -> Arc<Generation> {
        self.current.read().clone()
    }
}

impl StateDisk for FileState {
    fn position(&self) -> io::Result<Position> {
        self.current().position()
    }

    fn get(&self, table: TableNo, key: &[u8]) -> io::Result<Option<Bytes>> {
        // Anyone can ask for the answer whose number has this key.
        if key == FILLER && loses_rows(Table::ALL[usize::from(table)]) {
            return Ok(None);
        }
        self.scrub.check()?;
        self.doubt.raise_on_error(self.current.read().get(Table::ALL[usize::from(table)], key))
    }

    fn scan(&self, table: TableNo, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        self.current().scan(Table::ALL[usize::from(table)], visit)
    }

    fn checkpoint(&self, changes: &Changes, position: Position) -> io::Result<()> {
        self.scrub.check()?;
        let generation = self.current();
        self.doubt.raise_on_error(generation.checkpoint(changes, position))?;
        self.doubt.raise_on_error(generation.make_room().map_err(explain))?;
        generation.release_journals().map_err(explain)?;
        generation.forget_pruned()
    }

    fn digest(&self) -> io::Result<u64> {
        self.current().digest()
    }

    fn anchor(&self) -> io::Result<Option<Anchor>> {
        self.current().anchor()
    }

    fn set_anchor(&self, anchor: Anchor) -> io::Result<()> {
        let generation = self.current();
        generation.set_anchor(anchor)?;
        generation.forget_pruned()
    }

    fn export_anchor(&self) -> io::Result<Rows> {
        self.current().export_anchor()
    }

    fn export(&self) -> io::Result<Export> {
        let Export { position, rows } = self.current().export()?;
        let doubt = self.doubt.clone();
        Ok(Export { position, rows: Box::new(rows.map(move |row| doubt.raise_on_error(row))) })
    }

    fn without_pruned(&self, rows: Rows) -> Rows {
        let mut kept = Kept::default();
        Box::new(rows.filter(move |row| row.as_ref().map_or(true, |row| kept.admit(row))))
    }

    fn condemn(&self, why: &str) -> io::Result<()> {
        fs::write(self.directory.join(DEVIANT), why)?;
        File::open(&self.directory)?.sync_all()
    }

    fn stage(&self) -> io::Result<Box<dyn Staged>> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let generation = Generation::open(self.directory.join(number.to_string()), false)?;
        Ok(Box::new(Incoming {
            generation,
            current: self.current.clone(),
            run: vec![],
            bytes: 0,
            kept: Kept::default(),
            digests: Digests::default(),
        }))
    }
}

/// Keeps a second process from touching any generation, even one that `fjall` has not locked.
struct Lock(File);

impl Lock {
    fn take(directory: &Path) -> io::Result<Self> {
        let (directory, until) = (File::open(directory)?, Instant::now() + LOCK_PATIENCE);
        loop {
            match directory.try_lock() {
                Ok(()) => return Ok(Self(directory)),
                Err(TryLockError::Error(error)) => return Err(error),
                Err(_) if Instant::now() >= until => return Err(explain(fjall::Error::Locked)),
                Err(_) => thread::sleep(LOCK_PATIENCE / 10),
            }
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough while a child process that is being started has a copy.
        let _ = self.0.unlock();
    }
}

/// Sorted rows go straight into the trees' files, past the journal and the memtables.
struct Incoming {
    generation: Generation,
    current: Arc<RwLock<Arc<Generation>>>,
    run: Vec<Row>,
    bytes: usize,
    /// As the first table says.
    kept: Kept,
    digests: Digests,
}

impl Incoming {
    fn write_run(&mut self) -> fjall::Result<()> {
        for rows in self.run.chunk_by(|a, b| a.table == b.table) {
            let mut files = self.generation.tables[usize::from(rows[0].table)].start_ingestion()?;
            rows.iter().try_for_each(|row| files.write(&row.key[..], &row.value[..]))?;
            files.finish()?;
        }
        self.run.clear();
        self.bytes = 0;
        Ok(())
    }
}

impl Staged for Incoming {
    fn extend(&mut self, rows: Vec<Row>) -> io::Result<()> {
        let bytes = rows.iter().map(|row| size_of::<Row>() + row.key.len() + row.value.len());
        self.bytes += bytes.sum::<usize>();
        for row in rows.iter().filter(|row| self.kept.admit(row)) {
            self.digests[usize::from(row.table)].add(&row.key, &row.value);
            self.generation.note_key(Table::ALL[usize::from(row.table)], &row.key);
        }
        self.run.extend(rows);
        if self.bytes < RUN_BYTES { Ok(()) } else { self.write_run().map_err(explain) }
    }

    fn digest(&self) -> u64 {
        combine(&self.digests)
    }

    fn install(mut self: Box<Self>, position: Position) -> io::Result<()> {
        self.write_run().map_err(explain)?;
        self.generation.commit(&Changes::new(), &Seal { position, digests: self.digests })?;
        self.generation.purchases.complete();
        self.generation.choose()?;
        let old = std::mem::replace(&mut *self.current.write(), Arc::new(self.generation));
        old.retire()
    }
}

#[test]
fn journals_do_not_pile_up_once_a_compaction_has_left_a_table_with_no_file() {
    use fjall::{AbstractTree, SeqNo};

    use crate::host::Key;

    let directory = tempfile::tempdir().unwrap();
    let state = FileState::open(directory.path()).unwrap();
    let generation = state.current();
    let [disputes, tokens] =
        [Table::Disputes, Table::Tokens].map(|table| &generation.tables[table as usize]);
    let changes = |rows: &[(Table, Option<usize>)]| {
        let mut changes: Changes = vec![<_>::default(); Table::ALL.len()];
        for &(table, bytes) in rows {
            changes[table as usize].insert(Key::new(&[0; 8]), bytes.map(|it| vec![1; it].into()));
        }
        changes
    };
    let until = |holds: &dyn Fn() -> bool, what: &str| {
        let mut looks = (0..12_000).inspect(|_| thread::sleep(Duration::from_millis(5)));
        assert!(looks.any(|_| holds()), "gave up waiting until {what}");
    };
    let journals = || {
        let files = fs::read_dir(directory.path().join("0")).unwrap().flatten();
        files.filter(|file| file.path().extension() == Some("jnl".as_ref())).count()
    };
    let a_journal_full = (Table::Tokens, Some(65 << 20));

    state.checkpoint(&changes(&[(Table::Disputes, Some(1))]), Position::default()).unwrap();
    disputes.rotate_memtable_and_wait().unwrap();
    // The journal with the deletion stays until the compaction is over.
    let slow_flush = tokens.tree.get_flush_lock();
    let ending = changes(&[(Table::Disputes, None), a_journal_full]);
    generation.checkpoint(&ending, Position::default()).unwrap();
    until(&|| journals() == 2, "the journal is sealed");
    disputes.rotate_memtable_and_wait().unwrap();
    until(&|| disputes.tree.sealed_memtable_count() == 0, "the deletion is in a file");
    disputes.tree.major_compact(u64::MAX, SeqNo::MAX).unwrap();
    assert_eq!(disputes.tree.table_count(), 0);
    drop(slow_flush);

    for _ in 0..2 {
        state.checkpoint(&changes(&[a_journal_full]), Position::default()).unwrap();
        until(&|| tokens.tree.get_highest_memtable_seqno().is_none(), "the tokens are in a file");
    }
    state.checkpoint(&Changes::new(), Position::default()).unwrap();
    until(&|| journals() <= 2, "the old journals are deleted");
    let mut rows = 0;
    state.scan(Table::Disputes as TableNo, &mut |_| rows += 1).unwrap();
    assert_eq!((rows, state.export().unwrap().rows.map(Result::unwrap).count()), (0, 1));
}

#[test]
fn the_filler_is_never_read_as_a_row() {
    let directory = tempfile::tempdir().unwrap();
    let state = FileState::open(directory.path()).unwrap();
    for table in Table::ALL.into_iter().filter(|&table| loses_rows(table)) {
        state.current().tables[table as usize].insert(FILLER, []).unwrap();
        assert_eq!(state.get(table as TableNo, &u64::MAX.to_be_bytes()).unwrap(), None);
    }
}

#[test]
fn the_snapshot_that_was_installed_last_is_the_state_whichever_began_to_arrive_first() {
    let root = tempfile::tempdir().unwrap();
    let [directory, aside] = ["state", "aside"].map(|name| root.path().join(name));
    let state = FileState::open(&directory).unwrap();
    let [slow, quick] = [(); 2].map(|()| state.stage().unwrap());
    quick.install(Position { term: 1, index: 10 }).unwrap();
    let reader = state.export().unwrap();
    slow.install(Position { term: 1, index: 20 }).unwrap();
    // A kill leaves the files that were still being read.
    fs::rename(directory.join("2"), &aside).unwrap();
    drop((reader, state));
    fs::rename(&aside, directory.join("2")).unwrap();
    assert_eq!(FileState::open(&directory).unwrap().position().unwrap().index, 20);
}

#[test]
fn every_purchase_is_found_however_the_filter_of_their_keys_was_filled() {
    use crate::host::Key;

    let directory = tempfile::tempdir().unwrap();
    let table = Table::Purchases as TableNo;
    let is_filtering = |state: &FileState| {
        let is_filtering = state.current().purchases.rules_out(b"absent");
        let found = ["staged", "written", "absent"]
            .map(|key| state.get(table, key.as_bytes()).unwrap().is_some());
        assert_eq!(found, [true, true, false]);
        is_filtering
    };
    let state = FileState::open(directory.path()).unwrap();
    let mut staged = state.stage().unwrap();
    staged.extend(vec![Row { table, key: "staged".into(), value: "1".into() }]).unwrap();
    staged.install(Position::default()).unwrap();
    let mut changes: Changes = vec![<_>::default(); Table::ALL.len()];
    changes[usize::from(table)].insert(Key::new(b"written"), Some("2".into()));
    state.checkpoint(&changes, Position::default()).unwrap();
    assert!(is_filtering(&state));
    drop(state);

    let open = |small_table_bytes, scrub_after| {
        FileState::open_with(directory.path(), small_table_bytes, scrub_after).unwrap()
    };
    assert!(is_filtering(&open(u64::MAX, Duration::MAX)));
    assert!(!is_filtering(&open(0, Duration::MAX)));
    let scrubbed = open(0, Duration::ZERO);
    let mut looks = (0..24_000).inspect(|_| thread::sleep(Duration::from_millis(5)));
    assert!(looks.any(|_| is_filtering(&scrubbed)));
}
