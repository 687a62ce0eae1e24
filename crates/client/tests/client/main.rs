//! The client against five scripted replicas, on a paused clock.

mod batching;
mod detours;
mod epochs;
mod failover;
mod resting;
mod stage;
