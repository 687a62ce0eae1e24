//! Who is served next, wherever many owners share a processor.
//!
//! [`FairQueue`] is the policy. It reads no clock, and counts every cost as processor time.
//! [`Permits`] lets tasks wait in one.

mod permits;
mod queue;

pub use permits::{Permit, Permits};
pub use queue::{FairQueue, Policy, Ticket};
