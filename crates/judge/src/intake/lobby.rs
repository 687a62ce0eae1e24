//! Where one session's batches in one lane wait to have their signatures checked.
//!
//! Nobody knows yet whose they are. But all came down the same stream, so to go by the names on
//! them can wrong none but its owner.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollgate_protocol::{GUARANTEED_BATCHES, PartyKey};

/// How much may be at the signatures at once, as [`Seat::turn`] is told to count it.
pub const TURNS: u32 = 64;
/// With this much memory waiting the session is far behind: it is all that one party has in flight.
const CROWDED_BYTES: usize = 8 << 20;

pub struct Lobby {
    crowd: Mutex<Crowd>,
    /// Only the first in line asks for a turn. A batch that has stood aside for a twin may be holding
    /// the clock, and must get its turn back without waiting for all the rest.
    first: tokio::sync::Mutex<()>,
    turns: Arc<Semaphore>,
}

#[derive(Default)]
struct Crowd {
    bytes: usize,
    batches: BTreeMap<PartyKey, usize>,
}

/// One batch's place in a lobby.
pub struct Seat {
    lobby: Arc<Lobby>,
    name: PartyKey,
    bytes: usize,
}

impl Default for Lobby {
    fn default() -> Self {
        let turns = Arc::new(Semaphore::new(TURNS as usize));
        Self { crowd: Mutex::default(), first: Default::default(), turns }
    }
}

impl Lobby {
    /// Nothing, if it is crowded and `name` has its guaranteed batches here already.
    pub fn enter(self: &Arc<Self>, name: PartyKey, bytes: usize) -> Option<Seat> {
        let mut crowd = self.crowd.lock();
        let is_crowded = crowd.bytes >= CROWDED_BYTES;
        let batches = crowd.batches.entry(name).or_default();
        if is_crowded && *batches >= GUARANTEED_BATCHES {
            return None;
        }
        *batches += 1;
        crowd.bytes += bytes;
        Some(Seat { lobby: self.clone(), name, bytes })
    }
}

impl Seat {
    /// Waits behind those who asked before, until `size` of the [`TURNS`] are free.
    pub async fn turn(self, size: u32) -> OwnedSemaphorePermit {
        let _first = self.lobby.first.lock().await;
        self.lobby.turns.clone().acquire_many_owned(size).await.expect("it is never closed")
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut crowd = self.lobby.crowd.lock();
        crowd.bytes -= self.bytes;
        match crowd.batches.get_mut(&self.name) {
            Some(batches @ 2..) => *batches -= 1,
            _ => _ = crowd.batches.remove(&self.name),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const BATCH_BYTES: usize = 4096;

    fn fill(lobby: &Arc<Lobby>, name: u8) -> Vec<Seat> {
        std::iter::from_fn(|| lobby.enter(PartyKey([name; 32]), BATCH_BYTES)).collect()
    }

    #[test]
    fn a_crowded_lobby_seats_the_guaranteed_batches_of_each_name_and_no_more() {
        let lobby = Arc::default();
        let flood = fill(&lobby, 0);
        assert_eq!(flood.len(), CROWDED_BYTES / BATCH_BYTES);
        assert_eq!(fill(&lobby, 1).len(), GUARANTEED_BATCHES);
        drop(flood);
        assert!(lobby.crowd.lock().batches.is_empty());
        assert_eq!(fill(&lobby, 1).len(), CROWDED_BYTES / BATCH_BYTES);
    }

    #[test]
    fn a_turn_that_was_given_up_comes_back_after_one_batch_and_not_after_all() {
        let lobby = Arc::default();
        let mut asking: Vec<_> =
            fill(&lobby, 0).into_iter().map(|it| it.turn(TURNS).boxed()).collect();
        let mut granted = || asking.iter_mut().position(|it| it.now_or_never().is_some());
        let turn = lobby.turns.clone().try_acquire_many_owned(TURNS).unwrap();
        assert_eq!(granted(), None);
        drop(turn);
        let mut back = lobby.turns.acquire_many(TURNS).boxed();
        assert!((&mut back).now_or_never().is_none());
        assert_eq!(granted(), Some(0));
        assert!(back.now_or_never().is_some());
    }
}
