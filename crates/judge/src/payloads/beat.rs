//! When a replica takes up the claims that have gathered.
//!
//! An entry costs the five replicas as much as some dozens of claims do, whatever it holds. A quiet judge has
//! that time to spare, and waits for nothing. A busy one divides the wall clock into *beats*. Every replica
//! checks and sends its parties' claims as a beat begins, so all five hear from their peers at about the same
//! moment. Each then flushes once, side by side with the others, and the leader makes one entry.
//!
//! Clocks that disagree cost a claim up to one more beat, and nothing else. `journal/decisions/beat.md` has the figures.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tollgate_wire::REPLICAS;

use crate::ReplicaId;
use crate::host::Cpu;

/// A beat's length from each rate on, in claims a second. One divides the other, so replicas whose counts
/// differ still begin together.
const LENGTHS: [(f64, Duration); 2] =
    [(1600.0, Duration::from_millis(8)), (1000.0, Duration::from_millis(4))];
/// A claim counts toward the rate for about this long.
const MEMORY: Duration = Duration::from_millis(200);
/// How long the first replica's claims of a beat wait for the others'. Timers are up to this late.
const PATIENCE: Duration = Duration::from_millis(2);

/// It follows the claims in the log, and so is about the same on every replica.
pub struct Beat {
    rate: Mutex<Rate>,
    cpu: Arc<dyn Cpu>,
    /// Stands in for the start of the wall clock, on a host that has none.
    started_at: Instant,
}

struct Rate {
    per_second: f64,
    as_of: Instant,
}

impl Beat {
    pub fn new(cpu: Arc<dyn Cpu>) -> Arc<Self> {
        let started_at = Instant::now();
        Arc::new(Self { rate: Rate { per_second: 0.0, as_of: started_at }.into(), cpu, started_at })
    }

    /// An entry with so many `claims` has been appended.
    pub fn count(&self, claims: usize) {
        let mut rate = self.rate.lock();
        let per_second = rate.now() + claims as f64 / MEMORY.as_secs_f64();
        *rate = Rate { per_second, as_of: Instant::now() };
    }

    /// Zero while the judge is quiet.
    pub fn length(&self) -> Duration {
        let rate = self.rate.lock().now();
        LENGTHS.iter().find(|(least, _)| rate >= *least).map_or(Duration::ZERO, |it| it.1)
    }

    /// When the next beat begins. None while the judge is quiet.
    pub fn next(&self) -> Option<Instant> {
        let length = self.length();
        let time = self.cpu.unix_time().unwrap_or_else(|| self.started_at.elapsed());
        let gone_us = time.as_micros().checked_rem(length.as_micros())?;
        Some(Instant::now() + length - Duration::from_micros(gone_us as u64))
    }
}

impl Rate {
    fn now(&self) -> f64 {
        self.per_second / (1.0 + self.as_of.elapsed().div_duration_f64(MEMORY))
    }
}

/// Says when one stage should take what has come to it.
pub struct Gathering {
    beat: Arc<Beat>,
    /// When each replica last sent this stage anything.
    heard_at: Mutex<[Option<Instant>; REPLICAS]>,
    alarm_at: watch::Sender<Option<Instant>>,
}

impl Gathering {
    pub fn new(beat: Arc<Beat>) -> Self {
        Self { beat, heard_at: Mutex::default(), alarm_at: watch::Sender::new(None) }
    }

    /// Something has come from a party. Says whether it is due now, or else sets the alarm for the next beat.
    pub fn is_due_from_party(&self) -> bool {
        self.set_alarm(self.beat.next())
    }

    /// The same for what `replica` has sent on the beat. It is due once this beat has brought something from
    /// each replica that the last two beats did.
    pub fn is_due_from(&self, replica: ReplicaId) -> bool {
        let (now, beat) = (Instant::now(), self.beat.length());
        let mut heard_at = self.heard_at.lock();
        heard_at[replica as usize] = Some(now);
        let is_awaited = |&at: &Instant| (beat / 2..beat * 5 / 2).contains(&(now - at));
        self.set_alarm(heard_at.iter().flatten().any(is_awaited).then(|| now + PATIENCE))
    }

    /// Brings the alarm forward to `at`. With none it clears the alarm, and says that all is due.
    fn set_alarm(&self, at: Option<Instant>) -> bool {
        self.alarm_at.send_if_modified(|alarm_at| {
            let earlier = alarm_at.map_or(at, |alarm_at| at.min(Some(alarm_at)));
            std::mem::replace(alarm_at, earlier) != earlier
        });
        at.is_none()
    }

    /// Ends when the alarm goes off.
    pub async fn alarm(&self) {
        let mut alarm_at = self.alarm_at.subscribe();
        loop {
            let sleep = OptionFuture::from(alarm_at.borrow_and_update().map(sleep_until));
            tokio::select! {
                biased;
                _ = alarm_at.changed() => {}
                Some(()) = sleep => break,
            }
        }
        self.set_alarm(None);
    }
}
