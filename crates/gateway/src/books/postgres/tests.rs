use std::cell::Cell;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tollgate_protocol::{AnswerNo, Credits, LogTime};

use super::*;
use crate::books::keyless::{self, Finding, Request, Search, Standing, Tenure};
use crate::books::sqlite::{Folders, Sqlite};
use crate::books::test_server::PostgresServer;
use crate::books::tests::{At, USER, ann, claim, id, listed, order, sale};
use crate::books::{
    Claim, Location, Order, cursor, customers, holds, logprobs, notices, proofs, rows, transfer,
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
        5 if yes => {
            rows::note_news(db, id(byte)).and(rows::note_news_by_number(db, AnswerNo(1)))?
        }
        5 => rows::note_heard(db, id(byte), rows::known(db, id(byte))?.and_then(|it| it.news))?,
        6 => rows::set_unclaimed(db, id(byte), now, LogTime(9))?,
        7 => rows::plan_look(db, id(byte), db.now_s(), now, 300)?,
        8 => cursor::note_gap(db, now.0 / 6)?,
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
        Vec::from_iter(rows::below_entry(db, i64::MAX, 9)?.into_iter().map(|it| it.1)),
        rows::first_number_from(db, AnswerNo(2))?,
        sorted(proofs::due(db)?),
        sorted(proofs::take(db, &[id(byte), id(1)])?),
        sorted(rows::with_news(db, 9)?),
        proofs::unkept(db)?,
    );
    let of_one = (
        rows::owner(db, USER, id(byte))?,
        rows::ordered(db, USER, id(byte))?,
        rows::has_rival(db, USER, id(byte), [0; 32])?,
        rows::is_for_request(db, id(byte), [byte; 32])?,
        sorted(proofs::files(db, id(byte))?),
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
            Finding::Wait(_) | Finding::InDoubt => "wait".into(),
        });
    };
    match kind {
        3 => return Ok(format!("{:?}", keyless::send(db, &[tenure])?)),
        4 => return Ok(keyless::close(db, &tenure)?.to_string()),
        5 if yes => keyless::note_written(db, &tenure).and(keyless::void(db, tenure.nonce))?,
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
            rows::prune(db, 1, i64::MAX).and(rows::probe(db)).and(results)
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
            rows::prune(db, 2, i64::MAX)?;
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
    assert!(transfer(&third, &database, CLUSTER).unwrap_err().to_string().contains("no books"));
    for (from, to) in
        [(&first, &database), (&second, &database), (&second, &database), (&database, &third)]
    {
        transfer(from, to, CLUSTER).unwrap();
    }
    let stale = in_folder(folders[0].path()).read(|_| Ok(())).unwrap_err().to_string();
    assert!(stale.contains("have been moved to"), "{stale}");
    /// Checks books in which so many `later` answers have been sold, and sells the next.
    fn check(mut store: impl Store, later: u8) {
        let ids = (21..21 + later).rev().chain([13, 12, 3, 2]).collect();
        assert_eq!(books_in(&mut store), (ids, 60 + 10 * u64::from(later)));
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
        store.write(true, |db| sale(db, 21 + later)).unwrap();
        assert_eq!(books_in(&mut store).0[0], 21 + later);
    }
    check(in_folder(folders[2].path()), 0);
    transfer(&third, &first, CLUSTER).unwrap();
    check(in_folder(folders[0].path()), 1);
    transfer(&first, &database, CLUSTER).unwrap();
    check(gateway_at(&server.url()), 2);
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
    run_tool(&server, &format!("pg_dump -Fc -f dump -d {}", server.url()));
    gateway.write(true, crate::books::tests::check_format_3).unwrap();
    assert!(earlier.query("SELECT 1 FROM commits", &[]).is_err(), "an earlier gateway can commit");

    // This fails to drop the schema, which has later tables, and restores all the rest.
    drop((earlier, gateway));
    server
        .command(&format!("pg_restore --clean --if-exists -d {} dump", server.url()))
        .output()
        .unwrap();
    gateway_at(&server.url()).write(true, crate::books::tests::check_format_3).unwrap();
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

fn offer_an_answer(store: &mut impl Store, byte: u8) {
    store.write(true, |db| keyless::import(db, [byte; 32], [byte; 16], false)).unwrap();
}

fn run_tool(server: &PostgresServer, line: &str) {
    let output = server.command(line).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_database_that_has_gone_back_is_dealt_with_once_however_many_gateways_find_that() {
    let Some(mut server) = PostgresServer::start() else { return };
    let mut stopped = [(); 2].map(|()| gateway_at(&server.url()));
    offer_an_answer(&mut stopped[0], 1);
    server.crash();
    run_tool(&server, "cp -a data old");
    server.run("");
    stopped.iter_mut().for_each(|it| offer_an_answer(it, 2));
    server.crash();
    run_tool(&server, "mv data new");
    run_tool(&server, "mv old data");
    server.run("");
    let mut restarted = gateway_at(&server.url());
    for (round, peer) in [0, 0, 1].into_iter().enumerate() {
        stopped[peer].failure = None;
        let refusal = stopped[peer].read(keyless::unsent).unwrap_err().to_string();
        assert!(refusal.contains("they lack purchases"), "{refusal}");
        assert_eq!(restarted.read(keyless::unsent).unwrap() as usize, round);
        offer_an_answer(&mut restarted, 3 + round as u8);
    }
}

#[test]
fn a_gateway_that_starts_after_a_restore_from_a_dump_offers_none_of_its_answers() {
    let Some(server) = PostgresServer::start() else { return };
    offer_an_answer(&mut gateway_at(&server.url()), 1);
    run_tool(&server, &format!("pg_dump -Fc -f dump -d {}", server.url()));
    assert_eq!(gateway_at(&server.url()).read(keyless::unsent).unwrap(), 1);
    run_tool(&server, &format!("pg_restore --clean -d {} dump", server.url()));
    let mut first = gateway_at(&server.url());
    assert_eq!(first.read(keyless::unsent).unwrap(), 0);
    offer_an_answer(&mut first, 2);
    assert_eq!(gateway_at(&server.url()).read(keyless::unsent).unwrap(), 1);
}

#[test]
fn a_new_timeline_counts_as_a_loss_unless_a_running_gateway_finds_all_its_commits() {
    let Some(mut server) = PostgresServer::start() else { return };
    let mut running = gateway_at(&server.url());
    offer_an_answer(&mut running, 1);
    let mut fail_over = || {
        server.crash();
        run_tool(&server, "touch data/standby.signal");
        server.run("");
        run_tool(&server, "pg_ctl promote -t 300 -D data");
        gateway_at(&server.url())
    };
    let mut starting = fail_over();
    assert_eq!([&mut running, &mut starting].map(|it| it.read(keyless::unsent).unwrap()), [1, 1]);
    [running, starting].into_iter().for_each(Store::close);
    assert_eq!(fail_over().read(keyless::unsent).unwrap(), 0);
}

/// A port that leads to the server's until the flag is set. It then takes connections, and passes nothing on.
fn freezing(server_port: u16) -> (u16, Arc<AtomicBool>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let flag = Arc::new(AtomicBool::new(false));
    let is_frozen = flag.clone();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(("127.0.0.1", server_port)).unwrap();
            for (mut from, mut to) in
                [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)]
            {
                let is_frozen = is_frozen.clone();
                thread::spawn(move || {
                    let mut bytes = [0; 1 << 16];
                    while let Ok(count @ 1..) = from.read(&mut bytes) {
                        _ = (!is_frozen.load(SeqCst)).then(|| to.write_all(&bytes[..count]));
                    }
                    _ = to.shutdown(Shutdown::Both);
                });
            }
        }
    });
    (port, flag)
}

#[test]
fn a_frozen_first_host_keeps_neither_a_new_nor_a_running_gateway_from_the_second() {
    let Some((first, second)) = PostgresServer::start().zip(PostgresServer::start()) else {
        return;
    };
    let (port, is_frozen) = freezing(first.port);
    let url = format!("postgresql://tollgate@127.0.0.1:{port},127.0.0.1:{}/postgres", second.port);
    let alone = Session::open(&second.url().parse().unwrap(), "test", "public").unwrap();
    let port_of = |db: &dyn Sql| db.row("SHOW port", &[], |row| row.get::<String>(0));
    let mut running = gateway_at(&url);
    running.read(port_of).unwrap();
    is_frozen.store(true, SeqCst);
    for gateway in [&mut gateway_at(&url), &mut running] {
        assert_eq!(gateway.read(port_of).unwrap(), port_of(&alone).unwrap());
    }
}

#[test]
fn a_database_that_cannot_store_all_text_is_refused_by_its_encoding() {
    let Some(server) = PostgresServer::start() else { return };
    let make =
        format!("createdb -h 127.0.0.1 -p {} -U tollgate -E LATIN1 -T template0 old", server.port);
    run_tool(&server, &make);
    let url = format!("postgresql://tollgate@localhost:{}/old", server.port);
    let refusal = gateway_at(&url).read(|_| Ok(())).unwrap_err().to_string();
    assert!(refusal.contains("LATIN1") && refusal.contains("UTF8"), "{refusal}");
    gateway_at(&url).for_moving().write(true, |db| sale(db, 1)).unwrap();
    let folder = tempfile::tempdir().unwrap();
    transfer(&url.parse().unwrap(), &Location::Folder(folder.path().into()), CLUSTER).unwrap();
    assert_eq!(books_in(&mut in_folder(folder.path())), (vec![1], 10));
}

#[tokio::test]
async fn a_value_that_the_database_refuses_fails_only_its_own_job() {
    let Some(server) = PostgresServer::start() else { return };
    let books =
        crate::books::Books::connect(server.url().parse().unwrap(), Folders::default(), CLUSTER)
            .await;
    let bad = |db: &dyn Sql| db.execute("INSERT INTO imports VALUES (?1, 0, 0)", params!["\0"]);
    books.write_eventually(bad);
    let jobs = [books.write(|db| sale(db, 1)), books.write(bad), books.write(|db| sale(db, 2))];
    let results = futures::future::join_all(jobs).await;
    assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), [true, false, true]);
    assert_eq!(books.health(), Ok(()));
    assert_eq!(books.read(|db| rows::spent(db, &ann())).await, Ok(Credits(20)));
}

#[test]
fn a_quiet_keys_lists_read_no_more_rows_than_they_may_return() {
    let Some(server) = PostgresServer::start() else { return };
    let mut gateway = gateway_at(&server.url());
    let fill = |db: &dyn Sql| {
        db.execute(
            "INSERT INTO purchases (id, user, key_name, request_id, created_s, model, serial, number, server,
                prompt_tokens, completion_tokens, price, refunded, overturned)
            SELECT sha256(int8send(n)), ?1, 'al', '', 0, 'm', n, n, ?1, 0, 0, 0, false, n % 2 = 0
            FROM generate_series(1, 4000::bigint) AS n",
            params![USER.0],
        )?;
        db.execute(
            "INSERT INTO customers (hash, key_name, user, manager, created_s, terms)
            SELECT id, serial::text, user, 'boss', 0, '{}' FROM purchases",
            params![],
        )?;
        db.execute("ANALYZE purchases, customers", params![])
    };
    gateway.write(true, fill).unwrap();
    let count = "SELECT sum(seq_tup_read + idx_tup_fetch)::bigint FROM pg_stat_xact_user_tables";
    let list = |db: &dyn Sql| {
        let fetched = || db.row(count, params![], |row| row.get::<i64>(0)).unwrap().unwrap();
        let before = fetched();
        for only_overturned in [false, true] {
            assert!(rows::list(db, &ann(), only_overturned, None, 20)?.unwrap().is_empty());
        }
        assert!(customers::list(db, &ann(), "", 20)?.is_empty());
        Ok(fetched() - before)
    };
    let fetched = gateway.read(list).unwrap();
    assert!(fetched < 100, "{fetched} rows were read");
}

/// A port whose clients take turns on one of the server's sessions, a message each.
fn pooling(server_port: u16) -> u16 {
    /// Reads one message, whose length follows so many bytes.
    fn message(stream: &mut TcpStream, before_length: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; before_length + 4];
        stream.read_exact(&mut bytes).ok()?;
        let length = u32::from_be_bytes(*bytes.last_chunk()?) as usize;
        bytes.resize(before_length + length, 0);
        stream.read_exact(&mut bytes[before_length + 4..]).ok().map(|()| bytes)
    }
    fn exchange(server: &mut TcpStream, request: &[u8]) -> Vec<u8> {
        server.write_all(request).unwrap();
        let mut replies = Vec::<Vec<u8>>::new();
        while replies.last().is_none_or(|it| it[0] != b'Z') {
            replies.push(message(server, 1).unwrap());
        }
        replies.concat()
    }
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let server =
        Arc::new(parking_lot::Mutex::new(TcpStream::connect(("127.0.0.1", server_port)).unwrap()));
    thread::spawn(move || {
        let mut greeting = None;
        for mut client in listener.incoming().flatten() {
            let hello = message(&mut client, 0).unwrap();
            _ = client
                .write_all(greeting.get_or_insert_with(|| exchange(&mut server.lock(), &hello)));
            let server = server.clone();
            thread::spawn(move || {
                while let Some(query) = message(&mut client, 1).filter(|it| it[0] == b'Q') {
                    _ = client.write_all(&exchange(&mut server.lock(), &query));
                }
            });
        }
    });
    port
}

#[test]
fn a_pooler_that_shares_a_session_is_refused_by_name() {
    let Some(server) = PostgresServer::start() else { return };
    let url = server.url().replace(&server.port.to_string(), &pooling(server.port).to_string());
    let refusal = gateway_at(&url).read(|_| Ok(())).unwrap_err().to_string();
    assert!(refusal.contains("pooler"), "{refusal}");
    assert!(!gateway_at(&server.url()).has_books().unwrap());
}

#[test]
fn a_gateway_that_starts_after_a_base_backup_has_been_put_back_offers_none_of_its_answers() {
    let Some(mut server) = PostgresServer::start() else { return };
    let mut gateway = gateway_at(&server.url());
    offer_an_answer(&mut gateway, 1);
    gateway.close();
    run_tool(&server, &format!("pg_basebackup -D backup -c fast -N -d {}", server.url()));
    server.crash();
    server.run("");
    assert_eq!(
        gateway_at(&server.url()).read(keyless::unsent).unwrap(),
        1,
        "a crash loses nothing"
    );
    server.crash();
    run_tool(&server, "mv data lost");
    run_tool(&server, "mv backup data");
    server.run("");
    assert_eq!(gateway_at(&server.url()).read(keyless::unsent).unwrap(), 0);
}

#[test]
fn a_gateway_that_finds_its_database_empty_leaves_it_so_for_a_restore() {
    let Some(server) = PostgresServer::start() else { return };
    let mut gateway = gateway_at(&server.url());
    offer_an_answer(&mut gateway, 1);
    let lose = format!("DROP SCHEMA tollgate_{} CASCADE", gateway.market);
    gateway.open_session().unwrap().query(&lose, &[]).unwrap();
    gateway.session = None;
    let refusal = gateway.read(keyless::unsent).unwrap_err().to_string();
    assert!(refusal.contains("they lack purchases"), "{refusal}");
    assert!(!gateway.has_books().unwrap());
}

/// One gateway stands still. A peer writes until `lag_s` later, and then sends an answer. The database is recovered to
/// before that sending. Says whether the first gateway then offers the answer.
fn is_sent_answer_offered_after_a_recovery(lag_s: i64) -> Option<bool> {
    let mut server = PostgresServer::start()?;
    let (mut paused, mut peer) = (gateway_at(&server.url()), gateway_at(&server.url()));
    offer_an_answer(&mut peer, 1);
    paused.write(true, |_| Ok(())).unwrap();
    let made_s = paused.reported.unwrap().made_ms / 1000 + lag_s;
    let date =
        format!("UPDATE last_commits SET made_s = {made_s} WHERE gateway = {}", peer.gateway);
    peer.open_session().unwrap().query(&date, &[]).unwrap();
    run_tool(&server, &format!("pg_basebackup -D backup -c fast -N -d {}", server.url()));
    peer.write(true, keyless::forget_all).unwrap();
    server.crash();
    ["mv data lost", "mv backup data", "touch data/standby.signal"]
        .into_iter()
        .for_each(|it| run_tool(&server, it));
    server.run("");
    run_tool(&server, "pg_ctl promote -t 300 -D data");
    Some(paused.read(keyless::unsent).unwrap() > 0)
}

#[test]
fn a_gateway_that_its_peers_have_outrun_vouches_for_no_new_timeline() {
    assert_ne!(is_sent_answer_offered_after_a_recovery(5), Some(true));
}

/// The books are then just as after a failover that has lost nothing.
#[test]
#[should_panic(expected = "a paused gateway hides a recovery")]
fn a_gateway_that_was_paused_just_as_a_backup_was_taken_vouches_for_no_recovery_to_that() {
    assert_eq!(
        is_sent_answer_offered_after_a_recovery(0),
        Some(false),
        "a paused gateway hides a recovery"
    );
}
