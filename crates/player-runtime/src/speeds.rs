//! What speed a party declares, so that its operator does not have to choose one.
//!
//! A server times full batches on its own device, and declares up to half of its rate on prompts. Under the
//! usual horizon that lets it sell all the time. It times the other kinds of work too, and states each
//! claim's own speed by [those](crate::move_time).
//!
//! A challenger cannot choose its work, and may have to decode a token at a time. So it times short moves,
//! and declares up to a third of the result.
//!
//! Either opens at a quarter of its slowest rate, and raises that only when its load calls for it. So a
//! measurement that comes out lower after a restart seldom falls short of what the party is already held to.

use std::num::NonZeroUsize;
use std::sync::{Barrier, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use tollgate_model::Engine;
use tollgate_player::{ReplayTrial, Trial, make_trial_move};
use tollgate_protocol::{AccountView, Side, Speed, Work};

use crate::fitness::thread_time;
use crate::move_time::ReplayRates;
use crate::setup::Setup;

/// Each thread repeats each kind of work for this long, and does it at least once.
const TRIAL: Duration = Duration::from_millis(40);

/// The speeds that a party is willing to declare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Speeds {
    /// What it declares with no load.
    pub opening: Speed,
    /// The most that it declares.
    pub most: Speed,
    /// What it has by processor time, which a busy start cannot lower. It takes on nothing new while
    /// it is held to more.
    pub measured: Speed,
    /// What it had just then by the wall clock. None is less than the floor.
    pub by_clock: Option<Speed>,
    /// A server's rate for each kind of work. Without them, no move takes longer than its deadline allows.
    pub rates: Option<ReplayRates>,
}

impl Speeds {
    /// Those of a party that declares `speed` and has no more.
    pub fn exactly(speed: Speed) -> Self {
        Self { opening: speed, most: speed, measured: speed, by_clock: Some(speed), rates: None }
    }

    /// Those of a cheater, who wants the longest deadlines and does not mean to keep them.
    pub fn least_admitted() -> Self {
        Self { opening: Speed::FLOOR, ..Self::exactly(Speed::new(u64::MAX)) }
    }

    /// Times moves on all the threads that `side`'s deadlines can count on, at once and by the wall
    /// clock, so that shared cores and shared memory count against it. It blocks meanwhile. The
    /// machine must have passed [`check_fitness`](crate::check_fitness).
    pub fn measure(engine: &Engine, setup: &Setup, side: Side) -> Self {
        match side {
            Side::Server => Self::of_server(|kind| Timing::of_replays(engine, setup, kind)),
            Side::Challenger => Self::slowest(|kind| Self::of_challenger(engine, setup, kind)),
        }
    }

    /// As [`measure`](Self::measure), for a party that declares the result. A declaration cannot be taken
    /// back, and a device can fail at any moment. Watchers then defend a server's answers. But nobody plays
    /// on for a challenger, so that vouches only for what its processor could do.
    pub fn to_declare(engine: &Engine, setup: &Setup, side: Side) -> Self {
        Self::outlasting_device(engine, side, |engine| Self::measure(engine, setup, side))
    }

    /// A server's [`by_clock`](Self::by_clock) alone, which takes only one batch.
    pub fn check_server(engine: &Engine, setup: &Setup) -> Option<Speed> {
        Timing::of_replays(engine, setup, ReplayTrial::Prompt).speeds().by_clock
    }

    /// The same server's, now that a [check](Self::check_server) has given `rate`.
    pub fn with_prompt_rate(self, rate: Speed) -> Self {
        Self {
            most: Speed::new(rate.floors() / 2).max(self.opening),
            measured: self.measured.max(rate),
            rates: self.rates.map(|rates| ReplayRates { prompt: rate, ..rates }),
            ..self
        }
    }

    fn outlasting_device(engine: &Engine, side: Side, measure: impl Fn(&Engine) -> Self) -> Self {
        let own = measure(engine);
        if side == Side::Server || !engine.is_on_device() {
            return own;
        }
        let left = measure(&Engine::single_threaded(engine.model().clone()));
        Self { by_clock: own.by_clock, ..own.min(left) }
    }

    fn of_server(time: impl Fn(ReplayTrial) -> Timing) -> Self {
        let rate = |kind| Speed::new(time(kind).together);
        // These come first, so that the one that sets the speed finds the weights in memory.
        let [output, steered, late, shortest] =
            [ReplayTrial::Output, ReplayTrial::Steered, ReplayTrial::Late, ReplayTrial::Shortest]
                .map(rate);
        let timing = time(ReplayTrial::Prompt);
        let prompt = Speed::new(timing.together);
        let rates = ReplayRates { shortest, prompt, output, steered, late };
        let opening = Speed::new(rates.slowest().floors() / 4);
        Self { opening, rates: Some(rates), ..timing.speeds() }.with_prompt_rate(prompt)
    }

    fn of_challenger(engine: &Engine, setup: &Setup, kind: Trial) -> Self {
        let make_move = || Work(make_trial_move(engine, &setup.manifest, kind).as_micros() as u64);
        let timing = Timing::of(engine, setup.sure_workers(Side::Challenger), || make_move);
        // Checks keep half of a device.
        let together = timing.together / if engine.is_on_device() { 2 } else { 1 };
        Timing { together, ..timing }.speeds()
    }

    /// Opponents choose the kind of work.
    fn slowest(time: impl Fn(Trial) -> Self) -> Self {
        time(Trial::Plain).min(time(Trial::Steered))
    }

    fn min(self, other: Self) -> Self {
        Self {
            opening: self.opening.min(other.opening),
            most: self.most.min(other.most),
            measured: self.measured.min(other.measured),
            by_clock: self.by_clock.min(other.by_clock),
            rates: None,
        }
    }

    /// What the owner of `account` should declare, if its load calls for `needed`.
    pub fn choose(&self, account: &AccountView, needed: Speed) -> Speed {
        let wanted = needed.clamp(self.opening, self.most);
        let must_lower = account.speed > self.most && account.obligations.is_empty();
        if must_lower { wanted } else { wanted.max(account.speed) }
    }
}

/// The result of one trial, in floor speeds.
#[derive(Clone, Copy)]
struct Timing {
    /// By the wall clock.
    together: u64,
    /// By each thread's processor time.
    by_threads: u64,
}

impl Timing {
    fn of_replays(engine: &Engine, setup: &Setup, kind: ReplayTrial) -> Self {
        let workers = setup.sure_workers(Side::Server);
        let time =
            |kind: ReplayTrial| Self::of(engine, workers, || kind.prepare(engine, &setup.manifest));
        // A device's batch is large. One that is below the floor speed would take minutes to show nothing new.
        let probe = engine.is_on_device().then(|| time(ReplayTrial::Shortest));
        probe.filter(|probe| probe.together == 0).unwrap_or_else(|| time(kind))
    }

    /// Has so many `workers` each `prepare` a job, and then all repeat theirs at once.
    fn of<J: FnMut() -> Work>(
        engine: &Engine,
        workers: usize,
        prepare: impl Fn() -> J + Sync,
    ) -> Self {
        let threads = workers.min(thread::available_parallelism().map_or(1, NonZeroUsize::get));
        let all_prepared = Barrier::new(threads);
        let start = OnceLock::new();
        let elapsed = || start.get_or_init(Instant::now).elapsed();
        let work = || {
            let mut job = prepare();
            all_prepared.wait();
            start.get_or_init(Instant::now);
            let before = thread_time();
            let mut done = Duration::from_micros(job().0);
            while elapsed() < TRIAL {
                done += Duration::from_micros(job().0);
            }
            (done, done.div_duration_f64(thread_time() - before), elapsed())
        };
        let results: Vec<_> = thread::scope(|scope| {
            let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
            threads.into_iter().map(|it| it.join().expect("a trial does not panic")).collect()
        });
        let done: Duration = results.iter().map(|&(done, _, _)| done).sum();
        let by_threads: f64 = results.iter().map(|&(_, floors, _)| floors).sum();
        let took = results.iter().map(|&(_, _, took)| took).max().unwrap_or(TRIAL);
        Self {
            together: done.div_duration_f64(took) as u64,
            // A thread that waits for a device uses no processor time.
            by_threads: if engine.is_on_device() { 0 } else { by_threads as u64 },
        }
    }

    fn speeds(self) -> Speeds {
        let Self { together, by_threads } = self;
        Speeds {
            opening: Speed::new(together / 4),
            most: Speed::new(together / 3),
            measured: Speed::new(together.max(by_threads)),
            by_clock: (together > 0).then(|| Speed::new(together)),
            rates: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tollgate_model::{Kernels, Model, Processor};
    use tollgate_protocol::GameParams;

    use super::*;

    fn speeds(floors: u64) -> Speeds {
        Speeds::exactly(Speed::new(floors))
    }

    #[test]
    fn under_the_usual_horizon_the_cap_holds_a_window_of_all_that_a_server_can_batch() {
        let speeds = Speeds::of_server(|kind| {
            let together = if kind == ReplayTrial::Shortest { 20 } else { 120 };
            Timing { together, by_threads: together }
        });
        let settings = GameParams::default();
        assert!(settings.cap(speeds.most) >= Work(120 * 1000 * settings.challenge_window_ms));
        assert_eq!(speeds.opening, Speed::new(5));
    }

    #[test]
    fn a_party_has_the_speed_of_the_work_that_it_is_slowest_at() {
        for slow in [Trial::Plain, Trial::Steered] {
            let slowest = Speeds::slowest(|kind| speeds(if kind == slow { 25 } else { 900 }));
            assert_eq!(slowest, speeds(25));
        }
    }

    #[test]
    fn a_challenger_declares_no_more_than_it_would_have_if_its_device_failed() {
        let model = Arc::new(Model::tiny());
        let device = Arc::new(Processor::new(model.clone(), Kernels::best(), 1));
        let engine = Engine::single_threaded(model).with_device(device);
        let measure = |engine: &Engine| speeds(if engine.is_on_device() { 900 } else { 30 });
        let Speeds { opening, most, measured, .. } =
            Speeds::outlasting_device(&engine, Side::Challenger, measure);
        assert_eq!([opening, most, measured].map(Speed::floors), [30, 30, 30]);
        assert_eq!(Speeds::outlasting_device(&engine, Side::Server, measure), speeds(900));
    }
}
