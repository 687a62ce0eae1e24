//! The honest runner: continuous batching on threads of its own.
//!
//! A lane is one engine and the runs that it advances together, a position of each at a time. A new
//! run joins at the next batch. Its prompt is read a piece with each batch, so the other streams keep
//! flowing. A run that no lane can start on promptly, or [finish in time](crate::pace), is refused, and its order
//! waits in the queue. A lane that then slows down hands back the runs that it can no longer finish.

use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use tollgate_model::fixed::ACTIVATION_BITS;
use tollgate_model::{Engine, Replay, Run, Score};
use tollgate_protocol::{CachedPrefix, FloorSpeed, Lengths, Logprob, Side, WantedLogprobs};

use crate::early_end::Next;
use crate::pace::{Outlook, Pace, needed_speed};
use crate::runner::{Finished, Job, Progress, Runner};

/// The most runs in a lane. Beyond it a batch gains nothing, and every stream slows.
const LANE_RUNS: u64 = 256;
/// The most prompt reading that a lane takes on for each of its threads, at the floor speed. It is within a
/// buyer's patience.
const LANE_BACKLOG_US: u64 = 10_000_000;
/// A device is taken to read prompts at so many times the floor speed, or faster.
const DEVICE_FLOORS: u64 = 1000;
/// The host may have far less memory than a device that has failed, so it finishes only so many of that
/// device's runs at a time.
const RUNS_AFTER_FAILURE: usize = 4;
/// The least time between two reports on a run. Each costs a signature and its check, which for a
/// small model is more than a token does.
const REPORT_INTERVAL: Duration = Duration::from_millis(20);

/// How often a lane whose runs are all paused, or waiting for room, looks at them again.
const PAUSE: Duration = Duration::from_millis(2);

/// Runs orders on a model. Its threads end when it is dropped and their runs are done.
pub struct Batcher {
    floor: FloorSpeed,
    most_backlog_us: u64,
    engine: Engine,
    lanes: Vec<Lane>,
    /// Each lane holds this for reading while it runs a batch.
    pause: Arc<RwLock<()>>,
}

struct Lane {
    jobs: mpsc::Sender<(Job, u64)>,
    load: Arc<Load>,
}

#[derive(Default)]
struct Load {
    runs: AtomicU64,
    backlog_us: AtomicU64,
    pace: Mutex<Pace>,
}

impl Batcher {
    /// Splits `threads` into lanes as wide as the model can use: one thread each for a small model,
    /// and a single lane for a large one or on a device. The lanes share the device and the prefixes of
    /// `defence`, which is the engine that finished runs are left with.
    pub fn new(defence: &Engine, floor: FloorSpeed, threads: NonZeroUsize) -> Self {
        let is_on_device = defence.is_on_device();
        let lanes =
            if is_on_device { 1 } else { (threads.get() / defence.useful_threads()).max(1) };
        let pause = Arc::<RwLock<()>>::default();
        let lane = |_| {
            let pause = pause.clone();
            let defence = defence.clone();
            let ((jobs, inbox), load) = (mpsc::channel(), Arc::<Load>::default());
            let lane = Lane { jobs, load: load.clone() };
            // A panic on a thread of this name, or on a helper that it has made, does not end the process.
            let thread = std::thread::Builder::new().name("lane".to_owned());
            let work = move || {
                let work = || {
                    let engine = defence.clone().with_threads(threads.get() / lanes);
                    work(&engine, &defence, &inbox, &load, &pause, floor);
                };
                // The lane's runs are dropped, and their sales decline. The defence must go on.
                while catch_unwind(AssertUnwindSafe(work)).is_err() {
                    tracing::error!("the engine has panicked in a sale; its lane starts again");
                }
            };
            thread.spawn(work).expect("a thread can be started");
            lane
        };
        let floors = if is_on_device { DEVICE_FLOORS } else { (threads.get() / lanes) as u64 };
        Self {
            floor,
            most_backlog_us: LANE_BACKLOG_US * floors,
            engine: defence.clone(),
            lanes: (0..lanes).map(lane).collect(),
            pause,
        }
    }
}

impl Runner for Batcher {
    fn start(&self, job: Job) -> bool {
        // Its speed was declared for the device, so the processor has enough to do with the defence.
        if self.engine.device_failure().is_some() {
            return false;
        }
        let load_of = |lane: &Lane| {
            (lane.load.runs.load(Ordering::Relaxed), lane.load.backlog_us.load(Ordering::Relaxed))
        };
        let need = need_of(&job, work_left(self.floor, &job, 0), Instant::now());
        let has_room = |&(lane, (runs, backlog_us)): &(&Lane, _)| {
            runs < LANE_RUNS
                && backlog_us < self.most_backlog_us
                && lane.load.pace.lock().admits(runs, need)
        };
        let loads = self.lanes.iter().map(|lane| (lane, load_of(lane)));
        let Some((lane, _)) = loads.filter(has_room).min_by_key(|&(_, load)| load) else {
            return false;
        };
        let prompt = Lengths::plain(job.order.task.prompt_len, 1);
        let reading_us = self.floor.work(Side::Server, prompt, 0).0;
        lane.load.pace.lock().handle_start(need);
        lane.load.runs.fetch_add(1, Ordering::Relaxed);
        lane.load.backlog_us.fetch_add(reading_us, Ordering::Relaxed);
        lane.jobs.send((job, reading_us)).is_ok()
    }

    fn while_paused(&self, work: &mut dyn FnMut()) {
        let _paused = self.pause.write();
        work();
    }
}

/// What `job` may still take at the floor speed, once so many `positions` are done.
fn work_left(floor: FloorSpeed, job: &Job, positions: usize) -> Duration {
    let task = &job.order.task;
    let work_us =
        |prompt, output| floor.work(Side::Challenger, Lengths::plain(prompt, output), 0).0;
    let read = task.prompt_len.min(positions as u32);
    let done_us = if read == 0 { 0 } else { work_us(read, positions as u32 - read + 1) };
    Duration::from_micros(work_us(task.prompt_len, task.max_tokens).saturating_sub(done_us))
}

fn need_of(job: &Job, work_left: Duration, now: Instant) -> f64 {
    job.deadline.map_or(0.0, |at| needed_speed(work_left, at.saturating_duration_since(now)))
}

/// A run in a lane.
struct Slot<'a> {
    run: Run,
    job: Job,
    share: Share<'a>,
    /// Its position when the lane last measured its pace.
    measured: usize,
    began_at: Instant,
    reported: usize,
    reported_at: Instant,
    /// Whether it is waiting for its sale to cover more tokens.
    is_waiting: bool,
}

/// A run's part of its lane's load, which it gives back however it ends.
struct Share<'a> {
    load: &'a Load,
    /// What its whole prompt takes to read.
    reading_us: u64,
    /// The part of that which is still in the backlog.
    unread_us: u64,
}

impl Share<'_> {
    /// So many of the prompt's `positions` are still `unread`.
    fn set_unread(&mut self, unread: usize, positions: usize) {
        let unread_us = (self.reading_us * unread as u64 / positions as u64).min(self.unread_us);
        if unread_us < self.unread_us {
            self.load.backlog_us.fetch_sub(self.unread_us - unread_us, Ordering::Relaxed);
            self.unread_us = unread_us;
        }
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.set_unread(0, 1);
        self.load.runs.fetch_sub(1, Ordering::Relaxed);
    }
}

fn work(
    engine: &Engine,
    defence: &Engine,
    inbox: &mpsc::Receiver<(Job, u64)>,
    load: &Load,
    pause: &RwLock<()>,
    floor: FloorSpeed,
) {
    let mut spell = Spell::default();
    let mut slots: Vec<Slot> = vec![];
    loop {
        let first = if slots.is_empty() { inbox.recv().ok() } else { None };
        for (job, reading_us) in first.into_iter().chain(inbox.try_iter()) {
            let share = Share { load, reading_us, unread_us: reading_us };
            let run = Run::new(engine.model(), job.order.task.clone(), job.prompt.to_vec());
            let mut run = run.expect("the manifest admits only what the model can run");
            run.set_owner(job.prefix_owner());
            if let Some(WantedLogprobs { rivals, with_prompt }) = job.logprobs {
                run.keep_scores(rivals.min(WantedLogprobs::MAX_RIVALS) as usize, with_prompt);
            }
            let reported_at = Instant::now();
            slots.push(Slot {
                run,
                job,
                share,
                measured: 0,
                began_at: reported_at,
                reported: 0,
                reported_at,
                is_waiting: false,
            });
        }
        if slots.is_empty() {
            return;
        }
        let is_ready =
            |slot: &&mut Slot| !slot.is_waiting && !slot.job.is_paused.load(Ordering::Relaxed);
        let most = engine.device_failure().map_or(usize::MAX, |_| RUNS_AFTER_FAILURE);
        let mut runs: Vec<_> =
            slots.iter_mut().take(most).filter(is_ready).map(|slot| &mut slot.run).collect();
        if runs.is_empty() {
            std::thread::sleep(PAUSE);
        } else {
            // Prompts get a batch's worth of room on top of the decoding, so neither starves the other.
            let positions = runs.len() + engine.batch_positions() - 1;
            let _running = pause.read();
            let start = Instant::now();
            engine.advance(&mut runs, positions);
            spell.busy += start.elapsed();
            spell.most_positions += positions;
        }

        let now = Instant::now();
        for slot in &mut slots {
            slot.heed_user();
            slot.report(now);
        }
        if spell.busy >= REPORT_INTERVAL || slots.iter().any(|slot| slot.run.is_finished()) {
            measure(&mut slots, floor, std::mem::take(&mut spell), load);
            hand_back(&mut slots, floor, load);
        }
        let is_over = |slot: &mut Slot| slot.run.is_finished() || slot.job.progress.is_closed();
        slots.extract_if(.., is_over).for_each(|slot| slot.leave(engine, defence));
    }
}

/// A lane's batches since it last measured its pace.
#[derive(Default)]
struct Spell {
    busy: Duration,
    most_positions: usize,
}

/// Tells the lane's pace how far its runs have come in a spell.
fn measure(
    slots: &mut [Slot],
    floor: FloorSpeed,
    Spell { busy, most_positions }: Spell,
    load: &Load,
) {
    let now = Instant::now();
    let mut work = Duration::ZERO;
    let mut most_needed = 0.0_f64;
    for slot in slots {
        let left = work_left(floor, &slot.job, slot.run.position());
        let position = slot.run.position();
        // A prefix from the cache makes a run leap, which is no work of the lane's.
        let from = std::mem::replace(&mut slot.measured, position)
            .max(position.saturating_sub(most_positions));
        work += work_left(floor, &slot.job, from).saturating_sub(left);
        most_needed = most_needed.max(need_of(&slot.job, left, now));
    }
    load.pace.lock().handle_progress(work, busy, most_needed);
}

/// Drops the runs that would make others late. Their sales decline, and their buyers order them again.
fn hand_back(slots: &mut Vec<Slot>, floor: FloorSpeed, load: &Load) {
    let now = Instant::now();
    let outlook = |Slot { job, run, began_at, .. }: &Slot| {
        let left = work_left(floor, job, run.position());
        Outlook {
            work_done: work_left(floor, job, 0).saturating_sub(left),
            work_left: if run.is_finished() { Duration::ZERO } else { left },
            time_spent: now - *began_at,
            time_left: job.deadline.map_or(Duration::MAX, |at| at.saturating_duration_since(now)),
        }
    };
    let outlooks = Vec::from_iter(slots.iter().map(outlook));
    let mut lost = load.pace.lock().to_hand_back(&outlooks);
    lost.sort_unstable();
    for index in lost.into_iter().rev() {
        let _ = slots.remove(index).job.progress.send(Progress::HandedBack);
    }
}

impl Slot<'_> {
    fn heed_user(&mut self) {
        if self.run.is_finished() {
            return;
        }
        let next = self.job.early_end.next(self.run.output());
        self.is_waiting = next == Next::Wait;
        if let Next::End(permit) = next {
            self.run.end_here();
            let _ = self.job.progress.send(Progress::Shortened(permit));
        }
    }

    fn report(&mut self, now: Instant) {
        let prompt = self.run.prompt().len();
        self.share.set_unread(prompt.saturating_sub(self.run.position()), prompt);
        let news = &self.run.output()[self.reported..];
        if news.is_empty() {
            return;
        }
        // A finished run's last tokens go out with its commitment, so as to wake its sale once.
        let is_first = self.job.is_streamed && self.reported == 0;
        let is_due = is_first || self.is_waiting || now >= self.reported_at + REPORT_INTERVAL;
        if is_due && !self.run.is_finished() {
            let _ = self.job.progress.send(Progress::Tokens(news.to_vec()));
            (self.reported, self.reported_at) = (self.run.output().len(), now);
        }
    }

    fn leave(self, engine: &Engine, defence: &Engine) {
        let Self { mut run, job, share, reported, .. } = self;
        drop(share);
        if run.is_finished() {
            if let tokens @ CachedPrefix::LEAST_TOKENS.. = run.reused_tokens() as u32 {
                let _ = job.progress.send(Progress::Reused(tokens));
            }
            let scores = run.take_scores();
            let mut trace = Box::new(Replay::of_run(engine, run));
            let (output, cache_root) = (trace.output().to_vec(), trace.cache_root());
            let cache_children = trace.cache_children();
            // A defence shares no thread with sales.
            trace.move_to(defence);
            let _ = job.progress.send(Progress::Tokens(output[reported..].to_vec()));
            if !scores.is_empty() {
                let _ =
                    job.progress.send(Progress::Logprobs(scores.iter().map(logprobs).collect()));
            }
            let finished = Finished { output, cache_root, cache_children, trace };
            let _ = job.progress.send(Progress::Finished(finished));
        }
    }
}

fn logprobs(Score { behind, mass, best_weight }: &Score) -> Vec<Logprob> {
    let of_best = (*mass as f64 / *best_weight as f64).ln();
    let logprob = |&(token, behind): &(_, u32)| {
        let surprise = of_best + f64::from(behind) / f64::from(1 << ACTIVATION_BITS);
        Logprob { token, surprise_q16: (surprise * 65_536.0).round() as u32 }
    };
    behind.iter().map(logprob).collect()
}
