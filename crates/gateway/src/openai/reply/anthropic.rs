//! The shapes of Anthropic's `/v1/messages`.

use serde_json::{Value, json};

use super::blocks::{Block, Change, Kind};
use super::heading::{Ending, Event, Heading, Step};

pub fn whole(heading: &Heading, blocks: &[Block], ending: &Ending) -> String {
    // No string can hold this, since its quotes would be escaped.
    const NO_INPUT: &str = r#""input":null"#;
    let content = |(place, block): (usize, &Block)| match (&block.kind, block.arguments()) {
        (Kind::Reasoning, _) => thinking(&block.body),
        (Kind::Call(name), Some(_)) => tool_use(heading, place, name, Value::Null),
        // An `input` must be an object, so arguments that are cut short or no JSON are given as text.
        _ => json!({"type": "text", "text": block.body}),
    };
    let mut message = started(heading);
    message["content"] = blocks.iter().enumerate().map(content).collect();
    message["stop_reason"] = stop_reason(blocks, ending).into();
    message["stop_sequence"] = json!(ending.stop_string);
    message["usage"] = heading.usage(ending);
    // Arguments stay as the model wrote them, since parsing would round a long number.
    let inputs =
        blocks.iter().filter_map(Block::arguments).map(|input| format!(r#""input":{input}"#));
    let message = ending.with_receipt(message).to_string();
    let parts = message.split(NO_INPUT).zip(inputs.chain([String::new()]));
    parts.map(|(before, input)| before.to_owned() + &input).collect()
}

pub fn events(step: &Step) -> Vec<Event> {
    let &Step { heading, blocks, sent, ending, .. } = step;
    let mut events = Vec::new();
    events
        .extend((sent == 0).then(|| json!({"type": "message_start", "message": started(heading)})));
    events.extend(step.changes.iter().map(|change| match *change {
        Change::Open(place) => {
            let block = match &blocks[place].kind {
                Kind::Reasoning => thinking(""),
                Kind::Call(name) => tool_use(heading, place, name, json!({})),
                Kind::Text => json!({"type": "text", "text": ""}),
            };
            json!({"type": "content_block_start", "index": place, "content_block": block})
        }
        Change::Add(place, ref more) => {
            let delta = match blocks[place].kind {
                Kind::Reasoning => json!({"type": "thinking_delta", "thinking": more}),
                Kind::Call(_) => json!({"type": "input_json_delta", "partial_json": more}),
                Kind::Text => json!({"type": "text_delta", "text": more}),
            };
            json!({"type": "content_block_delta", "index": place, "delta": delta})
        }
        Change::Close(place) => json!({"type": "content_block_stop", "index": place}),
    }));
    if let Some(ending) = ending {
        let delta = json!({"stop_reason": stop_reason(blocks, ending), "stop_sequence": ending.stop_string});
        let usage = heading.usage(ending);
        events.push(
            ending.with_receipt(json!({"type": "message_delta", "delta": delta, "usage": usage})),
        );
        events.push(json!({"type": "message_stop"}));
    }
    events.iter().map(Event::typed).collect()
}

fn started(heading: &Heading) -> Value {
    let usage = json!({"input_tokens": heading.lengths.input_tokens(), "output_tokens": 0});
    json!({"id": heading.id, "type": "message", "role": "assistant", "model": heading.model,
        "content": [], "stop_reason": null, "stop_sequence": null, "usage": usage})
}

/// Clients require a signature, which the gateway never reads. Some take an empty one for none.
fn thinking(text: &str) -> Value {
    json!({"type": "thinking", "thinking": text, "signature": "unsigned"})
}

fn tool_use(heading: &Heading, place: usize, name: &str, input: Value) -> Value {
    let mut block =
        json!({"type": "tool_use", "id": heading.block_id("toolu", place), "name": name});
    block["input"] = input;
    block
}

fn stop_reason(blocks: &[Block], ending: &Ending) -> &'static str {
    match ending {
        Ending { is_complete: false, .. } => "max_tokens",
        _ if blocks.iter().any(|block| block.arguments().is_some()) => "tool_use",
        Ending { stop_string: Some(_), .. } => "stop_sequence",
        _ => "end_turn",
    }
}
