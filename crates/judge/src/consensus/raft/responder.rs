//! How a leader hears what became of an entry that it proposed.

use std::time::Duration;

use openraft::RaftTypeConfig;
use openraft::type_config::alias::LogIdOf;
use tokio::sync::oneshot;
use tokio::time::Instant;

pub(crate) struct Completion<T> {
    pub result: T,
    /// None if it was not seen to commit.
    pub delays: Option<Delays>,
}

pub(crate) struct Delays {
    /// From being proposed until it was committed.
    pub trip: Duration,
    pub committed_at: Instant,
    pub applied_at: Instant,
}

/// `openraft`'s own responder can report the commit too, but only by waking a task for it.
pub(crate) struct Responder<T> {
    proposed_at: Instant,
    committed_at: Option<Instant>,
    completion: oneshot::Sender<Completion<T>>,
}

impl<T> Responder<T> {
    pub fn new() -> (Self, oneshot::Receiver<Completion<T>>) {
        let (completion, landed) = oneshot::channel();
        (Self { proposed_at: Instant::now(), committed_at: None, completion }, landed)
    }
}

impl<C: RaftTypeConfig, T: Send + 'static> openraft::raft::responder::Responder<C, T>
    for Responder<T>
{
    fn on_commit(&mut self, _: LogIdOf<C>) {
        self.committed_at = Some(Instant::now());
    }

    fn on_complete(self, result: T) {
        let delays = |committed_at: Instant| Delays {
            trip: committed_at - self.proposed_at,
            committed_at,
            applied_at: Instant::now(),
        };
        let _ = self.completion.send(Completion { result, delays: self.committed_at.map(delays) });
    }
}
