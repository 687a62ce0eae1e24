//! Finding out whether an offer has a server behind it, without making a user wait.

use std::time::Duration;

use futures::StreamExt;
use tollgate_protocol::{Decline, Delivery, PlacedOrder};

use super::{Buyer, Listing};

/// A server declines a probe without asking the judge, so even a busy one answers at once.
const TIMEOUT: Duration = Duration::from_secs(3);

impl Buyer {
    /// Whether the endpoint takes orders for that server, this model and that tariff.
    pub async fn probe(&self, listing: &Listing) -> bool {
        let (cluster, model) = (self.client.cluster(), self.manifest.root());
        let (order, prompt) =
            PlacedOrder::probe(cluster, [0; 16], listing.server, model, listing.tariff);
        let mut deliveries = self.sellers.at(listing.server, &listing.endpoint).sell(order, prompt);
        matches!(
            tokio::time::timeout(TIMEOUT, deliveries.next()).await,
            Ok(Some(Delivery::Declined(Decline::Expiring { .. } | Decline::Busy { .. })))
        )
    }
}
