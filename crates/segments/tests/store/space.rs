//! What is stored once, and what is deleted.

use std::sync::Arc;
use std::time::Duration;

use tollgate_segments::{Config, Files, Live, Lookup, MemoryFiles, Packed, Presence, Store};

use crate::fixtures::{assert_whole, claim, id, live, open, payload, sharing_all, tokens};

fn stored_bytes(files: &MemoryFiles) -> u64 {
    let listing = files.list().unwrap();
    listing.iter().filter(|(name, _)| !name.starts_with("summary")).map(|(_, len)| len).sum()
}

#[test]
fn a_repeated_prefix_is_stored_once_for_its_owner_and_again_for_another() {
    let store = Store::open(Arc::new(MemoryFiles::default()), Config::default(), 0).unwrap();
    let conversation = tokens(0, 22_000);
    let cost = |number, owner, len| {
        let packed = Packed::new(&[owner; 32], &[], &[&conversation[..len]]);
        let before = store.disk_bytes();
        store.append(&[(id(number), packed.clone())]).unwrap();
        assert_eq!(store.get(&id(number), None).unwrap(), Lookup::Found(packed));
        store.disk_bytes() - before
    };
    let first = cost(0, 1, 20_000);
    assert!(first < 20_000 * 17 / 8 + 200);
    assert_eq!(cost(0, 1, 20_000), 0);
    assert!(cost(1, 1, 22_000) < (2000 + 256) * 17 / 8);
    assert_eq!(cost(2, 2, 20_000), first);
}

#[test]
fn chunks_that_repeat_within_one_append_come_back_in_their_order() {
    let store = Store::open(Arc::new(MemoryFiles::default()), sharing_all(), 0).unwrap();
    let payloads = Vec::from_iter((0..50).map(|number| {
        let prompt =
            Vec::from_iter(tokens(number, 9).iter().flat_map(|it| tokens(u64::from(it % 5), 256)));
        (id(number), Packed::new(&[0; 32], &[], &[&prompt, &prompt[..700]]))
    }));
    store.append(&payloads).unwrap();
    assert!(store.disk_bytes() < 50 * 800);
    for (id, packed) in payloads {
        assert_eq!(store.get(&id, None).unwrap(), Lookup::Found(packed));
    }
}

#[test]
fn a_few_accepted_claims_do_not_pin_a_flood_of_refused_ones() {
    let files = Arc::new(MemoryFiles::default());
    let store = open(&files, 0);
    for answer in 0..100 {
        claim(&store, answer..answer + 1);
        for refused in 1..10 {
            store.append(&[payload(refused * 1000 + answer)]).unwrap();
        }
        store.sync().unwrap();
        store.collect(&live(0..answer + 1), answer + 1, Duration::ZERO).unwrap();
    }
    let alone = open(&Arc::new(MemoryFiles::default()), 0);
    claim(&alone, 0..100);
    assert!(stored_bytes(&files) < alone.disk_bytes() + 20_000);
    assert_eq!(store.disk_bytes(), stored_bytes(&files));
    assert_eq!(store.presence(&id(1000)), Presence::Absent);
    assert_whole(&store, &live(0..100));
}

#[test]
fn late_answers_pin_only_their_own_bytes_and_a_quiet_store_empties() {
    let files = Arc::new(MemoryFiles::default());
    let store = open(&files, 0);
    claim(&store, 0..200);
    store.sync().unwrap();
    let late = Live { answers: 200..200, late: vec![3, 90, 199] };
    (0..4).for_each(|hours| store.collect(&late, 200, Duration::from_hours(hours)).unwrap());
    assert_whole(&store, &late);
    assert!(stored_bytes(&files) < 200 * 16 + 3 * 1400);
    let none = live(1 << 16..1 << 16);
    (4..8).for_each(|hours| store.collect(&none, 200, Duration::from_hours(hours)).unwrap());
    assert_eq!(stored_bytes(&files), 0);
}

#[test]
fn a_payload_of_two_answers_lasts_as_long_as_the_later() {
    let store = open(&Arc::new(MemoryFiles::default()), 0);
    let later = 1 << 16;
    store.append(&[payload(later)]).unwrap();
    assert!(store.bind(later - 1, &id(later)) && store.bind(later, &id(later)));
    store.sync().unwrap();
    let live = live(later..later + 1);
    (0..4).for_each(|hours| store.collect(&live, 2, Duration::from_hours(hours)).unwrap());
    assert_whole(&store, &live);
}

#[test]
fn a_store_that_is_opened_again_every_few_seconds_deletes_what_is_dead_and_keeps_what_is_held() {
    let files = Arc::new(MemoryFiles::default());
    let reopen = |last| Store::open(files.clone(), Config::default(), last).unwrap();
    claim(&reopen(0), 0..1);
    for answer in 1..50 {
        let store = reopen(answer);
        // The last claim is in the log, and has yet to be applied again.
        store.collect(&live(answer - 1..answer - 1), answer - 1, Duration::ZERO).unwrap();
        assert!(store.bind(answer - 1, &id(answer - 1)));
        claim(&store, answer..answer + 1);
        store.sync().unwrap();
        let live = live(answer - 1..answer + 1);
        store.collect(&live, answer + 1, Duration::from_secs(5)).unwrap();
        assert_whole(&store, &live);
    }
    assert!(stored_bytes(&files) < 8000, "it has {} bytes", stored_bytes(&files));
}

#[test]
fn a_short_payload_is_not_searched_for_chunks_that_the_segment_has() {
    let store = Store::open(Arc::new(MemoryFiles::default()), Config::default(), 0).unwrap();
    let packed = Packed::new(&[1; 32], &[], &[&tokens(0, 10_000)]);
    store.append(&[(id(0), packed.clone()), (id(1), packed.clone())]).unwrap();
    assert!(store.disk_bytes() > 2 * packed.bytes().len() as u64);
}
