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

/// A replica that is not profiled explains a long reading away if others were quick at the same entry.
/// That would also hide work of its own, such as an allocator's, which falls on a different entry in
/// each. One replica's long reading may be its machine's doing; those of most are held against the code.
pub fn check_readings(evidence: &Evidence, finding: &mut Finding) {
    let readings_us = worst(evidence, |it| if it.profiled { 0 } else { it.longest_reading_us });
    let slow = readings_us.values().filter(|&&reading_us| reading_us > MOST_US).count();
    let holds = slow <= readings_us.len() / 2;
    require!(finding, holds, "most replicas timed a check at over 1 ms: {readings_us:?}, in us");
}

fn worst<T: Copy + Default + Ord>(evidence: &Evidence, meter: fn(&Probe) -> T) -> BTreeMap<u8, T> {
    let mut worst = BTreeMap::new();
    for probe in &evidence.log.probes {
        let worst: &mut T = worst.entry(probe.replica).or_default();
        *worst = meter(probe).max(*worst);
    }
    worst
}
