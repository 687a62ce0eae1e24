//! What a game tracker asks for, and for whom.

use tollgate_protocol::{
    AnswerNo, AssertionNo, PendingMove, Refusal, Scope, SequenceNo, Status, Turn,
};

use crate::Line;

/// One of the parties that a game tracker is kept for, by its place in the list that the game
/// tracker was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PartyNo(pub u32);

impl PartyNo {
    /// Its place in that list.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// Tells apart the moves that are asked for on one answer and line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// A replay of the whole run, which says whether the claim is right.
    Audit,
    /// A reply to this assertion, or the proof of its step.
    Move(AssertionNo),
}

impl Subject {
    /// That of a [`Request::Respond`].
    pub fn of(pending_move: &PendingMove) -> Self {
        if pending_move.turn == Turn::Audit {
            Self::Audit
        } else {
            Self::Move(pending_move.assertion)
        }
    }
}

/// Something that a game tracker needs done, other than sending moves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Work out the move, for [`GameTracker::handle_move`](crate::GameTracker::handle_move). Moves that are owed have a sequence
    /// number, and come before those that are only expected. A server's also have their deadlines.
    Respond(Line, PendingMove),
    /// A move that has been asked for is owed under this number, where it had a later one or none.
    Promote(Line, AnswerNo, Subject, SequenceNo),
    /// A move that has been asked for is no longer needed.
    Withdraw(AnswerNo, Subject),
    /// Ask the judge which servers are late, for
    /// [`GameTracker::handle_late_servers`](crate::GameTracker::handle_late_servers).
    /// That must also be given this count of the feed's gaps.
    ListLateServers(u64),
    /// Ask the judge for a party's pending moves, for [`GameTracker::handle_pending_moves`](crate::GameTracker::handle_pending_moves).
    Reread(PartyNo, Scope),
    /// Drop all work on an answer. Its status comes along if the judge has given it. If not, ask for it, for
    /// [`GameTracker::handle_status`](crate::GameTracker::handle_status).
    Close(AnswerNo, Option<Status>),
    /// Drop all work on an answer whose audit is over, and that has no game.
    Forget(AnswerNo),
    /// Tell someone that a transaction on an answer was refused, and not for being late or
    /// needless.
    Report(PartyNo, AnswerNo, Refusal),
    /// Tell someone that the judge has taken a party as a defender of this answer.
    ReportEnrolment(AnswerNo),
}

/// A party's clock runs for the moves on an answer, where it may be only following for others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// The party.
    pub party: PartyNo,
    /// The answer.
    pub answer: AnswerNo,
    /// Its next move there is counted no sooner than this.
    pub sequence: SequenceNo,
}
