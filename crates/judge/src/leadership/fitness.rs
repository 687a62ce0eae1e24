//! The one decision about leadership. It reads no clock and sends nothing.
//!
//! | Symptom | Confirmed by | Remedy |
//! |---|---|---|
//! | Committed entries are not applied for 2 s, or a snapshot cannot be read | | Fall silent |
//! | No quorum calls the leader for 1 s, or nothing commits for 2 s | Only another replica reaches a quorum | Fall silent |
//! | Nothing commits for 2 s, and a payload is damaged | No peer has a copy | Fall silent |
//! | The leader applies entries slowly | A peer has applied them | Transfer the lead |
//! | Only two followers answer the leader | Both reach everyone | Transfer the lead |
//! | A flush of payloads hangs for 2 s, or most take over 100 ms | A peer's longest takes half as long | Transfer the lead |
//! | Its own port or queue has held log time for 2 s | A peer's are free | Transfer the lead |
//! | The leader answers no ping and sends nothing | A quorum agrees | The longest log campaigns |
//! | A vote was slow to flush | The disk is still slow | Put off the next election |
//! | A vote was slow to flush | | Help no rival until the winner can have called |
//!
//! A replica that **falls silent** lets its Raft call nobody. To the others that is a partition, which
//! they know how to survive, and it still votes and stores entries. Every remedy ends in an ordinary
//! election, so a wrong guess costs only time.

use std::cmp::Reverse;
use std::mem::{replace, take};
use std::time::{Duration, Instant};

use tollgate_wire::{Backoff, REPLICAS};

use super::links::{Answer, LinkTable, Probe, Question, ReplicaSet};
use crate::ReplicaId;
use crate::consensus::peer::others;
use crate::payloads::Flushes;
use crate::proto::Vote;

/// How often to decide, and how often while a ping of the leader is unanswered. A longer gap counts
/// as one period of that wait, so a follower that was itself paused does not blame its leader.
const PERIOD: Duration = Duration::from_millis(25);
const QUICK_PERIOD: Duration = Duration::from_millis(10);
/// Several times the longest save, and the stores' longest write stall.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The survey that follows takes 2 s more, and log time stands still meanwhile.
const UNCALLED_TIMEOUT: Duration = Duration::from_secs(1);
/// A longer gap between decisions counts as this much of a stall, so that a process that was paused
/// does not blame its disk or its links.
const MAX_STALL_STEP: Duration = Duration::from_millis(100);
/// How often a replica that is cut off checks whether its links have been mended.
const SURVEY_PAUSE: Duration = Duration::from_secs(2);
/// A leader proposes only a few milliseconds' work ahead of its rules. So however busy it is, only a
/// fault of its own makes it take this long to apply what is committed.
const SLOW_APPLY: Duration = Duration::from_millis(250);
/// It gives up the lead once it has been slow this many times more often than not.
const MAX_SLOW_APPLIES: u32 = 6;
/// How often a leader counts the followers that answer it.
const COUNT_PERIOD: Duration = Duration::from_secs(1);
/// A fault may follow the lead, so the rest after each offer of it doubles between these.
const FIRST_REST: Duration = Duration::from_secs(4);
const LONGEST_REST: Duration = Duration::from_secs(300);
/// A disk whose flushes of payloads are quicker than this is not worth an election.
const SLOW_FLUSH: Duration = Duration::from_millis(100);
/// The leader's flushes must take this many times as long as its heir's longest. So disks that are alike never
/// pass the lead around, however their times vary.
const SLOWER_BY: u32 = 2;
/// Stands in for a flush or a stall that has been timed too seldom. Such a peer relieves only a leader that hangs.
const UNTIMED: Duration = Duration::from_millis(500);
/// A ping is overdue after this long, plus twice the slowest recent round trip.
const MIN_PING_TIMEOUT: Duration = Duration::from_millis(125);
/// A leader that has sent anything within this time is not gone. It is over two heartbeats.
const MIN_SILENCE: Duration = Duration::from_millis(240);
/// How many flushes an election may take: the candidate's, its voters', and up to six more for the
/// three leases that Raft makes a slow winner wait.
const ELECTION_FLUSHES: u32 = 8;
/// Without this limit, one flush that hung would keep its replica from campaigning for hours.
const MAX_ELECTION_DELAY: Duration = Duration::from_secs(15);
/// Time for a ballot to reach its candidate, and for the winner's first heartbeat to come back.
const MAX_LOYALTY: Duration = Duration::from_millis(400);
/// Raft's random timeouts differ by 200 ms, and two candidates split the vote if they begin within half a round
/// trip of each other. Over longer round trips than this, three of them do so too often.
const NEAR_CANDIDATES: Duration = Duration::from_millis(50);
/// Candidates that are further apart go by turns, with at most this long between two.
const MAX_CANDIDATE_GAP: Duration = Duration::from_millis(400);
/// How many peers make a quorum with this replica.
const QUORUM_PEERS: usize = REPLICAS / 2;

/// What a replica observes about itself.
#[derive(Clone, Copy, Default)]
pub struct Facts {
    /// Whether it leads, and a quorum has lately acknowledged that.
    pub leads: bool,
    pub committed: u64,
    pub applied: u64,
    /// Whether its log holds entries that it has not applied.
    pub is_replicating: bool,
    /// When a quorum last called it on the connections that carry batches.
    pub quorum_called_at: Option<Instant>,
    /// The vote that elected its leader, and how long ago that leader last sent anything.
    pub leader_contact: Option<(Vote, Duration)>,
    /// Whether it cannot read the rows that a follower needs as a snapshot.
    pub is_snapshot_hung: bool,
    /// Whether an entry that it must commit has a payload that no replica can read.
    pub is_at_dead_end: bool,
    pub flushes: Flushes,
    /// While only its own port or queue holds log time back: the peers whose own are free.
    pub unblocked_peers: [bool; REPLICAS],
    /// Whether an earlier [`Action`] is still being carried out.
    pub is_acting: bool,
}

#[derive(Debug, Default)]
pub struct Decision {
    /// Its state machine has stopped applying entries.
    pub is_stuck: bool,
    /// It cannot exchange large messages with a quorum, and another replica can.
    pub is_cut_off: bool,
    pub is_silent: bool,
    pub action: Option<Action>,
    /// The probes whose answers it is using or waiting for.
    pub probes: Vec<Probe>,
    /// When to decide again, unless a probe is answered first.
    pub again_after: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Transfer(ReplicaId, Weakness),
    /// Against the leader that this vote elected.
    Campaign(Vote),
}

/// What a leader has, and its heir has not.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Weakness {
    BareQuorum,
    SlowFlushes,
    HungFlush,
    BlockedPort,
    SlowRules,
}

/// All that the decision remembers.
pub struct Fitness {
    id: ReplicaId,
    decided_at: Instant,
    applying: Stall<u64>,
    connectivity: Connectivity,
    speed: Speed,
    coverage: Coverage,
    flushing: Flushing,
    /// For each weakness but the last, so that the rest after a mild one delays no cure of another.
    offers: [Offers; Weakness::SlowRules as usize],
    failover: Failover,
    election_delay: ElectionDelay,
}

/// One decision in the making.
struct Context<'a> {
    id: ReplicaId,
    now: Instant,
    /// Since the last decision.
    elapsed: Duration,
    facts: Facts,
    links: &'a LinkTable,
    decision: Decision,
}

impl Fitness {
    pub fn new(id: ReplicaId, now: Instant) -> Self {
        Self {
            id,
            decided_at: now,
            applying: Stall::default(),
            connectivity: Connectivity::default(),
            speed: Speed {
                due_at: now,
                committed: 0,
                has_new_entries: false,
                slow_applies: 0,
                search: None,
            },
            coverage: Coverage { due_at: now, followers: ReplicaSet::new(), asked_at: None },
            flushing: Flushing::default(),
            offers: std::array::from_fn(|_| Offers {
                made_at: [None; REPLICAS],
                rested_at: now,
                rests: Backoff::new(FIRST_REST, LONGEST_REST),
            }),
            failover: Failover::default(),
            election_delay: ElectionDelay::default(),
        }
    }

    pub fn decide(&mut self, now: Instant, facts: Facts, links: &LinkTable) -> Decision {
        let elapsed = now - replace(&mut self.decided_at, now);
        let mut cx = Context { id: self.id, now, elapsed, facts, links, decision: <_>::default() };
        let is_stuck = self.applying.check(&cx, facts.applied, facts.applied < facts.committed);
        let is_cut_off = self.connectivity.check(&mut cx);
        self.election_delay.check(&mut cx);
        self.failover.time_ping(&cx);
        self.flushing.time_hang(&cx);
        if !facts.is_acting {
            cx.decision.action = (self.speed.check(&mut cx))
                .or_else(|| self.offer_lead(&mut cx))
                .or_else(|| self.failover.check(&mut cx));
        }
        Decision {
            is_stuck,
            is_cut_off,
            is_silent: is_stuck || is_cut_off || facts.is_snapshot_hung || facts.is_at_dead_end,
            again_after: if links.awaited_ping().is_some() { QUICK_PERIOD } else { PERIOD },
            ..cx.decision
        }
    }

    fn offer_lead(&mut self, cx: &mut Context) -> Option<Action> {
        let unblocked = others(cx.id).filter(|&peer| cx.facts.unblocked_peers[peer as usize]);
        let flushes =
            if self.flushing.hangs() { Weakness::HungFlush } else { Weakness::SlowFlushes };
        let heirs = [
            (Weakness::BlockedPort, ReplicaSet::from_iter(unblocked)),
            (flushes, self.flushing.faster_peers(cx).unwrap_or_default()),
            (Weakness::BareQuorum, self.coverage.better_peers(cx).unwrap_or_default()),
        ];
        heirs.into_iter().find_map(|(weakness, heirs)| {
            let heir = self.offers[weakness as usize].choose(cx.now, heirs)?;
            Some(Action::Transfer(heir, weakness))
        })
    }

    /// The longest that a claim might wait for this replica's disk.
    pub fn flush_wait(&self) -> Duration {
        self.flushing.longest
    }

    /// The vote that elected this replica's leader, if that leader seems to be gone.
    pub fn lost_leader(&self, facts: Facts, links: &LinkTable) -> Option<Vote> {
        self.failover.lost_leader(facts, links)
    }

    /// A vote has just reached the disk, which `took` so long.
    pub fn handle_vote_flush(&mut self, now: Instant, took: Duration) {
        self.election_delay.until = Some(end_of_election(now, took));
        self.election_delay.turn_at = Some(now + self.id as u32 * self.election_delay.gap);
        self.election_delay.loyal_until = Some(now + took.min(MAX_LOYALTY));
    }

    /// Whether to grant a pre-vote.
    ///
    /// Peers with quicker disks lose patience while a vote is flushed here, and their pre-votes wait behind it. To
    /// grant those would end the term just as its candidate gets the ballot. If that ballot is not needed, nor is
    /// this replica's pre-vote. So no replica has to know how slow another's disk is.
    pub fn may_help_campaign(&self, now: Instant) -> bool {
        self.election_delay.loyal_until.is_none_or(|until| until <= now)
    }

    /// Whether Raft may start the election that it wants. If not, the disk will be timed again.
    pub fn may_campaign(&mut self, now: Instant) -> bool {
        let is_over = self.election_delay.until.is_none_or(|until| until <= now);
        if !is_over {
            self.election_delay.refused_at.get_or_insert(now);
        }
        is_over && self.election_delay.turn_at.is_none_or(|at| at <= now)
    }
}

impl<'a> Context<'a> {
    /// The answer and its time, once it has come. The probe is sent if it is due.
    fn ask(&mut self, replica: ReplicaId, question: Question, asked_at: Instant) -> Reply<'a> {
        let probe = Probe { replica, question, asked_at };
        self.decision.probes.extend((asked_at <= self.now).then_some(probe));
        self.links.answer(probe)
    }

    /// Whom each of `replicas` reaches, once all have answered or failed to.
    fn survey(
        &mut self,
        replicas: impl IntoIterator<Item = ReplicaId>,
        asked_at: Instant,
    ) -> Option<Vec<(Instant, ReplicaSet)>> {
        let ask = |replica| match self.ask(replica, Question::Reach, asked_at)? {
            (at, Answer::Reach(reached)) => Some((at, reached.clone())),
            (at, _) => Some((at, ReplicaSet::new())),
        };
        // Every probe is sent before the first missing answer ends the search.
        Vec::from_iter(replicas.into_iter().map(ask)).into_iter().collect()
    }
}

type Reply<'a> = Option<(Instant, &'a Answer)>;

/// Times how long a value has stood still while it should have moved.
#[derive(Default)]
struct Stall<T> {
    value: T,
    lasted: Duration,
}

impl<T: Copy + PartialEq> Stall<T> {
    fn check(&mut self, cx: &Context, value: T, should_move: bool) -> bool {
        let is_stalled = replace(&mut self.value, value) == value && should_move;
        let lasted = self.lasted + cx.elapsed.min(MAX_STALL_STEP);
        self.lasted = if is_stalled { lasted } else { Duration::ZERO };
        self.lasted >= STALL_TIMEOUT
    }
}

/// Finds a leader whose own links are broken. An overload or five slow disks have the same symptoms,
/// and no election cures those. So it falls silent only if it lacks a quorum that another replica has.
#[derive(Default)]
struct Connectivity {
    calls: Stall<Option<Instant>>,
    commits: Stall<u64>,
    survey_at: Option<Instant>,
    is_cut_off: bool,
}

impl Connectivity {
    fn check(&mut self, cx: &mut Context) -> bool {
        let Facts { leads, quorum_called_at, committed, is_replicating, .. } = cx.facts;
        let is_watching = leads && self.survey_at.is_none();
        self.calls.check(cx, quorum_called_at, is_watching);
        let is_uncalled = self.calls.lasted >= UNCALLED_TIMEOUT;
        let is_uncommitted = self.commits.check(cx, committed, is_watching && is_replicating);
        if is_uncalled || is_uncommitted {
            self.survey_at = Some(cx.now);
        }
        if let Some(rows) = self.survey_at.and_then(|at| cx.survey(0..REPLICAS as ReplicaId, at)) {
            let reaches = |from: ReplicaId, to| rows[from as usize].1.contains(&to);
            let has_quorum = |replica| {
                let linked =
                    others(replica).filter(|&it| reaches(replica, it) && reaches(it, replica));
                linked.count() >= QUORUM_PEERS
            };
            self.is_cut_off = !has_quorum(cx.id) && others(cx.id).any(has_quorum);
            self.survey_at = self.is_cut_off.then_some(cx.now + SURVEY_PAUSE);
        }
        self.is_cut_off
    }
}

/// Finds a leader that applies entries more slowly than a peer does.
struct Speed {
    /// When the entries up to `committed` should have been applied.
    due_at: Instant,
    committed: u64,
    /// Whether any of those entries was committed since the check before.
    has_new_entries: bool,
    slow_applies: u32,
    /// The search for a faster peer: when it began, and who has been offered the lead.
    search: Option<(Instant, ReplicaSet)>,
}

impl Speed {
    fn check(&mut self, cx: &mut Context) -> Option<Action> {
        let is_slow = cx.facts.leads && cx.facts.applied < self.committed;
        if self.search.is_none() {
            if cx.now < self.due_at {
                return None;
            }
            // A leader with nothing to apply has shown no speed. Each stall is followed by a pause in
            // its ticks, which would otherwise cancel the stall.
            let change = if is_slow { 1 } else { -i32::from(self.has_new_entries) };
            self.slow_applies = self.slow_applies.saturating_add_signed(change);
            if self.slow_applies >= MAX_SLOW_APPLIES {
                self.slow_applies = 0;
                self.search = Some((cx.now, ReplicaSet::new()));
            }
        }
        if let Some((asked_at, offered)) = self.search.as_mut().filter(|_| is_slow) {
            let mut is_waiting = false;
            for peer in others(cx.id) {
                match cx.ask(peer, Question::Applied, *asked_at) {
                    Some((_, &Answer::Applied(index))) if index >= self.committed => {
                        if offered.insert(peer) {
                            return Some(Action::Transfer(peer, Weakness::SlowRules));
                        }
                    }
                    reply => is_waiting |= reply.is_none(),
                }
            }
            if is_waiting {
                return None;
            }
        }
        // A stall that ends in mid-search has not cleared the leader, and the next resumes the search.
        if self.search.take().is_some() && !is_slow && cx.facts.leads {
            self.slow_applies = MAX_SLOW_APPLIES - 1;
        }
        self.due_at = cx.now + SLOW_APPLY;
        self.has_new_entries = replace(&mut self.committed, cx.facts.committed) < self.committed;
        None
    }
}

/// Whom the lead has been offered to. An heir may be unfit in some way that it does not show.
struct Offers {
    made_at: [Option<Instant>; REPLICAS],
    /// No offer is made before this.
    rested_at: Instant,
    rests: Backoff,
}

impl Offers {
    /// The one of `heirs` that has gone longest without an offer. None during a rest.
    fn choose(&mut self, now: Instant, heirs: ReplicaSet) -> Option<ReplicaId> {
        if now < self.rested_at {
            return None;
        }
        let heir = heirs.into_iter().min_by_key(|&peer| self.made_at[peer as usize])?;
        if now > self.rested_at + LONGEST_REST {
            self.rests.reset();
        }
        self.made_at[heir as usize] = Some(now);
        self.rested_at = now + self.rests.next_wait();
        Some(heir)
    }
}

/// Finds a leader whose flushes of payloads hang or are slow. A quorum hides its disk from ticks and moves, but
/// every claim waits for it. It does not fall silent, so that games have a leader even if every disk is like that.
#[derive(Default)]
struct Flushing {
    hang: Stall<Option<u64>>,
    commits: Stall<u64>,
    longest: Duration,
    ask_at: Option<Instant>,
}

impl Flushing {
    fn time_hang(&mut self, cx: &Context) {
        let Flushes { awaited, usual, longest } = cx.facts.flushes;
        self.hang.check(cx, awaited, awaited.is_some());
        self.commits.check(cx, cx.facts.committed, cx.facts.is_replicating);
        self.longest = longest.max(self.hang.lasted).max(usual.unwrap_or(UNTIMED));
    }

    /// If nothing commits either, the followers' disks are no better.
    fn hangs(&self) -> bool {
        self.hang.lasted >= STALL_TIMEOUT && self.commits.lasted < STALL_TIMEOUT / 2
    }

    fn faster_peers(&mut self, cx: &mut Context) -> Option<ReplicaSet> {
        let own = cx.facts.flushes.usual.max(self.hangs().then_some(self.hang.lasted));
        let Some(own) = own.filter(|&own| cx.facts.leads && own >= SLOW_FLUSH) else {
            self.ask_at = None;
            return None;
        };
        let asked_at = *self.ask_at.get_or_insert(cx.now);
        let peers = others(cx.id);
        let ask = |peer| (peer, cx.ask(peer, Question::FlushWait, asked_at));
        let replies = Vec::from_iter(peers.map(ask));
        // A peer that is down is not waited for.
        if replies.iter().any(|(_, reply)| reply.is_none()) && cx.now < asked_at + UNTIMED {
            return None;
        }
        self.ask_at = Some(cx.now + COUNT_PERIOD);
        let faster = replies.into_iter().filter_map(|(peer, reply)| {
            let (_, &Answer::FlushWait(wait)) = reply? else { return None };
            let stall = cx.links.longest_stall(peer).unwrap_or(UNTIMED);
            (wait + stall <= own / SLOWER_BY).then_some(peer)
        });
        Some(faster.collect())
    }
}

/// Finds a leader that reaches a bare quorum, while both of those followers reach everyone. Raft would
/// keep it, and the other two replicas would serve nobody. That happens to a replacement whose name
/// still resolves to its predecessor on two hosts. No single replica can fake it.
struct Coverage {
    due_at: Instant,
    /// Those that answered at the last count.
    followers: ReplicaSet,
    asked_at: Option<Instant>,
}

impl Coverage {
    fn better_peers(&mut self, cx: &mut Context) -> Option<ReplicaSet> {
        if cx.now < self.due_at {
            return None;
        }
        let followers = cx.links.answering();
        let is_bare = followers.len() == QUORUM_PEERS && followers == self.followers;
        let is_worse = is_bare && self.is_worse_than_followers(cx)?;
        self.asked_at = None;
        self.due_at = cx.now + COUNT_PERIOD;
        self.followers = followers;
        is_worse.then(|| take(&mut self.followers))
    }

    /// None until the probes have been answered.
    fn is_worse_than_followers(&mut self, cx: &mut Context) -> Option<bool> {
        let theirs = cx.survey(self.followers.clone(), *self.asked_at.get_or_insert(cx.now))?;
        if theirs.iter().any(|(_, reached)| reached.len() < REPLICAS - 1) {
            return Some(false);
        }
        // The leader asks last, since the missing two may have come back a moment ago.
        let own = cx.survey([cx.id], theirs.iter().map(|(at, _)| *at).max()?)?;
        Some(own[0].1.len() == QUORUM_PEERS)
    }
}

/// Replaces a leader that is gone, sooner than Raft would. Raft's timeouts must outlast a slow disk,
/// but a leader that answers no ping either is not merely slow.
#[derive(Default)]
struct Failover {
    /// When the unanswered ping was sent, and for how long this replica has run since.
    ping: Option<(Instant, Duration)>,
    /// The leader that the followers are being asked about, and from when.
    poll: Option<(Vote, Instant)>,
}

impl Failover {
    fn time_ping(&mut self, cx: &Context) {
        self.ping = cx.links.awaited_ping().map(|(sent_at, _)| {
            let waited = self.ping.filter(|it| it.0 == sent_at).map_or(Duration::ZERO, |it| it.1);
            (sent_at, waited + cx.elapsed.min(cx.now - sent_at).min(PERIOD))
        });
    }

    fn lost_leader(&self, facts: Facts, links: &LinkTable) -> Option<Vote> {
        let (sent_at, slowest) = links.awaited_ping()?;
        let (_, waited) = self.ping.filter(|it| it.0 == sent_at)?;
        let (leader, silence) = facts.leader_contact?;
        (waited >= MIN_PING_TIMEOUT + 2 * slowest && silence >= MIN_SILENCE).then_some(leader)
    }

    fn check(&mut self, cx: &mut Context) -> Option<Action> {
        let lost = self.lost_leader(cx.facts, cx.links);
        self.poll.take_if(|(leader, _)| Some(*leader) != lost);
        let (leader, asked_at) = *self.poll.get_or_insert((lost?, cx.now));
        let question = Question::Candidacy(leader);
        let own = cx.ask(cx.id, question, asked_at);
        let followers = others(cx.id).filter(|&peer| peer != leader.replica);
        let replies = Vec::from_iter(followers.map(|it| (it, cx.ask(it, question, asked_at))));
        let mut rivals = Vec::from_iter(replies.iter().filter_map(|&(peer, reply)| match reply? {
            (at, &Answer::Candidacy { last, agrees }) => Some((at, (last, Reverse(peer)), agrees)),
            _ => None,
        }));
        rivals.sort_unstable();
        // One follower may be gone too, so the last gets only about as long again as a quorum took.
        let deadline = rivals.get(QUORUM_PEERS - 1).map(|&(at, ..)| at + (at - asked_at));
        let is_late = deadline.is_some_and(|deadline| cx.now >= deadline + 2 * QUICK_PERIOD);
        let (_, own) = own.filter(|_| is_late || replies.iter().all(|(_, it)| it.is_some()))?;
        self.poll = Some((leader, cx.now + QUICK_PERIOD));
        let &Answer::Candidacy { last, .. } = own else { return None };
        // Every follower ranks the candidates alike, so only one stands and the vote is not split.
        let is_best = rivals.iter().all(|&(_, rank, _)| (last, Reverse(cx.id)) > rank);
        let has_quorum = rivals.iter().filter(|&&(.., agrees)| agrees).count() >= QUORUM_PEERS;
        (is_best && has_quorum).then_some(Action::Campaign(leader))
    }
}

/// Gives an election as long as its votes take to flush. Raft's timeouts are fixed and short, so with
/// slower disks each election would be cut short by the next.
#[derive(Default)]
struct ElectionDelay {
    until: Option<Instant>,
    /// When Raft was first refused an election since the disk was last timed.
    refused_at: Option<Instant>,
    /// After a vote, each replica waits this much longer than the one numbered before it. Three distant ones would
    /// otherwise split their votes again and again.
    gap: Duration,
    turn_at: Option<Instant>,
    /// See [`Fitness::may_help_campaign`].
    loyal_until: Option<Instant>,
}

impl ElectionDelay {
    /// One slow flush does not show that the disk is still slow, so a new timing may shorten the delay.
    fn check(&mut self, cx: &mut Context) {
        self.gap = (3 * cx.links.farthest().saturating_sub(NEAR_CANDIDATES)).min(MAX_CANDIDATE_GAP);
        let reply = self.refused_at.and_then(|at| cx.ask(cx.id, Question::FlushTime, at));
        if let Some((at, &Answer::FlushTime(took))) = reply {
            self.until = self.until.min(Some(end_of_election(at, took)));
            self.refused_at = None;
        }
    }
}

fn end_of_election(flushed_at: Instant, flush_time: Duration) -> Instant {
    flushed_at + (ELECTION_FLUSHES * flush_time).min(MAX_ELECTION_DELAY)
}
