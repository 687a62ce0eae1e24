//! Calls that meet the end of a balance which is also spent elsewhere.

use futures::StreamExt;
use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tollgate_protocol::{Credits, Decline, Delivery, Identity};
use tollgate_server::Job;

use crate::accepted::order;
use crate::api::{Reply, gateway, post_to};
use crate::batches::start;
use crate::bills::usage_in;
use crate::selling::Runs;
use crate::square::{PLENTY, PROMPT, Square, eventually};

const BALANCE: Credits = Credits(404);

async fn held_server(square: &Square, name: &str) -> Runs {
    let mut runs = None;
    square.server(name, |config| runs = Some(Runs::hold(config))).await;
    runs.unwrap()
}

/// A call at a gateway of its own, whose run is about to begin.
async fn begin_call(
    square: &Square,
    user: &Identity,
    (server, runs): (&str, &mut Runs),
    mut request: Value,
) -> (JoinHandle<Reply>, Job) {
    let gateway = gateway(square, user).await;
    let key = u64::from_le_bytes(tollgate_wire::random()).to_string();
    request["model"] = "tiny".into();
    request["messages"] = json!([{"role": "user", "content": "hi"}]);
    request["stream_options"] = json!({"include_usage": true});
    request["ignore_eos"] = true.into();
    request["provider"] = json!({"only": [server]});
    loop {
        let (gateway, key, request) = (gateway.clone(), key.clone(), request.clone());
        let mut call = tokio::spawn(async move {
            post_to(gateway, "/v1/chat/completions", Some(&key), request).await
        });
        tokio::select! {
            job = runs.next() => return (call, job),
            reply = &mut call => assert_eq!(reply.unwrap().status, 503),
        }
    }
}

/// What a call that must have ended in `length` has cost.
fn price_of(reply: Reply) -> u64 {
    let last = reply.parts.iter().find(|it| it["receipt"].is_object());
    let last = last.unwrap_or_else(|| panic!("it has failed: {:?}", reply.parts.last()));
    assert_eq!(last["choices"][0]["finish_reason"], "length");
    assert_eq!(usage_in(&reply.parts)["cost"], last["receipt"]["price"]);
    last["receipt"]["price"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_at_two_gateways_and_two_servers_that_share_the_last_credits_end_in_length() {
    let square = Square::open().await;
    for (stream, names) in [(false, ["first", "second"]), (true, ["third", "fourth"])] {
        let user = square.party(BALANCE).await;
        let mut calls = vec![];
        for name in names {
            let mut runs = held_server(&square, name).await;
            let request = json!({"max_tokens": null, "stream": stream});
            calls.push((begin_call(&square, &user, (name, &mut runs), request).await, runs));
        }
        let mut prices = vec![];
        for ((call, job), runs) in calls {
            runs.release(job);
            prices.push(price_of(call.await.unwrap()));
        }
        assert!(prices[1] <= 1 && prices[0] + prices[1] == BALANCE.0, "{prices:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_at_four_gateways_and_one_server_that_share_the_last_credits_end_in_length() {
    let square = Square::open().await;
    let user = square.party(BALANCE).await;
    let mut runs = held_server(&square, "server").await;
    let mut begun = vec![];
    for stream in [false, true, false, true] {
        let request = json!({"max_tokens": null, "stream": stream});
        begun.push(begin_call(&square, &user, ("server", &mut runs), request).await);
    }
    let (calls, jobs): (Vec<_>, Vec<_>) = begun.into_iter().unzip();
    jobs.into_iter().for_each(|job| runs.release(job));
    let replies = futures::future::try_join_all(calls).await.unwrap();
    assert_eq!(replies.into_iter().map(price_of).sum::<u64>(), BALANCE.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stated_limit_that_fills_the_context_is_never_sold_under_its_price() {
    let square = Square::open().await;
    let mut runs = held_server(&square, "server").await;
    let rich = square.party(PLENTY).await;
    let (call, job) = begin_call(&square, &rich, ("server", &mut runs), json!({})).await;
    let limit = job.order.task.max_tokens;
    runs.release(job);
    let price = price_of(call.await.unwrap());

    let user = square.party(Credits(price)).await;
    let mut calls = vec![];
    for name in ["first", "second"] {
        let mut runs = held_server(&square, name).await;
        let request = json!({"max_tokens": limit});
        calls.push((begin_call(&square, &user, (name, &mut runs), request).await, runs));
    }
    let mut prices = vec![];
    for ((call, job), runs) in calls {
        runs.release(job);
        prices.extend(Some(call.await.unwrap()).filter(|it| it.status == 200).map(price_of));
    }
    assert_eq!(prices, [price]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_is_sold_for_less_than_its_price_costs_its_user_trust() {
    let square = Square::open().await;
    let context = square.manifest.context;
    let mut runs = None;
    let listing = square.server("server", |config| {
        config.limits.unclaimed_tokens = context.into();
        runs = Some(Runs::hold(config));
    });
    let listing = listing.await;
    let mut runs = runs.unwrap();
    let user = square.party(PLENTY).await;
    let limit = context - PROMPT.len() as u32;
    let short_chat = || {
        let placed = square.order(&user, &listing, |order| {
            order.task.max_tokens = limit;
            order.task.stop = vec![square.truth()[2]];
        });
        square.seller(&listing).sell(placed, PROMPT.to_vec())
    };
    let (sale, job) = start(&mut runs, short_chat).await;
    let party = square.client.party(user.clone());
    party.stake(PLENTY - Credits(1)).await.unwrap();
    runs.release(job);
    let last = sale.collect::<Vec<_>>().await.pop();
    assert!(
        matches!(&last, Some(Delivery::Receipt(it)) if it.body.price == Credits(1)),
        "{last:?}"
    );

    party.unstake(PLENTY - Credits(1)).await.unwrap();
    eventually("the user is capped", async || {
        let decline = runs.decline(order(&square, &user, &listing, limit)).await;
        matches!(decline, Decline::Capped { retry_after_ms: 60_000.. })
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the last credits were promised twice")]
async fn calls_with_stated_limits_at_two_gateways_are_served_or_get_a_402() {
    let square = Square::open().await;
    let user = square.party(BALANCE).await;
    let mut calls = vec![];
    for name in ["first", "second"] {
        let mut runs = held_server(&square, name).await;
        let request = json!({"max_tokens": 150});
        calls.push((begin_call(&square, &user, (name, &mut runs), request).await, runs));
    }
    for ((call, job), runs) in calls {
        runs.release(job);
        let status = call.await.unwrap().status;
        assert!(matches!(status, 200 | 402), "the last credits were promised twice");
    }
}
