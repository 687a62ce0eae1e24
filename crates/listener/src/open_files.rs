//! The process's limit on open files.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Lets the process open as many files as it may, and says how many that is.
pub(crate) fn files() -> usize {
    let most = getrlimit(Resource::Nofile).maximum;
    // Where this is not allowed, there is merely room for fewer.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize
}
