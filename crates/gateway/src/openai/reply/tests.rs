//! The automaton of a request with a strict tool, held against what the gateway reads from an answer.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tollgate_constraints::{Revision, fits};
use tollgate_model_import::{CallFormat, Dialect};

use super::*;
use crate::openai::steering_cache::SteeringCache;

const VALID: &str = r#"{"n": 1}"#;
const DEEP: &str = r#"{"order": {"lines": [{"sku": "}\"", "tags": [[1]]}]}}"#;

fn format(open: &str, middle: &str, between: Option<&str>, close: &str) -> CallFormat {
    let [open, middle, close] = [open, middle, close].map(str::to_owned);
    CallFormat {
        open,
        middle,
        between: between.map(str::to_owned),
        close,
        ..CallFormat::fallback()
    }
}

fn plain(text: &str) -> [Span; 1] {
    [Span::Text(text.to_owned())]
}

/// Llama 3's.
fn bare() -> CallFormat {
    format(r#"{"name": ""#, r#"", "parameters": "#, None, "}")
}

fn formats() -> [CallFormat; 4] {
    let list = format(r#"[{"name": ""#, r#"", "arguments": "#, Some(r#"}, {"name": ""#), "}]");
    [CallFormat::fallback(), bare(), list, format("@run ", "(", Some(");@run "), ");")]
}

fn call(format: &CallFormat, name: &str, arguments: &str) -> String {
    format!("{}{name}{}{arguments}{}", format.open, format.middle, format.close)
}

/// A request whose tool `drop` and so many `more` are strict, and whose tool `drop_in` is not.
struct Asked {
    request: Request,
    steering: Vec<u32>,
}

impl Asked {
    fn new(format: &CallFormat, more: usize, is_reasoning: bool, extra: Value) -> Self {
        let schema =
            json!({"properties": {"n": {"const": 1}, "s": {"type": "string"}}, "required": ["n"]});
        let tool = |name: &str, strict| json!({"type": "function", "function": {"name": name, "strict": strict, "parameters": schema}});
        let others = (0..more).map(|it| {
            let mut other = tool(&format!("{it}_with_a_long_name"), true);
            other["function"]["parameters"]["properties"]["n"]["const"] = it.into();
            other
        });
        let tools = Vec::from_iter(others.chain([tool("drop", true), tool("drop_in", false)]));
        let mut body =
            json!({"model": "m", "messages": [{"role": "user", "content": "hi"}], "tools": tools});
        body.as_object_mut().unwrap().extend(extra.as_object().unwrap().clone());
        let mut request = Request::parse(Endpoint::Chat, body.to_string().as_bytes()).unwrap();
        request.starts_in_reasoning = is_reasoning;
        request.use_format(format.clone());
        let steering = request.steering(&SteeringCache::new(), 288, Revision::LATEST).unwrap();
        request.shed_schemas(&steering);
        Self { request, steering }
    }

    fn plainly(format: &CallFormat) -> Self {
        Self::new(format, 0, false, json!({}))
    }

    /// Whether a model that would write `text` still does. No token of it is then ever banned.
    fn allows(&self, text: &str) -> bool {
        fits(&self.steering, text.bytes())
    }

    /// The arguments of each call of `drop` that a client would be given.
    fn strict_calls(&self, first: Section, text: &str) -> Vec<String> {
        let mut blocks = Reply::new(&self.request, AnswerId([0; 32]), zeros(), first).blocks;
        blocks.push(&plain(text), Some(End::Own));
        blocks.all.into_iter().filter(|it| it.tool() == Some("drop")).map(|it| it.body).collect()
    }
}

/// Calls that are whole, cut off, spaced otherwise, unknown or nested, among text and tags of reasoning.
fn random_answer(format: &CallFormat, rng: &mut StdRng) -> String {
    let mut text = String::new();
    for _ in 0..rng.random_range(1..5) {
        let name = ["drop", "drop", "drop_in", "Alice", "dro"].choose(rng).unwrap();
        let arguments = [VALID, VALID, DEEP, "{}", "3"].choose(rng).unwrap();
        let mut part = call(format, name, arguments);
        let lead = format.open.len() + name.len() + format.middle.len();
        match rng.random_range(0..8) {
            0 => part.truncate(rng.random_range(0..lead)),
            1 => part.insert(rng.random_range(0..=lead), ' '),
            2 => part = ["<think>", "</think>", "\n", "So é"].choose(rng).unwrap().to_string(),
            3 => part = format!("<think>{part}</think>"),
            _ => {}
        }
        text += &part;
    }
    text
}

#[test]
fn a_strict_tool_on_auto_changes_an_answer_only_if_that_calls_it_with_invalid_arguments() {
    let mut rng = StdRng::seed_from_u64(1);
    for format in formats() {
        for first in [Section::Start, Section::Reasoning] {
            let asked = Asked::new(&format, 0, first == Section::Reasoning, json!({}));
            let mut outcomes = [0, 0];
            for _ in 0..3000 {
                let text = random_answer(&format, &mut rng);
                let is_valid = asked.strict_calls(first, &text).iter().all(|it| it == VALID);
                assert_eq!(asked.allows(&text), is_valid, "{first:?}: {text}");
                outcomes[usize::from(is_valid)] += 1;
            }
            assert!(outcomes.iter().all(|&count| count > 30), "{outcomes:?}");
        }
    }
}

#[test]
fn among_many_strict_tools_every_call_is_still_held_and_other_json_is_still_free() {
    let mut rng = StdRng::seed_from_u64(2);
    for format in formats() {
        let asked = Asked::new(&format, 40, false, json!({}));
        for text in [
            r#"A user: {"name": "Alice", "age": 30}, and a tag: <tool_call>."#.to_owned(),
            r#"A tool: [{"name": "drop", "description": "Drops."}]"#.to_owned(),
            call(&format, "drop", VALID),
            call(&format, "drop_in", DEEP),
        ] {
            assert!(asked.allows(&text), "{text}");
        }
        for text in (0..3000).map(|_| random_answer(&format, &mut rng)) {
            let is_valid = asked.strict_calls(Section::Start, &text).iter().all(|it| it == VALID);
            assert!(is_valid || !asked.allows(&text), "{text}");
        }
    }
}

#[test]
fn json_in_an_ordinary_answer_is_not_forced_into_a_call() {
    assert!(Asked::plainly(&bare()).allows(r#"A user: {"name": "Alice", "age": 30}. More?"#));
}

#[test]
fn the_arguments_of_a_tool_that_is_not_strict_are_free_beside_a_strict_one_or_a_format() {
    let schema = json!({"type": "json_schema", "json_schema": {"schema": {"type": "null"}}});
    let deepest = format!("{{\n \"a\": {}{}}}", "[".repeat(30), "]".repeat(30));
    let quoting = format!(r#"{{"example": {}}}"#, call(&bare(), "drop", "{}"));
    for format in formats() {
        for extra in
            [json!({}), json!({"parallel_tool_calls": false}), json!({"response_format": schema})]
        {
            let asked = Asked::new(&format, 0, false, extra);
            for arguments in [DEEP, &deepest, &quoting] {
                assert!(
                    asked.allows(&call(&format, "drop_in", arguments)),
                    "{format:?}: {arguments}"
                );
            }
            assert!(!asked.allows(&call(&format, "drop", DEEP)));
        }
    }
}

#[test]
fn json_that_begins_as_a_strict_call_is_held_to_its_schema_and_other_json_is_no_call() {
    [0, 2].into_iter().for_each(assert_json_and_calls_are_told_apart);
}

#[test]
fn json_that_goes_on_after_a_free_call_has_no_further_call() {
    let asked = Asked::new(&bare(), 0, false, json!({"response_format": {"type": "json_object"}}));
    let inner = call(&bare(), "drop", "{}");
    let text = call(&bare(), "drop_in", &format!(r#"{{}}, "then": {inner}"#));
    assert!(asked.strict_calls(Section::Answer, &text).is_empty());
}

#[test]
fn beside_json_mode_a_free_call_may_be_spaced_in_any_way() {
    let asked = Asked::new(&bare(), 0, false, json!({"response_format": {"type": "json_object"}}));
    let mut blocks = Reply::new(&asked.request, AnswerId([0; 32]), zeros(), Section::Answer).blocks;
    blocks.push(&plain(&call(&bare(), "drop_in", VALID).replace(' ', "")), Some(End::Own));
    assert_eq!(Vec::from_iter(blocks.all.iter().map(|it| it.tool())), [Some("drop_in")]);
}

#[test]
fn any_number_of_tools_that_are_not_strict_fit_beside_json_mode() {
    let tool = |no| json!({"type": "function", "function": {"name": format!("{no}_tool_{no}")}});
    let tools = Vec::from_iter((0..100).map(tool));
    let extra = json!({"tools": tools, "response_format": {"type": "json_object"}});
    assert!(Asked::new(&bare(), 0, false, extra).allows(&call(&bare(), "7_tool_7", VALID)));
}

fn assert_json_and_calls_are_told_apart(more_tools: usize) {
    let asked =
        Asked::new(&bare(), more_tools, false, json!({"response_format": {"type": "json_object"}}));
    let [valid, invalid] = [VALID, r#"{"n": 2}"#].map(|it| call(&bare(), "drop", it));
    assert!(asked.allows(&valid) && !asked.allows(&invalid));
    assert_eq!(asked.strict_calls(Section::Answer, &valid), [VALID]);
    for json in [
        format!(r#"{{"proposal": {invalid}}}"#),
        invalid.replacen(": ", ":", 1),
        r#"{"name": "drop", "parameters": 3}"#.to_owned(),
        r#"{"name": "dro"}"#.to_owned(),
    ] {
        assert!(asked.allows(&json), "{json}");
        let mut blocks =
            Reply::new(&asked.request, AnswerId([0; 32]), zeros(), Section::Answer).blocks;
        blocks.push(&plain(&json), Some(End::Own));
        assert_eq!(
            Vec::from_iter(blocks.all.iter().map(|it| (it.tool(), &it.body))),
            [(None, &json)]
        );
    }
}

#[test]
fn among_many_strict_tools_a_call_may_be_quoted_in_free_arguments() {
    let quoting = format!(r#"{{"quoted": {}}}"#, call(&bare(), "drop", "{}"));
    let text = call(&bare(), "drop_in", &quoting);
    assert!(Asked::plainly(&bare()).allows(&text));
    assert!(Asked::new(&bare(), 40, false, json!({})).allows(&text), "the quoted call is held");
    assert!(Asked::plainly(&bare()).strict_calls(Section::Start, &text).is_empty());
}

#[test]
fn any_number_of_free_tools_fit_beside_a_strict_one_and_may_quote_its_call() {
    let tool =
        |name, strict| json!({"type": "function", "function": {"name": name, "strict": strict}});
    let free = (0..127).map(|no| tool(format!("{no}_tool_{no}"), false));
    let tools = Vec::from_iter(free.chain([tool("drop".to_owned(), true)]));
    let asked = Asked::new(&bare(), 0, false, json!({"tools": tools}));
    let invalid = call(&bare(), "drop", VALID);
    assert!(!asked.allows(&invalid));
    // The last is no tool's name, so its call stays text.
    for name in ["7_tool_7", "dropped"] {
        let text = call(&bare(), name, &format!(r#"{{"quoted": {invalid}}}"#));
        assert!(asked.allows(&text) && asked.strict_calls(Section::Start, &text).is_empty());
    }
}

#[test]
fn a_strict_call_with_other_keys_is_delivered_only_if_it_fits_its_schema() {
    for first in [Section::Start, Section::Reasoning] {
        let asked = Asked::new(&bare(), 0, first == Section::Reasoning, json!({}));
        let calls = |arguments| {
            let text = format!(
                r#"</think>{{"type": "function", "name": "drop", "parameters": {arguments}}}"#
            );
            asked.strict_calls(first, &text)
        };
        assert_eq!([calls(VALID), calls(DEEP)], [vec![VALID], vec![]]);
    }
}

#[test]
fn reasoning_may_speak_of_a_call() {
    let format = CallFormat::fallback();
    let text =
        format!("<think>No <tool_call>, nor {}.</think>It is 4.", call(&format, "drop", "{}"));
    assert!(Asked::plainly(&format).allows(&text));
}

#[test]
fn thinking_has_a_signature_that_no_client_takes_for_none() {
    let request = Request { endpoint: Endpoint::Messages, ..Asked::plainly(&bare()).request };
    let mut reply = Reply::new(&request, AnswerId([0; 32]), zeros(), Section::Reasoning);
    let start: Value = reply.events(&plain("Plan"), None)[1].data.parse().unwrap();
    assert!(!start["content_block"]["signature"].as_str().unwrap().is_empty());
}

pub(super) fn zeros<T: borsh::BorshDeserialize>() -> T {
    T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
}

pub(super) fn ending(is_complete: bool) -> Ending {
    let bought = crate::buyer::Bought {
        cached_tokens: 0,
        server: zeros(),
        output: vec![],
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

/// Adds a `delta` as clients do: texts grow, and an item of a list goes to its `index`.
pub(super) fn accumulate(sum: &mut Value, delta: &Value) {
    match (sum, delta) {
        (_, Value::Null) => {}
        (Value::String(sum), Value::String(more)) => *sum += more,
        (sum, Value::Object(members)) => {
            let told =
                members.iter().filter(|(key, it)| *key != "index" && !it.is_null() && *it != "");
            told.for_each(|(key, more)| accumulate(&mut sum[key], more));
        }
        (sum, Value::Array(items)) => {
            for (place, item) in items.iter().enumerate() {
                let place = item.get("index").map_or(place.to_string(), Value::to_string);
                accumulate(&mut sum[place], item);
            }
        }
        (sum, _) => *sum = delta.clone(),
    }
}

/// What one `part` of a response, which may be all of it, tells a client of the answer.
pub(super) fn delta_of(endpoint: Endpoint, part: &Value) -> Value {
    match endpoint {
        Endpoint::Chat | Endpoint::Text => {
            let choice = &part["choices"][0];
            let message = choice.get("message").or(choice.get("delta"));
            json!({"message": message, "text": choice["text"], "reason": choice["finish_reason"]})
        }
        Endpoint::Messages => {
            let end = part.get("delta").unwrap_or(part);
            let block = |it: &Value| {
                let input =
                    it.get("input").filter(|_| part["type"] == "message").map(Value::to_string);
                let body =
                    ["text", "thinking", "partial_json"].iter().find_map(|key| it[key].as_str());
                let body = input.as_deref().or(body).map(|body| body.replace(' ', ""));
                json!({"id": it["id"], "name": it["name"], "signature": it["signature"], "body": body})
            };
            let blocks = match part["content"].as_array() {
                Some(blocks) => blocks.iter().map(block).collect(),
                None if part["index"].is_null() || part["type"] == "content_block_stop" => {
                    Value::Null
                }
                None => {
                    json!({part["index"].to_string(): block(part.get("content_block").unwrap_or(end))})
                }
            };
            json!({"blocks": blocks, "reason": end["stop_reason"]})
        }
        Endpoint::Responses => {
            let item = |it: &Value| {
                let body = it.get("arguments").unwrap_or(&it["content"][0]["text"]);
                json!({"id": it["id"], "type": it["type"], "name": it["name"], "body": body})
            };
            let place = part["output_index"].to_string();
            let items = match part["output"].as_array() {
                Some(items) => items.iter().map(item).collect(),
                None if part["type"] == "response.output_item.added" => {
                    json!({place: item(&part["item"])})
                }
                None => part.get("delta").map(|more| json!({place: {"body": more}})).into(),
            };
            let status = &part.get("response").unwrap_or(part)["status"];
            json!({"items": items, "status": (status != "in_progress").then_some(status)})
        }
    }
}

/// What a client makes of `text` as a stream of random pieces, and as a whole response.
fn streamed_and_whole(request: &Request, text: &str, rng: &mut StdRng) -> [Value; 2] {
    let reply = || Reply::new(request, zeros(), zeros(), Section::first(request));
    let is_complete = rng.random();
    let mut stream = reply();
    let mut events = Vec::new();
    let mut rest = text;
    while rest.len() > rng.random_range(0..9) {
        let piece;
        (piece, rest) = rest.split_at(rest.floor_char_boundary(rng.random_range(0..30)));
        events.extend(stream.events(&plain(piece), None));
    }
    events.extend(stream.events(&plain(rest), Some(ending(is_complete))));
    let streamed = Vec::from_iter(events.into_iter().map(|it| it.data).filter(|it| it != "[DONE]"));
    [streamed, vec![reply().whole(&plain(text), ending(is_complete))]].map(|parts| {
        let mut sum = Value::Null;
        for part in parts {
            accumulate(&mut sum, &delta_of(request.endpoint, &part.parse().unwrap()));
        }
        sum
    })
}

#[test]
fn a_stream_adds_up_to_the_whole_response_on_every_route() {
    let mut rng = StdRng::seed_from_u64(3);
    for (format, is_parallel) in formats().iter().flat_map(|it| [(it, true), (it, false)]) {
        let asked = Asked::new(format, 0, false, json!({"parallel_tool_calls": is_parallel}));
        for endpoint in [Endpoint::Chat, Endpoint::Text, Endpoint::Responses, Endpoint::Messages] {
            let tools = asked.request.tools.clone().filter(|_| endpoint != Endpoint::Text);
            let request = Request { endpoint, tools, ..asked.request.clone() };
            for _ in 0..200 {
                let mut text = random_answer(format, &mut rng);
                // A whole message of Anthropic's has no place for half of a call's arguments.
                if endpoint != Endpoint::Messages && rng.random() {
                    text.truncate(text.floor_char_boundary(rng.random_range(0..=text.len())));
                }
                let [streamed, whole] = streamed_and_whole(&request, &text, &mut rng);
                assert_eq!(streamed, whole, "{endpoint:?}: {text:?}");
                assert!(!text.contains('é') || !is_parallel || whole.to_string().contains('é'));
            }
        }
    }
}

#[test]
fn a_whole_message_of_anthropics_keeps_the_digits_of_its_calls() {
    let request = Request { endpoint: Endpoint::Messages, ..Asked::plainly(&bare()).request };
    let inputs = [r#"{"input":null}"#, r#"{"iccid": 89885032120040048555}"#];
    let text = inputs.map(|input| call(&bare(), "drop_in", input)).concat();
    let body =
        Reply::new(&request, zeros(), zeros(), Section::Start).whole(&plain(&text), ending(true));
    assert!(inputs.iter().all(|input| body.contains(&format!(r#""input":{input}"#))), "{body}");
    assert_eq!(body.parse::<Value>().unwrap()["content"][1]["type"], "tool_use");
}

#[test]
fn a_retry_knows_that_earlier_releases_followed_free_calls_otherwise() {
    let [first, second] = [CallFormat::fallback(), bare()].map(|it| Asked::plainly(&it).steering);
    assert!(tollgate_constraints::may_predate(&first, &second));
    assert!(!tollgate_constraints::may_predate(&second, &second));
}

#[test]
fn calls_in_xml_become_json_by_their_schemas_however_their_text_is_split() {
    let properties = json!({"s": {"type": ["string", "null"]}, "n": {"type": "integer"}, "b": {}});
    let tool = json!({"type": "function", "function": {"name": "run", "parameters": {"properties": properties}}});
    let body =
        json!({"model": "m", "messages": [{"role": "user", "content": "hi"}], "tools": [tool]});
    let mut request = Request::parse(Endpoint::Chat, body.to_string().as_bytes()).unwrap();
    request.use_format(CallFormat {
        dialect: Dialect::Xml,
        ..format("<tool_call>", "", None, "</tool_call>")
    });
    request.shed_schemas(&[]);
    let read = |pieces: &[&str], end| {
        let mut blocks = Reply::new(&request, AnswerId([0; 32]), zeros(), Section::Answer).blocks;
        pieces.iter().for_each(|piece| drop(blocks.push(&plain(piece), None)));
        blocks.push(&[], Some(end));
        Vec::from_iter(
            blocks.all.iter().map(|it| format!("{}|{}", it.tool().unwrap_or(""), it.body)),
        )
    };
    let first = "<tool_call>\n<function=run>\n<parameter=s>\n12\n</parameter>\n<parameter=n>\n12\n</parameter>\n</function>\n</tool_call>";
    let bare = "<function=run><parameter=b>True</parameter><parameter=s>\n \"é\"</function>\n\n</parameter></function>";
    let unknown = "<tool_call>\n<function=rune>\n</function>\n</tool_call> <function";
    let in_json = call(&CallFormat::fallback(), "run", VALID);
    let cases: [(&str, &[&str]); 5] = [
        (
            &format!("So a < b.\n{first}\n{bare}"),
            &[
                "|So a < b.\n",
                r#"run|{"s": "12", "n": 12}"#,
                r#"run|{"b": true, "s": " \"é\"</function>\n"}"#,
            ],
        ),
        (unknown, &[&format!("|{unknown}")]),
        ("<function=run>\n<parameter=n>\nmany\n</function>", &[r#"run|{"n": "many"}"#]),
        ("<function=run></function>", &["run|{}"]),
        (&in_json, &[&format!("|{in_json}")]),
    ];
    for (text, blocks) in cases {
        assert_eq!(read(&[text], End::Own), blocks);
        assert_eq!(read(&Vec::from_iter(text.split_inclusive(|_| true)), End::Own), blocks);
    }
    assert_eq!(read(&[&first[..70]], End::CutOff), [format!("|{}", &first[..70])]);
}
