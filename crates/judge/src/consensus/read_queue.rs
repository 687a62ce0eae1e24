//! A line in which queries wait for the rules, by whose they are.
//!
//! Each owner is charged the time that its queries take, and the one that has had least goes next. So
//! a party with a few small questions is served almost at once, however many others keep asking large
//! ones. A query's cost is known only once it has run, so it delays its owner's next.
//!
//! An idle owner saves up only enough for a start, and nothing is owed for service that nobody else wanted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tollgate_protocol::PartyKey;

/// What each unit of a query's weight is charged in advance, so that owners take turns in any case.
const LEAST_COST: Duration = Duration::from_micros(1);
/// The most that an idle owner saves up. Without it, each of a start's reads would cost it a hundred times
/// its length in waiting, among a hundred flooders.
const SAVINGS: Duration = Duration::from_millis(50);
/// An owner stands so much further back for each query that it has waiting, up to a few. So one that asks
/// one thing at a time passes a crowd that has had the same service and is asking more.
const WAITING_COST: Duration = Duration::from_micros(100);
const MOST_COUNTED: usize = 4;

/// None is the replica itself.
pub(crate) type Owner = Option<PartyKey>;

/// A handle on a line. Clones are the same line.
#[derive(Clone)]
pub(crate) struct ReadQueue(Arc<Mutex<State>>);

struct State {
    /// The weight that may yet be let in.
    room: u32,
    /// Only keys with accounts get in here, and only the operator opens those.
    accounts: BTreeMap<Owner, Account>,
    /// The owners that have a query waiting.
    order: BTreeMap<Rank, Owner>,
    /// The most service that an owner has had when it was let in.
    served: Duration,
    tickets: u64,
}

/// An owner's service with the [cost of waiting](WAITING_COST), and the ticket of its oldest query.
type Rank = (Duration, u64);

#[derive(Default)]
struct Account {
    served: Duration,
    /// By ticket, each with its weight.
    waiting: BTreeMap<u64, (u32, oneshot::Sender<()>)>,
}

/// One query's place, in the line and then at the rules. Dropping it makes room.
pub(crate) struct Turn {
    turns: ReadQueue,
    owner: Owner,
    ticket: u64,
    weight: u32,
    began: Option<Instant>,
}

impl ReadQueue {
    /// A line that lets in so much `weight` at a time.
    pub fn new(weight: u32) -> Self {
        let (accounts, order, served) = Default::default();
        Self(Arc::new(State { room: weight, accounts, order, served, tickets: 0 }.into()))
    }

    pub async fn take(&self, owner: Owner, weight: u32) -> Turn {
        let (call, called) = oneshot::channel();
        let turn = {
            let state = &mut *self.0.lock();
            let (ticket, served) = (state.tickets, state.served.saturating_sub(SAVINGS));
            state.tickets += 1;
            state.edit(owner, |account| {
                account.served = account.served.max(served);
                account.waiting.insert(ticket, (weight, call));
            });
            state.let_in();
            Turn { turns: self.clone(), owner, ticket, weight, began: None }
        };
        called.await.expect("a query leaves the line only when it is called or dropped");
        turn
    }
}

impl Turn {
    /// The query starts to run, and its owner pays from now on.
    pub fn begin(&mut self) {
        self.began = Some(Instant::now());
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let cost = self.began.map_or(Duration::ZERO, |at| at.elapsed());
        let state = &mut *self.turns.0.lock();
        let was_let_in = state.edit(self.owner, |account| {
            account.served += cost;
            account.waiting.remove(&self.ticket).is_none()
        });
        state.room += if was_let_in { self.weight } else { 0 };
        state.let_in();
    }
}

impl State {
    /// Changes an account, and keeps its place in the order right.
    fn edit<T>(&mut self, owner: Owner, change: impl FnOnce(&mut Account) -> T) -> T {
        let account = self.accounts.entry(owner).or_default();
        let rank = |it: &Account| {
            let waiting = it.waiting.len().min(MOST_COUNTED) as u32;
            Some((it.served + waiting * WAITING_COST, *it.waiting.keys().next()?))
        };
        if let Some(rank) = rank(account) {
            self.order.remove(&rank);
        }
        let changed = change(account);
        self.order.extend(rank(account).map(|rank| (rank, owner)));
        changed
    }

    fn let_in(&mut self) {
        while let Some((&(_, ticket), &owner)) = self.order.first_key_value() {
            let weight = self.accounts[&owner].waiting[&ticket].0;
            let Some(room) = self.room.checked_sub(weight) else { return };
            self.room = room;
            self.served = self.served.max(self.accounts[&owner].served);
            self.edit(owner, |account| {
                account.served += weight * LEAST_COST;
                // One that has stopped listening is about to drop its turn.
                account.waiting.remove(&ticket).map(|(_, call)| call.send(()))
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    const PAGE: Duration = Duration::from_millis(14);

    fn owner(number: u16) -> Owner {
        Some(PartyKey(std::array::from_fn(|at| number.to_le_bytes()[at % 2])))
    }

    /// How long it took, with the wait.
    async fn ask(turns: &ReadQueue, owner: Owner, cost: Duration) -> Duration {
        let asked_at = Instant::now();
        let mut turn = turns.take(owner, 1).await;
        turn.begin();
        sleep(cost).await;
        asked_at.elapsed()
    }

    /// 400 owners, each of which keeps four pages in the line.
    async fn flood(turns: &ReadQueue) -> JoinSet<()> {
        let flooder = |number: u16| {
            let turns = turns.clone();
            async move {
                // Real pages differ a little.
                for page in number / 4.. {
                    let extra = Duration::from_millis(u64::from(page % 13));
                    ask(&turns, owner(1 + number / 4), PAGE + extra).await;
                }
            }
        };
        let flood = (0..1600).map(flooder).collect();
        sleep(2000 * PAGE).await;
        flood
    }

    #[tokio::test(start_paused = true)]
    async fn a_party_with_small_queries_passes_hundreds_that_flood_the_line_with_pages() {
        let turns = ReadQueue::new(1);
        // What it has had while nobody else was asking is not held against it.
        for _ in 0..1000 {
            ask(&turns, owner(0), PAGE).await;
        }
        let _flood = flood(&turns).await;
        for _ in 0..20 {
            let took = ask(&turns, owner(0), Duration::ZERO).await;
            assert!(took < 100 * PAGE, "it took {took:?}");
        }
    }

    /// X7. A party that starts makes several reads in a row, and log time does not wait for them.
    #[tokio::test(start_paused = true)]
    async fn a_party_that_starts_is_not_held_up_by_flooders_who_started_together() {
        let turns = ReadQueue::new(1);
        let flooder = |number: u16| {
            let turns = turns.clone();
            async move {
                loop {
                    ask(&turns, owner(1 + number / 5), PAGE).await;
                }
            }
        };
        let _flood: JoinSet<()> = (0..500).map(flooder).collect();
        sleep(PAGE / 2).await;
        let mut took = vec![];
        for _ in 0..5 {
            took.push(ask(&turns, owner(0), Duration::ZERO).await);
        }
        let in_all: Duration = took.iter().sum();
        assert!(in_all < Duration::from_secs(1), "a start's reads took {took:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_party_that_starts_reads_a_few_pages_in_a_row_ahead_of_a_flood() {
        let turns = ReadQueue::new(1);
        let _flood = flood(&turns).await;
        for _ in 0..3 {
            let took = ask(&turns, owner(0), PAGE).await;
            assert!(took < 4 * PAGE, "it took {took:?}");
        }
    }

    #[tokio::test]
    async fn a_query_that_is_given_up_keeps_no_place_whether_or_not_it_had_been_called() {
        let turns = ReadQueue::new(1);
        let running = turns.take(owner(0), 1).await;
        let mut waiting = [1, 2].map(|number| turns.take(owner(number), 1).boxed());
        assert!(waiting.iter_mut().all(|turn| turn.now_or_never().is_none()));
        drop(running);
        waiting.reverse();
        drop(waiting);
        assert!(turns.take(owner(3), 1).now_or_never().is_some());
        assert!(turns.0.lock().order.is_empty());
    }
}
