//! Heartbeats tell every party who leads, what the log time is, and how far this replica lags.
//!
//! One task notices changes for all the streams. Between changes a stream costs one message a period.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use tollgate_protocol::LogTime;
use tollgate_wire::{Heartbeat, Pace};

use crate::admission::Admission;
use crate::consensus::raft::Leadership;
use crate::leadership::Monitor;
use crate::state::Machine;

/// How soon parties hear that this replica has rejoined, or is not heard by its leader.
const POLL: Duration = Duration::from_millis(50);
/// Heartbeats fall due in batches this far apart. Waking the thread for each would double its cost.
const GRID_MS: u128 = 50;

#[derive(Clone)]
pub(crate) struct Heartbeats {
    machine: Arc<Machine>,
    admission: Arc<Admission>,
    monitor: Arc<Monitor>,
    leadership: watch::Receiver<Leadership>,
    /// What parties were last told.
    told: watch::Sender<Leadership>,
    epoch: Instant,
}

impl Heartbeats {
    pub fn new(
        machine: Arc<Machine>,
        admission: Arc<Admission>,
        monitor: Arc<Monitor>,
        leadership: watch::Receiver<Leadership>,
    ) -> Self {
        let told = watch::Sender::default();
        Self { machine, admission, monitor, leadership, told, epoch: Instant::now() }
    }

    /// Wakes the streams whenever the term or the leader that they name changes.
    pub async fn run(mut self) {
        loop {
            let Heartbeat { term, leader, .. } = self.heartbeat();
            let named = Leadership { term, leader };
            self.told.send_if_modified(|told| std::mem::replace(told, named) != named);
            if let Ok(Err(_)) = timeout(POLL, self.leadership.changed()).await {
                return;
            }
        }
    }

    pub fn at(&self, pace: Pace) -> impl Stream<Item = Heartbeat> + use<> {
        let period = pace.period(&self.machine.genesis.settings);
        let mut changes = self.told.subscribe();
        changes.mark_changed();
        stream::unfold((self.clone(), changes), move |(heartbeats, mut changes)| async move {
            let _ = timeout_at(heartbeats.due_within(period), changes.changed()).await;
            Some((heartbeats.heartbeat(), (heartbeats, changes)))
        })
    }

    fn due_within(&self, period: Duration) -> Instant {
        let ms = (self.epoch.elapsed() + period).as_millis();
        self.epoch + Duration::from_millis((ms - ms % GRID_MS) as u64)
    }

    fn heartbeat(&self) -> Heartbeat {
        let term = self.leadership.borrow().term;
        let now = self.machine.now();
        let leader =
            self.admission.leader().filter(|_| !self.admission.clock.path_probe.is_unheard(now));
        let lag_ms = self.monitor.lag().as_millis() as u64;
        // Until it has heard from its peers, its disk may be one whose entries a salvage has undone.
        let now = if self.admission.rejoin.has_bound() { now } else { LogTime(0) };
        let pause = self.admission.clock.governor().pause().and_then(|it| it.name().parse().ok());
        Heartbeat { term, leader, now, lag_ms, history: Some(self.machine.history()), pause }
    }
}
