//! How fast a party says that it is.

use std::fmt;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Work;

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
