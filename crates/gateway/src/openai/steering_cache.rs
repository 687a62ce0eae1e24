//! The steering of recent requests. An agent sends the same tools at every turn, and their automaton
//! takes far longer to compile than all else that a gateway does for a request.

use std::io::{BufWriter, Write};

use hashlink::LruCache;
use parking_lot::Mutex;
use tollgate_constraints::{Error, Preferences, Revision};

/// Each has at most 64 KiB.
const ENTRIES: usize = 256;

pub struct SteeringCache(Mutex<LruCache<blake3::Hash, Vec<u32>>>);

impl SteeringCache {
    pub fn new() -> Self {
        Self(LruCache::new(ENTRIES).into())
    }

    /// The same as [`Preferences::compile`].
    pub fn compile(
        &self,
        preferences: &Preferences,
        temperature_q16: u32,
        vocabulary: u32,
        revision: Revision,
    ) -> Result<Vec<u32>, Error> {
        let compile = || preferences.compile(temperature_q16, vocabulary, revision);
        if preferences.constraint.is_none() {
            return compile();
        }
        // `Eq` would not do, since it ignores the order of a schema's properties.
        let mut hasher = blake3::Hasher::new();
        write!(
            BufWriter::new(&mut hasher),
            "{:?}",
            (preferences, temperature_q16, vocabulary, revision)
        )
        .expect("hashing cannot fail");
        let key = hasher.finalize();
        if let Some(words) = self.0.lock().get(&key) {
            return Ok(words.clone());
        }
        compile().inspect(|words| _ = self.0.lock().insert(key, words.clone()))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tollgate_constraints::Constraint;

    use super::*;

    #[test]
    fn requests_share_steering_only_if_it_would_be_the_same() {
        let cache = SteeringCache::new();
        let cases = [(["a", "b"], 1), (["b", "a"], 1), (["a", "b"], 1 << 16), (["a", "b"], 1)];
        for ([first, second], temperature_q16) in cases {
            let schema = json!({"properties": {first: {"const": 1}, second: {"maxLength": 2}}});
            let constraint = Some(Constraint::Schema(schema));
            let asked = Preferences { constraint, min_p: 0.1, ..Preferences::default() };
            for revision in Revision::ALL {
                assert_eq!(
                    cache.compile(&asked, temperature_q16, 288, revision),
                    asked.compile(temperature_q16, 288, revision)
                );
            }
        }
        assert_eq!(cache.0.lock().len(), 6);
    }
}
