//! What every long-running role has: logs, a clean end, and `/livez`, `/readyz` and `/metrics`.

mod bulkhead;
mod logs;
mod probes;
mod stderr;

use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use anyhow::Context;
use axum::Router;
pub use bulkhead::{abort_on_panic, in_bulkhead};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
pub use logs::{logs_json, say_error, say_warning, start_logging};
pub use probes::Probes;
pub use stderr::{flush_stderr, say};
use tokio::signal::unix::{SignalKind, signal};
pub use tollgate_listener::http::serve;
use tollgate_listener::{Listener, MemoryBudget};

/// Raft logs every retry as an error. The judge reports what matters of that itself.
const DEFAULT_LOG: &str = "warn,openraft=off,chunked_wal::wal::chunked_wal=error,tollgate=info";
/// How long a role that is asked to stop may go on with the work under way.
const DRAIN: Duration = Duration::from_secs(30);
/// How much longer it may take to close its connections and its files.
const LAST_GOODBYES: Duration = Duration::from_millis(500);
/// What the connections to a server's or an explorer's main port may hold together.
pub const PUBLIC_ROOM_BYTES: usize = 256 << 20;
const RESTART_PAUSE: Duration = Duration::from_secs(1);

/// Resolves once the process has been asked to stop.
pub type Stop = Shared<BoxFuture<'static, ()>>;

/// Runs a role whose probes are served at `http` from the first moment.
///
/// `start` gets the role ready, and returns its work, which should wind down at the [`Stop`]. A
/// role that is asked to stop before it has started ends at once.
pub fn run_probed<W: Future<Output = anyhow::Result<()>>>(
    http: SocketAddr,
    start: impl AsyncFnOnce(&Probes, Stop) -> anyhow::Result<W>,
) -> anyhow::Result<()> {
    run_probed_with(http, Router::new(), start)
}

/// The same, with more `routes` beside the probes.
pub fn run_probed_with<W: Future<Output = anyhow::Result<()>>>(
    http: SocketAddr,
    routes: Router,
    start: impl AsyncFnOnce(&Probes, Stop) -> anyhow::Result<W>,
) -> anyhow::Result<()> {
    run(async {
        survive_hangups()?;
        let stop = stop_signal_with_deadline(DRAIN + LAST_GOODBYES)?.boxed().shared();
        let probes = Probes::default();
        publish_overflows(&probes);
        tokio::spawn(serve_probes(bind(http)?, probes.router().merge(routes)));
        let work = tokio::select! {
            biased;
            work = start(&probes, stop.clone()) => work?,
            () = stop.clone() => return Ok(()),
        };
        let overdue = async {
            stop.await;
            tracing::info!("stopping");
            probes.ready_when(|| Err("stopping".to_owned()));
            tokio::time::sleep(DRAIN).await;
            tracing::warn!("stopping with work still under way");
        };
        tokio::select! {
            biased;
            () = overdue => Ok(()),
            result = work => result,
        }
    })
}

fn publish_overflows(probes: &Probes) {
    let help = "Connections that were closed because their port had no memory left";
    probes.counter("connections_evicted", help, tollgate_listener::evicted_connections);
    let help = "Orders that were declined because their port had no memory left";
    probes.counter("requests_displaced", help, tollgate_listener::displaced_requests);
}

/// Serves a role's health and metrics for ever. Anyone may call them, so they get a thread of their own.
async fn serve_probes(socket: TcpListener, router: Router) {
    loop {
        let (socket, router) = (socket.try_clone(), router.clone());
        let serving = async {
            serve(Listener::for_few(socket?.try_into()?), router, std::future::pending()).await;
            Ok(())
        };
        if let Err(error) = in_bulkhead("probes", 1, serving).await {
            tracing::error!("cannot serve health and metrics for a moment: {error:#}");
        }
        tokio::time::sleep(RESTART_PAUSE).await;
    }
}

/// Runs a role to its end, with logs on stderr. `$TOLLGATE_LOG` filters them.
pub fn run(role: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    logs::start_logging_to(|| stderr::Queued, DEFAULT_LOG)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(role);
    // A replay that is still running is of no use to anyone now. But the judge must hear goodbye, or
    // it may take the end of the connections for an outage.
    runtime.shutdown_timeout(Duration::from_millis(100));
    result
}

/// Resolves once the process is asked to stop. From this call on, asking no longer kills it.
pub fn stop_signal() -> anyhow::Result<impl Future<Output = ()> + use<>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// The same, and the process ends `deadline` after it has been asked, whatever it is doing then.
///
/// Closing a store waits for its jobs, which a slow disk can draw out without limit. A kill is safe at any moment.
pub fn stop_signal_with_deadline(
    deadline: Duration,
) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    let asked = stop_signal()?;
    Ok(async move {
        asked.await;
        // A thread, since the runtime may be what is being waited for.
        std::thread::spawn(move || {
            std::thread::sleep(deadline);
            tracing::warn!("ending without waiting any longer; check the disk");
            flush_stderr();
            std::process::exit(0);
        });
    })
}

/// From this call on, SIGHUP does not end the process. Operators send it to have files read again, and
/// systemd does not restart a role that it has ended.
pub fn survive_hangups() -> anyhow::Result<()> {
    // Tokio never removes a handler that it has installed.
    Ok(signal(SignalKind::hangup()).map(drop)?)
}

/// Opens a role's main port at `address`, or says why not.
pub fn listen(address: SocketAddr) -> anyhow::Result<Listener> {
    Ok(Listener::for_many(bind(address)?.try_into()?, PUBLIC_ROOM_BYTES))
}

/// The same, for a port with a `budget` of its own.
pub fn listen_within(address: SocketAddr, budget: MemoryBudget) -> anyhow::Result<Listener> {
    Ok(Listener::within(bind(address)?.try_into()?, budget))
}

fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let context = || format!("cannot listen at {address}; stop what is there, or choose another");
    let socket = TcpListener::bind(address).with_context(context)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// The version of this release, which every crate of the workspace shares.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
