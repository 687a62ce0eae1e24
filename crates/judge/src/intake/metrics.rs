//! How much waits in the intake, and for how long.

use std::time::Duration;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tollgate_node::Probes;
use tollgate_protocol::Lane;

use crate::meters::Reading;

type ByLane = Family<[(&'static str, &'static str); 1], Histogram, fn() -> Histogram>;

pub struct Latencies {
    waits: ByLane,
    totals: ByLane,
}

impl Default for Latencies {
    fn default() -> Self {
        // From 1 ms to 33 s.
        let histogram = || Histogram::new(exponential_buckets(0.001, 2.0, 16));
        Self {
            waits: ByLane::new_with_constructor(histogram),
            totals: ByLane::new_with_constructor(histogram),
        }
    }
}

impl Latencies {
    pub fn observe(&self, lane: Lane, waited: Duration, took: Duration) {
        let name = match lane {
            Lane::Moves => "moves",
            Lane::Challenges => "challenges",
            Lane::Claims => "claims",
            Lane::Other => "other",
        };
        self.waits.get_or_create(&[("lane", name)]).observe(waited.as_secs_f64());
        self.totals.get_or_create(&[("lane", name)]).observe(took.as_secs_f64());
    }

    pub fn publish(&self, probes: &Probes) {
        let help = "How long batches took from being read until they were answered";
        probes.register("judge_batch_seconds", help, self.totals.clone());
        let help = "How long batches waited for a processor, which is all but their replication";
        probes.register("judge_batch_wait_seconds", help, self.waits.clone());
    }
}

/// The gauges of some queues, given each one's depth and the age of its oldest batch.
pub fn queue_readings(queues: &[(usize, Duration)]) -> [Reading; 2] {
    let depth = queues.iter().map(|(depth, _)| *depth as u64).sum();
    let age = queues.iter().map(|(_, age)| *age).max().unwrap_or_default();
    let level = |name, help, value| Reading { name, help, is_total: false, value };
    [
        level("queue_depth", "Batches waiting for a signature check, the leader or the log", depth),
        level(
            "queue_age_ms",
            "How long the oldest has waited in its queue",
            age.as_millis() as u64,
        ),
    ]
}
