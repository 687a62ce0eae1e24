//! `tollgate server`: sell answers, and defend them.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use futures::FutureExt;
use futures::future::Either;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tollgate_advocate::{Advocate, Defence, Notice, Setup, Threads, check_fitness};
use tollgate_catalog::ModelName;
use tollgate_client::{Client, Party};
use tollgate_model::Model;
use tollgate_node::{Probes, Stop};
use tollgate_player::Honest;
use tollgate_protocol::{Credits, Manifest, Status, Tariff};
use tollgate_server::{Batcher, Config, FileOutbox, Filing, Limits, Provider, Runner, Server};
use tollgate_wire::{Cluster, read_key};
use tonic::transport::server::TcpIncoming;

use crate::account::{self, Account};
use crate::party::{RETRY, load};

const CANNOT_OPEN: &str = "cannot sell; until it can, defend any pending answers with --retire";

#[derive(clap::Args)]
#[group(id = "server")]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The server's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Where it keeps claims that the judge has not acknowledged yet
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The model to sell: tiny, smollm2, 7b-shape, or the path of a GGUF file
    #[arg(long)]
    model: ModelName,
    /// What its offer calls it
    #[arg(long)]
    name: String,
    /// Where to take orders
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The URL at which buyers reach it [default: that of --listen]
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// Where to serve /livez, /readyz and /metrics
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,
    /// The stake to top up to from its balance. Each pending answer locks some of it
    #[arg(long, value_name = "CREDITS")]
    stake: u64,
    /// The price of a token of the prompt
    #[arg(long, value_name = "CREDITS", default_value_t = 1)]
    prompt_price: u64,
    /// The price of a token of the output
    #[arg(long, value_name = "CREDITS", default_value_t = 4)]
    output_price: u64,
    /// Threads for running orders, and as many for defending answers [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Memory for runs kept in case they are challenged [default: a sixteenth of all]
    #[arg(long, value_name = "MIB")]
    cache_mib: Option<u32>,
    /// Withdraw its offer and sell nothing more, but defend the answers that are still pending
    #[arg(long)]
    retire: bool,
}

/// How a server runs orders and plays its games.
pub struct Conduct {
    pub runner: Arc<dyn Runner>,
    pub setup: Setup,
}

pub fn execute(args: Args) -> anyhow::Result<()> {
    run(args, |_, honest| honest)
}

/// Runs a server whose conduct is whatever `adapt` makes of the honest one.
pub fn run(args: Args, adapt: impl FnOnce(&Arc<Model>, Conduct) -> Conduct) -> anyhow::Result<()> {
    let (cluster, provider, endpoint) =
        (Cluster::read(&args.cluster)?, args.provider()?, args.endpoint()?);
    let outbox = FileOutbox::open(args.data.join("outbox"))
        .with_context(|| format!("cannot write in {}", args.data.display()))?;
    tollgate_node::run_probed(args.http, async |probes, stop| {
        let client = Client::connect(&cluster);
        let party = client.party(provider.identity.clone());
        let account = Account::publish(probes, &client, party.key());
        let orders =
            TcpIncoming::from(tollgate_node::listen(args.listen).await?).with_nodelay(Some(true));

        let (model, manifest) = load(&client, args.model.clone()).await?;
        let Conduct { runner, setup } = adapt(&model, args.honest(&model, &manifest)?);
        // Deadlines on earlier answers are running, so defence starts before anything can fail.
        let advocate = Advocate::defend(&client, vec![party.clone()], setup);
        publish_defence(probes, &advocate);
        if args.retire {
            retire(&party, probes).await?;
            return Ok(Either::Left(stop.map(move |()| drop(advocate)).map(Ok)));
        }
        wait_until_fit(&model, &manifest).await;
        let config = Config {
            client,
            limits: Limits::for_model(&manifest),
            outbox: Arc::new(outbox),
            on_filing: publish_filings(probes),
            manifest,
            endpoint,
            runner,
            advocate,
        };
        let server = Server::open(config, vec![provider]).await.context(CANNOT_OPEN)?;
        publish_sales(probes, &server, account);
        tracing::info!(key = %party.key(), model = %args.model, address = %args.listen, "selling");
        Ok(Either::Right(sell(server, orders, stop)))
    })
}

async fn retire(party: &Party, probes: &Probes) -> anyhow::Result<()> {
    party.offer(None).await?;
    tracing::info!(key = %party.key(), "retired: defending, and not selling");
    let client = party.client().clone();
    probes.ready_when(move || account::readiness(&client));
    Ok(())
}

async fn wait_until_fit(model: &Arc<Model>, manifest: &Manifest) {
    while let Err(unfit) = check_fitness(model, manifest) {
        tracing::warn!("defending, but not selling: {unfit}");
        tokio::time::sleep(RETRY).await;
    }
}

async fn sell(server: Server, orders: TcpIncoming, stop: Stop) -> anyhow::Result<()> {
    let service = tollgate_wire::market::service(Arc::new(server.clone()));
    tollgate_wire::server().serve_with_incoming_shutdown(service, orders, stop).await?;
    server.drained().await;
    Ok(())
}

impl Args {
    fn provider(&self) -> anyhow::Result<Provider> {
        let (prompt_token, output_token) = (Credits(self.prompt_price), Credits(self.output_price));
        Ok(Provider {
            identity: read_key(&self.key)?,
            name: self.name.clone(),
            tariff: Tariff { prompt_token, output_token },
            stake: Credits(self.stake),
        })
    }

    fn endpoint(&self) -> anyhow::Result<String> {
        let is_reachable = !self.listen.ip().is_unspecified() && self.listen.port() != 0;
        let default = is_reachable.then(|| format!("http://{}", self.listen));
        self.endpoint.clone().or(default).context("buyers cannot dial --listen; give --endpoint")
    }

    fn honest(&self, model: &Arc<Model>, manifest: &Manifest) -> anyhow::Result<Conduct> {
        let threads = self.threads.map_or_else(std::thread::available_parallelism, Ok)?;
        let setup = Setup {
            workers: Arc::new(Threads::new(threads)),
            notify: Arc::new(log),
            ..Setup::new(manifest.clone(), Arc::new(Honest(model.clone())))
                .with_cache(self.cache_mib)
        };
        Ok(Conduct { runner: Arc::new(Batcher::new(model, manifest.floor, threads)), setup })
    }
}

fn log(notice: Notice) {
    match notice {
        Notice::Settled(answer, Status::Overturned(by)) => {
            tracing::warn!(%answer, %by, "overturned")
        }
        Notice::Refused(answer, _, refusal) => {
            tracing::warn!(%answer, %refusal, "a move was refused")
        }
        _ => {}
    }
}

fn publish_defence(probes: &Probes, advocate: &Advocate<Defence>) {
    let stats = || {
        let advocate = advocate.clone();
        move || advocate.stats()
    };
    let (replays, backlog, open, cached) = (stats(), stats(), stats(), stats());
    probes.counter("replays", "Runs re-executed for a game", move || replays().replays);
    probes.gauge("moves_owed", "Moves yet to be worked out", move || backlog().backlog as f64);
    probes.gauge("disputed_answers", "Answers with open games", move || open().open_answers as f64);
    probes
        .gauge("cached_bytes", "Memory held by cached runs", move || cached().cached_bytes as f64);
}

fn publish_sales(probes: &Probes, server: &Server, account: Account) {
    let server = server.clone();
    probes.gauge("sales", "Orders between arrival and receipt", move || {
        server.sales_under_way() as f64
    });
    account.refresh();
    probes.ready_when(move || account.readiness());
}

fn publish_filings(probes: &Probes) -> Box<dyn Fn(Filing<'_>) + Send + Sync> {
    let (seconds, refused) =
        (Histogram::new(exponential_buckets(0.001, 2.0, 16)), <Counter>::default());
    probes.register("receipt_seconds", "From a claim being ready to its receipt", seconds.clone());
    probes.register(
        "refused_claims",
        "Runs that the judge would not have paid for",
        refused.clone(),
    );
    Box::new(move |Filing { id, ready_at, result }| match result {
        Ok(_) => seconds.observe(ready_at.elapsed().as_secs_f64()),
        Err(refusal) => {
            tracing::warn!(%id, %refusal, "a claim was refused");
            refused.inc();
        }
    })
}
