//! Reads every row in the background, and remembers that a state is in doubt.
//!
//! A start reads only small tables. Damage to a large one fails the first read that meets it, so it changes
//! no answer. The scrub is there to find it sooner, while the other replicas' copies are still sound.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use super::directory::flush_directory;

/// The pause before the first pass, which leaves the disk to a replica that is catching up.
pub const FIRST_PAUSE: Duration = Duration::from_secs(60);
const LATER_PAUSE: Duration = Duration::from_secs(24 * 3600);
/// After each run of steps it rests this many times as long as they took.
const REST_RATIO: u32 = 19;
const STEPS_AT_ONCE: usize = 2048;

/// The steps of one pass over the state.
pub type Checks = Box<dyn Iterator<Item = io::Result<()>>>;

/// An empty file in the state's directory. While it is there, a start reads every row.
#[derive(Clone)]
pub struct Doubt(PathBuf);

impl Doubt {
    pub fn in_directory(directory: &Path) -> Self {
        Self(directory.join("check-all-rows"))
    }

    pub fn exists(&self) -> io::Result<bool> {
        self.0.try_exists()
    }

    pub fn raise(&self) -> io::Result<()> {
        File::create(&self.0)?;
        self.0.parent().map_or(Ok(()), flush_directory)
    }

    pub fn clear(&self) -> io::Result<()> {
        fs::remove_file(&self.0)
    }

    /// Any error stops the process, and its successor must not take the same state on trust.
    pub fn raise_on_error<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|_| _ = self.raise())
    }
}

/// The scrubbing thread. Dropping this ends it.
pub struct Scrub {
    failure: Arc<OnceLock<io::Error>>,
    running: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Scrub {
    pub fn start(
        first_pause: Duration,
        doubt: Doubt,
        begin_pass: impl Fn() -> io::Result<Checks> + Send + 'static,
    ) -> io::Result<Self> {
        let failure = Arc::<OnceLock<_>>::default();
        let found = failure.clone();
        let (stop, stopped) = channel();
        let thread = thread::Builder::new().name("scrub".into()).spawn(move || {
            if let Err(error) = doubt.raise_on_error(scrub(first_pause, begin_pass, &stopped)) {
                let _ = found.set(error);
            }
        })?;
        Ok(Self { failure, running: Some((stop, thread)) })
    }

    /// Fails once the scrub has.
    pub fn check(&self) -> io::Result<()> {
        self.failure.get().map_or(Ok(()), |it| Err(io::Error::new(it.kind(), it.to_string())))
    }
}

impl Drop for Scrub {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

fn scrub(
    mut pause: Duration,
    begin_pass: impl Fn() -> io::Result<Checks>,
    stopped: &Receiver<()>,
) -> io::Result<()> {
    let rest = |time| stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
    while rest(std::mem::replace(&mut pause, LATER_PAUSE)) {
        let mut resumed_at = Instant::now();
        for (count, step) in begin_pass()?.enumerate() {
            step?;
            if count % STEPS_AT_ONCE == 0 {
                if !rest((resumed_at.elapsed() * REST_RATIO).min(FIRST_PAUSE)) {
                    return Ok(());
                }
                resumed_at = Instant::now();
            }
        }
    }
    Ok(())
}
