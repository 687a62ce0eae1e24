//! Reads that a deadline hangs on.
//!
//! A replica answers one owner's queries in the order in which they came. So an **owed** read passes
//! those that wait here, and once it is **late** few others are sent until its work is done.
//!
//! A **look** is a read that finds out whether there is such work. A late look holds other reads back
//! too. But looks may be many, so they wait in a **lane** of their own, behind owed reads.
//!
//! While work is late, each lane may have only a few reads under way. That limit grows while replies
//! are quick. Otherwise the limit itself would keep looks late, and so stay in force for ever.

use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep, timeout};
use tollgate_wire::MAX_QUERIES;

use crate::Client;

/// Other reads are not stopped altogether, since owed work may be stuck for a reason of its own.
const BESIDE_LATE_WORK: usize = 16;
/// A full lane widens by half after this many rounds of quick replies, which is as many reads as a proof has.
const ROUNDS_TO_WIDEN: usize = 4;
/// A reply is quick if it takes at most one such part of the challenge window, beyond a round trip.
const QUICK_PARTS: u64 = 32;
/// Work is not late for so many round trips, which a look and its proof take with no queue at all.
const FREE_TRIPS: u32 = 6;
/// With so many pieces of owed work late, they may be what keeps each other waiting.
const BACKLOG: usize = 64;
/// A read that is given up may be in a replica's queue still. So beside late work, the next waits this long.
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

/// Decides which read may be sent next.
pub(crate) struct ReadScheduler {
    all: Semaphore,
    looks: Lane,
    others: Lane,
    late: watch::Sender<Lateness>,
}

/// Reads that are not owed wait in one of these first, so that few of them are ever queued for `all`.
struct Lane {
    any_time: Semaphore,
    beside_late_work: Arc<AdaptiveLimit>,
}

/// Bounds a lane's reads under way while work is late.
struct AdaptiveLimit {
    permits: Arc<Semaphore>,
    quick: Duration,
    width: Mutex<Width>,
}

struct Width {
    wanted: usize,
    /// Permits, taken or not. Those beyond `wanted` are forgotten as they come back.
    issued: usize,
    quick_replies: usize,
}

impl AdaptiveLimit {
    fn new(quick: Duration) -> Arc<Self> {
        let width = Width { wanted: BESIDE_LATE_WORK, issued: BESIDE_LATE_WORK, quick_replies: 0 };
        let permits = Arc::new(Semaphore::new(BESIDE_LATE_WORK));
        Arc::new(Self { permits, quick, width: Mutex::new(width) })
    }

    fn width(&self) -> MutexGuard<'_, Width> {
        self.width.lock().expect("no holder panics")
    }

    fn reset(&self) {
        let mut width = self.width();
        (width.wanted, width.quick_replies) = (BESIDE_LATE_WORK, 0);
        width.issued -= self.permits.forget_permits(width.issued - BESIDE_LATE_WORK);
    }

    fn give_back(&self, permit: OwnedSemaphorePermit, was_quick: bool) {
        let mut width = self.width();
        if !was_quick {
            width.wanted = BESIDE_LATE_WORK.max(width.wanted - 1);
        } else if self.permits.available_permits() == 0 {
            width.quick_replies += 1;
        }
        if width.quick_replies >= ROUNDS_TO_WIDEN * width.wanted {
            (width.wanted, width.quick_replies) = (MAX_QUERIES.min(width.wanted * 3 / 2), 0);
            let more = width.wanted.saturating_sub(width.issued);
            self.permits.add_permits(more);
            width.issued += more;
        }
        if width.issued > width.wanted {
            width.issued -= 1;
            permit.forget();
        }
    }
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

impl ReadScheduler {
    pub(crate) fn new(challenge_window_ms: u64) -> Self {
        let quick = Duration::from_millis(challenge_window_ms / QUICK_PARTS);
        let lane = || Lane {
            any_time: Semaphore::new(MAX_QUERIES),
            beside_late_work: AdaptiveLimit::new(quick),
        };
        let late = watch::Sender::default();
        Self { all: Semaphore::new(MAX_QUERIES), looks: lane(), others: lane(), late }
    }

    /// A place among the reads that may be sent, until the result is dropped.
    pub(crate) async fn place(&self) -> Option<SemaphorePermit<'_>> {
        self.lane()?.any_time.acquire().await.ok()
    }

    /// Permission to send a read that has a place, until the result is dropped. It is needed each time, or an
    /// election would have the whole queue sent again ahead of late work.
    pub(crate) async fn take(&self) -> Turn<'_> {
        let mut beside = None;
        if let Some(lane) = self.lane()
            && !self.late.borrow().is_none()
        {
            beside = tokio::select! {
                biased;
                () = self.until(Lateness::is_none) => None,
                permit = lane.beside_late_work.permits.clone().acquire_owned() => {
                    permit.ok().map(|permit| (lane.beside_late_work.clone(), permit, Instant::now()))
                }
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
        self.late.send_if_modified(|late| {
            if late.is_none() {
                // Nothing has bounded the queue since they were last of use.
                self.looks.beside_late_work.reset();
                self.others.beside_late_work.reset();
            }
            *late.of(urgency) += 1;
            // Nobody waits for more to be late.
            false
        });
        let _late = Late(self, urgency);
        work.await
    }
}

/// Permission to have one read under way.
pub(crate) struct Turn<'a> {
    _among_all: Option<SemaphorePermit<'a>>,
    beside: Option<(Arc<AdaptiveLimit>, OwnedSemaphorePermit, Instant)>,
}

impl Turn<'_> {
    pub(crate) fn handle_reply(mut self, trip: Duration) {
        if let Some((limit, permit, taken_at)) = self.beside.take() {
            limit.give_back(permit, taken_at.elapsed() <= limit.quick + trip);
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if let (Some((limit, permit, _)), Ok(runtime)) = (self.beside.take(), Handle::try_current())
        {
            runtime.spawn(async move {
                sleep(AFTER_ABANDONED).await;
                limit.give_back(permit, false);
            });
        }
    }
}

/// One piece of late work, until this is dropped.
struct Late<'a>(&'a ReadScheduler, Urgency);

impl Drop for Late<'_> {
    fn drop(&mut self) {
        // Thousands may be waiting, so they are woken only by what they wait for.
        self.0.late.send_if_modified(|late| {
            let was_behind = late.owed >= BACKLOG;
            *late.of(self.1) -= 1;
            late.is_none() || was_behind && late.owed < BACKLOG
        });
    }
}

impl Client {
    /// Does `work`, whose reads through this client go ahead of all others. It is late after `patience`.
    pub async fn owed<T>(&self, patience: Duration, work: impl Future<Output = T>) -> T {
        self.0.reads.run(Urgency::Owed, patience + self.time_on_link(), work).await
    }

    /// Does `work`, which may find that there is [owed](Self::owed) work and go on to do it. Its reads
    /// wait behind no others but those of other looks. It is late after `patience`.
    pub async fn look<T>(&self, patience: Duration, work: impl Future<Output = T>) -> T {
        self.0.reads.run(Urgency::Look, patience + self.time_on_link(), work).await
    }

    /// The time that the link itself adds to a piece of work. It is bounded, since a replica can seem far at will.
    fn time_on_link(&self) -> Duration {
        let most = Duration::from_millis(self.genesis().settings.challenge_window_ms / 2);
        most.min(FREE_TRIPS * self.0.router.trip())
    }

    /// Waits while much [owed](Self::owed) work is late. Whoever would take on more waits for this first.
    pub async fn keeping_up(&self) {
        self.0.reads.until(|late| late.owed < BACKLOG).await;
    }
}
