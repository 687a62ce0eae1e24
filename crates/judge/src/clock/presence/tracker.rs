//! One replica's watch over its parties' connections.
//!
//! A connection that echoes [padding](tollgate_wire::Padded) shows the most. It is heard only while
//! large packets pass both ways, it says when it hears nothing itself, and it says goodbye.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tollgate_protocol::{GameParams, LogTime, PartyKey};
use tollgate_wire::Sign;

use super::report::{GUESTS, PartyId, PresenceReport, missed_ms};

/// How often the connections are looked over. Silence is counted in sweeps and not in time, so that a
/// replica which was paused or starved does not blame its parties.
pub const SWEEP: Duration = Duration::from_millis(50);
/// A connection is silent after a [rest](GameParams::rest_ms), or after this if that is longer.
const SHORTEST_SILENCE: Duration = Duration::from_millis(300);
const LONGEST_PING_PERIOD: Duration = Duration::from_secs(1);
/// With every so many connections that a replica has, it pings new ones less often.
const QUICK_CONNECTIONS: usize = 64;
/// How many connections without a ticket a replica watches. One that answers is enough.
pub(super) const ANONYMOUS_CONNECTIONS: usize = 16;
/// A replica that was stalled for this long finds connections that were given up meanwhile.
const STALL: Duration = Duration::from_secs(1);
/// It has read the ends of those after so many sweeps.
const CATCHING_UP_SWEEPS: u32 = 20;
/// A party says that it is deaf only long after its last echo. If fewer sweeps than this lie between, this
/// replica has stalled, though its clock does not show it, as a suspended machine's does not.
const SWEEPS_TO_GROW_DEAF: u32 = 20;
/// A party that was bonded is looked up again only once in so many sweeps. Thousands of lookups cost more than
/// the rest of a sweep.
const SWEEPS_PER_LOOKUP: u32 = 20;

pub struct PresenceTracker {
    pub missed: MissedParties,
    silence: Duration,
    missed_ms: u64,
    connections: Vec<Watched>,
    /// How many of them have no ticket.
    anonymous: usize,
    swept_at: Instant,
    /// For how many more sweeps a connection's end may be this replica's own fault.
    catching_up_sweeps: u32,
}

/// The parties that one replica misses. It is saved through a restart.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct MissedParties {
    /// When each fell silent.
    since: BTreeMap<PartyId, LogTime>,
    gone: BTreeSet<PartyId>,
    /// The process that held all of a party's missed connections, if they named the same one.
    processes: BTreeMap<PartyId, u64>,
}

struct Watched {
    party: Option<PartyKey>,
    /// Under which the last report listed it.
    id: PartyId,
    monitor: Arc<ConnectionMonitor>,
    /// How many quiet sweeps in a row make it silent.
    silent_after: u32,
    quiet_sweeps: u32,
    sweeps: u32,
    /// Whether it has stayed and answered pings. Until then its end means nothing, and neither does
    /// its silence if it is plain.
    is_settled: bool,
    /// One echo ends its party's absence. So its silence must begin another, however soon it comes.
    has_echoed: bool,
    sweeps_since_echo: u32,
}

/// Where a transport notes what arrives on one party's connection. Dropping the last clone of its
/// `Arc` says that the connection has ended.
pub struct ConnectionMonitor {
    /// How long the connection may be quiet before the transport must ping it.
    pub ping_period: Duration,
    /// Whether its party has agreed to padding.
    pub echoes_padding: bool,
    /// The number of the process that holds the connection, or 0 until it has named one.
    pub process: Arc<AtomicU64>,
    has_spoken: AtomicBool,
    has_new_echo: AtomicBool,
    is_silent: AtomicBool,
    state: Mutex<State>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It knows nothing of padding, so its small packets must do.
    Plain,
    /// Its first echo has yet to come.
    Calling,
    Echoing,
    /// Since its last echo, it has said that it hears nothing.
    Deaf,
    Leaving,
    /// It has said goodbye while it was calling or deaf.
    GivingUp,
}

impl ConnectionMonitor {
    /// Anything has come from the party, even if only the news that it has hung up.
    pub fn handle_bytes(&self) {
        self.has_spoken.store(true, Relaxed);
    }

    /// Whether the last sweep found that the party has fallen silent here.
    pub fn is_silent(&self) -> bool {
        self.is_silent.load(Relaxed)
    }

    /// The party has sent `sign`.
    pub fn handle_sign(&self, sign: Sign) {
        self.has_new_echo.fetch_or(matches!(sign, Sign::FirstPadding | Sign::Padding), Relaxed);
        let state = &mut *self.state.lock();
        *state = match (sign, *state) {
            (Sign::FirstPadding | Sign::Padding, _) => State::Echoing,
            (Sign::Deaf, _) => State::Deaf,
            (Sign::Goodbye, State::Calling | State::Deaf | State::GivingUp) => State::GivingUp,
            (Sign::Goodbye, _) => State::Leaving,
        };
    }
}

impl PresenceTracker {
    pub fn new(params: &GameParams, now: Instant) -> Self {
        Self {
            missed: MissedParties::default(),
            silence: Duration::from_millis(params.rest_ms()).max(SHORTEST_SILENCE),
            missed_ms: missed_ms(params),
            connections: vec![],
            anonymous: 0,
            swept_at: now,
            catching_up_sweeps: 0,
        }
    }

    /// A caller has finished a handshake, which took `round_trip`. None if it need not be watched.
    pub fn watch(
        &mut self,
        party: Option<PartyKey>,
        round_trip: Duration,
        echoes_padding: bool,
    ) -> Option<Arc<ConnectionMonitor>> {
        if party.is_none() {
            (self.anonymous < ANONYMOUS_CONNECTIONS).then_some(())?;
            self.anonymous += 1;
        }
        let crowding = 1 + (self.connections.len() / QUICK_CONNECTIONS) as u32;
        let ping_period = (self.silence / 3 * crowding).min(LONGEST_PING_PERIOD);
        let silence = ping_period + self.silence * 2 / 3 + round_trip.min(LONGEST_PING_PERIOD);
        let state = Mutex::new(if echoes_padding { State::Calling } else { State::Plain });
        let monitor = Arc::new(ConnectionMonitor {
            ping_period,
            echoes_padding,
            process: Arc::default(),
            has_spoken: true.into(),
            has_new_echo: false.into(),
            is_silent: false.into(),
            state,
        });
        self.connections.push(Watched {
            party,
            id: GUESTS,
            monitor: monitor.clone(),
            silent_after: silence.div_duration_f32(SWEEP).round() as u32,
            quiet_sweeps: 0,
            sweeps: 0,
            is_settled: false,
            has_echoed: false,
            sweeps_since_echo: u32::MAX,
        });
        Some(monitor)
    }

    /// Looks every connection over. The flag says that a party has newly been missed, which the leader
    /// should hear of at once.
    pub fn sweep(
        &mut self,
        now: Instant,
        log_time: LogTime,
        is_bonded: impl Fn(PartyKey) -> bool,
        has_stopped: impl Fn(PartyId, u64) -> bool,
    ) -> (PresenceReport, bool) {
        let Self { connections, missed, catching_up_sweeps, .. } = self;
        let has_stalled = now - std::mem::replace(&mut self.swept_at, now) > STALL;
        *catching_up_sweeps =
            if has_stalled { CATCHING_UP_SWEEPS } else { catching_up_sweeps.saturating_sub(1) };
        let (mut present, mut calling, mut is_urgent) = (vec![], vec![], false);
        connections.retain_mut(|it| {
            let has_ended = Arc::get_mut(&mut it.monitor).is_some();
            let has_spoken = it.monitor.has_spoken.swap(false, Relaxed);
            let state = *it.monitor.state.lock();
            if it.id == GUESTS || has_ended || it.sweeps.is_multiple_of(SWEEPS_PER_LOOKUP) {
                it.id = it.party.filter(|&key| is_bonded(key)).map_or(GUESTS, PartyKey::short_id);
            }
            let party = it.id;
            let process = it.monitor.process.load(Relaxed);
            if has_ended {
                let was_in = it.is_settled || (it.has_echoed && state == State::GivingUp);
                let is_too_soon = state == State::GivingUp
                    && it.is_settled
                    && it.sweeps_since_echo < SWEEPS_TO_GROW_DEAF;
                let end_counts = was_in && *catching_up_sweeps == 0 && !is_too_soon;
                is_urgent |= end_counts && matches!(state, State::GivingUp | State::Echoing);
                match state {
                    State::GivingUp if end_counts => missed.note_silent(party, process, log_time),
                    State::GivingUp => {}
                    State::Echoing if end_counts && !it.is_silent() => {
                        missed.note_dropped(party, process, log_time);
                    }
                    _ => missed.gone.extend(has_spoken.then_some(party)),
                }
                return false;
            }
            let is_through = matches!(state, State::Plain | State::Echoing | State::Leaving);
            it.count_sweep(has_spoken && is_through);
            let has_new_echo = it.monitor.has_new_echo.swap(false, Relaxed);
            it.sweeps_since_echo =
                if has_new_echo { 0 } else { it.sweeps_since_echo.saturating_add(1) };
            it.has_echoed |= state == State::Echoing;
            let silence_counts = it.is_settled || it.has_echoed || !is_through;
            calling.extend((state == State::Calling).then_some(party));
            if is_through && !it.is_silent() {
                present.push(party);
            } else if it.quiet_sweeps == it.silent_after && silence_counts {
                missed.note_silent(party, process, log_time);
                is_urgent |= party != GUESTS;
            }
            true
        });
        self.anonymous = connections.iter().filter(|it| it.party.is_none()).count();
        present.sort_unstable();
        present.dedup();
        let MissedParties { since, gone, processes } = missed;
        since.retain(|party, &mut at| {
            log_time.since(at) <= self.missed_ms
                && present.binary_search(party).is_err()
                && processes.get(party).is_none_or(|&process| !has_stopped(*party, process))
        });
        processes.retain(|party, _| since.contains_key(party));
        gone.retain(|party| since.contains_key(party));
        let report = PresenceReport {
            present: present.into(),
            absent: since.keys().copied().collect(),
            gone: gone.iter().copied().collect(),
            calling: calling.into(),
            missed_at: since.values().copied().max().unwrap_or(log_time),
            is_fresh: true,
        };
        (report, is_urgent)
    }

    /// Whom this replica would miss if it restarted now. Times are rounded up to a second, so that the
    /// result changes seldom.
    pub fn after_a_crash(&self, latest: &PresenceReport, log_time: LogTime) -> MissedParties {
        let mut missed = self.missed.clone();
        let at = LogTime(log_time.0.next_multiple_of(1000));
        for Watched { party, monitor, .. } in &self.connections {
            let party = party.map_or(GUESTS, PartyKey::short_id);
            if party != GUESTS && latest.present.binary_search(&party).is_ok() {
                missed.note_dropped(party, monitor.process.load(Relaxed), at);
            }
        }
        missed
    }

    #[cfg(test)]
    pub fn are_all_introduced(&self) -> bool {
        self.connections.iter().all(|it| it.party.is_none() || it.monitor.process.load(Relaxed) > 0)
    }

    #[cfg(test)]
    pub fn settled_connections(&self) -> usize {
        self.connections.iter().filter(|it| it.is_settled && it.party.is_some()).count()
    }
}

impl MissedParties {
    fn note_silent(&mut self, party: PartyId, process: u64, log_time: LogTime) {
        self.note(party, process, log_time);
        self.gone.remove(&party);
    }

    /// A connection has ended without a goodbye. Its party has gone, unless it was missed already.
    fn note_dropped(&mut self, party: PartyId, process: u64, log_time: LogTime) {
        if self.note(party, process, log_time) {
            self.gone.insert(party);
        }
    }

    /// Says whether the party is newly missed.
    fn note(&mut self, party: PartyId, process: u64, log_time: LogTime) -> bool {
        let is_new = self.since.insert(party, log_time).is_none();
        if is_new && process > 0 {
            self.processes.insert(party, process);
        } else if self.processes.get(&party) != Some(&process) {
            self.processes.remove(&party);
        }
        is_new
    }

    #[cfg(test)]
    pub fn has_silences(&self) -> bool {
        self.since.keys().any(|party| *party != GUESTS && !self.gone.contains(party))
    }
}

impl Watched {
    fn is_silent(&self) -> bool {
        self.quiet_sweeps >= self.silent_after
    }

    fn count_sweep(&mut self, has_spoken: bool) {
        self.sweeps = self.sweeps.saturating_add(1);
        self.quiet_sweeps = if has_spoken { 0 } else { self.quiet_sweeps.saturating_add(1) };
        self.is_settled |= has_spoken && self.sweeps > self.silent_after;
        self.monitor.is_silent.store(self.is_silent(), Relaxed);
    }
}
