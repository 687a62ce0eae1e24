//! Random sales, refunds, keys, proofs, days and moves, held against a model in which a move is a union of sets.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tollgate_protocol::{AnswerId, AnswerNo, LogTime};

use super::*;
use crate::books::sqlite::backup;
use crate::books::tests::{At, USER, claim};
use crate::books::{Claim, Order, Origin, Spender, cursor};

const DAY_S: i64 = 24 * 3600;
const STEPS: u32 = 70;
/// The last place is the database.
const PLACES: usize = 3;

/// What a set of books should have.
#[derive(Clone, Debug, Default, PartialEq)]
struct Model {
    /// Each answer's key, day and cost.
    answers: BTreeMap<u8, (u8, i64, u64)>,
    /// Whether each key is revoked.
    keys: BTreeMap<u8, bool>,
    /// Whether each proof is public, and whether it has been fetched.
    proofs: BTreeMap<u8, (bool, bool)>,
}

impl Model {
    fn add(&mut self, other: &Self) {
        for (&number, &(key, day, cost)) in &other.answers {
            let own = self.answers.entry(number).or_insert((key, day, cost));
            own.2 = own.2.min(cost);
        }
        for (&key, is_revoked) in &other.keys {
            *self.keys.entry(key).or_default() |= is_revoked;
        }
        for (&number, (is_public, is_fetched)) in &other.proofs {
            let own = self.proofs.entry(number).or_default();
            *own = (own.0 | is_public, own.1 | is_fetched);
        }
    }
}

struct Place {
    location: Location,
    /// None while it has no books, or those are sealed.
    model: Option<Model>,
    has_books: bool,
    /// A gateway that has run there since before the last move.
    gateway: Option<Either>,
}

struct Run {
    random: ChaCha8Rng,
    cluster: ClusterId,
    places: [Place; PLACES],
    now_s: i64,
    /// How many answers and keys have been made.
    made: u8,
    /// The answers that the judge can no longer change, and that may be pruned.
    closed_below: u8,
    /// Whether two places have a past in common, and both are open. Only what they share is then closed.
    has_diverged: bool,
    seen: BTreeSet<&'static str>,
}

fn spender(key: u8) -> Spender {
    Spender { user: USER, key_name: format!("key {key}") }
}

fn manager() -> Spender {
    Spender { user: USER, key_name: "boss".into() }
}

fn claim_at(number: u8, cost: u64) -> Claim {
    Claim { cost: Credits(cost), refunded: cost == 0, ..claim(number) }
}

impl Run {
    fn open_places(&self) -> Vec<usize> {
        (0..PLACES).filter(|&it| self.places[it].model.is_some()).collect()
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        items.get(self.random.random_range(0..items.len().max(1))).copied()
    }

    fn write(&mut self, place: usize, job: impl Fn(&dyn Sql) -> Result<()>) {
        let Place { location, gateway, has_books, .. } = &mut self.places[place];
        let gateway = gateway.get_or_insert_with(|| store_at(location, self.cluster));
        gateway.write(false, |db| job(&At(db, self.now_s))).unwrap();
        *has_books = true;
    }

    /// One thing that a gateway does.
    fn act(&mut self, place: usize) {
        let mut model = self.places[place].model.take().unwrap_or_default();
        let key = self.pick(&Vec::from_iter(model.keys.keys().copied()));
        let open =
            Vec::from_iter(model.answers.keys().copied().filter(|&it| it >= self.closed_below));
        let answer = self.pick(&open);
        self.now_s += 1;
        match (self.random.random_range(0..10), key, answer) {
            (0, Some(key), _) => {
                self.write(place, |db| {
                    customers::revoke(db, &manager(), &spender(key).key_name).map(drop)
                });
                model.keys.insert(key, true);
            }
            (1, _, Some(number)) => {
                self.write(place, |db| rows::set_claim(db, &claim_at(number, 0)).map(drop));
                model.answers.get_mut(&number).unwrap().2 = 0;
            }
            (2 | 3, _, Some(number)) => {
                let [is_public, is_fetched]: [bool; 2] = self.random.random();
                let buyer = spender(model.answers[&number].0);
                self.write(place, |db| {
                    proofs::want(db, id(number), &buyer, (!is_public).then_some(999 * DAY_S))?;
                    let of = (AnswerNo(number.into()), claim(number).server);
                    if is_fetched {
                        proofs::save(db, id(number), of, Some("proof"))
                    } else {
                        Ok(())
                    }
                });
                model.add(&Model {
                    proofs: [(number, (is_public, is_fetched))].into(),
                    ..Model::default()
                });
            }
            (4..9, Some(key), _) => {
                let number = self.sell(place, key);
                model.answers.insert(number, (key, self.now_s / DAY_S, 10));
            }
            _ => {
                self.made += 1;
                let key = self.made;
                let terms = customers::Terms {
                    limit_reset: Some(customers::Period::Daily),
                    ..<_>::default()
                };
                self.write(place, |db| {
                    customers::add(db, [key; 32], &spender(key).key_name, &manager(), &terms)
                });
                model.keys.insert(key, false);
            }
        }
        self.places[place].model = Some(model);
    }

    fn sell(&mut self, place: usize, key: u8) -> u8 {
        self.made += 1;
        let number = self.made;
        let origin = Origin {
            spender: spender(key),
            request_id: "r".into(),
            created: self.now_s,
            model: "m".into(),
            shape: None,
            request_hash: Some([number; 32]),
        };
        let order = Order {
            id: id(number),
            nonce: [number; 16],
            most: Credits(30),
            expires_at: LogTime(9),
            epoch: 1,
            tag: [0; 8],
        };
        self.write(place, |db| {
            cursor::note_gap(db, 1)?;
            rows::add(db, id(number), &origin, 0).and(rows::reserve(db, &order))?;
            rows::set_claim(db, &claim_at(number, 10)).map(drop)
        });
        number
    }

    /// The books hear all the news of the closed answers, and prune those.
    fn prune(&mut self, place: usize) {
        if !self.has_diverged {
            self.closed_below = self.made.saturating_sub(3).max(self.closed_below);
        }
        let closed_below = i64::from(self.closed_below);
        self.write(place, |db| {
            db.execute("UPDATE purchases SET look_at_s = NULL", params![])?;
            db.execute(
                "UPDATE history SET closed_below = ?1, review_below = NULL",
                params![closed_below],
            )?;
            cursor::prune(db, 1).map(drop)
        });
    }

    /// A new directory begins with a copy of the books in another.
    fn copy(&mut self, from: usize, to: usize) {
        let [Location::Folder(source), Location::Folder(target)] =
            [from, to].map(|it| &self.places[it].location)
        else {
            return;
        };
        let file = source.with_extension("backup");
        backup::make(source, None, &file).unwrap();
        backup::restore(&file, None, target).unwrap();
        self.places[to].model = self.places[from].model.clone();
        self.write(to, |_| Ok(()));
        self.has_diverged = true;
        self.seen.insert("a copy");
    }

    /// Format 3 has moved a directory to the database, and a gateway has gone on selling on the former.
    fn move_as_format_3(&mut self, from: usize, to: usize) {
        let Location::Folder(data) = self.places[from].location.clone() else { return };
        let [source, target] = [from, to].map(|it| self.places[it].location.clone());
        transfer(&source, &target, self.cluster).unwrap();
        reopen(&source, self.cluster).unwrap();
        self.places[to].model = self.places[from].model.clone();
        self.write(to, |db| db.execute("DELETE FROM arrivals", params![]));
        let had_diverged = std::mem::replace(&mut self.has_diverged, true);
        for _ in 0..8 {
            let place = self.pick(&[from, to]).unwrap();
            self.act(place);
        }
        self.prune(to);
        self.places[from].gateway = None;
        let note = format!("purchases.{}.moved", sqlite::market(self.cluster));
        std::fs::write(data.join(note), target.to_string()).unwrap();
        assert_refused(spent(&mut store_at(&source, self.cluster)), "have been moved to");
        let (from, to) = if self.random.random() { (from, to) } else { (to, from) };
        self.make_move(from, to);
        self.has_diverged = had_diverged;
        self.seen.insert("a move of format 3");
    }

    /// Makes a move, or that and its opposite in turn until one is not cut short.
    fn make_move(&mut self, mut from: usize, mut to: usize) {
        let both = [from, to].map(|it| self.places[it].model.take().unwrap_or_default());
        let [source, target] = [from, to].map(|it| self.places[it].location.clone());
        let mut ends = (&source, &target);
        loop {
            let writes =
                if self.random.random() { self.random.random_range(2..16) } else { u32::MAX };
            match move_with_writes(ends.0, ends.1, self.cluster, writes) {
                Ok(_) => break,
                Err(error) => assert!(format!("{error:#}").contains("it has died"), "{error:#}"),
            }
            self.seen.insert("a move that was cut short");
            if self.random.random() {
                self.seen.insert("an opposite move");
                (from, to, ends) = (to, from, (ends.1, ends.0));
            }
        }
        let [mut model, other] = both;
        model.add(&other);
        self.places[to].model = Some(model);
        self.places[from].has_books = true;
        if let Some(mut running) = self.places[from].gateway.take() {
            assert_refused(sell(&mut running, 0), "have been moved to");
            self.seen.insert("a running gateway");
        }
    }

    fn try_move(&mut self, from: usize, to: usize) {
        let [source, target] = [from, to].map(|it| self.places[it].location.clone());
        let seal = match self.places[to].has_books {
            true => target.open(self.cluster, |it| it.read(seal::read)).unwrap(),
            false => None,
        };
        let is_home = |seal: seal::Seal| {
            source.open(self.cluster, |it| it.read(|db| seal::is_answered(db, &seal))).unwrap()
        };
        self.seen.extend(seal.is_some().then_some("a move back"));
        if seal.is_none_or(is_home) {
            self.make_move(from, to);
        } else {
            assert_refused(transfer(&source, &target, self.cluster), "is not that home");
        }
    }

    fn check(&mut self, place: usize) {
        let model = self.places[place].model.clone().unwrap();
        let closed_below = self.closed_below;
        self.write(place, |db| {
            assert!(rows::adds_up(db)?);
            let mut keys = BTreeMap::new();
            for customer in customers::list(db, &manager(), "", 999)? {
                let key: u8 = customer.key_name[4..].parse()?;
                keys.insert(key, customer.is_revoked);
                let own = model.answers.iter().filter(|(_, it)| it.0 == key);
                let since = |day| {
                    own.clone()
                        .filter(|(_, it)| it.1 >= day)
                        .map(|(_, it)| Credits(it.2))
                        .sum::<Credits>()
                };
                assert_eq!(
                    customer.spending(db)?,
                    [since(db.now_s() / DAY_S), since(0)],
                    "key {key}"
                );
                let answers = rows::list(db, &spender(key), false, None, 999)?.unwrap();
                let listed =
                    BTreeMap::from_iter(answers.iter().map(|it| (it.claim.id, it.claim.cost.0)));
                let expected: BTreeMap<AnswerId, u64> =
                    own.map(|(&number, it)| (id(number), it.2)).collect();
                let is_kept = |id: &AnswerId| id.0[0] >= closed_below || listed.contains_key(id);
                assert_eq!(listed, expected.into_iter().filter(|it| is_kept(&it.0)).collect());
            }
            assert_eq!(keys, model.keys);
            for (&number, &expected) in &model.proofs {
                let found =
                    proofs::find(db, id(number))?.map(|it| (it.is_public, it.file.is_some()));
                assert_eq!(found, Some(expected), "proof {number}");
            }
            Ok(())
        });
    }

    fn step(&mut self) {
        let open = self.open_places();
        let place = self.pick(&open).unwrap();
        let other = (place + self.random.random_range(1..PLACES)) % PLACES;
        let is_new = !self.places[other].has_books;
        match self.random.random_range(0..24) {
            0 if is_new => self.act(other),
            1 if is_new => self.copy(place, other),
            2 if is_new => self.move_as_format_3(place, other),
            3 => self.now_s += DAY_S,
            4..7 => self.prune(place),
            7..9 if !is_new || self.made > 9 => {
                self.try_move(place, other);
                self.has_diverged &= self.open_places().len() > 1;
                self.open_places().into_iter().for_each(|it| self.check(it));
            }
            _ => self.act(place),
        }
    }
}

/// `TOLLGATE_TEST_SEEDS=FIRST..END` runs other seeds.
#[test]
fn books_equal_a_model_through_random_sales_and_moves() {
    let Some(mut server) = PostgresServer::start() else { return };
    server.crash();
    server.run("-c fsync=off");
    let seeds = std::env::var("TOLLGATE_TEST_SEEDS").unwrap_or("0..16".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut seen = BTreeSet::new();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        eprintln!("seed {seed}");
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let locations = [
            folder(dir.path().join("a")),
            folder(dir.path().join("b")),
            server.url().parse().unwrap(),
        ];
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut run = Run {
            cluster: ClusterId(random.random()),
            random,
            places: locations.map(|location| Place {
                location,
                model: None,
                has_books: false,
                gateway: None,
            }),
            now_s: 1 << 33,
            made: 0,
            closed_below: 0,
            has_diverged: false,
            seen,
        };
        run.act(seed as usize % PLACES);
        (0..STEPS).for_each(|_| run.step());
        run.open_places().into_iter().for_each(|it| run.check(it));
        seen = run.seen;
    }
    assert_eq!(seen.len(), 6, "it has only met {seen:?}");
}
