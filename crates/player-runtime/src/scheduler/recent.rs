//! The transcripts of the latest claims.
//!
//! An audit is drawn a moment after its claim, which a watcher has just been told of. To fetch that again
//! would take a second round trip out of the audit's time.

use std::collections::BTreeMap;
use std::sync::Arc;

use tollgate_protocol::{AnswerNo, Transcript};

use super::bytes_of;

/// About two seconds of ordinary answers, at a thousand a second.
pub(super) const RECENT_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Recent {
    transcripts: BTreeMap<AnswerNo, Arc<Transcript>>,
    bytes: usize,
}

impl Recent {
    pub fn get(&self, answer: AnswerNo) -> Option<&Arc<Transcript>> {
        self.transcripts.get(&answer)
    }

    /// The oldest make room for it.
    pub fn insert(&mut self, transcript: Arc<Transcript>) {
        self.bytes += bytes_of(&transcript);
        let replaced = self.transcripts.insert(transcript.answer, transcript);
        self.bytes -= replaced.as_deref().map_or(0, bytes_of);
        while self.bytes > RECENT_BYTES
            && let Some((_, oldest)) = self.transcripts.pop_first()
        {
            self.bytes -= bytes_of(&oldest);
        }
    }
}
