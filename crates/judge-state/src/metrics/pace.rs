//! Whether log time has lately kept up with real time.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::LogTime;

const PERIOD: Duration = Duration::from_millis(500);

/// The pace of log time, as one replica applies the log.
#[derive(Default)]
pub struct Pace(Mutex<Option<Sample>>);

struct Sample {
    at: Instant,
    log_time: LogTime,
    was_slow: bool,
}

impl Pace {
    /// An entry has been applied, and has left log time at `log_time`.
    pub fn note(&self, log_time: LogTime) {
        let at = Instant::now();
        let mut last = self.0.lock();
        let last = last.get_or_insert(Sample { at, log_time, was_slow: false });
        if at - last.at >= PERIOD {
            let gained = Duration::from_millis(log_time.since(last.log_time));
            *last = Sample { at, log_time, was_slow: gained < (at - last.at) * 3 / 4 };
        }
    }

    /// Whether it was under three quarters in the last period.
    pub fn is_slow(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|it| it.was_slow)
    }
}
