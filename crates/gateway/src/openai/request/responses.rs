//! Rewrites a request to OpenAI's `/v1/responses` as the chat that means the same.

use serde_json::{Value, json};
use tollgate_model_import::{Conversation, Message};

use super::fields::Fields;
use super::messages::take_text;
use super::tools::require_function;
use crate::openai::error::ApiError;

/// Returns the settings that a response repeats.
pub fn rewrite(fields: &mut Fields) -> Result<Value, ApiError> {
    let defaults = json!({"instructions": null, "max_output_tokens": null, "metadata": {},
        "parallel_tool_calls": true, "temperature": 1, "top_p": 1, "tool_choice": "auto", "tools": [],
        "text": {"format": {"type": "text"}}});
    let given = |(name, default): (&String, &Value)| {
        (name.clone(), fields.peek(name).unwrap_or(default).clone())
    };
    let repeated = defaults.as_object().into_iter().flatten().map(given).collect();

    let mut messages = Vec::new();
    let instructions = take_text(fields, "instructions")?;
    if !instructions.is_empty() {
        messages.push(json!({"role": "system", "content": instructions}));
    }
    if fields.peek("input").is_some_and(Value::is_string) {
        messages.push(json!({"role": "user", "content": take_text(fields, "input")?}));
    }
    let mut reasoning = None;
    for item in fields.list("input")? {
        if item.peek("type").is_some_and(|kind| kind == "reasoning") {
            reasoning = Some(reasoning_of(&item));
            continue;
        }
        add_item(&mut messages, item)?;
        // A turn's reasoning is an item of its own, before its text and its calls.
        if let (Some(reasoning), Some(turn)) = (reasoning.take(), messages.last_mut()) {
            turn["reasoning"] = reasoning.into();
        }
    }
    if messages.is_empty() {
        return Err(fields.invalid("input", "a string, or a list of at least one message"));
    }
    fields.put("messages", messages.into())?;

    let mut tools = Vec::new();
    for tool in fields.list("tools")? {
        add_tool(&mut tools, tool)?;
    }
    fields.put("tools", tools.into())?;
    if let Some(mut text) = fields.object("text")? {
        if let Some(mut format) = text.object("format")? {
            let kind: String = format.require("type", "text, json_object or json_schema")?;
            let described = (kind == "json_schema").then(|| format.into_value());
            fields.put("response_format", json!({"type": kind, "json_schema": described}))?;
        }
        text.finish()?;
    }
    if fields.take::<u32>("top_logprobs", "0")?.is_some_and(|count| count > 0) {
        return Err(
            fields.invalid("top_logprobs", "0; log-probabilities are on /v1/chat/completions")
        );
    }
    let included = fields.peek("include").and_then(Value::as_array);
    if included.is_some_and(|parts| parts.contains(&"message.output_text.logprobs".into())) {
        return Err(fields
            .invalid("include", "without log-probabilities, which are on /v1/chat/completions"));
    }
    fields.rename("max_output_tokens", "max_tokens")?;
    Ok(Value::Object(repeated))
}

/// Each function of a namespace becomes a tool with a [longer name](qualified).
fn add_tool(tools: &mut Vec<Value>, mut tool: Fields) -> Result<(), ApiError> {
    let wrap = |tool: Fields| json!({"type": "function", "function": tool.into_value()});
    match tool.peek("type").and_then(Value::as_str) {
        // Codex offers this to every provider. It asks for OpenAI's index alone, of which the gateway has none.
        Some("web_search") if tool.peek("external_web_access").is_some_and(|it| it == false) => {}
        Some("namespace") => {
            let namespace: String = tool.require("name", "a string")?;
            let mut about = tool.take_filled::<String>("description", "a string")?;
            for mut function in tool.list("tools")? {
                require_function(&mut function)?;
                let name: String = function.require("name", "a string")?;
                function.put("name", qualified(&namespace, &name).into())?;
                if let Some(about) = about.take() {
                    let own: String = function.take("description", "a string")?.unwrap_or_default();
                    function.put("description", format!("{namespace}: {about}\n\n{own}").into())?;
                }
                tools.push(wrap(function));
            }
            tool.finish_item()?;
        }
        _ => {
            require_function(&mut tool)?;
            tools.push(wrap(tool));
        }
    }
    Ok(())
}

/// What the model calls a function of a namespace.
fn qualified(namespace: &str, name: &str) -> String {
    format!("{namespace}.{name}")
}

/// The namespace and the name of the function that the model has `called`, if one of a request's `tools` has it.
pub fn in_namespace<'a>(tools: &'a Value, called: &str) -> Option<(&'a str, &'a str)> {
    tools.as_array()?.iter().find_map(|tool| {
        let namespace = tool["name"].as_str()?;
        let mut names = tool["tools"].as_array()?.iter().filter_map(|it| it["name"].as_str());
        Some((namespace, names.find(|name| qualified(namespace, name) == called)?))
    })
}

/// `chat` with the text that follows a call in that call's turn, where the model wrote it. None if it has no such text.
pub fn with_turns_joined(chat: &Conversation) -> Option<Conversation> {
    let goes_on =
        |turn: &Message, next: &Message| !turn.tool_calls.is_empty() && next.role == turn.role;
    let mut joined =
        chat.messages.windows(2).any(|it| goes_on(&it[0], &it[1])).then(|| chat.clone())?;
    joined.messages.dedup_by(|next, turn| {
        let is_same_turn = goes_on(turn, next);
        if is_same_turn {
            turn.content += &next.content;
            turn.reasoning += &next.reasoning;
            turn.tool_calls.append(&mut next.tool_calls);
        }
        is_same_turn
    });
    Some(joined)
}

fn reasoning_of(item: &Fields) -> String {
    let parts = item.peek("content").and_then(Value::as_array).into_iter().flatten();
    Vec::from_iter(parts.filter_map(|part| part["text"].as_str())).join("\n")
}

fn add_item(messages: &mut Vec<Value>, mut item: Fields) -> Result<(), ApiError> {
    const TYPES: &str = "message, function_call, function_call_output or reasoning; the gateway keeps \
        no items to refer to, so send `store: false`";
    const ROLES: &str = "system, developer, user or assistant";
    match item.take::<String>("type", TYPES)?.as_deref().unwrap_or("message") {
        "message" => {
            let role: String = item.require("role", ROLES)?;
            if !["system", "developer", "user", "assistant"].contains(&role.as_str()) {
                return Err(item.invalid("role", ROLES));
            }
            messages.push(json!({"role": role, "content": take_text(&mut item, "content")?}));
        }
        "function_call" => {
            let namespace = item.take_filled::<String>("namespace", "a string")?;
            let mut string = |name| item.require::<String>(name, "a string");
            let name = string("name")?;
            let name = namespace.map(|it| qualified(&it, &name)).unwrap_or(name);
            let function = json!({"name": name, "arguments": string("arguments")?});
            let call = json!({"id": string("call_id")?, "function": function});
            // A turn's text and each of its calls are separate items.
            if messages.last().is_none_or(|last| last["role"] != "assistant") {
                messages.push(json!({"role": "assistant"}));
            }
            let last = messages.len() - 1;
            match &mut messages[last]["tool_calls"] {
                Value::Array(calls) => calls.push(call),
                none => *none = json!([call]),
            }
        }
        "function_call_output" => {
            let id: String = item.require("call_id", "the id of a call")?;
            let content = take_text(&mut item, "output")?;
            messages.push(json!({"role": "tool", "tool_call_id": id, "content": content}));
            // The call has the same name.
            item.take::<String>("name", "a string")?;
            item.take::<String>("namespace", "a string")?;
        }
        _ => return Err(item.invalid("type", TYPES)),
    }
    item.finish_item()
}
