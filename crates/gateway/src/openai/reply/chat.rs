//! The shapes of `/v1/chat/completions` and `/v1/completions`.

use serde_json::{Value, json};

use super::blocks::{Block, Change, Kind, has_call};
use super::heading::{Ending, Event, Heading, Step};
use super::piece::BETWEEN_THOUGHTS;
use crate::openai::request::Endpoint;

pub fn whole(heading: &Heading, blocks: &[Block], ending: &Ending) -> Value {
    let texts =
        Vec::from_iter(blocks.iter().filter(|it| it.kind == Kind::Text).map(|it| &*it.body));
    let content = (!texts.is_empty()).then(|| texts.concat());
    let mut message = json!({"role": "assistant", "content": content, "refusal": null});
    let thoughts =
        Vec::from_iter(blocks.iter().filter(|it| it.kind == Kind::Reasoning).map(|it| &*it.body));
    if !thoughts.is_empty() {
        set_reasoning(&mut message, &thoughts.join(BETWEEN_THOUGHTS));
    }
    let calls = blocks.iter().enumerate().filter(|(_, block)| block.tool().is_some());
    if has_call(blocks) {
        message["tool_calls"] =
            calls.map(|(place, it)| call(heading, place, it, &it.body)).collect();
    }
    let mut whole = frame(heading, "chat.completion");
    whole["choices"] = choices(heading, "message", message, finish_reason(blocks, ending));
    whole["usage"] = heading.usage(ending);
    ending.with_receipt(whole)
}

pub fn events(step: &Step) -> Vec<Event> {
    let &Step { heading, blocks, sent, ending, .. } = step;
    let (reasoning, text, calls) = additions(step);
    if sent > 0 && reasoning.is_empty() && text.is_empty() && calls.is_empty() && ending.is_none() {
        return Vec::new();
    }
    let mut delta = json!({"content": text});
    if sent == 0 {
        delta["role"] = "assistant".into();
    }
    if !reasoning.is_empty() {
        set_reasoning(&mut delta, &reasoning);
    }
    if !calls.is_empty() {
        delta["tool_calls"] = calls.into();
    }
    let empty = frame(heading, "chat.completion.chunk");
    let mut chunk = empty.clone();
    chunk["choices"] =
        choices(heading, "delta", delta, ending.and_then(|it| finish_reason(blocks, it)));
    if heading.include_usage {
        chunk["usage"] = Value::Null;
    }
    let mut events = Vec::new();
    if let Some(ending) = ending {
        events.push(ending.with_logprobs(&ending.with_receipt(chunk)));
        // A chunk with no choices breaks clients that did not ask for it.
        if heading.include_usage {
            let mut last = empty;
            last["usage"] = heading.usage(ending);
            events.push(last.to_string());
        }
        events.push("[DONE]".to_owned());
    } else {
        events.push(chunk.to_string());
    }
    events.into_iter().map(|data| Event { name: None, data }).collect()
}

/// vLLM and OpenRouter have the first name, and DeepSeek and llama.cpp the second.
fn set_reasoning(message: &mut Value, text: &str) {
    for name in ["reasoning", "reasoning_content"] {
        message[name] = text.into();
    }
}

/// The new reasoning, the new text, and one entry for each call that has begun or grown.
fn additions(Step { heading, blocks, changes, .. }: &Step) -> (String, String, Vec<Value>) {
    let mut reasoning = String::new();
    let mut text = String::new();
    let mut calls: Vec<Value> = Vec::new();
    let index =
        |place: usize| blocks[..place].iter().filter(|block| block.tool().is_some()).count();
    for change in changes {
        match *change {
            Change::Add(place, ref more) if blocks[place].kind == Kind::Text => text += more,
            Change::Add(place, ref more) if blocks[place].kind == Kind::Reasoning => {
                reasoning += more
            }
            Change::Open(place) if blocks[place].kind == Kind::Reasoning => {
                if blocks[..place].iter().rev().any(|block| block.kind == Kind::Reasoning) {
                    reasoning += BETWEEN_THOUGHTS;
                }
            }
            Change::Open(place) if blocks[place].tool().is_some() => {
                let mut call = call(heading, place, &blocks[place], "");
                call["index"] = index(place).into();
                calls.push(call);
            }
            Change::Add(place, ref more) => match calls
                .last_mut()
                .map(|it| &mut it["function"]["arguments"])
            {
                Some(Value::String(arguments)) => *arguments += more,
                _ => calls.push(json!({"index": index(place), "function": {"arguments": more}})),
            },
            Change::Open(_) | Change::Close(_) => {}
        }
    }
    (reasoning, text, calls)
}

fn call(heading: &Heading, place: usize, block: &Block, arguments: &str) -> Value {
    let function = json!({"name": block.tool(), "arguments": arguments});
    json!({"id": heading.block_id("call", place), "type": "function", "function": function})
}

fn finish_reason(blocks: &[Block], ending: &Ending) -> Option<&'static str> {
    let is_unfinished = |block: &Block| block.tool().is_some() && block.arguments().is_none();
    let is_cut = ending.stop_string.is_some() && blocks.last().is_some_and(is_unfinished);
    Some(match ending.is_complete {
        true if has_call(blocks) && !is_cut => "tool_calls",
        true => "stop",
        false => "length",
    })
}

fn frame(heading: &Heading, chat_object: &str) -> Value {
    let object = if heading.endpoint == Endpoint::Text { "text_completion" } else { chat_object };
    let Heading { id, created_s, model, .. } = heading;
    json!({"id": id, "object": object, "created": created_s, "model": model, "choices": []})
}

/// A chat has `message` under `field`, and a text completion only its content.
fn choices(
    heading: &Heading,
    field: &str,
    mut message: Value,
    finish_reason: Option<&str>,
) -> Value {
    let (field, said) = match heading.endpoint {
        Endpoint::Text => ("text", message["content"].take()),
        _ => (field, message),
    };
    json!([{"index": heading.choice, field: said, "logprobs": null, "finish_reason": finish_reason}])
}
