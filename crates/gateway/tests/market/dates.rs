//! A chat that states no date is retried on a later day. A first try that states one stands for a try on that day.

use std::time::Duration;

use axum::Router;
use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tollgate_gateway::openai::{Config, Gateway};
use tollgate_protocol::{Delivery, Identity, Token};

use crate::api::post_to;
use crate::chats::marked;
use crate::rogue::Deal;
use crate::specimen::text;
use crate::square::{PLENTY, Square};
use crate::text::claiming;

const CHAT: &str = "/v1/chat/completions";
/// A letter, and the end.
const OUTPUT: &[Token] = &[4, 2];

fn yesterday() -> String {
    (Timestamp::now() - SignedDuration::from_hours(24)).strftime("%F").to_string()
}

fn chat(date: &str) -> Value {
    json!({"model": "tiny", "messages": [{"role": "user", "content": "hi"}], "date": date})
}

async fn gateway(square: &Square, user: &Identity) -> Router {
    let template = text("{{ strftime_now('%F') }}{{ messages[0].content }}");
    let tokenizer = marked().with("tokenizer.chat_template", template).on_disk().tokenizer();
    let config = Config {
        models: vec![square.offered_with(tokenizer.unwrap())],
        books: tollgate_gateway::books::Books::in_memory(),
        sellers: square.endpoints.clone(),
        users: [("sk-test".to_owned(), user.clone())].into(),
        audit_timeout: Duration::ZERO,
        seed: tollgate_wire::random(),
        on_purchase: Box::new(|_| {}),
    };
    Gateway::open(square.client.clone(), config).await.router()
}

/// Either order may be claimed, so a retry that streamed another answer could end in `diverged`.
#[tokio::test(flavor = "multi_thread")]
async fn a_retry_orders_the_answer_of_the_day_on_which_an_open_order_was_made() {
    while !retry_an_open_order(false).await {}
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the retry has ordered another answer")]
async fn a_gateway_with_other_books_orders_the_answer_of_the_first_trys_day() {
    while !retry_an_open_order(true).await {}
}

/// False if midnight has passed meanwhile, so that the first tries stand for none that stated no date.
async fn retry_an_open_order(has_other_books: bool) -> bool {
    let square = Square::open().await;
    let (keep, mut deals) = mpsc::unbounded_channel();
    let server = square.rogue("server", move |deal| {
        let unkept = keep.send(deal).err();
        async move {
            let Some(mpsc::error::SendError(deal)) = unkept else { return vec![] };
            vec![deal.says(OUTPUT), Delivery::Receipt(deal.claim(OUTPUT).await.unwrap())]
        }
    });
    server.await;
    let user = square.party(PLENTY).await;
    let api = gateway(&square, &user).await;
    let date = yesterday();
    let ask = async |api: &Router, date: &str, n: usize| {
        let mut body = chat(date);
        body["n"] = n.into();
        body["max_tokens"] = 9.into();
        body["provider"] = json!({"only": ["server"]});
        post_to(api.clone(), CHAT, Some(&n.to_string()), body).await
    };
    for n in [1, 2] {
        assert_eq!(ask(&api, &date, n).await.status, 503);
    }
    if date != yesterday() {
        return false;
    }
    let api = if has_other_books { gateway(&square, &user).await } else { api };
    deals.close();
    let id_of = |deal: Deal| json!(deal.order.id(square.client.cluster()));
    let ordered = Vec::from_iter(std::iter::from_fn(|| deals.try_recv().ok()).map(id_of));
    for n in [1, 2] {
        let retried = ask(&api, "", n).await.parts.remove(0);
        assert!(retried["id"].is_string(), "{retried}");
        let last = retried.pointer("/choices/1/id").unwrap_or(&retried["id"]);
        assert!(
            ordered.contains(&retried["id"]) && ordered.contains(last),
            "the retry has ordered another answer: {retried}"
        );
    }
    true
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paid_chat_that_filled_the_context_is_found_though_its_date_has_grown() {
    let square = Square::open().await;
    let date = yesterday();
    let template =
        format!("{{{{ 'h' if strftime_now('%F') != '{date}' }}}}{{{{ messages[0].content }}}}");
    let specimen = marked().with("tokenizer.chat_template", text(&template));
    let api = claiming(&square, specimen, OUTPUT).await;
    let counted = post_to(api.clone(), "/tokenize", None, chat(&date)).await.parts.remove(0);
    let room = counted["max_model_len"].as_u64().unwrap() - counted["count"].as_u64().unwrap();
    let ask = async |key, date: &str| {
        let mut body = chat(date);
        body["max_tokens"] = room.into();
        post_to(api.clone(), CHAT, key, body).await.parts.remove(0)
    };
    let first = ask(Some("key"), &date).await;
    assert!(first["id"].is_string(), "{first}");
    let retried = ask(Some("key"), "").await;
    assert_eq!([&retried["id"], &retried["usage"]], [&first["id"], &first["usage"]], "{retried}");
    for key in [None, Some("unused")] {
        assert_eq!(ask(key, "").await["error"]["code"], "context_length_exceeded");
    }
    assert_eq!(square.client.overview().await.counts.claimed, 1);
}
