//! The archives and step proofs of earlier releases, as the present explorer shows them.

#[path = "../fixtures/mod.rs"]
#[expect(dead_code, reason = "other tests use the rest")]
mod fixtures;

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;
use tokio::runtime::Runtime;
use tollgate_archive::{Archive, Error, GameId, Recorder};
use tollgate_evidence::SavedStep;
use tollgate_explorer::{Config, Explorer};
use tollgate_model_import::Catalog;
use tollgate_protocol::{AnswerNo, AnswerRef, Query, Reply, Transaction};
use tollgate_rules::{MemoryStore, Rules};

use self::converted::{converted_rules, genesis};
use self::fixtures::Fixture;

mod converted;

const PAGES: &str = "4071d756-pages";
const OLD_MIRROR: &str = "market/data/mirror-0";

fn convert(fixture: &Fixture) -> Result<PathBuf, Error> {
    let new = fixture.path("converted");
    tollgate_archive::convert(&fixture.path(OLD_MIRROR), &new, &genesis(fixture)).map(|()| new)
}

/// Does what a mirror does when it starts on the upgraded state, having missed so many entries.
fn start_mirror(fixture: &Fixture, directory: &Path, missed: u64) -> Rules<MemoryStore> {
    let mut rules = converted_rules(fixture, "last.backup");
    let mut recorder = Recorder::open(directory, &genesis(fixture)).unwrap();
    recorder.resume(recorder.last_index() + missed, &mut rules).unwrap();
    while recorder.has_backlog() {
        recorder.flush(&mut rules).unwrap().wait().unwrap();
    }
    recorder.last_flush().wait().unwrap();
    rules
}

/// Serves an explorer, and gives the function that reads its JSON.
fn explore(mirror: &Path) -> impl Fn(&str) -> Value + use<> {
    let (catalog, tiny) = (Catalog::from_env(), "tiny".to_owned().into());
    let models = vec![(catalog.model(&tiny).unwrap().into(), catalog.tokenizer(&tiny).unwrap())];
    let config = Config { mirror: mirror.to_owned(), models, watchers: [].into(), gateway: None };
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    runtime.spawn(axum::serve(listener, Explorer::new(config).router()).into_future());
    move |path| {
        let _serving = &runtime;
        let mut reply = match ureq::get(format!("http://{address}/api/{path}")).call() {
            Err(ureq::Error::StatusCode(403)) => return "private".into(),
            reply => reply.expect(path),
        };
        serde_json::from_slice(&reply.body_mut().read_to_vec().unwrap()).unwrap()
    }
}

/// Asserts that `new` has all that `old` has, but for the fields that have `changed`.
fn assert_keeps(old: &Value, new: &Value, changed: &[&str], path: &str) {
    match (old, new) {
        (Value::Object(fields), _) => {
            // The old explorer was told a name for the watcher.
            let is_kept = |name: &str, old| !changed.contains(&name) && old != "watcher-0";
            for (name, old) in fields.iter().filter(|(name, old)| is_kept(name, *old)) {
                let path = format!("{path}.{name}");
                assert_keeps(old, new.get(name).expect(&path), changed, &path);
            }
        }
        (Value::Array(old), Value::Array(new)) if old.len() == new.len() => {
            old.iter().zip(new).for_each(|(old, new)| assert_keeps(old, new, changed, path));
        }
        _ => assert_eq!(old, new, "{path}"),
    }
}

fn pages(fixture: &Fixture) -> impl Iterator<Item = (&String, &Value)> {
    fixture.facts["pages"].as_object().unwrap().iter()
}

fn is_text(path: &str) -> bool {
    path.ends_with("/text")
}

fn is_proof(path: &str) -> bool {
    path.ends_with("/proof")
}

/// Has the buyer of every answer publish it.
fn publish_all(fixture: &Fixture, mirror: &Path, mut rules: Rules<MemoryStore>) {
    let mut recorder = Recorder::open(mirror, &genesis(fixture)).unwrap();
    let archive = Archive::open(mirror).unwrap();
    for no in (0..archive.head.counts.claimed).map(AnswerNo) {
        let answer = archive.answer(AnswerRef::No(no)).unwrap().unwrap();
        rules.transact(answer.user.key, &Transaction::Publish { id: answer.receipt.id }).unwrap();
    }
    recorder.record(recorder.last_index() + 1, &[], &[], &mut rules).unwrap();
    recorder.flush(&mut rules).unwrap().wait().unwrap();
}

#[test]
fn a_converted_archive_shows_an_old_text_or_proof_only_once_its_buyer_has_published_it() {
    let fixture = Fixture::unpack(PAGES);
    let mirror = convert(&fixture).unwrap();
    let rules = start_mirror(&fixture, &mirror, 0);
    let read = explore(&mirror);
    let private =
        Vec::from_iter(pages(&fixture).filter(|(path, _)| is_text(path) || is_proof(path)));
    let proven = Vec::from_iter(pages(&fixture).filter(|(_, page)| page["ruling"].is_object()));
    assert!(private.len() > proven.len() && !proven.is_empty());
    private.iter().for_each(|(path, _)| assert_eq!(read(path), "private"));
    proven.iter().for_each(|(path, _)| assert_eq!(read(path)["ruling"], Value::Null));

    publish_all(&fixture, &mirror, rules);
    private.iter().for_each(|&(path, old)| assert_eq!(&read(path), old));
    for (path, old) in proven {
        assert_keeps(&old["ruling"], &read(path)["ruling"], &[], path);
    }
}

#[test]
fn a_converted_archive_shows_all_that_the_old_explorer_showed() {
    let fixture = Fixture::unpack(PAGES);
    let read = explore(&convert(&fixture).unwrap());
    let mut resumed = 0;
    for (path, old) in pages(&fixture).filter(|(path, _)| !is_text(path) && !is_proof(path)) {
        let mut new = read(path);
        // A timeout that was resumed is now a lost game of its own.
        if old["games"][0]["resumptions"] == 1 {
            assert_eq!(new["game_count"], 2);
            let lost = new["games"].as_array_mut().unwrap().remove(1);
            assert_eq!([&lost["winner"], &lost["by"]], ["server", "timeout"]);
            resumed += 1;
        } else {
            assert_eq!(new["game_count"], old["game_count"]);
        }
        // Pending answers wait to be copied from the upgraded state, and a ruling is as private as its proof.
        assert_keeps(old, &new, &["game_count", "is_uncopied", "ruling"], path);
    }
    assert_eq!(resumed, 1);
}

#[test]
fn a_game_that_the_upgrade_starts_again_keeps_its_earlier_moves() {
    let fixture = Fixture::unpack(PAGES);
    let mirror = convert(&fixture).unwrap();
    start_mirror(&fixture, &mirror, 0);
    let is_in_play = |page: &Value| page["story"].is_array() && page["winner"].is_null();
    let (path, old) = pages(&fixture).find(|(_, page)| is_in_play(page)).unwrap();
    let new = explore(&mirror)(path);
    assert_eq!((&new["rounds"], new["story"].as_array().unwrap().len()), (&0.into(), 1));
    for round in 0..old["rounds"].as_u64().unwrap().max(1) as usize {
        assert_keeps(&old["story"][round], &new["earlier_story"][round], &[], path);
    }
}

#[test]
fn a_new_mirror_shows_the_picks_and_proofs_of_old_games_from_a_snapshot() {
    let fixture = Fixture::unpack(PAGES);
    let rules = start_mirror(&fixture, &fixture.path("new"), 1);
    publish_all(&fixture, &fixture.path("new"), rules);
    let read = explore(&fixture.path("new"));
    let proven = Vec::from_iter(pages(&fixture).filter(|(_, page)| page["ruling"].is_object()));
    for &(path, old) in &proven {
        assert_keeps(old, &read(path), &["answer", "started_at", "at", "picked_at", "roots"], path);
        let path = format!("{path}/proof");
        assert_eq!(read(&path), fixture.facts["pages"][&path]);
    }
    assert_eq!(proven.len(), 2);
}

#[test]
fn a_converted_archive_has_the_games_of_the_converted_judge() {
    for fixture in [PAGES, "4071d756", "b373414"].map(Fixture::unpack) {
        let mirror = convert(&fixture).unwrap();
        let rules = start_mirror(&fixture, &mirror, 1);
        let archive = Archive::open(&mirror).unwrap();
        assert!(archive.head.counts.games > 1);
        for no in (0..archive.head.counts.claimed).map(AnswerNo) {
            let query = Query::Answer { answer: AnswerRef::No(no), games_from: 0 };
            let Reply::Answer(Some(view)) = rules.query(&query) else { panic!() };
            let answer = archive.answer(AnswerRef::No(no)).unwrap().unwrap();
            assert_eq!((answer.status, answer.games), (view.status, view.games.items.len() as u64));
            assert!(archive.tokens(no).unwrap().is_some());
            for told in view.games.items {
                let id = GameId { party: told.party, side: told.side, serial: told.serial };
                let game = archive.game(no, id).unwrap().unwrap();
                assert_eq!((game.id(), game.verdict(&answer)), (id, told.verdict));
            }
        }
    }
}

#[test]
fn a_damaged_archive_is_not_given_right_checksums() {
    let fixture = Fixture::unpack(PAGES);
    let file = fixture.path(OLD_MIRROR).join("archive.sqlite");
    let db = rusqlite::Connection::open(&file).unwrap();
    db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    drop(db);
    convert(&fixture).and_then(|new| Ok(fs::remove_dir_all(new)?)).unwrap();
    let mut bytes = fs::read(&file).unwrap();
    let name = bytes.windows(9).position(|it| it == b"cheater-0").unwrap();
    bytes[name] ^= 1;
    fs::write(file, bytes).unwrap();
    assert!(matches!(convert(&fixture), Err(Error::Damaged)));
}

#[test]
fn a_step_proof_that_an_earlier_release_saved_verifies_and_is_saved_again_unchanged() {
    for fixture in ["4071d756", "b373414"].map(Fixture::unpack) {
        let file = fs::read_to_string(fixture.path("proof.json")).unwrap();
        let step: SavedStep = serde_json::from_str(&file).unwrap();
        let ruling = step.check().unwrap();
        assert_eq!([ruling.winner, ruling.claimed_by], ["challenger", "server"]);
        assert_eq!(step.to_json().parse::<Value>().unwrap(), file.parse::<Value>().unwrap());
    }
}

/// The rows of `table`, in the order of its first columns.
fn rows(archive: &Path, table: &str) -> Vec<Vec<rusqlite::types::Value>> {
    let db = rusqlite::Connection::open(archive.join("archive.sqlite")).unwrap();
    let mut select = db.prepare(&format!("SELECT * FROM {table} ORDER BY 1, 2, 3")).unwrap();
    let columns = select.column_count();
    let rows = select.query_map([], |row| (0..columns).map(|column| row.get(column)).collect());
    rows.unwrap().map(Result::unwrap).collect()
}

#[test]
fn an_archive_of_format_7_keeps_every_row_and_shows_no_private_proof() {
    let fixture = Fixture::unpack("630d404a");
    let (old, new) = (fixture.path(OLD_MIRROR), convert(&fixture).unwrap());
    let tables = "models clock totals gaps accounts answers starts tokens games assertions proofs \
                  turns picks intervals";
    for table in tables.split_whitespace().chain(["sales WHERE price != 0 OR collateral != 0"]) {
        assert_eq!(rows(&new, table), rows(&old, table), "{table}");
    }
    let archive = Archive::open(&new).unwrap();
    assert_eq!(archive.head.counts.claimed, rows(&old, "answers").len() as u64);
    assert_eq!(archive.unchecked(1).unwrap().count, 0);

    let read = explore(&new);
    let overturned = read("answers?list=overturned")["rows"][0]["number"].take();
    let game = read(&format!("answers/{overturned}"))["games"][0]["id"].take();
    let path = format!("answers/{overturned}/games/{}", game.as_str().unwrap());
    let page = read(&path);
    assert_eq!((&page["has_proof"], &page["ruling"]), (&true.into(), &Value::Null));
    assert_eq!(read(&format!("{path}/proof")), "private");
}
