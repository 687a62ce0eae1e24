//! What users get, and what they pay.

use serde_json::json;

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
    let contest = json!({ "kind": "contest", "id": field(won_by_step(), "/receipt/id") });
    let user = json!({ "kind": "account", "key": field(won_by_step(), "/user") });
    let balance = field(user.clone(), "/balance").as_u64().unwrap();
    let rewarded = |credits| {
        change(won_by_step(), json!({ "by": "contradiction" }))
            .change(contest.clone(), json!({ "collateral": 2000 }))
            .change(user.clone(), json!({ "balance": balance + credits }))
    };
    assert!(rewarded(1000).keeps("refunds"));
    rewarded(999).breaks("refunds");
}

#[test]
fn a_reward_is_less_by_exactly_the_fees_of_the_games_that_a_contradiction_cut_short() {
    let contest = json!({ "kind": "contest", "id": field(won_by_step(), "/receipt/id") });
    let user = json!({ "kind": "account", "key": field(won_by_step(), "/user") });
    let balance = field(user.clone(), "/balance").as_u64().unwrap();
    let mut game = field(won_by_step(), "/games/0");
    game["by"] = json!("contradiction");
    game["fees"] = json!(300);
    let rewarded = |credits| {
        change(won_by_step(), json!({ "by": "contradiction", "games": [game] }))
            .change(contest.clone(), json!({ "collateral": 2000 }))
            .change(user.clone(), json!({ "balance": balance + credits }))
    };
    assert!(rewarded(700).keeps("refunds"));
    rewarded(699).breaks("refunds");
    rewarded(701).breaks("refunds");
}
