//! Reads that a deadline hangs on.
//!
//! A replica answers one owner's queries in the order in which they came. So an **owed** read passes
//! those that wait here, and once it is **late** few others are sent until its work is done.
//!
//! A **look** finds out whether there is such work. It keeps the line short in the same way, but looks
//! may be many, so they wait in a lane of their own and stay out of the way of owed reads.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, watch};
use tokio::time::{sleep, timeout};
use tollgate_wire::MAX_QUERIES;

use crate::Client;

/// Other reads are not stopped altogether, since owed work may be stuck for a reason of its own.
const BESIDE_LATE_WORK: usize = 16;
/// With so many pieces of owed work late, they may be what keeps each other waiting.
const BACKLOG: usize = 64;
/// A read that is given up may be in a replica's line still. So beside late work, the next waits this long.
const AFTER_ABANDONED: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Urgency {
    Look,
    Owed,
}

tokio::task_local! {
    /// Set while owed work or a look is polled.
    static URGENCY: Urgency;
}

/// Who may send a query.
pub(crate) struct Turns {
    all: Semaphore,
    looks: Lane,
    others: Lane,
    late: watch::Sender<Lateness>,
}

/// Reads that are not owed wait in one of these first, so that few of them are ever in line for `all`.
struct Lane {
    any_time: Semaphore,
    beside_late_work: Arc<Semaphore>,
}

/// How many pieces of work are late.
#[derive(Default)]
struct Lateness {
    looks: usize,
    owed: usize,
}

impl Lateness {
    fn is_none(&self) -> bool {
        self.looks + self.owed == 0
    }

    fn of(&mut self, urgency: Urgency) -> &mut usize {
        match urgency {
            Urgency::Look => &mut self.looks,
            Urgency::Owed => &mut self.owed,
        }
    }
}

impl Turns {
    pub(crate) fn new() -> Self {
        let lane = || Lane {
            any_time: Semaphore::new(MAX_QUERIES),
            beside_late_work: Arc::new(Semaphore::new(BESIDE_LATE_WORK)),
        };
        let late = watch::Sender::default();
        Self { all: Semaphore::new(MAX_QUERIES), looks: lane(), others: lane(), late }
    }

    /// A place among the reads that may be sent, until the result is dropped.
    pub(crate) async fn place(&self) -> Option<SemaphorePermit<'_>> {
        self.lane()?.any_time.acquire().await.ok()
    }

    /// Leave to send a read that has a place, until the result is dropped. It is needed each time, or an
    /// election would have the whole line sent again ahead of late work.
    pub(crate) async fn take(&self) -> Turn<'_> {
        let mut beside = None;
        if let Some(lane) = self.lane()
            && !self.late.borrow().is_none()
        {
            beside = tokio::select! {
                biased;
                () = self.until(Lateness::is_none) => None,
                permit = lane.beside_late_work.clone().acquire_owned() => permit.ok(),
            };
        }
        Turn { _among_all: self.all.acquire().await.ok(), beside }
    }

    fn lane(&self) -> Option<&Lane> {
        match URGENCY.try_with(|it| *it) {
            Ok(Urgency::Owed) => None,
            Ok(Urgency::Look) => Some(&self.looks),
            Err(_) => Some(&self.others),
        }
    }

    async fn until(&self, holds: impl FnMut(&Lateness) -> bool) {
        _ = self.late.subscribe().wait_for(holds).await;
    }

    async fn run<T>(
        &self,
        urgency: Urgency,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = pin!(URGENCY.scope(urgency, work));
        if let Ok(done) = timeout(patience, &mut work).await {
            return done;
        }
        self.late.send_modify(|late| *late.of(urgency) += 1);
        let _late = Late(self, urgency);
        work.await
    }
}

/// Leave to have one read under way.
pub(crate) struct Turn<'a> {
    _among_all: Option<SemaphorePermit<'a>>,
    beside: Option<OwnedSemaphorePermit>,
}

impl Turn<'_> {
    pub(crate) fn handle_reply(mut self) {
        self.beside = None;
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if let (Some(beside), Ok(runtime)) = (self.beside.take(), Handle::try_current()) {
            runtime.spawn(async move {
                sleep(AFTER_ABANDONED).await;
                drop(beside);
            });
        }
    }
}

/// One piece of late work, until this is dropped.
struct Late<'a>(&'a Turns, Urgency);

impl Drop for Late<'_> {
    fn drop(&mut self) {
        self.0.late.send_modify(|late| *late.of(self.1) -= 1);
    }
}

impl Client {
    /// Does `work`, whose reads through this client go ahead of all others. It is late after `patience`.
    pub async fn owed<T>(&self, patience: Duration, work: impl Future<Output = T>) -> T {
        self.0.turns.run(Urgency::Owed, patience, work).await
    }

    /// Does `work`, which may find that there is [owed](Self::owed) work and go on to do it. Its reads
    /// wait behind no others but those of other looks. It is late after `patience`.
    pub async fn look<T>(&self, patience: Duration, work: impl Future<Output = T>) -> T {
        self.0.turns.run(Urgency::Look, patience, work).await
    }

    /// Waits while much [owed](Self::owed) work is late. Whoever would take on more waits for this first.
    pub async fn keeping_up(&self) {
        self.0.turns.until(|late| late.owed < BACKLOG).await;
    }
}
