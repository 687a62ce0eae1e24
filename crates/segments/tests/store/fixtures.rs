//! Small stores and seeded payloads.

use std::ops::Range;
use std::sync::Arc;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tollgate_segments::{Config, Files, Id, Live, Lookup, Packed, Presence, Store};

pub fn small() -> Config {
    Config { segment_bytes: 6000, recent_payloads: 4, recent_bytes: 4000, ..sharing_all() }
}

pub fn sharing_all() -> Config {
    Config { least_shared_bytes: 0, ..Config::default() }
}

pub fn open(files: &Arc<impl Files>, last_log_index: u64) -> Store {
    Store::open(files.clone(), small(), last_log_index).unwrap()
}

/// Random tokens of 17 bits.
pub fn tokens(seed: u64, count: usize) -> Vec<u32> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    (0..count).map(|_| rng.random_range(0..1 << 17)).collect()
}

pub fn id(number: u64) -> Id {
    ChaCha8Rng::seed_from_u64(number).random()
}

/// A payload of one of two owners. Its first chunk is the same in all.
pub fn payload(number: u64) -> (Id, Packed) {
    let prompt = [tokens(u64::MAX, 256), tokens(number, 20 + number as usize % 3 * 150)].concat();
    let owner = [number as u8 % 2; 32];
    (id(number), Packed::new(&owner, &number.to_le_bytes(), &[&prompt, &tokens(!number, 9)]))
}

/// Takes each answer's payload through its steps. Answer `n` is claimed in log entry `n + 1`.
pub fn claim(store: &Store, answers: Range<u64>) {
    for answer in answers {
        store.append(&[payload(answer)]).unwrap();
        store.flush().unwrap();
        assert_eq!(store.hold(&id(answer), answer + 1), Presence::Flushed);
        assert!(store.bind(answer, &id(answer)));
    }
}

pub fn restore(store: &Store, answer: u64) -> std::io::Result<()> {
    let (id, packed) = payload(answer);
    store.restore(&[(answer, id, packed)])
}

pub fn live(answers: Range<u64>) -> Live {
    Live { answers, late: vec![] }
}

#[track_caller]
pub fn assert_whole(store: &Store, live: &Live) {
    for answer in live.starting_at(0) {
        let (id, packed) = payload(answer);
        assert_eq!(store.get(&id, Some(answer)).unwrap(), Lookup::Found(packed), "answer {answer}");
    }
    assert_eq!(store.scrub(live, 0, usize::MAX).unwrap(), <_>::default());
    assert_eq!(store.missing(live, 0, usize::MAX).unwrap(), [0; 0]);
}
