//! What speed a party declares, so that its operator does not have to choose one.
//!
//! It measures itself, and never declares more than a third of the result, since opponents choose work
//! that is slower than the trial. It opens at a quarter, and raises its speed only when its load calls for it. So a measurement that comes out lower
//! after a restart seldom falls short of what the party is already held to.

use std::num::NonZeroUsize;
use std::thread;
use std::time::{Duration, Instant};

use tollgate_model::Engine;
use tollgate_player::{Trial, make_trial_move};
use tollgate_protocol::{AccountView, Side, Speed};

use crate::{Setup, thread_time};

/// Each thread makes moves of each kind for this long, and at least one.
const TRIAL: Duration = Duration::from_millis(50);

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
}

impl Speeds {
    /// Those of a party that declares `speed` and has no more.
    pub fn exactly(speed: Speed) -> Self {
        Self { opening: speed, most: speed, measured: speed, by_clock: Some(speed) }
    }

    /// Those of a cheater, who wants the longest deadlines and does not mean to keep them.
    pub fn least_admitted() -> Self {
        Self { opening: Speed::FLOOR, ..Self::exactly(Speed::new(u64::MAX)) }
    }

    /// Times moves on all the threads that `side`'s deadlines can count on, at once and by the wall
    /// clock, so that shared cores and shared memory count against it. It blocks meanwhile. The
    /// machine must have passed [`check_fitness`](crate::check_fitness).
    pub fn measure(engine: &Engine, setup: &Setup, side: Side) -> Self {
        Self::slowest(|kind| Self::time(engine, setup, side, kind))
    }

    /// As [`measure`](Self::measure), for a party that declares the result. A declaration cannot be taken
    /// back, and a device can fail at any moment. So it vouches only for what its processor could do,
    /// unless it `has_standby` to play on for it.
    pub fn to_declare(engine: &Engine, setup: &Setup, side: Side, has_standby: bool) -> Self {
        Self::outlasting_device(engine, has_standby, |engine| Self::measure(engine, setup, side))
    }

    fn outlasting_device(
        engine: &Engine,
        has_standby: bool,
        measure: impl Fn(&Engine) -> Self,
    ) -> Self {
        let own = measure(engine);
        if has_standby || !engine.is_on_device() {
            return own;
        }
        // It may still be held to what it declared when it had a standby, and must then take on nothing new.
        let left = measure(&Engine::single_threaded(engine.model().clone()));
        Self { by_clock: own.by_clock, ..own.min(left) }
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
        }
    }

    fn time(engine: &Engine, setup: &Setup, side: Side, kind: Trial) -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let start = Instant::now();
        let work = || {
            let before = thread_time();
            let mut done = make_trial_move(engine, &setup.manifest, kind);
            while start.elapsed() < TRIAL {
                done += make_trial_move(engine, &setup.manifest, kind);
            }
            (done, done.div_duration_f64(thread_time() - before))
        };
        let (done, floors): (Vec<Duration>, Vec<f64>) = thread::scope(|scope| {
            let threads =
                Vec::from_iter((0..setup.sure_workers(side).min(cores)).map(|_| scope.spawn(work)));
            threads.into_iter().map(|thread| thread.join().expect("a trial does not panic")).unzip()
        });
        let together = done.iter().sum::<Duration>().div_duration_f64(start.elapsed()) as u64;
        // A thread that waits for a device uses no processor time, and checks keep half of the device.
        let (together, by_threads) = match (engine.is_on_device(), side) {
            (false, _) => (together, floors.iter().sum::<f64>() as u64),
            (true, Side::Server) => (together, 0),
            (true, Side::Challenger) => (together / 2, 0),
        };
        let measured = Speed::new(together.max(by_threads));
        let by_clock = (together > 0).then(|| Speed::new(together));
        Self {
            opening: Speed::new(together / 4),
            most: Speed::new(together / 3),
            measured,
            by_clock,
        }
    }

    /// What the owner of `account` should declare, if its load calls for `needed`.
    pub fn choose(&self, account: &AccountView, needed: Speed) -> Speed {
        let wanted = needed.clamp(self.opening, self.most);
        let must_lower = account.speed > self.most && account.obligations.is_empty();
        if must_lower { wanted } else { wanted.max(account.speed) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tollgate_model::{Kernels, Model, Processor};

    use super::*;

    fn speeds(floors: u64) -> Speeds {
        Speeds::exactly(Speed::new(floors))
    }

    #[test]
    fn a_party_has_the_speed_of_the_work_that_it_is_slowest_at() {
        for slow in [Trial::Plain, Trial::Steered] {
            let slowest = Speeds::slowest(|kind| speeds(if kind == slow { 25 } else { 900 }));
            assert_eq!(slowest, speeds(25));
        }
    }

    #[test]
    fn a_party_with_no_standby_declares_no_more_than_it_would_have_if_its_device_failed() {
        let model = Arc::new(Model::tiny());
        let device = Arc::new(Processor::new(model.clone(), Kernels::best(), 1));
        let engine = Engine::single_threaded(model).with_device(device);
        let measure = |engine: &Engine| speeds(if engine.is_on_device() { 900 } else { 30 });
        let Speeds { opening, most, measured, .. } =
            Speeds::outlasting_device(&engine, false, measure);
        assert_eq!([opening, most, measured].map(Speed::floors), [30, 30, 30]);
        assert_eq!(Speeds::outlasting_device(&engine, true, measure), speeds(900));
    }
}
