//! Keeps the store of payloads in step with the rules: it must know each accepted claim's answer.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tollgate_protocol::{AnswerNo, Claim};
use tollgate_rules::{LiveAnswers, Rules};
use tollgate_segments::{Id, Live, Store};

use super::Buffer;
use super::leases::Leases;

const ANSWER_SLOTS: usize = 1 << 19;
/// More claims than fit in one entry.
const MAX_ENTRY_CLAIMS: u64 = 1 << 14;
/// Several times as many claims as the log holds beyond a checkpoint.
const MAX_SKIPPED_CLAIMS: u64 = 1 << 17;

/// A store of payloads, with what the rules have told it.
pub struct Bindings {
    /// The payloads.
    pub store: Store,
    /// The first answer whose payload may be lacking, among those that no repair has looked at since.
    pub suspect_from: watch::Sender<Option<u64>>,
    /// What backups are still copying.
    pub leases: Leases,
    /// The index of the last durable checkpoint, and the answers that are live in it.
    durable: Mutex<(u64, Arc<Live>)>,
    /// In the slot of each recent payload's id, one more than its answer's number.
    answers: Mutex<Vec<u64>>,
}

/// The answers whose payloads must be kept now.
pub fn live_answers(rules: &Rules<Buffer>) -> Live {
    let LiveAnswers { recent, late } = rules.live_answers();
    Live { answers: recent.start.0..recent.end.0, late: late.into_iter().map(|it| it.0).collect() }
}

fn slot_of(&[a, b, c, ..]: &Id) -> usize {
    u32::from_le_bytes([a, b, c, 0]) as usize % ANSWER_SLOTS
}

impl Bindings {
    /// Nothing is known about what `store` lacks.
    pub fn new(store: Store) -> Self {
        let answers = vec![0; ANSWER_SLOTS].into();
        Self {
            store,
            answers,
            suspect_from: watch::Sender::new(Some(0)),
            leases: Leases::default(),
            durable: Mutex::default(),
        }
    }

    /// Notes that the payloads of `answer` and of later ones may be lacking.
    pub fn suspect(&self, answer: u64) {
        self.suspect_from.send_if_modified(|first| {
            let is_earlier = first.is_none_or(|first| answer < first);
            *first = if is_earlier { Some(answer) } else { *first };
            is_earlier
        });
    }

    /// The index of the last durable checkpoint, and the answers that are live in it or leased.
    pub fn durable(&self) -> (u64, Arc<Live>) {
        let (index, live) = self.durable.lock().clone();
        (index, self.leases.widen(live))
    }

    /// A guess at the answer whose payload is `id`, which is nearly always right if that is recent.
    pub fn likely_answer(&self, id: &Id) -> Option<u64> {
        self.answers.lock()[slot_of(id)].checked_sub(1)
    }

    pub(super) fn handle_accepted(&self, answer: AnswerNo, claim: &Claim) {
        let id = claim.payload_id().0;
        self.answers.lock()[slot_of(&id)] = answer.0 + 1;
        if !self.store.bind(answer.0, &id) {
            self.suspect(answer.0);
        }
    }

    pub(super) fn handle_durable(&self, index: u64, live: Live) {
        let live = Arc::new(live);
        self.leases.handle_checkpoint(index, &live);
        *self.durable.lock() = (index, live);
    }

    /// A snapshot has brought `rules`, in place of some that had yet to accept the answer `next`, and to
    /// apply so many entries of the log. This replica may have acknowledged those entries, so their
    /// payloads must not be forgotten for want of a binding.
    pub(super) fn handle_snapshot(
        &self,
        rules: &Rules<Buffer>,
        next: AnswerNo,
        skipped_entries: u64,
    ) -> io::Result<()> {
        let skipped_claims = skipped_entries.saturating_mul(MAX_ENTRY_CLAIMS);
        let end = next.0 + skipped_claims.min(MAX_SKIPPED_CLAIMS);
        for answer in live_answers(rules).starting_at(next.0).take_while(|&answer| answer < end) {
            if let Some(claim) = rules.kept_claim(AnswerNo(answer)) {
                self.store.bind(answer, &claim.payload_id.0);
            }
        }
        self.suspect(next.0);
        // Any later bindings are from entries that a salvage has undone.
        self.store.unbind_from(end.min(rules.next_answer().0))
    }
}
