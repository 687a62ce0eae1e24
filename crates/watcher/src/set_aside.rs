//! The answers that were chosen, and could not be checked at the time. It does no I/O.
//!
//! Either the judge was missing an answer's tokens, or its audit was taken away. The judge is asked about these
//! apart from all others, so they hold up no other check. A seat's report waits for them.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_protocol::{AnswerNo, ClaimNote};

/// The pause after a look that has left some answers here.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct SetAside {
    notes: BTreeMap<AnswerNo, ClaimNote>,
    is_looking: bool,
    pause: Duration,
}

impl SetAside {
    pub fn insert(&mut self, note: ClaimNote) {
        self.notes.insert(note.answer, note);
    }

    /// Drops an answer that needs no check.
    pub fn forget(&mut self, answer: AnswerNo) {
        self.notes.remove(&answer);
    }

    /// The answers to ask the judge about, and after what pause. Only one look is under way at a time.
    pub fn poll_look(&mut self) -> Option<(Vec<ClaimNote>, Duration)> {
        if self.is_looking || self.notes.is_empty() {
            return None;
        }
        self.is_looking = true;
        Some((self.notes.values().copied().collect(), self.pause))
    }

    /// A look has ended. Takes out those that it `asked` about, unless they must still `wait`, and gives them.
    pub fn handle_look(
        &mut self,
        asked: &[ClaimNote],
        waits: impl Fn(&ClaimNote) -> bool,
    ) -> Vec<ClaimNote> {
        let over = asked.iter().filter(|note| !waits(note));
        let over = Vec::from_iter(over.filter_map(|note| self.notes.remove(&note.answer)));
        self.is_looking = false;
        self.pause = if over.len() < asked.len() { PAUSE } else { Duration::ZERO };
        over
    }

    pub fn contains(&self, answer: AnswerNo) -> bool {
        self.notes.contains_key(&answer)
    }

    pub fn oldest(&self) -> Option<&AnswerNo> {
        self.notes.keys().next()
    }

    pub fn count(&self) -> usize {
        self.notes.len()
    }
}
