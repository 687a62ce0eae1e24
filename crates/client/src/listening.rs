//! Reading one connection, and noticing when it has been silent for too long.
//!
//! A connection rests until it has been waited for much longer than usual. It then asks for quick
//! heartbeats for a moment, which tell a slow replica from a paused one. So neither an idle party
//! nor one that is served as usual, however slowly, costs its replica more than a heartbeat in each
//! rest.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::BoxStream;
use tokio::time::{Instant, sleep_until};
use tollgate_protocol::{GameParams, LogTime};
use tollgate_wire::{Backoff, Heartbeat, Judge, Pace, ReplicaId, Response};

use crate::connection::{Connection, Distance};
use crate::health::{DOUBTFUL_BEATS, beat};
use crate::outbox::Outbox;
use crate::rollback_check::Landmark;
use crate::routes::Router;

/// A connection that is waited for is worth a second opinion after so many missed [beats](beat).
const SUSPECT_BEATS: u32 = 2;
/// So many quick heartbeats take longer than any lag is tolerated, and show that it is only slow.
const QUICK_HEARTBEATS: u32 = 8;
/// A connection is given up once its beats come to this, because after a partition TCP's own backoff
/// would keep it silent for much longer.
const SILENCE: Duration = Duration::from_secs(2);
/// No party can connect over a slower link.
const LONGEST_TRIP: Duration = Duration::from_secs(5);
/// While log time stands still, a second replica is asked the time at least this often.
const SLOWEST_GLANCE: Duration = Duration::from_secs(60);

/// Tells the router of a connection's end, however that comes about.
struct Open<'a> {
    connection: Arc<Connection>,
    router: &'a Router,
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.connection.close();
        self.router.handle_loss(self.connection.replica);
    }
}

pub(crate) enum Ending {
    Broken,
    Silent,
}

/// Returns when the connection has broken or fallen silent. Its first heartbeat may be as late as
/// its `dial_time` was long.
pub(crate) async fn listen(
    replica: ReplicaId,
    judge: Arc<dyn Judge>,
    dial_time: Duration,
    router: &Router,
    settings: &GameParams,
) -> Ending {
    let (submissions, outgoing) = Outbox::new();
    let mut acks = judge.submit(outgoing);
    let Open { connection, .. } =
        &Open { connection: Connection::new(replica, judge, submissions).into(), router };
    let mut watchdog = Watchdog::new(connection, settings);
    let mut resting = connection.judge.heartbeats(Pace::Resting);
    let mut quick: Option<BoxStream<Heartbeat>> = None;
    let mut trip = Trip::new(dial_time, watchdog.beat);
    trip.publish(connection, router);
    let mut timer = pin!(sleep_until(watchdog.due_at));
    let mut patience = SILENCE.max(dial_time);
    let mut introduction = pin!(introduce(&*connection.judge, router));
    while connection.has_flowed_within(SILENCE) || watchdog.missed_beats * watchdog.beat <= patience
    {
        tokio::select! {
            biased;
            heartbeat = resting.next() => {
                let Some(heartbeat) = heartbeat else { return Ending::Broken };
                trip.handle_resting_heartbeat(connection, router);
                patience = SILENCE.max(2 * trip.if_slow().unwrap_or_default());
                watchdog.heartbeat_due_at = Instant::now() + watchdog.rest + watchdog.beat / 2;
                watchdog.handle_heartbeat(heartbeat, trip.grace(), router);
                // On a slow link every echo is late, and more connections would only add to that.
                if trip.if_slow().is_none() && watchdog.is_missed(heartbeat.now) {
                    router.handle_being_missed();
                }
                connection.forget_neglected(heartbeat.now, settings.response_window_ms);
            }
            Some(heartbeat) = OptionFuture::from(quick.as_mut().map(StreamExt::next)) => {
                let Some(heartbeat) = heartbeat else { return Ending::Broken };
                trip.handle_quick_heartbeat(connection, router);
                // Only the stream that is as old as the connection shows that its other streams live.
                if Instant::now() < watchdog.heartbeat_due_at {
                    watchdog.handle_heartbeat(heartbeat, trip.grace(), router);
                }
            }
            ack = acks.next() => {
                let Some(ack) = ack else { return Ending::Broken };
                // Being turned away at once is no more use than waiting.
                if matches!(ack.response, Response::Elsewhere { .. }) {
                    watchdog.quick_heartbeats = QUICK_HEARTBEATS;
                }
                ack.entry.inspect(|&entry| router.handle_entry(entry));
                router.handle_claim(connection, Landmark::in_response(&ack.response));
                connection.handle_ack(ack, router.now());
                watchdog.handle_word();
            }
            () = &mut timer => match watchdog.handle_timer() {
                missed if missed >= trip.doubtful_beats() => router.handle_silence(replica),
                SUSPECT_BEATS.. if connection.is_awaited() => router.want_witness(),
                _ => {}
            },
            never = &mut introduction => match never {},
            () = connection.needed.notified() => watchdog.handle_need(),
        }
        connection.is_silent.store(watchdog.missed_beats >= trip.doubtful_beats(), Relaxed);
        quick = match watchdog.pace() {
            Pace::Quick => quick.or_else(|| {
                trip.quick_asked_at = Some(Instant::now());
                Some(connection.judge.heartbeats(Pace::Quick))
            }),
            Pace::Resting => None,
        };
        // Until quick heartbeats can have begun, only a resting one can be missed.
        if let Some(begun_at) = trip.quick_heartbeats_due_at().filter(|_| quick.is_some()) {
            watchdog.due_at = watchdog.due_at.max(begun_at.min(watchdog.heartbeat_due_at));
        }
        timer.as_mut().reset(watchdog.due_at);
    }
    Ending::Silent
}

/// Tells the replica the number of this process, once it has one.
async fn introduce(judge: &dyn Judge, router: &Router) -> Infallible {
    _ = router.process.subscribe().wait_for(|&number| number > 0).await;
    let number = *router.process.borrow();
    judge.introduce(number).await;
    std::future::pending().await
}

/// A connection's round trip, by how long its streams of heartbeats take to begin.
struct Trip {
    beat: Duration,
    /// The last two. The lesser counts, since one may have met a pause.
    samples: [Duration; 2],
    /// The least of all, the dial's included.
    least: Duration,
    /// When each stream was asked for, until its first heartbeat.
    resting_asked_at: Option<Instant>,
    quick_asked_at: Option<Instant>,
}

impl Trip {
    fn new(dial_time: Duration, beat: Duration) -> Self {
        let least = dial_time / 2;
        let samples = [Duration::ZERO, least];
        Self { beat, samples, least, resting_asked_at: Some(Instant::now()), quick_asked_at: None }
    }

    fn handle_resting_heartbeat(&mut self, connection: &Connection, router: &Router) {
        let asked_at = self.resting_asked_at.take();
        self.sample(asked_at, connection, router);
    }

    fn handle_quick_heartbeat(&mut self, connection: &Connection, router: &Router) {
        let asked_at = self.quick_asked_at.take();
        self.sample(asked_at, connection, router);
    }

    fn sample(&mut self, asked_at: Option<Instant>, connection: &Connection, router: &Router) {
        if let Some(asked_at) = asked_at {
            self.samples = [self.samples[1], asked_at.elapsed()];
            self.least = self.least.min(self.samples[1]);
            self.publish(connection, router);
        }
    }

    fn publish(&self, connection: &Connection, router: &Router) {
        let trip = self.if_slow().unwrap_or_default();
        connection.set_distance(Distance { trip, grace: self.grace() });
        router.handle_trip(self.samples[1].min(LONGEST_TRIP));
    }

    /// None if the beats before a doubt allow for it.
    fn if_slow(&self) -> Option<Duration> {
        let trip = self.samples[0].min(self.samples[1]).min(LONGEST_TRIP);
        (trip > SUSPECT_BEATS * self.beat).then_some(trip)
    }

    /// How much later than usual any word may come, since TCP can hold it back for a round trip.
    /// A connection that has ever been quick gets none, or a replica could earn it by pausing twice.
    fn grace(&self) -> Duration {
        let trip = self.if_slow().filter(|_| self.least > SUSPECT_BEATS * self.beat);
        trip.unwrap_or_default()
    }

    fn doubtful_beats(&self) -> u32 {
        DOUBTFUL_BEATS + self.grace().div_duration_f32(self.beat).ceil() as u32
    }

    fn quick_heartbeats_due_at(&self) -> Option<Instant> {
        Some(self.quick_asked_at? + self.if_slow()?)
    }
}

/// When word from a connection is due.
struct Watchdog<'a> {
    connection: &'a Arc<Connection>,
    beat: Duration,
    rest: Duration,
    /// When the next beat is missed, if nothing comes first.
    due_at: Instant,
    /// When the next resting heartbeat is overdue.
    heartbeat_due_at: Instant,
    missed_beats: u32,
    /// Whether `due_at` is when an answer is due, ahead of the next heartbeat.
    is_timing_answer: bool,
    /// The term and the time of the last heartbeat that was passed on.
    latest: (u64, LogTime),
    /// How many more heartbeats should be quick because an answer is late.
    quick_heartbeats: u32,
    lag_check: LagCheck,
    /// Since when the replica has said that it cannot hear this party, and its log time then.
    unheard_since: Option<(Instant, LogTime)>,
}

/// Holds a replica's log time against the others'. One whose disk hangs may report no lag.
struct LagCheck {
    rest: Duration,
    window: Duration,
    /// A time that the client knew at least a rest ago. A later one would count against heartbeats
    /// that this process has only been too busy to read.
    known: LogTime,
    /// What it knew at some moment since.
    sample: (Instant, LogTime),
    /// The replica's own time, and since when.
    told: (Instant, LogTime),
    /// For how long that must stand still for the next glance at another replica.
    glance_after: Duration,
    between_glances: Backoff,
    era: u64,
}

impl LagCheck {
    fn new(settings: &GameParams) -> Self {
        let window = Duration::from_millis(settings.response_window_ms).min(SLOWEST_GLANCE);
        let (rest, start) = (Pace::Resting.period(settings), (Instant::now(), LogTime(0)));
        let known = LogTime(0);
        let between_glances = Backoff::new(window, SLOWEST_GLANCE);
        Self {
            rest,
            window,
            known,
            sample: start,
            told: start,
            glance_after: window,
            between_glances,
            era: 0,
        }
    }

    /// How far the replica is behind, at least.
    fn handle_heartbeat(&mut self, heartbeat: Heartbeat, router: &Router) -> u64 {
        let (now, era) = (Instant::now(), router.era());
        if std::mem::replace(&mut self.era, era) != era {
            self.sample.1 = LogTime(0);
            self.known = LogTime(0);
        }
        if now - self.sample.0 >= self.rest {
            self.known = std::mem::replace(&mut self.sample, (now, router.now())).1;
        }
        if heartbeat.now != self.told.1 {
            self.told = (now, heartbeat.now);
            self.glance_after = self.window;
            self.between_glances.reset();
        } else if now - self.told.0 >= self.glance_after {
            self.glance_after += self.between_glances.next_wait();
            router.want_glance();
        }
        self.known.since(heartbeat.now)
    }
}

impl<'a> Watchdog<'a> {
    fn new(connection: &'a Arc<Connection>, settings: &GameParams) -> Self {
        let (beat, rest) = (beat(settings), Pace::Resting.period(settings));
        let due_at = Instant::now() + beat;
        Self {
            connection,
            beat,
            rest,
            due_at,
            heartbeat_due_at: due_at,
            missed_beats: 0,
            is_timing_answer: false,
            latest: (0, LogTime(0)),
            quick_heartbeats: 0,
            lag_check: LagCheck::new(settings),
            unheard_since: None,
        }
    }

    fn pace(&self) -> Pace {
        if self.quick_heartbeats > 0 || self.connection.keeps_time() {
            Pace::Quick
        } else {
            Pace::Resting
        }
    }

    fn handle_heartbeat(&mut self, heartbeat: Heartbeat, grace: Duration, router: &Router) {
        // The two streams may overtake each other.
        let is_overtaken =
            self.pace() == Pace::Quick && (heartbeat.term, heartbeat.now) < self.latest;
        if !is_overtaken || heartbeat.leader.is_none() {
            self.latest = (heartbeat.term, heartbeat.now);
            let behind_ms = self.lag_check.handle_heartbeat(heartbeat, router);
            let lag_ms = heartbeat.lag_ms.max(behind_ms.saturating_sub(grace.as_millis() as u64));
            router.handle_heartbeat(self.connection, Heartbeat { lag_ms, ..heartbeat });
        }
        let is_late = self.quick_heartbeats > 0 && self.connection.is_awaited();
        self.quick_heartbeats = if is_late { self.quick_heartbeats - 1 } else { 0 };
        if is_late && self.quick_heartbeats == 0 {
            self.connection.note_wait(self.rest);
        }
        // A heartbeat is no answer, and must not put off the moment at which one counts as late.
        if self.pace() == Pace::Quick || self.missed_beats > 0 || !self.is_timing_answer {
            self.handle_word();
        }
        if is_late && Duration::from_millis(heartbeat.lag_ms) > self.beat * 2 / 3 {
            router.want_witness();
        }
    }

    /// Whether log time has stood still since an earlier heartbeat, while the replica could not hear
    /// this party. The clock then waits for the party, whose hedging would wait for the clock.
    fn is_missed(&mut self, now: LogTime) -> bool {
        let earlier = self.unheard_since.filter(|&(_, then)| then == now);
        let since = earlier.unwrap_or((Instant::now(), now));
        self.unheard_since = self.connection.judge.is_unheard().then_some(since);
        self.unheard_since.is_some_and(|(since, _)| since.elapsed() >= self.rest / 2)
    }

    fn handle_word(&mut self) {
        self.missed_beats = 0;
        self.is_timing_answer = false;
        self.due_at = match self.pace() {
            Pace::Quick => Instant::now() + self.beat,
            Pace::Resting if self.connection.is_awaited() => self.answer_due_at(),
            Pace::Resting => self.heartbeat_due_at,
        };
    }

    /// The connection has come to be waited for, or to keep time.
    fn handle_need(&mut self) {
        if self.missed_beats == 0 && self.quick_heartbeats == 0 {
            self.due_at = match self.pace() {
                Pace::Quick => self.due_at.min(Instant::now() + self.beat),
                Pace::Resting => self.answer_due_at().min(self.heartbeat_due_at + self.beat),
            };
        }
    }

    fn answer_due_at(&mut self) -> Instant {
        let patience = self.beat.max(2 * self.connection.last_wait());
        self.is_timing_answer = patience < self.rest;
        if self.is_timing_answer { Instant::now() + patience } else { self.heartbeat_due_at }
    }

    /// Gives the number of beats that have been missed.
    fn handle_timer(&mut self) -> u32 {
        let is_awaited = self.connection.is_awaited();
        self.is_timing_answer = false;
        if is_awaited || self.pace() == Pace::Quick || Instant::now() >= self.heartbeat_due_at {
            self.missed_beats += 1;
            self.due_at = Instant::now() + self.beat;
        } else {
            self.due_at = self.heartbeat_due_at;
        }
        if is_awaited && self.quick_heartbeats == 0 {
            self.quick_heartbeats = QUICK_HEARTBEATS;
        }
        self.missed_beats
    }
}
