//! The shapes of OpenAI's `/v1/responses`. Each block is an item of the output.

use serde_json::{Value, json};

use super::blocks::{Block, Change, Kind};
use super::heading::{Ending, Event, Heading, Step};
use crate::openai::request::in_namespace;

pub fn whole(heading: &Heading, blocks: &[Block], ending: &Ending) -> Value {
    let mut response = started(heading);
    let item = |place| finished_item(heading, blocks, place, Some(ending));
    response["output"] = (0..blocks.len()).map(item).collect();
    response["status"] = status(ending.is_complete).into();
    if !ending.is_complete {
        response["incomplete_details"] = json!({"reason": "max_output_tokens"});
    }
    response["usage"] = heading.usage(ending);
    ending.with_receipt(response)
}

pub fn events(step: &Step) -> Vec<Event> {
    let &Step { heading, blocks, sent, ending, .. } = step;
    let mut events = Vec::new();
    if sent == 0 {
        events.extend(
            ["created", "in_progress"].map(|kind| (kind, json!({"response": started(heading)}))),
        );
    }
    for change in &step.changes {
        let (Change::Open(place) | Change::Add(place, _) | Change::Close(place)) = *change;
        let id = item_id(heading, blocks, place);
        events.extend(of_change(step, change, place).into_iter().map(|(kind, mut event)| {
            event["output_index"] = place.into();
            if !kind.starts_with("output_item") {
                event["item_id"] = id.clone().into();
            }
            (kind, event)
        }));
    }
    if let Some(ending) = ending {
        events.push((
            status(ending.is_complete),
            json!({"response": whole(heading, blocks, ending)}),
        ));
    }
    let number = |(count, (kind, mut event)): (usize, (&str, Value))| {
        event["type"] = format!("response.{kind}").into();
        event["sequence_number"] = (sent + count).into();
        Event::typed(&event)
    };
    events.into_iter().enumerate().map(number).collect()
}

fn of_change(step: &Step, change: &Change, place: usize) -> Vec<(&'static str, Value)> {
    let &Step { heading, blocks, ending, .. } = step;
    let Block { kind, body } = &blocks[place];
    let mut events = match (change, kind) {
        (Change::Open(_), Kind::Reasoning) => {
            vec![("content_part.added", json!({"content_index": 0, "part": reasoning_part("")}))]
        }
        (Change::Add(_, more), Kind::Reasoning) => {
            vec![("reasoning_text.delta", json!({"content_index": 0, "delta": more}))]
        }
        (Change::Close(_), Kind::Reasoning) => vec![
            ("reasoning_text.done", json!({"content_index": 0, "text": body})),
            ("content_part.done", json!({"content_index": 0, "part": reasoning_part(body)})),
        ],
        (Change::Open(_), Kind::Text) => {
            vec![("content_part.added", json!({"content_index": 0, "part": part("")}))]
        }
        (Change::Open(_), Kind::Call(_)) => vec![],
        (Change::Add(_, more), Kind::Text) => {
            vec![("output_text.delta", json!({"content_index": 0, "delta": more, "logprobs": []}))]
        }
        (Change::Add(_, more), Kind::Call(_)) => {
            vec![("function_call_arguments.delta", json!({"delta": more}))]
        }
        (Change::Close(_), Kind::Text) => vec![
            ("output_text.done", json!({"content_index": 0, "text": body, "logprobs": []})),
            ("content_part.done", json!({"content_index": 0, "part": part(body)})),
        ],
        (Change::Close(_), Kind::Call(_)) => {
            let name = &new_item(heading, blocks, place)["name"];
            vec![("function_call_arguments.done", json!({"name": name, "arguments": body}))]
        }
    };
    match change {
        Change::Open(_) => events
            .insert(0, ("output_item.added", json!({"item": new_item(heading, blocks, place)}))),
        Change::Add(..) => {}
        Change::Close(_) => {
            events.push((
                "output_item.done",
                json!({"item": finished_item(heading, blocks, place, ending)}),
            ));
        }
    }
    events
}

fn started(heading: &Heading) -> Value {
    let Heading { id, created_s, model, repeated, .. } = heading;
    let mut response = json!({"id": id, "object": "response", "created_at": created_s, "model": model,
        "status": "in_progress", "error": null, "incomplete_details": null, "output": [],
        "usage": null, "store": false, "previous_response_id": null, "truncation": "disabled"});
    for (name, value) in repeated.as_object().into_iter().flatten() {
        response[name] = value.clone();
    }
    response
}

fn item_id(heading: &Heading, blocks: &[Block], place: usize) -> String {
    let prefix = match blocks[place].kind {
        Kind::Reasoning => "rs",
        Kind::Text => "msg",
        Kind::Call(_) => "fc",
    };
    heading.block_id(prefix, place)
}

fn new_item(heading: &Heading, blocks: &[Block], place: usize) -> Value {
    let id = item_id(heading, blocks, place);
    match &blocks[place].kind {
        Kind::Reasoning => {
            json!({"type": "reasoning", "id": id, "status": "in_progress", "summary": [], "content": []})
        }
        Kind::Text => {
            json!({"type": "message", "id": id, "status": "in_progress", "role": "assistant", "content": []})
        }
        Kind::Call(name) => {
            let mut item = json!({"type": "function_call", "id": id, "status": "in_progress",
                "call_id": heading.block_id("call", place), "name": name, "arguments": ""});
            if let Some((namespace, name)) = in_namespace(&heading.repeated["tools"], name) {
                (item["namespace"], item["name"]) = (namespace.into(), name.into());
            }
            item
        }
    }
}

fn finished_item(
    heading: &Heading,
    blocks: &[Block],
    place: usize,
    ending: Option<&Ending>,
) -> Value {
    let mut item = new_item(heading, blocks, place);
    item["status"] =
        status(place + 1 < blocks.len() || ending.is_none_or(|it| it.is_complete)).into();
    match &blocks[place] {
        Block { kind: Kind::Reasoning, body } => item["content"] = json!([reasoning_part(body)]),
        Block { kind: Kind::Text, body } => item["content"] = json!([part(body)]),
        Block { body, .. } => item["arguments"] = body.as_str().into(),
    }
    item
}

fn part(text: &str) -> Value {
    json!({"type": "output_text", "text": text, "annotations": [], "logprobs": []})
}

fn reasoning_part(text: &str) -> Value {
    json!({"type": "reasoning_text", "text": text})
}

fn status(is_complete: bool) -> &'static str {
    if is_complete { "completed" } else { "incomplete" }
}
