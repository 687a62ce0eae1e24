//! The shapes of a completion, whole or in chunks.

use serde_json::{Value, json};
use tollgate_protocol::{AnswerId, encode};

use super::request::Endpoint;
use crate::buyer::Bought;

/// What every part of one completion says of itself.
#[derive(Debug)]
pub struct Heading {
    pub endpoint: Endpoint,
    /// The key to the receipt, and the one field that every client passes on.
    pub id: AnswerId,
    pub model: String,
    pub created_s: u64,
    pub prompt_tokens: usize,
}

/// How a completion ended. There is none until the receipt has been checked.
#[derive(Debug)]
pub struct Ending {
    pub finish_reason: &'static str,
    /// The name of the server that claimed it.
    pub provider: String,
    /// Those of the whole completion, if they were asked for and the server gave them, as JSON.
    pub logprobs: Option<String>,
    pub bought: Bought,
}

impl Heading {
    /// The whole completion.
    pub fn whole(&self, text: &str, ending: &Ending) -> String {
        let mut whole = self.frame("chat.completion");
        let message = json!({"role": "assistant", "content": text, "refusal": null});
        whole["choices"] = self.choices(("message", message), text, Some(ending));
        whole["usage"] = self.usage(ending);
        with_receipt(whole, ending)
    }

    /// More text, which in a stream's last chunk comes with its ending.
    pub fn chunk(&self, text: &str, is_first: bool, ending: Option<&Ending>) -> String {
        let mut chunk = self.frame("chat.completion.chunk");
        let mut delta = json!({"content": text});
        if is_first {
            delta["role"] = "assistant".into();
        }
        chunk["choices"] = self.choices(("delta", delta), text, ending);
        match ending {
            Some(ending) => with_receipt(chunk, ending),
            None => chunk.to_string(),
        }
    }

    /// The chunk with no choices, which breaks clients that did not ask for it.
    pub fn usage_chunk(&self, ending: &Ending) -> Value {
        let mut chunk = self.frame("chat.completion.chunk");
        chunk["usage"] = self.usage(ending);
        chunk
    }

    fn frame(&self, chat_object: &str) -> Value {
        let object = if self.endpoint == Endpoint::Chat { chat_object } else { "text_completion" };
        let Self { id, created_s, model, .. } = self;
        json!({"id": id, "object": object, "created": created_s, "model": model, "choices": []})
    }

    fn choices(&self, chat: (&str, Value), text: &str, ending: Option<&Ending>) -> Value {
        let (field, said) =
            if self.endpoint == Endpoint::Chat { chat } else { ("text", text.into()) };
        let finish_reason = ending.map(|ending| ending.finish_reason);
        json!([{"index": 0, field: said, "logprobs": null, "finish_reason": finish_reason}])
    }

    /// Counts what was paid for, which can run past a stop string.
    fn usage(&self, ending: &Ending) -> Value {
        let (prompt, output) = (self.prompt_tokens, ending.bought.output.len());
        json!({"prompt_tokens": prompt, "completion_tokens": output, "total_tokens": prompt + output})
    }
}

fn with_receipt(mut body: Value, ending: &Ending) -> String {
    let Bought { receipt, signed, countersigned, server, output, audit, .. } = &ending.bought;
    let signatures = Vec::from_iter(signed.iter().chain(countersigned).flat_map(encode));
    body["provider"] = ending.provider.as_str().into();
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
        "root": receipt.root.to_string(),
        "price": receipt.price,
        "claimed_at_ms": receipt.claimed_at,
        "window_closes_at_ms": receipt.window_closes_at,
        "signed": signed.is_some().then(|| hex::encode(signatures)),
    });
    let body = body.to_string();
    let Some(logprobs) = &ending.logprobs else { return body };
    // No string can hold this, since its quotes would be escaped.
    body.replacen(r#""logprobs":null"#, &format!(r#""logprobs":{logprobs}"#), 1)
}
