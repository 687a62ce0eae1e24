//! A line for a few threads, in which the key that has had least of them goes first.
//!
//! A key keeps its rank until it has had a whole **stint**, over however many turns and connections.
//! Each of those ahead of it is behind it after a few stints of its own. So in any crowd it comes to
//! the front, and stays there for a stint. All is forgiven whenever nobody waits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Owner;

/// The most that one stint is charged, so that no key can put all the others ahead of it for long.
const LONGEST_STINT: Duration = Duration::from_millis(16);
/// How far ahead of the busiest a key can be, by using less than they do.
const SAVINGS: Duration = Duration::from_millis(64);

/// A handle on a line. Clones are the same line.
#[derive(Clone)]
pub(crate) struct FairQueue(Arc<Mutex<State>>);

struct State {
    free_threads: usize,
    stint: Duration,
    /// Only keys with accounts get in here, and only the operator opens those.
    accounts: BTreeMap<Owner, Account>,
    waiting: BTreeMap<Ticket, oneshot::Sender<()>>,
    /// The most service that a key has had when it was let in.
    served: Duration,
    numbers: u64,
}

/// A key's service before its present stint, and that stint's number.
type Rank = (Duration, u64);
/// A rank, and the number of one wait.
type Ticket = (Rank, u64);

struct Account {
    rank: Rank,
    /// Of its present stint.
    used: Duration,
}

/// One of a line's threads, until this is dropped.
pub struct Turn {
    fair_queue: FairQueue,
    owner: Owner,
    ticket: Ticket,
}

impl FairQueue {
    pub fn new(free_threads: usize, stint: Duration) -> Self {
        let (accounts, waiting, served, numbers) = Default::default();
        Self(Arc::new(State { free_threads, stint, accounts, waiting, served, numbers }.into()))
    }

    pub async fn take(&self, owner: Owner) -> Turn {
        let (call, called) = oneshot::channel();
        let turn = {
            let state = &mut *self.0.lock();
            let rank = state.next_rank();
            let account = state.accounts.entry(owner).or_insert(Account::at(rank));
            let ticket = (account.rank, rank.1);
            state.waiting.insert(ticket, call);
            state.let_in();
            Turn { fair_queue: self.clone(), owner, ticket }
        };
        called.await.expect("a key leaves the line only when it is called or gives up");
        turn
    }
}

impl Account {
    fn at(rank: Rank) -> Self {
        Self { rank, used: Duration::ZERO }
    }
}

impl Turn {
    /// Its owner has run for this long. Nothing is owed for time that nobody else wanted.
    pub(crate) fn charge(&self, took: Duration) {
        let state = &mut *self.fair_queue.0.lock();
        let (least, number) = state.next_rank();
        let account = state.accounts.get_mut(&self.owner).expect("no account is closed");
        account.used += if state.waiting.is_empty() { Duration::ZERO } else { took };
        if account.used >= state.stint {
            let served = account.rank.0 + account.used.min(LONGEST_STINT);
            *account = Account::at((served.max(least), number));
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let state = &mut *self.fair_queue.0.lock();
        let was_let_in = state.waiting.remove(&self.ticket).is_none();
        state.free_threads += usize::from(was_let_in);
        // Or a crowd that came later would spend all its savings ahead of those who had been busy.
        if state.waiting.is_empty() {
            state.served += SAVINGS + LONGEST_STINT;
        }
        state.let_in();
    }
}

impl State {
    /// The best that a new stint can have.
    fn next_rank(&mut self) -> Rank {
        self.numbers += 1;
        (self.served.saturating_sub(SAVINGS), self.numbers)
    }

    fn let_in(&mut self) {
        while self.free_threads > 0
            && let Some((((served, _), _), call)) = self.waiting.pop_first()
        {
            self.free_threads -= 1;
            self.served = self.served.max(served);
            // One that has stopped listening is about to drop its turn.
            let _ = call.send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::usage_table::tests::party;

    #[tokio::test]
    async fn a_crowd_that_comes_later_does_not_spend_its_savings_ahead_of_a_key_that_was_busy() {
        const TURN: Duration = Duration::from_millis(1);
        let (fair_queue, turns) = (FairQueue::new(1, Duration::ZERO), std::cell::Cell::new(0));
        let run = async |number, count| {
            for _ in 0..count {
                let turn = fair_queue.take(party(number)).await;
                tokio::task::yield_now().await;
                turn.charge(TURN);
                turns.set(turns.get() + 1);
            }
        };
        tokio::join!(run(0, 200), run(1, 200));
        let crowd = futures::future::join_all((2..22).map(|number| run(number, 100)));
        let busy = async {
            run(0, 5).await;
            turns.get() - 400
        };
        let (_, waited) = tokio::join!(crowd, busy);
        assert!(waited < 10 * 21, "five turns took {waited} of everybody's");
    }

    #[tokio::test]
    async fn a_wait_that_is_given_up_keeps_no_thread_whether_or_not_it_had_been_called() {
        let fair_queue = FairQueue::new(1, Duration::ZERO);
        let running = fair_queue.take(party(0)).await;
        let mut waiting = [1, 2].map(|number| fair_queue.take(party(number)).boxed());
        assert!(waiting.iter_mut().all(|turn| turn.now_or_never().is_none()));
        drop(running);
        waiting.reverse();
        drop(waiting);
        let _running = fair_queue.take(party(3)).now_or_never().unwrap();
        assert!(fair_queue.take(party(4)).now_or_never().is_none());
    }
}
