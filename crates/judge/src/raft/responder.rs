//! How a leader hears what became of an entry that it proposed.

use std::time::Duration;

use openraft::type_config::alias::LogIdOf;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Types;

pub(crate) struct Landing<T> {
    pub result: T,
    /// How long the entry took to commit. Any wait for the rules comes after that.
    pub trip: Option<Duration>,
}

/// `openraft`'s own can report the commit too, but only by waking someone for it.
pub(crate) struct Responder<T> {
    proposed_at: Instant,
    trip: Option<Duration>,
    landing: oneshot::Sender<Landing<T>>,
}

impl<T> Responder<T> {
    pub fn new() -> (Self, oneshot::Receiver<Landing<T>>) {
        let (landing, landed) = oneshot::channel();
        (Self { proposed_at: Instant::now(), trip: None, landing }, landed)
    }
}

impl<T: Send + 'static> openraft::raft::responder::Responder<Types, T> for Responder<T> {
    fn on_commit(&mut self, _: LogIdOf<Types>) {
        self.trip = Some(self.proposed_at.elapsed());
    }

    fn on_complete(self, result: T) {
        let _ = self.landing.send(Landing { result, trip: self.trip });
    }
}
