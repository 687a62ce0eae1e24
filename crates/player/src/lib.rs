//! What an honest party does next.
//!
//! A [`Trace`] is a run as one party sees it. [`respond`] turns a pending move into a move by
//! looking at one, and is the whole strategy of both sides. A [`GameTracker`] keeps track of which
//! pending moves there are, for servers, standbys or watchers.
//!
//! Nothing here does I/O, reads a clock or draws random numbers.

mod floor;
mod replay_trial;
mod strategy;
mod trace;
mod tracker;
mod vouching;

pub use floor::{Trial, Unfit, check_fitness, make_trial_move, manifest, outline};
pub use replay_trial::ReplayTrial;
pub use strategy::{Honest, Line, Preparation, Strategy, respond};
pub use trace::{Agreeing, Trace};
pub use tracker::{Arrival, GameTracker, PartyNo, Request, Role, Subject};
pub use vouching::Vouching;
