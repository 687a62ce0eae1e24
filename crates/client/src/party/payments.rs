//! Payments whose refusal is final.
//!
//! A refusal uses up no reference, so a replica that has a copy of a refused payment can send it again until it
//! expires. A sender who was told of the refusal might have paid in another way by then. So each payment is signed for
//! a short time, and counts as refused only once that is over and the judge still has not made it.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_protocol::{Expiry, Refusal, Retry, Transaction};

use super::{Party, Unconfirmed};

/// A refusal takes this long to be final. Each further try gets twice as long, in case the judge is slow or far.
const FIRST_LIFETIME_MS: u64 = 2000;
/// Log time may stand still, so an expiry is awaited for at most this much longer than it should take.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const POLL: Duration = Duration::from_millis(200);

/// Whether the judge had made a payment already, or why it is not made.
pub type PaymentOutcome = Result<bool, Unconfirmed>;

impl Party {
    /// Makes each of `payments`, as the transaction that `sign` gives.
    pub async fn pay<P>(
        &self,
        payments: &[P],
        sign: impl Fn(&P, Expiry) -> Transaction,
    ) -> Vec<PaymentOutcome> {
        const LATE: PaymentOutcome = Err(Unconfirmed::Refused(Refusal::Late));
        let mut outcomes = vec![LATE; payments.len()];
        let mut lifetime_ms = FIRST_LIFETIME_MS;
        while outcomes.contains(&LATE) {
            let due = payments.iter().zip(&mut outcomes).filter(|it| *it.1 == LATE);
            let (payments, places): (Vec<_>, Vec<_>) = due.unzip();
            let expiry = self.expiry_in(lifetime_ms).await;
            let transactions = payments.into_iter().map(|it| sign(it, expiry)).collect();
            for (place, outcome) in places.into_iter().zip(self.pay_by(expiry, transactions).await)
            {
                *place = outcome;
            }
            lifetime_ms = lifetime_ms.saturating_mul(2);
        }
        outcomes
    }

    async fn expiry_in(&self, ms: u64) -> Expiry {
        self.client().ready().await;
        // The epoch is read first, so that a restore cannot pair a new one with an old history's later time.
        let epoch = self.client().epoch().unwrap_or_default();
        Expiry { at: self.client().overview().await.now.after(ms), epoch }
    }

    async fn pay_by(&self, expiry: Expiry, payments: Vec<Transaction>) -> Vec<PaymentOutcome> {
        let sent = self.transact_all(payments.clone()).await;
        let mut outcomes = Vec::from_iter(sent.into_iter().map(|outcome| match outcome {
            Ok(_) => Ok(false),
            Err(Refusal::Repeated) => Ok(true),
            Err(why) if why.retry() == Retry::Later => Err(Unconfirmed::Unknown(why)),
            Err(why) => Err(Unconfirmed::Refused(why)),
        }));
        let refused = payments.into_iter().zip(&mut outcomes);
        let refused = refused.filter(|it| matches!(it.1, Err(Unconfirmed::Unknown(_))));
        let (refused, places): (Vec<_>, Vec<_>) = refused.unzip();
        if !refused.is_empty() && self.outwait(expiry).await {
            for (place, outcome) in places.into_iter().zip(self.transact_all(refused).await) {
                let Err(Unconfirmed::Unknown(first)) = place else { continue };
                *place = match outcome {
                    Ok(_) => Ok(false),
                    // Another sender may have used the reference meanwhile, and has been told that it was the first.
                    Err(Refusal::Repeated) => Ok(true),
                    Err(why @ Refusal::ReferenceUsed) => Err(Unconfirmed::Refused(why)),
                    Err(_) => Err(Unconfirmed::Refused(first.clone())),
                };
            }
        }
        outcomes
    }

    /// Says whether log time has reached `expiry`.
    async fn outwait(&self, expiry: Expiry) -> bool {
        let left =
            async || Duration::from_millis(expiry.at.since(self.client().overview().await.now));
        let gives_up_at = Instant::now() + left().await + LONGEST_PAUSE;
        while !left().await.is_zero() {
            if Instant::now() >= gives_up_at {
                return false;
            }
            sleep(POLL).await;
        }
        true
    }
}
