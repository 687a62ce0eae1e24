//! The intervals that games have reached form a tree, whose nodes are called subgames. A dissection
//! belongs to a subgame, so the server makes it once for all who come there.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Interval, LogTime, Root, SequenceNo};

use crate::clock::Debt;
use crate::effort::Effort;
use crate::inline_vec::InlineVec;
use crate::ledger::AccountNo;
use crate::paging::Item;
use crate::standby::Grace;

/// A subgame's place in the order in which games first reached them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SubgameNo(pub u32);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Subgame {
    pub no: SubgameNo,
    pub interval: Interval,
    /// The state at the start of the interval. Every challenger here has accepted it.
    pub agreed: Root,
    /// The server's state at its end. Every challenger here has rejected it.
    pub disputed: Root,
    pub state: SubgameState,
    /// The standby whose dissection is held while the server's is demanded.
    pub lodged_by: Option<AccountNo>,
    pub grace: Grace,
    /// That of the dissection while it is demanded, and then that of the picks of the games that
    /// waited for it. A single step has none, since no game waits there.
    pub sequence: SequenceNo,
    pub parent: Option<SubgameNo>,
    pub branches: InlineVec<Branch>,
    /// How many picks lead here.
    pub round: u8,
    pub picks: Picks,
    /// That of a challenger's move from here.
    pub effort: Effort,
    /// How many games have ever arrived.
    pub arrivals: u32,
    /// The games to tell when `state` changes. Some may have left since.
    pub queue: Queue,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum SubgameState {
    /// The server owes a dissection.
    Demanded(Debt),
    /// Challengers owe a pick.
    Dissected,
    /// One step is left, and challengers owe its proof.
    Unproven,
    /// The step has been proven to do what the server said. Whoever comes here loses.
    Upheld,
}

/// A segment that has been picked, and where it leads.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Branch {
    pub segment: u8,
    pub to: SubgameNo,
}

/// The segments that lead to a subgame, as the digits of a number whose base is the arity. There
/// are fewer than 2^64 steps, and each of a game's three stages wastes less than a digit.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Picks(u128);

/// Each game names the one before it, so that a subgame is no larger for having a crowd.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Queue {
    pub last: AccountNo,
    pub len: u32,
}

impl SubgameState {
    pub fn is_challengers_turn(self) -> bool {
        matches!(self, Self::Dissected | Self::Unproven)
    }
}

impl SubgameNo {
    /// The whole run.
    pub const TOP: Self = Self(0);
}

impl Subgame {
    /// Where picking `segment` here has led before.
    pub fn child(&self, segment: u8) -> Option<SubgameNo> {
        self.branches.iter().find(|branch| branch.segment == segment).map(|branch| branch.to)
    }

    /// Whether the way here went through `segment` in `round`.
    pub fn came_through(&self, arity: u8, round: u8, segment: u8) -> bool {
        let arity = u128::from(arity);
        let digit = |later: u8| self.picks.0 / arity.pow(later.into()) % arity;
        round < self.round && digit(self.round - round - 1) == segment.into()
    }
}

impl Picks {
    pub fn then(self, arity: u8, segment: u8) -> Self {
        Self(self.0 * u128::from(arity) + u128::from(segment))
    }
}

impl Item for Subgame {
    const TAG: u8 = b's';
    const PER_PAGE: usize = 32;

    fn key(&self) -> u32 {
        self.no.0
    }

    fn deadline(&self) -> Option<LogTime> {
        match self.state {
            SubgameState::Demanded(debt) => Some(debt.deadline),
            SubgameState::Dissected | SubgameState::Unproven | SubgameState::Upheld => None,
        }
    }
}
