//! What an honest party does next.
//!
//! A [`Trace`] is a run as one party sees it. [`respond`] turns a duty into a move by looking at
//! one, and is the whole strategy of both sides. A [`Docket`] keeps track of which duties there are:
//! [`Defence`] for servers, [`Standby`] for their standbys, [`Prosecution`] for challengers.
//!
//! Nothing here does I/O, reads a clock or draws random numbers.

mod docket;
mod floor;
mod strategy;
mod trace;
mod vouching;

pub use docket::{Arrival, Defence, Docket, PartyNo, Prosecution, Request, Standby};
pub use floor::{Trial, Unfit, check_fitness, make_trial_move, manifest, outline};
pub use strategy::{Honest, Line, Preparation, Strategy, respond};
pub use trace::Trace;
pub use vouching::Vouching;
