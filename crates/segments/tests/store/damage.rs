//! Damage is never served, is reported by answer, and can be repaired.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use tollgate_segments::{Directory, Files, Live, Lookup, MemoryFiles, Presence, Store};

use crate::fixtures::{assert_whole, claim, id, live, open, payload, restore, sharing_all, small};

const ANSWERS: u64 = 20;

fn filled() -> Arc<MemoryFiles> {
    let files = Arc::new(MemoryFiles::default());
    let store = open(&files, 0);
    claim(&store, 0..ANSWERS);
    store.sync().unwrap();
    store.collect(&live(0..ANSWERS), ANSWERS, Duration::ZERO).unwrap();
    store.sync().unwrap();
    files
}

fn flip(files: &MemoryFiles, name: &str, offset: u64) {
    let mut byte = [0];
    files.read(name, offset, &mut byte).unwrap();
    files.write(name, offset, &[byte[0] ^ 1 << (offset % 8)]).unwrap();
    files.sync(name).unwrap();
}

/// Scrubs in small steps, restores what is reported, and returns how many that was.
fn repair(store: &Store) -> usize {
    let live = live(0..ANSWERS);
    store.collect(&live, ANSWERS, Duration::ZERO).unwrap();
    let absent = store.missing(&live, 0, usize::MAX).unwrap();
    let mut damaged = vec![];
    let mut next = Some(0);
    while let Some(first) = next {
        let step = store.scrub(&live, first, 3000).unwrap();
        let visited = first..step.next.unwrap_or(ANSWERS);
        assert!(visited.filter(|answer| !absent.contains(answer)).count() <= 5, "it read too much");
        damaged.extend(step.damaged);
        next = step.next;
    }
    assert_eq!(store.missing(&live, 0, usize::MAX).unwrap(), damaged);
    damaged.iter().for_each(|&answer| restore(store, answer).unwrap());
    store.sync().unwrap();
    damaged.len()
}

#[test]
fn a_flip_in_any_byte_is_found_and_repaired() {
    let whole = filled();
    for (name, len) in whole.list().unwrap() {
        for offset in 0..len {
            let files = Arc::new(whole.fork());
            flip(&files, &name, offset);
            let repaired = repair(&open(&files, ANSWERS));
            assert_eq!(repaired == 0, name.starts_with("summary"), "{name} at {offset}");
            files.crash(offset);
            assert_whole(&open(&files, ANSWERS), &live(0..ANSWERS));
        }
    }
}

#[test]
fn the_loss_of_any_two_files_is_repaired() {
    let whole = filled();
    let listing = whole.list().unwrap();
    for (first, _) in &listing {
        for (second, _) in &listing {
            let files = Arc::new(whole.fork());
            files.remove(first).unwrap();
            files.remove(second).unwrap();
            let store = open(&files, ANSWERS);
            let only_summaries = first.starts_with("summary") && second.starts_with("summary");
            assert_eq!(repair(&store) == 0, only_summaries);
            for hours in 1..4 {
                store.collect(&live(0..ANSWERS), ANSWERS, Duration::from_hours(hours)).unwrap();
            }
            assert_whole(&store, &live(0..ANSWERS));
        }
    }
}

#[test]
fn a_new_payload_does_not_share_a_damaged_chunk_and_an_append_replaces_a_damaged_record() {
    let files = Arc::new(MemoryFiles::default());
    let store = open(&files, 0);
    store.append(&[payload(0)]).unwrap();
    flip(&files, &files.list().unwrap()[0].0, 300);
    store.append(&[payload(2)]).unwrap();
    assert_eq!(store.get(&id(2), None).unwrap(), Lookup::Found(payload(2).1));
    assert_eq!(store.get(&id(0), None).unwrap(), Lookup::Damaged);
    assert_eq!(store.presence(&id(0)), Presence::Absent);
    store.append(&[payload(0)]).unwrap();
    assert_eq!(store.get(&id(0), None).unwrap(), Lookup::Found(payload(0).1));
}

#[test]
fn a_damaged_head_does_not_hide_the_unbound_records_after_it() {
    let files = Arc::new(MemoryFiles::default());
    open(&files, 0).append(&[payload(0), payload(1), payload(2)]).unwrap();
    flip(&files, &files.list().unwrap()[0].0, 41);
    let store = open(&files, 3);
    let found = [0, 1, 2].map(|number| store.presence(&id(number)));
    assert_eq!(found, [Presence::Absent, Presence::Flushed, Presence::Flushed]);
}

/// Most of each segment is dead, so a collection would copy the rest and delete it.
#[test]
fn reads_that_fail_for_a_while_lose_nothing_to_a_collection() {
    for suffix in [".fresh", ".index"] {
        let files = filled();
        let store = open(&files, ANSWERS);
        let late = Live { answers: ANSWERS..ANSWERS, late: vec![1, 12] };
        for (failing, hours) in [(Some(suffix), 0..4), (None, 4..8)] {
            files.fail_reads(failing);
            for hours in hours {
                store.collect(&late, ANSWERS, Duration::from_hours(hours)).unwrap();
            }
        }
        assert_whole(&store, &late);
    }
}

/// A payload that a refill has brought is not among the recent ones.
#[test]
fn reads_that_fail_while_a_claim_is_applied_again_do_not_unbind_its_payload() {
    for suffix in [".copied", ".index"] {
        let files = Arc::new(MemoryFiles::default());
        let store = open(&files, 0);
        restore(&store, 0).unwrap();
        store.sync().unwrap();
        let store = open(&files, 1);
        files.fail_reads(Some(suffix));
        assert!(!store.bind(0, &id(0)));
        store.sync().unwrap();
        files.fail_reads(None);
        assert_whole(&store, &live(0..1));
    }
}

#[test]
fn a_start_that_cannot_read_the_recent_payloads_does_not_forget_them() {
    let files = Arc::new(MemoryFiles::default());
    claim(&open(&files, 0), 0..1);
    files.fail_reads(Some(".fresh"));
    let is_refused = Store::open(files.clone(), small(), 1).is_err();
    files.fail_reads(None);
    assert_eq!(open(&files, 1).presence(&id(0)), Presence::Flushed);
    assert!(is_refused);
}

/// Whatever the scrub reports is restored, as a replica would from its peers.
#[test]
fn rot_that_a_cache_hides_is_found_and_repaired_before_the_cache_is_lost() {
    let whole = filled();
    for (name, len) in whole.list().unwrap() {
        for offset in (0..len).step_by(13) {
            let files = Arc::new(whole.fork());
            let store = open(&files, ANSWERS);
            files.rot_behind_cache(&name, offset);
            repair(&store);
            files.crash(offset);
            assert_whole(&open(&files, ANSWERS), &live(0..ANSWERS));
        }
    }
}

/// The end of a real segment that is open is also in the process's own memory.
#[test]
fn rot_in_the_open_segment_is_found_and_no_later_read_or_payload_trusts_it() {
    let folder = tempfile::tempdir().unwrap();
    let files = Arc::new(Directory::open(folder.path()).unwrap());
    let store = Store::open(files.clone(), sharing_all(), 0).unwrap();
    // The last block is written again with each append, so the first payloads must lie before it.
    claim(&store, 0..ANSWERS);
    let (name, _) = files.list().unwrap().into_iter().find(|it| it.0.ends_with(".fresh")).unwrap();
    let segment = File::options().write(true).open(folder.path().join(name)).unwrap();
    segment.write_all_at(&[0; 64], 300).unwrap();
    segment.sync_all().unwrap();

    claim(&store, ANSWERS..ANSWERS + 1);
    let live = live(0..ANSWERS + 1);
    let damaged = store.scrub(&live, 0, usize::MAX).unwrap().damaged;
    // Every other payload has the first one's owner, and shares its first chunk.
    assert_eq!(damaged, Vec::from_iter((0..ANSWERS).step_by(2)));
    assert_eq!(store.get(&id(0), Some(0)).unwrap(), Lookup::Found(payload(0).1));
    assert_eq!(store.missing(&live, 0, usize::MAX).unwrap(), damaged);
}
