//! A hostile customer, who races requests under one nonce, beside its payer's other keys.

use tollgate_gateway::buyer::Listing;
use tollgate_protocol::{Credits, GameParams, Lengths};
use tollgate_server::Limits;

use super::shortening::StopTokens;
use super::{QUEUE_WAIT, STAKE, Scenario, Shortages, Shortening};
use crate::rng::SharedRng;
use crate::world::Node;

impl Scenario {
    /// Nothing fails but the lead, and nothing is short, so that only the customer can cause an unpaid run.
    pub(super) fn add_a_hostile_customer(&mut self, rng: &SharedRng) {
        self.genesis.settings.horizon_ms = GameParams::NO_HORIZON_MS;
        let limits = Limits::for_model(&self.manifest);
        self.shortages = Some(Shortages { limits, stake: STAKE, balance: None });
        let payer = self.identities(Node::GATEWAY).swap_remove(0);
        let listing = |server: tollgate_protocol::Identity| Listing {
            server: server.key(),
            endpoint: Node::SERVER.to_string(),
            tariff: self.tariff(),
        };
        let servers = Vec::from_iter(self.identities(Node::SERVER).into_iter().map(listing));
        self.errands.clear();
        for number in 0..rng.within(6..=10) {
            let mut first = self.errand(rng);
            let purchase = &mut first.purchase;
            purchase.user = payer.clone();
            purchase.servers = servers.clone();
            purchase.sampling.seed &= !1;
            purchase.retry_for = QUEUE_WAIT;
            purchase.prompt.truncate(6);
            purchase.stop.clear();
            purchase.max_tokens = rng.within(6..=12) as u32;
            if number % 2 == 1 {
                self.errands.push(first);
                continue;
            }
            for _ in 0..rng.within(2..=5) {
                let mut rival = self.errand(rng);
                rival.at_ms = first.at_ms + rng.within(0..=rng.choose(&[0, 100, 1000]));
                rival.purchase = first.purchase.clone();
                let purchase = &mut rival.purchase;
                purchase.servers.rotate_left(rng.choose(&[0, 1]));
                purchase.servers.truncate(rng.choose(&[1, 2]));
                match rng.within(0..=7) {
                    0 => purchase.max_tokens = 1,
                    1 => purchase.prompt.push(1),
                    2 => {
                        purchase.early_end.stop_strings =
                            Some(StopTokens::draw(self.manifest.vocabulary, rng))
                    }
                    3 => {
                        purchase.early_end.fits_balance = true;
                        purchase.early_end.share = Some(self.tariff().price(Lengths::plain(7, 3)));
                    }
                    _ => {}
                }
                let hangs_up_after_ms =
                    rng.one_in(2).then(|| rng.within(0..=rng.choose(&[0, 600])));
                rival.shortening = Some(Shortening::Race { hangs_up_after_ms });
                self.errands.push(rival);
            }
        }
        let dearest = self.tariff().price(Lengths::plain(7, 12));
        self.customer_limit = Some(Credits(dearest.0 * rng.choose(&[1, 3, 99])));
    }
}
