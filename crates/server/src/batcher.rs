//! The honest runner: continuous batching on threads of its own.
//!
//! A lane is one engine and the runs that it advances together, a position of each at a time. A new
//! run joins at the next batch, and its prompt fills the room that the others leave. There is no
//! queue: a run that no lane can start on promptly is declined, and its buyer goes elsewhere.

use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tollgate_model::{Engine, Kernels, Model, Replay, Run};
use tollgate_protocol::{FloorSpeed, Lengths, Side};

use crate::{Finished, Job, Progress, Runner};

/// The share of the weights that is worth a thread. The threads of a lane meet after every node,
/// so each needs enough to do in between.
const WEIGHT_BYTES_A_THREAD: usize = 16 << 20;
/// The most runs in a lane. Beyond it a batch gains nothing, and every stream slows.
const LANE_RUNS: u64 = 256;
/// The most prompt reading that a lane takes on, at the floor speed. It is within a buyer's patience.
const LANE_BACKLOG_US: u64 = 10_000_000;
/// The least time between two reports on a run. Each costs a signature and its check, which for a
/// small model is more than a token does.
const REPORT_INTERVAL: Duration = Duration::from_millis(20);

/// How often a lane whose runs are all paused looks at them again.
const PAUSE: Duration = Duration::from_millis(10);

/// Runs orders on a model. Its threads end when it is dropped and their runs are done.
pub struct Batcher {
    floor: FloorSpeed,
    lanes: Vec<Lane>,
}

struct Lane {
    jobs: mpsc::Sender<(Job, u64)>,
    load: Arc<Load>,
}

#[derive(Default)]
struct Load {
    runs: AtomicU64,
    backlog_us: AtomicU64,
}

impl Batcher {
    /// Splits `threads` into lanes as wide as the model can use: one thread each for a small model,
    /// and a single lane for a large one.
    pub fn new(model: &Arc<Model>, floor: FloorSpeed, threads: NonZeroUsize) -> Self {
        let width = model.weights().bytes().len().div_ceil(WEIGHT_BYTES_A_THREAD);
        let lanes = (threads.get() / width).max(1);
        let lane = |_| {
            let engine = Engine::new(model.clone(), Kernels::best(), threads.get() / lanes);
            let ((jobs, inbox), load) = (mpsc::channel(), Arc::<Load>::default());
            let lane = Lane { jobs, load: load.clone() };
            let thread = std::thread::Builder::new().name("lane".to_owned());
            thread.spawn(move || work(&engine, &inbox, &load)).expect("a thread can be started");
            lane
        };
        Self { floor, lanes: (0..lanes).map(lane).collect() }
    }
}

impl Runner for Batcher {
    fn start(&self, job: Job) -> bool {
        let load_of = |lane: &Lane| {
            (lane.load.runs.load(Ordering::Relaxed), lane.load.backlog_us.load(Ordering::Relaxed))
        };
        let has_room =
            |&(_, (runs, backlog_us)): &(_, _)| runs < LANE_RUNS && backlog_us < LANE_BACKLOG_US;
        let loads = self.lanes.iter().map(|lane| (lane, load_of(lane)));
        let Some((lane, _)) = loads.filter(has_room).min_by_key(|&(_, load)| load) else {
            return false;
        };
        let prompt = Lengths { prompt: job.order.task.prompt_len, output: 1 };
        let reading_us = self.floor.work(Side::Server, prompt, 0).0;
        lane.load.runs.fetch_add(1, Ordering::Relaxed);
        lane.load.backlog_us.fetch_add(reading_us, Ordering::Relaxed);
        lane.jobs.send((job, reading_us)).is_ok()
    }
}

/// A run in a lane.
struct Slot<'a> {
    run: Run,
    job: Job,
    load: &'a Load,
    /// Its part of the lane's backlog, until its prompt has been read.
    reading_us: u64,
    reported: usize,
    reported_at: Instant,
}

fn work(engine: &Engine, inbox: &mpsc::Receiver<(Job, u64)>, load: &Load) {
    let mut slots: Vec<Slot> = vec![];
    loop {
        let first = if slots.is_empty() { inbox.recv().ok() } else { None };
        for (job, reading_us) in first.into_iter().chain(inbox.try_iter()) {
            let run = Run::new(engine.model(), job.order.task.clone(), job.prompt.to_vec());
            let run = run.expect("the manifest admits only what the model can run");
            slots.push(Slot {
                run,
                job,
                load,
                reading_us,
                reported: 0,
                reported_at: Instant::now(),
            });
        }
        if slots.is_empty() {
            return;
        }
        let unpaused = slots.iter_mut().filter(|slot| !slot.job.is_paused.load(Ordering::Relaxed));
        let mut runs: Vec<_> = unpaused.map(|slot| &mut slot.run).collect();
        if runs.is_empty() {
            std::thread::sleep(PAUSE);
        } else {
            // Prompts get a batch's worth of room on top of the decoding, so neither starves the other.
            let positions = runs.len() + engine.batch_positions() - 1;
            engine.advance(&mut runs, positions);
        }

        let now = Instant::now();
        slots.iter_mut().for_each(|slot| slot.report(now));
        let is_over = |slot: &mut Slot| slot.run.is_finished() || slot.job.progress.is_closed();
        slots.extract_if(.., is_over).for_each(|slot| slot.leave(engine));
    }
}

impl Slot<'_> {
    fn report(&mut self, now: Instant) {
        let news = &self.run.output()[self.reported..];
        if news.is_empty() {
            return;
        }
        if self.reading_us > 0 {
            self.load.backlog_us.fetch_sub(std::mem::take(&mut self.reading_us), Ordering::Relaxed);
        }
        // A finished run's last tokens go out with its commitment, so as to wake its sale once.
        if !self.run.is_finished() && now >= self.reported_at + REPORT_INTERVAL {
            let _ = self.job.progress.send(Progress::Tokens(news.to_vec()));
            (self.reported, self.reported_at) = (self.run.output().len(), now);
        }
    }

    fn leave(self, engine: &Engine) {
        let Self { run, job, load, reading_us, reported, .. } = self;
        load.runs.fetch_sub(1, Ordering::Relaxed);
        load.backlog_us.fetch_sub(reading_us, Ordering::Relaxed);
        if run.is_finished() {
            let mut trace = Box::new(Replay::of_run(engine, run));
            let (output, cache_root) = (trace.output().to_vec(), trace.cache_root());
            // A defence shares no thread with sales.
            trace.move_to(&Engine::single_threaded(engine.model().clone()));
            let _ = job.progress.send(Progress::Tokens(output[reported..].to_vec()));
            let _ = job.progress.send(Progress::Finished(Finished { output, cache_root, trace }));
        }
    }
}
