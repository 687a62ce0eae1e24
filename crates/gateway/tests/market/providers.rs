//! What a request's `provider`, or the operator, rules out.

use axum::Router;
use serde_json::json;
use tollgate_protocol::Decision;

use crate::api::{gateway, post};
use crate::square::{PLENTY, Square, eventually};
use crate::usage::start;

#[tokio::test(flavor = "multi_thread")]
async fn no_order_goes_to_a_server_that_is_ignored_or_too_dear() {
    let square = Square::open().await;
    let first = square.plain_server("first").await.server;
    square.plain_server("second").await;
    let user = square.party(PLENTY).await;
    let api = gateway(&square, &user).await;
    let ask = |provider| post(api.clone(), None, json!({"provider": provider}));
    for ignored in ["first", &first.to_string(), &first.to_string()[..12]] {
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

#[tokio::test(flavor = "multi_thread")]
async fn a_name_belongs_to_its_first_key_at_any_gateway_even_while_that_is_away() {
    let square = Square::open().await;
    let (keep, mut deals) = tokio::sync::mpsc::unbounded_channel();
    let first = square.rogue("acme", move |deal| {
        _ = keep.send(deal.party.clone());
        async move {
            let receipt = deal.claim(&deal.truth).await.unwrap();
            vec![deal.says(&deal.truth), tollgate_protocol::Delivery::Receipt(receipt)]
        }
    });
    let first = first.await;
    let offer = square.client.account(first.server).await.unwrap().offer.unwrap();
    let named_at = square.client.overview().await.now;
    eventually("time passes", async || square.client.overview().await.now > named_at).await;
    let impostor = square.bonded().await;
    impostor.offer(Some(offer.clone())).await.unwrap();
    let user = square.party(PLENTY).await;
    let ask = async || {
        let api = start(&square, &user).await.router();
        crate::hostile::post(api, "free", None, json!({"provider": {"only": ["acme"]}})).await.1
    };
    assert_eq!(ask().await["provider"], "acme");
    let owner = deals.recv().await.unwrap();
    owner.offer(None).await.unwrap();
    assert_eq!(ask().await["error"]["code"], "unknown_provider");
    owner.offer(Some(offer.clone())).await.unwrap();
    assert_eq!(ask().await["provider"], "acme");

    owner.offer(Some(tollgate_protocol::Offer { name: "other".into(), ..offer })).await.unwrap();
    assert!(square.client.account(impostor.key()).await.unwrap().owns_name);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_for_a_retired_model_is_told_so_until_the_model_is_opened_again() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let retire = async |is_retired| {
        let model = square.manifest.root();
        let operator = square.client.party(square.judge.operator().clone());
        operator.decide(Decision::Retire { model, is_retired }).await.unwrap();
    };
    let says_retired = async |api: &Router| {
        let reply = post(api.clone(), None, json!({})).await;
        assert_eq!(reply.status, 503, "{reply:?}");
        reply.parts[0]["error"]["message"].as_str().unwrap().contains("retired")
    };

    retire(true).await;
    let api = gateway(&square, &user).await;
    assert!(says_retired(&api).await);
    retire(false).await;
    eventually("it sees the model opened", async || !says_retired(&api).await).await;
    retire(true).await;
    eventually("it sees the model retired", async || says_retired(&api).await).await;
}
