//! `tollgate server`: sell answers, and defend them.

mod debtors;
mod endpoint;
mod hooks;
mod prices;
mod sales;
mod standing;

use std::future::pending;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::FutureExt;
use futures::future::try_join;
use tokio::sync::mpsc;
use tollgate_client::Party;
use tollgate_model::Engine;
use tollgate_model_import::ModelName;
use tollgate_party::account::{self, Account, Part};
use tollgate_party::device::Hardware;
use tollgate_party::link;
use tollgate_party::obligations::Obligations;
use tollgate_party::rough_span;
use tollgate_party::soundness::Soundness;
use tollgate_party::startup::{RETRY, load, wait};
use tollgate_player_runtime::{Notice, PlayerRuntime, Setup, sales_bytes};
use tollgate_protocol::{
    AnswerNo, AnswerRef, By, Credits, Identity, LogTime, PartyKey, Refusal, Root, Side, Status,
    Tariff,
};
use tollgate_service::Probes;
use tollgate_wire::read_key;

use self::endpoint::Endpoint;
pub use self::hooks::{Conduct, Hooks};
use self::prices::PriceFile;
pub use self::prices::Prices;
use self::sales::{Meters, Sales, withdraw_offer};
use self::standing::Standing;
use crate::batcher::Batcher;
use crate::claimant::Claimant;
use crate::config::OpenError;
use crate::filing::{file_left_over, last_on_another_model};
use crate::listing::Confinement;
use crate::outbox::FileOutbox;
use crate::provider::Provider;

/// A server's settings.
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
    /// The model to sell: tiny, micro, smollm2, gemma3, 7b-shape, hf:ORG/NAME, a folder of safetensors, or a GGUF file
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
    endpoint: Option<Endpoint>,
    // Lets a server sell though it cannot reach its own endpoint. It is off by default, since a server
    // that nobody can reach would say that it is selling. Turn it on behind a router that does not loop
    // back, or a balancer that waits for /readyz. See journal/decisions/claiming-what-was-accepted.md.
    /// Start without checking that an order sent to --endpoint arrives at --listen
    #[arg(long)]
    skip_endpoint_check: bool,
    /// Where to serve /livez, /readyz and /metrics
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,
    /// The stake to top up to from its balance. Each pending answer locks some of it
    #[arg(long, value_name = "CREDITS")]
    stake: u64,
    #[command(flatten)]
    #[expect(missing_docs, reason = "clap would show it as the command's description")]
    pub prices: Prices,
    /// How many percent to take off the price of the prompt's tokens that are cached from an earlier order
    #[arg(long, value_name = "PERCENT", default_value_t = 90, value_parser = clap::value_parser!(u8).range(..=100))]
    cache_discount: u8,
    /// A TOML file whose prompt_price and output_price go before the flags. SIGHUP reads it again
    #[arg(long, value_name = "FILE")]
    price_file: Option<PathBuf>,
    #[command(flatten)]
    hardware: Hardware,
    /// Memory for the runs on sale [default: a quarter of the machine's, or what games leave of a GPU's]
    #[arg(long, value_name = "MIB")]
    sales_mib: Option<u32>,
    /// How many tokens a new user may have on order at once, if that is more than one order. This is what a user
    /// who never pays can take [default: four contexts, or 65536 if that is more]
    #[arg(long, value_name = "TOKENS")]
    starting_trust: Option<u64>,
    // A standby saves a lost server's right answers: all 330 became final in one run of
    // `lost-server.json`. It is off by default because it needs a second machine and key. Name one
    // if the server may be away for longer than its allowance. See journal/decisions/standbys.md.
    /// The key of a `tollgate standby` that defends its answers if it is lost [default: none]
    #[arg(long, value_name = "KEY")]
    standby: Option<PartyKey>,
    // Lets a server leave without abandoning its pending answers; there is no gain to measure. It
    // is off by default because the server then sells nothing. Turn it on before stopping for good,
    // or before changing the model. See journal/decisions/obligations.md.
    /// Withdraw its offer and sell nothing more, but defend the answers that are still pending
    #[arg(long)]
    retire: bool,
}

/// Runs a server until it is stopped.
pub fn run(args: Args, hooks: Arc<dyn Hooks>) -> anyhow::Result<()> {
    let directory = link::directory(&args.cluster, Some(&args.data))?;
    let (identity, endpoint) = (read_key(&args.key)?, args.endpoint()?);
    let directory = directory.as_party(&identity);
    tollgate_service::run_probed(args.http, async |probes, stop| {
        let price_file =
            args.price_file.clone().map(|it| PriceFile::new(it, args.prices)).transpose()?;
        hooks.clone().start(probes);
        let client = hooks.connect(&directory);
        link::restart_at_a_restore(&client, stop.clone());
        link::publish(probes, &client, &directory);
        let party = client.party(identity.clone());
        let account = Account::publish(probes, &client, party.key(), Part::Server);
        let (model, manifest) =
            load(&client, args.model.clone(), (party.key(), Side::Server)).await?;
        let obligations =
            Obligations { client: client.clone(), key: party.key(), side: Side::Server };
        obligations.check(&manifest, args.retire).await?;

        let has_pending_moves = async || obligations.open().await.is_some();
        let (engine, setup) = args
            .hardware
            .for_sales(&model)
            .open(model.clone(), &manifest, has_pending_moves, probes)
            .await?;

        // Deadlines on earlier answers are running, so defence starts before anything can fail or hang.
        let Conduct { runner, mut setup, speeds, cheats } =
            hooks.adapt_server(&client, &engine, honest(&engine, setup));
        let (soundness, (fallen, falls)) = (Arc::<Soundness>::default(), mpsc::unbounded_channel());
        if !cheats {
            setup.notify = Arc::new(listener(soundness.clone(), fallen));
        }
        let player_runtime = PlayerRuntime::defend(&client, vec![party.clone()], setup);
        publish_defence(probes, &player_runtime);
        let outbox = open_outbox(args.outbox(), probes).await;
        if let Some(outbox) = &outbox {
            check_outbox(outbox, &obligations, manifest.root()).await?;
        }
        // Once the key has retired, the judge takes no claim from it.
        if let Some(outbox) = outbox.filter(|_| args.retire) {
            let claimant = Claimant { party: party.clone(), target_stake: Credits(args.stake) };
            file_left_over(&outbox, &[claimant], &manifest).await;
        }
        // A restore may have undone its account. A key with none has nothing to defend.
        while !args.retire && client.account(party.key()).await.is_none() {
            wait(probes, OpenError::NoAccount(party.key()).to_string()).await;
        }
        let process = party.start_process().await.unwrap_or(0);
        // A claim of the key's last process may have been on its way at the first check.
        let sold = (!args.retire).then(|| manifest.root());
        let confined_at =
            party.confine(sold).await.context("cannot shut out the last process's claims")?;
        obligations.check(&manifest, args.retire).await?;
        match party.name_standby(args.standby).await {
            // The sales name it once they have staked.
            Err(Refusal::NotBonded { .. }) if !args.retire => {}
            named => named.context("cannot name the standby")?,
        }
        let overview = client.overview().await;
        tokio::spawn(blame(party.clone(), overview.now, falls, soundness.clone()));
        let tariff = args.prices.tariff(overview.terms, &manifest);
        let standing = Standing::follow(&client, party.key(), &manifest, overview.terms);
        let asked = args.prices.follow(price_file, &standing.terms, &manifest);
        let provider = args.provider(identity, tariff);
        let sales = (!args.retire).then(|| Sales {
            meters: Meters::publish(probes, account.clone(), standing.clone(), engine.clone()),
            terms: standing.terms,
            player_runtime: player_runtime.clone(),
            listen: args.listen,
            outbox: args.outbox(),
            debtors: debtors::Debtors(args.data.join("debtors.json")),
            memory_bytes: args.sales_mib.map_or(sales_bytes(&engine), |mib| (mib as usize) << 20),
            starting_trust: args.starting_trust,
            checks_endpoint: args.endpoint.is_some() && !args.skip_endpoint_check,
            client,
            provider,
            asked,
            engine,
            manifest,
            runner,
            account,
            endpoint,
            confinement: Confinement { process, version: confined_at, standby: args.standby },
            speeds,
            soundness: soundness.clone(),
            hooks,
        });
        let probes = probes.clone();
        Ok(async move {
            let _defending = player_runtime;
            let work = async {
                match sales {
                    Some(sales) => sales.run(&party, &obligations, stop.clone()).await,
                    None => tokio::select! {
                        () = stop.clone() => Ok(()),
                        () = retire(&party, &obligations, &probes) => Ok(()),
                    },
                }
            };
            let result = tokio::select! {
                result = try_join(work, obligations.warn_at(stop.clone()).map(Ok)) => result.map(drop),
                error = soundness.guard(model) => Err(error),
            };
            party.stop_process().await;
            result
        })
    })
}

/// An outbox that cannot be opened is reported by the sales, since it must not stop the defence. If its disk
/// hangs, the probes say what the server is waiting for.
async fn open_outbox(path: PathBuf, probes: &Probes) -> Option<FileOutbox> {
    let why = format!("defending, and reading {} before it sells", path.display());
    probes.ready_when(move || Err(why.clone()));
    tokio::task::spawn_blocking(|| FileOutbox::open(path).ok()).await.ok()?
}

/// Refuses a change of model while the outbox has a finished run on the old one, which could then never be
/// claimed. A key with answers to defend starts all the same.
async fn check_outbox(
    outbox: &FileOutbox,
    obligations: &Obligations,
    model: Root,
) -> anyhow::Result<()> {
    let Some(order) =
        last_on_another_model(outbox, obligations.client.cluster(), obligations.key, model).await
    else {
        return Ok(());
    };
    let left_ms = order.expires_at.since(obligations.client.overview().await.now);
    ensure!(
        left_ms == 0 || obligations.is_any_open().await,
        "refusing to change --model: the outbox has a finished run on model {:.16} that is not yet \
         claimed. Start with that model and --retire, or give the run up by waiting {}",
        order.model,
        rough_span(left_ms)
    );
    Ok(())
}

/// Withdraws the offer, and says when the server may be stopped for good. It never returns.
async fn retire(party: &Party, obligations: &Obligations, probes: &Probes) {
    withdraw_offer(party).await;
    tracing::info!(key = %party.key(), "retired: defending, and not selling");
    let client = party.client().clone();
    probes.ready_when(move || account::readiness(&client));
    while obligations.open().await.is_some() {
        tokio::time::sleep(RETRY).await;
    }
    tracing::info!("every answer is settled; this server can be stopped, or given another model");
    pending().await
}

impl Args {
    fn provider(&self, identity: Identity, tariff: Tariff) -> Provider {
        let Self { cache_discount, stake, .. } = *self;
        Provider {
            identity,
            name: self.name.clone(),
            tariff,
            cache_discount,
            stake: Credits(stake),
        }
    }

    fn outbox(&self) -> PathBuf {
        self.data.join("outbox")
    }

    fn endpoint(&self) -> anyhow::Result<String> {
        let is_reachable = !self.listen.ip().is_unspecified() && self.listen.port() != 0;
        let default = is_reachable.then(|| format!("http://{}", self.listen));
        let given = self.endpoint.as_ref().map(Endpoint::to_string);
        given.or(default).context("buyers cannot dial --listen; give --endpoint")
    }
}

fn honest(engine: &Engine, setup: Setup) -> Conduct {
    let runner = Arc::new(Batcher::new(engine, setup.manifest.floor, setup.workers.count()));
    Conduct { runner, setup: Setup { notify: Arc::new(log), ..setup }, speeds: None, cheats: false }
}

/// Logs, has the weights hashed after any loss, and passes on the answers that have `fallen` on a step.
fn listener(soundness: Arc<Soundness>, fallen: mpsc::UnboundedSender<AnswerNo>) -> impl Fn(Notice) {
    move |notice| {
        if let Notice::Settled(answer, Status::Overturned(by)) = notice {
            soundness.doubt();
            if by == By::Step {
                _ = fallen.send(answer);
            }
        }
        log(notice);
    }
}

/// Condemns this machine for an answer that `falls` on a step, unless that was claimed before it
/// `started`, or a lying standby can have taken it over.
async fn blame(
    party: Party,
    started: LogTime,
    mut falls: mpsc::UnboundedReceiver<AnswerNo>,
    soundness: Arc<Soundness>,
) {
    let client = party.client();
    let half_ms = client.genesis().settings.allowance_ms / 2;
    while let Some(answer) = falls.recv().await {
        let (view, account) =
            tokio::join!(client.answer(AnswerRef::No(answer)), client.account(party.key()));
        let was_covered =
            account.is_some_and(|it| it.standby.is_some() && it.allowance_ms <= half_ms);
        if view.is_some_and(|view| view.receipt.claimed_at >= started) && !was_covered {
            return soundness.condemn(&format!("answer {answer} was overturned on a step"));
        }
    }
}

pub(crate) fn log(notice: Notice) {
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

pub(crate) fn publish_defence<D: 'static>(probes: &Probes, player_runtime: &PlayerRuntime<D>) {
    let stats = || {
        let player_runtime = player_runtime.clone();
        move || player_runtime.stats()
    };
    let (replays, backlog, open, cached) = (stats(), stats(), stats(), stats());
    probes.counter("replays", "Runs re-executed for a game", move || replays().replays);
    probes.gauge("moves_owed", "Moves yet to be worked out", move || backlog().backlog as f64);
    probes.gauge("disputed_answers", "Answers with open games", move || open().open_answers as f64);
    probes
        .gauge("cached_bytes", "Memory held by cached runs", move || cached().cached_bytes as f64);
}
