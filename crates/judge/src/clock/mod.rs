//! When log time may advance.
//!
//! Deadlines are measured in log time, which only tick entries in the log advance. It must pass only
//! while parties can be heard, and yet no party may be able to stop it for good. The leader's
//! [`Governor`] makes that decision: [`Signal`]s go in, and out comes a step or a [`Pause`].
//!
//! | Module | Its part |
//! |---|---|
//! | `governor` | the decision, and the list of reasons to pause |
//! | `ticker` | when a tick is due and how long its step is |
//! | `budgets` | how long the pauses may last that a party or a follower could provoke |
//! | `presence` | which bonded parties the replicas still hear |
//! | `followers` | what the followers last reported to the leader |
//!
//! Nothing here reads a clock, waits, or knows of sockets or Raft. The time is always an argument:
//! `now` is real time, and `log_time` is log time. [`clock_driver`](crate::clock_driver) gathers the
//! signals.

pub(crate) mod budgets;
pub(crate) mod followers;
mod governor;
mod pause;
pub(crate) mod presence;
pub(crate) mod ticker;

pub(crate) use self::governor::{Governor, PortId, Signal};
pub use self::pause::Pause;
