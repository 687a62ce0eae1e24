//! All that a game tracker knows.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tollgate_protocol::{
    AnswerNo, AssertionNo, GameParams, LogTime, PartyKey, Refusal, Retry, SequenceNo, Transaction,
};

use super::dispute::Dispute;
use super::heard::Heard;
use super::outbox::Outbox;
use super::parked::Unfunded;
use super::request::{Arrival, PartyNo, Request};
use super::settled::Settled;
use super::shuffle::{Shuffle, Waiting};
use crate::Strategy;

/// What a game tracker's parties are. The moves are the same for all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    /// They defend their own answers.
    Servers,
    /// It is one party, and volunteers for these servers as soon as they are late.
    Standby(BTreeSet<PartyKey>),
    /// They challenge, audit, and volunteer for any server that is late.
    Watchers {
        /// Decides when, so that they do not all replay the same answer at once, and no server can tell
        /// who will. With none, they never volunteer.
        lot: Option<[u8; 16]>,
    },
}

/// The open games of a set of parties on one model, on either side.
///
/// It is a state machine: `handle_*` tells it what the judge has said and what has been worked out, and
/// `poll_*` asks what to do about it. It keeps nothing that the judge could not tell it again, and takes
/// what the judge says in any order, late or twice.
pub struct GameTracker {
    pub(super) role: Role,
    pub(super) keys: Vec<PartyKey>,
    pub(super) parties: BTreeMap<PartyKey, PartyNo>,
    pub(super) params: GameParams,
    pub(super) strategy: Arc<dyn Strategy>,
    pub(super) now: LogTime,
    /// The feed has brought every event up to then.
    pub(super) heard_until: LogTime,
    /// How often the feed has started, or has skipped events.
    pub(super) gaps: u64,
    /// The time of the last of those.
    pub(super) gap_at: LogTime,
    /// Whether the judge has listed the late servers since the last of those.
    pub(super) knows_late_servers: bool,
    /// When to ask the judge for all the parties' games again.
    pub(super) look_at: Option<LogTime>,
    pub(super) looked_at: LogTime,
    /// The answers on which each party has games, as far as the list that is under way has come.
    pub(super) listed: BTreeMap<PartyNo, BTreeSet<AnswerNo>>,

    pub(super) disputes: FxHashMap<AnswerNo, Dispute>,
    pub(super) heard: Heard,
    pub(super) settled: Settled,
    /// When to look again at the tasks at an assertion, or with none at an answer's backups.
    pub(super) alarms: BTreeSet<(LogTime, AnswerNo, Option<AssertionNo>)>,
    /// The answers on which each party has something that only the judge can tell it.
    pub(super) doubts: BTreeMap<PartyNo, BTreeSet<AnswerNo>>,
    /// Demands at assertions that the feed has not brought. They may follow in the same batch.
    pub(super) unheard: Vec<(PartyNo, AnswerNo, AssertionNo)>,
    pub(super) moves: Outbox<QueuedMove>,

    /// Challenges have an outbox of their own, so that neither they nor moves can crowd the other out.
    pub(super) challenges: Outbox<Waiting>,
    pub(super) shuffle: Shuffle,
    /// For each party.
    pub(super) parked: Vec<Unfunded>,
    pub(super) parked_seen_at: LogTime,
    pub(super) has_stopped_challenging: bool,
    /// The parties whose games have ended, perhaps by timeout, on answers that may still be pending.
    pub(super) unfinished: FxHashMap<AnswerNo, Vec<PartyNo>>,

    pub(super) audits: FxHashMap<AnswerNo, Audit>,
    pub(super) passes: Outbox<(SequenceNo, AnswerNo)>,

    pub(super) orphans: BTreeMap<AnswerNo, Orphan>,
    /// When to replay each.
    pub(super) lots: BTreeSet<(LogTime, AnswerNo)>,
    pub(super) enrolments: Outbox<AnswerNo>,

    pub(super) requests: VecDeque<Request>,
    /// Kept only if somebody asks for them.
    pub(super) arrivals: Option<VecDeque<Arrival>>,
}

/// A move's place in the outbox: by its deadline, and after all of those if it is not owed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueuedMove {
    pub deadline: LogTime,
    pub answer: AnswerNo,
    pub at: AssertionNo,
}

/// An audit that one of our parties owes.
pub(super) struct Audit {
    pub party: PartyNo,
    pub sequence: SequenceNo,
    pub stage: AuditStage,
    /// It may have ended in a gap in the feed.
    pub is_in_doubt: bool,
}

pub(super) enum AuditStage {
    Replaying,
    Passing(Transaction),
    Challenging,
}

/// An answer whose server is late.
pub(super) struct Orphan {
    pub contest: AssertionNo,
    /// The judge called for volunteers no sooner. None once it has accepted the enrolment, or if none is due.
    pub unanswered_since: Option<LogTime>,
    pub is_replaying: bool,
    pub is_right: bool,
    /// Whether the enrolment is on its way, or has been accepted.
    pub is_sent: bool,
    /// Its contest may have ended in a gap in the feed.
    pub is_in_doubt: bool,
}

impl GameTracker {
    /// An empty one for the parties that have these `keys`.
    pub fn new(
        role: Role,
        keys: &[PartyKey],
        params: GameParams,
        strategy: Arc<dyn Strategy>,
    ) -> Self {
        Self {
            role,
            keys: keys.to_vec(),
            parties: iter::zip(keys.iter().copied(), (0..).map(PartyNo)).collect(),
            params,
            strategy,
            now: LogTime(0),
            heard_until: LogTime(0),
            gaps: 0,
            gap_at: LogTime(0),
            knows_late_servers: false,
            look_at: None,
            looked_at: LogTime(0),
            listed: BTreeMap::new(),
            disputes: FxHashMap::default(),
            heard: Heard::default(),
            settled: Settled::default(),
            alarms: BTreeSet::new(),
            doubts: BTreeMap::new(),
            unheard: Vec::new(),
            moves: Outbox::new(keys.len()),
            challenges: Outbox::new(keys.len()).gathering(Waiting::has_time),
            shuffle: Shuffle::new(keys.first(), &params),
            parked: keys.iter().map(|_| Unfunded::default()).collect(),
            parked_seen_at: LogTime(0),
            has_stopped_challenging: false,
            unfinished: FxHashMap::default(),
            audits: FxHashMap::default(),
            passes: Outbox::new(keys.len()),
            orphans: BTreeMap::new(),
            lots: BTreeSet::new(),
            enrolments: Outbox::new(keys.len()),
            requests: VecDeque::new(),
            arrivals: None,
        }
    }

    /// The same, which tells of its parties' [arrivals](Self::poll_arrival).
    pub fn with_arrivals(self) -> Self {
        Self { arrivals: Some(VecDeque::new()), ..self }
    }

    pub(super) fn is_watching(&self) -> bool {
        matches!(self.role, Role::Watchers { .. })
    }

    /// How long the feed may lag before the judge is asked. It leaves most of the response window for
    /// a move that turns out to have been owed all along.
    pub(super) fn patience_ms(&self) -> u64 {
        self.params.response_window_ms / 4
    }

    /// When to try again with something that could not be afforded.
    pub(super) fn retry_at(&self) -> LogTime {
        self.now.after(self.patience_ms() / 4)
    }

    pub(super) fn note_arrival(&mut self, party: PartyNo, answer: AnswerNo, sequence: SequenceNo) {
        if let Some(arrivals) = &mut self.arrivals {
            arrivals.push_back(Arrival { party, answer, sequence });
        }
    }

    pub(super) fn doubt(&mut self, party: PartyNo, answer: AnswerNo) {
        self.doubts.entry(party).or_default().insert(answer);
    }

    /// When to send a transaction again, unless it has been refused for good. Someone is told of any
    /// refusal but a busy judge's.
    pub(super) fn handle_refusal(
        &mut self,
        party: PartyNo,
        answer: AnswerNo,
        refusal: Refusal,
    ) -> Option<LogTime> {
        let again_at = match refusal.retry() {
            Retry::AfterMs(ms) => return Some(self.now.after(ms.into())),
            Retry::Later => Some(self.retry_at()),
            Retry::Never => None,
        };
        self.report(party, answer, refusal);
        again_at
    }

    pub(super) fn report(&mut self, party: PartyNo, answer: AnswerNo, refusal: Refusal) {
        self.requests.push_back(Request::Report(party, answer, refusal));
    }
}
