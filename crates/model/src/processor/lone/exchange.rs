//! Where threads that all go through the same steps leave each other their results.
//!
//! Every step of a pass has a place of its own, written once. So nobody waits for a thread that is
//! behind: it finds its pieces taken and their results there, and catches up.

use std::hint::black_box;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use bytemuck::{cast_slice, cast_slice_mut};

use crate::processor::shares::{self, Share, share_of};
use crate::processor::threads::wait_until;
use crate::spec::layout::PANEL_ROWS;
use crate::weights::Matrix;

const LINE_BYTES: usize = 64;

/// The most that a waiting thread reads ahead: half of a small second-level cache.
const AHEAD_BYTES: usize = 256 << 10;

/// How much it reads between two polls.
const STRETCH_BYTES: usize = 2 << 10;

/// A panel's results, two to a word.
#[derive(Default)]
#[repr(align(128))]
struct Results([AtomicU64; PANEL_ROWS / 2]);

/// How many of a step's results are in.
#[derive(Default)]
#[repr(align(128))]
struct Effect(AtomicUsize);

/// The state of one pass.
#[derive(Default)]
pub struct Exchange {
    threads: usize,
    /// For each step, one for each thread.
    shares: Vec<Share>,
    done: Vec<Effect>,
    results: Vec<Results>,
    is_over: AtomicBool,
}

impl Exchange {
    /// Readies it for a pass, given how many results each of its `steps` has.
    pub fn reset(&mut self, threads: usize, steps: impl Iterator<Item = usize>) {
        let (steps, results) =
            steps.fold((0, 0), |(count, sum), results| (count + 1, sum + results));
        (self.threads, self.is_over) = (threads, AtomicBool::new(false));
        self.shares.clear();
        self.shares.resize_with(steps * threads, Share::default);
        self.done.clear();
        self.done.resize_with(steps, Effect::default);
        self.results.resize_with(results / PANEL_ROWS, Results::default);
    }

    /// Enters the pass at its first step. It is over once thread 0 leaves.
    pub fn enter(&self, thread: usize) -> Member<'_> {
        Member { exchange: self, thread, step: 0, results: &self.results }
    }
}

/// One thread's place in a pass.
pub struct Member<'a> {
    exchange: &'a Exchange,
    thread: usize,
    step: usize,
    /// Those of this step and the ones after it.
    results: &'a [Results],
}

impl Drop for Member<'_> {
    fn drop(&mut self) {
        // The others would wait for ever for a piece that ended in a panic.
        if self.thread == 0 || std::thread::panicking() {
            self.exchange.is_over.store(true, Relaxed);
        }
    }
}

impl Member<'_> {
    pub fn threads(&self) -> usize {
        self.exchange.threads
    }

    /// Does this thread's part of a step whose `results` come in pieces of up to `length`, whole panels.
    /// `work` is given a piece's columns, and those of `results` to fill.
    pub fn contribute(
        &self,
        results: &mut [i32],
        length: usize,
        mut work: impl FnMut(Range<usize>, &mut [i32]),
    ) {
        let Exchange { threads, shares, done, .. } = self.exchange;
        let shares = &shares[self.step * threads..][..*threads];
        let pieces = results.len().div_ceil(length);
        let mut finish = |piece: usize| {
            let columns = piece * length..results.len().min((piece + 1) * length);
            work(columns.clone(), &mut results[columns.clone()]);
            let words = self.results[columns.start / PANEL_ROWS..].iter().flat_map(|it| &it.0);
            for (word, &pair) in words.zip(cast_slice::<_, u64>(&results[columns.clone()])) {
                word.store(pair, Relaxed);
            }
            columns.len()
        };
        let report = |count| {
            if count > 0 {
                done[self.step].0.fetch_add(count, Release);
            }
        };
        // The last thread to finish its own share must not look for more before it says so.
        report(shares::own(shares, pieces, self.thread).map(&mut finish).sum());
        shares::stolen(shares, pieces, self.thread).map(finish).for_each(report);
    }

    /// Waits for all of the step's `results`, and goes on to the next unless the pass is over.
    pub fn collect(&mut self, results: &mut [i32], ahead: &[Matrix]) -> Option<()> {
        let Exchange { done, is_over, .. } = self.exchange;
        let is_ready = || done[self.step].0.load(Acquire) == results.len() || is_over.load(Relaxed);
        self.read_ahead(ahead, is_ready);
        wait_until(is_ready);
        if is_over.load(Relaxed) {
            return None;
        }

        let (these, later) = self.results.split_at(results.len() / PANEL_ROWS);
        (self.step, self.results) = (self.step + 1, later);
        // Asking for every line first lets the misses overlap.
        let lines = |it: &Results| it.0[0].load(Relaxed) | it.0[LINE_BYTES / 8].load(Relaxed);
        black_box(these.iter().map(lines).fold(0, |all, it| all | it));
        let panels = cast_slice_mut::<_, u64>(results).as_chunks_mut().0;
        for (panel, shared) in panels.iter_mut().zip(these) {
            *panel = shared.0.each_ref().map(|word| word.load(Relaxed));
        }
        Some(())
    }

    /// Decoding is bound by memory, so a wait is spent fetching this thread's share of `matrices`.
    fn read_ahead(&self, matrices: &[Matrix], is_ready: impl Fn() -> bool) {
        let stretches = matrices.iter().flat_map(|matrix| {
            let own = share_of(matrix.rows() / PANEL_ROWS, self.thread, self.threads());
            matrix.slice(own.start * PANEL_ROWS..own.end * PANEL_ROWS).panels.chunks(STRETCH_BYTES)
        });
        for stretch in stretches.take(AHEAD_BYTES / STRETCH_BYTES).take_while(|_| !is_ready()) {
            black_box(stretch.iter().step_by(LINE_BYTES).fold(0, |all, it| all | it));
        }
    }
}
