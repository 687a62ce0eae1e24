//! Keeping the part of a process that strangers can reach apart from the part that must not fail.
//!
//! A panic normally ends the process at once, since it means that an invariant is broken. Code that
//! faces strangers gets a runtime of its own instead. However busy it is, it takes no thread from
//! the rest, and a panic in it ends that runtime alone, with all the state that it could have spoilt.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::cell::OnceCell;
use std::sync::Arc;

use anyhow::{Context, bail};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;

use crate::stderr::{flush_stderr, say};

thread_local! {
    /// On a bulkhead's threads, the way to tell it of a panic.
    static ALARM: OnceCell<Arc<Notify>> = const { OnceCell::new() };
}

/// From now on a panic aborts the process, unless it happens [`in_bulkhead`], or on a thread whose name
/// ends in `lane`. Those run a server's sales, and catch their own panics.
pub fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        // The standard report would wait for a log that has stalled.
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let name = thread.name().unwrap_or("<unnamed>");
        say(format_args!("\nthread '{name}' {panic}"));
        if trace.status() == BacktraceStatus::Captured {
            say(trace);
        }
        match ALARM.try_with(|alarm| alarm.get().cloned()) {
            Ok(Some(alarm)) => alarm.notify_one(),
            _ if name.ends_with("lane") => {}
            _ => {
                flush_stderr();
                std::process::abort()
            }
        }
    }));
}

/// Runs `work`, and all that it spawns, on `threads` new threads called `name`. All of it is
/// dropped when `work` ends, when any of it panics, or when this future is dropped.
pub async fn in_bulkhead<T: Send + 'static>(
    name: &str,
    threads: usize,
    work: impl Future<Output = anyhow::Result<T>> + Send + 'static,
) -> anyhow::Result<T> {
    let alarm = Arc::<Notify>::default();
    let for_threads = alarm.clone();
    let runtime = Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(threads)
        .on_thread_start(move || ALARM.with(|alarm| _ = alarm.set(for_threads.clone())))
        .enable_all()
        .build()
        .with_context(|| format!("cannot start the {name} threads"))?;
    let work = runtime.spawn(work);
    let _runtime = Disposable(Some(runtime));
    tokio::select! {
        Ok(result) = work => result,
        () = alarm.notified() => bail!("a {name} thread has panicked"),
    }
}

/// A runtime that is not waited for when it is dropped, since one of its threads may be stuck.
struct Disposable(Option<Runtime>);

impl Drop for Disposable {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
