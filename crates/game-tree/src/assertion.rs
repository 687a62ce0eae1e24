//! The nodes of the tree.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{AssertionNo, Dissection, DissectionHash, Move, Side, Span};

use crate::player::PlayerId;

/// What one side holds about a stretch of the run.
///
/// It is *live* while somebody backs it and no proof has refuted it. One that has died stays dead:
/// the same move then makes a new assertion. So a reply that is not owed now is never owed again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Assertion {
    /// Its place among the answer's assertions.
    pub no: AssertionNo,
    /// The move that made it. A claim has none.
    pub reply: Option<Reply>,
    /// How many assertions are above it.
    pub depth: u8,
    /// The stretch. Both sides accept its start, and only one its end.
    pub span: Span,
    /// The side that asserted the end. The other denies it.
    pub end_asserted_by: Side,
    /// Its first backer, who is paid the bonds that are lost against it.
    pub poster: PlayerId,
    /// Whether it is a single step, and that step has been proven.
    pub is_proven: bool,
    pub(crate) is_refuted: bool,
    /// Those that are out still count until a task has withdrawn them.
    pub(crate) backers: u32,
    /// Each backer's stance names the one before, so a crowd makes no row larger.
    pub(crate) last_backer: PlayerId,
    /// The same for the backers that wait for a new child.
    pub(crate) last_idle: Option<PlayerId>,
    pub(crate) last_child: Option<AssertionNo>,
    pub(crate) previous_sibling: Option<AssertionNo>,
}

/// What identifies an assertion among the live ones.
///
/// The interval would not do: an accomplice that came to it first, along false fingerprints, would
/// choose the start and the dissection for an honest player that comes later.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Reply {
    /// The opposing assertion.
    pub to: AssertionNo,
    /// The segment of it that was picked. One without a dissection has only segment 0.
    pub segment: u8,
    /// Names the dissection of that segment. A challenge and a single step have none.
    pub dissection: Option<DissectionHash>,
}

impl Reply {
    pub(crate) fn of(made: &Move) -> Self {
        let is_empty = matches!(&made.dissection, Dissection::Stated(cuts) if cuts.is_empty());
        let dissection = (!is_empty).then(|| made.dissection.hash());
        Self { to: made.reply_to, segment: made.segment, dissection }
    }
}

impl Assertion {
    /// The depth of a contest's challenge. Its claim is the only assertion above it.
    pub const CHALLENGE_DEPTH: u8 = 1;

    /// The record of a move that was made outside any contest, against an end that the server asserted.
    pub fn unbacked(
        no: AssertionNo,
        reply: Option<Reply>,
        depth: u8,
        span: Span,
        poster: PlayerId,
    ) -> Self {
        Self {
            no,
            reply,
            depth,
            span,
            end_asserted_by: Side::Server,
            poster,
            is_proven: false,
            is_refuted: false,
            backers: 0,
            last_backer: poster,
            last_idle: None,
            last_child: None,
            previous_sibling: None,
        }
    }

    /// The side that backs it.
    pub fn side(&self) -> Side {
        self.poster.side
    }

    /// The assertion that it replies to.
    pub fn parent(&self) -> Option<AssertionNo> {
        self.reply.map(|reply| reply.to)
    }

    /// The newest reply to it.
    pub fn last_child(&self) -> Option<AssertionNo> {
        self.last_child
    }

    /// The newest of its backers, in play or not. Each one's [stance](crate::Stance::previous_backer) names the next.
    pub fn last_backer(&self) -> PlayerId {
        self.last_backer
    }

    /// Names its dissection, if it has one.
    pub fn dissection(&self) -> Option<DissectionHash> {
        self.reply?.dissection
    }

    /// Whether it has a dissection. All have, but for the claim, the challenge and a single step.
    pub fn is_dissected(&self) -> bool {
        self.depth > Self::CHALLENGE_DEPTH && !self.is_step()
    }

    /// Whether it is a single step, which only a proof can decide.
    pub fn is_step(&self) -> bool {
        self.span.interval.lone_step().is_some()
    }

    /// Whether its own backers owe its proof. Defenders never owe one: a proof shows memory, so blind
    /// picks could otherwise make an honest server publish part of a prompt.
    pub fn is_proven_by_its_backers(&self) -> bool {
        self.is_step() && self.side() == Side::Challenger
    }

    /// Whether anyone still stands behind it. The claim and the challenge last as long as their
    /// contest, which counts their backers itself, backups included.
    pub fn is_live(&self) -> bool {
        self.depth <= Self::CHALLENGE_DEPTH || (self.backers > 0 && !self.is_refuted)
    }

    /// Whether its side wins its step, given whether that step reaches the span's end.
    pub(crate) fn stands_if(&self, reaches_end: bool) -> bool {
        reaches_end == (self.side() == self.end_asserted_by)
    }

    /// Whether the backers of its parent owe it a reply or a proof.
    pub(crate) fn demands_a_move(&self) -> bool {
        self.is_live() && !self.is_proven_by_its_backers()
    }
}
