//! `tollgate mirror`: checks the judge by running its log, keeps its history, and relays its feed.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::json;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tollgate_judge_state::store::create_private_directory;
use tollgate_judge_state::{LocalHost, describe_footprint};
use tollgate_mirror::{Config, History, Mirror, Status};
use tollgate_protocol::Identity;
use tollgate_service::{Probes, in_bulkhead};
use tollgate_wire::{Directory, Judge, MirrorUrl, REQUESTS};

use crate::link;

/// A mirror that is further behind than this is not ready.
const READY_LAG_MS: u64 = 10_000;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,

    /// Where to keep the log, the state, the history and any evidence
    #[arg(long, value_name = "DIR")]
    data: PathBuf,

    /// Where to serve /livez, /readyz, /metrics and /v1/status
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,

    // Lets the mirror check the step proofs and contradictions of private answers. It is off by
    // default because anyone may run a mirror, and only the operator can admit a key. Turn it on for
    // a mirror that may hold buyers' tokens. See journal/decisions/sealed-evidence.md.
    /// The key file of an admitted reader, so that it checks every verdict. Its data then holds some tokens of
    /// disputed answers [default: none, and in a private market it lists the verdicts that it could not check]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,

    // Takes feeds off the judge. With 200 feeds at 1,000 purchases a second, the replicas used 3.21
    // cores in place of 3.57, and the mirror 0.36 in place of 0.17. It is off until an address is
    // named; no other reason is recorded. Turn it on to serve watchers' `--mirror` or other
    // mirrors' `--upstream`. See journal/decisions/mirrors.md.
    /// Where to serve the feed and the log, to watchers and other mirrors [default: nowhere]
    #[arg(long, value_name = "ADDRESS")]
    relay: Option<SocketAddr>,

    // Spares the judge sending its log to this mirror; that gain was not measured. It is off by
    // default because it needs another mirror that relays. Turn it on when several mirrors follow
    // one judge. See journal/decisions/mirrors.md, and journal/bugs/bug-C9-lying-upstream.md for what a lying
    // upstream can do.
    /// Another mirror to take the log from, as http://HOST:PORT. The judge takes its place if it lies
    /// or lags [default: take it from the judge]
    #[arg(long, value_name = "URL")]
    upstream: Option<MirrorUrl>,
}

pub fn execute(args: Args) -> anyhow::Result<()> {
    let status = Arc::new(OnceLock::new());
    tollgate_service::run_probed_with(args.http, routes(status.clone()), async |probes, stop| {
        let directory = link::directory(&args.cluster, Some(&args.data))?;
        let in_data = || format!("cannot use {}", args.data.display());
        let reader = args.key.as_deref().map(tollgate_wire::read_key).transpose()?;
        link::exit_at_other_settings(&directory);
        let (config, threads) =
            configure(&args, &directory, reader, probes).await.with_context(in_data)?;
        let mirror = Mirror::open(config).await.with_context(in_data)?;
        publish(probes, status.get_or_init(|| mirror.status()));
        if let Some(address) = args.relay {
            tokio::spawn(relay(address, mirror.relay(), directory)?);
        }
        tracing::info!(verified = mirror.status().borrow().verified, "following the judge");
        let failure = in_data();
        Ok(async move {
            let _threads = threads;
            // A mirror that a deviation has stopped stays up to say so.
            tokio::select! {
                () = stop => Ok(()),
                Err(error) = mirror.run() => Err(error).context(failure),
            }
        })
    })
}

async fn configure(
    args: &Args,
    directory: &Directory,
    reader: Option<Identity>,
    probes: &Probes,
) -> anyhow::Result<(Config, impl Send + use<>)> {
    let genesis = directory.cluster().genesis;
    if reader.is_some() {
        create_private_directory(&args.data)
            .context("with --key, the mirror's account must own it")?;
    }
    let (host, threads) = block_in_place(|| LocalHost::open(&args.data))?;
    // That has refused a second mirror. So a lock on the archive is a reader's, which rebuilds the
    // index of the write-ahead log while no mirror runs, and may be paused or starved meanwhile.
    let history = loop {
        match block_in_place(|| History::open(&args.data, &genesis)) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                let why =
                    "a reader, such as an explorer, has locked the archive; let it run, or stop it";
                crate::party::wait(probes, why.to_owned()).await;
            }
            opened => break opened?,
        }
    };
    let config = Config {
        history: Some(history.into()),
        genesis,
        is_admitted: reader.is_some(),
        judge: Arc::new(reader.map_or_else(|| directory.clone(), |it| directory.as_party(&it))),
        upstream: args.upstream.clone().map(|url| Arc::new(url) as _),
        seed: u64::from_le_bytes(tollgate_wire::random()),
        host,
        folder: Arc::new(tollgate_mirror::Directory(args.data.clone())),
    };
    Ok((config, threads))
}

/// Strangers get threads of their own, so they can neither slow the checking much nor end it.
fn relay(
    address: SocketAddr,
    mirror: Arc<dyn Judge>,
    directory: Directory,
) -> anyhow::Result<impl Future<Output = ()>> {
    drop(tollgate_service::listen(address)?);
    let threads = std::thread::available_parallelism()?.get().div_ceil(2);
    Ok(async move {
        loop {
            let service = tollgate_wire::service(mirror.clone(), directory.clone());
            let serving = async move {
                let (port, never) = (tollgate_service::listen(address)?, std::future::pending());
                tollgate_listener::http2::serve(port, service, REQUESTS, never).await;
                Ok(())
            };
            if let Err(error) = in_bulkhead("relay", threads, serving).await {
                tracing::error!("cannot relay for a moment: {error:#}");
            }
            tokio::time::sleep(crate::party::RETRY).await;
        }
    })
}

fn routes(status: Arc<OnceLock<watch::Receiver<Status>>>) -> Router {
    let describe = move || {
        let status = status.get().map(|status| status.borrow().clone());
        let described = status.map(|status| {
            let mut body = json!(status);
            body["lag_ms"] = status.lag_ms().into();
            describe_footprint(&mut body);
            Json(body)
        });
        std::future::ready(described.ok_or((StatusCode::SERVICE_UNAVAILABLE, "starting\n")))
    };
    Router::new().route("/v1/status", get(describe))
}

fn publish(probes: &Probes, status: &watch::Receiver<Status>) {
    let gauge = |name, help, read: fn(&Status) -> f64| {
        let status = status.clone();
        probes.gauge(name, help, move || read(&status.borrow()));
    };
    gauge("mirror_verified_entries", "The last entry verified", |it| it.verified as f64);
    gauge("mirror_skipped_entries", "Entries that it took a snapshot for", |it| it.skipped as f64);
    gauge(
        "mirror_missed_texts",
        "Public texts that the judge dropped before it fetched them",
        |it| it.texts_missed as f64,
    );
    gauge("mirror_unchecked_verdicts", "Verdicts whose evidence was withheld from it", |it| {
        it.unchecked_verdicts as f64
    });
    gauge("mirror_lag_seconds", "Log time that is signed and not yet verified", |it| {
        it.lag_ms() as f64 / 1e3
    });
    gauge("mirror_deviants", "Replicas that have signed something wrong", |it| {
        it.deviants.len() as f64
    });
    gauge("mirror_stopped", "1 once a quorum has", |it| u8::from(it.stopped).into());
    let status = status.clone();
    probes.ready_when(move || match &*status.borrow() {
        Status { restored: true, .. } => Err(format!("stopped. {}", Status::RESTORED)),
        Status { stopped: true, deviation: Some(deviation), .. } => {
            Err(format!("stopped. {}", deviation.finding))
        }
        Status { signed: 0, .. } | Status { verified: 0, .. } => {
            Err("waiting for three replicas to sign the log".to_owned())
        }
        status if status.lag_ms() > READY_LAG_MS => Err("catching up with the log".to_owned()),
        _ => Ok(()),
    });
}
