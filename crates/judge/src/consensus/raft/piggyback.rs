//! News of a commit travels with the next entry, if that is about to come.
//!
//! `openraft` tells each follower of a commit at once, in an append with no entries. Under steady
//! load that doubles the messages, and each costs as much as one with entries.

use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use openraft::raft::AppendEntriesRequest;
use tokio::time::{Instant, timeout};

use super::types::Types;

/// Entries that come closer together than this are likely to be followed by another.
const BUSY_GAP: Duration = Duration::from_millis(4);
/// The longest that news is held back. The timer may add as much again.
const HOLD: Duration = Duration::from_millis(1);

type Append = AppendEntriesRequest<Types>;

/// Leaves out each empty append that a later one has soon overtaken. To Raft it is a lost message.
pub fn piggyback(appends: impl Stream<Item = Append> + Unpin) -> impl Stream<Item = Append> {
    let start = (appends.fuse(), None::<Instant>, false);
    stream::unfold(start, async |(mut appends, mut entries_at, mut is_busy)| {
        let mut append = appends.next().await?;
        if append.entries.is_empty()
            && std::mem::take(&mut is_busy)
            && let Ok(Some(later)) = timeout(HOLD, appends.next()).await
        {
            append = later;
        }
        if !append.entries.is_empty() {
            is_busy = entries_at.replace(Instant::now()).is_some_and(|at| at.elapsed() < BUSY_GAP);
        }
        Some((append, (appends, entries_at, is_busy)))
    })
}
