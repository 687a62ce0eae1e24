//! How high a term or an index may be in a peer's message.
//!
//! Raft takes up any term that it hears of, and after the last term there can be no election. Yet an
//! honest term may jump: a restore begins an epoch that only one replica knows of. So a replica takes
//! any number up to [`FREE`], which an honest judge never passes. Above that the *limit* rises by one
//! in each microsecond, which leaves room for over 100,000 years.
//!
//! The limit counts from 1970, so replicas agree on it without asking, however long one was away. A
//! replica whose clock is behind goes by the second highest number that its peers report, since one
//! of any two is honest. A message over the limit is dropped.

use std::future::ready;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::BoxStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tollgate_protocol::Signed;

use crate::consensus::peer::{HistoryStart, Peers, Report, others};
use crate::host::{Link, Network};
use crate::proto::request::Kind as Asked;
use crate::proto::response::Kind as Answer;
use crate::proto::{Position, Request, Response, Vote, appended};
use crate::{Host, ReplicaId};

/// A restored judge takes the Unix time in seconds for its epoch, which stays below this for 139,000 years.
const FREE: u64 = 1 << 62;
/// The least time between two rounds of asking the peers, and so between two warnings.
const PAUSE: Duration = Duration::from_millis(500);

pub(crate) struct TermLimit {
    started_at: Instant,
    /// The limit when this process started.
    at_start: AtomicU64,
    is_passed: Notify,
    /// Reached without the limit, so that their reports can raise it.
    peers: Peers,
}

impl TermLimit {
    /// Limits the responses that come over the network of `host`. The limit begins no lower than what
    /// the disk holds, in case the clock has been set back.
    pub fn install(host: &mut Host) -> Arc<Self> {
        let log = host.log.state();
        let held = log.last.index.max(log.vote.map_or(0, |vote| vote.term));
        let at_start = held.max(FREE + host.started_us.min(FREE)).into();
        let (started_at, peers) = (Instant::now(), Peers::new(host.network.clone()));
        let limit = Arc::new(Self { started_at, at_start, is_passed: Notify::new(), peers });
        let network = host.network.clone();
        host.network = Arc::new(Limited { network, limit: limit.clone() });
        limit
    }

    fn risen(&self) -> u64 {
        self.started_at.elapsed().as_micros() as u64
    }

    fn admits(&self, number: u64) -> bool {
        let admits =
            number <= FREE || number <= self.at_start.load(Relaxed).saturating_add(self.risen());
        if !admits {
            self.is_passed.notify_one();
        }
        admits
    }

    /// `requests`, up to the first that passes the limit.
    pub fn limit(
        self: &Arc<Self>,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, Request> {
        let limit = self.clone();
        let is_admitted = move |request: &Request| {
            ready(request.kind.as_ref().is_none_or(|asked| limit.admits(highest_asked(asked))))
        };
        requests.take_while(is_admitted).boxed()
    }

    /// Asks the peers where they stand whenever a message has passed the limit.
    pub async fn follow_peers(self: Arc<Self>, id: ReplicaId) {
        loop {
            self.is_passed.notified().await;
            tracing::warn!(
                "a peer has named a term or an entry that no judge reaches by itself; replace the \
                 replica that is in a stranger's hands, and check this one's clock"
            );
            let reports = join_all(others(id).map(|peer| self.peers.report(peer))).await;
            let mut highest = Vec::from_iter(reports.iter().flatten().map(highest_reported));
            highest.sort_unstable();
            if let [.., witnessed, _] = highest[..] {
                self.at_start.fetch_max(witnessed.saturating_sub(self.risen()), Relaxed);
            }
            sleep(PAUSE).await;
        }
    }
}

/// The network, without the responses that pass the limit.
struct Limited {
    network: Arc<dyn Network>,
    limit: Arc<TermLimit>,
}

impl Network for Limited {
    fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, io::Result<Response>> {
        let limit = self.limit.clone();
        let check = move |response: io::Result<Response>| match &response {
            Ok(Response { kind: Some(it), .. }) if !limit.admits(highest_answered(it)) => {
                Err(io::Error::other(format!("replica {peer} names too high a term or entry")))
            }
            _ => response,
        };
        self.network.exchange(peer, link, requests).map(check).boxed()
    }
}

/// The highest term or index that the receiver might take up. Entries follow on from `previous`, and
/// [none is of a later term](crate::consensus::append_validation) than the vote.
fn highest_asked(asked: &Asked) -> u64 {
    match asked {
        Asked::Append(it) => highest([it.vote], [it.previous, it.committed]),
        Asked::Campaign(it) => highest([it.vote, it.predecessor], [it.last]),
        Asked::Succession(it) => highest([it.vote], [it.last]),
        Asked::Snapshot(it) => {
            let end = it.end.unwrap_or_default();
            highest([end.vote], [it.position, end.position])
        }
        // The operator works this term out from the replicas' reports.
        Asked::BeginHistory(it) => {
            borsh::from_slice::<Signed<HistoryStart>>(it).map_or(0, |it| it.body.term)
        }
        _ => 0,
    }
}

fn highest_answered(answer: &Answer) -> u64 {
    match answer {
        Answer::Appended(it) => match &it.result {
            Some(appended::Result::HigherVote(vote)) => vote.term,
            Some(appended::Result::Durable(it)) => highest([], [it.last]),
            Some(appended::Result::Conflict(it)) => {
                highest([], it.hint.iter().copied().map(Some).chain([it.expected]))
            }
            None => 0,
        },
        Answer::Ballot(it) => highest([it.vote], [it.last]),
        Answer::Installed(vote) => vote.term,
        Answer::Committed(entry) => highest([], [Some(*entry)]),
        Answer::Report(it) => borsh::from_slice(it).as_ref().map_or(0, highest_reported),
        _ => 0,
    }
}

fn highest_reported(report: &Report) -> u64 {
    report.highest_term().max(report.last.term).max(report.last.index)
}

fn highest(
    votes: impl IntoIterator<Item = Option<Vote>>,
    entries: impl IntoIterator<Item = Option<Position>>,
) -> u64 {
    let terms = votes.into_iter().flatten().map(|vote| vote.term);
    let entries = entries.into_iter().flatten().map(|entry| entry.term.max(entry.index));
    terms.chain(entries).max().unwrap_or_default()
}
