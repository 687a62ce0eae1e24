//! Chats that each count on the whole of one balance.

use tollgate_protocol::{GameParams, Lengths};
use tollgate_server::Limits;

use super::Run;
use crate::scenario::{Errand, Kind, Scenario};

/// Three chats whose limits fill the context, on a balance for one.
fn three_chats(seed: u64, is_limit_stated: bool) -> Scenario {
    let mut scenario = Scenario::draw(seed, Kind::Batches);
    let mut errand = scenario.errands.swap_remove(0);
    let prompt = errand.purchase.prompt.len() as u32;
    let whole = Lengths::plain(prompt, scenario.manifest.context - prompt);
    errand.purchase.max_tokens = whole.output;
    errand.purchase.stop.clear();
    errand.purchase.steering.clear();
    errand.purchase.audit = None;
    errand.purchase.early_end = Default::default();
    errand.purchase.early_end.is_limit_stated = is_limit_stated;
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
    scenario
}

#[test]
fn chats_that_reach_the_end_of_a_balance_together_are_all_claimed() {
    // A challenger's refund can fill the balance again, so not every later chat finds it empty.
    let mut unpaid = 0;
    for seed in 0..4 {
        let record = Run::calm(three_chats(seed, false)).finish();
        assert_eq!(record.violation, None, "{}", record.account);
        unpaid += record.tally.get("purchases with nothing left to pay").copied().unwrap_or(0);
    }
    assert!(unpaid > 0, "no balance has run out");
}

/// The simulator expects every purchase to be served, so it reports the one that is turned down.
#[test]
fn a_chat_that_states_that_limit_is_turned_down_and_gets_no_answer_for_nothing() {
    let mut refusals = 0;
    for seed in 0..4 {
        let record = Run::calm(three_chats(seed, true)).finish();
        let unpaid = record.tally.get("purchases with nothing left to pay").copied().unwrap_or(0);
        assert_eq!(unpaid, 0, "{}", record.account);
        if let Some(violation) = record.violation {
            assert!(violation.evidence.contains("and the balance is"), "{}", record.account);
            refusals += 1;
        }
    }
    assert!(refusals > 0, "no balance has run out");
}
