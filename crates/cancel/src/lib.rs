//! Tells blocking work that nobody waits for it any more.
//!
//! A thread cannot be dropped as a future can. So its long loops ask [`is_cancelled`], and give up with any
//! error. Nobody reads that error, and it must not be cached.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

thread_local! {
    static CURRENT: RefCell<Option<Wanted>> = const { RefCell::new(None) };
}

/// Held by whoever waits for the work. Dropping it cancels the work.
#[derive(Default)]
pub struct Waiter(Arc<()>);

impl Waiter {
    /// What to give the thread that does the work.
    pub fn wanted(&self) -> Wanted {
        Wanted(Arc::downgrade(&self.0))
    }
}

/// The work's view of its [`Waiter`].
pub struct Wanted(Weak<()>);

impl Wanted {
    /// Runs the `work` on this thread.
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        let _outer = Outer(CURRENT.replace(Some(self)));
        work()
    }
}

/// Restores the thread's state even after a panic, since a pool gives the thread other work.
struct Outer(Option<Wanted>);

impl Drop for Outer {
    fn drop(&mut self) {
        CURRENT.set(self.0.take());
    }
}

/// Whether this thread is running work whose waiter has gone.
pub fn is_cancelled() -> bool {
    CURRENT.with_borrow(|current| current.as_ref().is_some_and(|it| it.0.strong_count() == 0))
}

#[test]
fn only_the_work_of_a_waiter_that_has_gone_is_cancelled() {
    let waiter = Waiter::default();
    waiter.wanted().run(|| {
        assert!(!is_cancelled());
        drop(waiter);
        assert!(is_cancelled());
    });
    assert!(!is_cancelled());
}
