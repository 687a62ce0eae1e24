//! Reaching the judge.
//!
//! A process needs one [`Client`] for a cluster, however many identities it hosts. The client keeps
//! one connection while it is idle, and turns to another replica when that one falls behind or is
//! late with its work. Each identity is a [`Party`], which gathers its transactions into batches
//! and sends them again until the judge has done or refused them. Nothing here gives up: a caller
//! that cannot wait for ever sets a timeout, or says that it no longer wants a transaction.
//!
//! | Question | Module |
//! |---|---|
//! | Which replicas are fit to use? | `health`, from what `listening` hears on each connection |
//! | Which should the client be connected to? | `pool` decides, and `dialling` carries that out |
//! | Where does one request go? | `routes` |
//! | When does a late request go to a second replica too? | `hedging`, from `timings` |
//! | When is a batch sent, and how large is it? | `queues`, within the replica's `credit` |
//! | Which read goes first? | `priority_reads` |
//! | Has the judge lost what it once said? | `epoch`, `rollback_check` |
//!
//! A **rest** is the time between two heartbeats on an idle connection, at most a second.
//!
//! Only tokio's clock is read, and only a [`Dial`] touches the network.

mod connection;
mod credit;
mod dialling;
mod epoch;
mod feed;
mod given_up;
mod health;
mod hedging;
mod listening;
mod outbox;
mod party;
mod patience;
mod pool;
mod priority_reads;
mod query;
mod queues;
mod receipts;
mod relayed;
mod rollback_check;
mod routes;
mod sample;
mod stats;
mod timings;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tollgate_protocol::{
    Batch, ClusterId, Effect, Genesis, Identity, LogTime, Outcome, ReceiptRoot, Refusal,
    RootSignature, TrafficClass,
};
use tollgate_wire::{Cluster, Dial, Directory, MAX_REQUEST_BYTES, ReplicaId, Response};

use crate::credit::Slot;
pub use crate::feed::{Feed, News};
pub use crate::health::Standing;
use crate::outbox::EncodedBatch;
pub use crate::party::{Bookmark, Listener, Party, PaymentOutcome, Reckoning, Unconfirmed};
use crate::patience::ReadProgress;
use crate::priority_reads::ReadScheduler;
pub use crate::relayed::Relay;
pub use crate::rollback_check::Landmark;
use crate::routes::{Route, Router};
pub use crate::sample::Noted;
use crate::stats::Counters;
pub use crate::stats::Stats;
use crate::timings::Work;

/// The pause before another replica is tried, so that a cluster which turns everything away is not
/// asked in a tight loop.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A handle on one cluster. Clones share its connections, which close with the last of them.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    genesis: Genesis,
    router: Arc<Router>,
    counters: Counters,
    reads: ReadScheduler,
    read_progress: ReadProgress,
    /// The latest signatures of receipts that were found good, newest first.
    checked_signatures: std::sync::Mutex<VecDeque<(ReceiptRoot, RootSignature)>>,
    runtime: Handle,
    connections: Arc<JoinSet<()>>,
    /// Whether it has logged that its key is not admitted.
    has_warned: Once,
}

impl Client {
    /// A client that reaches `cluster` as a stranger, and follows its replicas when they move. It
    /// connects in the background.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn connect(cluster: &Cluster) -> Self {
        Self::follow(&cluster.clone().into())
    }

    /// The same for a `directory`, which can remember the replicas' moves on disk.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn follow(directory: &Directory) -> Self {
        let seed = u64::from_le_bytes(tollgate_wire::random());
        Self::new(directory.cluster().genesis, directory.clone(), seed)
    }

    /// A client whose connections [belong to](Directory::as_party) `owner`.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn connect_as(cluster: &Cluster, owner: &Identity) -> Self {
        Self::follow(&cluster.as_party(owner))
    }

    /// A client over any network. Clients with different seeds start on different followers.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn new(genesis: Genesis, network: impl Dial, seed: u64) -> Self {
        let network: Arc<dyn Dial> = Arc::new(network);
        let router = Arc::new(Router::new(&network, genesis.settings, seed));
        let keeping = dialling::keep_connections(network, router.clone(), genesis.settings, seed);
        Self::over(genesis, router, JoinSet::from_iter([keeping]).into())
    }

    /// A client on the same connections that shares no queue with this one. It has its own queue of
    /// queries, and its parties' batches are made and signed on the calling runtime.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn apart(&self) -> Self {
        Self::over(self.0.genesis.clone(), self.0.router.clone(), self.0.connections.clone())
    }

    fn over(genesis: Genesis, router: Arc<Router>, connections: Arc<JoinSet<()>>) -> Self {
        let (counters, runtime) = (Counters::default(), Handle::current());
        let reads = ReadScheduler::new(genesis.settings.challenge_window_ms);
        let read_progress = ReadProgress::default();
        Self(Arc::new(Shared {
            genesis,
            router,
            counters,
            reads,
            read_progress,
            checked_signatures: <_>::default(),
            runtime,
            connections,
            has_warned: Once::new(),
        }))
    }

    /// The cluster's keys and settings.
    pub fn genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    /// The name that every signature must cover.
    pub fn cluster(&self) -> ClusterId {
        self.0.genesis.cluster
    }

    /// The latest log time that any replica has told of; zero until one has. It may be a
    /// [rest](tollgate_protocol::GameParams::rest_ms) old, unless somebody follows the
    /// [clock](Self::clock).
    pub fn now(&self) -> LogTime {
        self.0.router.now()
    }

    /// What to add to a wait in log time, so that it lasts as long in real time. Two ticks that are in flight as it
    /// begins may land at once. Every wait has slack for short ticks, so this is usually zero.
    pub fn leap_ms(&self) -> u64 {
        const SHORT_TICK_MS: u64 = 200;
        self.genesis().settings.max_tick_ms.saturating_sub(SHORT_TICK_MS).saturating_mul(2)
    }

    /// Follows [`now`](Self::now). While the result is kept, the time is told ten times a second,
    /// in feeds too. That costs the judge, so keep it only while something waits for a time.
    pub fn clock(&self) -> watch::Receiver<LogTime> {
        self.0.router.follow_clock()
    }

    /// Waits until some replica is serving, and tells the log time.
    pub async fn ready(&self) -> LogTime {
        self.0.router.best(false).await;
        self.now()
    }

    /// Whether some replica is serving, as far as the client knows.
    pub fn is_ready(&self) -> bool {
        self.0.router.is_ready()
    }

    /// The judge's epoch, which changes when it is restored or vouched for. None until a replica has served.
    pub fn epoch(&self) -> Option<u64> {
        self.0.router.epoch()
    }

    /// Keeps this client and its clones to the epoch that they first hear of, and resolves when the
    /// judge has left that. They send and hear nothing from then on, and their owner must start afresh.
    ///
    /// Whoever keeps answers' numbers or deadlines needs this, since a restored judge gives the same
    /// numbers to other answers. Any other client goes on in the new epoch: its clock goes back, and
    /// its feeds tell of a gap.
    ///
    /// A judge that has lost entries counts as having left the epoch. Some losses are found only by
    /// asking for a [`Landmark`], which this future does while it is polled.
    pub fn keep_to_epoch(&self) -> impl Future<Output = ()> + use<> {
        let (outlived, client) = (self.0.router.keep_to_epoch(), self.clone());
        async move {
            tokio::select! {
                biased;
                () = outlived => {}
                () = client.find_lost_claim() => client.0.router.handle_undoing(),
            }
        }
    }

    /// The replica that was last said to lead.
    pub fn leader(&self) -> Option<ReplicaId> {
        self.0.router.leader()
    }

    /// Keeps a connection to every replica from now on, so that each has a [standing](Self::standings).
    pub fn watch_all_replicas(&self) {
        self.0.router.wants_all.store(true, Ordering::Relaxed);
        self.0.router.changed.notify_one();
    }

    /// How each replica looks from here. It costs the judge nothing.
    pub fn standings(&self) -> Vec<Standing> {
        self.0.router.standings()
    }

    /// What the client has sent so far.
    pub fn stats(&self) -> Stats {
        self.0.counters.read()
    }

    /// Hands in `bytes` as they are, whether or not they are a signed batch, until a replica
    /// responds, even if only to say that it is busy.
    pub async fn submit(&self, bytes: impl Into<Bytes>) -> Result<Vec<Outcome>, Refusal> {
        let batch = bytes.into();
        let (class, cost) = match Batch::decode(&batch) {
            Ok(batch) => (batch.body.lane(), batch.body.cost()),
            Err(_) => (TrafficClass::Other, Batch::SIGNATURE_COST),
        };
        let encoded = EncodedBatch { batch, payloads: <_>::default(), cost };
        loop {
            let (route, slot) = self.wait_for_credit(class).await;
            if let Some(response) = self.attempt(route, slot, class, encoded.clone()).await {
                return response;
            }
        }
    }

    /// A good replica, and permission to send it one batch in `class`.
    async fn wait_for_credit(&self, class: TrafficClass) -> (Route, Slot) {
        loop {
            let route = self.0.router.route(class.into()).await;
            if let Some(slot) = self.0.router.while_good(&route, route.connection.slot(class)).await
            {
                return (route, slot);
            }
        }
    }

    /// Sends a batch once, and other ways too if it is late. With no response, it may or may not have
    /// taken effect.
    async fn attempt(
        &self,
        route: Route,
        slot: Slot,
        class: TrafficClass,
        batch: EncodedBatch,
    ) -> Option<Result<Vec<Outcome>, Refusal>> {
        // The replica would hang up, on every identity that shares the connection.
        if 2 * batch.batch.len() + batch.payloads.0.len() > MAX_REQUEST_BYTES {
            return Some(Err(Refusal::Oversized));
        }
        let router = &self.0.router;
        let has_spares = AtomicBool::new(false);
        let grace = Duration::from_millis(self.genesis().settings.tolerated_lag_ms());
        let (batch, has_spares) = (&batch, &has_spares);
        let send = move |route: Route, slot| async move {
            let response = self.send(&route, slot, batch.clone()).await;
            // If another copy has got there first, its outcomes say more.
            if has_spares.load(Ordering::Relaxed)
                && matches!(&response, Some(Ok(it)) if may_be_outrun(it))
            {
                tokio::time::sleep(grace).await;
            }
            response
        };
        let spare = move |route: Route| async move {
            let slot = router.while_good(&route, route.connection.slot(class)).await?;
            has_spares.store(true, Ordering::Relaxed);
            send(route, slot).await
        };
        let (way, term) = (route.connection.replica, route.term);
        let first = send(route, slot);
        router.with_spares(Work::Batch(class), way, term, first, spare).await
    }

    async fn send(
        &self,
        route: &Route,
        slot: Slot,
        batch: EncodedBatch,
    ) -> Option<Result<Vec<Outcome>, Refusal>> {
        self.0.counters.count_batch();
        let response = route.connection.submit(slot, batch, route.term, self.now());
        match self.0.router.while_good(route, response).await.flatten() {
            Some(Response::Outcomes(outcomes)) => return Some(Ok(outcomes)),
            Some(Response::Refused(refusal)) => return Some(Err(refusal)),
            // The next heartbeat names the leader too, and says in which term.
            Some(Response::Elsewhere { .. }) => tokio::time::sleep(RETRY_PAUSE).await,
            None => {}
        }
        self.0.counters.count_unanswered();
        None
    }
}

/// Whether a batch's `outcomes` may be those of a copy that came second. A transaction that ends a
/// game or an answer is refused for that reason the next time, and not as repeated.
fn may_be_outrun(outcomes: &[Outcome]) -> bool {
    let mut parts = outcomes.iter().flat_map(|outcome| match outcome {
        Ok(Effect::Each(parts)) => parts,
        whole => std::slice::from_ref(whole),
    });
    parts.clone().all(Result::is_err) || parts.any(|part| *part == Err(Refusal::Repeated))
}

/// A lock is poisoned only by a panic, which has broken an invariant already.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds a client's lock")
}
