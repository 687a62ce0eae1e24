//! Asking the processor for disputes before the transactions that need them.
//!
//! A storm's duels do not fit its caches, and consecutive transactions never share one. A move
//! that asked for each part as it came to it would spend half of its time waiting for memory. So each
//! check begins by asking for parts of the duels of later checks, which arrive while it runs. A
//! duel is asked for in two *stages*: its record, and then what that points to. Nothing is read from the store, and
//! nothing changes.

use tollgate_protocol::{AnswerNo, Transaction};

use crate::Rules;
use crate::disputes::duel::Duel;
use crate::rows::{Store, prefetch};

/// How many challenges of backups cover the wait for one stage.
const CHALLENGES_A_STAGE: usize = 6;

/// How many moves do.
const MOVES_A_STAGE: usize = 2;

impl<S: Store> Rules<S> {
    /// Makes the later `transactions` quicker, if it is called before each of them with the number that are `done`.
    pub fn prefetch(&self, transactions: &[Transaction], done: usize) {
        let duel = |no| self.dispute_cache.resident_duel(no);
        for transaction in due(transactions, done, 2 * MOVES_A_STAGE) {
            if let Transaction::ChallengeMany { answers, .. } = transaction {
                answers
                    .iter()
                    .take(CHALLENGES_A_STAGE)
                    .filter_map(duel)
                    .for_each(Duel::prefetch_front);
            } else if let Some(duel) = transaction.answer().and_then(duel) {
                prefetch(std::slice::from_ref(duel));
            }
        }
        for transaction in due(transactions, done, MOVES_A_STAGE) {
            if let Transaction::Move(made) = transaction {
                duel(made.answer).inspect(|duel| duel.prefetch_move(made.segment));
            } else if let Transaction::Prove { answer, .. } = transaction {
                duel(*answer).inspect(|duel| duel.prefetch_verdict());
            }
        }
    }

    /// The same within a transaction that challenges many `answers`.
    #[inline]
    pub(crate) fn prefetch_challenges(&self, answers: &[AnswerNo], done: usize) {
        let duel = |&no| self.dispute_cache.resident_duel(no);
        due(answers, done, 2 * CHALLENGES_A_STAGE)
            .iter()
            .filter_map(duel)
            .for_each(Duel::prefetch_front);
        for duel in due(answers, done, CHALLENGES_A_STAGE).iter().filter_map(duel) {
            duel.backups.prefetch_end();
        }
    }
}

/// The check that is so far `ahead` of the next one. At the start, it is also all that come before that.
#[inline]
fn due<T>(checks: &[T], done: usize, ahead: usize) -> &[T] {
    let first = if done == 0 { 0 } else { done + ahead };
    checks.get(first..checks.len().min(done + ahead + 1)).unwrap_or_default()
}
