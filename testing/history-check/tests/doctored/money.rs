//! What users get, and what they pay.

use serde_json::{Value, json};

use crate::doctor::*;

#[test]
fn other_tokens_than_were_claimed_are_caught() {
    change(kind("purchase"), json!({ "delivered_root": OTHER })).breaks("delivery");
}

#[test]
fn a_missing_credit_or_refund_is_caught() {
    let user = json!({ "kind": "account", "key": field(read("overturned"), "/user") });
    let balance = field(user.clone(), "/balance").as_u64().unwrap();
    change(user.clone(), json!({ "balance": balance - 1 })).breaks("conservation");
    change(user, json!({ "balance": balance - 1 })).breaks("refunds");
}

#[test]
fn an_answer_that_no_purchase_asked_for_is_caught_unless_one_was_under_way() {
    let (id, user) = (field(kind("purchase"), "/id"), field(kind("purchase"), "/user"));
    let unasked =
        || History::real().without(kind("wish")).without(json!({ "kind": "purchase", "id": id }));
    unasked().breaks("pays-once");
    let is_theirs = |line: &&Value| line["kind"] == "purchase" && line["user"] == user;
    let begun = History::real().0.iter().filter(is_theirs).count();
    let with_wishes = |count| {
        let mut history = unasked();
        history.0.extend(vec![json!({ "kind": "wish", "user": user }); count]);
        history
    };
    assert!(with_wishes(begun).keeps("pays-once"));
    with_wishes(begun - 1).breaks("pays-once");
}

#[test]
fn collateral_that_is_too_small_or_was_never_at_risk_is_caught() {
    let with_collateral = |multiple: u64| {
        let mut history = History::real();
        for read in history.0.iter_mut().filter(|line| line["result"] == "found") {
            read["collateral"] = json!(read["receipt"]["price"].as_u64().unwrap() * multiple);
        }
        history
    };
    assert!(History::real().keeps("collateral"));
    with_collateral(99).breaks("collateral");
    let server = json!({ "kind": "account", "key": field(read("overturned"), "/server") });
    change(server.clone(), json!({ "locked": 1 })).breaks("collateral");
    change(server, json!({ "stake": 0 })).breaks("collateral");
}

#[test]
fn a_price_that_is_held_past_its_retention_is_caught() {
    let retention = |ms: u64| json!({ "genesis": { "settings": { "retention_ms": ms } } });
    assert!(change(kind("run"), retention(60_000)).keeps("collateral"));
    change(kind("run"), retention(0)).breaks("collateral");
}

#[test]
fn an_overcharge_is_caught_though_the_backlog_was_only_sampled() {
    let claimed = field(kind("overview"), "/claimed").as_u64().unwrap();
    let sampled = || {
        change(kind("overview"), json!({ "claimed": claimed + 1 }))
            .change(kind("run"), json!({ "workload": { "backlog": 4 } }))
    };
    let user = json!({ "kind": "account", "key": field(read("overturned"), "/user") });
    let balance = field(user.clone(), "/balance").as_u64().unwrap();
    let charge = |credits| json!({ "balance": balance - credits, "unread_price": 7 });
    assert!(sampled().change(user.clone(), charge(7)).keeps("refunds"));
    sampled().change(user, charge(8)).breaks("refunds");
}

#[test]
fn a_reward_hides_no_missing_refund() {
    let user = json!({ "kind": "account", "key": field(won_by_step(), "/user") });
    let balance = field(user.clone(), "/balance").as_u64().unwrap();
    let rewarded = |credits| {
        change(won_by_step(), json!({ "by": "contradiction" }))
            .change(json!({ "by": "contradiction" }), json!({ "collateral": 2000 }))
            .change(user.clone(), json!({ "balance": balance + credits }))
    };
    assert!(rewarded(1000).keeps("refunds"));
    rewarded(999).breaks("refunds");
}

#[test]
fn a_contradiction_that_cuts_a_game_short_earns_the_user_nothing() {
    let user = json!({ "kind": "account", "key": field(won_by_step(), "/user") });
    let balance = field(user.clone(), "/balance").as_u64().unwrap();
    let mut game = field(won_by_step(), "/games/0");
    game["by"] = json!("contradiction");
    let rewarded = |credits| {
        change(won_by_step(), json!({ "by": "contradiction", "games": [game] }))
            .change(json!({ "by": "contradiction" }), json!({ "collateral": 2000 }))
            .change(user.clone(), json!({ "balance": balance + credits }))
    };
    assert!(rewarded(0).keeps("refunds"));
    rewarded(1).breaks("refunds");
}

#[test]
fn a_refund_that_a_watcher_offered_and_nobody_paid_is_caught() {
    change(won_by_step(), json!({ "refunded_by": null })).breaks("refunds");
}

#[test]
fn a_refund_by_anyone_who_did_not_offer_it_is_caught() {
    change(won_by_step(), json!({ "refunded_by": OTHER })).breaks("refunds");
    let offer = json!({
        "signer": field(won_by_step(), "/refunded_by"),
        "acts": { "act": "challenge", "answer": field(won_by_step(), "/receipt/answer") },
    });
    change(offer, json!({ "acts": { "refunds": false } })).breaks("refunds");
}

#[test]
fn a_final_answer_is_refunded_by_its_server_only_if_it_was_misdelivered() {
    let right = json!({ "kind": "contest", "lie": null });
    let answer = json!({ "kind": "read", "id": field(right.clone(), "/id") });
    let user = json!({ "kind": "account", "key": field(answer.clone(), "/user") });
    let price = field(answer.clone(), "/receipt/price").as_u64().unwrap();
    let balance = field(user.clone(), "/balance").as_u64().unwrap();
    let contradiction = json!({ "acts": [{
        "act": "contradict", "answer": field(answer.clone(), "/receipt/answer"),
        "bytes": 1, "outcome": "accepted",
    }] });
    let contradicted = |lie: Value| {
        repeat(kind("batch"), contradiction.clone()).change(right.clone(), json!({ "lie": lie }))
    };
    let refunded = |lie, credits: u64| {
        contradicted(lie)
            .change(answer.clone(), json!({ "refunded_by": field(answer.clone(), "/server") }))
            .change(user.clone(), json!({ "balance": balance + credits }))
    };
    assert!(refunded(json!("output"), price).keeps("refunds"));
    assert!(refunded(json!("output"), price).keeps("status-forward"));
    refunded(json!("output"), 0).breaks("refunds");
    refunded(json!("output"), 2 * price).breaks("refunds");
    refunded(json!(null), price).breaks("refunds");
    contradicted(json!("output")).breaks("refunds");
}

#[test]
fn a_payment_that_its_sender_was_told_of_and_the_ledger_lacks_is_caught() {
    let (user, server) = (field(read("overturned"), "/user"), field(read("overturned"), "/server"));
    let with_payment = |to: &Value| {
        let mut history = History::real();
        history.0.insert(1, json!({ "kind": "payment", "from": user, "to": to, "credits": 1 }));
        history
    };
    with_payment(&Value::Null).breaks("conservation");
    with_payment(&server).breaks("refunds");
}
