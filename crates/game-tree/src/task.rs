//! Work that fans out, and so is left for later steps.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::AssertionNo;

use crate::player::{Ending, PlayerId, Walk};

/// A walk along one list, with the place that it has reached. [`Tree::perform`](crate::Tree::perform)
/// takes one step of it. Tasks may be performed in any order, and moves may come between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Task {
    /// Does an errand for each backer of an assertion.
    EachBacker {
        /// The assertion.
        of: AssertionNo,
        /// The next backer. With none, the walk has yet to begin.
        next: Option<PlayerId>,
        /// What to do.
        errand: Errand,
    },
    /// Has each idle backer of an assertion visit its new child.
    Wake {
        /// The next backer.
        player: PlayerId,
        /// The child.
        child: AssertionNo,
    },
    /// Has a backer owe a move at each child that it has not visited.
    Walk {
        /// The backer.
        player: PlayerId,
        /// The children that are left.
        walk: Walk,
    },
    /// Notes that a backer owes one move fewer, so that it may come to owe another.
    Settled {
        /// The backer.
        player: PlayerId,
        /// The assertion that it backs.
        parent: AssertionNo,
    },
    /// Starts each backup challenger.
    CallBackups {
        /// The claim at the top of their contest.
        contest: AssertionNo,
    },
    /// Waives the debts of a player whose game is over, and takes its backing away.
    Withdraw {
        /// The player.
        player: PlayerId,
        /// Its stances on earlier assertions have been dealt with.
        from: AssertionNo,
    },
}

/// What is done for one backer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Errand {
    /// It is a volunteer, and comes to owe a move at this challenge.
    Demand(AssertionNo),
    /// It loses by a step, to this player.
    Refute(PlayerId),
    /// Its contest is over. If it was still in play, its game ends in this way.
    Release(Ending),
}

impl Task {
    pub(crate) fn each_backer(of: AssertionNo, errand: Errand) -> Self {
        Self::EachBacker { of, next: None, errand }
    }
}
