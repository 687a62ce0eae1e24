//! How many batches wait before the log, and for how long.

use std::time::Duration;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tollgate_protocol::TrafficClass;
use tollgate_service::Probes;

use crate::metrics::Reading;

type ByClass = Family<[(&'static str, &'static str); 1], Histogram, fn() -> Histogram>;

pub struct Latencies {
    waits: ByClass,
    totals: ByClass,
}

impl Default for Latencies {
    fn default() -> Self {
        // From 1 ms to 33 s.
        let histogram = || Histogram::new(exponential_buckets(0.001, 2.0, 16));
        Self {
            waits: ByClass::new_with_constructor(histogram),
            totals: ByClass::new_with_constructor(histogram),
        }
    }
}

impl Latencies {
    pub fn observe(&self, class: TrafficClass, waited: Duration, took: Duration) {
        let name = match class {
            TrafficClass::Moves => "moves",
            TrafficClass::Challenges => "challenges",
            TrafficClass::Claims => "claims",
            TrafficClass::Other => "other",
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
