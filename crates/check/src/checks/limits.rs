//! The judge spends little on any one thing.

use std::collections::BTreeMap;

use crate::evidence::Evidence;
use crate::line::{Measures, Probe};
use crate::report::{Finding, require};

const MOST_BYTES: u32 = 4096;
const MOST_US: u64 = 1000;
/// Fewer slow checks than this cannot be told from a machine's own stops.
const TELLING_COUNT: u128 = 5;

/// By what was accepted, and by the replicas' own account.
pub fn check_size(evidence: &Evidence, finding: &mut Finding) {
    for attempt in evidence.attempts().filter(|attempt| attempt.is_accepted()) {
        let (deed, bytes) = (&attempt.act.deed, attempt.act.bytes);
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

/// By the clock. A shared machine bills any code for over 1 ms now and then, so the number of such
/// checks is held against that of the control, for each second of processor time.
pub fn check_readings(evidence: &Evidence, finding: &mut Finding) {
    let mut last = BTreeMap::new();
    for Probe { replica, measures, .. } in &evidence.log.probes {
        let last: &mut &Measures = last.entry((replica, &measures.boot)).or_insert(measures);
        if measures.checks_timed >= last.checks_timed {
            *last = measures;
        }
    }
    for ((replica, _), Measures { check_p9999_us: us, .. }) in &last {
        require!(finding, *us <= MOST_US, "p99.99 of replica {replica}'s checks was {us} us");
    }
    let sum = |figure: fn(&Measures) -> u64| last.values().map(|it| u128::from(figure(it))).sum();
    let (slow, time_us): (u128, u128) = (sum(|it| it.checks_slow), sum(|it| it.check_time_us));
    let (control_slow, control_us) = (sum(|it| it.controls_slow), sum(|it| it.control_time_us));
    require!(
        finding,
        slow < TELLING_COUNT || slow * control_us.max(1) <= 2 * control_slow * time_us,
        "{slow} checks were over 1 ms in {time_us} us, and {control_slow} controls in {control_us} us"
    );
}

fn worst<T: Copy + Default + Ord>(evidence: &Evidence, meter: fn(&Probe) -> T) -> BTreeMap<u8, T> {
    let mut worst = BTreeMap::new();
    for probe in &evidence.log.probes {
        let worst: &mut T = worst.entry(probe.replica).or_default();
        *worst = meter(probe).max(*worst);
    }
    worst
}
