//! The task that takes a replica from its boot to serving parties. [`gate`](super::gate) is its rule.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use openraft::raft::VoteRequest;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{Signable, Signed, TERMS_PER_EPOCH};

use super::advice::{
    SUPERSEDED, describe, describe_other_history, describe_unknown_epoch, refusal_to_salvage,
    refusal_to_vouch,
};
use super::fencing::{DiskState, OtherHistory, Roster};
use super::gate::{Gate, barrier_leader, latest_leader};
use super::roll_call::{Refusal, RollCall};
use super::witnesses::{
    Need, everyone, keeps_announcements, mark_after_roll_call, mark_with_bound, need, reaches_start,
};
use crate::consensus::peer::{Disk, HistoryStart, Peers, QUORUM, Report, Vouch, others};
use crate::consensus::raft::{self, Raft};
use crate::halt::Halt;
use crate::host::{LogDisk, Vote};
use crate::payloads::{Payloads, Repair};
use crate::state::Machine;
use crate::{Boot, Host, Position, ReplicaId};

/// How long a roll call waits for a peer.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The pause between two roll calls.
const PAUSE: Duration = Duration::from_millis(25);
/// How often a replica that cannot rejoin says why.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// A leader that has no quorum falls silent well within this time.
const LEASE_TIMEOUT: Duration = Duration::from_secs(10);
/// A vouch waits so long at most for the clocks to reach its epoch. Right ones need no more.
const LONGEST_WAIT_FOR_CLOCKS: Duration = Duration::from_secs(2);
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
    repair: Arc<Repair>,
    halt: Halt,
    gate: watch::Sender<Gate>,
    /// What this replica waits for; nothing once it serves parties.
    obstacle: watch::Sender<Option<String>>,
    /// The rule needs roll calls to come strictly one after another.
    calling: Mutex<()>,
    /// Whether [`Self::date`] has been tried before a barrier.
    is_dated: AtomicBool,
    /// Whether the disk is known to have the mark [`Disk::Whole`] durably.
    is_marked_whole: AtomicBool,
    /// When each peer last showed that it runs another release. Only the advice depends on it.
    other_releases: parking_lot::Mutex<BTreeMap<ReplicaId, Instant>>,
    /// The file that shows that an earlier process on this host has served, whatever has become of its disk.
    pub service_mark: OnceLock<String>,
}

impl Rejoin {
    pub fn new(
        id: ReplicaId,
        host: &Host,
        raft: Raft,
        roster: Arc<Roster>,
        payloads: &Payloads,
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
            machine: payloads.machine().clone(),
            repair: payloads.repair.clone(),
            halt: halt.clone(),
            gate: watch::Sender::default(),
            obstacle,
            calling: Mutex::new(()),
            is_dated: false.into(),
            is_marked_whole: false.into(),
            other_releases: <_>::default(),
            service_mark: OnceLock::new(),
        }
    }

    pub fn gate(&self) -> Gate {
        self.gate.borrow().clone()
    }

    /// Whether it knows how much it may have forgotten, and so that its disk is in the judge's history.
    pub fn has_bound(&self) -> bool {
        self.gate.borrow().bound().is_some()
    }

    /// Whether to consider a candidate in `term` whose log ends at `last`, in a vote that `is_binding` or
    /// in a pre-vote.
    pub fn admits_campaign(&self, is_binding: bool, term: u64, last: Position) -> bool {
        let gate = self.gate();
        reaches_start(self.roster.disk().history, last)
            && if is_binding { gate.admits_vote(term, last) } else { gate.admits_candidate(last) }
    }

    /// Whether it has yet to catch up with a candidate whose log ends at `last`.
    pub fn is_behind(&self, last: Position) -> bool {
        !self.gate.borrow().is_open() && self.last_on_disk() < last
    }

    /// Waits until the disk holds the log up to `last`. Fails once the campaign in `term` is over.
    pub async fn wait_for_log(&self, term: u64, last: Position) -> io::Result<()> {
        while self.last_on_disk() < last {
            if self.report().await?.term != term {
                return Err(io::Error::other("a later campaign has begun"));
            }
            sleep(PAUSE).await;
        }
        self.halt.disk(self.log.sync().await)
    }

    /// Raft takes a candidate's log only as a leader's. If a rival then wins `term`, Raft would turn that `leader`
    /// away for good. So this ends the term, and fails.
    pub async fn leave_lost_campaign(&self, term: u64, leader: ReplicaId) -> io::Result<()> {
        let vote = self.log.state().vote;
        if !vote.is_some_and(|it| it.elected && it.term == term && it.replica != leader) {
            return Ok(());
        }
        timeout(LEASE_TIMEOUT, self.raise_term(term + 1)).await??;
        Err(io::Error::other("this replica has followed another in that term"))
    }

    /// Raft counts a snapshot from the moment that it takes it, which is before it is installed.
    fn last_on_disk(&self) -> Position {
        self.log.state().last.max(*self.machine.checkpoints().borrow())
    }

    pub fn unix_time_s(&self) -> u64 {
        let even =
            || (Duration::from_micros(self.started_us) + self.started_at.elapsed()).as_secs();
        self.wall_clock_s.map_or_else(even, |read| read())
    }

    /// The epoch of a history that the operator has begun by `term`, and of which the state has yet to hear.
    pub fn unlogged_history(&self, term: u64) -> Option<u64> {
        let logged = self.machine.progress().borrow().history_epoch;
        let epoch = term / TERMS_PER_EPOCH;
        // A vouch that accepts a loss is spent once a history has begun in a later epoch than it knew of.
        let is_vouched = self.roster.loss_after().is_some_and(|it| logged <= it && logged < epoch);
        let ordered = self.roster.disk().history.map(|it| it.epoch()).filter(|&it| it > logged);
        is_vouched.then_some(epoch).or(ordered)
    }

    /// Whether the history waits for the operator to reopen it, or will by the first command of `term`.
    pub fn is_closed(&self, term: u64) -> bool {
        self.unlogged_history(term).is_some() || self.machine.progress().borrow().is_closed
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

    /// Whether its disk has every live payload, and would count as whole after a power cut.
    pub fn is_whole(&self) -> bool {
        self.is_marked_whole.load(Ordering::Relaxed) && self.repair.is_whole()
    }

    pub async fn report(&self) -> io::Result<Report> {
        // The mark speaks of the term and the log, so it must be no newer than they are.
        let DiskState { mark: disk, born, history } = self.roster.disk();
        // Raft's metrics can lag behind what it has already sent.
        let state = self.raft.with_raft_state(|state| {
            let last = state.log_ids.last().copied().map(raft::position).unwrap_or_default();
            (state.vote_ref().leader_id.term, last)
        });
        let (term, last) = state.await.map_err(io::Error::other)?;
        let standing = self.gate.borrow().standing(self.raft.is_leader());
        Ok(Report { boot: self.boot, term, last, standing, disk, born, history })
    }

    /// A report for a peer, who will rely on this disk to remember its own mark and that peer.
    pub async fn answer_roll_call(&self) -> io::Result<Report> {
        let report = self.report().await?;
        self.roster.flush().await.map(|()| report)
    }

    /// Takes the operator's word for the peers that do not answer now.
    ///
    /// Nobody here can check that word, so a new epoch begins. A party goes on into the very next epoch if
    /// that has all that the party was told. An operator who accepts a loss skips that epoch, so that every
    /// party starts again.
    pub async fn vouch(&self, vouch: &Signed<Vouch>) -> io::Result<Report> {
        self.authenticate(vouch)?;
        let Vouch { boot, accepts_loss, .. } = vouch.body;
        if boot != self.boot {
            return Err(io::Error::other("the operator spoke of an earlier run; try again"));
        }
        let _calling = self.calling.lock().await;
        if self.gate().is_open() {
            return self.report().await;
        }
        let mut call = self.call_roll().await?;
        if self.gate().bound().is_none() && self.date(&call)? {
            call = self.call_roll().await?;
        }
        check_vouch(&call)?;
        tracing::warn!("the operator vouches for this replica's disk");
        let epoch = self.epoch_for_vouch(&call, vouch.body).await?;
        let start = Position { term: epoch.saturating_mul(TERMS_PER_EPOCH), index: 0 };
        if accepts_loss {
            self.roster.note_loss(vouch)?;
        }
        self.begin_epoch(start.term).await?;
        if accepts_loss {
            // The silent peers may remember starts that are later than any entry here.
            if self.gate().bound().is_none() && self.roster.date(start)? {
                self.gate.send_replace(Gate::default());
            }
            call = self.call_roll().await?;
            check_vouch(&call)?;
        }
        call.own = self.report().await?;
        let mut gate = self.gate();
        gate.handle_vouch(&call.own, &call.peers);
        self.move_gate(gate, &call).await?;
        self.report().await
    }

    async fn epoch_for_vouch(&self, call: &RollCall, vouch: Vouch) -> io::Result<u64> {
        let reports = everyone(&call.own, &call.peers);
        let term = reports.clone().map(Report::highest_term).max().unwrap_or_default();
        let highest = term / TERMS_PER_EPOCH;
        if !vouch.accepts_loss {
            if highest < vouch.known_epoch {
                return Err(unsafe_vouch(&describe_unknown_epoch(vouch.known_epoch)));
            }
            // An epoch that has no entry yet serves for the next replica that is vouched for too.
            return Ok(reports.map(|it| it.last.epoch() + 1).max().unwrap_or_default());
        }
        // With an old image among these, none need know of the epoch that the silent peers are in.
        let answering = others(self.id).zip(&call.peers).filter_map(|(peer, it)| it.map(|_| peer));
        let clock_s = self.peers.middle_clock_s(answering, Some(self.unix_time_s())).await?;
        let epoch = highest.max(vouch.known_epoch).saturating_add(2).max(clock_s.saturating_add(1));
        // An epoch that began ahead of the clocks could outrank the next.
        sleep(Duration::from_secs(epoch - clock_s).min(LONGEST_WAIT_FOR_CLOCKS)).await;
        Ok(epoch)
    }

    /// Takes the operator's `order` to found, restore or salvage the judge.
    pub async fn begin_history(&self, order: &Signed<HistoryStart>) -> io::Result<Report> {
        self.authenticate(order)?;
        let start = order.body;
        let _calling = self.calling.lock().await;
        let own = self.report().await?;
        if own.history != Some(start) {
            let is_founding = start.term == 0 && own.is_empty();
            if !start.takes_over(self.id, own.born, own.history) {
                return Err(not_as_found());
            }
            if !is_founding {
                self.check_still_needed(start).await?;
                self.begin_epoch(start.term).await?;
                tracing::warn!("the operator gives up whatever came after {}", start.from);
            }
            self.roster.begin_history(order)?;
        }
        self.answer_roll_call().await
    }

    /// Fails unless the replicas still are as they were when the operator decided on `start`.
    async fn check_still_needed(&self, start: HistoryStart) -> io::Result<()> {
        let call = self.call_roll().await?;
        if let Some(peers) = call.refusers(Refusal::OtherHistory) {
            return Err(io::Error::other(describe_other_history(&peers)));
        }
        let reports = call.all(self.id).ok_or_else(not_as_found)?;
        let is_named = |(replica, it): (_, &Report)| start.takes_over(replica, it.born, it.history);
        if !(0..).zip(&reports).all(is_named) || start.term <= call.own.term {
            return Err(not_as_found());
        }
        match need(&reports) {
            Need::Restore => Ok(()),
            Need::Salvage => {
                refusal_to_salvage(&reports).map_or(Ok(()), |it| Err(io::Error::other(it)))
            }
            Need::Nothing | Need::Founding | Need::OneHistory => Err(not_as_found()),
        }
    }

    fn authenticate(&self, order: &Signed<impl Signable>) -> io::Result<()> {
        let genesis = &self.machine.genesis;
        if order.signer != genesis.operator || order.verify(genesis.cluster).is_err() {
            return Err(io::Error::other("only the operator can ask that; use the operator's key"));
        }
        Ok(())
    }

    async fn begin_epoch(&self, term: u64) -> io::Result<()> {
        let raising = timeout(LEASE_TIMEOUT, self.raise_term(term)).await;
        raising
            .map_err(|_| io::Error::other("this replica follows a working leader; wait for it"))?
    }

    /// Rejoins, and ends once another process has taken this one's place or Raft has stopped.
    pub async fn run(&self) -> io::Result<()> {
        let mut warn_at = Instant::now() + WARNING_INTERVAL;
        let bound = loop {
            let obstacle = self.advance().await?;
            let gate = self.gate();
            if let Some(bound) = gate.bound().filter(|_| gate.is_open()) {
                break bound;
            }
            self.obstacle.send_replace(Some(obstacle));
            if Instant::now() >= warn_at {
                tracing::warn!("still rejoining: {}", self.obstacle().unwrap_or_default());
                warn_at += WARNING_INTERVAL;
            }
            sleep(PAUSE).await;
        };
        let history = self.roster.disk().history;
        self.raft.runtime_config().elect(true);
        self.obstacle
            .send_replace(Some(format!("it has yet to apply its log up to {}", bound.last)));
        let _ = self.machine.progress().wait_for(|progress| progress.applied >= bound.last).await;
        self.obstacle.send_replace(None);
        tracing::info!("rejoined");
        tokio::select! {
            biased;
            () = self.roster.superseded() => {}
            Err(why) = self.become_whole(history) => return Err(why),
        }
        self.raft.runtime_config().elect(false);
        tracing::warn!("{SUPERSEDED}");
        Ok(())
    }

    /// Marks the disk as whole once it has the payloads too. Its log has been applied up to its bound.
    async fn become_whole(&self, history: Option<HistoryStart>) -> io::Result<()> {
        if self.roster.disk().mark != Disk::Whole {
            self.repair.wait_until_whole().await;
            self.join(history, true).await?;
            tracing::info!("refilled");
        }
        self.is_marked_whole.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Moves the gate as far as the peers' answers allow, and says what stands in its way.
    async fn advance(&self) -> io::Result<String> {
        let _calling = self.calling.lock().await;
        if self.gate().bound().is_none() && self.roster.claim()? {
            self.gate.send_replace(Gate::default());
        }
        let call = self.call_roll().await?;
        let RollCall { own, peers, .. } = &call;
        // Disks that were given up may know of starts that none of these has heard of.
        let term = everyone(own, peers).map(Report::highest_term).max().unwrap_or_default();
        let epoch_start = Position { term: term - term % TERMS_PER_EPOCH, index: 0 };
        if self.gate().bound().is_none() && self.roster.date(epoch_start)? {
            self.gate.send_replace(Gate::default());
            return Ok(describe(self.id, &self.gate(), &call));
        }
        let mut gate = self.gate();
        gate.handle_roll_call(own, peers);
        if gate.bound().is_none()
            && let Some(leader) = self.working_leader(peers).await
        {
            // Each change costs every peer a flush, so it is not made at every try.
            if !self.is_dated.swap(true, Ordering::Relaxed) && self.date(&call)? {
                gate = self.gate();
            }
            if let Ok(barrier) = self.peers.barrier(leader).await {
                gate.handle_barrier(barrier);
            }
        }
        let is_first_bound = self.gate().bound().is_none() && gate.bound().is_some();
        if !is_first_bound || self.announce_disk(&call).await? {
            self.move_gate(gate, &call).await?;
        }
        Ok(describe(self.id, &self.gate(), &call))
    }

    /// Tells three peers that this replica has moved to a disk that is not whole, and says whether they
    /// have that on their own disks. Until then it must acknowledge nothing.
    ///
    /// Its old directory may come back and look whole. Any two peers that it then meets include one of
    /// the three, who tells it that it is outdated.
    async fn announce_disk(&self, call: &RollCall) -> io::Result<bool> {
        if self.roster.disk().mark == Disk::Whole {
            return Ok(true);
        }
        if !self.join(call.history(), false).await? {
            return Ok(false);
        }
        // Each call carries the roster, and a peer flushes that before it answers.
        let tell = async |peer| {
            let report = timeout(ROLL_CALL_TIMEOUT, self.peers.report(peer)).await;
            Some((peer, report.ok()?.ok().filter(keeps_announcements)?.boot))
        };
        let mut answers = FuturesUnordered::from_iter(others(self.id).map(tell)).filter_map(ready);
        let mut listeners = vec![];
        while let Some(listener) = answers.next().await {
            listeners.push(listener);
            // A later answer may show that a listener has been succeeded, perhaps on an empty disk.
            listeners.retain(|&(peer, boot)| self.roster.lists(peer, boot));
            if listeners.len() == QUORUM {
                return Ok(true);
            }
        }
        // A leader's entries carry it too, to peers that this replica may not reach.
        let Some(leader) = self.working_leader(&call.peers).await else { return Ok(false) };
        Ok(self.peers.barrier(leader).await.is_ok())
    }

    /// Puts this process after the earlier starts that only silent peers have heard of. Only a process
    /// with no bound may do that, and its roll calls so far are then void.
    fn date(&self, RollCall { own, peers, .. }: &RollCall) -> io::Result<bool> {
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

    /// Asks every peer for its report, and keeps those of one history. The disk gets the mark that they earn it.
    async fn call_roll(&self) -> io::Result<RollCall> {
        let ask = async |peer| timeout(ROLL_CALL_TIMEOUT, self.peers.report(peer)).await?;
        let answers = join_all(others(self.id).map(ask)).await;
        let own = self.report().await?;
        let mut call = RollCall { own, peers: vec![], refusals: vec![] };
        for (peer, answer) in others(self.id).zip(answers) {
            let refusal = answer.as_ref().err().and_then(|error| self.refusal(peer, error));
            call.refusals.extend(refusal.map(|it| (peer, it)));
            // A later answer may have shown that this one came from a process which has been superseded.
            let is_current = |it: &Report| {
                self.roster.lists(peer, it.boot) && self.roster.history_of(peer) == it.history
            };
            call.peers.push(answer.ok().filter(is_current));
        }
        call.keep_one_history(self.id);
        self.halt.check()?;
        let seen = DiskState { mark: own.disk, born: own.born, history: own.history };
        self.roster.mark(seen, mark_after_roll_call(&own, &call.peers))?;
        self.roster.flush().await?;
        Ok(call)
    }

    /// What `error` shows of why `peer` gave no report.
    fn refusal(&self, peer: ReplicaId, error: &io::Error) -> Option<Refusal> {
        let mut other_releases = self.other_releases.lock();
        match error.kind() {
            io::ErrorKind::Unsupported => _ = other_releases.insert(peer, Instant::now()),
            io::ErrorKind::AddrNotAvailable => return Some(Refusal::NoCallBack),
            _ if error.get_ref().is_some_and(|it| it.is::<OtherHistory>()) => {
                return Some(Refusal::OtherHistory);
            }
            _ => {}
        }
        let shown_at = other_releases.get(&peer)?;
        (shown_at.elapsed() < OTHER_RELEASE_FOR).then_some(Refusal::OtherRelease)
    }

    /// Puts `gate` in force, once the disk holds all that it rests on.
    async fn move_gate(&self, mut gate: Gate, call: &RollCall) -> io::Result<()> {
        // What the log has been given is flushed along with the mark.
        gate.handle_log(call.own.last.min(self.last_on_disk()));
        if let Some(bound) = gate.bound() {
            self.raise_term(bound.term).await?;
            if !self.join(call.history(), false).await? {
                return Ok(());
            }
        }
        self.gate.send_replace(gate);
        Ok(())
    }

    /// Durably notes that this disk takes part in `history`. Returns false if the disk has
    /// moved into another since, where a bound from that history means nothing.
    async fn join(&self, history: Option<HistoryStart>, is_whole: bool) -> io::Result<bool> {
        let Some(history) = history else { return Ok(false) };
        let has_joined = self.roster.join(history, |disk| mark_with_bound(disk, is_whole))?;
        self.roster.flush().await.map(|()| has_joined)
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

fn check_vouch(call: &RollCall) -> io::Result<()> {
    let other_history = call.refusers(Refusal::OtherHistory).map(|it| describe_other_history(&it));
    match other_history.as_deref().or(refusal_to_vouch(&call.own, &call.peers)) {
        Some(why) => Err(unsafe_vouch(why)),
        None => Ok(()),
    }
}

fn unsafe_vouch(why: &str) -> io::Error {
    io::Error::other(format!("vouching could lose data, since {why}"))
}

fn not_as_found() -> io::Error {
    io::Error::other("the replicas are not as the operator found them; look again")
}
