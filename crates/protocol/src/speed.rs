//! How fast a party says that it is.

use std::fmt;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AnswerNo, Lengths, Manifest, Side, Work};

/// A party's declared speed over all its threads, as a multiple of each model's
/// [floor speed](crate::FloorSpeed).
///
/// It is a promise that the judge holds the party to, and never checks. A higher speed lets a server
/// have more answers pending, and shortens the party's deadlines in the same proportion.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Speed(NonZeroU32);

impl Speed {
    /// The speed of a party that has declared nothing.
    pub const FLOOR: Self = Self(NonZeroU32::MIN);

    /// The nearest speed to `floors` that can be declared.
    pub fn new(floors: u64) -> Self {
        NonZeroU32::new(floors.try_into().unwrap_or(u32::MAX)).map_or(Self::FLOOR, Self)
    }

    /// How many times the floor speed it is.
    pub fn floors(self) -> u64 {
        self.0.get().into()
    }

    /// The time that `work` takes at this speed, if it can be shared out among all threads.
    pub fn time_for(self, work: Work) -> Work {
        Work(work.0.div_ceil(self.floors()))
    }
}

/// The least time that a server's further moves are given, however high its [`Speed`].
///
/// A speed comes from long batches. But every move makes one pass over the weights, which no batch makes
/// faster. A server can count what that costs in one game on each answer that it sells. It cannot count the
/// *further* moves, which challengers demand by scattering or by starting again, since they can be any number.
///
/// Fees pay for this time, and an answer's collateral follows its fees. So no answer gets more than was
/// declared when it was claimed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeastMove {
    /// What the server has last declared.
    pub time: Work,
    /// The first answer to which that applies.
    pub from: AnswerNo,
    /// What applies to earlier answers.
    pub earlier: Work,
}

impl LeastMove {
    /// The server declares `time`, and the market's `next` answer is yet to be claimed.
    pub fn declare(&mut self, time: Work, next: AnswerNo, has_pending: bool) {
        let earlier = if has_pending { self.earlier.min(time) } else { time };
        let from = if time > self.time { next } else { self.from };
        *self = Self { time, from, earlier };
    }

    /// What applies to an answer that is yet to be claimed.
    pub fn of_next(self, manifest: &Manifest) -> Work {
        self.of(AnswerNo(u64::MAX), manifest)
    }

    /// What applies to `answer`. It is never more than the shortest answer's move takes at floor speed.
    pub fn of(self, answer: AnswerNo, manifest: &Manifest) -> Work {
        match if answer < self.from { self.earlier } else { self.time } {
            Work(0) => Work(0),
            time => time.min(manifest.worst_move(Side::Server, Lengths::plain(1, 1))),
        }
    }
}

impl Default for Speed {
    fn default() -> Self {
        Self::FLOOR
    }
}

impl fmt::Display for Speed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
