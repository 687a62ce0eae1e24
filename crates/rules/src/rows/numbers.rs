//! The short names by which rows refer to accounts, models and seats.

use borsh::{BorshDeserialize, BorshSerialize};

/// An account's place in the order of opening.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct AccountNo(pub u32);

/// A model's place among those registered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct ModelNo(pub u32);

/// Tells one holding of a seat from all others, also by the same party.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct TenureNo(pub u64);
