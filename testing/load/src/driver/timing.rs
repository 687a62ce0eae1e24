//! Whether the judge's checks kept to 1 ms, by what the replicas report of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use tollgate_meter::LIMIT_NS;
use tollgate_wire::ReplicaId;

const LIMIT_US: u64 = LIMIT_NS / 1000;
/// Fewer slow checks than this cannot be told from a machine's own stops.
const TELLING_COUNT: u64 = 5;
/// A split of slow readings that chance gives less often than this is not the machine's doing.
const TELLING_ODDS: f64 = 1e-9;
/// Ends a violation that a sound run can have too. It fails the run all the same.
const DOUBT: &str = "; the machine's own stops could explain that";
/// Among fewer checks, p99.99 is one of the five longest readings.
const TELLING_CHECKS: u64 = 50_000;
/// A stop of the machine does not meet the same check in so many processes.
const TELLING_PROCESSES: usize = 4;

/// What a replica has measured since it started, as in its `/v1/status`.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Measures {
    /// Differs for each of its processes.
    pub boot: String,
    metered_check_us: u64,
    disk_reads_in_checks: u64,
    longest_load_us: u64,
    checks_timed: u64,
    checks_slow: u64,
    check_time_us: u64,
    check_p50_us: u64,
    check_p9999_us: u64,
    check_max_us: u64,
    controls_timed: u64,
    controls_slow: u64,
    control_time_us: u64,
    control_p50_us: u64,
    control_p9999_us: u64,
    control_max_us: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    slow_checks: Vec<CheckId>,
}

/// The index of an entry, and the place of a check in it.
type CheckId = (u64, u64);
/// A replica, and one of its boots.
type Process = (ReplicaId, String);

#[derive(Default)]
pub struct Timing {
    /// The last that was heard from each.
    processes: BTreeMap<Process, Measures>,
    /// Where each check in the log read over 1 ms.
    slow_checks: BTreeMap<CheckId, BTreeSet<Process>>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct TimingReport {
    metered_check_us: u64,
    disk_reads_in_checks: u64,
    longest_load_us: u64,
    check_us: Readings,
    control_us: Readings,
    /// The check that was slow in the most processes, after their number.
    #[serde(skip)]
    most_repeated: (usize, CheckId),
}

/// The percentiles are the worst of any process. The rest is summed over all of them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
struct Readings {
    p50: u64,
    p9999: u64,
    max: u64,
    count: u64,
    /// How many were over 1 ms.
    slow: u64,
    total: u64,
}

impl Timing {
    pub fn handle(&mut self, replica: ReplicaId, measures: Measures) {
        let process = (replica, measures.boot.clone());
        for &check in &measures.slow_checks {
            self.slow_checks.entry(check).or_default().insert(process.clone());
        }
        self.processes.insert(process, measures);
    }

    pub fn report(&self) -> TimingReport {
        let worst =
            |figure: fn(&Measures) -> u64| self.processes.values().map(figure).max().unwrap_or(0);
        let sum = |figure: fn(&Measures) -> u64| self.processes.values().map(figure).sum();
        let repeats = self.slow_checks.iter().map(|(&check, processes)| (processes.len(), check));
        TimingReport {
            most_repeated: repeats.max().unwrap_or_default(),
            metered_check_us: worst(|it| it.metered_check_us),
            disk_reads_in_checks: sum(|it| it.disk_reads_in_checks),
            longest_load_us: worst(|it| it.longest_load_us),
            check_us: Readings {
                p50: worst(|it| it.check_p50_us),
                p9999: worst(|it| it.check_p9999_us),
                max: worst(|it| it.check_max_us),
                count: sum(|it| it.checks_timed),
                slow: sum(|it| it.checks_slow),
                total: sum(|it| it.check_time_us),
            },
            control_us: Readings {
                p50: worst(|it| it.control_p50_us),
                p9999: worst(|it| it.control_p9999_us),
                max: worst(|it| it.control_max_us),
                count: sum(|it| it.controls_timed),
                slow: sum(|it| it.controls_slow),
                total: sum(|it| it.control_time_us),
            },
        }
    }
}

impl TimingReport {
    /// Each way in which the limit was broken.
    pub fn violations(&self) -> Vec<String> {
        let Self { metered_check_us, disk_reads_in_checks, check_us, control_us, .. } = *self;
        let mut found = vec![];
        if metered_check_us > LIMIT_US {
            found.push(format!("one cost {metered_check_us} us by the work meter"));
        }
        if disk_reads_in_checks > 0 {
            found.push(format!("the disk was read {disk_reads_in_checks} times inside checks"));
        }
        let doubt = if check_us.is_surely_slower_than(control_us) { "" } else { DOUBT };
        if check_us.p9999 > LIMIT_US {
            found.push(format!("p99.99 of a replica's checks was {} us{doubt}", check_us.p9999));
        }
        if check_us.count >= TELLING_CHECKS && check_us.slow > check_us.count / 10_000 {
            found.push(format!("p99.99 of all checks was over 1 ms: {check_us}{doubt}"));
        }
        if let (count @ TELLING_PROCESSES.., (index, place)) = self.most_repeated {
            found.push(format!("check {place} of entry {index} was slow in {count} processes"));
        }
        if check_us.is_slower_than(control_us) {
            found.push(format!(
                "too many were slow: {check_us}, against the control's {control_us}{doubt}"
            ));
        }
        found
    }
}

impl Readings {
    /// A few stalls that do not repeat look just like stops of the machine, and count against the judge.
    fn is_slower_than(&self, control: Self) -> bool {
        self.slow >= TELLING_COUNT && self.slow_rate() > 2.0 * control.slow_rate()
    }

    fn is_surely_slower_than(&self, control: Self) -> bool {
        let share = self.total as f64 / (self.total + control.total.max(1)) as f64;
        self.is_slower_than(control)
            && odds_of(self.slow, self.slow + control.slow, share) < TELLING_ODDS
    }

    /// Slow readings for each microsecond of processor time.
    fn slow_rate(&self) -> f64 {
        self.slow as f64 / self.total.max(1) as f64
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

impl fmt::Display for Readings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} over 1 ms in {:.2} s", self.slow, self.total as f64 / 1e6)
    }
}

impl fmt::Display for TimingReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "dearest check      {} us by the work meter", self.metered_check_us)?;
        if self.check_us.count == 0 {
            return writeln!(f, "checks, us         not timed: no replica ran with --time-checks");
        }
        for (name, readings) in [("checks, us", self.check_us), ("control, us", self.control_us)] {
            let Readings { p50, p9999, max, .. } = readings;
            writeln!(f, "{name:18} p50 {p50}, p99.99 {p9999}, max {max}; {readings}")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn violations(processes: &[Measures]) -> Vec<String> {
        let mut timing = Timing::default();
        for (boot, measures) in processes.iter().enumerate() {
            timing.handle(0, Measures { boot: boot.to_string(), ..measures.clone() });
        }
        timing.report().violations()
    }

    fn fails(processes: &[Measures]) -> bool {
        !violations(processes).is_empty()
    }

    fn surely_fails(processes: &[Measures]) -> bool {
        violations(processes).iter().any(|it| !it.ends_with(DOUBT))
    }

    fn slow(checks_slow: u64, controls_slow: u64) -> Measures {
        let times = Measures { check_time_us: 8000, control_time_us: 1000, ..Measures::default() };
        Measures { checks_slow, controls_slow, ..times }
    }

    #[test]
    fn slow_checks_fail_a_run_from_five_on_if_they_are_over_twice_as_common_as_the_controls() {
        assert!(!fails(&[slow(4, 0)]) && fails(&[slow(5, 0)]));
        assert!(!fails(&[slow(16, 1)]) && fails(&[slow(17, 1)]));
        assert!(fails(&[slow(3, 0), slow(2, 0)]), "a restart forgives nothing");
    }

    /// A run with so many seconds of checks and of the control.
    fn long(check_s: u64, control_s: u64, checks_slow: u64, controls_slow: u64) -> Measures {
        let check_time_us = check_s * 1_000_000;
        let control_time_us = control_s * 1_000_000;
        Measures { check_time_us, control_time_us, ..slow(checks_slow, controls_slow) }
    }

    #[test]
    fn a_machine_that_stops_checks_and_control_alike_hardly_ever_fails_a_run_beyond_doubt() {
        // In stops for each second of processor time, as measured on a shared host.
        const RATE: f64 = 0.37;
        let poisson = |seconds: u64, count: u64| {
            let mean = RATE * seconds as f64;
            (1..=count).fold((-mean).exp(), |odds, each| odds * mean / each as f64)
        };
        for (check_s, control_s) in [(1, 1), (5, 5), (17, 14), (48, 6)] {
            let counts = (0..80).flat_map(|checks| (0..40).map(move |controls| (checks, controls)));
            let alarms = counts.filter(|&(a, b)| surely_fails(&[long(check_s, control_s, a, b)]));
            let odds: f64 = alarms.map(|(a, b)| poisson(check_s, a) * poisson(control_s, b)).sum();
            assert!(odds < 1e-9, "{odds} with {check_s} s of checks");
        }
        assert!(!surely_fails(&[Measures {
            checks_timed: 9000,
            check_p9999_us: 3000,
            ..slow(1, 0)
        }]));
    }

    #[test]
    fn stalls_that_chance_cannot_explain_fail_a_long_run() {
        assert!(!surely_fails(&[long(17, 17, 29, 0)]) && surely_fails(&[long(17, 17, 30, 0)]));
        assert!(surely_fails(&[long(1000, 1000, 4000, 400)]));
        let brief = Measures { checks_timed: 9000, ..slow(1, 9) };
        assert!(fails(&vec![brief; 6]), "short processes have a p99.99 together");
    }

    #[test]
    fn five_stalls_fail_a_run_of_any_length_and_one_fails_a_short_process() {
        assert!(!fails(&[long(17, 17, 4, 0)]) && fails(&[long(17, 17, 5, 0)]));
        assert!(fails(&[long(48, 6, 5, 0)]));
        assert!(fails(&[Measures { checks_timed: 9000, check_p9999_us: 1001, ..slow(1, 0) }]));
    }

    #[test]
    fn one_check_that_is_slow_wherever_it_runs_fails_any_run_on_any_machine() {
        let at = |place| Measures { slow_checks: vec![(7, place)], ..long(17, 17, 6, 6) };
        assert!(surely_fails(&[0, 0, 0, 0].map(at)));
        assert!(!fails(&[0, 0, 0, 1, 2].map(at)));
    }

    #[test]
    fn no_control_excuses_the_meter_the_disk_or_the_percentile() {
        let noisy = || Measures { checks_timed: 50_000, ..slow(0, 1000) };
        assert!(!fails(&[Measures { metered_check_us: 1000, check_p9999_us: 1000, ..noisy() }]));
        assert!(fails(&[Measures { metered_check_us: 1001, ..noisy() }, noisy()]));
        assert!(fails(&[Measures { disk_reads_in_checks: 1, ..noisy() }, noisy()]));
        assert!(fails(&[Measures { check_p9999_us: 1001, ..noisy() }, noisy()]));
    }
}
