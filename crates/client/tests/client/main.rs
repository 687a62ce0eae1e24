//! The client against five scripted replicas, on a paused clock.

mod batching;
mod epochs;
mod failover;
mod hedging;
mod patience;
mod payments;
mod priority_reads;
mod resting;
mod sample;
mod stage;
