use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

use rusqlite::Connection;
use tollgate_protocol::{AnswerId, AnswerNo, Credits, LogTime, Page, PartyKey, Refunds};

use super::holds::Holds;
use super::limits::{Lines, Room};
use super::*;

pub const USER: PartyKey = PartyKey([1; 32]);

fn empty() -> Connection {
    let db = Connection::open_in_memory().unwrap();
    sql::equip(&db).unwrap();
    schema::create(&db).unwrap();
    db
}

/// A transaction at a time that the test sets.
pub struct At<'a>(pub &'a dyn Sql, pub i64);

impl Sql for At<'_> {
    fn execute(&self, sql: &str, params: &[&dyn Param]) -> Result<()> {
        self.0.execute(sql, params)
    }

    fn query(&self, sql: &str, params: &[&dyn Param]) -> Result<Vec<Row>> {
        self.0.query(sql, params)
    }

    fn now_s(&self) -> i64 {
        self.1
    }
}

pub fn ann() -> Spender {
    Spender { user: USER, key_name: "ann".to_owned() }
}

pub fn id(byte: u8) -> AnswerId {
    AnswerId([byte; 32])
}

pub fn listed(db: &dyn Sql) -> Vec<Answer> {
    rows::list(db, &ann(), false, None, 100).unwrap().unwrap()
}

pub fn order(db: &dyn Sql, byte: u8) {
    try_order(db, byte).unwrap();
}

fn try_order(db: &dyn Sql, byte: u8) -> Result<()> {
    let origin = Origin {
        spender: ann(),
        request_id: "r".into(),
        created: 5,
        model: "m".into(),
        shape: None,
        request_hash: Some([byte; 32]),
    };
    rows::add(db, id(byte), &origin, 0)?;
    let order = Order {
        id: id(byte),
        nonce: [byte; 16],
        most: Credits(30),
        expires_at: LogTime(9),
        epoch: 1,
        tag: [0; 8],
    };
    rows::reserve(db, &order)
}

pub fn claim(byte: u8) -> Claim {
    Claim {
        id: id(byte),
        number: AnswerNo(byte.into()),
        server: PartyKey([2; 32]),
        prompt_tokens: 3,
        cached_tokens: 0,
        completion_tokens: 4,
        price: Credits(10),
        cost: Credits(10),
        refunded: false,
        overturned: false,
    }
}

pub fn sale(db: &dyn Sql, byte: u8) -> Result<()> {
    try_order(db, byte)?;
    rows::set_claim(db, &claim(byte)).map(drop)
}

#[test]
fn an_order_holds_its_reservation_until_it_is_claimed_or_expires_even_if_its_claim_is_undone() {
    let db = empty();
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
    let db = empty();
    order(&db, 1);
    rows::set_claim(&db, &claim(1)).unwrap();
    for epoch in 2..4 {
        rows::set_unclaimed(&db, id(1), LogTime(9), LogTime(99)).unwrap();
        rows::plan_look(&db, id(1), 10, LogTime(9), 300).unwrap();
        assert!(rows::looks_due(&db, 99, 300, 9).unwrap().is_empty());
        cursor::note_gap(&db, epoch).unwrap();
        let below = cursor::read(&db).unwrap().review_below.unwrap();
        assert_eq!(rows::below_entry(&db, below, 9).unwrap(), [(1, id(1))]);
    }
    rows::set_claim(&db, &claim(1)).unwrap();
    assert_eq!((rows::spent(&db, &ann()).unwrap(), listed(&db).len()), (Credits(10), 1));
}

#[test]
fn an_order_that_a_restore_has_voided_holds_nothing_and_a_later_one_stands() {
    let db = empty();
    sale(&db, 1).unwrap();
    order(&db, 2);
    order(&db, 3);
    let most = Credits(30);
    let later =
        Order { id: id(3), nonce: [3; 16], most, expires_at: LogTime(9), epoch: 2, tag: [1; 8] };
    rows::reserve(&db, &later).unwrap();
    for (first_epoch, held) in [(1, 3), (2, 1)] {
        for byte in 1..=3 {
            rows::void_before(&db, id(byte), first_epoch).unwrap();
            rows::set_unclaimed(&db, id(byte), LogTime(0), LogTime(99)).unwrap();
        }
        assert_eq!(rows::reserved(&db, &ann()).unwrap().len(), held);
    }
}

#[test]
fn spending_does_not_fall_when_old_answers_are_pruned() {
    let db = empty();
    for byte in 1..=3 {
        order(&db, byte);
        rows::set_claim(&db, &claim(byte)).unwrap();
    }
    rows::prune(&db, 1, i64::MAX).unwrap();
    assert!(rows::adds_up(&db).unwrap());
    assert_eq!((rows::spent(&db, &ann()).unwrap(), listed(&db).len()), (Credits(30), 1));
}

/// Notes the next page of the judge's list of refunds.
fn note_page(db: &dyn Sql, refunded: &[u64], next: Option<u64>, closed_below: u64) -> bool {
    let page = Page { items: refunded.iter().copied().map(AnswerNo).collect(), next };
    let refunds = Refunds { page, closed_below: AnswerNo(closed_below) };
    cursor::read(db).unwrap().note_page(db, &refunds).unwrap()
}

#[test]
fn a_row_is_pruned_only_once_the_judge_cannot_change_it_and_its_news_has_been_heard() {
    let db = empty();
    cursor::note_gap(&db, 1).unwrap();
    (1..=5).for_each(|byte| sale(&db, byte).unwrap());
    let kept = || {
        cursor::prune(&db, 1).unwrap();
        Vec::from_iter(listed(&db).iter().map(|it| it.claim.id.0[0]))
    };
    assert_eq!(kept(), [5, 4, 3, 2, 1], "a pending answer would miss its verdict");
    note_page(&db, &[2], None, 3);
    assert_eq!(kept(), [5, 4, 3, 2]);
    let earlier_news = rows::known(&db, id(2)).unwrap().unwrap().news;
    rows::note_news(&db, id(2)).unwrap();
    rows::note_heard(&db, id(2), earlier_news).unwrap();
    assert_eq!(kept(), [5, 4, 3, 2]);
    rows::note_heard(&db, id(2), rows::known(&db, id(2)).unwrap().unwrap().news).unwrap();
    assert_eq!(kept(), [5, 4, 3]);

    cursor::note_gap(&db, 2).unwrap();
    note_page(&db, &[], None, 9);
    assert_eq!(kept(), [5, 4, 3], "a new history may have undone them");
    cursor::read(&db).unwrap().note_review(&db, None).unwrap();
    assert_eq!(kept(), [5]);
}

#[test]
fn a_restart_goes_on_with_the_lap_and_the_review_that_it_finds_and_then_makes_another_lap() {
    let db = empty();
    (1..=5).for_each(|byte| sale(&db, byte).unwrap());
    let restart = || {
        cursor::note_gap(&db, 1).unwrap();
        let cursor = cursor::read(&db).unwrap();
        (cursor.lap_from, cursor.review_below)
    };
    assert_eq!(restart(), (Some(0), Some(6)));
    let slow_peer = cursor::read(&db).unwrap();
    assert!(note_page(&db, &[], Some(4), 0));
    slow_peer.note_review(&db, Some(3)).unwrap();
    assert_eq!(restart(), (Some(4), Some(3)));
    assert!(note_page(&db, &[4], None, 0));
    assert_eq!(rows::with_news(&db, 9).unwrap(), [id(4)]);
    let before_gap =
        Refunds { page: Page { items: vec![], next: None }, closed_below: AnswerNo(0) };
    slow_peer.note_page(&db, &before_gap).unwrap();
    assert_eq!(cursor::read(&db).unwrap().lap_from, Some(0));
    note_page(&db, &[], None, 2);
    assert!(!note_page(&db, &[], None, 2));
    assert_eq!(restart().0, Some(2));
}

#[test]
fn a_restore_of_the_judge_deletes_no_proof_and_leaves_none_wanted() {
    let db = empty();
    let save = |of: &Claim, file| proofs::save(&db, of.id, (of.number, of.server), file).unwrap();
    let undo = |byte| rows::set_unclaimed(&db, id(byte), LogTime(9), LogTime(9)).unwrap();
    for byte in 1..=2 {
        sale(&db, byte).and(proofs::want(&db, id(byte), &ann(), Some(100))).unwrap();
    }
    save(&claim(1), Some("first"));
    [1, 2].into_iter().for_each(undo);
    assert_eq!(proofs::unkept(&db).unwrap(), 0);
    let other = Claim { server: PartyKey([3; 32]), ..claim(1) };
    for (claim, file) in [(claim(1), None), (other, Some("second")), (claim(1), Some("first"))] {
        rows::set_claim(&db, &claim).unwrap();
        proofs::prune(&db).unwrap();
        assert!(proofs::files(&db, id(1)).unwrap().contains(&"first".to_owned()));
        assert_eq!(
            proofs::find(&db, id(1)).unwrap().unwrap().file,
            None,
            "it may be another claim's"
        );
        save(&claim, file);
        assert_eq!(proofs::find(&db, id(1)).unwrap().unwrap().file.as_deref(), file);
        undo(1);
    }
}

#[tokio::test]
async fn an_owed_write_outlasts_a_full_queue_and_takes_effect_once_whatever_replies_are_lost() {
    let memory = Memory::new(|| 0);
    let books = memory.books(1);
    let add = |db: &dyn Sql| db.execute("INSERT INTO earlier_notices VALUES (x'', '')", params![]);
    memory.stall(true);
    let reads = Vec::from_iter((0..99).map(|_| books.read(|_| Ok(()))));
    (0..3).for_each(|_| books.write_eventually(add));
    [Fault::LoseAcknowledgement, Fault::Refuse, Fault::LoseAcknowledgement]
        .into_iter()
        .for_each(|fault| memory.fail_next(fault));
    memory.stall(false);
    books.write_eventually(add);
    assert!(futures::future::join_all(reads).await.contains(&Err(Unavailable)));
    let count = |db: &dyn Sql| Ok(db.query("SELECT 1 FROM earlier_notices", params![])?.len());
    let counts = [(); 3].map(|()| books.write(count));
    assert_eq!(
        futures::future::join_all(counts).await,
        [Err(Unavailable), Err(Unavailable), Ok(4)]
    );
}

#[tokio::test]
async fn a_job_that_fails_for_its_own_data_leaves_no_trace_and_fails_no_other() {
    let memory = Memory::new(|| 0);
    let books = memory.books(1);
    let bad = |db: &dyn Sql| sale(db, 9).and(Err::<(), _>(anyhow::anyhow!("its data is bad")));
    memory.stall(true);
    books.write_eventually(bad);
    let jobs = [books.write(|db| sale(db, 1)), books.write(bad), books.write(|db| sale(db, 2))];
    memory.stall(false);
    assert_eq!(books.write(|db| rows::spent(db, &ann())).await, Ok(Credits(20)));
    assert_eq!(futures::future::join_all(jobs).await, [Ok(()), Err(Unavailable), Ok(())]);
}

#[test]
fn an_unsent_order_frees_its_reservation_only_if_no_other_stands() {
    let db = empty();
    let tagged = |tag| Order {
        id: id(1),
        nonce: [1; 16],
        most: Credits(30),
        expires_at: LogTime(9),
        epoch: 1,
        tag,
    };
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

#[tokio::test]
async fn what_one_gateway_has_set_aside_is_kept_from_another_until_it_is_released_or_lapses() {
    let now = Arc::new(AtomicI64::new(0));
    let clock = now.clone();
    let memory = Memory::new(move || clock.load(SeqCst));
    let [first, second] = [1, 2].map(|gateway| Holds::new(memory.books(gateway)));
    let demands = [1, 2].map(|byte| {
        let credits = Credits(30);
        Demand { nonce: [byte; 16], least: credits, enough: credits, most: credits }
    });
    let reserved = Lines::default().reserve(&first, (&ann(), Credits(100)), &demands).await;
    let mut reserved = reserved.unwrap().ok().unwrap();
    let free = async || {
        second.renew().await.unwrap();
        second.db.read(|db| Room::read(db, &ann(), Credits(100), &[])).await.unwrap().free.0
    };
    assert_eq!(free().await, 40);
    first.db.write(|db| sale(db, 2)).await.unwrap();
    assert_eq!(free().await, 40, "a choice that is paid for counts twice");
    reserved.pop();
    assert_eq!(free().await, 60);
    let age = || now.fetch_add(100, SeqCst);
    age();
    first.renew().await.unwrap();
    assert_eq!(free().await, 60);
    age();
    assert_eq!(free().await, 90);
}

#[test]
fn neither_the_same_requests_order_nor_an_earlier_releases_is_a_rival() {
    let db = empty();
    let mut other = id(1);
    other.0[31] = 3;
    let has_rival = |byte| rows::has_rival(&db, USER, other, [byte; 32]).unwrap();
    order(&db, 1);
    assert_eq!([5, 1].map(has_rival), [true, false]);
    db.execute_batch("DELETE FROM requests").unwrap();
    assert!(!has_rival(5));
}

#[test]
fn a_lease_lapses_unless_it_is_renewed_and_a_successor_at_its_address_shows() {
    let db = empty();
    let age = || db.execute_batch("UPDATE gateways SET renewed_s = renewed_s - 100").unwrap();
    let alive = || [1, 2].map(|gateway| leases::is_alive(&db, gateway).unwrap());
    let replaced = || [1, 2, 3].map(|gateway| leases::is_replaced(&db, gateway).unwrap());
    leases::begin(&db, 1, Some("a")).unwrap();
    leases::begin(&db, 2, None).unwrap();
    leases::begin(&db, 3, Some("a")).unwrap();
    assert_eq!((alive(), replaced()), ([true, true], [true, false, false]));
    age();
    leases::renew(&db, 2).unwrap();
    assert_eq!(alive(), [false, true]);
    leases::end(&db, 2).unwrap();
    assert_eq!(alive(), [false, false]);
}

#[tokio::test]
async fn books_in_memory_fail_as_they_are_told_and_a_power_cut_takes_only_unflushed_writes() {
    let memory = Memory::new(|| 0);
    let books = memory.books(1);
    memory.fail_next(Fault::Refuse);
    memory.fail_next(Fault::LoseAcknowledgement);
    assert_eq!(books.write(|db| sale(db, 1)).await, Err(Unavailable));
    assert_eq!(books.write(|db| sale(db, 2)).await, Err(Unavailable));
    books.write_unflushed(|db| sale(db, 3)).await.unwrap();
    memory.cut_power();
    let ids = books.read(|db| Ok(Vec::from_iter(listed(db).iter().map(|it| it.claim.id))));
    assert_eq!(ids.await.unwrap(), [id(2)]);
}

#[test]
fn a_proof_is_fetched_by_one_gateway_once_it_is_claimed_and_kept_for_its_time_or_for_good() {
    static NOW_S: AtomicI64 = AtomicI64::new(1000);
    let books = Memory::new(|| NOW_S.load(SeqCst)).books(1);
    let job = |db: &dyn Sql| {
        for byte in 1..=3 {
            order(db, byte);
            proofs::want(db, id(byte), &ann(), Some(100))?;
        }
        let take_due =
            || proofs::take(db, &Vec::from_iter(proofs::due(db)?.iter().map(|it| it.id)));
        assert_eq!(take_due()?, []);
        rows::set_claim(db, &claim(1))?;
        rows::set_claim(db, &claim(2))?;
        let needs = |byte| proofs::Due { id: id(byte), user: USER, model: "m".into() };
        assert_eq!(proofs::due(db)?, [1, 2].map(needs));
        assert_eq!(proofs::take(db, &[id(2)])?, [id(2)], "a gateway takes only what it can make");
        assert_eq!(proofs::take(db, &[id(1), id(2)])?, [id(1)]);
        assert_eq!(take_due()?, []);
        let save = |of: Claim, file| proofs::save(db, of.id, (of.number, of.server), Some(file));
        let undone = Claim { server: PartyKey([3; 32]), ..claim(1) };
        rows::set_claim(db, &undone)?;
        save(undone.clone(), "undone")?;
        rows::set_claim(db, &claim(1))?;
        save(undone, "late")?;
        assert_eq!(take_due()?, [id(1)]);
        save(claim(1), "one")?;
        rows::set_claim(db, &claim(1))?;

        // The gateway that took the second has died, and the third order has expired.
        NOW_S.fetch_add(99, SeqCst);
        assert_eq!(take_due()?, [id(2)]);
        save(claim(2), "two")?;
        rows::set_unclaimed(db, id(3), LogTime(9), LogTime(9))?;
        proofs::prune(db)?;
        assert_eq!(proofs::unkept(db)?, 0);

        proofs::want(db, id(2), &ann(), None)?;
        proofs::want(db, id(2), &ann(), Some(1))?;
        let file = |byte| proofs::find(db, id(byte)).unwrap().and_then(|it| it.file);
        assert_eq!([file(1), file(2)], [Some("one".into()), Some("two".into())]);
        NOW_S.fetch_add(1, SeqCst);
        assert_eq!([file(1), file(2)], [None, Some("two".into())]);
        proofs::prune(db)?;
        assert_eq!(db.query("SELECT 1 FROM proofs", params![])?.len(), 1);
        Ok(())
    };
    futures::executor::block_on(books.write(job)).unwrap();
}

#[tokio::test]
async fn the_holds_of_choices_lapse_together_and_not_while_an_order_for_one_can_be_claimed() {
    let now = Arc::new(AtomicI64::new(1000));
    let clock = now.clone();
    let memory = Memory::new(move || clock.load(SeqCst));
    let [paused, peer] = [1, 2].map(|gateway| Holds::new(memory.books(gateway)));
    let join = async |bytes: [u8; 2]| {
        let nonces = bytes.map(|it| [it; 16]).to_vec();
        BalanceLine::join(&paused, USER, nonces, Arc::default(), Credits(60)).await.unwrap().own
    };
    let (unordered, ordered) = (join([1, 2]).await, join([3, 4]).await);
    let first = ordered[0].name();
    paused.db.write(move |db| holds::note_order(db, first)).await.unwrap();
    let have_lapsed = async |after_s| {
        now.fetch_add(after_s, SeqCst);
        peer.renew().await.unwrap();
        let names =
            [&unordered[0], &unordered[1], &ordered[0], &ordered[1]].map(PurchaseHold::name);
        let read =
            move |db: &dyn Sql| Ok(names.map(|it| holds::has_any_lapsed(db, &[it]).unwrap()));
        peer.db.read(read).await.unwrap()
    };
    assert_eq!(have_lapsed(10).await, [false; 4]);
    assert_eq!(have_lapsed(50).await, [true, true, false, false]);
    assert_eq!(have_lapsed(50).await, [true; 4]);
}

/// Nothing tells this gateway from one that has died, whose credits must come free some time.
#[tokio::test]
#[should_panic(expected = "a long pause divides a request")]
async fn a_gateway_that_stands_still_for_minutes_after_one_order_can_make_the_others() {
    static NOW_S: AtomicI64 = AtomicI64::new(1000);
    let memory = Memory::new(|| NOW_S.load(SeqCst));
    let [paused, peer] = [1, 2].map(|gateway| Holds::new(memory.books(gateway)));
    let line =
        BalanceLine::join(&paused, USER, vec![[1; 16], [2; 16]], Arc::default(), Credits(60))
            .await
            .unwrap();
    let [first, second] = [0, 1].map(|choice| line.own[choice].name());
    paused.db.write(move |db| holds::note_order(db, first)).await.unwrap();
    NOW_S.fetch_add(300, SeqCst);
    peer.renew().await.unwrap();
    let has_lapsed = peer.db.read(move |db| holds::has_any_lapsed(db, &[second])).await.unwrap();
    assert!(!has_lapsed, "a long pause divides a request");
}

/// A gateway has marked a sample as sent, and stands still for so long before it finds that its client has left.
/// Says whether the client's retry at a peer gets that sample.
async fn is_resumed_after_a_pause_of(pause_s: i64) -> bool {
    use keyless::{Finding, Request, Search};
    let now = Arc::new(AtomicI64::new(1 << 30));
    let clock = now.clone();
    let memory = Memory::new(move || clock.load(SeqCst));
    let [paused, peer] = [1, 2].map(|gateway| memory.books(gateway));
    let take = async |books: &Books, count: u8, search: Search| {
        let request = Request {
            fingerprint: [1; 32],
            gateway: books.gateway(),
            token: count.into(),
            retry_count: Some(count.into()),
            is_text_fixed: false,
            is_stream: false,
        };
        books.write(move |db| keyless::take(db, &request, &search, [count; 16])).await.unwrap()
    };
    let Finding::Taken(first) = take(&paused, 0, Search::default()).await else { panic!() };
    paused.write(move |db| keyless::send(db, &[first])).await.unwrap().unwrap();
    let mut search = Search::default();
    for quarter in 0.. {
        now.fetch_add((quarter % 4 == 0).into(), SeqCst);
        if quarter == 4 * pause_s {
            paused.write(|db| leases::renew_often(db, 1)).await.unwrap();
        } else if quarter == 4 * pause_s + 2 {
            paused.write_eventually(move |db| keyless::unsend(db, &first));
            paused.write_eventually(move |db| keyless::release(db, &first, true));
        }
        match take(&peer, 1, search.clone()).await {
            Finding::Taken(retry) => return retry.nonce == first.nonce,
            Finding::Wait(awaited) => search.awaited = Some(awaited),
            Finding::AskJudge(_) => search.has_asked = true,
            Finding::InDoubt => search = Search::default(),
        }
        search.elapsed += std::time::Duration::from_millis(250);
    }
    unreachable!()
}

#[tokio::test]
async fn a_marked_retry_waits_for_a_peer_that_was_paused_just_before_its_first_byte() {
    for pause_s in [0, 2, 8, 29] {
        assert!(is_resumed_after_a_pause_of(pause_s).await, "{pause_s} s cost a second payment");
    }
}

/// Only that gateway can know whether the byte has left, and it may be dead.
#[tokio::test]
#[should_panic(expected = "a long pause costs a second payment")]
async fn a_marked_retry_pays_once_though_a_peer_stands_still_for_minutes_before_its_first_byte() {
    assert!(is_resumed_after_a_pause_of(300).await, "a long pause costs a second payment");
}

/// Books whose writes fail while they are away. The first of those takes effect all the same.
struct Unreachable {
    db: Connection,
    is_away: Arc<std::sync::atomic::AtomicBool>,
    has_lost_reply: bool,
}

impl worker::Store for Unreachable {
    fn read<T>(&mut self, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T> {
        work(&self.db)
    }

    fn write<T>(&mut self, _: bool, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<(T, bool)> {
        let is_away = self.is_away.load(SeqCst);
        if is_away && !std::mem::replace(&mut self.has_lost_reply, true) {
            work(&self.db)?;
        }
        anyhow::ensure!(!is_away, "the database is away");
        Ok((work(&self.db)?, true))
    }

    fn place(&self) -> String {
        String::new()
    }

    fn close(self) {}
}

#[tokio::test]
async fn a_mark_whose_reply_was_lost_is_taken_back_before_the_first_retry_that_reaches_the_books() {
    use keyless::{Finding, Request, Search};
    let is_away = Arc::<std::sync::atomic::AtomicBool>::default();
    let store = Unreachable { db: empty(), is_away: is_away.clone(), has_lost_reply: false };
    let books = Books::start(StoreThread::start(1, || store), 1).await;
    let take = async |token: u8| {
        let request = Request {
            fingerprint: [1; 32],
            gateway: 1,
            token: token.into(),
            retry_count: None,
            is_text_fixed: false,
            is_stream: false,
        };
        let take = move |db: &dyn Sql| keyless::take(db, &request, &Search::default(), [token; 16]);
        let Finding::Taken(tenure) = books.write(take).await.unwrap() else { panic!() };
        tenure
    };
    let first = take(1).await;
    is_away.store(true, SeqCst);
    assert_eq!(books.write(move |db| keyless::send(db, &[first])).await, Err(Unavailable));
    books.write_eventually(move |db| keyless::unsend(db, &first));
    books.write_eventually(move |db| keyless::release(db, &first, true));
    assert_eq!(books.write(|_| Ok(())).await, Err(Unavailable));
    is_away.store(false, SeqCst);
    assert_eq!(take(2).await.nonce, first.nonce, "the retry pays again");
}

/// Ann's key, with a daily limit.
pub fn add_daily_key(db: &dyn Sql) -> Result<()> {
    let terms = customers::Terms { limit_reset: Some(customers::Period::Daily), ..<_>::default() };
    customers::add(db, [1; 32], "ann", &Spender { user: USER, key_name: "boss".into() }, &terms)
}

#[tokio::test]
async fn a_refund_goes_to_the_period_of_its_answers_last_order() {
    static NOW_S: AtomicI64 = AtomicI64::new(1 << 30);
    let books = Memory::new(|| NOW_S.load(SeqCst)).books(1);
    let job = |db: &dyn Sql| {
        let left = || Room::read(db, &ann(), Credits(100), &[]).unwrap().left.0;
        let refund = |byte| rows::set_claim(db, &Claim { cost: Credits::ZERO, ..claim(byte) });
        add_daily_key(db)?;
        sale(db, 1)?;
        order(db, 3);
        assert_eq!(left(), 90);
        NOW_S.fetch_add(24 * 3600, SeqCst);
        sale(db, 2)?;
        refund(1)?;
        assert_eq!(left(), 90, "yesterday's refund has lifted today's limit");
        sale(db, 3)?;
        assert_eq!(left(), 80, "an order of today counts for the day of an earlier one");
        refund(2)?;
        assert_eq!(left(), 90);
        Ok(())
    };
    books.write(job).await.unwrap();
}

/// Fills books of format 3. Ann has spent 100 before today, and 30 today, of which 10 were on a pruned row.
pub fn fill_format_3(db: &dyn Sql) -> Result<()> {
    add_daily_key(db)?;
    let insert = "INSERT INTO purchases (id, user, key_name, request_id, created_s, model, serial, number, server,
            prompt_tokens, completion_tokens, price, refunded, overturned, cost)
        VALUES (?1, ?2, 'ann', 'r', ?3, 'm', ?4, ?4, ?5, 3, 4, 10, false, false, 10)";
    for byte in 1..=3 {
        db.execute(insert, params![id(byte).0, USER.0, db.now_s(), u32::from(byte), [2_u8; 32]])?;
    }
    db.execute("DELETE FROM purchases WHERE serial = 1", params![])?;
    db.execute("UPDATE spending SET credits = credits + 100, dropped = dropped + 100", params![])?;
    db.execute("UPDATE customers SET period_s = ?1, spent_before = 100", params![db.now_s()])?;
    db.execute("UPDATE history SET epoch = 7", params![])
}

/// Checks those books, which have been brought to the present format.
pub fn check_format_3(db: &dyn Sql) -> Result<()> {
    assert_eq!(Vec::from_iter(listed(db).into_iter().map(|it| it.claim)), [3, 2].map(claim));
    assert_eq!(rows::spent(db, &ann())?, Credits(130));
    // Midnight may pass while the test runs.
    let today = "SELECT 1 FROM customers WHERE period_s / 86400 = ?1 / 86400";
    let spent = customers::spent_in_period(db, &ann())?;
    assert!(spent == Credits(30) || !db.exists(today, params![db.now_s()])?, "{spent}");
    rows::void_before(db, id(2), 8)?;
    rows::set_unclaimed(db, id(2), LogTime(5), LogTime(99))?;
    assert_eq!(rows::reserved(db, &ann())?, [], "a row with no epoch outlasts a restore");
    sale(db, 4)
}

#[test]
fn books_of_format_3_keep_their_purchases_and_periods() {
    let db = Connection::open_in_memory().unwrap();
    sql::equip(&db).unwrap();
    db.execute_batch(concat!(include_str!("format_3.sql"), "PRAGMA user_version = 3")).unwrap();
    fill_format_3(&db).unwrap();
    schema::create(&db).unwrap();
    check_format_3(&db).unwrap();
}

/// A proof is made from the judge's tokens, about a second after its sale.
#[test]
#[should_panic(expected = "a kill can lose a proof")]
fn a_proof_that_is_wanted_is_in_the_books_once_its_sale_is() {
    let db = empty();
    order(&db, 1);
    proofs::want(&db, id(1), &ann(), Some(100)).unwrap();
    rows::set_claim(&db, &claim(1)).unwrap();
    assert_eq!(proofs::unkept(&db).unwrap(), 0, "a kill can lose a proof");
}
