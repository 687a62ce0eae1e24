//! Damage to any page, in either file, whether or not the mirror is running.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rusqlite::{Connection, OpenFlags};
use tempfile::TempDir;
use tollgate_archive::{Answers, Archive, Error, Recorder, Result};
use tollgate_protocol::{AnswerNo, AnswerRef};

use crate::script::{Mirror, Script};

const PAGE_BYTES: usize = 4096;
const DATABASE: &str = "archive.sqlite";
const LOG: &str = "archive.sqlite-wal";

/// Every answer, as a list and a search find it, with all that hangs on it.
fn read_all(directory: &Path) -> Result<String> {
    let archive = Archive::open(directory)?;
    let mut all = format!("{:?} {:?}", archive.head, archive.models()?);
    for answer in archive.answers(Answers::All, AnswerNo(u64::MAX), 99)? {
        let no = answer.receipt.answer;
        let found = archive.answer(AnswerRef::Id(answer.receipt.id))?;
        all += &format!("{answer:?} {found:?} {:?}", archive.tokens(no)?);
        for game in archive.games_on(no, None, 99)? {
            all += &format!("{game:?} {:?}", archive.branch(no, game.newest.unwrap())?);
        }
    }
    Ok(all)
}

/// Puts each of `damages` in `file` in turn, and takes it out again. Some must be refused.
fn assert_refused_or_harmless(
    directory: &Path,
    file: &str,
    damages: impl FnOnce(&[u8]) -> Vec<(usize, Vec<u8>)>,
) {
    let whole = read_all(directory).unwrap();
    // It stays open throughout: to close it would drop this process's locks.
    let file = File::options().read(true).write(true).open(directory.join(file)).unwrap();
    let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    let mut refused = 0;
    for (at, damage) in damages(&bytes) {
        file.write_all_at(&damage, at as u64).unwrap();
        match read_all(directory) {
            Ok(read) => assert!(read == whole, "damage at byte {at} is shown"),
            Err(Error::Damaged) => refused += 1,
            Err(other) => panic!("damage at byte {at} is taken for something else: {other}"),
        }
        file.write_all_at(&bytes[at..at + damage.len()], at as u64).unwrap();
    }
    assert!(refused > 0 && read_all(directory).unwrap() == whole);
}

fn flips(bytes: &[u8], places: impl Iterator<Item = usize>) -> Vec<(usize, Vec<u8>)> {
    places.map(|at| (at, vec![bytes[at] ^ 1 << (at % 8)])).collect()
}

/// An archive whose log has been moved into its database by a connection that `open` makes.
fn emptied(open: fn(&Path) -> rusqlite::Result<Connection>) -> TempDir {
    let script = Script::new();
    let mut mirror = Mirror::new(&script);
    mirror.finish();
    let whole = read_all(mirror.directory.path()).unwrap();
    let Mirror { recorder, directory, .. } = mirror;
    drop(recorder);
    let db = open(&directory.path().join(DATABASE)).unwrap();
    db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    drop(db);
    assert_eq!(read_all(directory.path()).unwrap(), whole);
    directory
}

#[test]
fn a_program_without_the_checksums_finds_every_frame_of_the_log_valid() {
    emptied(|file| Connection::open(file));
}

#[test]
fn a_flipped_bit_a_zeroed_sector_or_a_misplaced_page_is_refused_or_does_no_harm() {
    let directory = emptied(|file| {
        Connection::open_with_flags_and_vfs(file, OpenFlags::default(), c"tollgate-checksums")
    });
    assert_refused_or_harmless(directory.path(), DATABASE, |bytes| {
        let pages = (0..bytes.len()).step_by(PAGE_BYTES);
        // A page's count of rows is in its first bytes, and its rows are at its end.
        let in_pages = pages.clone().flat_map(|page| [4, 9, 4040, 4071, 4095].map(|at| page + at));
        let mut damages = flips(bytes, (0..100).chain(in_pages));
        damages.extend((0..bytes.len()).step_by(512 * 7).map(|at| (at, vec![0; 512])));
        damages.extend(pages.skip(1).map(|at| (at, bytes[at - PAGE_BYTES..at].to_vec())));
        damages
    });
}

#[test]
fn damage_to_the_log_of_a_mirror_that_is_running_is_refused_or_does_no_harm() {
    let script = Script::new();
    let mut mirror = Mirror::new(&script);
    mirror.finish();
    assert_refused_or_harmless(mirror.directory.path(), LOG, |bytes| {
        let frames = (32..bytes.len()).step_by(24 + PAGE_BYTES);
        flips(bytes, frames.flat_map(|frame| [3, 24 + 4, 24 + 9, 24 + 4071].map(|at| frame + at)))
    });
}

#[test]
fn an_archive_without_checksums_of_pages_is_refused_as_another_version_and_left_alone() {
    let (script, directory) = (Script::new(), tempfile::tempdir().unwrap());
    let file = directory.path().join(DATABASE);
    let older = "PRAGMA journal_mode = WAL; CREATE TABLE singles (name); PRAGMA user_version = 4";
    Connection::open(&file).unwrap().execute_batch(older).unwrap();
    let before = fs::read(&file).unwrap();
    assert!(matches!(Recorder::open(directory.path(), &script.genesis), Err(Error::Foreign)));
    assert!(matches!(Archive::open(directory.path()), Err(Error::Foreign)));
    assert!(fs::read(&file).unwrap() == before);
}
