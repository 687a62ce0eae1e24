//! The weights of a Hugging Face model. An input that is JSON has the index and the headers of two
//! shards, which get sound lengths and numbers. Any other input is a whole file.

#![no_main]
#![expect(dead_code, reason = "the tests use the rest")]

#[path = "../../../crates/model-import/tests/catalog/saved.rs"]
mod saved;
#[path = "../../../crates/model-import/tests/catalog/specimen.rs"]
mod specimen;

use std::sync::LazyLock;

use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use safetensors::Dtype;
use saved::{Files, Folder, Saved};
use serde_json::Value;
use tollgate_fuzz::json::JsonMutator;

const WHOLE: &str = "model.safetensors";
const INDEX: &str = "model.safetensors.index.json";
const SHARDS: [&str; 2] = ["model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"];

static SINGLE: LazyLock<Files> =
    LazyLock::new(|| Saved { dtype: Dtype::BF16, ..Saved::llama() }.files());
static SHARDED: LazyLock<Files> = LazyLock::new(|| Saved { shards: 2, ..Saved::llama() }.files());
static MUTATOR: LazyLock<JsonMutator> =
    LazyLock::new(|| JsonMutator::new(&[headers()], &["model-import/src/folder"]));

fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    MUTATOR.mutate(data, size, max_size, seed)
});

fuzz_target!(init: sow(), |bytes: &[u8]| {
    let files = match serde_json::from_slice::<[Value; 3]>(bytes) {
        Ok([index, headers @ ..]) => {
            let mut files = SHARDED.clone();
            files.insert(INDEX.into(), index.to_string().into());
            for (name, header) in SHARDS.into_iter().zip(headers.map(|it| it.to_string())) {
                let length = (header.len() as u64).to_le_bytes();
                files.insert(name.into(), [&length, header.as_bytes(), split(name).1].concat());
            }
            files
        }
        Err(_) => SINGLE.clone().into_iter().chain([(WHOLE.into(), bytes.into())]).collect(),
    };
    _ = Folder::new(&files).model();
});

fn sow() {
    tollgate_fuzz::sow("safetensors", [headers().to_string().as_bytes(), &SINGLE[WHOLE]]);
}

/// A sound shard's header, and its numbers.
fn split(shard: &str) -> (&'static [u8], &'static [u8]) {
    let (length, rest) = SHARDED[shard].split_first_chunk().unwrap();
    rest.split_at(u64::from_le_bytes(*length) as usize)
}

fn headers() -> Value {
    let texts = [&SHARDED[INDEX], split(SHARDS[0]).0, split(SHARDS[1]).0];
    texts.map(|text| serde_json::from_slice::<Value>(text).unwrap()).into()
}
