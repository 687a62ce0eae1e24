//! Chats that their templates would not write whole, or would end in reasoning that the output cannot close.

use axum::Router;
use serde_json::{Value, json};
use tollgate_protocol::Token;

use crate::api::post_to;
use crate::chats::marked;
use crate::specimen::{F32, Specimen, text};
use crate::square::Square;
use crate::text::claiming;

const CHAT: &str = "/v1/chat/completions";
const END: Token = 2;
const H: Token = 4;

/// It keeps only the last system message, as DeepSeek-R1's does.
const LAST_SYSTEM: &str = "{{ (messages | selectattr('role', 'eq', 'system') | list)[-1].content }};\
    {% for it in messages if it.role != 'system' %}{{ it.content }};{% endfor %}";

async fn gateway_under(square: &Square, specimen: Specimen, template: &str) -> Router {
    claiming(square, specimen.with("tokenizer.chat_template", text(template)), &[H, END]).await
}

async fn post(api: &Router, path: &str, key: Option<&str>, mut body: Value) -> Value {
    body["model"] = "tiny".into();
    post_to(api.clone(), path, key, body).await.parts.remove(0)
}

/// The prompt that `body` buys, with no control tokens.
async fn bought(api: &Router, path: &str, body: Value) -> String {
    let answer = post(api, path, None, body).await;
    let id = answer["id"].as_str().unwrap_or_else(|| panic!("{answer}"));
    let request = axum::http::Request::get(format!("/v1/answers/{id}/content"))
        .header("x-api-key", "sk-test");
    // A token that is meant for another service does not hide the key.
    let request =
        request.header("authorization", "Bearer for-a-proxy").body(axum::body::Body::empty());
    let response = tower::ServiceExt::oneshot(api.clone(), request.unwrap()).await.unwrap();
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
    let content: Value = serde_json::from_slice(&body).unwrap();
    content["prompt"].as_str().unwrap_or_else(|| panic!("{content}")).trim_start().to_owned()
}

fn said(role: &str, content: &str) -> Value {
    json!({"role": role, "content": content})
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_system_message_does_not_remove_the_first_in_any_api() {
    let square = Square::open().await;
    let api = gateway_under(&square, marked(), LAST_SYSTEM).await;
    let user = said("user", "hi");
    for (path, body) in [
        (CHAT, json!({"messages": [said("system", "A"), said("developer", "B"), user]})),
        ("/v1/responses", json!({"instructions": "A", "input": [said("developer", "B"), user]})),
        ("/v1/messages", json!({"system": "A", "messages": [user, said("system", "B")]})),
    ] {
        assert_eq!(bought(&api, path, body).await, "A\n\nB;hi;", "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cleared_message_is_gone_and_a_tools_examples_are_told() {
    let square = Square::open().await;
    let template = "{% for it in messages %}{{ it.content }};{% endfor %}";
    let api = gateway_under(&square, marked(), template).await;
    let brief = |text| json!({"role": "system", "content": text, "clear_at": "next_user_message"});
    let messages =
        [said("user", "a"), brief("OLD"), said("assistant", "b"), said("user", "c"), brief("NEW")];
    assert_eq!(bought(&api, "/v1/messages", json!({"messages": messages})).await, "a;b;c;NEW;");
    let count = async |examples: Value| {
        let body = json!({"messages": [said("user", "a")], "tools": [{"name": "f", "input_examples": examples}]});
        post(&api, "/v1/messages/count_tokens", None, body).await["input_tokens"].as_u64().unwrap()
    };
    assert_eq!(count(json!([{"a": "xxx"}])).await, count(json!([{"a": "x"}])).await + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn reasoning_that_a_constrained_output_could_not_close_is_closed_in_the_prompt() {
    let held = json!({"guided_choice": ["h"]});
    let strict =
        json!({"tools": [{"type": "function", "function": {"name": "f", "strict": true}}]});
    let closed = "<think>\n\n</think>\n\n";
    for (is_marked, extra, end) in [
        (false, &held, closed),
        (true, &held, closed),
        (true, &strict, closed),
        (false, &strict, "<think>\n"),
        (true, &json!({}), "<think>\n"),
    ] {
        let square = Square::open().await;
        let specimen = if is_marked { marked() } else { Specimen::new(F32) };
        let template = "{% for it in messages %}{{ it.content }}{% endfor %}{{ '<think>\\n' }}";
        let api = gateway_under(&square, specimen, template).await;
        let mut chat = extra.clone();
        chat["messages"] = json!([said("user", "hi")]);
        let tokens = post(&api, "/tokenize", None, chat).await["tokens"].take();
        let prompt = post(&api, "/detokenize", None, json!({"tokens": tokens})).await;
        assert!(prompt["prompt"].as_str().unwrap().ends_with(end), "{extra}: {prompt}");
    }
}

/// A completion of the old prompt stands for the chat at the release that checked nothing.
#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_the_answer_to_the_prompt_that_was_not_yet_fitted() {
    let today = jiff::Timestamp::now().strftime("%F").to_string();
    for (dating, date) in [("", ""), ("{{ strftime_now('%F') }}", &*today)] {
        let square = Square::open().await;
        let api = gateway_under(&square, marked(), &format!("{dating}{LAST_SYSTEM}<think>")).await;
        let first = json!({"prompt": format!("{date}B;hi;<think>"), "max_tokens": 9, "guided_choice": ["h"]});
        let first = post(&api, "/v1/completions", Some("key"), first).await;
        assert!(first["id"].is_string(), "{first}");
        let messages = [said("system", "A"), said("system", "B"), said("user", "hi")];
        let chat = json!({"messages": messages, "max_tokens": 9, "guided_choice": ["h"]});
        let retried = post(&api, CHAT, Some("key"), chat).await;
        assert_eq!(
            [&retried["id"], &retried["usage"]],
            [&first["id"], &first["usage"]],
            "{retried}"
        );
    }
}
