//! Whether batches can get to the leader, and their answers back.
//!
//! Raft's heartbeats are small, and go over connections that the leader opens. So they pass a firewall
//! that lets nobody call the leader, or a path that loses large packets. A **path probe** does not. It
//! is a call from a follower, on the connection that carries its batches, and both it and its echo are
//! larger than a packet.
//!
//! - A probe carries the follower's presence report, and says whether it [lags](FollowerLag).
//! - An echo begins with the leader's log time, by which a follower that is behind dates a silence.
//! - An echo ends with the leader's [`LastSeen`], which the follower keeps for the next leader.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::LogTime;

use super::follower_lag::FollowerLag;
use super::presence::Presence;
use crate::ReplicaId;
use crate::clock::followers::{Followers, Laggards, Probe};
use crate::clock::presence::{Headcount, LastSeen, PresenceReport};
use crate::consensus::peer::{Peers, others, unexpected};
use crate::consensus::raft::Leadership;
use crate::position::Boot;
use crate::proto::Sounding as ProbeMessage;
use crate::state::Machine;

const PERIOD: Duration = Duration::from_millis(200);
/// A probe is given up after twice as long as the last one took, within these limits. It may be
/// waiting behind megabytes of batches.
const SHORTEST_TIMEOUT: Duration = Duration::from_secs(1);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(4);
/// More than an ordinary packet holds. Where packets are larger, a batch that is lost blocks the
/// connection, and so the probes behind it.
static PADDING: [u8; 2 << 10] = [0; 2 << 10];
/// Many times the connections that a replica has room for.
const MOST_PARTIES: usize = 1 << 16;

pub(crate) struct PathProbe {
    pub presence: Presence,
    pub lag: FollowerLag,
    /// Told whenever a follower may have reported a new absence.
    pub(super) has_news: Notify,
    id: ReplicaId,
    boot: Boot,
    machine: Arc<Machine>,
    leadership: watch::Receiver<Leadership>,
    /// On a follower: the log time at which its unanswered probe began, and its unanswered ping.
    probing_since: Mutex<Option<LogTime>>,
    pinging_since: Mutex<Option<LogTime>>,
    /// On a follower: the log time in the last echo.
    echoed: Mutex<LogTime>,
    followers: Mutex<Followers>,
}

impl PathProbe {
    pub fn new(
        id: ReplicaId,
        boot: Boot,
        machine: Arc<Machine>,
        leadership: watch::Receiver<Leadership>,
    ) -> Arc<Self> {
        Arc::new(Self {
            presence: Presence::new(&machine.genesis.settings),
            lag: FollowerLag::new(machine.clone()),
            has_news: Notify::new(),
            id,
            boot,
            machine,
            leadership,
            probing_since: Mutex::default(),
            pinging_since: Mutex::default(),
            echoed: LogTime(0).into(),
            followers: Mutex::default(),
        })
    }

    pub(super) fn leads(&self) -> bool {
        self.leadership.borrow().leader == Some(self.id)
    }

    /// The log time, if this replica leads and has applied all that earlier leaders did. Until then it
    /// would date reports too early, and forget them as it caught up.
    fn log_time_as_leader(&self) -> Option<LogTime> {
        let Leadership { term, leader } = *self.leadership.borrow();
        (leader == Some(self.id) && term == self.machine.applied().term).then(|| self.machine.now())
    }

    /// The latest log time that this replica has heard of. Its own state may be far behind.
    pub fn latest_log_time(&self) -> LogTime {
        self.machine.now().max(*self.echoed.lock())
    }

    pub fn quorum_probed_at(&self) -> Option<std::time::Instant> {
        self.followers.lock().quorum_probed_at()
    }

    pub fn laggards(&self) -> Laggards {
        self.followers.lock().laggards(Instant::now().into_std())
    }

    pub(super) fn note_ping(&self, is_waiting: bool) {
        *self.pinging_since.lock() = is_waiting.then(|| self.machine.now());
    }

    /// Whether this follower has had no answer from its leader for too long. It keeps up with the log,
    /// but can pass on no batch, so its parties should go elsewhere. The wait is measured in log time,
    /// which stands still if it is the leader that has stopped, or this replica.
    pub fn is_unheard(&self, log_time: LogTime) -> bool {
        let most_ms = self.machine.genesis.settings.tolerated_lag_ms();
        let since = [*self.pinging_since.lock(), *self.probing_since.lock()];
        since.into_iter().flatten().any(|since| log_time.since(since) > most_ms)
    }

    /// Makes a new presence report.
    pub(super) fn sweep(&self) {
        let before = self.presence.report();
        let hints = &self.machine.hints;
        let has_stopped = |party, process| hints.has_stopped(party, process);
        self.presence.sweep(self.latest_log_time(), |key| hints.was_bonded(key), has_stopped);
        if self.log_time_as_leader().is_none() {
            self.presence.last_seen.lock().note_departures(&before, &self.presence.report());
        }
    }

    /// The bonded parties at this replica, at those that probe it, and at those that are lost.
    pub fn headcount(&self) -> Headcount {
        let own = self.presence.report();
        let mut last_seen = self.presence.last_seen.lock();
        if let Some(log_time) = self.log_time_as_leader().filter(|_| own.is_fresh) {
            last_seen.handle_report(self.boot, &own, log_time);
        }
        let log_time = self.machine.now();
        let followers = self.followers.lock().presence(Instant::now().into_std(), log_time);
        let (boots, reports): (Vec<_>, Vec<_>) =
            followers.into_iter().chain([(Some(self.boot), own)]).unzip();
        last_seen.mark_lost(&Vec::from_iter(boots.into_iter().flatten()));
        Headcount::of(&reports, &last_seen, log_time)
    }

    /// Takes a peer's probe, and gives the echo.
    pub fn handle_probe(&self, message: ProbeMessage) -> io::Result<Bytes> {
        let ProbeMessage { caller, present, absent, gone, calling, is_behind, is_stuck, .. } =
            message;
        let parties = (present.len() + absent.len()).max(gone.len() + calling.len());
        if parties > MOST_PARTIES || !others(self.id).any(|peer| peer == caller) {
            return Err(unexpected());
        }
        let mut last_seen = self.presence.last_seen.lock();
        let as_leader = self.log_time_as_leader();
        if let Some((log_time, offer)) = as_leader.zip(LastSeen::from_bytes(&message.sightings)) {
            last_seen.merge(offer, log_time);
            self.has_news.notify_one();
        }
        // Only a probe that follows an echo shows that both directions are open.
        if message.was_echoed {
            let has_absences = !absent.is_empty();
            let boot = message.boot.map(Boot);
            let presence = PresenceReport {
                present: present.into(),
                absent: absent.into(),
                gone: gone.into(),
                calling: calling.into(),
                missed_at: LogTime(message.missed_at_ms),
                is_fresh: boot.is_some(),
            };
            if let Some((boot, log_time)) = boot.zip(as_leader) {
                last_seen.handle_report(boot, &presence, log_time);
            }
            let log_time = self.machine.now().min(presence.missed_at);
            let at = Instant::now().into_std();
            let probe = Probe { at, log_time, boot, presence, is_behind, is_stuck };
            self.followers.lock().handle_probe(caller, probe);
            if has_absences {
                self.has_news.notify_one();
            }
        }
        let mut echo = Vec::from(message.padding);
        if let Some(start) = echo.first_chunk_mut() {
            *start = self.machine.now().0.to_le_bytes();
        }
        if as_leader.is_some() {
            echo.extend(last_seen.to_bytes());
        }
        Ok(echo.into())
    }

    /// Keeps probing whichever other replica leads.
    pub async fn run(self: Arc<Self>, peers: Peers) {
        let mut leadership = self.leadership.clone();
        loop {
            let leader = leadership.borrow_and_update().leader.filter(|&it| it != self.id);
            let probing = OptionFuture::from(leader.map(|it| self.probe_leader(&peers, it)));
            tokio::select! {
                biased;
                changed = leadership.changed() => if changed.is_err() { return },
                Some(()) = probing => {}
            }
            *self.probing_since.lock() = None;
        }
    }

    async fn probe_leader(&self, peers: &Peers, leader: ReplicaId) {
        let mut limit = SHORTEST_TIMEOUT;
        let mut was_echoed = false;
        let mut is_offering = true;
        loop {
            self.probing_since.lock().get_or_insert(self.machine.now());
            let probe = self.message(was_echoed, is_offering);
            let sent_at = Instant::now();
            let echo = timeout(limit, peers.sound(leader, probe)).await.ok().and_then(Result::ok);
            limit = (2 * sent_at.elapsed()).clamp(SHORTEST_TIMEOUT, LONGEST_TIMEOUT);
            let Some(echo) = echo else {
                // Parties may come and leave before the leader has another report.
                is_offering = true;
                was_echoed = false;
                sleep(PERIOD / 2).await;
                continue;
            };
            *self.echoed.lock() =
                LogTime(echo.first_chunk().map_or(0, |it| u64::from_le_bytes(*it)));
            if let Some(last_seen) = echo.get(PADDING.len()..).and_then(LastSeen::from_bytes) {
                *self.presence.last_seen.lock() = last_seen;
                is_offering = false;
            }
            *self.probing_since.lock() = None;
            // After the first echo, the leader has yet to learn that both directions are open.
            if std::mem::replace(&mut was_echoed, true) {
                let _ = timeout(PERIOD, self.presence.has_news.notified()).await;
            }
        }
    }

    fn message(&self, was_echoed: bool, is_offering: bool) -> ProbeMessage {
        let report = self.presence.report();
        let offer = if is_offering { self.presence.last_seen.lock().to_bytes() } else { vec![] };
        ProbeMessage {
            caller: self.id,
            was_echoed,
            present: report.present.to_vec(),
            absent: report.absent.iter().copied().take(MOST_PARTIES / 2).collect(),
            gone: report.gone.iter().copied().take(MOST_PARTIES / 2).collect(),
            calling: report.calling.to_vec(),
            missed_at_ms: report.missed_at.0,
            boot: report.is_fresh.then_some(self.boot.0),
            sightings: offer.into(),
            is_behind: self.lag.is_behind(),
            is_stuck: self.lag.is_stuck(),
            padding: Bytes::from_static(&PADDING),
        }
    }
}
