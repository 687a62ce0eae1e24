//! Five real replica processes, disturbed while parties write to them and read from them.
//!
//! Each test ends with an audit of all that the parties were told. Waiting is always for a
//! condition; the only sleeps are the lengths of faults.

mod ci;
mod disks;
mod founding;
mod heads;
mod history;
mod input;
mod judges;
mod losses;
mod moves;
mod operator;
mod pauses;
mod pruning;
mod releases;
mod tokens;
mod traffic;
mod upkeep;

use std::time::Duration;

/// Far longer than anything takes on a busy machine. It turns a hang into a failure.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Waits until `probe` finds something.
async fn until<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let polling = async {
        loop {
            if let Some(found) = probe().await {
                return found;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    patiently(what, polling).await
}

async fn patiently<T>(what: &str, future: impl Future<Output = T>) -> T {
    let outcome = tokio::time::timeout(TIMEOUT, future).await;
    outcome.unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}
