//! A user who shortens its order to less than it has been sent.
//!
//! An honest server must be paid for all the tokens of a sale that it finishes. If it restarts in mid-stream,
//! it may claim the shorter order, and the tokens that it signed before must then cost it no collateral.

use std::time::Duration;

use futures::StreamExt;
use tokio::time::timeout;
use tollgate_client::Client;
use tollgate_gateway::buyer::Purchase;
use tollgate_protocol::{Delivery, EndPermit, Equivocation, Order, Transaction};
use tollgate_wire::market::Sellers;

use super::{Actor, sleep_ms};
use crate::checks::require;
use crate::scenario::steered_prompt;
use crate::world::Node;

/// How often it orders the answer again, a second apart, if its stream breaks.
const REORDERS: usize = 10;
const ORDER_LIFETIME_MS: u64 = 60_000;
const SILENCE: Duration = Duration::from_secs(15);

impl Actor {
    pub(super) async fn freeload(&self, client: &Client, purchase: &Purchase) {
        let scenario = &self.world.scenario;
        let listing = purchase.servers.iter().find(|it| it.endpoint == Node::SERVER.to_string());
        let listing = listing.expect("every purchase may go to the honest server");
        let (user, cluster) = (&purchase.user, client.cluster());
        let seller = self.interface().at(listing.server, &listing.endpoint);
        let full = Order {
            nonce: purchase.nonce,
            server: listing.server,
            model: scenario.manifest.root(),
            task: scenario.orders(purchase).swap_remove(0).1,
            tariff: listing.tariff,
            expires_at: client.overview().await.now.after(ORDER_LIFETIME_MS),
            epoch: client.epoch().unwrap_or_default(),
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let short = full.shortened_to(1).expect("it orders several tokens");

        let mut signed = vec![];
        for order in [&full].into_iter().chain([&short; REORDERS]) {
            let mut sale =
                seller.sell(user.place(cluster, order.clone()), steered_prompt(purchase));
            let mut sent = 0;
            while let Ok(Some(delivery)) = timeout(SILENCE, sale.next()).await {
                match delivery {
                    Delivery::Excerpt(tokens) => {
                        sent += tokens.body.tokens.len() as u32;
                        // Random faults strike at this moment in about one run of 160.
                        let is_second_token = tokens.body.start == 1;
                        self.milestones.lock().is_server_doomed |=
                            is_second_token && purchase.nonce[0].is_multiple_of(16);
                        signed.push(tokens);
                        if sent > 1 {
                            let permit = EndPermit { order: full.clone(), least: 1 };
                            tokio::spawn(seller.shorten(user.sign(cluster, permit)));
                        }
                    }
                    Delivery::Receipt(receipt) => {
                        let (answer, paid) = (receipt.body.answer, receipt.body.output_len);
                        {
                            let story = &mut self.world.history.lock().story;
                            require!(story, Delivery, paid == sent, "{answer}: {sent} tokens sent");
                        }
                        let unpaid = signed.into_iter().find(|it| it.body.start >= paid);
                        let Some(excerpt) = unpaid else { return };
                        self.world
                            .history
                            .lock()
                            .story
                            .count("tokens signed past a shortened claim");
                        let evidence = Equivocation { answer, excerpt, leaf: None }.into();
                        let framing = Transaction::Contradict(evidence);
                        return drop(client.party(user.clone()).transact(framing).await);
                    }
                    Delivery::Joined(_)
                    | Delivery::Cached(_)
                    | Delivery::Logprobs(_)
                    | Delivery::Declined(_) => {}
                }
            }
            sleep_ms(1000).await;
        }
    }
}
