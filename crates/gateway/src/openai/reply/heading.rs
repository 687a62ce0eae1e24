//! What the responses of all endpoints have in common: who is answering, how it ended, and the receipt.

use serde_json::{Value, json};
use tollgate_protocol::{AnswerId, Credits, Lengths, encode};

use super::blocks::{Block, Change};
use crate::buyer::Bought;
use crate::openai::request::Endpoint;

/// What every part of one completion says of itself.
#[derive(Debug)]
pub struct Heading {
    pub endpoint: Endpoint,
    /// The key to the receipt, and the one field that every client passes on.
    pub id: AnswerId,
    pub model: String,
    pub created_s: u64,
    /// Those of its task. The output's is only a limit.
    pub lengths: Lengths,
    /// Which choice of the response this completion is.
    pub choice: usize,
    pub include_usage: bool,
    /// The request's settings, for the endpoint that repeats them.
    pub repeated: Value,
}

/// How a completion ended. There is none until the receipt has been checked.
#[derive(Clone, Debug)]
pub struct Ending {
    /// Whether it ended by itself or at a stop string, and not for want of tokens.
    pub is_complete: bool,
    /// Whether the last token is one by which the model ends its answers. A stop string may name that too.
    pub has_own_end: bool,
    pub stop_string: Option<String>,
    /// The name of the server that claimed it.
    pub provider: String,
    /// Those of the whole completion, if they were asked for and the server gave them, as JSON.
    pub logprobs: Option<String>,
    /// How many of the output's tokens were reasoning.
    pub reasoning_tokens: usize,
    /// What it has taken from the user's balance, with any audit that was ordered.
    pub cost: Credits,
    pub bought: Bought,
}

/// One server-sent event.
pub struct Event {
    pub name: Option<String>,
    pub data: String,
}

/// What a stream has to tell next.
pub struct Step<'a> {
    pub heading: &'a Heading,
    pub blocks: &'a [Block],
    pub changes: Vec<Change>,
    /// How many events came before.
    pub sent: usize,
    pub ending: Option<&'a Ending>,
}

impl Heading {
    /// An id for one of its blocks. A retry of the purchase gets the same.
    pub fn block_id(&self, prefix: &str, place: usize) -> String {
        format!("{prefix}_{:.24}{place:02}", self.id.to_string())
    }

    /// What was billed, under the endpoint's own names. Every member is a count, so the usages of choices add up.
    pub fn usage(&self, ending: &Ending) -> Value {
        let input = self.lengths.input_tokens() as usize;
        let output = ending.bought.output.len();
        let reasoning = ending.reasoning_tokens;
        let cached = (ending.bought.cached_tokens as usize).min(input);
        let mut usage = match self.endpoint {
            Endpoint::Chat | Endpoint::Text => json!({
                "prompt_tokens": input,
                "prompt_tokens_details": {"cached_tokens": cached},
                "completion_tokens": output,
                "completion_tokens_details": {"reasoning_tokens": reasoning},
                "total_tokens": input + output,
            }),
            Endpoint::Responses => json!({
                "input_tokens": input,
                "input_tokens_details": {"cached_tokens": cached, "cache_write_tokens": 0},
                "output_tokens": output,
                "output_tokens_details": {"reasoning_tokens": reasoning},
                "total_tokens": input + output,
            }),
            // Anthropic's three counts of the input add up.
            Endpoint::Messages => json!({
                "input_tokens": input - cached,
                "cache_read_input_tokens": cached,
                "cache_creation_input_tokens": 0,
                "output_tokens": output,
                "output_tokens_details": {"thinking_tokens": reasoning},
            }),
        };
        usage["steering_tokens"] = self.lengths.steering_tokens().into();
        usage["cost"] = ending.cost.0.into();
        usage
    }
}

impl Ending {
    /// `body` with the server's name, the receipt and any audit.
    pub fn with_receipt(&self, mut body: Value) -> Value {
        let Bought { receipt, signed, server, output, salt, audit, .. } = &self.bought;
        body["provider"] = self.provider.as_str().into();
        if let Some(audit) = audit {
            body["audit"] = json!({
                "status": audit.status.to_string(),
                "auditor": audit.auditor,
                "price": audit.price,
            });
        }
        body["receipt"] = json!({
            "server": server,
            "tokens": output,
            "output_key": hex::encode(self.bought.output_key().0),
            "salt": hex::encode(salt.0),
            "root": receipt.root.to_string(),
            "price": receipt.price,
            "claimed_at_ms": receipt.claimed_at,
            "window_closes_at_ms": receipt.window_closes_at,
            "signed": signed.as_ref().map(|it| hex::encode(encode(it))),
        });
        body
    }

    /// The text of `body`, with the log-probabilities in place of its `"logprobs": null`.
    pub fn with_logprobs(&self, body: &Value) -> String {
        let body = body.to_string();
        let Some(logprobs) = &self.logprobs else { return body };
        // No string can hold this, since its quotes would be escaped.
        body.replacen(r#""logprobs":null"#, &format!(r#""logprobs":{logprobs}"#), 1)
    }
}

impl Event {
    /// An event that is named after its `type`.
    pub fn typed(data: &Value) -> Self {
        Self { name: data["type"].as_str().map(str::to_owned), data: data.to_string() }
    }
}
