//! Asking the processor for disputes before the transactions that need them.
//!
//! A storm's disputes do not fit its caches, and consecutive transactions never share one. A move
//! that asked for each part as it came to it would spend half of its time waiting for memory. So each
//! check begins by asking for parts of the disputes of later checks, which arrive while it runs. A
//! dispute is asked for in *stages*, and each stage follows the pointers that the one before has
//! fetched. Nothing is read from the store, and nothing changes.

use tollgate_protocol::{AnswerNo, Transaction};

use crate::Rules;
use crate::rows::{Store, prefetch};

/// How many challenges of backups cover the wait for one stage.
const CHALLENGES_A_STAGE: usize = 6;

/// A move touches the assertion that it replies to, the parent of that, and the place after them.
const NEWEST_ASSERTIONS: usize = 2;

impl<S: Store> Rules<S> {
    /// Makes the later `transactions` quicker, if it is called before each of them with the number that are `done`.
    pub fn prefetch(&self, transactions: &[Transaction], done: usize) {
        for stage in 0..3 {
            for transaction in due(transactions, done, 3 - stage) {
                self.prefetch_stage(transaction, stage);
            }
        }
    }

    /// The same within a transaction that challenges many `answers`.
    #[inline]
    pub(crate) fn prefetch_challenges(&self, answers: &[AnswerNo], done: usize) {
        for &answer in due(answers, done, 2 * CHALLENGES_A_STAGE) {
            self.dispute_cache.prefetch_head(answer);
        }
        for &answer in due(answers, done, CHALLENGES_A_STAGE) {
            self.dispute_cache.resident(answer).inspect(|it| it.backups.prefetch_end());
        }
    }

    fn prefetch_stage(&self, transaction: &Transaction, stage: usize) {
        let (no, segment) = if let Transaction::Move(made) = transaction {
            (made.answer, Some(made.segment))
        } else if let Transaction::Prove { answer, .. } = transaction {
            (*answer, None)
        } else if let Transaction::ChallengeMany { answers, .. } = transaction
            && stage == 0
        {
            return answers.iter().take(2).for_each(|no| self.dispute_cache.prefetch_head(no));
        } else {
            return;
        };
        let Some(dispute) = self.dispute_cache.resident(no) else { return };
        match (stage, segment) {
            (0, _) => self.dispute_cache.prefetch(no),
            (1, _) => {
                let assertions = dispute.assertions.last_resident();
                let older = assertions.len().saturating_sub(NEWEST_ASSERTIONS);
                // A proof leads to a payout, which touches everything.
                prefetch(&assertions[segment.map_or(0, |_| older)..]);
                prefetch(dispute.stances.last_resident());
                prefetch(dispute.players.last_resident());
                dispute.assertions.prefetch_room();
                dispute.stances.prefetch_room();
                dispute.dissections.prefetch_list();
            }
            (_, Some(segment)) => dispute.dissections.prefetch_segment(segment),
            (_, None) => {
                dispute.backups.prefetch();
                dispute.dissections.prefetch_counts();
            }
        }
    }
}

/// The check that is so far `ahead` of the next one. At the start, it is also all that come before that.
#[inline]
fn due<T>(checks: &[T], done: usize, ahead: usize) -> &[T] {
    let first = if done == 0 { 0 } else { done + ahead };
    checks.get(first..checks.len().min(done + ahead + 1)).unwrap_or_default()
}
