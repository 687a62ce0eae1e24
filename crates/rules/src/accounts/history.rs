//! What changes when the judge gives entries up, by a restore, a salvage or a vouch that accepts a loss.
//!
//! The entries that are gone may have removed a reader, revoked an issuer or burned credits that have been paid out,
//! and no state shows that. So a new history begins *closed*, and trades only once the operator has reopened it.
//! Log time goes back too, so orders and payments name their epoch, and those of earlier histories are void.

use tollgate_protocol::{Expiry, Refusal, TERMS_PER_EPOCH, Window};

use crate::state::State;
use crate::{Rules, Store};

/// A closed history has this much more [grace](Rules::grace_ms), which it cannot use up. Replicas go on signing heads
/// in a grace, and mirrors and replicas need those to find out what has been undone.
const ENDLESS_GRACE_MS: u64 = 1 << 62;

impl<S: Store> Rules<S> {
    /// Begins a history in `epoch`, unless one has begun in that or a later one.
    pub fn begin_history(&mut self, epoch: u64) {
        if epoch <= self.history_epoch() {
            return;
        }
        let charter = &mut self.state.charter;
        charter.epoch = epoch;
        if !std::mem::replace(&mut charter.is_closed, true) {
            self.state.grace_ms += ENDLESS_GRACE_MS;
        }
        // No decision of an earlier history can then be sent again.
        charter.version = charter.version.max(epoch * TERMS_PER_EPOCH);
        if charter.window == Window::Open {
            charter.window = Window::Closed;
        }
    }

    /// The epoch in which this history began.
    pub fn history_epoch(&self) -> u64 {
        self.state.charter.epoch
    }

    /// Whether the history [waits for the operator](tollgate_protocol::Charter::is_closed).
    pub fn is_closed(&self) -> bool {
        self.state.charter.is_closed
    }
}

impl State {
    pub fn has_passed(&self, Expiry { at, epoch }: Expiry) -> bool {
        self.head.now >= at || epoch < self.charter.epoch
    }

    pub fn reopen(&mut self, epoch: u64) -> Result<(), Refusal> {
        self.require_history(epoch)?;
        if std::mem::take(&mut self.charter.is_closed) {
            self.grace_ms = self.grace_ms.saturating_sub(ENDLESS_GRACE_MS);
        }
        Ok(())
    }

    pub fn set_window(&mut self, epoch: u64, is_open: bool) -> Result<(), Refusal> {
        self.require_history(epoch)?;
        self.charter.window = if is_open { Window::Open } else { Window::Closed };
        Ok(())
    }

    /// A command that runs through a restore has checked another history than the one that it would open.
    fn require_history(&self, epoch: u64) -> Result<(), Refusal> {
        if epoch != self.charter.epoch {
            return Err(Refusal::malformed(
                "a new history has begun; run `tollgate operator wait`",
            ));
        }
        Ok(())
    }
}
