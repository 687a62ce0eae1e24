//! An operator who changes the terms again and again, while answers, audits and games are open.

use tollgate_client::Party;
use tollgate_protocol::{AnswerNo, Credits, Economics, Speed};
use tollgate_rules::least_tariff;

use super::{Actor, sleep_ms};
use crate::checks::Amendment;
use crate::rng::SharedRng;

impl Actor {
    pub(super) async fn amend_terms(self, operator: Party) {
        let (scenario, client) = (&self.world.scenario, operator.client());
        let rng = SharedRng::new(scenario.seed, "amendments");
        while !self.is_trade_over() {
            sleep_ms(rng.within(100..=2000)).await;
            let terms = Economics {
                bond: Credits(rng.within(1..=3000)),
                collateral_multiple: rng.within(100..=300) as u32,
                replay_per_work_s: Credits(rng.within(1..=2000)),
                fee_per_work_ms: Credits(rng.within(1..=3)),
                burn_percent: rng.within(20..=80) as u8,
                ..scenario.genesis.terms
            };
            if !scenario.tariff().covers(least_tariff(terms, &scenario.manifest, Speed::FLOOR)) {
                continue;
            }
            let before = client.overview().await.counts;
            // One that has been taken is refused as a repeat if its reply is lost.
            _ = operator.amend(|_| terms).await;
            let after = client.overview().await;
            assert_eq!(after.terms, terms, "nobody else changes them");
            let history = &mut *self.world.history.lock();
            let first = AnswerNo(before.claimed)..=AnswerNo(after.counts.claimed);
            history.amendments.push(Amendment { terms, first });
            history
                .story
                .count_many("amendments beside open games", (before.open_games > 0).into());
        }
    }
}
