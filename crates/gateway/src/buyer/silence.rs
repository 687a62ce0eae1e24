//! How long a buyer waits for a server's next message.
//!
//! Silence is timed in log time. While the judge is away no server can get a receipt, and turning to another
//! would only make one of them work for nothing. But log time also stands still under a judge that serves, as it
//! does after an upgrade. A server then has as long in real time.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use tollgate_protocol::LogTime;

/// How long the judge may stand still before the user is told so.
pub(crate) const JUDGE_PATIENCE: Duration = Duration::from_secs(30);
/// How long it then has to show that it serves.
const LAST_CHANCE: Duration = Duration::from_secs(5);

/// Log time does not advance, and there is no reason to wait on.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Standstill;

/// Gives `message`, or none if the `clock` reaches the `deadline` first. `read` asks the judge anything.
pub(super) async fn wait_for<T, Read: Future>(
    message: impl Future<Output = T>,
    deadline: LogTime,
    clock: impl Fn() -> LogTime,
    read: impl Fn() -> Read,
) -> Result<Option<T>, Standstill> {
    let mut message = pin!(message);
    let mut now = clock();
    let began = Instant::now();
    let allowed = Duration::from_millis(deadline.since(now));
    let mut judge_seen_at = began;
    while now < deadline {
        if let Ok(message) = timeout(Duration::from_secs(1), &mut message).await {
            return Ok(Some(message));
        }
        if clock() > now {
            (now, judge_seen_at) = (clock(), Instant::now());
        } else if judge_seen_at.elapsed() > JUDGE_PATIENCE {
            if began.elapsed() > allowed || timeout(LAST_CHANCE, read()).await.is_err() {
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
        wait_for(after(server_s), LogTime(100_000), || LogTime(0), move || after(judge_s))
    };
    assert_eq!(wait(99, 0).await, Ok(Some(())));
    assert_eq!(wait(140, 0).await, Err(Standstill));
    assert_eq!(wait(40, 3600).await, Err(Standstill));
}
