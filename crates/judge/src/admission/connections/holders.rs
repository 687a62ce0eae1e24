//! The line in which holders of accounts wait for their handshakes.
//!
//! There may be more accounts than files, so not all can have a place at once. When the line is full, a
//! newcomer takes the place of whoever was let in more lately than it was. So each other
//! account gets in ahead of a buyer at most once, however often it calls.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tollgate_protocol::PartyKey;

pub(super) struct Holders(Arc<Mutex<State>>);

struct State {
    free: usize,
    /// The number of each holder's last place that was not taken from it. Only the operator opens accounts.
    last: BTreeMap<PartyKey, u64>,
    /// The places that may yet be taken away. Each is told so by the end of its channel.
    places: BTreeMap<Rank, (PartyKey, oneshot::Sender<()>)>,
    numbers: u64,
}

/// The number of its holder's place before this one, and its own.
type Rank = (u64, u64);

/// It is given up when it is dropped.
pub(super) struct HoldersPlace {
    line: Arc<Mutex<State>>,
    rank: Rank,
    loss: oneshot::Receiver<()>,
    is_kept: bool,
}

impl Holders {
    pub fn new(length: usize) -> Self {
        let (last, places) = Default::default();
        Self(Arc::new(State { free: length, last, places, numbers: 0 }.into()))
    }

    /// None if the line is full of those who have waited longer.
    pub fn join(&self, holder: PartyKey) -> Option<HoldersPlace> {
        let state = &mut *self.0.lock();
        let last = state.last.get(&holder).copied().unwrap_or(0);
        if state.free == 0 {
            let latest = state.places.last_entry().filter(|it| it.key().0 >= last)?;
            let ((before, _), (loser, _)) = latest.remove_entry();
            state.last.entry(loser).and_modify(|last| *last = before.min(*last));
        } else {
            state.free -= 1;
        }
        state.numbers += 1;
        let (rank, (tell, loss)) = ((last, state.numbers), oneshot::channel());
        state.last.insert(holder, state.numbers);
        state.places.insert(rank, (holder, tell));
        Some(HoldersPlace { line: self.0.clone(), rank, loss, is_kept: false })
    }
}

impl HoldersPlace {
    /// Waits for `turn`, and keeps the place from then on. None if it is taken away first.
    pub async fn wait_for<F: Future>(&mut self, turn: F) -> Option<F::Output> {
        let turn = tokio::select! {
            biased;
            _ = &mut self.loss => return None,
            turn = turn => turn,
        };
        self.is_kept = self.line.lock().places.remove(&self.rank).is_some();
        self.is_kept.then_some(turn)
    }
}

impl Drop for HoldersPlace {
    fn drop(&mut self) {
        let state = &mut *self.line.lock();
        state.free += usize::from(self.is_kept || state.places.remove(&self.rank).is_some());
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    fn key(number: u16) -> PartyKey {
        PartyKey(std::array::from_fn(|at| number.to_le_bytes()[at % 2]))
    }

    /// All the others call before and after each of the buyer's calls.
    #[tokio::test]
    async fn each_other_account_gets_in_ahead_of_a_buyer_at_most_once() {
        let (holders, mut let_in) = (Holders::new(10), vec![]);
        for _ in 0..100 {
            let callers = (1..300).chain([0]).chain((1..300).rev());
            let line = Vec::from_iter(callers.filter_map(|it| Some((it, holders.join(key(it))?))));
            let before = let_in.len();
            for (number, mut place) in line {
                let_in.extend(place.wait_for(ready(number)).await);
            }
            assert_eq!(let_in.len() - before, 10);
        }
        let longest = let_in.split(|&number| number == 0).map(<[u16]>::len).max();
        assert!(longest < Some(300 + 10), "{longest:?} got in ahead of the buyer");
    }
}
