//! The lies that have been found, and whose challenges the judge has yet to answer. A seat must not
//! report past those.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

use tollgate_protocol::AnswerNo;

use crate::inboxes::Inboxes;

/// Those that no game tracker has been given yet.
#[derive(Default)]
pub(crate) struct Unchallenged(Mutex<BTreeSet<AnswerNo>>);

impl Unchallenged {
    pub fn insert(&self, answer: AnswerNo) {
        self.lock().insert(answer);
    }

    /// Its challenge is in a shard's inbox.
    pub fn remove(&self, answer: AnswerNo) {
        self.lock().remove(&answer);
    }

    /// The first from `from` on, here or in a game tracker. Earlier ones are forgotten.
    pub async fn first(&self, from: AnswerNo, inboxes: &Inboxes) -> Option<AnswerNo> {
        self.lock().retain(|&answer| answer >= from);
        // Before the game trackers are asked, so that one on its way there is not missed.
        let first = self.lock().first().copied();
        let others = inboxes.ask_all(move |tracker| tracker.first_unanswered_challenge(from)).await;
        others.into_iter().flatten().chain(first).min()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeSet<AnswerNo>> {
        self.0.lock().expect("no holder panics")
    }
}
