//! A mirror's history of the market, in one SQLite file.
//!
//! The archive repeats none of the rules. An entry only marks the answers and accounts that it has
//! touched, and their rows are then copied from the rules' state. Assertions and step proofs are
//! copied at once, since the state may prune them. Games are taken from the entry itself.
//!
//! The log has no tokens. The archive lists the public answers whose tokens it [wants](Archive::wanted), and
//! its mirror fetches them.
//!
//! A [`Recorder`] gathers those changes on the thread that verifies the log, and another thread writes
//! them. Each transaction also holds the index of its last entry. Entries up to that index are
//! ignored when they come again, so a kill at any point loses nothing and repeats nothing.
//!
//! An [`Archive`] reads the file, from any process. Each of its methods does bounded work.

mod checkpoints;
mod checksums;
mod columns;
mod conversion;
mod error;
mod pages;
mod read;
mod records;
mod schema;
mod write;

pub use crate::conversion::convert;
pub use crate::error::{Error, Result};
pub use crate::read::Archive;
pub use crate::read::accounts::Parties;
pub use crate::read::answers::Answers;
pub use crate::read::search::Found;
pub use crate::records::{
    Account, Answer, Assertion, Audit, Branch, ClockStop, Commitment, Deviation, EarlierGame,
    Earnings, Ending, FetchedProofs, Game, GameId, Gap, Head, Party, Pick, Proof, Round, Seats,
    Signature, Tokens, Treasury, Turn, Unchecked, WithheldProof,
};
pub use crate::write::{Batch, Flush, Recorder, State};
