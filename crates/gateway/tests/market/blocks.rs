//! How each API shows an answer's reasoning, and a call that is cut off.

use std::sync::{Arc, OnceLock};

use axum::Router;
use serde_json::{Value, json};
use tollgate_gateway::buyer::{Purchase, StopScanner, Surplus};
use tollgate_gateway::openai::earlier_keyed_nonce;
use tollgate_protocol::{Delivery, Token};

use crate::api::{gateway, post_to};
use crate::bills::usage_in;
use crate::square::{PLENTY, Square, purchase};

const THOUGHTFUL: &str = "<think>\nhm\n</think>\n\nyes";

/// A gateway whose server says as much of `text` as each order allows.
async fn saying(square: &Square, text: &'static str) -> Router {
    let server = square.rogue("server", move |deal| async move {
        let limit = deal.order.body.task.max_tokens as usize;
        let output = Vec::from_iter(text.bytes().take(limit).map(Token::from));
        let output = deal.up_to_stop(&output);
        vec![deal.says(output), Delivery::Receipt(deal.claim(output).await.unwrap())]
    });
    server.await;
    gateway(square, &square.party(PLENTY).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn reasoning_is_apart_from_the_answer_in_every_api_whole_and_streamed() {
    let square = Square::open().await;
    let gateway = saying(&square, THOUGHTFUL).await;
    for (path, input, whole, streamed) in [
        (
            "/v1/chat/completions",
            "messages",
            ["/choices/0/message/reasoning", "/choices/0/message/content"],
            ["/choices/0/delta/reasoning_content", "/choices/0/delta/content"],
        ),
        (
            "/v1/messages",
            "messages",
            ["/content/0/thinking", "/content/1/text"],
            ["/delta/thinking", "/delta/text"],
        ),
        (
            "/v1/responses",
            "input",
            ["/output/0/content/0/text", "/output/1/content/0/text"],
            ["/response.reasoning_text.delta", "/response.output_text.delta"],
        ),
    ] {
        for (stream, places) in [(false, whole), (true, streamed)] {
            let body = json!({"model": "tiny", input: [{"role": "user", "content": "hi"}],
                "max_tokens": THOUGHTFUL.len(), "stream": stream, "stream_options": {"include_usage": true}});
            let parts = post_to(gateway.clone(), path, None, body).await.parts;
            let text_at = |place: &str| {
                let found = parts.iter().filter_map(|part| match part["type"] == place[1..] {
                    true => part.get("delta"),
                    false => part.pointer(place),
                });
                String::from_iter(found.filter_map(Value::as_str))
            };
            assert_eq!(places.map(text_at), ["hm", "yes"], "{parts:?}");
            let usage = usage_in(&parts);
            let details =
                usage.get("output_tokens_details").unwrap_or(&usage["completion_tokens_details"]);
            let tokens = details.get("thinking_tokens").unwrap_or(&details["reasoning_tokens"]);
            assert_eq!(tokens, "<think>\nhm\n</think>".len(), "{usage}");
        }
    }
    let body = json!({"model": "tiny", "prompt": "hi", "max_tokens": THOUGHTFUL.len()});
    let reply = post_to(gateway, "/v1/completions", None, body).await;
    assert_eq!(reply.parts[0]["choices"][0]["text"], THOUGHTFUL);
    assert_eq!(reply.parts[0]["usage"]["completion_tokens_details"]["reasoning_tokens"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prompt_may_open_the_reasoning() {
    let square = Square::open().await;
    let gateway = saying(&square, "yes").await;
    let messages =
        json!([{"role": "user", "content": "hi"}, {"role": "assistant", "content": "<think>"}]);
    let body = json!({"model": "tiny", "messages": messages, "continue_final_message": true,
            "max_tokens": 3});
    let reply = post_to(gateway.clone(), "/v1/chat/completions", None, body).await;
    assert_eq!(reply.parts[0]["choices"][0]["message"]["reasoning"], "yes", "{reply:?}");
    assert_eq!(reply.parts[0]["usage"]["completion_tokens_details"]["reasoning_tokens"], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_is_cut_off_anywhere_leaves_none_of_its_format_in_the_text() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let gateway = gateway(&square, &square.party(PLENTY).await).await;
    let tool =
        json!({"name": "f", "parameters": {"type": "object", "additionalProperties": false}});
    for max_tokens in 1.. {
        let body = json!({"model": "tiny", "messages": [{"role": "user", "content": "hi"}], "seed": 1,
            "tools": [{"type": "function", "function": tool}], "tool_choice": "required",
            "parallel_tool_calls": false, "max_tokens": max_tokens});
        let reply = post_to(gateway.clone(), "/v1/chat/completions", None, body).await;
        let choice = &reply.parts[0]["choices"][0];
        assert_eq!(choice["message"]["content"].as_str().unwrap_or_default(), "");
        if choice["finish_reason"] != "length" {
            return assert_eq!(choice["finish_reason"], "tool_calls", "{reply:?}");
        }
    }
}

/// The choice that a chat with the tool `f` and the `extra` fields gets, if its model says `text`.
async fn choice_for(text: &'static str, mut extra: Value) -> Value {
    let square = Square::open().await;
    let gateway = saying(&square, text).await;
    let body = json!({"model": "tiny", "messages": [{"role": "user", "content": "hi"}],
        "tools": [{"type": "function", "function": {"name": "f"}}], "max_tokens": text.len()});
    extra.as_object_mut().unwrap().extend(body.as_object().unwrap().clone());
    post_to(gateway, "/v1/chat/completions", None, extra).await.parts[0]["choices"][0].take()
}

const CALL: &str = r#"<tool_call>{"name": "f", "arguments": {"city": "Rome"}}</tool_call> So"#;

#[tokio::test(flavor = "multi_thread")]
async fn text_that_is_cut_off_keeps_an_end_that_might_have_begun_a_call() {
    assert_eq!(choice_for("1 <", json!({})).await["message"]["content"], "1 <");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_a_stop_string_cuts_off_is_not_said_to_be_ready() {
    for (stop, reason) in [("me\"}", "stop"), ("So", "tool_calls")] {
        assert_eq!(choice_for(CALL, json!({"stop": stop})).await["finish_reason"], reason);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stop_string_applies_only_to_the_answer() {
    for (stop, content) in
        [("hm", "yes"), ("\n", "yes"), ("\n\ny", "yes"), ("s", "ye"), ("es", "y")]
    {
        let message = choice_for(THOUGHTFUL, json!({"stop": stop})).await["message"].take();
        assert_eq!([&message["reasoning"], &message["content"]], ["hm", content], "{stop:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stop_string_does_not_end_a_chat_in_white_space_before_its_reasoning() {
    let choice = choice_for("\n<think>hm</think>yes\nno", json!({"stop": "\n"})).await;
    assert_eq!([&choice["message"]["content"], &choice["finish_reason"]], ["yes", "stop"]);
}

/// Has a buyer end its run at this token, as the first releases did at a stop string of several tokens.
#[derive(Debug)]
struct EndsAt(Token);

impl Surplus for EndsAt {
    fn scanner(&self) -> StopScanner {
        let last = self.0;
        Box::new(move |token| token == last)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_of_a_chat_that_an_earlier_release_stopped_in_its_reasoning_ends_as_it_did_then() {
    const OUTPUT: &str = "<think>so hm";
    let square = Square::open().await;
    let first_order = Arc::new(OnceLock::new());
    let noted = first_order.clone();
    let server = square.rogue("server", move |mut deal| {
        noted.get_or_init(|| (deal.order.body.task.clone(), deal.prompt.clone()));
        async move {
            let output = Vec::from_iter(OUTPUT.bytes().map(Token::from));
            let task = &deal.order.body.task;
            let is_whole =
                task.max_tokens as usize == output.len() || task.stop.contains(&b'm'.into());
            match is_whole {
                true => {
                    vec![deal.says(&output), Delivery::Receipt(deal.claim(&output).await.unwrap())]
                }
                false => vec![Delivery::Receipt(deal.run_until_permit(&output).await.unwrap())],
            }
        }
    });
    let server = server.await;
    let user = square.party(PLENTY).await;
    let gateway = gateway(&square, &user).await;
    let ask = async |key: &str, stop: &str, max_tokens: usize, stream: bool| {
        let body = json!({"model": "tiny", "messages": [{"role": "user", "content": "hi"}], "seed": 7,
            "max_tokens": max_tokens, "stop": stop, "stream": stream});
        let reply = post_to(gateway.clone(), "/v1/chat/completions", Some(key), body).await;
        assert_eq!(reply.status, 200, "{reply:?}");
        let reasoning = if stream { "delta/reasoning_content" } else { "message/reasoning" };
        [reasoning, "finish_reason"].map(|place| {
            let place = format!("/choices/0/{place}");
            String::from_iter(reply.parts.iter().filter_map(|it| it.pointer(&place)?.as_str()))
        })
    };

    // A run of this release may reach its limit just after such a string.
    for stream in [false, true] {
        assert_eq!(ask("new", "m", OUTPUT.len(), stream).await, ["so hm", "length"]);
    }
    let (task, prompt) = first_order.get().unwrap();
    for (stop, reasoning) in [("m", "so h"), (" hm", "so")] {
        let mut earlier = Purchase {
            nonce: earlier_keyed_nonce(&user, stop.trim().as_bytes()),
            prompt: prompt.clone(),
            sampling: task.sampling,
            stop: task.stop.clone(),
            max_tokens: 40,
            ..purchase(&user, &[&server])
        };
        match stop.as_bytes() {
            &[token] => earlier.stop.push(token.into()),
            _ => earlier.early_end.surplus = Some(Arc::new(EndsAt(b'm'.into()))),
        }
        square.buyer.buy(earlier).await.unwrap();
        for stream in [false, true] {
            assert_eq!(ask(stop.trim(), stop, 40, stream).await, [reasoning, "stop"], "{stop:?}");
        }
    }
    assert_eq!(square.client.overview().await.counts.claimed, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stop_string_that_names_the_end_of_reasoning_ends_the_run_there() {
    let choice = choice_for(THOUGHTFUL, json!({"stop": "</think>"})).await;
    assert_eq!([&choice["message"]["reasoning"], &choice["finish_reason"]], ["hm\n", "stop"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn without_parallel_calls_a_run_ends_at_its_call_though_no_tool_is_strict() {
    let at_its_limit = choice_for(CALL, json!({"parallel_tool_calls": false})).await;
    assert_eq!(at_its_limit["finish_reason"], "tool_calls");

    let square = Square::open().await;
    // Its last letter is the first that is no part of the call.
    let text = &CALL[..CALL.len() - 1];
    let server = square.rogue("server", move |mut deal| async move {
        let output = Vec::from_iter(text.bytes().map(Token::from));
        vec![Delivery::Receipt(deal.run_until_permit(&output).await.unwrap())]
    });
    server.await;
    let gateway = gateway(&square, &square.party(PLENTY).await).await;
    let body = json!({"model": "tiny", "messages": [{"role": "user", "content": "hi"}], "max_tokens": 200,
        "tools": [{"type": "function", "function": {"name": "f"}}], "parallel_tool_calls": false});
    for _ in ["first try", "retry"] {
        let reply =
            post_to(gateway.clone(), "/v1/chat/completions", Some("key"), body.clone()).await;
        assert_eq!(reply.parts[0]["choices"][0]["finish_reason"], "tool_calls", "{reply:?}");
        assert_eq!(reply.parts[0]["usage"]["completion_tokens"], text.len());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chats_key_that_is_reused_with_a_stop_string_of_one_token_is_refused() {
    let square = Square::open().await;
    let gateway = saying(&square, "a\nb").await;
    for (stop, status) in [(json!([]), 200), (json!("\n"), 422)] {
        let body = json!({"model": "tiny", "messages": [{"role": "user", "content": "hi"}],
            "max_tokens": 3, "stop": stop});
        assert_eq!(
            post_to(gateway.clone(), "/v1/chat/completions", Some("key"), body).await.status,
            status
        );
    }
}
