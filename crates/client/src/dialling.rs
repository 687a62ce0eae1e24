//! Opening and closing connections as the [`Pool`] says.
//!
//! Open connections may work when no new one can be made, as when names do not resolve. So one that has
//! fallen silent is kept until the client has a better, and is used again if it speaks.
//! A call that is slow is kept in the same way, while others are tried: on a slow link they all are.
//! Both are also kept for any further connection that the pool wants, as for a second replica's word.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, poll_fn};
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until, timeout};
use tollgate_protocol::GameParams;
use tollgate_wire::{Dial, Judge, Pace, ReplicaId, Unavailable};

use crate::listening::{Ending, listen};
use crate::pool::Pool;
use crate::routes::Router;

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// How much longer a call goes on in the background. A replica allows a handshake no more.
const LATE_DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// A new connection is preferred to one that has been silent, if it can be had so soon.
const REDIAL_TIMEOUT: Duration = Duration::from_millis(500);
/// A replica is reported once for each outage, and not if it is only slow to start.
const FAILURES_TO_REPORT: u32 = 3;

/// What a client keeps for one replica.
#[derive(Default)]
struct Slot {
    /// It is here until its task has ended, so a connection is gone before the next is dialled.
    task: Option<AbortHandle>,
    failures: u32,
    /// The connection that has fallen silent, until it speaks or breaks.
    silent: Option<Awaited>,
    /// The oldest call that is still unanswered.
    late: Option<Awaited>,
    /// What either has given, until the next connection begins.
    woken: Option<Dialled>,
}

type Awaited = BoxFuture<'static, Option<Dialled>>;

struct Dialled {
    judge: Arc<dyn Judge>,
    /// How long it took to make, or two of its round trips. A first heartbeat may be as slow.
    dial_time: Duration,
}

/// How a connection has ended.
enum Ended {
    Closed,
    Silent(Dialled),
    Refused(Unavailable),
    Unanswered(Awaited),
}

/// Keeps the connections that `router` needs, for ever.
pub(crate) async fn keep_connections(
    network: Arc<dyn Dial>,
    router: Arc<Router>,
    settings: GameParams,
    seed: u64,
) {
    let mut pool = Pool::new(router.order.clone(), &settings, seed, Instant::now());
    let mut slots = Vec::from_iter(router.order.iter().map(|_| Slot::default()));
    let mut connections = JoinSet::new();
    loop {
        let ((looks, needs), now) = (router.look(), Instant::now());
        let is_served = looks.iter().flatten().any(|look| look.is_good && !look.is_in_doubt);
        for ((replica, slot), look) in (0..).zip(&mut slots).zip(&looks) {
            if look.is_some() || is_served && !pool.is_wanted(replica) {
                (slot.silent, slot.late, slot.woken) = (None, None, None);
            } else if slot.woken.is_some() && slot.task.is_none() {
                pool.open(replica, now);
            }
        }
        let again_at = pool.update(&looks, needs, now);
        router.is_spreading.store(pool.is_busy(now), Relaxed);
        for (replica, slot) in (0..).zip(&mut slots) {
            match (&slot.task, pool.is_open(replica)) {
                (None, true) => {
                    let life =
                        live(replica, slot.woken.take(), network.clone(), router.clone(), settings);
                    slot.task = Some(connections.spawn(life));
                }
                (Some(task), false) => task.abort(),
                _ => {}
            }
        }
        let ended = tokio::select! {
            biased;
            Some(ended) = connections.join_next_with_id() => ended,
            () = router.changed.notified() => continue,
            () = poll_fn(|context| poll_awaited(&mut slots, context)) => continue,
            Some(()) = OptionFuture::from(again_at.map(sleep_until)) => continue,
        };
        let id = ended.as_ref().map_or_else(|error| error.id(), |(id, _)| *id);
        let is_its =
            |(_, slot): &(_, &mut Slot)| slot.task.as_ref().is_some_and(|it| it.id() == id);
        let (replica, slot) =
            (0..).zip(&mut slots).find(is_its).expect("every connection has a slot");
        pool.handle_failure(replica, Instant::now());
        slot.handle_end(replica, ended.map_or(Ended::Closed, |(_, ended)| ended));
    }
}

/// Is ready when a silent connection or a late call has come to something, or to nothing.
fn poll_awaited(slots: &mut [Slot], context: &mut Context) -> Poll<()> {
    for Slot { silent, late, woken, .. } in slots {
        for awaited in [silent, late] {
            if let Some(Poll::Ready(dialled)) = awaited.as_mut().map(|it| it.poll_unpin(context)) {
                *awaited = None;
                *woken = dialled.or(woken.take());
                return Poll::Ready(());
            }
        }
    }
    Poll::Pending
}

impl Slot {
    fn handle_end(&mut self, replica: ReplicaId, ended: Ended) {
        self.task = None;
        let error = match ended {
            Ended::Closed => None,
            Ended::Silent(dialled) => {
                let mut heartbeats = dialled.judge.heartbeats(Pace::Resting);
                let wake = async move {
                    let asked_at = Instant::now();
                    heartbeats.next().await?;
                    // Its link may have become slow.
                    let dial_time = LATE_DIAL_TIMEOUT.min(2 * asked_at.elapsed());
                    Some(Dialled { dial_time, ..dialled })
                };
                self.silent = Some(wake.boxed());
                None
            }
            Ended::Refused(error) => Some(error),
            Ended::Unanswered(call) => {
                self.late.get_or_insert(call);
                Some(Unavailable("it does not answer".into()))
            }
        };
        self.failures = if error.is_none() { 0 } else { self.failures.saturating_add(1) };
        if let (Some(error), FAILURES_TO_REPORT) = (error, self.failures) {
            tracing::warn!(replica, %error, "a judge replica is out of reach; still trying");
        }
    }
}

/// The whole life of one connection: a new one, or else the `woken` one.
async fn live(
    replica: ReplicaId,
    woken: Option<Dialled>,
    network: Arc<dyn Dial>,
    router: Arc<Router>,
    settings: GameParams,
) -> Ended {
    let patience = if woken.is_some() { REDIAL_TIMEOUT } else { DIAL_TIMEOUT };
    let dialled_at = Instant::now();
    let connect = move |judge| Dialled { judge, dial_time: dialled_at.elapsed() };
    let mut call = network.dial(replica).map_ok(connect);
    let dialled = match (timeout(patience, &mut call).await, woken) {
        (Ok(Ok(dialled)), _) | (_, Some(dialled)) => dialled,
        (Ok(Err(error)), None) => return Ended::Refused(error),
        (Err(_), None) => {
            let late = timeout(LATE_DIAL_TIMEOUT, call);
            return Ended::Unanswered(late.map(|it| it.ok()?.ok()).boxed());
        }
    };
    drop(call);
    let Dialled { judge, dial_time } = &dialled;
    match listen(replica, judge.clone(), *dial_time, &router, &settings).await {
        Ending::Broken => Ended::Closed,
        Ending::Silent => Ended::Silent(dialled),
    }
}
