//! Whether the judge's checks kept to 1 ms, by what the replicas report of them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tollgate_meter::LIMIT_NS;
use tollgate_wire::ReplicaId;

const LIMIT_US: u64 = LIMIT_NS / 1000;
/// Fewer slow checks than this cannot be told from a machine's own stops.
const TELLING_COUNT: u64 = 5;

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
}

/// The last that was heard from each process of each replica.
#[derive(Default)]
pub struct Timing(BTreeMap<(ReplicaId, String), Measures>);

#[derive(Clone, Debug, Default, Serialize)]
pub struct TimingReport {
    metered_check_us: u64,
    disk_reads_in_checks: u64,
    longest_load_us: u64,
    check_us: Readings,
    control_us: Readings,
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
        self.0.insert((replica, measures.boot.clone()), measures);
    }

    pub fn report(&self) -> TimingReport {
        let worst = |figure: fn(&Measures) -> u64| self.0.values().map(figure).max().unwrap_or(0);
        let sum = |figure: fn(&Measures) -> u64| self.0.values().map(figure).sum();
        TimingReport {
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
        if check_us.p9999 > LIMIT_US {
            found.push(format!("p99.99 of a replica's checks was {} us", check_us.p9999));
        }
        if check_us.slow >= TELLING_COUNT && check_us.slow_rate() > 2.0 * control_us.slow_rate() {
            found.push(format!(
                "too many were slow: {check_us}, against the control's {control_us}"
            ));
        }
        found
    }
}

impl Readings {
    /// Slow readings for each microsecond of processor time.
    fn slow_rate(&self) -> f64 {
        self.slow as f64 / self.total.max(1) as f64
    }
}

impl fmt::Display for Readings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} over 1 ms in {:.2} s", self.slow, self.total as f64 / 1e6)
    }
}

impl fmt::Display for TimingReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "dearest check      {} us by the work meter", self.metered_check_us)?;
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

    fn fails(processes: &[Measures]) -> bool {
        let mut timing = Timing::default();
        for (boot, measures) in processes.iter().enumerate() {
            timing.handle(0, Measures { boot: boot.to_string(), ..measures.clone() });
        }
        !timing.report().violations().is_empty()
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

    #[test]
    fn no_control_excuses_the_meter_the_disk_or_the_percentile() {
        let noisy = || slow(0, 1000);
        assert!(!fails(&[Measures { metered_check_us: 1000, check_p9999_us: 1000, ..noisy() }]));
        assert!(fails(&[Measures { metered_check_us: 1001, ..noisy() }, noisy()]));
        assert!(fails(&[Measures { disk_reads_in_checks: 1, ..noisy() }, noisy()]));
        assert!(fails(&[Measures { check_p9999_us: 1001, ..noisy() }, noisy()]));
    }
}
