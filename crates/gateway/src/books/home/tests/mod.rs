mod model;

use std::cell::Cell;
use std::path::Path;

use rusqlite::Connection;
use tollgate_protocol::Credits;

use super::*;
use crate::books::test_server::PostgresServer;
use crate::books::tests::{ann, id, listed, sale};
use crate::books::{customers, keyless, params, proofs, rows};

const CLUSTER: ClusterId = ClusterId([7; 32]);

fn folder(path: impl AsRef<Path>) -> Location {
    Location::Folder(path.as_ref().to_owned())
}

fn store_at(location: &Location, cluster: ClusterId) -> Either {
    match location.clone() {
        Location::Folder(data) => {
            let folders = Folders { data, ..Folders::default() };
            Either::Sqlite(Sqlite::new(folders, cluster, leases::new_id()).into())
        }
        Location::Database(url) => {
            Either::Postgres(Postgres::new(url, cluster, leases::new_id()).into())
        }
    }
}

fn gateway(location: &Location) -> Either {
    store_at(location, CLUSTER)
}

/// A gateway that is given these `folders`, and perhaps a database.
fn started(folders: &Folders, database: Option<&Location>) -> Home<Either> {
    let folders = folders.clone();
    match database {
        Some(Location::Database(url)) => {
            let store = Postgres::new(url.clone(), CLUSTER, leases::new_id());
            Home::new(Either::Postgres(store.into()), CLUSTER, Some(url.clone()), folders)
        }
        _ => {
            let store = Sqlite::new(folders.clone(), CLUSTER, leases::new_id());
            Home::new(Either::Sqlite(store.into()), CLUSTER, None, folders)
        }
    }
}

fn sell(store: &mut impl Store, byte: u8) -> Result<()> {
    store.write(true, |db| sale(db, byte)).map(drop)
}

fn spent(store: &mut impl Store) -> Result<u64> {
    store.read(|db| rows::spent(db, &ann())).map(|Credits(spent)| spent)
}

#[track_caller]
fn assert_refused<T: fmt::Debug>(result: Result<T>, why: &str) {
    let refusal = format!("{:#}", result.unwrap_err());
    assert!(refusal.contains(why), "{refusal}");
}

fn file_in(data: &Path) -> PathBuf {
    data.join(format!("purchases.{}.sqlite", sqlite::market(CLUSTER)))
}

/// A store whose process dies once the `writes` that it shares with others are used up. The last of them is made.
struct Mortal<'a> {
    store: &'a mut Either,
    writes: &'a Cell<u32>,
}

impl Store for Mortal<'_> {
    fn read<T>(&mut self, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T> {
        ensure!(self.writes.get() > 0, "it has died");
        self.store.read(work)
    }

    fn write<T>(
        &mut self,
        must_flush: bool,
        work: impl Fn(&dyn Sql) -> Result<T>,
    ) -> Result<(T, bool)> {
        self.writes.set(self.writes.get().checked_sub(1).context("it has died")?);
        self.store.write(must_flush, work)
    }

    fn place(&self) -> String {
        self.store.place()
    }

    fn close(self) {}
}

fn move_with_writes(
    from: &Location,
    to: &Location,
    cluster: ClusterId,
    writes: u32,
) -> Result<bool> {
    let writes = &Cell::new(writes);
    from.open(cluster, |source| {
        to.open(cluster, |target| {
            moving::run(
                &mut Mortal { store: source, writes },
                &mut Mortal { store: target, writes },
            )
        })
    })
}

#[test]
fn a_running_gateway_neither_reads_nor_writes_moved_books_and_goes_on_when_they_are_back() {
    let Some(server) = PostgresServer::start() else { return };
    let dir = tempfile::tempdir().unwrap();
    let homes = [folder(&dir), server.url().parse().unwrap()];
    let mut running = homes.each_ref().map(gateway);
    for round in 0..4 {
        let (from, to) = (round % 2, 1 - round % 2);
        sell(&mut running[from], round as u8).unwrap();
        running[from]
            .write(true, |db| keyless::import(db, [1; 32], [round as u8; 16], false))
            .unwrap();
        transfer(&homes[from], &homes[to], CLUSTER).unwrap();
        assert_refused(sell(&mut running[from], 9), "have been moved to");
        assert_refused(spent(&mut running[from]), "have been moved to");
        // A store that has failed waits a second before it tries again.
        while spent(&mut running[to]).is_err() {
            std::thread::sleep(Duration::from_millis(50));
        }
        assert_eq!(spent(&mut running[to]).unwrap(), 10 * (round as u64 + 1));
        assert_eq!(running[to].read(keyless::unsent).unwrap(), 0);
    }
}

#[test]
fn a_gateway_of_format_3_cannot_commit_to_books_that_have_been_moved() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    sell(&mut gateway(&folder(&dirs[0])), 1).unwrap();
    let earlier = Connection::open(file_in(dirs[0].path())).unwrap();
    let commit =
        || Ok(earlier.execute("INSERT INTO changes (id, mark) VALUES (x'', random())", [])?);
    commit().unwrap();
    transfer(&folder(&dirs[0]), &folder(&dirs[1]), CLUSTER).unwrap();
    assert_refused(commit(), "have been moved");
}

#[test]
fn a_source_that_is_empty_stale_or_not_the_recorded_home_is_refused_and_nothing_changes() {
    let Some(server) = PostgresServer::start() else { return };
    let dir = tempfile::tempdir().unwrap();
    let [first, home, other, new] =
        ["first", "home", "other", "new"].map(|it| folder(dir.path().join(it)));
    let empty: Location = server.url().parse().unwrap();
    sell(&mut gateway(&first), 1).unwrap();
    sell(&mut gateway(&other), 2).unwrap();
    transfer(&first, &home, CLUSTER).unwrap();
    sell(&mut gateway(&home), 3).unwrap();
    for (from, to, why) in [
        (&empty, &first, "has no books"),
        (&new, &first, "has no books"),
        (&other, &first, "is not that home"),
        (&first, &other, "is not that home"),
        (&first, &empty, "is not that home"),
        (&first, &new, "is not that home"),
        (&home, &home, "the same books"),
    ] {
        assert_refused(transfer(from, to, CLUSTER), why);
    }
    assert!(!empty.has_books(CLUSTER).unwrap() && !new.has_books(CLUSTER).unwrap());
    assert!(!transfer(&first, &home, CLUSTER).unwrap().is_new);
    assert_refused(spent(&mut gateway(&first)), "have been moved to");
    assert_eq!([&home, &other].map(|it| spent(&mut gateway(it)).unwrap()), [20, 10]);

    assert_refused(reopen(&home, CLUSTER), "open already");
    reopen(&first, CLUSTER).unwrap();
    assert_eq!(spent(&mut gateway(&first)).unwrap(), 10);
}

#[test]
fn no_gateway_begins_on_a_copy_of_moved_books_or_on_a_part_of_arriving_ones() {
    let dir = tempfile::tempdir().unwrap();
    let [default, home, named] = ["default", "home", "named"].map(|it| dir.path().join(it));
    sell(&mut gateway(&folder(&default)), 1).unwrap();
    move_with_writes(&folder(&default), &folder(&home), CLUSTER, 2).unwrap_err();
    assert_refused(spent(&mut gateway(&folder(&home))), "still being moved");
    for (former, why) in [(default, "have been moved to"), (home, "still being moved")] {
        let folders = Folders { data: named.clone(), former: vec![former], ..Folders::default() };
        assert_refused(spent(&mut started(&folders, None)), why);
    }
}

#[test]
fn gateways_that_start_together_on_a_database_take_their_directory_over_once() {
    let Some(server) = PostgresServer::start() else { return };
    let dir = tempfile::tempdir().unwrap();
    let fill = |db: &dyn Sql| {
        (1..=9).try_for_each(|byte| sale(db, byte))?;
        rows::prune(db, 2, i64::MAX)
    };
    gateway(&folder(&dir)).write(true, fill).unwrap();
    let folders = Folders { data: dir.path().to_owned(), ..Folders::default() };
    let database: Location = server.url().parse().unwrap();
    let start = || spent(&mut started(&folders, Some(&database))).unwrap();
    let totals = std::thread::scope(|scope| {
        [(); 3].map(|()| scope.spawn(start)).map(|it| it.join().unwrap())
    });
    assert_eq!(totals, [90; 3]);
}

#[test]
fn a_database_takes_over_books_of_formats_1_and_2_and_the_latter_then_sell_nowhere() {
    use crate::books::sqlite::tests::{CLUSTER, earlier_log, format_2};
    let Some(server) = PostgresServer::start() else { return };
    let url: DatabaseUrl = server.url().parse().unwrap();
    let total = |folders: &Folders| {
        let store = Postgres::new(url.clone(), CLUSTER, leases::new_id());
        spent(&mut Home::new(store, CLUSTER, Some(url.clone()), folders.clone())).unwrap()
    };
    let [host, other_host] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let left = ["cache", "spare"].map(|it| host.path().join(it));
    left.iter().for_each(|it| _ = format_2(it, &[1, 2]));
    earlier_log(&host, 1, &[3, 4], 120);
    let earlier = Some(host.path().to_owned());
    let folders = Folders {
        data: host.path().join("data"),
        left: left.to_vec(),
        earlier,
        ..Folders::default()
    };
    // Another host's file has the same name.
    earlier_log(&other_host, 1, &[5], 10);
    let others = Folders {
        earlier: Some(other_host.path().to_owned()),
        data: other_host.path().join("data"),
        ..Folders::default()
    };
    assert_eq!([&folders, &others, &folders, &others].map(total), [140, 150, 150, 150]);

    for _ in 0..2 {
        assert_refused(spent(&mut Sqlite::new(folders.clone(), CLUSTER, 1)), "have been moved to");
        _ = std::fs::remove_dir_all(&left[0]);
    }
}

#[test]
fn two_proofs_of_one_answer_are_both_kept_and_for_the_longer_time() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    for (dir, file, kept_for_s) in [(&dirs[0], "one", None), (&dirs[1], "other", Some(9))] {
        let keep = |db: &dyn Sql| {
            let claim = crate::books::tests::claim(1);
            sale(db, 1).and(proofs::want(db, id(1), &ann(), kept_for_s))?;
            proofs::save(db, id(1), (claim.number, claim.server), Some(file))
        };
        gateway(&folder(dir)).write(true, keep).unwrap();
    }
    transfer(&folder(&dirs[0]), &folder(&dirs[1]), CLUSTER).unwrap();
    let check = |db: &dyn Sql| {
        assert_eq!(proofs::files(db, id(1))?, ["other", "one"]);
        assert!(proofs::find(db, id(1))?.unwrap().is_public);
        assert_eq!((listed(db).len(), proofs::unkept(db)?), (1, 1));
        Ok(())
    };
    gateway(&folder(&dirs[1])).read(check).unwrap();
}

#[test]
fn a_move_that_was_given_up_does_not_hold_its_target_back_after_the_next() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [from, to] = dirs.each_ref().map(folder);
    sell(&mut gateway(&from), 1).unwrap();
    move_with_writes(&from, &to, CLUSTER, 5).unwrap_err();
    assert_refused(spent(&mut gateway(&to)), "still being moved");
    reopen(&from, CLUSTER).unwrap();
    sell(&mut gateway(&from), 2).unwrap();
    transfer(&from, &to, CLUSTER).unwrap();
    assert_eq!(spent(&mut gateway(&to)).unwrap(), 20);
}
