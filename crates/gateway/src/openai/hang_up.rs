//! Ending a purchase when its client hangs up in mid-stream.
//!
//! SDKs retry a request that has had no response, and a client with an `Idempotency-Key` may retry
//! anything. Both must find the whole answer. So only a stream with no key is abandoned, and only once it
//! has delivered tokens.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::timeout;

use super::dispatch::Dispatch;

/// How long an abandoned purchase may keep the same request waiting at this gateway.
const SETTLING: Duration = Duration::from_secs(5);

/// Abandons a purchase that is still under way when this is dropped, if its stream has begun.
pub struct HangUp {
    is_abandoned: watch::Sender<bool>,
    /// See [`EarlyEnd::is_resumable`](crate::buyer::EarlyEnd::is_resumable).
    pub is_resumable: watch::Sender<bool>,
    /// Set once the purchase may be abandoned.
    dispatch: Option<Arc<Dispatch>>,
}

impl HangUp {
    /// Also gives the purchase's end of the signal, which it must drop when it ends.
    pub fn new() -> (Self, watch::Receiver<bool>) {
        let (is_abandoned, signal) = watch::channel(false);
        (Self { is_abandoned, is_resumable: watch::Sender::default(), dispatch: None }, signal)
    }

    /// Tokens are being sent to the client.
    pub fn handle_delivery(&mut self, dispatch: &Arc<Dispatch>) {
        if self.dispatch.is_none() && !dispatch.ticket.has_key {
            self.dispatch = Some(dispatch.clone());
        }
    }
}

impl Drop for HangUp {
    /// The answer may turn out whole after all, and a retry should then get it without paying again. So the
    /// request keeps its purchase until a retry can find that out. A retry passes over an answer that was cut short.
    fn drop(&mut self) {
        if let (Some(dispatch), Ok(runtime)) = (self.dispatch.take(), Handle::try_current())
            && !dispatch.must_run_on()
            && !dispatch.has_delivered_nothing()
        {
            let purchase = self.is_abandoned.clone();
            let is_counted = dispatch.ticket.is_counted();
            if purchase.send(!is_counted).is_err() {
                return;
            }
            let mut is_resumable = self.is_resumable.subscribe();
            runtime.spawn(async move {
                // A proxy may pass a try's close on only after the SDK has retried, and that retry wants the whole answer.
                if is_counted && dispatch.ticket.is_superseded().await {
                    return;
                }
                _ = purchase.send(true);
                // A peer waits only a moment for a purchase that is held, and then buys anew.
                let settling = async {
                    if is_resumable.wait_for(|&it| it).await.is_ok() {
                        dispatch.ticket.leave();
                    }
                    purchase.closed().await;
                };
                let _ = timeout(SETTLING, settling).await;
                drop(dispatch);
            });
        }
    }
}
