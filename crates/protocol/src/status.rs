//! Where an answer stands, and how a game ended.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// One of the two players of a game.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Side {
    /// Defends the claim: the server, its standby or a volunteer.
    Server,
    /// Attacks it, and at last proves a step.
    Challenger,
}

/// Where an answer stands. It only ever moves from pending to one of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Status {
    /// Its window is open, or a game on it is, or its audit is, or it waits for its seats' reports.
    Pending,
    /// Its window has closed and its seats have reported, with no game and no audit open. The server is paid.
    Final,
    /// The server has lost. The user is refunded.
    Overturned(By),
}

/// How a game ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Verdict {
    /// Who won. The first challenger to win does so for all that are still in play.
    pub winner: Side,
    /// What decided it.
    pub by: By,
}

/// What decides a game.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum By {
    /// The judge ran one instruction.
    Step,
    /// The loser missed a deadline.
    Timeout,
    /// The server signed a token that its claim does not hold.
    Contradiction,
    /// Every replica has lost the answer's tokens, so nobody could check it. Nobody is at fault.
    Loss,
}

macro_rules! words {
    ($type:ty { $($case:pat => $word:literal),* }) => {
        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(match self { $($case => $word),* })
            }
        }
    };
}

pub(crate) use words;

words!(Side { Self::Server => "server", Self::Challenger => "challenger" });
words!(By { Self::Step => "step", Self::Timeout => "timeout", Self::Contradiction => "contradiction", Self::Loss => "loss" });
words!(Status { Self::Pending => "pending", Self::Final => "final", Self::Overturned(_) => "overturned" });
