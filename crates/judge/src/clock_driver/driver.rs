//! Runs the governor on this replica's clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tollgate_service::Probes;
use tollgate_wire::REPLICAS;

use super::path_probe::{Briefing, PathProbe};
use crate::ReplicaId;
use crate::clock::presence::SWEEP;
use crate::clock::{Governor, Pause, PortId, Signal};
use crate::consensus::raft::Leadership;
use crate::halt::Halt;
use crate::metrics::Reading;
use crate::position::Boot;
use crate::state::Machine;

/// A reason is logged once it has paused the clock for over half of such a period.
const REPORT_PERIOD: Duration = Duration::from_secs(2);
/// A leader that has been blocked for so long has its followers try their ports.
const SEEK_HEIR_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct ClockDriver {
    pub path_probe: Arc<PathProbe>,
    pub(super) machine: Arc<Machine>,
    governor: Mutex<Governor>,
    ports: AtomicUsize,
    paused_seconds: Family<[(&'static str, &'static str); 1], Counter<f64, AtomicU64>>,
}

impl ClockDriver {
    pub fn start(
        id: ReplicaId,
        boot: Boot,
        machine: Arc<Machine>,
        leadership: watch::Receiver<Leadership>,
        halt: &Halt,
    ) -> Arc<Self> {
        let driver = Arc::new(Self {
            path_probe: PathProbe::new(id, boot, machine.clone(), leadership),
            governor: Governor::new(machine.genesis.settings, Instant::now().into_std()).into(),
            machine,
            ports: AtomicUsize::new(0),
            paused_seconds: Family::default(),
        });
        halt.spawn(driver.clone().report());
        driver
    }

    /// To be told when a follower begins to wait for its leader to answer a ping, and when it stops.
    pub fn ping_observer(&self) -> impl Fn(bool) + Send + Sync + use<> {
        let path_probe = self.path_probe.clone();
        move |is_waiting| path_probe.note_ping(is_waiting)
    }

    pub(super) fn signal(&self, signal: Signal) {
        self.governor().handle(Instant::now().into_std(), signal);
    }

    /// Says in which term this replica leads, if it does. A leader must keep saying so, since that also
    /// keeps the reason for a pause up to date.
    pub fn handle_leading(&self, term: Option<u64>) {
        // Probes from before its term earn a leader no trust.
        if term.is_none() {
            self.signal(Signal::QuorumProbedAt(self.path_probe.quorum_probed_at()));
        }
        self.signal(Signal::Leading(term));
    }

    /// The oldest tick in flight has been applied, or has failed.
    pub fn handle_tick_settled(&self) {
        self.signal(Signal::TickSettled);
    }

    /// The step of a tick to propose now, if there is one. `oldest_move` is when the oldest batch was
    /// admitted that is owed service, `has_moves` says whether any with a deadline has yet to be applied,
    /// and `distance` is the round trip to a quorum.
    pub fn poll_tick(
        &self,
        oldest_move: Option<Instant>,
        has_moves: bool,
        distance: Duration,
    ) -> Option<u64> {
        let signals = [
            Signal::QuorumProbedAt(self.path_probe.quorum_probed_at()),
            Signal::QuorumDistance(distance),
            Signal::Laggards(self.machine.now(), self.path_probe.laggards()),
            Signal::OldestQueuedMove(oldest_move.map(Instant::into_std)),
            Signal::MovesWaiting(has_moves),
        ];
        let mut governor = self.governor();
        let now = Instant::now().into_std();
        signals.into_iter().for_each(|signal| governor.handle(now, signal));
        governor.poll_tick(now)
    }

    pub fn governor(&self) -> MutexGuard<'_, Governor> {
        self.governor.lock()
    }

    pub(super) fn add_port(&self) -> PortId {
        self.ports.fetch_add(1, Relaxed)
    }

    /// Keeps looking over the parties' connections. It belongs on the runtime that reads them, so that
    /// a runtime too busy to read does not take its parties for silent.
    pub async fn track_presence(self: Arc<Self>) {
        let mut sweep_at = Instant::now();
        loop {
            // A follower's news is not left until the next sweep.
            let _ = timeout_at(sweep_at, self.path_probe.has_news.notified()).await;
            if Instant::now() >= sweep_at {
                sweep_at = Instant::now() + SWEEP;
                self.path_probe.sweep();
            }
            let headcount = self.path_probe.leads().then(|| self.path_probe.headcount());
            if let Some(record) = self.path_probe.leaders_outages.lock().take() {
                self.signal(Signal::LeadersOutages(record));
            }
            self.signal(Signal::Headcount(headcount.unwrap_or_default()));
            let briefing = self.briefing();
            *self.path_probe.briefing.lock() = Some(briefing);
        }
    }

    /// For each peer, whether it should lead instead: only this replica's own port or queue holds log time back,
    /// and the peer has shown that its own are free. So an overload that all five share moves no lead.
    pub fn heirs(&self) -> [bool; REPLICAS] {
        let is_blocked = self.governor().blocked_for() >= 2 * SEEK_HEIR_AFTER;
        let heirs = if is_blocked { self.path_probe.heirs() } else { vec![] };
        std::array::from_fn(|peer| heirs.contains(&(peer as ReplicaId)))
    }

    fn briefing(&self) -> Briefing {
        let governor = self.governor();
        Briefing {
            outages: governor.outages(),
            seeks_heir: governor.blocked_for() >= SEEK_HEIR_AFTER,
        }
    }

    /// Keeps the metric of paused time up to date, and logs each change in the main reason.
    async fn report(self: Arc<Self>) {
        let mut logged = None;
        loop {
            let gains = Pause::ALL.map(|reason| {
                let counter = self.paused_seconds.get_or_create(&[("reason", reason.name())]);
                let gain = self.governor().paused_for(reason).as_secs_f64() - counter.get();
                counter.inc_by(gain.max(0.0));
                (reason, gain)
            });
            let is_major = |(_, gain): &(Pause, f64)| *gain > REPORT_PERIOD.as_secs_f64() / 2.0;
            let major = gains.into_iter().find(is_major).map(|(reason, _)| reason.name());
            match (std::mem::replace(&mut logged, major) != major, major) {
                (true, Some(reason)) => tracing::warn!(reason, "log time is paused"),
                (true, None) => tracing::info!("this replica no longer pauses log time"),
                (false, _) => {}
            }
            sleep(REPORT_PERIOD).await;
        }
    }

    pub fn publish(&self, probes: &Probes) {
        let help = "Time for which this replica, as leader, paused log time, by reason";
        probes.register("judge_clock_paused_seconds", help, self.paused_seconds.clone());
    }

    pub fn readings(&self) -> [Reading; 4] {
        let governor = self.governor();
        let paused_ms = |name, help, reasons: &[Pause]| {
            let value = reasons.iter().map(|&it| governor.paused_for(it).as_millis() as u64).sum();
            Reading { name, help, is_total: false, value }
        };
        [
            paused_ms(
                "door_held_clock_ms",
                "Time for which this replica, as leader, held log time because bonded parties could not get in, or buyers waited for their turns",
                &[Pause::PortUnreachable, Pause::PortCrowded, Pause::BuyersUnread],
            ),
            paused_ms(
                "absence_held_clock_ms",
                "Time for which this replica, as leader, held log time because most bonded parties had fallen silent",
                &[Pause::PartiesAbsent],
            ),
            paused_ms(
                "uncalled_held_clock_ms",
                "Time for which this replica, as leader, held log time because no quorum could call it",
                &[Pause::NoQuorumProbe],
            ),
            Reading {
                name: "backlog_holds",
                help: "Times that this replica, as leader, has held log time because replicas were behind with parties' batches or reads",
                is_total: true,
                value: governor.lag_pauses(),
            },
        ]
    }
}
