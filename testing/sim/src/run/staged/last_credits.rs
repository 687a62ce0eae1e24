//! Chats that each count on the whole of one balance.

use tollgate_protocol::{GameParams, Lengths};
use tollgate_server::Limits;

use super::Run;
use crate::scenario::{Errand, Kind, Scenario};

#[test]
fn chats_that_reach_the_end_of_a_balance_together_are_all_claimed() {
    // A challenger's refund can fill the balance again, so not every later chat finds it empty.
    let mut unpaid = 0;
    for seed in 0..4 {
        let mut scenario = Scenario::draw(seed, Kind::Batches);
        let mut errand = scenario.errands.swap_remove(0);
        let prompt = errand.purchase.prompt.len() as u32;
        let whole = Lengths::plain(prompt, scenario.manifest.context - prompt);
        errand.purchase.max_tokens = whole.output;
        errand.purchase.stop.clear();
        errand.purchase.steering.clear();
        errand.purchase.audit = None;
        errand.purchase.early_end = Default::default();
        errand.shortening = None;
        scenario.errands = Vec::from_iter((0..3).map(|number| {
            errand.purchase.nonce = [number; 16];
            Errand { purchase: errand.purchase.clone(), ..errand }
        }));
        scenario.genesis.settings.horizon_ms = GameParams::NO_HORIZON_MS;
        let price = scenario.tariff().price(whole);
        let shortages = scenario.shortages.as_mut().unwrap();
        shortages.balance = Some(price);
        shortages.limits = Limits::for_model(&scenario.manifest);

        let record = Run::calm(scenario).finish();
        assert_eq!(record.violation, None, "{}", record.account);
        unpaid += record.tally.get("purchases with nothing left to pay").copied().unwrap_or(0);
    }
    assert!(unpaid > 0, "no balance has run out");
}
