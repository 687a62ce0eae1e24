//! Giving each replica two cores of its own, and each of many parties a slice of the rest.

use std::num::NonZeroUsize;

use tollgate_wire::REPLICAS;

const PER_REPLICA: usize = 2;
/// The narrowest slice.
const PER_PARTY: usize = 2;
/// With fewer left for the parties, it would be they and not the judge that is measured.
const FEWEST_FOR_PARTIES: usize = 4;

/// The cores that this process may use, shared out.
#[derive(Clone, Debug, Default)]
pub struct Cores {
    replicas: Vec<Vec<usize>>,
    parties: Vec<usize>,
}

impl Cores {
    /// Sets cores aside for the replicas if there are enough, and moves the calling thread off
    /// them. Threads and processes that it starts later keep off them too. With `shared`, the
    /// replicas get only that many, all together.
    pub fn reserve(shared: Option<NonZeroUsize>) -> Self {
        let mut replicas = affinity::get();
        let wanted = shared.map_or(REPLICAS * PER_REPLICA, NonZeroUsize::get);
        if replicas.len() < wanted.saturating_add(FEWEST_FOR_PARTIES) {
            return Self::default();
        }
        let parties = replicas.split_off(wanted);
        let replicas = match shared {
            Some(_) => vec![replicas; REPLICAS],
            None => replicas.chunks(PER_REPLICA).map(Vec::from).collect(),
        };
        if affinity::set(&parties) { Self { replicas, parties } } else { Self::default() }
    }

    pub(crate) fn are_reserved(&self) -> bool {
        !self.replicas.is_empty()
    }

    /// Runs `start` on a replica's cores, so that the process which it starts inherits them.
    pub(crate) fn lend<T>(&self, replica: usize, start: impl FnOnce() -> T) -> T {
        let Some(cores) = self.replicas.get(replica) else { return start() };
        affinity::set(cores);
        let started = start();
        affinity::set(&self.parties);
        started
    }
}

/// One of several processes that share a machine.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub index: usize,
    pub count: usize,
}

impl Place {
    /// Two of the parties' cores.
    pub const NARROWEST: Self = Self { index: 0, count: usize::MAX };
}

/// Runs `start` on the slice of the caller's cores that falls to `place`. A role sizes its threads
/// by the cores that it has, so hundreds of them then fit on one machine with no flags.
pub fn lend_slice<T>(place: Option<Place>, start: impl FnOnce() -> T) -> T {
    let all = affinity::get();
    let Some(Place { index, count }) = place.filter(|_| all.len() > PER_PARTY) else {
        return start();
    };
    let slices = Vec::from_iter(all.chunks_exact((all.len() / count).max(PER_PARTY)));
    affinity::set(slices[index % slices.len()]);
    let started = start();
    affinity::set(&all);
    started
}

#[cfg(target_os = "linux")]
mod affinity {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    pub fn get() -> Vec<usize> {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
    }

    pub fn set(cores: &[usize]) -> bool {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set).is_ok()
    }
}

#[cfg(not(target_os = "linux"))]
mod affinity {
    pub fn get() -> Vec<usize> {
        vec![]
    }

    pub fn set(_: &[usize]) -> bool {
        false
    }
}
