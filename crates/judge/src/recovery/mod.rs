//! Rejoining: [`gate`] is the rule, and this is the replica that follows it.

mod advice;
pub(crate) mod backup;
pub(crate) mod fencing;
mod gate;
#[cfg(test)]
mod model;
mod restores;
pub(crate) mod stall_guard;
pub(crate) mod undone_entries;
pub(crate) mod upgrade;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use openraft::raft::VoteRequest;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{REPLICAS, Signable, Signed, TERMS_PER_EPOCH};

pub use self::advice::refusal_to_salvage;
use self::advice::{SUPERSEDED, describe, describe_other_restore, refusal_to_vouch};
pub use self::gate::needs_salvage;
use self::gate::{
    Gate, barrier_leader, everyone, has_witnesses, is_newly_restored, last_restore, latest_leader,
    mark_with_floor, next_mark,
};
use self::restores::{
    first_term, first_term_to_keep, is_of_other_restore, restore_to_join, unused_epoch,
};
use crate::consensus::peer::{Disk, Peers, QUORUM, Report, Salvage, Vouch, others};
use crate::consensus::raft::{self, Raft};
use crate::halt::{Halt, Stopped};
use crate::host::{LogDisk, Vote};
use crate::recovery::fencing::Roster;
use crate::state::Machine;
use crate::{Boot, Host, Position, ReplicaId};

/// How long a roll call waits for a peer.
const ROLL_CALL: Duration = Duration::from_millis(500);
/// The pause between two.
const PAUSE: Duration = Duration::from_millis(25);
/// How often a replica that cannot rejoin says why.
const COMPLAINT: Duration = Duration::from_secs(5);
/// A leader that has no quorum falls silent well within this time.
const LOYALTY: Duration = Duration::from_secs(10);
/// A vouch waits so long at most for the clocks to reach its epoch. Right ones need no more.
const LONGEST_LEAD: Duration = Duration::from_secs(2);
/// How long a peer is taken to run another release after it has shown so. It often just hangs up.
const OTHER_RELEASE_FOR: Duration = Duration::from_secs(10);
/// The candidate in a vote that only raises the term.
pub(crate) const NOBODY: ReplicaId = ReplicaId::MAX;

pub(crate) struct Rejoin {
    id: ReplicaId,
    boot: Boot,
    /// When this process started, by both of the host's clocks.
    started_us: u64,
    started_at: Instant,
    wall_clock_s: Option<fn() -> u64>,
    log: Arc<dyn LogDisk>,
    raft: Raft,
    peers: Peers,
    roster: Arc<Roster>,
    machine: Arc<Machine>,
    halt: Halt,
    gate: watch::Sender<Gate>,
    /// What this replica waits for; nothing once it serves parties.
    obstacle: watch::Sender<Option<String>>,
    /// The rule needs roll calls to come strictly one after another.
    calling: Mutex<()>,
    is_dated: AtomicBool,
    /// When each peer last showed that it runs another release. Only the advice depends on it.
    other_releases: parking_lot::Mutex<BTreeMap<ReplicaId, Instant>>,
    /// The peers that the last roll call left out as [of another restore](restores). Likewise.
    of_other_restore: parking_lot::Mutex<Vec<ReplicaId>>,
}

impl Rejoin {
    pub fn new(
        id: ReplicaId,
        host: &Host,
        raft: Raft,
        roster: Arc<Roster>,
        machine: Arc<Machine>,
        halt: &Halt,
    ) -> Self {
        let obstacle = watch::Sender::new(Some("it has yet to hear from its peers".to_owned()));
        Self {
            id,
            boot: host.boot,
            started_us: host.started_us,
            started_at: Instant::now(),
            wall_clock_s: host.wall_clock_s,
            log: host.log.clone(),
            raft,
            peers: Peers::new(host.network.clone()),
            roster,
            machine,
            halt: halt.clone(),
            gate: watch::Sender::default(),
            obstacle,
            calling: Mutex::new(()),
            is_dated: false.into(),
            other_releases: <_>::default(),
            of_other_restore: <_>::default(),
        }
    }

    pub fn gate(&self) -> Gate {
        self.gate.borrow().clone()
    }

    pub fn unix_time_s(&self) -> u64 {
        let even =
            || (Duration::from_micros(self.started_us) + self.started_at.elapsed()).as_secs();
        self.wall_clock_s.map_or_else(even, |read| read())
    }

    pub fn obstacle(&self) -> Option<String> {
        match self.roster.is_superseded() {
            true => Some(SUPERSEDED.to_owned()),
            false => self.obstacle.borrow().clone(),
        }
    }

    /// Whether this process is its replica's latest, and has applied all that the replica may ever
    /// have told a party.
    pub fn is_serving(&self) -> bool {
        self.obstacle.borrow().is_none() && !self.roster.is_superseded()
    }

    pub async fn report(&self) -> io::Result<Report> {
        // The mark speaks of the term and the log, so it must be no newer than they are.
        let (disk, restored) = self.roster.disk();
        let (born, excused) = self.roster.birth();
        // Raft's metrics can lag behind what it has already sent.
        let state = self.raft.with_raft_state(|state| {
            let last = state.log_ids.last().copied().map(raft::position).unwrap_or_default();
            (state.vote_ref().leader_id.term, last)
        });
        let (term, last) = state.await.map_err(io::Error::other)?;
        let standing = self.gate.borrow().standing(self.raft.is_leader());
        Ok(Report { boot: self.boot, term, last, standing, disk, restored, born, excused })
    }

    /// A report for a peer, who will rely on this disk to remember its own mark and that peer.
    pub async fn answer_roll_call(&self) -> io::Result<Report> {
        let report = self.report().await?;
        self.roster.flush().await.map(|()| report)
    }

    /// Takes the operator's word for the peers that do not answer now. Nobody here can check it, so
    /// a new epoch begins. Parties go on into the very next one if it has all that they were told, so
    /// an operator who expects a loss skips that one, and they all start again.
    pub async fn vouch(&self, vouch: &Signed<Vouch>) -> io::Result<Report> {
        self.authenticate(vouch, vouch.body.boot)?;
        let _calling = self.calling.lock().await;
        if self.gate().is_open() {
            return self.report().await;
        }
        let (mut own, mut peers) = self.call_roll().await?;
        if self.gate().floor().is_none() && self.date(&own, &peers)? {
            (own, peers) = self.call_roll().await?;
        }
        let check = |own: &Report, peers: &[Option<Report>]| match refusal_to_vouch(own, peers) {
            Some(why) => Err(io::Error::other(format!("vouching could lose data, since {why}"))),
            None => Ok(()),
        };
        check(&own, &peers)?;
        tracing::warn!("the operator vouches for this replica's disk");
        // An epoch that has no entry yet serves for the next replica that is vouched for too.
        let next = |report: &Report| match vouch.body.accepts_loss {
            true => report.term / TERMS_PER_EPOCH + 2,
            false => report.last.epoch() + 1,
        };
        let mut epoch = everyone(&own, &peers).map(next).max().unwrap_or_default();
        if vouch.body.accepts_loss {
            // With an old image among these, none need know of the epoch that the silent peers are in.
            let answering = others(self.id).zip(&peers).filter_map(|(peer, it)| it.map(|_| peer));
            let clock_s = self.peers.middle_clock_s(answering, Some(self.unix_time_s())).await?;
            epoch = epoch.max(clock_s.saturating_add(1));
            // An epoch that began ahead of the clocks could outrank the next.
            sleep(Duration::from_secs(epoch - clock_s).min(LONGEST_LEAD)).await;
        }
        let start = Position { term: epoch.saturating_mul(TERMS_PER_EPOCH), index: 0 };
        self.begin_epoch(start.term).await?;
        if vouch.body.accepts_loss {
            // The silent peers may remember starts that are later than any entry here.
            if self.gate().floor().is_none() && self.roster.date(start)? {
                self.gate.send_replace(Gate::default());
            }
            (own, peers) = self.call_roll().await?;
            check(&own, &peers)?;
        }
        let (mut gate, own) = (self.gate(), self.report().await?);
        gate.handle_vouch(&own, &peers);
        self.move_gate(gate, &own, &peers).await?;
        self.report().await
    }

    /// Takes the operator's word that the judge is to go on without the disks that are lost.
    pub async fn salvage(self: &Arc<Self>, order: &Signed<Salvage>) -> io::Result<Report> {
        self.authenticate(order, order.body.boot)?;
        let _calling = self.calling.lock().await;
        let (own, peers) = self.call_roll().await?;
        let is_needed = !has_witnesses(&own, &peers) && order.body.term > own.term;
        let Some(disks) = all_disks(&own, &peers).filter(|_| is_needed) else {
            return Err(io::Error::other(
                "the replicas are not as the operator found them; look again",
            ));
        };
        let ids = others(self.id).chain([self.id]);
        let reports = Vec::from_iter(ids.zip(everyone(&own, &peers).copied()));
        if let Some(why) = refusal_to_salvage(&reports) {
            return Err(io::Error::other(why));
        }
        self.begin_epoch(order.body.term).await?;
        tracing::warn!("the operator gives up the lost disks; a new epoch begins at {}", own.last);
        self.roster.make_source(disks)?;
        self.halt.spawn(self.clone().retire_source());
        self.answer_roll_call().await
    }

    fn authenticate(&self, word: &Signed<impl Signable>, boot: Boot) -> io::Result<()> {
        let genesis = &self.machine.genesis;
        if word.signer != genesis.operator || word.verify(genesis.cluster).is_err() {
            return Err(io::Error::other("only the operator can ask that; use the operator's key"));
        }
        if boot != self.boot {
            return Err(io::Error::other("the operator spoke of an earlier run; try again"));
        }
        Ok(())
    }

    async fn begin_epoch(&self, term: u64) -> io::Result<()> {
        let raising = timeout(LOYALTY, self.raise_term(term)).await;
        raising
            .map_err(|_| io::Error::other("this replica follows a working leader; wait for it"))?
    }

    /// Rejoins, and ends once another process has taken this one's place or Raft has stopped.
    pub async fn run(self: &Arc<Self>) -> io::Result<()> {
        let mut complain_at = Instant::now() + COMPLAINT;
        let floor = loop {
            let obstacle = self.advance().await?;
            let gate = self.gate();
            if let Some(floor) = gate.floor().filter(|_| gate.is_open()) {
                break floor;
            }
            self.obstacle.send_replace(Some(obstacle));
            if Instant::now() >= complain_at {
                tracing::warn!("still rejoining: {}", self.obstacle().unwrap_or_default());
                complain_at += COMPLAINT;
            }
            sleep(PAUSE).await;
        };
        self.raft.runtime_config().elect(true);
        self.halt.spawn(self.clone().retire_source());
        self.obstacle
            .send_replace(Some(format!("it has yet to apply its log up to {}", floor.last)));
        let _ = self.machine.progress().wait_for(|progress| progress.applied >= floor.last).await;
        self.obstacle.send_replace(None);
        tracing::info!("rejoined");
        self.roster.superseded().await;
        self.raft.runtime_config().elect(false);
        tracing::warn!("{SUPERSEDED}");
        Ok(())
    }

    /// Calls the roll for as long as this disk is a source. The operator's word is not needed
    /// once three disks are whole.
    async fn retire_source(self: Arc<Self>) {
        while self.roster.disk().0 == Disk::Source {
            sleep(PAUSE).await;
            let _calling = self.calling.lock().await;
            if self.call_roll().await.is_err() {
                return;
            }
        }
    }

    /// Moves the gate as far as the peers' answers allow, and says what stands in its way.
    async fn advance(&self) -> io::Result<String> {
        let _calling = self.calling.lock().await;
        if self.gate().floor().is_none() && self.roster.claim()? {
            self.gate.send_replace(Gate::default());
        }
        let (own, peers) = self.call_roll().await?;
        // Disks that were given up may know of starts that none of these has heard of.
        let term = everyone(&own, &peers).map(|report| report.term).max().unwrap_or_default();
        let epoch_start = Position { term: term - term % TERMS_PER_EPOCH, index: 0 };
        if self.gate().floor().is_none() && self.roster.date(epoch_start)? {
            self.gate.send_replace(Gate::default());
            return Ok(self.advice(&own, &peers));
        }
        let mut gate = self.gate();
        gate.handle_roll_call(&own, &peers);
        if gate.floor().is_none()
            && let Some(leader) = self.working_leader(&peers).await
        {
            // Each change costs every peer a flush, so it is not made at every try.
            if !self.is_dated.swap(true, Ordering::Relaxed) && self.date(&own, &peers)? {
                gate = self.gate();
            }
            if let Ok(barrier) = self.peers.barrier(leader).await {
                gate.handle_barrier(barrier);
            }
        }
        let is_first_floor = self.gate().floor().is_none() && gate.floor().is_some();
        if !is_first_floor || self.announce_disk(&own, &peers).await? {
            self.move_gate(gate, &own, &peers).await?;
        }
        Ok(self.advice(&own, &peers))
    }

    /// A blank disk may stand in for one that comes back later. Before it acknowledges anything, three peers
    /// must have that on their disks, so that one of any two knows. Says whether it may go on.
    async fn announce_disk(&self, own: &Report, peers: &[Option<Report>]) -> io::Result<bool> {
        let own = Report { disk: self.roster.disk().0, excused: self.roster.birth().1, ..*own };
        if mark_with_floor(&own, false) != Disk::Blank {
            return Ok(true);
        }
        self.roster.mark(Disk::Blank, restore_to_join(&own, peers))?;
        self.roster.adopt_disk()?;
        self.roster.flush().await?;
        // Each call carries the roster, and a peer flushes that before it answers.
        let tell = async |peer| timeout(ROLL_CALL, self.peers.report(peer)).await.ok()?.ok();
        let answers = FuturesUnordered::from_iter(others(self.id).map(tell)).filter_map(ready);
        if answers.take(QUORUM).count().await == QUORUM {
            return Ok(true);
        }
        // So do a leader's entries, to peers that this replica may not reach.
        let Some(leader) = self.working_leader(peers).await else { return Ok(false) };
        Ok(self.peers.barrier(leader).await.is_ok())
    }

    fn advice(&self, own: &Report, peers: &[Option<Report>]) -> String {
        let of_other_restore = self.of_other_restore.lock().clone();
        if !of_other_restore.is_empty() && self.gate().floor().is_none() {
            return describe_other_restore(&of_other_restore);
        }
        let shown = self.other_releases.lock().clone();
        let is_other_release =
            |peer| shown.get(&peer).is_some_and(|at| at.elapsed() < OTHER_RELEASE_FOR);
        describe(self.id, &self.gate(), own, peers, is_other_release)
    }

    /// Outdoes the earlier starts that only silent peers have heard of. Only a process with no floor
    /// may, and its roll calls so far are then void.
    fn date(&self, own: &Report, peers: &[Option<Report>]) -> io::Result<bool> {
        let last = everyone(own, peers).map(|report| report.last).max().unwrap_or_default();
        let is_changed = peers.contains(&None) && self.roster.date(last)?;
        if is_changed {
            self.gate.send_replace(Gate::default());
        }
        Ok(is_changed)
    }

    /// The peer to ask for a barrier. It may have a quorum of which this replica reaches too few.
    async fn working_leader(&self, peers: &[Option<Report>]) -> Option<ReplicaId> {
        let leader = others(self.id).nth(latest_leader(peers)?)?;
        let has_quorum =
            barrier_leader(peers).is_some() || self.peers.ping(leader).await.ok()?.is_some();
        has_quorum.then_some(leader)
    }

    /// This replica's report and its peers'. The disk gets the mark that they earn it.
    ///
    /// A restored disk takes its epoch here, when it first meets all four, unless they need no restore.
    /// None has a floor before.
    async fn call_roll(&self) -> io::Result<(Report, Vec<Option<Report>>)> {
        let ask = async |peer| {
            let report = timeout(ROLL_CALL, self.peers.report(peer)).await.ok()?;
            if report.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::Unsupported) {
                self.other_releases.lock().insert(peer, Instant::now());
            }
            report.ok()
        };
        let mut peers = join_all(others(self.id).map(ask)).await;
        // One answer may have shown that another came from a process which has been superseded.
        for (peer, report) in others(self.id).zip(&mut peers) {
            report.take_if(|report| !self.roster.lists(peer, report.boot));
        }
        let mut own = self.report().await?;
        let kept = first_term_to_keep(&own, &peers);
        *self.of_other_restore.lock() =
            Vec::from_iter(others(self.id).zip(&mut peers).filter_map(|(peer, report)| {
                report.take_if(|report| is_of_other_restore(report, kept)).map(|_| peer)
            }));
        let is_undone = last_restore(&peers) > Some(own.restored.max(own.last.term));
        if is_undone && own.last != Position::default() && own.disk != Disk::Source {
            if self.roster.has_had_floor() {
                self.halt.stop(Stopped::Undone("it is from before a restore".to_owned()));
            }
            // It holds only a backup, and may be one of several that were restored together. So it is
            // a copy like any other, and stops only if the judge contradicts it.
            own.disk = Disk::Blank;
        }
        self.halt.check()?;
        let mark = next_mark(&own, &peers, self.gate().is_settled(&peers));
        if is_newly_restored(&own) && mark != Disk::Source {
            own.restored = restore_to_join(&own, &peers);
        } else if is_newly_restored(&own)
            && let Some(disks) = all_disks(&own, &peers)
            && let Ok(clock_s) =
                self.peers.middle_clock_s(others(self.id), Some(self.unix_time_s())).await
        {
            let epoch = epoch_from(own.restored / TERMS_PER_EPOCH, clock_s);
            own.restored = first_term(unused_epoch(epoch, &peers), disks);
            self.raise_term(own.restored).await?;
            self.roster.mark(Disk::Source, own.restored)?;
            self.roster.make_source(disks)?;
        }
        self.roster.mark(mark, own.restored)?;
        self.roster.flush().await?;
        Ok((own, peers))
    }

    /// Puts `gate` in force, once the disk holds all that it rests on.
    async fn move_gate(
        &self,
        mut gate: Gate,
        own: &Report,
        peers: &[Option<Report>],
    ) -> io::Result<()> {
        // Raft counts a snapshot from the moment that it takes it, which is before it is installed.
        // What the log has been given is flushed along with the mark.
        let on_disk = self.log.state().last.max(*self.machine.checkpoints().borrow());
        gate.handle_log(own.last.min(on_disk));
        if let Some(floor) = gate.floor() {
            self.raise_term(floor.term).await?;
            // The roll call may have changed the mark since `own` was made.
            let own = Report { disk: self.roster.disk().0, excused: self.roster.birth().1, ..*own };
            let mark = mark_with_floor(&own, gate.is_open());
            self.roster.mark(mark, restore_to_join(&own, peers))?;
            self.roster.adopt_disk()?;
            self.roster.flush().await?;
        }
        self.gate.send_replace(gate);
        Ok(())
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

/// The epoch of a restore or a salvage, which must be `least` or higher, when the hosts' clocks say `clock_s`.
///
/// Clocks that are far behind `least` would give every restore of one backup that same epoch, and nobody
/// could tell those apart. So their seconds move it on, by no more than right clocks soon make up for.
pub fn epoch_from(least: u64, clock_s: u64) -> u64 {
    const FAR_BEHIND_S: u64 = 60;
    /// A prime, so that clocks which are whole hours apart differ.
    const SPREAD: u64 = 4093;
    match least > clock_s.saturating_add(FAR_BEHIND_S) {
        true => least + clock_s % SPREAD,
        false => least.max(clock_s),
    }
}

/// Every replica's disk, if all have answered.
fn all_disks(own: &Report, peers: &[Option<Report>]) -> Option<[Boot; REPLICAS]> {
    Vec::from_iter(everyone(own, peers).map(|report| report.born)).try_into().ok()
}
