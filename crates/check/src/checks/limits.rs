//! The judge spends little on any one thing.

use std::collections::BTreeMap;

use crate::evidence::Evidence;
use crate::line::Probe;
use crate::report::{Finding, require};

const MOST_BYTES: u32 = 4096;
const MOST_US: u64 = 1000;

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

/// A client cannot see this, so here the replicas are taken at their word.
pub fn check_time(evidence: &Evidence, finding: &mut Finding) {
    for (replica, time_us) in worst(evidence, |probe| probe.slowest_check_us) {
        require!(finding, time_us <= MOST_US, "replica {replica} spent {time_us} us on one check");
    }
}

fn worst<T: Copy + Default + Ord>(evidence: &Evidence, meter: fn(&Probe) -> T) -> BTreeMap<u8, T> {
    let mut worst = BTreeMap::new();
    for probe in &evidence.log.probes {
        let worst: &mut T = worst.entry(probe.replica).or_default();
        *worst = meter(probe).max(*worst);
    }
    worst
}
