//! What a response says that it has cost, held against its user's balance.

use serde_json::{Value, json};

use crate::api::{gateway, post_to};
use crate::hostile::post;
use crate::square::{PLENTY, Square, TARIFF};
use crate::usage::{get, start};

/// The last `usage` in a response or a stream of any API.
pub fn usage_in(parts: &[Value]) -> &Value {
    let mut usages = parts.iter().map(|part| &part.get("response").unwrap_or(part)["usage"]);
    usages.rfind(|usage| usage.is_object()).unwrap_or_else(|| panic!("no usage in {parts:?}"))
}

/// The tokens that `usage` counts, at the servers' prices.
fn priced(usage: &Value) -> u64 {
    let count = |names: [&str; 2]| names.iter().find_map(|name| usage[name].as_u64()).unwrap();
    count(["prompt_tokens", "input_tokens"]) * TARIFF.prompt_token.0
        + count(["completion_tokens", "output_tokens"]) * TARIFF.output_token.0
}

#[tokio::test(flavor = "multi_thread")]
async fn usage_times_prices_is_the_bill_of_a_steered_answer_on_every_route() {
    let square = Square::open().await;
    square.server("honest", |_| {}).await;
    let user = square.party(PLENTY).await;
    let api = gateway(&square, &user).await;
    let chat = json!([{"role": "user", "content": "hi"}]);
    for (path, field, input, n) in [
        ("/v1/chat/completions", "messages", &chat, 1),
        ("/v1/chat/completions", "messages", &chat, 3),
        ("/v1/completions", "prompt", &json!(["a", "bc"]), 2),
        ("/v1/responses", "input", &chat, 1),
        ("/v1/messages", "messages", &chat, 1),
    ] {
        for stream in [false, true] {
            let body = json!({"model": "tiny", field: input, "n": n, "max_tokens": 5, "stream": stream,
                "stream_options": {"include_usage": true}, "structured_outputs": {"regex": "[a-z]{20}"}});
            let before = square.funds(&user).await.balance;
            let parts = post_to(api.clone(), path, None, body).await.parts;
            let paid = (before - square.funds(&user).await.balance).0;
            let usage = usage_in(&parts);
            assert!(usage["steering_tokens"].as_u64() > Some(0), "{path}: {usage}");
            assert_eq!([Some(priced(usage)), usage["cost"].as_u64()], [Some(paid); 2], "{path}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_list_of_answers_counts_the_steering() {
    let square = Square::open().await;
    square.server("honest", |_| {}).await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    let steered = json!({"top_k": 3, "logit_bias": {"5": -100}});
    let (status, answer) = post(gateway.clone().router(), "free", None, steered).await;
    assert!(status == 200 && answer["usage"]["steering_tokens"] != 0, "{answer}");
    let listed = get(&gateway, "free", "/v1/answers").await["data"][0].take();
    assert_eq!(listed["price"], priced(&listed));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_count_of_tokens_has_the_steering_that_the_message_is_billed_for() {
    let square = Square::open().await;
    square.server("honest", |_| {}).await;
    let api = gateway(&square, &square.party(PLENTY).await).await;
    let body = json!({"model": "tiny", "messages": [{"role": "user", "content": "hi"}], "max_tokens": 1, "top_k": 3});
    let counted = post_to(api.clone(), "/v1/messages/count_tokens", None, body.clone()).await.parts;
    let bought = post_to(api, "/v1/messages", None, body).await.parts;
    assert_ne!(usage_in(&bought)["steering_tokens"], 0);
    assert_eq!(counted[0]["input_tokens"], usage_in(&bought)["input_tokens"]);
}
