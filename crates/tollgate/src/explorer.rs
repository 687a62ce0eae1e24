//! `tollgate explorer`: web pages that show the market, its answers and their games.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use futures::FutureExt;
use tollgate_catalog::{Catalog, ModelName};
use tollgate_client::Client;
use tollgate_explorer::{Config, Explorer};
use tollgate_protocol::PartyKey;
use tonic::transport::Uri;

use crate::{account, link};

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// A model whose tokens to show as text; may be repeated. Its weights are not loaded
    #[arg(long)]
    model: Vec<ModelName>,
    /// A watcher to list by name, even before it has challenged; may be repeated
    #[arg(long, value_name = "NAME=KEY", value_parser = named_key)]
    watcher: Vec<(PartyKey, String)>,
    /// The gateway that the playground buys from, such as http://127.0.0.1:8400/v1 [default: no playground]
    #[arg(long, value_name = "URL", value_parser = plain_url)]
    gateway: Option<Uri>,
    /// Where to serve the pages
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8480")]
    listen: SocketAddr,
    /// Where to serve /livez, /readyz and /metrics
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,
}

pub fn execute(args: Args) -> anyhow::Result<()> {
    let (directory, catalog) = (link::directory(&args.cluster, None)?, Catalog::from_env());
    let tokenizer = |model: &ModelName| anyhow::Ok((model.title(), catalog.tokenizer(model)?));
    let config = Config {
        tokenizers: args.model.iter().map(tokenizer).collect::<Result<_, _>>()?,
        watchers: args.watcher.into_iter().collect(),
        gateway: args.gateway,
    };
    tollgate_node::run_probed(args.http, async |probes, stop| {
        let client = Client::follow(&directory);
        client.watch_all_replicas();
        link::publish(probes, &client, &directory);
        let pages = tollgate_node::listen(args.listen)?;

        let explorer = Explorer::start(client.clone(), config);
        let (counted, help) = (explorer.clone(), "Lookups at the judge on behalf of browsers");
        probes.counter("explorer_lookups", help, move || counted.lookups());
        probes.ready_when(move || account::readiness(&client));
        tracing::info!(address = %args.listen, "serving the explorer");
        Ok(tollgate_node::serve(pages, explorer.router(), stop).map(Ok))
    })
}

fn named_key(text: &str) -> anyhow::Result<(PartyKey, String)> {
    let (name, key) = text.rsplit_once('=').context("write it as NAME=KEY")?;
    Ok((key.parse()?, name.to_owned()))
}

fn plain_url(text: &str) -> anyhow::Result<Uri> {
    let url: Uri = text.parse()?;
    ensure!(url.scheme_str() == Some("http"), "the gateway's URL must begin with http://");
    Ok(url)
}
