//! Lending idle cores to whoever is at work.
//!
//! A party has a worker for each core, and its deadlines count on each of them having that core. But
//! often only one or two have work, and a 7B replay takes a minute on one thread. So for each batch a
//! caller borrows a crew of helpers, as wide as its fair share of the cores. It never waits for one: with
//! every worker busy, each has its own thread and no more. A worker that wakes up shares its core only
//! until the batches that are under way end.

use std::iter::successors;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use crate::processor::Processor;

pub(super) struct Crews {
    cores: usize,
    /// Widest first. For each width there are enough to fill the cores.
    crews: Vec<Crew>,
    state: Mutex<State>,
}

/// Its threads are started when it is first borrowed, and sleep whenever it is not.
struct Crew {
    width: usize,
    processor: OnceLock<Processor>,
}

struct State {
    callers: usize,
    /// The threads that are lent, besides the callers' own.
    helpers: usize,
    is_lent: Vec<bool>,
}

/// A caller's claim on its own core, and perhaps on a crew.
pub(super) struct Lease<'a> {
    crews: &'a Crews,
    crew: Option<usize>,
}

impl Crews {
    /// Crews of at most `widest` threads.
    pub fn new(cores: usize, widest: usize) -> Self {
        let first = cores / cores.div_ceil(widest);
        let widths = successors(Some(first), |width| Some(width / 2)).take_while(|&it| it > 1);
        let of =
            |width| (0..cores / width).map(move |_| Crew { width, processor: OnceLock::new() });
        let crews: Vec<_> = widths.flat_map(of).collect();
        let state = State { callers: 0, helpers: 0, is_lent: vec![false; crews.len()] };
        Self { cores, crews, state: Mutex::new(state) }
    }

    /// The most threads that one caller gets.
    pub fn widest(&self) -> usize {
        self.crews.first().map_or(1, |crew| crew.width)
    }

    /// Claims the caller's own core, for work that no helper can share.
    pub fn occupy(&self) -> Lease<'_> {
        self.lock().callers += 1;
        Lease { crews: self, crew: None }
    }

    /// Borrows the widest crew that the idle cores allow, and that is under twice a fair share.
    pub fn borrow(&self) -> Lease<'_> {
        let mut state = self.lock();
        state.callers += 1;
        let idle = self.cores.saturating_sub(state.callers + state.helpers);
        let fits = |width| width <= idle + 1 && width * state.callers < 2 * self.cores;
        let is_free = |&index: &usize| !state.is_lent[index] && fits(self.crews[index].width);
        let crew = (0..self.crews.len()).find(is_free);
        if let Some(index) = crew {
            state.is_lent[index] = true;
            state.helpers += self.crews[index].width - 1;
        }
        Lease { crews: self, crew }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Lease<'_> {
    /// The processor to work on, in place of the caller's `own`.
    pub fn processor<'a>(&'a self, own: &'a Processor) -> &'a Processor {
        let Some(crew) = self.crew.map(|index| &self.crews.crews[index]) else { return own };
        crew.processor.get_or_init(|| own.with_threads(crew.width))
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        let mut state = self.crews.lock();
        state.callers -= 1;
        if let Some(index) = self.crew {
            state.is_lent[index] = false;
            state.helpers -= self.crews.crews[index].width - 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn width(lease: &Lease) -> usize {
        lease.crew.map_or(1, |index| lease.crews.crews[index].width)
    }

    /// The widths once each of so many callers has borrowed a few times, in turn.
    fn settled(crews: &Crews, callers: usize) -> Vec<usize> {
        let mut leases =
            std::collections::VecDeque::from_iter((0..callers).map(|_| crews.borrow()));
        for _ in 0..3 * callers {
            leases.pop_front();
            leases.push_back(crews.borrow());
        }
        leases.iter().map(width).collect()
    }

    #[test]
    fn a_lone_caller_gets_every_core_that_the_model_can_use() {
        assert_eq!(settled(&Crews::new(12, 400), 1), [12]);
        assert_eq!(settled(&Crews::new(32, 9), 1), [8]);
        assert_eq!(settled(&Crews::new(32, 1), 1), [1]);
    }

    #[test]
    fn callers_come_to_use_most_cores_and_never_more_than_all() {
        for cores in 1..=48 {
            for callers in 1..=cores {
                let threads = settled(&Crews::new(cores, 400), callers).into_iter().sum::<usize>();
                assert!(
                    threads <= cores && 3 * threads >= 2 * cores,
                    "{callers} use {threads} of {cores}"
                );
            }
        }
    }

    #[test]
    fn a_core_that_is_stepping_through_the_vm_is_not_lent() {
        let crews = Crews::new(4, 400);
        let _stepping = [(); 3].map(|()| crews.occupy());
        assert_eq!(width(&crews.borrow()), 1);
    }
}
