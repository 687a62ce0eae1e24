//! Where the replicas are, which changes when the operator replaces one at a new address.
//!
//! A replacement has its predecessor's number and certificate. Were the predecessor only cut off,
//! the two could vote twice in one election, so a replica deals with one process for each number:
//! the one at the newest address that it knows of. That is the address for parties, since peers may
//! each reach a replica through a tunnel of their own.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::Identity;
use tollgate_wire::{Addresses, Cluster, Directory, Relocation, ReplicaSecrets};
use tonic::Status;
use tonic::metadata::{AsciiMetadataValue, MetadataMap};

use super::gossip;
use super::pass::Passes;
use super::route::{Route, connect, connect_as};
use crate::consensus::peer::others;
use crate::host::{Caller, Link};
use crate::recovery::fencing::Roster;
use crate::{ReplicaId, Stopped};

/// The header in which a replica gives its own address. The operator gives none.
pub const CALLER: &str = "tollgate-caller";
/// The header in which it shows its [pass](super::pass).
pub const PASS: &str = "tollgate-pass";
/// The header in which it gives its number, and the serial of its address when it started.
const SERIAL: &str = "tollgate-serial";

const REREAD: Duration = Duration::from_millis(500);
/// How long a refusal counts. That is longer than a leader's lease lasts after its last heartbeat.
const SHUT_OUT_FOR: Duration = Duration::from_secs(2);
/// How often a process looks whether it has been [replaced in place](AddressBook::replaced_in_place).
const LOOK: Duration = Duration::from_millis(100);

/// The address of each replica, and the connections to it.
pub struct AddressBook {
    routes: watch::Sender<Vec<Route>>,
    turned_away: Mutex<Option<Instant>>,
    /// Whose key file this process holds, and where that replica was when it started.
    own: (ReplicaId, String),
    /// The serial of that address.
    serial: u64,
    pub passes: Passes,
    pub genesis_digest: AsciiMetadataValue,
}

impl AddressBook {
    /// The connections will be driven by the calling runtime.
    pub fn new(cluster: &Cluster, secrets: &ReplicaSecrets) -> io::Result<Self> {
        Self::with_tickets(cluster, secrets, &secrets.identity())
    }

    /// An address book whose connections show tickets under the key of `caller`.
    pub fn with_tickets(
        cluster: &Cluster,
        secrets: &ReplicaSecrets,
        caller: &Identity,
    ) -> io::Result<Self> {
        let peers = 0..cluster.replicas.len() as ReplicaId;
        let routes = peers
            .map(|peer| connect_as(cluster, secrets, caller, peer))
            .collect::<io::Result<_>>()?;
        let relocation = cluster.relocations.iter().find(|it| it.replica == secrets.replica);
        Ok(Self {
            routes: watch::Sender::new(routes),
            turned_away: Mutex::default(),
            own: (secrets.replica, cluster.replicas[secrets.replica as usize].parties.clone()),
            serial: relocation.map_or(0, |it| it.serial),
            passes: Passes::draw(),
            genesis_digest: cluster.genesis_digest().parse().expect("it is in hex"),
        })
    }

    /// `message` for `peer`, in this replica's name.
    pub fn as_replica<T>(&self, peer: ReplicaId, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        let pass = self.passes.for_peer(peer);
        let serial = format!("{} {}", self.own.0, self.serial);
        for (header, value) in [(CALLER, &self.own.1), (PASS, &pass), (SERIAL, &serial)] {
            if let Ok(value) = value.parse() {
                request.metadata_mut().insert(header, value);
            }
        }
        request
    }

    /// The replica that has made a call with these `headers`, if that is known without calling back.
    pub fn recognise(&self, headers: &MetadataMap) -> Option<Caller> {
        let (address, pass) = (headers.get(CALLER)?, headers.get(PASS)?.as_bytes());
        let is_its = |route: &Route| *address == route.at.parties && route.pass.is_known(pass);
        Some(Caller::Replica(self.routes.borrow().iter().position(is_its)? as ReplicaId))
    }

    /// The refusal for a caller that was replaced in place by a process which `roster` lists. A call
    /// back would not show that while the successor is down.
    ///
    /// The roster would shut that caller out anyway, and one that lies here harms only itself.
    pub(crate) fn refusal_of_predecessor(
        &self,
        headers: &MetadataMap,
        roster: &Roster,
    ) -> Option<Status> {
        let (id, serial) = headers.get(SERIAL)?.to_str().ok()?.split_once(' ')?;
        let id = id.parse().ok()?;
        let is_in_place = *headers.get(CALLER)? == self.route(id)?.at.parties;
        (is_in_place && roster.serial(id)? > serial.parse().ok()?).then(|| taken_over(id))
    }

    /// Who has made a call with these `headers`.
    pub async fn identify(&self, headers: &MetadataMap) -> Result<Caller, Status> {
        let Some(address) = headers.get(CALLER) else { return Ok(Caller::Operator) };
        let address = address.to_str().unwrap_or_default();
        let shown = headers.get(PASS).map_or(&[][..], |pass| pass.as_bytes());
        // Two are listed at one address after a typing mistake, or while only one of two moves is known here.
        // A certificate names its replica, so only the right one can be called back.
        let call_back = |id: ReplicaId, route: Route| async move {
            let Route { channels: [control, ..], pass, .. } = route;
            (id, pass.matches(shown, self.own.0, control).await)
        };
        let mut calls: FuturesUnordered<_> = (0..)
            .zip(&*self.routes.borrow())
            .filter(|(_, route)| route.at.parties == address)
            .map(|(id, route)| call_back(id, route.clone()))
            .collect();
        let mut refusal = None;
        while let Some((id, is_its)) = calls.next().await {
            refusal = match is_its {
                Some(true) => return Ok(Caller::Replica(id)),
                Some(false) => Some(taken_over(id)),
                None => refusal
                    .or_else(|| Some(Status::unavailable(format!("{NO_CALL_BACK} {id} back")))),
            };
        }
        Err(refusal.unwrap_or_else(|| {
            Status::permission_denied(format!(
                "I know of no replica at {address}; if that one has been replaced, stop it, \
                 and if it is the replacement, start it with the newest cluster file"
            ))
        }))
    }

    /// Notes that a peer has refused to deal with this process.
    pub fn handle_refusal(&self) {
        *self.turned_away.lock() = Some(Instant::now());
    }

    /// Whether a peer has lately refused this process. Heartbeats cannot tell: a process that was
    /// replaced while it was paused wakes to old heartbeats in its socket.
    pub fn is_shut_out(&self) -> bool {
        self.turned_away.lock().is_some_and(|at| at.elapsed() < SHUT_OUT_FOR)
    }

    /// Ends once the operator has signed this process's address anew, and a peer turns the process away.
    /// Such a peer never shows it the roster, and it may have a quorum of other predecessors.
    ///
    /// Neither sign is enough alone. The operator may never start a successor, and a peer with a
    /// stolen key can refuse anyone.
    pub async fn replaced_in_place(&self, directory: &Directory) {
        let (id, address) = &self.own;
        let is_signed_anew = |it: &Relocation| {
            it.replica == *id && it.serial > self.serial && it.to.parties == *address
        };
        while !(self.is_shut_out() && directory.cluster().relocations.iter().any(is_signed_anew)) {
            sleep(LOOK).await;
        }
    }

    pub fn route(&self, replica: ReplicaId) -> Option<Route> {
        self.routes.borrow().get(replica as usize).cloned()
    }

    /// Ends once no replica is at `address`.
    pub fn vacated(&self, address: String) -> impl Future<Output = ()> + use<> {
        let mut routes = self.routes.subscribe();
        async move {
            if routes.wait_for(|routes| !lists(routes, &address)).await.is_err() {
                // Whoever dropped the book will make no more changes to it.
                std::future::pending().await
            }
        }
    }

    /// Takes up each new address that `directory` learns, from the cluster file or from peers. A
    /// restart would not do: with two replicas lost, none of the rest can afford one.
    ///
    /// Ends if the cluster file gives this replica's place to another process. One that only hears
    /// so from a peer stays, shut out, and tells parties that still call it where to go.
    pub async fn follow(self: Arc<Self>, directory: Directory, secrets: ReplicaSecrets) -> Stopped {
        let own = self.routes.borrow()[secrets.replica as usize].at.clone();
        let control =
            |peer| self.routes.borrow()[peer as usize].channels[Link::Control as usize].clone();
        let book = &*self;
        let gossips = others(secrets.replica).map(|peer| {
            gossip::with(move || control(peer), move |news| book.as_replica(peer, news), &directory)
        });
        let take_up = async {
            loop {
                let cluster = directory.cluster();
                let at = &cluster.replicas[secrets.replica as usize];
                if !is_same(at, &own) && !directory.is_outdated(secrets.replica) {
                    return Stopped::Misconfigured(format!("its place has gone to {}", at.parties));
                }
                self.reroute(&cluster, &secrets);
                if timeout(REREAD, directory.differs_from(&cluster.replicas)).await.is_err() {
                    gossip::off_thread(&directory, Directory::reread).await;
                }
            }
        };
        tokio::select! {
            why = take_up => why,
            _ = join_all(gossips) => unreachable!("gossip goes on for ever"),
        }
    }

    fn reroute(&self, cluster: &Cluster, secrets: &ReplicaSecrets) {
        for (replica, at) in (0..).zip(&cluster.replicas) {
            let is_known = is_same(at, &self.routes.borrow()[replica as usize].at);
            if !is_known && let Ok(route) = connect(cluster, secrets, replica) {
                tracing::info!("replica {replica} is now at {}", at.peers);
                self.routes.send_modify(|routes| routes[replica as usize] = route);
            }
        }
    }
}

/// How a refusal begins if the caller is not to be found at its listed address.
pub const NO_CALL_BACK: &str = "I cannot call replica";

fn taken_over(id: ReplicaId) -> Status {
    Status::permission_denied(format!(
        "another process answers for replica {id}; if you have been replaced, stop"
    ))
}

fn is_same(a: &Addresses, b: &Addresses) -> bool {
    (&a.parties, &a.peers) == (&b.parties, &b.peers)
}

fn lists(routes: &[Route], address: &str) -> bool {
    routes.iter().any(|route| route.at.parties == address)
}

#[tokio::test(start_paused = true)]
async fn a_process_is_replaced_in_place_only_by_the_operators_word_and_a_refusal_together() {
    let at = |port| format!("127.0.0.1:{port}");
    let addresses = |id| Addresses { parties: at(10 + id), peers: at(20 + id), http: at(30 + id) };
    let founding =
        tollgate_wire::found((0..5).map(addresses).collect(), <_>::default(), <_>::default());
    let founding = founding.unwrap();
    let (first, mut later) = (founding.cluster.clone(), founding.cluster.clone());
    later.relocate(&founding.operator, 0, addresses(0), std::time::UNIX_EPOCH).unwrap();
    for (started_with, known, is_refused, is_replaced) in [
        (&first, &later, true, true),
        (&first, &later, false, false),
        (&first, &first, true, false),
        (&later, &later, true, false),
    ] {
        let book = AddressBook::new(started_with, &founding.replicas[0]).unwrap();
        if is_refused {
            book.handle_refusal();
        }
        let ending = timeout(SHUT_OUT_FOR, book.replaced_in_place(&known.clone().into())).await;
        assert_eq!(ending.is_ok(), is_replaced);
    }
}
