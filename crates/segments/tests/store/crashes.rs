//! A replica is stopped at each write, sync and removal, and must keep all that it acknowledged.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tollgate_segments::{Directory, Files, Live, Lookup, MemoryFiles, Presence, Store};

use crate::fixtures::{assert_whole, claim, id, live, open, payload, restore, small};

const ANSWERS: u64 = 48;

/// What a replica keeps outside the store: its log's length and its checkpoint. Each entry is one claim.
#[derive(Clone, Copy, Default)]
struct Replica {
    logged: u64,
    checkpoint: u64,
}

/// The last 12 answers are live, and every eleventh is late for good.
fn live_at(entry: u64) -> Live {
    let first = entry.saturating_sub(12);
    Live { answers: first..entry, late: (0..first).step_by(11).collect() }
}

impl Replica {
    fn start(&self, files: &Arc<MemoryFiles>) -> io::Result<Store> {
        let store = Store::open(files.clone(), small(), self.logged)?;
        assert_whole(&store, &live_at(self.checkpoint));
        for answer in self.checkpoint..self.logged {
            assert_eq!(store.get(&id(answer), None)?, Lookup::Found(payload(answer).1));
        }
        Ok(store)
    }

    /// Applying lags far enough behind the log that only their holds keep the payloads.
    fn run(&mut self, files: &Arc<MemoryFiles>) -> io::Result<()> {
        let store = self.start(files)?;
        let mut applied = self.checkpoint;
        while self.logged < ANSWERS {
            let never_logged = payload(1000 + self.logged);
            store.append(&[never_logged, payload(self.logged)])?;
            if store.hold(&id(self.logged), self.logged + 1) != Presence::Flushed {
                store.flush()?;
            }
            self.logged += 1;
            while applied + 7 < self.logged {
                assert!(store.bind(applied, &id(applied)));
                applied += 1;
            }
            if self.logged.is_multiple_of(5) && applied > 0 {
                restore(&store, applied - 1)?;
                store.sync()?;
                self.checkpoint = applied;
                store.collect(&live_at(applied), applied, Duration::from_secs(200 * applied))?;
            }
        }
        Ok(())
    }
}

#[test]
fn nothing_acknowledged_is_lost_at_any_write_or_in_the_recovery_from_it() {
    for changes in 0.. {
        let files = Arc::new(MemoryFiles::default());
        let mut replica = Replica::default();
        files.fail_after(Some(changes));
        if replica.run(&files).is_ok() {
            assert!(changes > 150, "the run made only {changes} changes");
            break;
        }
        for more_changes in 0..16 {
            let files = Arc::new(files.fork());
            let mut replica = replica;
            let seed = changes * 16 + more_changes;
            // Otherwise only the process is killed, and the power fails in its successor.
            if seed % 3 > 0 {
                files.crash(seed);
            }
            files.fail_after(Some(more_changes));
            let _ = replica.run(&files);
            files.crash(!seed);
            files.fail_after(None);
            replica.run(&files).unwrap();
            replica.start(&files).unwrap();
        }
    }
}

#[test]
fn a_payload_that_is_present_after_a_torn_write_can_be_read() {
    let mut present = 0;
    for seed in 0..300 {
        let files = Arc::new(MemoryFiles::default());
        let payloads = Vec::from_iter((0..8).map(payload));
        let store = open(&files, 0);
        store.append(&payloads).unwrap();
        assert_eq!(store.presence(&id(0)), Presence::Written);
        files.crash(seed);
        let store = open(&files, 0);
        for (id, packed) in payloads {
            if store.presence(&id) != Presence::Absent {
                assert_eq!(store.get(&id, None).unwrap(), Lookup::Found(packed));
                present += 1;
            }
        }
    }
    assert!((100..2000).contains(&present), "{present} of 2,400 were present");
}

#[test]
fn applying_a_claim_again_keeps_the_payload_that_a_refill_brought() {
    let files = Arc::new(MemoryFiles::default());
    let store = open(&files, 0);
    assert!(!store.bind(0, &id(0)));
    assert_eq!(store.missing(&live(0..1), 0, 9).unwrap(), [0]);
    restore(&store, 0).unwrap();
    store.bind(0, &id(0));
    store.sync().unwrap();
    files.crash(0);
    let store = open(&files, 1);
    store.bind(0, &id(0));
    store.sync().unwrap();
    assert_whole(&store, &live(0..1));
}

#[test]
fn an_answer_number_that_is_given_out_again_does_not_keep_its_old_payload() {
    let files = Arc::new(MemoryFiles::default());
    let store = open(&files, 0);
    claim(&store, 0..5);
    store.unbind_from(3).unwrap();
    files.crash(0);
    let store = open(&files, 0);
    assert!(!store.bind(1, &id(77)));
    assert_eq!(store.missing(&live(0..5), 0, 9).unwrap(), [1, 3, 4]);
    assert_eq!(store.missing(&live(0..5), 2, 1).unwrap(), [3]);
    assert_eq!(store.get(&id(77), Some(2)).unwrap(), Lookup::Absent);
}

#[test]
fn readers_of_real_files_find_late_answers_while_those_are_copied_forward() {
    let folder = tempfile::tempdir().unwrap();
    let files = Arc::new(Directory::open(&folder.path().join("payloads")).unwrap());
    let store = open(&files, 0);
    let claimed = AtomicU64::new(0);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for end in (10..=100).step_by(10) {
                claim(&store, end - 10..end);
                claimed.store(end, SeqCst);
                store.sync().unwrap();
                store.collect(&live_at(end), end, Duration::ZERO).unwrap();
            }
        });
        while !writer.is_finished() {
            for answer in (0..claimed.load(SeqCst)).step_by(11) {
                let (id, packed) = payload(answer);
                assert_eq!(store.get(&id, Some(answer)).unwrap(), Lookup::Found(packed));
            }
        }
    });
    assert_eq!(store.get(&id(1), Some(1)).unwrap(), Lookup::Absent);
    assert_whole(&open(&files, 100), &live_at(100));
}

/// Real files end in the zeros that fill their last block, and nothing is bound before the restart.
#[test]
fn a_start_finds_every_flushed_payload_in_real_files() {
    let folder = tempfile::tempdir().unwrap();
    let start = || open(&Arc::new(Directory::open(folder.path()).unwrap()), 1);
    let store = start();
    for number in 0..20 {
        store.append(&[payload(number)]).unwrap();
        store.flush().unwrap();
        store.hold(&id(number), 1);
    }
    drop(store);
    let store = start();
    for (id, packed) in (0..20).map(payload) {
        assert_eq!(store.get(&id, None).unwrap(), Lookup::Found(packed));
    }
}

/// A direct write begins by writing the file's last block again, with the acknowledged bytes that are in it.
#[test]
fn a_power_cut_while_the_last_block_is_written_again_loses_no_flushed_payload() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(&Arc::new(Directory::open(folder.path()).unwrap()), 1);
    let copy_to = |disk: &MemoryFiles| {
        let entries = std::fs::read_dir(folder.path()).unwrap().map(Result::unwrap);
        let names = Vec::from_iter(entries.map(|it| it.file_name().into_string().unwrap()));
        for name in &names {
            disk.write(name, 0, &std::fs::read(folder.path().join(name)).unwrap()).unwrap();
        }
        names
    };
    for number in 0..20 {
        let disk = MemoryFiles::default();
        copy_to(&disk).iter().for_each(|name| disk.sync(name).unwrap());
        store.append(&[payload(number)]).unwrap();
        // Every sector of the real files is now being written again, and a cut keeps any of them.
        copy_to(&disk);
        for seed in 0..16 {
            let torn = Arc::new(disk.fork());
            torn.crash(seed);
            let restarted = open(&torn, 1);
            for (id, packed) in (0..number).map(payload) {
                assert_eq!(restarted.get(&id, None).unwrap(), Lookup::Found(packed));
            }
        }
        store.flush().unwrap();
        store.hold(&id(number), 1);
    }
}
