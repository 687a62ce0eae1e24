//! Reading a request. Every field is honoured, is known to change nothing, or is an error.

mod anthropic;
mod body;
mod bounds;
mod fields;
mod leftovers;
mod messages;
mod parameter_types;
mod provider;
mod responses;
mod steering;
mod tools;

use std::sync::Arc;

use serde::Deserialize;
use serde_json::Value;
use tollgate_constraints::{Calls, Constraint, Otherwise, Preferences, Revision};
use tollgate_model_import::{CallFormat, Conversation};
use tollgate_protocol::{Token, WantedLogprobs};

use self::body::Room;
pub use self::body::read_schema;
pub use self::fields::Fields;
pub use self::messages::day_before_now;
pub use self::parameter_types::ParameterTypes;
pub use self::responses::{in_namespace, with_turns_joined};
pub use self::tools::Tools;
use super::error::ApiError;
use super::steering_cache::SteeringCache;
use crate::directory::Ranking;

/// Each choice is a purchase, and takes a place at the gateway.
const MAX_CHOICES: usize = 128;
const MAX_STOPS: usize = tollgate_protocol::StopSearch::MAX_STRINGS;
const MAX_STOP_BYTES: usize = tollgate_protocol::StopText::MAX_BYTES;

/// Which endpoint was called. All but [`Text`](Self::Text) are chats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Chat,
    Text,
    /// OpenAI's `/v1/responses`.
    Responses,
    /// Anthropic's `/v1/messages`.
    Messages,
}

/// What the model is to continue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Prompt {
    Messages(Conversation),
    Text(String),
    Tokens(Vec<Token>),
}

/// A request to any endpoint.
#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    pub endpoint: Endpoint,
    pub model: String,
    pub prompt: Prompt,
    /// The rest of a list of prompts.
    pub later_prompts: Vec<Prompt>,
    /// How many choices each prompt gets.
    pub n: usize,
    /// Which choice of its response this one is, once the request has been split.
    pub choice: usize,
    pub tools: Option<Tools>,
    /// How the model writes calls. It is known once [`use_format`](Self::use_format) has been called.
    pub call_format: Option<CallFormat>,
    /// Whether the prompt has opened the reasoning. It is known once the prompt has been tokenized.
    pub starts_in_reasoning: bool,
    /// Whether the model has a token for each tag of that reasoning, and may write it.
    pub has_tag_tokens: bool,
    /// Whether the output is several messages, each with a header, as gpt-oss writes them.
    pub has_channels: bool,
    /// The other prompts that earlier releases made of a chat. They are known at the same time.
    pub earlier_prompts: Vec<Arc<[Token]>>,
    /// Whether it says which date its template is to be told.
    pub has_date: bool,
    /// A chat whose prompt depends on the day, as JSON, which takes less memory. It replaces `earlier_prompts`.
    pub undated_chat: Option<Arc<str>>,
    /// Set if nothing may be ordered. It is the response, unless an earlier try has bought the answer.
    pub refusal: Option<ApiError>,
    pub max_tokens: Option<u32>,
    /// Whether `max_tokens` was 0. Every order is for at least one token, which then is not shown.
    pub hides_output: bool,
    pub temperature_q16: u32,
    pub top_p_q16: u32,
    pub seed: Option<u64>,
    /// The same, even if it asks for a random one.
    pub written_seed: Option<u64>,
    /// The hash of vLLM's `cache_salt`.
    pub cache_salt: Option<[u8; 32]>,
    pub preferences: Preferences,
    /// The field to blame if the constraint cannot be compiled.
    pub constraint_param: &'static str,
    /// Whether there was a constraint. It is known once [`shed_schemas`](Self::shed_schemas) has been called.
    pub is_constrained: bool,
    /// Whether that holds only the calls of strict tools. It is known at the same time.
    pub has_free_text: bool,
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
    // journal/decisions/auditors.md.
    /// Whether the response ends only once an audit has passed.
    pub audit: bool,
    /// The names or keys of the servers that may be used; any server if none.
    pub only: Option<Arc<[String]>>,
    pub ranking: Ranking,
    /// The settings that a response of [`Endpoint::Responses`] repeats.
    pub repeated: Value,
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
        Self::read(body, |body| Self::of(endpoint, body))
    }

    /// A chat keeps all the digits of its integers. Settings and schemas take them as numbers.
    fn read(body: &[u8], of: impl Fn(Value) -> Result<Self, ApiError>) -> Result<Self, ApiError> {
        let (rounded, exact) = body::readings(body)?;
        let mut request = of(rounded)?;
        if let Some(exact) = exact {
            request.prompt = of(exact)?.prompt;
        }
        Ok(request)
    }

    /// A chat or a text that is only to be tokenized. It need not name the `model`.
    pub fn to_tokenize(model: &str, body: &[u8]) -> Result<Self, ApiError> {
        Self::read(body, |body| Self::of_any_kind(model, body))
    }

    fn of_any_kind(model: &str, body: Value) -> Result<Self, ApiError> {
        let mut fields = Fields::of("", body)?;
        if fields.peek("model").is_none() {
            fields.put("model", model.into())?;
        }
        let endpoint =
            if fields.peek("messages").is_some() { Endpoint::Chat } else { Endpoint::Text };
        let request = Self::of(endpoint, fields.into_value())?;
        let several = || ApiError::bad("prompt", "invalid_value", "`prompt` must be one text");
        if request.later_prompts.is_empty() { Ok(request) } else { Err(several()) }
    }

    fn of(endpoint: Endpoint, body: Value) -> Result<Self, ApiError> {
        let mut fields = Fields::of("", body)?;
        let model = fields.require("model", "a string")?;
        let mut repeated = Value::Null;
        match endpoint {
            Endpoint::Responses => repeated = responses::rewrite(&mut fields)?,
            Endpoint::Messages => anthropic::rewrite(&mut fields)?,
            Endpoint::Chat | Endpoint::Text => {}
        }
        let (tools, described) = Tools::read(&mut fields)?;
        let (constraint_param, constraint) = steering::constraint(&mut fields)?.unzip();
        let has_date = fields.peek("date").and_then(Value::as_str).is_some_and(|it| !it.is_empty());
        let mut later_prompts = Vec::new();
        let prompt = match endpoint {
            Endpoint::Text if tools.is_some() => {
                return Err(fields.invalid("tools", "left out, but in a chat"));
            }
            Endpoint::Text => {
                later_prompts = prompts(&mut fields)?;
                later_prompts.remove(0)
            }
            _ => Prompt::Messages(Conversation {
                tools: described.tools,
                examples: described.examples,
                is_answer_held: constraint.is_some()
                    || tools.as_ref().is_some_and(|it| it.is_forced),
                ..messages::conversation(&mut fields)?
            }),
        };
        let echo = endpoint == Endpoint::Text && fields.flag("echo")?;
        let max_tokens = max_tokens(&mut fields)?;
        let cache_salt = fields.take::<Value>("cache_salt", "a string")?;
        let (seed, written_seed) = seed(&mut fields)?;
        let (only, mut ranking) = provider::servers(&mut fields)?;
        ranking.conversation = named_conversation(&mut fields)?;
        let request = Self {
            endpoint,
            model,
            prompt,
            n: choices_a_prompt(&mut fields, endpoint, 1 + later_prompts.len())?,
            later_prompts,
            choice: 0,
            tools,
            refusal: None,
            call_format: None,
            starts_in_reasoning: false,
            has_tag_tokens: false,
            has_channels: false,
            earlier_prompts: Vec::new(),
            has_date,
            undated_chat: None,
            max_tokens: max_tokens.map(|limit| limit.max(1)),
            hides_output: max_tokens == Some(0),
            temperature_q16: fraction_q16(&mut fields, "temperature", 2.0)?,
            top_p_q16: fraction_q16(&mut fields, "top_p", 1.0)?,
            seed,
            written_seed,
            cache_salt: cache_salt.map(|salt| blake3::hash(salt.to_string().as_bytes()).into()),
            preferences: Preferences { constraint, ..steering::preferences(&mut fields)? },
            constraint_param: constraint_param.unwrap_or("tools"),
            is_constrained: false,
            has_free_text: false,
            stop: stop(&mut fields)?,
            ignore_eos: fields.flag("ignore_eos")?,
            logprobs: rivals(&mut fields, endpoint)?
                .map(|rivals| WantedLogprobs { rivals, with_prompt: echo }),
            echo,
            stream: fields.flag("stream")?,
            include_usage: include_usage(&mut fields)?,
            audit: fields.flag("audit")?,
            only: only.map(Arc::from),
            ranking,
            repeated,
        };
        request.check_constraint(&fields)?;
        fields.finish().map(|()| request)
    }

    fn check_constraint(&self, fields: &Fields) -> Result<(), ApiError> {
        let constraint = &self.preferences.constraint;
        if self.tools.is_some() && !matches!(constraint, None | Some(Constraint::Schema(_))) {
            return Err(fields.invalid(self.constraint_param, "left out if there are tools"));
        }
        let has_prefill = matches!(&self.prompt, Prompt::Messages(chat)
            if chat.is_continued && chat.messages.last().is_some_and(|it| !it.content.is_empty()));
        // Each would cut the text short of what the constraint allows, or add to it.
        for (name, is_set) in [
            ("stop", !self.stop.is_empty()),
            ("ignore_eos", self.ignore_eos),
            ("continue_final_message", has_prefill),
        ] {
            if is_set && self.needs_automaton() {
                let expected = "left out if the output is held to a schema, a pattern, or a forced or strict tool";
                return Err(fields.invalid(name, expected));
            }
        }
        Ok(())
    }

    /// Whether any part of its output is to be held to a constraint.
    pub fn needs_automaton(&self) -> bool {
        self.preferences.constraint.is_some() || self.tools.as_ref().is_some_and(Tools::are_held)
    }

    /// Notes how the model writes calls, and holds the answer to that if its tools ask for it.
    pub fn use_format(&mut self, format: CallFormat) {
        let Some(tools) = &self.tools else { return };
        let schema = match self.preferences.constraint.take() {
            Some(Constraint::Schema(schema)) => Some(schema),
            _ => None,
        };
        self.preferences.constraint = tools.constraint(&format, schema, self.starts_in_reasoning);
        self.call_format = Some(format);
    }

    /// Drops the schemas, which may take megabytes, once the `steering` has been made from them.
    pub fn shed_schemas(&mut self, steering: &[u32]) {
        let constraint = self.preferences.constraint.take();
        self.is_constrained = constraint.is_some();
        self.has_free_text = matches!(
            constraint,
            Some(Constraint::Calls(Calls { otherwise: Otherwise::Text { .. }, .. }))
        );
        if let Some(tools) = &mut self.tools {
            tools.callable.iter_mut().for_each(|tool| tool.parameters = Value::Null);
            tools.steering = steering.into();
        }
    }

    /// The words of its order's steering. Blocks for as long as a large automaton takes.
    pub fn steering(
        &self,
        cache: &SteeringCache,
        vocabulary: u32,
        revision: Revision,
    ) -> Result<Vec<u32>, ApiError> {
        cache.compile(&self.preferences, self.temperature_q16, vocabulary, revision).map_err(
            |error| {
                let param = match error {
                    tollgate_constraints::Error::Setting { name, .. } => name,
                    _ => self.constraint_param,
                };
                ApiError::bad(param, "invalid_value", error)
            },
        )
    }
}

/// The model, if one is named, and the tokens that are to be turned into text.
pub fn to_detokenize(body: &[u8]) -> Result<(Option<String>, Vec<Token>), ApiError> {
    let mut fields = Fields::of("", Room::default().parse(body)?)?;
    let read =
        (fields.take("model", "a string")?, fields.require("tokens", "a list of token ids")?);
    fields.finish().map(|()| read)
}

fn include_usage(fields: &mut Fields) -> Result<bool, ApiError> {
    let Some(mut options) = fields.object("stream_options")? else { return Ok(false) };
    let is_wanted = options.flag("include_usage")?;
    options.finish().map(|()| is_wanted)
}

/// OpenAI's name for the requests that begin alike, or else OpenRouter's.
fn named_conversation(fields: &mut Fields) -> Result<Option<[u8; 32]>, ApiError> {
    let cache_key = fields.take_filled::<Value>("prompt_cache_key", "a string")?;
    let name = cache_key.or(fields.take_filled("session_id", "a string")?);
    Ok(name.map(|name| blake3::hash(name.to_string().as_bytes()).into()))
}

/// There is at least one.
fn prompts(fields: &mut Fields) -> Result<Vec<Prompt>, ApiError> {
    let expected = format!("a string, a list of tokens, or a list of up to {MAX_CHOICES} of those");
    let prompts = fields.require::<OneOrMany<RawPrompt>>("prompt", &expected)?.into_vec();
    if !(1..=MAX_CHOICES).contains(&prompts.len()) {
        return Err(fields.invalid("prompt", &expected));
    }
    let read = |prompt| match prompt {
        RawPrompt::Text(text) => Prompt::Text(text),
        RawPrompt::Tokens(tokens) => Prompt::Tokens(tokens),
    };
    Ok(prompts.into_iter().map(read).collect())
}

fn choices_a_prompt(
    fields: &mut Fields,
    endpoint: Endpoint,
    prompts: usize,
) -> Result<usize, ApiError> {
    let has_choices = matches!(endpoint, Endpoint::Chat | Endpoint::Text);
    let most = if has_choices { MAX_CHOICES / prompts } else { 1 };
    let expected = format!("a whole number from 1 to {most}");
    let n = fields.take("n", &expected)?.unwrap_or(1);
    if fields.peek("best_of").is_some_and(|best_of| *best_of == n) {
        fields.take::<usize>("best_of", &expected)?;
    }
    if (1..=most).contains(&n) { Ok(n) } else { Err(fields.invalid("n", &expected)) }
}

fn max_tokens(fields: &mut Fields) -> Result<Option<u32>, ApiError> {
    const EXPECTED: &str = "a whole number, or -1 for the default";
    let mut limit = |name| match fields.take::<i64>(name, EXPECTED)? {
        None | Some(-1) => Ok(None),
        Some(limit) => u32::try_from(limit).map(Some).map_err(|_| fields.invalid(name, EXPECTED)),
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
    if matches!(endpoint, Endpoint::Responses | Endpoint::Messages) {
        return Ok(None);
    }
    let expected = format!("a whole number from 0 to {}", WantedLogprobs::MAX_RIVALS);
    let name = if endpoint == Endpoint::Text { "logprobs" } else { "top_logprobs" };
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
        _ if count.unwrap_or(0) == 0 => Ok(None),
        _ => Err(fields.invalid("logprobs", "true if top_logprobs is given")),
    }
}

/// vLLM and llama.cpp read -1 as a wish for a random seed. llama.cpp also writes it without a sign.
fn is_random(seed: &Value) -> bool {
    *seed == -1 || *seed == u32::MAX
}

/// The seed to use, and the one that was written.
fn seed(fields: &mut Fields) -> Result<(Option<u64>, Option<u64>), ApiError> {
    const EXPECTED: &str = "a whole number of at most 64 bits";
    let Some(seed) = fields.take::<Value>("seed", EXPECTED)? else { return Ok((None, None)) };
    let bits = seed.as_u64().or(seed.as_i64().map(i64::cast_unsigned));
    let bits = bits.ok_or_else(|| fields.invalid("seed", EXPECTED))?;
    Ok(((!is_random(&seed)).then_some(bits), Some(bits)))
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
