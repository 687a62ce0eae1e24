//! An offer's price must be in proportion to what it costs to dispute its answers.

use tollgate_protocol::{
    Credits, Economics, Manifest, Offer, Query, Refusal, Reply, Speed, Tariff, Transaction,
};
use tollgate_rules::default_tariff;

use crate::deadlines::FLOOR;
use crate::harness::*;
use crate::toy::{OUTPUT, Run, TOY, task};

fn tariff(prompt_token: u64, output_token: u64) -> Tariff {
    Tariff { prompt_token: Credits(prompt_token), output_token: Credits(output_token) }
}

fn offer(tariff: Tariff) -> Transaction {
    let (name, endpoint) = (String::new(), String::new());
    let offer = Offer { name, endpoint, model: TOY.manifest.root(), tariff, cache_discount: 0 };
    Transaction::Offer { version: 1, offer: Some(Box::new(offer)) }
}

fn is_listed(room: &Harness) -> bool {
    !ask!(room, Offers { from: 0 }).items.is_empty()
}

#[test]
fn a_tariff_below_the_price_of_a_replay_is_refused_with_the_least_that_would_do() {
    let mut room = Harness::new();
    room.amend(|terms| terms.replay_per_work_s = Credits(7000));
    let least = tariff(7, 14);
    for low in [tariff(6, 1000), tariff(1000, 13)] {
        assert_eq!(room.refusal(SERVER, &offer(low)), Refusal::Underpriced { least });
    }
    room.must(SERVER, offer(least));
    assert!(is_listed(&room));
    assert_eq!(default_tariff(room.overview().terms, &TOY.manifest), tariff(14, 28));

    room.amend(|terms| terms.replay_per_work_s = Credits(7001));
    assert!(!is_listed(&room));
}

/// Attack 31.
#[test]
fn a_seller_cannot_become_too_dear_to_challenge_by_declaring_less_once_it_is_listed() {
    let mut room = Harness::new();
    room.amend(|terms| terms.fee_per_work_ms = Credits(500));
    let cheap = offer(tariff(1, 2));
    assert_eq!(room.refusal(SERVER, &cheap), Refusal::Underpriced { least: tariff(50, 100) });
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(50) });
    room.must(SERVER, cheap);
    assert!(is_listed(&room));
    room.must(SERVER, Transaction::Declare { version: 2, speed: Speed::new(49) });
    assert!(!is_listed(&room));
}

#[test]
fn a_token_is_priced_as_if_it_attended_to_a_quarter_of_the_context() {
    let terms = Economics { replay_per_work_s: Credits(1000), ..Economics::default() };
    let manifest = Manifest { floor: FLOOR, context: 400, ..TOY.manifest.clone() };
    assert_eq!(default_tariff(terms, &manifest), tariff(2 * (10 + 700), 2 * (300 + 700)));
}

#[test]
fn a_server_that_has_confined_itself_has_no_claim_taken_but_on_its_model_or_one_that_it_offers() {
    let (mut room, run) = (Harness::new(), Run::honest());
    let confine = |version, model| Transaction::Confine { version, model };
    let Transaction::Offer { offer, .. } = offer(tariff(1000, 1000)) else { unreachable!() };
    let offer = |version| Transaction::Offer { version, offer: offer.clone() };
    room.must(SERVER, offer(1));
    room.must(SERVER, confine(2, Some(TOY.manifest.root())));
    assert!(is_listed(&room));
    room.sell(&run);

    room.must(SERVER, confine(3, None));
    room.restart();
    assert!(!is_listed(&room));
    // An offer of the last process's, which was on its way.
    assert_eq!(room.refusal(SERVER, &offer(3)), Refusal::Repeated);
    let late = claim(room.order(task()), &OUTPUT, &run);
    assert!(matches!(room.refusal(SERVER, &late), Refusal::Malformed(_)));
    room.must(SERVER, offer(4));
    assert_eq!(room.refusal(SERVER, &confine(3, None)), Refusal::Repeated);
    room.must(SERVER, late);
    assert!(matches!(room.refusal(STRANGER, &confine(1, None)), Refusal::NotBonded { .. }));
}
