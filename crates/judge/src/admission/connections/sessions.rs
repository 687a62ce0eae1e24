//! What a connection's calls of `Submit` hold, during the call and after it.
//!
//! A batch that is being checked, or is on its way to the log, outlives a call that is cancelled. A new call gets new
//! credit. So the old call stays charged until its last batch has gone, and only a few such calls may linger.

use std::sync::Arc;

use tokio::sync::watch;
use tollgate_listener::Charge;

use crate::admission::Kept;

/// A party ends a call at a change of leader, which also ends its batches. So it has one or two that linger.
const MOST_LINGERING: usize = 8;

/// Counts one connection's calls that have ended, and whose batches have not.
#[derive(Default)]
pub(super) struct Sessions(watch::Sender<usize>);

/// The charge of a call that is open.
pub(super) struct SessionTab(Arc<Held>);

struct Held {
    charge: Charge,
    lingering: watch::Sender<usize>,
}

impl Sessions {
    /// Waits until another call may begin.
    pub async fn open(&self, charge: Charge) -> SessionTab {
        let _ = self.0.subscribe().wait_for(|&lingering| lingering < MOST_LINGERING).await;
        SessionTab(Arc::new(Held { charge, lingering: self.0.clone() }))
    }
}

impl SessionTab {
    pub fn set(&self, bytes: usize) {
        self.0.charge.set(bytes);
    }

    /// What each of the call's batches must keep.
    pub fn kept(&self) -> Kept {
        self.0.clone()
    }
}

impl Drop for SessionTab {
    fn drop(&mut self) {
        self.0.lingering.send_modify(|lingering| *lingering += 1);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.lingering.send_modify(|lingering| *lingering -= 1);
    }
}
