//! What the end of an order says of its server, and of whether to order again.

use std::time::Duration;

use tollgate_protocol::Decline;

use super::{Bought, Failure, Service};

/// How long to wait for a server that has not said how long.
pub const PAUSE: Duration = Duration::from_millis(250);

/// Which of two servers lied, when their tokens diverge, is for a watcher to find. The one that broke
/// off has been blamed for that already.
pub fn service(result: &Result<Bought, Failure>, has_streamed: bool) -> Service {
    match result {
        Ok(_) => Service::Sold,
        Err(
            Failure::JudgeAway
            | Failure::Spent { .. }
            | Failure::Diverged
            | Failure::Declined(Decline::Unfunded { .. }),
        ) => Service::Excused,
        Err(Failure::Declined(
            Decline::Busy { .. }
            | Decline::Capped { .. }
            | Decline::Expiring { .. }
            | Decline::TooLarge(_),
        )) if !has_streamed => Service::Declined,
        Err(_) => Service::Failed,
    }
}

pub fn retry_after(failure: &Failure) -> Option<Duration> {
    match failure {
        Failure::Unserved | Failure::Declined(Decline::Expiring { .. }) => Some(PAUSE),
        Failure::Declined(decline) => decline.retry_after().map(|wait| wait.max(PAUSE / 10)),
        _ => None,
    }
}

/// Which of several servers' failures to report: first those that waiting will cure.
pub fn rank(failure: &Failure) -> u8 {
    match failure {
        Failure::Declined(Decline::Capped { .. }) => 0,
        Failure::Declined(Decline::Busy { .. }) => 1,
        Failure::Declined(Decline::Unfunded { .. }) => 2,
        // It ends the purchase, so it counts only if every server says so.
        Failure::Declined(Decline::TooLarge(_)) => 5,
        Failure::Declined(_) => 3,
        _ => 4,
    }
}
