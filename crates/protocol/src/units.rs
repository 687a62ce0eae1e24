//! Quantities that must not be mistaken for one another.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! unit {
    ($(#[$doc:meta])* $name:ident, $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

unit!(
    /// Milliseconds on the judge's clock, which only tick entries in its log advance.
    LogTime,
    "{} ms"
);
unit!(
    /// An amount in the judge's ledger.
    Credits,
    "{}"
);
unit!(
    /// Microseconds that a party with nothing cached needs, at a model's floor speed.
    Work,
    "{} us"
);
unit!(
    /// An answer's place among all claims, in log order.
    ///
    /// Moves name an answer by this and not by its id: it is a quarter of the size, and because an
    /// acknowledged claim is never rolled back, a number never comes to mean another answer.
    AnswerNo,
    "#{}"
);
unit!(
    /// An owed move's place in the order in which the judge counted them, over all games. The first
    /// is 1.
    ///
    /// A deadline allows for the party's moves with lower numbers, and not for those with higher
    /// ones. So a party that works in this order keeps its deadlines without knowing them.
    SequenceNo,
    "{}"
);

impl LogTime {
    /// This time, `ms` later.
    pub fn after(self, ms: u64) -> Self {
        Self(self.0.saturating_add(ms))
    }

    /// Milliseconds from `earlier` to this time, or zero if it is not earlier.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Work {
    /// In milliseconds, rounded in the worker's favour.
    pub fn ms(self) -> u64 {
        self.0.div_ceil(1000)
    }
}

impl AnswerNo {
    /// The number of the next claim in the log.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Credits {
    /// No credits.
    pub const ZERO: Self = Self(0);

    /// The most that an operator may ever issue. A quote that saturates is far above it, so an
    /// absurd price is refused as unfunded and never wraps round to a cheap one.
    pub const SUPPLY: Self = Self(1 << 62);

    /// This amount `count` times over.
    pub fn times(self, count: u64) -> Self {
        Self(self.0.saturating_mul(count))
    }

    /// `percent` hundredths of this amount, rounded down.
    pub fn percent(self, percent: u8) -> Self {
        Self((u128::from(self.0) * u128::from(percent.min(100)) / 100) as u64)
    }
}

impl Add for Credits {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Sub for Credits {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.checked_sub(other.0).expect("credits are checked before they are taken"))
    }
}

impl AddAssign for Credits {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Credits {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Credits {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, Add::add)
    }
}
