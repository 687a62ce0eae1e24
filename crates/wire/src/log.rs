//! The signed log, as anyone may read it. No part of it need be believed: hashes tie the entries to
//! the heads, and the rows to a snapshot, and replicas sign those.

use bytes::Bytes;
use tollgate_protocol::{Head, Signed, Snapshot};

/// What to [read](crate::Judge::log).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogRequest {
    /// Committed [entries](LogPart::Entries), for as long as they come, or else
    /// [`Compacted`](LogPart::Compacted). A leader ends the stream: ask a follower.
    Entries {
        /// The index of the last entry that is not wanted.
        after: u64,
    },
    /// Signed [heads](LogPart::Heads) in order, and signed [snapshots](LogPart::Snapshot) as they
    /// are made, the recent ones first. Each replica sends only its own.
    Heads {
        /// The number of the first that is wanted. If the replica has not got so far, it begins with
        /// its latest. If it has forgotten that one, it begins with its oldest.
        from: u64,
    },
    /// The next snapshot: [`Start`](LogPart::Start), [`Rows`](LogPart::Rows), and last the sender's
    /// signed [`Snapshot`](LogPart::Snapshot). The others' signatures come with their heads.
    ///
    /// It may be minutes before it starts, and a slow reader is cut off. A leader ends the stream.
    Snapshot,
}

/// One message of a stream that a [`LogRequest`] has opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogPart {
    /// The next entries, with none left out.
    Entries(Vec<Record>),
    /// The next entry is no longer kept here. The stream ends.
    Compacted,
    /// The next heads.
    Heads(Vec<Signed<Head>>),
    /// A replica's word for the state at one head.
    Snapshot(Box<Signed<Snapshot>>),
    /// The rows that follow are the state at this head.
    Start(Head),
    /// The next rows, in order of table and key.
    Rows(Vec<Row>),
}

/// One committed entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The term in which it was proposed.
    pub term: u64,
    /// Its place. The first entry has 1.
    pub index: u64,
    /// Commands in Borsh, end to end.
    pub commands: Bytes,
}

/// One row of the state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The place of its table among the rules' tables.
    pub table: u8,
    /// Never empty.
    pub key: Bytes,
    /// What is stored.
    pub value: Bytes,
}
