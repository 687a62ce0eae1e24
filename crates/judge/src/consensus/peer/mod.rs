//! What replicas ask of one another, over any [`Network`].

mod hashes;
mod history;
mod report;
pub(crate) mod snapshot;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use tollgate_protocol::{LogTime, ReceiptRoot, Root, RootSignature, Signed, encode};
use tollgate_wire::REPLICAS;

pub(crate) use self::hashes::{Footing, Made, Testimony, Wanted};
pub(crate) use self::history::are_different;
pub use self::history::{HistoryId, HistoryStart};
pub use self::report::{Disk, Report, Standing, Vouch};
use crate::host::{Link, Network};
use crate::proto::{self, HandOver, Nothing, Request, request, response};
use crate::state::Milestones;
use crate::{Position, ReplicaId};

/// How many replicas must have made a hash for it to count.
pub(crate) const QUORUM: usize = REPLICAS / 2 + 1;
/// A peer that takes longer over a small question is as good as down. A question that waits for a disk must not be
/// held to this, unless the next try gains by what the last one began.
const TIMEOUT: Duration = Duration::from_secs(1);
/// How often a leader is asked whether it still leads, while it commits a barrier.
const BARRIER_PING_PAUSE: Duration = Duration::from_millis(250);

/// The root of an entry's receipts, and one replica's signature of it.
pub(crate) type SignedRoot = (ReceiptRoot, [u8; 64]);

/// The replicas, as seen by one of them or by the operator.
#[derive(Clone)]
pub struct Peers(Arc<dyn Network>);

impl Peers {
    /// The replicas that `network` reaches.
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self(network)
    }

    /// Where `replica` stands.
    pub async fn report(&self, replica: ReplicaId) -> io::Result<Report> {
        report(self.ask(replica, request::Kind::RollCall(Nothing {})).await?)
    }

    /// Tells `replica` that the peers which it cannot reach hold nothing that the others lack. If
    /// that is untrue, acknowledged claims can be lost.
    pub async fn vouch(&self, replica: ReplicaId, vouch: &Signed<Vouch>) -> io::Result<Report> {
        report(self.wait(replica, request::Kind::Vouch(encode(vouch).into())).await?)
    }

    /// Moves the disk of `replica` into the history that `order` begins. Its peers learn of that from it.
    pub async fn begin_history(
        &self,
        replica: ReplicaId,
        order: &Signed<HistoryStart>,
    ) -> io::Result<Report> {
        report(self.wait(replica, request::Kind::BeginHistory(encode(order).into())).await?)
    }

    /// The Unix time by the middle one of the five hosts' clocks. Two that are wrong cannot move it past
    /// a right one.
    pub async fn epoch_by_clocks(&self) -> io::Result<u64> {
        self.middle_clock_s(0..REPLICAS as ReplicaId, None).await
    }

    /// The same, for a replica that reads its `own_s` clock and asks only its `peers`.
    pub(crate) async fn middle_clock_s(
        &self,
        peers: impl Iterator<Item = ReplicaId>,
        own_s: Option<u64>,
    ) -> io::Result<u64> {
        let ask = async |peer| match self.ask(peer, request::Kind::UnixTime(Nothing {})).await? {
            response::Kind::UnixTimeS(time_s) => Ok(time_s),
            _ => Err(unexpected()),
        };
        let mut clocks_s = futures::future::try_join_all(peers.map(ask)).await?;
        clocks_s.extend(own_s);
        clocks_s.sort_unstable();
        Ok(clocks_s[clocks_s.len() / 2])
    }

    /// The file on the host of `replica` that shows that it has served before, if there is one.
    pub(crate) async fn service_mark(&self, replica: ReplicaId) -> io::Result<Option<String>> {
        match self.ask(replica, request::Kind::ServiceMark(Nothing {})).await? {
            response::Kind::ServiceMark(path) => Ok(Some(path).filter(|it| !it.is_empty())),
            _ => Err(unexpected()),
        }
    }

    /// Has every replica hash its state at one index, and returns that index.
    pub async fn hash_state(&self, leader: ReplicaId) -> io::Result<u64> {
        Ok(position(self.wait(leader, request::Kind::HashState(Nothing {})).await?)?.index)
    }

    /// Waits for the hash that `replica` makes at `index`, which takes as long as reading its state.
    pub async fn state_hash(&self, replica: ReplicaId, index: u64) -> io::Result<Root> {
        match self.wait(replica, request::Kind::StateHash(index)).await? {
            response::Kind::StateHash(hash) => borsh::from_slice(&hash),
            _ => Err(unexpected()),
        }
    }

    /// Has `leader` give way to `heir`, or to a replica of its choice, and says who leads then.
    pub async fn hand_over(
        &self,
        leader: ReplicaId,
        heir: Option<ReplicaId>,
    ) -> io::Result<ReplicaId> {
        match self.wait(leader, request::Kind::HandOver(HandOver { heir })).await? {
            response::Kind::Leader(leader) => Ok(leader),
            _ => Err(unexpected()),
        }
    }

    /// Has `leader` commit an empty entry. That takes as long as the slowest disk that it needs, so the wait ends
    /// only if it falls silent or loses its quorum.
    pub(crate) async fn barrier(&self, leader: ReplicaId) -> io::Result<Position> {
        let lead_lost = async {
            loop {
                tokio::time::sleep(BARRIER_PING_PAUSE).await;
                self.ping(leader).await?.ok_or_else(|| io::Error::other("it no longer leads"))?;
            }
        };
        tokio::select! {
            biased;
            answer = self.wait(leader, request::Kind::Barrier(Nothing {})) => position(answer?),
            lost = lead_lost => lost,
        }
    }

    /// The longest that a claim might wait for the disk of `peer`.
    pub(crate) async fn flush_wait(&self, peer: ReplicaId) -> io::Result<Duration> {
        match self.ask(peer, request::Kind::FlushTime(Nothing {})).await? {
            response::Kind::FlushTimeUs(us) => Ok(Duration::from_micros(us)),
            _ => Err(unexpected()),
        }
    }

    /// Whether what `peer` has committed rules out `entry`.
    pub(crate) async fn contradicts(&self, peer: ReplicaId, entry: Position) -> io::Result<bool> {
        let entry = proto::Position { term: entry.term, index: entry.index };
        match self.ask(peer, request::Kind::Contradicts(entry)).await? {
            response::Kind::Contradicts(does) => Ok(does),
            _ => Err(unexpected()),
        }
    }

    /// The last entry that `peer` has applied, and the milestones of its log up to there.
    pub(crate) async fn milestones(&self, peer: ReplicaId) -> io::Result<(Position, Milestones)> {
        match self.ask(peer, request::Kind::Milestones(Nothing {})).await? {
            response::Kind::Milestones(milestones) => borsh::from_slice(&milestones),
            _ => Err(unexpected()),
        }
    }

    /// Whether `peer` is [sure of its place](crate::recovery::stall_guard).
    pub(crate) async fn is_sure(&self, peer: ReplicaId) -> io::Result<bool> {
        match self.ask(peer, request::Kind::IsSure(Nothing {})).await? {
            response::Kind::IsSure(is_sure) => Ok(is_sure),
            _ => Err(unexpected()),
        }
    }

    pub(crate) async fn want_snapshot(&self, leader: ReplicaId) -> io::Result<()> {
        self.ask(leader, request::Kind::WantSnapshot(Nothing {})).await.map(drop)
    }

    pub(crate) async fn hashes(&self, peer: ReplicaId, wanted: Wanted) -> io::Result<Made> {
        match self.ask(peer, request::Kind::Hashes(encode(&wanted).into())).await? {
            response::Kind::Hashes(made) => borsh::from_slice(&made),
            _ => Err(unexpected()),
        }
    }

    /// What `peer` signs from now on.
    pub(crate) fn follow_signatures(
        &self,
        peer: ReplicaId,
    ) -> BoxStream<'static, io::Result<Vec<SignedRoot>>> {
        let request = stream::iter([request::Kind::FollowSignatures(Nothing {})]);
        let read = |response| match response? {
            response::Kind::SignedRoots(roots) => borsh::from_slice(&roots),
            _ => Err(unexpected()),
        };
        self.exchange(peer, Link::Control, request).map(read).boxed()
    }

    /// The signatures of `root` that `peer` has, its own and others'.
    pub(crate) async fn signatures_of(
        &self,
        peer: ReplicaId,
        root: ReceiptRoot,
    ) -> io::Result<Vec<RootSignature>> {
        match self.ask(peer, request::Kind::SignaturesOf(encode(&root).into())).await? {
            response::Kind::RootSignatures(signatures) => borsh::from_slice(&signatures),
            _ => Err(unexpected()),
        }
    }

    pub(crate) async fn footing(&self, peer: ReplicaId) -> io::Result<Footing> {
        match self.ask(peer, request::Kind::Footing(Nothing {})).await? {
            response::Kind::Footing(footing) => borsh::from_slice(&footing),
            _ => Err(unexpected()),
        }
    }

    pub(crate) async fn testify(&self, peer: ReplicaId, entry: Position) -> io::Result<Testimony> {
        let entry = proto::Position { term: entry.term, index: entry.index };
        match self.ask(peer, request::Kind::Testify(entry)).await? {
            response::Kind::Testimony(testimony) => borsh::from_slice(&testimony),
            _ => Err(unexpected()),
        }
    }

    pub(crate) async fn applied(&self, replica: ReplicaId) -> io::Result<Position> {
        position(self.ask(replica, request::Kind::Progress(Nothing {})).await?)
    }

    /// What `replica` has applied, if it leads a quorum.
    pub(crate) async fn ping(&self, replica: ReplicaId) -> io::Result<Option<Position>> {
        match self.ask(replica, request::Kind::Ping(Nothing {})).await? {
            response::Kind::Done(_) => Ok(None),
            answer => position(answer).map(Some),
        }
    }

    pub(crate) async fn log_time(&self, replica: ReplicaId) -> io::Result<LogTime> {
        match self.ask(replica, request::Kind::LogTime(Nothing {})).await? {
            response::Kind::LogTimeMs(ms) => Ok(LogTime(ms)),
            _ => Err(unexpected()),
        }
    }

    /// Ends once `peer` has echoed, on the link that carries entries and batches.
    pub(crate) async fn sound(
        &self,
        peer: ReplicaId,
        sounding: proto::Sounding,
    ) -> io::Result<Bytes> {
        match self.wait_on(peer, Link::Log, request::Kind::Sounding(sounding)).await? {
            response::Kind::Echo(echo) => Ok(echo),
            _ => Err(unexpected()),
        }
    }

    /// One bit for each replica that echoes `peer`.
    pub(crate) async fn survey(&self, peer: ReplicaId) -> io::Result<u64> {
        match self.wait(peer, request::Kind::Survey(Nothing {})).await? {
            response::Kind::Reached(reached) => Ok(reached),
            _ => Err(unexpected()),
        }
    }

    pub(crate) async fn doubt(
        &self,
        peer: ReplicaId,
        leader: proto::Vote,
    ) -> io::Result<proto::Candidacy> {
        match self.ask(peer, request::Kind::Doubt(leader)).await? {
            response::Kind::Candidacy(candidacy) => Ok(candidacy),
            _ => Err(unexpected()),
        }
    }

    pub(crate) async fn ask(
        &self,
        peer: ReplicaId,
        question: request::Kind,
    ) -> io::Result<response::Kind> {
        tokio::time::timeout(TIMEOUT, self.wait(peer, question)).await?
    }

    pub(crate) async fn wait(
        &self,
        peer: ReplicaId,
        question: request::Kind,
    ) -> io::Result<response::Kind> {
        self.wait_on(peer, Link::Control, question).await
    }

    pub(crate) async fn wait_on(
        &self,
        peer: ReplicaId,
        link: Link,
        question: request::Kind,
    ) -> io::Result<response::Kind> {
        // Read to the end: dropping an HTTP/2 stream early resets it, and many resets cost the
        // connection.
        let responses = self.exchange(peer, link, stream::iter([question]));
        responses.collect::<Vec<_>>().await.into_iter().next().ok_or_else(unexpected)?
    }

    pub(crate) fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: impl Stream<Item = request::Kind> + Send + 'static,
    ) -> BoxStream<'static, io::Result<response::Kind>> {
        let requests =
            requests.map(|kind| Request { kind: Some(kind), ..Request::default() }).boxed();
        let responses = self.0.exchange(peer, link, requests);
        responses.map(|response| response?.kind.ok_or_else(unexpected)).boxed()
    }
}

/// One call to a leader, for all the reads of its term. A call for each would cost more than they do.
pub(crate) struct ReadIndexes {
    requests: mpsc::UnboundedSender<request::Kind>,
    responses: BoxStream<'static, io::Result<response::Kind>>,
}

impl ReadIndexes {
    pub fn open(peers: &Peers, leader: ReplicaId) -> Self {
        let (requests, outgoing) = mpsc::unbounded();
        Self { requests, responses: peers.exchange(leader, Link::Control, outgoing) }
    }

    /// The call comes back only with its answer, so a late one is never taken for the next read's.
    pub async fn ask(mut self) -> Option<(u64, Self)> {
        self.requests.unbounded_send(request::Kind::ReadIndex(Nothing {})).ok()?;
        match tokio::time::timeout(TIMEOUT, self.responses.next()).await.ok()??.ok()? {
            response::Kind::ReadIndex(index) => Some((index, self)),
            _ => None,
        }
    }
}

/// Every replica but `id`, always in the same order.
pub(crate) fn others(id: ReplicaId) -> impl Iterator<Item = ReplicaId> {
    (0..REPLICAS as ReplicaId).filter(move |&peer| peer != id)
}

fn report(response: response::Kind) -> io::Result<Report> {
    match response {
        response::Kind::Report(report) => borsh::from_slice(&report),
        _ => Err(unexpected()),
    }
}

fn position(response: response::Kind) -> io::Result<Position> {
    match response {
        response::Kind::Committed(proto::Position { term, index }) => Ok(Position { term, index }),
        _ => Err(unexpected()),
    }
}

pub(crate) fn unexpected() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a peer's message is missing or of the wrong kind")
}

/// Ends a call in which `peer` has sent what no sound replica sends.
pub(crate) fn refuse(peer: ReplicaId, why: impl std::fmt::Display) -> io::Error {
    let refusal = format!("refused a message from replica {peer}: {why}");
    tracing::warn!("{refusal}; that replica is faulty or in a stranger's hands, so replace it");
    io::Error::new(io::ErrorKind::InvalidData, refusal)
}
