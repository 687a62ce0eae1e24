//! What the judge tells those who follow its feed.
//!
//! A challenge or a move that only backs what is there already is no event. A storm has millions of
//! them, and their senders learn what became of them from the acknowledgement.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AnswerId, AnswerNo, AssertionNo, AssertionView, AuditView, By, ClaimNote, ClaimSummary,
    LogTime, PartyKey, SequenceNo, Side, Status,
};

/// Something that an entry in the log brought about.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// A claim is complete, and its window is open.
    Claimed(Arc<ClaimSummary>),
    /// One or more claims of an entry, in short. The feed makes this from the rules' events.
    Noted(Arc<[ClaimNote]>),
    /// A challenge has opened a contest, or a move has made a new assertion.
    Asserted {
        /// The answer.
        answer: AnswerNo,
        /// Its server.
        server: PartyKey,
        /// What is asserted.
        assertion: AssertionView,
    },
    /// A player's clock has started for a reply to an assertion, or for the proof of its step.
    Demanded {
        /// The answer.
        answer: AnswerNo,
        /// Its server.
        server: PartyKey,
        /// Who owes the move. In a standby's game, that is the server.
        party: PartyKey,
        /// The side that it plays.
        side: Side,
        /// Whether it is owed in a standby's game.
        is_standbys: bool,
        /// Where the move is owed.
        assertion: AssertionNo,
        /// The last moment at which it is accepted.
        deadline: LogTime,
        /// Where it stands among the moves that are owed.
        sequence: SequenceNo,
    },
    /// The server has only a replay and half an allowance left. Whoever would defend the answer must
    /// [volunteer](crate::Transaction::Defend) before it misses a deadline. A contest has this once.
    ServerLate {
        /// The answer.
        answer: AnswerNo,
        /// Its server.
        server: PartyKey,
        /// The claim at the top of the contest.
        contest: AssertionNo,
    },
    /// The lead is slow or out, or the server is out. Each [backup](crate::Effect::Following) is about
    /// to be started.
    Called {
        /// The answer.
        answer: AnswerNo,
    },
    /// The user's balance holds the price again. A challenger has bought the purchase, or a final answer
    /// has been contradicted.
    Refunded {
        /// The answer.
        answer: AnswerNo,
        /// Its id.
        id: AnswerId,
        /// Who paid. After a contradiction that is the server.
        challenger: PartyKey,
    },
    /// A player has lost its game.
    Dismissed {
        /// The answer.
        answer: AnswerNo,
        /// Its server.
        server: PartyKey,
        /// Who lost.
        party: PartyKey,
        /// The side that it played.
        side: Side,
        /// Which of its games it was: see [`GameView::serial`](crate::GameView::serial).
        serial: u32,
        /// How.
        by: By,
    },
    /// The last challenger of an answer is out, and its volunteers have won. Another contest may
    /// start while its window is open.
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
    /// The answer that it is about, or the first of them.
    pub fn answer(&self) -> AnswerNo {
        match *self {
            Self::Claimed(ref claim) => claim.answer,
            Self::Noted(ref notes) => notes.first().map_or(AnswerNo(0), |note| note.answer),
            Self::Demanded { answer, .. }
            | Self::Asserted { answer, .. }
            | Self::ServerLate { answer, .. }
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
            | Self::Asserted { server, .. }
            | Self::ServerLate { server, .. }
            | Self::Dismissed { server, .. }
            | Self::Cleared { server, .. }
            | Self::Settled { server, .. } => Some(server),
            Self::Claimed(_)
            | Self::Noted(_)
            | Self::Called { .. }
            | Self::Refunded { .. }
            | Self::Audit { .. } => None,
        }
    }
}

/// The part of the feed that a party wants. The default is heartbeats alone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Topics {
    /// The summary of every claim.
    pub claims: bool,
    /// A note of every claim, which is all that a watcher needs to draw its sample.
    pub claim_notes: bool,
    /// What a challenger needs: every assertion, demand, call, dismissal, clearing and overturning.
    pub games: bool,
    /// Narrows `games`, unless it is empty. These parties are sent only their own demands and dismissals. They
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
    /// What these servers and their standbys need: the challengers' assertions on their answers, their
    /// own demands and dismissals, their lateness, and the clearing and settling of those answers.
    pub servers: BTreeSet<PartyKey>,
    /// What a volunteer needs beside `games`: every server that is late.
    pub late_servers: bool,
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
            || self.claim_notes
            || self.late_servers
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
            Event::Noted(_) => self.claim_notes,
            Event::Asserted { .. } | Event::Cleared { .. } => {
                self.games || self.include_for_servers(event)
            }
            Event::ServerLate { .. } => self.late_servers || self.include_for_servers(event),
            Event::Called { .. } => self.games,
            Event::Demanded { party, .. } | Event::Dismissed { party, .. } => {
                let is_own = self.challengers.is_empty() || self.challengers.contains(party);
                (self.games && is_own) || self.include_for_servers(event)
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
        let is_for_others = if let Event::Demanded { server, party, side, .. }
        | Event::Dismissed { server, party, side, .. } = event
        {
            party != server || *side == Side::Challenger
        } else {
            matches!(event, Event::Asserted { assertion, .. } if assertion.side == Side::Server)
        };
        !is_for_others && event.server().is_some_and(|server| self.servers.contains(&server))
    }
}
