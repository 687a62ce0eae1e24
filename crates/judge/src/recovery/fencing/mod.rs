//! Which processes a replica deals with: the latest of each replica, in its own history.
//!
//! # Processes
//!
//! A replica's predecessor has its number and key, may be alive, and may be what a peer finds at its
//! address. So a voter is one [`Incarnation`](incarnation::Incarnation). Each replica keeps a [`Roster`]
//! of the latest that it has heard of, sends it along with all that it says, and deals with no earlier
//! one ([`fence`]). The literature on recovery without a disk calls this a crash vector.
//!
//! News goes to the log's store before the message that brought it goes to Raft, and that store's
//! writes become durable in order. So whoever holds an entry knows of every incarnation that its
//! leader knew of. That makes both ways to rejoin shut a predecessor out:
//!
//! - A **roll call** counts only peers that have the newcomer on their disks, and needs all four.
//!   What they took from the predecessor is in their reports, and they take nothing more.
//! - A **barrier** is appended by a leader that has heard of the newcomer. Every later leader holds
//!   it, and so counts no vote or acknowledgement that the predecessor gives afterwards. The three
//!   peers that hold it leave the predecessor no quorum of its own.
//!
//! Three predecessors that a salvage gave up do have a quorum. See
//! [`stall_guard`](crate::recovery::stall_guard).
//!
//! # Disks
//!
//! The roster also has each replica's latest incarnation that has *joined*: it got a recovery bound, and
//! so may have acknowledged entries. Any other disk of that replica lacks those, and is no longer whole.
//!
//! # Histories
//!
//! This module alone decides whether two disks are in the same [history](crate::HistoryStart). Every crash
//! vector carries the operator's signed order that began the sender's, and the receiver does one of four
//! things with it:
//!
//! | The sender's history | The receiver |
//! |---|---|
//! | is its own, or either has none yet | goes on with the call |
//! | is later than its own, and names its disk | moves into that history, and goes on |
//! | is known to have replaced its own | stops, since the operator has given its disk up |
//! | is any other | ends the call, and takes nothing from it |
//!
//! An order names the history that it replaces, and that is proof. A higher epoch alone is not: if the
//! operator's record was an old copy and the clocks were wrong, a stray old disk has the higher one. So
//! it takes two peers with higher epochs to stop a replica.

mod crash_vector;
mod fence;
mod incarnation;
mod record;
mod roster;

pub(crate) use self::fence::{Fenced, OtherHistory};
pub(crate) use self::record::Record;
pub(crate) use self::roster::{DiskState, Roster};
