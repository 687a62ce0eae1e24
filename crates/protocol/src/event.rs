//! What the judge tells those who follow its feed.
//!
//! Challenges and picks are not events. A storm has millions of them, and their senders learn what
//! became of them from the acknowledgement; everyone else needs only what they lead to.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::BorshSerialize;

use crate::{
    AnswerId, AnswerNo, AuditView, By, Interval, Lengths, LogTime, PartyKey, Root, SequenceNo,
    Status, Task, Token,
};

/// Something that an entry in the log brought about.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Event {
    /// A claim is complete, and its window is open.
    Claimed(Arc<Transcript>),
    /// A game has reached an interval that none had before, and the server owes its dissection.
    Demanded {
        /// The answer.
        answer: AnswerNo,
        /// Its server.
        server: PartyKey,
        /// What to dissect.
        interval: Interval,
        /// The last moment at which the dissection is accepted.
        deadline: LogTime,
        /// From when a standby should work the dissection out, if it has not been made.
        standby_at: LogTime,
        /// What is added to the deadline if it is missed, with a standby that has not lodged it.
        grace_ms: u64,
        /// Where the dissection stands among the moves that are owed.
        sequence: SequenceNo,
    },
    /// The server has dissected an interval. Every game that is there, or gets there, owes a pick.
    Dissected {
        /// The answer.
        answer: AnswerNo,
        /// Its server, even if the dissection is its standby's.
        server: PartyKey,
        /// What was dissected.
        interval: Interval,
        /// The server's roots at the cuts.
        roots: Arc<[Root]>,
        /// Where the pick stands among the moves that are owed, for the games that are there. One
        /// that comes later is told its own in [`Effect::Arrived`](crate::Effect::Arrived).
        sequence: SequenceNo,
    },
    /// The first challenger has lost, or is slow. Each of its [followers](crate::Effect::Following)
    /// now owes its pick in round 0.
    Called {
        /// The answer.
        answer: AnswerNo,
        /// Where those picks stand among the moves that are owed.
        sequence: SequenceNo,
    },
    /// A challenger has bought the purchase, so the user's balance holds the price again.
    Refunded {
        /// The answer, which is still pending.
        answer: AnswerNo,
        /// Its id.
        id: AnswerId,
        /// Who paid.
        challenger: PartyKey,
    },
    /// A challenger has lost its game.
    Dismissed {
        /// The answer.
        answer: AnswerNo,
        /// Who lost.
        challenger: PartyKey,
        /// How.
        by: By,
    },
    /// The last open game on an answer has been lost. Others may start while its window is open.
    Cleared {
        /// The answer.
        answer: AnswerNo,
        /// Its server.
        server: PartyKey,
    },
    /// An audit has come to a new [status](crate::AuditStatus). It is drawn when it is `Owed`, or
    /// `Waiting` for want of a seat. It is drawn again by way of `Waiting`.
    Audit {
        /// The answer.
        answer: AnswerNo,
        /// Its id.
        id: AnswerId,
        /// The audit as it is now.
        audit: Box<AuditView>,
    },
    /// An answer has been paid for or overturned. Any games still open on it have been won.
    Settled {
        /// The answer.
        answer: AnswerNo,
        /// Its id.
        id: AnswerId,
        /// Its server.
        server: PartyKey,
        /// Never pending.
        status: Status,
    },
}

impl Event {
    /// The answer that it is about.
    pub fn answer(&self) -> AnswerNo {
        match *self {
            Self::Claimed(ref transcript) => transcript.answer,
            Self::Demanded { answer, .. }
            | Self::Dissected { answer, .. }
            | Self::Called { answer, .. }
            | Self::Refunded { answer, .. }
            | Self::Dismissed { answer, .. }
            | Self::Cleared { answer, .. }
            | Self::Audit { answer, .. }
            | Self::Settled { answer, .. } => answer,
        }
    }

    /// The server among whose [topics](Topics::servers) it may be.
    pub fn server(&self) -> Option<PartyKey> {
        match *self {
            Self::Demanded { server, .. }
            | Self::Dissected { server, .. }
            | Self::Cleared { server, .. }
            | Self::Settled { server, .. } => Some(server),
            Self::Claimed(_)
            | Self::Called { .. }
            | Self::Refunded { .. }
            | Self::Audit { .. }
            | Self::Dismissed { .. } => None,
        }
    }
}

/// All that anyone needs to check an answer or to defend it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Transcript {
    /// The claim's place in the log.
    pub answer: AnswerNo,
    /// The answer's id.
    pub id: AnswerId,
    /// Who claimed it.
    pub server: PartyKey,
    /// The model's root.
    pub model: Root,
    /// What was ordered.
    pub task: Task,
    /// The prompt.
    pub prompt: Vec<Token>,
    /// The claimed output.
    pub output: Vec<Token>,
    /// The claimed final state.
    pub root: Root,
    /// No challenge is accepted from this time on.
    pub window_closes_at: LogTime,
}

impl Transcript {
    /// The answer's size.
    pub fn lengths(&self) -> Lengths {
        Lengths::of(&self.task, self.output.len() as u32)
    }
}

/// The part of the feed that a party wants. The default is heartbeats alone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Topics {
    /// Every claim, with its tokens.
    pub claims: bool,
    /// What a challenger needs: every demand, dissection, call, dismissal, clearing and overturning.
    pub games: bool,
    /// Narrows `games`, unless it is empty. These challengers are sent only their own dismissals. They
    /// hear of a dispute's rounds late or never, unless they are among its [insiders](crate::Insider).
    pub challengers: BTreeSet<PartyKey>,
    /// Every answer that is settled, either way.
    pub settlements: bool,
    /// Every answer that is overturned.
    pub overturnings: bool,
    /// Every refund that a challenger pays.
    pub refunds: bool,
    /// Every change to any audit.
    pub audits: bool,
    /// Every change to an audit that one of these parties holds, the one that takes it away included.
    pub auditors: BTreeSet<PartyKey>,
    /// What these servers need: demands on their answers, and their clearing and settling.
    pub servers: BTreeSet<PartyKey>,
    /// What their standby needs beside that: the dissections of those servers' answers.
    pub dissections: bool,
    /// Few heartbeats are wanted, since nothing waits for the time. Events are not delayed.
    pub resting: bool,
}

impl Topics {
    /// The server that all of them are about, if there is only one.
    pub fn only_server(&self) -> Option<PartyKey> {
        let Self { claims, games, settlements, overturnings, refunds, audits, ref servers, .. } =
            *self;
        let audits = audits || !self.auditors.is_empty();
        let is_wider = claims
            || games
            || settlements
            || overturnings
            || refunds
            || audits
            || servers.len() > 1;
        servers.first().copied().filter(|_| !is_wider)
    }

    /// Whether `event` is among them.
    pub fn include(&self, event: &Event) -> bool {
        match event {
            Event::Claimed(_) => self.claims,
            Event::Demanded { .. } | Event::Dissected { .. } | Event::Cleared { .. } => {
                self.games || self.include_for_servers(event)
            }
            Event::Called { .. } => self.games,
            Event::Dismissed { challenger, .. } => {
                self.games && (self.challengers.is_empty() || self.challengers.contains(challenger))
            }
            Event::Refunded { .. } => self.refunds,
            Event::Audit { audit, .. } => {
                self.audits || audit.auditor.is_some_and(|key| self.auditors.contains(&key))
            }
            Event::Settled { status, .. } => {
                self.settlements
                    || ((self.games || self.overturnings) && *status != Status::Final)
                    || self.include_for_servers(event)
            }
        }
    }

    /// Whether `event` is wanted for the sake of one of the `servers`.
    pub(crate) fn include_for_servers(&self, event: &Event) -> bool {
        !self.servers.is_empty()
            && (self.dissections || !matches!(event, Event::Dissected { .. }))
            && event.server().is_some_and(|server| self.servers.contains(&server))
    }
}
