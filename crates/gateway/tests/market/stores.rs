//! Stores for a buyer with no gateway around it.

use std::sync::Arc;

use tokio::sync::watch;
use tollgate_gateway::books::Memory;
use tollgate_gateway::buyer::{Attempt, OrderStore, Stored};
use tollgate_protocol::{AnswerId, LogTime, Signed, SignedTokens};

pub fn new_books() -> Memory {
    Memory::new(|| 0)
}

/// The store of a gateway that has just started on these `books`.
pub fn store_on(books: &Memory) -> Arc<dyn OrderStore> {
    books.books(i64::from_le_bytes(tollgate_wire::random())).order_store()
}

/// How many tries have excerpts in the `books`.
pub async fn kept_attempts(books: &Memory) -> usize {
    store_on(books).attempts_of_others().await.unwrap().len()
}

/// A store whose disk hangs while the switch that comes with it is on. The switch's receivers are the hung writes.
pub fn hanging_store(is_hung: bool) -> (Arc<dyn OrderStore>, watch::Sender<bool>) {
    let is_hung = watch::Sender::new(is_hung);
    (Arc::new(Hanging { store: store_on(&new_books()), is_hung: is_hung.clone() }), is_hung)
}

struct Hanging {
    store: Arc<dyn OrderStore>,
    is_hung: watch::Sender<bool>,
}

impl OrderStore for Hanging {
    fn keep(&self, attempt: Attempt, from: usize, excerpts: &[Signed<SignedTokens>]) -> Stored<()> {
        let kept = self.store.keep(attempt, from, excerpts);
        let mut is_hung = self.is_hung.subscribe();
        Box::pin(async move {
            _ = is_hung.wait_for(|&it| !it).await;
            kept.await
        })
    }

    fn new_tag(&self) -> [u8; 16] {
        self.store.new_tag()
    }

    fn forget(&self, attempt: Attempt, count: usize) {
        self.store.forget(attempt, count);
    }

    fn attempts_of_others(&self) -> Stored<Vec<(Attempt, usize)>> {
        self.store.attempts_of_others()
    }

    fn excerpts(&self, attempt: Attempt) -> Stored<Vec<Signed<SignedTokens>>> {
        self.store.excerpts(attempt)
    }

    fn open_until(&self, id: AnswerId) -> Stored<Option<LogTime>> {
        self.store.open_until(id)
    }
}
