//! What the targets share. Each makes its own first inputs when it starts, with the code that
//! writes the format, so that no stored corpus can go stale.
//!
//! Specimens, and parsers that their crates keep private, are compiled in from where they live.

use std::fs;
use std::io::Write;
use std::path::Path;

use tempfile::NamedTempFile;

#[path = "../../../crates/rules/tests/rules/auditing.rs"]
pub mod auditing;
pub mod fields;
#[path = "../../../crates/rules/tests/rules/harness.rs"]
#[expect(clippy::new_without_default, reason = "it is public only here")]
pub mod harness;
pub mod json;
#[path = "../../../crates/judge/tests/judge/memory.rs"]
pub mod memory;
#[path = "../../../crates/rules/tests/rules/toy.rs"]
pub mod toy;

const SEPARATOR: &[u8] = b"\n--\n";

/// Adds `seeds` to the corpus of `target`.
pub fn sow(target: &str, seeds: impl IntoIterator<Item = impl AsRef<[u8]>>) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&corpus).unwrap();
    for (number, seed) in seeds.into_iter().enumerate() {
        fs::write(corpus.join(format!("seed-{number}")), seed).unwrap();
    }
}

/// A file that only its owner can read.
pub fn file(bytes: &[u8]) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    file
}

/// Runs `future` on a paused clock, and then drops every task that it has spawned.
pub fn paused<T>(future: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(future)
}

/// Cuts an input into messages. They have no lengths in front, which most mutations would spoil.
pub fn split(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let rest = Some(input).filter(|rest| !rest.is_empty())?;
        let end = rest.windows(SEPARATOR.len()).position(|it| it == SEPARATOR);
        input = end.map_or(&[], |end| &rest[end + SEPARATOR.len()..]);
        Some(&rest[..end.unwrap_or(rest.len())])
    })
}

/// The input that [`split`] cuts into `messages`.
pub fn join(messages: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    Vec::from_iter(messages).join(SEPARATOR)
}
