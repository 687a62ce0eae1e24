//! Finding out whether an offer has a server behind it, without making a user wait.

use std::time::Duration;

use futures::StreamExt;
use tollgate_protocol::{Decline, Delivery, Identity, LogTime, Order, Sampling, Task};
use tollgate_vm::tokens_root;

use super::{Buyer, Listing};

/// A server declines a probe without asking the judge, so even a busy one answers at once.
const TIMEOUT: Duration = Duration::from_secs(3);

impl Buyer {
    /// Whether the endpoint takes orders for that server, this model and that tariff.
    ///
    /// The probe is an order that has already expired. It goes the way of any other and meets the same
    /// checks, but nobody can claim it.
    pub async fn probe(&self, listing: &Listing) -> bool {
        let prompt = vec![0];
        let task = Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling { temperature_q16: 0, top_p_q16: 1 << 16, seed: 0 },
            stop: vec![],
            max_tokens: 1,
        };
        let order = Order {
            nonce: [0; 16],
            server: listing.server,
            model: self.manifest.root(),
            task,
            tariff: listing.tariff,
            expires_at: LogTime(0),
            audit: false,
            shortened_by: 0,
        };
        let order = Identity::from_secret([0; 32]).place(self.client.cluster(), order);
        let mut deliveries = self.sellers.at(&listing.endpoint).sell(order, prompt);
        matches!(
            tokio::time::timeout(TIMEOUT, deliveries.next()).await,
            Ok(Some(Delivery::Declined(Decline::Expiring { .. } | Decline::Busy { .. })))
        )
    }
}
