//! How fast each server has lately sold to this gateway, for the requests that sort by that.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::PartyKey;

use super::Directory;

/// After this long a server counts as unmeasured, and so gets another chance.
const BELIEVED_FOR: Duration = Duration::from_secs(300);
/// The latest sale counts for one part in so many.
const SMOOTHING: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub first_token: Duration,
    /// A whole sale's time, by its output's tokens.
    pub each_token: Duration,
    measured_at: Instant,
}

impl Pace {
    pub fn is_recent(&self) -> bool {
        self.measured_at.elapsed() < BELIEVED_FOR
    }
}

/// Times one purchase. Clones are the same watch.
#[derive(Clone, Debug)]
pub struct Stopwatch {
    pub(super) directory: Directory,
    pub(super) first_token_after: Arc<OnceLock<Duration>>,
    /// Who has sold it, and how long that took.
    pub(super) sale: Arc<OnceLock<(PartyKey, Duration)>>,
}

impl Stopwatch {
    /// The purchase has ended with so many `tokens`.
    pub fn stop(self, tokens: u32) {
        let Some(&(server, took)) = self.sale.get() else { return };
        let mut state = self.directory.state.lock();
        let Some(entry) = state.entries.get_mut(&server) else { return };
        let latest = Pace {
            first_token: self.first_token_after.get().map_or(took, |&it| it.min(took)),
            each_token: took / tokens.max(1),
            measured_at: Instant::now(),
        };
        let earlier = entry.pace.filter(Pace::is_recent).unwrap_or(latest);
        let blend = |part: fn(Pace) -> Duration| {
            (part(earlier) * (SMOOTHING - 1) + part(latest)) / SMOOTHING
        };
        let (first_token, each_token) = (blend(|it| it.first_token), blend(|it| it.each_token));
        entry.pace = Some(Pace { first_token, each_token, ..latest });
    }
}
