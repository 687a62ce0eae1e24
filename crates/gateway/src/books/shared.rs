//! What a gateway's purchases share with the tasks that follow the judge and post to the webhook.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use tokio::sync::Notify;
use tollgate_client::Client;

use super::Books;
use super::holds::Holds;
use super::limits::Lines;
use super::webhook::WebhookId;

pub struct Shared {
    pub db: Books,
    pub client: Client,
    pub holds: Arc<Holds>,
    pub lines: Lines,
    pub overturned: AtomicU64,
    pub webhook: OnceLock<WebhookId>,
    /// For how many seconds each answer's proof is kept, if it is.
    pub proofs_kept_for_s: OnceLock<i64>,
    pub webhook_due: Notify,
    /// The rows may have missed some of the judge's news.
    pub has_gap: AtomicBool,
    /// There is that, or a row has news.
    pub news: Notify,
}
