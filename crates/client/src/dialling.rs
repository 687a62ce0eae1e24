//! Opening and closing lines as the [`Plan`] says.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until, timeout};
use tollgate_protocol::Settings;
use tollgate_wire::{Dial, ReplicaId, Unavailable};

use crate::listening::listen;
use crate::plan::Plan;
use crate::routes::Router;

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica is reported once for each outage, and not if it is only slow to start.
const FAILURES_TO_REPORT: u32 = 3;

/// What a client keeps for one replica.
#[derive(Default)]
struct Slot {
    /// It is here until its task has ended, so a line is gone before the next is dialled.
    task: Option<AbortHandle>,
    failures: u32,
}

/// Keeps the lines that `router` needs, for ever.
pub(crate) async fn keep_lines(
    network: Arc<dyn Dial>,
    router: Arc<Router>,
    settings: Settings,
    seed: u64,
) {
    let mut plan = Plan::new(router.order.clone(), &settings, seed, Instant::now());
    let mut slots = Vec::from_iter(router.order.iter().map(|_| Slot::default()));
    let mut lines = JoinSet::new();
    loop {
        let ((looks, needs), now) = (router.look(), Instant::now());
        let again_at = plan.update(&looks, needs, now);
        router.is_spreading.store(plan.is_busy(now), Relaxed);
        for (replica, slot) in (0..).zip(&mut slots) {
            match (&slot.task, plan.is_open(replica)) {
                (None, true) => {
                    let line = line(replica, network.clone(), router.clone(), settings);
                    slot.task = Some(lines.spawn(line));
                }
                (Some(task), false) => task.abort(),
                _ => {}
            }
        }
        let ended = tokio::select! {
            biased;
            Some(ended) = lines.join_next_with_id() => ended,
            () = router.changed.notified() => continue,
            Some(()) = OptionFuture::from(again_at.map(sleep_until)) => continue,
        };
        let id = ended.as_ref().map_or_else(|error| error.id(), |(id, _)| *id);
        let is_its =
            |(_, slot): &(_, &mut Slot)| slot.task.as_ref().is_some_and(|it| it.id() == id);
        let (replica, slot) = (0..).zip(&mut slots).find(is_its).expect("every line has a slot");
        plan.handle_failure(replica, Instant::now());
        slot.handle_end(replica, ended.map_or(Ok(()), |(_, dialled)| dialled));
    }
}

impl Slot {
    fn handle_end(&mut self, replica: ReplicaId, dialled: Result<(), Unavailable>) {
        self.task = None;
        self.failures = if dialled.is_ok() { 0 } else { self.failures.saturating_add(1) };
        if let (Err(error), FAILURES_TO_REPORT) = (dialled, self.failures) {
            tracing::warn!(replica, %error, "a judge replica is out of reach; still trying");
        }
    }
}

/// The whole life of one connection. It fails if there was none.
async fn line(
    replica: ReplicaId,
    network: Arc<dyn Dial>,
    router: Arc<Router>,
    settings: Settings,
) -> Result<(), Unavailable> {
    let dialled = timeout(DIAL_TIMEOUT, network.dial(replica)).await;
    let judge = dialled.map_err(|_| Unavailable("it does not answer".into()))??;
    listen(replica, judge, &router, &settings).await;
    Ok(())
}
