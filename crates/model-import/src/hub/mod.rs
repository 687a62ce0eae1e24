//! Models on Hugging Face's hub.
//!
//! A name is pinned to a commit when it is first used, and each file is fetched when it is first needed.
//! After that the hub is never asked again: a party must be able to restart and defend its answers while
//! the hub is down, and after the repository has changed.

pub(crate) mod client;
pub(crate) mod memory;
mod repository;
pub(crate) mod snapshot;
