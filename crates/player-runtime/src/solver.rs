//! The workers, which take their jobs straight from the scheduler so that none waits for a shard to
//! hand it one.
//!
//! Waking a thread can take longer than a move. So only one is called in at a time, and it calls the
//! next if it finds more waiting than it will soon come to. For the same reason it hands a run of
//! short moves over together.

use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};

use rustc_hash::FxHashSet;
use tokio::sync::watch;
use tollgate_player::{Line, Preparation, Strategy, Trace};
use tollgate_protocol::{
    AnswerNo, Bisection, GameParams, Manifest, StepProof, Transaction, Transcript, Turn,
};

use crate::scheduler::{Job, RunningJobs, Scheduler, is_audit};
use crate::spare::{Audit, Check, SpareQueue, SpareWork, Stretch};
use crate::{Notice, Setup, Stats, Workers};

/// The most short moves that a worker makes before it hands them over.
const HANDED_OVER_TOGETHER: usize = 8;

type Deliver = Box<dyn Fn(Solved) + Send + Sync>;

/// Moves that a worker has made, and has yet to hand over.
type Made = Vec<Solved>;

/// A move that has been worked out.
pub(crate) struct Solved {
    pub answer: AnswerNo,
    pub line: Line,
    pub transaction: Transaction,
    /// See [`Strategy::early_proof`].
    pub proof: Option<Box<StepProof>>,
}

pub(crate) struct Solver {
    manifest: Arc<Manifest>,
    arity: u8,
    strategy: Arc<dyn Strategy>,
    workers: Arc<dyn Workers>,
    deliver: Deliver,
    notify: Arc<dyn Fn(Notice) + Send + Sync>,
    state: Mutex<State>,
    busy: watch::Sender<bool>,
    /// Raised when a move is late, and lowered by whoever finds the speed to be back.
    pub too_slow: watch::Sender<bool>,
}

struct State {
    scheduler: Scheduler,
    spare: SpareQueue,
    /// The answers on which every challenger had a game at the start, or that an earlier process found wrong.
    inherited: FxHashSet<AnswerNo>,
    /// Workers that have been spawned and have not yet run out of jobs.
    at_work: usize,
    /// Whether one of them has yet to start.
    is_one_coming: bool,
    /// What `busy` was last told.
    is_busy: bool,
}

impl State {
    /// Games must not stop a watcher's checks, so those keep half of the `workers`, rounded down. But
    /// they never keep the one that the most urgent move needs, and they give way to audits altogether.
    fn take_spare(&mut self, workers: usize) -> Option<Stretch> {
        let Self { scheduler, spare, .. } = self;
        let has_share = || {
            spare.in_hand() < workers / 2
                && !scheduler.is_falling_behind()
                && !scheduler.is_short_of_hands()
                && !scheduler.is_audit_next()
        };
        if !spare.is_empty() && (!scheduler.has_job() || has_share()) { spare.take() } else { None }
    }
}

impl Solver {
    pub fn new(setup: &Setup, settings: &GameParams, deliver: Deliver) -> Arc<Self> {
        let hands = RunningJobs::new(setup.workers.count().get(), setup.hand_positions());
        let (floor, window_ms) = (setup.manifest.floor, settings.response_window_ms);
        let scheduler = Scheduler::new(hands, setup.cache_bytes, floor, window_ms);
        Arc::new(Self {
            manifest: setup.manifest.clone(),
            arity: settings.arity,
            strategy: setup.strategy.clone(),
            workers: setup.workers.clone(),
            deliver,
            notify: setup.notify.clone(),
            state: Mutex::new(State {
                scheduler,
                spare: SpareQueue::default(),
                inherited: FxHashSet::default(),
                at_work: 0,
                is_one_coming: false,
                is_busy: false,
            }),
            busy: watch::Sender::new(false),
            too_slow: watch::Sender::new(false),
        })
    }

    /// Changes the scheduler, and then calls in a worker if there is a job for one.
    pub fn plan<T>(self: &Arc<Self>, change: impl FnOnce(&mut Scheduler) -> T) -> T {
        let mut state = self.lock();
        let result = change(&mut state.scheduler);
        self.release(state);
        result
    }

    /// Raises [`too_slow`](Self::too_slow) if a move is late.
    pub fn review_lag(&self, scheduler: &Scheduler) {
        if scheduler.is_late() {
            self.too_slow.send_if_modified(|too_slow| !mem::replace(too_slow, true));
        }
    }

    /// Takes the transcript of an answer that is about to be challenged.
    pub fn expect_pending_moves(self: &Arc<Self>, transcript: Arc<Transcript>) {
        self.plan(|scheduler| scheduler.open(transcript));
    }

    /// Takes what one query has shown of the transcripts of `asked`. It has not come to those that are `left`,
    /// and the judge may only be withholding the rest. Gives the answers that are of another model.
    pub fn supply(
        self: &Arc<Self>,
        mut asked: Vec<AnswerNo>,
        mut found: Vec<Transcript>,
        left: Vec<AnswerNo>,
    ) -> Vec<AnswerNo> {
        let mut abandoned = Vec::new();
        asked.retain(|&answer| found.iter().all(|found| found.answer != answer));
        for foreign in found.extract_if(.., |found| found.model != self.manifest.root()) {
            let (answer, model) = (foreign.answer, foreign.model);
            // Every watcher hears of every late server, whatever its model.
            if self.lock().scheduler.owes_move(answer) {
                tracing::error!(%answer, %model, "cannot play this game; run a party with its model");
            }
            self.plan(|scheduler| scheduler.abandon(answer));
            abandoned.push(answer);
        }
        self.plan(|scheduler| {
            found.into_iter().for_each(|transcript| scheduler.supply(Arc::new(transcript)));
            scheduler.end_query(left);
            scheduler.fetch_later(asked);
        });
        abandoned
    }

    pub fn inherit(&self, answer: AnswerNo) {
        self.lock().inherited.insert(answer);
        (self.notify)(Notice::Inherited(answer));
    }

    pub fn has_inherited(&self, answer: AnswerNo) -> bool {
        self.lock().inherited.contains(&answer)
    }

    pub fn keep(&self, transcript: Arc<Transcript>, trace: Box<dyn Trace>) {
        self.lock().scheduler.keep(transcript, trace);
    }

    /// Takes a check one batch further, unless an audit of the same answer has made it needless. An
    /// audit that is drawn meanwhile waits for that batch, and goes on from it.
    pub fn check(
        self: &Arc<Self>,
        transcript: &Arc<Transcript>,
        trace: Option<Box<dyn Trace>>,
        gives_way: bool,
    ) -> Check {
        if self.has_inherited(transcript.answer) {
            return Check::Challenged;
        }
        if gives_way && !self.lock().scheduler.begin_check(transcript.answer) {
            return Check::Audited;
        }
        let mut trace = trace.unwrap_or_else(|| self.strategy.trace(transcript));
        let is_unfinished = trace.advance_to_end() && !trace.refutes_claim();
        let is_right = !is_unfinished && trace.ends_in(transcript.root);
        if gives_way {
            let mut state = self.lock();
            match state.scheduler.end_check(transcript, trace) {
                Some(own) => trace = own,
                None => {
                    self.release(state);
                    return Check::Audited;
                }
            }
        }
        if is_unfinished {
            Check::Unfinished(trace)
        } else if is_right {
            Check::Right
        } else {
            self.keep(transcript.clone(), trace);
            Check::Wrong
        }
    }

    pub fn audit_of(&self, answer: AnswerNo) -> Option<Audit> {
        self.lock().scheduler.audit_of(answer)
    }

    pub fn spare(self: &Arc<Self>, step: impl FnMut() -> bool + Send + 'static) -> SpareWork {
        let mut state = self.lock();
        let work = state.spare.push(step);
        self.release(state);
        work
    }

    pub fn close(self: &Arc<Self>) {
        self.plan(Scheduler::abandon_all);
    }

    pub async fn idle(&self) {
        _ = self.busy.subscribe().wait_for(|busy| !busy).await;
    }

    pub fn is_busy_fetching(&self) -> bool {
        self.lock().scheduler.is_busy_fetching()
    }

    pub fn stats(&self) -> Stats {
        self.lock().scheduler.stats()
    }

    fn work(self: Arc<Self>) {
        let mut state = self.lock();
        state.is_one_coming = false;
        let mut made = Made::new();
        loop {
            if let Some(stretch) = state.take_spare(self.workers.count().get()) {
                self.release(state);
                self.hand_over(&mut made);
                let is_unfinished = stretch.run();
                state = self.lock();
                state.spare.give_back(stretch, is_unfinished);
            } else if let Some(job) = state.scheduler.take() {
                self.release(state);
                if !job.is_short || made.len() >= HANDED_OVER_TOGETHER {
                    self.hand_over(&mut made);
                }
                state = self.respond(job, &mut made);
            } else {
                break;
            }
        }
        state.at_work -= 1;
        self.release(state);
        self.hand_over(&mut made);
    }

    fn hand_over(&self, made: &mut Made) {
        made.drain(..).for_each(&self.deliver);
    }

    /// Unlocks, and calls in a worker if one is free and there is a job for it.
    fn release(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let is_one_free = !state.is_one_coming && state.at_work < self.workers.count().get();
        let is_one_called =
            is_one_free && (state.scheduler.needs_worker() || !state.spare.is_empty());
        state.is_one_coming |= is_one_called;
        state.at_work += usize::from(is_one_called);
        let is_busy = state.at_work > 0;
        if mem::replace(&mut state.is_busy, is_busy) != is_busy {
            self.busy.send_replace(is_busy);
        }
        drop(state);
        if is_one_called {
            let solver = self.clone();
            self.workers.spawn(Box::new(move || solver.work()));
        }
    }

    /// Works the move out, or puts it off. The lock is kept, so that whatever the job has yielded to
    /// is still there for this worker.
    fn respond(&self, mut job: Job, made: &mut Made) -> MutexGuard<'_, State> {
        let mut trace = job.trace.take().unwrap_or_else(|| self.strategy.trace(&job.transcript));
        let bisection =
            Bisection::new(&self.manifest.graph, self.arity).fitted_to(job.transcript.lengths());
        let mut preparation = Preparation::new(bisection, &job.pending_move);
        while preparation.advance(trace.as_mut()) {
            let mut state = self.lock();
            if state.scheduler.must_yield(&job) {
                job.trace = Some(trace);
                state.scheduler.put_off(job);
                return state;
            }
        }
        let Job { line, ref transcript, ref pending_move, .. } = job;
        let answer = pending_move.answer;
        if pending_move.turn == Turn::Audit {
            if let Some(transaction) = self.strategy.audit(transcript, trace.as_mut()) {
                let is_right = matches!(transaction, Transaction::Pass { .. });
                (self.notify)(if is_audit(pending_move) {
                    Notice::Audited { transcript: transcript.clone(), is_right }
                } else {
                    Notice::OrphanReplayed { answer: transcript.answer, is_right }
                });
                made.push(Solved { answer, line, transaction, proof: None });
            }
        } else if let Some(transaction) =
            self.strategy.respond(line, transcript, bisection, trace.as_mut(), pending_move)
        {
            // No deadline allows for the proof yet, so it takes the time that was allowed for a replay.
            let prove =
                || self.strategy.early_proof(bisection, trace.as_mut(), pending_move, &transaction);
            let proof = job.is_whole.then(prove).flatten();
            made.push(Solved { answer, line, transaction, proof });
        }
        if !job.is_short {
            self.hand_over(made);
        }
        job.trace = Some(trace);
        let mut state = self.lock();
        state.scheduler.finish(job);
        state
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the scheduler does not panic")
    }
}
