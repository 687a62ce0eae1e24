//! Damage to the files of a state that has been flushed, compacted and pruned.
//!
//! `DAMAGES=2000 cargo test -p tollgate-judge-state --lib random_damage -- --nocapture` tries more.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use fjall::AbstractTree;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tollgate_rules::{FIRST_GAMES, Table};

use super::FileState;
use super::footprint::files_under;
use super::generation::Generation;
use super::scrub::Doubt;
use crate::halt::Stopped;
use crate::host::{Changes, Key, Row, StateDisk};
use crate::{Position, TABLES};

const SECTOR_BYTES: usize = 512;
const ANSWERS_A_CHECKPOINT: u64 = 20;

type Rows = BTreeMap<(u8, Bytes), Bytes>;

/// A state's files, and what its rows were at each checkpoint.
struct Specimen {
    directory: TempDir,
    history: Vec<Rows>,
    random: ChaCha8Rng,
}

impl Specimen {
    /// Its first journal is gone, the second is sealed, and tables were last flushed at different times.
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let journal = |number: u8| directory.path().join(format!("0/{number}.jnl"));
        let [first, second, third] = [0, 1, 2].map(journal);
        drop(FileState::open(directory.path()).unwrap());
        let random = ChaCha8Rng::seed_from_u64(0);
        let mut specimen = Self { directory, history: vec![Rows::new()], random };
        specimen.grow(8, true);
        fs::remove_file(first).unwrap();
        File::create(&second).unwrap();
        specimen.grow(4, false);
        let sealed_bytes = second.metadata().unwrap().len() as usize;
        specimen.grow(4, false);
        let bytes = fs::read(&second).unwrap();
        fs::write(second, &bytes[..sealed_bytes]).unwrap();
        fs::write(third, &bytes[sealed_bytes..]).unwrap();
        specimen
    }

    fn generation(&self) -> Generation {
        let directory = self.directory.path();
        Generation::reopen(directory.join("0"), &Doubt::in_directory(directory), u64::MAX).unwrap()
    }

    fn grow(&mut self, checkpoints: usize, flushes_all: bool) {
        let generation = self.generation();
        for nth in 0..checkpoints {
            let changes = self.next_changes();
            let position = Position { term: 1, index: self.history.len() as u64 - 1 };
            generation.checkpoint(&changes, position).unwrap();
            for table in &generation.tables {
                if flushes_all || self.random.random_ratio(1, 6) {
                    table.rotate_memtable_and_wait().unwrap();
                }
                if flushes_all && nth == checkpoints / 2 {
                    table.major_compact().unwrap();
                }
            }
            generation.forget_pruned().unwrap();
        }
        if flushes_all {
            generation.flush();
            assert!(generation.tables.iter().all(|table| table.tree.table_count() > 0));
        }
    }

    /// New rows in each table, and old ones rewritten, deleted and pruned.
    fn next_changes(&mut self) -> Changes {
        let nth = self.history.len() as u64;
        let end = nth * ANSWERS_A_CHECKPOINT;
        let mut changes: Changes = vec![BTreeMap::new(); TABLES];
        for rows in &mut changes[1..] {
            let old = [(); 6].map(|()| self.random.random_range(0..end));
            for no in (end - ANSWERS_A_CHECKPOINT..end).chain(old) {
                let value = vec![self.random.random::<u8>(); self.random.random_range(1..120)];
                let value = self.random.random_ratio(7, 8).then(|| value.into());
                rows.insert(Key::new(&no.to_be_bytes()), value);
            }
        }
        let first = Bytes::copy_from_slice(&(nth.min(6) * 11).to_be_bytes());
        changes[0].insert(Key::new(FIRST_GAMES), Some(first.clone()));

        let mut all = self.history.last().unwrap().clone();
        for (table, rows) in (0..).zip(&changes) {
            for (key, value) in rows {
                let place = (table, Bytes::copy_from_slice(key));
                match value {
                    Some(value) => all.insert(place, value.clone()),
                    None => all.remove(&place),
                };
            }
        }
        let is_pruned = |table| Table::GAMES.contains(&table);
        all.retain(|(table, key), _| !is_pruned(Table::ALL[*table as usize]) || *key >= first);
        self.history.push(all);
        changes
    }

    fn copy(&self) -> TempDir {
        let copy = TempDir::new().unwrap();
        for (file, _) in files_under(self.directory.path()) {
            let to = copy.path().join(file.strip_prefix(&self.directory).unwrap());
            fs::create_dir_all(to.parent().unwrap()).unwrap();
            fs::copy(file, to).unwrap();
        }
        copy
    }

    /// The checkpoint that a copy opens at. Its tables are small, so the start itself must find any damage.
    fn open_whole(&self, copy: &Path, damage: &str) -> io::Result<u64> {
        Ok(self.read(&FileState::open(copy)?, damage).expect(damage))
    }

    /// The checkpoint that a copy opens at, if every table counts as large. Panics if it gives any other
    /// row than that one's, or if it opens and only a digest then shows the damage.
    fn open(&self, copy: &Path, damage: &str) -> io::Result<u64> {
        self.read(&open_as_large(copy)?, damage)
    }

    fn read(&self, state: &FileState, damage: &str) -> io::Result<u64> {
        let export = state.export()?;
        let expected = &self.history[export.position.index as usize];
        // Each table is asked first as the rules would ask, since an export checks itself.
        for ((table, key), value) in expected {
            assert!(state.get(*table, key)?.as_ref() == Some(value), "a wrong row after {damage}");
        }
        let mut rows = Rows::new();
        for row in export.rows {
            let is_wrong =
                row.as_ref().is_err_and(|it| it.to_string().contains("that were written"));
            assert!(!is_wrong, "wrong rows after {damage}");
            let Row { table, key, value } = row?;
            rows.insert((table, key), value);
        }
        assert!(rows == *expected, "wrong rows after {damage}");
        Ok(export.position.index)
    }
}

fn open_as_large(directory: &Path) -> io::Result<FileState> {
    FileState::open_with(directory, 0, Duration::MAX)
}

fn kind(file: &Path) -> &'static str {
    match file.file_name().unwrap().to_str().unwrap() {
        name if name.ends_with(".jnl") => "journal",
        "current" => "pointer to a list",
        "version" | "lock" | "chosen" => "mark",
        name if name.starts_with('v') => "list of files",
        _ if file.ancestors().nth(2).unwrap().ends_with("keyspaces/0") => "names of the tables",
        _ => "table",
    }
}

/// Says what it did.
fn damage(file: &Path, random: &mut ChaCha8Rng) -> &'static str {
    let mut bytes = fs::read(file).unwrap();
    let at = random.random_range(0..bytes.len().max(1));
    let what = match random.random_range(if bytes.is_empty() { 6 } else { 0 }..8) {
        0..3 => {
            bytes[at] ^= 1 << random.random_range(0..8);
            "a flipped bit"
        }
        3..5 => {
            bytes.chunks_mut(SECTOR_BYTES).nth(at / SECTOR_BYTES).unwrap().fill(0);
            "a zeroed sector"
        }
        5 => {
            bytes.truncate(at);
            "a cut"
        }
        6 => return fs::remove_file(file).map(|()| "a missing file").unwrap(),
        _ => {
            return fs::remove_dir_all(file.parent().unwrap())
                .map(|()| "a missing folder")
                .unwrap();
        }
    };
    fs::write(file, bytes).unwrap();
    what
}

/// An earlier checkpoint does no harm: it is an old disk, which the log brings up to date.
#[test]
fn random_damage_to_any_file_is_refused_or_leaves_the_rows_of_one_checkpoint() {
    let specimen = Specimen::new();
    let latest = specimen.history.len() as u64 - 1;
    assert_eq!(specimen.open(specimen.copy().path(), "no damage").unwrap(), latest);
    let mut files = BTreeMap::<_, Vec<PathBuf>>::new();
    for (file, _) in files_under(specimen.directory.path()) {
        let relative = file.strip_prefix(&specimen.directory).unwrap();
        files.entry(kind(&file)).or_default().push(relative.into());
    }
    assert_eq!(files.len(), 6);
    files.values_mut().for_each(|files| files.sort());

    let count = std::env::var("DAMAGES").map_or(120, |count| count.parse().unwrap());
    let mut outcomes = BTreeMap::<_, usize>::new();
    for (seed, (kind, files)) in (0..count).zip(files.iter().cycle()) {
        let (copy, mut random) = (specimen.copy(), ChaCha8Rng::seed_from_u64(seed));
        let file = &files[random.random_range(0..files.len())];
        let twin = specimen.copy();
        let mut twins_random = ChaCha8Rng::seed_from_u64(seed);
        damage(
            &twin.path().join(&files[twins_random.random_range(0..files.len())]),
            &mut twins_random,
        );
        let what = damage(&copy.path().join(file), &mut random);
        let what = format!("{what} at {}, seed {seed}", file.display());
        if let Err(error) = specimen.open_whole(twin.path(), &what) {
            assert!(matches!(Stopped::disk(&error), Stopped::DiskFailed(_)), "{what}: {error}");
        }
        let outcome = match specimen.open(copy.path(), &what) {
            Ok(index) if index == latest => "unharmed",
            Ok(_) => "an earlier checkpoint",
            Err(error) => {
                assert!(matches!(Stopped::disk(&error), Stopped::DiskFailed(_)), "{what}: {error}");
                if open_as_large(copy.path()).is_ok() {
                    // A compaction reads no filter, so it can replace a file in which only that is damaged.
                    assert!(!copy.path().join(file).exists(), "it opened again after {what}");
                    specimen.open(copy.path(), &what).unwrap();
                }
                "refused"
            }
        };
        *outcomes.entry((kind, outcome)).or_default() += 1;
    }
    println!("{outcomes:#?}");
}

#[test]
fn a_journal_cut_under_tables_that_have_later_rows_is_refused() {
    let specimen = Specimen::new();
    for journal in ["0/1.jnl", "0/2.jnl"] {
        let copy = specimen.copy();
        let mut bytes = fs::read(copy.path().join(journal)).unwrap();
        // The tag of the first row.
        bytes[13] ^= 0x10;
        fs::write(copy.path().join(journal), bytes).unwrap();
        // The first try may merge what is left of the journals into the files.
        for _ in 0..3 {
            assert!(open_as_large(copy.path()).is_err());
        }
        assert!(specimen.open_whole(copy.path(), journal).is_err());
    }
}

#[test]
fn a_state_with_a_wrong_list_or_a_missing_part_is_refused_and_loses_no_more_files() {
    let specimen = Specimen::new();
    let damages: [fn(&Path) -> io::Result<()>; 4] = [
        |state| fs::remove_dir_all(state.join("keyspaces/4")),
        |state| fs::remove_file(state.join("keyspaces/4/current")),
        |state| fs::remove_file(state.join("chosen")),
        |state| {
            let current = fs::read(state.join("keyspaces/4/current"))?;
            let number = u64::from_le_bytes(current[..8].try_into().unwrap());
            let list = state.join(format!("keyspaces/4/v{number}"));
            let mut bytes = fs::read(&list)?;
            // The count of levels, which comes first in its section.
            let levels = bytes.windows(2).position(|it| it[0] == 7 && it[1] < 7).unwrap();
            bytes[levels] ^= 4;
            fs::write(list, bytes)
        },
    ];
    for damage in damages {
        let copy = specimen.copy();
        damage(&copy.path().join("0")).unwrap();
        let files = files_under(copy.path()).len();
        assert!(specimen.open(copy.path(), "losing a part").is_err());
        assert_eq!(files_under(copy.path()).len(), files);
    }
}

#[test]
fn a_checkpoint_with_any_sector_unwritten_opens_as_the_one_before() {
    let mut specimen = Specimen::new();
    let generation = specimen.generation();
    let journal = specimen.directory.path().join("0/2.jnl");
    let whole_bytes = journal.metadata().unwrap().len() as usize;
    let before = generation.position().unwrap();
    let changes = specimen.next_changes();
    generation.make_room().unwrap();
    generation.checkpoint(&changes, Position { index: before.index + 1, ..before }).unwrap();
    drop(generation);
    let bytes = fs::read(&journal).unwrap();
    // A few bytes stand for a sector, so that some lie inside a row, as one of a long row would.
    for at in (whole_bytes..bytes.len() - 8).step_by(997) {
        let (copy, mut torn) = (specimen.copy(), bytes.clone());
        torn[at..at + 8].iter_mut().for_each(|byte| *byte = if *byte == 0 { 1 } else { 0 });
        fs::write(copy.path().join("0/2.jnl"), torn).unwrap();
        assert_eq!(specimen.open(copy.path(), "a torn write").unwrap(), before.index);
    }
}

#[test]
fn rows_that_change_under_a_running_replica_are_not_handed_on() {
    let specimen = Specimen::new();
    let generation = specimen.generation();
    generation.tables[Table::Answers as usize].insert(7_u64.to_be_bytes(), "other").unwrap();
    let export = std::sync::Arc::new(generation).export().unwrap();
    assert!(export.rows.collect::<io::Result<Vec<Row>>>().is_err());
}

#[test]
fn a_second_process_on_the_directory_leaves_an_arriving_snapshot_alone() {
    let directory = TempDir::new().unwrap();
    let state = FileState::open(directory.path()).unwrap();
    let mut staged = state.stage().unwrap();
    let refusal = FileState::open(directory.path()).err().unwrap();
    assert_eq!(refusal.kind(), io::ErrorKind::ResourceBusy);
    staged.extend(vec![Row { table: 0, key: "key".into(), value: "value".into() }]).unwrap();
    staged.install(Position { term: 1, index: 1 }).unwrap();
    drop(state);
    assert!(FileState::open(directory.path()).unwrap().get(0, b"key").unwrap().is_some());
}

#[test]
fn a_state_that_is_not_the_quorums_stays_shut_and_whole() {
    let specimen = Specimen::new();
    FileState::open(specimen.directory.path()).unwrap().condemn("outvoted").unwrap();
    let refusal = FileState::open(specimen.directory.path()).err().unwrap();
    assert!(refusal.to_string().contains("outvoted"));
    fs::remove_file(specimen.directory.path().join("deviant")).unwrap();
    specimen.open(specimen.directory.path(), "being shut").unwrap();
}

#[test]
fn a_kill_while_the_first_generation_is_made_is_not_damage() {
    let directory = TempDir::new().unwrap();
    File::create(directory.path().join("unfinished")).unwrap();
    fs::create_dir_all(directory.path().join("0/keyspaces")).unwrap();
    assert_eq!(FileState::open(directory.path()).unwrap().position().unwrap(), Position::default());
}

#[test]
fn a_start_passes_over_a_large_tables_rows_and_the_scrub_then_finds_their_damage() {
    let specimen = Specimen::new();
    let copy = specimen.copy();
    let tables = copy.path().join(format!("0/keyspaces/{}/tables", Table::Answers as usize + 1));
    let (file, _) = files_under(&tables).into_iter().max_by_key(|(_, file)| file.len()).unwrap();
    let mut bytes = fs::read(&file).unwrap();
    bytes[100] ^= 1;
    fs::write(file, bytes).unwrap();

    let state = FileState::open_with(copy.path(), 0, Duration::ZERO).unwrap();
    let has_failed = |_| {
        std::thread::sleep(Duration::from_millis(5));
        state.get(Table::Singles as u8, FIRST_GAMES).is_err()
    };
    assert!((0..24_000).any(has_failed));
    assert!(state.checkpoint(&Changes::new(), Position::default()).is_err());
    drop(state);
    assert!(open_as_large(copy.path()).is_err());
}

#[test]
fn a_table_whose_folder_is_of_another_time_than_the_rest_is_refused() {
    let mut specimen = Specimen::new();
    let earlier = specimen.copy();
    specimen.grow(2, true);
    let later = specimen.copy();
    fs::write(later.path().join("0/2.jnl"), []).unwrap();
    let answers = format!("0/keyspaces/{}", Table::Answers as usize + 1);
    let [first, second] = [&earlier, &later].map(|copy| copy.path().join(&answers));
    let aside = earlier.path().join("aside");
    for (from, to) in [(&first, &aside), (&second, &first), (&aside, &second)] {
        fs::rename(from, to).unwrap();
    }
    assert!(open_as_large(earlier.path()).is_err() && open_as_large(later.path()).is_err());
}

#[test]
fn a_damaged_filter_is_found_though_no_scan_reads_it() {
    let specimen = Specimen::new();
    let generation = specimen.generation();
    let version = generation.tables[Table::Purchases as usize].tree.current_version();
    let file = version.iter_tables().last().unwrap();
    let mut bytes = fs::read(&*file.path).unwrap();
    bytes[*file.regions.filter.unwrap().offset() as usize + 60] ^= 1;
    fs::write(&*file.path, bytes).unwrap();
    assert!(std::sync::Arc::new(generation).check_all().unwrap().any(|step| step.is_err()));
    assert!(FileState::open(specimen.directory.path()).is_err());
}
