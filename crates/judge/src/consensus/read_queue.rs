//! The queue in which queries wait for the rules.
//!
//! Each owner is charged the time that its queries take, and the one that has had least goes next. A
//! query's cost is known only once it has run, so it delays its owner's next.

use std::time::Duration;

use tokio::time::Instant;
use tollgate_fair_queue::{Permit, Permits, Policy};
use tollgate_protocol::PartyKey;

/// Only keys with accounts are owners, and only the operator opens those.
const POLICY: Policy = Policy {
    // A party that starts makes several reads in a row. Without savings, each would wait for a
    // hundred times its own length among a hundred flooders.
    savings: Duration::from_millis(50),
    backlog_penalty: Duration::from_micros(100),
    ..Policy::PLAIN
};
/// What each unit of a query's weight is charged in advance, so that owners take turns in any case.
const MIN_COST: Duration = Duration::from_micros(1);

/// None is the replica itself.
pub(crate) type Owner = Option<PartyKey>;

pub(crate) struct ReadQueue(Permits<Owner>);

/// One query's place at the rules. Dropping it charges its owner, and makes room.
pub(crate) struct Turn {
    permit: Permit<Owner>,
    began: Option<Instant>,
}

impl ReadQueue {
    /// A queue that lets in so much `weight` at a time.
    pub fn new(weight: u32) -> Self {
        Self(Permits::new(weight as usize, POLICY))
    }

    pub async fn take(&self, owner: Owner, weight: u32) -> Turn {
        Turn { permit: self.0.acquire(owner, weight, weight * MIN_COST).await, began: None }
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
        self.began.inspect(|began| self.permit.charge(began.elapsed()));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    const PAGE: Duration = Duration::from_millis(14);

    fn owner(number: u16) -> Owner {
        Some(PartyKey(std::array::from_fn(|at| number.to_le_bytes()[at % 2])))
    }

    /// How long it took, with the wait.
    async fn ask(queue: &ReadQueue, owner: Owner, cost: Duration) -> Duration {
        let asked_at = Instant::now();
        let mut turn = queue.take(owner, 1).await;
        turn.begin();
        sleep(cost).await;
        asked_at.elapsed()
    }

    /// 400 owners, each of which keeps four pages in the queue.
    async fn flood(queue: &Arc<ReadQueue>) -> JoinSet<()> {
        let flooder = |number: u16| {
            let queue = queue.clone();
            async move {
                // Real pages differ a little.
                for page in number / 4.. {
                    let extra = Duration::from_millis(u64::from(page % 13));
                    ask(&queue, owner(1 + number / 4), PAGE + extra).await;
                }
            }
        };
        let flood = (0..1600).map(flooder).collect();
        sleep(2000 * PAGE).await;
        flood
    }

    #[tokio::test(start_paused = true)]
    async fn a_party_with_small_queries_passes_hundreds_that_flood_the_queue_with_pages() {
        let queue = Arc::new(ReadQueue::new(1));
        // What it has had while nobody else was asking is not held against it.
        for _ in 0..1000 {
            ask(&queue, owner(0), PAGE).await;
        }
        let _flood = flood(&queue).await;
        for _ in 0..20 {
            let took = ask(&queue, owner(0), Duration::ZERO).await;
            assert!(took < 100 * PAGE, "it took {took:?}");
        }
    }

    /// A party that starts makes several reads in a row, and log time does not wait for them.
    #[tokio::test(start_paused = true)]
    async fn a_party_that_starts_is_not_held_up_by_flooders_who_started_together() {
        let queue = Arc::new(ReadQueue::new(1));
        let flooder = |number: u16| {
            let queue = queue.clone();
            async move {
                loop {
                    ask(&queue, owner(1 + number / 5), PAGE).await;
                }
            }
        };
        let _flood: JoinSet<()> = (0..500).map(flooder).collect();
        sleep(PAGE / 2).await;
        let mut took = vec![];
        for _ in 0..5 {
            took.push(ask(&queue, owner(0), Duration::ZERO).await);
        }
        let in_all: Duration = took.iter().sum();
        assert!(in_all < Duration::from_secs(1), "a start's reads took {took:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_party_that_starts_reads_a_few_pages_in_a_row_ahead_of_a_flood() {
        let queue = Arc::new(ReadQueue::new(1));
        let _flood = flood(&queue).await;
        for _ in 0..3 {
            let took = ask(&queue, owner(0), PAGE).await;
            assert!(took < 4 * PAGE, "it took {took:?}");
        }
    }
}
