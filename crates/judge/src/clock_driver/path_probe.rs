//! Whether batches can get to the leader, and their answers back.
//!
//! Raft's heartbeats are small, and go over connections that the leader opens. So they pass a firewall
//! that lets nobody call the leader, or a path that loses large packets. A **path probe** does not. It
//! is a call from a follower, on the connection that carries its batches, and both it and its echo are
//! larger than a packet.
//!
//! - A probe carries the follower's presence report, and says whether it [lags](FollowerLag).
//! - An echo begins with the leader's log time, by which a follower that is behind dates a silence.
//! - The leader's [`Briefing`] follows.
//! - An echo ends with the leader's [`LastSeen`], which the follower keeps for the next leader. A replica that
//!   restarts while there is no leader gets its copy from its peers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{LogTime, PartyKey, encode};

use super::follower_lag::FollowerLag;
use super::port_trial::PortTrial;
use super::presence::Presence;
use crate::ReplicaId;
use crate::clock::budgets::OutageRecord;
use crate::clock::followers::{Followers, Lag, Laggards, Probe};
use crate::clock::presence::{Headcount, LastSeen, MOST_LINES, PresenceReport};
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
const MOST_PARTIES: usize = 8 * MOST_LINES;

/// What a leader tells its followers of its clock.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Briefing {
    pub outages: OutageRecord,
    pub seeks_heir: bool,
}

pub(crate) struct PathProbe {
    pub presence: Presence,
    pub lag: FollowerLag,
    /// Told whenever a follower may have reported a new absence.
    pub(super) has_news: Notify,
    /// What this replica's echoes say if it leads.
    pub(super) briefing: Mutex<Option<Briefing>>,
    /// On a follower: what the last echo said of outages, until the governor has been told.
    pub(super) leaders_outages: Mutex<Option<OutageRecord>>,
    pub(super) port_trial: PortTrial,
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
            briefing: Mutex::default(),
            leaders_outages: Mutex::default(),
            port_trial: PortTrial::default(),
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

    /// A leader that is slow to read tokens counts as one more. Like any one replica's, its disk must not stop the clock.
    pub fn laggards(&self) -> Laggards {
        let own = self.lag.as_leader();
        self.followers.lock().laggards(Instant::now().into_std(), own)
    }

    /// The followers that could serve parties as leader.
    pub(super) fn heirs(&self) -> Vec<ReplicaId> {
        let followers = self.followers.lock();
        let sound = followers.sound(Instant::now().into_std());
        sound.filter(|(_, probe)| probe.is_port_open).map(|(id, _)| id).collect()
    }

    /// Says whether a party is heard now, by this replica or by a sound follower of it.
    pub fn served_parties(&self) -> impl Fn(PartyKey) -> bool + use<> {
        let mut lists = vec![self.presence.report().present];
        let followers = self.followers.lock();
        let sound = followers.sound(Instant::now().into_std());
        lists.extend(sound.map(|(_, probe)| probe.presence.present.clone()));
        move |party| lists.iter().any(|list| list.binary_search(&party.short_id()).is_ok())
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
        // Until a leader says what is committed, a replica that has restarted may lack the latest stakes.
        let is_leaderless = self.leadership.borrow().leader.is_none();
        let copy = is_leaderless.then(|| self.presence.last_seen.lock().clone());
        let is_bonded = |key: PartyKey| {
            hints.was_bonded(key) || copy.as_ref().is_some_and(|it| it.lists(key.short_id()))
        };
        let log_time = self.latest_log_time();
        self.presence.sweep(log_time, is_bonded, has_stopped);
        if self.log_time_as_leader().is_none() {
            let after = self.presence.report();
            self.presence.last_seen.lock().note_departures(&before, &after, log_time);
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
        let now = Instant::now().into_std();
        let followers = self.followers.lock().presence(now, log_time, self.presence.missed_ms);
        let (boots, reports): (Vec<_>, Vec<_>) =
            followers.into_iter().chain([(Some(self.boot), own)]).unzip();
        last_seen.mark_lost(&Vec::from_iter(boots.into_iter().flatten()));
        last_seen.strike_stopped(log_time, |party| self.machine.hints.retired_at(party));
        tracing::trace!(?reports, ?last_seen, "counting parties");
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
        let offer = LastSeen::from_bytes(&message.sightings, self.presence.missed_ms);
        if let Some((log_time, offer)) = as_leader.zip(offer) {
            last_seen.merge(offer, log_time);
            self.has_news.notify_one();
        }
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
        // A party that leaves just after its follower's offer is in no later report.
        if let Some((boot, log_time)) = boot.zip(as_leader) {
            last_seen.handle_report(boot, &presence, log_time);
        }
        // Only a probe that follows an echo shows that both directions are open.
        if message.was_echoed {
            let log_time = self.machine.now().min(presence.missed_at);
            let at = Instant::now().into_std();
            let probe = Probe {
                at,
                log_time,
                boot,
                presence,
                lag: Lag {
                    is_behind,
                    is_stuck,
                    owes_reads: message.owes_reads,
                    has_read_slowly: message.has_read_slowly,
                },
                keeps_pace: message.keeps_pace,
                is_port_open: message.is_port_open,
            };
            self.followers.lock().handle_probe(caller, probe);
            if has_absences {
                self.has_news.notify_one();
            }
        }
        let mut echo = Vec::from(message.padding);
        let head = encode(&(self.machine.now(), as_leader.and(*self.briefing.lock())));
        if let Some(start) = echo.get_mut(..head.len()) {
            start.copy_from_slice(&head);
        }
        if as_leader.is_some() || message.wants_sightings {
            echo.extend(last_seen.to_bytes());
        }
        Ok(echo.into())
    }

    /// Keeps probing whichever other replica leads.
    pub async fn run(self: Arc<Self>, peers: Peers) {
        let mut leadership = self.leadership.clone();
        tokio::select! {
            biased;
            _ = leadership.wait_for(|it| it.leader.is_some()) => {}
            _ = join_all(others(self.id).map(|peer| self.copy_last_seen(&peers, peer))) => {}
        }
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

    /// A copy tells a replica that has restarted which parties are bonded, and by what to date their departures.
    async fn copy_last_seen(&self, peers: &Peers, peer: ReplicaId) {
        let echo = loop {
            let probe = ProbeMessage { wants_sightings: true, ..self.message(false, false) };
            match timeout(SHORTEST_TIMEOUT, peers.sound(peer, probe)).await {
                Ok(Ok(echo)) => break echo,
                _ => sleep(PERIOD).await,
            }
        };
        if let (log_time, _, Some(copy)) = read_echo(&echo, self.presence.missed_ms) {
            self.presence.last_seen.lock().merge(copy, log_time);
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
            let (log_time, briefing, last_seen) = read_echo(&echo, self.presence.missed_ms);
            *self.echoed.lock() = log_time;
            *self.leaders_outages.lock() = briefing.map(|it| it.outages);
            if briefing.is_some_and(|it| it.seeks_heir) {
                self.port_trial.ask();
            }
            if let Some(last_seen) = last_seen {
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
            owes_reads: self.lag.owes_reads(),
            has_read_slowly: self.lag.has_read_slowly(),
            keeps_pace: self.echoed.lock().since(self.machine.now())
                <= self.machine.genesis.settings.tolerated_lag_ms(),
            is_port_open: self.port_trial.has_passed(),
            wants_sightings: false,
            padding: Bytes::from_static(&PADDING),
        }
    }
}

fn read_echo(echo: &[u8], missed_ms: u64) -> (LogTime, Option<Briefing>, Option<LastSeen>) {
    let (log_time, briefing) = BorshDeserialize::deserialize(&mut &*echo).unwrap_or_default();
    (
        log_time,
        briefing,
        echo.get(PADDING.len()..).and_then(|it| LastSeen::from_bytes(it, missed_ms)),
    )
}
