//! `tollgate explorer`: web pages that show the market, its answers and their games.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use futures::FutureExt;
use tollgate_explorer::{Config, Explorer};
use tollgate_model_import::{Catalog, ModelName};
use tollgate_protocol::PartyKey;
use tonic::transport::Uri;

/// Strangers set how much an explorer works, so it gives way to its mirror on their machine.
const NICENESS: i32 = 10;

#[derive(clap::Args)]
pub struct Args {
    /// The data directory of a mirror on this machine, whose archive it reads
    #[arg(long, value_name = "DIR")]
    mirror: PathBuf,
    // Shows tokens as text, and runs overturned answers again; that gain was not measured. It is
    // off by default because it needs the model's file. Name each model that this machine has. No
    // journal entry covers this flag; see docs/operate.md.
    /// A model whose tokens to show as text, and whose overturned answers to run again; may be repeated
    #[arg(long)]
    model: Vec<ModelName>,
    /// A name to show for a watcher; may be repeated
    #[arg(long, value_name = "NAME=KEY", value_parser = named_key)]
    watcher: Vec<(PartyKey, String)>,
    // Adds the playground, where visitors buy with their own API keys; there is no gain to measure.
    // It is off by default because it needs a gateway. Turn it on to let visitors try the market.
    // See journal/decisions/explorer.md.
    /// A gateway as browsers reach it, such as http://127.0.0.1:8400/v1. The playground buys there, and buyers
    /// read their own answers there [default: neither]
    #[arg(long, value_name = "URL", value_parser = web_url)]
    gateway: Option<Uri>,
    /// Where to serve the pages
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8480")]
    listen: SocketAddr,
    /// Where to serve /livez, /readyz and /metrics
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,
}

pub fn execute(args: Args) -> anyhow::Result<()> {
    // Threads inherit it, so it comes before any is started. It fails only if the priority is lower already.
    _ = rustix::process::setpriority_process(None, NICENESS);
    let catalog = Catalog::from_env();
    let open =
        |name: &ModelName| anyhow::Ok((catalog.model(name)?.into(), catalog.tokenizer(name)?));
    let mut models = Vec::new();
    for name in &args.model {
        // It asks no judge which meaning a name has here, so it opens each that it can.
        let legacy = Some(name.before_the_hub()).filter(|legacy| legacy != name);
        let legacy = legacy.and_then(|legacy| open(&legacy).ok());
        match open(name) {
            Err(error) if legacy.is_none() => return Err(error),
            current => models.extend(current.into_iter().chain(legacy)),
        }
    }
    let config = Config {
        mirror: args.mirror,
        models,
        watchers: args.watcher.into_iter().collect(),
        gateway: args.gateway,
    };
    tollgate_service::run_probed(args.http, async |probes, stop| {
        let pages = tollgate_service::listen(args.listen)?;
        let explorer = Explorer::new(config);
        let probed = explorer.clone();
        probes.ready_when(move || probed.readiness());
        tracing::info!(address = %args.listen, "serving the explorer");
        Ok(tollgate_service::serve(pages, explorer.router(), stop).map(Ok))
    })
}

fn named_key(text: &str) -> anyhow::Result<(PartyKey, String)> {
    let (name, key) = text.rsplit_once('=').context("write it as NAME=KEY")?;
    Ok((key.parse()?, name.to_owned()))
}

fn web_url(text: &str) -> anyhow::Result<Uri> {
    let url: Uri = text.parse()?;
    ensure!(
        matches!(url.scheme_str(), Some("http" | "https")),
        "the gateway's URL must begin with http:// or https://"
    );
    Ok(url)
}
