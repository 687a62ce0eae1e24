//! Users who pass credits round while they buy. Whenever their process starts, they send every transfer again.

use futures::future::join_all;
use tollgate_client::Client;
use tollgate_protocol::{Refusal, Transaction};

use super::{Actor, sleep_ms};
use crate::checks::require;

impl Actor {
    /// Sends each of the scenario's transfers, `gap_ms` after the one before.
    pub(super) async fn transfer_all(self, client: Client, gap_ms: u64) {
        let (this, client) = (&self, &client);
        let transfers = (0..).zip(&self.world.scenario.transfers);
        join_all(transfers.map(|(place, (user, payment))| async move {
            sleep_ms(place * gap_ms).await;
            let party = client.party(user.clone());
            let outcome = party.transact(Transaction::Transfer(*payment)).await;
            let story = &mut this.world.history.lock().story;
            let is_made = matches!(outcome, Ok(_) | Err(Refusal::Repeated));
            require!(story, Conservation, is_made, "{payment:?}: {outcome:?}");
            story.count(if outcome.is_ok() { "transfers" } else { "transfers repeated" });
        }))
        .await;
    }
}
