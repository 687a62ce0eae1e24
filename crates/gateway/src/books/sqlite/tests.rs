use std::fs;
use std::process::Command;

use rusqlite::{Connection, params};
use tempfile::TempDir;
use tollgate_protocol::{Credits, encode};

use super::generations::Generations;
use super::*;
use crate::books::home::Home;
use crate::books::tests::{USER, ann, claim, id, listed, order, sale};
use crate::books::worker::Store;
use crate::books::{Answer, Books, Claim, Result, Sql, keyless, leases, notices, rows, unix_s};

pub const CLUSTER: ClusterId = ClusterId([0; 32]);

struct Location(Folders);

impl Location {
    fn store(&self) -> Sqlite {
        Sqlite::new(self.0.clone(), CLUSTER, leases::new_id())
    }

    fn generations(&self) -> Generations {
        Generations { folder: self.0.data.clone(), market: generations::market(CLUSTER) }
    }

    fn path(&self) -> PathBuf {
        self.generations().path(self.generations().latest().unwrap().unwrap())
    }

    /// The books as a gateway that starts has left them.
    fn open(&self) -> Result<Connection> {
        Home::new(self.store(), CLUSTER, None, self.0.clone())
            .read(|_| damage::connect(&self.path()))
    }

    fn count(&self) -> usize {
        listed(&self.open().unwrap()).len()
    }
}

fn location() -> (TempDir, Location) {
    let folder = tempfile::tempdir().unwrap();
    let earlier = Some(folder.path().to_owned());
    let data = folder.path().join("data ?#%");
    (folder, Location(Folders { data, earlier, ..Folders::default() }))
}

fn sell(store: &mut Sqlite, byte: u8) {
    store.write(true, |db| sale(db, byte)).unwrap();
}

/// A log of format 1 with these answers, in which Ann has `spent` so much.
pub fn earlier_log(folder: &TempDir, port: u16, answers: &[u8], spent: i64) -> Connection {
    let name = format!("127.0.0.1:{port}.0000000000000000.sqlite");
    let db = Connection::open(folder.path().join(name)).unwrap();
    db.execute_batch(concat!("PRAGMA journal_mode = WAL;", include_str!("format_1.sql"))).unwrap();
    for &byte in answers {
        let insert =
            "INSERT INTO answers VALUES (?, ?, 'ann', 'r', 5, ?, ?, 3, 4, 10, 0, 0, 0, 'm', NULL)";
        db.execute(insert, params![id(byte).0, USER.0, byte, [2_u8; 32]]).unwrap();
    }
    db.execute("REPLACE INTO spending VALUES (?, 'ann', ?)", (USER.0, spent)).unwrap();
    db
}

#[test]
fn the_logs_of_every_earlier_address_are_taken_over_whole_and_only_once() {
    let (folder, location) = location();
    // It has pruned answers that cost 100, and its gateway was killed with a write-ahead log.
    let first = earlier_log(&folder, 1, &[1, 2, 3], 120);
    let fall = "UPDATE answers SET refunded = 1, overturned = 1, webhook_due = 1 WHERE number = 2";
    first.execute(fall, []).unwrap();
    let order = "INSERT INTO orders VALUES (?, ?, 'bob', 'r', 5, 6, 'm')";
    first.execute(order, (id(9).0, USER.0)).unwrap();
    earlier_log(&folder, 2, &[3, 4], 20);
    for _ in 0..2 {
        let db = location.open().unwrap();
        assert_eq!(rows::spent(&db, &ann()).unwrap(), Credits(130));
        let mut claims = Vec::from_iter(listed(&db).into_iter().map(|it| it.claim));
        claims.sort_by_key(|it| it.number);
        let fallen = Claim { refunded: true, overturned: true, cost: Credits::ZERO, ..claim(2) };
        assert_eq!(claims, [claim(1), fallen.clone(), claim(3), claim(4)]);
        assert_eq!(rows::owner(&db, USER, id(9)).unwrap().unwrap(), "bob");
        assert_eq!(rows::looks_due(&db, unix_s(), 1, 9).unwrap(), [id(9)]);
        notices::resume(&db, [8; 32], "127.0.0.1:2").unwrap();
        assert!(notices::due(&db, [8; 32]).unwrap().is_empty(), "it has another gateway's event");
        notices::resume(&db, [7; 32], "127.0.0.1:1").unwrap();
        let [Answer { claim, origin }] = notices::due(&db, [7; 32]).unwrap().try_into().unwrap();
        assert_eq!(claim, fallen);
        assert_eq!((&*origin.request_id, origin.created, &*origin.model), ("r", 5, "m"));
    }

    // The upgrade is undone, and the earlier release sells another answer.
    earlier_log(&folder, 2, &[5], 30);
    assert_eq!(rows::spent(&location.open().unwrap(), &ann()).unwrap(), Credits(140));
}

#[test]
fn an_earlier_log_that_is_damaged_is_not_passed_over() {
    let (folder, location) = location();
    let path = earlier_log(&folder, 1, &[1], 10).path().unwrap().to_owned();
    let sound = fs::read(&path).unwrap();
    fs::write(&path, &sound[1..]).unwrap();
    let refusal = format!("{:#}", location.open().err().unwrap());
    assert!(refusal.contains(&path) && refusal.contains("damaged"), "{refusal}");
    fs::write(path, sound).unwrap();
    assert_eq!(listed(&location.open().unwrap()).len(), 1);
}

#[test]
fn a_file_that_is_emptied_cut_or_altered_is_refused_and_so_is_a_later_format() {
    let (_folder, location) = location();
    let mut store = location.store();
    sell(&mut store, 1);
    store.close();
    let sound = fs::read(location.path()).unwrap();
    let refusal = || format!("{:#}", location.open().err().unwrap());
    for length in [0, sound.len() / 2] {
        fs::write(location.path(), &sound[..length]).unwrap();
        assert!(refusal().contains("damaged"), "{}", refusal());
    }
    let changes = [
        ("UPDATE spending SET credits = 2", "damaged"),
        ("PRAGMA user_version = 5", "run the release that wrote it"),
    ];
    for (change, expected) in changes {
        fs::write(location.path(), &sound).unwrap();
        Connection::open(location.path()).unwrap().execute_batch(change).unwrap();
        assert!(refusal().contains(expected), "{}", refusal());
    }
}

#[test]
fn a_log_in_a_newly_named_directory_begins_as_the_one_in_its_former_place() {
    let (folder, mut location) = location();
    let mut first = location.store();
    sell(&mut first, 1);
    first.close();
    let former = std::mem::replace(&mut location.0.data, folder.path().join("named"));
    location.0.former = vec![folder.path().join("unused"), former];
    sell(&mut location.store(), 2);
    assert_eq!(location.count(), 2);
}

#[test]
fn a_copy_of_a_killed_gateways_file_keeps_its_write_ahead_log() {
    for checkpoint_after in 0..=3 {
        let (folder, location) = location();
        let mut store = location.store();
        for byte in 1..=3 {
            sell(&mut store, byte);
            if byte == checkpoint_after {
                Connection::open(location.path())
                    .unwrap()
                    .execute_batch("PRAGMA wal_checkpoint")
                    .unwrap();
            }
        }
        drop(store);
        let copy = folder.path().join("copy");
        fs::copy(location.path(), &copy).unwrap();
        fs::rename(copy, location.path()).unwrap();
        assert_eq!(location.count(), 3);
    }
}

#[test]
fn a_write_ahead_log_that_has_lost_purchases_is_not_passed_over() {
    let (_folder, location) = location();
    let mut store = location.store();
    (1..=4).for_each(|byte| sell(&mut store, byte));
    drop(store);
    let path = location.path().with_extension("sqlite-wal");
    let sound = fs::read(&path).unwrap();
    let mut flipped = sound.clone();
    flipped[sound.len() - 1] ^= 1;
    for damaged in [&flipped, &sound[..sound.len() / 2], &[], &vec![0; sound.len()]] {
        fs::write(&path, damaged).unwrap();
        let refusal = location.open().err().unwrap().to_string();
        assert!(refusal.contains("purchases are missing"), "{refusal}");
    }
    fs::write(&path, sound).unwrap();
    assert_eq!(location.count(), 4);
}

#[test]
fn a_plain_copy_of_a_stopped_gateways_file_can_be_put_back_after_a_later_stop() {
    let (folder, location) = location();
    let backup = folder.path().join("backup");
    let live = |byte| {
        let mut store = location.store();
        sell(&mut store, byte);
        store.close();
    };
    live(1);
    fs::copy(location.path(), &backup).unwrap();
    live(2);
    fs::copy(backup, location.path()).unwrap();
    assert_eq!(location.count(), 1);
}

#[test]
fn a_checkpoint_by_another_tool_hides_no_loss() {
    let (_folder, location) = location();
    let mut store = location.store();
    (1..=4).for_each(|byte| sell(&mut store, byte));
    drop(store);
    let path = location.path().with_extension("sqlite-wal");
    let sound = fs::read(&path).unwrap();
    fs::write(&path, &sound[..sound.len() - 1]).unwrap();
    assert!(location.open().is_err());
    Connection::open(location.path()).unwrap().execute_batch("PRAGMA wal_checkpoint").unwrap();
    assert!(location.open().is_err());
    fs::remove_file(path.with_extension("progress")).unwrap();
    assert_eq!(location.count(), 3);
}

#[test]
fn an_operators_vacuum_loses_no_purchase() {
    let (_folder, location) = location();
    let mut store = location.store();
    sell(&mut store, 1);
    let tool = Connection::open(location.path()).unwrap();
    tool.execute_batch("PRAGMA wal_checkpoint(TRUNCATE); VACUUM").unwrap();
    sell(&mut store, 2);
    assert_eq!(location.count(), 2);
}

#[test]
fn a_write_that_was_paused_while_a_peer_went_on_is_made_again() {
    let (_folder, location) = location();
    let mut paused = location.store();
    sell(&mut paused, 1);
    let pause = std::sync::Once::new();
    let sale = |db: &dyn Sql| {
        order(db, 2);
        pause.call_once(|| sell(&mut location.store(), 3));
        rows::set_claim(db, &claim(2))
    };
    paused.write(true, sale).unwrap();
    assert_eq!(paused.read(|db| rows::spent(db, &ann())).unwrap(), Credits(30));
    assert_eq!(location.count(), 3);
}

#[test]
fn gateways_that_put_a_cleaned_log_back_at_once_lose_no_sale() {
    let (_folder, location) = location();
    let mut stores = [(); 4].map(|()| location.store());
    (0..).zip(&mut stores).for_each(|(byte, store)| sell(store, byte));
    for round in 1..10 {
        stores.iter_mut().for_each(|store| store.read(|_| Ok(())).unwrap());
        fs::remove_dir_all(&location.0.data).unwrap();
        std::thread::scope(|scope| {
            for (byte, store) in (4 * round..).zip(&mut stores) {
                scope.spawn(move || sell(store, byte));
            }
        });
    }
    assert_eq!(location.count(), 40);
}

#[test]
fn a_write_ahead_log_that_is_removed_under_its_gateway_loses_nothing() {
    let (_folder, location) = location();
    let mut store = location.store();
    sell(&mut store, 1);
    fs::remove_file(location.path().with_extension("sqlite-wal")).unwrap();
    sell(&mut store, 2);
    assert_eq!(location.count(), 2);
}

/// Books of format 2 in `folder` with these answers, as a gateway that was killed has left them.
pub fn format_2(folder: &std::path::Path, answers: &[u8]) -> Generations {
    let books = Generations { folder: folder.to_owned(), market: generations::market(CLUSTER) };
    fs::create_dir_all(folder).unwrap();
    fs::write(books.path(0), "").unwrap();
    let db = damage::connect(&books.path(0)).unwrap();
    db.execute_batch(concat!("PRAGMA journal_mode = WAL;", include_str!("format_2.sql"))).unwrap();
    for &byte in answers {
        let insert = "INSERT INTO purchases (id, user, key_name, request_id, created_s, model, serial, number, server,
                prompt_tokens, completion_tokens, price, refunded, overturned, cost)
            VALUES (?, ?, 'ann', 'r', 5, 'm', ?3, ?3, ?, 3, 4, 10, 0, 0, 10)";
        db.execute(insert, params![id(byte).0, USER.0, byte, [2_u8; 32]]).unwrap();
    }
    db.execute("INSERT INTO notices (id, webhook) VALUES (?, ?)", (id(1).0, [7_u8; 32])).unwrap();
    let note = encode(&(Some([1_u8; 8]), progress::revision(&db).unwrap()));
    fs::write(books.beside("progress"), [&note, &blake3::hash(&note).as_bytes()[..]].concat())
        .unwrap();
    books
}

#[test]
fn books_of_format_2_open_whole_from_every_place_that_they_were_kept_in() {
    let (all, some): (&[u8], &[u8]) = (&[1, 2, 3], &[1, 2]);
    for (places, is_named) in [
        ([("data ?#%", all), ("unused", some)], false),
        ([("cache", all), ("spare", some)], false),
        ([("cache", some), ("spare", all)], false),
        ([("spare", all), ("unused", some)], false),
        ([("cache", some), ("spare", all)], true),
    ] {
        let (folder, mut location) = location();
        places.iter().for_each(|(name, answers)| _ = format_2(&folder.path().join(name), answers));
        let before = if is_named { &mut location.0.former } else { &mut location.0.left };
        *before = vec![folder.path().join("cache"), folder.path().join("spare")];
        sell(&mut location.store(), 4);
        let db = location.open().unwrap();
        let claims = Vec::from_iter(listed(&db).into_iter().map(|it| it.claim));
        assert_eq!(claims, [4, 3, 2, 1].map(claim), "{places:?}");
        assert_eq!(rows::spent(&db, &ann()).unwrap(), Credits(40));
        assert_eq!(notices::due(&db, [7; 32]).unwrap().len(), 1);
        assert_eq!(damage::format(&db).unwrap(), 4);
    }
}

#[test]
fn books_of_format_2_are_not_moved_while_they_are_in_use_or_lack_purchases() {
    let (folder, mut location) = location();
    let old = format_2(&folder.path().join("cache"), &[1, 2]);
    location.0.left = vec![old.folder.clone()];
    let refusal = || format!("{:#}", location.open().unwrap_err());
    let marks = old.folder.join(format!("gateways.{}", old.market));
    fs::create_dir(&marks).unwrap();
    let running = fs::File::create(marks.join("127.0.0.1:1")).unwrap();
    running.lock_shared().unwrap();
    assert!(refusal().contains("still uses them"), "{}", refusal());
    running.unlock().unwrap();
    let log = generations::log_of(&old.path(0));
    let sound = fs::read(&log).unwrap();
    fs::write(&log, &sound[..sound.len() - 1]).unwrap();
    assert!(refusal().contains("purchases are missing"), "{}", refusal());
    fs::write(&log, sound).unwrap();
    assert_eq!(location.count(), 2);
}

#[test]
fn books_that_are_removed_or_swapped_for_older_ones_after_a_kill_lift_no_limit() {
    for keeps_log in [true, false] {
        let (folder, location) = location();
        let old = folder.path().join("old");
        let mut store = location.store();
        sell(&mut store, 1);
        backup::make(&location.0.data, None, &old).unwrap();
        (2..=3).for_each(|byte| sell(&mut store, byte));
        drop(store);
        let path = location.path();
        fs::remove_file(&path).unwrap();
        assert!(location.open().unwrap_err().to_string().contains("they have gone"));
        fs::rename(old, &path).unwrap();
        if !keeps_log {
            fs::remove_file(generations::log_of(&path)).unwrap();
        }
        let spent = location.open().map(|db| rows::spent(&db, &ann()).unwrap());
        assert!(spent.as_ref().ok().is_none_or(|&it| it == Credits(30)), "{spent:?}");
    }
}

#[test]
fn books_that_are_swapped_under_their_gateway_lose_nothing() {
    let (folder, location) = location();
    let old = folder.path().join("old");
    let mut store = location.store();
    sell(&mut store, 1);
    backup::make(&location.0.data, None, &old).unwrap();
    sell(&mut store, 2);
    fs::rename(old, location.path()).unwrap();
    sell(&mut store, 3);
    assert_eq!(location.count(), 3);
}

#[test]
fn a_change_of_owner_makes_no_copy_but_an_old_folder_that_is_written_over_the_books_does() {
    let (folder, location) = location();
    let (data, old) = (&location.0.data, folder.path().join("old"));
    let run = |script: &str| {
        let status = Command::new("sh").args(["-c", script, "sh"]).arg(data).arg(&old).status();
        assert!(status.unwrap().success());
        let progress = progress::Progress::read(&location.generations()).unwrap();
        progress.is_copy(&damage::connect(&location.path()).unwrap()).unwrap()
    };
    let sell_and_stop = |byte| {
        let mut store = location.store();
        sell(&mut store, byte);
        store.close();
    };
    sell_and_stop(1);
    if !location.path().metadata().unwrap().created().is_ok_and(|it| it > std::time::UNIX_EPOCH) {
        return eprintln!("SKIPPED: this file system records no times of birth");
    }
    // A change counts only once the note is a second old.
    assert!(!run(
        r#"cp -a "$1" "$2" && sleep 1.1 && chown -R "$(id -u)" "$1" && chmod -R u+r "$1""#
    ));
    sell_and_stop(2);
    assert!(run(r#"cp -a "$2"/. "$1""#));
}

#[test]
fn a_copy_of_the_books_is_known_for_one_and_the_original_is_not() {
    let (folder, location) = location();
    let is_copy = |location: &Location| {
        let progress = progress::Progress::read(&location.generations()).unwrap();
        progress.is_copy(&damage::connect(&location.path()).unwrap()).unwrap()
    };
    let at = |name| Location(Folders { data: folder.path().join(name), ..Folders::default() });
    let mut store = location.store();
    sell(&mut store, 1);
    assert!(!is_copy(&location));
    let copied = Command::new("cp").arg("-a").arg(&location.0.data).arg(at("copy").0.data).status();
    assert!(copied.unwrap().success() && is_copy(&at("copy")));
    let old = folder.path().join("old");
    backup::make(&location.0.data, None, &old).unwrap();
    backup::restore(&old, None, &at("restored").0.data).unwrap();
    assert!(is_copy(&at("restored")));
    store.close();
    assert!(!is_copy(&location));
    fs::copy(old, location.path()).unwrap();
    assert!(is_copy(&location));
    assert!(location.count() == 1 && !is_copy(&location));
}

#[test]
fn a_peer_that_keeps_even_readers_out_stops_no_start_and_no_sale() {
    let (_folder, location) = location();
    sell(&mut location.store(), 1);
    // A gateway holds such a lock while it recovers or removes the write-ahead log.
    let peer = damage::connect(&location.path()).unwrap();
    peer.execute_batch("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE").unwrap();
    sell(&mut location.store(), 2);
    assert_eq!(location.count(), 2);
    assert_eq!(
        generations::names(&location.0.data)
            .unwrap()
            .iter()
            .filter_map(|it| generations::parse(it))
            .count(),
        1
    );
}

#[test]
fn a_peer_that_is_paused_in_a_read_does_not_have_the_disk_filled() {
    let (_folder, location) = location();
    let mut store = location.store();
    sell(&mut store, 1);
    let peer = location.open().unwrap();
    peer.execute_batch("BEGIN; SELECT count(*) FROM purchases").unwrap();
    // Each of these writes over 128 KiB.
    (0..600).for_each(|_| _ = store.write(false, rows::probe).unwrap());
    assert!(generations::log_of(&location.path()).metadata().unwrap().len() < 32 << 20);
    assert_eq!(location.count(), 1);
}

#[test]
fn a_copy_that_was_paused_stops_no_peer_and_replaces_nothing() {
    let (_folder, location) = location();
    let mut peer = location.store();
    sell(&mut peer, 1);
    let source = location.open().unwrap();
    let pausing = location.generations().add(1, |draft| {
        draft.copy(&source)?;
        sell(&mut peer, 2);
        Ok(())
    });
    pausing.unwrap();
    assert_eq!(location.count(), 2);
}

/// Nine of the writes find that a copy has been made while they were under way.
#[test]
fn each_write_takes_effect_once_while_peers_leave_generations_behind() {
    const WRITES: i64 = 150;
    let (_folder, location) = location();
    let books = location.generations();
    let start = "INSERT INTO imports VALUES ('counter', 0, 0)";
    location.store().write(true, |db| db.execute(start, &[])).unwrap();
    let leave_behind = || {
        let latest = books.latest().unwrap().unwrap();
        while books.latest().unwrap() == Some(latest) {
            let copy =
                |draft: &generations::Draft| draft.copy(&damage::connect(&books.path(latest))?);
            books.add(latest + 1, copy).unwrap();
        }
    };
    let write = |store: &mut Sqlite, round: i64| {
        let pause = std::sync::Once::new();
        let count = |db: &dyn Sql| {
            if round % 50 == 25 {
                pause.call_once(leave_behind);
            }
            let update = "UPDATE imports SET last_serial = last_serial + 1 RETURNING last_serial";
            db.row(update, &[], |row| row.get::<i64>(0))
        };
        store.write(false, count).unwrap().0.unwrap()
    };
    let writer = || {
        let mut store = location.store();
        Vec::from_iter((0..WRITES).map(|round| write(&mut store, round)))
    };
    let mut counts = std::thread::scope(|scope| {
        [(); 3].map(|()| scope.spawn(writer)).map(|it| it.join().unwrap()).concat()
    });
    counts.sort_unstable();
    assert_eq!(counts, Vec::from_iter(1..=3 * WRITES));
}

#[test]
fn a_write_that_is_in_the_next_generation_already_is_not_made_again() {
    let (_folder, location) = location();
    let books = location.generations();
    sell(&mut location.store(), 1);
    let mut first = file::OpenFile::open(&books, 0).unwrap();
    let kept = first.commit(true, |db| sale(db, 2)).unwrap().1.unwrap();
    books.add(1, |draft| draft.copy(&first.db)).unwrap();
    let lost = first.commit(true, |db| sale(db, 3)).unwrap().1.unwrap();
    sell(&mut location.store(), 4);
    let second = file::OpenFile::open(&books, 1).unwrap();
    assert_eq!([kept, lost].map(|commit| second.has(commit).unwrap()), [true, false]);
}

#[tokio::test]
async fn books_that_are_closed_are_all_in_one_file_though_others_still_have_them() {
    let (folder, location) = location();
    let mut peer = location.store();
    sell(&mut peer, 1);
    let books = Books::open(location.0.clone(), CLUSTER).await;
    books.close();
    assert!(!peer.read(|db| leases::is_alive(db, books.gateway())).unwrap());
    fs::copy(location.path(), folder.path().join("copy")).unwrap();
    assert_eq!(listed(&Connection::open(folder.path().join("copy")).unwrap()).len(), 1);
}

#[test]
fn a_backup_ends_while_a_peer_holds_the_write_lock_and_is_restored_whole() {
    let (folder, location) = location();
    let file = folder.path().join("backup");
    let mut store = location.store();
    (1..=2).for_each(|byte| sell(&mut store, byte));
    let during =
        store.write(true, |db| sale(db, 3).and(backup::make(&location.0.data, None, &file)));
    assert_eq!(during.unwrap().0, 2);
    assert_eq!(backup::make(&location.0.data, None, &file).unwrap(), 3);
    drop(store);
    let refusal = backup::restore(&file, None, &location.0.data).unwrap_err();
    assert!(refusal.to_string().contains("first move"), "{refusal}");
    fs::remove_dir_all(&location.0.data).unwrap();
    assert!(backup::restore(&file, Some(ClusterId([1; 32])), &location.0.data).is_err());
    backup::restore(&file, None, &location.0.data).unwrap();
    assert_eq!(location.count(), 3);
}

#[test]
fn a_good_backup_is_not_replaced_by_missing_other_older_or_damaged_books() {
    let (folder, location) = location();
    let at = |name| Location(Folders { data: folder.path().join(name), ..Folders::default() });
    let [old, file] = ["old", "backup"].map(|name| folder.path().join(name));
    let mut store = location.store();
    sell(&mut store, 1);
    backup::make(&location.0.data, None, &old).unwrap();
    sell(&mut store, 2);
    backup::make(&location.0.data, None, &file).unwrap();
    let good = fs::read(&file).unwrap();
    assert!(backup::make(&location.0.data, None, &location.path()).is_err());

    let mut other = at("other").store();
    (1..=9).for_each(|byte| sell(&mut other, byte));
    backup::restore(&old, None, &at("older").0.data).unwrap();
    store.write(true, |db| db.execute("UPDATE spending SET credits = 1", &[])).unwrap();
    for (books, why) in [
        (at("missing"), "no books"),
        (at("other"), "other books"),
        (at("older"), "later state"),
        (location, "damaged"),
    ] {
        let refusal = format!("{:#}", backup::make(&books.0.data, None, &file).unwrap_err());
        assert!(refusal.contains(why), "{refusal}");
        assert!(fs::read(&file).unwrap() == good);
    }
}

#[test]
fn a_backup_replaces_no_file_that_is_not_a_backup() {
    let (folder, location) = location();
    let file = folder.path().join("user.key");
    sell(&mut location.store(), 1);
    fs::write(&file, "a secret").unwrap();
    let refusal = backup::make(&location.0.data, None, &file).unwrap_err().to_string();
    assert!(refusal.contains("is no backup"), "{refusal}");
    assert_eq!(fs::read_to_string(&file).unwrap(), "a secret");
    fs::write(&file, "").unwrap();
    assert_eq!(backup::make(&location.0.data, None, &file).unwrap(), 1);
}

#[test]
fn restored_books_replace_the_backup_that_they_came_from_and_never_a_later_one() {
    let (folder, location) = location();
    let [weekly, nightly] = ["weekly", "nightly"].map(|name| folder.path().join(name));
    let mut store = location.store();
    sell(&mut store, 1);
    backup::make(&location.0.data, None, &weekly).unwrap();
    sell(&mut store, 2);
    backup::make(&location.0.data, None, &nightly).unwrap();

    let restored = Location(Folders { data: folder.path().join("restored"), ..Folders::default() });
    backup::restore(&weekly, None, &restored.0.data).unwrap();
    let mut branch = restored.store();
    (3..=9).for_each(|byte| sell(&mut branch, byte));
    assert!(backup::make(&restored.0.data, None, &nightly).is_err());
    assert_eq!(backup::make(&restored.0.data, None, &weekly).unwrap(), 8);

    (10..=30).for_each(|byte| sell(&mut store, byte));
    assert!(backup::make(&location.0.data, None, &weekly).is_err());
}

#[test]
fn books_that_a_gateway_has_open_are_no_copy_whatever_their_note_says() {
    let (_folder, location) = location();
    let mut running = location.store();
    running.write(true, |db| keyless::import(db, [1; 32], [1; 16], false)).unwrap();
    // So a write of the note leaves it, if that is held up for two seconds.
    let make_late = || {
        let note = fs::File::options().write(true).open(location.generations().beside("progress"));
        note.unwrap()
            .set_modified(std::time::SystemTime::now() + std::time::Duration::from_secs(2))
            .unwrap();
    };
    make_late();
    assert_eq!(location.store().read(keyless::unsent).unwrap(), 1);
    fs::remove_dir_all(&location.0.data).unwrap();
    assert_eq!(running.read(keyless::unsent).unwrap(), 1, "it has put its own books back");
    drop(running);
    fs::remove_file(location.generations().beside("progress")).unwrap();
    assert_eq!(location.store().read(keyless::unsent).unwrap(), 0);
}

#[test]
fn a_backup_of_format_2_is_replaced_only_by_a_later_state_of_its_own_books() {
    let (folder, mut location) = location();
    let file = folder.path().join("backup");
    let [own, other] = ["own", "other"].map(|name| folder.path().join(name));
    format_2(&own, &[1, 2]);
    format_2(&other, &[3, 4, 5, 6]);
    backup::make(&own, None, &file).unwrap();
    let refusal = backup::make(&other, None, &file).unwrap_err().to_string();
    assert!(refusal.contains("other books"), "{refusal}");
    assert_eq!(backup::make(&own, None, &file).unwrap(), 2);
    location.0.data = own;
    sell(&mut location.store(), 7);
    assert_eq!(backup::make(&location.0.data, None, &file).unwrap(), 3);
}

#[test]
fn a_power_cut_that_keeps_the_notes_time_and_loses_its_data_makes_no_copy() {
    let (_folder, location) = location();
    let mut store = location.store();
    store.write(true, |db| keyless::import(db, [1; 32], [1; 16], false)).unwrap();
    let path = location.generations().beside("progress");
    let Ok(born) = path.metadata().unwrap().created() else {
        return eprintln!("SKIPPED: this file system records no times of birth");
    };
    let flushed = fs::read(&path).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(1100));
    sell(&mut store, 1);
    drop(store);
    let found = path.metadata().unwrap();
    // A note that has been made anew has been flushed.
    if found.created().unwrap() == born {
        fs::write(&path, flushed).unwrap();
        fs::File::open(&path).unwrap().set_modified(found.modified().unwrap()).unwrap();
    }
    assert_eq!(location.store().read(keyless::unsent).unwrap(), 1);
}

/// The files are then those of a gateway that was killed at the snapshot, whose retries are promised that answer.
#[test]
#[should_panic(expected = "a rolled-back disk offers an answer that has been sent")]
fn a_disk_that_is_rolled_back_offers_no_answer_that_has_been_sent_since() {
    let (_folder, location) = location();
    let mut store = location.store();
    store.write(true, |db| keyless::import(db, [1; 32], [1; 16], false)).unwrap();
    // A snapshot keeps the note's inode and times, as a rename does.
    let note = location.generations().beside("progress");
    let paths = [location.path(), generations::log_of(&location.path())];
    let snapshot = paths.each_ref().map(|path| fs::read(path).unwrap());
    fs::rename(&note, note.with_extension("snapshot")).unwrap();
    store.write(true, keyless::forget_all).unwrap();
    drop(store);
    paths.iter().zip(snapshot).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    fs::remove_file(location.path().with_extension("sqlite-shm")).unwrap();
    fs::rename(note.with_extension("snapshot"), &note).unwrap();
    let offered = location.store().read(keyless::unsent).unwrap();
    let has_births = note.metadata().unwrap().created().is_ok();
    assert!(has_births && offered == 0, "a rolled-back disk offers an answer that has been sent");
}
