//! Cutting a process off, or making it distant, with no privileges and no help from it.
//!
//! A link that the workload may cut or delay runs through a relay in the driver; every other link is direct.
//! While either end is cut the relay passes nothing and closes nothing, so each end sees just what
//! a dead cable would show it: silence.
//!
//! A surge's links are too many for the driver's open files, so each replica has a [process](delay) for those.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::LazyLock;
use std::time::Duration;

use futures::future::try_join;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::Host;

/// How many reads may be on their way along one link.
const IN_TRANSIT: usize = 1024;
/// How many callers the kernel may keep waiting, which is as many as at a replica's own port.
const BACKLOG: u32 = 4096;

/// The links between replicas have threads of their own. Behind thousands of parties' handshakes, they
/// would be as good as cut.
static BETWEEN_REPLICAS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name("relays").worker_threads(2).enable_all().build().expect("threads can start")
});

pub struct Relays {
    /// In each direction.
    delay: watch::Sender<Duration>,
    cut: watch::Sender<BTreeSet<Host>>,
    tasks: JoinSet<io::Result<()>>,
}

#[derive(Clone)]
struct Link {
    delay: watch::Receiver<Duration>,
    ends: Vec<Host>,
    target: String,
    cut: watch::Receiver<BTreeSet<Host>>,
}

impl Relays {
    pub fn new(round_trip: Duration) -> Self {
        let delay = watch::Sender::new(round_trip / 2);
        Self { delay, cut: watch::Sender::default(), tasks: JoinSet::new() }
    }

    pub fn round_trip(&self) -> Duration {
        2 * *self.delay.borrow()
    }

    pub fn end_delay(&self) {
        self.delay.send_replace(Duration::ZERO);
    }

    /// An address that leads to `target` while none of `ends` is cut.
    pub fn open(&mut self, ends: &[Host], target: String) -> io::Result<SocketAddr> {
        let is_between_replicas = matches!(ends, [Host::Replica(_), Host::Replica(_)]);
        let _runtime = is_between_replicas.then(|| BETWEEN_REPLICAS.enter());
        let listener = listen((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = listener.local_addr()?;
        let link = Link {
            delay: self.delay.subscribe(),
            ends: ends.to_vec(),
            target,
            cut: self.cut.subscribe(),
        };
        self.tasks.spawn(link.serve(listener));
        Ok(address)
    }

    pub fn set_cut(&self, host: Host, is_cut: bool) {
        self.cut.send_if_modified(|cut| if is_cut { cut.insert(host) } else { cut.remove(&host) });
    }
}

/// Leads from `address` to `target`, with so much more time there and back. It ends only if it fails.
pub async fn delay(address: SocketAddr, target: String, round_trip: Duration) -> io::Result<()> {
    let (_never_cut, cut) = watch::channel(BTreeSet::new());
    let (_, delay) = watch::channel(round_trip / 2);
    Link { delay, ends: vec![], target, cut }.serve(listen(address)?).await
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

impl Link {
    async fn serve(self, listener: TcpListener) -> io::Result<()> {
        let log = |error: &_| tracing::error!("the relay to {} has stopped: {error}", self.target);
        loop {
            let (caller, _) = listener.accept().await.inspect_err(log)?;
            tokio::spawn(self.clone().carry(caller));
        }
    }

    async fn carry(mut self, mut caller: TcpStream) -> io::Result<()> {
        self.whole().await?;
        let mut callee = TcpStream::connect(&self.target).await?;
        caller.set_nodelay(true).and(callee.set_nodelay(true))?;
        let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
        tokio::select! {
            ended = self.clone().pass(from_caller, to_callee) => ended,
            ended = self.pass(from_callee, to_caller) => ended,
        }
    }

    async fn pass(mut self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let delay = self.delay.clone();
        let room = if delay.borrow().is_zero() { 1 } else { IN_TRANSIT };
        let (sender, mut in_transit) = mpsc::channel(room);
        let receive = async move {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(length @ 1..) = from.read(&mut buffer).await {
                let due = Instant::now() + *delay.borrow();
                let _ = sender.send((due, buffer[..length].to_vec())).await;
            }
            Ok(())
        };
        let deliver = async {
            while let Some((due, bytes)) = in_transit.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                self.whole().await?;
                to.write_all(&bytes).await?;
            }
            // That the other end has hung up is news too, and must not get through a cut.
            self.whole().await
        };
        try_join(receive, deliver).await.map(drop)
    }

    async fn whole(&mut self) -> io::Result<()> {
        let is_whole = |cut: &BTreeSet<Host>| !self.ends.iter().any(|end| cut.contains(end));
        self.cut.wait_for(is_whole).await.map(drop).map_err(io::Error::other)
    }
}
