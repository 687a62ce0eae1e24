//! Which replicas the client should be connected to. It touches no socket and reads no clock.
//!
//! A judge has thousands of clients, so each keeps only one connection, to its **home**: a follower that is
//! not in doubt. Every client prefers the replicas in an order of its own, which spreads them evenly.
//! It opens more connections only for a reason, and closes them once that has passed:
//!
//! | Reason | Connections |
//! |---|---|
//! | It has no home | One more at each step, until one of them will do |
//! | An answer is late, and its home is silent or has not heard from the leader | A second follower |
//! | Its home's log time stands still | A second follower, for a moment and ever more seldom |
//! | Work is late, and [goes another way](crate::hedging) | That replica |
//! | It has lately made a move | The leader |
//! | It is busy, or shows every replica's standing | All |
//! | Log time stands still, and a replica says that it cannot hear this party | All, for a moment |
//! | Its home says that it cannot hear this party | One of those that can, which it keeps |
//! | It was driven from the follower that it prefers | That one, now and then |

use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::GameParams;
use tollgate_wire::{Backoff, Jitter, Pace, ReplicaId};

use crate::health::beat;

/// A client that makes so many requests in a second is busy.
pub(crate) const BUSY_REQUESTS: u64 = 64;
/// How long a connection is kept after its reason has passed.
const LINGER: Duration = Duration::from_secs(20);
/// How long it takes every replica to say whether it hears this party.
const HEARING: Duration = Duration::from_secs(4);
/// How long any connection is kept, so that a replica that is slow to greet still gets its chance.
const TRIAL: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(25);
/// The longest pause before the same replica is dialled again.
const SLOWEST_REDIAL: Duration = Duration::from_millis(400);
/// About how often a client tries to go back to the follower that it prefers.
const HOMING: Duration = Duration::from_secs(60);

/// The permutation of the replicas that `seed` stands for.
pub(crate) fn order(replicas: u64, mut seed: u64) -> Vec<ReplicaId> {
    let mut left = Vec::from_iter(0..replicas);
    let draw = |count| {
        let place = seed % count;
        seed /= count;
        left.remove(place as usize)
    };
    (1..=replicas).rev().map(draw).collect()
}

/// How a connection looks, once it has had its first heartbeat.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionState {
    pub is_good: bool,
    pub is_in_doubt: bool,
    pub is_awaited: bool,
    /// Whether its replica says that it cannot hear this party.
    pub is_unheard: bool,
}

/// The client's present reasons for more connections.
pub(crate) struct Needs {
    pub leader: Option<ReplicaId>,
    pub wants_leader: bool,
    /// A second follower, which would tell of an election that the home has missed.
    pub wants_witness: bool,
    /// The same for a moment only, which would tell a later log time if there is one.
    pub wants_glance: bool,
    /// Whether log time may be waiting for this party, which its replica cannot hear.
    pub is_missed: bool,
    pub wants_all: bool,
    /// By replica, how many spares are to go there.
    pub spares: Vec<usize>,
    /// How many requests the client has ever sent to followers.
    pub requests: u64,
}

pub(crate) struct Pool {
    order: Vec<ReplicaId>,
    rest: Duration,
    beat: Duration,
    jitter: Jitter,
    slots: Vec<Slot>,
    search: Option<Search>,
    leader_until: Instant,
    witness_until: Instant,
    glance_at: Option<Instant>,
    busy_until: Instant,
    missed_until: Instant,
    /// When the requests were last counted, and how many there were.
    counted: (Instant, u64),
    homing_at: Instant,
    /// The soonest that a step which was not yet due will be.
    again_at: Option<Instant>,
}

struct Slot {
    /// When its connection was dialled, if it is open or on its way.
    dialled_at: Option<Instant>,
    redial_at: Instant,
    backoff: Backoff,
    /// Whether there is a reason for a connection to it, even between two tries.
    is_wanted: bool,
}

/// The search for a home.
struct Search {
    began: Instant,
    /// Scales how long it waits out an election. It differs among clients, so they do not all move at once.
    patience: f64,
    step_at: Instant,
    backoff: Backoff,
    /// The place in the order of the next replica to try.
    place: usize,
}

impl Pool {
    pub fn new(order: Vec<ReplicaId>, settings: &GameParams, seed: u64, now: Instant) -> Self {
        let mut jitter = Jitter::new(seed);
        let rest = Pace::Resting.period(settings);
        let mut backoff = |longest| Backoff::new(FIRST_PAUSE, longest).with_jitter(jitter.seed());
        let search =
            Search { began: now, patience: 0.0, step_at: now, backoff: backoff(rest), place: 0 };
        let slot = |_| Slot {
            dialled_at: None,
            redial_at: now,
            backoff: backoff(SLOWEST_REDIAL),
            is_wanted: false,
        };
        Self {
            slots: order.iter().map(slot).collect(),
            order,
            rest,
            beat: beat(settings),
            jitter,
            search: Some(search),
            leader_until: now,
            witness_until: now,
            glance_at: None,
            busy_until: now,
            missed_until: now,
            counted: (now, 0),
            homing_at: now + HOMING,
            again_at: None,
        }
    }

    /// Whether there should be a connection to `replica`.
    pub fn is_open(&self, replica: ReplicaId) -> bool {
        self.slots[replica as usize].dialled_at.is_some()
    }

    pub fn is_wanted(&self, replica: ReplicaId) -> bool {
        self.slots[replica as usize].is_wanted
    }

    /// There is reason to try `replica` out of its turn.
    pub fn open(&mut self, replica: ReplicaId, now: Instant) {
        self.slots[replica as usize].dialled_at = Some(now);
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        now < self.busy_until
    }

    /// The connection to `replica` has broken, or could not be opened.
    pub fn handle_failure(&mut self, replica: ReplicaId, now: Instant) {
        // A second opinion is not worth calling again and again at a replica that is too busy.
        if self.is_open(replica) {
            self.witness_until = now;
        }
        let slot = &mut self.slots[replica as usize];
        slot.dialled_at = None;
        slot.redial_at = now + slot.backoff.next_wait();
        if let Some(search) = &mut self.search {
            search.backoff.lengthen();
        }
    }

    /// Opens and closes connections. It must be called whenever `looks` change, and at the time returned.
    pub fn update(
        &mut self,
        looks: &[Option<ConnectionState>],
        needs: Needs,
        now: Instant,
    ) -> Option<Instant> {
        self.again_at = None;
        self.note(&needs, now);
        let is_sound = |replica: ReplicaId| {
            looks[replica as usize].is_some_and(|look| look.is_good && !look.is_in_doubt)
        };
        let followers = || self.order.iter().copied().filter(|&it| Some(it) != needs.leader);
        let (favourite, home) = (followers().next(), followers().find(|&it| is_sound(it)));
        let wants_witness = home.is_some() && now < self.witness_until;
        let witness = followers().find(|&it| Some(it) != home).filter(|_| wants_witness);
        let hears = |it: ReplicaId| looks[it as usize].is_some_and(|look| !look.is_unheard);
        let hearer = followers().chain(needs.leader).find(|&it| is_sound(it) && hears(it));
        let is_homing = home.is_some() && home != favourite && self.is_due(self.homing_at, now);
        if is_homing || home == favourite {
            self.homing_at = now + self.jitter.around(HOMING);
        }
        match home {
            Some(_) => self.search = None,
            None => self.search(looks, needs.leader, now),
        }
        for (replica, look) in (0..).zip(looks) {
            let is_wanted = needs.wants_all
                || needs.spares[replica as usize] > 0
                || self.is_busy(now)
                || now < self.missed_until
                || (Some(replica) == needs.leader && now < self.leader_until)
                || (Some(replica) == favourite && is_homing)
                || Some(replica) == home
                || Some(replica) == witness;
            let is_kept = is_wanted
                || Some(replica) == hearer
                || home.is_none()
                || look.is_some_and(|it| it.is_awaited);
            let Slot { dialled_at, redial_at, .. } = self.slots[replica as usize];
            let dialled_at = match dialled_at {
                None => (is_wanted && self.is_due(redial_at, now)).then_some(now),
                Some(at) => (is_kept || !self.is_due(at + TRIAL, now)).then_some(at),
            };
            let slot = &mut self.slots[replica as usize];
            slot.dialled_at = dialled_at;
            slot.is_wanted = is_wanted;
            if is_sound(replica) {
                slot.backoff.reset();
            }
        }
        self.again_at
    }

    fn note(&mut self, needs: &Needs, now: Instant) {
        if needs.wants_leader {
            self.leader_until = now + LINGER;
        }
        if needs.wants_witness {
            self.witness_until = now + LINGER;
        }
        if needs.is_missed {
            self.missed_until = now + HEARING;
        }
        if needs.wants_glance {
            self.glance_at = Some(now + self.jitter.around(2 * self.rest));
        }
        if self.glance_at.is_some_and(|at| self.is_due(at, now)) {
            self.glance_at = None;
            self.witness_until = self.witness_until.max(now + TRIAL);
        }
        let (since, requests) = self.counted;
        if needs.requests / BUSY_REQUESTS > requests / BUSY_REQUESTS {
            if now - since < Duration::from_secs(1) {
                self.busy_until = now + LINGER;
            }
            self.counted = (now, needs.requests);
        }
    }

    /// Dials one more replica, if it is time to.
    fn search(
        &mut self,
        looks: &[Option<ConnectionState>],
        leader: Option<ReplicaId>,
        now: Instant,
    ) {
        let mut search = self.search.take().unwrap_or_else(|| {
            let mut backoff = Backoff::new(FIRST_PAUSE, self.rest).with_jitter(self.jitter.seed());
            let step_at = now + backoff.wait();
            Search { began: now, patience: self.jitter.factor(), step_at, backoff, place: 0 }
        });
        let mut due = search.step_at;
        // A connection that is prompt and names no leader, or itself, is most likely seeing an election.
        if looks.iter().flatten().map(|look| look.is_in_doubt).max() == Some(false) {
            let has_leader = looks.iter().flatten().any(|look| look.is_good);
            let grace = if has_leader { self.rest } else { 3 * self.beat };
            due = due.max(search.began + grace.mul_f64(search.patience));
        } else {
            search.patience = 0.0;
        }
        // A paused replica never answers, but a crowd that dialled on at once would swamp a slow one.
        let unanswered = self.slots.iter().zip(looks).filter(|(_, look)| look.is_none());
        let dialled_at = unanswered.filter_map(|(slot, _)| slot.dialled_at).max();
        due = due.max(dialled_at.map_or(due, |at| at + 2 * self.beat));
        // Two that both still serve and are both in doubt are most likely a sign of load.
        if looks.iter().flatten().filter(|look| look.is_good && look.is_in_doubt).count() > 1 {
            due = due.max(search.step_at + self.rest);
        }

        let count = self.order.len();
        let places = (search.place..search.place + count).map(|place| place % count);
        let closed = places.filter(|&place| !self.is_open(self.order[place]));
        // The leader is tried in its turn, unless that is the first: it has the most to do.
        let is_put_off = |&place: &usize| search.place == 0 && Some(self.order[place]) == leader;
        if let Some(place) = closed.min_by_key(is_put_off)
            && self.is_due(due, now)
        {
            self.slots[self.order[place] as usize].dialled_at = Some(now);
            search.place = place + 1;
            // A judge that has kept it out for long may be facing thousands like it.
            search.backoff.lengthen_to((now - search.began) / 2);
            search.step_at = now + search.backoff.wait();
            self.is_due(search.step_at, now);
        }
        self.search = Some(search);
    }

    fn is_due(&mut self, at: Instant, now: Instant) -> bool {
        if at > now {
            self.again_at = Some(self.again_at.map_or(at, |other| other.min(at)));
        }
        at <= now
    }
}
