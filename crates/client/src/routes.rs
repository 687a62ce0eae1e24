//! Choosing a replica, and noticing when the choice has gone bad.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use tokio::sync::watch;
use tollgate_protocol::{Lane, LogTime, Settings};
use tollgate_wire::{Pulse, ReplicaId};

use crate::line::Line;
use crate::lock;
use crate::survey::{Standing, Survey};

/// Where work should go. Any good replica will do if that kind cannot be had.
#[derive(Clone, Copy)]
pub(crate) enum Prefer {
    /// For what a deadline hangs on: the clock waits only for what the leader has.
    Leader,
    /// For the rest, whose signatures and reads would take the leader's time.
    Follower,
}

impl From<Lane> for Prefer {
    fn from(lane: Lane) -> Self {
        if lane.is_timed() { Self::Leader } else { Self::Follower }
    }
}

/// A replica that was good in some term.
pub(crate) struct Route {
    pub(crate) line: Arc<Line>,
    pub(crate) term: u64,
}

/// The good replicas. It changes only at a failover, so waiting on it costs nothing otherwise.
#[derive(Default, PartialEq)]
struct Routes {
    term: u64,
    leader: Option<Arc<Line>>,
    followers: Vec<Arc<Line>>,
}

impl Routes {
    fn lines(&self) -> impl Iterator<Item = &Arc<Line>> {
        self.leader.iter().chain(&self.followers)
    }

    /// With no way to the leader, moves keep to the follower at `seed`. Each line has credit of its
    /// own, so by way of them all a party would pile four times its share on a new leader.
    fn choose(&self, prefer: Prefer, seed: u64, turn: &AtomicU64) -> Option<Route> {
        let follower = |place: u64| {
            self.followers.get(place.checked_rem(self.followers.len() as u64)? as usize)
        };
        let line = match prefer {
            Prefer::Leader => self.leader.as_ref().or_else(|| follower(seed)),
            Prefer::Follower => follower(turn.fetch_add(1, Relaxed)).or(self.leader.as_ref()),
        };
        Some(Route { line: line?.clone(), term: self.term })
    }
}

pub(crate) struct Router {
    pub(crate) clock: watch::Sender<LogTime>,
    routes: watch::Sender<Routes>,
    known: Mutex<Known>,
    seed: u64,
    turn: AtomicU64,
}

struct Known {
    survey: Survey,
    lines: Vec<Option<Arc<Line>>>,
}

impl Router {
    pub(crate) fn new(replicas: u64, settings: &Settings, seed: u64) -> Self {
        let (survey, lines) = (Survey::new(replicas, settings), vec![None; replicas as usize]);
        Self {
            clock: watch::Sender::default(),
            routes: watch::Sender::default(),
            known: Mutex::new(Known { survey, lines }),
            seed,
            turn: seed.into(),
        }
    }

    pub(crate) fn handle_pulse(&self, line: &Arc<Line>, pulse: Pulse) {
        let mut known = lock(&self.known);
        known.survey.handle_pulse(line.replica, pulse);
        known.lines[line.replica as usize] = Some(line.clone());
        self.publish(&known);
    }

    pub(crate) fn handle_beat(&self, replica: ReplicaId) {
        let mut known = lock(&self.known);
        known.survey.handle_beat(replica);
        self.publish(&known);
    }

    pub(crate) fn handle_loss(&self, replica: ReplicaId) {
        let mut known = lock(&self.known);
        known.survey.handle_loss(replica);
        known.lines[replica as usize] = None;
        self.publish(&known);
    }

    fn publish(&self, Known { survey, lines }: &Known) {
        let good = lines.iter().flatten().filter(|line| survey.is_good(line.replica));
        let (mut leader, followers): (Vec<_>, _) =
            good.cloned().partition(|line| Some(line.replica) == survey.leader());
        let routes = Routes { term: survey.term(), leader: leader.pop(), followers };
        replace(&self.clock, survey.now());
        if replace(&self.routes, routes) {
            let good: Vec<_> = self.routes.borrow().lines().map(|line| line.replica).collect();
            tracing::debug!(
                term = survey.term(),
                leader = survey.leader(),
                ?good,
                "routes changed"
            );
        }
    }

    pub(crate) fn standings(&self) -> Vec<Standing> {
        lock(&self.known).survey.standings()
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.routes.borrow().lines().next().is_some()
    }

    /// Waits until there is a good replica.
    pub(crate) async fn route(&self, prefer: Prefer) -> Route {
        self.wait_for(|routes| routes.choose(prefer, self.seed, &self.turn)).await
    }

    /// Waits for `work` for as long as `route` is good. A new term ends even a good follower's
    /// route, since what it passed on may be stuck at the old leader.
    pub(crate) async fn while_good<F: Future>(&self, route: &Route, work: F) -> Option<F::Output> {
        let spoiled = self.wait_for(|routes| {
            let is_good = routes.term == route.term && routes.lines().any(|l| *l == route.line);
            (!is_good).then_some(())
        });
        tokio::select! {
            biased;
            output = work => Some(output),
            () = spoiled => None,
        }
    }

    /// Waits until `line` is not good and some other is.
    pub(crate) async fn bettered(&self, line: &Arc<Line>) {
        self.wait_for(|routes| Self::betters(routes, line).then_some(())).await;
    }

    pub(crate) fn is_bettered(&self, line: &Arc<Line>) -> bool {
        Self::betters(&self.routes.borrow(), line)
    }

    fn betters(routes: &Routes, line: &Arc<Line>) -> bool {
        routes.lines().next().is_some() && routes.lines().all(|other| other != line)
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
