//! Whether parties can get in, judged by those that were in.
//!
//! Five replicas that are cut off from everyone else see nothing wrong with each other. But a party
//! that leaves closes its connection, and one that is cut off falls silent. A bonded party is
//! **present** while any replica hears it. It is **absent** if none does and it fell silent lately.
//!
//! A line that echoes [padding](tollgate_wire::Padded) shows more. It is heard only while large packets
//! pass both ways, it says when it hears nothing itself, and it says goodbye.
//!
//! A few absences are those parties' own trouble, for which they have allowances. When more are absent
//! than present, the fault is more likely the judge's, and the leader holds the clock.
//!
//! - Only silence begins such an outage, and no departure does. So a market that everybody has left settles.
//! - A silent cheater holds nothing while anybody else is heard. That may be a **guest**, whose line
//!   shows no stake. Guests cost nothing, so all of them together outweigh just one absence.
//! - A party that falls silent and then hangs up has **gone**. So has one whose line is closed without a
//!   goodbye, or by a replica's restart. Those are absent only while there are several and nobody at all
//!   is heard. But a party that hangs up because it cannot hear, or that keeps calling, has not gone.
//! - A party whose replica is lost is [stranded](crate::clock::last_seen), and absent until another hears it.
//! - A cheater that alone can still reach the judge does not outweigh two who cannot.
//! - A crowd can feign an outage by falling silent. So the judge has a [`OutageBudget`] for these holds,
//!   as a party has an allowance.
//!
//! Absences are forgotten in log time. So they last while the clock is held, under any leader, and
//! those who drop out one by one never add up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tollgate_protocol::{GameParams, LogTime, PartyKey};
use tollgate_wire::Sign;

use crate::position::Boot;

/// Silence is counted in these, so that a replica which was paused or starved does not blame its parties.
pub const BEAT: Duration = Duration::from_millis(50);
/// A line is silent after a [rest](GameParams::rest_ms), or after this if that is longer.
const SHORTEST_SILENCE: Duration = Duration::from_millis(300);
/// The longest between two pings of a line.
const LONGEST_PERIOD: Duration = Duration::from_secs(1);
/// With every so many lines that a replica has, it pings new ones less often.
const QUICK_LINES: usize = 64;
/// How many lines without a ticket a replica listens to. One that answers is enough.
const ANONYMOUS_LINES: usize = 16;
/// The name under which a roll has all guests.
pub const GUESTS: u64 = 0;
/// For how much log time a party that has fallen silent counts as absent.
pub const MISSED_MS: u64 = 3000;
/// A replica that was stalled for this long finds lines that were given up or closed meanwhile.
const STALL: Duration = Duration::from_secs(1);
/// It has read the ends of those after so many beats.
const CATCHING_UP_BEATS: u32 = 20;
/// A roll that is older shows nobody to be present.
const FRESH: Duration = Duration::from_secs(1);
/// How long parties have to come back after an outage, once enough of them have.
const LONGEST_GRACE: Duration = Duration::from_secs(3);
/// Holds in a market with short windows must still outlast a mistake at a router.
const LEAST_RESERVE: Duration = Duration::from_secs(60);
/// A reserve grows back by one part in so many of the time for which the clock runs.
const REFILL: u32 = 10;

/// The parties at one replica, each by the first bytes of its key.
#[derive(Clone, Debug, Default)]
pub(crate) struct Roll {
    pub present: Arc<[u64]>,
    pub absent: Arc<[u64]>,
    /// Those of the absent that have hung up since.
    pub gone: Arc<[u64]>,
    /// Those with a line whose first echo has yet to come.
    pub calling: Arc<[u64]>,
    /// When the last of the absent fell silent. A replica that lags does not know how long ago that is.
    pub missed_at: LogTime,
    /// Whether it was called lately. Otherwise it does not say who has left.
    pub is_fresh: bool,
}

impl Roll {
    /// Those of the absent that have not gone.
    pub fn silent(&self) -> impl Iterator<Item = u64> {
        let gone = BTreeSet::from_iter(&*self.gone);
        self.absent.iter().copied().filter(move |name| !gone.contains(name))
    }

    /// What it still shows after `age`, in which `log_ms` of log time have passed.
    pub fn aged(&self, age: Duration, log_ms: u64) -> Self {
        Self {
            present: if age <= FRESH { self.present.clone() } else { Arc::default() },
            absent: if log_ms <= MISSED_MS { self.absent.clone() } else { Arc::default() },
            gone: if log_ms <= MISSED_MS { self.gone.clone() } else { Arc::default() },
            calling: if age <= FRESH { self.calling.clone() } else { Arc::default() },
            missed_at: self.missed_at,
            is_fresh: self.is_fresh && age <= FRESH,
        }
    }
}

/// How many parties are present at some replica, and how many of the rest are missed.
#[derive(Default)]
pub(crate) struct Turnout {
    present: usize,
    absent: usize,
    has_guests: bool,
    silences: BTreeSet<Silence>,
}

/// What may begin an outage.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Silence {
    /// A party has fallen silent, as the roll in this place says.
    Party {
        place: usize,
        name: u64,
    },
    Stranded {
        name: u64,
    },
    /// Its last roll may have been all that showed a guest, or a party that is absent elsewhere.
    Replica(Boot),
}

impl Turnout {
    /// Nobody is counted unless somebody is missed.
    pub fn of(
        rolls: impl Iterator<Item = Roll>,
        stranded: impl Iterator<Item = u64>,
        lost: impl Iterator<Item = Boot>,
    ) -> Self {
        let rolls = Vec::from_iter(rolls);
        let stranded = Vec::from_iter(stranded);
        let mut absent = BTreeSet::from_iter(rolls.iter().flat_map(|roll| &*roll.absent));
        absent.remove(&GUESTS);
        if absent.is_empty() && stranded.is_empty() {
            return Self::default();
        }
        let mut present = BTreeSet::from_iter(rolls.iter().flat_map(|roll| &*roll.present));
        if !present.is_empty() || absent.len() == 1 {
            let calling = BTreeSet::from_iter(rolls.iter().flat_map(|roll| &*roll.calling));
            // The end of an old line says nothing of a newer one that is silent at another replica.
            let silent = BTreeSet::from_iter(rolls.iter().flat_map(Roll::silent));
            absent.retain(|&name| silent.contains(name) || calling.contains(name));
        }
        // A replica that has restarted takes these for gone, though it has seen nobody hang up.
        absent.extend(&stranded);
        let has_guests = present.remove(&GUESTS);
        let silences = (0..)
            .zip(&rolls)
            .flat_map(|(place, it)| {
                it.absent.iter().map(move |&name| Silence::Party { place, name })
            })
            .chain(stranded.iter().map(|&name| Silence::Stranded { name }))
            .chain(lost.map(Silence::Replica));
        Self {
            present: present.len(),
            absent: absent.difference(&present).count(),
            has_guests,
            silences: silences.collect(),
        }
    }
}

/// The lines that parties have to this replica.
pub(crate) struct Presence {
    silence: Duration,
    register: Mutex<Register>,
    roll: Mutex<(Instant, Roll)>,
    losses: Notify,
}

#[derive(Default)]
struct Register {
    lines: Vec<Entry>,
    /// How many of them have no ticket.
    anonymous: usize,
    missed: Missed,
    /// For how many more beats a line's end may be this replica's own fault.
    catching_up_beats: u32,
}

/// The parties that one replica misses.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Missed {
    /// When each fell silent.
    since: BTreeMap<u64, LogTime>,
    gone: BTreeSet<u64>,
}

impl Missed {
    #[cfg(test)]
    pub fn has_silences(&self) -> bool {
        self.since.keys().any(|name| *name != GUESTS && !self.gone.contains(name))
    }

    fn await_party(&mut self, name: u64, now: LogTime) {
        self.since.insert(name, now);
        self.gone.remove(&name);
    }

    /// A line of a party that was not missed has ended, and nothing says why.
    fn lose_party(&mut self, name: u64, now: LogTime) {
        if self.since.insert(name, now).is_none() {
            self.gone.insert(name);
        }
    }
}

struct Entry {
    party: Option<PartyKey>,
    line: Arc<Line>,
    silent_beats: u32,
    quiet_beats: u32,
    beats: u32,
    /// Whether it has stayed, and answered pings. Otherwise its end means nothing, nor does a plain line's silence.
    is_settled: bool,
    /// One echo ends its party's absence. So its silence must begin another, however soon it comes.
    has_echoed: bool,
}

/// One connection. It has ended once the door drops it.
pub(crate) struct Line {
    /// How long it may be quiet before it must be pinged.
    pub ping_period: Duration,
    has_spoken: AtomicBool,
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

impl Line {
    /// Anything has come from the other end, be it only the news that it has hung up.
    pub fn handle_bytes(&self) {
        self.has_spoken.store(true, Relaxed);
    }

    pub fn handle_sign(&self, sign: Sign) {
        let state = &mut *self.state.lock();
        *state = match (sign, *state) {
            (Sign::FirstPadding | Sign::Padding, _) => State::Echoing,
            (Sign::Deaf, _) => State::Deaf,
            (Sign::Goodbye, State::Calling | State::Deaf | State::GivingUp) => State::GivingUp,
            (Sign::Goodbye, _) => State::Leaving,
        };
    }
}

impl Presence {
    pub fn new(settings: &GameParams) -> Self {
        Self {
            silence: Duration::from_millis(settings.rest_ms()).max(SHORTEST_SILENCE),
            register: Mutex::default(),
            roll: (Instant::now(), Roll::default()).into(),
            losses: Notify::new(),
        }
    }

    /// A caller has finished a handshake, which took `round_trip`. None if it need not be listened to.
    pub fn admit(&self, party: Option<PartyKey>, round_trip: Duration) -> Option<Arc<Line>> {
        self.enter(party, round_trip, State::Plain)
    }

    /// The same for a caller that has agreed to echo padding.
    pub fn admit_padded(&self, party: Option<PartyKey>, round_trip: Duration) -> Option<Arc<Line>> {
        self.enter(party, round_trip, State::Calling)
    }

    fn enter(
        &self,
        party: Option<PartyKey>,
        round_trip: Duration,
        state: State,
    ) -> Option<Arc<Line>> {
        let mut register = self.register.lock();
        if party.is_none() {
            (register.anonymous < ANONYMOUS_LINES).then_some(())?;
            register.anonymous += 1;
        }
        let crowding = 1 + (register.lines.len() / QUICK_LINES) as u32;
        let ping_period = (self.silence / 3 * crowding).min(LONGEST_PERIOD);
        let silence = ping_period + self.silence * 2 / 3 + round_trip.min(LONGEST_PERIOD);
        let line = Arc::new(Line { ping_period, has_spoken: true.into(), state: state.into() });
        register.lines.push(Entry {
            party,
            line: line.clone(),
            silent_beats: silence.div_duration_f32(BEAT).round() as u32,
            quiet_beats: 0,
            beats: 0,
            is_settled: false,
            has_echoed: false,
        });
        Some(line)
    }

    /// Calls the roll.
    pub fn handle_beat(&self, now: LogTime, is_bonded: impl Fn(PartyKey) -> bool) {
        let Register { lines, anonymous, missed, catching_up_beats } = &mut *self.register.lock();
        let has_stalled = self.roll.lock().0.elapsed() > STALL;
        *catching_up_beats =
            if has_stalled { CATCHING_UP_BEATS } else { catching_up_beats.saturating_sub(1) };
        let (mut present, mut calling, mut has_losses) = (vec![], vec![], false);
        lines.retain_mut(|entry| {
            let has_ended = Arc::get_mut(&mut entry.line).is_some();
            let has_spoken = entry.line.has_spoken.swap(false, Relaxed);
            let state = *entry.line.state.lock();
            let name = || entry.party.filter(|&party| is_bonded(party)).map_or(GUESTS, name_of);
            if has_ended {
                let was_in = entry.is_settled || (entry.has_echoed && state == State::GivingUp);
                let is_telling = was_in && *catching_up_beats == 0;
                has_losses |= is_telling && matches!(state, State::GivingUp | State::Echoing);
                match state {
                    State::GivingUp if is_telling => missed.await_party(name(), now),
                    State::GivingUp => {}
                    State::Echoing if is_telling && !entry.is_silent() => {
                        missed.lose_party(name(), now);
                    }
                    _ => missed.gone.extend(has_spoken.then(name)),
                }
                return false;
            }
            let name = name();
            let is_through = matches!(state, State::Plain | State::Echoing | State::Leaving);
            entry.count_beat(has_spoken && is_through);
            entry.has_echoed |= state == State::Echoing;
            let is_missed = entry.is_settled || entry.has_echoed || !is_through;
            calling.extend((state == State::Calling).then_some(name));
            if is_through && !entry.is_silent() {
                present.push(name);
            } else if entry.quiet_beats == entry.silent_beats && is_missed {
                missed.await_party(name, now);
                has_losses |= name != GUESTS;
            }
            true
        });
        *anonymous = lines.iter().filter(|entry| entry.party.is_none()).count();
        present.sort_unstable();
        present.dedup();
        let Missed { since, gone } = missed;
        since.retain(|name, &mut at| {
            now.since(at) <= MISSED_MS && present.binary_search(name).is_err()
        });
        gone.retain(|name| since.contains_key(name));
        let roll = Roll {
            present: present.into(),
            absent: since.keys().copied().collect(),
            gone: gone.iter().copied().collect(),
            calling: calling.into(),
            missed_at: since.values().copied().max().unwrap_or(now),
            is_fresh: true,
        };
        *self.roll.lock() = (Instant::now(), roll);
        if has_losses {
            self.losses.notify_one();
        }
    }

    pub fn roll(&self) -> Roll {
        let (called_at, roll) = &*self.roll.lock();
        roll.aged(called_at.elapsed(), 0)
    }

    /// Whom this replica would miss if it were to start again now. That changes once in each second of
    /// log time, and when a party comes or goes.
    pub fn after_a_crash(&self, now: LogTime) -> Missed {
        let mut missed = self.register.lock().missed.clone();
        for &name in self.roll().present.iter().filter(|&&name| name != GUESTS) {
            missed.lose_party(name, LogTime(now.0.next_multiple_of(1000)));
        }
        missed
    }

    /// Takes up what an earlier run has left.
    pub fn recall(&self, missed: Missed) {
        self.register.lock().missed = missed;
    }

    #[cfg(test)]
    pub fn settled_lines(&self) -> usize {
        self.register.lock().lines.iter().filter(|it| it.is_settled && it.party.is_some()).count()
    }

    /// Waits until a party has fallen silent.
    pub async fn loss(&self) {
        self.losses.notified().await;
    }
}

fn name_of(party: PartyKey) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| party.0[at]))
}

impl Entry {
    fn is_silent(&self) -> bool {
        self.quiet_beats >= self.silent_beats
    }

    fn count_beat(&mut self, has_spoken: bool) {
        self.beats = self.beats.saturating_add(1);
        self.quiet_beats = if has_spoken { 0 } else { self.quiet_beats.saturating_add(1) };
        self.is_settled |= has_spoken && self.beats > self.silent_beats;
    }
}

/// How long a leader may yet hold the clock for absent parties.
pub(crate) struct OutageBudget {
    /// For when some are present, and kept waiting. It is as long as an allowance.
    partial: Bucket,
    /// For when nobody is. It is as long as a challenge window too.
    total: Bucket,
    grace: Duration,
    silences: BTreeSet<Silence>,
    was_outage: bool,
    was_holding: bool,
    was_empty: bool,
    updated_at: Instant,
}

struct Bucket {
    size: Duration,
    spent: Duration,
}

impl OutageBudget {
    pub fn new(settings: &GameParams) -> Self {
        let bucket = |size| Bucket { size, spent: Duration::ZERO };
        let allowance = Duration::from_millis(settings.allowance_ms).max(LEAST_RESERVE);
        let window = Duration::from_millis(settings.challenge_window_ms).max(10 * LEAST_RESERVE);
        Self {
            partial: bucket(allowance),
            total: bucket(allowance.max(window)),
            grace: Duration::ZERO,
            silences: BTreeSet::new(),
            was_outage: false,
            was_holding: false,
            was_empty: false,
            updated_at: Instant::now(),
        }
    }

    /// Whether to hold the clock from now until the next call.
    pub fn holds(&mut self, turnout: Turnout) -> bool {
        let Turnout { present, absent, has_guests, silences } = turnout;
        let passed = std::mem::replace(&mut self.updated_at, Instant::now()).elapsed();
        if self.was_holding {
            self.bucket().spent += passed;
        } else {
            for bucket in [&mut self.partial, &mut self.total] {
                bucket.spent = bucket.spent.min(bucket.size).saturating_sub(passed / REFILL);
            }
        }
        let are_most_absent = absent > present.max(has_guests.into());
        let is_outage = are_most_absent && (self.was_outage || !silences.is_subset(&self.silences));
        (self.was_outage, self.silences) = (is_outage, silences);
        self.was_empty = is_outage && present == 0;
        // A moment's silence earns only a moment's grace.
        self.grace = match is_outage && self.was_holding {
            true => (self.grace + passed).min(LONGEST_GRACE),
            false => self.grace.saturating_sub(passed),
        };
        let is_left = self.bucket().spent + BEAT <= self.bucket().size;
        self.was_holding = is_left && (is_outage || !self.grace.is_zero());
        self.was_holding
    }

    fn bucket(&mut self) -> &mut Bucket {
        if self.was_empty { &mut self.total } else { &mut self.partial }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::last_seen::Sightings;

    const SECOND: Duration = Duration::from_secs(1);
    const MINUTE: Duration = Duration::from_secs(60);

    fn settings() -> GameParams {
        GameParams { allowance_ms: 120_000, challenge_window_ms: 0, ..GameParams::default() }
    }

    /// Two replicas, and a clock that runs unless it is held.
    struct Market {
        replicas: [Presence; 2],
        /// The run of each, unless the leader no longer hears it.
        boots: [Option<Boot>; 2],
        sightings: Sightings,
        reserve: OutageBudget,
        now: LogTime,
        /// The lines that answer.
        heard: Vec<Arc<Line>>,
        silent: Vec<Arc<Line>>,
    }

    impl Market {
        /// Each of `parties` has been at the first replica for a while. Party 0 is not bonded.
        async fn of(parties: impl IntoIterator<Item = u8>) -> Self {
            let settings = settings();
            let mut market = Self {
                replicas: [(); 2].map(|()| Presence::new(&settings)),
                boots: [Some(Boot(0)), Some(Boot(1))],
                sightings: Sightings::default(),
                reserve: OutageBudget::new(&settings),
                now: LogTime(0),
                heard: vec![],
                silent: vec![],
            };
            parties.into_iter().for_each(|party| market.connect(party, 0));
            market.held_in(2 * SECOND).await;
            market
        }

        fn connect(&mut self, party: u8, replica: usize) {
            let party = Some(PartyKey([party; 32]));
            self.heard.extend(self.replicas[replica].admit(party, Duration::ZERO));
        }

        /// The same for a party that pads, whose first echo has yet to come.
        fn call(&mut self, party: u8, replica: usize) -> Arc<Line> {
            self.replicas[replica]
                .admit_padded(Some(PartyKey([party; 32])), Duration::ZERO)
                .unwrap()
        }

        /// Each of `parties` has been echoing at the first replica for a while.
        async fn padded(parties: impl IntoIterator<Item = u8>) -> Self {
            let mut market = Self::of([]).await;
            market.echo_at(0, parties);
            market.held_in(2 * SECOND).await;
            market
        }

        fn echo_at(&mut self, replica: usize, parties: impl IntoIterator<Item = u8>) {
            for party in parties {
                let line = self.call(party, replica);
                line.handle_sign(Sign::FirstPadding);
                self.heard.push(line);
            }
        }

        /// Each silent line shows `signs`, and is closed from its own end.
        fn hang_up(&mut self, signs: &[Sign]) {
            for line in self.silent.drain(..) {
                signs.iter().for_each(|&sign| line.handle_sign(sign));
                line.handle_bytes();
            }
        }

        /// Both replicas start again, and know only what they have kept.
        fn restart(&mut self) {
            self.heard.clear();
            self.silent.clear();
            self.reserve = OutageBudget::new(&settings());
            (0..2).for_each(|replica| self.restart_replica(replica));
            self.sightings = self.sightings.after_a_crash(self.now);
        }

        fn restart_replica(&mut self, id: usize) {
            let kept = self.replicas[id].after_a_crash(self.now);
            self.replicas[id] = Presence::new(&settings());
            self.replicas[id].recall(kept);
            self.boots[id] = Some(Boot(2 + id as u64));
        }

        fn turnout(&mut self) -> Turnout {
            let reports = self.boots.iter().zip(&self.replicas);
            let (boots, rolls): (Vec<_>, Vec<_>) =
                reports.filter_map(|(&boot, it)| Some((boot?, it.roll()))).unzip();
            for (&boot, roll) in boots.iter().zip(&rolls) {
                self.sightings.handle_roll(boot, roll, self.now);
            }
            self.sightings.mark_lost(&boots);
            let stranded = self.sightings.stranded(self.now);
            Turnout::of(rolls.into_iter(), stranded, self.sightings.lost(self.now))
        }

        fn connect_without_ticket(&mut self, replica: usize) {
            self.heard.extend(self.replicas[replica].admit(None, Duration::ZERO));
        }

        /// The last `count` lines fall silent.
        fn cut(&mut self, count: usize) {
            self.silent.extend(self.heard.drain(self.heard.len() - count..));
        }

        /// For how many whole seconds of the next `span` the clock is held.
        async fn held_in(&mut self, span: Duration) -> u64 {
            let mut held = Duration::ZERO;
            for _ in 0..span.as_millis() / BEAT.as_millis() {
                self.heard.iter().for_each(|line| line.handle_bytes());
                for replica in &self.replicas {
                    replica.handle_beat(self.now, |party| party.0[0] > 0);
                }
                let turnout = self.turnout();
                match self.reserve.holds(turnout) {
                    true => held += BEAT,
                    false => self.now = self.now.after(BEAT.as_millis() as u64),
                }
                tokio::time::advance(BEAT).await;
            }
            held.as_secs()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_clock_waits_for_parties_that_are_all_cut_off_and_gives_them_time_to_return() {
        let mut market = Market::of(1..=3).await;
        market.cut(3);
        assert_eq!(market.held_in(2 * MINUTE).await, 119);
        market.silent.clear();
        assert_eq!(market.held_in(2 * MINUTE).await, 120);
        (1..=2).for_each(|party| market.connect(party, 1));
        assert_eq!(market.held_in(MINUTE).await, LONGEST_GRACE.as_secs() - 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_cheater_that_alone_gets_in_does_not_start_the_clock_however_many_lines_it_has() {
        let mut market = Market::of([0, 1, 1, 1, 2, 3]).await;
        market.cut(2);
        assert_eq!(market.held_in(MINUTE).await, 59);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_party_s_silence_holds_the_clock_only_while_nobody_else_is_heard() {
        let mut market = Market::of([0, 1]).await;
        market.cut(1);
        assert_eq!(market.held_in(MINUTE).await, 0);

        // The guest is cut off too, and that shows a little later.
        let mut market = Market::of([1]).await;
        market.connect_without_ticket(1);
        market.held_in(2 * SECOND).await;
        market.heard.reverse();
        market.cut(1);
        assert_eq!(market.held_in(SECOND).await, 0);
        market.cut(1);
        assert!(market.held_in(MINUTE).await >= 59);

        market.connect_without_ticket(0);
        assert!(market.held_in(MINUTE).await <= LONGEST_GRACE.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn no_number_of_guests_outweighs_two_parties_that_are_cut_off() {
        let mut market = Market::of([1, 2]).await;
        market.cut(2);
        for _ in 0..100 {
            market.connect(0, 0);
            market.connect_without_ticket(1);
        }
        assert_eq!(market.heard.len(), 100 + ANONYMOUS_LINES);
        assert_eq!(market.held_in(5 * MINUTE).await, 299);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_falls_silent_and_then_hangs_up_is_waited_for_only_while_nobody_is_heard()
    {
        for other in [0, 1] {
            let mut market = Market::of([other, 2, 3, 4]).await;
            market.cut(3);
            assert!(market.held_in(10 * SECOND).await >= 9);
            market.silent.drain(..).for_each(|line| line.handle_bytes());
            assert!(market.held_in(MINUTE).await <= LONGEST_GRACE.as_secs());
        }

        let mut market = Market::of(1..=3).await;
        market.cut(3);
        market.held_in(10 * SECOND).await;
        market.silent.drain(..).for_each(|line| line.handle_bytes());
        assert_eq!(market.held_in(MINUTE).await, 60);
    }

    /// No design can remove this limit. The judge sees just the same when the two who fall silent are the cheaters.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the clock ran")]
    async fn the_clock_waits_for_honest_parties_that_are_cut_off_while_as_many_cheaters_get_in() {
        let mut market = Market::of(1..=4).await;
        market.cut(2);
        assert!(market.held_in(MINUTE).await >= 59, "the clock ran");
    }

    /// What the judge sends is lost, so they give up on their lines, and that gets through.
    #[tokio::test(start_paused = true)]
    async fn the_clock_waits_for_parties_that_cannot_hear_the_judge_while_one_cheater_can() {
        let mut market = Market::padded(1..=4).await;
        market.cut(3);
        assert!(market.held_in(10 * SECOND).await >= 9);
        market.hang_up(&[Sign::Deaf, Sign::Goodbye]);
        assert!(market.held_in(MINUTE).await >= 59, "the clock ran");
    }

    #[tokio::test(start_paused = true)]
    async fn so_it_does_if_they_keep_talking_until_they_give_up() {
        let mut market = Market::padded(1..=4).await;
        market.cut(3);
        market.hang_up(&[Sign::Deaf, Sign::Goodbye]);
        assert!(market.held_in(MINUTE).await >= 59);
    }

    #[tokio::test(start_paused = true)]
    async fn it_does_not_wait_for_a_crowd_that_is_killed_in_whatever_state() {
        for (signs, silence) in [(&[][..], 0), (&[], 10), (&[Sign::Deaf], 10)] {
            let mut market = Market::padded(1..=4).await;
            market.cut(3);
            let calls = Vec::from_iter((2..=4).map(|party| market.call(party, 1)));
            market.silent.extend(calls);
            market.held_in(silence * SECOND).await;
            market.hang_up(signs);
            assert!(market.held_in(MINUTE).await <= LONGEST_GRACE.as_secs());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_replica_that_was_paused_does_not_wait_for_those_who_gave_up_on_it() {
        let mut market = Market::padded(0..=3).await;
        market.cut(3);
        tokio::time::advance(10 * SECOND).await;
        market.hang_up(&[Sign::Deaf, Sign::Goodbye]);
        assert_eq!(market.held_in(MINUTE).await, 0);
    }

    /// Their first lines are blocked and reset. The next ones carry small packets, and no echo.
    #[tokio::test(start_paused = true)]
    async fn the_clock_waits_for_parties_that_keep_calling_and_never_echo_while_a_cheater_does() {
        let mut market = Market::padded(1..=3).await;
        market.cut(2);
        assert!(market.held_in(5 * SECOND).await >= 4);
        for _ in 0..10 {
            market.hang_up(&[]);
            let calls = [2, 3].map(|party| market.call(party, 1));
            market.heard.extend(calls);
            assert_eq!(market.held_in(5 * SECOND).await, 5);
            market.cut(2);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_clock_waits_if_a_proxy_closes_every_line_but_not_after_goodbyes_or_one_crash() {
        for (parties, signs, held) in [(3, &[][..], 60), (3, &[Sign::Goodbye], 0), (1, &[], 0)] {
            let mut market = Market::padded(0..=parties).await;
            market.cut(market.heard.len());
            market.hang_up(signs);
            assert_eq!(market.held_in(MINUTE).await, held);
            market.connect_without_ticket(1);
            assert!(market.held_in(MINUTE).await <= LONGEST_GRACE.as_secs());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_is_remembered_through_a_restart_of_every_replica() {
        let mut market = Market::padded(1..=4).await;
        market.cut(3);
        market.held_in(10 * SECOND).await;
        market.restart();
        market.connect(1, 0);
        assert_eq!(market.held_in(MINUTE).await, 60);
        market.connect(2, 0);
        assert!(market.held_in(MINUTE).await <= LONGEST_GRACE.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn replicas_that_start_again_behind_a_firewall_wait_unless_everybody_had_left() {
        let mut market = Market::padded(1..=3).await;
        market.restart();
        assert_eq!(market.held_in(MINUTE).await, 60);

        let mut market = Market::padded(1..=3).await;
        market.cut(3);
        market.hang_up(&[Sign::Goodbye]);
        market.held_in(SECOND).await;
        market.restart();
        assert_eq!(market.held_in(MINUTE).await, 0);
    }

    /// W37.
    #[tokio::test(start_paused = true)]
    async fn parties_that_are_lost_with_their_replica_are_waited_for_as_long_as_the_reserve_lasts()
    {
        for (other, reserve) in [(0, 600), (4, 120)] {
            let mut market = Market::padded(1..=3).await;
            market.connect(other, 1);
            market.boots[0] = None;
            assert_eq!(market.held_in(reserve * SECOND).await, u64::from(reserve));
            market.held_in(MINUTE).await;
            assert_eq!(market.held_in(MINUTE).await, 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn they_add_up_with_those_who_fall_silent_at_other_replicas() {
        let mut market = Market::of([1, 2]).await;
        (3..=7).for_each(|party| market.connect(party, 1));
        market.held_in(2 * SECOND).await;
        market.cut(2);
        market.boots[0] = None;
        assert!(market.held_in(MINUTE).await >= 58);
    }

    #[tokio::test(start_paused = true)]
    async fn a_replica_s_loss_begins_a_hold_for_those_whom_only_its_last_roll_showed() {
        let mut market = Market::of([0]).await;
        market.connect(1, 1);
        market.held_in(2 * SECOND).await;
        market.cut(1);
        assert_eq!(market.held_in(2 * SECOND).await, 0);
        market.boots[0] = None;
        assert_eq!(market.held_in(MINUTE).await, 60);
    }

    #[tokio::test(start_paused = true)]
    async fn stranded_parties_are_remembered_through_a_restart_of_their_replica_or_of_all() {
        let mut market = Market::padded(1..=3).await;
        market.connect(4, 1);
        market.restart_replica(0);
        assert_eq!(market.held_in(MINUTE).await, 60);
        market.restart();
        market.connect(4, 1);
        assert_eq!(market.held_in(MINUTE).await, 60);
    }

    #[tokio::test(start_paused = true)]
    async fn so_are_those_that_had_fallen_silent_before_their_replica_was_lost() {
        let mut market = Market::padded(1..=3).await;
        market.cut(3);
        market.held_in(10 * SECOND).await;
        market.boots[0] = None;
        assert_eq!(market.held_in(MINUTE).await, 60);
    }

    #[tokio::test(start_paused = true)]
    async fn parties_that_fail_over_cost_only_the_time_that_they_take_and_may_then_leave() {
        for (delay, held) in [(0, 0), (1, 1)] {
            let mut market = Market::padded(1..=3).await;
            market.boots[0] = None;
            market.held_in(delay * SECOND).await;
            (1..=3).for_each(|party| market.connect(party, 1));
            market.held_in(BEAT).await;
            market.heard.clear();
            assert!(market.held_in(MINUTE).await <= held);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_replica_that_comes_back_says_who_has_left_meanwhile() {
        let mut market = Market::padded(1..=3).await;
        let boot = market.boots[0].take();
        market.cut(3);
        market.hang_up(&[Sign::Goodbye]);
        assert_eq!(market.held_in(10 * SECOND).await, 10);
        market.boots[0] = boot;
        assert!(market.held_in(MINUTE).await <= LONGEST_GRACE.as_secs());
    }

    /// X19. The judge sees the same if they visited the second replica first, and were cut off afterwards.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the clock was held")]
    async fn a_market_settles_though_its_parties_fell_silent_at_one_replica_and_left_by_another() {
        let mut market = Market::padded(1..=3).await;
        market.cut(3);
        market.held_in(10 * SECOND).await;
        market.boots[0] = None;
        market.echo_at(1, 1..=3);
        market.held_in(SECOND).await;
        market.heard.drain(..).for_each(|line| line.handle_sign(Sign::Goodbye));
        market.held_in(BEAT).await;
        market.restart_replica(0);
        assert!(market.held_in(MINUTE).await <= LONGEST_GRACE.as_secs(), "the clock was held");
    }

    /// X19. Their first lines come back unknown to the leader, outlast the visit, and are cut again.
    #[tokio::test(start_paused = true)]
    async fn the_clock_waits_for_parties_that_are_cut_off_again_after_a_goodbye_elsewhere() {
        let mut market = Market::padded(1..=3).await;
        market.cut(3);
        market.held_in(10 * SECOND).await;
        market.boots[0] = None;
        market.heard.append(&mut market.silent);
        market.echo_at(1, 1..=3);
        market.held_in(SECOND).await;
        market.heard.drain(3..).for_each(|line| line.handle_sign(Sign::Goodbye));
        market.held_in(BEAT).await;
        market.cut(3);
        market.held_in(SECOND).await;
        market.restart_replica(0);
        assert!(market.held_in(MINUTE).await >= 59, "the clock ran");
    }

    /// W44. The link is up for less time than a line takes to settle.
    #[tokio::test(start_paused = true)]
    async fn an_outage_goes_on_after_its_link_has_come_back_for_a_moment() {
        for (is_lost, gives_up) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut market = Market::padded(1..=3).await;
            market.cut(3);
            market.boots[0].take_if(|_| is_lost);
            assert!(market.held_in(10 * SECOND).await >= 9);
            market.silent.clear();
            market.echo_at(usize::from(is_lost), 1..=3);
            market.held_in(2 * BEAT).await;
            market.cut(3);
            if gives_up {
                market.hang_up(&[Sign::Deaf, Sign::Goodbye]);
            }
            assert!(market.held_in(MINUTE).await >= 59, "the clock ran");
        }
    }

    /// W43. The first replica sees the old lines closed, and the second hears the new ones.
    #[tokio::test(start_paused = true)]
    async fn the_clock_waits_in_a_second_outage_that_follows_soon_after_the_first() {
        let mut market = Market::padded(0..=3).await;
        market.cut(3);
        assert!(market.held_in(10 * SECOND).await >= 9);
        market.hang_up(&[]);
        market.echo_at(1, 1..=3);
        market.held_in(3 * SECOND).await;
        market.cut(3);
        assert!(market.held_in(MINUTE).await >= 59, "the clock ran");
        market.hang_up(&[]);
        assert!(market.held_in(MINUTE).await <= LONGEST_GRACE.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_held_for_those_who_leave_or_move_or_for_strangers_or_a_minority() {
        let mut market = Market::of(1..=3).await;
        market.heard.clear();
        assert_eq!(market.held_in(MINUTE).await, 0);

        let mut market = Market::of(1..=3).await;
        market.cut(3);
        (1..=3).for_each(|party| market.connect(party, 1));
        assert_eq!(market.held_in(MINUTE).await, 0);

        let mut market = Market::of([0, 0]).await;
        market.cut(2);
        assert_eq!(market.held_in(MINUTE).await, 0);

        let mut market = Market::of(1..=8).await;
        for _ in 1..8 {
            market.cut(1);
            assert_eq!(market.held_in(10 * SECOND).await, 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_market_that_is_left_just_after_one_line_has_fallen_silent_settles() {
        let mut market = Market::of([1, 2]).await;
        market.cut(1);
        market.connect(2, 1);
        market.held_in(2 * SECOND).await;
        market.heard.clear();
        assert_eq!(market.held_in(MINUTE).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_market_whose_last_party_has_vanished_settles_in_the_end() {
        let mut market = Market::of([1]).await;
        market.cut(1);
        assert_eq!(market.held_in(20 * MINUTE).await, 600);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_keeps_falling_silent_costs_one_allowance_and_then_a_tenth_of_the_time() {
        let (mut market, mut held) = (Market::of([1]).await, 0);
        for _ in 0..100 {
            (2..10).for_each(|party| market.connect(party, 0));
            held += market.held_in(2 * SECOND).await;
            market.cut(8);
            held += market.held_in(10 * SECOND).await;
        }
        assert!(held <= 120 + 1200 / 10, "{held} s");
        assert!(market.now > LogTime(950_000), "{:?}", market.now);
    }
}
