//! Tools, several choices, and the three APIs, as HTTP clients see them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use serde_json::{Value, json};
use tollgate_protocol::{Delivery, Lengths, Token};
use tower::ServiceExt;

use crate::api::gateway;
use crate::square::{PLENTY, Square, TARIFF, eventually};

const CHAT: &str = "/v1/chat/completions";
const END: Token = 256;

/// The status, and the body or the data of each event. An event's name must be its `type`.
async fn post(api: &Router, path: &str, mut body: Value) -> (u16, Vec<Value>) {
    body["model"] = "tiny".into();
    let request = Request::post(path).header("x-api-key", "sk-test");
    let response = api.clone().oneshot(request.body(Body::from(body.to_string())).unwrap()).await;
    let (head, body) = response.unwrap().into_parts();
    let text = String::from_utf8(to_bytes(body, usize::MAX).await.unwrap().into()).unwrap();
    let read = |event: &str| {
        let (name, data) =
            event.split_once("data: ").filter(|_| !event.starts_with('{')).unwrap_or(("", event));
        let data: Value = serde_json::from_str(data).unwrap_or(data.into());
        assert!(name.is_empty() || name == format!("event: {}\n", data["type"].as_str().unwrap()));
        data
    };
    (head.status.as_u16(), text.split_terminator("\n\n").map(read).collect())
}

async fn whole(api: &Router, path: &str, body: Value) -> Value {
    let (status, mut parts) = post(api, path, body).await;
    assert_eq!(status, 200, "{parts:?}");
    parts.remove(0)
}

async fn events(api: &Router, path: &str, mut body: Value) -> Vec<Value> {
    body["stream"] = true.into();
    let (status, events) = post(api, path, body).await;
    assert_eq!(status, 200, "{events:?}");
    events
}

/// The strings at `pointer` in all `events`, joined.
fn joined(events: &[Value], pointer: &str) -> String {
    events.iter().filter_map(|event| event.pointer(pointer)?.as_str()).collect()
}

async fn honest_market() -> (Square, Router) {
    let square = Square::open().await;
    square.server("honest", |_| {}).await;
    let api = gateway(&square, &square.party(PLENTY).await).await;
    (square, api)
}

/// A market whose one server answers every order with `text`, a few bytes at a time.
async fn market_that_says(text: &'static str) -> (Square, Router) {
    let square = Square::open().await;
    let server = square.rogue("server", move |deal| async move {
        let output = Vec::from_iter(text.bytes().map(Token::from).chain([END]));
        let output = deal.up_to_stop(&output);
        let parts = output.chunks(7).zip((0..).step_by(7));
        let mut sent =
            Vec::from_iter(parts.map(|(it, at)| Delivery::Excerpt(deal.excerpt(at, it))));
        sent.push(Delivery::Receipt(deal.claim(output).await.unwrap()));
        sent
    });
    server.await;
    let api = gateway(&square, &square.party(PLENTY).await).await;
    (square, api)
}

const TWO_CALLS: &str = "So.<tool_call>\n{\"name\": \"f\", \"arguments\": {\"x\": \"é\"}}\n</tool_call>\n\
    <tool_call>\n{\"name\": \"g\", \"arguments\": {}}\n</tool_call>\n";
const FIRST_ARGUMENTS: &str = r#"{"x": "é"}"#;

fn asking(tool: impl Fn(&str) -> Value) -> Value {
    json!({"messages": [{"role": "user", "content": "hi"}], "max_tokens": 200, "tools": [tool("f"), tool("g")]})
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chat_has_its_text_and_its_calls_apart_whole_or_streamed() {
    let (_square, api) = market_that_says(TWO_CALLS).await;
    let body = asking(|name| json!({"type": "function", "function": {"name": name}}));
    let choice = whole(&api, CHAT, body.clone()).await["choices"][0].take();
    let calls = choice["message"]["tool_calls"].as_array().unwrap();
    assert_eq!([&choice["message"]["content"], &choice["finish_reason"]], ["So.", "tool_calls"]);
    assert_eq!(calls[0]["function"], json!({"name": "f", "arguments": FIRST_ARGUMENTS}));
    assert_eq!(calls[1]["function"], json!({"name": "g", "arguments": "{}"}));
    assert_ne!(calls[0]["id"], calls[1]["id"]);

    let chunks = events(&api, CHAT, body.clone()).await;
    let parts = chunks.iter().filter_map(|it| it["choices"][0]["delta"]["tool_calls"].as_array());
    let of_call = |index: u64| {
        Vec::from_iter(parts.clone().flatten().filter(|it| it["index"] == index).cloned())
    };
    assert_eq!(joined(&chunks, "/choices/0/delta/content"), "So.");
    assert_eq!([0, 1].map(|it| joined(&of_call(it), "/function/name")), ["f", "g"]);
    assert_eq!(
        [0, 1].map(|it| joined(&of_call(it), "/function/arguments")),
        [FIRST_ARGUMENTS, "{}"]
    );
    assert_eq!(joined(&chunks, "/choices/0/finish_reason"), "tool_calls");

    let mut body = body;
    body["tool_choice"] = "none".into();
    assert_eq!(whole(&api, CHAT, body).await["choices"][0]["message"]["content"], TWO_CALLS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_response_has_an_item_for_each_block_and_its_stream_builds_the_same() {
    let (_square, api) = market_that_says(TWO_CALLS).await;
    let tools = ["f", "g"].map(|name| json!({"type": "function", "name": name}));
    let body = json!({"input": "hi", "max_output_tokens": 200, "tools": tools});
    let response = whole(&api, "/v1/responses", body.clone()).await;
    let output = response["output"].as_array().unwrap();
    assert_eq!(joined(output, "/type"), "messagefunction_callfunction_call");
    assert_eq!(
        [&output[0]["content"][0]["text"], &output[1]["arguments"]],
        ["So.", FIRST_ARGUMENTS]
    );
    assert!(response["status"] == "completed" && response["receipt"].is_object());

    let events = events(&api, "/v1/responses", body).await;
    let (first, last) = (&events[0], &events[events.len() - 1]);
    assert_eq!([&first["type"], &last["type"]], ["response.created", "response.completed"]);
    assert!(events.iter().zip(0..).all(|(event, count)| event["sequence_number"] == count));
    assert_eq!(joined(&events, "/delta"), format!("So.{FIRST_ARGUMENTS}{{}}"));
    let finished = events.iter().filter(|event| event["type"] == "response.output_item.done");
    assert_eq!(Value::from_iter(finished.map(|it| it["item"].clone())), last["response"]["output"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_anthropic_message_has_blocks_and_says_why_it_stopped() {
    let (_square, api) = market_that_says(TWO_CALLS).await;
    let mut body = asking(|name| json!({"name": name, "input_schema": {"type": "object"}}));
    let message = whole(&api, "/v1/messages", body.clone()).await;
    assert_eq!(message["content"][0], json!({"type": "text", "text": "So."}));
    assert_eq!(
        (&message["content"][1]["input"], &message["stop_reason"]),
        (&json!({"x": "é"}), &json!("tool_use"))
    );
    let counted = whole(&api, "/v1/messages/count_tokens", body.clone()).await;
    assert_eq!(counted["input_tokens"], message["usage"]["input_tokens"]);

    let events = events(&api, "/v1/messages", body.clone()).await;
    let mut kinds = Vec::from_iter(events.iter().map(|event| event["type"].as_str().unwrap()));
    kinds.dedup();
    let block = ["content_block_start", "content_block_delta", "content_block_stop"];
    assert_eq!(
        kinds,
        [&["message_start"][..], &block.repeat(3), &["message_delta", "message_stop"]].concat()
    );
    assert_eq!(joined(&events, "/delta/partial_json"), format!("{FIRST_ARGUMENTS}{{}}"));

    body["stop_sequences"] = json!(["never", "o.<"]);
    let stopped = whole(&api, "/v1/messages", body).await;
    assert_eq!([&stopped["stop_reason"], &stopped["stop_sequence"]], ["stop_sequence", "o.<"]);
}

fn forcing() -> Value {
    let parameters = json!({"properties": {"x": {"type": "integer", "minimum": 1, "maximum": 5}}, "required": ["x"]});
    let mut body = asking(
        |name| json!({"type": "function", "function": {"name": name, "parameters": parameters}}),
    );
    body["tool_choice"] = json!({"type": "function", "function": {"name": "g"}});
    body
}

#[tokio::test(flavor = "multi_thread")]
async fn a_model_that_knows_no_tools_is_made_to_call_the_forced_one_rightly() {
    let (_square, api) = honest_market().await;
    let choice = whole(&api, CHAT, forcing()).await["choices"][0].take();
    let [call] = &choice["message"]["tool_calls"].as_array().unwrap()[..] else {
        panic!("{choice}")
    };
    assert_eq!([&choice["finish_reason"], &call["function"]["name"]], ["tool_calls", "g"]);
    assert!(choice["message"]["content"].is_null());
    let arguments: Value =
        serde_json::from_str(call["function"]["arguments"].as_str().unwrap()).unwrap();
    assert!((1..=5).contains(&arguments["x"].as_u64().unwrap()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forced_call_that_breaks_its_schema_is_not_said_to_be_finished() {
    let text = "<tool_call>\n{\"name\": \"g\", \"arguments\": {\"x\": 6}}\n</tool_call>";
    let (_square, api) = market_that_says(text).await;
    assert_eq!(whole(&api, CHAT, forcing()).await["choices"][0]["finish_reason"], "length");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_choice_is_its_own_purchase_in_the_order_of_the_prompts() {
    let (square, api) = honest_market().await;
    let body = json!({"prompt": ["a", "bc"], "n": 2, "seed": 7, "max_tokens": 9, "echo": true,
        "ignore_eos": true, "stream_options": {"include_usage": true}});
    let response = whole(&api, "/v1/completions", body.clone()).await;
    assert_eq!(square.client.overview().await.counts.claimed, 4);
    assert_eq!(
        response["usage"],
        json!({"prompt_tokens": 6, "completion_tokens": 36, "total_tokens": 42, "steering_tokens": 0,
            "prompt_tokens_details": {"cached_tokens": 0}, "completion_tokens_details": {"reasoning_tokens": 0},
            "cost": TARIFF.price(Lengths::plain(6, 36))})
    );
    let chunks = events(&api, "/v1/completions", body).await;
    let [chunks @ .., usage, done] = &chunks[..] else { panic!("{chunks:?}") };
    assert_eq!((&usage["usage"], done), (&response["usage"], &json!("[DONE]")));
    assert!(chunks.iter().all(|chunk| chunk.get("usage") == Some(&Value::Null)));
    for (index, (prompt, seed)) in
        [("a", 7), ("a", 8), ("bc", 7), ("bc", 8)].into_iter().enumerate()
    {
        let alone = json!({"prompt": prompt, "seed": seed, "max_tokens": 9, "echo": true, "ignore_eos": true});
        let alone = whole(&api, "/v1/completions", alone).await;
        let choice = &response["choices"][index];
        assert_eq!(
            (&choice["index"], &choice["text"]),
            (&json!(index), &alone["choices"][0]["text"])
        );
        assert_eq!(square.unsalted_root(choice).await, square.unsalted_root(&alone).await);
        let own =
            Vec::from_iter(chunks.iter().filter(|it| it["choices"][0]["index"] == index).cloned());
        assert_eq!(choice["text"], joined(&own, "/choices/0/text"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_after_one_choice_has_failed_pays_for_no_choice_twice() {
    let square = Square::open().await;
    let tries = Arc::new(AtomicUsize::new(0));
    let counted = tries.clone();
    let server = square.rogue("server", move |deal| {
        let fails = counted.load(Ordering::SeqCst) == 0 && deal.order.body.task.prompt_len == 2;
        async move {
            if fails {
                return vec![];
            }
            let receipt = deal.claim(&deal.truth).await.map(Delivery::Receipt);
            [deal.says(&deal.truth)].into_iter().chain(receipt).collect()
        }
    });
    server.await;
    let api = gateway(&square, &square.party(PLENTY).await).await;
    let body = json!({"prompt": ["a", "bc", "def"], "provider": {"only": ["server"]}});
    let (status, error) = post(&api, "/v1/completions", body.clone()).await;
    assert!(
        status == 503 && joined(&error, "/error/message").contains("2 were ordered"),
        "{error:?}"
    );
    tries.store(1, Ordering::SeqCst);
    whole(&api, "/v1/completions", body.clone()).await;
    assert_eq!(square.client.overview().await.counts.claimed, 3);
    whole(&api, "/v1/completions", body).await;
    assert_eq!(
        square.client.overview().await.counts.claimed,
        6,
        "delivered answers were given again"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_with_one_prompt_that_is_too_long_orders_nothing() {
    let (square, api) = honest_market().await;
    let (status, error) =
        post(&api, "/v1/completions", json!({"prompt": ["a", "b".repeat(100_000)]})).await;
    assert_eq!((status, &error[0]["error"]["code"]), (400, &json!("context_length_exceeded")));
    assert_eq!(square.client.overview().await.counts.claimed, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prompt_is_scored_with_no_output_and_parts_of_characters_keep_their_bytes() {
    let (_square, api) = honest_market().await;
    let body = json!({"prompt": "aé", "max_tokens": 0, "echo": true, "logprobs": 0});
    let choice = whole(&api, "/v1/completions", body).await["choices"][0].take();
    assert_eq!([&choice["text"], &choice["finish_reason"]], ["aé", "length"]);
    assert_eq!(choice["logprobs"]["tokens"], json!(["a", r"bytes:\xc3", r"bytes:\xa9"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_and_health_are_where_vllm_has_them() {
    let health = async |api: Router| {
        api.oneshot(Request::get("/health").body(Body::empty()).unwrap()).await.unwrap().status()
    };
    let (_square, api) = honest_market().await;
    let tokens = whole(&api, "/tokenize", json!({"prompt": "hi"})).await;
    assert_eq!((&tokens["tokens"], &tokens["count"]), (&json!([104, 105]), &json!(2)));
    assert_eq!(whole(&api, "/detokenize", json!({"tokens": [104, 105]})).await["prompt"], "hi");
    eventually("the server has answered a probe", async || health(api.clone()).await == 200).await;
    let deserted = Square::open().await;
    assert_eq!(health(gateway(&deserted, &deserted.party(PLENTY).await).await).await, 503);
}
