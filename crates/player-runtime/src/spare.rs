//! Work that no deadline allows for, such as checking new answers.
//!
//! It runs on the player runtime's own workers, a short stretch at a time, so that a move never has
//! to share a processor with it or wait for all of it.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};

use tollgate_player::Trace;

/// Where the check of an answer stands after one batch.
pub enum Check {
    /// It goes on from this trace.
    Unfinished(Box<dyn Trace>),
    /// The claim is right.
    Right,
    /// The claim is wrong. The player runtime keeps the trace for the game.
    Wrong,
    /// The player runtime's party had a game on it when the player runtime started, and can have no
    /// second one.
    Challenged,
    /// The player runtime's party is the answer's auditor, so the player runtime sees to it, unless
    /// the [audit](crate::PlayerRuntime::audit_of) is taken away first.
    Audited,
}

/// How far a player runtime has got with an audit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audit {
    /// It has yet to replay the answer.
    Owed,
    /// It has replayed the answer, and acts on what it found.
    Done,
}

type Step = Mutex<dyn FnMut() -> bool + Send>;

/// Work that has been handed to [`PlayerRuntime::spare`](crate::PlayerRuntime::spare). Dropping
/// this stops it.
#[must_use]
pub struct SpareWork(Arc<Step>);

/// A worker's turn at some spare work.
pub(crate) struct Stretch(Weak<Step>);

#[derive(Default)]
pub(crate) struct SpareQueue {
    waiting: VecDeque<Stretch>,
    in_hand: usize,
}

impl Stretch {
    /// Says whether more is left.
    pub fn run(&self) -> bool {
        self.0.upgrade().is_some_and(|step| step.lock().is_ok_and(|mut step| step()))
    }
}

impl SpareQueue {
    pub fn push(&mut self, step: impl FnMut() -> bool + Send + 'static) -> SpareWork {
        let work = SpareWork(Arc::new(Mutex::new(step)));
        self.waiting.push_back(Stretch(Arc::downgrade(&work.0)));
        work
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn in_hand(&self) -> usize {
        self.in_hand
    }

    pub fn take(&mut self) -> Option<Stretch> {
        self.waiting.pop_front().inspect(|_| self.in_hand += 1)
    }

    /// What has been begun goes first, so that as little as can be holds memory.
    pub fn give_back(&mut self, stretch: Stretch, is_unfinished: bool) {
        self.in_hand -= 1;
        if is_unfinished {
            self.waiting.push_front(stretch);
        }
    }
}
