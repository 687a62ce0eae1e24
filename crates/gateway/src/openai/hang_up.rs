//! Ending a purchase when its client hangs up in mid-stream.
//!
//! A request that has had no answer may be retried, and so may any with an `Idempotency-Key`. Both retries must find the
//! whole answer. So only a stream with no key is abandoned, and only once it has delivered tokens.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::timeout;

use super::dispatch::Dispatch;
use super::idempotency::Ticket;

/// How long an abandoned purchase may keep every like request waiting at this gateway, or keep the gateway from stopping.
const SETTLING: Duration = Duration::from_secs(5);

/// Abandons a purchase that is still under way when this is dropped.
pub struct HangUp {
    is_abandoned: watch::Sender<bool>,
    ticket: Arc<Ticket>,
    dispatch: Arc<Dispatch>,
}

impl HangUp {
    /// Also gives the purchase's end of the signal, which the purchase must drop when it ends.
    pub fn new(ticket: Arc<Ticket>, dispatch: Arc<Dispatch>) -> (Self, watch::Receiver<bool>) {
        let (is_abandoned, signal) = watch::channel(false);
        (Self { is_abandoned, ticket, dispatch }, signal)
    }
}

impl Drop for HangUp {
    fn drop(&mut self) {
        if self.is_abandoned.is_closed() || self.dispatch.has_delivered_nothing() {
            return;
        }
        let Ok(runtime) = Handle::try_current() else { return };
        let purchase = self.is_abandoned.clone();
        let ticket = self.ticket.clone();
        let dispatch = self.dispatch.clone();
        runtime.spawn(async move {
            // The answer may turn out whole after all, and a marked retry of a fixed text should then get it.
            if ticket.close().await && purchase.send(true).is_ok() {
                _ = timeout(SETTLING, purchase.closed()).await;
                drop(dispatch);
                purchase.closed().await;
            }
        });
    }
}
