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
    let unasked = || History::real().without(json!({ "kind": "purchase", "id": id }));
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
    assert!(with_collateral(110).keeps("collateral"));
    with_collateral(99).breaks("collateral");
    let server = json!({ "kind": "account", "key": field(read("overturned"), "/server") });
    with_collateral(110).change(server.clone(), json!({ "locked": 1 })).breaks("collateral");
    with_collateral(110).change(server, json!({ "stake": 0 })).breaks("collateral");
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
    let answer = field(won_by_step(), "/receipt/answer");
    let mut history = History::real();
    let transactions = history.0.iter_mut().filter_map(|line| line.get_mut("acts")?.as_array_mut());
    for transaction in transactions
        .flatten()
        .filter(|transaction| transaction["act"] == "challenge" && transaction["answer"] == answer)
    {
        transaction["refunds"] = json!(true);
    }
    let paid = json!({ "refunded_by": field(won_by_step(), "/games/0/challenger") });
    assert!(History(history.0.clone()).change(won_by_step(), paid).keeps("refunds"));
    history.breaks("refunds");
}

#[test]
fn a_refund_by_anyone_who_did_not_offer_it_is_caught() {
    for payer in [json!(OTHER), field(won_by_step(), "/games/0/challenger")] {
        change(won_by_step(), json!({ "refunded_by": payer })).breaks("refunds");
    }
}
