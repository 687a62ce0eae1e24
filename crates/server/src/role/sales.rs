//! The half of a server that strangers can reach.
//!
//! It has threads of its own and its own queues for the judge, so no flood of orders can get in
//! the way of a move. If it fails, it is made anew while the defence goes on.

use std::future::pending;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, bail};
use futures::FutureExt;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tollgate_client::Client;
use tollgate_client::Party;
use tollgate_model::Engine;
use tollgate_party::account::Account;
use tollgate_party::device;
use tollgate_party::obligations::Obligations;
use tollgate_party::soundness::Soundness;
use tollgate_party::startup::RETRY;
use tollgate_player_runtime::{Defender, PlayerRuntime, Speeds, check_fitness};
use tollgate_protocol::{Economics, Manifest, Refusal, Side, Speed};
use tollgate_service::{Probes, Stop, in_bulkhead};
use tollgate_wire::market;

use super::debtors::Debtors;
use super::endpoint::Reception;
use super::hooks::Hooks;
use super::prices::Asked;
use super::standing::Standing;
use crate::config::{Config, FilingReport, Limits, OpenError};
use crate::listing::Confinement;
use crate::outbox::FileOutbox;
use crate::provider::Provider;
use crate::runner::Runner;
use crate::server::Server;

/// Taking orders may keep one core in so many busy, and no more.
const CORES_A_THREAD: usize = 4;

/// All that it takes to sell.
pub struct Sales {
    pub client: Client,
    pub provider: Provider,
    /// It goes before the provider's tariff.
    pub asked: watch::Receiver<Asked>,
    pub terms: watch::Receiver<Economics>,
    pub engine: Engine,
    pub manifest: Manifest,
    pub runner: Arc<dyn Runner>,
    pub player_runtime: PlayerRuntime<Defender>,
    pub account: Account,
    pub listen: SocketAddr,
    pub endpoint: String,
    pub confinement: Confinement,
    pub checks_endpoint: bool,
    pub outbox: PathBuf,
    pub debtors: Debtors,
    pub memory_bytes: usize,
    pub starting_trust: Option<u64>,
    pub meters: Meters,
    /// What it declares, if that is not what it measures.
    pub speeds: Option<Speeds>,
    pub soundness: Arc<Soundness>,
    pub hooks: Arc<dyn Hooks>,
}

/// What monitors are told. It outlasts any failure of the sales.
pub struct Meters {
    /// The server that is selling, or why none is.
    server: watch::Sender<Result<Server, String>>,
    receipt_seconds: Histogram,
    refused_claims: Counter,
    sold_credits: Counter,
}

impl Sales {
    /// Sells until `stop`. A failure ends this only if the server has nothing to defend, and credits would not cure it.
    pub async fn run(
        self,
        party: &Party,
        obligations: &Obligations,
        stop: Stop,
    ) -> anyhow::Result<()> {
        let sales = Arc::new(self);
        let threads = std::thread::available_parallelism()?.get().div_ceil(CORES_A_THREAD);
        let attempts = async {
            sales.wait_until_fit().await?;
            let measurer = sales.clone();
            let speeds = tokio::task::spawn_blocking(move || measurer.measure()).await?;
            let mut minder = JoinSet::new();
            if sales.speeds.is_none() {
                let checker = sales.clone();
                minder
                    .spawn(sales.player_runtime.clone().mind_speed(move || checker.check_speed()));
            }
            while sales.engine.device_failure().is_none() {
                let selling = sales.clone().sell(speeds, stop.clone());
                let sold = in_bulkhead("sales", threads, selling).await;
                if let Some(why) = sales.soundness.fault() {
                    sales.stand_by(why);
                    withdraw_offer(party).await;
                    break;
                }
                let Err(error) = sold else {
                    return Ok(());
                };
                sales.stand_by(format!("{error:#}"));
                let lacks_credits = matches!(
                    error.downcast_ref(),
                    Some(OpenError::Refused(_, Refusal::NotBonded { min_stake }))
                        if sales.provider.stake >= *min_stake
                );
                if !lacks_credits && obligations.open().await.is_none() {
                    return Err(error.context("cannot sell"));
                }
                tokio::time::sleep(RETRY).await;
            }
            pending().await
        };
        let stopped_with_no_sales = async {
            stop.clone().await;
            let _ = sales.meters.server.subscribe().wait_for(Result::is_err).await;
        };
        // The runner takes no more orders by then, and those that it has are finished on the processor.
        let device_lost = async {
            device::failure(&sales.engine).await;
            withdraw_offer(party).await;
            pending().await
        };
        tokio::select! {
            result = attempts => result,
            never = device_lost => never,
            () = stopped_with_no_sales => Ok(()),
        }
    }

    async fn wait_until_fit(self: &Arc<Self>) -> anyhow::Result<()> {
        loop {
            let sales = self.clone();
            let check = move || check_fitness(sales.engine.model(), &sales.manifest);
            let Err(unfit) = tokio::task::spawn_blocking(check).await? else { return Ok(()) };
            self.stand_by(unfit.to_string());
            tokio::time::sleep(RETRY).await;
        }
    }

    fn measure(&self) -> Speeds {
        if let Some(speeds) = self.speeds {
            return speeds;
        }
        let speeds @ Speeds { measured, most, rates, .. } =
            Speeds::to_declare(&self.engine, self.player_runtime.setup(), Side::Server);
        tracing::info!("measured {measured} times the floor speed, and declares at most {most}");
        tracing::debug!(?rates, "measured each kind of work");
        speeds
    }

    /// A trial beside the sales holds none of them up. But they may be what has slowed it, so one that fails
    /// is made again without them.
    fn check_speed(&self) -> Option<Speed> {
        let trial = || Speeds::check_server(&self.engine, self.player_runtime.setup());
        let was_selling = self.is_selling();
        let mut speed = trial();
        if (was_selling || self.is_selling()) && !self.player_runtime.suffices(speed) {
            self.runner.while_paused(&mut || speed = trial());
        }
        speed
    }

    /// All the trials would hold sales up for long, and would show nothing beside them. So a server that is
    /// selling pauses for one batch, and keeps the rest of its `first` measurement.
    fn remeasure(&self, first: Speeds) -> Speeds {
        if self.speeds.is_some() || !self.is_selling() {
            return self.measure();
        }
        let mut rate = None;
        let setup = self.player_runtime.setup();
        self.runner.while_paused(&mut || rate = Speeds::check_server(&self.engine, setup));
        rate.map_or(first, |rate| first.with_prompt_rate(rate))
    }

    fn is_selling(&self) -> bool {
        self.meters.server.borrow().as_ref().is_ok_and(|server| server.sales_under_way() > 0)
    }

    fn stand_by(&self, why: String) {
        let why = format!("defending, but not selling: {why}");
        tracing::warn!("{why}");
        self.meters.server.send_modify(|server| *server = Err(why));
    }

    async fn sell(self: Arc<Self>, speeds: Speeds, stop: Stop) -> anyhow::Result<()> {
        let orders = tollgate_service::listen(self.listen)?;
        let reception = Arc::new(Reception::new());
        let (close, closed) = oneshot::channel::<()>();
        let tls = market::acceptor(std::slice::from_ref(&self.provider.identity))?;
        let mut serving = pin!(market::serve(orders, tls, reception.clone(), closed.map(drop)));
        let mut asked = self.asked.clone();
        let tariff = asked.wait_for(Option::is_some).await?.clone().context("no prices")?;
        let provider =
            Provider { tariff: tariff.map_err(anyhow::Error::msg)?, ..self.provider.clone() };
        let server = tokio::select! {
            server = self.open(&reception, provider, speeds) => server?,
            () = &mut serving => bail!("the port for orders has closed"),
        };
        self.debtors.recall(&server).await;
        reception.open(server.clone());
        self.account.refresh();
        self.meters.server.send_modify(|selling| *selling = Ok(server.clone()));
        let key = self.provider.identity.key();
        tracing::info!(%key, model = self.manifest.name, address = %self.listen, "selling");
        let measurer = self.clone();
        let closing = async {
            tokio::select! {
                () = stop => {}
                () = follow_prices(&server, asked) => {}
                () = follow_terms(&server, self.terms.clone()) => {}
                () = self.debtors.keep(&server) => {}
                () = self.soundness.condemned() => {}
                () = server.clone().remeasure_when_full(move || measurer.remeasure(speeds)) => {}
            }
            server.stop_renewing();
            // The port stays open meanwhile, or no buyer could end its run early.
            server.start_draining();
            server.drained().await;
            self.debtors.save(&server).await;
            drop(close);
        };
        tokio::join!(serving, closing);
        Ok(())
    }

    /// Posts no offer until an order is known to get through.
    async fn open(
        &self,
        reception: &Reception,
        provider: Provider,
        speeds: Speeds,
    ) -> anyhow::Result<Server> {
        let outbox = FileOutbox::open(self.outbox.clone())
            .with_context(|| format!("cannot write in {}; check --data", self.outbox.display()))?;
        let usual = Limits::for_model(&self.manifest);
        let config = Config {
            client: self.client.apart(),
            manifest: self.manifest.clone(),
            endpoint: self.endpoint.clone(),
            runner: self.runner.clone(),
            player_runtime: self.player_runtime.clone(),
            outbox: Arc::new(outbox),
            limits: Limits {
                speeds,
                memory_bytes: Some(self.memory_bytes),
                starting_tokens: self.starting_trust.unwrap_or(usual.starting_tokens),
                ..usual
            },
            on_filing: self.meters.on_filing(self.hooks.clone()),
        };
        if self.checks_endpoint {
            let offer = provider.offer(&config);
            reception.check(self.client.cluster(), self.provider.identity.key(), &offer).await?;
        }
        Ok(Server::open_confined(config, provider, self.confinement).await?)
    }
}

/// It never returns.
async fn follow_prices(server: &Server, mut asked: watch::Receiver<Asked>) {
    while asked.changed().await.is_ok() {
        if let Some(Ok(tariff)) = *asked.borrow_and_update() {
            server.reprice(tariff);
        }
    }
    pending().await
}

/// It never returns.
async fn follow_terms(server: &Server, mut terms: watch::Receiver<Economics>) {
    terms.mark_unchanged();
    while terms.changed().await.is_ok() {
        server.handle_terms(*terms.borrow_and_update());
    }
    pending().await
}

pub async fn withdraw_offer(party: &Party) {
    if let Err(refusal) = party.offer(None).await {
        tracing::warn!("cannot withdraw the offer: {refusal}");
    }
}

impl Meters {
    /// Publishes them, and makes readiness depend on the sales, on `account`, on `standing` and on any device.
    pub fn publish(probes: &Probes, account: Account, standing: Standing, engine: Engine) -> Self {
        let meters = Self {
            server: watch::Sender::new(Err("starting".to_owned())),
            receipt_seconds: Histogram::new(exponential_buckets(0.001, 2.0, 16)),
            refused_claims: Counter::default(),
            sold_credits: Counter::default(),
        };
        let help = "The prices of the answers that this process has claimed, final or not";
        probes.register("sold_credits", help, meters.sold_credits.clone());
        let help = "From a claim being ready to its receipt";
        probes.register("receipt_seconds", help, meters.receipt_seconds.clone());
        let help = "Runs that the judge would not have paid for";
        probes.register("refused_claims", help, meters.refused_claims.clone());
        let server = meters.server.subscribe();
        probes.gauge("sales", "Orders between arrival and receipt", move || {
            server.borrow().as_ref().map_or(0, Server::sales_under_way) as f64
        });
        let server = meters.server.subscribe();
        probes.ready_when(move || {
            if let Some(why) = engine.device_failure() {
                return Err(format!("defending, but not selling: {why}"));
            }
            let server = server.borrow().clone()?;
            if let Some(why) = server.why_full() {
                return Err(format!("defending, but not selling: {why}"));
            }
            if server.is_withdrawn() {
                let why = "this key has changed model, or withdrawn its offer";
                return Err(format!("defending, but not selling: {why}"));
            }
            if server.is_superseded() {
                return Err(
                    "a newer process sells under this key; stop one, or give each its own key"
                        .to_owned(),
                );
            }
            account.readiness()?;
            standing
                .obstacle()
                .map_or(Ok(()), |why| Err(format!("defending, but not selling: {why}")))
        });
        meters
    }

    fn on_filing(&self, hooks: Arc<dyn Hooks>) -> Box<dyn Fn(FilingReport<'_>) + Send + Sync> {
        let seconds = self.receipt_seconds.clone();
        let refused = self.refused_claims.clone();
        let sold = self.sold_credits.clone();
        Box::new(move |filing @ FilingReport { id, ready_at, result }| {
            hooks.handle_filing(filing);
            match result {
                Ok(receipt) => {
                    seconds.observe(ready_at.elapsed().as_secs_f64());
                    sold.inc_by(receipt.body.price.0);
                }
                Err(refusal) => {
                    tracing::warn!(%id, %refusal, "a claim was refused");
                    refused.inc();
                }
            }
        })
    }
}
