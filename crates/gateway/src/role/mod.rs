//! `tollgate gateway`: the OpenAI API, on behalf of some users.

mod data;
mod metrics;
mod models;
mod tls;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::http::Uri;
use futures::FutureExt;
use tokio::signal::unix::{SignalKind, signal};
use tollgate_client::Client;
use tollgate_listener::{CONNECTION_BYTES, MemoryBudget, http};
use tollgate_model_import::{Catalog, ModelName};
use tollgate_party::link;
use tollgate_service::PUBLIC_ROOM_BYTES;
use tollgate_wire::market::{Connections, Network, Reach};
use tollgate_wire::read_key;

use self::data::{default_folders, last_default_folders, named_folders};
use self::models::WantedModel;
use self::tls::{Certificate, Files};
use crate::api_keys::ApiKeys;
use crate::books::{Books, DatabaseUrl, Webhook};
use crate::openai::{Config, Gateway, port_capacity};

/// A gateway's settings.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// A JSON object that maps each API key to the key file of the user who pays. Changes apply at once
    #[arg(long, value_name = "FILE")]
    api_keys: PathBuf,
    /// Where to keep the books: what each API key has bought and spent. Gateways of one host may share them
    /// [default: $STATE_DIRECTORY, or a directory in tollgate under $XDG_STATE_HOME or ~/.local/state]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    // Lets gateways on several hosts share limits and retries, and lets the books outlive a host. It is
    // off by default because it needs a database within a millisecond or two. Turn it on for a second
    // host. See journal/decisions/books-in-postgresql.md.
    /// Keep the books in PostgreSQL, where gateways on any hosts may share them: postgresql://USER@HOST/NAME.
    /// It takes over those in --data. The password may be in $PGPASSWORD
    #[arg(long, value_name = "URL", env = "TOLLGATE_DATABASE", hide_env_values = true)]
    database: Option<String>,
    // In one set of floods, a bonded party's slowest acknowledgement was 512 ms, and a client with
    // no ticket waited from 0.3 s to over 10 (journal/decisions/bonded-parties-first.md). The gain over a
    // user's ticket, which is the default, was not measured (journal/bugs/bug-W11-buyer-kept-out.md). It
    // is off by default because it needs a stake. Turn it on if strangers can reach the judge.
    /// A key with a stake. Replicas then serve the gateway ahead of strangers, whose floods would slow it,
    /// and log time waits for its contradictions [default: one of its users' keys]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// A model to offer. Repeat it for more: tiny, micro, smollm2, gemma3, 7b-shape, hf:ORG/NAME, a folder of safetensors, or a GGUF file
    #[arg(long, required = true)]
    model: Vec<ModelName>,
    /// What the judge calls it, if the operator registered it with --name. Give one for each --model
    #[arg(long)]
    name: Vec<String>,
    /// The most that a server may ask for a token. Give one for all models, or one for each
    /// [default: 20 times the least that the judge lists]
    #[arg(long, value_name = "CREDITS")]
    max_price: Vec<u64>,
    // Lets the gateway buy from servers on a private network; there is no gain to measure. It is
    // off by default because any server could otherwise have the gateway dial into the buyer's
    // network. Name only the networks where your servers are. The nearest journal entry is
    // journal/decisions/routing.md; the reason is attack 25 in testing/attacks.md.
    /// Private networks in which servers may be dialled, such as 10.0.0.0/8,fd00::/8 [default: none,
    /// or loopback if all the replicas are there]
    #[arg(long, value_name = "CIDR", value_delimiter = ',')]
    allow_network: Vec<Network>,
    /// How long a request with "audit": true waits for its audit
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = some_time)]
    audit_timeout: Duration,
    // Lets a buyer fetch a proof after the judge has dropped the tokens. It is off by default, since it puts
    // prompts in the books, at about 9 bytes a token, and reads the judge seven times for each answer. Turn it on
    // if answers may be questioned later. See journal/decisions/lasting-proofs.md.
    /// Keep each answer's proof, with its prompt, in the books for so long, such as 90d [default: only those that are published]
    #[arg(long, value_name = "DURATION", value_parser = some_time)]
    keep_proofs: Option<Duration>,
    /// Where to serve the API, under /v1
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8400")]
    listen: SocketAddr,
    /// Serve the API under TLS, with this chain of certificates in PEM. SIGHUP reads it again
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    // Tells a program of an overturned answer, which it would otherwise find by polling. It is off by
    // default because it needs a receiver. Turn it on if you act on answers while they are pending.
    // See journal/decisions/api-keys-and-usage.md.
    /// Where to post each answer that is overturned. A private address needs --allow-network
    #[arg(long, value_name = "URL", requires = "webhook_secret")]
    webhook: Option<Uri>,
    /// The secret that signs those posts: whsec_ and then 24 bytes or more in Base64
    #[arg(long, value_name = "FILE", requires = "webhook")]
    webhook_secret: Option<PathBuf>,
    /// Where to serve /livez, /readyz and /metrics
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,
}

fn some_time(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    ensure!(!duration.is_zero(), "nothing can happen in no time; use a duration such as 2m");
    Ok(duration)
}

/// Runs a gateway until it is stopped.
pub fn run(args: Args) -> anyhow::Result<()> {
    let is_one_port = args.listen == args.http && args.listen.port() != 0;
    ensure!(!is_one_port, "--listen and --http are both {}; give each its own port", args.http);
    let wanted = WantedModel::all(&args)?;
    let (catalog, home) = (Catalog::from_env(), std::env::home_dir());
    let (cache, home) = (catalog.cache().ok(), home.as_deref());
    let variable = |name: &str| std::env::var_os(name);
    // It is read here, since a refusal by the command line's parser would show the password.
    let database =
        args.database.as_deref().filter(|it| !it.is_empty()).map(str::parse::<DatabaseUrl>);
    let database = database.transpose().context("cannot use --database")?;
    let mut folders = match args.data.clone() {
        Some(data) => named_folders(data, cache, home, args.listen, variable),
        None if database.is_some() => last_default_folders(cache, home, args.listen, variable),
        None => default_folders(cache, home, args.listen, variable)?,
    };
    folders.earlier = shared_folder().ok();
    folders.address = Some(args.listen).filter(|it| it.port() != 0);
    let directory = link::directory(&args.cluster, None)?;
    let api_keys = ApiKeys::open(&args.api_keys)?;
    // A user's account is enough to keep it out of the line in which addresses wait.
    let owner = args.key.as_deref().map(read_key).transpose()?.or_else(|| api_keys.first_user());
    let directory = owner.map(|owner| directory.as_party(&owner)).unwrap_or(directory);
    let reach = Reach::for_cluster(&directory.cluster(), args.allow_network.clone());
    let webhook = args.webhook.clone().zip(args.webhook_secret.as_deref());
    let webhook =
        webhook.map(|(url, secret)| Webhook::new(url, secret, reach.clone())).transpose()?;
    let tls_files = args.tls_cert.clone().zip(args.tls_key.clone());
    let certificate =
        tls_files.map(|(chain, key)| Certificate::open(Files { chain, key })).transpose()?;
    let mut opened = None;
    let result = tollgate_service::run_probed(args.http, async |probes, stop| {
        reload_at_sighup(api_keys.clone(), certificate.clone())?;
        let client = Client::follow(&directory);
        link::restart_at_a_restore(&client, stop.clone());
        link::publish(probes, &client, &directory);
        let tokenizers = models::tokenizers(&client, &wanted).await?;
        let api = tollgate_service::listen_within(args.listen, api_budget())?;
        let (models, awaited) = models::first(&client, wanted, tokenizers, probes).await?;
        let titles = Vec::from_iter(models.iter().map(|it| &*it.manifest.name)).join(", ");
        let books = match database {
            Some(url) => {
                tracing::info!("opening the books in {url}");
                Books::connect(url, folders.clone(), client.cluster()).await
            }
            None => {
                tracing::info!(data = %folders.data.display(), "opening the books");
                Books::open(folders.clone(), client.cluster()).await
            }
        };
        opened = Some(books.clone());
        let config = Config {
            models,
            books,
            sellers: Arc::new(Connections::new(reach)),
            users: api_keys.clone(),
            audit_timeout: args.audit_timeout,
            seed: tollgate_wire::random(),
            on_purchase: metrics::count_purchases(probes),
        };
        let gateway = Gateway::open(client.clone(), config).await;
        args.keep_proofs.inspect(|&duration| gateway.keep_proofs(duration));
        gateway.read_balances_ahead();
        gateway.take_over(&folders).await;
        webhook.into_iter().for_each(|webhook| gateway.notify(webhook.of_gateway(args.listen)));
        metrics::publish(probes, &gateway, args.model.len(), api_keys, client);
        tracing::info!(model = titles, address = %args.listen, "serving the OpenAI API");
        tokio::spawn(models::offer_rest(gateway.clone(), awaited));
        let router = gateway.clone().router();
        let settled = gateway.clone().until_settled();
        let stop = stop.map(move |()| gateway.wind_down());
        let serving = match certificate {
            Some(certificate) => {
                http::serve_tls(api, certificate.acceptor(), router, stop).left_future()
            }
            None => http::serve(api, router, stop).right_future(),
        };
        Ok(serving.then(|()| settled).map(Ok))
    });
    // Other threads may still have the gateway, and the process does not wait for those.
    opened.inspect(Books::close);
    result
}

/// Room for over 10,000 streams and their prompts, within a quarter of the machine's memory. Strangers can
/// count on no more than at any other port.
fn api_budget() -> MemoryBudget {
    let memory = sysinfo::System::new().map_or(0, |mut system| {
        system.refresh_memory();
        system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory)
    });
    let wanted = port_capacity().saturating_mul(2 * CONNECTION_BYTES).min(4 << 30);
    let bytes = wanted.min(memory as usize / 4).max(PUBLIC_ROOM_BYTES);
    MemoryBudget::for_connections(port_capacity(), bytes, PUBLIC_ROOM_BYTES / 2)
}

/// From this call on, the signal no longer kills the process.
fn reload_at_sighup(api_keys: ApiKeys, certificate: Option<Arc<Certificate>>) -> io::Result<()> {
    let mut signals = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while signals.recv().await.is_some() {
            api_keys.reload().await;
            if let Some(certificate) = certificate.clone() {
                _ = tokio::task::spawn_blocking(move || certificate.reload()).await;
            }
        }
    });
    Ok(())
}

/// Where the gateways that share a cache tell one another of their calls.
fn shared_folder() -> anyhow::Result<PathBuf> {
    Ok(Catalog::from_env().cache()?.join("gateways"))
}
