//! Reading a request. Every field is honoured, is known to change nothing, or is an error.

mod fields;
mod steering;

use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::Value;
use tollgate_constraints::Preferences;
use tollgate_model_import::{Conversation, Date, Message};
use tollgate_protocol::{Token, WantedLogprobs};

use self::fields::Fields;
use super::error::ApiError;

const MAX_STOPS: usize = 4;
const MAX_STOP_BYTES: usize = 1024;
/// Once it is parsed, an object takes over 600 bytes, however few it has in the body.
const MAX_CONTAINERS: usize = 16_384;
/// Twice the tokens of the longest context. Each takes 72 bytes, or about 120 with a name.
const MAX_VALUES: usize = 1 << 18;

/// Which of the two endpoints was called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Chat,
    Text,
}

/// What the model is to continue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Prompt {
    Messages(Conversation),
    Text(String),
    Tokens(Vec<Token>),
}

/// A request to either endpoint.
#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    pub endpoint: Endpoint,
    pub model: String,
    pub prompt: Prompt,
    pub max_tokens: Option<u32>,
    pub temperature_q16: u32,
    pub top_p_q16: u32,
    pub seed: Option<u64>,
    pub preferences: Preferences,
    pub stop: Vec<String>,
    /// Whether the output goes on past the model's own stop tokens.
    pub ignore_eos: bool,
    pub logprobs: Option<WantedLogprobs>,
    /// Whether the text starts with the prompt.
    pub echo: bool,
    pub stream: bool,
    pub include_usage: bool,
    // An audited purchase ends only once an auditor has replayed it: beside two cheaters, 1,000 of
    // 1,000 were right. It is off by default, and costs the price of one replay and about 1.4 times
    // as long on smollm2. Turn it on when the answer must be checked before it is used. See
    // journal/auditors.md.
    /// Whether the response ends only once an audit has passed.
    pub audit: bool,
    /// The names or keys of the servers that may be used; any server if none.
    pub only: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum OneOrMany<T> {
    One(T),
    Many(Vec<T>),
}

impl<T> OneOrMany<T> {
    fn into_vec(self) -> Vec<T> {
        match self {
            Self::One(one) => vec![one],
            Self::Many(many) => many,
        }
    }
}

#[derive(Deserialize)]
#[serde(untagged)]
enum RawPrompt {
    Text(String),
    Tokens(Vec<Token>),
}

impl Request {
    pub fn parse(endpoint: Endpoint, body: &[u8]) -> Result<Self, ApiError> {
        check_size(body)?;
        let body = serde_json::from_slice(body).map_err(|error| {
            let message = format!("the body is not JSON: {error}");
            ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", message)
        })?;
        let mut fields = Fields::of("", body)?;
        let echo =
            endpoint == Endpoint::Text && fields.take("echo", "true or false")? == Some(true);
        let request = Self {
            endpoint,
            model: fields.require("model", "a string")?,
            prompt: match endpoint {
                Endpoint::Chat => messages(&mut fields)?,
                Endpoint::Text => prompt(&mut fields)?,
            },
            max_tokens: max_tokens(&mut fields)?,
            temperature_q16: fraction_q16(&mut fields, "temperature", 2.0)?,
            top_p_q16: fraction_q16(&mut fields, "top_p", 1.0)?,
            seed: seed(&mut fields)?,
            preferences: steering::preferences(&mut fields)?,
            stop: stop(&mut fields)?,
            ignore_eos: fields.take("ignore_eos", "true or false")?.unwrap_or(false),
            logprobs: rivals(&mut fields, endpoint)?
                .map(|rivals| WantedLogprobs { rivals, with_prompt: echo }),
            echo,
            stream: fields.take("stream", "true or false")?.unwrap_or(false),
            include_usage: fields.inner("stream_options", "include_usage", "true or false")?
                == Some(true),
            audit: fields.take("audit", "true or false")?.unwrap_or(false),
            only: fields.inner("provider", "only", "a list of servers' names or keys")?,
        };
        // Either would cut the text short of what the constraint allows, or run on past it.
        for (name, is_set) in
            [("stop", !request.stop.is_empty()), ("ignore_eos", request.ignore_eos)]
        {
            if is_set && request.preferences.constraint.is_some() {
                return Err(fields.invalid(name, "left out if the output is constrained"));
            }
        }
        fields.finish().map(|()| request)
    }

    /// The words of its order's steering. Blocks for as long as a large automaton takes.
    pub fn steering(&self, vocabulary: u32) -> Result<Vec<u32>, ApiError> {
        self.preferences.compile(self.temperature_q16, vocabulary).map_err(|error| {
            let param = match error {
                tollgate_constraints::Error::Setting { name, .. } => name,
                _ => steering::param_of(self.preferences.constraint.as_ref()),
            };
            ApiError::bad(param, "invalid_value", error)
        })
    }
}

/// Refuses a body that would take far more memory than its length, before it does.
fn check_size(body: &[u8]) -> Result<(), ApiError> {
    let (mut containers, mut values) = (0, 0);
    let (mut bytes, mut is_in_string) = (body.iter(), false);
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b'{' | b'[' if !is_in_string => containers += 1,
            b',' if !is_in_string => values += 1,
            _ => {}
        }
    }
    if containers > MAX_CONTAINERS || values > MAX_VALUES {
        let message = format!(
            "the body may have at most {MAX_CONTAINERS} objects and lists, and {MAX_VALUES} values"
        );
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", message));
    }
    Ok(())
}

fn messages(fields: &mut Fields) -> Result<Prompt, ApiError> {
    let messages: Vec<Value> = fields.require("messages", "a list of messages")?;
    if messages.is_empty() {
        return Err(fields.invalid("messages", "a list of at least one message"));
    }
    let read = |(index, value)| message(Fields::of(&format!("messages[{index}]"), value)?);
    let messages = messages.into_iter().enumerate().map(read).collect::<Result<_, _>>()?;
    Ok(Prompt::Messages(Conversation { date: date(fields)?, ..Conversation::new(messages) }))
}

/// Never the gateway's own date, or a retry after midnight would be another purchase.
fn date(fields: &mut Fields) -> Result<Date, ApiError> {
    const EXPECTED: &str = "a date such as 2027-01-31";
    let Some(date) = fields.take_filled::<String>("date", EXPECTED)? else {
        return Ok(Conversation::DEFAULT_DATE);
    };
    date.parse().map_err(|_| fields.invalid("date", EXPECTED))
}

fn message(mut fields: Fields) -> Result<Message, ApiError> {
    const ROLES: &str = "system, developer, user or assistant";
    const CONTENT: &str = "a string, or a list of text parts";
    let role = match fields.require::<String>("role", ROLES)?.as_str() {
        "system" | "developer" => "system",
        "user" => "user",
        "assistant" => "assistant",
        _ => return Err(fields.invalid("role", ROLES)),
    };
    fn text(part: &Value) -> Option<&str> {
        part["text"].as_str().filter(|_| part["type"] == "text")
    }
    let content = match fields.require("content", CONTENT)? {
        Value::String(content) => Some(content),
        Value::Array(parts) => {
            parts.iter().map(text).collect::<Option<Vec<_>>>().map(|texts| texts.join("\n"))
        }
        _ => None,
    };
    let content = content.ok_or_else(|| fields.invalid("content", CONTENT))?;
    fields.finish().map(|()| Message::new(role, content))
}

fn prompt(fields: &mut Fields) -> Result<Prompt, ApiError> {
    const EXPECTED: &str = "one string or one list of tokens; send a request for each prompt";
    let prompts = fields.require::<OneOrMany<RawPrompt>>("prompt", EXPECTED)?.into_vec();
    match <[RawPrompt; 1]>::try_from(prompts) {
        Ok([RawPrompt::Text(text)]) => Ok(Prompt::Text(text)),
        Ok([RawPrompt::Tokens(tokens)]) => Ok(Prompt::Tokens(tokens)),
        Err(_) => Err(fields.invalid("prompt", EXPECTED)),
    }
}

fn max_tokens(fields: &mut Fields) -> Result<Option<u32>, ApiError> {
    const EXPECTED: &str = "a whole number above 0, or -1 for the default";
    let mut limit = |name| match fields.take::<i64>(name, EXPECTED)? {
        None | Some(-1) => Ok(None),
        Some(limit) => {
            let limit = u32::try_from(limit).ok().filter(|&limit| limit > 0);
            limit.map(Some).ok_or_else(|| fields.invalid(name, EXPECTED))
        }
    };
    match (limit("max_tokens")?, limit("max_completion_tokens")?) {
        (Some(old), Some(new)) if old != new => {
            Err(fields.invalid("max_tokens", "left out, or the same as max_completion_tokens"))
        }
        (old, new) => Ok(old.or(new)),
    }
}

/// A number from 0 to `most` that defaults to 1, in the fixed point that orders carry.
fn fraction_q16(fields: &mut Fields, name: &str, most: f64) -> Result<u32, ApiError> {
    let expected = format!("a number from 0 to {most}");
    match fields.take(name, &expected)?.unwrap_or(1.0) {
        value if (0.0..=most).contains(&value) => Ok((value * 65_536.0).round() as u32),
        _ => Err(fields.invalid(name, &expected)),
    }
}

/// How many of the likeliest tokens to give with each token's log-probability, if that is wanted.
fn rivals(fields: &mut Fields, endpoint: Endpoint) -> Result<Option<u32>, ApiError> {
    let expected = format!("a whole number from 0 to {}", WantedLogprobs::MAX_RIVALS);
    let name = if endpoint == Endpoint::Chat { "top_logprobs" } else { "logprobs" };
    let count = match fields.take::<Value>(name, &expected)? {
        None | Some(Value::Bool(false)) => None,
        Some(count) => match count.as_u64() {
            Some(count) if count <= WantedLogprobs::MAX_RIVALS.into() => Some(count as u32),
            _ => return Err(fields.invalid(name, &expected)),
        },
    };
    match endpoint {
        Endpoint::Text => Ok(count),
        Endpoint::Chat if fields.take("logprobs", "true or false")? == Some(true) => {
            Ok(count.or(Some(0)))
        }
        Endpoint::Chat if count.unwrap_or(0) == 0 => Ok(None),
        Endpoint::Chat => Err(fields.invalid("logprobs", "true if top_logprobs is given")),
    }
}

fn seed(fields: &mut Fields) -> Result<Option<u64>, ApiError> {
    const EXPECTED: &str = "a whole number of at most 64 bits";
    let Some(seed) = fields.take::<Value>("seed", EXPECTED)? else { return Ok(None) };
    // vLLM and llama.cpp read -1 as a wish for a random seed. llama.cpp also writes it without a sign.
    if seed == -1 || seed == u32::MAX {
        return Ok(None);
    }
    let bits = seed.as_u64().or(seed.as_i64().map(i64::cast_unsigned));
    bits.map(Some).ok_or_else(|| fields.invalid("seed", EXPECTED))
}

fn stop(fields: &mut Fields) -> Result<Vec<String>, ApiError> {
    let expected = format!("at most {MAX_STOPS} strings of at most {MAX_STOP_BYTES} bytes");
    let mut stops: Vec<String> =
        fields.take("stop", &expected)?.map_or(vec![], OneOrMany::into_vec);
    stops.retain(|stop| !stop.is_empty());
    if stops.len() > MAX_STOPS || stops.iter().any(|stop| stop.len() > MAX_STOP_BYTES) {
        return Err(fields.invalid("stop", &expected));
    }
    Ok(stops)
}

#[cfg(test)]
mod tests;
