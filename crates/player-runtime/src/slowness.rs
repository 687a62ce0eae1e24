//! Finding out that the machine has become too slow, and that it is fast again.
//!
//! A watcher that stops lets lies stand. So it stops only when its own workers have used up half of what a
//! deadline has to spare: the scheduler's `lag`. By then it is too late for a server, whose answers can all
//! be challenged at once. So a server also times itself now and then, and loses only sales if that errs.
//!
//! Either starts again when no move is late, and a trial shows the speed that it has declared.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::mem;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tollgate_player::{GameTracker, PartyNo};
use tollgate_protocol::{AnswerNo, Speed, Work};

use crate::{Challenger, Defender, PlayerRuntime};

/// Transcripts are fetched this many at a time, so that challenges go out before the last has come.
const TRANSCRIPTS_AT_ONCE: usize = 128;

/// The least time between trials, while it is too slow and while it is not.
const RECOVERY_REST: Duration = Duration::from_secs(1);
const PATROL_REST: Duration = Duration::from_secs(60);
/// A large model's trials are long, so a rest is also so many times as long as the trial before it.
const RECOVERY_REST_RATIO: u32 = 4;
const PATROL_REST_RATIO: u32 = 200;
/// But a trial is also long if it was starved or paused, and windows close while a watcher rests.
const RESTS_A_WINDOW: u32 = 32;

/// After a failed trial, so many more must fail, this far apart, before a server stops.
const CONFIRMATIONS: usize = 3;
const CONFIRMATION_REST: Duration = Duration::from_secs(12);

/// Blocks while it measures the speed by the wall clock. None is less than the floor.
type Trial = Arc<dyn Fn() -> Option<Speed> + Send + Sync>;

impl PlayerRuntime<Challenger> {
    /// Has challenges wait whenever it is too slow, until `trial` shows that it is not. It never returns.
    pub fn mind_speed<T>(&self, trial: T) -> impl Future<Output = ()> + use<T>
    where
        T: Fn() -> Option<Speed> + Send + Sync + 'static,
    {
        self.mind_lag();
        let (player_runtime, trial): (_, Trial) = (self.clone(), Arc::new(trial));
        async move {
            loop {
                player_runtime.until_too_slow().await;
                player_runtime.hold_new_games(true);
                player_runtime.recover(&trial).await;
                player_runtime.hold_new_games(false);
                player_runtime.take_up_challenges().await;
            }
        }
    }

    /// Whether enrolments wait, and so do the challenges that it would try again by itself.
    pub fn hold_new_games(&self, is_held: bool) {
        self.0.shared.inboxes.call_all(move |tracker| tracker.keep_parked(is_held));
    }

    /// Gives up the challenges that wait for stake or for speed, and takes on no more. Open games go on.
    pub fn stop_challenging(&self) {
        self.0.shared.inboxes.call_all(GameTracker::stop_challenging);
    }

    pub(crate) fn puts_off(&self, answer: AnswerNo, challengers: &[PartyNo]) -> bool {
        // Under the lock, or a recovery could take the list between the look and the entry.
        let mut put_off = self.put_off();
        let is_too_slow = self.is_too_slow();
        if is_too_slow {
            put_off.entry(answer).or_default().extend(challengers);
        }
        is_too_slow
    }

    async fn take_up_challenges(&self) {
        let mut put_off = mem::take(&mut *self.put_off());
        for answers in Vec::from_iter(put_off.keys().copied()).chunks(TRANSCRIPTS_AT_ONCE) {
            for transcript in self.0.shared.client.transcripts_of(answers.to_vec()).await {
                let challengers = put_off.remove(&transcript.answer).unwrap_or_default();
                self.challenge(Arc::new(transcript), challengers);
            }
        }
    }

    fn put_off(&self) -> MutexGuard<'_, BTreeMap<AnswerNo, Vec<PartyNo>>> {
        self.0.shared.put_off.lock().expect("no holder panics")
    }
}

impl PlayerRuntime<Defender> {
    /// Keeps [`is_too_slow`](Self::is_too_slow) up to date, by its moves and by `trial`. It never returns.
    pub async fn mind_speed(self, trial: impl Fn() -> Option<Speed> + Send + Sync + 'static) {
        self.mind_lag();
        let trial: Trial = Arc::new(trial);
        // The first trial holds up no sale. But its own sales may be what has slowed it, so the others do.
        let passes = |is_first: bool| {
            let (player_runtime, trial) = (self.clone(), trial.clone());
            async move {
                if !is_first {
                    return player_runtime.passes(&trial).await;
                }
                let speed = tokio::task::spawn_blocking(move || trial()).await;
                player_runtime.suffices(speed.ok().flatten())
            }
        };
        loop {
            tokio::select! {
                () = self.until_too_slow() => {}
                () = patrol(&passes) => { self.0.shared.solver.too_slow.send_replace(true); }
            }
            self.recover(&trial).await;
        }
    }
}

impl<D> PlayerRuntime<D> {
    /// Whether it has been found slower than it has declared, and so must take on nothing new. It never is
    /// unless somebody minds its speed.
    pub fn is_too_slow(&self) -> bool {
        *self.0.shared.solver.too_slow.borrow()
    }

    fn mind_lag(&self) {
        let settings = self.0.shared.client.genesis().settings;
        let half_us =
            settings.response_window_ms.saturating_add(settings.allowance_ms).saturating_mul(500);
        let margin = Work(half_us.saturating_add(self.setup().manifest.longest_stretch().0));
        self.0.shared.solver.plan(|scheduler| scheduler.mind_lag(margin));
    }

    async fn until_too_slow(&self) {
        _ = self.0.shared.solver.too_slow.subscribe().wait_for(|too_slow| *too_slow).await;
    }

    async fn recover(&self, trial: &Trial) {
        tracing::error!("taking on nothing new, since this machine is too slow for its deadlines");
        let solver = &self.0.shared.solver;
        let is_late = || solver.plan(|scheduler| scheduler.is_late());
        // A trial would take processors from the moves that are late.
        let is_fast = || async { !is_late() && self.passes(trial).await && !is_late() };
        let window_ms = self.0.shared.client.genesis().settings.challenge_window_ms;
        until_fast(is_fast, Duration::from_millis(window_ms)).await;
        solver.too_slow.send_replace(false);
        tracing::info!("this machine is fast enough again");
    }

    /// A worker makes the trial, so that moves go first and sales wait.
    async fn passes(&self, trial: &Trial) -> bool {
        let (sender, speed) = oneshot::channel();
        let (mut sender, trial) = (Some(sender), trial.clone());
        let _work = self.spare(move || {
            sender.take().into_iter().for_each(|sender| _ = sender.send(trial()));
            false
        });
        self.suffices(speed.await.ok().flatten())
    }

    /// Whether a trial that gave this `speed` bears out what has been declared.
    pub fn suffices(&self, speed: Option<Speed>) -> bool {
        speed >= Some(self.0.shared.solver.plan(|scheduler| scheduler.declared()))
    }
}

async fn until_fast<F: Future<Output = bool>>(is_fast: impl Fn() -> F, challenge_window: Duration) {
    let longest_rest = (challenge_window / RESTS_A_WINDOW).clamp(RECOVERY_REST, PATROL_REST);
    loop {
        let start = Instant::now();
        if is_fast().await {
            return;
        }
        sleep((start.elapsed() * RECOVERY_REST_RATIO).clamp(RECOVERY_REST, longest_rest)).await;
    }
}

/// Returns once a trial and all its confirmations have failed. `passes` is told which is the first.
async fn patrol<F: Future<Output = bool>>(passes: impl Fn(bool) -> F) {
    let (mut failures, mut rest) = (0, PATROL_REST);
    while failures <= CONFIRMATIONS {
        sleep(if failures == 0 { staggered(rest) } else { rest }).await;
        let start = Instant::now();
        (failures, rest) = match passes(failures == 0).await {
            true if failures == 0 => (0, PATROL_REST.max(start.elapsed() * PATROL_REST_RATIO)),
            true => (0, PATROL_REST),
            false => (failures + 1, CONFIRMATION_REST),
        };
    }
}

/// A random time from half of `rest` to all of it. Servers that start together on one machine would
/// otherwise make every trial at once, and fail each other's.
fn staggered(rest: Duration) -> Duration {
    let fraction = RandomState::new().hash_one(()) as f64 / u64::MAX as f64;
    rest.mul_f64(0.5 + fraction / 2.0)
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_trial_that_was_starved_or_paused_does_not_cost_a_watcher_a_window() {
        let (start, window) = (Instant::now(), Duration::from_secs(60));
        let back_at = start + Duration::from_secs(20);
        let is_fast = || async move {
            let is_fast = Instant::now() >= back_at;
            tokio::time::sleep_until(back_at).await;
            is_fast
        };
        until_fast(is_fast, window).await;
        assert!(back_at.elapsed() < window / 10, "it rested for {:?}", back_at.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn servers_that_start_together_on_one_machine_do_not_fail_each_others_trials() {
        let (servers, cores) = (400, 32);
        let in_trial = std::cell::Cell::new(0);
        let passes = |_| async {
            in_trial.set(in_trial.get() + 1);
            sleep(Duration::from_millis(100)).await;
            in_trial.replace(in_trial.get() - 1) <= cores
        };
        let first_to_stop =
            futures::future::select_all((0..servers).map(|_| Box::pin(patrol(&passes))));
        assert!(tokio::time::timeout(5 * PATROL_REST, first_to_stop).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_server_is_found_out_once_it_stays_slow_and_not_for_a_busy_spell() {
        let start = Instant::now();
        let is_slow = |s| (50..85).contains(&s) || s >= 1000;
        patrol(|_| ready(!is_slow(start.elapsed().as_secs()))).await;
        assert!((1000..1100).contains(&start.elapsed().as_secs()), "{:?}", start.elapsed());
    }
}
