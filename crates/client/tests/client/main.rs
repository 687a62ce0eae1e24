//! The client against five scripted replicas, on a paused clock.

mod batching;
mod detours;
mod epochs;
mod failover;
mod owed;
mod patience;
mod resting;
mod stage;
