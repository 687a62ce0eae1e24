//! How long a buyer waits for a server's next message.
//!
//! Silence is timed in log time. While the judge is away no server can get a receipt, and turning to another
//! would only make one of them work for nothing. But log time also stands still under a judge that serves, as it
//! does after an upgrade. A server then has as long in real time. However slowly log time runs, no wait is much longer.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use tollgate_protocol::LogTime;

use super::buying::Moment;

/// How long the judge may stand still before the user is told so.
pub(crate) const JUDGE_PATIENCE: Duration = Duration::from_secs(30);
/// How long it then has to show that it serves.
const LAST_CHANCE: Duration = Duration::from_secs(5);

/// How long a purchase waits for one reply of a judge that serves other reads meanwhile.
pub(super) const LONGEST_READ: Duration = Duration::from_secs(300);

/// Log time stands still or crawls, and there is no reason to wait on.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Standstill;

/// Gives `message`, or none if the `clock` reaches the `deadline` first. `read` asks the judge anything.
pub(super) async fn wait_for<T, Read: Future>(
    message: impl Future<Output = T>,
    deadline: Moment,
    clock: impl Fn() -> LogTime,
    read: impl Fn() -> Read,
) -> Result<Option<T>, Standstill> {
    let mut message = pin!(message);
    let mut now = clock();
    let mut judge_seen_at = Instant::now();
    while now < deadline.log {
        if let Ok(message) = timeout(Duration::from_secs(1), &mut message).await {
            return Ok(Some(message));
        }
        if Instant::now().into_std() > deadline.real + JUDGE_PATIENCE {
            // If it is this process that has stood still, the message or the time is about to be read.
            return match timeout(LAST_CHANCE, &mut message).await {
                Err(_) if clock() < deadline.log => Err(Standstill),
                message => Ok(message.ok()),
            };
        }
        if clock() > now {
            (now, judge_seen_at) = (clock(), Instant::now());
        } else if judge_seen_at.elapsed() > JUDGE_PATIENCE {
            if Instant::now().into_std() > deadline.real
                || timeout(LAST_CHANCE, read()).await.is_err()
            {
                return Err(Standstill);
            }
            judge_seen_at = Instant::now();
        }
    }
    Ok(None)
}

#[tokio::test(start_paused = true)]
async fn a_slow_server_has_its_time_while_log_time_stands_still_under_a_judge_that_serves() {
    let after = |seconds| tokio::time::sleep(Duration::from_secs(seconds));
    let wait = |server_s, judge_s| {
        wait_for(
            after(server_s),
            Moment { log: LogTime(0), real: Instant::now().into_std() }.after(100_000),
            || LogTime(0),
            move || after(judge_s),
        )
    };
    assert_eq!(wait(99, 0).await, Ok(Some(())));
    assert_eq!(wait(140, 0).await, Err(Standstill));
    assert_eq!(wait(40, 3600).await, Err(Standstill));
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_crawls_does_not_stretch_a_wait() {
    let start = Instant::now();
    let clock = || LogTime(start.elapsed().as_secs());
    let deadline = Moment { log: LogTime(0), real: Instant::now().into_std() }.after(100_000);
    let ended = wait_for(std::future::pending::<()>(), deadline, clock, async || ()).await;
    assert_eq!((ended, start.elapsed().as_secs()), (Err(Standstill), 136));
}
