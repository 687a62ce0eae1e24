//! One replica, put together. It knows no transport: parties reach it through [`Judge`], and peers
//! through [`Replica::exchange`].

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use tokio::sync::watch;
use tollgate_protocol::{Genesis, Identity, LogTime, Query, Reply, Topics};
use tollgate_wire::{Ack, Bulletin, Cursor, Judge, Pulse, Submission, Unavailable};

use crate::halt::{Halt, Stopped};
use crate::host::Pool;
use crate::intake::{Forwarder, Intake, Sequencer, Session};
use crate::raft::{self, Leadership, Raft};
use crate::reads::{Asker, Reads};
use crate::rejoin::Rejoin;
use crate::state::Machine;
use crate::uplink::Uplink;
use crate::{Host, Peers, Reading, ReplicaId};

/// How often a party hears from a replica when nothing changes.
const PULSE: Duration = Duration::from_millis(100);

/// Which replica of which judge to be.
#[derive(Clone, Debug)]
pub struct Config {
    /// This replica.
    pub id: ReplicaId,
    /// The same on all five.
    pub genesis: Genesis,
    /// The key that signs receipts, also the same on all five.
    pub judge: Identity,
    /// How much log to keep. A peer that falls further behind is sent a snapshot.
    pub log_retention_bytes: u64,
}

impl Config {
    /// Enough for ten seconds of a storm, or five minutes of a busy market.
    pub const LOG_RETENTION_BYTES: u64 = 512 << 20;
}

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It orders the log.
    Leader,
    /// It follows a leader.
    Follower,
    /// It knows of no leader that has a quorum.
    Candidate,
    /// It may have forgotten something, and answers nobody until it has caught up.
    Rejoining,
}

/// A replica's own view of itself, which may be stale.
#[derive(Clone, Debug)]
pub struct Status {
    /// What it is doing.
    pub role: Role,
    /// Why it is still rejoining.
    pub waiting_because: Option<String>,
    /// Raft's term.
    pub term: u64,
    /// Who leads in it.
    pub leader: Option<ReplicaId>,
    /// Whether its calls to that leader go unanswered, so that it is of no use to parties.
    pub is_unheard: bool,
    /// The index of the last entry applied.
    pub applied: u64,
    /// Log time as of that entry.
    pub now: LogTime,
    /// What it has counted since it started.
    pub readings: Vec<Reading>,
}

/// A handle on a running replica.
#[derive(Clone)]
pub struct Replica(Arc<Parts>);

/// What the handles share. The modules that join several parts (`intake`, `reads`, `uplink`,
/// `handover` and `peer`) each add their own methods to [`Replica`]. It is public only because
/// `Deref` names it.
#[doc(hidden)]
pub struct Parts {
    pub(crate) id: ReplicaId,
    pub(crate) judge: Identity,
    pub(crate) host: Host,
    pub(crate) halt: Halt,
    pub(crate) raft: Raft,
    pub(crate) peers: Peers,
    pub(crate) machine: Arc<Machine>,
    pub(crate) rejoin: Rejoin,
    pub(crate) intake: Intake,
    pub(crate) sequencer: Sequencer,
    pub(crate) reads: Reads,
    pub(crate) uplink: Uplink,
    pub(crate) leadership: watch::Receiver<Leadership>,
}

impl Deref for Replica {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.0
    }
}

impl Replica {
    /// Opens the state and starts to rejoin. Parties are served on the calling runtime.
    pub async fn start(config: Config, host: Host) -> Result<Self, Stopped> {
        let (id, halt, peers) = (config.id, Halt::default(), Peers::new(host.network.clone()));
        let machine = host.cpu.run(Pool::Rules, {
            let (config, host, halt) = (config.clone(), host.clone(), halt.clone());
            move || Machine::open(&config, host, halt)
        });
        let machine = Arc::new(machine.await.map_err(|error| Stopped::Broken(error.to_string()))??);
        let transfers = raft::Transfers::default();
        let raft = raft::start(id, &host, machine.clone(), transfers.clone(), &halt).await?;

        let (leading, leadership) = watch::channel(Leadership::default());
        let forwarder = Forwarder::default();
        let (reads, reading) = Reads::new(id, raft.clone(), peers.clone(), leadership.clone());
        let intake = Intake::new(forwarder.clone());
        let sequencer = Sequencer::new(machine.clone(), &intake);
        halt.spawn(forwarder.run(peers.clone(), leadership.clone()));
        halt.spawn(reading);
        halt.spawn(sequencer.clone().run(id, raft.clone(), leadership.clone()));

        let replica = Self(Arc::new(Parts {
            id,
            judge: config.judge,
            rejoin: Rejoin::new(id, host.boot, raft.clone(), peers.clone(), machine.clone()),
            intake,
            sequencer,
            reads,
            uplink: Uplink::default(),
            peers,
            leadership,
            host,
            halt,
            raft,
            machine,
        }));
        replica.halt.spawn(replica.clone().give_way_if_slow());
        replica.halt.spawn(replica.clone().try_uplink());
        replica.tend_raft(leading, transfers, config.log_retention_bytes);
        Ok(replica)
    }

    fn tend_raft(
        &self,
        leading: watch::Sender<Leadership>,
        transfers: raft::Transfers,
        retention_bytes: u64,
    ) {
        let Parts { host, halt, raft, machine, .. } = &*self.0;
        let _consensus = host.consensus.enter();
        halt.spawn(raft::watch_leadership(raft.clone(), leading, halt.clone()));
        halt.spawn(raft::compact(
            raft.clone(),
            host.log.clone(),
            machine.checkpoints(),
            transfers,
            retention_bytes,
        ));
        let replica = self.clone();
        halt.spawn(async move { drop(replica.rejoin.run().await) });
        let (halt, raft) = (halt.clone(), raft.clone());
        tokio::spawn(async move {
            halt.stopped().await;
            let _ = raft.shutdown().await;
        });
    }

    /// Stops it, with no more ceremony than a crash: nothing needs saving.
    pub fn stop(&self) {
        self.halt.stop(Stopped::Asked);
    }

    /// Waits until it has stopped, and says why.
    pub async fn stopped(&self) -> Stopped {
        self.halt.stopped().await
    }

    /// How it sees itself.
    pub fn status(&self) -> Status {
        let (progress, waiting_because) =
            (*self.machine.progress().borrow(), self.rejoin.obstacle());
        let Leadership { term, leader } = *self.leadership.borrow();
        let role = match leader {
            _ if waiting_because.is_some() => Role::Rejoining,
            Some(leader) if leader == self.id => Role::Leader,
            Some(_) => Role::Follower,
            None => Role::Candidate,
        };
        let (applied, now) = (progress.applied.index, progress.now);
        Status {
            role,
            waiting_because,
            term,
            leader,
            is_unheard: self.is_unheard(now),
            applied,
            now,
            readings: [self.machine.meters.read(), self.queue_readings().into()].concat(),
        }
    }

    /// The leader, if this replica serves parties and knows of one.
    pub(crate) fn leader(&self) -> Option<ReplicaId> {
        let leader = self.leadership.borrow().leader;
        leader.filter(|_| self.rejoin.is_serving() && self.halt.check().is_ok())
    }

    fn pulse(&self) -> Pulse {
        let term = self.leadership.borrow().term;
        let now = self.machine.now();
        Pulse { term, leader: self.leader().filter(|_| !self.is_unheard(now)), now }
    }

    pub(crate) fn until_stopped<T>(
        &self,
        items: impl Stream<Item = T> + Send + 'static,
    ) -> BoxStream<'static, T> {
        let halt = self.halt.clone();
        items.take_until(async move { drop(halt.stopped().await) }).boxed()
    }
}

impl Judge for Replica {
    fn pulses(&self) -> BoxStream<'static, Pulse> {
        let (replica, mut changes) = (self.clone(), self.leadership.clone());
        changes.mark_changed();
        let beats = stream::unfold(changes, |mut changes| async {
            let _ = tokio::time::timeout(PULSE, changes.changed()).await;
            Some(((), changes))
        });
        self.until_stopped(beats.map(move |()| replica.pulse()))
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        self.until_stopped(Session::new(self.clone(), self.intake.origin(), submissions).acks())
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let replica = self.clone();
        async move { replica.read(query, Asker::Party).await }.boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, Bulletin> {
        if !self.rejoin.is_serving() {
            return stream::empty().boxed();
        }
        self.until_stopped(self.machine.feed.follow(after, topics))
    }
}
