//! Cutting a process off, or making it distant, with no privileges and no help from it.
//!
//! A link that the workload may cut or delay runs through a relay in the driver; every other link is direct.
//! While either end is cut the relay passes nothing and closes nothing, so each end sees just what
//! a dead cable would show it: silence.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use futures::future::try_join;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::Host;

/// How many reads may be on their way along one link.
const IN_TRANSIT: usize = 1024;
/// How many callers the kernel may keep waiting, which is as many as at a replica's own port.
const BACKLOG: u32 = 4096;

pub struct Relays {
    /// In each direction.
    delay: Duration,
    cut: watch::Sender<BTreeSet<Host>>,
    tasks: JoinSet<()>,
}

#[derive(Clone)]
struct Link {
    delay: Duration,
    ends: Vec<Host>,
    target: String,
    cut: watch::Receiver<BTreeSet<Host>>,
}

impl Relays {
    pub fn new(round_trip: Duration) -> Self {
        Self { delay: round_trip / 2, cut: watch::Sender::default(), tasks: JoinSet::new() }
    }

    pub fn is_delaying(&self) -> bool {
        !self.delay.is_zero()
    }

    /// An address that leads to `target` while none of `ends` is cut.
    pub fn open(&mut self, ends: &[Host], target: String) -> io::Result<SocketAddr> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(BACKLOG)?;
        let address = listener.local_addr()?;
        let link =
            Link { delay: self.delay, ends: ends.to_vec(), target, cut: self.cut.subscribe() };
        self.tasks.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(link.clone().carry(caller));
            }
        });
        Ok(address)
    }

    pub fn set_cut(&self, host: Host, is_cut: bool) {
        self.cut.send_if_modified(|cut| if is_cut { cut.insert(host) } else { cut.remove(&host) });
    }
}

impl Link {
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
        let delay = self.delay;
        let (sender, mut in_transit) = mpsc::channel(if delay.is_zero() { 1 } else { IN_TRANSIT });
        let receive = async move {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(length @ 1..) = from.read(&mut buffer).await {
                let _ = sender.send((Instant::now() + delay, buffer[..length].to_vec())).await;
            }
            Ok(())
        };
        let deliver = async {
            while let Some((due, bytes)) = in_transit.recv().await {
                if !delay.is_zero() {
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
