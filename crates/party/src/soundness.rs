//! What a party does when a game shows that it may compute wrongly.
//!
//! Its weights are a map of a file, which can rot after it was hashed at the start. So they are hashed
//! again after every loss. If they have changed the process ends, and the next start imports them anew
//! and takes up the games. If they have not, and the loss can only be this machine's doing, the party
//! plays out what is open and stakes nothing more.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use tokio::sync::{Notify, watch};
use tollgate_model::Model;

/// Opponents can cause some losses. Hashing takes at most one part in so many of the time.
const REST_RATIO: u32 = 20;

/// Whether this process's results can still be trusted.
#[derive(Default)]
pub struct Soundness {
    doubt: Notify,
    /// The doubts that no hashing has cleared yet.
    open_doubts: AtomicU64,
    fault: watch::Sender<Option<String>>,
}

impl Soundness {
    /// Something has been lost or refused that bad weights would explain.
    pub fn doubt(&self) {
        self.open_doubts.fetch_add(1, Ordering::SeqCst);
        self.doubt.notify_one();
    }

    /// Whether nothing speaks against what this machine computes.
    pub fn is_trusted(&self) -> bool {
        self.open_doubts.load(Ordering::SeqCst) == 0 && self.fault.borrow().is_none()
    }

    /// The judge has shown that this machine computed wrongly, since `what` has happened.
    pub fn condemn(&self, what: &str) {
        let why = format!("{what}; check this machine, and start it again");
        if self.fault.send_replace(Some(why.clone())).is_none() {
            tracing::error!("staking nothing more: {why}");
        }
        self.doubt();
    }

    /// Why the party must stake nothing more, if it must not.
    pub fn fault(&self) -> Option<String> {
        self.fault.borrow().clone()
    }

    /// Waits until there is such a reason.
    pub async fn condemned(&self) {
        _ = self.fault.subscribe().wait_for(Option::is_some).await;
    }

    /// Returns once the weights of `model` are found to have changed.
    pub async fn guard(&self, model: Arc<Model>) -> anyhow::Error {
        self.guard_with(move || model.weights().verify().is_ok()).await
    }

    async fn guard_with(
        &self,
        is_whole: impl Fn() -> bool + Clone + Send + 'static,
    ) -> anyhow::Error {
        loop {
            self.doubt.notified().await;
            let start = Instant::now();
            let doubts = self.open_doubts.load(Ordering::SeqCst);
            if !tokio::task::spawn_blocking(is_whole.clone()).await.unwrap_or(false) {
                return anyhow::anyhow!(
                    "the model's weights have changed since the start; start again at once, which \
                     imports them anew, and check this machine's disk and memory"
                );
            }
            self.open_doubts.fetch_sub(doubts, Ordering::SeqCst);
            tokio::time::sleep(start.elapsed() * REST_RATIO).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    #[tokio::test]
    async fn each_doubt_has_the_weights_hashed_until_they_are_found_to_have_changed() {
        let (soundness, hashings) = (Arc::<Soundness>::default(), Arc::<AtomicUsize>::default());
        let (doubter, count) = (soundness.clone(), hashings.clone());
        let is_whole = move || {
            doubter.doubt();
            count.fetch_add(1, Ordering::Relaxed) < 2
        };
        soundness.doubt();
        let error = soundness.guard_with(is_whole).await;
        assert!(error.to_string().contains("weights have changed"));
        assert_eq!((hashings.load(Ordering::Relaxed), soundness.fault()), (3, None));
        assert!(!soundness.is_trusted());
    }

    #[tokio::test]
    async fn a_machine_is_trusted_again_once_its_weights_are_hashed_unless_it_is_condemned() {
        let soundness = Soundness::default();
        let until_hashed = async || {
            let is_hashed = async {
                while soundness.open_doubts.load(Ordering::SeqCst) > 0 {
                    tokio::task::yield_now().await;
                }
            };
            tokio::select! {
                error = soundness.guard_with(|| true) => panic!("{error}"),
                () = is_hashed => {}
            }
        };
        soundness.doubt();
        assert!(!soundness.is_trusted());
        until_hashed().await;
        assert!(soundness.is_trusted());
        soundness.condemn("it has lost");
        until_hashed().await;
        assert!(!soundness.is_trusted());
    }
}
