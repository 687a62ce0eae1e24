//! Threads that can be lent a step for a few microseconds.
//!
//! Passing one cache line between two groups of cores takes a quarter of a microsecond, and a
//! general pool's queues pass dozens for each step. Here each helper polls a line of its own.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr};
use std::thread::{self, Thread};

use crate::Model;

/// How often a waiting thread polls before it offers its core to another.
const POLLS: usize = 64;

/// How many such offers a helper makes before it sleeps: about a millisecond's worth, which spans
/// the gap between two batches.
const PATIENCE: usize = 256;

/// The most that a helper reads ahead: half of a small second-level cache.
const AHEAD_BYTES: usize = 256 << 10;

/// How much it reads between two polls.
const STRETCH_BYTES: usize = 2 << 10;

/// Parts of the weights, in the order in which a helper will need them.
pub type Ahead = [Range<usize>; 2];

/// Given a helper's number, from 1, does its part and says what it should read while it waits.
type Step<'a> = &'a (dyn Fn(usize) -> Ahead + Sync);

/// Some helpers. They end when it is dropped.
pub struct Crew(Vec<(Arc<Desk>, Thread)>);

/// Where a helper is offered steps.
#[derive(Default)]
#[repr(align(128))]
struct Desk {
    /// [`EMPTY`], [`TAKEN`], or the address of a [`Step`].
    offer: AtomicPtr<()>,
    has_panicked: AtomicBool,
    is_closed: AtomicBool,
}

const EMPTY: *mut () = ptr::null_mut();
const TAKEN: *mut () = ptr::without_provenance_mut(1);

impl Crew {
    /// As many of `helpers` as the system allows.
    pub fn new(model: &Arc<Model>, helpers: usize) -> Self {
        let hire = |number| {
            let (desk, model) = (Arc::<Desk>::default(), model.clone());
            let (own, builder) = (desk.clone(), thread::Builder::new());
            let work = move || own.serve(number, model.weights().bytes());
            Some((
                desk,
                builder.name(format!("engine-{number}")).spawn(work).ok()?.thread().clone(),
            ))
        };
        Self((1..=helpers).map_while(hire).collect())
    }

    pub fn helpers(&self) -> usize {
        self.0.len()
    }

    /// Offers `step` to the first few `helpers`, and does it as number 0. An offer that is still
    /// open by then is withdrawn, so a helper that is asleep or has no core delays nobody.
    pub fn share(&mut self, helpers: usize, step: Step) {
        let offers = Offers(&self.0[..helpers]);
        for (desk, _) in offers.0 {
            desk.offer.store((&raw const step).cast_mut().cast(), Release);
        }
        offers.0.iter().for_each(|(_, thread)| thread.unpark());
        step(0);
        drop(offers);
        let has_panicked =
            self.0[..helpers].iter().any(|(desk, _)| desk.has_panicked.load(Relaxed));
        assert!(!has_panicked, "a helper left its part of a step undone");
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        for (desk, thread) in &self.0 {
            desk.is_closed.store(true, Relaxed);
            thread.unpark();
        }
    }
}

/// Desks that may hold a step. Dropping it, even in a panic, waits until none does.
struct Offers<'a>(&'a [(Arc<Desk>, Thread)]);

impl Drop for Offers<'_> {
    fn drop(&mut self) {
        let withdraw = |offer| (offer != EMPTY && offer != TAKEN).then_some(EMPTY);
        let is_clear =
            |desk: &Desk| desk.offer.fetch_update(Acquire, Acquire, withdraw) != Err(TAKEN);
        for (desk, _) in self.0 {
            while !poll(|| is_clear(desk)) {}
        }
    }
}

impl Desk {
    fn serve(&self, number: usize, weights: &[u8]) {
        while !self.is_closed.load(Relaxed) {
            if !(0..PATIENCE).any(|_| poll(|| self.has_offer())) {
                thread::park();
            } else if let Some(ahead) = self.take_offer(number) {
                self.read_ahead(weights, ahead);
            }
        }
    }

    fn has_offer(&self) -> bool {
        self.offer.load(Relaxed) != EMPTY
    }

    #[allow(unsafe_code)]
    fn take_offer(&self, number: usize) -> Option<Ahead> {
        let take = |offer| (offer != EMPTY).then_some(TAKEN);
        let offer = self.offer.fetch_update(Acquire, Relaxed, take).ok()?;
        // SAFETY: only this thread writes `TAKEN`, so `offer` is the step of a call to `share`,
        // which has the crew to itself and cannot return or unwind while the desk says `TAKEN`.
        let step = unsafe { *offer.cast::<Step>() };
        let ahead = catch_unwind(AssertUnwindSafe(|| step(number)));
        if ahead.is_err() {
            self.has_panicked.store(true, Relaxed);
        }
        self.offer.store(EMPTY, Release);
        ahead.ok()
    }

    /// Decoding is bound by memory, which would otherwise stand idle between steps.
    fn read_ahead(&self, weights: &[u8], ahead: Ahead) {
        let stretches = ahead.into_iter().flat_map(|part| weights[part].chunks(STRETCH_BYTES));
        for stretch in stretches.take(AHEAD_BYTES / STRETCH_BYTES) {
            if self.has_offer() {
                return;
            }
            std::hint::black_box(stretch.iter().step_by(64).fold(0, |all, byte| all | byte));
        }
    }
}

/// Whether `is_met` comes true within a few polls. If not, the core has been offered to others.
fn poll(mut is_met: impl FnMut() -> bool) -> bool {
    for _ in 0..POLLS {
        if is_met() {
            return true;
        }
        std::hint::spin_loop();
    }
    thread::yield_now();
    false
}
