//! Choosing a replica, and noticing when the choice has gone bad.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tollgate_protocol::{GameParams, LogTime, TrafficClass};
use tollgate_wire::{Cursor, Dial, Heartbeat, Pace, Position, ReplicaId};

use crate::connection::{Awaited, Connection};
use crate::epoch::{Age, Epochs};
use crate::given_up::GivenUp;
use crate::health::{Health, Standing};
use crate::lock;
use crate::pool::{self, BUSY_REQUESTS, ConnectionState, Needs};
use crate::rollback_check::{Landmark, Landmarks};
use crate::timings::WorkTimings;

/// How long a replica that has been late with work is used only if no other can be.
const SHUNNING: Duration = Duration::from_secs(20);

/// From this round trip on, an urgent feed comes from the leader.
const FAR_TRIP: Duration = Duration::from_millis(50);

/// Where work should go. Any good replica will do if that kind cannot be had.
#[derive(Clone, Copy)]
pub(crate) enum Prefer {
    /// For what a deadline hangs on: the clock waits only for what the leader has.
    Leader,
    /// For the rest, whose signatures and reads would take the leader's time.
    Follower,
}

impl From<TrafficClass> for Prefer {
    fn from(class: TrafficClass) -> Self {
        if class.is_timed() { Self::Leader } else { Self::Follower }
    }
}

/// A replica that was good in some term, and is waited for.
pub(crate) struct Route {
    pub(crate) connection: Arc<Connection>,
    pub(crate) term: u64,
    /// Spares go to shunned replicas too.
    is_spare: bool,
    _awaited: Awaited,
}

/// Keeps a connection to a replica open, until this is dropped.
pub(crate) struct Wanted<'a>(&'a Router, ReplicaId);

impl Drop for Wanted<'_> {
    fn drop(&mut self) {
        lock(&self.0.known).spares[self.1 as usize] -= 1;
    }
}

/// The good replicas. They change seldom, so waiting on them costs nothing.
#[derive(Default, PartialEq)]
struct Routes {
    era: u64,
    term: u64,
    leader: Option<Arc<Connection>>,
    /// The best first: those that are not in doubt, in this client's order of preference.
    followers: Vec<Arc<Connection>>,
    /// Those that would be among the above, had they not been late with work.
    shunned: Vec<Arc<Connection>>,
}

impl Routes {
    fn connections(&self) -> impl Iterator<Item = &Arc<Connection>> {
        self.followers.iter().chain(&self.leader)
    }

    /// With no way to the leader, moves keep to one follower. Each connection has credit of its own, so
    /// by way of them all a party would pile four times its share on a new leader.
    fn choose(&self, prefer: Prefer, turn: u64) -> Option<&Arc<Connection>> {
        match prefer {
            Prefer::Leader => self.leader.as_ref().or(self.followers.first()),
            Prefer::Follower => self.connections().nth(turn as usize % self.followers.len().max(1)),
        }
    }
}

/// All that a client knows of the replicas, and the choice among them for each request.
pub(crate) struct Router {
    clock: watch::Sender<LogTime>,
    /// Quick while somebody follows the clock.
    pub(crate) pace: watch::Sender<Pace>,
    /// The number that this process has taken from the log, or 0. Each connection names it.
    pub(crate) process: watch::Sender<u64>,
    routes: watch::Sender<Routes>,
    known: Mutex<Known>,
    /// Every replica, in this client's order of preference.
    pub(crate) order: Vec<ReplicaId>,
    /// Tells whoever opens and closes connections to [look](Self::look) again.
    pub(crate) changed: Notify,
    requests: AtomicU64,
    /// The last round trip that any connection has measured.
    trip_ms: AtomicU64,
    wants_leader: AtomicBool,
    wants_witness: AtomicBool,
    wants_glance: AtomicBool,
    is_missed: AtomicBool,
    pub(crate) wants_all: AtomicBool,
    /// Whether requests go to each follower in turn, and not to the best.
    pub(crate) is_spreading: AtomicBool,
    pub(crate) timings: WorkTimings,
    settings: GameParams,
    /// Whether the judge has left the epoch that the client keeps to. Nothing is routed after that.
    is_outlived: watch::Sender<bool>,
    /// Changes when a landmark may have come into doubt.
    doubts: watch::Sender<()>,
}

struct Known {
    health: Health,
    epochs: Epochs,
    keeps_to_epoch: bool,
    landmarks: Landmarks,
    /// This list and the next two are indexed by replica.
    connections: Vec<Option<Arc<Connection>>>,
    shunned_until: Vec<Option<Instant>>,
    spares: Vec<usize>,
}

impl Known {
    fn is_shunned(&self, replica: ReplicaId) -> bool {
        self.shunned_until[replica as usize].is_some_and(|until| Instant::now() < until)
    }
}

impl Router {
    pub(crate) fn new(network: &Arc<dyn Dial>, settings: GameParams, seed: u64) -> Self {
        let replicas = network.replicas();
        let known = Known {
            health: Health::new(replicas, settings),
            epochs: Epochs::new(replicas, &settings, GivenUp::kept_by(network.clone())),
            keeps_to_epoch: false,
            landmarks: Landmarks::default(),
            connections: vec![None; replicas as usize],
            shunned_until: vec![None; replicas as usize],
            spares: vec![0; replicas as usize],
        };
        Self {
            clock: watch::Sender::default(),
            pace: watch::Sender::new(Pace::Resting),
            process: watch::Sender::default(),
            routes: watch::Sender::default(),
            known: known.into(),
            order: pool::order(replicas, seed),
            changed: Notify::new(),
            requests: 0.into(),
            trip_ms: 0.into(),
            wants_leader: false.into(),
            wants_witness: false.into(),
            wants_glance: false.into(),
            is_missed: false.into(),
            wants_all: false.into(),
            is_spreading: false.into(),
            timings: WorkTimings::new(replicas, &settings),
            settings,
            is_outlived: watch::Sender::default(),
            doubts: watch::Sender::default(),
        }
    }

    pub(crate) fn now(&self) -> LogTime {
        *self.clock.borrow()
    }

    pub(crate) fn trip(&self) -> Duration {
        Duration::from_millis(self.trip_ms.load(Relaxed))
    }

    pub(crate) fn handle_trip(&self, trip: Duration) {
        self.trip_ms.store(trip.as_millis() as u64, Relaxed);
    }

    pub(crate) fn epoch(&self) -> Option<u64> {
        lock(&self.known).epochs.current()
    }

    pub(crate) fn keep_to_epoch(&self) -> impl Future<Output = ()> + use<> {
        lock(&self.known).keeps_to_epoch = true;
        let mut is_outlived = self.is_outlived.subscribe();
        async move {
            if is_outlived.wait_for(|&it| it).await.is_err() {
                std::future::pending().await
            }
        }
    }

    pub(crate) fn era(&self) -> u64 {
        lock(&self.known).epochs.era()
    }

    pub(crate) fn handle_entry(&self, entry: Position) {
        lock(&self.known).epochs.handle_entry(entry);
    }

    /// Takes the last claim in a message from `connection`, before anybody else hears of it.
    pub(crate) fn handle_claim(&self, connection: &Connection, landmark: Option<Landmark>) {
        let Some(landmark) = landmark else { return };
        let mut known = lock(&self.known);
        if known.keeps_to_epoch && connection.is_closed() {
            known.landmarks.in_doubt.insert(landmark);
            self.doubts.send_replace(());
        } else if known.keeps_to_epoch {
            known.landmarks.handle_claim(connection.replica, landmark);
        }
    }

    pub(crate) fn landmarks(&self) -> BTreeSet<Landmark> {
        lock(&self.known).landmarks.all()
    }

    pub(crate) fn place(&self) -> Option<Cursor> {
        lock(&self.known).landmarks.place
    }

    /// Waits until there is one.
    pub(crate) async fn landmark_in_doubt(&self) -> Landmark {
        let mut doubts = self.doubts.subscribe();
        loop {
            if let Some(&landmark) = lock(&self.known).landmarks.in_doubt.last() {
                return landmark;
            }
            doubts.changed().await.expect("the router outlives those who wait on it");
        }
    }

    /// It stays in doubt if the connection that has borne it out has ended too.
    pub(crate) fn handle_borne_out(&self, landmark: Landmark) {
        lock(&self.known).landmarks.handle_borne_out(landmark);
    }

    /// The judge has lost something that the client was told, though no heartbeat has shown it.
    pub(crate) fn handle_undoing(&self) {
        let known = lock(&self.known);
        if known.keeps_to_epoch {
            self.is_outlived.send_replace(true);
            self.publish(&known);
        }
    }

    /// Takes the time from a feed that began in `era`, and says whether that is still the judge's.
    pub(crate) fn handle_event_batch(
        &self,
        replica: ReplicaId,
        cursor: Cursor,
        now: LogTime,
        era: u64,
    ) -> bool {
        let mut known = lock(&self.known);
        let is_current = known.epochs.era() == era;
        if is_current {
            known.epochs.handle_cursor(replica, cursor);
            // Of two seals at one index, the first stays.
            if known.landmarks.place.is_none_or(|place| place.index < cursor.index) {
                known.landmarks.place = Some(cursor);
            }
            self.handle_time(now);
        }
        is_current
    }

    fn handle_time(&self, now: LogTime) {
        self.clock.send_if_modified(|known| std::mem::replace(known, now.max(*known)) < now);
    }

    pub(crate) fn follow_clock(&self) -> watch::Receiver<LogTime> {
        let clock = self.clock.subscribe();
        self.publish(&lock(&self.known));
        clock
    }

    pub(crate) fn handle_heartbeat(&self, connection: &Arc<Connection>, heartbeat: Heartbeat) {
        let mut known = lock(&self.known);
        let heartbeat = match known.epochs.handle_heartbeat(connection.replica, heartbeat) {
            Age::Current => heartbeat,
            Age::Foreign => Heartbeat {
                term: 0,
                leader: None,
                now: LogTime(0),
                lag_ms: 0,
                history: None,
                pause: None,
            },
            Age::New => {
                known.health = Health::new(known.connections.len() as u64, self.settings);
                known.shunned_until.fill(None);
                if known.keeps_to_epoch {
                    self.is_outlived.send_replace(true);
                } else {
                    self.clock.send_replace(heartbeat.now);
                }
                // Its lag was reckoned by the old clock.
                Heartbeat { lag_ms: 0, ..heartbeat }
            }
        };
        self.handle_time(heartbeat.now);
        known.health.handle_heartbeat(connection.replica, heartbeat, connection.is_awaited());
        known.connections[connection.replica as usize] = Some(connection.clone());
        self.publish(&known);
    }

    pub(crate) fn handle_silence(&self, replica: ReplicaId) {
        let mut known = lock(&self.known);
        known.health.handle_silence(replica);
        self.publish(&known);
    }

    /// Has a second follower listened to, which would tell of an election that the first has missed.
    pub(crate) fn want_witness(&self) {
        self.wants_witness.store(true, Relaxed);
        self.changed.notify_one();
    }

    /// Has a second follower listened to for a moment, which would tell a later time if there is one.
    pub(crate) fn want_glance(&self) {
        self.wants_glance.store(true, Relaxed);
        self.changed.notify_one();
    }

    /// Log time may be waiting for this very party. It connects to every replica, in case one can hear it.
    pub(crate) fn handle_being_missed(&self) {
        self.is_missed.store(true, Relaxed);
        self.changed.notify_one();
    }

    pub(crate) fn want(&self, replica: ReplicaId) -> Wanted<'_> {
        lock(&self.known).spares[replica as usize] += 1;
        self.changed.notify_one();
        Wanted(self, replica)
    }

    /// ReadScheduler from replicas that have been `late` with work, which a `prompt` one may have done.
    pub(crate) fn shun(
        &self,
        late: impl IntoIterator<Item = ReplicaId>,
        prompt: Option<ReplicaId>,
    ) {
        let mut known = lock(&self.known);
        for replica in late {
            tracing::debug!(replica, prompt, "turning from a replica that is late with work");
            known.shunned_until[replica as usize] = Some(Instant::now() + SHUNNING);
        }
        if let Some(prompt) = prompt {
            known.shunned_until[prompt as usize] = None;
        }
        self.publish(&known);
    }

    pub(crate) fn is_connected(&self, replica: ReplicaId) -> bool {
        lock(&self.known).connections[replica as usize].is_some()
    }

    /// Whether the heartbeats of `replica` arrive.
    pub(crate) fn hears(&self, replica: ReplicaId) -> bool {
        let connections = &lock(&self.known).connections;
        connections[replica as usize].as_ref().is_some_and(|it| !it.is_silent.load(Relaxed))
    }

    pub(crate) fn handle_loss(&self, replica: ReplicaId) {
        let mut known = lock(&self.known);
        known.epochs.handle_loss(replica);
        known.landmarks.handle_loss(replica);
        self.doubts.send_replace(());
        known.health.handle_loss(replica);
        known.connections[replica as usize] = None;
        self.publish(&known);
    }

    fn publish(&self, known: &Known) {
        let Known { health, connections, .. } = known;
        let open =
            || self.order.iter().filter_map(|&replica| connections[replica as usize].as_ref());
        let is_outlived = *self.is_outlived.borrow();
        let good = open().filter(|connection| health.is_good(connection.replica) && !is_outlived);
        let (mut shunned, mut good): (Vec<_>, Vec<_>) =
            good.cloned().partition(|connection| known.is_shunned(connection.replica));
        if good.is_empty() {
            good = std::mem::take(&mut shunned);
        }
        let (mut leader, mut followers): (Vec<_>, Vec<_>) =
            good.into_iter().partition(|connection| Some(connection.replica) == health.leader());
        followers.sort_by_key(|connection| health.is_in_doubt(connection.replica));
        let era = known.epochs.era();
        let routes = Routes { era, term: health.term(), leader: leader.pop(), followers, shunned };

        let is_followed = self.clock.receiver_count() > 0;
        replace(&self.pace, if is_followed { Pace::Quick } else { Pace::Resting });
        let best = routes.connections().next();
        open().for_each(|connection| {
            connection.set_keeps_time(is_followed && Some(connection) == best)
        });
        if replace(&self.routes, routes) {
            let good: Vec<_> =
                self.routes.borrow().connections().map(|connection| connection.replica).collect();
            tracing::debug!(
                term = health.term(),
                leader = health.leader(),
                ?good,
                "routes changed"
            );
        }
        self.changed.notify_one();
    }

    /// How each replica looks, and what has been asked of the router since the last call.
    pub(crate) fn look(&self) -> (Vec<Option<ConnectionState>>, Needs) {
        let known = &*lock(&self.known);
        let Known { health, connections, .. } = known;
        let look = |connection: &Arc<Connection>| ConnectionState {
            is_good: health.is_good(connection.replica),
            is_in_doubt: health.is_in_doubt(connection.replica)
                || known.is_shunned(connection.replica),
            is_awaited: connection.is_awaited(),
            is_unheard: connection.judge.is_unheard(),
        };
        let needs = Needs {
            leader: health.leader(),
            wants_leader: self.wants_leader.swap(false, Relaxed),
            wants_witness: self.wants_witness.swap(false, Relaxed),
            wants_glance: self.wants_glance.swap(false, Relaxed),
            is_missed: self.is_missed.swap(false, Relaxed),
            wants_all: self.wants_all.load(Relaxed),
            spares: known.spares.clone(),
            requests: self.requests.load(Relaxed),
        };
        (connections.iter().map(|connection| connection.as_ref().map(look)).collect(), needs)
    }

    pub(crate) fn standings(&self) -> Vec<Standing> {
        lock(&self.known).health.standings()
    }

    pub(crate) fn leader(&self) -> Option<ReplicaId> {
        lock(&self.known).health.leader()
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.routes.borrow().connections().next().is_some()
    }

    /// Waits until there is a good replica, and gives the best, with its [era](Epochs::era).
    pub(crate) async fn best(&self, is_urgent: bool) -> (Arc<Connection>, u64) {
        self.wait_for(|routes| {
            let best =
                self.far_leader(routes).filter(|_| is_urgent).or(routes.connections().next())?;
            Some((best.clone(), routes.era))
        })
        .await
    }

    /// Waits until there is a good replica for one request.
    pub(crate) async fn route(&self, prefer: Prefer) -> Route {
        let (turn, is_news) = match prefer {
            Prefer::Leader => (0, !self.wants_leader.swap(true, Relaxed)),
            Prefer::Follower => {
                let turn = self.requests.fetch_add(1, Relaxed) + 1;
                (turn, turn.is_multiple_of(BUSY_REQUESTS))
            }
        };
        if is_news {
            self.changed.notify_one();
        }
        let turn = if self.is_spreading.load(Relaxed) { turn } else { 0 };
        self.wait_for(|routes| {
            let connection = routes.choose(prefer, turn)?.clone();
            Some(Route {
                _awaited: Awaited::new(&connection),
                connection,
                term: routes.term,
                is_spare: false,
            })
        })
        .await
    }

    /// Waits until `replica` is good, whether or not it is shunned.
    pub(crate) async fn spare_route(&self, replica: ReplicaId) -> Route {
        self.wait_for(|routes| {
            let connection =
                routes.connections().chain(&routes.shunned).find(|it| it.replica == replica)?;
            let _awaited = Awaited::new(connection);
            Some(Route {
                _awaited,
                connection: connection.clone(),
                term: routes.term,
                is_spare: true,
            })
        })
        .await
    }

    /// As [`route`](Self::route) for a follower's work, which the replica `barred` must not do.
    pub(crate) async fn route_apart_from(&self, barred: &[ReplicaId]) -> Route {
        let route = self.route(Prefer::Follower).await;
        if !barred.contains(&route.connection.replica) {
            return route;
        }
        drop(route);
        // That keeps a second connection for the next time.
        self.want_witness();
        let find = |routes: &Routes| {
            let mut connections = routes.connections().chain(&routes.shunned);
            let connection = connections.find(|it| !barred.contains(&it.replica))?;
            let _awaited = Awaited::new(connection);
            Some(Route {
                _awaited,
                connection: connection.clone(),
                term: routes.term,
                is_spare: true,
            })
        };
        if let Some(route) = find(&self.routes.borrow()) {
            return route;
        }
        // Any two may be down.
        let _wanted = Vec::from_iter(self.order.iter().map(|&replica| self.want(replica)));
        self.wait_for(find).await
    }

    pub(crate) async fn term_ends(&self, term: u64) {
        self.wait_for(|routes| (routes.term != term).then_some(())).await;
    }

    /// Waits for `work` for as long as `route` is good. A new term ends even a good follower's
    /// route, since what it passed on may be stuck at the old leader.
    pub(crate) async fn while_good<F: Future>(&self, route: &Route, work: F) -> Option<F::Output> {
        let spoiled = self.wait_for(|routes| {
            let is_good = routes.connections().any(|connection| *connection == route.connection)
                || (route.is_spare && routes.shunned.contains(&route.connection));
            (!is_good || routes.term != route.term).then_some(())
        });
        tokio::select! {
            biased;
            output = work => Some(output),
            () = spoiled => None,
        }
    }

    /// Waits until another connection would serve a feed better than `connection`.
    pub(crate) async fn bettered(&self, connection: &Arc<Connection>, is_urgent: bool) {
        self.wait_for(|routes| self.betters(routes, connection, is_urgent).then_some(())).await;
    }

    pub(crate) fn is_bettered(&self, connection: &Arc<Connection>, is_urgent: bool) -> bool {
        self.betters(&self.routes.borrow(), connection, is_urgent)
    }

    /// The leader hears of a commit one hop before the followers do. Only if hops are long is that worth the
    /// time that a feed takes from it.
    fn far_leader<'a>(&self, routes: &'a Routes) -> Option<&'a Arc<Connection>> {
        routes.leader.as_ref().filter(|_| self.trip() >= FAR_TRIP)
    }

    fn betters(&self, routes: &Routes, connection: &Arc<Connection>, is_urgent: bool) -> bool {
        if let Some(leader) = self.far_leader(routes).filter(|_| is_urgent) {
            return leader != connection;
        }
        routes.connections().next().is_some_and(|best| best != connection)
            && !routes.followers.contains(connection)
    }

    async fn wait_for<T>(&self, find: impl Fn(&Routes) -> Option<T>) -> T {
        let mut routes = self.routes.subscribe();
        loop {
            if let Some(found) = find(&routes.borrow_and_update()) {
                return found;
            }
            routes.changed().await.expect("the router outlives those who wait on it");
        }
    }
}

/// Wakes the watchers only if `new` is news.
fn replace<T: PartialEq>(sender: &watch::Sender<T>, new: T) -> bool {
    sender.send_if_modified(|old| {
        let is_news = *old != new;
        *old = new;
        is_news
    })
}
