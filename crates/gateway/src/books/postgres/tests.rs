#[path = "../../../tests/support/postgres.rs"]
mod server;

use std::cell::Cell;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tollgate_protocol::{AnswerNo, Credits, LogTime};

use self::server::PostgresServer;
use super::*;
use crate::books::keyless::{self, Finding, Request, Search, Standing, Tenure};
use crate::books::sqlite::{Folders, Sqlite};
use crate::books::tests::{USER, ann, claim, id, listed, order, sale};
use crate::books::{
    Claim, Location, Order, Param, Row, holds, logprobs, notices, proofs, rows, transfer,
};

const CLUSTER: ClusterId = ClusterId([7; 32]);

fn gateway_at(url: &str) -> Postgres {
    Postgres::new(url.parse().unwrap(), CLUSTER, leases::new_id())
}

fn in_folder(data: &std::path::Path) -> Sqlite {
    Sqlite::new(Folders { data: data.into(), ..Folders::default() }, CLUSTER, leases::new_id())
}

/// The ids of Ann's answers, the newest first, and what she has spent.
fn books_in(store: &mut impl Store) -> (Vec<u8>, u64) {
    let read = |db: &dyn Sql| {
        assert!(rows::adds_up(db)?);
        Ok((listed(db).iter().map(|it| it.claim.id.0[0]).collect(), rows::spent(db, &ann())?.0))
    };
    store.read(read).unwrap()
}

/// A transaction at a time that the test sets.
struct At<'a>(&'a dyn Sql, i64);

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

fn sorted<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort();
    items
}

/// One of the jobs on purchases, and what it gives.
fn job_on_purchases(db: &dyn Sql, random: &mut ChaCha8Rng) -> Result<String> {
    let byte = random.random_range(1..8);
    let [yes, also] = random.random::<[bool; 2]>();
    let now = LogTime(random.random_range(0..12));
    let tagged = Order {
        id: id(byte),
        nonce: [byte; 16],
        most: Credits(30),
        expires_at: now,
        epoch: 1,
        tag: [0; 8],
    };
    let cost = Credits(if yes { 0 } else { 10 });
    match random.random_range(0..14) {
        0 | 1 => order(db, byte),
        2 => rows::withdraw(db, &tagged)?,
        3 => {
            _ = rows::set_claim(
                db,
                &Claim { refunded: yes, overturned: also, cost, ..claim(byte) },
            )?
        }
        4 => rows::void_before(db, id(byte), 1 + u64::from(yes))?,
        5 => rows::set_settled(db, id(byte), yes.then_some(now), 3)?,
        6 => rows::set_unclaimed(db, id(byte), now, LogTime(9))?,
        7 => rows::plan_look(db, id(byte), db.now_s(), now, 300)?,
        8 => rows::enter_epoch(db, now.0 / 6)?,
        9 => {
            let (key_name, id) = (also.then_some("ann"), yes.then_some(id(byte)));
            let held = holds::Held { user: USER, key_name, nonce: [byte; 16], credits: cost, id };
            let name = random.random();
            holds::add(db, &[name], [held].into_iter()).and(holds::note_order(db, name))?;
        }
        10 if rows::claim(db, id(byte))?.flatten().is_some() => {
            notices::resume(db, [1; 32], "here")?;
            if yes { notices::add(db, id(byte))? } else { notices::withdraw(db, id(byte))? }
        }
        11 => proofs::want(db, id(byte), &ann(), yes.then_some(100))?,
        12 => proofs::save(
            db,
            id(byte),
            (claim(byte).number, claim(byte).server),
            yes.then_some("é"),
        )?,
        _ => logprobs::save(db, id(byte), &[byte; 3])?,
    }
    logprobs::prune(db).and(proofs::prune(db))?;
    assert!(rows::adds_up(db)?);
    let of_all = (
        sorted(rows::reserved(db, &ann())?),
        rows::spent(db, &ann())?,
        rows::list(db, &ann(), yes, also.then_some(id(byte)), 3)?,
        sorted(rows::looks_due(db, db.now_s(), 300, 9)?),
        Vec::from_iter(rows::unclosed(db, i64::MAX, 9)?.into_iter().map(|it| it.1)),
        rows::lowest_number(db)?,
        sorted(proofs::take_due(db, 9)?),
        proofs::unkept(db)?,
    );
    let of_one = (
        rows::owner(db, USER, id(byte))?,
        rows::ordered(db, USER, id(byte))?,
        rows::has_rival(db, USER, id(byte), [0; 32])?,
        rows::is_for_request(db, id(byte), [byte; 32])?,
        rows::standing(db, AnswerNo(byte.into()))?,
        holds::is_kept_for_another(db, [byte; 16], id(1))?,
        logprobs::read(db, id(byte))?,
        proofs::find(db, id(byte))?.map(|it| (it.is_public, it.file)),
        db.query("SELECT 1 FROM notices", params![])?.len(),
    );
    Ok(format!("{of_all:?} {of_one:?}"))
}

/// One of the jobs of requests with no key, and what it gives.
fn job_of_requests(
    db: &dyn Sql,
    random: &mut ChaCha8Rng,
    held: &mut Vec<Tenure>,
) -> Result<String> {
    let [yes, is_text_fixed, is_stream] = random.random::<[bool; 3]>();
    let request = Request {
        fingerprint: [random.random_range(0..6); 32],
        gateway: random.random_range(1..3),
        token: random.random(),
        retry_count: yes.then_some(random.random_range(0..2)),
        is_text_fixed,
        is_stream,
    };
    let (kind, nonce) = (random.random_range(0..12), random.random());
    let Some(tenure) = held.last().copied().filter(|_| kind > 2) else {
        let search = Search { has_asked: yes, ..Search::default() };
        return Ok(match keyless::take(db, &request, &search, nonce)? {
            Finding::Taken(tenure) => format!("{:?}", held.push_mut(tenure)),
            Finding::AskJudge(nonces) => format!("{:?}", sorted(nonces)),
            Finding::Wait(_) => "wait".into(),
        });
    };
    match kind {
        3 => return Ok(format!("{:?}", keyless::send(db, &[tenure])?)),
        4 => return Ok(keyless::close(db, &tenure)?.to_string()),
        5 => keyless::unsend(db, &tenure)?,
        6 => keyless::note_standing(db, tenure.nonce, Standing::Paid, yes)
            .and(keyless::note_stuck(db, tenure.nonce))?,
        7 => keyless::note_fetch(db, id(1).0).and(keyless::note_fetch_of(db, tenure.nonce))?,
        8 => keyless::import(db, request.fingerprint, nonce, yes)
            .and(keyless::undo_take(db, &tenure.request))?,
        _ => keyless::release(db, &held.remove(0), yes).and(keyless::prune(db))?,
    }
    Ok(keyless::unsent(db)?.to_string())
}

#[test]
fn random_jobs_give_the_same_results_in_both_databases() {
    fn results(store: &mut impl Store) -> Vec<String> {
        let run = |db: &dyn Sql| {
            let mut random = ChaCha8Rng::seed_from_u64(1);
            let mut held = Vec::new();
            let step = |now_s: i64| {
                let db = At(db, (1 << 33) + 2 * now_s);
                Ok(job_on_purchases(&db, &mut random)?
                    + &job_of_requests(&db, &mut random, &mut held)?)
            };
            let results = (0..1500).map(step).collect();
            rows::prune(db, 1).and(rows::probe(db)).and(results)
        };
        store.write(true, run).unwrap().0
    }
    let Some(server) = PostgresServer::start() else { return };
    let folder = tempfile::tempdir().unwrap();
    let (mut sqlite, mut postgres) = (in_folder(folder.path()), gateway_at(&server.url()));
    for (step, (expected, found)) in
        results(&mut sqlite).into_iter().zip(results(&mut postgres)).enumerate()
    {
        assert_eq!(expected, found, "at step {step}");
    }
    assert_eq!(books_in(&mut sqlite), books_in(&mut postgres));
}

/// A port that leads to the server's. While the flag is set, it lets one commit through and hides the reply.
fn losing_a_reply(server_port: u16) -> (u16, Arc<AtomicBool>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let must_lose = Arc::new(AtomicBool::new(false));
    let flag = must_lose.clone();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut server = TcpStream::connect(("127.0.0.1", server_port)).unwrap();
            let (mut to_client, mut from_server) =
                (client.try_clone().unwrap(), server.try_clone().unwrap());
            let is_deaf = Arc::new(AtomicBool::new(false));
            let (must_lose, deafen) = (flag.clone(), is_deaf.clone());
            thread::spawn(move || {
                let mut bytes = [0; 1 << 16];
                while let Ok(count @ 1..) = client.read(&mut bytes) {
                    let is_commit = bytes[..count].windows(7).any(|it| it == b"COMMIT\0");
                    deafen.fetch_or(is_commit && must_lose.swap(false, SeqCst), SeqCst);
                    _ = server.write_all(&bytes[..count]);
                }
            });
            thread::spawn(move || {
                let mut bytes = [0; 1 << 16];
                while let Ok(count @ 1..) = from_server.read(&mut bytes) {
                    match is_deaf.load(SeqCst) {
                        false => _ = to_client.write_all(&bytes[..count]),
                        true if bytes[..count].windows(7).any(|it| it == b"COMMIT\0") => break,
                        true => {}
                    }
                }
                _ = to_client.shutdown(Shutdown::Both);
            });
        }
    });
    (port, must_lose)
}

#[test]
fn a_write_whose_reply_is_lost_takes_effect_once_and_succeeds() {
    let Some(server) = PostgresServer::start() else { return };
    let (port, must_lose) = losing_a_reply(server.port);
    let mut gateway =
        gateway_at(&server.url().replace(&server.port.to_string(), &port.to_string()));
    let add = |db: &dyn Sql| {
        db.execute("INSERT INTO earlier_notices VALUES (?1, '')", params![id(1).0])?;
        Ok(db.query("SELECT 1 FROM earlier_notices", params![])?.len())
    };
    assert_eq!(gateway.write(true, add).unwrap().0, 1);
    must_lose.store(true, SeqCst);
    assert_eq!(gateway.write(true, add).unwrap().0, 2);
    assert!(!must_lose.load(SeqCst));
    assert_eq!(gateway.write(true, add).unwrap().0, 3);
}

#[test]
fn a_gateway_that_stands_still_with_the_lock_stops_no_other_and_writes_anew_when_it_wakes() {
    let Some(server) = PostgresServer::start() else { return };
    let url = server.url();
    let (has_lock, is_locked) = mpsc::channel();
    let (wake, woken) = mpsc::channel::<()>();
    let paused = thread::spawn(move || {
        let runs = Cell::new(0);
        let job = |db: &dyn Sql| {
            runs.set(runs.get() + 1);
            let spent_before = rows::spent(db, &ann())?;
            _ = (has_lock.send(()), woken.recv());
            db.execute("INSERT INTO imports VALUES ('woken', 0, 0)", params![])
                .map(|()| spent_before)
        };
        (gateway_at(&url).write(true, job).unwrap().0, runs.get())
    });
    is_locked.recv().unwrap();
    let mut other = gateway_at(&server.url());
    other.write(true, |db| sale(db, 1)).unwrap();
    drop(wake);
    assert_eq!(paused.join().unwrap(), (Credits(10), 2));
}

#[test]
fn a_crash_loses_no_flushed_write_and_a_database_that_has_gone_back_is_refused() {
    let Some(mut server) = PostgresServer::start() else { return };
    let mut gateway = gateway_at(&server.url());
    gateway.write(true, |db| sale(db, 1)).unwrap();
    gateway.write(true, |db| keyless::import(db, [1; 32], [1; 16], false)).unwrap();
    server.crash();
    assert!(server.command("cp -a data old").status().unwrap().success());
    server.run("");
    gateway.write(true, |db| sale(db, 2)).unwrap();
    assert_eq!(books_in(&mut gateway), (vec![2, 1], 20));

    server.crash();
    assert!(server.command("mv data new").status().unwrap().success());
    assert!(server.command("mv old data").status().unwrap().success());
    server.run("");
    let refusal = gateway.write(true, |db| sale(db, 3)).unwrap_err().to_string();
    assert!(refusal.contains("they lack purchases"), "{refusal}");
    let mut restarted = gateway_at(&server.url());
    assert_eq!(books_in(&mut restarted), (vec![1], 10));
    assert_eq!(restarted.read(keyless::unsent).unwrap(), 0, "the lost state may have sent it");
}

#[test]
fn books_from_two_folders_add_up_in_a_database_however_often_they_are_moved_there_and_back() {
    let Some(server) = PostgresServer::start() else { return };
    let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
    for (folder, first) in folders.iter().zip([1, 11]) {
        let fill = |db: &dyn Sql| {
            (first..first + 3).try_for_each(|byte| sale(db, byte))?;
            rows::prune(db, 2)?;
            order(db, first + 3);
            notices::register(db, [1; 32]).and(notices::add(db, id(first + 1)))?;
            proofs::want(db, id(first), &ann(), None)?;
            db.execute("UPDATE proofs SET file = 'proof', fetch_at_s = NULL", params![])?;
            logprobs::save(db, id(first), &[first])
        };
        in_folder(folder.path()).write(true, fill).unwrap();
    }
    let [first, second, third] = folders.each_ref().map(|it| Location::Folder(it.path().into()));
    let database: Location = server.url().parse().unwrap();
    assert!(
        transfer(third.clone(), database.clone(), CLUSTER)
            .unwrap_err()
            .to_string()
            .contains("no books")
    );
    for (from, to) in
        [(&first, &database), (&second, &database), (&second, &database), (&database, &third)]
    {
        transfer(from.clone(), to.clone(), CLUSTER).unwrap();
    }
    let stale = in_folder(folders[0].path()).read(|_| Ok(())).unwrap_err().to_string();
    assert!(stale.contains("have been moved to"), "{stale}");
    transfer(database.clone(), first.clone(), CLUSTER).unwrap();
    in_folder(folders[0].path()).read(|_| Ok(())).unwrap();
    transfer(first, database, CLUSTER).unwrap();

    fn check(mut store: impl Store) {
        assert_eq!(books_in(&mut store), (vec![13, 12, 3, 2], 60));
        let rest = |db: &dyn Sql| {
            let kept =
                [1, 11].map(|byte| proofs::find(db, id(byte)).unwrap().unwrap().file.unwrap());
            Ok((
                rows::reserved(db, &ann())?.len(),
                notices::due(db, [1; 32])?.len(),
                logprobs::read(db, id(11))?,
                kept,
            ))
        };
        assert_eq!(
            store.read(rest).unwrap(),
            (2, 2, Some(vec![11]), ["proof"; 2].map(String::from))
        );
        store.write(true, |db| sale(db, 21)).unwrap();
        assert_eq!(books_in(&mut store).0[0], 21);
    }
    check(gateway_at(&server.url()));
    check(in_folder(folders[0].path()).even_if_moved());
    check(in_folder(folders[2].path()));
}

#[test]
fn a_database_of_format_3_keeps_its_purchases_and_periods() {
    let Some(server) = PostgresServer::start() else { return };
    let mut gateway = gateway_at(&server.url());
    let schema = format!("tollgate_{}", gateway.market);
    let earlier = Session::open(&gateway.url, "earlier", &schema).unwrap();
    earlier.send_script(format!(
        "CREATE SCHEMA {schema}; CREATE TABLE format AS SELECT 3::bigint AS format;
        CREATE TABLE commits (gateway BIGINT PRIMARY KEY, number BIGINT NOT NULL, made_s BIGINT NOT NULL);
        {} INSERT INTO identity VALUES ('', 1, 0)",
        dialect::tables(include_str!("../format_3.sql"))
    ));
    crate::books::tests::fill_format_3(&earlier).and_then(|()| earlier.commit()).unwrap();
    gateway.write(true, crate::books::tests::check_format_3).unwrap();
}

#[test]
fn a_crash_of_the_database_loses_no_write_that_a_living_gateway_has_made() {
    let Some(mut server) = PostgresServer::start() else { return };
    // The server then flushes next to nothing by itself.
    let lazy = "-c wal_writer_delay=10s -c synchronous_commit=local";
    server.crash();
    server.run(lazy);
    let mut gateway = gateway_at(&server.url());
    gateway.write(false, |db| sale(db, 1)).unwrap();
    server.crash();
    server.run(lazy);
    assert_eq!(books_in(&mut gateway), (vec![1], 10));
    let setting = |db: &dyn Sql| db.row("SHOW synchronous_commit", &[], |row| row.get::<String>(0));
    assert_eq!(gateway.read(setting).unwrap().unwrap(), "on", "a standby may lack purchases");
}
