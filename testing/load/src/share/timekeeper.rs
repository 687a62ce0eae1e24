//! Keeps a share's clock with the driver's.
//!
//! Two machines' monotonic clocks part by milliseconds a minute, which is longer than a request
//! takes. A history timed by a clock that was set only once shows replies before their requests.

use std::io::{BufRead, BufReader, Lines};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::Instant;

use crate::clock::{Clock, Moment};
use crate::control::{Cue, Note};
use crate::history::{Recorder, describe};
use crate::plan::Share;

const READINGS: usize = 16;
/// No more are taken after one this good, since thousands of shares may be asking.
const GOOD_ENOUGH: Duration = Duration::from_millis(1);
/// A rougher reading says only that a machine is busy. A clock drifts far less in the meantime.
const ROUGH: Duration = Duration::from_millis(5);
/// The most that are taken at the start while all are rough. The driver may just be far away.
const FIRST_READINGS: usize = 128;
const INTERVAL: Duration = Duration::from_secs(5);

/// It has a connection of its own, on which no reading waits behind the history.
pub struct Timekeeper {
    pub clock: Clock,
    /// The most by which the clock has differed from the driver's.
    error: Duration,
    /// That of the best reading so far.
    best_error: Duration,
    questions: Recorder,
    answers: Lines<BufReader<TcpStream>>,
}

struct Reading {
    instant: Instant,
    moment: Moment,
    error: Duration,
}

impl Timekeeper {
    pub fn open(driver: TcpStream) -> Result<Self> {
        driver.set_nodelay(true)?;
        let mut keeper = Self {
            clock: Clock::start(),
            error: Duration::ZERO,
            best_error: Duration::ZERO,
            questions: Recorder::start(driver.try_clone()?, false),
            answers: BufReader::new(driver).lines(),
        };
        let first = keeper.read_best(FIRST_READINGS, ROUGH);
        let Reading { instant, moment, error } = first.context("that is no driver")?;
        keeper.clock.set(instant, moment);
        Ok(Self { error, best_error: error, ..keeper })
    }

    pub fn error_us(&self) -> u64 {
        self.error.as_micros() as u64 + 1
    }

    /// Sets the clock until the driver goes, and owns up in the history to how far out it was.
    pub fn keep(mut self, share: Share, recorder: &Recorder) {
        let mut confessed_us = self.error_us();
        loop {
            thread::sleep(INTERVAL);
            let Some(()) = self.reset() else { return };
            let (at, error_us) = (self.clock.now(), self.error_us());
            if std::mem::replace(&mut confessed_us, error_us) < error_us {
                recorder.record(move || describe::client(share, at, error_us));
            }
        }
    }

    fn reset(&mut self) -> Option<()> {
        let Reading { instant, moment, error } = self.read_best(READINGS, GOOD_ENOUGH)?;
        if error <= ROUGH.max(2 * self.best_error) {
            self.error = self.error.max(self.clock.set(instant, moment) + error);
            self.best_error = self.best_error.min(error);
        }
        Some(())
    }

    /// The driver read its clock at some point in the round trip, so the shortest trip says most.
    fn read_best(&mut self, most: usize, good_enough: Duration) -> Option<Reading> {
        let mut read_once = || {
            let asked = Instant::now();
            self.questions.note(Note::WhatTime);
            let answer = serde_json::from_str(&self.answers.next()?.ok()?);
            let Cue::Time(moment) = answer.ok()? else { return None };
            let error = asked.elapsed() / 2;
            Some(Reading { instant: asked + error, moment, error })
        };
        let mut best = read_once()?;
        for _ in 1..most {
            if best.error <= good_enough {
                break;
            }
            best = std::cmp::min_by_key(best, read_once()?, |reading| reading.error);
        }
        Some(best)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    /// A keeper whose driver waits for `delay_ms` before each answer.
    fn keeper(driver: &Clock, delay_ms: Arc<AtomicU64>) -> Timekeeper {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, answering) = (listener.local_addr().unwrap(), driver.clone());
        thread::spawn(move || {
            let (stream, _) = listener.accept().unwrap();
            for _ in BufReader::new(&stream).lines().map_while(Result::ok) {
                thread::sleep(Duration::from_millis(delay_ms.load(Relaxed)));
                let line = serde_json::to_string(&Cue::Time(answering.now())).unwrap() + "\n";
                (&stream).write_all(line.as_bytes()).unwrap();
            }
        });
        Timekeeper::open(TcpStream::connect(address).unwrap()).unwrap()
    }

    #[test]
    fn a_busy_spell_does_not_spoil_a_clock_that_was_well_set() {
        let delay_ms = Arc::<AtomicU64>::default();
        let mut keeper = keeper(&Clock::start(), delay_ms.clone());
        let before = keeper.error;
        delay_ms.store(20 + 8 * before.as_millis() as u64, Relaxed);
        keeper.reset().unwrap();
        assert_eq!(keeper.error, before);
    }

    #[test]
    fn a_clock_that_has_drifted_is_set_again_and_its_error_is_known() {
        let (driver, drift) = (Clock::start(), Duration::from_secs(3600));
        let mut keeper = keeper(&driver, Arc::default());
        let (clock, first_error) = (keeper.clock.clone(), keeper.error);

        driver.set(Instant::now(), driver.now() + drift);
        keeper.reset().unwrap();
        let (now, rounding) = (Instant::now(), Duration::from_millis(1));
        let (ours, theirs) = (clock.at(now), driver.at(now));
        assert!(ours.since(theirs).max(theirs.since(ours)) < drift / 2);
        assert!(keeper.error + first_error + rounding >= drift);
    }
}
