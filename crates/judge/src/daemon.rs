//! A replica on real files, sockets and threads.

use std::error::Error;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, UNIX_EPOCH};

use tokio::runtime::{Builder, Runtime};
use tollgate_judge_state::store::warm_during;
use tollgate_listener::Listener;
use tollgate_wire::{Addresses, Directory, ReplicaSecrets};

use crate::admission::connections::{PARTIES_MEMORY_BYTES, PartyPort};
use crate::host::os::{
    AddressBook, FileLog, FileState, GrpcNetwork, Threads, claim_directory, cores, disk_bytes,
    keep_presence, keep_service_mark, keep_within_budget, payload_files, report_footprint,
    serve_peers, touch_program,
};
use crate::metrics::Metrics;
use crate::recovery::backup::restoring::refuse_unfinished_restore;
use crate::{Boot, Config, Host, Replica, Stopped, api::http};

/// What a daemon is started with.
#[derive(Clone)]
pub struct Setup {
    /// The cluster, and where its replicas are.
    pub directory: Directory,
    /// Says which replica this is.
    pub secrets: ReplicaSecrets,
    /// Holds the state and nothing else. It may be missing, empty or old.
    pub data: PathBuf,
    /// A folder on another volume, in which the host notes that it has served.
    pub cache: Option<PathBuf>,
    /// See [`Config::log_retention_bytes`].
    pub log_retention_bytes: u64,
    /// Whether to time each check, beside a control loop. The work meter runs either way.
    pub time_checks: bool,
    /// Has the allocator give freed pages back. With it, the replica keeps its process within a budget of memory, so
    /// replicas that share a process have none.
    pub release_freed_memory: Option<fn()>,
}

/// A replica's three sockets.
pub struct Listeners {
    parties: TcpListener,
    peers: TcpListener,
    http: TcpListener,
}

/// Refuses an `interface` at which no call to `address` can arrive. `::` takes calls of both families. A name
/// that does not resolve here may do so for others, and is let through.
fn check_family(interface: IpAddr, address: &str) -> io::Result<()> {
    let resolved = Vec::from_iter(address.to_socket_addrs().into_iter().flatten());
    let is_ipv4 = interface.to_canonical().is_ipv4();
    let is_same = |it: &SocketAddr| it.ip().to_canonical().is_ipv4() == is_ipv4;
    if resolved.is_empty() || interface == Ipv6Addr::UNSPECIFIED || resolved.iter().any(is_same) {
        return Ok(());
    }
    let (own, other) = if is_ipv4 { ("IPv4", "IPv6") } else { ("IPv6", "IPv4") };
    let why = format!(
        "--bind {interface} is an {own} address, but the cluster file has this replica at {address}, \
         which is {other}; bind to an {other} address"
    );
    Err(io::Error::new(io::ErrorKind::InvalidInput, why))
}

impl Listeners {
    /// Listens at `addresses`, or at their ports on `interface` if one is given.
    pub fn bind(addresses: &Addresses, interface: Option<IpAddr>) -> io::Result<Self> {
        let bind = |address: &str| {
            let port = address.rsplit(':').next().and_then(|port| port.parse::<u16>().ok());
            interface.map_or(Ok(()), |interface| check_family(interface, address))?;
            let bound = match interface.zip(port) {
                Some(elsewhere) => TcpListener::bind(elsewhere),
                None => TcpListener::bind(address),
            };
            let listener =
                bound.and_then(|listener| listener.set_nonblocking(true).map(|()| listener));
            listener.map_err(|error| {
                let place = match interface.zip(port) {
                    Some((ip, port)) => format!("port {port} of --bind {ip}"),
                    None => format!("{address}, its address in the cluster file"),
                };
                let advice = match error.kind() {
                    ErrorKind::AddrNotAvailable => {
                        "; this host lacks that address, so try --bind 0.0.0.0"
                    }
                    _ => "",
                };
                io::Error::new(error.kind(), format!("cannot listen at {place}: {error}{advice}"))
            })
        };
        Ok(Self {
            parties: bind(&addresses.parties)?,
            peers: bind(&addresses.peers)?,
            http: bind(&addresses.http)?,
        })
    }

    /// Where they listen.
    pub fn addresses(&self) -> io::Result<Addresses> {
        let at = |listener: &TcpListener| listener.local_addr().map(|address| address.to_string());
        Ok(Addresses {
            parties: at(&self.parties)?,
            peers: at(&self.peers)?,
            http: at(&self.http)?,
        })
    }

    pub(crate) fn try_clone(&self) -> io::Result<Self> {
        Ok(Self {
            parties: self.parties.try_clone()?,
            peers: self.peers.try_clone()?,
            http: self.http.try_clone()?,
        })
    }
}

/// A running replica. Dropping it stops the replica, and waits until its files are closed.
pub struct Daemon {
    replica: Replica,
    thread: Option<JoinHandle<Stopped>>,
}

impl Daemon {
    /// Opens the data directory and starts to serve. Blocks until then; the replica has yet to rejoin.
    pub fn start(setup: Setup, listeners: Listeners) -> Result<Self, Stopped> {
        let (started, replica) = mpsc::channel();
        // Runtimes can be neither entered nor dropped from inside another, as a caller may be.
        let thread = thread::Builder::new().name("replica".to_owned());
        let thread =
            thread.spawn(move || run(setup, listeners, &started).unwrap_or_else(|why| why));
        let thread = thread.map_err(misconfigured)?;
        match replica.recv() {
            Ok(replica) => Ok(Self { replica, thread: Some(thread) }),
            Err(_) => Err(join(thread)),
        }
    }

    /// The replica. A clone keeps its files open, and so must go before another daemon takes them.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// Waits until the replica stops of its own accord, and says why.
    pub async fn stopped(&self) -> Stopped {
        self.replica.stopped().await
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.replica.stop();
        self.thread.take().map(join);
    }
}

fn join(thread: JoinHandle<Stopped>) -> Stopped {
    thread.join().unwrap_or_else(|_| Stopped::Broken("a thread panicked".to_owned()))
}

fn misconfigured(error: impl Error) -> Stopped {
    let causes = std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
    Stopped::Misconfigured(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
}

fn runtime(name: &str, threads: usize) -> Result<Runtime, Stopped> {
    Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(threads)
        .enable_all()
        .build()
        .map_err(misconfigured)
}

fn register(runtime: &Runtime, listener: TcpListener) -> Result<tokio::net::TcpListener, Stopped> {
    runtime.block_on(async { listener.try_into() }).map_err(misconfigured)
}

/// Tells a directory that is not this replica's to use from a disk that has failed.
fn unusable(data: &Path, error: &io::Error) -> Stopped {
    match error.kind() {
        ErrorKind::ResourceBusy | ErrorKind::PermissionDenied | ErrorKind::Unsupported => {
            Stopped::Misconfigured(format!("cannot use {}: {error}", data.display()))
        }
        ErrorKind::NotADirectory | ErrorKind::AlreadyExists if !data.is_dir() => {
            Stopped::Misconfigured(format!("--data {} is not a directory", data.display()))
        }
        _ => Stopped::disk(error),
    }
}

fn prepare_memory() {
    // The first touch of a huge page clears 2 MiB, which would take a check far over its budget.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    if let Err(why) = touch_program() {
        tracing::info!("cannot load the whole program ({why}); the first checks may be slow");
    }
}

/// Keeps the metrics of the whole process current.
async fn measure_footprint(meters: Arc<Metrics>, data: PathBuf) {
    loop {
        meters.sent_bytes.set(tollgate_listener::sent_bytes());
        meters.connections_evicted.set(tollgate_listener::evicted_connections());
        let data = data.clone();
        let listing = tokio::task::spawn_blocking(move || disk_bytes(&data));
        meters.disk_bytes.set(listing.await.unwrap_or_default());
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

fn run(
    setup: Setup,
    listeners: Listeners,
    started: &mpsc::Sender<Replica>,
) -> Result<Stopped, Stopped> {
    let Setup {
        directory,
        secrets,
        data,
        cache,
        log_retention_bytes,
        time_checks,
        release_freed_memory,
    } = setup;
    let cluster = directory.cluster();
    if cluster.genesis.replicas.get(secrets.replica as usize) != Some(&secrets.identity().key()) {
        return Err(Stopped::Misconfigured("the key file is not one of this cluster's".to_owned()));
    }
    prepare_memory();
    let threads = Threads::start(time_checks).map_err(misconfigured)?;
    // They share the cores with the rules and the signatures. More threads would only wake each other.
    let workers = cores().div_ceil(2);
    let (consensus, parties) =
        (runtime("consensus", workers.min(2))?, runtime("parties", workers)?);
    // A flood at either of these ports must not take the time of the task that ticks.
    let (acceptor, operators) = (runtime("lobby", 1)?, runtime("http", 1)?);
    let book = consensus.block_on(async { AddressBook::new(&cluster, &secrets) });
    let book = Arc::new(book.map_err(misconfigured)?);
    let (state, log) = (data.join("state"), data.join("log"));
    let unusable = |error| unusable(&data, &error);
    refuse_unfinished_restore(&data).map_err(unusable)?;
    claim_directory(&data).map_err(unusable)?;
    let host = Host {
        // Opening the log reads all of it, but must wait until the state has been accepted.
        state: Arc::new(warm_during(&log, || FileState::open(&state)).map_err(unusable)?),
        log: Arc::new(FileLog::open(&log).map_err(unusable)?),
        payloads: Arc::new(payload_files(&data).map_err(unusable)?),
        network: Arc::new(GrpcNetwork::new(book.clone(), Some(secrets.replica))),
        cpu: Arc::new(threads.cpu()),
        consensus: consensus.handle().clone(),
        draw_secret: tollgate_wire::random(),
        boot: Boot(u64::from_le_bytes(tollgate_wire::random())),
        started_us: UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
        wall_clock_s: Some(|| UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()),
        relocation: cluster.relocations.iter().find(|it| it.replica == secrets.replica).cloned(),
    };
    crate::host::os::notice_copy(&data, &log, &*host.log).map_err(unusable)?;
    let config = Config {
        id: secrets.replica,
        genesis: cluster.genesis.clone(),
        identity: secrets.identity(),
        log_retention_bytes,
    };
    let replica = parties.block_on(Replica::start(config, host))?;

    let for_peers = Listener::for_few(register(&consensus, listeners.peers)?);
    let for_http = Listener::for_few(register(&operators, listeners.http)?);
    let open_port = async {
        let port = PartyPort::new(&replica, directory.clone(), &secrets, PARTIES_MEMORY_BYTES)?;
        replica.halt.spawn(keep_presence(&replica, data.join("attendance")));
        if let Some(cache) = &cache {
            replica.halt.spawn(keep_service_mark(&replica, cache));
        }
        port.take_presence();
        port.open(listeners.parties, acceptor.handle())
    };
    parties.block_on(open_port).map_err(misconfigured)?;
    let peers = consensus.spawn(serve_peers(
        replica.clone(),
        book.clone(),
        directory.clone(),
        secrets.clone(),
        secrets.peer_tls(&cluster).map_err(misconfigured)?,
        for_peers,
    ));
    let following = book.clone().follow(directory.clone(), secrets.clone());
    let halt = replica.halt.clone();
    consensus.spawn(async move { halt.stop(following.await) });
    let (watched, roster) = (book.clone(), replica.roster.clone());
    consensus.spawn(async move {
        watched.replaced_in_place(&directory).await;
        roster.give_way();
    });
    let probes = http::probes(&replica, book);
    report_footprint(&probes, &state, &log);
    operators.spawn(measure_footprint(replica.machine.meters.clone(), data.clone()));
    if let Some(release) = release_freed_memory {
        consensus.spawn(keep_within_budget(replica.machine.clone(), release));
    }
    let _ = started.send(replica.clone());
    let routes = http::routes(replica.clone(), &probes);
    operators.spawn(tollgate_listener::http::serve(for_http, routes, std::future::pending()));
    let why = parties.block_on(async {
        tokio::select! {
            biased;
            why = replica.stopped() => why,
            Ok(Err(error)) = peers => misconfigured(error),
        }
    });
    replica.halt.stop(why.clone());
    Ok(why)
}

#[test]
fn an_interface_of_the_wrong_address_family_is_refused_by_name() {
    let bind = |interface: &str, address: &str| {
        let [parties, peers, http] = [address; 3].map(str::to_owned);
        Listeners::bind(&Addresses { parties, peers, http }, interface.parse().ok()).map(drop)
    };
    bind("127.0.0.1", "127.0.0.2:0").unwrap();
    for (interface, address) in [("127.0.0.1", "[::1]:0"), ("::1", "127.0.0.1:0")] {
        let why = bind(interface, address).unwrap_err().to_string();
        assert!(why.starts_with(&format!("--bind {interface} is an IPv")), "{why}");
    }
}
