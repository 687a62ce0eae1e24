//! The jobs that wait for a gateway's [`Worker`](super::worker::Worker).

use std::collections::VecDeque;

use tokio::sync::oneshot;

use super::{Access, Job, Output};

/// The most jobs that share a flush.
pub const BATCH: usize = 1024;

/// A job has failed if its `reply` is dropped.
pub struct Queued {
    pub access: Access,
    pub job: Job,
    pub reply: oneshot::Sender<Output>,
}

/// It refuses jobs when it is full, but never an [owed write](Access::OwedWrite).
pub struct Queue {
    waiting: VecDeque<Queued>,
    capacity: usize,
}

impl Queue {
    pub fn new(capacity: usize) -> Self {
        Self { waiting: VecDeque::new(), capacity }
    }

    /// Adds a job, unless it is refused. While the store `is_hung`, nobody would wait for it.
    pub fn push(&mut self, access: Access, job: Job, is_hung: bool) -> oneshot::Receiver<Output> {
        let (reply, result) = oneshot::channel();
        if access == Access::OwedWrite || !is_hung && self.waiting.len() < self.capacity {
            self.waiting.push_back(Queued { access, job, reply });
        }
        result
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Whether the next batch would not be full, and nobody waits for the last of its jobs.
    pub fn may_linger(&self) -> bool {
        self.len() < BATCH && self.waiting.back().is_some_and(|it| it.access == Access::OwedWrite)
    }

    pub fn take_batch(&mut self) -> Vec<Queued> {
        self.waiting.drain(..self.len().min(BATCH)).collect()
    }
}
