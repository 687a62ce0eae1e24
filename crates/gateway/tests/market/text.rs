//! Text under a tokenizer that has control tokens, and that adds a start token and a space.

use std::time::Duration;

use axum::Router;
use serde_json::{Value, json};
use tollgate_gateway::openai::{Config, Gateway};
use tollgate_protocol::{Delivery, Logprob, Token};

use crate::hostile::post;
use crate::specimen::{F32, Specimen};
use crate::square::{PLENTY, Square};

const START: Token = 1;
const END: Token = 2;
const H: Token = 4;
const I: Token = 5;
/// The first of the tokens that each stand for one byte.
const BYTES: Token = 8;

/// The choice that a request with the `extra` fields gets, if its server claims `output`.
async fn choice(output: &'static [Token], extra: Value) -> Value {
    let square = Square::open().await;
    let api = claiming(&square, Specimen::new(F32), output).await;
    let (status, mut body) = post(api, "sk-test", None, extra).await;
    assert_eq!(status, 200, "{body}");
    body["choices"][0].take()
}

/// A gateway with the tokenizer of `specimen`, whose server claims `output`.
pub async fn claiming(square: &Square, specimen: Specimen, output: &'static [Token]) -> Router {
    let server = square.rogue("server", move |deal| async move {
        let prompt = deal.order.body.task.prompt_in(&deal.prompt);
        let output = deal.up_to_stop(output);
        let scored = prompt[1..].iter().chain(output);
        let lists = scored.map(|&token| vec![Logprob { token, surprise_q16: 0 }]).collect();
        let logprobs = deal.wants_logprobs.then_some(Delivery::Logprobs(lists));
        // The judge refuses an output that ends early, unless it ends in one of the order's stop tokens.
        let last = deal.claim(output).await.map(Delivery::Receipt);
        let last = last.unwrap_or_else(|refusal| Delivery::Declined(refusal.into()));
        [deal.says(output)].into_iter().chain(logprobs).chain([last]).collect()
    });
    server.await;
    let config = Config {
        models: vec![square.offered_with(specimen.on_disk().tokenizer().unwrap())],
        books: tollgate_gateway::books::Books::in_memory(),
        sellers: square.endpoints.clone(),
        users: [("sk-test".to_owned(), square.party(PLENTY).await)].into(),
        audit_timeout: Duration::ZERO,
        seed: [0; 32],
        on_purchase: Box::new(|_| {}),
    };
    Gateway::open(square.client.clone(), config).await.router()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stop_string_that_is_a_control_token_stops_the_run() {
    assert_eq!(choice(&[H, START], json!({"stop": "<s>"})).await["finish_reason"], "stop");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_constrained_answer_that_stops_short_does_not_say_that_it_has_finished() {
    for (regex, reason) in [("h", "stop"), ("hi", "length")] {
        let extra = json!({"structured_outputs": {"regex": regex}, "ignore_eos": false});
        assert_eq!(choice(&[H, END], extra).await["finish_reason"], reason);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn echo_gives_the_prompt_as_it_came_and_offsets_count_its_characters() {
    let extra = json!({"prompt": "hi</s>日 h", "echo": true, "logprobs": 0, "max_tokens": 2});
    let choice = choice(&[H, H], extra).await;
    assert_eq!(choice["text"], "hi</s>日 hhh");
    // <s>, ▁hi, </s>, ▁, three bytes, ▁h, and the output.
    assert_eq!(choice["logprobs"]["text_offset"], json!([0, 0, 2, 6, 6, 6, 6, 7, 9, 10]));
}

/// The last byte of U+FFFD is also the last of this character.
#[tokio::test(flavor = "multi_thread")]
async fn a_stop_string_does_not_stop_the_run_at_a_part_of_another_character() {
    let choice =
        choice(&[BYTES + 0xc2, BYTES + 0xbd], json!({"stop": "\u{fffd}", "max_tokens": 2})).await;
    assert_eq!((&choice["text"], &choice["finish_reason"]), (&json!("½"), &json!("length")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stop_string_may_mix_control_tokens_and_text() {
    for (stop, text, reason) in [
        ("<s>i", "hh", "stop"),
        ("h<s>", "h", "stop"),
        ("hi", "h", "stop"),
        ("<s>h", "hhih", "length"),
        ("h</s>", "hhih", "length"),
        ("s>", "hhih", "length"),
    ] {
        let choice = choice(&[H, H, START, I, H], json!({"stop": stop, "max_tokens": 5})).await;
        let got = (&choice["text"], &choice["finish_reason"]);
        assert_eq!(got, (&json!(text), &json!(reason)), "with the stop {stop}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_control_token_has_its_name_in_log_probabilities() {
    let choice =
        choice(&[H, START], json!({"prompt": "hi", "echo": true, "logprobs": 0, "max_tokens": 2}))
            .await;
    assert_eq!(choice["logprobs"]["tokens"], json!(["<s>", " hi", "h", "<s>"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sixteenth_stop_string_ends_a_text_and_a_seventeenth_is_refused() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let api = crate::api::gateway(&square, &square.party(PLENTY).await).await;
    let ask = async |others: usize| {
        let stop =
            Vec::from_iter((0..others).map(|it| format!("no {it}")).chain(["aaa".to_owned()]));
        crate::api::post(api.clone(), None, json!({"stop": stop, "logit_bias": {"97": 100}}))
            .await
            .parts
            .remove(0)
    };
    let choice = &ask(15).await["choices"][0];
    assert_eq!([&choice["text"], &choice["finish_reason"]], ["", "stop"]);
    assert_eq!(ask(16).await["error"]["param"], "stop");
}
