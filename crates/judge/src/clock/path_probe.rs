//! Whether batches can get to the leader, and their answers back.
//!
//! Heartbeats and [pings](crate::leadership::pings) are small, and heartbeats go over connections that the leader
//! opens. So both can pass a firewall that lets nobody call the leader, or a path that loses large
//! packets. A **sounding** cannot. It is a call from a follower, on the connection that carries its
//! batches, and both it and its echo are larger than a packet.
//!
//! - The leader's clock runs only while a quorum keeps sounding it.
//! - A follower whose sounding is unanswered names no leader, so that its parties go elsewhere.
//! - Each sounding carries its sender's [`Roll`], from which the leader knows who can get in.
//! - It also says whether its sender is [behind](Backlog) with their batches.
//! - Each echo begins with the leader's log time, by which a follower that lags dates a silence.
//! - It ends with the leader's [`Sightings`], which the follower keeps for the next leader.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{LogTime, PartyKey};
use tollgate_wire::REPLICAS;

use crate::ReplicaId;
use crate::clock::follower_lag::{Backlog, Laggards};
use crate::clock::last_seen::Sightings;
use crate::clock::presence::{Missed, Presence, Roll, Turnout};
use crate::consensus::peer::{Peers, others, unexpected};
use crate::position::Boot;
use crate::proto::Sounding;
use crate::state::Machine;

const PAUSE: Duration = Duration::from_millis(200);
/// A sounding is given up after this long, and the next after twice as long, up to the second limit.
/// It may be waiting behind megabytes of batches.
const TIMEOUTS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];
/// How long a survey waits for each echo.
pub const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// More than an ordinary packet holds. Where packets are larger, a batch that is lost blocks the
/// connection, and so the path probes behind it.
const PADDING_BYTES: usize = 2 << 10;
/// A follower that has not said so again in this time no longer counts as behind.
const BEHIND_FOR: Duration = Duration::from_secs(1);
/// Many times the connections that a replica has room for.
const MOST_NAMES: usize = 1 << 16;
/// Surveys are rare, and can afford more than any packet holds.
static SURVEY_PADDING: [u8; 64 << 10] = [0; 64 << 10];

pub(crate) struct PathProbe {
    pub presence: Presence,
    pub backlog: Backlog,
    /// Told whenever [`PathProbe::turnout`] may have fallen.
    pub absences: Notify,
    id: ReplicaId,
    boot: Boot,
    machine: Arc<Machine>,
    /// On a follower: the log time at which its unanswered sounding began.
    sounding_since: Mutex<Option<LogTime>>,
    /// On a follower: the log time in its last echo.
    echoed: Mutex<LogTime>,
    /// On the leader: each follower's last sounding.
    calls: Mutex<[Option<Call>; REPLICAS]>,
    /// The term in which this replica leads.
    leading: Mutex<Option<u64>>,
    sightings: Mutex<Sightings>,
}

struct Call {
    at: Instant,
    /// From when its absences age.
    log_time: LogTime,
    boot: Option<Boot>,
    roll: Roll,
    is_behind: bool,
    is_stuck: bool,
}

impl PathProbe {
    pub fn new(id: ReplicaId, boot: Boot, machine: Arc<Machine>) -> Self {
        Self {
            presence: Presence::new(&machine.genesis.settings),
            backlog: Backlog::new(machine.clone()),
            absences: Notify::new(),
            id,
            boot,
            machine,
            sounding_since: Mutex::default(),
            echoed: LogTime(0).into(),
            calls: Mutex::default(),
            leading: Mutex::default(),
            sightings: Mutex::default(),
        }
    }

    pub fn handle_leading(&self, term: Option<u64>) {
        *self.leading.lock() = term;
    }

    /// Calls the roll.
    pub fn handle_beat(&self, is_bonded: impl Fn(PartyKey) -> bool) {
        let before = self.presence.roll();
        self.presence.handle_beat(self.now(), is_bonded);
        if self.leader_s_time().is_none() {
            let after = self.presence.roll();
            self.sightings.lock().note_departures(&before, &after);
        }
    }

    /// The log time, if this replica leads and has applied all that earlier leaders did. Until then it
    /// would date sightings too early, and forget them as it caught up.
    fn leader_s_time(&self) -> Option<LogTime> {
        let leading = *self.leading.lock();
        (leading == Some(self.machine.applied().term)).then(|| self.machine.now())
    }

    /// Whom this replica would miss if it were to start again now.
    pub fn after_a_crash(&self) -> (Missed, Sightings) {
        let now = self.now();
        (self.presence.after_a_crash(now), self.sightings.lock().after_a_crash(now))
    }

    /// Takes up what an earlier run has left.
    pub fn recall(&self, missed: Missed, sightings: Sightings) {
        self.presence.recall(missed);
        *self.sightings.lock() = sightings;
    }

    /// The latest log time that this replica has heard of. Its own state may be far behind.
    pub fn now(&self) -> LogTime {
        self.machine.now().max(*self.echoed.lock())
    }

    pub fn sounding_since(&self) -> Option<LogTime> {
        *self.sounding_since.lock()
    }

    /// Enough followers to make a quorum with this replica have sounded it since then.
    pub fn quorum_called_at(&self) -> Option<Instant> {
        let mut times = self.calls.lock().each_ref().map(|call| call.as_ref().map(|it| it.at));
        times.sort_unstable();
        times[REPLICAS - REPLICAS / 2]
    }

    /// The bonded parties at this replica, and at those that sound it, and at those that are lost.
    pub fn turnout(&self) -> Turnout {
        let (own, mut sightings) = (self.presence.roll(), self.sightings.lock());
        if let Some(now) = self.leader_s_time().filter(|_| own.is_fresh) {
            sightings.handle_roll(self.boot, &own, now);
        }
        let (calls, now) = (self.calls.lock(), self.machine.now());
        let age = |call: &Call| call.roll.aged(call.at.elapsed(), now.since(call.log_time));
        let rolls = calls.iter().map(|call| call.as_ref().map(age).unwrap_or_default());
        let fresh = calls.iter().flatten().filter(|call| age(call).is_fresh);
        sightings.mark_lost(&Vec::from_iter(fresh.filter_map(|it| it.boot).chain([self.boot])));
        Turnout::of(rolls.chain([own]), sightings.stranded(now), sightings.lost(now))
    }

    pub fn laggards(&self) -> Laggards {
        let calls = self.calls.lock();
        let behind =
            || calls.iter().flatten().filter(|it| it.is_behind && it.at.elapsed() < BEHIND_FOR);
        Laggards { all: behind().count(), busy: behind().filter(|it| !it.is_stuck).count() }
    }

    /// Takes a peer's sounding, and gives the echo.
    pub fn handle_sounding(&self, sounding: Sounding) -> io::Result<Bytes> {
        let Sounding { caller, was_echoed, present, absent, gone, calling, padding, .. } = sounding;
        let is_modest =
            (present.len() + absent.len()).max(gone.len() + calling.len()) <= MOST_NAMES;
        if !is_modest || !others(self.id).any(|peer| peer == caller) {
            return Err(unexpected());
        }
        let (mut sightings, leader_s_time) = (self.sightings.lock(), self.leader_s_time());
        if let Some(now) = leader_s_time
            && let Some(offered) = Sightings::from_bytes(&sounding.sightings)
        {
            sightings.merge(offered, now);
            self.absences.notify_one();
        }
        // Only a sounding that follows an echo shows that both ways are open.
        if was_echoed {
            let has_absences = !absent.is_empty();
            let boot = sounding.boot.map(Boot);
            let roll = Roll {
                present: present.into(),
                absent: absent.into(),
                gone: gone.into(),
                calling: calling.into(),
                missed_at: LogTime(sounding.missed_at_ms),
                is_fresh: boot.is_some(),
            };
            if let Some((boot, now)) = boot.zip(leader_s_time) {
                sightings.handle_roll(boot, &roll, now);
            }
            let Sounding { is_behind, is_stuck, .. } = sounding;
            let log_time = self.machine.now().min(roll.missed_at);
            let call = Call { at: Instant::now(), log_time, boot, roll, is_behind, is_stuck };
            self.calls.lock()[caller as usize] = Some(call);
            if has_absences {
                self.absences.notify_one();
            }
        }
        let mut echo = Vec::from(padding);
        if let Some(start) = echo.first_chunk_mut() {
            *start = self.machine.now().0.to_le_bytes();
        }
        if leader_s_time.is_some() {
            echo.extend(sightings.to_bytes());
        }
        Ok(echo.into())
    }

    /// Never ends.
    pub async fn sound_leader(&self, peers: &Peers, leader: ReplicaId) {
        let ([shortest, longest], mut was_echoed) = (TIMEOUTS, false);
        let mut patience = shortest;
        let mut is_offering = true;
        loop {
            self.sounding_since.lock().get_or_insert(self.machine.now());
            let Roll { present, absent, gone, calling, missed_at, is_fresh } = self.presence.roll();
            let offer = if is_offering { self.sightings.lock().to_bytes() } else { vec![] };
            let sounding = Sounding {
                was_echoed,
                present: present.to_vec(),
                absent: absent.iter().copied().take(MOST_NAMES / 2).collect(),
                gone: gone.iter().copied().take(MOST_NAMES / 2).collect(),
                calling: calling.to_vec(),
                missed_at_ms: missed_at.0,
                boot: is_fresh.then_some(self.boot.0),
                sightings: offer.into(),
                is_behind: self.backlog.is_behind(),
                is_stuck: self.backlog.is_stuck(),
                ..self.padded(PADDING_BYTES)
            };
            let sent_at = Instant::now();
            let echo = timeout(patience, peers.sound(leader, sounding)).await;
            patience = (2 * sent_at.elapsed()).clamp(shortest, longest);
            let is_echoed = matches!(echo, Ok(Ok(_)));
            // Parties may come and leave before the leader has another roll.
            is_offering |= !is_echoed;
            if let Ok(Ok(echo)) = echo {
                *self.echoed.lock() =
                    LogTime(echo.first_chunk().map_or(0, |it| u64::from_le_bytes(*it)));
                if let Some(sightings) = echo.get(PADDING_BYTES..).and_then(Sightings::from_bytes) {
                    *self.sightings.lock() = sightings;
                    is_offering = false;
                }
                self.handle_wait_over();
            }
            match (std::mem::replace(&mut was_echoed, is_echoed), is_echoed) {
                // The leader has yet to learn that the way is open.
                (false, true) => {}
                (true, true) => _ = timeout(PAUSE, self.presence.loss()).await,
                (_, false) => sleep(PAUSE / 2).await,
            }
        }
    }

    #[cfg(test)]
    pub fn sighted(&self) -> usize {
        let mut sightings = self.sightings.lock().clone();
        sightings.mark_lost(&[]);
        sightings.stranded(self.now()).count()
    }

    pub fn handle_wait_over(&self) {
        *self.sounding_since.lock() = None;
    }

    /// Sounds every peer once. Bit `n` of the result says whether replica `n` echoed.
    pub async fn survey(&self, peers: &Peers) -> u64 {
        let sound = async |peer| {
            let echo = peers.sound(peer, self.padded(SURVEY_PADDING.len()));
            u64::from(matches!(timeout(SURVEY_TIMEOUT, echo).await, Ok(Ok(_)))) << peer
        };
        join_all(others(self.id).map(sound)).await.into_iter().sum()
    }

    fn padded(&self, bytes: usize) -> Sounding {
        let padding = Bytes::from_static(&SURVEY_PADDING[..bytes]);
        Sounding { caller: self.id, padding, ..Sounding::default() }
    }
}
