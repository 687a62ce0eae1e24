//! Asks the leader how far a replica must apply before it answers a read.
//!
//! Asking can cost a round of heartbeats, so reads that arrive together share one *round*. On one site the
//! next round waits for the last. Between distant sites that would add half to every read, so they overlap.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::ReadPolicy;
use openraft::raft::linearizable_read::LinearizerOption;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::consensus::peer::{Peers, ReadIndexes};
use crate::consensus::raft::{self, Leadership, Raft};
use crate::metrics::Metrics;
use crate::payloads::Beat;
use crate::{Position, ReplicaId};

/// How long a busy leader takes to propose an entry and have it acknowledged, on one site.
const NEXT_ENTRY: Duration = Duration::from_millis(5);
const LONGEST_REST: Duration = Duration::from_millis(6);
/// Rounds overlap from this round trip on, and then begin half of it apart.
const FAR: Duration = Duration::from_millis(50);

/// Tells all the readers of one round. It is dropped unused if no leader can be reached.
type Readers = watch::Sender<Option<Position>>;
/// An open call, and the leader that it is to.
type Call = (Leadership, ReadIndexes);

pub(super) struct Rounds {
    pub id: ReplicaId,
    pub raft: Raft,
    pub peers: Peers,
    pub leadership: watch::Receiver<Leadership>,
    pub meters: Arc<Metrics>,
    pub beat: Arc<Beat>,
}

/// The readers that wait for the next round. One that gives up leaves nothing behind.
#[derive(Default)]
struct Waiting {
    readers: Mutex<Readers>,
    has_grown: Notify,
}

/// The way to join a round.
pub(super) struct NextRound(Weak<Waiting>);

impl NextRound {
    /// The entry that a read which begins now must wait for. None if no leader can be reached.
    pub async fn position(&self) -> Option<Position> {
        let waiting = self.0.upgrade()?;
        let mut position = waiting.readers.lock().subscribe();
        waiting.has_grown.notify_one();
        drop(waiting);
        *position.wait_for(Option::is_some).await.ok()?
    }
}

impl Rounds {
    /// Also gives the task that holds the rounds.
    pub fn start(self) -> (NextRound, impl Future<Output = ()>) {
        let waiting = Arc::default();
        (NextRound(Arc::downgrade(&waiting)), self.run(waiting))
    }

    async fn run(self, waiting: Arc<Waiting>) {
        let (mut rounds, mut idle_calls) = (FuturesUnordered::new(), vec![]);
        let mut began_at = Instant::now();
        loop {
            let is_idle = rounds.is_empty();
            let is_far = Duration::from_micros(self.meters.peer_round_trip_us.get()) > FAR;
            let gather = async {
                if !is_idle {
                    sleep_until(began_at + FAR / 2).await;
                }
                while waiting.readers.lock().is_closed() {
                    waiting.has_grown.notified().await;
                }
                std::mem::take(&mut *waiting.readers.lock())
            };
            tokio::select! {
                biased;
                Some(call) = rounds.next() => idle_calls.extend(call),
                readers = gather, if is_idle || is_far => {
                    began_at = Instant::now();
                    rounds.push(self.round(readers, idle_calls.pop()));
                }
            }
        }
    }

    /// Returns the call that it has used, if that can be used again.
    async fn round(&self, readers: Readers, mut call: Option<Call>) -> Option<Call> {
        let mut leadership = self.leadership.clone();
        let now = *leadership.borrow_and_update();
        let open = call.take().filter(|(opened_under, _)| *opened_under == now);
        let asking = async {
            let leader = now.leader?;
            if leader == self.id {
                return lead_read(&self.raft, self.beat.length()).await.ok();
            }
            let open = open.map_or_else(|| ReadIndexes::open(&self.peers, leader), |it| it.1);
            let (index, open) = open.ask().await?;
            call = Some((now, open));
            Some(index)
        };
        let index = tokio::select! {
            biased;
            index = asking => index,
            _ = leadership.changed() => None,
        };
        let rest = rest_after(readers.receiver_count().max(1));
        readers.send_replace(index.map(|index| Position { term: now.term, index }));
        drop(readers);
        if !rest.is_zero() {
            sleep(rest).await;
        }
        call
    }
}

/// How long to wait before asking the leader again. Asking costs the same however many reads share
/// it, so many readers wait a little. A party that asks one thing at a time never waits.
fn rest_after(readers: usize) -> Duration {
    LONGEST_REST.min(Duration::from_millis(2 * (readers as u64 - 1)))
}

/// The index that a read must wait for, once a quorum has confirmed that this replica still leads.
/// No lease is used, so a paused process or a jumping clock cannot make a read stale.
///
/// Acknowledgements of entries confirm it as well as those of heartbeats do, and cost nothing more.
/// So while entries are under way, the next is given a moment to come. So is that of the next `beat`.
pub(crate) async fn lead_read(raft: &Raft, beat: Duration) -> io::Result<u64> {
    let by_entries =
        LinearizerOption::new(Some(Duration::ZERO), false).with_wait_timeout(NEXT_ENTRY + beat);
    if (raft::is_replicating(raft) || !beat.is_zero())
        && let Ok(read) = raft.get_read_linearizer(by_entries).await
    {
        return Ok(read.read_log_id().index());
    }
    let read = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.map_err(io::Error::other)?;
    Ok(read.read_log_id().index())
}
