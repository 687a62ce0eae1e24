//! Players, and where each stands on an assertion.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{AssertionNo, By, Side};

/// Names one game of one party. A party that plays again is a new player, so no verdict is ever rewritten.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct PlayerId {
    /// The host's number for the party.
    pub party: u32,
    /// [`Side::Server`] for every defender, volunteers included.
    pub side: Side,
    /// Tells the party's games on this side of this answer apart.
    pub serial: u32,
}

/// One game, with the host's record `D` of what it has at risk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Player<D> {
    /// Whose it is.
    pub id: PlayerId,
    /// The claim at the top of its contest.
    pub contest: AssertionNo,
    /// How far it has come.
    pub standing: Standing,
    /// How many more of its new assertions burn a fee. Opponents choose how many it must post, so
    /// those beyond its reserve are free: otherwise a crowd could price it out in mid-game.
    pub fees_left: u8,
    /// The tree only carries this.
    pub deposit: D,
}

/// How far a player has come. It only moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// It is a backup challenger that has not started. The tree has no row for it.
    Backup,
    /// It is in the tree. A volunteer is, even before it is called.
    Playing,
    /// Its game is over.
    Ended(Ending),
}

/// How a game ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    /// The player missed a deadline, or backed an assertion that was refuted.
    Lost(By),
    /// Its contest was decided for its side while it was in play. The last of the other side lost in this way.
    Won(By),
    /// It was a defender in play when the answer fell by the server's own step or signature.
    Excused,
}

/// What one player has to do with one assertion. It backs one of its own side's. It owes, or has
/// owed, a move at one of the other side's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Stance<T> {
    /// The player.
    pub player: PlayerId,
    /// The assertion.
    pub assertion: AssertionNo,
    /// The host's clock for the move that is owed here: a reply, or at a single step its proof.
    pub debt: Option<T>,
    /// The assertion that the player has backed in reply.
    pub reply: Option<AssertionNo>,
    pub(crate) previous_backer: Option<PlayerId>,
    /// For a backer, how far it has come among the assertion's children, and at how many it owes a move.
    pub(crate) visit: Visit,
    pub(crate) owed: u32,
}

/// See [`demands`](crate::demands).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) enum Visit {
    /// Each idle backer names the one that became idle before it.
    Idle {
        previous: Option<PlayerId>,
    },
    Walking,
    Paused(Walk),
}

/// A backer's way through some children of its assertion, from the newest to the oldest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Walk {
    pub(crate) newest: AssertionNo,
    /// The child of the last step, or `next` at the start.
    pub(crate) visited: AssertionNo,
    pub(crate) next: AssertionNo,
    pub(crate) oldest: AssertionNo,
}

impl Walk {
    pub(crate) fn over(oldest: AssertionNo, newest: AssertionNo) -> Self {
        Self { newest, visited: newest, next: newest, oldest }
    }
}

impl<T> Stance<T> {
    /// Whether further moves will be demanded only when the player has settled one that it owes.
    pub fn is_paused(&self) -> bool {
        matches!(self.visit, Visit::Paused(_))
    }

    /// The player that backed the assertion just before this one did.
    pub fn previous_backer(&self) -> Option<PlayerId> {
        self.previous_backer
    }

    /// A stance with no debt and no reply.
    pub fn new(player: PlayerId, assertion: AssertionNo) -> Self {
        let visit = Visit::Idle { previous: None };
        Self { player, assertion, debt: None, reply: None, previous_backer: None, visit, owed: 0 }
    }
}
