//! One request's hold on one purchase.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::timeout;
use tollgate_protocol::Identity;
use tollgate_wire::random;

use super::secret_hash;
use crate::books::keyless::{self, Finding, Request, Search, Standing, Tenure};
use crate::books::{Books, Nonce, Sql, Unavailable};
use crate::openai::Gateway;
use crate::openai::error::ApiError;

/// A closed stream's run goes on, at its user's cost, while the close waits for the books.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// When it is dropped, a like request can take up a purchase with no key whose answer has not been sent.
pub struct Ticket {
    pub nonce: Nonce,
    /// Whether the purchase may have been claimed already.
    pub is_retry: bool,
    /// Whether an `Idempotency-Key` names a purchase of an earlier release, whose id does not cover the request's shape.
    pub is_inherited: bool,
    /// None if an `Idempotency-Key` names the purchase.
    held: Option<Held>,
}

struct Held {
    books: Books,
    tenure: Tenure,
    may_be_ordered: AtomicBool,
    /// Has the gateway renew its lease often.
    _holding: Arc<()>,
}

impl Ticket {
    pub fn keyed(nonce: Nonce, is_inherited: bool) -> Self {
        Self { nonce, is_retry: true, is_inherited, held: None }
    }

    /// Runs [`keyless::take`] in a task of its own, so that a purchase is released even if its request has been dropped.
    pub(super) async fn take(
        gateway: &Gateway,
        request: Request,
        search: Search,
    ) -> Result<Finding<Self>, ApiError> {
        let books = gateway.books.clone();
        let _holding = gateway.idempotency.holding.clone();
        let nonce = random();
        let taking = books.write_unflushed(move |db| keyless::take(db, &request, &search, nonce));
        let failing = books.clone();
        let undo =
            move |_: &_| failing.write_eventually(move |db| keyless::undo_take(db, &request));
        let hold = move |tenure: Tenure| Self {
            nonce: tenure.nonce,
            is_retry: tenure.is_resumed,
            is_inherited: false,
            held: Some(Held { books, tenure, may_be_ordered: tenure.is_resumed.into(), _holding }),
        };
        let task =
            tokio::spawn(async { taking.await.inspect_err(undo).map(|finding| finding.map(hold)) });
        Ok(task.await.unwrap_or(Err(Unavailable))?)
    }

    pub fn has_key(&self) -> bool {
        self.held.is_none()
    }

    /// Whether its answer's id covers the number of choices and the stop strings.
    pub fn has_shape(&self) -> bool {
        self.has_key() && !self.is_inherited
    }

    /// None if it has a key.
    pub fn tenure(&self) -> Option<Tenure> {
        self.held.as_ref().map(|held| held.tenure)
    }

    /// The seed of a request that names none. A retry must draw the same one.
    pub fn seed(&self, user: &Identity) -> u64 {
        u64::from_le_bytes(secret_hash(user, "seed", &self.nonce))
    }

    /// Orders may go out from now on. Gives a way to note their outcome, and whether the answer is whole. That outlasts the ticket.
    pub fn begin(&self) -> impl FnOnce(Standing, bool) + Send + use<> {
        let books = self.held.as_ref().map(|held| {
            held.may_be_ordered.store(true, Relaxed);
            held.books.clone()
        });
        let nonce = self.nonce;
        let note = move |standing, is_whole| {
            let job = move |db: &dyn Sql| keyless::note_standing(db, nonce, standing, is_whole);
            books.as_ref().inspect(|books| books.write_eventually(job));
        };
        if self.is_retry {
            note(Standing::Open, false);
        }
        note
    }

    /// See [`keyless::close`]. If the books fail, the run ends, and a retry finds that the answer may be short.
    pub async fn close(&self) -> bool {
        let Some(&Held { ref books, tenure, .. }) = self.held.as_ref() else { return false };
        let closing = books.write_unflushed(move |db| keyless::close(db, &tenure));
        // Only a fixed text is ever sent to two requests.
        if !tenure.request.is_text_fixed {
            return true;
        }
        timeout(CLOSE_TIMEOUT, closing).await != Ok(Ok(false))
    }

    /// See [`keyless::note_stuck`].
    pub fn note_stuck(&self) {
        if let Some(&Held { ref books, tenure, .. }) = self.held.as_ref() {
            books.write_eventually(move |db| keyless::note_stuck(db, tenure.nonce));
        }
    }

    /// The purchase has no answer to give, so no later request is to take it up.
    pub fn void(&self) {
        if let Some(&Held { ref books, tenure, .. }) = self.held.as_ref() {
            books.write_eventually(move |db| keyless::void(db, tenure.nonce));
        }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let tenure = self.tenure;
        let may_be_ordered = *self.may_be_ordered.get_mut();
        self.books.write_eventually(move |db| keyless::release(db, &tenure, may_be_ordered));
    }
}
