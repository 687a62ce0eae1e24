//! Keeping an eye on each replica: its role, its meters and what it uses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};
use tollgate_wire::ReplicaId;

use super::freeze::ClockRecord;
use super::timing::{Measures, Timing, TimingReport};
use super::{Run, http};
use crate::site::{Host, Usage};

const INTERVAL: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(1);

/// The part of a replica's `/v1/status` that matters here.
#[derive(Clone, Deserialize)]
struct Status {
    role: String,
    term: u64,
    log_time_ms: u64,
    applied: u64,
    largest_check_bytes: u64,
    #[serde(flatten)]
    measures: Measures,
    log_bytes: u64,
}

/// The worst of each figure among the replicas.
#[derive(Clone, Debug, Default, Serialize)]
pub struct JudgeReport {
    /// From time 0 on. Like `peak_rss_mib`, it is known only of replicas on the driver's machine.
    pub cpu_s: Option<f64>,
    pub peak_rss_mib: Option<f64>,
    pub largest_check_bytes: u64,
    #[serde(flatten)]
    pub timing: TimingReport,
    pub log_bytes: u64,
    /// The highest term: more than 1 means that the leader changed.
    pub term: u64,
}

#[derive(Default)]
pub struct Monitor {
    latest: BTreeMap<ReplicaId, (Instant, Status)>,
    /// Processor time by replica and process: at time 0, and lately.
    cpu_s: BTreeMap<(ReplicaId, u32), (f64, f64)>,
    rss_mib: BTreeMap<ReplicaId, f64>,
    worst: JudgeReport,
    timing: Timing,
    pub clock: ClockRecord,
}

impl Monitor {
    /// The replica that leads, going only by what was heard after `since`.
    pub fn leader(&self, since: Instant) -> Option<ReplicaId> {
        let leads = |(heard, status): &(Instant, Status)| {
            *heard >= since && status.role == "leader" && status.term == self.worst.term
        };
        self.latest.iter().find(|(_, latest)| leads(latest)).map(|(replica, _)| *replica)
    }

    /// The most memory that a replica had when it was last looked at.
    pub fn rss_mib(&self) -> Option<f64> {
        self.rss_mib.values().copied().reduce(f64::max)
    }

    pub fn forget_cpu(&mut self) {
        self.cpu_s.values_mut().for_each(|(before, lately)| *before = *lately);
    }

    pub fn report(&self) -> JudgeReport {
        let mut by_replica = BTreeMap::new();
        for ((replica, _), (before, lately)) in &self.cpu_s {
            *by_replica.entry(replica).or_insert(0.0) += lately - before;
        }
        let cpu_s = by_replica.into_values().reduce(f64::max);
        JudgeReport { cpu_s, timing: self.timing.report(), ..self.worst.clone() }
    }

    fn handle_status(&mut self, replica: ReplicaId, status: Status) {
        let worst = &mut self.worst;
        worst.largest_check_bytes = worst.largest_check_bytes.max(status.largest_check_bytes);
        worst.log_bytes = worst.log_bytes.max(status.log_bytes);
        worst.term = worst.term.max(status.term);
        self.timing.handle(replica, status.measures.clone());
        self.latest.insert(replica, (Instant::now(), status));
    }

    fn handle_usage(&mut self, replica: ReplicaId, pid: u32, usage: Usage) {
        self.cpu_s.entry((replica, pid)).or_default().1 = usage.cpu_s;
        self.rss_mib.insert(replica, usage.rss_mib);
        let peak = self.worst.peak_rss_mib.get_or_insert(0.0);
        *peak = peak.max(usage.peak_rss_mib);
    }
}

impl Run {
    pub(super) async fn monitor(self: Arc<Self>) {
        let run = &self;
        let watch = |replica| async move {
            loop {
                run.look_at(replica).await;
                sleep(INTERVAL).await;
            }
        };
        join_all((0..self.cluster.replicas.len() as ReplicaId).map(watch)).await;
    }

    async fn look_at(&self, replica: ReplicaId) {
        let pid = self.on_site(|site| site.pid(Host::Replica(replica))).flatten();
        if let Some((pid, usage)) = pid.and_then(|pid| Some((pid, Usage::of(pid)?))) {
            self.monitor.lock().handle_usage(replica, pid, usage);
        }
        let address = self.tap.cluster().replicas.swap_remove(replica as usize).http;
        let sent = self.clock.now();
        let asking = http::get::<Status>(address, "/v1/status");
        let Ok(Ok(status)) = timeout(TIMEOUT, asking).await else { return };
        self.monitor.lock().handle_status(replica, status.clone());
        let (Status { role, term, log_time_ms, applied, .. }, returned) =
            (&status, self.clock.now());
        self.monitor.lock().clock.handle_reading(returned, *log_time_ms);
        let line = json!({
            "kind": "status", "replica": replica, "sent_us": sent, "returned_us": returned,
            "role": role, "term": term, "log_time_ms": log_time_ms, "applied": applied,
            "largest_check_bytes": status.largest_check_bytes,
            "measures": status.measures,
        });
        self.scribe.record(|| line);
    }
}
