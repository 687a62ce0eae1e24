//! How far a follower lets a leader move log time: no faster than the follower's own clock.
//!
//! Log time never outruns real time. So a follower that has once kept pace with the log has an
//! upper bound on log time from then on, however long it is paused or cut off. Log time often runs
//! slower than that bound, which is lowered whenever the follower keeps pace again. Otherwise a
//! faulty leader could spend a month of slack at once.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::LogTime;

/// How far log time may be ahead of the estimate, beyond a tick. It is well over the lag of a
/// replica that keeps pace.
const MARGIN_MS: u64 = 2000;
/// The leader's clock may be faster than this replica's, by one part in this many.
const DRIFT: u64 = 16;
/// How often [`Limit::handle_sample`] should be called.
pub const SAMPLE_PAUSE: Duration = Duration::from_millis(250);
/// So many samples in a row show that a replica keeps pace. Fewer might all be from before the
/// leader's first answer, or from old messages in a socket.
const SAMPLES: u32 = 12;

/// The latest that log time can be.
pub struct Limit {
    margin_ms: u64,
    /// None until this run has kept pace. It may have been down for any time.
    estimate: Option<Estimate>,
    /// The highest of the latest samples in a row, and how many those are.
    run: Option<(Estimate, u32)>,
    /// By index, the milliseconds added by each entry that has been admitted and may not have been
    /// applied.
    pending_ms: BTreeMap<u64, u64>,
}

/// A log time, and when it was.
#[derive(Clone, Copy)]
struct Estimate(LogTime, Instant);

impl Estimate {
    fn at(self, now: Instant) -> LogTime {
        let elapsed_ms = now.saturating_duration_since(self.1).as_millis() as u64;
        self.0.after(elapsed_ms + elapsed_ms / DRIFT)
    }
}

impl Limit {
    pub fn new(max_tick_ms: u64) -> Self {
        let margin_ms = MARGIN_MS + max_tick_ms;
        Self { margin_ms, estimate: None, run: None, pending_ms: BTreeMap::new() }
    }

    /// The state is at log time `applied`. `keeps_pace` says whether that is about the leader's.
    pub fn handle_sample(&mut self, now: Instant, applied: LogTime, keeps_pace: bool) {
        let sample = Estimate(applied, now);
        // The state has passed the limit while this replica led, or by a snapshot.
        if self.estimate.is_some_and(|it| applied > it.at(now).after(self.margin_ms)) {
            self.estimate = Some(sample);
        }
        let (highest, count) = self.run.take().unwrap_or((sample, 0));
        let highest = if highest.at(now) > applied { highest } else { sample };
        if keeps_pace && count + 1 < SAMPLES {
            self.run = Some((highest, count + 1));
        } else if keeps_pace && self.estimate.is_none_or(|it| highest.at(now) < it.at(now)) {
            // Never upwards, or a leader could take the margin again and again.
            self.estimate = Some(highest);
        }
    }

    /// Replicas other than the leader have reached `reached`. This one's clock must have stood
    /// still, as a suspended machine's does. The limit goes no further than theirs has.
    pub fn handle_witnesses(&mut self, now: Instant, reached: LogTime) {
        let least = LogTime(reached.0.saturating_sub(self.margin_ms));
        if self.estimate.is_some_and(|it| it.at(now) < least) {
            self.estimate = Some(Estimate(least, now));
        }
    }

    /// Whether to take entries that tick by `ticks`, each an index and its milliseconds in order,
    /// when the state is at `applied`: an index and its log time.
    pub fn admit(&mut self, now: Instant, applied: (u64, LogTime), ticks: &[(u64, u64)]) -> bool {
        self.pending_ms = self.pending_ms.split_off(&(applied.0 + 1));
        let Some(&(last, _)) = ticks.last() else { return true };
        let mut all_ms = BTreeMap::from_iter(ticks.iter().copied().filter(|it| it.0 > applied.0));
        for (&index, &known_ms) in self.pending_ms.range(..=last) {
            // Raft keeps the entry that it has, if one is sent again with other contents.
            all_ms.entry(index).and_modify(|ms| *ms = known_ms.max(*ms)).or_insert(known_ms);
        }
        let reached = applied.1.after(all_ms.values().sum());
        let is_early = self.estimate.is_some_and(|it| reached > it.at(now).after(self.margin_ms));
        if !is_early {
            self.pending_ms.extend(all_ms);
        }
        !is_early
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    /// A replica that has kept pace for `samples`, in each of which log time gained `step_ms`.
    fn keeping_pace(samples: u32, step_ms: u64) -> (Limit, Instant, LogTime) {
        let (mut limit, mut now, mut time) = (Limit::new(0), Instant::now(), LogTime(0));
        for _ in 0..samples {
            (now, time) = (now + SAMPLE_PAUSE, time.after(step_ms));
            limit.handle_sample(now, time, true);
        }
        (limit, now, time)
    }

    #[test]
    fn time_for_which_the_clock_was_held_cannot_be_spent_later() {
        let (mut limit, now, time) = keeping_pace(100_000, 0);
        assert!(!limit.admit(now, (0, time), &[(1, 10_000)]));
        assert!(limit.admit(now, (0, time), &[(1, MARGIN_MS)]));
    }

    #[test]
    fn entries_count_before_they_are_applied_in_whatever_order_they_come() {
        let (mut limit, now, time) = keeping_pace(SAMPLES, 250);
        let mut admit = |index, ms| limit.admit(now, (0, time), &[(index, ms)]);
        assert!(admit(2, MARGIN_MS) && admit(1, MARGIN_MS) && admit(1, 1));
        assert!(!admit(2, MARGIN_MS));
    }

    #[test]
    fn a_leader_that_takes_all_that_it_may_gains_the_margin_only_once() {
        let (mut limit, mut now, mut time) = keeping_pace(SAMPLES, 250);
        let (mut index, before) = (0, time);
        for _ in 0..4 * 3600 {
            now += SAMPLE_PAUSE;
            while limit.admit(now, (index, time), &[(index + 1, 40)]) {
                (index, time) = (index + 1, time.after(40));
            }
            limit.handle_sample(now, time, true);
        }
        assert!((HOUR_MS..HOUR_MS + HOUR_MS / DRIFT + 2 * MARGIN_MS).contains(&time.since(before)));
    }

    #[test]
    fn a_replica_whose_own_clock_stood_still_follows_its_peers_and_goes_no_further() {
        let (mut limit, now, time) = keeping_pace(SAMPLES, 250);
        assert!(!limit.admit(now, (0, time), &[(1, HOUR_MS)]));
        limit.handle_witnesses(now, time.after(HOUR_MS));
        assert!(!limit.admit(now, (0, time), &[(1, HOUR_MS + 40)]));
        assert!(limit.admit(now, (0, time), &[(1, HOUR_MS)]));
    }
}
