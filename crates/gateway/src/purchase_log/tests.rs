use std::fs;
use std::path::PathBuf;

use rusqlite::{Connection, params};
use tempfile::TempDir;
use tollgate_protocol::{AnswerNo, ClusterId, LogTime};

use super::*;

const USER: PartyKey = PartyKey([1; 32]);

fn ann() -> Spender {
    Spender { user: USER, key_name: "ann".to_owned() }
}

fn id(byte: u8) -> AnswerId {
    AnswerId([byte; 32])
}

struct Place(Folders);

impl Place {
    fn store(&self) -> Store {
        Store::new(self.0.clone(), ClusterId([0; 32]))
    }

    fn path(&self) -> PathBuf {
        self.store().path()
    }

    /// The log as a gateway that starts has left it.
    fn open(&self) -> anyhow::Result<Connection> {
        self.store().read(|_| Connection::open(self.path()))
    }

    fn count(&self) -> usize {
        listed(&self.open().unwrap()).len()
    }
}

fn location() -> (TempDir, Place) {
    let folder = tempfile::tempdir().unwrap();
    let earlier = Some(folder.path().to_owned());
    let data = folder.path().join("data ?#%");
    (folder, Place(Folders { data, earlier, ..Folders::default() }))
}

fn sell(store: &mut Store, byte: u8) {
    let sale = |db: &Connection| {
        order(db, byte);
        rows::set_claim(db, &claim(byte))
    };
    store.commit(true, sale).unwrap();
}

fn listed(db: &Connection) -> Vec<Answer> {
    rows::list(db, &ann(), false, None, 100).unwrap().unwrap()
}

fn order(db: &Connection, byte: u8) {
    let origin = Origin {
        spender: ann(),
        request_id: "r".into(),
        created: 5,
        model: "m".into(),
        shape: None,
    };
    rows::add(db, id(byte), &origin, 0).unwrap();
    let order = Order {
        id: id(byte),
        nonce: [byte; 16],
        most: Credits(30),
        expires_at: LogTime(9),
        tag: [0; 8],
    };
    rows::reserve(db, &order).unwrap();
}

fn claim(byte: u8) -> Claim {
    Claim {
        id: id(byte),
        number: AnswerNo(byte.into()),
        server: PartyKey([2; 32]),
        prompt_tokens: 3,
        completion_tokens: 4,
        price: Credits(10),
        cost: Credits(10),
        refunded: false,
        overturned: false,
    }
}

/// A log of format 1 with these answers, in which Ann has `spent` so much.
fn earlier_log(folder: &TempDir, port: u16, answers: &[u8], spent: i64) -> Connection {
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
    let db = location.open().unwrap();
    order(&db, 1);
    rows::set_claim(&db, &claim(1)).unwrap();
    drop(db);
    let sound = fs::read(location.path()).unwrap();
    let refusal = || format!("{:#}", location.open().err().unwrap());
    for length in [0, sound.len() / 2] {
        fs::write(location.path(), &sound[..length]).unwrap();
        assert!(refusal().contains("damaged"), "{}", refusal());
    }
    let changes = [
        ("UPDATE spending SET credits = 2", "damaged"),
        ("PRAGMA user_version = 3", "run the release that wrote it"),
    ];
    for (change, expected) in changes {
        fs::write(location.path(), &sound).unwrap();
        Connection::open(location.path()).unwrap().execute_batch(change).unwrap();
        assert!(refusal().contains(expected), "{}", refusal());
    }
}

#[test]
fn an_order_holds_its_reservation_until_it_is_claimed_or_expires_even_if_its_claim_is_undone() {
    let (_folder, location) = location();
    let db = location.open().unwrap();
    let room =
        || Room::read(&db, &ann(), Credits(100), &[]).map(|it| [it.left.0, it.free.0]).unwrap();
    order(&db, 1);
    assert_eq!(room(), [100, 70]);
    rows::set_claim(&db, &claim(1)).unwrap();
    assert_eq!(room(), [90, 90]);
    rows::set_unclaimed(&db, id(1), LogTime(8), LogTime(99)).unwrap();
    assert_eq!((room(), listed(&db).len()), ([100, 70], 0));
    rows::set_unclaimed(&db, id(1), LogTime(9), LogTime(99)).unwrap();
    assert_eq!(room(), [100, 100]);
}

#[test]
fn an_undone_answer_whose_order_has_expired_is_read_again_after_another_restore() {
    let (_folder, location) = location();
    let db = location.open().unwrap();
    order(&db, 1);
    rows::set_claim(&db, &claim(1)).unwrap();
    for epoch in 2..4 {
        rows::set_unclaimed(&db, id(1), LogTime(9), LogTime(99)).unwrap();
        rows::plan_look(&db, id(1), 10, LogTime(9), 300).unwrap();
        assert!(rows::looks_due(&db, 99, 300, 9).unwrap().is_empty());
        rows::enter_epoch(&db, epoch).unwrap();
        assert_eq!(rows::unclosed(&db, i64::MAX, 9).unwrap(), [(1, id(1))]);
    }
    rows::set_claim(&db, &claim(1)).unwrap();
    assert_eq!((rows::spent(&db, &ann()).unwrap(), listed(&db).len()), (Credits(10), 1));
}

#[test]
fn a_log_in_a_newly_named_directory_begins_as_the_one_in_its_former_place() {
    let (folder, mut location) = location();
    sell(&mut location.store(), 1);
    let former = std::mem::replace(&mut location.0.data, folder.path().join("named"));
    location.0.former = vec![folder.path().join("unused"), former];
    sell(&mut location.store(), 2);
    assert_eq!(location.count(), 2);
}

#[tokio::test]
async fn a_spare_has_the_unfinished_purchases_and_no_finished_one() {
    let (folder, mut location) = location();
    location.0.spare = Some(folder.path().join("spare"));
    let start = || {
        let db = Arc::new(Database::new());
        db.move_to(location.store());
        Unfinished { db, gateway: "address".into() }
    };
    let [left, delivered] = [1, 2].map(|byte| (USER, [0; 32], [byte; 16]));
    let first = start();
    first.add(left);
    first.add(delivered);
    first.db.write(rows::probe).await.unwrap();
    first.remove(delivered.2, true);
    drop(first);
    fs::remove_dir_all(&location.0.data).unwrap();
    assert_eq!(start().read().await.unwrap(), [left]);
}

#[test]
fn an_undone_answer_reserves_only_its_price_if_no_right_claim_can_cost_more() {
    let (_folder, location) = location();
    let db = location.open().unwrap();
    for (byte, other_order, refunded, expected) in
        [(1, 30, false, 10), (2, 20, false, 30), (3, 30, true, 30)]
    {
        order(&db, byte);
        let most = Credits(other_order);
        rows::reserve(
            &db,
            &Order { id: id(byte), nonce: [byte; 16], most, expires_at: LogTime(9), tag: [1; 8] },
        )
        .unwrap();
        rows::set_claim(&db, &Claim { refunded, ..claim(byte) }).unwrap();
        rows::set_whole_price(&db, id(byte), Some(Credits(10))).unwrap();
        rows::set_unclaimed(&db, id(byte), LogTime(8), LogTime(99)).unwrap();
        assert!(
            rows::reserved(&db, &ann()).unwrap().contains(&(Some([byte; 16]), Credits(expected)))
        );
    }
}

#[tokio::test]
async fn what_one_gateway_has_set_aside_is_kept_from_another_until_it_is_released_or_lapses() {
    let (_folder, location) = location();
    let [first, second] = [(); 2].map(|()| Holds::new(Database::new().into()));
    [&first, &second].iter().for_each(|it| it.db.move_to(location.store()));
    let demands = [1, 2].map(|byte| {
        let credits = Credits(30);
        Demand { nonce: [byte; 16], least: credits, enough: credits, most: credits }
    });
    let reserved = Lines::default().reserve(&first, (&ann(), Credits(100)), &demands).await;
    let mut reserved = reserved.unwrap().ok().unwrap();
    let free = async || {
        first.db.read(|_| Ok(())).await.unwrap();
        second.renew().await.unwrap();
        second.db.read(|db| Room::read(db, &ann(), Credits(100), &[])).await.unwrap().free.0
    };
    assert_eq!(free().await, 40);
    sell(&mut location.store(), 2);
    assert_eq!(free().await, 40, "a choice that is paid for counts twice");
    reserved.pop();
    assert_eq!(free().await, 60);
    let age = || location.open().unwrap().execute_batch("UPDATE holds SET renewed_s = 0").unwrap();
    age();
    first.renew().await.unwrap();
    assert_eq!(free().await, 60);
    age();
    assert_eq!(free().await, 90);
}

#[test]
fn spending_does_not_fall_when_old_answers_are_pruned() {
    let (_folder, location) = location();
    let db = location.open().unwrap();
    for byte in 1..=3 {
        order(&db, byte);
        rows::set_claim(&db, &claim(byte)).unwrap();
    }
    rows::prune(&db, 1).unwrap();
    let db = location.open().unwrap();
    assert_eq!((rows::spent(&db, &ann()).unwrap(), listed(&db).len()), (Credits(30), 1));
}

#[test]
fn a_row_is_closed_a_retention_after_its_answer_is_settled_until_the_epoch_changes() {
    let (_folder, location) = location();
    let db = location.open().unwrap();
    let is_closed = || rows::unclosed(&db, i64::MAX, 9).unwrap().is_empty();
    rows::enter_epoch(&db, 1).unwrap();
    order(&db, 1);
    for (now, expected) in [(None, false), (Some(5), false), (Some(15), false), (Some(16), true)] {
        rows::set_settled(&db, id(1), now.map(LogTime), 10).unwrap();
        rows::enter_epoch(&db, 1).unwrap();
        assert_eq!(is_closed(), expected);
    }
    rows::enter_epoch(&db, 2).unwrap();
    assert!(!is_closed());
}

#[test]
fn a_backup_that_is_put_in_place_does_not_get_the_write_ahead_log_of_the_file_before() {
    for (is_renamed, is_running) in [(true, true), (true, false), (false, true), (false, false)] {
        let (folder, location) = location();
        let mut store = location.store();
        let backup = folder.path().join("backup");
        sell(&mut store, 1);
        store.read(|db| db.execute("VACUUM INTO ?", [backup.to_str()])).unwrap();
        (2..=3).for_each(|byte| sell(&mut store, byte));
        if !is_running {
            store = location.store();
        }
        match is_renamed {
            true => fs::rename(backup, location.path()).unwrap(),
            false => _ = fs::copy(backup, location.path()).unwrap(),
        }
        sell(&mut store, 4);
        store.close();
        assert_eq!(location.count(), 2, "renamed: {is_renamed}, running: {is_running}");
    }
}

#[test]
fn a_copy_of_a_killed_gateways_file_keeps_its_write_ahead_log() {
    for checkpoint_after in 0..=3 {
        let (folder, location) = location();
        let mut store = location.store();
        for byte in 1..=3 {
            sell(&mut store, byte);
            if byte == checkpoint_after {
                store.read(|db| db.execute_batch("PRAGMA wal_checkpoint")).unwrap();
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
fn an_unsent_order_frees_its_reservation_only_if_no_other_stands() {
    let (_folder, location) = location();
    let db = location.open().unwrap();
    let tagged =
        |tag| Order { id: id(1), nonce: [1; 16], most: Credits(30), expires_at: LogTime(9), tag };
    let free = || Room::read(&db, &ann(), Credits(100), &[]).unwrap().free.0;
    for _ in 0..2 {
        order(&db, 1);
        rows::withdraw(&db, &tagged([0; 8])).unwrap();
        assert_eq!(free(), 100);
    }
    order(&db, 1);
    rows::reserve(&db, &tagged([1; 8])).unwrap();
    [[0; 8], [1; 8]].into_iter().for_each(|tag| rows::withdraw(&db, &tagged(tag)).unwrap());
    assert_eq!(free(), 70);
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
    let sale = |db: &Connection| {
        order(db, 2);
        pause.call_once(|| sell(&mut location.store(), 3));
        rows::set_claim(db, &claim(2))
    };
    paused.commit(true, sale).unwrap();
    assert_eq!(paused.read(|db| rows::spent(db, &ann())).unwrap(), Credits(30));
    assert_eq!(location.count(), 3);
}

#[test]
fn a_copy_that_was_paused_after_a_cleaning_stops_no_peer_and_replaces_nothing() {
    let (_folder, location) = location();
    let mut peer = location.store();
    sell(&mut peer, 1);
    fs::remove_dir_all(&location.0.data).unwrap();
    let paused = drafts::Drafts(location.path().with_extension("drafts")).begin().unwrap();
    sell(&mut peer, 2);
    assert!(paused.rename(&location.path()).unwrap_err().is::<drafts::CalledOff>());
    assert_eq!(location.count(), 2);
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

/// Each order can cost 30, and is first claimed at 10.
#[test]
#[should_panic(expected = "the open orders can pass the limit")]
fn the_orders_that_a_restore_opens_again_fit_their_keys_limit() {
    let (_folder, location) = location();
    let db = location.open().unwrap();
    let limit = Credits(50);
    let mut sold = 0;
    while Room::read(&db, &ann(), limit, &[]).unwrap().free >= Credits(30) {
        order(&db, sold);
        rows::set_claim(&db, &claim(sold)).unwrap();
        sold += 1;
    }
    (0..sold).for_each(|byte| rows::set_unclaimed(&db, id(byte), LogTime(8), LogTime(99)).unwrap());
    let open: Credits = rows::reserved(&db, &ann()).unwrap().into_iter().map(|it| it.1).sum();
    assert!(open <= limit, "the open orders can pass the limit");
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

#[test]
fn a_gateway_that_wakes_with_an_old_log_does_not_put_it_over_the_spare() {
    let (folder, mut location) = location();
    location.0.spare = Some(folder.path().join("spare"));
    let mut paused = location.store();
    sell(&mut paused, 1);
    fs::remove_dir_all(&location.0.data).unwrap();
    sell(&mut location.store(), 2);
    fs::remove_dir_all(&location.0.data).unwrap();
    sell(&mut paused, 3);
    assert_eq!(location.count(), 3);
}

#[test]
fn a_log_with_a_spare_outlasts_the_loss_of_either() {
    let (folder, mut location) = location();
    let spare = location.0.spare.insert(folder.path().join("spare")).clone();
    let data = location.0.data.clone();
    earlier_log(&folder, 1, &[100], 50);
    for (life, lost) in (1..).zip([&data, &spare, &data, &data]) {
        let mut store = location.store();
        sell(&mut store, life);
        sell(&mut Place(Folders { spare: None, ..location.0.clone() }).store(), life + 10);
        sell(&mut store, life + 20);
        store.commit(true, |db| rows::prune(db, 2)).unwrap();
        drop(store);
        fs::remove_dir_all(lost).unwrap();
        let db = location.open().unwrap();
        assert_eq!(rows::spent(&db, &ann()).unwrap(), Credits(50 + 30 * u64::from(life)));
        assert_eq!(
            Vec::from_iter(listed(&db).iter().map(|it| it.claim.id)),
            [id(life + 20), id(life + 10)]
        );
    }
}

#[tokio::test]
async fn a_log_that_is_closed_is_all_in_one_file_though_others_still_have_it() {
    let (folder, location) = location();
    let mut peer = location.store();
    sell(&mut peer, 1);
    let db = Database::new();
    db.move_to(location.store());
    db.write(rows::probe).await.unwrap();
    db.close();
    fs::copy(location.path(), folder.path().join("copy")).unwrap();
    assert_eq!(listed(&Connection::open(folder.path().join("copy")).unwrap()).len(), 1);
}

#[tokio::test]
async fn a_job_that_is_queued_behind_a_move_runs_on_the_file() {
    let (_folder, location) = location();
    let db = Database::new();
    let (release, held) = std::sync::mpsc::channel::<()>();
    let (begin, begun) = tokio::sync::oneshot::channel();
    drop(db.read(move |_| Ok((begin.send(()), held.recv()))));
    begun.await.unwrap();
    db.move_to(location.store());
    let path = db.read(|db| Ok(db.path().map(str::to_owned)));
    drop(release);
    assert!(path.await.unwrap().unwrap().ends_with(".sqlite"));
}
