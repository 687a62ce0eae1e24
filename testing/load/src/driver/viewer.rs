//! Someone who keeps every page of the explorer open throughout a run.

use std::net::SocketAddr;
use std::time::Duration;

use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::http;

/// As often as the liveliest page asks.
const REFRESH: Duration = Duration::from_millis(500);

/// Says on stderr how it fared when it is dropped.
pub struct Viewer {
    explorer: SocketAddr,
    served: u64,
    failed: u64,
    slowest: Duration,
}

impl Viewer {
    pub fn new(explorer: SocketAddr) -> Self {
        Self { explorer, served: 0, failed: 0, slowest: Duration::ZERO }
    }

    pub async fn watch(mut self) {
        loop {
            for list in [
                "mirror",
                "market?span_s=60",
                "answers",
                "parties?list=servers",
                "parties?list=watchers",
            ] {
                self.read(list).await;
            }
            self.open_last_game().await;
            sleep(REFRESH).await;
        }
    }

    async fn open_last_game(&mut self) -> Option<Value> {
        let number = self.read("answers?list=overturned").await?["rows"][0]["number"].as_u64()?;
        let answer = self.read(&format!("answers/{number}")).await?;
        let challenger = answer["games"][0]["challenger"]["key"].as_str()?;
        self.read(&format!("answers/{number}/games/{challenger}")).await
    }

    async fn read(&mut self, path: &str) -> Option<Value> {
        let started = Instant::now();
        let body = http::get::<Value>(self.explorer, &format!("/api/{path}")).await;
        let body = body.ok().filter(|body| body["error"].is_null());
        *if body.is_some() { &mut self.served } else { &mut self.failed } += 1;
        self.slowest = self.slowest.max(started.elapsed());
        body
    }
}

impl Drop for Viewer {
    fn drop(&mut self) {
        let Self { served, failed, slowest, .. } = self;
        eprintln!(
            "the explorer served {served} requests and failed {failed}; the slowest took {slowest:.0?}"
        );
    }
}
