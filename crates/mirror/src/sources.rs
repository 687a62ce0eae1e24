//! A connection to each replica, and to the upstream mirror, on which it hears what has been signed.
//!
//! Heads are tiny, so a mirror with an upstream hears the replicas too. That is how it sees a replica
//! that dissents alone, or an upstream that withholds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, join_all, select_all};
use futures::stream::{BoxStream, FuturesUnordered};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{Head, Query, Reply, Signed, Snapshot, TERMS_PER_EPOCH};
use tollgate_wire::{Backoff, Dial, Heartbeat, Judge, LogPart, LogRequest, Pace, ReplicaId};

use crate::parts::Parts;
use crate::quorum::QUORUM;
use crate::tally::Vote;

/// Heads come once a second, unless log time stands still.
pub const SILENCE: Duration = Duration::from_secs(5);
/// A replica sends its first heartbeat at once.
const FIRST_HEARTBEAT: Duration = Duration::from_secs(1);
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
    /// The epoch of the latest heartbeat on any line. A replica that is rejoining has heartbeats but serves
    /// no heads, so no line to it lasts.
    named_epoch: watch::Sender<Option<u64>>,
}

/// What the replicas say of their epoch.
pub enum Word {
    /// Three name this one.
    Agreed(u64),
    /// No three agree in time, and this is the highest that any names.
    Highest(u64),
    /// No replica that serves has answered.
    Silence,
}

/// An upstream's heads of a higher epoch than the judge's, which a restore by wrong clocks has undone.
#[derive(Clone, Copy)]
struct Undone {
    judges_epoch: u64,
    /// The number of the last, which was made before the replicas were asked. An upstream that goes on
    /// past it follows a living judge, and then it is those replicas that have been given up.
    last_number: u64,
}

impl Undone {
    fn covers(self, head: &Head) -> bool {
        head.epoch() > self.judges_epoch && head.number <= self.last_number
    }
}

impl Sources {
    pub fn new(upstream: Option<Arc<dyn Dial>>, judge: Arc<dyn Dial>, seed: u64) -> Self {
        let (has_upstream, count) = (upstream.is_some(), judge.replicas());
        let replicas = (0..count).map(|turn| (judge.clone(), (seed % count + turn) % count));
        let all = upstream.map(|mirror| (mirror, 0)).into_iter().chain(replicas).enumerate();
        let source = |(no, (network, replica))| Source {
            no,
            network,
            replica,
            line: <_>::default(),
            named_epoch: <_>::default(),
        };
        Self { all: all.map(source).collect(), has_upstream }
    }

    /// An upstream's word will not do: it has three signatures on the heads of any epoch that has been.
    pub async fn present_epoch(&self, parts: &Parts) -> Word {
        // An epoch has no head until its log time passes a whole second, but it has heartbeats.
        let epoch = |head: Head, heartbeat: Option<Heartbeat>| {
            Some(head.epoch().max(heartbeat.map_or(0, |it| it.term / TERMS_PER_EPOCH)))
        };
        self.agreed_epoch(parts, epoch).await
    }

    /// The same of those that name a leader, and so have applied all that they ever had.
    pub async fn working_epoch(&self, parts: &Parts) -> Word {
        let epoch = |head: Head, heartbeat: Option<Heartbeat>| {
            Some(
                head.epoch()
                    .max(heartbeat.filter(|it| it.leader.is_some())?.term / TERMS_PER_EPOCH),
            )
        };
        self.agreed_epoch(parts, epoch).await
    }

    async fn agreed_epoch(
        &self,
        parts: &Parts,
        epoch: fn(Head, Option<Heartbeat>) -> Option<u64>,
    ) -> Word {
        let replicas = self.all.iter().skip(self.has_upstream.into());
        let mut answers: FuturesUnordered<_> = replicas.map(|it| it.standing(parts)).collect();
        let mut heard = BTreeSet::new();
        let agreeing = async {
            loop {
                let (replica, head, heartbeat) = answers.next().await?;
                let Some(epoch) = epoch(head, heartbeat) else { continue };
                heard.insert((epoch, replica));
                if heard.iter().filter(|it| it.0 == epoch).count() >= QUORUM {
                    return Some(epoch);
                }
            }
        };
        if let Ok(Some(epoch)) = timeout(SILENCE, agreeing).await {
            parts.tally.send_modify(|tally| tally.cap_latest(epoch));
            return Word::Agreed(epoch);
        }
        // A heartbeat alone makes no agreement, since an empty disk names the first epoch.
        let named = self.highest_named_epoch(parts);
        let tally = parts.tally.borrow();
        let highest = heard.into_iter().rfind(|&(_, replica)| !tally.is_shunned(replica));
        highest.map_or(Word::Silence, |(epoch, _)| Word::Highest(epoch.max(named.unwrap_or(0))))
    }

    /// Among the last heartbeats of the replicas that still count, whether or not they are
    /// connected.
    fn highest_named_epoch(&self, parts: &Parts) -> Option<u64> {
        let tally = parts.tally.borrow();
        let counted = self.replicas().iter().filter(|it| !tally.is_shunned(it.replica as usize));
        counted.filter_map(|it| *it.named_epoch.borrow()).max()
    }

    /// Whether any replica's heartbeats name a later epoch than `head`'s.
    pub fn hears_of_epoch_after(&self, parts: &Parts, head: &Head) -> bool {
        self.highest_named_epoch(parts).is_some_and(|it| it > head.epoch())
    }

    pub fn reaches_quorum(&self) -> bool {
        self.connected_replicas().count() >= QUORUM
    }

    /// Finds out whether `upstream` has stopped in an epoch that the judge has left for a lower one.
    /// `undone` stays as it is unless three replicas agree. None if none answers, so that nothing can be told.
    async fn vet(
        &self,
        upstream: &Source,
        parts: &Parts,
        undone: &mut Option<Undone>,
    ) -> Option<()> {
        let Ok((_, last)) = timeout(SILENCE, upstream.latest_head(parts)).await else {
            return Some(());
        };
        match self.present_epoch(parts).await {
            Word::Agreed(judges_epoch) => {
                // No restore leads to the first epoch.
                let is_undone = (1..last.epoch()).contains(&judges_epoch);
                *undone = is_undone.then_some(Undone { judges_epoch, last_number: last.number });
                Some(())
            }
            Word::Highest(_) => Some(()),
            Word::Silence => None,
        }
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
        join_all(self.all.iter().map(|source| source.listen(parts, self))).await;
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

    /// The same, but it waits a little for a connection, and keeps that though its heads fall silent.
    pub async fn read_to_end(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        let mut line = self.line.subscribe();
        let connected = timeout(SLOWEST_REDIAL, line.wait_for(Option::is_some)).await;
        let judge = connected.ok().and_then(|line| line.ok()?.clone());
        futures::stream::iter(judge.map(|judge| judge.log(request))).flatten().boxed()
    }

    /// None if there is no connection, or no reply in time.
    pub fn ask(&self, query: Query) -> BoxFuture<'static, Option<Reply>> {
        let asking = self.line.borrow().as_ref().map(|judge| judge.query(query));
        Box::pin(async { timeout(SILENCE, asking?).await.ok()?.ok() })
    }

    /// Which replica this is, its latest head and its first heartbeat.
    async fn standing(&self, parts: &Parts) -> (usize, Head, Option<Heartbeat>) {
        let (replica, head) = self.latest_head(parts).await;
        let heartbeats = self.line.borrow().as_ref().map(|judge| judge.heartbeats(Pace::Resting));
        let heartbeat =
            timeout(FIRST_HEARTBEAT, futures::stream::iter(heartbeats).flatten().next()).await;
        (replica, head, heartbeat.ok().flatten())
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

    async fn listen(&self, parts: &Parts, sources: &Sources) {
        let mut backoff = Backoff::new(FIRST_REDIAL, SLOWEST_REDIAL);
        let mut undone = None;
        loop {
            let began = Instant::now();
            let dialled = timeout(SILENCE, self.network.dial(self.replica)).await;
            let judge = dialled.ok().and_then(Result::ok);
            // Heartbeats also bring the new addresses of replicas that move.
            let heartbeats = judge.as_ref().map(|it| it.heartbeats(Pace::Resting));
            let mut heartbeats =
                futures::stream::iter(heartbeats).flatten().fuse().inspect(|heartbeat| {
                    self.named_epoch.send_replace(Some(heartbeat.term / TERMS_PER_EPOCH));
                    parts.history.iter().for_each(|history| history.note_heartbeat(heartbeat));
                });
            if let Some(judge) = &judge {
                self.line.send_replace(Some(judge.clone()));
                tokio::select! {
                    biased;
                    _ = heartbeats.by_ref().count() => {}
                    _ = self.hear(&**judge, parts, sources, &mut undone) => {}
                }
                self.line.send_replace(None);
            }
            match began.elapsed() >= SILENCE {
                true => backoff.reset(),
                false => backoff.lengthen(),
            }
            let pause = backoff.wait();
            // The heads may have ended before the first heartbeat came.
            let _ = tokio::join!(sleep(pause), timeout(pause, heartbeats.count()));
        }
    }

    /// Returns when the source falls silent or sends what it should not.
    async fn hear(
        &self,
        judge: &dyn Judge,
        parts: &Parts,
        sources: &Sources,
        undone: &mut Option<Undone>,
    ) -> Option<()> {
        // It begins with a head that the mirror has, so a replica that has gone back shows that.
        let from = parts.tip().number;
        parts.tally.send_modify(|tally| tally.forget_after(from, self.no));
        let (mut stream, mut tally) =
            (judge.log(LogRequest::Heads { from }), parts.tally.subscribe());
        let mut needs_vetting = sources.is_upstream(self);
        loop {
            let part = timeout(SILENCE, stream.next()).await.ok()??;
            let epoch = match &part {
                LogPart::Heads(heads) => heads.iter().map(|it| it.body.epoch()).max()?,
                LogPart::Snapshot(signed) => signed.body.head.epoch(),
                _ => return None,
            };
            if needs_vetting && epoch > parts.tip().epoch() {
                sources.vet(self, parts, undone).await?;
                needs_vetting = false;
            }
            let counts = |head: &Head| undone.is_none_or(|it| !it.covers(head));
            match part {
                LogPart::Heads(heads) => {
                    for few in heads.chunks(16) {
                        timeout(SILENCE, tally.wait_for(|it| it.has_room(self.no)))
                            .await
                            .ok()?
                            .ok()?;
                        for signed in few.iter().filter(|it| counts(&it.body)) {
                            self.add_head(signed.clone(), parts)?;
                        }
                        sleep(TIME_PER_SIGNATURE * few.len() as u32).await;
                    }
                }
                LogPart::Snapshot(signed) => {
                    if counts(&signed.body.head) {
                        self.add_snapshot(*signed, parts)?;
                    }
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

/// Sets the tally's least epoch, to which all that comes from an upstream is held before it is kept.
///
/// It waits until some replica answers. Nothing else tells a sound upstream from one that has missed a restore.
pub async fn ask_for_epoch(parts: &Parts, sources: &Sources) {
    let mut word = sources.present_epoch(parts).await;
    if let Word::Silence = word {
        tracing::warn!(
            "no replica answers, so this mirror takes nothing from its upstream until one does"
        );
    }
    while let Word::Silence = word {
        sleep(FIRST_REDIAL).await;
        word = sources.present_epoch(parts).await;
    }
    let tip = parts.tip();
    let known_epoch = tip.epoch().max(parts.tally.borrow().least_epoch());
    let epoch = match word {
        Word::Agreed(epoch) => epoch,
        // That replica may lie. But to stand still until three can be heard shows nobody an undone state.
        Word::Highest(epoch) if epoch > known_epoch => {
            tracing::warn!(
                epoch,
                "a replica names a later epoch, so only entries that lead there are taken; if this \
                 mirror stands still, let it reach three replicas"
            );
            epoch
        }
        _ => return,
    };
    parts.tally.send_modify(|tally| tally.go_on_in(epoch, &tip));
}
