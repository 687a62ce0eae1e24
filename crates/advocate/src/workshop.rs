//! The workers, which take their jobs straight from the agenda so that none waits for a desk to
//! hand it one.
//!
//! Waking a thread can take longer than a move. So only one is called in at a time, and it calls the
//! next if it finds more than its own job waiting.

use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::watch;
use tollgate_player::{Line, Strategy, Trace};
use tollgate_protocol::{Act, AnswerNo, Course, Interval, Manifest, Settings, Transcript};

use crate::agenda::{Agenda, Job};
use crate::{Setup, Stats, Workers};

type Deliver = Box<dyn Fn(AnswerNo, Line, Interval, Act) + Send + Sync>;

pub(crate) struct Workshop {
    manifest: Arc<Manifest>,
    arity: u8,
    strategy: Arc<dyn Strategy>,
    workers: Arc<dyn Workers>,
    deliver: Deliver,
    floor: Mutex<Floor>,
    busy: watch::Sender<bool>,
}

struct Floor {
    agenda: Agenda,
    /// Workers that have been spawned and have not yet run out of jobs.
    at_work: usize,
    /// Whether one of them has yet to start.
    is_one_coming: bool,
    /// What `busy` was last told.
    is_busy: bool,
}

impl Workshop {
    pub fn new(setup: &Setup, settings: &Settings, deliver: Deliver) -> Arc<Self> {
        let (workers, window_ms) = (setup.workers.count().get(), settings.response_window_ms);
        let agenda = Agenda::new(workers, setup.cache_bytes, setup.manifest.floor, window_ms);
        Arc::new(Self {
            manifest: setup.manifest.clone(),
            arity: settings.arity,
            strategy: setup.strategy.clone(),
            workers: setup.workers.clone(),
            deliver,
            floor: Mutex::new(Floor { agenda, at_work: 0, is_one_coming: false, is_busy: false }),
            busy: watch::Sender::new(false),
        })
    }

    /// Changes the agenda, and then calls in a worker if there is a job for one.
    pub fn plan<T>(self: &Arc<Self>, change: impl FnOnce(&mut Agenda) -> T) -> T {
        let mut floor = self.lock();
        let result = change(&mut floor.agenda);
        self.release(floor);
        result
    }

    /// Takes the transcript of an answer that is about to be challenged.
    pub fn brief(self: &Arc<Self>, transcript: Arc<Transcript>) {
        self.plan(|agenda| {
            agenda.open(transcript.answer);
            agenda.supply(transcript);
        });
    }

    /// Takes what the judge had of the transcripts of `asked`.
    pub fn supply(self: &Arc<Self>, mut asked: Vec<AnswerNo>, mut found: Vec<Transcript>) {
        for foreign in found.extract_if(.., |found| found.model != self.manifest.root()) {
            let (answer, model) = (foreign.answer, foreign.model);
            tracing::error!(%answer, %model, "cannot play this game; run a party with its model");
        }
        asked.retain(|&answer| found.iter().all(|found| found.answer != answer));
        self.plan(|agenda| {
            found.into_iter().for_each(|transcript| agenda.supply(Arc::new(transcript)));
            asked.into_iter().for_each(|answer| drop(agenda.abandon(answer)));
        });
    }

    pub fn keep(&self, transcript: Arc<Transcript>, trace: Box<dyn Trace>) {
        self.lock().agenda.keep(transcript, trace);
    }

    pub fn close(self: &Arc<Self>) {
        self.plan(Agenda::abandon_all);
    }

    pub fn busy(&self) -> &watch::Sender<bool> {
        &self.busy
    }

    pub fn stats(&self) -> Stats {
        self.lock().agenda.stats()
    }

    fn work(self: Arc<Self>) {
        let mut floor = self.lock();
        floor.is_one_coming = false;
        while let Some(mut job) = floor.agenda.take() {
            self.release(floor);
            if let Some(act) = self.respond(&mut job) {
                (self.deliver)(job.duty.answer, job.line, job.duty.interval, act);
            }
            floor = self.lock();
            floor.agenda.finish(job);
        }
        floor.at_work -= 1;
        self.release(floor);
    }

    fn release(self: &Arc<Self>, mut floor: MutexGuard<'_, Floor>) {
        let is_one_free = !floor.is_one_coming && floor.at_work < self.workers.count().get();
        let is_one_called = is_one_free && floor.agenda.has_job();
        floor.is_one_coming |= is_one_called;
        floor.at_work += usize::from(is_one_called);
        let is_busy = floor.at_work > 0;
        if mem::replace(&mut floor.is_busy, is_busy) != is_busy {
            self.busy.send_replace(is_busy);
        }
        drop(floor);
        if is_one_called {
            let workshop = self.clone();
            self.workers.spawn(Box::new(move || workshop.work()));
        }
    }

    fn respond(&self, job: &mut Job) -> Option<Act> {
        let mut trace = job.trace.take().unwrap_or_else(|| self.strategy.trace(&job.transcript));
        while trace.advance(job.duty.interval) {
            if job.is_abandoned() {
                return None;
            }
        }
        let course = Course::new(&self.manifest.graph, self.arity);
        let trace = job.trace.insert(trace).as_mut();
        self.strategy.respond(job.line, &job.transcript, course, trace, &job.duty)
    }

    fn lock(&self) -> MutexGuard<'_, Floor> {
        self.floor.lock().expect("the agenda does not panic")
    }
}
