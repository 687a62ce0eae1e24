//! A candidate sends its log to a voter that is behind, since no replica votes before it has caught up.
//!
//! The voter has durably promised its vote by then, so it is no worse off than if the candidate had won. Raft takes
//! entries only from a leader, so they go under the vote that would elect the candidate. They name no commit, and
//! their acknowledgements count toward none.

use std::convert::Infallible;
use std::io;

use futures::{StreamExt, stream};
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, VoteRequest};
use openraft::type_config::alias::VoteOf;
use tokio::time::sleep;

use super::Connection;
use crate::consensus::peer::unexpected;
use crate::consensus::raft::convert::{Wire, entry, log_id, stored_vote};
use crate::consensus::raft::lease::HEARTBEAT;
use crate::consensus::raft::log::MAX_APPEND_BYTES;
use crate::consensus::raft::types::Types;
use crate::host::{Link, Pool, Vote};
use crate::proto::{Behind, Campaign, request, response};

type Append = AppendEntriesRequest<Types>;

impl Connection {
    pub(super) async fn wait_for_ballot(&self, campaign: Campaign) -> io::Result<response::Kind> {
        let question = stream::iter([request::Kind::Campaign(campaign)]);
        let mut answers = self.via.peers.exchange(self.peer, Link::Control, question);
        let mut answer = answers.next().await.ok_or_else(unexpected)??;
        if let response::Kind::Behind(behind) = answer {
            let VoteRequest { vote, last_log_id, .. } = VoteRequest::<Types>::decode(campaign)?;
            let vote = VoteOf::<Types> { committed: true, ..vote };
            tokio::select! {
                biased;
                Err(why) = self.watch_campaign(vote) => return Err(why),
                sent = self.send_log(vote, behind, last_log_id.map_or(0, |it| it.index)) => sent?,
                never = self.keep_rivals_off(vote) => match never {},
            }
            answer = answers.next().await.ok_or_else(unexpected)??;
        }
        Ok(answer)
    }

    /// Fails once the campaign is lost, or won. Raft itself sends the rest then.
    async fn watch_campaign(&self, vote: VoteOf<Types>) -> io::Result<Infallible> {
        loop {
            self.check_campaigning(vote)?;
            sleep(HEARTBEAT).await;
        }
    }

    fn check_campaigning(&self, vote: VoteOf<Types>) -> io::Result<()> {
        let own = Vote { elected: false, ..stored_vote(&vote) };
        let is_on = self.via.chooser.log.state().vote == Some(own);
        self.via.halt.check()?;
        is_on.then_some(()).ok_or_else(|| io::Error::other("the campaign is over"))
    }

    /// A snapshot can outlast many election timeouts, and each new campaign would start it again.
    async fn keep_rivals_off(&self, vote: VoteOf<Types>) -> Infallible {
        loop {
            let heartbeat =
                Append { vote, prev_log_id: None, entries: vec![], leader_commit: None };
            let sent = self.via.peers.ask(self.peer, request::Kind::Append(heartbeat.encode()));
            _ = tokio::join!(sent, sleep(HEARTBEAT));
        }
    }

    async fn send_log(&self, vote: VoteOf<Types>, voter: Behind, last: u64) -> io::Result<()> {
        let mut previous = voter.last.min(last);
        loop {
            let Some(append) = self.read_append(vote, previous, last).await? else {
                previous =
                    self.choose_and_send(vote, self.via.chooser.log.state().purged.index).await?.1;
                continue;
            };
            // Otherwise the log may have changed while it was read.
            self.check_campaigning(vote)?;
            let end = previous + append.entries.len() as u64;
            let append = request::Kind::Append(append.encode());
            let answer = self.via.peers.wait_on(self.peer, Link::Log, append).await?;
            let response::Kind::Appended(appended) = answer else { return Err(unexpected()) };
            previous = match AppendResult::<Types>::decode(appended)? {
                Ok(_) if end == last => return Ok(()),
                Ok(_) => end,
                // What it has applied is committed, and so fits.
                Err(AppendError::Conflict { .. }) if previous > voter.applied => {
                    let purged = self.via.chooser.log.state().purged.index;
                    if previous > purged { voter.applied.max(purged) } else { voter.applied }
                }
                Err(_) => return Err(io::Error::other("the voter has turned the log down")),
            };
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
