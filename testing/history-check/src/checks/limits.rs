//! The judge spends little on any one thing.

use std::collections::{BTreeMap, BTreeSet};

use crate::evidence::Evidence;
use crate::finding::{Finding, require};
use crate::line::{Measures, Probe};

const MOST_BYTES: u32 = 4096;
const MOST_US: u64 = 1000;
/// Fewer slow checks than this cannot be told from a machine's own stops.
const TELLING_COUNT: u64 = 5;
/// A split of slow readings that chance gives less often than this is not the machine's doing.
const TELLING_ODDS: f64 = 1e-9;
/// Ends a violation that a sound run can have too. It fails the run all the same.
pub(super) const DOUBT: &str = "; the machine's own stops could explain that";
/// Among fewer checks, p99.99 is one of the five longest readings.
const TELLING_CHECKS: u64 = 50_000;
/// A stop of the machine does not meet the same check in so many processes.
const TELLING_PROCESSES: usize = 4;

/// By what was accepted, and by the replicas' own account.
pub fn check_size(evidence: &Evidence, finding: &mut Finding) {
    for attempt in evidence.attempts().filter(|attempt| attempt.is_accepted()) {
        let (deed, bytes) = (&attempt.transaction.deed, attempt.transaction.bytes);
        require!(finding, bytes <= MOST_BYTES, "{deed:?} took up {bytes} bytes");
    }
    for (replica, bytes) in worst(evidence, |probe| probe.largest_check_bytes) {
        require!(finding, bytes <= MOST_BYTES, "replica {replica} checked {bytes} bytes at once");
    }
}

/// By the work meter. A client cannot see this or the next two, so replicas are taken at their word.
pub fn check_time(evidence: &Evidence, finding: &mut Finding) {
    for (replica, cost_us) in worst(evidence, |probe| probe.measures.metered_check_us) {
        require!(finding, cost_us <= MOST_US, "one check cost replica {replica} {cost_us} us");
    }
}

pub fn check_disk(evidence: &Evidence, finding: &mut Finding) {
    for (replica, reads) in worst(evidence, |probe| probe.measures.disk_reads_in_checks) {
        require!(finding, reads == 0, "replica {replica} read its disk {reads} times in checks");
    }
}

/// By the clock. A shared machine bills any code for over 1 ms now and then. But it does so to
/// the control too, and does not pick the same check on each replica. A few stalls that do not repeat
/// look just like such stops, and count against the judge.
pub fn check_readings(evidence: &Evidence, finding: &mut Finding) {
    let mut slow_in = BTreeMap::<_, BTreeSet<_>>::new();
    for Probe { replica, measures, .. } in &evidence.log.probes {
        for check in &measures.slow_checks {
            slow_in.entry(check).or_default().insert((replica, &measures.boot));
        }
    }
    for ((index, place), processes) in slow_in {
        let count = processes.len();
        let holds = count < TELLING_PROCESSES;
        require!(finding, holds, "check {place} of entry {index} was slow in {count} processes");
    }
    let readings = Readings::of(evidence);
    for ((replica, _), measures) in last_measures(evidence) {
        let (us, doubt) = (measures.check_p9999_us, readings.doubt());
        require!(finding, us <= MOST_US, "p99.99 of replica {replica}'s checks was {us} us{doubt}");
    }
    readings.check(finding);
}

/// The clock's readings, summed over processes. A stall that is too rare to be told from the
/// machine's stops in one run shows in the sum of several.
#[derive(Clone, Copy, Debug, Default)]
pub struct Readings {
    timed: u64,
    slow: u64,
    time_us: u64,
    control_slow: u64,
    control_us: u64,
}

impl Readings {
    pub fn of(evidence: &Evidence) -> Self {
        let of_process = |it: &Measures| Self {
            timed: it.checks_timed,
            slow: it.checks_slow,
            time_us: it.check_time_us,
            control_slow: it.controls_slow,
            control_us: it.control_time_us,
        };
        last_measures(evidence).into_values().map(of_process).fold(Self::default(), Self::and)
    }

    pub fn and(self, other: Self) -> Self {
        Self {
            timed: self.timed.saturating_add(other.timed),
            slow: self.slow.saturating_add(other.slow),
            time_us: self.time_us.saturating_add(other.time_us),
            control_slow: self.control_slow.saturating_add(other.control_slow),
            control_us: self.control_us.saturating_add(other.control_us),
        }
    }

    pub fn check(self, finding: &mut Finding) {
        let Self { timed, slow, time_us, control_slow, control_us } = self;
        let doubt = self.doubt();
        let holds = timed < TELLING_CHECKS || slow <= timed / 10_000;
        require!(
            finding,
            holds,
            "p99.99 of all checks was over 1 ms: {slow} of {timed} were{doubt}"
        );
        require!(
            finding,
            !self.is_slower_than_control(),
            "{slow} checks were over 1 ms in {time_us} us, and {control_slow} controls in {control_us} us{doubt}"
        );
    }

    fn is_slower_than_control(self) -> bool {
        let Self { slow, time_us, control_slow, control_us, .. } = self;
        let [checks, control] = [time_us, control_us].map(|us| us.max(1) as f64);
        slow >= TELLING_COUNT && slow as f64 * control > 2.0 * control_slow as f64 * checks
    }

    fn doubt(self) -> &'static str {
        let [checks, control] = [self.time_us, self.control_us].map(|us| us.max(1) as f64);
        let all = self.slow.saturating_add(self.control_slow);
        let is_sure = self.is_slower_than_control()
            && odds_of(self.slow, all, checks / (checks + control)) < TELLING_ODDS;
        if is_sure { "" } else { DOUBT }
    }
}

/// If checks and the control meet the same stops of the machine, the odds that at least `slow` of
/// `all` stops fall to the checks, which have `share` of the time.
fn odds_of(slow: u64, all: u64, share: f64) -> f64 {
    // In logarithms, from the term in which every stop falls to the checks.
    let mut term = all as f64 * share.ln();
    let mut odds = 0.0;
    for count in (slow..=all).rev() {
        odds += term.exp();
        term += (count as f64 * (1.0 - share) / ((all - count + 1) as f64 * share)).ln();
    }
    odds
}

/// By replica and boot.
fn last_measures<'h>(evidence: &Evidence<'h>) -> BTreeMap<(u8, &'h String), &'h Measures> {
    let mut last = BTreeMap::new();
    for Probe { replica, measures, .. } in &evidence.log.probes {
        let last: &mut &Measures = last.entry((*replica, &measures.boot)).or_insert(measures);
        if measures.checks_timed >= last.checks_timed {
            *last = measures;
        }
    }
    last
}

fn worst<T: Copy + Default + Ord>(evidence: &Evidence, meter: fn(&Probe) -> T) -> BTreeMap<u8, T> {
    let mut worst = BTreeMap::new();
    for probe in &evidence.log.probes {
        let worst: &mut T = worst.entry(probe.replica).or_default();
        *worst = meter(probe).max(*worst);
    }
    worst
}
