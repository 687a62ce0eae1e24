//! A chat's messages, and the settings for its template.

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde_json::{Map, Value, json};
use tollgate_model_import::{Conversation, Date, Json, Message, ToolCall};

use super::body::{Room, with_exact_integers};
use super::fields::Fields;
use super::leftovers::HARMLESS_IN_REASONING;
use super::tools::MAX_NAME_BYTES;
use crate::openai::error::ApiError;

const CONTENT: &str = "a string, or a list of text parts; the model reads only text";
/// Marks a system message whose `clear_at` has come, in a chat that was rewritten from Anthropic's API.
pub const IS_CLEARED: &str = "is_cleared";

/// The conversation, but for its tools.
pub fn conversation(fields: &mut Fields) -> Result<Conversation, ApiError> {
    let mut room = Room::default();
    let messages = fields.list("messages")?.into_iter().map(|it| message(it, &mut room));
    let messages = messages.collect::<Result<Vec<_>, _>>()?;
    let is_continued = fields.flag("continue_final_message")?;
    if is_continued {
        fields.take::<bool>("add_generation_prompt", "true or false")?;
        if !messages.last().is_some_and(|it| it.role == "assistant" && it.tool_calls.is_empty()) {
            return Err(fields.invalid("messages", "a list that ends in the assistant's text"));
        }
    }
    if messages.len() == usize::from(is_continued) {
        return Err(fields.invalid("messages", "a list of at least one message"));
    }
    let date = date(fields)?;
    Ok(Conversation {
        date,
        settings: settings(fields)?,
        is_continued,
        ..Conversation::new(messages)
    })
}

/// The day that it was so long `ago`, in UTC, so that gateways agree.
pub fn day_before_now(ago: Duration) -> Date {
    let now = Timestamp::now();
    TimeZone::UTC.to_datetime(now.checked_sub(ago).unwrap_or(now)).date()
}

fn date(fields: &mut Fields) -> Result<Date, ApiError> {
    const EXPECTED: &str = "a date such as 2027-01-31";
    let Some(date) = fields.take_filled::<String>("date", EXPECTED)? else {
        return Ok(day_before_now(Duration::ZERO));
    };
    date.parse().map_err(|_| fields.invalid("date", EXPECTED))
}

/// As in vLLM, settings for reasoning go to the template. One for a model that does not reason ignores them.
fn settings(fields: &mut Fields) -> Result<BTreeMap<String, Json>, ApiError> {
    let mut effort = fields.take_filled::<String>("reasoning_effort", "a string")?;
    let mut is_enabled = None;
    if let Some(mut reasoning) = fields.object("reasoning")? {
        effort = reasoning.take("effort", "a string")?.or(effort);
        is_enabled = reasoning.take::<bool>("enabled", "true or false")?;
        finish_reasoning(reasoning)?;
    }
    let is_enabled = is_enabled.or(effort.as_ref().map(|effort| effort != "none"));
    let mut settings = Map::new();
    settings.extend(is_enabled.map(|it| ("enable_thinking".to_owned(), it.into())));
    settings.extend(effort.map(|it| ("reasoning_effort".to_owned(), it.into())));
    let given: Option<Map<_, _>> = fields.take_filled("chat_template_kwargs", "an object")?;
    settings.extend(given.into_iter().flatten());
    if let Some(name) = Conversation::RESERVED.iter().find(|&&name| settings.contains_key(name)) {
        let expected = format!("without `{name}`, which the gateway sets");
        return Err(fields.invalid("chat_template_kwargs", &expected));
    }
    Ok(settings.into_iter().map(|(name, value)| (name, value.into())).collect())
}

fn message(mut fields: Fields, room: &mut Room) -> Result<Message, ApiError> {
    const ROLES: &str = "system, developer, user, assistant or tool";
    let role = match fields.require::<String>("role", ROLES)?.as_str() {
        "system" | "developer" => "system",
        "user" => "user",
        "assistant" => "assistant",
        "tool" => "tool",
        _ => return Err(fields.invalid("role", ROLES)),
    };
    if role != "assistant" && fields.peek("content").is_none() {
        fields.require::<Value>("content", CONTENT)?;
    }
    let content = take_text(&mut fields, "content")?;
    let name = fields.take_filled("name", "a string")?;
    let mut message = Message { name, ..Message::new(role, content) };
    if role == "tool" {
        message.tool_call_id = Some(fields.require("tool_call_id", "the id of a call")?);
    } else if role == "assistant" {
        let calls = fields.list("tool_calls")?.into_iter().map(|it| call(it, room));
        message.tool_calls = calls.collect::<Result<_, _>>()?;
        let reasoning =
            ["reasoning", "reasoning_content"].into_iter().find_map(|it| fields.peek(it)?.as_str());
        message.reasoning = reasoning.unwrap_or_default().to_owned();
    }
    message.is_cleared = role == "system" && fields.flag(IS_CLEARED)?;
    fields.finish_item().map(|()| message)
}

/// The field `name` as text. It is a string, or a list of parts as any of the three APIs writes them.
pub fn take_text(fields: &mut Fields, name: &str) -> Result<String, ApiError> {
    let is_text =
        |part: &Value| text_field(&part["type"]).is_some_and(|field| part[field].is_string());
    if !fields.peek(name).and_then(Value::as_array).is_some_and(|parts| parts.iter().all(is_text)) {
        return Ok(fields.take(name, CONTENT)?.unwrap_or_default());
    }
    let mut texts = Vec::<String>::new();
    for mut part in fields.list(name)? {
        let field = part.peek("type").and_then(text_field).unwrap_or("text");
        texts.push(part.require(field, "a string")?);
        part.finish_item()?;
    }
    Ok(texts.join("\n"))
}

/// Where a part of this `kind` has its text.
fn text_field(kind: &Value) -> Option<&'static str> {
    match kind.as_str()? {
        "text" | "input_text" | "output_text" => Some("text"),
        "refusal" => Some("refusal"),
        "tool_reference" => Some("tool_name"),
        _ => None,
    }
}

/// Ends the reading of `reasoning` or `thinking`.
pub fn finish_reasoning(mut fields: Fields) -> Result<(), ApiError> {
    for name in HARMLESS_IN_REASONING.split(' ') {
        fields.take::<Value>(name, "any value")?;
    }
    fields.finish()
}

/// The parsed arguments of all calls together are held to the limits of one body.
fn parse_arguments(text: String, room: &mut Room) -> Value {
    let exact = with_exact_integers(text.as_bytes());
    room.parse(exact.as_deref().unwrap_or(text.as_bytes())).unwrap_or(text.into())
}

fn call(mut fields: Fields, room: &mut Room) -> Result<ToolCall, ApiError> {
    let id = fields.require("id", "a string")?;
    let function = fields.object("function")?;
    let mut function = function.ok_or_else(|| fields.invalid("function", "an object"))?;
    let name: String = function.require("name", "a string")?;
    // The prompt may repeat it in each of the call's results.
    if name.len() > MAX_NAME_BYTES {
        return Err(function.invalid("name", &format!("at most {MAX_NAME_BYTES} bytes long")));
    }
    let arguments = match function.take_filled("arguments", "a string")?.unwrap_or(json!({})) {
        // A model may have written arguments that are no JSON, and must be able to see its mistake.
        Value::String(text) => parse_arguments(text, room),
        object => object,
    };
    function.finish_item()?;
    fields.finish_item()?;
    Ok(ToolCall { id, name, arguments: arguments.into() })
}
