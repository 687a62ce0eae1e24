//! This replica's [view of its parties](crate::clock::presence), for the tasks that share it.

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tollgate_protocol::{GameParams, LogTime, PartyKey, encode};

use crate::clock::presence::{LastSeen, MissedParties, PresenceReport, PresenceTracker, missed_ms};

pub(crate) struct Presence {
    pub tracker: Mutex<PresenceTracker>,
    pub last_seen: Mutex<LastSeen>,
    /// See [`missed_ms`].
    pub(super) missed_ms: u64,
    /// Told when a party has newly been missed.
    pub(super) has_news: Notify,
    /// It has a lock of its own, so that a probe never waits for a sweep.
    latest: Mutex<(Instant, PresenceReport)>,
}

impl Presence {
    pub fn new(params: &GameParams) -> Self {
        Self {
            tracker: PresenceTracker::new(params, Instant::now().into_std()).into(),
            last_seen: LastSeen::new(missed_ms(params)).into(),
            missed_ms: missed_ms(params),
            has_news: Notify::new(),
            latest: (Instant::now(), PresenceReport::default()).into(),
        }
    }

    pub fn report(&self) -> PresenceReport {
        let (made_at, report) = &*self.latest.lock();
        report.aged(made_at.elapsed(), false)
    }

    pub(super) fn sweep(
        &self,
        log_time: LogTime,
        is_bonded: impl Fn(PartyKey) -> bool,
        has_stopped: impl Fn(u64, u64) -> bool,
    ) {
        let now = Instant::now();
        let (report, is_urgent) =
            self.tracker.lock().sweep(now.into_std(), log_time, is_bonded, has_stopped);
        *self.latest.lock() = (now, report);
        if is_urgent {
            self.has_news.notify_one();
        }
    }

    /// Whom this replica would miss if it restarted now.
    pub fn save(&self, log_time: LogTime) -> Vec<u8> {
        let missed = self.tracker.lock().after_a_crash(&self.report(), log_time);
        [encode(&missed), self.last_seen.lock().after_a_crash(log_time).to_bytes()].concat()
    }

    #[cfg(test)]
    pub fn listed_parties(&self, log_time: LogTime) -> usize {
        let mut last_seen = self.last_seen.lock().clone();
        last_seen.mark_lost(&[]);
        last_seen.stranded(log_time).count()
    }

    /// Takes up what an earlier run has saved. Bytes that make no sense count as none.
    pub fn restore(&self, mut saved: &[u8]) {
        if let Ok(missed) = MissedParties::deserialize(&mut saved) {
            self.tracker.lock().missed = missed;
            let last_seen = LastSeen::from_bytes(saved, self.missed_ms);
            *self.last_seen.lock() = last_seen.unwrap_or(LastSeen::new(self.missed_ms));
        }
    }
}
