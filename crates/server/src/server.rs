//! Opening for business, and finding the sale that an order belongs to.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::Instant;
use tollgate_player_runtime::Speeds;
use tollgate_protocol::{
    Decline, Delivery, Economics, EndPermit, PlacedOrder, Signed, Tariff, Token,
};
use tollgate_vm::MAX_STEERING;
use tollgate_wire::market::{MAX_CHECKS, OrderTaker, Seller, TakenOrder};

use crate::advance::{Advances, Sponsor};
use crate::capacity::{FULL_FOR, Full};
use crate::claimant::Claimant;
use crate::config::{Config, OpenError};
use crate::early_end::LaterPermit;
use crate::exposure::Exposures;
use crate::filing::{LeftOver, file_left_over, refile};
use crate::holdings::BUSY;
use crate::listing::Confinement;
use crate::losses::Losses;
use crate::provider::{OpenProvider, Provider};
use crate::sale::Sale;
use crate::shared::{OpenSale, SaleKey, Sent, Shared, steering_room};

const PROVIDERS_OPENED_AT_ONCE: usize = 256;
/// For strangers, and as many for customers. The port lets no more orders than this be checked at once.
const QUERIES_AT_ONCE: usize = MAX_CHECKS;
const HOUSEKEEPING: Duration = Duration::from_secs(10);
const REFILE_EVERY: Duration = Duration::from_secs(2);
const TERMS_BELIEVED_FOR: Duration = Duration::from_secs(30);

/// A full server spends at most one part in so many of its time on measuring itself.
const REST_PER_MEASUREMENT: u32 = 50;

/// Sells one model. Clones are the same server.
#[derive(Clone)]
pub struct Server(Arc<Shared>);

impl Server {
    /// Files the claims that the last process left behind, and then stakes and offers for each provider.
    pub async fn open(config: Config, providers: Vec<Provider>) -> Result<Self, OpenError> {
        Self::open_after(config, providers, None).await
    }

    /// The same for one whose process has made a `confinement`.
    /// It undoes no confinement that another process has made since.
    pub async fn open_confined(
        config: Config,
        provider: Provider,
        confinement: Confinement,
    ) -> Result<Self, OpenError> {
        Self::open_after(config, vec![provider], Some(confinement)).await
    }

    async fn open_after(
        config: Config,
        providers: Vec<Provider>,
        confinement: Option<Confinement>,
    ) -> Result<Self, OpenError> {
        // These come first. A lower speed could have them refused, and new sales must know what they lock.
        let claimants = Vec::from_iter(providers.iter().map(|provider| Claimant {
            party: config.client.party(provider.identity.clone()),
            target_stake: provider.stake,
        }));
        let unfiled = file_left_over(&*config.outbox, &claimants, &config.manifest).await;
        let open = async |provider: Provider| {
            Ok((provider.identity.key(), provider.open(&config, confinement).await?))
        };
        let providers =
            stream::iter(providers).map(open).buffered(PROVIDERS_OPENED_AT_ONCE).try_collect();
        let spare = steering_room(&config, MAX_STEERING as u32);
        let setup = config.player_runtime.setup();
        let bytes = config.limits.memory_bytes.unwrap_or(setup.hand_bytes);
        let positions = ((bytes / setup.position_bytes()) as u64).saturating_sub(spare.into());
        let positions = positions.max(config.manifest.context.into());
        let shared = Arc::new(Shared {
            providers: providers.await?,
            terms: config.client.overview().await.terms.into(),
            epoch: config.client.charter().await.epoch,
            exposures: Exposures::new(
                config.limits.starting_tokens,
                config.limits.unclaimed_tokens,
            )
            .into(),
            advances: Advances::new(config.limits.unclaimed_tokens),
            losses: Losses::new(config.limits.unclaimed_tokens).into(),
            stranger_queries: Semaphore::new(QUERIES_AT_ONCE),
            customer_queries: Semaphore::new(QUERIES_AT_ONCE),
            memory: Semaphore::new(positions as usize),
            steering_memory: Semaphore::new(spare as usize),
            sales: watch::Sender::default(),
            is_draining: false.into(),
            config,
        });
        tokio::spawn(keep_house(Arc::downgrade(&shared)));
        if !unfiled.is_empty() {
            tokio::spawn(keep_filing(Arc::downgrade(&shared), unfiled));
        }
        Ok(Self(shared))
    }

    /// How many orders are between arrival and receipt.
    pub fn sales_under_way(&self) -> usize {
        self.0.sales.borrow().len()
    }

    /// Why a provider has just turned an order away for the judge's cap, if one has, or why all would.
    pub fn why_full(&self) -> Option<Full> {
        let lagging = self.0.config.player_runtime.is_too_slow().then_some(Full::Lagging);
        lagging.or_else(|| self.0.providers.values().find_map(|it| it.capacity.why_full()))
    }

    /// Has `measure` say again what the providers may declare, whenever that has held one back. An
    /// earlier measurement may have been made while the machine was busy. It never returns.
    pub async fn remeasure_when_full(self, measure: impl Fn() -> Speeds + Clone + Send + 'static) {
        let has_refused = || self.0.providers.values().any(|it| it.capacity.has_refused());
        loop {
            while self.why_full().is_none() && !has_refused() {
                tokio::time::sleep(FULL_FOR / 2).await;
            }
            self.0.config.player_runtime.idle().await;
            let start = Instant::now();
            let was_selling = self.sales_under_way() > 0;
            let Ok(speeds) = tokio::task::spawn_blocking(measure.clone()).await else { continue };
            let was_selling = was_selling || self.sales_under_way() > 0;
            for provider in self.0.providers.values() {
                provider.capacity.handle_measurement(speeds, was_selling);
            }
            tokio::time::sleep(start.elapsed() * REST_PER_MEASUREMENT).await;
        }
    }

    /// Whether a provider's offer has been withdrawn, or is now of another model. It posts none over that.
    pub fn is_withdrawn(&self) -> bool {
        self.0.providers.values().any(|it| it.is_withdrawn.load(Relaxed))
    }

    /// Whether a newer process with one of its keys keeps taking that key's listing.
    pub fn is_superseded(&self) -> bool {
        self.0.providers.values().any(|it| it.supersession.lasts())
    }

    /// Has every provider list this `tariff`. Sales under way keep theirs.
    pub fn reprice(&self, tariff: Tariff) {
        self.0.providers.values().for_each(|it| _ = it.wanted.send_replace(tariff));
    }

    pub(crate) fn exposures(&self) -> &parking_lot::Mutex<Exposures> {
        &self.0.exposures
    }

    /// Takes the operator's new `terms`. By itself it reads them only while it has customers.
    pub fn handle_terms(&self, terms: Economics) {
        *self.0.terms.lock() = terms;
    }

    /// Posts its offers no more, since they would displace a successor's.
    pub fn stop_renewing(&self) {
        self.0.providers.values().for_each(OpenProvider::stop_renewing);
    }

    /// Starts no more sales. Buyers can still join those under way, and end them early.
    pub fn start_draining(&self) {
        self.0.is_draining.store(true, Relaxed);
    }

    /// Waits until no order is under way.
    pub async fn drained(&self) {
        let _ = self.0.sales.subscribe().wait_for(BTreeMap::is_empty).await;
    }

    /// Also gives what to tell a buyer who has joined a sale.
    fn join_or_start(
        &self,
        placed: PlacedOrder,
        prompt: Vec<Token>,
        sponsor: Option<Sponsor>,
        funded: oneshot::Sender<()>,
    ) -> Result<(Option<Delivery>, Sent), Decline> {
        let shared = &self.0;
        shared.check(&placed, &prompt)?;
        let PlacedOrder {
            order,
            logprobs,
            stop_rule,
            is_fresh,
            is_streamed,
            is_limit_stated,
            cache_salt,
            ..
        } = placed;
        let (id, key) = (order.id(shared.config.client.cluster()), SaleKey::of(&order));
        let mut found = Err(BUSY);
        shared.sales.send_if_modified(|sales| {
            if let Some(open) = sales.get(&key) {
                // Only one of two orders with the same nonce could be claimed.
                if open.serves(id, &order.body) {
                    let joined = Delivery::Joined(open.order.clone().into());
                    found = Ok((Some(joined), open.deliveries.clone()));
                }
            } else if sales.len() < shared.config.limits.sales && !shared.is_draining.load(Relaxed)
            {
                let (sender, deliveries) = watch::channel(vec![]);
                let later_permit = LaterPermit::default();
                let open = OpenSale {
                    id,
                    order: order.clone(),
                    deliveries: deliveries.clone(),
                    later_permit: later_permit.clone(),
                };
                sales.insert(key, open);
                let sale = Sale {
                    shared: shared.clone(),
                    id,
                    order,
                    prompt: prompt.into(),
                    logprobs,
                    stop_rule,
                    is_fresh,
                    is_streamed,
                    is_limit_stated,
                    cache_salt,
                    sponsor,
                    later_permit,
                    sender,
                };
                tokio::spawn(sale.make(funded));
                found = Ok((None, deliveries));
            }
            false
        });
        found
    }
}

impl Seller for Server {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        self.take(order, prompt, None).deliveries
    }

    fn shorten(&self, permit: Signed<EndPermit>) -> BoxFuture<'static, bool> {
        self.take_shorter(permit);
        ready(true).boxed()
    }
}

impl OrderTaker for Server {
    /// The sale goes on if the stream is dropped: the user has signed, and the work is begun.
    fn take(&self, order: PlacedOrder, prompt: Vec<Token>, sponsor: Option<Sponsor>) -> TakenOrder {
        let next = async |(mut deliveries, place): (Sent, usize)| {
            let delivery = deliveries.wait_for(|all| place < all.len()).await.ok()?[place].clone();
            Some((delivery, (deliveries, place + 1)))
        };
        let (funded, is_funded) = oneshot::channel();
        let deliveries = match self.join_or_start(order, prompt, sponsor, funded) {
            Ok((joined, sent)) => {
                stream::iter(joined).chain(stream::unfold((sent, 0), next)).boxed()
            }
            Err(decline) => stream::iter([Delivery::Declined(decline)]).boxed(),
        };
        TakenOrder { is_funded: is_funded.map(|sent| sent.is_ok()).boxed(), deliveries }
    }

    /// Only its user knows an open sale's nonce, so a stranger cannot make this check a signature.
    /// A permit on other terms than the sale's could leave the run unpaid.
    fn take_shorter(&self, permit: Signed<EndPermit>) {
        let order = &permit.body.order;
        let sales = self.0.sales.borrow();
        let open =
            sales.get(&SaleKey::new(permit.signer, order)).filter(|it| it.order.body == *order);
        let later = open.map(|open| open.later_permit.clone());
        drop(sales);
        if let Some(later) = later
            && permit.verify(self.0.config.client.cluster()).is_ok()
        {
            later.offer(permit);
        }
    }
}

/// A server that nobody buys from asks the judge nothing.
async fn keep_house(shared: Weak<Shared>) {
    let mut terms_read_at = Instant::now();
    loop {
        tokio::time::sleep(HOUSEKEEPING).await;
        let Some(shared) = shared.upgrade() else { return };
        shared.providers.values().for_each(|provider| provider.capacity.lower_speed_if_idle());
        let has_customers = shared.advances.sweep() || !shared.exposures.lock().is_empty();
        shared.exposures.lock().sweep(Instant::now());
        shared.losses.lock().sweep();
        if !has_customers || terms_read_at.elapsed() < TERMS_BELIEVED_FOR {
            continue;
        }
        terms_read_at = Instant::now();
        if let Ok(overview) =
            tokio::time::timeout(HOUSEKEEPING, shared.config.client.overview()).await
        {
            *shared.terms.lock() = overview.terms;
        }
    }
}

/// Sends the last process's claims again, until the judge has taken each or never can.
async fn keep_filing(shared: Weak<Shared>, mut unfiled: Vec<LeftOver>) {
    while !unfiled.is_empty() {
        tokio::time::sleep(REFILE_EVERY).await;
        let Some(outbox) = shared.upgrade().map(|it| it.config.outbox.clone()) else { return };
        unfiled = refile(&*outbox, unfiled).await;
    }
}
