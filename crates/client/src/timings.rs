//! How long each kind of work has waited at each replica. [Hedging](crate::hedging) acts on it.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::{GameParams, LogTime, TrafficClass};
use tollgate_wire::ReplicaId;

use crate::lock;

/// Spares then reach all four other replicas in half a response window.
const PATIENCES_PER_WINDOW: u64 = 8;
/// For so many windows a slow answer is taken as a sign of how slow the next will be.
const REMEMBERED_WINDOWS: u32 = 6;
/// However log time crawls, a wait counts for one part in so many of its real time.
const SLOWEST_CLOCK: u32 = 4;
const KINDS: usize = TrafficClass::ALL.len() + 1;

/// A kind of work. One may be stuck while the others pass.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Work {
    Batch(TrafficClass),
    Query,
}

impl Work {
    pub fn index(self) -> usize {
        match self {
            Self::Batch(class) => class as usize,
            Self::Query => TrafficClass::ALL.len(),
        }
    }

    pub fn prefers_leader(self) -> bool {
        matches!(self, Self::Batch(class) if class.is_timed())
    }

    pub fn least_patience_ms(self, window_ms: u64) -> u64 {
        match self {
            Self::Query | Self::Batch(TrafficClass::Moves | TrafficClass::Challenges) => {
                window_ms / PATIENCES_PER_WINDOW
            }
            Self::Batch(TrafficClass::Claims) => 2 * window_ms / PATIENCES_PER_WINDOW,
            Self::Batch(TrafficClass::Other) => window_ms,
        }
    }
}

/// How each kind of work is getting on. It outlasts the connections, since a new connection to the same
/// replica is often no better.
pub(crate) struct WorkTimings {
    pub window_ms: u64,
    pub kinds: [Kind; KINDS],
}

pub(crate) struct Kind {
    /// By replica.
    waits: Mutex<Vec<Wait>>,
    /// [How long](Moment::since) the last answer took, and when it came.
    pub last_answer: Mutex<(Duration, Instant)>,
    /// When the next spare may go. Whoever has spares under way holds the lock.
    pub spare_at: tokio::sync::Mutex<Instant>,
}

/// One kind of work at one replica.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wait {
    pub under_way: usize,
    /// Since when it has been asked and has not answered. Being turned away is no answer.
    pub since: Option<Moment>,
    /// When a piece of work last ended.
    pub left_at: Option<Instant>,
    /// When it was last late or sent a spare, unless it has answered since.
    pub tried_at: Option<Instant>,
}

#[derive(Clone, Copy)]
pub(crate) struct Moment(pub LogTime, pub Instant);

impl Moment {
    /// The log time since `earlier`, or a share of the real time if that is more.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.since(earlier.0)).max((self.1 - earlier.1) / SLOWEST_CLOCK)
    }
}

impl WorkTimings {
    pub(crate) fn new(replicas: u64, settings: &GameParams) -> Self {
        let kind = |_| Kind {
            waits: vec![Wait::default(); replicas as usize].into(),
            last_answer: (Duration::ZERO, Instant::now()).into(),
            spare_at: Instant::now().into(),
        };
        Self { window_ms: settings.response_window_ms, kinds: std::array::from_fn(kind) }
    }

    pub fn least_patience(&self, work: Work) -> Duration {
        Duration::from_millis(work.least_patience_ms(self.window_ms).max(1))
    }

    /// The longest wait that a slow judge would explain.
    pub fn slowness(&self, work: Work) -> Duration {
        let (took, at) = *lock(&self.kinds[work.index()].last_answer);
        let is_recent = at.elapsed() < Duration::from_millis(self.window_ms) * REMEMBERED_WINDOWS;
        if is_recent { 2 * took } else { Duration::ZERO }
    }

    pub fn patience(&self, work: Work) -> Duration {
        let least = self.least_patience(work);
        self.slowness(work).clamp(least, least * PATIENCES_PER_WINDOW as u32)
    }

    pub fn edit<T>(
        &self,
        work: Work,
        replica: ReplicaId,
        change: impl FnOnce(&mut Wait) -> T,
    ) -> T {
        change(&mut lock(&self.kinds[work.index()].waits)[replica as usize])
    }
}

/// One piece of work at one replica, until this is dropped.
pub(crate) struct UnderWay<'a>(pub &'a WorkTimings, pub Work, pub ReplicaId);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.edit(self.1, self.2, |wait| {
            wait.under_way -= 1;
            wait.left_at = Some(Instant::now());
        });
    }
}
