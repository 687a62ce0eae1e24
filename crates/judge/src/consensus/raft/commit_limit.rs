//! Raft hears of a commit only as far as this replica's own log goes.
//!
//! `openraft` remembers a leader's commit index even if it lies far beyond the follower's log, since it takes
//! committed entries never to be lost. But a salvage or a false vouch gives such entries up. A follower that
//! then won the election would send the old index with its first heartbeats, and its own followers would
//! apply entries that do not exist.

use openraft::raft::AppendEntriesRequest;

use super::convert::position;
use super::types::Types;
use crate::Position;
use crate::host::LogState;

/// Limits the commit indexes in one call's appends.
#[derive(Default)]
pub struct CommitLimit {
    /// The end of the last append, if that fits the log. It may still be on its way to the disk.
    fitted_to: Option<Position>,
}

impl CommitLimit {
    /// Lowers the commit index of `append` to its last entry, or drops it unless `log` is sure to take
    /// the append. Dropping one only delays the news until the next append.
    pub fn apply(&mut self, append: &mut AppendEntriesRequest<Types>, log: LogState) {
        let previous = append.prev_log_id.map(position).unwrap_or_default();
        let last = append.entries.last().map(|entry| entry.log_id).or(append.prev_log_id);
        let is_held = |entry: Position| {
            entry.index <= log.purged.index
                || entry.term == log.last.term && entry.index <= log.last.index
        };
        let fits = self.fitted_to == Some(previous)
            || is_held(previous)
            || last.map(position).is_some_and(is_held);
        let is_current = log.vote.is_none_or(|vote| vote.term <= append.vote.leader_id.term);
        let last = last.filter(|_| fits && is_current);
        self.fitted_to = last.map(position);
        append.leader_commit = append.leader_commit.min(last);
    }
}
