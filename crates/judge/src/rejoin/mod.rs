//! Rejoining: [`gate`] is the rule, and this is the replica that follows it.

mod gate;
#[cfg(test)]
mod model;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use openraft::raft::VoteRequest;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::Signed;

use self::gate::{Gate, barrier_leader};
use crate::host::Vote;
use crate::peer::{Peers, Report, Vouch, others};
use crate::raft::{self, Raft};
use crate::state::Machine;
use crate::{Boot, ReplicaId};

/// How long a roll call waits for a peer.
const ROLL_CALL: Duration = Duration::from_millis(500);
/// The pause between two.
const PAUSE: Duration = Duration::from_millis(25);
/// How often a replica that cannot rejoin says why.
const COMPLAINT: Duration = Duration::from_secs(5);
/// The candidate in a vote that only raises the term.
pub(crate) const NOBODY: ReplicaId = ReplicaId::MAX;

pub(crate) struct Rejoin {
    id: ReplicaId,
    boot: Boot,
    raft: Raft,
    peers: Peers,
    machine: Arc<Machine>,
    gate: watch::Sender<Gate>,
    /// What this replica waits for; nothing once it serves parties.
    obstacle: watch::Sender<Option<String>>,
    /// The rule needs roll calls to come strictly one after another.
    calling: Mutex<()>,
}

impl Rejoin {
    pub fn new(id: ReplicaId, boot: Boot, raft: Raft, peers: Peers, machine: Arc<Machine>) -> Self {
        let obstacle = watch::Sender::new(Some("it has yet to hear from its peers".to_owned()));
        Self {
            id,
            boot,
            raft,
            peers,
            machine,
            gate: watch::Sender::default(),
            obstacle,
            calling: Mutex::new(()),
        }
    }

    pub fn gate(&self) -> Gate {
        self.gate.borrow().clone()
    }

    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.borrow().clone()
    }

    /// Whether this replica has applied all that it may ever have told a party.
    pub fn is_serving(&self) -> bool {
        self.obstacle.borrow().is_none()
    }

    pub async fn report(&self) -> io::Result<Report> {
        // Raft's metrics can lag behind what it has already sent.
        let state = self.raft.with_raft_state(|state| {
            let last = state.log_ids.last().copied().map(raft::position).unwrap_or_default();
            (state.vote_ref().leader_id.term, last)
        });
        let (term, last) = state.await.map_err(io::Error::other)?;
        Ok(Report {
            boot: self.boot,
            term,
            last,
            standing: self.gate.borrow().standing(self.raft.is_leader()),
        })
    }

    /// Takes the operator's word for the peers that do not answer now.
    pub async fn vouch(&self, vouch: &Signed<Vouch>) -> io::Result<Report> {
        let genesis = &self.machine.genesis;
        if vouch.signer != genesis.operator || vouch.verify(genesis.cluster).is_err() {
            return Err(io::Error::other("only the operator can vouch; use the operator's key"));
        }
        if vouch.body.boot != self.boot {
            return Err(io::Error::other("the operator vouched for an earlier run; vouch again"));
        }
        tracing::warn!("the operator vouches for this replica's disk");
        self.call_roll(true).await?;
        self.report().await
    }

    /// Ends once this replica serves, or Raft has stopped.
    pub async fn run(&self) -> io::Result<()> {
        let mut complain_at = Instant::now() + COMPLAINT;
        let floor = loop {
            let obstacle = self.call_roll(false).await?;
            let gate = self.gate();
            if let Some(floor) = gate.floor().filter(|_| gate.is_open()) {
                break floor;
            }
            if Instant::now() >= complain_at {
                tracing::warn!("still rejoining: {obstacle}");
                complain_at += COMPLAINT;
            }
            self.obstacle.send_replace(Some(obstacle));
            sleep(PAUSE).await;
        };
        self.raft.runtime_config().elect(true);
        self.obstacle
            .send_replace(Some(format!("it has yet to apply its log up to {}", floor.last)));
        let _ = self.machine.progress().wait_for(|progress| progress.applied >= floor.last).await;
        self.obstacle.send_replace(None);
        tracing::info!("rejoined");
        Ok(())
    }

    /// Moves the gate as far as the peers' answers allow, and says what stands in its way.
    async fn call_roll(&self, vouched: bool) -> io::Result<String> {
        let _calling = self.calling.lock().await;
        let others = Vec::from_iter(others(self.id));
        let ask =
            async |&peer: &ReplicaId| timeout(ROLL_CALL, self.peers.report(peer)).await.ok()?.ok();
        let reports = join_all(others.iter().map(ask)).await;
        let (mut gate, own) = (self.gate(), self.report().await?);
        gate.handle_roll_call(&own, &reports);
        if vouched {
            gate.handle_vouch(&own, &reports);
        }
        if gate.floor().is_none()
            && let Some(slot) = barrier_leader(&reports)
            && let Ok(barrier) = self.peers.barrier(others[slot]).await
        {
            gate.handle_barrier(barrier);
        }
        if let Some(floor) = gate.floor() {
            self.raise_term(floor.term).await?;
        }
        gate.handle_log(own.last);
        let silent = others.iter().zip(&reports).filter(|(_, report)| report.is_none());
        let obstacle =
            describe(&gate, &own, silent.map(|(peer, _)| format!("replica {peer}")).collect());
        self.gate.send_replace(gate);
        Ok(obstacle)
    }

    /// Raft has no call for this but a vote, so the replica votes for nobody.
    async fn raise_term(&self, term: u64) -> io::Result<()> {
        loop {
            let own = self.report().await?;
            if own.term >= term {
                return Ok(());
            }
            let vote = raft::vote(Vote { term, replica: NOBODY, elected: false });
            let ballot = self.raft.vote(VoteRequest::new(vote, Some(raft::log_id(own.last)))).await;
            if !ballot.map_err(io::Error::other)?.vote_granted {
                // A closed replica hears from no leader, so whatever lease it holds will run out.
                sleep(PAUSE).await;
            }
        }
    }
}

fn describe(gate: &Gate, own: &Report, silent: Vec<String>) -> String {
    match gate.floor() {
        Some(floor) => format!("its log ends at {}, and must reach {}", own.last, floor.last),
        None if silent.is_empty() => "it is calling the roll".to_owned(),
        None => format!(
            "it cannot tell whether its disk is up to date, since {} did not answer and the rest \
             have no working leader; start the missing replicas, on empty disks if need be, or, if \
             they are gone for good, use `tollgate operator vouch`",
            silent.join(", ")
        ),
    }
}
