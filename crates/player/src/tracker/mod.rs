//! Which moves are owed, by whom, and when to send them.
//!
//! A game tracker is a state machine: `handle_*` tells it what the judge has said and what has been
//! worked out, and `poll_*` asks what to do about it. It keeps nothing that the judge could not
//! tell it again, and takes what the judge says in any order, late or twice.

mod challenger;
mod defence;
mod outbox;
mod settled;
mod standby;

pub use challenger::Challenger;
pub use defence::Defender;
pub use standby::Standby;
use tollgate_protocol::{
    AnswerNo, Event, Interval, LogTime, Outcome, PendingMove, Refusal, Scope, SequenceNo, Status,
    Topics, Transaction,
};

use crate::Line;

/// One of the parties that a game tracker is kept for, by its place in the list that the game
/// tracker was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartyNo(pub u32);

impl PartyNo {
    /// Its place in that list.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// Something that a game tracker needs done, other than sending moves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Work out the move, for [`GameTracker::handle_move`]. Moves that are owed have a sequence
    /// number, and come before those that are only expected. A server's also have their deadlines.
    Respond(Line, PendingMove),
    /// A move that has been asked for is owed under this number, where it had a later one or none.
    Promote(Line, AnswerNo, Interval, SequenceNo),
    /// A move that has been asked for has been made by someone else.
    Withdraw(AnswerNo, Interval),
    /// Ask the judge for a party's pending moves, for [`GameTracker::handle_pending_moves`].
    Reread(PartyNo, Scope),
    /// Drop all work on an answer. Its status comes along if the judge has given it. If not, ask for it, for
    /// [`GameTracker::handle_status`].
    Close(AnswerNo, Option<Status>),
    /// Drop all work on an answer whose audit is over, and that has no game.
    Forget(AnswerNo),
    /// Tell someone that a transaction on an answer was refused, and not for being late or
    /// needless.
    Report(PartyNo, AnswerNo, Refusal),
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

/// The open games of a set of parties on one side.
pub trait GameTracker: Send {
    /// The part of the feed that it needs.
    fn topics(&self) -> Topics;

    /// The feed has started, or has skipped events. It runs unbroken from `now` on.
    fn handle_gap(&mut self, now: LogTime);

    /// Log time has reached `now`.
    fn handle_time(&mut self, now: LogTime);

    /// The feed has brought every event from its last gap up to `now`.
    fn handle_feed_time(&mut self, _now: LogTime) {}

    /// The next event of the feed.
    fn handle_event(&mut self, event: &Event);

    /// All the pages of the judge's reply to a [`Request::Reread`].
    fn handle_pending_moves(
        &mut self,
        party: PartyNo,
        scope: &Scope,
        pending_moves: Vec<PendingMove>,
    );

    /// The status at log time `now` of an answer that a [`Request::Close`] gave none for.
    fn handle_status(&mut self, _answer: AnswerNo, _status: Status, _now: LogTime) {}

    /// The move for a [`Request::Respond`] at `interval`. That of an audit comes with the whole run's.
    fn handle_move(&mut self, line: Line, interval: Interval, transaction: Transaction);

    /// What became of a transaction from [`poll_transactions`](Self::poll_transactions). Each must
    /// come back exactly once; [`Refusal::Busy`] has it sent again.
    fn handle_outcome(&mut self, party: PartyNo, transaction: Transaction, outcome: Outcome);

    /// The next thing to have done.
    fn poll_request(&mut self) -> Option<Request>;

    /// The next news of who owes the moves that are asked for.
    fn poll_arrival(&mut self) -> Option<Arrival> {
        None
    }

    /// The next transactions for a party to send, in order.
    fn poll_transactions(&mut self) -> Option<(PartyNo, Vec<Transaction>)>;

    /// How many answers it has games on.
    fn open_answers(&self) -> usize;

    /// Whether nothing in it waits for a time, so that it need be told the time only with events.
    fn is_idle(&self) -> bool {
        self.open_answers() == 0
    }
}
