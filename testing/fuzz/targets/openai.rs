//! The body of a request to any endpoint, on through the tokenizer and the stop strings.

#![no_main]
#![expect(dead_code, unused_imports, reason = "only the reading half of these modules is used")]

#[path = "../../../crates/gateway/src/openai"]
mod openai {
    pub mod error;
    pub mod request;
    pub mod steering_cache;
    pub mod stop;
}

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use openai::request::{Endpoint, Prompt, Request};
use openai::stop::Stops;
use tollgate_gateway::{api_keys, buyer, directory};
use tollgate_model_import::{Catalog, ModelName, Tokenizer};
use tollgate_protocol::{StopText, TokenKind};

const SEEDS: [&str; 6] = [
    r#"{"model":"m","messages":[{"role":"system","content":"aé"},{"role":"user","content":
        [{"type":"text","text":"hi"}]}],"max_completion_tokens":4,"temperature":0.5,"top_p":1,
        "seed":-1,"stream":true,"stream_options":{"include_usage":true},"provider":{"only":["a"]}}"#,
    r#"{"model":"m","prompt":"aé€aé€b","stop":["é€b","€€"],"max_tokens":4,"n":1,"tools":[]}"#,
    r#"{"model":"m","prompt":[[1,200,3]],"stop":"a","response_format":{"type":"text"}}"#,
    r#"{"model":"m","tools":[{"type":"function","function":{"name":"f","strict":true}}],"messages":[
        {"role":"assistant","tool_calls":[{"id":"c","function":{"name":"f","arguments":"{}"}}]},
        {"role":"tool","tool_call_id":"c","content":"\ud83d"}],"tool_choice":"required"}"#,
    r#"{"model":"m","instructions":"a","text":{"format":{"type":"json_schema","schema":{}}},"input":[
        {"type":"function_call","call_id":"c","name":"f","arguments":"{}"},
        {"type":"function_call_output","call_id":"c","output":"b"}]}"#,
    r#"{"model":"m","system":"a","tools":[{"name":"f","input_schema":{}}],"tool_choice":{"type":"any"},
        "messages":[{"role":"user","content":[{"type":"tool_result","tool_use_id":"c","content":"b"}]}]}"#,
];

static TOKENIZER: LazyLock<Tokenizer> =
    LazyLock::new(|| Catalog::from_env().tokenizer(&ModelName::Tiny).unwrap());

fuzz_target!(init: tollgate_fuzz::sow("openai", SEEDS), |body: &[u8]| {
    for request in [Endpoint::Chat, Endpoint::Text, Endpoint::Responses, Endpoint::Messages].into_iter().flat_map(|at| Request::parse(at, body)) {
        let tokens = match request.prompt {
            Prompt::Messages(chat) => TOKENIZER.encode_conversation(&chat),
            Prompt::Text(text) => TOKENIZER.encode(&text),
            Prompt::Tokens(tokens) => Ok(tokens),
        };
        // The prompt stands in for an output.
        let text = tokens.and_then(|tokens| TOKENIZER.decode(&tokens)).unwrap_or_default();
        let mut stopper = Stops::new(StopText::plain(request.stop.clone()));
        let shown: String = text.bytes().map(|byte| stopper.push(TokenKind::Text, &[byte])).collect();
        let shown = shown + &stopper.finish();
        assert!(text.starts_with(&shown) && request.stop.iter().all(|stop| !shown.contains(stop)));
    }
});
