//! What a replica offers to parties, whatever carries it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayString;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use tollgate_protocol::{Event, GameParams, LogTime, Outcome, Query, Refusal, Reply, Topics};

use crate::{LogPart, LogRequest, PayloadList};

/// A replica's place in the cluster file, from 0.
pub type ReplicaId = u64;

/// The credit that a stream of submissions starts with in each lane, and never falls below.
///
/// A batch may be sent while the [cost](tollgate_protocol::Batch::cost) of the unanswered ones in
/// its lane, with [their payloads'](PayloadList::cost), is less than the credit. An overloaded judge lets two ticks pass in a round trip, so with less
/// than two ticks' guaranteed cost in flight a party would fall behind its deadlines.
pub const MIN_CREDIT: u64 = 2 * tollgate_protocol::Batch::GUARANTEED_COST;
/// The most credit that is granted: about 40 ms of a replica's work.
pub const MAX_CREDIT: u64 = 8 << 20;

/// One replica, as parties see it. A stream ends when the replica or the way to it fails.
pub trait Judge: Send + Sync + 'static {
    /// A heartbeat at once, then at this `pace`, and whenever the term or the leader changes.
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat>;

    /// One acknowledgement for each submission, in any order.
    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack>;

    /// A linearizable read.
    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>>;

    /// The events among `topics` that follow `after`, or from the present on.
    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch>;

    /// A part of the signed log. One that keeps no log ends the stream at once.
    fn log(&self, _request: LogRequest) -> BoxStream<'static, LogPart> {
        Box::pin(stream::empty())
    }

    /// Names the [process](tollgate_protocol::Transaction::Process) that holds this connection.
    fn introduce(&self, _process: u64) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// The bytes that have arrived on the connection, if its carrier counts them. On a slow link
    /// they show that a long message is on its way.
    fn received_bytes(&self) -> u64 {
        0
    }

    /// Whether the replica says that nothing from this party reaches it on this connection, as when
    /// large packets are lost in that direction alone.
    fn is_unheard(&self) -> bool {
        false
    }
}

/// The network, as a client sees it.
pub trait Dial: Send + Sync + 'static {
    /// How many replicas there are.
    fn replicas(&self) -> u64;

    /// Opens a connection that shares nothing with any earlier one.
    fn dial(&self, replica: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>>;

    /// The epochs that earlier processes have seen the operator give up.
    fn given_up_epochs(&self) -> BTreeSet<u64> {
        BTreeSet::new()
    }

    /// Tells later processes whether `epoch` is one of those, if there is a place for that.
    fn set_given_up(&self, _epoch: u64, _is_given_up: bool) {}
}

/// A replica cannot answer now, though another may.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

/// How often a party is told the time when there is nothing else to tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// Ten times a second, for a party that is waiting for something.
    Quick,
    /// Once in each [rest](GameParams::rest_ms), which thousands of parties can be afforded.
    Resting,
}

impl Pace {
    /// The time from one message to the next.
    pub fn period(self, settings: &GameParams) -> Duration {
        const QUICK: Duration = Duration::from_millis(100);
        match self {
            Self::Quick => QUICK,
            Self::Resting => QUICK.max(Duration::from_millis(settings.rest_ms())),
        }
    }
}

/// One replica's view of who leads and what time it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heartbeat {
    /// Grows with every election.
    pub term: u64,
    /// None while it knows of no leader, cannot reach the one that it knows of, or is rejoining.
    pub leader: Option<ReplicaId>,
    /// The log time that it has reached.
    pub now: LogTime,
    /// How long it takes to catch up with its leader, in real time.
    pub lag_ms: u64,
    /// How its log runs.
    pub history: Option<crate::History>,
    /// Why it is holding log time back, if it leads and is. That is a name for people, as in its `/v1/status`.
    pub pause: Option<ArrayString<24>>,
}

/// A signed batch on its way in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Submission {
    /// Chosen by the sender, to match the [`Ack`].
    pub id: u64,
    /// The term that the sender knows of, if it will send these transactions again on hearing of a
    /// later one.
    pub term: Option<u64>,
    /// What should be a signed batch, in Borsh.
    pub batch: Bytes,
    /// The payloads of the batch's claims.
    pub payloads: PayloadList,
    /// The version of the rules that the sender plays by. Releases before version 37 state none, which is 0.
    pub rules_version: u32,
}

impl Submission {
    /// One from this release.
    pub fn new(id: u64, term: Option<u64>, batch: Bytes) -> Self {
        let rules_version = tollgate_protocol::RULES_VERSION;
        Self { id, term, batch, payloads: PayloadList::default(), rules_version }
    }

    /// The same, with the payloads of its claims.
    pub fn with_payloads(self, payloads: PayloadList) -> Self {
        Self { payloads, ..self }
    }
}

/// What became of a [`Submission`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ack {
    /// The submission's.
    pub id: u64,
    /// The stream's credit in the batch's lane from now on, if the batch was read that far.
    pub credit: Option<u64>,
    /// What the replica says.
    pub response: Response,
    /// The entry that holds the batch, if any of it was logged.
    pub entry: Option<crate::Position>,
}

/// What a replica says of a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// One for each transaction, in order.
    Outcomes(Vec<Outcome>),
    /// The whole batch changed nothing.
    Refused(Refusal),
    /// It may or may not have taken effect, and should be sent again.
    Elsewhere {
        /// The leader, if this replica knows of one.
        leader: Option<ReplicaId>,
    },
}

/// A place in the feed. It means the same on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    /// That of the last entry before it.
    pub index: u64,
    /// It tells this log from one that has lost entries and grown as long again. With 0, nothing is compared.
    /// The low half is from the log's hash there, and the high half is the [milestone](Self::milestone).
    pub seal: u64,
}

impl Cursor {
    /// The place after entry `index` of any log.
    pub fn at(index: u64) -> Self {
        Self { index, seal: 0 }
    }

    /// From the log's hash at an earlier entry of the same term, which replicas remember for far longer.
    pub fn milestone(self) -> u32 {
        (self.seal >> 32) as u32
    }

    /// Whether they are the same place in different logs.
    pub fn is_at_odds_with(self, other: Self) -> bool {
        self.index == other.index && self.seal != other.seal && self.seal != 0 && other.seal != 0
    }
}

/// A stretch of the feed. While the log moves they keep coming, even with no events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventBatch {
    /// Where the next begins.
    pub cursor: Cursor,
    /// The log time at its end.
    pub now: LogTime,
    /// Earlier events are missing: the request had no cursor, or one too old for this replica.
    pub gap: bool,
    /// In log order.
    pub events: Vec<Event>,
}

impl EventBatch {
    /// The longest time from one to the next on `topics`, while the log moves.
    pub fn heartbeat(topics: &Topics, settings: &GameParams) -> Duration {
        /// A resting server has the time from its heartbeats. Its heartbeats only keep its cursor
        /// fresh enough for another replica to go on from.
        const RESTS_PER_SERVER_HEARTBEAT: u32 = 10;
        match (topics.resting, topics.only_server()) {
            (false, _) => Pace::Quick.period(settings),
            (true, None) => Pace::Resting.period(settings),
            (true, Some(_)) => RESTS_PER_SERVER_HEARTBEAT * Pace::Resting.period(settings),
        }
    }
}
