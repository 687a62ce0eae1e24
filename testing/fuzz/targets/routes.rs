//! A request to any route with a model's answer to it: the prompt, the steering, and the response both
//! whole and as a stream.

#![no_main]
#![expect(dead_code, unused_imports, reason = "nothing is bought")]

#[path = "../../../crates/gateway/src/openai"]
mod openai {
    pub mod error;
    pub mod input;
    pub mod reply;
    pub mod request;
    pub mod steering_cache;
    pub mod stop;
}

use std::sync::LazyLock;

use borsh::BorshDeserialize;
use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use openai::input::{Prepared, prompt_tokens};
use openai::reply::{Ending, Event, Reply, Section, Span};
use openai::request::{Endpoint, Request, to_detokenize};
use openai::steering_cache::SteeringCache;
use serde_json::{Value, json};
use tollgate_constraints::Revision;
use tollgate_fuzz::json::JsonMutator;
use tollgate_gateway::{api_keys, buyer, directory};
use tollgate_model_import::{Catalog, ModelName, Tokenizer};

const CONTEXT: u32 = 1 << 16;
const VOCABULARY: u32 = 288;

static TOKENIZER: LazyLock<Tokenizer> =
    LazyLock::new(|| Catalog::from_env().tokenizer(&ModelName::Tiny).unwrap());
static MUTATOR: LazyLock<JsonMutator> = LazyLock::new(|| {
    JsonMutator::new(&seeds(), &["gateway/src/openai/request", "constraints/src"])
});

fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    MUTATOR.mutate(data, size, max_size, seed)
});

fuzz_target!(init: tollgate_fuzz::sow("routes", seeds().iter().map(Value::to_string)), |bytes: &[u8]| {
    let Ok((body, answer)) = serde_json::from_slice::<(Value, String)>(bytes) else { return };
    let body = body.to_string().into_bytes();
    if let Ok(mut request) = Request::to_tokenize("m", &body) {
        _ = prompt_tokens(&request.prompt.clone(), &mut request, &TOKENIZER);
    }
    _ = to_detokenize(&body).map(|(_, tokens)| TOKENIZER.decode(&tokens));
    let cache = SteeringCache::new();
    for endpoint in [Endpoint::Chat, Endpoint::Text, Endpoint::Responses, Endpoint::Messages] {
        let prepare = |it| Prepared::new(it, &TOKENIZER, &cache, CONTEXT, VOCABULARY, Revision::LATEST);
        match Request::parse(endpoint, &body).and_then(prepare) {
            Ok(prepared) => respond(&prepared, &answer),
            Err(error) => assert!(error.status.is_client_error(), "{}", error.body()),
        }
    }
});

/// What a stream says must not depend on how the answer was split into tokens.
fn respond(prepared: &Prepared, answer: &str) {
    let (request, input) = prepared.choice(prepared.choices() - 1);
    let section = Section::first(&request);
    let reply = || Reply::new(&request, zeros(), input.lengths, section);
    let ending = ending(!answer.len().is_multiple_of(4));
    let spans = |text: &str| [Span::Text(text.to_owned())];
    let whole = reply().whole(&spans(answer), ending.clone());
    serde_json::from_str::<serde::de::IgnoredAny>(&whole).unwrap();

    let mut stream = reply();
    let pieces = answer.split_inclusive(|letter| u32::from(letter).is_multiple_of(5));
    let mut events = Vec::from_iter(pieces.flat_map(|piece| stream.events(&spans(piece), None)));
    events.extend(stream.events(&[], Some(ending.clone())));
    assert_eq!(deltas(&events), deltas(&reply().events(&spans(answer), Some(ending))));
}

/// The text that a client gathers from each field that can grow.
fn deltas(events: &[Event]) -> Vec<String> {
    let events = Vec::from_iter(events.iter().filter_map(|it| it.data.parse::<Value>().ok()));
    let found = |path| events.iter().filter_map(move |event| event.pointer(path));
    let calls = found("/choices/0/delta/tool_calls").filter_map(Value::as_array).flatten();
    let arguments = calls.filter_map(|call| call["function"]["arguments"].as_str()).collect();
    let paths = [
        "/choices/0/text",
        "/choices/0/delta/content",
        "/choices/0/delta/reasoning",
        "/delta",
        "/delta/text",
        "/delta/thinking",
        "/delta/partial_json",
    ];
    let texts = paths.map(|path| found(path).filter_map(Value::as_str).collect());
    texts.into_iter().chain([arguments]).collect()
}

fn zeros<T: BorshDeserialize>() -> T {
    T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
}

fn ending(is_complete: bool) -> Ending {
    let bought = buyer::Bought {
        cached_tokens: 0,
        server: zeros(),
        output: vec![1],
        logprobs: vec![],
        salt: zeros(),
        receipt: zeros(),
        signed: None,
        audit: None,
    };
    Ending {
        is_complete,
        has_own_end: false,
        stop_string: None,
        provider: "a".into(),
        logprobs: None,
        reasoning_tokens: 0,
        cost: zeros(),
        bought,
    }
}

fn seeds() -> Vec<Value> {
    let call = "<tool_call>\n{\"name\": \"f\", \"arguments\": {\"a\": \"}\\\"é\"}}\n</tool_call>";
    let answer = format!("<think>\nHm\n</think>\n\nSo {call}\n{call} <tool");
    let schema =
        json!({"type": "object", "properties": {"a": {"enum": ["b", 1]}}, "required": ["a"]});
    let function = json!({"name": "f", "description": "d", "parameters": schema});
    let hi = json!({"role": "user", "content": "hi"});
    let bodies = [
        json!({"model": "m", "tools": [{"type": "function", "function": function}], "n": 2,
            "tool_choice": "auto", "parallel_tool_calls": true, "chat_template_kwargs": {"a": 1},
            "stream": true, "stream_options": {"include_usage": true}, "messages": [hi,
            {"role": "assistant", "tool_calls": [{"id": "c", "function": {"name": "f", "arguments": "{}"}}]},
            {"role": "tool", "tool_call_id": "c", "content": [{"type": "text", "text": "b"}]}]}),
        json!({"model": "m", "messages": [hi], "tools": [{"type": "function", "function": function}],
            "tool_choice": {"type": "function", "function": {"name": "f"}}, "logit_bias": {"5": -100}}),
        json!({"model": "m", "instructions": "a", "max_output_tokens": 9, "reasoning": {"effort": "low"},
            "tools": [{"type": "function", "name": "f", "parameters": schema, "strict": false}], "input": [hi,
            {"type": "function_call", "call_id": "c", "name": "f", "arguments": "{}"},
            {"type": "function_call_output", "call_id": "c", "output": "b"}]}),
        json!({"model": "m", "input": "hi", "text": {"format": {"type": "json_schema", "schema": schema}}}),
        json!({"model": "m", "system": "a", "max_tokens": 9, "stop_sequences": ["é"],
            "tools": [{"name": "f", "input_schema": schema}], "tool_choice": {"type": "auto"},
            "thinking": {"type": "enabled"}, "messages": [hi,
            {"role": "assistant", "content": [{"type": "tool_use", "id": "c", "name": "f", "input": {}}]},
            {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "c", "content": "b"}]}]}),
        json!({"model": "m", "messages": [hi, {"role": "assistant", "content": "Well"}]}),
        json!({"model": "m", "prompt": ["a", [1, 2]], "echo": true, "logprobs": 2, "guided_regex": "a+"}),
        json!({"prompt": "aé"}),
        json!({"model": "m", "tokens": [1, 200, 3]}),
    ];
    bodies.map(|body| json!([body, answer])).into()
}
