//! Raft's view of its peers.

mod catch_up;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::impls::EmptyNode;
use openraft::network::{
    Backoff, NetBackoff, NetSnapshot, NetStreamAppend, NetTransferLeader, NetVote, RPCOption,
    RaftNetworkFactory,
};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{SnapshotOf, VoteOf};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::applier::SnapshotData;
use super::choosing::Chooser;
use super::compaction::{Progress, Transfers};
use super::convert::{Wire, log_id};
use super::heartbeats::HeartbeatCall;
use super::types::Types;
use crate::consensus::peer::snapshot::Chosen;
use crate::consensus::peer::{Peers, others, refuse, snapshot, unexpected};
use crate::halt::Halt;
use crate::host::{Cpu, Link};
use crate::proto::{self, request, response, snapshot_part};
use crate::{Host, ReplicaId};

#[derive(Clone)]
pub struct Connector {
    peers: Peers,
    chooser: Chooser,
    cpu: Arc<dyn Cpu>,
    transfers: Transfers,
    halt: Halt,
}

impl Connector {
    pub fn new(chooser: Chooser, host: &Host, transfers: Transfers, halt: &Halt) -> Self {
        let peers = chooser.peers.clone();
        Self { peers, chooser, cpu: host.cpu.clone(), transfers, halt: halt.clone() }
    }
}

impl RaftNetworkFactory<Types> for Connector {
    type Network = Connection;

    async fn new_client(&mut self, peer: ReplicaId, _: &EmptyNode) -> Connection {
        Connection { via: self.clone(), peer, appends: Link::Log, idle: None.into() }
    }

    async fn new_heartbeat_client(&mut self, peer: ReplicaId, _: &EmptyNode) -> Connection {
        Connection { via: self.clone(), peer, appends: Link::Control, idle: None.into() }
    }
}

pub struct Connection {
    via: Connector,
    peer: ReplicaId,
    appends: Link,
    /// The call of the last heartbeat, if the follower accepted that.
    idle: Mutex<Option<HeartbeatCall>>,
}

impl Connection {
    async fn campaign(&self, campaign: proto::Campaign) -> io::Result<VoteResponse<Types>> {
        let (peers, question) = (&self.via.peers, request::Kind::Campaign(campaign));
        let answer = match campaign.binding {
            // A vote waits for the voter's disk, however slow that is.
            true => self.wait_for_ballot(campaign).await,
            false => peers.ask(self.peer, question).await,
        };
        match answer? {
            response::Kind::Ballot(ballot) => Wire::decode(ballot),
            _ => Err(unexpected()),
        }
    }
}

fn unreachable<E: From<Unreachable<Types>>>(error: io::Error) -> E {
    Unreachable::new(&error).into()
}

/// Whether a higher `vote` in an answer elects the replica `id` that asked, or one that does not exist.
/// Raft would take it up, and lead in a term that may have another leader.
fn is_made_up(id: ReplicaId, vote: &VoteOf<Types>) -> bool {
    vote.committed && !others(id).any(|peer| peer == vote.leader_id.voted_for)
}

type Appended = Result<AppendResult<Types>, RPCError<Types>>;

/// Fails once the follower holds too much of the log back. Raft then purges, and sends a snapshot.
fn until_left_behind(
    appended: BoxStream<'static, io::Result<AppendResult<Types>>>,
    transfers: &Transfers,
) -> BoxStream<'static, io::Result<AppendResult<Types>>> {
    let stored = Arc::new(AtomicU64::new(0));
    let left_behind = transfers.left_behind(stored.clone()).boxed();
    let appended = appended.inspect(move |result| {
        if let Ok(Ok(Some(last))) = result {
            stored.store(last.index, Relaxed);
        }
    });
    let results = stream::unfold(Some((appended, left_behind)), async |state| {
        let (mut appended, mut left_behind) = state?;
        tokio::select! {
            biased;
            () = &mut left_behind => Some((Err(io::Error::other("it is too far behind")), None)),
            result = appended.next() => Some((result?, Some((appended, left_behind)))),
        }
    });
    results.boxed()
}

impl NetStreamAppend<Types> for Connection {
    fn stream_append<'s, S>(
        &'s mut self,
        appends: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Appended>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let (peer, last_sent) = (self.peer, Arc::new(AtomicU64::new(0)));
        let (id, noted) = (self.via.chooser.id, last_sent.clone());
        let may_conflict = Arc::new(AtomicBool::new(false));
        let has_previous = may_conflict.clone();
        let appends = appends.inspect(move |append| {
            has_previous.fetch_or(append.prev_log_id.is_some(), Relaxed);
            let last = append.entries.last().map(|entry| entry.log_id).or(append.prev_log_id);
            noted.fetch_max(last.map_or(0, |id| id.index), Relaxed);
        });
        let lease = self.via.chooser.supervisor.lease().clone();
        let requests = appends.then(move |append| {
            let lease = lease.clone();
            async move {
                lease.wait_to_send(append.vote.leader_id.term).await;
                request::Kind::Append(append.encode())
            }
        });
        let read = move |response| match response {
            response::Kind::Appended(appended) => match Wire::decode(appended)? {
                // Raft would believe it, and look for that entry in its own log.
                AppendResult::<Types>::Ok(Some(last)) if last.index > last_sent.load(Relaxed) => {
                    Err(refuse(peer, "it says that it has an entry which it was not sent"))
                }
                // Raft would panic, if this is a heartbeat.
                Err(AppendError::Conflict { .. }) if !may_conflict.load(Relaxed) => {
                    Err(refuse(peer, "it says that it lacks an entry, and none was named"))
                }
                Err(AppendError::HigherVote(vote)) if is_made_up(id, &vote) => Err(unexpected()),
                result => Ok(result),
            },
            _ => Err(unexpected()),
        };
        let Self { via, idle, appends: link, .. } = self;
        let appended = if matches!(link, Link::Log) {
            let responses = via.peers.exchange(peer, Link::Log, requests);
            until_left_behind(responses.map(move |it| read(it?)).boxed(), &via.transfers)
        } else {
            // A silenced replica can open no call, and must not use an open one either.
            let is_silent = *via.chooser.supervisor.is_silent().borrow();
            let call = idle.get_mut().take().filter(|_| !is_silent);
            let call = call.unwrap_or_else(|| HeartbeatCall::open(&via.peers, peer));
            let answered = call.send(requests.boxed()).map(move |answered| {
                let (answer, call) = answered?;
                let result = read(answer)?;
                // A follower ends the call after a refusal.
                *idle.get_mut() = result.is_ok().then_some(call);
                Ok(result)
            });
            answered.into_stream().boxed()
        };
        futures::future::ok(appended.map(|result| result.map_err(unreachable)).boxed()).boxed()
    }
}

impl NetVote<Types> for Connection {
    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.campaign(request.encode()).await.map_err(unreachable)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if !self.via.chooser.supervisor.may_campaign() {
            return Err(unreachable(io::Error::other("the last election may yet succeed")));
        }
        if self.via.transfers.catch_ups.is_standing_back() {
            return Err(unreachable(io::Error::other("another may be able to send its log")));
        }
        let campaign = proto::Campaign { binding: false, ..request.encode() };
        let ballot = self.campaign(campaign).await.map_err(unreachable::<RPCError<Types>>)?;
        let purged = self.via.chooser.log.state().purged.index;
        let needs_snapshot = ballot.last_log_id.map_or(0, |last| last.index) < purged;
        if ballot.vote_granted && needs_snapshot && self.via.transfers.catch_ups.is_gaining() {
            return Err(unreachable(io::Error::other("other voters are nearer to catching up")));
        }
        Ok(ballot)
    }
}

impl NetSnapshot<Types> for Connection {
    type SnapshotData = SnapshotData;

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        // The rows may be of a later entry. Raft goes on from this one, and the follower skips the rest.
        // An anchor's are of an earlier one. The follower then refuses an append, and Raft goes back.
        let index = snapshot.meta.last_log_id.map_or(0, |last| last.index);
        let (response, _) = tokio::select! {
            biased;
            closed = cancel => return Err(closed.into()),
            installed = self.choose_and_send(vote, index) => {
                installed.map_err(unreachable::<StreamingError<Types>>)?
            }
        };
        // This follower may complete a quorum, which a leader in a quiet spell would not learn.
        self.via.chooser.supervisor.lease().renew(vote.leader_id.term, Instant::now());
        Ok(response)
    }
}

impl Connection {
    /// Sends a snapshot, and keeps the log from `index` on meanwhile. Also gives the snapshot's own index.
    async fn choose_and_send(
        &self,
        vote: VoteOf<Types>,
        index: u64,
    ) -> io::Result<(SnapshotResponse<Types>, u64)> {
        let Connector { chooser, transfers, .. } = &self.via;
        let mut kept = transfers.keep(index);
        let chosen = chooser.rows_for(self.peer, transfers.has_failed(self.peer)).await?;
        let sent_index = chosen.export.position.index;
        if sent_index < index {
            kept = transfers.keep(sent_index);
        }
        let installed = self.send_snapshot(vote, chosen, kept).await;
        let rest = transfers.backoff_after(self.peer, installed.is_ok());
        if !rest.is_zero() {
            sleep(rest).await;
        }
        Ok((installed?, sent_index))
    }

    async fn send_snapshot(
        &self,
        vote: VoteOf<Types>,
        Chosen { export, entry, anchor_digest }: Chosen,
        kept: Arc<u64>,
    ) -> io::Result<SnapshotResponse<Types>> {
        let position = Some(log_id(export.position).encode());
        let end = snapshot_part::End { vote: Some(vote.encode()), position };
        let Connector { peers, cpu, transfers, halt, .. } = self.via.clone();
        let (progress, progressed) = watch::channel(Progress::begin());
        let parts = snapshot::parts(export, end, cpu, halt.clone()).map({
            let progress = progress.clone();
            let catch_ups = transfers.catch_ups.clone();
            let peer = self.peer;
            move |part| {
                catch_ups.handle_gain(peer);
                progress.send_modify(|it| it.handle_move(part.end.is_some()));
                let position = Some(log_id(entry).encode());
                request::Kind::Snapshot(proto::SnapshotPart { position, anchor_digest, ..part })
            }
        });
        let mut responses = peers.exchange(self.peer, Link::Bulk, parts);
        let install = async {
            let answer = responses.next().await.ok_or_else(unexpected)??;
            let response::Kind::Installed(theirs) = answer else { return Err(unexpected()) };
            progress.send_modify(|it| it.handle_move(true));
            Ok(theirs)
        };
        let theirs = transfers.keep_during(self.peer, kept, &halt, progressed, install).await;
        let theirs =
            theirs.ok_or_else(|| io::Error::other("it takes no more of its snapshot"))??;
        match Wire::decode(theirs)? {
            theirs if theirs > vote && is_made_up(self.via.chooser.id, &theirs) => {
                Err(unexpected())
            }
            theirs => Ok(SnapshotResponse::new(theirs)),
        }
    }
}

impl NetTransferLeader<Types> for Connection {
    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let succession = request::Kind::Succession(request.encode());
        self.via.peers.ask(self.peer, succession).await.map(|_| Ok(())).map_err(unreachable)
    }
}

impl NetBackoff<Types> for Connection {
    fn backoff(&self) -> Option<Backoff> {
        None
    }
}
