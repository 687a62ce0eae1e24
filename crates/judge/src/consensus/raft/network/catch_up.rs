//! A candidate sends its log to a voter that is behind, since no replica votes before it has caught up.
//!
//! The voter has durably promised its vote by then, so it is no worse off than if the candidate had won. Raft takes
//! entries only from a leader, so they go under the vote that would elect the candidate. They name no commit, and
//! their acknowledgements count toward none.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::time::Duration;

use futures::channel::mpsc;
use futures::{StreamExt, stream};
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, VoteRequest};
use openraft::type_config::alias::VoteOf;
use tokio::time::{Instant, sleep, timeout};

use super::Connection;
use crate::consensus::peer::unexpected;
use crate::consensus::raft::convert::{Wire, entry, log_id, stored_vote};
use crate::consensus::raft::lease::HEARTBEAT;
use crate::consensus::raft::log::MAX_APPEND_BYTES;
use crate::consensus::raft::types::Types;
use crate::host::{Link, Pool, Vote};
use crate::proto::{Behind, Campaign, Nothing, request, response};

type Append = AppendEntriesRequest<Types>;

impl Connection {
    pub(super) async fn wait_for_ballot(&self, campaign: Campaign) -> io::Result<response::Kind> {
        let (pings, outgoing) = mpsc::unbounded();
        let requests = stream::iter([request::Kind::Campaign(campaign)]).chain(outgoing);
        let mut answers = self.via.peers.exchange(self.peer, Link::Control, requests);
        let behind = match answers.next().await.ok_or_else(unexpected)?? {
            response::Kind::Behind(behind) => behind,
            ballot => return Ok(ballot),
        };
        let VoteRequest { vote, last_log_id, .. } = VoteRequest::<Types>::decode(campaign)?;
        let vote = VoteOf::<Types> { committed: true, ..vote };
        let catch_ups = &self.via.transfers.catch_ups;
        let transfer = catch_ups.begin(self.peer);
        tokio::select! {
            biased;
            ballot = answers.next() => {
                let ballot = ballot.ok_or_else(unexpected)??;
                transfer.finish();
                Ok(ballot)
            }
            Err(why) = self.ping_while_campaigning(vote, pings) => Err(why),
            Err(why) = self.send_log(vote, behind, last_log_id.map_or(0, |it| it.index)) => {
                catch_ups.give_up(self.peer);
                Err(why)
            }
        }
    }

    /// Fails once the campaign is lost, or won. Raft itself sends the rest then.
    ///
    /// The voter gives up on a candidate that falls silent. Heartbeats would not do, since they wait for its disk.
    async fn ping_while_campaigning(
        &self,
        vote: VoteOf<Types>,
        pings: mpsc::UnboundedSender<request::Kind>,
    ) -> io::Result<Infallible> {
        loop {
            self.check_campaigning(vote)?;
            // If the call has failed, its responses say why.
            let _ = pings.unbounded_send(request::Kind::Ping(Nothing {}));
            sleep(HEARTBEAT).await;
        }
    }

    fn check_campaigning(&self, vote: VoteOf<Types>) -> io::Result<()> {
        let own = Vote { elected: false, ..stored_vote(&vote) };
        let is_on = self.via.chooser.log.state().vote == Some(own);
        self.via.halt.check()?;
        is_on.then_some(()).ok_or_else(|| io::Error::other("the campaign is over"))
    }

    /// A voter may refuse its first snapshot, to say what its witnesses can bear out. So a failure is tried again.
    async fn send_log(&self, vote: VoteOf<Types>, voter: Behind, last: u64) -> io::Result<()> {
        let catch_ups = &self.via.transfers.catch_ups;
        let patience = catch_ups.patience(self.peer);
        let mut previous = voter.last.min(last);
        let mut gained_at = Instant::now();
        loop {
            match self.send_next(vote, voter, previous..last, patience).await {
                Ok(None) => return Ok(()),
                Ok(Some(next)) => {
                    catch_ups.handle_gain(self.peer);
                    previous = next;
                    gained_at = Instant::now();
                }
                Err(why) if gained_at.elapsed() >= patience => return Err(why),
                Err(_) => sleep(HEARTBEAT).await,
            }
        }
    }

    /// Sends one append, or a snapshot. Gives the entry to go on after, unless the voter now has the last.
    async fn send_next(
        &self,
        vote: VoteOf<Types>,
        voter: Behind,
        Range { start: previous, end: last }: Range<u64>,
        patience: Duration,
    ) -> io::Result<Option<u64>> {
        let purged = || self.via.chooser.log.state().purged.index;
        let Some(append) = timeout(patience, self.read_append(vote, previous, last)).await?? else {
            return Ok(Some(self.choose_and_send(vote, purged()).await?.1));
        };
        // Otherwise the log may have changed while it was read.
        self.check_campaigning(vote)?;
        let end = previous + append.entries.len() as u64;
        let append = request::Kind::Append(append.encode());
        let answer =
            timeout(patience, self.via.peers.wait_on(self.peer, Link::Log, append)).await?;
        let response::Kind::Appended(appended) = answer? else { return Err(unexpected()) };
        match AppendResult::<Types>::decode(appended)? {
            Ok(_) => Ok((end != last).then_some(end)),
            // What it has applied is committed, and so fits.
            Err(AppendError::Conflict { .. }) if previous > voter.applied => {
                let purged = purged();
                Ok(Some(if previous > purged { voter.applied.max(purged) } else { voter.applied }))
            }
            Err(_) => Err(io::Error::other("the voter has turned the log down")),
        }
    }

    /// The next entries after the one at `previous`. None if the log no longer reaches back to there.
    async fn read_append(
        &self,
        vote: VoteOf<Types>,
        previous: u64,
        last: u64,
    ) -> io::Result<Option<Append>> {
        let log = self.via.chooser.log.clone();
        let read = move || {
            let purged = log.state().purged;
            if previous < purged.index {
                return Ok(None);
            }
            let before = match previous == purged.index {
                true => purged,
                false => {
                    log.read(previous..previous + 1, usize::MAX)?
                        .pop()
                        .ok_or_else(unexpected)?
                        .position
                }
            };
            let entries = log.read(previous + 1..last + 1, MAX_APPEND_BYTES)?;
            let entries = entries.into_iter().map(entry).collect();
            Ok(Some(Append {
                vote,
                prev_log_id: Some(log_id(before)),
                entries,
                leader_commit: None,
            }))
        };
        self.via.cpu.run(Pool::Log, read).await?
    }
}
