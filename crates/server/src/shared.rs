//! What a server's sales have in common, and the table of those under way.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tollgate_protocol::{
    AnswerId, Decline, Delivery, Economics, Order, PartyKey, PlacedOrder, Refusal, Signed, Token,
};

use crate::advance::Advances;
use crate::config::Config;
use crate::early_end::LaterPermit;
use crate::exposure::Exposures;
use crate::losses::Losses;
use crate::provider::OpenProvider;

/// A sale's steering is in its order, its run, its claim's pieces, their batches and the outbox's record.
const STEERING_COPIES: usize = 7;

/// Everything sent so far for one order.
pub type Sent = watch::Receiver<Vec<Delivery>>;

/// What other calls need of a sale under way.
pub struct OpenSale {
    pub id: AnswerId,
    pub order: Signed<Order>,
    pub deliveries: Sent,
    pub later_permit: LaterPermit,
}

impl OpenSale {
    /// Whether it makes the answer that `order`, which has this `id`, asks for.
    pub fn serves(&self, id: AnswerId, order: &Order) -> bool {
        self.id == id && self.order.body.stop_seal == order.stop_seal
    }
}

/// A purchase at one provider.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SaleKey {
    user: PartyKey,
    nonce: [u8; 16],
    provider: PartyKey,
}

impl SaleKey {
    pub fn of(order: &Signed<Order>) -> Self {
        Self::new(order.signer, &order.body)
    }

    pub fn new(user: PartyKey, order: &Order) -> Self {
        Self { user, nonce: order.nonce, provider: order.server }
    }
}

/// What a server's sales have in common.
pub(crate) struct Shared {
    pub config: Config,
    pub providers: BTreeMap<PartyKey, OpenProvider>,
    pub terms: Mutex<Economics>,
    /// The epoch in which the judge's history began. A server's process starts again with each history.
    pub epoch: u64,
    pub exposures: Mutex<Exposures>,
    pub advances: Advances,
    pub losses: Mutex<Losses>,
    /// Places for the orders that are waiting to hear from the judge what their user can pay.
    pub stranger_queries: Semaphore,
    /// Places for the queries of orders that can be paid. Keys with no credits cannot take these.
    pub customer_queries: Semaphore,
    /// Memory for the runs on sale, in positions. It is never too little for one run alone.
    pub memory: Semaphore,
    /// The part of that memory which only steering takes, so that the longest run fits beside its own.
    pub steering_memory: Semaphore,
    /// The orders under way, so that a repeat can join in.
    pub sales: watch::Sender<BTreeMap<SaleKey, OpenSale>>,
    pub is_draining: AtomicBool,
}

impl Shared {
    /// The checks that need no state: those that the judge will make, and the price.
    pub fn check(&self, placed: &PlacedOrder, prompt: &[Token]) -> Result<(), Decline> {
        let (order, manifest) = (&placed.order.body, &self.config.manifest);
        let provider = self.providers.get(&order.server).filter(|_| order.model == manifest.root());
        // The judge would refuse the claim of a key that has retired or changed model.
        let provider = provider.filter(|it| !it.is_withdrawn.load(Relaxed));
        provider.ok_or(Decline::NotOffered)?.tariffs.lock().check(order.tariff)?;
        manifest.admits(&order.task)?;
        if order.epoch < self.epoch {
            return Err(Refusal::Expired.into());
        }
        if !order.task.has_input(prompt) {
            return Err(Refusal::malformed("the prompt is not the one that the order names").into());
        }
        manifest.admits_tokens(order.task.prompt_in(prompt))?;
        let rule = placed.stop_rule.as_ref();
        if rule.is_some_and(|rule| !rule.serves(manifest.vocabulary)) {
            return Err(Refusal::malformed("the stop rule is over a limit, or hides tokens").into());
        }
        if rule.map(|rule| rule.seal(order.task.salt)) != order.stop_seal {
            return Err(
                Refusal::malformed("the stop rule is not the one that the order names").into()
            );
        }
        Ok(placed.verify(self.config.client.cluster())?)
    }

    pub(crate) fn forget(&self, order: &Signed<Order>) {
        self.sales.send_if_modified(|sales| {
            sales.remove(&SaleKey::of(order)).is_some() && sales.is_empty()
        });
    }
}

/// The room that so many words of steering take until the receipt, in positions of a trace.
pub(crate) fn steering_room(config: &Config, words: u32) -> u32 {
    let bytes = STEERING_COPIES * size_of::<Token>() * words as usize;
    bytes.div_ceil(config.player_runtime.setup().position_bytes()) as u32
}
