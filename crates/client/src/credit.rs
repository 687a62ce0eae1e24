//! Keeping to the credit that a replica grants in one traffic class.
//!
//! Transactions that have no credit wait in their party's queue. There they gather into fuller
//! batches, can be withdrawn, and go to a new leader without having burdened the old one.

use std::sync::Arc;

use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tollgate_protocol::TrafficClass;
use tollgate_wire::MIN_CREDIT;

pub(crate) struct Credit {
    class: TrafficClass,
    balance: watch::Sender<Balance>,
    /// Senders take turns in the order in which they came, so identities that share a connection share it
    /// fairly, and the replica sees batches in the order in which they were counted.
    turn: Arc<Mutex<()>>,
}

struct Balance {
    granted: u64,
    unanswered: u64,
}

/// Permission to send one batch, of any cost. Nobody else sends in its traffic class until it is spent or dropped.
pub(crate) struct Slot {
    credit: Arc<Credit>,
    _turn: OwnedMutexGuard<()>,
}

/// The cost of a batch in flight.
pub(crate) struct Spent {
    credit: Arc<Credit>,
    cost: u64,
}

impl Credit {
    pub(crate) fn new(class: TrafficClass) -> Arc<Self> {
        let balance = watch::Sender::new(Balance { granted: MIN_CREDIT, unanswered: 0 });
        Arc::new(Self { class, balance, turn: Arc::default() })
    }

    pub(crate) async fn slot(self: &Arc<Self>) -> Slot {
        let _turn = self.turn.clone().lock_owned().await;
        let mut balance = self.balance.subscribe();
        drop(balance.wait_for(|it| it.unanswered < it.granted).await);
        Slot { credit: self.clone(), _turn }
    }
}

impl Slot {
    pub(crate) fn spend(self, cost: u64) -> Spent {
        self.credit.balance.send_modify(|it| it.unanswered += cost);
        Spent { credit: self.credit, cost }
    }
}

impl Spent {
    pub(crate) fn class(&self) -> TrafficClass {
        self.credit.class
    }

    /// The batch has been answered or given up on. The answer may have `granted` a new credit.
    pub(crate) fn refund(self, granted: Option<u64>) {
        self.credit.balance.send_modify(|it| {
            it.unanswered -= self.cost;
            it.granted = granted.unwrap_or(it.granted);
        });
    }
}
