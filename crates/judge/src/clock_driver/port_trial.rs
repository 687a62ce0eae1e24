//! Whether a follower can connect to its own port. It tries only while its leader seeks an heir.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// For how long a request for a trial stands, and its result.
const FRESH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct PortTrial {
    asked_at: Mutex<Option<Instant>>,
    passed_at: Mutex<Option<Instant>>,
}

impl PortTrial {
    /// A port that takes longer would hold log time back if its replica led.
    pub const TIMEOUT: Duration = Duration::from_millis(300);

    pub fn ask(&self) {
        *self.asked_at.lock() = Some(Instant::now());
    }

    pub fn is_asked_for(&self) -> bool {
        self.asked_at.lock().is_some_and(|at| at.elapsed() < FRESH)
    }

    pub fn handle_result(&self, has_passed: bool) {
        *self.passed_at.lock() = has_passed.then(Instant::now);
    }

    pub fn has_passed(&self) -> bool {
        self.passed_at.lock().is_some_and(|at| at.elapsed() < FRESH)
    }
}
