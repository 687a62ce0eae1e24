//! A request with several choices pays for all of them, or for none.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tollgate_gateway::books::params;
use tollgate_gateway::openai::Gateway;
use tollgate_protocol::{BusyCause, Credits, Decline, Delivery, Equivocation};
use tower::ServiceExt;

use crate::hostile::post;
use crate::rogue::Deal;
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, eventually};
use crate::usage::{get, start, start_apart};

#[tokio::test(flavor = "multi_thread")]
async fn a_reused_key_gets_a_422_though_its_limit_covers_only_some_of_its_choices() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let api = start(&square, &square.party(PLENTY).await).await.router();
    let ask = |seed| post(api.clone(), "limited", Some("key"), json!({"n": 2, "seed": seed}));
    assert_eq!(ask(1).await.0, 200);
    assert_eq!(ask(5).await.0, 422);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_choice_is_ordered_while_another_requests_order_has_the_idempotency_key() {
    let square = Square::open().await;
    let (keep, mut deals) = mpsc::unbounded_channel();
    let quitter = square.rogue("quitter", move |deal| {
        _ = keep.send(deal);
        async { vec![] }
    });
    quitter.await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let api = start(&square, &user).await.router();
    let first = json!({"provider": {"only": ["quitter"]}});
    assert_eq!(post(api.clone(), "free", Some("key"), first).await.0, 503);
    let second = async || {
        let request =
            json!({"prompt": [9], "n": 4, "stream": true, "provider": {"only": ["server"]}});
        crate::hostile::send(api.clone(), "free", Some("key"), request).await.status()
    };
    assert_eq!(second().await, 503);
    let deal: Deal = deals.recv().await.unwrap();
    deal.claim(&deal.truth).await.unwrap();
    assert_eq!(second().await, 422);
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_takes_one_choice_from_another_that_is_under_way() {
    let square = Square::open().await;
    let (is_open, gate) = watch::channel(false);
    let (note, mut orders) = mpsc::unbounded_channel();
    let busy = square.rogue("busy", move |deal| {
        _ = note.send(());
        let is_open = *gate.borrow();
        async move {
            if !is_open {
                return vec![Delivery::Declined(Decline::busy(BusyCause::Sales, 250))];
            }
            vec![deal.says(&deal.truth), Delivery::Receipt(deal.claim(&deal.truth).await.unwrap())]
        }
    });
    busy.await;
    square.plain_server("server").await;
    let api = start(&square, &square.party(PLENTY).await).await.router();
    let first = json!({"n": 2, "provider": {"only": ["busy"]}});
    let first = tokio::spawn(post(api.clone(), "free", Some("key"), first));
    orders.recv().await;
    let second = json!({"prompt": [9], "provider": {"only": ["server"]}});
    assert_eq!(post(api, "free", Some("key"), second).await.0, 503);
    is_open.send_replace(true);
    assert_eq!(first.await.unwrap().0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn gateways_that_share_their_books_do_not_divide_a_limit_among_two_requests() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let gateways = [start(&square, &user).await, start(&square, &user).await];
    // Either request costs 96, and the limit is 98.
    let ask = |at: usize| {
        post(gateways[at].clone().router(), "limited", None, json!({"n": 16, "max_tokens": 1}))
    };
    let mut statuses = Vec::from_iter(join_all([0, 1].map(ask)).await.into_iter().map(|it| it.0));
    statuses.sort_unstable();
    assert_eq!(statuses, [200, 402]);
}

#[tokio::test(flavor = "multi_thread")]
async fn gateways_that_share_their_books_do_not_divide_a_balance_among_two_requests() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(Credits(98)).await;
    let gateways = [start(&square, &user).await, start(&square, &user).await];
    let ask = |at: usize| {
        post(gateways[at].clone().router(), "free", None, json!({"n": 16, "max_tokens": 1}))
    };
    let mut statuses = Vec::from_iter(join_all([0, 1].map(ask)).await.into_iter().map(|it| it.0));
    statuses.sort_unstable();
    assert_eq!(statuses, [200, 402]);
    assert_eq!(square.funds(&user).await.balance, Credits(2));
}

/// Two choices of three are bought, and other requests would like the credits for the third.
#[tokio::test(flavor = "multi_thread")]
async fn the_credits_for_a_choice_that_has_failed_are_kept_for_its_retry() {
    let square = Square::open().await;
    let (is_mended, gate) = watch::channel(false);
    let fussy = square.rogue("fussy", move |deal| {
        let must_fail = !*gate.borrow() && deal.order.body.task.sampling.seed == 2;
        async move {
            if must_fail {
                return vec![];
            }
            vec![deal.says(&deal.truth), Delivery::Receipt(deal.claim(&deal.truth).await.unwrap())]
        }
    });
    fussy.await;
    let user = square.party(PRICE.times(3)).await;
    let gateway = start(&square, &user).await;
    let ask = || post(gateway.clone().router(), "free", Some("key"), json!({"n": 3, "seed": 1}));
    assert_eq!(ask().await.0, 503);
    let peer = start(&square, &user).await;
    let rival = tokio::spawn(post(peer.router(), "free", None, json!({"seed": 9})));
    until_in_line(&gateway, 2, &rival).await;
    is_mended.send_replace(true);
    assert_eq!(ask().await.0, 200, "two choices are paid for in vain");
    assert_eq!(rival.await.unwrap().0, 402);
}

/// Waits until so many purchases have a place in line for a balance, or the `rival` has not waited for its turn.
async fn until_in_line<T>(gateway: &Gateway, count: usize, rival: &JoinHandle<T>) {
    let select = "SELECT 1 FROM holds WHERE key_name IS NULL AND credits > 0";
    eventually("the rival is in line", async || {
        let places = gateway.books().read(|db| db.query(select, params![]).map(|it| it.len()));
        places.await == Ok(count) || rival.is_finished()
    })
    .await;
}

/// Two long choices cost the whole balance, of which a short answer at a peer is next to nothing.
#[tokio::test(flavor = "multi_thread")]
async fn a_small_purchase_at_a_peer_does_not_take_the_last_credits_of_several_choices() {
    for is_small_first in [false, true] {
        let square = Square::open().await;
        let (is_open, gate) = watch::channel(false);
        let (note, mut orders) = mpsc::unbounded_channel();
        let slow = square.rogue("slow", move |deal| {
            _ = note.send(());
            let mut gate = gate.clone();
            async move {
                gate.wait_for(|it| *it).await.unwrap();
                let claimed = deal.claim(&deal.truth).await;
                let end =
                    claimed.map_or_else(|it| Delivery::Declined(it.into()), Delivery::Receipt);
                vec![deal.says(&deal.truth), end]
            }
        });
        slow.await;
        square.plain_server("quick").await;
        let long = json!({"prompt": vec![1; 400], "max_tokens": 1, "n": 2});
        let small = json!({"prompt": [1], "max_tokens": 1});
        let user = square.party(Credits(2 * 402 + 3)).await;
        let [first, peer] = [start(&square, &user).await, start(&square, &user).await];
        let ask = |gateway: &Arc<Gateway>, mut request: Value, server| {
            request["provider"] = json!({"only": [server]});
            tokio::spawn(post(gateway.clone().router(), "free", None, request))
        };
        // The peer learns the balance.
        assert_eq!(ask(&peer, small.clone(), "quick").await.unwrap().0, 200);
        let mut requests = [(&first, long), (&peer, small)];
        requests.rotate_left(is_small_first.into());
        let [earlier, later] = requests;
        let earlier = ask(earlier.0, earlier.1, "slow");
        orders.recv().await;
        let later = ask(later.0, later.1, "slow");
        until_in_line(&first, if is_small_first { 2 } else { 3 }, &later).await;
        is_open.send_replace(true);
        assert_eq!([earlier.await.unwrap().0, later.await.unwrap().0], [200, 402]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audited_retry_does_not_wait_for_what_its_own_choices_have_set_aside() {
    let square = Square::open().await;
    square.plain_server("server").await;
    square.auditor().await;
    let fussy = square.rogue("fussy", async |deal| {
        if deal.order.body.task.sampling.seed == 7 {
            deal.claim(&deal.truth).await.unwrap();
        }
        vec![]
    });
    fussy.await;
    let request = |n| json!({"n": n, "audit": true, "provider": {"only": ["server"]}});
    let rich = start(&square, &square.party(PLENTY).await).await;
    assert_eq!(post(rich.clone().router(), "free", None, request(1)).await.0, 504);
    let spent = async || get(&rich, "free", "/v1/usage").await["spent"].as_u64().unwrap();
    eventually("it is logged", async || spent().await > 0).await;

    let api = crate::api::gateway(&square, &square.party(Credits(2 * spent().await)).await).await;
    let first = json!({"n": 2, "audit": true, "provider": {"only": ["fussy"]}});
    assert_eq!(post(api.clone(), "sk-test", Some("key"), first).await.0, 504);
    let retry = timeout(Duration::from_secs(100), post(api, "sk-test", Some("key"), request(2)));
    assert_eq!(retry.await.expect("it has waited for itself").0, 504);
}

async fn reuse_key_with(change: Value, has_other_books: bool) -> u16 {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    assert_eq!(
        post(start(&square, &user).await.router(), "free", Some("key"), json!({})).await.0,
        200
    );
    let next = match has_other_books {
        true => start_apart(&square, &user).await,
        false => start(&square, &user).await,
    };
    if !has_other_books {
        eventually("it is logged", async || {
            get(&next, "free", "/v1/usage").await["spent"] == PRICE.0
        })
        .await;
    }
    post(next.router(), "free", Some("key"), change).await.0
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_reused_with_more_choices_or_other_stop_strings_is_refused() {
    assert_eq!(reuse_key_with(json!({"n": 2}), false).await, 422);
    assert_eq!(reuse_key_with(json!({"stop": "never"}), false).await, 422);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_with_other_books_refuses_a_key_that_is_reused_with_more_choices() {
    assert_eq!(reuse_key_with(json!({"n": 2}), true).await, 422, "it has bought another choice");
    assert_eq!(reuse_key_with(json!({"stop": "never"}), true).await, 422);
}

/// The first response is lost, and one of its three choices is then overturned.
async fn assert_a_retry_replaces_a_fallen_choice(idempotency_key: &str) {
    let square = Square::open().await;
    let (keep, mut lies) = mpsc::unbounded_channel();
    let server = square.rogue("server", move |deal| {
        let keep = keep.clone();
        async move {
            let receipt = deal.claim(&deal.truth).await.unwrap();
            let (lie, salt) = (deal.excerpt(0, &deal.falsehood()), deal.order.body.task.salt);
            _ = keep.send(Equivocation::find(receipt.body.answer, &lie, &deal.truth, salt));
            vec![deal.says(&deal.truth), Delivery::Receipt(receipt)]
        }
    });
    server.await;
    let user = square.party(PLENTY).await;
    let api = start(&square, &user).await.router();
    let send = async |retry_count: u32, key: &str| {
        let body = json!({"model": "tiny", "prompt": PROMPT, "max_tokens": OUTPUT_LEN, "n": 3,
            "ignore_eos": true});
        let request = Request::post("/v1/completions")
            .header("authorization", "Bearer free")
            .header("idempotency-key", key)
            .header("x-stainless-retry-count", retry_count);
        api.clone().oneshot(request.body(Body::from(body.to_string())).unwrap()).await.unwrap()
    };
    assert_eq!(send(0, idempotency_key).await.status(), 200);
    let evidence = lies.recv().await.unwrap().unwrap();
    square.contradict(&user, evidence).await;
    square.plain_server("other").await;

    // With a key, the replacement is found again too.
    let mut retry_count = 0;
    for _ in 0..if idempotency_key.is_empty() { 1 } else { 2 } {
        eventually("a retry gets its choices", async || {
            retry_count += 1;
            let status = send(retry_count, idempotency_key).await.status();
            assert_ne!(status, 410, "the choices that stand are paid for in vain");
            status == 200
        })
        .await;
        assert_eq!(square.client.overview().await.counts.claimed, 4);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_retry_buys_an_overturned_choice_anew_and_takes_up_the_others() {
    assert_a_retry_replaces_a_fallen_choice("key").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_sdks_retry_buys_an_overturned_choice_anew_and_takes_up_the_others() {
    assert_a_retry_replaces_a_fallen_choice("").await;
}

async fn assert_a_retry_replaces_a_fallen_choice_beside_an_order(has_other_books: bool) {
    let square = Square::open().await;
    let (keep, mut deals) = mpsc::unbounded_channel();
    let server = square.rogue("server", move |deal| {
        _ = keep.send(deal);
        async { vec![] }
    });
    server.await;
    let user = square.party(PLENTY).await;
    let api = start(&square, &user).await.router();
    let send = async |api| post(api, "free", Some("key"), json!({"n": 2})).await.0;
    assert_eq!(send(api.clone()).await, 503);
    let deal = deals.recv().await.unwrap();
    let answer = deal.claim(&deal.truth).await.unwrap().body.answer;
    let (lie, salt) = (deal.excerpt(0, &deal.falsehood()), deal.order.body.task.salt);
    let evidence = Equivocation::find(answer, &lie, &deal.truth, salt).unwrap();
    square.contradict(&user, evidence).await;

    square.plain_server("other").await;
    let api = if has_other_books { start_apart(&square, &user).await.router() } else { api };
    eventually("a retry gets its choices", async || {
        let status = send(api.clone()).await;
        assert_ne!(status, 410, "the other order may be paid for in vain");
        status == 200
    })
    .await;
    assert_eq!(square.client.overview().await.counts.claimed, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_retry_replaces_an_overturned_choice_while_the_other_is_only_on_order() {
    assert_a_retry_replaces_a_fallen_choice_beside_an_order(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_with_other_books_replaces_an_overturned_choice_while_the_other_is_on_order() {
    assert_a_retry_replaces_a_fallen_choice_beside_an_order(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_reused_with_an_audit_buys_no_fallen_choice_again() {
    let square = Square::open().await;
    let (keep, mut lies) = mpsc::unbounded_channel();
    let server = square.rogue("server", move |deal| {
        let keep = keep.clone();
        async move {
            let receipt = deal.claim(&deal.truth).await.unwrap();
            let (lie, salt) = (deal.excerpt(0, &deal.falsehood()), deal.order.body.task.salt);
            _ = keep.send(Equivocation::find(receipt.body.answer, &lie, &deal.truth, salt));
            vec![deal.says(&deal.truth), Delivery::Receipt(receipt)]
        }
    });
    server.await;
    let user = square.party(PLENTY).await;
    let api = start(&square, &user).await.router();
    assert_eq!(post(api, "free", Some("key"), json!({"n": 2})).await.0, 200);
    let evidence = lies.recv().await.unwrap().unwrap();
    square.contradict(&user, evidence).await;

    square.plain_server("other").await;
    let _auditor = square.auditor().await;
    let api = start(&square, &user).await.router();
    eventually("the key is refused", async || {
        post(api.clone(), "free", Some("key"), json!({"n": 2, "audit": true})).await.0 != 503
    })
    .await;
    assert_eq!(square.client.overview().await.counts.claimed, 2, "a choice is paid for in vain");
}
