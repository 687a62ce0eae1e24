//! Opening for business, and finding the sale that an order belongs to.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::Instant;
use tollgate_client::Client;
use tollgate_player_runtime::{Defender, PlayerRuntime, Speeds};
use tollgate_protocol::{
    AnswerId, Decline, Delivery, Economics, Manifest, Offer, Order, PartyKey, PlacedOrder, Refusal,
    Signed, Speed, Token,
};
use tollgate_vm::MAX_STEERING;
use tollgate_wire::market::{MAX_CHECKS, OrderTaker, Seller, TakenOrder};

use crate::capacity::FULL_FOR;
use crate::early_end::ShorterOrder;
use crate::exposure::Exposures;
use crate::filing::refile;
use crate::listing::Confinement;
use crate::provider::OpenProvider;
use crate::sale::{BUSY, Sale};
use crate::{Filing, Full, Outbox, Provider, Runner};

const PROVIDERS_OPENED_AT_ONCE: usize = 256;
/// For strangers, and as many for customers. The port lets no more orders than this be checked at once.
const QUERIES_AT_ONCE: usize = MAX_CHECKS;
const HOUSEKEEPING: Duration = Duration::from_secs(10);
const TERMS_BELIEVED_FOR: Duration = Duration::from_secs(30);
/// A sale's steering is in its order, its run, its claim's pieces, their batches and the outbox's record.
const STEERING_COPIES: usize = 7;

/// A full server spends at most one part in so many of its time on measuring itself.
const REST_PER_MEASUREMENT: u32 = 50;

/// All that a server is made of.
pub struct Config {
    /// Reaches the judge.
    pub client: Client,
    /// The model on sale, as the judge has it.
    pub manifest: Manifest,
    /// The URL at which buyers reach this server.
    pub endpoint: String,
    /// Runs orders.
    pub runner: Arc<dyn Runner>,
    /// Must be defending every provider already: deadlines do not wait for a server to open.
    pub player_runtime: PlayerRuntime<Defender>,
    /// Keeps unacknowledged claims across a restart.
    pub outbox: Arc<dyn Outbox>,
    /// How much it takes on.
    pub limits: Limits,
    /// Hears how each claim fared. It must not block.
    pub on_filing: Box<dyn Fn(Filing<'_>) + Send + Sync>,
}

/// How much a server takes on.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most orders between arrival and receipt. They pile up while the judge is away.
    pub sales: usize,
    /// The most tokens that one user gets on trust, counting each order at its length limit.
    pub unclaimed_tokens: u64,
    /// What each provider may declare, and so how much it may have pending.
    pub speeds: Speeds,
}

/// Why a server cannot open.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The judge has never heard of one of its keys.
    #[error("{0} has no account; ask the operator to issue credits to it")]
    NoAccount(PartyKey),
    /// The judge refused a stake or an offer.
    #[error("{0} cannot stake and offer: {1}")]
    Refused(PartyKey, Refusal),
}

/// Sells one model. Clones are the same server.
#[derive(Clone)]
pub struct Server(Arc<Shared>);

/// Everything sent so far for one order.
type Sent = watch::Receiver<Vec<Delivery>>;

/// What other calls need of a sale under way.
struct OpenSale {
    id: AnswerId,
    order: Order,
    deliveries: Sent,
    shorter: ShorterOrder,
}

impl OpenSale {
    /// Whether `order` is this sale's with a lower limit. It may expire later, since a user who has sent
    /// the order again signs that copy anew. Any other change could leave the run unpaid.
    fn is_shortened_by(&self, order: &Order) -> bool {
        let expected = self.order.shortened_to(order.task.max_tokens);
        let expires_at = order.expires_at.max(self.order.expires_at);
        expected.is_some_and(|expected| *order == Order { expires_at, ..expected })
    }
}

/// A purchase at one provider.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SaleKey {
    user: PartyKey,
    nonce: [u8; 16],
    provider: PartyKey,
}

impl SaleKey {
    fn of(order: &Signed<Order>) -> Self {
        Self { user: order.signer, nonce: order.body.nonce, provider: order.body.server }
    }
}

/// What a server's sales have in common.
pub(crate) struct Shared {
    pub config: Config,
    pub providers: BTreeMap<PartyKey, OpenProvider>,
    pub terms: Mutex<Economics>,
    pub exposures: Mutex<Exposures>,
    /// Places for the orders that are waiting to hear from the judge what their user can pay.
    pub stranger_queries: Semaphore,
    /// Places for the queries of orders that can be paid. Keys with no credits cannot take these.
    pub customer_queries: Semaphore,
    /// Memory for the runs on sale, in positions. It is as much again as the player runtime has for
    /// its games, and never too little for one run alone.
    pub room: Semaphore,
    /// The part of that memory which only steering takes, so that the longest run fits beside its own.
    pub spare_room: Semaphore,
    /// The orders under way, so that a repeat can join in.
    sales: watch::Sender<BTreeMap<SaleKey, OpenSale>>,
}

impl Limits {
    /// Limits under which one user can have dozens of the longest orders under way, at the floor speed.
    pub fn for_model(manifest: &Manifest) -> Self {
        Self {
            sales: 32_768,
            unclaimed_tokens: 64 * u64::from(manifest.context),
            speeds: Speeds::exactly(Speed::FLOOR),
        }
    }
}

/// The room that so many words of steering take until the receipt, in positions of a trace.
pub(crate) fn steering_room(config: &Config, words: u32) -> u32 {
    let bytes = STEERING_COPIES * size_of::<Token>() * words as usize;
    bytes.div_ceil(config.player_runtime.setup().position_bytes()) as u32
}

impl Server {
    /// Stakes and offers for each provider, and files the claims that the last run left behind.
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
        let open = async |provider: Provider| {
            let (name, endpoint) = (provider.name.clone(), config.endpoint.clone());
            let offer =
                Offer { name, endpoint, model: config.manifest.root(), tariff: provider.tariff };
            Ok((provider.identity.key(), provider.open(&config, offer, confinement).await?))
        };
        let providers =
            stream::iter(providers).map(open).buffered(PROVIDERS_OPENED_AT_ONCE).try_collect();
        let spare = steering_room(&config, MAX_STEERING as u32);
        let positions = config.player_runtime.hand_positions().saturating_sub(spare.into());
        let positions = positions.max(config.manifest.context.into());
        let shared = Arc::new(Shared {
            providers: providers.await?,
            terms: config.client.overview().await.terms.into(),
            exposures: Exposures::new(config.limits.unclaimed_tokens).into(),
            stranger_queries: Semaphore::new(QUERIES_AT_ONCE),
            customer_queries: Semaphore::new(QUERIES_AT_ONCE),
            room: Semaphore::new(positions as usize),
            spare_room: Semaphore::new(spare as usize),
            sales: watch::Sender::default(),
            config,
        });
        for (id, record) in shared.config.outbox.records().await {
            tokio::spawn(refile(shared.clone(), id, record));
        }
        tokio::spawn(keep_house(Arc::downgrade(&shared)));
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
        loop {
            while self.why_full().is_none() {
                tokio::time::sleep(FULL_FOR / 2).await;
            }
            self.0.config.player_runtime.idle().await;
            let start = Instant::now();
            let Ok(speeds) = tokio::task::spawn_blocking(measure.clone()).await else { continue };
            self.0.providers.values().for_each(|it| *it.capacity.speeds.lock() = speeds);
            tokio::time::sleep(start.elapsed() * REST_PER_MEASUREMENT).await;
        }
    }

    /// Whether a provider's offer has been withdrawn, or is now of another model. It posts none over that.
    pub fn is_withdrawn(&self) -> bool {
        self.0.providers.values().any(|it| it.is_withdrawn.load(Relaxed))
    }

    /// Posts its offers no more, since they would displace a successor's.
    pub fn stop_renewing(&self) {
        self.0.providers.values().for_each(OpenProvider::stop_renewing);
    }

    /// Waits until no order is under way.
    pub async fn drained(&self) {
        let _ = self.0.sales.subscribe().wait_for(BTreeMap::is_empty).await;
    }

    fn join_or_start(
        &self,
        placed: PlacedOrder,
        prompt: Vec<Token>,
        funded: oneshot::Sender<()>,
    ) -> Result<Sent, Decline> {
        let shared = &self.0;
        shared.check(&placed, &prompt)?;
        let PlacedOrder { order, logprobs, stop_strings, .. } = placed;
        let (id, key) = (order.id(shared.config.client.cluster()), SaleKey::of(&order));
        let mut found = Err(BUSY);
        shared.sales.send_if_modified(|sales| {
            if let Some(open) = sales.get(&key) {
                // Only one of two orders with the same nonce could be claimed.
                found = if open.id == id { Ok(open.deliveries.clone()) } else { Err(BUSY) };
            } else if sales.len() < shared.config.limits.sales {
                let (sender, deliveries) = watch::channel(vec![]);
                let shorter = ShorterOrder::default();
                let open = OpenSale {
                    id,
                    order: order.body.clone(),
                    deliveries: deliveries.clone(),
                    shorter: shorter.clone(),
                };
                sales.insert(key, open);
                let sale = Sale {
                    shared: shared.clone(),
                    id,
                    order,
                    prompt: prompt.into(),
                    logprobs,
                    stop_strings,
                    shorter,
                    sender,
                };
                tokio::spawn(sale.make(funded));
                found = Ok(deliveries);
            }
            false
        });
        found
    }
}

impl Seller for Server {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        self.take(order, prompt).deliveries
    }

    fn shorten(&self, order: Signed<Order>) -> BoxFuture<'static, ()> {
        self.take_shorter(order);
        ready(()).boxed()
    }
}

impl OrderTaker for Server {
    /// The sale goes on if the stream is dropped: the user has signed, and the work is begun.
    fn take(&self, order: PlacedOrder, prompt: Vec<Token>) -> TakenOrder {
        let next = async |(mut deliveries, place): (Sent, usize)| {
            let delivery = deliveries.wait_for(|all| place < all.len()).await.ok()?[place].clone();
            Some((delivery, (deliveries, place + 1)))
        };
        let (funded, is_funded) = oneshot::channel();
        let deliveries = match self.join_or_start(order, prompt, funded) {
            Ok(deliveries) => stream::unfold((deliveries, 0), next).boxed(),
            Err(decline) => stream::iter([Delivery::Declined(decline)]).boxed(),
        };
        TakenOrder { is_funded: is_funded.map(|sent| sent.is_ok()).boxed(), deliveries }
    }

    /// Only its user knows an open sale's nonce, so a stranger cannot make this check a signature.
    fn take_shorter(&self, order: Signed<Order>) {
        let sales = self.0.sales.borrow();
        let open = sales.get(&SaleKey::of(&order)).filter(|it| it.is_shortened_by(&order.body));
        let shorter = open.map(|open| open.shorter.clone());
        drop(sales);
        if let Some(shorter) = shorter
            && order.verify(self.0.config.client.cluster()).is_ok()
        {
            shorter.offer(order);
        }
    }
}

impl Shared {
    /// The checks that need no state: those that the judge will make, and the price.
    fn check(&self, placed: &PlacedOrder, prompt: &[Token]) -> Result<(), Decline> {
        let (order, manifest) = (&placed.order.body, &self.config.manifest);
        let provider = self.providers.get(&order.server).filter(|_| order.model == manifest.root());
        let tariff = provider.ok_or(Decline::NotOffered)?.tariff;
        if order.tariff != tariff {
            return Err(Decline::WrongTariff { tariff });
        }
        manifest.admits(&order.task)?;
        if !order.task.has_input(prompt) {
            return Err(Refusal::malformed("the prompt is not the one that the order names").into());
        }
        manifest.admits_tokens(order.task.prompt_in(prompt))?;
        Ok(placed.verify(self.config.client.cluster())?)
    }

    pub(crate) fn forget(&self, order: &Signed<Order>) {
        self.sales.send_if_modified(|sales| {
            sales.remove(&SaleKey::of(order)).is_some() && sales.is_empty()
        });
    }
}

/// A server that nobody buys from asks the judge nothing.
async fn keep_house(shared: Weak<Shared>) {
    let mut terms_read_at = Instant::now();
    loop {
        tokio::time::sleep(HOUSEKEEPING).await;
        let Some(shared) = shared.upgrade() else { return };
        let has_customers = !shared.exposures.lock().is_empty();
        shared.exposures.lock().sweep(Instant::now());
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
