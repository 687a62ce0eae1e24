//! The files of a payload store, and packed payloads as a peer sends them.
//!
//! Whatever the files hold, the store must open, give no wrong payload, and be whole once it is repaired.

#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use libfuzzer_sys::fuzz_target;
use tollgate_fuzz::{join, sow, split};
use tollgate_segments::{Config, Files, Id, Live, Lookup, MemoryFiles, Packed, Store};

const LIVE: Live = Live { answers: 0..8, late: vec![] };

/// The names and contents of a small store's files.
static SPECIMEN: LazyLock<Vec<(String, Vec<u8>)>> = LazyLock::new(|| {
    let files = Arc::new(MemoryFiles::default());
    let store = open(&files);
    for (answer, id, packed) in LIVE.answers.map(payload) {
        store.append(&[(id, packed)]).unwrap();
        store.bind(answer, &id);
    }
    store.restore(&[payload(2)]).unwrap();
    store.sync().unwrap();
    let read = |(name, len): (String, u64)| {
        let mut bytes = vec![0; len as usize];
        files.read(&name, 0, &mut bytes).unwrap();
        (name, bytes)
    };
    files.list().unwrap().into_iter().map(read).collect()
});

fuzz_target!(init: sow("segments", seeds()), |input: &[u8]| {
    if let Ok(packed) = Packed::parse(input.to_vec().into()) {
        assert_eq!(packed.unpack().streams.concat().len(), packed.token_count());
    }
    let files = Arc::new(MemoryFiles::default());
    for ((name, _), bytes) in SPECIMEN.iter().zip(split(input)) {
        files.write(name, 0, bytes).unwrap();
    }
    let store = open(&files);
    (0..3).for_each(|hours| store.collect(&LIVE, 9, Duration::from_hours(hours)).unwrap());
    for (answer, id, packed) in LIVE.answers.map(payload) {
        match store.get(&id, Some(answer)).unwrap() {
            Lookup::Found(found) => assert_eq!(found, packed),
            _ => store.restore(&[(answer, id, packed)]).unwrap(),
        }
    }
    store.sync().unwrap();
    assert_eq!(open(&files).scrub(&LIVE, 0, usize::MAX).unwrap(), <_>::default());
});

fn seeds() -> [Vec<u8>; 2] {
    [join(SPECIMEN.iter().map(|(_, bytes)| bytes.clone())), payload(1).2.bytes().to_vec()]
}

fn open(files: &Arc<MemoryFiles>) -> Store {
    let sizes = Config { segment_bytes: 500, least_shared_bytes: 0, ..Config::default() };
    Store::open(files.clone(), sizes, 9).unwrap()
}

fn payload(answer: u64) -> (u64, Id, Packed) {
    let prompt = Vec::from_iter((0..260).map(|place| place % 3));
    (answer, [answer as u8; 32], Packed::new(&[1; 32], b"task", &[&prompt, &[answer as u32]]))
}
