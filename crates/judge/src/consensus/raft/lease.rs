//! How long a leader may go without hearing from a quorum, which follows from the distance between replicas.
//!
//! A leader that can send but not hear must fall quiet, or nobody would replace it. `openraft` can see to
//! that, but only with a fixed lease that is also its election timeout. So the lease is kept here.

use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::handle::Raft;
use super::types::Commands;
use crate::metrics::Metrics;

/// The lease of replicas on one site, and how long any follower stays loyal after it last heard from its
/// leader. It then waits from half as long to as long again, so an election starts 0.6 to 0.8 s after a
/// leader falls silent, and there is time for a split vote within 1.5 s.
pub const SHORTEST_LEASE: Duration = Duration::from_millis(400);
pub const HEARTBEAT: Duration = Duration::from_millis(100);
/// What a lease leaves for a busy machine.
const SLACK: Duration = Duration::from_millis(200);
/// The longest that a distant leader goes without an entry. A read waits for the next too.
const LONGEST_GAP: Duration = Duration::from_millis(45);
/// A longer round trip is taken for a fault, so that no peer can stretch the lease without limit.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(350);

#[derive(Clone)]
pub(crate) struct LeaderLease {
    meters: Arc<Metrics>,
    /// The last term in which this replica has led, and when it sent the last message that a quorum answered.
    renewed: watch::Sender<(u64, Instant)>,
}

impl LeaderLease {
    pub fn new(meters: Arc<Metrics>) -> Self {
        Self { meters, renewed: watch::Sender::new((0, Instant::now())) }
    }

    pub fn length(&self) -> Duration {
        SHORTEST_LEASE.max(self.oldest_heartbeat() + SLACK)
    }

    /// The age that the last answered heartbeat reaches. Only one is in flight at a time.
    fn oldest_heartbeat(&self) -> Duration {
        let round_trip = Duration::from_micros(self.meters.peer_round_trip_us.get());
        HEARTBEAT + 2 * round_trip.min(LONGEST_ROUND_TRIP)
    }

    /// Raft dates an append from before it waited out a quiet spell. A lease that began then has run out
    /// already, and would only put the leader back at the start of another quiet spell.
    ///
    /// An answer must also come within the shortest lease, since Raft takes no entry on a later one. A leader
    /// that far from its quorum would keep its followers loyal, and commit nothing.
    pub(super) fn renew(&self, term: u64, at: Instant) {
        if at.elapsed() < SHORTEST_LEASE {
            self.renewed.send_modify(|renewed| *renewed = (term, at).max(*renewed));
        }
    }

    /// Waits until the leader of `term` may send an append or a heartbeat. Its first starts its lease.
    pub(super) async fn wait_to_send(&self, term: u64) {
        if self.renewed.borrow().0 < term {
            self.renew(term, Instant::now());
        }
        let mut renewed = self.renewed.subscribe();
        loop {
            let age = renewed.borrow_and_update().1.elapsed();
            let Some(left) = quiet_for(self.length(), age) else { return };
            let _ = timeout(left, renewed.changed()).await;
        }
    }

    /// Keeps the lease from ageing while this process does not run, or its clock jumps, or it has yet to
    /// `resume` after that. It could have heard no answer meanwhile. If its followers have elected no other
    /// leader, to fall quiet would only make them.
    pub async fn pass_over_stalls<F: Future>(self, resume: impl Fn() -> F) {
        loop {
            let due_at = Instant::now() + HEARTBEAT / 2;
            sleep_until(due_at).await;
            resume().await;
            let lost = due_at.elapsed();
            if lost > HEARTBEAT {
                self.renewed.send_modify(|(_, at)| *at = Instant::now().min(*at + lost));
            }
        }
    }

    /// Raft itself takes no entry after the shortest lease. Entries renew that too, and many can be in
    /// flight. So while heartbeats are too slow for it, a leader whose log stands still appends empty ones.
    pub async fn keep_entries_flowing(self, raft: Raft) {
        let mut metrics = raft.metrics();
        loop {
            if self.oldest_heartbeat() + SLACK / 2 <= SHORTEST_LEASE {
                sleep(SHORTEST_LEASE).await;
                continue;
            }
            let last = metrics.borrow_watched().last_log_index;
            let grown = async {
                while metrics.borrow_watched().last_log_index == last {
                    metrics.changed().await.ok()?;
                }
                Some(())
            };
            match timeout(LONGEST_GAP, grown).await {
                Ok(None) => return,
                Err(_) if raft.is_leader() => _ = raft.write(Commands::default()).await,
                _ => {}
            }
        }
    }
}

/// How much longer a leader stays quiet, `age` after its lease began. Once that has run out, the leader is
/// quiet for long enough to be replaced, and then calls for as long, since nobody else may be able to lead.
fn quiet_for(lease: Duration, age: Duration) -> Option<Duration> {
    let phase_us = 3 * lease.as_micros();
    let into_us = age.checked_sub(lease)?.as_micros() % (2 * phase_us);
    (into_us < phase_us).then(|| Duration::from_micros((phase_us - into_us) as u64))
}

#[test]
fn a_leader_whose_lease_has_run_out_is_quiet_and_calls_by_turns() {
    let left_ms =
        |age_ms| Some(quiet_for(SHORTEST_LEASE, Duration::from_millis(age_ms))?.as_millis());
    let expected = [None, Some(1200), Some(1), None, None, Some(1200)];
    assert_eq!([399, 400, 1599, 1600, 2799, 2800].map(left_ms), expected);
}

#[tokio::test(start_paused = true)]
async fn the_answer_to_an_append_that_was_held_back_does_not_silence_the_leader_again() {
    use futures::FutureExt;

    let lease = LeaderLease::new(Arc::default());
    lease.wait_to_send(1).await;
    sleep(2 * SHORTEST_LEASE).await;
    let made_at = Instant::now();
    lease.wait_to_send(1).await;
    assert!(made_at.elapsed() > SHORTEST_LEASE);
    lease.renew(1, made_at);
    assert!(lease.wait_to_send(1).now_or_never().is_some());
}
