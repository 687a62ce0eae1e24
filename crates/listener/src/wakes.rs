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
    woken: Mutex<Woken>,
    task: AtomicWaker,
}

#[derive(Default)]
struct Woken {
    parts: VecDeque<Arc<Part>>,
    /// How many parts have been dropped while they were listed, since the list was last rid of such.
    dropped: usize,
}

/// One part's waker. Once it has been woken, it is not listed again until the part has been polled.
///
/// Dropping it takes the part off the list, so parts that come and go cannot make a list that nobody reads grow.
pub struct PartWaker {
    part: Arc<Part>,
    waker: Waker,
}

struct Part {
    number: u64,
    is_woken: AtomicBool,
    is_dropped: AtomicBool,
    list: Weak<List>,
}

impl Wakes {
    /// A waker for the new part `number`, which starts out woken.
    pub fn add(&self, number: u64) -> PartWaker {
        let (is_woken, is_dropped) = Default::default();
        let part = Arc::new(Part { number, is_woken, is_dropped, list: Arc::downgrade(&self.0) });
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
        self.0.woken.lock().parts.pop_front().map(|part| part.number)
    }

    /// Whether no part is listed.
    pub fn is_empty(&self) -> bool {
        self.0.woken.lock().parts.is_empty()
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

impl Drop for PartWaker {
    fn drop(&mut self) {
        self.part.is_dropped.store(true, SeqCst);
        // From now on it counts as listed, so no clone of its waker can list it.
        if self.part.is_woken.swap(true, SeqCst)
            && let Some(list) = self.part.list.upgrade()
        {
            let mut woken = list.woken.lock();
            woken.dropped += 1;
            // Only once they may be half of the list, so that each drop costs little.
            if 2 * woken.dropped > woken.parts.len() {
                woken.parts.retain(|part| !part.is_dropped.load(SeqCst));
                woken.dropped = 0;
            }
        }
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
            list.woken.lock().parts.push_back(self.clone());
            list.task.wake();
        }
    }
}

#[test]
fn parts_that_come_and_go_do_not_lengthen_a_list_that_nobody_reads() {
    let wakes = Wakes::default();
    let _lasting = [wakes.add(0), wakes.add(1)];
    for _ in 0..10_000 {
        let late_waker = wakes.add(2).waker.clone();
        late_waker.wake();
    }
    let listed = Vec::from_iter(std::iter::from_fn(|| wakes.pop()));
    assert!(listed.starts_with(&[0, 1]) && listed.len() <= 8, "{} are listed", listed.len());
}
