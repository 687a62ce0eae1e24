//! The hooks by which [leadership](crate::leadership) keeps an unfit replica from leading.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::lease::LeaderLease;
use crate::ReplicaId;
use crate::halt::Halt;
use crate::host::{Link, LogDisk, Network, Vote};
use crate::proto::{Request, Response};

/// To Raft, whatever this forbids looks like lost messages.
pub trait Supervisor: Send + Sync {
    /// While this is true, Raft can call nobody.
    fn is_silent(&self) -> watch::Receiver<bool>;
    /// Asked before each pre-vote.
    fn may_campaign(&self) -> bool;
    fn lease(&self) -> &LeaderLease;
    fn votes(&self) -> &VoteStore;
    fn handle_vote_flush(&self, took: Duration);
    /// Whether the disk hangs in reading the rows that a follower needs.
    fn set_snapshot_hung(&self, is_hung: bool);
}

/// The network, unless the supervisor has silenced this replica.
pub struct SupervisedNetwork {
    pub network: Arc<dyn Network>,
    pub is_silent: watch::Receiver<bool>,
}

impl Network for SupervisedNetwork {
    fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, io::Result<Response>> {
        let mut is_silent = self.is_silent.clone();
        if *is_silent.borrow() {
            return stream::iter([Err(io::Error::other("this replica must not lead"))]).boxed();
        }
        let silenced = async move { drop(is_silent.wait_for(|&it| it).await) };
        self.network.exchange(peer, link, requests).take_until(silenced).boxed()
    }
}

/// Writes Raft's vote, and lets the supervisor time that.
pub struct VoteStore {
    disk: Arc<dyn LogDisk>,
    halt: Halt,
    /// Held for each write, so that the copy of an old vote never overwrites a new one.
    writing: Mutex<()>,
}

impl VoteStore {
    pub fn new(disk: Arc<dyn LogDisk>, halt: Halt) -> Self {
        Self { disk, halt, writing: Mutex::default() }
    }

    /// Writes `vote`, and does not flush it.
    pub fn save(&self, vote: Vote) -> io::Result<()> {
        let _writing = self.writing.lock();
        self.disk.save_vote(vote)
    }

    /// A flush with nothing to write may be quick on any disk, so the vote is written again first.
    pub async fn time_flush(&self) -> io::Result<Duration> {
        let started = Instant::now();
        let written = {
            let _writing = self.writing.lock();
            self.disk.state().vote.map_or(Ok(()), |vote| self.disk.save_vote(vote))
        };
        self.halt.disk(written)?;
        self.halt.disk(self.disk.sync().await)?;
        Ok(started.elapsed())
    }
}
