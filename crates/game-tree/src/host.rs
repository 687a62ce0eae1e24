//! What the tree needs around it: rows, clocks and money.

use std::sync::Arc;

use tollgate_protocol::{AssertionNo, Bisection, By, DissectionHash, Fingerprint};

use crate::assertion::{Assertion, Reply};
use crate::player::{Player, PlayerId, Stance};
use crate::task::Task;

/// Why the tree refuses a call. A refused call has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Foul {
    /// The same call has taken effect before.
    #[error("this has been done already")]
    Repeated,
    /// The player may not make this move, or has made another in its place.
    #[error("this move is not due; ask the judge for your duties")]
    OutOfTurn,
    /// The player's game has ended.
    #[error("this game is over")]
    GameOver,
    /// The move's deadline has passed, or a volunteer comes after the server has missed one.
    #[error("the time for this has run out")]
    Late,
    /// Nobody backs the assertion any more, so no move is owed there.
    #[error("nobody backs this assertion any more; drop the move")]
    Moot,
    /// The assertion has fewer segments.
    #[error("there is no such segment")]
    NoSuchSegment,
    /// The dissection has another length than the picked segment asks for.
    #[error("a dissection has one fingerprint for each cut")]
    WrongLength,
    /// No dissection with this hash has been posted on this answer.
    #[error("no dissection on this answer has that hash; send its fingerprints")]
    UnknownDissection,
}

/// How a debt ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Settlement {
    /// The move has been made in time.
    Met,
    /// The deadline has passed, and the player loses.
    Missed,
    /// The move is no longer needed.
    Waived,
}

/// The rows, clocks and money of one answer's tree.
///
/// Only reads can fail. The tree makes all the reads of a call before its first change, and changes
/// only a player or a stance that it has read, perhaps as absent. So a host may fail a read because
/// the row is on disk, load it, and make the call again.
pub trait Host {
    /// What a player has at risk, and whatever else the host keeps for it.
    type Deposit: Copy;
    /// The clock of one move that is owed.
    type Debt: Copy;
    /// A failed read, or a refusal.
    type Error: From<Foul>;

    /// The geometry of the answer's model.
    fn bisection(&self) -> Bisection<'_>;

    /// Once the volunteers are called, each backer of an assertion owes moves at its children only up to an
    /// equal share of this, rounded up. It is at least 1.
    fn most_pairs(&self) -> u32;

    /// An assertion that the tree has stored.
    fn assertion(&self, no: AssertionNo) -> Result<Assertion, Self::Error>;
    /// Gets ready for [`add_assertion`](Self::add_assertion), from this number on. It counts as a read.
    fn make_room(&self, next: AssertionNo) -> Result<(), Self::Error>;
    /// The newest assertion that this reply has made. If that is dead, any dead one will do, or none.
    fn made_by(&self, reply: Reply) -> Result<Option<Assertion>, Self::Error>;
    /// The dissection of an assertion that the tree has stored.
    fn dissection(&self, hash: DissectionHash) -> Result<Arc<[Fingerprint]>, Self::Error>;
    /// The same for a hash that a player names, which may be of none on this answer.
    fn find_dissection(
        &self,
        hash: DissectionHash,
    ) -> Result<Option<Arc<[Fingerprint]>>, Self::Error>;
    /// A player that the tree has stored, or a backup challenger that the host keeps.
    fn player(&self, id: PlayerId) -> Result<Option<Player<Self::Deposit>>, Self::Error>;
    /// Any backup challenger that has not started.
    fn next_backup(&self) -> Option<PlayerId>;
    /// A player's stance on an assertion.
    fn stance(
        &self,
        player: PlayerId,
        assertion: AssertionNo,
    ) -> Result<Option<Stance<Self::Debt>>, Self::Error>;
    /// A player's stance on the first assertion, from this one on, on which it has any.
    fn next_stance(
        &self,
        player: PlayerId,
        from: AssertionNo,
    ) -> Result<Option<Stance<Self::Debt>>, Self::Error>;

    /// Stores a new assertion, whose number is the next, with the fingerprints of its dissection.
    fn add_assertion(&mut self, assertion: Assertion, dissection: Arc<[Fingerprint]>);
    /// Replaces an assertion.
    fn put_assertion(&mut self, assertion: Assertion);
    /// Adds or replaces a player. It is then no longer among the backups.
    fn put_player(&mut self, player: Player<Self::Deposit>);
    /// Adds or replaces a stance.
    fn put_stance(&mut self, stance: Stance<Self::Debt>);
    /// Keeps a task until it is [performed](crate::Tree::perform).
    fn defer(&mut self, task: Task);

    /// Starts the clock for a player's move at an assertion, and tells the player.
    fn owe(&mut self, player: &Player<Self::Deposit>, at: &Assertion) -> Self::Debt;
    /// Whether a debt's deadline has passed.
    fn is_late(&self, debt: Self::Debt) -> bool;
    /// Stops a clock. It may change the player's deposit, unless the debt is waived.
    fn settle(&mut self, player: &mut Player<Self::Deposit>, debt: Self::Debt, how: Settlement);

    /// Burns one fee out of a player's reserve.
    fn burn_fee(&mut self, player: &Player<Self::Deposit>);
    /// A player's game has just ended, as its standing says. One that has lost has lost to `winner`.
    fn game_ended(&mut self, player: &Player<Self::Deposit>, winner: Option<PlayerId>);
    /// The last challenger is out. The answer stands, and a later challenge opens a new contest.
    fn answer_stands(&mut self);
    /// The answer has fallen. The host releases the backup challengers that it keeps.
    fn answer_falls(&mut self, by: By);
}
