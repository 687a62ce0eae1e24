//! Chats under a model's own template: the prompt that is bought, and how the answer's tokens are read.

use axum::Router;
use serde_json::{Value, json};
use tollgate_protocol::Token;

use crate::api::post_to;
use crate::specimen::{F32, Specimen, array, count, text};
use crate::square::Square;
use crate::text::claiming;

const CHAT: &str = "/v1/chat/completions";
const THINK: Token = 0;
const END: Token = 2;
const H: Token = 4;
const I: Token = 5;
const THOUGHT: Token = 6;
const CALL: Token = 7;
const LONG: &str = "89885032120040048555";

/// It opens the reasoning of a new answer if it is told to think.
const TEMPLATE: &str = "{{ tools | tojson if tools }}{% for it in messages %}{{ it.role }}:\
    {{ '(' + it.reasoning_content + ')' if it.reasoning_content }}{{ it.content }}\
    {% for call in it.tool_calls %}[CALL]{{ call.function.name }}{{ call.function.arguments | tojson }}\
    {% endfor %}</s>{% endfor %}assistant:{{ '<think>' if enable_thinking }}";

const fn byte(byte: u8) -> Token {
    8 + byte as Token
}

/// The tags of its reasoning and of its calls are control tokens.
pub fn marked() -> Specimen {
    marked_with("<think>", "</think>")
}

fn marked_with(open: &str, close: &str) -> Specimen {
    let words = [open, "<s>", "</s>", "▁", "h", "i", close, "[CALL]"].map(text);
    let bytes = (0..=255).map(|byte| text(&format!("<0x{byte:02X}>")));
    let kinds = [3, 3, 3, 1, 1, 1, 3, 3].into_iter().chain([6; 256]);
    (Specimen::new(F32).with("tokenizer.chat_template", text(TEMPLATE)))
        .with("tokenizer.ggml.tokens", array(words.into_iter().chain(bytes)))
        .with("tokenizer.ggml.token_type", array(kinds.map(|kind| (5, count(kind).1))))
}

async fn post(api: &Router, path: &str, key: Option<&str>, mut body: Value) -> Value {
    body["model"] = "tiny".into();
    post_to(api.clone(), path, key, body).await.parts.remove(0)
}

/// The message that a chat with the `extra` fields gets, if its server claims `output`.
async fn message(specimen: Specimen, output: &'static [Token], mut extra: Value) -> Value {
    let square = Square::open().await;
    let api = claiming(&square, specimen, output).await;
    let content = extra.as_object_mut().unwrap().remove("content").unwrap_or("hi".into());
    extra["messages"] = json!([{"role": "user", "content": content}]);
    extra["max_tokens"] = 9.into();
    let reply = post(&api, CHAT, None, extra).await;
    reply.pointer("/choices/0/message").unwrap_or_else(|| panic!("{reply}")).clone()
}

async fn prompt_of(chat: Value) -> String {
    round_trip(chat).await.replace(' ', "")
}

async fn round_trip(chat: Value) -> String {
    let square = Square::open().await;
    let api = claiming(&square, marked(), &[END]).await;
    let tokens = &post(&api, "/tokenize", None, chat).await["tokens"];
    let text = post(&api, "/detokenize", None, json!({"tokens": tokens})).await;
    text["prompt"].as_str().unwrap().to_owned()
}

fn prefilled() -> Value {
    json!({"continue_final_message": true, "reasoning": {"enabled": true},
        "messages": [{"role": "user", "content": "hi"}, {"role": "assistant", "content": "So"}]})
}

fn after_a_call(reasoning: &str, arguments: &str) -> Value {
    let call = json!({"id": "c", "function": {"name": "h", "arguments": arguments}});
    json!({"messages": [{"role": "assistant", "reasoning_content": reasoning, "tool_calls": [call]}]})
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tag_at_the_end_of_a_users_turn_opens_no_reasoning() {
    let template = text("{{ messages[0].content }}</s>");
    let specimen = Specimen::new(F32).with("tokenizer.chat_template", template);
    let message = message(specimen, &[H, I, END], json!({"content": "hi <think>"})).await;
    assert_eq!(message["content"], "hi");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_end_token_that_is_no_control_token_is_not_shown() {
    let specimen = marked().with("tokenizer.ggml.eos_token_id", count(I));
    assert_eq!(message(specimen, &[H, I], json!({})).await["content"], "h");
}

#[tokio::test(flavor = "multi_thread")]
async fn reasoning_is_found_between_control_tokens() {
    for (output, extra) in [
        (&[THINK, H, THOUGHT, I, END][..], json!({})),
        (&[THINK, H, THOUGHT, I, END], json!({"stop": "hih"})),
        (&[H, THOUGHT, I, END], json!({"reasoning": {"enabled": true}})),
    ] {
        let message = message(marked(), output, extra).await;
        assert_eq!([&message["reasoning"], &message["content"]], ["h", "i"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_is_found_after_a_control_token() {
    const OUTPUT: &[Token] = &[CALL, H, byte(b'{'), byte(b'}'), END];
    let tools = json!({"tools": [{"type": "function", "function": {"name": "h"}}]});
    let message = message(marked(), OUTPUT, tools).await;
    assert_eq!(message["tool_calls"][0]["function"], json!({"name": "h", "arguments": "{}"}));
    assert_eq!(message["content"], Value::Null);
}

#[tokio::test(flavor = "multi_thread")]
async fn detokenize_spells_control_tokens_out() {
    assert_eq!(prompt_of(json!({"prompt": "<s>hi</s>"})).await, "<s>hi</s>");
}

#[tokio::test(flavor = "multi_thread")]
async fn detokenize_leaves_out_the_spaces_that_tokenize_adds() {
    let text = "<s>hi hi</s> hi</s>h";
    assert_eq!(round_trip(json!({"prompt": text})).await, text);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prefilled_answer_is_laid_out_as_a_message_and_not_as_reasoning() {
    assert_eq!(prompt_of(prefilled()).await, "<s>user:hi</s>assistant:So");
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_reasoning_and_long_integers_reach_the_template() {
    let arguments = format!(r#"{{"a":[{LONG},-{LONG}{LONG}{LONG},"{LONG}",0.5]}}"#);
    let chat = after_a_call("PLAN", &arguments);
    let expected = format!("<s>assistant:(PLAN)[CALL]h{arguments}</s>assistant:");
    assert_eq!(prompt_of(chat).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_the_answer_to_the_prompt_that_an_earlier_release_made_of_its_chat() {
    let square = Square::open().await;
    let api = claiming(&square, marked(), &[H, END]).await;
    let call =
        "<tool_call>\n{\"name\": \"h\", \"arguments\": [8.988503212004005e+19]}\n</tool_call>";
    for (chat, earlier, is_its_own) in [
        (prefilled(), "user:hi</s>assistant:<think>So", true),
        (
            after_a_call("PLAN", &format!("[{LONG}]")),
            &format!("assistant:{call}</s>assistant:"),
            true,
        ),
        (prefilled(), "user:ho</s>assistant:<think>So", false),
    ] {
        let key = blake3::hash(earlier.as_bytes()).to_string();
        let counted = post(&api, "/tokenize", None, json!({"prompt": earlier})).await;
        let room = counted["max_model_len"].as_u64().unwrap() - counted["count"].as_u64().unwrap();
        let first = json!({"prompt": earlier, "max_tokens": room});
        let first = post(&api, "/v1/completions", Some(&key), first).await;
        assert!(first["id"].is_string(), "{first}");
        let retried = post(&api, CHAT, Some(&key), chat).await;
        assert_eq!(retried["id"] == first["id"], is_its_own, "{retried}");
        assert_eq!(retried["usage"] == first["usage"], is_its_own, "{retried}");
        assert_eq!(retried["error"]["code"] == "idempotency_key_reused", !is_its_own);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn anthropics_sdk_is_told_to_go_on_without_a_thread() {
    let square = Square::open().await;
    let api = claiming(&square, marked(), &[END]).await;
    let body =
        json!({"messages": [{"role": "user", "content": "hi"}], "thread": {"type": "create"}});
    let refusal = post(&api, "/v1/messages", None, body).await;
    assert_eq!(refusal["error"]["details"]["error_code"], "thread_unsupported_request");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_output_that_is_held_to_an_expression_is_all_content_even_if_it_could_spell_the_tags() {
    let template = text("{{ messages[0].content }}</s><think>");
    let specimen = Specimen::new(F32).with("tokenizer.chat_template", template);
    let extra = json!({"structured_outputs": {"regex": r"[\x00-\x7f]{1,20}"}});
    assert_eq!(message(specimen, &[H, I, END], extra).await["content"], "hi");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_items_of_one_response_are_one_turn_again_though_text_follows_a_call() {
    let square = Square::open().await;
    let api = claiming(&square, marked(), &[END]).await;
    let call = json!({"type": "function_call", "call_id": "c", "name": "h", "arguments": "{}"});
    let said = json!({"role": "assistant", "content": "hi"});
    let mut lengths = Vec::new();
    for input in [[&said, &call, &call], [&call, &said, &call]] {
        let response = post(&api, "/v1/responses", None, json!({"input": input})).await;
        lengths.push(response["usage"]["input_tokens"].as_u64().unwrap());
    }
    assert_eq!(lengths[0], lengths[1]);
}

/// OpenAI's Node SDK takes a change of id in a relayed stream for the end of a completion.
#[tokio::test(flavor = "multi_thread")]
async fn all_chunks_of_a_stream_with_several_choices_have_one_id() {
    let square = Square::open().await;
    let api = claiming(&square, marked(), &[H, END]).await;
    let body = json!({"model": "tiny", "messages": [{"role": "user", "content": "hi"}], "n": 2,
        "max_tokens": 9, "stream": true});
    let chunks = post_to(api, CHAT, None, body).await.parts;
    let ids = Vec::from_iter(chunks.iter().filter_map(|chunk| chunk.get("id")));
    assert!(ids.iter().all(|&id| id == ids[0]), "the chunks of one stream have several ids");
    let own = |index: usize| {
        let mut of_choice = chunks.iter().filter(|chunk| chunk["choices"][0]["index"] == index);
        let last = of_choice.next_back().unwrap();
        let choice = &last["choices"][0];
        assert!(of_choice.all(|chunk| chunk["choices"][0]["id"] == choice["id"]));
        assert!(choice["receipt"].is_object(), "{last}");
        assert_eq!(last.get("receipt"), (index == 0).then_some(&choice["receipt"]));
        choice["id"].as_str().unwrap()
    };
    assert!(ids[0] == own(0) && ids[0] != own(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_template_may_open_the_reasoning_with_mistrals_tag() {
    let template = text("{{ messages[0].content }}</s>[THINK]");
    let specimen = marked_with("[THINK]", "[/THINK]").with("tokenizer.chat_template", template);
    let message = message(specimen, &[H, THOUGHT, I, END], json!({})).await;
    assert_eq!([&message["reasoning"], &message["content"]], ["h", "i"]);
}

/// A try that states a date stands for one that stated none on that day.
#[tokio::test(flavor = "multi_thread")]
async fn a_chat_with_no_date_is_of_today_and_its_retry_finds_what_it_bought_on_another_day() {
    let square = Square::open().await;
    let template = text(&format!("{{{{ strftime_now('%A %F') }}}}{TEMPLATE}"));
    let api =
        claiming(&square, marked().with("tokenizer.chat_template", template), &[H, END]).await;
    let day = |ago: i64| {
        (jiff::Timestamp::now() - jiff::SignedDuration::from_hours(24 * ago))
            .strftime("%F")
            .to_string()
    };
    let chat = |content: &str, date: &str| json!({"messages": [{"role": "user", "content": content}], "date": date, "n": 2});
    let before = day(0);
    let tokens = &post(&api, "/tokenize", None, chat("hi", "")).await["tokens"];
    let told = post(&api, "/detokenize", None, json!({"tokens": tokens})).await.to_string();
    assert!(told.contains(&before) || told.contains(&day(0)), "{told}");

    for date in [day(1), day(2), day(20), day(-1), "2026-01-01".to_owned()] {
        let ask = |body| post(&api, CHAT, Some(&date), body);
        let first = ask(chat("hi", &date)).await;
        assert!(first["id"].is_string(), "{first}");
        let retried = ask(chat("hi", "")).await;
        for field in ["id", "choices", "usage"] {
            assert_eq!(
                without_signatures(&retried)[field],
                without_signatures(&first)[field],
                "{retried}"
            );
        }
        for other in [chat("ho", ""), chat("hi", "2020-02-02")] {
            assert_eq!(ask(other).await["error"]["code"], "idempotency_key_reused");
        }
    }
}

/// Other replicas may sign a retry's receipts.
fn without_signatures(response: &Value) -> Value {
    let mut response = response.clone();
    for choice in response["choices"].as_array_mut().into_iter().flatten() {
        choice["receipt"]["signed"].take();
    }
    response
}

#[tokio::test(flavor = "multi_thread")]
async fn results_that_a_template_with_marked_calls_refuses_are_given_to_it_as_text() {
    let square = Square::open().await;
    let objection = "{{ raise_exception('alternate') if messages[-2].role == 'tool' }}";
    let specimen =
        marked().with("tokenizer.chat_template", text(&format!("{objection}{TEMPLATE}")));
    let api = claiming(&square, specimen, &[END]).await;
    let mut chat = after_a_call("", "{}");
    let result = json!({"role": "tool", "tool_call_id": "c", "content": "h"});
    let question = json!({"role": "user", "content": "hi"});
    chat["messages"].as_array_mut().unwrap().extend([result, question]);
    let counted = post(&api, "/tokenize", None, chat).await;
    assert!(counted["count"].is_u64(), "{counted}");
}
