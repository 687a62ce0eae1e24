//! A connection to each replica, and to the upstream mirror, on which it hears what has been signed.
//!
//! Heads are tiny, so a mirror with an upstream hears the replicas too. That is how it sees a replica
//! that dissents alone, or an upstream that withholds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, select_all};
use futures::stream::{BoxStream, FuturesUnordered};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{Head, Signed, Snapshot, TERMS_PER_EPOCH};
use tollgate_wire::{Dial, Judge, LogPart, LogRequest, Pace, Pulse, ReplicaId};

use crate::QUORUM;
use crate::parts::Parts;
use crate::tally::Vote;

/// Heads come once a second, unless log time stands still.
pub const SILENCE: Duration = Duration::from_secs(5);
/// A replica sends its first pulse at once.
const FIRST_PULSE: Duration = Duration::from_secs(1);
const FIRST_REDIAL: Duration = Duration::from_millis(100);
const SLOWEST_REDIAL: Duration = Duration::from_secs(2);
/// About five times what a signature takes to check, so that no source can fill a core with them.
const TIME_PER_SIGNATURE: Duration = Duration::from_micros(250);

pub struct Sources {
    /// The upstream mirror first, if there is one.
    pub all: Vec<Source>,
    pub has_upstream: bool,
}

pub struct Source {
    /// Its place among them all.
    no: usize,
    network: Arc<dyn Dial>,
    replica: ReplicaId,
    line: watch::Sender<Option<Arc<dyn Judge>>>,
}

impl Sources {
    pub fn new(upstream: Option<Arc<dyn Dial>>, judge: Arc<dyn Dial>, seed: u64) -> Self {
        let (has_upstream, count) = (upstream.is_some(), judge.replicas());
        let replicas = (0..count).map(|turn| (judge.clone(), (seed % count + turn) % count));
        let all = upstream.map(|mirror| (mirror, 0)).into_iter().chain(replicas).enumerate();
        let source =
            |(no, (network, replica))| Source { no, network, replica, line: <_>::default() };
        Self { all: all.map(source).collect(), has_upstream }
    }

    /// The epoch of three replicas, unless they take long to agree on one. An
    /// upstream's word will not do: it has three signatures on the heads of any epoch that has been.
    pub async fn present_epoch(&self, parts: &Parts) -> Option<u64> {
        // An epoch has no head until its log time passes a whole second, but it has pulses.
        let epoch = |head: Head, pulse: Option<Pulse>| {
            Some(head.epoch().max(pulse.map_or(0, |it| it.term / TERMS_PER_EPOCH)))
        };
        self.agreed_epoch(parts, epoch).await
    }

    /// The same of three that name a leader, and so have applied all that they ever had.
    pub async fn working_epoch(&self, parts: &Parts) -> Option<u64> {
        let epoch = |head: Head, pulse: Option<Pulse>| {
            Some(head.epoch().max(pulse.filter(|it| it.leader.is_some())?.term / TERMS_PER_EPOCH))
        };
        self.agreed_epoch(parts, epoch).await
    }

    async fn agreed_epoch(
        &self,
        parts: &Parts,
        epoch: fn(Head, Option<Pulse>) -> Option<u64>,
    ) -> Option<u64> {
        let replicas = self.all.iter().skip(self.has_upstream.into());
        let mut answers: FuturesUnordered<_> = replicas.map(|it| it.standing(parts)).collect();
        let mut heard = BTreeSet::new();
        let agreeing = async {
            loop {
                let (replica, head, pulse) = answers.next().await?;
                let Some(epoch) = epoch(head, pulse) else { continue };
                heard.insert((epoch, replica));
                if heard.iter().filter(|it| it.0 == epoch).count() >= QUORUM {
                    return Some(epoch);
                }
            }
        };
        timeout(SILENCE, agreeing).await.ok()?
    }

    pub fn is_upstream(&self, source: &Source) -> bool {
        self.has_upstream && source.no == 0
    }

    pub fn replicas(&self) -> &[Source] {
        &self.all[self.has_upstream.into()..]
    }

    pub fn connected_replicas(&self) -> impl Iterator<Item = usize> {
        self.replicas().iter().filter(|it| it.is_connected()).map(|it| it.replica as usize)
    }

    /// Ends once a connection to a replica has been made or lost since this call.
    pub fn next_change(&self) -> impl Future<Output = ()> {
        let mut lines = Vec::from_iter(self.replicas().iter().map(|it| it.line.subscribe()));
        async move { drop(select_all(lines.iter_mut().map(|it| Box::pin(it.changed()))).await) }
    }

    /// Never returns.
    pub async fn listen(&self, parts: &Parts) {
        join_all(self.all.iter().map(|source| source.listen(parts))).await;
    }
}

impl Source {
    pub fn is_connected(&self) -> bool {
        self.line.borrow().is_some()
    }

    /// The stream ends at once if there is no connection, and later if that is given up.
    pub fn read(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        let mut line = self.line.subscribe();
        let stream = line.borrow_and_update().as_ref().map(|judge| judge.log(request));
        let given_up = async move { line.changed().await };
        futures::stream::iter(stream).flatten().take_until(given_up).boxed()
    }

    /// Which replica this is, its latest head and its first pulse.
    async fn standing(&self, parts: &Parts) -> (usize, Head, Option<Pulse>) {
        let (replica, head) = self.latest_head(parts).await;
        let pulses = self.line.borrow().as_ref().map(|judge| judge.pulses(Pace::Resting));
        let pulse = timeout(FIRST_PULSE, futures::stream::iter(pulses).flatten().next()).await;
        (replica, head, pulse.ok().flatten())
    }

    /// Asks until it has one, and says which replica has signed it.
    async fn latest_head(&self, parts: &Parts) -> (usize, Head) {
        loop {
            let mut stream = self.read(LogRequest::Heads { from: u64::MAX });
            while let Some(part) = stream.next().await {
                let signed = match part {
                    LogPart::Heads(mut heads) => heads.pop(),
                    _ => None,
                };
                match signed.map(|it| (parts.genesis.replica_that_signed(&it), it.body)) {
                    Some((Some(replica), head)) => return (replica, head),
                    Some(_) => break,
                    None => sleep(TIME_PER_SIGNATURE).await,
                }
            }
            sleep(FIRST_REDIAL).await;
        }
    }

    async fn listen(&self, parts: &Parts) {
        let mut pause = FIRST_REDIAL;
        loop {
            let began = Instant::now();
            if let Ok(Ok(judge)) = timeout(SILENCE, self.network.dial(self.replica)).await {
                self.line.send_replace(Some(judge.clone()));
                // Pulses bring the new addresses of replicas that move.
                tokio::select! {
                    biased;
                    _ = judge.pulses(Pace::Resting).count() => {}
                    _ = self.hear(&*judge, parts) => {}
                }
                self.line.send_replace(None);
            }
            let has_lasted = began.elapsed() >= SILENCE;
            pause = if has_lasted { FIRST_REDIAL } else { SLOWEST_REDIAL.min(2 * pause) };
            sleep(pause).await;
        }
    }

    /// Returns when the source falls silent or sends what it should not.
    async fn hear(&self, judge: &dyn Judge, parts: &Parts) -> Option<()> {
        // It begins with a head that the mirror has, so a replica that has gone back shows that.
        let from = parts.tip().number;
        parts.tally.send_modify(|tally| tally.forget_after(from, self.no));
        let (mut stream, mut tally) =
            (judge.log(LogRequest::Heads { from }), parts.tally.subscribe());
        loop {
            match timeout(SILENCE, stream.next()).await.ok()?? {
                LogPart::Heads(heads) if !heads.is_empty() => {
                    for few in heads.chunks(16) {
                        timeout(SILENCE, tally.wait_for(|it| it.has_room(self.no)))
                            .await
                            .ok()?
                            .ok()?;
                        few.iter().try_for_each(|signed| self.add_head(signed.clone(), parts))?;
                        sleep(TIME_PER_SIGNATURE * few.len() as u32).await;
                    }
                }
                LogPart::Snapshot(signed) => {
                    self.add_snapshot(*signed, parts)?;
                    sleep(TIME_PER_SIGNATURE).await;
                }
                _ => return None,
            }
        }
    }

    fn add_head(&self, signed: Signed<Head>, parts: &Parts) -> Option<()> {
        let (replica, head) = (parts.genesis.replica_that_signed(&signed)?, signed.body);
        let mut is_latest = false;
        parts.tally.send_modify(|it| is_latest = it.add_head(self.no, Vote { replica, signed }));
        if is_latest && head.epoch() >= parts.tip().epoch() {
            parts.status.send_modify(|status| {
                status.signed = head.index;
                status.signed_log_time_ms = head.now.0;
            });
        }
        Some(())
    }

    /// None if no replica has signed it.
    pub fn add_snapshot(&self, signed: Signed<Snapshot>, parts: &Parts) -> Option<()> {
        let replica = parts.genesis.replica_that_signed(&signed)?;
        parts.tally.send_modify(|tally| tally.add_snapshot(self.no, Vote { replica, signed }));
        Some(())
    }
}

/// How long a source may still keep the mirror waiting. It earns more by what it delivers, so one that
/// only drips is left like one that is silent.
pub struct Patience {
    left: Duration,
    most: Duration,
}

impl Patience {
    pub fn new(most: Duration) -> Self {
        Self { left: most, most }
    }

    pub fn add(&mut self, time: Duration) {
        self.left = self.most.min(self.left + time);
    }

    /// Asks for a megabyte a second.
    pub fn add_for_bytes(&mut self, bytes: usize) {
        self.add(Duration::from_micros(bytes as u64));
    }

    /// None if the stream ends, or the patience does.
    pub async fn next(&mut self, stream: &mut BoxStream<'static, LogPart>) -> Option<LogPart> {
        let began = Instant::now();
        let part = timeout(self.left, stream.next()).await.ok()?;
        self.left = self.left.saturating_sub(began.elapsed());
        part
    }
}
