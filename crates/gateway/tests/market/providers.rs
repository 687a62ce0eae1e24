//! What a request's `provider` rules out.

use serde_json::json;

use crate::api::{gateway, post};
use crate::square::{PLENTY, Square};

#[tokio::test(flavor = "multi_thread")]
async fn no_order_goes_to_a_server_that_is_ignored_or_too_dear() {
    let square = Square::open().await;
    let first = square.plain_server("first").await.server;
    square.plain_server("second").await;
    let user = square.party(PLENTY).await;
    let api = gateway(&square, &user).await;
    let ask = |provider| post(api.clone(), None, json!({"provider": provider}));
    for ignored in ["first", &first.to_string()] {
        for sort in ["price", "latency", "throughput"] {
            let most = json!({"prompt": 1e6, "completion": "2000000"});
            let reply = ask(
                json!({"order": ["first"], "ignore": [ignored], "sort": sort, "max_price": most}),
            )
            .await;
            assert_eq!(reply.parts[0]["provider"], "second", "{reply:?}");
        }
    }
    let before = square.funds(&user).await.balance;
    for provider in [
        json!({"max_price": {"completion": 1_999_999}}),
        json!({"max_price": {"prompt": 0}}),
        json!({"only": ["first"], "ignore": ["first"]}),
    ] {
        assert_eq!(ask(provider).await.parts[0]["error"]["code"], "unknown_provider");
    }
    assert_eq!(square.funds(&user).await.balance, before);
}
