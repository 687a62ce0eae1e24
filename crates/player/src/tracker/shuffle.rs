//! The order in which challenges that are waiting go out.
//!
//! Windows close in the order of the answers. But if every watcher went in that order, whichever was
//! first would lead every game of a storm with its own few cores, and the last answer's refund would
//! wait for nearly all the challenges. So each shuffles the answers that have time to spare.

use tollgate_protocol::{AnswerNo, Batch, GameParams, LogTime, PartyKey, SequenceNo, Transcript};

/// Neighbours stay together in runs of this many, so that a transaction can name them briefly.
const RUN: u64 = 1 << 7;
/// No answer changes places with one that is further off.
const SPAN: u64 = 1 << 15;

/// A challenge's place in the outbox. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Waiting {
    rank: Rank,
    pub answer: AnswerNo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Audit(SequenceNo),
    Urgent,
    Shuffled(u64),
    Unparked,
}

impl Waiting {
    /// An auditor's challenge is a move that it owes, and goes ahead of all that it does not.
    pub fn of_audit(answer: AnswerNo, sequence: SequenceNo) -> Self {
        Self { rank: Rank::Audit(sequence), answer }
    }

    /// One that has been refused for want of stake goes after all others.
    pub fn unparked(answer: AnswerNo) -> Self {
        Self { rank: Rank::Unparked, answer }
    }

    /// Whether its window has time to spare.
    pub fn has_time(&self) -> bool {
        matches!(self.rank, Rank::Shuffled(_))
    }

    /// Ahead of all that are shuffled.
    pub fn urgent(answer: AnswerNo) -> Self {
        Self { rank: Rank::Urgent, answer }
    }
}

pub(super) struct Shuffle {
    mask: u64,
    /// Twice what an overloaded judge may take over the challenges of a whole span.
    spare_ms: u64,
}

impl Shuffle {
    pub fn new(challenger: Option<&PartyKey>, settings: &GameParams) -> Self {
        let draw = challenger.map_or(0, |key| u64::from(key.0[0]));
        let span_ms = settings.service_time(SPAN * Batch::cost_for(0)).ms();
        Self { mask: draw * RUN % SPAN, spare_ms: 2 * span_ms }
    }

    pub fn place(&self, transcript: &Transcript, now: LogTime) -> Waiting {
        let Transcript { answer, window_closes_at, .. } = *transcript;
        let has_time = window_closes_at.since(now) > self.spare_ms;
        let rank = if has_time { Rank::Shuffled(answer.0 ^ self.mask) } else { Rank::Urgent };
        Waiting { rank, answer }
    }
}
