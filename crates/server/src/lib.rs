//! The selling side: take an order, run it, stream it, claim it.
//!
//! A [`Server`] sells one model for any number of [`Provider`]s, which share its threads and its
//! connections. It bears all the risk until the judge holds the claim, so it starts no run that it
//! might not be paid for. From the receipt on it keeps nothing that it needs: the judge has the
//! transcript, from which a player runtime can re-execute any state.
//!
//! [`role`] is the whole process of `tollgate server`, and [`standby`] that of `tollgate standby`.

mod advance;
mod batcher;
mod capacity;
mod claimant;
mod config;
mod discount;
mod early_end;
mod estimate;
mod exposure;
mod filing;
mod funding;
mod holdings;
mod listing;
mod losses;
mod outbox;
mod pace;
mod provider;
mod queue;
mod rationing;
pub mod role;
mod runner;
mod sale;
mod seniority;
mod server;
mod shared;
pub mod standby;
mod tariffs;

pub use batcher::Batcher;
pub use capacity::Full;
pub use config::{Config, FilingReport, Limits, OpenError};
pub use early_end::{EarlyEnd, Next};
pub use listing::Confinement;
pub use outbox::{FileOutbox, Outbox};
pub use provider::Provider;
pub use runner::{Finished, Job, Progress, Runner};
pub use server::Server;
