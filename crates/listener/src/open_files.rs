//! The process's limit on open files.

use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

static RESERVED: AtomicUsize = AtomicUsize::new(0);

/// Keeps `count` files, or half of all if that is less, out of the shares of the ports that are opened later.
pub fn reserve_files(count: usize) {
    RESERVED.store(count.min(raise_limit() / 2), Ordering::Relaxed);
}

/// How many files the ports take their shares from.
pub(crate) fn files() -> usize {
    raise_limit().saturating_sub(RESERVED.load(Ordering::Relaxed)).max(1)
}

/// Lets the process open as many files as it may, and says how many that is.
fn raise_limit() -> usize {
    let most = getrlimit(Resource::Nofile).maximum;
    // Where this is not allowed, there is merely room for fewer.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize
}
