//! The leader's random bytes, which decide audits.

use tollgate_protocol::{AnswerNo, Entropy};
use tollgate_rules::Entry;

/// Each draw's entropy is a keyed hash of its serial number. The log shows every earlier one, and
/// without the key they say nothing of the next.
pub(super) struct Draws {
    secret: [u8; 32],
    made: u64,
}

impl Draws {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, made: 0 }
    }

    /// A draw for the claims before `before`, which must all have been committed.
    pub fn next(&mut self, before: AnswerNo) -> Entry {
        self.made += 1;
        let entropy = Entropy(blake3::keyed_hash(&self.secret, &self.made.to_le_bytes()).into());
        Entry::Draw { before, entropy }
    }
}
