//! Which of a task's many parts have been woken.
//!
//! `FuturesUnordered` keeps the same list, but polls by it itself. A task that rations its parts must
//! choose whom to poll next, and when to stop.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::{Context, Wake, Waker};

use futures::task::AtomicWaker;
use parking_lot::Mutex;

/// The numbers of the parts that have been woken, in that order.
#[derive(Default)]
pub struct Wakes(Arc<List>);

#[derive(Default)]
struct List {
    numbers: Mutex<VecDeque<u64>>,
    task: AtomicWaker,
}

/// One part's waker. Once it has been woken, it is not listed again until the part has been polled.
pub struct PartWaker {
    part: Arc<Part>,
    waker: Waker,
}

struct Part {
    number: u64,
    is_woken: AtomicBool,
    list: Weak<List>,
}

impl Wakes {
    /// A waker for the new part `number`, which starts out woken.
    pub fn add(&self, number: u64) -> PartWaker {
        let part = Arc::new(Part { number, is_woken: false.into(), list: Arc::downgrade(&self.0) });
        part.wake_by_ref();
        PartWaker { waker: part.clone().into(), part }
    }

    /// Has the next wake of any part wake the task of `context`. Call it before [`Wakes::pop`].
    pub fn register(&self, context: &Context) {
        self.0.task.register(context.waker());
    }

    /// Has no wake reach the task until it registers again, since it is about to look anyway.
    pub fn unregister(&self) {
        self.0.task.take();
    }

    /// The part that has been woken for longest. It may have been dropped since.
    pub fn pop(&self) -> Option<u64> {
        self.0.numbers.lock().pop_front()
    }

    /// Whether no part is listed.
    pub fn is_empty(&self) -> bool {
        self.0.numbers.lock().is_empty()
    }
}

impl PartWaker {
    /// The context in which to poll the part now.
    pub fn begin_poll(&self) -> Context<'_> {
        self.part.is_woken.store(false, SeqCst);
        Context::from_waker(&self.waker)
    }

    /// Lists the part, unless it is listed.
    pub fn wake(&self) {
        self.part.wake_by_ref();
    }
}

impl Wake for Part {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_woken.swap(true, SeqCst)
            && let Some(list) = self.list.upgrade()
        {
            list.numbers.lock().push_back(self.number);
            list.task.wake();
        }
    }
}
