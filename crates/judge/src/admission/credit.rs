//! How much a session may have unanswered in one traffic class.
//!
//! The rest waits at its sender, who can still merge it, withdraw it or send it to a new leader.
//! Credit grows while batches pass the queues quickly and shrinks while they do not, so the queues
//! hold about the same time's work on a fast replica as on a starved one. Nor does it outgrow what is left
//! of a [quota](super::quota), beyond which batches are served slowly.

use std::time::Duration;

use tollgate_wire::{MAX_CREDIT, MIN_CREDIT};

/// How long a batch may wait in the queues. It leaves room for a round trip between two sites.
const TARGET_WAIT: Duration = Duration::from_millis(250);

pub struct Credit {
    granted: u64,
    unanswered: u64,
}

impl Default for Credit {
    fn default() -> Self {
        Self { granted: MIN_CREDIT, unanswered: 0 }
    }
}

impl Credit {
    pub fn granted(&self) -> u64 {
        self.granted
    }

    /// Whether another batch, of any cost, may be sent.
    pub fn is_left(&self) -> bool {
        self.unanswered < self.granted
    }

    pub fn handle_batch(&mut self, cost: u64) {
        self.unanswered += cost;
    }

    /// In a round trip the credit doubles, halves, or falls to the least. It never falls by more than
    /// this answer frees, so a batch that was within the credit when it was sent is within it when it
    /// arrives. As far as that allows, it lets in no more than `room` beyond what is unanswered.
    pub fn handle_answer(&mut self, cost: u64, waited: Duration, room: u64) {
        self.unanswered -= cost;
        let granted = if waited <= TARGET_WAIT {
            self.granted + cost
        } else if waited <= 2 * TARGET_WAIT {
            self.granted.saturating_sub(cost / 2)
        } else {
            self.granted.saturating_sub(cost)
        };
        let most = (self.unanswered + room).max(self.granted.saturating_sub(cost));
        self.granted = granted.min(most).clamp(MIN_CREDIT, MAX_CREDIT);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const COST: u64 = 40 << 10;

    /// The longest wait of the last thousand batches of a sender that always has more to send.
    fn steady_wait(each: Duration) -> Duration {
        let (mut credit, mut queue) = (Credit::default(), VecDeque::new());
        let waits = (0..5000).map(|served| {
            while credit.is_left() {
                credit.handle_batch(COST);
                queue.push_back(served);
            }
            let waited = each * (served - queue.pop_front().unwrap());
            credit.handle_answer(COST, waited, MAX_CREDIT);
            waited
        });
        waits.skip(4000).max().unwrap()
    }

    #[test]
    fn a_queue_holds_about_the_same_time_on_a_fast_replica_as_on_a_slow_one() {
        for each in [2, 10, 50].map(Duration::from_millis) {
            let wait = steady_wait(each);
            assert!(TARGET_WAIT < wait && wait < 3 * TARGET_WAIT, "{wait:?} at {each:?} each");
        }
    }
}
