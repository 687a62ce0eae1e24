//! Calls with no length limit, from a crowd and from a user with few credits.

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tollgate_protocol::{Credits, Delivery, GameParams, Lengths, Speed};
use tollgate_rules::Quote;
use tollgate_server::{Provider, Server};

use crate::api::{gateway, post};
use crate::selling::Runs;
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, TARIFF};

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_waits_for_a_server_that_is_full_with_its_other_orders() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    let server = square.server("server", |config| {
        config.limits.unclaimed_tokens = 2 * (PROMPT.len() as u64 + u64::from(OUTPUT_LEN));
        runs = Some(Runs::hold(config));
    });
    server.await;
    let (gateway, mut runs) = (gateway(&square, &user).await, runs.unwrap());
    let (done, mut statuses) = mpsc::unbounded_channel();
    for seed in 0..24 {
        let (reply, done) = (post(gateway.clone(), None, json!({"seed": seed})), done.clone());
        tokio::spawn(async move { done.send(reply.await.status) });
    }

    // The first two runs outlast the second for which any other refusal is retried.
    let first = [runs.next().await, runs.next().await];
    let early = tokio::time::timeout(std::time::Duration::from_secs(2), statuses.recv()).await;
    assert!(early.is_err(), "{early:?}");
    first.into_iter().for_each(|job| runs.release(job));
    tokio::spawn(async move {
        loop {
            let job = runs.next().await;
            runs.release(job);
        }
    });
    for _ in 0..24 {
        assert_eq!(statuses.recv().await, Some(200));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_503_says_that_the_server_is_short_of_stake() {
    // No window is about to close, so the last order is not queued.
    let square = Square::open_with(GameParams::default()).await;
    let genesis = square.client.genesis();
    let lengths = Lengths::plain(PROMPT.len() as u32, 1000);
    let stake =
        Quote::new(&genesis.settings, genesis.terms, &square.manifest, lengths, Speed::FLOOR)
            .collateral(TARIFF.price(lengths));
    let provider = Provider { stake, ..square.provider("server").await };
    let server = Server::open(square.config(&provider), vec![provider.clone()]).await.unwrap();
    square.list("server", &provider.identity, server);
    let gateway = gateway(&square, &square.party(PLENTY).await).await;
    let ask = |limit: u32| post(gateway.clone(), None, json!({"max_tokens": limit}));
    // No wait would help this one.
    let reply = ask(2000).await;
    let error = &reply.parts[0]["error"];
    assert!(reply.status == 422 && error["code"] == "order_too_large", "{reply:?}");
    assert!(!error["message"].as_str().unwrap().contains("Idempotency-Key"), "{reply:?}");
    assert!(error["message"].as_str().unwrap().contains("too little stake"), "{reply:?}");

    assert_eq!(ask(1000).await.status, 200);
    let reply = ask(999).await;
    let message = reply.parts[0]["error"]["message"].as_str().unwrap();
    assert!(reply.status == 503 && message.contains("too little free stake"), "{reply:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_default_limit_gives_way_to_the_balance_and_a_stated_one_does_not() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let price = TARIFF.price(Lengths::plain(PROMPT.len() as u32, 5));
    let user = square.party(price + Credits(1)).await;
    let gateway = gateway(&square, &user).await;
    assert_eq!(post(gateway.clone(), None, json!({"max_tokens": 6})).await.status, 402);

    let ask = |key| post(gateway.clone(), Some(key), json!({"max_tokens": Value::Null}));
    for _retry in 0..2 {
        let body = ask("key").await.parts.remove(0);
        assert_eq!(body["receipt"]["tokens"], json!(square.truth()[..5]), "{body}");
        assert_eq!(body["choices"][0]["finish_reason"], "length");
    }
    assert_eq!(square.funds(&user).await.balance, Credits(1));
    assert_eq!(ask("another").await.status, 402);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_choice_is_bought_unless_the_balance_covers_all_that_are_left_to_buy() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let user = square.party(PRICE.times(3)).await;
    let gateway = gateway(&square, &user).await;
    let ask = |key, n| post(gateway.clone(), key, json!({"n": n}));
    for key in [None, Some("key")] {
        assert_eq!(ask(key, 4).await.status, 402);
        assert_eq!(square.funds(&user).await.balance, PRICE.times(3));
    }
    let sells_two = square.rogue("fussy", async |deal| match deal.order.body.task.sampling.seed {
        7 | 8 => {
            vec![deal.says(&deal.truth), Delivery::Receipt(deal.claim(&deal.truth).await.unwrap())]
        }
        _ => vec![],
    });
    sells_two.await;
    let first = self::gateway(&square, &user).await;
    let other = self::gateway(&square, &user).await;
    for (gateway, server, status, n) in
        [(&first, "fussy", 503, 2), (&other, "server", 200, 3), (&other, "server", 200, 3)]
    {
        let asked =
            post(gateway.clone(), Some("key"), json!({"n": 3, "provider": {"only": [server]}}));
        let reply = tokio::time::timeout(std::time::Duration::from_secs(110), asked);
        let reply = reply.await.expect("the choices wait for each other");
        assert_eq!(reply.status, status, "{reply:?}");
        assert_eq!(square.funds(&user).await.balance, PRICE.times(3 - n));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn choices_with_a_default_limit_share_a_short_balance() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let price = TARIFF.price(Lengths::plain(PROMPT.len() as u32, 5));
    let user = square.party(price.times(3)).await;
    let gateway = gateway(&square, &user).await;
    for _retry in 0..2 {
        let extra = json!({"max_tokens": Value::Null, "n": 3});
        let body = post(gateway.clone(), Some("key"), extra).await.parts.remove(0);
        for choice in 0..3 {
            assert_eq!(body["choices"][choice]["receipt"]["price"], json!(price), "{body}");
        }
    }
    assert_eq!(square.funds(&user).await.balance, Credits::ZERO);
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_each_could_take_the_whole_balance_are_served_in_turn() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let gateway = gateway(&square, &square.party(PRICE).await).await;
    let first_letter = Value::from_iter([(b'a'.to_string(), 100)]);
    let extra = json!({"max_tokens": Value::Null, "logit_bias": first_letter, "stop": "aa"});
    for reply in join_all([(); 3].map(|()| post(gateway.clone(), None, extra.clone()))).await {
        assert_eq!(reply.parts[0]["choices"][0]["finish_reason"], "stop", "{reply:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_together_exhaust_a_balance_get_a_402_and_order_nothing() {
    let square = Square::open().await;
    for name in ["first", "second"] {
        square.server(name, |_| {}).await;
    }
    let user = square.party(PRICE.times(5) + Credits(1)).await;
    let gateway = gateway(&square, &user).await;
    let ask = |seed| post(gateway.clone(), None, json!({"seed": seed, "ignore_eos": true}));
    let replies = join_all((0..40).map(ask)).await;
    let count = |status| replies.iter().filter(|reply| reply.status == status).count();
    assert_eq!([200, 402].map(count), [5, 35], "{replies:?}");
    assert_eq!(square.funds(&user).await.balance, Credits(1));
}
