//! Coming back after a crash, a lost disk, a freeze or a restore, without losing what was committed.
//!
//! | Module | The question that it answers |
//! |---|---|
//! | [`gate`] | What may a replica do before it knows that its disk is up to date? |
//! | [`witnesses`] | Do these disks hold all that was committed, and if not, what must the operator do? |
//! | [`rejoin`] | Runs those two rules on a live replica, with [`advice`] on why it waits |
//! | [`operator`] | What does the operator sign to found, restore, salvage or vouch? |
//! | [`fencing`] | Is this peer the latest process of its replica, and in the same history? |
//! | [`stall_guard`] | Was this process replaced while it was frozen? |
//! | [`undone_entries`] | Does the leader's log contradict an entry that is committed here? |
//! | [`backup`] | How does a snapshot get into a file, and back onto a disk? |
//! | [`upgrade`] | What does a disk hold after `tollgate upgrade`? |
//!
//! The first two are pure, and `model` checks them in every order of events.

mod advice;
pub(crate) mod backup;
pub(crate) mod fencing;
mod gate;
#[cfg(test)]
mod model;
pub(crate) mod operator;
mod rejoin;
mod roll_call;
pub(crate) mod stall_guard;
pub(crate) mod undone_entries;
pub(crate) mod upgrade;
mod witnesses;

pub(crate) use self::rejoin::Rejoin;
