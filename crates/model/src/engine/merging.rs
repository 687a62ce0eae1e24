//! Putting the short batches of many replays through a device as one.
//!
//! A device does one batch at a time, and takes hardly longer over sixteen positions than over one. So
//! short batches that wait for it anyway wait here, and whoever comes first runs them all. Nobody waits for
//! company. Processors have no such thing: there a merged batch could be slower than its parts on their own
//! cores, which are what deadlines count on.

use std::mem;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::batching::Share;
use super::{Engine, Run};
use crate::backend::Slot;

/// A batch is short if so many like it would not fill the device.
const SHORT: usize = 16;

#[derive(Default)]
pub(super) struct Merger(Mutex<State>);

#[derive(Default)]
struct State {
    is_running: bool,
    waiting: Vec<Request>,
}

struct Request {
    run: Run,
    slots: Vec<Slot>,
    caller: Sender<Reply>,
}

enum Reply {
    /// The caller is to run all that waits, its own request included.
    Lead,
    Done(Box<Run>),
}

/// The turn to run a batch. It passes on even if the batch panics.
struct Turn<'a>(&'a Merger);

impl Merger {
    /// Runs `share`, whose run is on the device.
    pub fn submit(&self, engine: &Engine, share: Share) {
        if share.slots.len() * SHORT > engine.batch_positions() {
            return engine.run_shares(&mut [share]);
        }
        let Share { run, slots } = share;
        let placeholder = Run::start(run.task().clone(), Vec::new());
        let replies = self.enqueue(mem::replace(run, placeholder), slots);
        loop {
            match replies.recv().expect("the batch that had this run has panicked") {
                Reply::Lead => Turn(self).run(engine),
                Reply::Done(done) => return *run = *done,
            }
        }
    }

    fn enqueue(&self, run: Run, slots: Vec<Slot>) -> Receiver<Reply> {
        let (caller, replies) = channel();
        let mut state = self.lock();
        if !mem::replace(&mut state.is_running, true) {
            _ = caller.send(Reply::Lead);
        }
        state.waiting.push(Request { run, slots, caller });
        replies
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Turn<'_> {
    fn run(self, engine: &Engine) {
        let mut requests = mem::take(&mut self.0.lock().waiting);
        let shares = requests
            .iter_mut()
            .map(|it| Share { run: &mut it.run, slots: mem::take(&mut it.slots) });
        engine.run_shares(&mut shares.collect::<Vec<_>>());
        for Request { run, caller, .. } in requests {
            _ = caller.send(Reply::Done(Box::new(run)));
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        match state.waiting.first() {
            Some(next) => _ = next.caller.send(Reply::Lead),
            None => state.is_running = false,
        }
    }
}
