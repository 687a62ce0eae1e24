//! What the driver and a share say to each other: lines of JSON over one TCP connection.
//!
//! A share is told the workload and the time, and never what to run. The connection is neither
//! encrypted nor authenticated, and carries the keys to the run's credits: it belongs on a test
//! network.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use tollgate_protocol::{AnswerId, AnswerNo, LogTime, Receipt, Root};
use tollgate_wire::Cluster;

use crate::clock::Moment;
use crate::plan::{Cast, Share, Split, Ticket};
use crate::workload::Workload;

/// Starts a line that holds a [`Note`]. Any other line from a share is a line of the history.
pub const NOTE_MARK: u8 = b'!';

/// From the driver.
#[derive(Serialize, Deserialize)]
pub enum Cue {
    /// The reply to [`Note::WhatTime`].
    Time(Moment),
    /// The reply to [`Note::Hello`], unless the run has no such share.
    Briefing(Box<Briefing>),
    /// After the briefing, and whenever it changes.
    Phase(Phase),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Briefing {
    pub workload: Workload,
    pub split: Split,
    pub conduct: Conduct,
    pub cast: Cast,
    /// As this share is to reach it, which may be through relays.
    pub cluster: Cluster,
    /// The relay through which buyers are to reach this share's servers, if there is one.
    pub endpoint: Option<String>,
    /// The first answer after the backlog.
    pub first_answer: AnswerNo,
    pub keeps_history: bool,
}

/// How the parties behave, where the workload leaves that open.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Conduct {
    /// The memory that each share keeps traces in, if it is not to suit its machine.
    pub cache_mib: Option<u32>,
    /// The share of answers that a watcher checks, besides those that it is to challenge.
    pub checked_share: f64,
    /// The threads of each shipped watcher, if it is not to take all.
    pub watcher_threads: Option<NonZeroU32>,
    /// Whether a storm's servers make no move until all its games are open.
    pub hold_back: bool,
    /// Whether watchers defend the right answers of servers that are late.
    pub volunteers: bool,
    /// How many connections to each replica a storm's false challengers are spread over.
    pub mob_connections: NonZeroU32,
}

/// How far the run has got.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Phase {
    /// Time 0, once every share is ready.
    pub zero: Option<Moment>,
    pub storms_are_settled: bool,
    /// Shares are to say their last, and then [`Note::Goodbye`].
    pub is_over: bool,
}

/// From a share.
#[derive(Debug, Serialize, Deserialize)]
pub enum Note {
    WhatTime,
    Hello {
        share: Share,
        /// The most by which its clock can differ from the driver's.
        clock_error_us: u64,
    },
    Ready,
    /// It has found that it reaches no replica that serves.
    CutOff(Moment),
    /// It reaches one again.
    Back(Moment),
    /// A purchase has gone on for long. This is said again until it ends.
    Overdue {
        ticket: Ticket,
        /// Why it was last tried again, if that is known.
        why: Option<String>,
    },
    Purchased(Purchased),
    /// A share of users has finished all its purchases, and will make no more.
    DoneBuying,
    Filed(Filed),
    /// A watcher's replay has shown that an answer is wrong.
    Found {
        ticket: Ticket,
        at: Moment,
    },
    Exchanged(Exchange),
    /// A watcher has learned that a wrong answer is settled.
    Verdict {
        ticket: Ticket,
        at: Moment,
        is_overturned: bool,
    },
    /// A user has learned that a challenger has refunded it for a wrong answer.
    Refunded {
        ticket: Ticket,
        at: Moment,
    },
    /// The false challengers have learned that all their games on an answer have ended.
    Cleared {
        ticket: Ticket,
        at: Moment,
    },
    /// Servers that held back have let their first move go.
    Released(Moment),
    Spent(Spent),
    /// Something that only this share can know has gone wrong.
    Violation(String),
    Goodbye,
}

/// A user's view of one purchase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Purchased {
    pub ticket: Ticket,
    pub id: AnswerId,
    pub due: Moment,
    /// When the first tokens reached the user, if it had them streamed.
    pub first_token: Option<Moment>,
    pub ended: Moment,
    pub ending: Ending,
    /// Of the tokens that the user accepted, if it did.
    pub delivered_root: Option<[u8; 32]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Bought(Stub),
    /// The user or the judge rejected what the server made, for this reason.
    Rejected(String),
    /// No answer came, for this reason.
    Unserved(String),
}

/// A batch of challenges or of moves, from leaving its client until the judge had answered it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub has_challenges: bool,
    pub sent: Moment,
    pub answered: Moment,
}

/// A server's view of one claim.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Filed {
    pub id: AnswerId,
    pub ready: Moment,
    pub answered: Moment,
    /// None if the claim was refused.
    pub stub: Option<Stub>,
}

/// Enough of a receipt to tell whether the judge still stands by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    pub answer: AnswerNo,
    pub window_closes_at: LogTime,
    output_digest: u64,
    digest: u64,
}

impl Stub {
    pub fn of(receipt: &Receipt) -> Self {
        Self {
            answer: receipt.answer,
            window_closes_at: receipt.window_closes_at,
            output_digest: shorten(receipt.output_root.as_bytes()),
            digest: shorten(blake3::hash(&tollgate_protocol::encode(receipt)).as_bytes()),
        }
    }

    pub fn has_output(&self, output_root: Root) -> bool {
        self.output_digest == shorten(output_root.as_bytes())
    }
}

fn shorten(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| hash[at]))
}

/// A share's running totals, since time 0 or its restart.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spent {
    pub cpu_s: f64,
    pub replays: u64,
    /// The positions that its checks and games have run.
    pub replayed_positions: u64,
    /// From the judge, on all its connections.
    pub received_bytes: u64,
    pub batches: u64,
    /// Batches sent again because of a failover.
    pub resent_batches: u64,
    pub busy_claims: u64,
    pub busy_challenges: u64,
    pub busy_moves: u64,
}
