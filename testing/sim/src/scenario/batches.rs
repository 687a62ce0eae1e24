//! Batches of purchases, at a server that cannot take them all at once.

use std::time::Duration;

use tollgate_protocol::{Credits, Genesis, Lengths, Side, Speed};
use tollgate_rules::Quote;
use tollgate_server::Limits;

use super::Scenario;
use crate::rng::SharedRng;
use crate::world::Node;

/// As at a gateway.
pub const QUEUE_WAIT: Duration = Duration::from_secs(120);

/// All that the honest server has. Each is enough for the longest order alone.
#[derive(Clone, Copy, Debug)]
pub struct Shortages {
    pub limits: Limits,
    pub stake: Credits,
    /// All that the first purchase's user keeps of its balance.
    pub balance: Option<Credits>,
}

impl Scenario {
    pub(super) fn send_batches(&mut self, rng: &SharedRng) {
        self.make_room_for_attackers(0, rng);
        self.has_outages = false;
        self.step_ms = 20;
        self.errands.clear();
        for _ in 0..rng.within(1..=3) {
            let first = self.errand(rng);
            let has_limits = rng.one_in(2);
            for place in 0..rng.choose(&[1, 8, 24]) {
                let mut errand = self.errand(rng);
                errand.at_ms = first.at_ms;
                let purchase = &mut errand.purchase;
                purchase.user = first.purchase.user.clone();
                purchase.servers.retain(|listing| listing.endpoint == Node::SERVER.to_string());
                purchase.sampling.seed &= !1;
                purchase.retry_for = QUEUE_WAIT;
                purchase.prompt.truncate(6);
                let rest = self.manifest.context - purchase.prompt.len() as u32;
                purchase.max_tokens = if has_limits { rng.within(1..=400) as u32 } else { rest };
                // Most answers end long before their limits, and a few never do.
                purchase.stop = if place < 3 && rng.one_in(2) { vec![] } else { (0..8).collect() };
                purchase.sampling.temperature_q16 = 1 << 16;
                self.errands.push(errand);
            }
        }
        self.shortages = Some(self.draw_shortages(rng));
    }

    fn draw_shortages(&mut self, rng: &SharedRng) -> Shortages {
        let ample = Limits::for_model(&self.manifest);
        let limits = Limits {
            queued: rng.choose(&[0, 2, ample.queued]),
            memory_bytes: rng.choose(&[Some(0), None]),
            unclaimed_tokens: u64::from(self.manifest.context) * rng.choose(&[1, 3, 64]),
            starting_tokens: u64::from(self.manifest.context) * (1 + self.seed % 3 * 32),
            ..ample
        };
        let longest = Lengths::plain(1, self.manifest.context - 1);
        if rng.one_in(3) {
            let move_ms = self.manifest.worst_move(Side::Server, longest).ms();
            self.genesis.settings.horizon_ms = rng.within(4..=8) * move_ms;
        }
        let Genesis { settings, terms, .. } = &self.genesis;
        let quote = Quote::new(settings, *terms, &self.manifest, longest, Speed::FLOOR);
        let collateral = quote.collateral_for(self.tariff().price(longest), false);
        Shortages { limits, stake: collateral.times(rng.choose(&[3, 6, 200])), balance: None }
    }
}
