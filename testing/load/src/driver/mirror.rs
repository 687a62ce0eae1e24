//! The mirror that checks the judge during a run. It must raise no alarm, and must catch up.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::figures::Figure;
use super::violations::Broken;
use super::{Run, http};

const INTERVAL: Duration = Duration::from_millis(200);
/// How long after the end of a run it may take to verify the last of it.
const CATCH_UP: Duration = Duration::from_secs(60);

/// The part of its `/v1/status` that matters here.
#[derive(Clone, Default, Deserialize)]
struct Status {
    verified: u64,
    skipped: u64,
    log_time_ms: u64,
    deviation: Option<Value>,
    cpu_ms: u64,
    peak_resident_bytes: Option<u64>,
}

#[derive(Clone, Default)]
pub struct Sighting {
    first: Option<Status>,
    latest: Status,
    worst_lag_ms: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct MirrorReport {
    verified: u64,
    skipped: u64,
    /// From time 0 on.
    cpu_s: Figure,
    peak_rss_mib: Option<u64>,
    /// The most that its log time was behind the judge's.
    worst_lag_s: Figure,
    catch_up_s: Figure,
}

impl Run {
    /// The backlog is filed far faster than any market sells, and is no part of what is measured. This
    /// returns early if the mirror stands still, which the end of the run then shows.
    pub(super) async fn until_mirror_has_backlog(&self, at: SocketAddr) {
        eprintln!("waiting for the mirror to verify the backlog");
        let applied = self.monitor.lock().most_applied();
        let (mut verified, mut moved_at) = (0, Instant::now());
        while verified < applied && moved_at.elapsed() < CATCH_UP {
            sleep(INTERVAL).await;
            if let Some(status) = ask(at).await.filter(|status| status.verified > verified) {
                (verified, moved_at) = (status.verified, Instant::now());
            }
        }
    }

    pub(super) async fn watch_mirror(
        self: Arc<Self>,
        at: SocketAddr,
        seen: watch::Sender<Sighting>,
    ) {
        loop {
            if let Some(status) = ask(at).await {
                let lag_ms = self.client.now().0.saturating_sub(status.log_time_ms);
                seen.send_modify(|seen| {
                    seen.first.get_or_insert_with(|| status.clone());
                    seen.worst_lag_ms = seen.worst_lag_ms.max(lag_ms);
                    seen.latest = status;
                });
            }
            sleep(INTERVAL).await;
        }
    }

    /// Waits until it has verified all that any replica has been seen to apply.
    pub(super) async fn hear_mirror(&self, mut seen: watch::Receiver<Sighting>) -> MirrorReport {
        let (applied, began) = (self.monitor.lock().most_applied(), Instant::now());
        let is_done =
            |it: &Sighting| it.latest.verified >= applied || it.latest.deviation.is_some();
        let _ = timeout(CATCH_UP, seen.wait_for(is_done)).await;
        let Sighting { first, latest, worst_lag_ms } = seen.borrow().clone();
        let Status { verified, skipped, .. } = latest;
        if let Some(deviation) = &latest.deviation {
            self.violate(Broken::Mirror, format!("it has found a deviation: {deviation}"));
        } else if verified < applied {
            let what =
                format!("{CATCH_UP:?} after the end it had verified {verified} of {applied}");
            self.violate(Broken::Mirror, what);
        }
        let cpu_ms = latest.cpu_ms.saturating_sub(first.unwrap_or_default().cpu_ms);
        MirrorReport {
            verified,
            skipped,
            cpu_s: Figure(cpu_ms as f64 / 1e3),
            peak_rss_mib: latest.peak_resident_bytes.map(|bytes| bytes >> 20),
            worst_lag_s: Figure(worst_lag_ms as f64 / 1e3),
            catch_up_s: Figure(began.elapsed().as_secs_f64()),
        }
    }
}

async fn ask(at: SocketAddr) -> Option<Status> {
    timeout(CATCH_UP, http::get(at, "/v1/status")).await.ok()?.ok()
}

impl fmt::Display for MirrorReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { verified, cpu_s: Figure(cpu_s), worst_lag_s: Figure(lag_s), .. } = self;
        write!(f, "verified {verified} entries in {cpu_s:.1} CPU s, at most {lag_s:.1} s behind")
    }
}
