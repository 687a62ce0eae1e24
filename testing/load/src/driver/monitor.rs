//! Keeping an eye on each replica: its role, its meters and what it uses.

use std::collections::BTreeMap;
use std::fmt;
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
use crate::clock::Moment;

const INTERVAL: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(1);
/// With no word from any replica for this long, the whole judge was away.
const SILENCE: Duration = Duration::from_millis(500);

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
    sent_bytes: u64,
    disk_bytes: u64,
    cpu_ms: u64,
    resident_bytes: Option<u64>,
    peak_resident_bytes: Option<u64>,
}

/// What the replica that uses most has been using lately.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Usage {
    pub cores: f64,
    pub rss_mib: Option<f64>,
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.2} cores", self.cores)?;
        self.rss_mib.map_or(Ok(()), |mib| write!(f, ", {mib:.0} MiB"))
    }
}

/// Each replica's processor time so far, over all its processes.
#[derive(Clone)]
struct CpuReading {
    at: Instant,
    cpu_ms: BTreeMap<ReplicaId, u64>,
}

impl CpuReading {
    /// That of the replica that has used most since `earlier`.
    fn seconds_since(&self, earlier: &Self) -> f64 {
        let used = |(replica, ms): (_, &u64)| ms - earlier.cpu_ms.get(replica).unwrap_or(&0);
        self.cpu_ms.iter().map(used).max().unwrap_or(0) as f64 / 1e3
    }

    fn cores_since(&self, earlier: &Self) -> f64 {
        self.seconds_since(earlier) / (self.at - earlier.at).as_secs_f64()
    }
}

/// The worst of each figure among the replicas.
#[derive(Clone, Debug, Default, Serialize)]
pub struct JudgeReport {
    /// From time 0 on.
    pub cpu_s: f64,
    /// While nothing was to happen after time 0, if the workload has such a span.
    pub idle_cores: Option<f64>,
    pub peak_rss_mib: Option<f64>,
    pub largest_check_bytes: u64,
    #[serde(flatten)]
    pub timing: TimingReport,
    pub log_bytes: u64,
    /// By any one process.
    pub sent_bytes: u64,
    /// The most at any moment.
    pub disk_bytes: u64,
    /// The highest term: more than 1 means that the leader changed.
    pub term: u64,
}

#[derive(Default)]
pub struct Monitor {
    latest: BTreeMap<ReplicaId, (Instant, Status)>,
    cpu_ms: BTreeMap<ReplicaId, u64>,
    cpu_at_zero: Option<CpuReading>,
    cpu_lately: Option<CpuReading>,
    /// When any replica last answered.
    heard: Moment,
    /// Each first answer after all the replicas had been silent.
    pub revivals: Vec<Moment>,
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

    /// Since the last call. `is_idle` says that nothing was to happen from time 0 until now.
    pub fn usage(&mut self, is_idle: bool) -> Usage {
        let now = self.read_cpu();
        if is_idle {
            self.worst.idle_cores = self.cpu_at_zero.as_ref().map(|zero| now.cores_since(zero));
        }
        let cores = self.cpu_lately.replace(now.clone()).map_or(0.0, |last| now.cores_since(&last));
        let resident = self.latest.values().filter_map(|(_, status)| status.resident_bytes).max();
        Usage { cores, rss_mib: resident.map(mib) }
    }

    /// The furthest that a replica has got.
    pub fn most_applied(&self) -> u64 {
        self.latest.values().map(|(_, status)| status.applied).max().unwrap_or(0)
    }

    pub fn forget_cpu(&mut self) {
        self.cpu_at_zero = Some(self.read_cpu());
        self.cpu_lately = self.cpu_at_zero.clone();
    }

    fn read_cpu(&self) -> CpuReading {
        CpuReading { at: Instant::now(), cpu_ms: self.cpu_ms.clone() }
    }

    pub fn report(&self) -> JudgeReport {
        let cpu_s =
            self.cpu_at_zero.as_ref().map_or(0.0, |zero| self.read_cpu().seconds_since(zero));
        JudgeReport { cpu_s, timing: self.timing.report(), ..self.worst.clone() }
    }

    fn handle_status(&mut self, replica: ReplicaId, status: Status, now: Moment) {
        if now.since(std::mem::replace(&mut self.heard, now)) > SILENCE {
            self.revivals.push(now);
        }
        let last = self.latest.get(&replica).map(|(_, last)| last);
        let same_process = last.filter(|last| last.measures.boot == status.measures.boot);
        let used_ms = status.cpu_ms.saturating_sub(same_process.map_or(0, |last| last.cpu_ms));
        *self.cpu_ms.entry(replica).or_default() += used_ms;

        let worst = &mut self.worst;
        let peaks = [worst.peak_rss_mib, status.peak_resident_bytes.map(mib)];
        worst.peak_rss_mib = peaks.into_iter().flatten().reduce(f64::max);
        worst.largest_check_bytes = worst.largest_check_bytes.max(status.largest_check_bytes);
        worst.log_bytes = worst.log_bytes.max(status.log_bytes);
        worst.sent_bytes = worst.sent_bytes.max(status.sent_bytes);
        worst.disk_bytes = worst.disk_bytes.max(status.disk_bytes);
        worst.term = worst.term.max(status.term);
        self.timing.handle(replica, status.measures.clone());
        self.latest.insert(replica, (Instant::now(), status));
    }
}

fn mib(bytes: u64) -> f64 {
    bytes as f64 / f64::from(1 << 20)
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
        let address = self.tap.cluster().replicas.swap_remove(replica as usize).http;
        let sent = self.clock.now();
        let asking = http::get::<Status>(address, "/v1/status");
        let Ok(Ok(status)) = timeout(TIMEOUT, asking).await else { return };
        self.monitor.lock().handle_status(replica, status.clone(), self.clock.now());
        let (Status { role, term, log_time_ms, applied, .. }, returned) =
            (&status, self.clock.now());
        self.monitor.lock().clock.handle_reading(returned, *log_time_ms);
        let line = json!({
            "kind": "status", "replica": replica, "sent_us": sent, "returned_us": returned,
            "role": role, "term": term, "log_time_ms": log_time_ms, "applied": applied,
            "largest_check_bytes": status.largest_check_bytes,
            "measures": status.measures,
        });
        self.recorder.record(|| line);
    }
}
