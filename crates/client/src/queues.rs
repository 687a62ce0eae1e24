//! When one party's transactions are sent, and how many together.
//!
//! There is no timer. A transaction that finds its traffic class idle goes at once; those that come while it
//! is in flight gather behind it. The more batches are in flight, the fuller the next must be to
//! join them. Batches therefore grow exactly as the judge slows down, which is when its time for
//! signatures matters. A slow link is no slow judge, so there a batch of moves or challenges is
//! counted as finished early.

use std::collections::VecDeque;

use tollgate_protocol::{Batch, MAX_TRANSACTION_BYTES, TrafficClass};

/// For each batch that is in flight, the next waits for this much more.
const GATHERED: usize = Batch::ROOM / 8;

/// Something to send, and how much of a batch it takes.
pub(crate) struct Queued<T> {
    pub(crate) room: usize,
    pub(crate) item: T,
}

pub(crate) struct Queues<T> {
    classes: [Queue<T>; TrafficClass::ALL.len()],
}

struct Queue<T> {
    waiting: VecDeque<Queued<T>>,
    waiting_room: usize,
    /// Batches that have been started and not yet finished.
    in_flight: usize,
    /// Whether one of them is waiting for credit, and has yet to take its transactions.
    is_loading: bool,
}

impl<T> Queue<T> {
    fn is_ready(&self, class: TrafficClass) -> bool {
        // A user waits for each claim, and its order's signature must be checked anyway.
        let wanted = if class == TrafficClass::Claims { 0 } else { self.in_flight * GATHERED };
        !self.is_loading && self.waiting_room >= wanted.clamp(1, Batch::ROOM)
    }
}

impl<T> Queues<T> {
    pub(crate) fn new() -> Self {
        let queue =
            |_| Queue { waiting: [].into(), waiting_room: 0, in_flight: 0, is_loading: false };
        Self { classes: std::array::from_fn(queue) }
    }

    pub(crate) fn push(&mut self, class: TrafficClass, transaction: Queued<T>) {
        let queue = &mut self.classes[class as usize];
        queue.waiting_room += transaction.room;
        queue.waiting.push_back(transaction);
    }

    /// Puts transactions that must be sent again ahead of those that have not been sent at all.
    pub(crate) fn put_back(&mut self, class: TrafficClass, transactions: Vec<Queued<T>>) {
        let queue = &mut self.classes[class as usize];
        for transaction in transactions.into_iter().rev() {
            queue.waiting_room += transaction.room;
            queue.waiting.push_front(transaction);
        }
    }

    /// A traffic class in which a batch should start now. It must [`load`](Self::load), and then
    /// [`finish`](Self::finish).
    pub(crate) fn start(&mut self) -> Option<TrafficClass> {
        let class = TrafficClass::ALL
            .into_iter()
            .find(|&class| self.classes[class as usize].is_ready(class))?;
        let queue = &mut self.classes[class as usize];
        queue.in_flight += 1;
        queue.is_loading = true;
        Some(class)
    }

    /// As many transactions as fit in a batch; or one that is too large, for the judge to refuse.
    pub(crate) fn load(&mut self, class: TrafficClass) -> Vec<Queued<T>> {
        let queue = &mut self.classes[class as usize];
        let mut taken = 0;
        let fitting = queue.waiting.iter().take_while(|transaction| {
            let room = if transaction.room > MAX_TRANSACTION_BYTES {
                Batch::ROOM
            } else {
                transaction.room
            };
            taken += room;
            taken <= Batch::ROOM
        });
        let count = fitting.count();
        queue.is_loading = false;
        queue.waiting_room -=
            queue.waiting.range(..count).map(|transaction| transaction.room).sum::<usize>();
        let transactions = queue.waiting.drain(..count).collect();
        if queue.waiting.is_empty() {
            queue.waiting.shrink_to(0);
        }
        transactions
    }

    pub(crate) fn finish(&mut self, class: TrafficClass) {
        self.classes[class as usize].in_flight -= 1;
    }
}
