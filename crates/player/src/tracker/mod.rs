//! Which moves are owed, by whom, and when to send them.
//!
//! The judge demands each move of the party that owes it, so one [`GameTracker`] serves both sides.
//! `judge` takes in what it says, and `moves` carries each demand through to its outcome. The rest are
//! the ways into a game: `challenges`, `backups`, `audits` and `volunteering`.

mod audits;
mod backups;
mod challenges;
mod dispute;
mod games;
mod heard;
mod judge;
mod moves;
mod outbox;
mod parked;
mod request;
mod settled;
mod shuffle;
mod state;
mod volunteering;

pub use request::{Arrival, PartyNo, Request, Subject};
pub use state::{GameTracker, Role};
