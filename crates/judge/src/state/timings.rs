//! What a long reading of a check counts for.
//!
//! A thread's clock also bills it for interrupts, and for the hypervisor finding a page of memory:
//! over a millisecond, now and then, for one store instruction. Such things only ever add to a
//! reading, and strike at random, whereas a slow check is slow every time. So a long reading counts
//! if the same work is slow again. What changes no state is simply done again. An entry cannot be,
//! but four other replicas have applied it to the same state, and it counts for what a majority took.
//!
//! That costs nothing, and misses a stall of our own on one replica. Those count too when checks
//! are [profiled](crate::host::Cpu::is_profiled).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_wire::REPLICAS;

use super::Machine;
use crate::ReplicaId;
use crate::peer::{Peers, others};

/// Half of what a check may take. A reading up to this counts as it is.
const DOUBTED_US: u64 = 500;
/// How often work that changes nothing is timed, at most.
const TRIES: usize = 3;
/// As many entries as the log is kept for, since a peer may be applying the oldest.
const KEPT_ENTRIES: usize = 1 << 18;
/// A slot holds an entry's index, above this many bits for its reading.
const READING_BITS: u32 = 24;
/// Past this, the oldest doubt counts as it is.
const MOST_DOUBTS: usize = 1024;
/// Time for the peers to apply the entry too.
const PAUSE: Duration = Duration::from_millis(50);

/// What a peer says of the slowest check in an entry.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Timing {
    Took {
        us: u64,
    },
    NotYet,
    /// It got the entry in a snapshot, or applied it before it last started or too long ago.
    Unknown,
}

pub struct Timings {
    recent: Box<[AtomicU64]>,
    /// Long readings by index, until peers have been heard on them.
    doubts: Mutex<BTreeMap<u64, u64>>,
    doubted: Notify,
}

impl Default for Timings {
    fn default() -> Self {
        let recent = (0..KEPT_ENTRIES).map(|_| AtomicU64::new(0)).collect();
        Self { recent, doubts: Mutex::default(), doubted: Notify::new() }
    }
}

impl Machine {
    /// Does `work`, which changes nothing and says how long its slowest check took.
    pub fn timed<T>(&self, work: impl Fn() -> (T, Duration)) -> T {
        let (result, first) = work();
        let mut least_us = self.note_reading(first);
        for _ in 1..TRIES {
            if least_us > DOUBTED_US {
                least_us = least_us.min(work().1.as_micros() as u64);
            }
        }
        self.meters.slowest_check_us.raise(least_us);
        result
    }

    /// Takes the reading for the slowest check in the entry at `index`.
    pub(super) fn note_timing(&self, index: u64, slowest: Duration) {
        let (timings, us) = (&self.timings, self.note_reading(slowest));
        let slot = index << READING_BITS | us.min((1 << READING_BITS) - 1);
        timings.recent[index as usize % KEPT_ENTRIES].store(slot, Ordering::Release);
        if us <= DOUBTED_US {
            return self.meters.slowest_check_us.raise(us);
        }
        let mut doubts = timings.doubts.lock();
        doubts.insert(index, us);
        if doubts.len() > MOST_DOUBTS {
            doubts.pop_first().inspect(|&(_, us)| self.meters.slowest_check_us.raise(us));
        }
        timings.doubted.notify_one();
    }

    fn note_reading(&self, reading: Duration) -> u64 {
        let us = reading.as_micros() as u64;
        self.meters.doubted_readings.add((us > DOUBTED_US).into());
        us
    }

    pub fn timing(&self, index: u64) -> Timing {
        let applied = self.applied().index;
        let slot = self.timings.recent[index as usize % KEPT_ENTRIES].load(Ordering::Acquire);
        match slot >> READING_BITS == index {
            true => Timing::Took { us: slot & ((1 << READING_BITS) - 1) },
            false if index > applied => Timing::NotYet,
            false => Timing::Unknown,
        }
    }

    /// Asks the peers of replica `id` about each of its long readings, for as long as it runs.
    pub async fn resolve_doubts(self: Arc<Self>, id: ReplicaId, peers: Peers) {
        let Timings { doubts, doubted, .. } = &self.timings;
        loop {
            if doubts.lock().is_empty() {
                doubted.notified().await;
            }
            tokio::time::sleep(PAUSE).await;
            let (indexes, readings): (Vec<_>, Vec<_>) = doubts.lock().clone().into_iter().unzip();
            let answers = join_all(others(id).map(|peer| peers.timings(peer, &indexes))).await;
            for (place, (index, own_us)) in indexes.iter().zip(readings).enumerate() {
                let heard = answers.iter().flatten().filter_map(|it| it.get(place).copied());
                if let Some(us) = resolve(own_us, heard) {
                    self.meters.slowest_check_us.raise(us);
                    doubts.lock().remove(index);
                }
            }
        }
    }
}

/// What a reading counts for: the most that a majority took, so that one quick replica cannot excuse
/// four slow ones. With fewer readings it is the least. Peers that have yet to apply the entry may be
/// the slow ones, so they are waited for unless a majority was quick.
fn resolve(own_us: u64, heard: impl Iterator<Item = Timing>) -> Option<u64> {
    let (mut readings_us, mut unknown, mut is_awaited) = (vec![own_us], 0, false);
    for timing in heard {
        match timing {
            Timing::Took { us } => readings_us.push(us),
            Timing::NotYet => is_awaited = true,
            Timing::Unknown => unknown += 1,
        }
    }
    readings_us.sort_unstable();
    let quick = readings_us.partition_point(|&us| us <= DOUBTED_US);
    let of_majority_us = readings_us[readings_us.len().saturating_sub(REPLICAS / 2 + 1)];
    let has_heard_enough =
        quick > 0 || readings_us.len() > REPLICAS / 2 || readings_us.len() + unknown == REPLICAS;
    (quick > REPLICAS / 2 || (has_heard_enough && !is_awaited)).then_some(of_majority_us)
}

#[test]
fn one_quick_peer_excuses_nothing_while_others_may_be_slow_to_apply_the_entry() {
    let (quick, slow, not_yet) =
        (Timing::Took { us: 9 }, Timing::Took { us: 3000 }, Timing::NotYet);
    let of = |heard: [Timing; 4]| resolve(3000, heard.into_iter());
    assert_eq!(of([quick, not_yet, not_yet, not_yet]), None);
    assert_eq!(of([quick, quick, slow, not_yet]), None);
    assert_eq!(of([quick, quick, slow, slow]), Some(3000));
    assert_eq!(of([quick, quick, quick, not_yet]), Some(9));
}
