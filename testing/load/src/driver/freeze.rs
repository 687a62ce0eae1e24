//! How long log time stood still, and how slowly it ran, though the judge had a majority.
//!
//! Log time is known only as far as some replica has reported it. Every doubt counts against the
//! judge: while no replica answers, log time gains nothing, and a reading may have been reached at
//! any time since the one before it.

use std::time::Duration;

use crate::clock::Moment;

/// Log time is frozen for as long as it has gained less than this.
const GAIN_MS: u64 = 1000;
/// The pace of log time is measured over spans of this length.
pub const PACE_SPAN: Duration = Duration::from_secs(10);

/// What the driver has seen of the judge's clock and of its majority.
#[derive(Default)]
pub struct ClockRecord {
    /// Each reading that was higher than all before it.
    rises: Vec<Rise>,
    /// The spans in which faults left no majority. The last may not have ended.
    minorities: Vec<(Moment, Option<Moment>)>,
}

#[derive(Clone, Copy)]
struct Rise {
    at: Moment,
    log_time_ms: u64,
}

impl ClockRecord {
    pub fn handle_reading(&mut self, at: Moment, log_time_ms: u64) {
        if self.rises.last().is_none_or(|last| last.log_time_ms < log_time_ms) {
            self.rises.push(Rise { at, log_time_ms });
        }
    }

    pub fn handle_majority(&mut self, at: Moment, has_majority: bool) {
        match self.minorities.last_mut() {
            Some((_, until @ None)) => *until = has_majority.then_some(at),
            _ if has_majority => {}
            _ => self.minorities.push((at, None)),
        }
    }

    /// The longest span between `from` and `until` in which the judge had a majority, and log time
    /// gained under a second. A judge that keeps time scores a little over 1.
    pub fn longest_freeze_s(&self, from: Moment, until: Moment) -> f64 {
        let spans = self.majorities(from, until);
        spans.map(|(from, until)| self.longest_within(from, until)).fold(0.0, f64::max)
    }

    /// The least share of real time that log time gained in any [`PACE_SPAN`] between `from` and
    /// `until` in which the judge had a majority. None if there was no such span.
    pub fn least_pace(&self, from: Moment, until: Moment) -> Option<f64> {
        // A span that begins between two rises gains at least as much as one that begins at the first.
        let starts = self.majorities(from, until).flat_map(|(from, until)| {
            let rises = self.rises.iter().map(|rise| rise.at).filter(move |&at| at > from);
            [from].into_iter().chain(rises).take_while(move |&at| at + PACE_SPAN <= until)
        });
        let gain_ms = |at| self.log_time_ms(at + PACE_SPAN) - self.log_time_ms(at);
        Some(starts.map(gain_ms).min()? as f64 / PACE_SPAN.as_millis() as f64)
    }

    /// The highest reading up to `at`.
    fn log_time_ms(&self, at: Moment) -> u64 {
        let seen = &self.rises[..self.rises.partition_point(|rise| rise.at <= at)];
        seen.last().map_or(0, |rise| rise.log_time_ms)
    }

    /// The parts of the time from `from` to `until` in which the judge had a majority.
    fn majorities(&self, from: Moment, until: Moment) -> impl Iterator<Item = (Moment, Moment)> {
        let regained = self.minorities.iter().map(move |(_, regained)| regained.unwrap_or(until));
        let lost = self.minorities.iter().map(move |(lost, _)| until.min(*lost));
        [from].into_iter().chain(regained).zip(lost.chain([until]))
    }

    fn longest_within(&self, from: Moment, until: Moment) -> f64 {
        let first = self.rises.partition_point(|rise| rise.at <= from);
        let within = self.rises[first..].iter().take_while(|rise| rise.at < until);
        let starts = [from].into_iter().chain(within.map(|rise| rise.at));
        let freeze = |(start, next): (Moment, usize)| {
            let thaw = self.rises.get(next).and_then(|next| {
                let goal_ms = next.log_time_ms + GAIN_MS;
                self.rises.get(self.rises.partition_point(|rise| rise.log_time_ms < goal_ms))
            });
            thaw.map_or(until, |rise| rise.at.min(until)).since(start).as_secs_f64()
        };
        starts.zip(first..).map(freeze).fold(0.0, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Moment {
        Moment(seconds * 1_000_000)
    }

    /// A clock that is read every 100 ms for a minute. None is a request that got no answer.
    fn record(log_time_ms: impl Fn(u64) -> Option<u64>) -> ClockRecord {
        let mut record = ClockRecord::default();
        for wall_ms in (0..=60_000).step_by(100) {
            if let Some(log_time_ms) = log_time_ms(wall_ms) {
                record.handle_reading(Moment(wall_ms * 1000), log_time_ms);
            }
        }
        record
    }

    fn stops_from_10_to_30_s(wall_ms: u64) -> Option<u64> {
        Some(wall_ms.min(10_000) + wall_ms.saturating_sub(30_000))
    }

    #[test]
    fn a_clock_that_keeps_time_scores_a_second_and_a_reading() {
        assert_eq!(record(Some).longest_freeze_s(at(0), at(60)), 1.1);
    }

    #[test]
    fn a_clock_that_crawls_is_as_frozen_as_one_that_stops() {
        assert_eq!(record(stops_from_10_to_30_s).longest_freeze_s(at(0), at(60)), 21.1);
        assert_eq!(record(|wall_ms| Some(wall_ms / 20)).longest_freeze_s(at(0), at(60)), 20.1);
    }

    #[test]
    fn replicas_that_do_not_answer_excuse_nothing() {
        let silent = record(|wall_ms| (!(10_001..30_000).contains(&wall_ms)).then_some(wall_ms));
        assert_eq!(silent.longest_freeze_s(at(0), at(60)), 21.0);
        let gone = record(|wall_ms| (wall_ms <= 10_000).then_some(wall_ms));
        assert_eq!(gone.longest_freeze_s(at(0), at(60)), 51.0);
    }

    #[test]
    fn only_the_time_without_a_majority_is_excused() {
        let mut record = record(stops_from_10_to_30_s);
        for (seconds, has_majority) in [(5, true), (10, false), (12, false), (25, true)] {
            record.handle_majority(at(seconds), has_majority);
        }
        assert_eq!(record.longest_freeze_s(at(0), at(60)), 6.1);
        assert_eq!(record.least_pace(at(0), at(60)), Some(0.5));
    }

    #[test]
    fn the_least_pace_is_that_of_the_slowest_ten_seconds() {
        assert_eq!(record(Some).least_pace(at(0), at(60)), Some(1.0));
        assert_eq!(record(|wall_ms| Some(wall_ms / 4)).least_pace(at(0), at(60)), Some(0.25));
        let stops_for_2_s = |wall_ms: u64| Some(wall_ms + 19_000 - wall_ms.clamp(19_000, 21_000));
        assert_eq!(record(stops_for_2_s).least_pace(at(0), at(60)), Some(0.8));
        let gone = record(|wall_ms| (wall_ms <= 50_000).then_some(wall_ms));
        assert_eq!(gone.least_pace(at(0), at(60)), Some(0.0));
    }

    #[test]
    fn a_run_of_under_ten_seconds_has_no_pace() {
        assert_eq!(record(Some).least_pace(at(0), at(9)), None);
    }
}
