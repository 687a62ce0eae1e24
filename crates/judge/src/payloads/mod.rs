//! Carries each claim's *payload*, which is its prompt and output, to every replica beside the log.
//!
//! One rule makes payloads as durable as the log: **a replica appends an entry only once it has checked
//! and flushed the payload of each claim in it.** So the quorum that commits an entry holds its payloads.
//! The only exception is an entry that is committed already, and the replica then marks it so on its disk.
//!
//! | Module | Its part |
//! |---|---|
//! | [`verified`] | Checks a payload, in timed steps |
//! | [`disk`] | Writes payloads in groups, and keeps them until their entries are in the log |
//! | [`carrier`] | Sends a payload on its way, and sees that it has arrived |
//! | [`push`] | Sends a bundle's payloads straight from the replica that took them to the others |
//! | [`prefixes`] | Leaves out of those what their buyer has sent before |
//! | [`beat`] | Says when the claims that have gathered are taken up |
//! | [`inbox`] | Gathers a beat's payloads from all replicas, for one check and one flush |
//! | [`fetch`] | Asks peers for payloads, and answers them |
//! | [`commit_check`] | Finds out whether an entry is committed, without trusting the leader |
//! | [`repair`] | Refills and scrubs the store, and deletes what is dead |
//! | [`misses`] | Tells the leader of losses that readers meet |
//! | [`room`] | Turns claims away before the disks are full |
//! | [`export`] | Sends them to a backup |
//! | [`transcripts`] | Joins the rules' headers with payloads, for readers |
//!
//! Pushes may be lost. Whoever then lacks a payload fetches it, so they only save time.

mod beat;
mod carrier;
mod commit_check;
mod disk;
mod dropped_entries;
mod export;
mod fetch;
mod inbox;
mod misses;
mod prefixes;
mod push;
mod repair;
mod room;
mod transcripts;
mod verified;

pub(crate) use self::beat::{Beat, Gathering};
pub(crate) use self::carrier::{Appended, Payloads};
pub(crate) use self::commit_check::CommitMark;
pub(crate) use self::disk::{Flushes, Held};
pub(crate) use self::dropped_entries::DroppedEntries;
pub(crate) use self::prefixes::expanded_len;
pub(crate) use self::push::PUSHES_AT_ONCE;
pub(crate) use self::repair::Repair;
pub(crate) use self::verified::Verified;
