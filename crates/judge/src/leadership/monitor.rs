//! Feeds the [decision](super::fitness), and carries it out.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture, join_all};
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_wire::REPLICAS;

use super::fitness::{Action, Decision, Facts, Fitness, Weakness};
use super::links::{Answer, LinkTable, Probe};
use super::probe::{ask, keep_pinging};
use super::transfer::LeaderTransfer;
use crate::ReplicaId;
use crate::consensus::peer::others;
use crate::consensus::raft::{self, LeaderLease, Supervisor, VoteStore, Wire};
use crate::payloads::Payloads;
use crate::proto::{Candidacy, Succession, Vote};
use crate::state::Machine;

/// A replica's table of links and its decision, shared among the tasks that use them.
pub(crate) struct Monitor {
    machine: Arc<Machine>,
    votes: VoteStore,
    lease: LeaderLease,
    /// Locked before `links`.
    fitness: Mutex<Fitness>,
    pub(super) links: Mutex<LinkTable>,
    is_silent: watch::Sender<bool>,
    is_cut_off: AtomicBool,
    is_snapshot_hung: AtomicBool,
    is_at_dead_end: AtomicBool,
}

fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

impl Monitor {
    pub fn new(id: ReplicaId, machine: Arc<Machine>, votes: VoteStore) -> Arc<Self> {
        Arc::new(Self {
            lease: LeaderLease::new(machine.meters.clone()),
            machine,
            votes,
            fitness: Fitness::new(id, now()).into(),
            links: Mutex::default(),
            is_silent: watch::Sender::default(),
            is_cut_off: false.into(),
            is_snapshot_hung: false.into(),
            is_at_dead_end: false.into(),
        })
    }

    /// See [`LinkTable::lag`].
    pub fn lag(&self) -> Duration {
        self.links.lock().lag(now(), self.machine.applied().index)
    }

    /// See [`LinkTable::lag_under_any_leader`].
    pub fn lag_under_any_leader(&self) -> Duration {
        self.links.lock().lag_under_any_leader(now(), self.machine.applied().index)
    }

    /// See [`LinkTable::distance`].
    pub fn distance(&self) -> Duration {
        self.links.lock().distance()
    }

    /// See [`Decision::is_cut_off`].
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Relaxed)
    }

    pub(super) fn set_dead_end(&self, is_at_one: bool) {
        self.is_at_dead_end.store(is_at_one, Relaxed);
    }

    /// This replica's answer to a peer that finds `leader` gone.
    pub async fn candidacy(&self, own: &LeaderTransfer, leader: Vote) -> io::Result<Candidacy> {
        if !own.rejoin.is_serving() {
            return Err(io::Error::other("this replica is rejoining"));
        }
        let last = raft::log_id(own.rejoin.report().await?.last).encode();
        let facts = self.observe(own);
        let lost = self.fitness.lock().lost_leader(facts, &self.links.lock());
        Ok(Candidacy { last: Some(last), agrees: lost == Some(leader) })
    }

    /// Pings the leader, or every peer if no other leads. `on_wait` is told `true` when this replica
    /// begins to wait for its leader's answer, and `false` when that wait is over.
    pub async fn ping(self: Arc<Self>, mut own: LeaderTransfer, on_wait: impl Fn(bool) + Sync) {
        loop {
            let leader = own.leadership.borrow_and_update().leader;
            self.links.lock().handle_new_leader(now(), own.id, leader);
            on_wait(false);
            let pinging = async {
                let ping = |peer, on_wait| keep_pinging(&own.peers, &self.links, peer, on_wait);
                match leader {
                    Some(leader) if leader != own.id => ping(leader, Some(&on_wait)).await,
                    _ => drop(join_all(others(own.id).map(|peer| ping(peer, None))).await),
                }
            };
            tokio::select! {
                biased;
                changed = own.leadership.changed() => if changed.is_err() { return },
                () = pinging => {}
            }
        }
    }

    /// See [`Fitness::may_help_campaign`].
    pub fn may_help_campaign(&self) -> bool {
        self.fitness.lock().may_help_campaign(now())
    }

    /// This replica's answer to a leader that is slow to flush payloads.
    pub fn flush_wait_us(&self) -> u64 {
        self.fitness.lock().flush_wait().as_micros() as u64
    }

    /// Decides and acts for as long as the replica runs. `from_clock` gives the facts that only the clock knows.
    pub async fn run(
        self: Arc<Self>,
        own: LeaderTransfer,
        payloads: Arc<Payloads>,
        from_clock: impl Fn() -> (Option<Instant>, [bool; REPLICAS]),
    ) {
        let mut asking = vec![];
        let mut acting = Fuse::<BoxFuture<()>>::terminated();
        let mut decision = Decision::default();
        loop {
            let (quorum_called_at, unblocked_peers) = from_clock();
            let facts = Facts {
                quorum_called_at,
                unblocked_peers,
                flushes: payloads.flushes(),
                is_acting: !acting.is_terminated(),
                ..self.observe(&own)
            };
            let next = self.fitness.lock().decide(now(), facts, &self.links.lock());
            self.publish(&decision, &next, facts);
            let farthest = self.links.lock().farthest();
            self.machine.meters.peer_round_trip_us.set(farthest.as_micros() as u64);
            self.links.lock().keep_answers(&next.probes);
            asking.retain(|(probe, _)| next.probes.contains(probe));
            let new_probes = next.probes.iter().filter(|probe| !decision.probes.contains(probe));
            asking.extend(new_probes.map(|&probe| (probe, ask(probe, &own, &self.votes).boxed())));
            if let Some(action) = next.action {
                acting = act(action, &own).boxed().fuse();
            }
            decision = next;
            tokio::select! {
                biased;
                () = self.next_answer(&mut asking) => {}
                () = &mut acting => {}
                () = sleep(decision.again_after) => {}
            }
        }
    }

    fn observe(&self, own: &LeaderTransfer) -> Facts {
        let leader_contact = {
            let metrics = own.raft.metrics();
            let metrics = metrics.borrow_watched();
            metrics.last_leader_contact.map(|at| (metrics.vote.encode(), at.elapsed()))
        };
        let leads = own.leadership.borrow().leader == Some(own.id);
        Facts {
            leads,
            committed: raft::committed(&own.raft),
            applied: self.machine.applied().index,
            is_replicating: raft::is_replicating(&own.raft),
            leader_contact,
            is_snapshot_hung: self.is_snapshot_hung.load(Relaxed),
            is_at_dead_end: self.is_at_dead_end.load(Relaxed),
            ..Facts::default()
        }
    }

    fn publish(&self, before: &Decision, after: &Decision, Facts { applied, .. }: Facts) {
        match (before.is_stuck, after.is_stuck) {
            (false, true) => {
                tracing::warn!("stuck at entry {applied}, and not leading; check the disk")
            }
            (true, false) => tracing::info!("applying entries again"),
            _ => {}
        }
        match (before.is_cut_off, after.is_cut_off) {
            (false, true) => tracing::warn!(
                "no quorum can exchange large messages with this replica, so it will not lead; \
                 check its firewall and its MTU"
            ),
            (true, false) => tracing::info!("this replica may lead again"),
            _ => {}
        }
        self.is_cut_off.store(after.is_cut_off, Relaxed);
        if before.is_silent != after.is_silent {
            self.is_silent.send_replace(after.is_silent);
        }
    }

    /// Ends once one of the probes has been answered, and its answer is in the table.
    async fn next_answer(&self, asking: &mut Vec<(Probe, BoxFuture<'_, io::Result<Answer>>)>) {
        let (at, answer) = poll_fn(|cx| {
            let polled = asking.iter_mut().map(|(_, answer)| answer.poll_unpin(cx));
            let mut polled = polled.enumerate().map(|(at, poll)| poll.map(|answer| (at, answer)));
            polled.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await;
        self.links.lock().handle_answer(
            now(),
            asking.remove(at).0,
            answer.unwrap_or(Answer::Failed),
        );
    }
}

/// A failure needs no handling: if the symptom lasts, the decision will be made again.
async fn act(action: Action, own: &LeaderTransfer) {
    match action {
        Action::Transfer(heir, weakness) => {
            let why = match weakness {
                Weakness::SlowRules => "it is slower to apply entries; check the disk",
                Weakness::SlowFlushes => "it is slower to flush payloads; check the disk",
                Weakness::HungFlush => "a flush of its payloads hangs; check the disk",
                Weakness::BlockedPort => "log time waits for its port or queue",
                Weakness::BareQuorum => {
                    "two replicas that the others reach are out of its reach; check its firewall, \
                     and what its name leads to on their hosts"
                }
            };
            tracing::warn!("this replica hands over to replica {heir}, since {why}");
            let _ = own.hand_over(Some(heir)).await;
        }
        Action::Campaign(leader) => {
            tracing::info!("replica {} is silent to a quorum; campaigning", leader.replica);
            let _ =
                own.take_over(Succession { vote: Some(leader), heir: own.id, last: None }).await;
        }
    }
}

impl Supervisor for Monitor {
    fn is_silent(&self) -> watch::Receiver<bool> {
        self.is_silent.subscribe()
    }

    fn may_campaign(&self) -> bool {
        self.fitness.lock().may_campaign(now())
    }

    fn lease(&self) -> &LeaderLease {
        &self.lease
    }

    fn votes(&self) -> &VoteStore {
        &self.votes
    }

    fn handle_vote_flush(&self, took: Duration) {
        self.fitness.lock().handle_vote_flush(now(), took);
    }

    fn set_snapshot_hung(&self, is_hung: bool) {
        self.is_snapshot_hung.store(is_hung, Relaxed);
    }
}
