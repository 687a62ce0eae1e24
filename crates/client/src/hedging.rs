//! Sending work another way when it is late.
//!
//! Heartbeats show that a replica is alive, and not that it does this client's work: a path may
//! lose large packets, a follower's way to the leader may be stuck, and its reads may be flooded.
//! So each kind of work is timed by itself. It is **late** at a replica that has answered none of
//! that kind for a *patience* of log time. While the replica heartbeats, a quarter of real time counts
//! too: the clock may be waiting for this very work, at a replica that will never do it.
//!
//! Late work is not given up, since it may be nearly done. A **spare** copy goes through another
//! replica, and one more after each further patience. The first answer counts. If that is a spare's,
//! the replicas that it outran are **shunned**, which moves the rest of their work too.
//!
//! A judge that is only overloaded gets few copies. Only one request of each kind has spares at a time,
//! they keep to their connections' credit, and the patience grows to twice what the last answer took, for
//! a while. Work that has waited longer than that is stuck, and tries the other ways briskly.

use std::pin::pin;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_protocol::TrafficClass;
use tollgate_wire::ReplicaId;

use crate::lock;
use crate::routes::{Route, Router};
use crate::timings::{Moment, UnderWay, Work};

const LOOKS_PER_PATIENCE: u32 = 4;

impl Router {
    /// The first answer to `first`, which goes to `replica` in `term`, or to a `spare` of it. With none, the
    /// work should be sent afresh.
    pub(crate) async fn with_spares<T, F: Future<Output = Option<T>>>(
        &self,
        work: Work,
        replica: ReplicaId,
        term: u64,
        first: impl Future<Output = Option<T>>,
        spare: impl Fn(Route) -> F,
    ) -> Option<T> {
        let began = self.moment();
        let mut first = pin!(self.timed(work, replica, first).fuse());
        let turn = async {
            loop {
                until(self.timings.patience(work), || self.is_late(work, replica, began)).await;
                let spare_at = self.timings.kinds[work.index()].spare_at.lock().await;
                if *spare_at > Instant::now() {
                    sleep_until(*spare_at).await;
                }
                if self.is_late(work, replica, began) {
                    return spare_at;
                }
            }
        };
        let mut spare_at = tokio::select! {
            biased;
            answer = &mut first => return answer,
            spare_at = turn => spare_at,
        };

        self.timings.edit(work, replica, |wait| wait.tried_at = Some(Instant::now()));
        let go_by = async |way: ReplicaId| {
            let _wanted = self.want(way);
            let answer = self.timed(work, way, spare(self.spare_route(way).await)).await;
            (way, answer)
        };
        let mut election = pin!(self.term_ends(term));
        // The replicas that have it, in the order in which they got it.
        let mut ways = vec![replica];
        let mut spares = FuturesUnordered::new();
        let (mut is_first_open, least) = (true, self.timings.least_patience(work));
        loop {
            if let Some(way) = self.next_way(work, &ways) {
                tracing::debug!(late = replica, way, "sending late work another way too");
                ways.push(way);
                spares.push(Box::pin(go_by(way)));
            }
            *spare_at = Instant::now() + self.timings.patience(work);
            let sent = self.moment();
            loop {
                let is_due = move || {
                    let is_stuck = self.has_passed(self.timings.slowness(work), began);
                    let pause = if is_stuck { least } else { self.timings.patience(work) };
                    self.has_passed(pause, sent)
                        && (!is_first_open || self.is_late(work, replica, began))
                };
                let (way, answer) = tokio::select! {
                    biased;
                    answer = &mut first => {
                        is_first_open = false;
                        (replica, answer)
                    }
                    Some(ended) = spares.next() => ended,
                    () = &mut election => return None,
                    () = until(least, is_due) => break,
                };
                if answer.is_none() {
                    ways.retain(|&it| it != way);
                } else if way != replica {
                    let earlier = ways.iter().copied().take_while(|&it| it != way);
                    self.shun(earlier.chain([replica]), Some(way));
                    *spare_at = Instant::now();
                }
                if answer.is_some() || ways.is_empty() {
                    return answer;
                }
            }
        }
    }

    /// Notes how `attempt` gets on at `replica`.
    async fn timed<T>(
        &self,
        work: Work,
        replica: ReplicaId,
        attempt: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        let (timings, began) = (&self.timings, self.moment());
        let pause = Duration::from_millis(work.least_patience_ms(timings.window_ms));
        timings.edit(work, replica, |wait| {
            let was_idle =
                wait.under_way == 0 && wait.left_at.is_none_or(|at| at.elapsed() > pause);
            wait.since = wait.since.filter(|_| !was_idle).or(Some(began));
            wait.under_way += 1;
        });
        let _under_way = UnderWay(timings, work, replica);
        let answer = attempt.await?;
        let now = self.moment();
        timings.edit(work, replica, |wait| {
            wait.since = (wait.under_way > 1).then_some(now);
            wait.tried_at = None;
        });
        // A replica that is working through more urgent batches has not passed these over.
        for class in
            TrafficClass::ALL.into_iter().filter(|&it| matches!(work, Work::Batch(own) if own < it))
        {
            timings
                .edit(Work::Batch(class), replica, |wait| wait.since = wait.since.and(Some(now)));
        }
        *lock(&timings.kinds[work.index()].last_answer) = (now.since(began), now.1);
        Some(answer)
    }

    /// A query is also late if others keep passing it. For batches, the connection sees to that.
    fn is_late(&self, work: Work, replica: ReplicaId, began: Moment) -> bool {
        let since = self.timings.edit(work, replica, |wait| wait.since).unwrap_or(began);
        let window = Duration::from_millis(self.timings.window_ms);
        // If log time stands still beside a silent replica, this machine or the whole judge has stalled.
        let has_passed = |span, since: Moment| {
            let has_clock_run = Duration::from_millis(self.now().since(since.0)) >= span;
            self.has_passed(span, since) && (has_clock_run || self.hears(replica))
        };
        has_passed(self.timings.patience(work), since)
            || (work == Work::Query && has_passed(window, began))
    }

    /// The replica that has gone longest without failing this work. Then one that is connected.
    fn next_way(&self, work: Work, taken: &[ReplicaId]) -> Option<ReplicaId> {
        let leader = self.leader();
        let rank = |&replica: &ReplicaId| {
            let tried_at = self.timings.edit(work, replica, |wait| wait.tried_at);
            let is_second_best = (Some(replica) == leader) != work.prefers_leader();
            (tried_at, !self.is_connected(replica), is_second_best)
        };
        let way = self.order.iter().copied().filter(|it| !taken.contains(it)).min_by_key(rank)?;
        self.timings.edit(work, way, |wait| wait.tried_at = Some(Instant::now()));
        Some(way)
    }

    fn moment(&self) -> Moment {
        Moment(self.now(), Instant::now())
    }

    /// On both clocks, since log time is told in steps of up to a rest.
    fn has_passed(&self, span: Duration, since: Moment) -> bool {
        since.1.elapsed() >= span && self.moment().since(since) >= span
    }
}

/// Waits for `holds` by polling, since following the clock would make every heartbeat quick.
async fn until(patience: Duration, holds: impl Fn() -> bool) {
    while !holds() {
        sleep(patience / LOOKS_PER_PATIENCE).await;
    }
}
