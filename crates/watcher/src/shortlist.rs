//! One server's answers in log order, of which only as many are kept as there is room for.

use std::collections::BTreeMap;
use std::sync::Arc;

use tollgate_protocol::{AnswerNo, Transcript};

pub(crate) struct Shortlist {
    answers: BTreeMap<AnswerNo, Arc<Transcript>>,
    tokens: usize,
    room_tokens: usize,
    /// Whether an answer that belongs here may be missing.
    is_partial: bool,
}

impl Shortlist {
    /// It starts without the answers that came before it.
    pub fn new(room_tokens: usize) -> Self {
        Self { answers: BTreeMap::new(), tokens: 0, room_tokens, is_partial: true }
    }

    /// The newest make room, so what stays does not depend on what came first.
    pub fn put(&mut self, transcript: &Arc<Transcript>) {
        if self.answers.insert(transcript.answer, transcript.clone()).is_none() {
            self.tokens += weight(transcript);
        }
        while self.tokens > self.room_tokens
            && let Some((_, last)) = self.answers.pop_last()
        {
            self.tokens -= weight(&last);
            self.is_partial = true;
        }
    }

    pub fn remove(&mut self, answer: AnswerNo) {
        self.tokens -= self.answers.remove(&answer).as_deref().map_or(0, weight);
    }

    pub fn first(&self) -> Option<&Arc<Transcript>> {
        self.answers.values().next()
    }

    /// Whether it has room for answers that it lacks. The caller must then put them all in again.
    pub fn poll_refill(&mut self) -> bool {
        let is_due = self.is_partial && self.tokens < self.room_tokens / 2;
        self.is_partial &= !is_due;
        is_due
    }
}

/// Its memory, in tokens.
pub(crate) fn weight(transcript: &Transcript) -> usize {
    transcript.prompt.len() + transcript.output.len() + size_of::<Transcript>() / 4
}
