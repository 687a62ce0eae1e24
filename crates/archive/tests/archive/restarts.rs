//! Kills and snapshots, at every point of the log.

use std::path::{Path, PathBuf};

use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};
use tempfile::TempDir;
use tollgate_archive::Archive;
use tollgate_protocol::{AnswerRef, LogTime, Status, encode};

use crate::harness::SERVER;
use crate::script::{CAUGHT, Mirror, OPEN, QUIET, Script, catch, contents};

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
fn second_games_and_volunteers_are_whole_after_a_short_gap_at_any_entry() {
    for script in [Script::with_a_second_game(), Script::with_volunteers()] {
        for start in 0..script.entries.len() {
            let mut mirror = Mirror::new(&script);
            mirror.run_to(start);
            mirror.archive();
            let mut mirror = mirror.restart(script.entries.len().min(start + 2));
            mirror.finish();
            mirror.assert_agrees();
        }
    }
}

#[test]
fn a_second_game_that_began_in_a_gap_has_the_verdict_that_came_after() {
    for script in [Script::with_a_second_game(), Script::with_a_vain_second_game()] {
        for snapshot in [script.second_challenge() + 1, script.entries.len()] {
            let mut mirror = Mirror::new(&script);
            mirror.run_to(script.second_challenge());
            mirror.archive();
            let mut mirror = mirror.restart(snapshot);
            mirror.finish();
            mirror.assert_agrees();
        }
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

    let (game, branch) = catch(&archive).unwrap().unwrap();
    assert!(branch.proof.is_some() && branch.assertions.len() == usize::from(game.moves) + 1);
    assert!(branch.assertions.iter().all(|it| it.dissection.is_empty() && it.at.is_none()));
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

/// The file of `mirror`'s archive, once nothing is left in the files beside it.
fn close(Mirror { recorder, directory, .. }: Mirror) -> (TempDir, PathBuf) {
    drop(recorder);
    let file = directory.path().join("archive.sqlite");
    Connection::open(&file).unwrap().execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    (directory, file)
}

/// Changes values and leaves their rows' checksums, as bad memory would. The pages get right ones.
fn spoil(file: &Path, table: &str, change: &str) {
    let open =
        || Connection::open_with_flags_and_vfs(file, OpenFlags::default(), c"tollgate-checksums");
    let run = |statement: &str| {
        let db = open().unwrap();
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false).unwrap();
        db.execute_batch(statement).unwrap();
    };
    let edit = |from: &str, to: &str| {
        run(&format!(
            "PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET sql = replace(replace(sql, '{from}', '{to}'), {})",
            if from.contains("/*") { "'STORED*/', 'STORED'" } else { "'STORED', 'STORED*/'" }
        ));
    };
    edit("AS (checksum", "/*AS (checksum");
    run(&format!("UPDATE {table} SET {change}"));
    edit("/*AS (checksum", "AS (checksum");
}

#[test]
fn a_wrong_amount_verdict_name_token_pick_or_proof_is_refused() {
    let script = Script::new();
    for (table, change) in [
        ("answers", "price = price + 1"),
        ("answers", "status = (status + 1) % 3"),
        ("accounts", "name = 'other'"),
        ("tokens", "output = prompt"),
        ("games", "lost_by = 1"),
        ("assertions", "at = at + 1"),
        ("sales", "price = price + 1"),
        ("turns", "due_at = due_at + 1"),
        ("proofs", "proof = x'00'"),
    ] {
        let mut mirror = Mirror::new(&script);
        mirror.finish();
        let (directory, file) = close(mirror);
        spoil(&file, table, change);
        let archive = Archive::open(directory.path()).unwrap();
        let read = || {
            archive.answer(AnswerRef::No(CAUGHT))?;
            archive.earnings(SERVER.key())?;
            archive.turn(OPEN)?;
            archive.tokens(CAUGHT)?;
            catch(&archive)
        };
        let refusal = read().expect_err(change).to_string();
        assert!(refusal.contains("a row is not as it was written"), "{change}: {refusal}");
    }
}

#[test]
fn a_damaged_row_gets_no_new_checksum_when_its_answer_is_settled() {
    let script = Script::new();
    let mut mirror = Mirror::new(&script);
    while mirror.archive().answer(AnswerRef::No(CAUGHT)).unwrap().is_none() {
        mirror.run_to(mirror.applied + 1);
    }
    let applied = mirror.applied;
    let (directory, file) = close(mirror);
    spoil(&file, "answers", "price = price + 1");
    let mut mirror = Mirror::open(&script, directory, applied);
    let going_on = std::panic::AssertUnwindSafe(|| drop(mirror.finish()));
    assert!(std::panic::catch_unwind(going_on).is_err(), "it writes over a damaged row");
    assert!(Archive::open(mirror.directory.path()).unwrap().answer(AnswerRef::No(CAUGHT)).is_err());
}

#[test]
fn a_program_without_the_checksums_function_can_read_the_archive() {
    let script = Script::new();
    let mut mirror = Mirror::new(&script);
    let claimed = mirror.finish().head.counts.claimed;
    let (_directory, file) = close(mirror);
    let db = Connection::open(file).unwrap();
    let mut select = db.prepare("SELECT * FROM answers").unwrap();
    assert_eq!(select.query_map([], |_| Ok(())).unwrap().flatten().count() as u64, claimed);
}

/// A search never comes to the row, so only the page's checksum can show this.
#[test]
fn a_flipped_bit_in_an_index_is_refused_or_does_no_harm() {
    let script = Script::new();
    let mut mirror = Mirror::new(&script);
    let id = mirror.finish().answer(AnswerRef::No(CAUGHT)).unwrap().unwrap().receipt.id;
    let (directory, file) = close(mirror);
    let mut bytes = std::fs::read(&file).unwrap();
    for at in 0..bytes.len() {
        if bytes[at..].starts_with(&id.0[..8]) && !bytes[at..].starts_with(&id.0) {
            bytes[at + 7] ^= 1;
        }
    }
    std::fs::write(file, bytes).unwrap();
    let found = Archive::open(directory.path()).and_then(|it| it.answer(AnswerRef::Id(id)));
    assert!(!matches!(found, Ok(None)), "a damaged index hides a row");
}
