//! What HTTP clients are told when a purchase goes wrong, and what their retries cost.

use std::sync::{Arc, Mutex};

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use serde_json::{Value, json};
use tollgate_gateway::openai::{Config, Gateway};
use tollgate_model_import::{Catalog, ModelName};
use tollgate_protocol::{Credits, Delivery, Identity, Lengths};
use tower::ServiceExt;

use crate::selling::Runs;
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, TARIFF};

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    retry_after: bool,
    /// The body, or the data of each event.
    pub parts: Vec<Value>,
}

pub async fn gateway(square: &Square, user: &Identity) -> Router {
    let config = Config {
        models: vec![square.offered_with(Catalog::from_env().tokenizer(&ModelName::Tiny).unwrap())],
        books: tollgate_gateway::books::Books::in_memory(),
        sellers: square.endpoints.clone(),
        users: [("sk-test".to_owned(), user.clone())].into(),
        audit_timeout: std::time::Duration::from_secs(2),
        seed: tollgate_wire::random(),
        on_purchase: Box::new(|_| {}),
    };
    Gateway::open(square.client.clone(), config).await.router()
}

/// Asks for an answer at [`PRICE`], with the `extra` fields.
pub async fn post(gateway: Router, idempotency_key: Option<&str>, extra: Value) -> Reply {
    let mut body = json!({"model": "tiny", "prompt": PROMPT, "max_tokens": OUTPUT_LEN, "seed": 7});
    body.as_object_mut().unwrap().extend(extra.as_object().unwrap().clone());
    post_to(gateway, "/v1/completions", idempotency_key, body).await
}

pub async fn post_to(
    gateway: Router,
    path: &str,
    idempotency_key: Option<&str>,
    body: Value,
) -> Reply {
    let mut request = Request::post(path).header("authorization", "Bearer sk-test");
    if let Some(key) = idempotency_key {
        request = request.header("idempotency-key", key);
    }
    let response = gateway.oneshot(request.body(Body::from(body.to_string())).unwrap()).await;
    let (head, body) = response.unwrap().into_parts();
    let text = String::from_utf8(to_bytes(body, usize::MAX).await.unwrap().into()).unwrap();
    let parts =
        text.lines().filter(|line| !line.is_empty()).map(|line| line.trim_start_matches("data: "));
    Reply {
        status: head.status.as_u16(),
        retry_after: head.headers.contains_key("retry-after"),
        parts: parts.map(|part| serde_json::from_str(part).unwrap_or(part.into())).collect(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refusals_are_statuses_even_for_streams_and_say_when_to_retry() {
    let square = Square::open().await;
    square.server("capped", |config| config.limits.unclaimed_tokens = 0).await;
    square.server("full", |config| config.limits.sales = 0).await;
    square.rogue("gone", async |_| vec![]).await;
    let user = square.party(PRICE).await;
    let gateway = gateway(&square, &user).await;

    let cases = [
        ("capped", 99, 402),
        ("capped", 1, 429),
        ("full", 1, 503),
        ("gone", 1, 503),
        ("nobody", 1, 400),
    ];
    let check = async |(server, max_tokens, status): (&str, u32, u16)| {
        let extra =
            json!({"provider": {"only": [server]}, "max_tokens": max_tokens, "stream": true});
        let reply = post(gateway.clone(), None, extra).await;
        assert_eq!((reply.status, reply.retry_after), (status, status > 402), "{reply:?}");
        let fields: Vec<_> = reply.parts[0]["error"].as_object().unwrap().keys().collect();
        assert_eq!(fields, ["message", "type", "param", "code"]);
    };
    futures::future::join_all(cases.map(check)).await;
    assert_eq!(square.funds(&user).await.balance, PRICE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_fails_ends_in_an_error_event_and_never_says_that_it_finished() {
    let square = Square::open().await;
    square.rogue("quitter", async |deal| vec![deal.says(&deal.truth)]).await;
    let liar = square.rogue("liar", async |deal| {
        vec![
            deal.says(&deal.falsehood()),
            Delivery::Receipt(deal.claim(&deal.truth).await.unwrap()),
        ]
    });
    liar.await;
    let user = square.party(PLENTY).await;
    let gateway = gateway(&square, &user).await;

    for (server, code) in [("quitter", "unserved"), ("liar", "overturned")] {
        let extra = json!({"provider": {"only": [server]}, "stream": true});
        let Reply { status, parts, .. } = post(gateway.clone(), None, extra).await;
        let (last, chunks) = parts.split_last().unwrap();
        assert_eq!((status, last["error"]["code"].as_str()), (200, Some(code)));
        assert!(chunks.iter().all(|chunk| chunk["choices"][0]["finish_reason"].is_null()));
    }
    assert_eq!(square.funds(&user).await.balance, PLENTY + square.reward().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_of_responses_or_of_messages_that_fails_ends_in_an_event_named_error() {
    let square = Square::open().await;
    square.rogue("quitter", async |deal| vec![deal.says(&deal.truth)]).await;
    let gateway = gateway(&square, &square.party(PLENTY).await).await;
    for (path, input, limit) in [
        ("/v1/responses", "input", "max_output_tokens"),
        ("/v1/messages", "messages", "max_tokens"),
    ] {
        let body = json!({"model": "tiny", input: [{"role": "user", "content": "hi"}], limit: 12,
            "seed": 1, "stream": true});
        let Reply { status, parts, .. } = post_to(gateway.clone(), path, None, body).await;
        let [before @ .., name, last] = &parts[..] else { panic!("{parts:?}") };
        assert_eq!((status, name), (200, &json!("event: error")));
        assert_eq!([&last["type"], &last["error"]["code"]], ["error", "unserved"]);
        let ends = ["response.completed", "response.incomplete", "message_delta", "message_stop"];
        assert!(before.iter().all(|event| ends.iter().all(|end| event["type"] != *end)));
        if path == "/v1/responses" {
            assert_eq!(last["sequence_number"], before.len() / 2);
            assert_eq!(
                [&last["code"], &last["message"]],
                [&json!("unserved"), &last["error"]["message"]]
            );
        }
    }
}

/// The server contradicts itself on its first order, and hangs up on every other.
#[tokio::test(flavor = "multi_thread")]
async fn an_error_names_the_order_that_stands_and_not_the_lie_before_it() {
    let square = Square::open().await;
    let auditor = square.client.party(square.party(PLENTY).await);
    auditor.stake(Credits(PLENTY.0 / 2)).await.unwrap();
    auditor.seat(square.manifest.root(), true).await.unwrap();
    let (orders, cluster) = (Arc::new(Mutex::new(vec![])), square.client.cluster());
    for name in ["first", "second"] {
        let taken = orders.clone();
        let server = square.rogue(name, move |deal| {
            let mut taken = taken.lock().unwrap();
            taken.push(deal.order.id(cluster));
            let is_first = taken.len() == 1;
            async move {
                if !is_first {
                    return vec![];
                }
                let receipt = deal.claim(&deal.truth).await.unwrap();
                vec![deal.says(&deal.falsehood()), Delivery::Receipt(receipt)]
            }
        });
        server.await;
    }
    let user = square.party(PLENTY).await;
    let extra = json!({"audit": true, "provider": {"only": ["first", "second"]}});
    let reply = post(gateway(&square, &user).await, None, extra).await;

    let orders = orders.lock().unwrap();
    let (lie, standing) = (orders[0], orders[orders.len() - 1]);
    let message = reply.parts[0]["error"]["message"].as_str().unwrap();
    assert!(reply.status == 503 && lie != standing, "{reply:?}");
    assert!(message.contains(&standing.to_string()), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idempotency_key_buys_one_answer_at_any_gateway() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let user = square.party(PLENTY).await;
    let buy = async |extra| post(gateway(&square, &user).await, Some("key"), extra).await;
    let unseeded = || json!({"seed": null});

    let (first, twin) = tokio::join!(buy(unseeded()), buy(unseeded()));
    for other in [twin, buy(unseeded()).await] {
        let said =
            |reply: &Reply| (reply.parts[0]["id"].clone(), reply.parts[0]["choices"].clone());
        assert_eq!((other.status, said(&other)), (200, said(&first)));
    }
    assert_eq!(buy(json!({"seed": 1})).await.status, 422);
    let price = Credits(first.parts[0]["receipt"]["price"].as_u64().unwrap());
    assert_eq!(square.funds(&user).await.balance, PLENTY - price);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_times_out_and_retries_with_no_key_pays_once() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let (gateway, mut runs) = (gateway(&square, &user).await, runs.unwrap());
    let ask = || post(gateway.clone(), None, json!({"seed": null}));

    let abandoned =
        tokio::select! { job = runs.next() => job, reply = ask() => panic!("{reply:?}") };
    let id = abandoned.id.to_string();
    runs.release(abandoned);
    tokio::spawn(async move {
        loop {
            let job = runs.next().await;
            runs.release(job);
        }
    });
    assert_eq!(ask().await.parts[0]["id"], id);
    assert_eq!(square.client.overview().await.counts.claimed, 1);
    assert_ne!(ask().await.parts[0]["id"], id);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_constrained_answer_fits_and_its_steering_is_paid_for() {
    let square = Square::open().await;
    square.server("honest", |_| {}).await;
    let user = square.party(PLENTY).await;
    // Its automaton takes several pieces of a claim.
    let regex = json!({"regex": "[a-c]{3}-[0-9]{2}|x{2000}y"});
    let extra = json!({"structured_outputs": regex, "logit_bias": {"120": -100}, "top_k": 5,
        "min_p": 0.01, "repetition_penalty": 1.2, "max_tokens": 20});
    let reply = post(gateway(&square, &user).await, None, extra).await;
    let (body, choice) = (&reply.parts[0], &reply.parts[0]["choices"][0]);
    assert_eq!((reply.status, &choice["finish_reason"]), (200, &json!("stop")), "{body}");
    let (letters, digits) = choice["text"].as_str().unwrap().split_once('-').unwrap();
    assert!(letters.len() == 3 && digits.len() == 2 && digits.parse::<u8>().is_ok(), "{body}");
    let plain = TARIFF.price(Lengths::plain(PROMPT.len() as u32, 7));
    assert!(body["receipt"]["price"].as_u64().unwrap() > plain.0, "{body}");
}

#[tokio::test(flavor = "multi_thread")]
async fn log_probabilities_cover_the_prompt_and_the_output_and_say_that_they_are_unchecked() {
    let square = Square::open().await;
    square.server("honest", |_| {}).await;
    let gateway = gateway(&square, &square.party(PLENTY).await).await;
    let extra = json!({"prompt": "abc", "max_tokens": 40, "temperature": 0, "ignore_eos": true});
    let plain = post(gateway.clone(), None, extra.clone()).await.parts.remove(0);
    assert_eq!(plain["choices"][0]["logprobs"], Value::Null);

    let mut extra = extra;
    (extra["logprobs"], extra["echo"]) = (20.into(), true.into());
    let body = post(gateway, None, extra).await.parts.remove(0);
    let (choice, logprobs) = (&body["choices"][0], &body["choices"][0]["logprobs"]);
    assert_eq!(square.unsalted_root(&body).await, square.unsalted_root(&plain).await);
    assert_eq!(choice["text"], format!("abc{}", plain["choices"][0]["text"].as_str().unwrap()));
    assert_eq!((&logprobs["unchecked"], &logprobs["tokens"][2]), (&json!(true), &json!("c")));
    let own = logprobs["token_logprobs"].as_array().unwrap();
    assert!(own.len() == 43 && own[0].is_null());
    for (own, rivals) in own.iter().zip(logprobs["top_logprobs"].as_array().unwrap()).skip(3) {
        let rivals = rivals.as_object().unwrap().values().map(|it| it.as_f64().unwrap());
        assert_eq!(rivals.clone().reduce(f64::max), own.as_f64(), "the draw is greedy");
        assert!((0.1..1.0).contains(&rivals.map(f64::exp).sum::<f64>()));
    }
}
