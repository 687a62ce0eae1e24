//! Edits to JSON that leave it JSON. Nearly every edit to its bytes is a syntax error.

use std::fs;
use std::path::Path;

use libfuzzer_sys::fuzzer_mutate;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

/// Makes one edit at a time, out of the parts that it has been given.
pub struct JsonMutator {
    words: Vec<String>,
    values: Vec<Value>,
}

impl JsonMutator {
    /// It uses every part of the `seeds`, and each word that is quoted in the source files of the `folders`.
    /// So it finds a field that no seed has.
    pub fn new(seeds: &[Value], folders: &[&str]) -> Self {
        let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates");
        let is_word =
            |text: &&str| text.chars().all(|it| it.is_alphanumeric() || "_$".contains(it));
        let mut words = vec![];
        for entry in folders.iter().flat_map(|folder| crates.join(folder).read_dir().unwrap()) {
            let source = fs::read_to_string(entry.unwrap().path()).unwrap_or_default();
            words.extend(source.split('"').filter(is_word).map(String::from));
        }
        words.sort();
        words.dedup();
        let extremes = include_str!("../extremes.dict").split('"');
        let mut values = Vec::from_iter(extremes.filter_map(|it| it.parse().ok()));
        values.extend([json!(true), json!(false), json!(1), json!(0.5), json!([]), json!({})]);
        let mut unvisited = seeds.to_vec();
        while let Some(mut value) = unvisited.pop() {
            // A vocabulary would crowd out all else.
            unvisited.extend(children(&mut value).into_iter().take(20).map(|it| it.clone()));
            values.push(value);
        }
        Self { words, values }
    }

    /// As libFuzzer's own mutator, to which it leaves a quarter of the edits.
    pub fn mutate(&self, data: &mut [u8], size: usize, max_size: usize, seed: u32) -> usize {
        let rng = &mut SmallRng::seed_from_u64(seed.into());
        let root = serde_json::from_slice::<Value>(&data[..size]).ok();
        if let Some(mut root) = root.filter(|_| rng.random_ratio(3, 4)) {
            self.edit(descend(&mut root, rng), rng);
            let text = root.to_string();
            if text.len() <= max_size {
                data[..text.len()].copy_from_slice(text.as_bytes());
                return text.len();
            }
        }
        fuzzer_mutate(data, size, max_size)
    }

    fn edit(&self, node: &mut Value, rng: &mut SmallRng) {
        let word = self.words.choose(rng).unwrap().clone();
        let part = match rng.random_range(0..4) {
            0 => self.words.choose(rng).unwrap().as_str().into(),
            // The extremes come first.
            1 => self.values[..18].choose(rng).unwrap().clone(),
            _ => self.values.choose(rng).unwrap().clone(),
        };
        match (rng.random_range(0..5), node) {
            (0, Value::Object(fields)) => fields.retain(|_, _| rng.random_ratio(5, 6)),
            (1..4, Value::Object(fields)) => _ = fields.insert(word, part),
            (0, Value::Array(items)) => items.retain(|_| rng.random()),
            (1, Value::Array(items)) => items.extend_from_within(..),
            (2, Value::Array(items)) => items.insert(rng.random_range(0..=items.len()), part),
            (0..3, Value::String(text)) if !text.is_empty() => {
                let mut bytes = [text.as_bytes(), &[0; 32]].concat();
                let size = fuzzer_mutate(&mut bytes, text.len(), text.len() + 32);
                *text = String::from_utf8_lossy(&bytes[..size]).into();
            }
            (_, node) => *node = part,
        }
    }
}

/// A random node below `node`, if there is one.
fn descend<'a>(node: &'a mut Value, rng: &mut SmallRng) -> &'a mut Value {
    let count = children(node).len();
    if count == 0 {
        return node;
    }
    let child = children(node).swap_remove(rng.random_range(0..count));
    if rng.random_ratio(1, 4) { child } else { descend(child, rng) }
}

fn children(node: &mut Value) -> Vec<&mut Value> {
    match node {
        Value::Array(items) => items.iter_mut().collect(),
        Value::Object(fields) => fields.values_mut().collect(),
        _ => vec![],
    }
}
