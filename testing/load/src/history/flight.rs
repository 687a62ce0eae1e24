//! Telling a batch that a replica has passed over from one that is behind its sender's own queue.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tollgate_protocol::TrafficClass;
use tollgate_wire::Response;

use crate::clock::Moment;

/// How long a batch has for its answer at the end of a run, once its turn has come.
pub const BATCH_PATIENCE: Duration = Duration::from_secs(10);

/// The batches in flight on one stream.
///
/// A batch's turn has come once every earlier one has been answered, or a later one of its lane has
/// been through the log. Until then it waits for its own sender's, which is no fault of the replica's.
/// Other lanes have their own queues, and a refusal may come before any queue, so neither overtakes it.
/// After its turn has come, answers to others excuse nothing: a replica could starve it until the load stops.
#[derive(Default)]
pub(super) struct Flight {
    batches: BTreeMap<u64, Sent>,
    /// For each lane, the latest batch that has been through the log.
    newest_logged: BTreeMap<TrafficClass, u64>,
}

struct Sent {
    at: Moment,
    batch: Bytes,
    /// None if it is no batch.
    lane: Option<TrafficClass>,
    turn_at: Option<Moment>,
}

impl Flight {
    pub fn handle_send(&mut self, id: u64, batch: Bytes, lane: Option<TrafficClass>, now: Moment) {
        let newest = lane.and_then(|lane| self.newest_logged.get(&lane));
        let turn_at = (self.is_empty() || Some(&id) < newest).then_some(now);
        self.batches.insert(id, Sent { at: now, batch, lane, turn_at });
    }

    pub fn lane(&self, id: u64) -> Option<TrafficClass> {
        self.batches.get(&id)?.lane
    }

    /// Returns the batch, and when it was sent.
    pub fn handle_ack(
        &mut self,
        id: u64,
        response: &Response,
        now: Moment,
    ) -> Option<(Moment, Bytes)> {
        let answered = self.batches.remove(&id)?;
        let is_logged =
            matches!(response, Response::Outcomes(all) if all.iter().any(Result::is_ok));
        if let Some(lane) = answered.lane.filter(|_| is_logged) {
            let newest = self.newest_logged.entry(lane).or_default();
            let from = std::mem::replace(newest, id.max(*newest));
            let earlier = self.batches.range_mut(from..*newest).map(|(_, sent)| sent);
            for overtaken in earlier.filter(|sent| sent.lane == Some(lane)) {
                overtaken.turn_at.get_or_insert(now);
            }
        }
        if let Some(first) = self.batches.values_mut().next() {
            first.turn_at.get_or_insert(now);
        }
        Some((answered.at, answered.batch))
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Whether any batch has waited too long since its turn came.
    pub fn is_overdue(&self, now: Moment) -> bool {
        let first_turn = self.batches.values().filter_map(|sent| sent.turn_at).min();
        first_turn.is_some_and(|at| now.since(at) > BATCH_PATIENCE)
    }

    pub fn into_batches(self) -> impl Iterator<Item = (Moment, Bytes)> {
        self.batches.into_values().map(|sent| (sent.at, sent.batch))
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Effect, Refusal};

    use super::*;

    fn at(seconds: u64) -> Moment {
        Moment(0) + Duration::from_secs(seconds)
    }

    fn accepted() -> Response {
        Response::Outcomes(vec![Ok(Effect::Accepted)])
    }

    fn sent(lanes: [TrafficClass; 4]) -> Flight {
        let mut flight = Flight::default();
        for (id, lane) in (0..).zip(lanes) {
            flight.handle_send(id, Bytes::new(), Some(lane), at(0));
        }
        flight
    }

    /// Four batches are sent at time 0, and these are answered at these seconds.
    fn after(acks: &[(u64, u64)]) -> Flight {
        let mut flight = sent([TrafficClass::Moves; 4]);
        for &(id, seconds) in acks {
            flight.handle_ack(id, &accepted(), at(seconds));
        }
        flight
    }

    #[test]
    fn neither_a_refusal_nor_another_lane_overtakes_a_batch_that_waits_behind_its_senders_own() {
        for (lane, response) in [
            (TrafficClass::Moves, Response::Refused(Refusal::BadSignature)),
            (TrafficClass::Moves, Response::Outcomes(vec![Err(Refusal::GameOver)])),
            (TrafficClass::Challenges, accepted()),
        ] {
            let mut flight =
                sent([TrafficClass::Moves, TrafficClass::Moves, TrafficClass::Moves, lane]);
            flight.handle_ack(3, &response, at(0));
            flight.handle_ack(0, &accepted(), at(6));
            flight.handle_ack(1, &accepted(), at(12));
            assert!(!flight.is_overdue(at(22)));
            assert!(flight.is_overdue(at(23)), "one that is dropped is still found");
        }
    }

    #[test]
    fn a_batch_that_is_overtaken_is_overdue_while_another_lane_ahead_of_it_moves() {
        let mut flight = sent([
            TrafficClass::Claims,
            TrafficClass::Claims,
            TrafficClass::Moves,
            TrafficClass::Moves,
        ]);
        flight.handle_ack(3, &accepted(), at(1));
        flight.handle_ack(0, &accepted(), at(9));
        assert!(!flight.is_overdue(at(11)));
        assert!(flight.is_overdue(at(12)));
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
