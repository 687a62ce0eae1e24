//! A replica that has been frozen may have been replaced meanwhile.
//!
//! The [roster](crate::recovery::fencing) shuts out one predecessor or two, since any quorum has a third
//! replica that knows of the successor. But three that a salvage has given up are a quorum of their own.
//! So a replica that finds that it has stalled takes no append and gives no vote until its place is
//! *confirmed*. To Raft, the pause only lasts longer.
//!
//! Its place is confirmed by an answer from one confirmed peer, or from all four peers. Failing that, it
//! waits for as long as any peer refuses its calls, and a few seconds for silent peers, which may be dead.
//! A replica that is refused, and also hears of the operator's `replace`,
//! [gives way](crate::recovery::fencing::Roster::give_way) for good.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};
use tollgate_wire::REPLICAS;

use crate::ReplicaId;
use crate::consensus::peer::{Peers, others};

/// How often the clocks are read, so that a gap between two readings means a stall.
const BEAT: Duration = Duration::from_millis(250);
/// `operator replace` takes a replica for lost only after this long a silence.
const STALL: Duration = Duration::from_secs(2);
/// Time to find that a connection has died in the stall, and to make another.
const WAIT_FOR_SILENT: Duration = Duration::from_secs(3);
/// The pause between two questions to one peer.
const PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct StallGuard {
    /// The monotonic clock stands still while its host is suspended, so the wall clock is read too.
    wall_clock_s: Option<fn() -> u64>,
    stalls: Mutex<Stalls>,
    changed: Notify,
}

struct Stalls {
    /// When this process last looked, by both clocks.
    seen_at: Instant,
    seen_at_s: u64,
    count: u64,
    /// The `count` at which its place was last confirmed.
    confirmed_after: u64,
}

impl StallGuard {
    pub fn new(wall_clock_s: Option<fn() -> u64>) -> Arc<Self> {
        let seen_at_s = wall_clock_s.map_or(0, |read| read());
        let stalls = Stalls { seen_at: Instant::now(), seen_at_s, count: 0, confirmed_after: 0 };
        Arc::new(Self { wall_clock_s, stalls: stalls.into(), changed: Notify::new() })
    }

    /// It reads the clocks itself, since a message may be the first thing to run after a stall.
    pub fn is_confirmed(&self) -> bool {
        let mut stalls = self.stalls.lock();
        let (now, now_s) = (Instant::now(), self.wall_clock_s.map_or(0, |read| read()));
        if now >= stalls.seen_at + STALL || now_s.saturating_sub(stalls.seen_at_s) > STALL.as_secs()
        {
            stalls.count += 1;
            self.changed.notify_waiters();
        }
        (stalls.seen_at, stalls.seen_at_s) = (now, now_s);
        stalls.confirmed_after == stalls.count
    }

    pub async fn wait_until_confirmed(&self) {
        self.wait_for(true).await;
    }

    async fn wait_for(&self, is_confirmed: bool) {
        while self.is_confirmed() != is_confirmed {
            let changed = self.changed.notified();
            if self.is_confirmed() != is_confirmed {
                changed.await;
            }
        }
    }

    pub async fn run(self: Arc<Self>, id: ReplicaId, peers: Peers) {
        let beat = async {
            loop {
                sleep(BEAT).await;
                self.is_confirmed();
            }
        };
        let confirm = async {
            loop {
                self.wait_for(false).await;
                let stalls = self.stalls.lock().count;
                tracing::info!("it has stalled, and asks its peers whether it has been replaced");
                ask_peers(id, &peers).await;
                self.stalls.lock().confirmed_after = stalls;
                self.changed.notify_waiters();
            }
        };
        join(beat, confirm).await;
    }
}

/// Returns once the place of replica `id` is confirmed. A peer that answers at all lists this process as its replica's latest.
async fn ask_peers(id: ReplicaId, peers: &Peers) {
    let ask = |peer| {
        let answers = stream::unfold(None, move |pause| async move {
            if let Some(pause) = pause {
                sleep(pause).await;
            }
            Some(((peer, peers.is_sure(peer).await), Some(PAUSE)))
        });
        answers.boxed()
    };
    let mut answers = stream::select_all(others(id).map(ask));
    let (mut answered, mut deadline) = (BTreeSet::new(), Instant::now() + WAIT_FOR_SILENT);
    while answered.len() < REPLICAS - 1
        && let Ok(Some((peer, answer))) = timeout_at(deadline, answers.next()).await
    {
        match answer.as_ref().map_err(io::Error::kind) {
            Ok(true) => return,
            Ok(false) => _ = answered.insert(peer),
            Err(ErrorKind::PermissionDenied) => deadline = Instant::now() + WAIT_FOR_SILENT,
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::BoxStream;
    use tokio::time::{advance, timeout};

    use super::*;
    use crate::host::{Link, Network};
    use crate::proto::{Request, Response, response};

    type Answer = Result<bool, ErrorKind>;

    const CONFIRMED: Answer = Ok(true);
    const STALL_GUARD: Answer = Ok(false);
    const DEAD: Answer = Err(ErrorKind::Other);
    const REFUSES: Answer = Err(ErrorKind::PermissionDenied);

    struct Canned([Answer; 4]);

    impl Network for Canned {
        fn exchange(
            &self,
            peer: ReplicaId,
            _: Link,
            _: BoxStream<'static, Request>,
        ) -> BoxStream<'static, io::Result<Response>> {
            let kind = self.0[peer as usize].map(|it| Some(response::Kind::IsSure(it)));
            let response = kind.map(|kind| Response { kind, ..Response::default() });
            stream::iter([response.map_err(io::Error::from)]).boxed()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_costs_a_wait_only_if_no_peer_is_confirmed_and_one_does_not_answer() {
        for (answers, wait) in [
            ([DEAD, REFUSES, STALL_GUARD, CONFIRMED], Some(Duration::ZERO)),
            ([STALL_GUARD; 4], Some(Duration::ZERO)),
            ([STALL_GUARD, STALL_GUARD, STALL_GUARD, DEAD], Some(WAIT_FOR_SILENT)),
            ([STALL_GUARD, STALL_GUARD, STALL_GUARD, REFUSES], None),
        ] {
            let stall_guard = StallGuard::new(None);
            tokio::spawn(stall_guard.clone().run(4, Peers::new(Arc::new(Canned(answers)))));
            sleep(5 * STALL).await;
            assert!(stall_guard.is_confirmed());
            advance(STALL).await;
            let woke_at = Instant::now();
            let sure = timeout(20 * WAIT_FOR_SILENT, stall_guard.wait_until_confirmed()).await;
            assert_eq!(sure.ok().map(|()| woke_at.elapsed()), wait, "{answers:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_that_only_the_wall_clock_shows_counts_too() {
        thread_local!(static NOW_S: std::cell::Cell<u64> = const { std::cell::Cell::new(100) });
        let stall_guard = StallGuard::new(Some(|| NOW_S.get()));
        let is_confirmed_at = |now_s| {
            NOW_S.set(now_s);
            stall_guard.is_confirmed()
        };
        assert_eq!([101, 50, 52, 55].map(is_confirmed_at), [true, true, true, false]);
    }
}
