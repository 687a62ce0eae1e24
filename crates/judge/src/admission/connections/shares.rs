//! What each owner may have in progress, however many connections and calls it opens.
//!
//! An owner is a bonded party, or else the holder of an account, or else an address.

use std::sync::Arc;

use tokio::sync::Semaphore;
use tollgate_listener::OfOwner;
use tollgate_protocol::Query;

/// The weight of an owner's queries that may wait for the rules, or have a reply that is yet to be read.
const QUERIES: usize = 4 * Query::PAGE_WEIGHT as usize;
/// How many streams of entries or of a snapshot an owner may have. A mirror needs two.
pub(super) const LOG_STREAMS: usize = 16;

/// One owner's limits. They last for as long as anything of the owner's does.
pub(super) type Share = OfOwner<Limits>;

pub(super) struct Limits {
    pub queries: Arc<Semaphore>,
    pub log_streams: Arc<Semaphore>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            queries: Semaphore::new(QUERIES).into(),
            log_streams: Semaphore::new(LOG_STREAMS).into(),
        }
    }
}
