//! One identity's transactions, from being asked for until they have an outcome.

mod payments;
mod redemptions;
mod requests;
mod sender;

use std::sync::{Arc, Mutex};

use tollgate_protocol::{Batch, Filing, Identity, Outcome, PartyKey, Transaction, encode};

pub use self::payments::PaymentOutcome;
pub use self::redemptions::{Bookmark, Reckoning};
pub use self::requests::Unconfirmed;
use crate::queues::{Queued, Queues};
use crate::{Client, lock};

/// Hears what becomes of transactions that were sent in bulk. Both methods are called on the
/// client's runtime, with no lock held, and must not block.
pub trait Listener: Send + Sync + 'static {
    /// Whether `transaction` still matters. It is asked each time that the transaction is about to
    /// be sent, and one that does not is dropped unheard.
    fn wants(&self, _transaction: &Transaction) -> bool {
        true
    }

    /// The outcomes of one batch's transactions. None is
    /// [`Busy`](tollgate_protocol::Refusal::Busy), but a transaction that had to be sent twice may
    /// come back [`Repeated`](tollgate_protocol::Refusal::Repeated).
    fn hear(&self, answered: Vec<(Transaction, Outcome)>);
}

/// An identity that sends transactions through a [`Client`]. While idle it has no task and no connection.
///
/// Make one for each identity and clone it: only clones share batches. Transactions that are
/// outstanding together may take effect in any order.
#[derive(Clone)]
pub struct Party(Arc<Shared>);

struct Shared {
    client: Client,
    identity: Identity,
    queues: Mutex<Queues<Pending>>,
}

/// A transaction that has no outcome yet.
struct Pending {
    transaction: Transaction,
    /// In Borsh. Only a claim has one.
    payload: Option<Arc<[u8]>>,
    listener: Arc<dyn Listener>,
}

/// So many bytes of payloads take one of a batch's room. A long payload thus has a batch to itself.
const PAYLOAD_BYTES_PER_ROOM: usize = 8;

impl Client {
    /// A party that signs as `identity`.
    pub fn party(&self, identity: Identity) -> Party {
        Party(Arc::new(Shared { client: self.clone(), identity, queues: Queues::new().into() }))
    }
}

impl Party {
    /// Its name.
    pub fn key(&self) -> PartyKey {
        self.0.identity.key()
    }

    /// Its secret key.
    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// The client through which it acts.
    pub fn client(&self) -> &Client {
        &self.0.client
    }

    /// Queues `transactions` and returns at once, on any thread. Each is sent until it has an
    /// outcome for `listener`, or `listener` no longer wants it.
    pub fn send(
        &self,
        transactions: impl IntoIterator<Item = Transaction>,
        listener: &Arc<dyn Listener>,
    ) {
        let pending =
            |transaction| Pending { transaction, payload: None, listener: listener.clone() };
        self.enqueue(transactions.into_iter().map(pending));
    }

    /// The same for claims, which the judge refuses without their payloads.
    pub fn send_claims(
        &self,
        filings: impl IntoIterator<Item = Filing>,
        listener: &Arc<dyn Listener>,
    ) {
        self.enqueue(filings.into_iter().map(|Filing { claim, payload }| Pending {
            transaction: claim.into(),
            payload: Some(encode(&*payload).into()),
            listener: listener.clone(),
        }));
    }

    fn enqueue(&self, pending: impl Iterator<Item = Pending>) {
        // The caller's iterator may be slow, or take locks of its own.
        let pending = Vec::from_iter(pending.map(queued));
        self.update(|queues| {
            pending.into_iter().for_each(|it| queues.push(it.item.transaction.lane(), it));
        });
    }

    /// Changes the queues, and starts whatever batches that allows.
    fn update<T>(&self, change: impl FnOnce(&mut Queues<Pending>) -> T) -> T {
        let mut queues = lock(&self.0.queues);
        let changed = change(&mut queues);
        let classes: Vec<_> = std::iter::from_fn(|| queues.start()).collect();
        drop(queues);
        for class in classes {
            self.0.client.0.runtime.spawn(self.clone().carry(class));
        }
        changed
    }
}

fn queued(item: Pending) -> Queued<Pending> {
    let for_payload = item.payload.as_ref().map_or(0, |it| it.len() / PAYLOAD_BYTES_PER_ROOM);
    Queued { room: Batch::room_of(&item.transaction).max(for_payload), item }
}
