//! `tollgate ask`: buy one answer through the gateway, as any OpenAI client would.

use std::fmt;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use serde_json::{Value, json};
use tollgate_devnet::{Layout, Roster};
use tollgate_protocol::AnswerId;

use super::{Place, evidence};
use crate::output::{Output, harmless, rough_span};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    question: Question,
    /// Save the answer with the judge's signed receipt, for `tollgate verify FILE`
    #[arg(long, value_name = "FILE")]
    save_receipt: Option<PathBuf>,
    /// Let anyone read the prompt and the answer, for good
    #[arg(long)]
    publish: bool,
}

#[derive(clap::Args)]
pub struct Question {
    /// What to ask
    pub prompt: String,
    /// The server to buy from, by name or key [default: drawn by stake, price, load and record]
    #[arg(long, value_name = "NAME")]
    pub server: Option<String>,
    /// The most tokens to pay for
    #[arg(long, value_name = "N", default_value_t = 256)]
    pub max_tokens: u32,
    /// From 0, which always takes the likeliest token, to 2
    #[arg(long, value_name = "T", default_value_t = 0.0)]
    pub temperature: f64,
    /// Fixes the draws, so that the same question gets the same answer [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    // An audited purchase ends only once an auditor has replayed it: beside two cheaters, 1,000 of
    // 1,000 were right. It is off by default, and costs the price of one replay and about 1.4 times
    // as long on smollm2. Turn it on when the answer must be checked before it is used. See
    // journal/decisions/auditors.md.
    /// Pay for an audit too, and end only once the answer has passed it
    #[arg(long)]
    pub audit: bool,
}

/// A completion whose receipt the gateway has checked.
#[derive(Serialize)]
pub struct Answer {
    pub id: AnswerId,
    pub text: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    reasoning: String,
    finish_reason: Value,
    server: String,
    usage: Value,
    receipt: Value,
    /// Null unless one was ordered.
    audit: Value,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    let roster = Roster::read(&Layout::roster_path(&args.place.dir))?;
    args.save_receipt.as_deref().map_or(Ok(()), evidence::check_is_replaceable)?;
    let answer = args.question.ask(&roster, output)?;
    output.print(&answer)?;
    if let Some(path) = &args.save_receipt {
        evidence::save(path, &serde_json::to_string_pretty(&answer)?)
            .with_context(|| format!("it is bought, as {}", answer.id))?;
    }
    if args.publish {
        let advice =
            || format!("it is bought, and still private; run `tollgate publish {}`", answer.id);
        super::publish::publish(&args.place, answer.id, None).with_context(advice)?;
    }
    if output == Output::Text {
        eprintln!(
            "Follow it with: tollgate answer --dir {} {}",
            args.place.dir.display(),
            answer.id
        );
    }
    Ok(())
}

impl Question {
    /// Buys the answer, showing a person its text as it comes.
    pub fn ask(&self, roster: &Roster, output: Output) -> anyhow::Result<Answer> {
        let (mut text, mut ending, mut usage) = (String::new(), Value::Null, Value::Null);
        let mut reasoning = String::new();
        for line in self.send(roster)?.lines().map_while(Result::ok) {
            let chunk: Value = match line.strip_prefix("data: ") {
                None => continue,
                Some("[DONE]") => return Answer::new(text, reasoning, ending, usage),
                Some(data) => checked(data)?,
            };
            let choice = &chunk["choices"][0];
            let more = choice["delta"]["content"].as_str().unwrap_or_default();
            let thought = choice["delta"]["reasoning_content"].as_str().unwrap_or_default();
            reasoning += thought;
            if output == Output::Text {
                let is_over = !reasoning.is_empty() && text.is_empty() && !more.is_empty();
                eprint!("{}{}", harmless(thought), if is_over { "\n\n" } else { "" });
            }
            text += more;
            // It is paid for whether or not anyone reads on, so wait for its receipt.
            let _ = output.stream(more);
            if choice.is_null() {
                usage = chunk["usage"].clone();
            } else {
                ending = chunk;
            }
        }
        let command = ending["id"].as_str().map_or("balance".into(), |id| format!("answer {id}"));
        bail!("the gateway hung up; see `tollgate {command}` before you ask and pay again")
    }

    fn send(&self, roster: &Roster) -> anyhow::Result<impl BufRead> {
        // JSON would have such a number as null, which means the default.
        ensure!(self.temperature.is_finite(), "--temperature must be from 0 to 2");
        let request = json!({
            "model": roster.model,
            "messages": [{"role": "user", "content": self.prompt}],
            "max_tokens": self.max_tokens,
            "temperature": self.temperature,
            "seed": self.seed,
            "provider": self.server.as_ref().map(|server| json!({"only": [server]})),
            "audit": self.audit,
            "stream": true,
            "stream_options": {"include_usage": true},
        });
        let config =
            ureq::config::Config::builder().http_status_as_error(false).proxy(None).build();
        let response = (config.new_agent().post(format!("{}/chat/completions", roster.gateway)))
            .header("Authorization", format!("Bearer {}", roster.api_key))
            .content_type("application/json")
            .send(request.to_string())
            .with_context(|| format!("cannot reach {}; is the cluster running?", roster.gateway))?;
        let (head, mut body) = response.into_parts();
        if !head.status.is_success() {
            checked(&body.read_to_string()?)?;
            bail!("the gateway answered {}", head.status);
        }
        Ok(BufReader::new(body.into_reader()))
    }
}

/// One of the gateway's JSON objects, unless it is an error.
fn checked(data: &str) -> anyhow::Result<Value> {
    let value: Value =
        serde_json::from_str(data).context("the gateway sent something other than JSON")?;
    match value["error"]["message"].as_str() {
        Some(message) => bail!("{message}"),
        None => Ok(value),
    }
}

impl Answer {
    fn new(
        text: String,
        reasoning: String,
        mut ending: Value,
        usage: Value,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            id: serde_json::from_value(ending["id"].take())?,
            finish_reason: ending["choices"][0]["finish_reason"].clone(),
            server: serde_json::from_value(ending["provider"].take())?,
            receipt: ending["receipt"].take(),
            audit: ending["audit"].take(),
            text,
            reasoning,
            usage,
        })
    }
}

/// What follows the text.
impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { receipt, usage, audit, .. } = self;
        let ms = |key: &str| receipt[key].as_u64().unwrap_or_default();
        write!(
            f,
            "\n\nBought from {} for {} credits ({} + {} tokens). It can be challenged for {}.",
            harmless(&self.server),
            receipt["price"],
            usage["prompt_tokens"],
            usage["completion_tokens"],
            rough_span(ms("window_closes_at_ms").saturating_sub(ms("claimed_at_ms"))),
        )?;
        if self.finish_reason == "length" && self.text.is_empty() && !self.reasoning.is_empty() {
            write!(f, "\nThe model was still reasoning at its limit; raise --max-tokens.")?;
        }
        audit["auditor"].as_str().map_or(Ok(()), |auditor| {
            write!(
                f,
                "\nAuditor {:.12} has passed it, for {} credits.",
                harmless(auditor),
                audit["price"]
            )
        })
    }
}
