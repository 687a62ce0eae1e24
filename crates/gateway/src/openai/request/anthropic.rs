//! Rewrites a request to Anthropic's `/v1/messages` as the chat that means the same.

use serde_json::{Value, json};

use super::fields::Fields;
use super::messages::{IS_CLEARED, finish_reasoning, take_text};
use crate::openai::error::ApiError;

pub fn rewrite(fields: &mut Fields) -> Result<(), ApiError> {
    let mut messages = Vec::new();
    let system = take_text(fields, "system")?;
    // Claude Code's note to Anthropic differs from call to call, and would keep any prefix from being cached.
    let system = match system.strip_prefix("x-anthropic-billing-header:") {
        Some(noted) => noted.split_once('\n').unwrap_or_default().1,
        None => &system,
    };
    if fields.peek("context_management").is_some_and(clears_nothing) {
        fields.take::<Value>("context_management", "an object")?;
    }
    if !system.is_empty() {
        messages.push(json!({"role": "system", "content": system}));
    }
    let given = fields.list("messages")?;
    let last_of_user =
        given.iter().rposition(|it| it.peek("role").is_some_and(|role| role == "user"));
    for (place, message) in given.into_iter().enumerate() {
        add_message(&mut messages, message, Some(place) < last_of_user)?;
    }
    if messages.last().is_some_and(|last| last["role"] == "assistant") {
        fields.put("continue_final_message", true.into())?;
    }
    fields.put("messages", messages.into())?;
    let tools = fields.list("tools")?.into_iter().map(tool).collect::<Result<_, _>>()?;
    fields.put("tools", tools)?;
    rewrite_tool_choice(fields)?;
    fields.rename("stop_sequences", "stop")?;
    if let Some(mut thinking) = fields.object("thinking")? {
        let is_enabled = thinking.require::<String>("type", "enabled or disabled")? != "disabled";
        fields.put("reasoning", json!({"enabled": is_enabled}))?;
        finish_reasoning(thinking)?;
    }
    let mut format = fields.object("output_format")?;
    if let Some(mut config) = fields.object("output_config")? {
        format = config.object("format")?.or(format);
        fields.put("reasoning_effort", config.take("effort", "a string")?.unwrap_or_default())?;
        config.finish()?;
    }
    if let Some(mut format) = format {
        let schema: Value = format.require("schema", "a JSON schema")?;
        format.finish_item()?;
        fields.put(
            "response_format",
            json!({"type": "json_schema", "json_schema": {"schema": schema}}),
        )?;
    }
    Ok(())
}

fn clears_nothing(management: &Value) -> bool {
    let keeps_all = |edit: &Value| {
        edit["type"].as_str().is_some_and(|it| it.starts_with("clear_thinking_"))
            && (edit["keep"] == "all" || edit["keep"]["type"] == "all")
    };
    management["edits"].as_array().is_some_and(|edits| edits.iter().all(keeps_all))
}

fn add_message(
    messages: &mut Vec<Value>,
    mut message: Fields,
    is_before_user: bool,
) -> Result<(), ApiError> {
    const ROLES: &str = "user, assistant or system";
    const TYPES: &str = "text, thinking, the assistant's tool_use or the user's tool_result";
    const CLEARINGS: &str = "never, or next_user_message in a system message";
    let role: String = message.require("role", ROLES)?;
    if !["user", "assistant", "system"].contains(&role.as_str()) {
        return Err(message.invalid("role", ROLES));
    }
    let mut texts = Vec::new();
    let mut thoughts = Vec::new();
    let mut calls = Vec::new();
    if message.peek("content").is_some_and(Value::is_string) {
        texts.push(take_text(&mut message, "content")?);
    }
    let before = messages.len();
    for mut block in message.list("content")? {
        match (block.require::<String>("type", TYPES)?.as_str(), role.as_str()) {
            ("text", _) => texts.push(block.require("text", "a string")?),
            ("tool_use", "assistant") => {
                let id: String = block.require("id", "a string")?;
                let name: String = block.require("name", "a string")?;
                let input: Value = block.require("input", "an object")?;
                calls.push(json!({"id": id, "function": {"name": name, "arguments": input}}));
            }
            ("tool_result", "user") => {
                let id: String = block.require("tool_use_id", "the id of a call")?;
                let mark = if block.flag("is_error")? { "Error: " } else { "" };
                if block.peek("status").is_some_and(|status| status != "completed") {
                    return Err(
                        block.invalid("status", "completed; mark a failure with `is_error`")
                    );
                }
                let content = mark.to_owned() + &take_text(&mut block, "content")?;
                messages.push(json!({"role": "tool", "tool_call_id": id, "content": content}));
            }
            ("thinking", _) => thoughts.extend(block.take::<String>("thinking", "a string")?),
            // Only Anthropic can read it.
            ("redacted_thinking", _) => continue,
            _ => return Err(block.invalid("type", TYPES)),
        }
        block.finish_item()?;
    }
    let is_cleared = match message.take::<String>("clear_at", CLEARINGS)?.as_deref() {
        None | Some("never") => false,
        Some("next_user_message") if role == "system" => is_before_user,
        _ => return Err(message.invalid("clear_at", CLEARINGS)),
    };
    if !texts.is_empty() || messages.len() == before {
        messages.push(json!({"role": role, "content": texts.join("\n"),
            "reasoning": thoughts.join("\n"), "tool_calls": calls, IS_CLEARED: is_cleared}));
    }
    message.finish_item()
}

fn tool(mut tool: Fields) -> Result<Value, ApiError> {
    const TYPES: &str =
        "`custom` or left out, since the gateway knows none of Anthropic's own tools";
    if tool.take::<String>("type", TYPES)?.is_some_and(|kind| kind != "custom") {
        return Err(tool.invalid("type", TYPES));
    }
    tool.rename("input_schema", "parameters")?;
    Ok(json!({"type": "function", "function": tool.into_value()}))
}

fn rewrite_tool_choice(fields: &mut Fields) -> Result<(), ApiError> {
    const TYPES: &str = "auto, any, tool or none";
    let Some(mut choice) = fields.object("tool_choice")? else { return Ok(()) };
    let rewritten = match choice.require::<String>("type", TYPES)?.as_str() {
        same @ ("auto" | "none") => json!(same),
        "any" => json!("required"),
        "tool" => {
            json!({"type": "function", "name": choice.require::<String>("name", "a tool's name")?})
        }
        _ => return Err(choice.invalid("type", TYPES)),
    };
    fields.put("parallel_tool_calls", (!choice.flag("disable_parallel_tool_use")?).into())?;
    fields.put("tool_choice", rewritten)?;
    choice.finish()
}
