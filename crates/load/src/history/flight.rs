//! Telling a batch that a replica has passed over from one that is behind its sender's own queue.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::clock::Moment;

/// How long a batch has for its answer at the end of a run, once its turn has come.
pub const BATCH_PATIENCE: Duration = Duration::from_secs(10);

/// The batches in flight on one stream.
///
/// A stream is read in order, so a batch's turn has come once a later one has been answered, or every
/// earlier one. Until then it waits for its own sender's, which is no fault of the replica's. After
/// that, answers to others excuse nothing: a replica could starve it until the load stops.
#[derive(Default)]
pub(super) struct Flight {
    batches: BTreeMap<u64, Sent>,
    newest_answered: u64,
}

struct Sent {
    at: Moment,
    batch: Bytes,
    turn_at: Option<Moment>,
}

impl Flight {
    pub fn handle_send(&mut self, id: u64, batch: Bytes, now: Moment) {
        let turn_at = (self.is_empty() || id < self.newest_answered).then_some(now);
        self.batches.insert(id, Sent { at: now, batch, turn_at });
    }

    /// Returns the batch, and when it was sent.
    pub fn handle_ack(&mut self, id: u64, now: Moment) -> Option<(Moment, Bytes)> {
        let answered = self.batches.remove(&id)?;
        let from = self.newest_answered;
        self.newest_answered = from.max(id);
        for (_, overtaken) in self.batches.range_mut(from..self.newest_answered) {
            overtaken.turn_at.get_or_insert(now);
        }
        if let Some(first) = self.batches.values_mut().next() {
            first.turn_at.get_or_insert(now);
        }
        Some((answered.at, answered.batch))
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Whether the oldest batch has waited too long since its turn came.
    pub fn is_overdue(&self, now: Moment) -> bool {
        let first_turn = self.batches.values().find_map(|sent| sent.turn_at);
        first_turn.is_some_and(|at| now.since(at) > BATCH_PATIENCE)
    }

    pub fn into_batches(self) -> impl Iterator<Item = (Moment, Bytes)> {
        self.batches.into_values().map(|sent| (sent.at, sent.batch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Moment {
        Moment(0) + Duration::from_secs(seconds)
    }

    /// Four batches are sent at time 0, and these are answered at these seconds.
    fn after(acks: &[(u64, u64)]) -> Flight {
        let mut flight = Flight::default();
        (0..4).for_each(|id| flight.handle_send(id, Bytes::new(), at(0)));
        acks.iter().for_each(|&(id, seconds)| drop(flight.handle_ack(id, at(seconds))));
        flight
    }

    #[test]
    fn a_batch_is_overdue_ten_seconds_after_it_reaches_the_front_however_long_that_took() {
        for (flight, front_s) in [(after(&[]), 0), (after(&[(0, 9), (1, 18), (2, 27)]), 27)] {
            assert!(!flight.is_overdue(at(front_s + 10)));
            assert!(flight.is_overdue(at(front_s + 11)));
        }
    }

    #[test]
    fn answers_to_others_do_not_excuse_a_batch_that_has_been_overtaken() {
        let flight = after(&[(2, 1), (0, 9), (3, 10)]);
        assert!(!flight.is_overdue(at(11)));
        assert!(flight.is_overdue(at(12)));
    }
}
