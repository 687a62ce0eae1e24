//! Makes one append of those that have queued up at a follower.
//!
//! A leader sends each entry as it comes, and a follower has only so many appends in hand while it waits for its
//! disk. Without merging, a slow disk would store that many entries for each flush, however small they are, and fall
//! ever further behind. The leader takes the answer to a merged append for all its parts.

use std::task::Poll;

use futures::stream::{self, Stream, StreamExt};

use crate::proto::{Append, Entry};

/// An append grows to no more than this [weight].
pub const MERGED_BYTES: usize = 256 << 10;
/// What an entry takes in memory beyond its commands.
const ENTRY_BYTES: usize = 160;

/// `appends`, each with those after it that have arrived. It never waits for more.
pub fn merge_arrived(
    appends: impl Stream<Item = Append> + Send + 'static,
) -> impl Stream<Item = Append> {
    let mut appends = appends.fuse().boxed();
    let mut next = None;
    stream::poll_fn(move |context| {
        let mut merged: Append = match next.take() {
            Some(first) => first,
            None => match appends.poll_next_unpin(context) {
                Poll::Ready(Some(first)) => first,
                nothing => return nothing,
            },
        };
        let mut bytes = weight(&merged);
        while let Poll::Ready(Some(append)) = appends.poll_next_unpin(context) {
            bytes += weight(&append);
            if bytes > MERGED_BYTES || !follows(&merged, &append) {
                next = Some(append);
                break;
            }
            merged.entries.extend(append.entries);
            merged.committed = append.committed;
        }
        Poll::Ready(Some(merged))
    })
}

/// An empty append weighs something too, so that a flood of them cannot keep the merging going.
fn weight(append: &Append) -> usize {
    let each = |entry: &Entry| ENTRY_BYTES + entry.commands.len();
    ENTRY_BYTES + append.entries.iter().map(each).sum::<usize>()
}

fn follows(earlier: &Append, later: &Append) -> bool {
    let end = earlier.entries.last().map_or(earlier.previous, |last| last.position);
    later.vote == earlier.vote && later.previous == end
}

#[tokio::test]
async fn only_appends_that_follow_each_other_are_merged_and_only_up_to_a_size() {
    let at = |index| Some(crate::proto::Position { term: 1, index });
    let append = move |index: u64, bytes| Append {
        vote: None,
        previous: at(index - 1),
        entries: vec![Entry { position: at(index), commands: vec![0; bytes].into() }],
        committed: at(index - 1),
    };
    let sent = [(1, 9), (2, 9), (3, 9), (7, 9), (8, MERGED_BYTES), (9, 9), (10, 9)];
    let sent = stream::iter(sent).map(move |(index, bytes)| append(index, bytes));
    let outline = |it: Append| (it.previous, it.entries.len(), it.committed);
    assert_eq!(
        merge_arrived(sent).map(outline).collect::<Vec<_>>().await,
        [(at(0), 3, at(2)), (at(6), 1, at(6)), (at(7), 1, at(7)), (at(8), 2, at(9))]
    );
}
