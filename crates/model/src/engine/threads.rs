//! Sharing independent pieces of work among threads.
//!
//! A decoding pass is some hundreds of steps of a few microseconds each. Each thread has the same
//! share of every step, so it knows which weights to fetch while it waits for the next; and one
//! that has done its share takes pieces from the far end of the others'.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use super::crew::{Ahead, Crew};
use crate::Model;

/// A pass of fewer cycles than this is nearly over by the time that the helpers are awake.
const WORTH_WAKING_CYCLES: usize = 1_000_000;

/// A step of fewer cycles than this is nearly over by the time that they have found it.
const WORTH_SHARING_CYCLES: usize = 15_000;

/// The caller's thread, and any helpers.
#[derive(Clone)]
pub struct Threads {
    count: usize,
    crew: Option<Arc<Mutex<Crew>>>,
}

impl Threads {
    /// If the system refuses threads, the caller's own does the work: slower, but the same.
    pub fn new(model: &Arc<Model>, count: usize) -> Self {
        let crew = (count > 1).then(|| Crew::new(model, count - 1));
        let count = 1 + crew.as_ref().map_or(0, Crew::helpers);
        Self { count, crew: crew.map(|crew| Arc::new(Mutex::new(crew))) }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Begins work of about this many cycles in all: alone, if another pass has the helpers.
    pub fn begin_pass(&self, cycles: usize) -> Pass<'_> {
        let crew = self.crew.as_ref().filter(|_| cycles >= WORTH_WAKING_CYCLES);
        let crew = crew.and_then(|crew| crew.try_lock().ok()).map(RefCell::new);
        Pass { threads: if crew.is_some() { self.count } else { 1 }, crew, ahead: Ahead::default() }
    }
}

/// A series of steps, and the helpers that it has for them.
pub struct Pass<'a> {
    threads: usize,
    crew: Option<RefCell<MutexGuard<'a, Crew>>>,
    ahead: Ahead,
}

impl Pass<'_> {
    /// How many threads a step of about this many cycles gets.
    pub fn threads_for(&self, cycles: usize) -> usize {
        if cycles >= WORTH_SHARING_CYCLES { self.threads } else { 1 }
    }

    /// Names the weights that will be read after the next step.
    pub fn expect(&mut self, ahead: Ahead) {
        self.ahead = ahead;
    }

    /// Does `work` on each of `pieces`, which together take about this many cycles.
    #[inline]
    pub fn for_each<T: Send>(
        &self,
        cycles: usize,
        pieces: impl IntoIterator<Item = T>,
        work: impl Fn(T) + Sync,
    ) {
        let Some(crew) = self.crew.as_ref().filter(|_| self.threads_for(cycles) > 1) else {
            return pieces.into_iter().for_each(work);
        };
        let pieces: Vec<_> = pieces.into_iter().map(|piece| Mutex::new(Some(piece))).collect();
        let pieces = &pieces[..];
        self.share(&mut crew.borrow_mut(), pieces.len(), move |index| {
            if let Some(piece) = pieces[index].lock().ok().and_then(|mut piece| piece.take()) {
                work(piece);
            }
        });
    }

    /// The step owns all that it can, since each pointer that a helper follows is a cache miss.
    fn share(&self, crew: &mut Crew, pieces: usize, work: impl Fn(usize) + Sync) {
        let (all, ahead) = (self.threads, self.ahead.clone());
        let threads = pieces.clamp(1, all);
        let share = |number| Share::new(part(&(0..pieces), number, threads));
        let shares: Vec<_> = (0..threads).map(share).collect();
        let shares = &shares[..];
        crew.share(threads - 1, &move |number| {
            let own = &shares[number];
            own.pieces.clone().take_while(|_| own.claim()).for_each(&work);
            for other in shares[number + 1..].iter().chain(&shares[..number]) {
                std::iter::from_fn(|| other.steal()).for_each(&work);
            }
            ahead.each_ref().map(|weights| part(weights, number, all))
        });
    }
}

/// Part `number` of `whole`, cut into `parts`.
fn part(whole: &Range<usize>, number: usize, parts: usize) -> Range<usize> {
    let cut = |number: usize| whole.start + whole.len() * number / parts;
    cut(number)..cut(number + 1)
}

/// One thread's pieces. It takes them from the first on, and others from the last back.
#[repr(align(64))]
struct Share {
    pieces: Range<usize>,
    claimed: AtomicUsize,
    stolen: AtomicUsize,
}

impl Share {
    fn new(pieces: Range<usize>) -> Self {
        Self { pieces, claimed: AtomicUsize::new(0), stolen: AtomicUsize::new(0) }
    }

    /// Wins the right to one more piece. Looking first keeps a spent share's line in every cache.
    fn claim(&self) -> bool {
        let count = self.pieces.len();
        self.claimed.load(Relaxed) < count && self.claimed.fetch_add(1, Relaxed) < count
    }

    fn steal(&self) -> Option<usize> {
        self.claim().then(|| self.pieces.end - 1 - self.stolen.fetch_add(1, Relaxed))
    }
}
