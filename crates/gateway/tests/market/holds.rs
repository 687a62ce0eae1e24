//! What a request that is under way may still take of its user's balance, and of its API key.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tollgate_protocol::{BusyCause, Decline, Delivery};

use crate::hostile::post;
use crate::square::{PLENTY, PRICE, Square, eventually};
use crate::usage::{buy, start, start_with, write_secret};

/// Shorter than any wait at which a gateway gives a purchase up.
const PATIENCE: Duration = Duration::from_secs(30);

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_shares_the_credits_that_its_first_try_holds() {
    let square = Square::open().await;
    let both_tries = Arc::new(tokio::sync::Barrier::new(2));
    let server = square.rogue("server", move |deal| {
        let both_tries = both_tries.clone();
        async move {
            both_tries.wait().await;
            vec![deal.says(&deal.truth), Delivery::Receipt(deal.claim(&deal.truth).await.unwrap())]
        }
    });
    server.await;
    let user = square.party(PRICE).await;
    let gateway = start(&square, &user).await;
    let tries = [(); 2].map(|()| buy(&gateway, "free", Some("key")));
    for (status, body) in futures::future::join_all(tries).await {
        assert_eq!(status, 200, "{body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_waits_for_its_audit_does_not_count_twice() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let _silent_auditor = square.auditor().await;
    let mut funds = PLENTY;
    // The first round finds the price, so that the second leaves just enough for one plain answer.
    for _ in 0..2 {
        let user = square.party(funds).await;
        let api = start_with(&square, &user, 10 * PATIENCE).await.router();
        let audited = tokio::spawn(post(api.clone(), "free", None, json!({"audit": true})));
        eventually("it is claimed", async || square.funds(&user).await.balance < funds).await;
        funds = funds - square.funds(&user).await.balance + PRICE;
        let plain = timeout(PATIENCE, post(api, "free", None, json!({}))).await;
        assert_eq!(plain.expect("it waits for credits that are spent").0, 200);
        assert!(!audited.is_finished());
        std::fs::remove_file(square.dir.path().join("user.key")).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_request_orders_nothing_once_its_api_key_is_deleted_or_has_a_lower_limit() {
    let lowered = json!({"limited": {"key_file": "user.key", "name": "=1+\"ci\"", "limit": 0}});
    for (keys, code) in [
        (json!({"free": "user.key"}).to_string(), "invalid_api_key"),
        ("{".to_owned(), "api_keys_unreadable"),
        (lowered.to_string(), "rate_limit_exceeded"),
    ] {
        let square = Square::open().await;
        let (ordered, mut orders) = mpsc::unbounded_channel();
        let server = square.rogue("server", move |_| {
            _ = ordered.send(());
            async { vec![Delivery::Declined(Decline::busy(BusyCause::Sales, 250))] }
        });
        server.await;
        let gateway = start(&square, &square.party(PLENTY).await).await;
        let waiting = tokio::spawn(async move { buy(&gateway, "limited", None).await });
        orders.recv().await;
        let draft = square.dir.path().join("draft");
        write_secret(&draft, &keys);
        std::fs::rename(draft, square.dir.path().join("keys.json")).unwrap();
        let (_, body) = timeout(PATIENCE, waiting).await.expect("it goes on ordering").unwrap();
        assert_eq!(body["error"]["code"], code, "{body}");
    }
}
