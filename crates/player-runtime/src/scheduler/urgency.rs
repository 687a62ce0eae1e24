//! The order of moves, and which of them a deadline allows for.

use tollgate_protocol::{LogTime, PendingMove, SequenceNo};

/// The least goes first. A move that comes with a deadline goes by that. The others go in the order in
/// which the judge counted them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Urgency {
    deadline: Option<LogTime>,
    sequence: SequenceNo,
}

impl Urgency {
    const NOT_OWED: Self =
        Self { deadline: Some(LogTime(u64::MAX)), sequence: SequenceNo(u64::MAX) };

    pub fn of(pending_move: &PendingMove) -> Self {
        pending_move
            .sequence
            .map_or(Self::NOT_OWED, |sequence| Self { deadline: pending_move.deadline, sequence })
    }

    pub fn sequence(self) -> SequenceNo {
        self.sequence
    }

    pub fn is_owed(self) -> bool {
        self != Self::NOT_OWED
    }

    /// Whether this move loses nothing by waiting for `other`. Its deadline allows for every move
    /// that was counted before it, and a sooner deadline of a later move allows for both.
    pub fn can_wait_for(self, other: Self) -> bool {
        other <= self || other.sequence <= self.sequence
    }
}
