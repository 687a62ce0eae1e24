//! Which of several unfinished purchases a retry should take up.
//!
//! Requests with one body cannot be told apart, so any of their purchases would do as its answer. But if it
//! took one that had bought nothing while another was paid for, its user would pay twice.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::saved;
use super::sharing::FileLock;

/// For so long the judge's word that a purchase has no claim is good enough, so that a crowd of retries shares its reads.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// What is known of whether one purchase costs its user anything. All its tries share it.
#[derive(Debug, Default)]
pub struct PaymentState {
    is_paid: AtomicBool,
    tries_under_way: AtomicUsize,
    /// When the judge was last asked.
    asked_at: Mutex<Option<Instant>>,
    pub custody: Arc<FileLock>,
}

/// One try at a purchase, which goes on though its client has left, and the purchase's file.
pub struct UnderWay(Arc<PaymentState>, Option<PathBuf>);

impl PaymentState {
    /// Of a purchase that is known only by its file. That is in this gateway's folder, or was `found_at` another's.
    pub fn of_file(found_at: Option<PathBuf>) -> Self {
        Self { custody: FileLock::of_file(found_at).into(), ..Self::default() }
    }

    /// A retry takes the highest.
    pub fn rank(&self) -> (bool, bool) {
        // In this order, a try that succeeds between the two shows in one of them.
        let is_under_way = self.tries_under_way.load(SeqCst) > 0;
        (self.is_paid.load(SeqCst), is_under_way)
    }

    /// Learns whether it `is_claimed`, as an order may be after its try has failed or its gateway has gone.
    pub async fn refresh(&self, since: Instant, is_claimed: impl Future<Output = bool>) {
        let mut asked_at = self.asked_at.lock().await;
        if !self.is_paid.load(SeqCst) && asked_at.is_none_or(|at| at + FRESH_FOR < since) {
            let now = Instant::now();
            self.is_paid.fetch_or(is_claimed.await, SeqCst);
            *asked_at = Some(now);
        }
    }
}

impl UnderWay {
    pub fn new(payment_state: Arc<PaymentState>, file: Option<PathBuf>) -> Self {
        payment_state.tries_under_way.fetch_add(1, SeqCst);
        Self(payment_state, file)
    }

    /// No server is at work on it, which the next gateway must know too. That goes ahead whether or not anyone waits.
    pub fn end_unserved(mut self) -> impl Future + use<> {
        let is_last = self.0.tries_under_way.load(SeqCst) == 1;
        OptionFuture::from(self.1.take().filter(|_| is_last).map(saved::put_first))
    }

    pub fn end(self, is_paid: bool) {
        self.0.is_paid.fetch_or(is_paid, SeqCst);
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.0.tries_under_way.fetch_sub(1, SeqCst);
    }
}
