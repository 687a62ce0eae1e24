//! The games on an answer, from the first challenge to the last bond that goes back.

pub(crate) mod backups;
pub(crate) mod debts;
pub(crate) mod dispute;
pub(crate) mod duel;
pub(crate) mod duelling;
pub(crate) mod entry;
pub(crate) mod forfeits;
pub(crate) mod game;
pub(crate) mod import;
pub(crate) mod payout;
pub(crate) mod players;
pub(crate) mod tree_host;
pub(crate) mod verdict;
