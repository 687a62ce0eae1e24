//! Asking the processor for disputes before the transactions that need them.
//!
//! A storm's disputes do not fit its caches, and consecutive transactions never share one. A move
//! that asked for each part as it came to it would spend half of its time waiting for memory. So
//! the parts of several disputes are asked for together, and the waits overlap. Nothing is read
//! from the store, and nothing changes.

use smallvec::SmallVec;
use tollgate_protocol::{AnswerNo, Transaction};

use crate::Rules;
use crate::rows::{Store, prefetch};

/// How many checks are worth preparing for at once. More would push each other out of the cache.
pub const PREFETCHED_CHECKS: usize = 16;

/// How much of its dispute a check will probably touch.
#[derive(Clone, Copy)]
enum Reach {
    Backups,
    /// The newest assertions, the newest dissection, and the stances.
    Newest,
    Everything,
}

impl<S: Store> Rules<S> {
    /// Makes `transactions` quicker, if they are the next to be checked. See [`PREFETCHED_CHECKS`].
    pub fn prefetch(&self, transactions: &[Transaction]) {
        self.prefetch_disputes(transactions.iter().filter_map(|transaction| {
            let reach = if matches!(transaction, Transaction::Move(_)) {
                Reach::Newest
            } else if matches!(transaction, Transaction::Prove { .. }) {
                Reach::Everything
            } else {
                Reach::Backups
            };
            Some((transaction.answer()?, reach))
        }));
    }

    /// The same within a transaction that challenges many answers, and has `done` so many. `ahead`
    /// has those that are yet to be asked for.
    pub(crate) fn prefetch_challenges(
        &self,
        done: usize,
        ahead: &mut impl Iterator<Item = AnswerNo>,
    ) {
        if done.is_multiple_of(PREFETCHED_CHECKS) {
            self.prefetch_disputes(ahead.take(PREFETCHED_CHECKS).map(|no| (no, Reach::Backups)));
        }
    }

    /// Each pass follows the pointers that the pass before has asked for.
    fn prefetch_disputes(&self, checks: impl Iterator<Item = (AnswerNo, Reach)>) {
        let ask = |no, reach| match reach {
            Reach::Backups => self.dispute_cache.prefetch_head(no),
            Reach::Newest | Reach::Everything => self.dispute_cache.prefetch(no),
        };
        let held = checks.filter_map(|(no, reach)| Some((ask(no, reach)?, reach)));
        let held = SmallVec::<[_; PREFETCHED_CHECKS]>::from_iter(held);
        for &(dispute, reach) in &held {
            match reach {
                Reach::Backups => prefetch(dispute.backups.as_slice()),
                Reach::Newest | Reach::Everything => {
                    prefetch(dispute.assertions.last_resident());
                    prefetch(dispute.stances.last_resident());
                    prefetch(dispute.players.last_resident());
                    dispute.dissections.prefetch_list();
                }
            }
        }
        for &(dispute, reach) in &held {
            match reach {
                Reach::Backups => {}
                Reach::Newest => dispute.dissections.prefetch_newest(1),
                Reach::Everything => dispute.dissections.prefetch_newest(usize::MAX),
            }
        }
    }
}
