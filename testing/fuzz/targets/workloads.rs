//! Workload files.

#![no_main]

use std::fs;

use libfuzzer_sys::fuzz_target;
use tollgate_load::Workload;

fuzz_target!(init: tollgate_fuzz::sow("workloads", seeds()), |bytes: &[u8]| {
    _ = Workload::read(tollgate_fuzz::file(bytes).path());
});

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads")).unwrap();
    let paths = files.map(|file| file.unwrap().path());
    paths.filter(|path| path.extension() == Some("json".as_ref())).flat_map(fs::read)
}
