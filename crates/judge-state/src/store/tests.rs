use std::ffi::OsString;
use std::fs;
use std::sync::Arc;

use bytes::Bytes;
use proptest::prelude::*;
use tempfile::TempDir;
use tollgate_rules::{FIRST_GAMES, MemoryStore, Store, Table};

use super::{FileLog, FileState, watermark};
use crate::Position;
use crate::halt::Halt;
use crate::host::{Anchor, Changes, Key, LogDisk, LogEntry, Row, StateDisk};
use crate::state::Buffer;

fn at(index: u64) -> Position {
    Position { term: 1, index }
}

fn row(key: &'static str) -> Row {
    Row { table: 0, key: key.into(), value: "value".into() }
}

fn writing(row: Row) -> Changes {
    vec![[(Key::new(&row.key), Some(row.value))].into()]
}

fn contents(state: &FileState) -> (Position, Vec<Row>) {
    let export = state.export().unwrap();
    (export.position, export.rows.map(Result::unwrap).collect())
}

#[tokio::test]
async fn a_log_torn_at_any_byte_opens_with_the_entries_before_the_tear() {
    let directory = TempDir::new().unwrap();
    let entry = |index| LogEntry { position: at(index), commands: "commands".into() };
    let log: Arc<dyn LogDisk> = Arc::new(FileLog::open(directory.path()).unwrap());
    log.append(entry(1)).unwrap();
    let whole = log.size_bytes() as usize;
    log.append(entry(2)).unwrap();
    log.sync().await.unwrap();
    drop(log);
    let mut files = fs::read_dir(directory.path()).unwrap().map(|file| file.unwrap().path());
    let file = files.find(|file| file.extension().is_some_and(|it| it == "wal")).unwrap();
    let bytes = fs::read(&file).unwrap();
    assert!(bytes.len() > whole + entry(2).commands.len(), "the tears must cover an entry");
    for length in whole..bytes.len() {
        let torn = TempDir::new().unwrap();
        fs::write(torn.path().join(file.file_name().unwrap()), &bytes[..length]).unwrap();
        let log: Arc<dyn LogDisk> = Arc::new(FileLog::open(torn.path()).unwrap());
        assert_eq!(
            (log.read(0..9, usize::MAX).unwrap(), log.state().last),
            (vec![entry(1)], at(1))
        );
        // What recovery leaves must itself take entries, and open again.
        log.append(entry(2)).unwrap();
        log.sync().await.unwrap();
        drop(log);
        let log = FileLog::open(torn.path()).unwrap();
        assert_eq!(log.read(0..9, usize::MAX).unwrap(), [entry(1), entry(2)]);
    }
}

#[tokio::test]
async fn a_log_that_ends_in_unwritten_sectors_opens_with_the_entries_before_them() {
    let directory = TempDir::new().unwrap();
    let entry = |index| LogEntry { position: at(index), commands: vec![7; 3000].into() };
    let log: Arc<dyn LogDisk> = Arc::new(FileLog::open(directory.path()).unwrap());
    log.append(entry(1)).unwrap();
    let whole = log.size_bytes() as usize;
    log.append(entry(2)).unwrap();
    log.sync().await.unwrap();
    drop(log);
    let mut files = fs::read_dir(directory.path()).unwrap().map(|file| file.unwrap().path());
    let file = files.find(|file| file.extension().is_some_and(|it| it == "wal")).unwrap();
    let bytes = fs::read(&file).unwrap();
    let open = |zeros: std::ops::Range<usize>| {
        let (torn, mut bytes) = (TempDir::new().unwrap(), bytes.clone());
        bytes[zeros].fill(0);
        fs::write(torn.path().join(file.file_name().unwrap()), bytes).unwrap();
        FileLog::open(torn.path()).and_then(|log| log.read(0..9, usize::MAX))
    };
    for from in (whole.next_multiple_of(512)..bytes.len()).step_by(512) {
        assert_eq!(open(from..bytes.len()).unwrap(), [entry(1)]);
    }
    assert!(open(512..1024).is_err(), "zeros that whole entries follow are damage");
}

/// The name and bytes of a log's one file, with an entry for each of `commands`. Those from
/// `last_flush` on share a flush. Also says where each entry begins.
async fn log_file(commands: &[Bytes], last_flush: usize) -> (OsString, Vec<u8>, Vec<usize>) {
    let (directory, mut starts) = (TempDir::new().unwrap(), vec![]);
    let log: Arc<dyn LogDisk> = Arc::new(FileLog::open(directory.path()).unwrap());
    for (index, commands) in (1..).zip(commands) {
        if starts.len() == last_flush {
            log.sync().await.unwrap();
        }
        starts.push(log.size_bytes() as usize);
        log.append(LogEntry { position: at(index), commands: commands.clone() }).unwrap();
    }
    log.sync().await.unwrap();
    drop(log);
    let mut files = fs::read_dir(directory.path()).unwrap().map(|file| file.unwrap().path());
    let file = files.find(|file| file.extension().is_some_and(|it| it == "wal")).unwrap();
    (file.file_name().unwrap().into(), fs::read(file).unwrap(), starts)
}

#[tokio::test]
async fn no_flipped_bit_in_a_log_is_taken_for_a_tear() {
    let (name, bytes, _) = log_file(&vec![Bytes::from("commands"); 2], 0).await;
    let directory = TempDir::new().unwrap();
    let file = directory.path().join(name);
    for bit in 0..bytes.len() * 8 {
        let mut rotten = bytes.clone();
        rotten[bit / 8] ^= 1 << (bit % 8);
        fs::write(&file, &rotten).unwrap();
        let last = FileLog::open(directory.path()).map(|log| log.state().last);
        assert!(last.is_err(), "it opens at {last:?} with bit {bit} flipped");
        assert_eq!(fs::read(&file).unwrap(), rotten, "what it refuses must be left alone");
    }
}

#[tokio::test]
async fn a_tear_opens_wherever_in_a_record_the_unwritten_sectors_begin() {
    for first_bytes in 360..512 {
        let commands = [vec![7; first_bytes], vec![7; 2000]].map(Bytes::from);
        let (name, mut bytes, starts) = log_file(&commands, 2).await;
        bytes[starts[1].next_multiple_of(512)..].fill(0);
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join(name), bytes).unwrap();
        let last = FileLog::open(directory.path()).map(|log| log.state().last);
        assert_eq!(last.ok(), Some(at(1)), "the torn entry begins at {}", starts[1]);
    }
}

/// The watermark of a log that was killed with the first `count` of `commands` flushed.
async fn watermark_after(commands: &[Bytes], count: usize) -> Vec<u8> {
    let directory = TempDir::new().unwrap();
    let log: Arc<dyn LogDisk> = Arc::new(FileLog::open(directory.path()).unwrap());
    for (index, commands) in (1..).zip(commands) {
        log.append(LogEntry { position: at(index), commands: commands.clone() }).unwrap();
        if index <= count as u64 {
            log.sync().await.unwrap();
        }
    }
    fs::read(directory.path().join(watermark::FILE)).unwrap()
}

fn log_directory(name: &OsString, bytes: &[u8], watermark: &[u8]) -> TempDir {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join(name), bytes).unwrap();
    fs::write(directory.path().join(watermark::FILE), watermark).unwrap();
    directory
}

#[tokio::test]
async fn a_log_whose_last_flush_has_a_hole_opens_with_the_entries_before_it() {
    let commands = vec![Bytes::from(vec![7; 9000]); 3];
    let (name, mut bytes, starts) = log_file(&commands, 1).await;
    bytes[starts[1].next_multiple_of(4096)..][..4096].fill(0);
    let directory = log_directory(&name, &bytes, &watermark_after(&commands, 1).await);
    let log = FileLog::open(directory.path()).expect("a hole in the last flush is called damage");
    assert_eq!(log.state().last, at(1));
    assert_eq!(fs::read(directory.path().join("torn")).unwrap(), bytes[starts[1]..]);
}

#[tokio::test]
async fn whichever_sectors_of_an_unfinished_flush_are_lost_the_log_opens_and_goes_on() {
    let commands = [700, 600, 30, 900, 500].map(|bytes| Bytes::from(vec![7; bytes]));
    let (name, whole, starts) = log_file(&commands, 1).await;
    let watermark = watermark_after(&commands, 1).await;
    let sectors = starts[1] / 512..whole.len().div_ceil(512);
    for lost in 1..1 << sectors.len() {
        let mut bytes = whole.clone();
        for (_, sector) in sectors.clone().enumerate().filter(|(nth, _)| lost >> nth & 1 == 1) {
            bytes[(sector * 512).max(starts[1])..(sector * 512 + 512).min(whole.len())].fill(0);
        }
        let first_lost = bytes.iter().zip(&whole).position(|(a, b)| a != b).unwrap();
        let last = starts.partition_point(|&start| start <= first_lost) as u64 - 1;
        let directory = log_directory(&name, &bytes, &watermark);
        let log: Arc<dyn LogDisk> = Arc::new(FileLog::open(directory.path()).unwrap());
        assert_eq!(log.state().last, at(last), "{lost:b}");
        log.append(LogEntry { position: at(last + 1), commands: "next".into() }).unwrap();
        log.sync().await.unwrap();
        drop(log);
        assert_eq!(FileLog::open(directory.path()).unwrap().state().last, at(last + 1));
    }
}

#[tokio::test]
async fn a_hole_in_what_was_flushed_is_damage_and_so_is_a_flipped_bit_anywhere() {
    let commands = vec![Bytes::from(vec![7; 2000]); 3];
    let (name, whole, starts) = log_file(&commands, 1).await;
    let assert_refused = |bytes: &[u8], watermark: &[u8], what: String| {
        let directory = log_directory(&name, bytes, watermark);
        assert!(FileLog::open(directory.path()).is_err(), "it opens with {what}");
        assert_eq!(fs::read(directory.path().join(&name)).unwrap(), bytes);
    };
    let first_flushed = watermark_after(&commands, 1).await;
    let all_flushed = watermark_after(&commands, 3).await;
    for sector in 0..whole.len() / 512 {
        let mut bytes = whole.clone();
        bytes[sector * 512..][..512].fill(0);
        assert_refused(&bytes, &all_flushed, format!("sector {sector} zeroed"));
        assert_refused(&bytes, &[0; 16], format!("sector {sector} and the watermark zeroed"));
        if sector * 512 < starts[1] {
            assert_refused(&bytes, &first_flushed, format!("sector {sector} zeroed"));
        }
        let mut bytes = whole.clone();
        bytes[sector * 512 + 100] ^= 1;
        assert_refused(&bytes, &first_flushed, format!("a bit of sector {sector} flipped"));
    }
}

#[tokio::test]
async fn a_hole_at_the_start_of_a_new_file_is_told_from_rot_too() {
    let directory = TempDir::new().unwrap();
    let log: Arc<dyn LogDisk> = Arc::new(FileLog::open(directory.path()).unwrap());
    let entry = |index| LogEntry { position: at(index), commands: vec![7; 3 << 20].into() };
    (1..=5).for_each(|index| log.append(entry(index)).unwrap());
    log.sync().await.unwrap();
    let earlier = fs::read(directory.path().join(watermark::FILE)).unwrap();
    (6..=7).for_each(|index| log.append(entry(index)).unwrap());
    log.sync().await.unwrap();
    drop(log);
    let files = fs::read_dir(directory.path()).unwrap().map(|file| file.unwrap().path());
    let last = files.filter(|file| file.extension().is_some()).max().unwrap();
    let mut bytes = fs::read(&last).unwrap();
    bytes[..512].fill(0);
    fs::write(last, bytes).unwrap();
    assert!(FileLog::open(directory.path()).is_err());
    fs::write(directory.path().join(watermark::FILE), earlier).unwrap();
    assert_eq!(FileLog::open(directory.path()).unwrap().state().last, at(6));
}

#[test]
fn a_snapshot_counts_only_once_it_is_installed_whenever_the_process_dies() {
    let (directory, crashed) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let state = FileState::open(directory.path()).unwrap();
    state.checkpoint(&writing(row("old")), at(1)).unwrap();
    let mut staged = state.stage().unwrap();
    staged.extend(vec![row("new")]).unwrap();
    let after_crash = |name: &str| {
        let copy = crashed.path().join(name);
        let copied =
            std::process::Command::new("cp").arg("-R").arg(directory.path()).arg(&copy).status();
        assert!(copied.unwrap().success());
        let contents = contents(&FileState::open(&copy).unwrap());
        assert_eq!(fs::read_dir(copy).unwrap().count(), 1, "the other generation is deleted");
        contents
    };
    assert_eq!(after_crash("staged"), (at(1), vec![row("old")]));
    let still_reading = state.export().unwrap();
    staged.install(at(9)).unwrap();
    assert_eq!(after_crash("installed"), (at(9), vec![row("new")]));
    assert_eq!(still_reading.rows.map(Result::unwrap).collect::<Vec<_>>(), [row("old")]);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn an_export_does_not_see_later_checkpoints() {
    let directory = TempDir::new().unwrap();
    let state = FileState::open(directory.path()).unwrap();
    state.checkpoint(&writing(row("a")), at(1)).unwrap();
    let export = state.export().unwrap();
    state.checkpoint(&vec![[(Key::new(b"a"), None)].into()], at(2)).unwrap();
    state.checkpoint(&writing(row("b")), at(3)).unwrap();
    assert_eq!(
        (export.position, export.rows.map(Result::unwrap).collect()),
        (at(1), vec![row("a")])
    );
    assert_eq!(contents(&state), (at(3), vec![row("b")]));
}

#[test]
fn pruned_games_of_a_snapshot_leave_every_export_at_once_and_the_disk_a_file_at_a_time() {
    let directory = TempDir::new().unwrap();
    let state = Arc::new(FileState::open(directory.path()).unwrap());
    let key = |place: u64| Bytes::copy_from_slice(&(place << 20).to_be_bytes());
    // A snapshot closes a file after 32 MiB, and so makes two rows into one.
    let (table, value) = (Table::Stories as u8, Bytes::from(vec![0; 16 << 20]));
    let mut staged = state.stage().unwrap();
    for place in 0..6 {
        staged.extend(vec![Row { table, key: key(place), value: value.clone() }]).unwrap();
    }
    staged.install(at(1)).unwrap();
    let prune = |first| {
        let mut buffer = Buffer::new(state.clone(), Halt::default());
        buffer.put(Table::Singles, FIRST_GAMES, key(first));
        state.checkpoint(&buffer.freeze(), at(first)).unwrap();
        let exported = contents(&state).1.into_iter().filter(|row| row.table == table);
        let stored = (0..6).filter(|&place| state.get(table, &key(place)).unwrap().is_some());
        (Vec::from_iter(exported.map(|row| row.key)), Vec::from_iter(stored))
    };
    assert_eq!(prune(3), (vec![key(3), key(4), key(5)], vec![2, 3, 4, 5]));
    assert_eq!(prune(6), (vec![], vec![]));
}

#[test]
fn pruned_games_leave_every_export_and_the_disk_even_from_the_newest_file() {
    let directory = TempDir::new().unwrap();
    let key = |answer: u64| Bytes::copy_from_slice(&answer.to_be_bytes());
    // Each time that the mark moves, what has been written so far becomes a file.
    let write_and_prune = |answer, first| {
        let state = Arc::new(FileState::open(directory.path()).unwrap());
        let mut buffer = Buffer::new(state.clone(), Halt::default());
        Table::GAMES.iter().for_each(|&table| buffer.put(table, &key(answer), "row".into()));
        buffer.put(Table::Singles, FIRST_GAMES, key(first));
        state.checkpoint(&buffer.freeze(), at(first)).unwrap();
        let exported = contents(&state).1.into_iter().filter(|row| row.table > 0);
        let is_stored = |table: &Table| state.get(*table as u8, &key(answer)).unwrap().is_some();
        (Vec::from_iter(exported.map(|row| row.key)), Table::GAMES.iter().any(is_stored))
    };
    assert_eq!(write_and_prune(2, 3), (vec![], false));
    assert_eq!(write_and_prune(9, 4), (vec![key(9); Table::GAMES.len()], true));
}

#[test]
fn rows_that_were_made_on_the_side_lose_what_an_export_of_them_would() {
    let directory = TempDir::new().unwrap();
    let state = Arc::new(FileState::open(directory.path()).unwrap());
    let key = |answer: u64| Bytes::copy_from_slice(&answer.to_be_bytes());
    let mut buffer = Buffer::new(state.clone(), Halt::default());
    buffer.put(Table::Singles, FIRST_GAMES, key(3));
    for table in [Table::Answers, Table::Stories] {
        (0..5).for_each(|answer| buffer.put(table, &key(answer), "row".into()));
    }
    let changes = buffer.freeze();
    state.checkpoint(&changes, at(1)).unwrap();
    let all = (0..).zip(changes.to_vec()).flat_map(|(table, rows)| {
        rows.into_iter().map(move |(key, value)| {
            Ok(Row { table, key: key.to_vec().into(), value: value.unwrap() })
        })
    });
    let kept = Vec::from_iter(state.without_pruned(Box::new(all)).map(Result::unwrap));
    assert_eq!((kept.len(), kept), (8, contents(&state).1));
}

#[test]
fn the_rows_at_the_anchor_outlast_later_writes_deletions_prunings_and_restarts() {
    let directory = TempDir::new().unwrap();
    let open = || Arc::new(FileState::open(directory.path()).unwrap());
    let key = |answer: u64| Bytes::copy_from_slice(&answer.to_be_bytes());
    let write = |state: &Arc<FileState>, step: u64| {
        let mut buffer = Buffer::new(state.clone(), Halt::default());
        buffer.put(Table::Accounts, &key(0), key(step));
        buffer.delete(Table::Disputes, &key(step - 1));
        for table in [Table::Answers, Table::Disputes, Table::Stories] {
            buffer.put(table, &key(step), key(step));
        }
        buffer.put(Table::Proofs, &key(step - 1), "pruned as it is written".into());
        buffer.put(Table::Singles, FIRST_GAMES, key(step));
        state.checkpoint(&buffer.freeze(), at(step)).unwrap();
        (Anchor { position: at(step), digest: state.digest().unwrap() }, contents(state).1)
    };
    let undo_files = || fs::read_dir(directory.path().join("0/undo")).map_or(0, Iterator::count);

    let mut state = open();
    write(&state, 1);
    let first = write(&state, 2);
    assert_eq!(undo_files(), 0, "a mirror's store has no anchor, and keeps nothing for one");
    state.set_anchor(first.0).unwrap();
    let later = [3, 4].map(|step| write(&state, step));
    drop(state);
    // What a kill in the middle of the next checkpoint leaves.
    fs::write(directory.path().join("0/undo/4"), "torn").unwrap();
    state = open();
    assert_eq!(state.anchor().unwrap(), Some(first.0));
    for (anchor, rows) in [first].into_iter().chain(later) {
        state.set_anchor(anchor).unwrap();
        assert_eq!(Vec::from_iter(state.export_anchor().unwrap().map(Result::unwrap)), rows);
        let mut staged = state.stage().unwrap();
        staged.extend(rows.clone()).unwrap();
        assert_eq!(staged.digest(), anchor.digest);
        staged
            .extend(vec![Row { table: Table::Proofs as u8, key: key(9), value: key(9) }])
            .unwrap();
        assert_ne!(staged.digest(), anchor.digest);
    }
    let (last, _) = write(&state, 5);
    state.set_anchor(last).unwrap();
    assert_eq!((undo_files(), state.get(Table::Stories as u8, &key(2)).unwrap()), (0, None));

    write(&state, 6);
    drop(state);
    fs::remove_dir_all(directory.path().join("0/undo")).unwrap();
    assert_eq!(open().anchor().unwrap(), None);
}

/// A state whose anchor has `rows` open disputes, each of which both later checkpoints write over.
fn anchored_storm(directory: &TempDir, rows: u64, row_bytes: usize) -> (FileState, Vec<Row>) {
    let state = FileState::open(directory.path()).unwrap();
    let write = |step: u8| {
        let mut changes: Changes = vec![<_>::default(); Table::ALL.len()];
        let row = |no: u64| (Key::new(&no.to_be_bytes()), Some(vec![step; row_bytes].into()));
        changes[Table::Disputes as usize] = (0..rows).map(row).collect();
        state.checkpoint(&changes, at(step.into())).unwrap();
    };
    write(1);
    state.set_anchor(Anchor { position: at(1), digest: state.digest().unwrap() }).unwrap();
    let anchored = contents(&state).1;
    [2, 3].into_iter().for_each(write);
    (state, anchored)
}

/// A storm's disputes take a third of a replica's memory, and each laggard is sent its own rows.
#[cfg(target_os = "linux")]
#[test]
fn the_way_back_to_the_anchor_is_read_only_as_its_rows_are_sent() {
    let directory = TempDir::new().unwrap();
    let (state, anchored) = anchored_storm(&directory, 1024, 4096);
    let read_bytes = || {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        counts.split_whitespace().nth(1).map_or(0, |bytes| bytes.parse::<u64>().unwrap())
    };
    let before = read_bytes();
    let mut rows = state.export_anchor().unwrap().map(Result::unwrap);
    let first = rows.next();
    let held_bytes = read_bytes() - before;
    assert!(held_bytes < 1 << 20, "{held_bytes} bytes are read for one row");

    // The anchor may move meanwhile.
    state.set_anchor(Anchor { position: at(3), digest: state.digest().unwrap() }).unwrap();
    assert!(first.into_iter().chain(rows).eq(anchored));
}

#[test]
fn a_way_back_with_any_bit_flipped_gives_an_error_or_rows_in_order() {
    let directory = TempDir::new().unwrap();
    let (state, _) = anchored_storm(&directory, 3, 1);
    let file = directory.path().join("0/undo/1");
    let whole = fs::read(&file).unwrap();
    for bit in 0..8 * whole.len() {
        let mut rotten = whole.clone();
        rotten[bit / 8] ^= 1 << (bit % 8);
        fs::write(&file, rotten).unwrap();
        match state.export_anchor().and_then(Iterator::collect::<std::io::Result<Vec<_>>>) {
            Ok(rows) => assert!(rows.is_sorted_by(|a, b| (a.table, &a.key) < (b.table, &b.key))),
            Err(error) => assert!(error.to_string().contains("its folder aside"), "{error}"),
        }
    }
}

#[derive(Clone, Debug)]
enum Step {
    Put(u8, u8),
    Delete(u8),
    Freeze,
    Write,
    Release,
}

fn scan(store: &impl Store) -> Vec<u8> {
    let mut rows = vec![];
    store.scan(Table::Answers, |row| rows.extend(row));
    rows
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]

    #[test]
    fn buffered_rows_read_the_same_at_every_stage_of_a_checkpoint(
        steps in prop::collection::vec(prop_oneof![
            4 => (0..8_u8, any::<u8>()).prop_map(|(key, value)| Step::Put(key, value)),
            3 => (0..8_u8).prop_map(Step::Delete),
            1 => Just(Step::Freeze), 1 => Just(Step::Write), 1 => Just(Step::Release),
        ], 200)
    ) {
        let directory = TempDir::new().unwrap();
        let disk = Arc::new(FileState::open(directory.path()).unwrap());
        let (mut buffer, mut model) = (Buffer::new(disk.clone(), Halt::default()), MemoryStore::default());
        let (mut frozen, mut written) = (vec![], 0);
        for step in steps {
            match step {
                Step::Put(key, value) => {
                    buffer.put(Table::Answers, &[key], Bytes::from(vec![value]));
                    model.put(Table::Answers, &[key], Bytes::from(vec![value]));
                }
                Step::Delete(key) => {
                    buffer.delete(Table::Answers, &[key]);
                    model.delete(Table::Answers, &[key]);
                }
                Step::Freeze => frozen.push(buffer.freeze()),
                Step::Write if !frozen.is_empty() => {
                    disk.checkpoint(&frozen.remove(0), at(1)).unwrap();
                    written += 1;
                }
                Step::Release if written > 0 => {
                    buffer.release();
                    written -= 1;
                }
                _ => {}
            }
            for key in 0..8 {
                prop_assert_eq!(buffer.get(Table::Answers, &[key]), model.get(Table::Answers, &[key]));
            }
        }
        for changes in frozen.into_iter().chain([buffer.freeze()]) {
            disk.checkpoint(&changes, at(1)).unwrap();
        }
        prop_assert_eq!(scan(&Buffer::new(disk, Halt::default())), scan(&model));
    }
}
