//! Whether batches can get to the leader, and their answers back.
//!
//! Heartbeats and [pings](crate::pings) are small, and heartbeats go over connections that the leader
//! opens. So both can pass a firewall that lets nobody call the leader, or a path that loses large
//! packets. A **sounding** cannot. It is a call from a follower, on the connection that carries its
//! batches, and both it and its echo are larger than a packet.
//!
//! - The leader's clock runs only while a quorum keeps sounding it.
//! - A follower whose sounding is unanswered names no leader, so that its parties go elsewhere.
//! - Each sounding carries its sender's [`Roll`], from which the leader knows who can get in.
//! - It also says whether its sender is [behind](Backlog) with their batches.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::LogTime;
use tollgate_wire::REPLICAS;

use crate::ReplicaId;
use crate::attendance::{Attendance, Roll, Turnout};
use crate::backlog::{Backlog, Laggards};
use crate::peer::{Peers, others, unexpected};
use crate::proto::Sounding;
use crate::state::Machine;

const PAUSE: Duration = Duration::from_millis(200);
/// A sounding is given up after this long, and the next after twice as long, up to the second limit.
/// It may be waiting behind megabytes of batches.
const TIMEOUTS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];
/// How long a survey waits for each echo.
pub const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// More than an ordinary packet holds. Where packets are larger, a batch that is lost blocks the
/// connection, and so the soundings behind it.
const PADDING_BYTES: usize = 2 << 10;
/// A follower that has not said so again in this time no longer counts as behind.
const BEHIND_FOR: Duration = Duration::from_secs(1);
/// Many times the connections that a replica has room for.
const MOST_NAMES: usize = 1 << 16;
/// Surveys are rare, and can afford more than any packet holds.
static SURVEY_PADDING: [u8; 64 << 10] = [0; 64 << 10];

pub(crate) struct Soundings {
    pub attendance: Attendance,
    pub backlog: Backlog,
    /// Told whenever [`Soundings::turnout`] may have fallen.
    pub absences: Notify,
    id: ReplicaId,
    machine: Arc<Machine>,
    /// On a follower: the log time at which its unanswered sounding began.
    sounding_since: Mutex<Option<LogTime>>,
    /// On the leader: each follower's last sounding.
    calls: Mutex<[Option<Call>; REPLICAS]>,
}

struct Call {
    at: Instant,
    /// From when its absences age.
    log_time: LogTime,
    roll: Roll,
    is_behind: bool,
    is_stuck: bool,
}

impl Soundings {
    pub fn new(id: ReplicaId, machine: Arc<Machine>) -> Self {
        Self {
            attendance: Attendance::new(&machine.genesis.settings),
            backlog: Backlog::new(machine.clone()),
            absences: Notify::new(),
            id,
            machine,
            sounding_since: Mutex::default(),
            calls: Mutex::default(),
        }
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

    /// The bonded parties at this replica, and at those that sound it.
    pub fn turnout(&self) -> Turnout {
        let (calls, now) = (self.calls.lock(), self.machine.now());
        let age = |call: &Call| call.roll.aged(call.at.elapsed(), now.since(call.log_time));
        let rolls = calls.iter().map(|call| call.as_ref().map(age).unwrap_or_default());
        Turnout::of(rolls.chain([self.attendance.roll()]))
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
        // Only a sounding that follows an echo shows that both ways are open.
        if was_echoed {
            let has_absences = !absent.is_empty();
            let roll = Roll {
                present: present.into(),
                absent: absent.into(),
                gone: gone.into(),
                calling: calling.into(),
                missed_at: LogTime(sounding.missed_at_ms),
            };
            let Sounding { is_behind, is_stuck, .. } = sounding;
            let log_time = self.machine.now().min(roll.missed_at);
            let call = Call { at: Instant::now(), log_time, roll, is_behind, is_stuck };
            self.calls.lock()[caller as usize] = Some(call);
            if has_absences {
                self.absences.notify_one();
            }
        }
        Ok(padding)
    }

    /// Never ends.
    pub async fn sound_leader(&self, peers: &Peers, leader: ReplicaId) {
        let ([shortest, longest], mut was_echoed) = (TIMEOUTS, false);
        let mut patience = shortest;
        loop {
            self.sounding_since.lock().get_or_insert(self.machine.now());
            let Roll { present, absent, gone, calling, missed_at } = self.attendance.roll();
            let sounding = Sounding {
                was_echoed,
                present: present.to_vec(),
                absent: absent.iter().copied().take(MOST_NAMES / 2).collect(),
                gone: gone.iter().copied().take(MOST_NAMES / 2).collect(),
                calling: calling.to_vec(),
                missed_at_ms: missed_at.0,
                is_behind: self.backlog.is_behind(),
                is_stuck: self.backlog.is_stuck(),
                ..self.padded(PADDING_BYTES)
            };
            let sent_at = Instant::now();
            let echo = timeout(patience, peers.sound(leader, sounding)).await;
            patience = (2 * sent_at.elapsed()).clamp(shortest, longest);
            let is_echoed = matches!(echo, Ok(Ok(())));
            if is_echoed {
                self.handle_wait_over();
            }
            match (std::mem::replace(&mut was_echoed, is_echoed), is_echoed) {
                // The leader has yet to learn that the way is open.
                (false, true) => {}
                (true, true) => _ = timeout(PAUSE, self.attendance.loss()).await,
                (_, false) => sleep(PAUSE / 2).await,
            }
        }
    }

    pub fn handle_wait_over(&self) {
        *self.sounding_since.lock() = None;
    }

    /// Sounds every peer once. Bit `n` of the result says whether replica `n` echoed.
    pub async fn survey(&self, peers: &Peers) -> u64 {
        let sound = async |peer| {
            let echo = peers.sound(peer, self.padded(SURVEY_PADDING.len()));
            u64::from(matches!(timeout(SURVEY_TIMEOUT, echo).await, Ok(Ok(())))) << peer
        };
        join_all(others(self.id).map(sound)).await.into_iter().sum()
    }

    fn padded(&self, bytes: usize) -> Sounding {
        let padding = Bytes::from_static(&SURVEY_PADDING[..bytes]);
        Sounding { caller: self.id, padding, ..Sounding::default() }
    }
}
