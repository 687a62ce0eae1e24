//! Kills and snapshots, at every point of the log.

use tollgate_archive::Archive;
use tollgate_protocol::{AnswerRef, LogTime, Status, encode};

use crate::courtroom::WATCHER;
use crate::script::{CAUGHT, Mirror, OPEN, QUIET, Script, contents};
use crate::toy::TOY;

#[test]
fn a_kill_at_any_entry_loses_nothing_and_repeats_nothing() {
    let script = Script::new();
    let whole = contents(&Mirror::new(&script).finish());
    for killed in 0..=script.entries.len() {
        // The rules' checkpoint is behind the last flush, which is behind the last entry.
        let (checkpoint, flushed) = (killed / 3, killed * 2 / 3);
        let mut mirror = Mirror::new(&script);
        mirror.run_to(flushed);
        mirror.archive();
        mirror.run_to(killed);
        let mut mirror = mirror.restart(checkpoint);
        let archive = mirror.finish();
        assert_eq!((contents(&archive), archive.gaps(1).unwrap()), (whole.clone(), vec![]));
        mirror.assert_agrees();
    }
}

#[test]
fn after_a_gap_that_ends_at_any_entry_it_says_what_the_rules_say() {
    let script = Script::new();
    for snapshot in 1..=script.entries.len() {
        let mut mirror = Mirror::new(&script);
        mirror.run_to(snapshot / 2);
        mirror.archive();
        let mut mirror = mirror.restart(snapshot);
        let [gap] = mirror.finish().gaps(9).unwrap()[..] else { panic!("there is one gap") };
        assert_eq!(
            [gap.first_entry, gap.last_entry],
            [snapshot / 2 + 1, snapshot].map(|it| it as u64)
        );
        mirror.assert_agrees();
    }
}

#[test]
fn a_snapshot_gives_verdicts_and_proofs_but_no_dissections_times_or_old_tokens() {
    let script = Script::new();
    let mut mirror = Mirror::open(&script, tempfile::tempdir().unwrap(), script.entries.len());
    let now = mirror.rules.now();
    mirror.recorder.clock(now, 1_000_000);
    let archive = mirror.archive();
    let quiet = archive.answer(AnswerRef::No(QUIET)).unwrap().unwrap();
    assert_eq!((quiet.status, quiet.settled_at), (Status::Final, None));
    assert!(archive.tokens(QUIET).unwrap().is_none() && archive.tokens(OPEN).unwrap().is_some());

    let caught = archive.answer(AnswerRef::No(CAUGHT)).unwrap().unwrap();
    let story = archive.story(&caught, &TOY.manifest, WATCHER.key()).unwrap().unwrap();
    assert!(story.proof.is_some());
    assert!(
        story.rounds.iter().all(|it| it.roots.is_none() && it.agreed.and(it.disputed).is_some())
    );
    assert!(archive.has_gap(LogTime(0), LogTime(0)).unwrap());
    assert!(!archive.has_gap(now.after(1), now.after(2)).unwrap());
    let clock = [LogTime(0), now].map(|at| archive.unix_ms(at).unwrap());
    assert_eq!(clock, [None, Some(1_000_000)]);
}

/// An explorer that runs as a service sees the directory read-only, and SQLite opens no archive without these.
#[test]
fn a_writer_that_stops_leaves_the_files_that_a_reader_could_not_make() {
    let (script, directory) = (Script::new(), tempfile::tempdir().unwrap());
    drop(tollgate_archive::Recorder::open(directory.path(), &script.genesis).unwrap());
    for file in ["archive.sqlite-wal", "archive.sqlite-shm"] {
        assert!(directory.path().join(file).exists(), "{file}");
    }
}

#[test]
#[should_panic(expected = "a damaged row is shown")]
fn a_flipped_bit_in_a_row_is_refused_or_does_no_harm() {
    let script = Script::new();
    let mut mirror = Mirror::new(&script);
    let read = |archive: Archive| archive.answer(AnswerRef::No(CAUGHT)).map(Option::unwrap);
    let whole = read(mirror.finish()).unwrap();
    let Mirror { recorder, directory, .. } = mirror;
    drop(recorder);
    let file = directory.path().join("archive.sqlite");
    let connection = rusqlite::Connection::open(&file).unwrap();
    connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    drop(connection);
    let (mut bytes, id) = (std::fs::read(&file).unwrap(), encode(&whole.receipt.id));
    for at in 0..bytes.len() {
        if bytes[at..].starts_with(&id) {
            bytes[at + id.len() - 1] ^= 1;
        }
    }
    std::fs::write(file, bytes).unwrap();
    if let Ok(shown) = Archive::open(directory.path()).and_then(read) {
        assert_eq!(shown.receipt.id, whole.receipt.id, "a damaged row is shown");
    }
}
