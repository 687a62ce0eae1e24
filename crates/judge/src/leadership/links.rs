//! What this replica knows about its links to the others. It reads no clock.
//!
//! The leader and each follower **ping** each other all the time. A ping is answered from memory, so
//! it tells a leader that is gone from one that waits for its disk. Dearer questions are [`Probe`]s,
//! which are sent only when the decision needs them.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use tollgate_wire::REPLICAS;

use crate::proto::Vote;
use crate::{Position, ReplicaId};

/// The pause between two pings of one peer.
pub const PING_PAUSE: Duration = Duration::from_millis(100);
/// How many round trips are remembered, which is at least three seconds' worth.
const SAMPLES: usize = 32;
/// So many slow round trips in a row show a longer way, and not a busy moment.
const DISTANCE_SAMPLES: usize = 4;

pub type ReplicaSet = BTreeSet<ReplicaId>;

/// One question to one replica, which may be this one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Probe {
    pub replica: ReplicaId,
    pub question: Question,
    pub asked_at: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Question {
    /// Which peers echo a message from you that is larger than any packet?
    Reach,
    /// Which entry did you apply last?
    Applied,
    /// Where does your log end, and do you too find this leader gone?
    Candidacy(Vote),
    /// How long does your disk take to flush a vote?
    FlushTime,
    /// How long might a claim wait for your disk?
    FlushWait,
}

#[derive(Clone, Debug)]
pub enum Answer {
    Reach(ReplicaSet),
    Applied(u64),
    Candidacy {
        last: Position,
        agrees: bool,
    },
    FlushTime(Duration),
    FlushWait(Duration),
    /// The call failed or timed out.
    Failed,
}

#[derive(Default)]
pub struct LinkTable {
    /// By peer, under the present leader. A follower pings only its leader.
    links: [Link; REPLICAS],
    /// The quickest recent round trip to each peer, under whichever leader it was last pinged.
    distances: [Duration; REPLICAS],
    /// Each with the time at which it came.
    answers: Vec<(Probe, Instant, Answer)>,
    /// The ping that the leader has yet to answer: who that is, and when it was first sent.
    awaited_ping: Option<(ReplicaId, Instant)>,
    /// When each ping of the leader fell due, and the index that the leader had applied by its
    /// answer. The last has no index until it is answered.
    leader_progress: VecDeque<(Instant, Option<u64>)>,
    /// Since when it has lacked entries that an earlier leader had applied, and the last of those.
    earlier_lag: Option<(Instant, u64)>,
    /// Since when every leader that has answered has said that it lacks a quorum.
    quorum_lost_at: Option<Instant>,
}

#[derive(Default)]
struct Link {
    round_trips: VecDeque<Duration>,
    is_answering: bool,
}

impl LinkTable {
    /// The term or its leader has changed. The first ping of a leader that is a peer is due at once.
    pub fn handle_new_leader(&mut self, now: Instant, id: ReplicaId, leader: Option<ReplicaId>) {
        self.links = Default::default();
        self.awaited_ping = None;
        let answered = self.leader_progress.drain(..).filter_map(|(at, index)| Some((at, index?)));
        let earlier_lag = self.earlier_lag.into_iter().chain(answered);
        self.earlier_lag = earlier_lag.reduce(|(since, _), (_, index)| (since, index));
        match leader {
            Some(leader) if leader == id => {
                self.quorum_lost_at = None;
                self.earlier_lag = None;
            }
            Some(_) => self.leader_progress.push_back((now, None)),
            None => {}
        }
    }

    /// One ping of `peer` has been answered after `round_trip`, or has failed.
    pub fn handle_ping(&mut self, peer: ReplicaId, round_trip: Option<Duration>) {
        let link = &mut self.links[peer as usize];
        link.is_answering = round_trip.is_some();
        link.round_trips.extend(round_trip);
        if link.round_trips.len() > SAMPLES {
            link.round_trips.pop_front();
        }
        if let Some(&quickest) = link.round_trips.iter().rev().take(DISTANCE_SAMPLES).min() {
            self.distances[peer as usize] = quickest;
        }
    }

    /// The round trip to the farthest peer that has ever answered. A quorum may need it at any moment.
    pub fn farthest(&self) -> Duration {
        self.distances.into_iter().max().unwrap_or_default()
    }

    pub fn handle_leader_pinged(&mut self, now: Instant, leader: ReplicaId) {
        self.awaited_ping = Some((leader, now));
    }

    /// The leader has answered with the index that it has `applied`, or with none if it lacks a quorum.
    pub fn handle_leader_answer(&mut self, now: Instant, applied: Option<u64>) {
        self.awaited_ping = None;
        self.quorum_lost_at = applied.is_none().then(|| self.quorum_lost_at.unwrap_or(now));
        let mut answered = self.leader_progress.pop_back();
        if let Some(reached) = applied {
            // A new epoch may have undone those entries.
            self.earlier_lag = self.earlier_lag.map(|(since, index)| (since, index.min(reached)));
            // A full list merges its newest two. The oldest gives the lag, and the newest its end.
            if self.leader_progress.len() >= SAMPLES {
                answered = self.leader_progress.pop_back();
            }
            self.leader_progress.extend(answered.map(|(due_at, _)| (due_at, applied)));
        }
        self.leader_progress.push_back((now + PING_PAUSE, None));
    }

    pub fn handle_answer(&mut self, now: Instant, probe: Probe, answer: Answer) {
        self.answers.push((probe, now, answer));
    }

    /// Forgets the answers to all other probes.
    pub fn keep_answers(&mut self, probes: &[Probe]) {
        self.answers.retain(|(probe, ..)| probes.contains(probe));
    }

    pub fn answer(&self, probe: Probe) -> Option<(Instant, &Answer)> {
        self.answers.iter().find(|(it, ..)| *it == probe).map(|(_, at, answer)| (*at, answer))
    }

    /// When the leader's unanswered ping was sent, and its slowest recent round trip. None also if
    /// the leader has never answered, since it may then be any distance away.
    pub fn awaited_ping(&self) -> Option<(Instant, Duration)> {
        let (leader, sent_at) = self.awaited_ping?;
        Some((sent_at, *self.links[leader as usize].round_trips.iter().max()?))
    }

    /// How much longer the slowest recent ping of `peer` took than the quickest. None until enough have been answered.
    pub fn longest_stall(&self, peer: ReplicaId) -> Option<Duration> {
        let trips = &self.links[peer as usize].round_trips;
        (trips.len() == SAMPLES).then_some(*trips.iter().max()? - *trips.iter().min()?)
    }

    /// The peers that answered their last ping.
    pub fn answering(&self) -> ReplicaSet {
        (0..).zip(&self.links).filter(|(_, link)| link.is_answering).map(|(peer, _)| peer).collect()
    }

    /// The least time in which a leader can hear back from a quorum. Zero until that is known.
    pub fn distance(&self) -> Duration {
        let answering = self.links.iter().filter(|link| link.is_answering);
        let mut quickest = Vec::from_iter(answering.filter_map(|it| it.round_trips.iter().min()));
        quickest.sort_unstable();
        // The leader is one of the quorum.
        quickest.get(REPLICAS / 2 - 1).map_or(Duration::ZERO, |&&round_trip| round_trip)
    }

    /// The same as [`lag`](Self::lag), but a change of leader does not start it again.
    pub fn lag_under_any_leader(&mut self, now: Instant, applied: u64) -> Duration {
        let lag = self.lag(now, applied);
        self.earlier_lag.map_or(lag, |(since, _)| lag.max(now.saturating_duration_since(since)))
    }

    /// How long ago the leader may have had an entry beyond those that this replica has `applied`.
    ///
    /// A leader without a quorum may have been replaced, so all the time since counts. A ping counts
    /// from when it fell due, because the thread that sends it can hang on a disk.
    pub fn lag(&mut self, now: Instant, applied: u64) -> Duration {
        self.leader_progress.retain(|(_, index)| index.is_none_or(|index| index > applied));
        self.earlier_lag.take_if(|(_, index)| *index <= applied);
        let due_at = self.leader_progress.front().map(|(due_at, _)| *due_at);
        let since = due_at.into_iter().chain(self.quorum_lost_at).min();
        since.map_or(Duration::ZERO, |since| now.saturating_duration_since(since))
    }
}
