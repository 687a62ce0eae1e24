//! Work for callers who may stop reading, or hang up, at any moment.
//!
//! Such work cannot run in its call, where a caller who reads nothing would hold up the line. Nor can each call have
//! a task. A cancelled task stays in the runtime's queue, at nobody's cost, and calls can be cancelled faster than
//! the runtime gets to their tasks. So the work waits in a list, which it leaves as its caller hangs up, and a few
//! tasks serve that list.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::task::coop::consume_budget;

/// A line of errands, of which only so many run at once. Clones are the same line.
#[derive(Clone)]
pub struct Errands(Arc<Mutex<Line>>);

struct Line {
    /// In the order of their coming.
    waiting: BTreeMap<u64, BoxFuture<'static, ()>>,
    next_number: u64,
    /// How many more tasks may be started.
    spare_tasks: usize,
}

/// Dropping it withdraws an errand that has yet to begin. One that has begun runs to its end.
#[must_use]
pub struct Place {
    errands: Errands,
    number: u64,
}

impl Errands {
    /// A line in which `at_once` errands run side by side.
    pub fn new(at_once: usize) -> Self {
        Self(Arc::new(Mutex::new(Line {
            waiting: BTreeMap::new(),
            next_number: 0,
            spare_tasks: at_once,
        })))
    }

    /// Has `errand` run in its turn, on the calling runtime.
    pub fn add(&self, errand: impl Future<Output = ()> + Send + 'static) -> Place {
        let mut line = self.0.lock();
        let number = line.next_number;
        line.next_number += 1;
        line.waiting.insert(number, errand.boxed());
        if let Some(left) = line.spare_tasks.checked_sub(1) {
            line.spare_tasks = left;
            drop(line);
            tokio::spawn(self.clone().serve());
        }
        Place { errands: self.clone(), number }
    }

    async fn serve(self) {
        while let Some(errand) = self.next() {
            errand.await;
            consume_budget().await;
        }
    }

    /// With none, the calling task must end.
    fn next(&self) -> Option<BoxFuture<'static, ()>> {
        let mut line = self.0.lock();
        let next = line.waiting.pop_first();
        line.spare_tasks += usize::from(next.is_none());
        next.map(|(_, errand)| errand)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        // An errand may hold a place of its own, so it is not dropped under the lock.
        let withdrawn = self.errands.0.lock().waiting.remove(&self.number);
        drop(withdrawn);
    }
}

#[tokio::test]
async fn withdrawn_errands_leave_nothing_behind_and_the_others_run_in_their_order() {
    let errands = Errands::new(1);
    let (sender, mut done) = tokio::sync::mpsc::unbounded_channel();
    let add = |number| {
        let sender = sender.clone();
        errands.add(async move { sender.send(number).unwrap() })
    };
    let _first = add(0);
    (1..10_000).for_each(|number| drop(add(number)));
    let _last = add(10_000);
    assert_eq!(sender.strong_count(), 3);
    assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 1);
    assert_eq!([done.recv().await, done.recv().await], [Some(0), Some(10_000)]);
}
