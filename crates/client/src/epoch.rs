//! Which history of the judge a client is in.
//!
//! A restore begins a new epoch of terms. Log time, the feed's cursors and answers' numbers then go
//! back, so all that a client knew is void. A replica in another epoch is of no use to it until
//! enough of them agree, so that no one replica can make it start again. A client that hears of a
//! leader from no other replica must take the word of one, as it would if it had just started.

use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::{Settings, TERMS_PER_EPOCH};
use tollgate_wire::{Pulse, ReplicaId};

/// So many replicas must name a leader in a later epoch. An earlier one takes a majority, since
/// replicas from before a restore may still be running.
const WITNESSES: usize = 2;

pub(crate) struct Epochs {
    /// At first, that of the first leader heard of.
    current: Option<u64>,
    /// In which each replica names a leader now.
    named: Vec<Option<u64>>,
    /// Since when a later epoch has been named, and the current one has not.
    deserted_since: Option<Instant>,
    /// After so long, one witness is enough.
    patience: Duration,
}

/// What a pulse's epoch is to a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Age {
    Current,
    /// Nothing that it says can be compared with what the client knows.
    Foreign,
    /// It has just taken the place of another.
    New,
}

impl Epochs {
    pub(crate) fn new(replicas: u64, settings: &Settings) -> Self {
        let patience = Duration::from_millis(settings.response_window_ms);
        Self { current: None, named: vec![None; replicas as usize], deserted_since: None, patience }
    }

    pub(crate) fn current(&self) -> Option<u64> {
        self.current
    }

    pub(crate) fn handle_pulse(&mut self, replica: ReplicaId, pulse: Pulse) -> Age {
        let epoch = pulse.term / TERMS_PER_EPOCH;
        let named = pulse.leader.map(|_| epoch);
        self.named[replica as usize] = named;
        self.current = self.current.or(named);
        if named > self.current && !self.named.contains(&self.current) {
            self.deserted_since.get_or_insert_with(Instant::now);
        } else if named == self.current {
            self.deserted_since = None;
        }
        if self.current == Some(epoch) {
            return Age::Current;
        }
        let needed = match self.deserted_since {
            _ if Some(epoch) < self.current => self.named.len() / 2 + 1,
            Some(since) if since.elapsed() >= self.patience => 1,
            _ => WITNESSES,
        };
        if self.named.iter().filter(|&&it| it == Some(epoch)).count() < needed {
            return Age::Foreign;
        }
        (self.current, self.deserted_since) = (Some(epoch), None);
        Age::New
    }

    pub(crate) fn handle_loss(&mut self, replica: ReplicaId) {
        self.named[replica as usize] = None;
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::LogTime;

    use super::*;

    fn pulse(epoch: u64, leader: Option<ReplicaId>) -> Pulse {
        Pulse { term: epoch * TERMS_PER_EPOCH + 1, leader, now: LogTime(0), lag_ms: 0 }
    }

    #[tokio::test(start_paused = true)]
    async fn short_elections_do_not_add_up_to_let_one_replica_begin_an_epoch() {
        let mut epochs = Epochs::new(5, &Settings::default());
        for _ in 0..10 {
            epochs.handle_pulse(0, pulse(0, Some(0)));
            epochs.handle_pulse(0, pulse(0, None));
            assert_eq!(epochs.handle_pulse(4, pulse(1, Some(4))), Age::Foreign);
            tokio::time::sleep(epochs.patience / 2).await;
            assert_eq!(epochs.handle_pulse(4, pulse(1, Some(4))), Age::Foreign);
        }
    }
}
