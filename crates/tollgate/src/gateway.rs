//! `tollgate gateway`: the OpenAI API, on behalf of some users.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tollgate_client::Client;
use tollgate_gateway::buyer::{Buyer, Failure};
use tollgate_gateway::openai::{Config, Gateway, Observer};
use tollgate_model_import::{Catalog, ModelName};
use tollgate_protocol::{Credits, Economics, Identity, Manifest, Speed, Tariff};
use tollgate_service::Probes;
use tollgate_wire::market::{Connections, Network, Reach};
use tollgate_wire::{check_secret, read_key};

use crate::{account, link};

const NO_SERVER: &str =
    "no server offers the model and answers; one at a private address needs --allow-network";

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// A JSON object that maps each API key to the key file of the user who pays
    #[arg(long, value_name = "FILE")]
    api_keys: PathBuf,
    // In one set of floods, a bonded party's slowest acknowledgement was 512 ms, and a client with
    // no ticket waited from 0.3 s to over 10 (journal/bonded-parties-first.md). The gain over a
    // user's ticket, which is the default, was not measured (journal/bug-W11-buyer-kept-out.md). It
    // is off by default because it needs a stake. Turn it on if strangers can reach the judge.
    /// A key with a stake. Replicas then serve the gateway ahead of strangers, whose floods would slow it,
    /// and log time waits for its contradictions [default: one of its users' keys]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The model to offer: tiny, smollm2, gemma3, 7b-shape, or the path of a GGUF file
    #[arg(long)]
    model: ModelName,
    /// What the judge calls it, if the operator registered it with --name
    #[arg(long)]
    name: Option<String>,
    /// The most that a server may ask for a token [default: 20 times the least that the judge lists]
    #[arg(long, value_name = "CREDITS")]
    max_price: Option<u64>,
    // Lets the gateway buy from servers on a private network; there is no gain to measure. It is
    // off by default because any server could otherwise have the gateway dial into the buyer's
    // network. Name only the networks where your servers are. The nearest journal entry is
    // journal/routing.md; the reason is attack 25 in testing/attacks.md.
    /// Private networks in which servers may be dialled, such as 10.0.0.0/8,fd00::/8 [default: none,
    /// or loopback if all the replicas are there]
    #[arg(long, value_name = "CIDR", value_delimiter = ',')]
    allow_network: Vec<Network>,
    /// How long a request with "audit": true waits for its audit
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
    audit_timeout: Duration,
    /// Where to serve the API, under /v1
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8400")]
    listen: SocketAddr,
    /// Where to serve /livez, /readyz and /metrics
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,
}

/// What an API keys file holds. Paths are relative to the file.
pub type ApiKeys = BTreeMap<String, PathBuf>;

/// The most that the gateway pays. By default that is about ten times a server's default tariff.
fn ceiling(max_price: Option<u64>, terms: Economics, manifest: &Manifest) -> Tariff {
    let least = tollgate_rules::least_tariff(terms, manifest, Speed::new(u64::MAX));
    let most = |least: Credits| max_price.map_or(least.max(Credits(1)).times(20), Credits);
    Tariff { prompt_token: most(least.prompt_token), output_token: most(least.output_token) }
}

pub fn execute(args: Args) -> anyhow::Result<()> {
    let (directory, users) = (link::directory(&args.cluster, None)?, read_users(&args.api_keys)?);
    // A user's account is enough to keep it out of the line in which addresses wait.
    let owner =
        args.key.as_deref().map(read_key).transpose()?.or_else(|| users.values().next().cloned());
    let directory = owner.map(|owner| directory.as_party(&owner)).unwrap_or(directory);
    // A gateway has no weights and so no root. The name says which model to buy, and that model's
    // manifest says which tokenizer is its own.
    let tokenizer = Catalog::from_env().tokenizer(&args.model)?;
    let title = args.name.clone().unwrap_or_else(|| args.model.title());
    tollgate_service::run_probed(args.http, async |probes, stop| {
        let client = Client::follow(&directory);
        link::restart_at_a_restore(&client, stop.clone());
        link::publish(probes, &client, &directory);
        let api = tollgate_service::listen(args.listen)?;
        let manifest = client.models().await.into_iter().find(|manifest| manifest.name == title);
        let manifest = manifest.with_context(|| format!("ask the operator to register {title}"))?;
        ensure!(
            manifest.tokenizer == Some(tokenizer.digest()),
            "the judge's {title} has another tokenizer or chat template; \
             use the file that the operator registered"
        );
        let reach = Reach::for_cluster(&directory.cluster(), args.allow_network.clone());
        let ceiling = ceiling(args.max_price, client.overview().await.terms, &manifest);
        let buyer = Buyer::new(client.clone(), Arc::new(Connections::new(reach)), manifest);
        let (seed, on_purchase) = (tollgate_wire::random(), publish_purchases(probes));
        let gateway = Gateway::open(
            client.clone(),
            Config {
                buyer,
                tokenizer,
                users,
                ceiling,
                audit_timeout: args.audit_timeout,
                seed,
                on_purchase,
            },
        )
        .await;

        // Only one gateway at a time can listen at an address.
        let remember = || {
            let folder =
                Catalog::from_env().cache()?.join("gateways").join(args.listen.to_string());
            gateway.remember_in(folder.clone()).with_context(|| folder.display().to_string())
        };
        if let Err(error) = remember() {
            tracing::warn!(
                "a restart will forget unfinished purchases, and their signed tokens: {error:#}"
            );
        }

        let (busy, counted, known) = (gateway.clone(), gateway.clone(), gateway.clone());
        probes.gauge("servers", "Servers that offer the model and answer", move || {
            counted.servers() as f64
        });
        let staffed = gateway.clone();
        probes.gauge("auditors", "Seats for the model's audits", move || staffed.auditors().into());
        probes.gauge("requests", "Requests under way", move || busy.requests() as f64);
        probes.ready_when(move || {
            account::readiness(&client)?;
            (known.servers() > 0).then_some(()).ok_or(NO_SERVER.to_owned())
        });
        tracing::info!(model = title, address = %args.listen, "serving the OpenAI API");
        let router = gateway.clone().router();
        Ok(tollgate_service::serve(api, router, stop.map(move |()| gateway.wind_down())).map(Ok))
    })
}

pub fn read_api_keys(path: &Path) -> anyhow::Result<ApiKeys> {
    check_secret(path)?;
    let text = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    // The parser's own message could quote a key.
    serde_json::from_slice(&text).ok().with_context(|| {
        format!(r#"{} must be a JSON object such as {{"sk-secret": "user.key"}}"#, path.display())
    })
}

fn read_users(path: &Path) -> anyhow::Result<BTreeMap<String, Identity>> {
    let dir = path.parent().unwrap_or(path);
    let user = |(api_key, file)| Ok((api_key, read_key(&dir.join(file))?));
    read_api_keys(path)?.into_iter().map(user).collect()
}

fn publish_purchases(probes: &Probes) -> Observer {
    let purchases = Family::<[(&str, &str); 1], Counter>::default();
    probes.register("purchases", "Purchases, by how they ended", purchases.clone());
    // An alert cannot see a counter rise unless it was there, at zero, before.
    purchases.get_or_create(&[("outcome", "cheated")]).inc_by(0);
    Box::new(move |result| {
        let outcome = match result {
            Ok(_) => "bought",
            Err(Failure::Declined(_) | Failure::Spent { .. }) => "declined",
            Err(Failure::Unserved | Failure::JudgeAway) => "unserved",
            Err(Failure::NoAuditor | Failure::AuditOverdue { .. } | Failure::Unaudited { .. }) => {
                "unaudited"
            }
            Err(
                Failure::Contradicted
                | Failure::Overturned
                | Failure::Diverged
                | Failure::Challenged { .. },
            ) => "cheated",
        };
        purchases.get_or_create(&[("outcome", outcome)]).inc();
    })
}
