//! From a request to what its order carries: the prompt's tokens and the steering.

use std::sync::Arc;

use tollgate_constraints::{REASONING_TAGS, Revision};
use tollgate_model_import::{ChatPrompt, Conversation, TextError, Tokenizer};
use tollgate_protocol::{CachedPrefix, Lengths, MAX_TOKENS, Token, encode};

use super::error::ApiError;
use super::request::{Endpoint, Prompt, Request, with_turns_joined};
use super::steering_cache::SteeringCache;
use super::stop::OTHER_REASONING_TAGS;

/// OpenAI's length limit for a text completion that names none. A chat's is the context.
const DEFAULT_TEXT_TOKENS: u32 = 16;
/// So many hold any tag with which a chat template opens the reasoning.
const PROMPT_END_TOKENS: usize = 16;
/// A longer prompt keeps to one server, which may bill so much of it as cached.
const LEAST_CACHED: usize = CachedPrefix::LEAST_TOKENS as usize;
/// No way to write a date takes more tokens.
pub const DATE_TOKENS: usize = 64;

/// What a request becomes under its order's prompt root.
#[derive(Clone)]
pub struct Input {
    pub prompt: Vec<Token>,
    pub steering: Vec<u32>,
    /// With the length limit as the output's.
    pub lengths: Lengths,
    /// Set if today's date makes a chat too long. Its prompt is then cut to fit and is never ordered. It serves only to
    /// look for an answer that was bought on another day.
    pub overflow: Option<ApiError>,
}

impl Input {
    /// The same with another `prompt`, if that fits.
    pub fn with_prompt(&self, prompt: Vec<Token>, request: &Request, context: u32) -> Option<Self> {
        let lengths = lengths(context, request.endpoint, prompt.len(), request.max_tokens).ok()?;
        check_input(request.endpoint, prompt.len(), self.steering.len()).ok()?;
        let lengths = Lengths { steering: self.lengths.steering, ..lengths };
        Some(Self { prompt, steering: self.steering.clone(), lengths, overflow: None })
    }
}

/// A request that has been checked whole, so that none of its choices is ordered if any is wrong.
/// Each choice gets a copy, so it keeps only what a purchase needs.
pub struct Prepared {
    request: Request,
    prompts: Vec<(Prompt, Vec<Token>, Lengths)>,
    steering: Vec<u32>,
    /// See [`Input::overflow`].
    overflow: Option<ApiError>,
}

impl Prepared {
    /// Blocks for as long as a long text or a large automaton takes.
    pub fn new(
        mut request: Request,
        tokenizer: &Tokenizer,
        cache: &SteeringCache,
        context: u32,
        vocabulary: u32,
        revision: Revision,
    ) -> Result<Self, ApiError> {
        let mut prompts = Vec::new();
        let mut overflow = None;
        let first = std::mem::replace(&mut request.prompt, Prompt::Tokens(Vec::new()));
        for prompt in [first].into_iter().chain(std::mem::take(&mut request.later_prompts)) {
            let mut tokens = prompt_tokens(&prompt, &mut request, tokenizer)?;
            let fit = |prompt| lengths(context, request.endpoint, prompt, request.max_tokens);
            let room = context.saturating_sub(request.max_tokens.unwrap_or(1)) as usize;
            let is_dated = matches!(prompt, Prompt::Messages(_))
                && !request.has_date
                && tokenizer.tells_date();
            if is_dated && room > 0 && tokens.len() <= room + DATE_TOKENS {
                overflow = fit(tokens.len()).err();
                tokens.truncate(room);
            }
            let lengths = fit(tokens.len())?;
            // Only a text is needed again, for its echo.
            let prompt = match prompt {
                Prompt::Messages(chat) => {
                    if tokens.len() > LEAST_CACHED {
                        request.ranking.conversation.get_or_insert_with(|| opening_of(&chat));
                    }
                    note_other_prompts(&chat, &tokens, &mut request, tokenizer)?;
                    Prompt::Messages(Conversation::new(Vec::new()))
                }
                other => other,
            };
            prompts.push((prompt, tokens, lengths));
        }
        let steering = request.steering(cache, vocabulary, revision)?;
        for (_, tokens, _) in &prompts {
            check_input(request.endpoint, tokens.len(), steering.len())?;
        }
        request.shed_schemas(&steering);
        Ok(Self { request, prompts, steering, overflow })
    }

    /// The same, with a [`refusal`](Request::refusal).
    pub fn refusing(mut self, refusal: ApiError) -> Self {
        self.request.refusal = Some(refusal);
        self
    }

    pub fn is_stream(&self) -> bool {
        self.request.stream
    }

    /// How many choices the response has.
    pub fn choices(&self) -> usize {
        self.prompts.len() * self.request.n
    }

    /// What they have in common.
    pub fn request(&self) -> &Request {
        &self.request
    }

    /// The most that one of them can come to.
    pub fn lengths(&self, choice: usize) -> Lengths {
        Lengths { steering: self.steering.len() as u32, ..self.prompts[choice / self.request.n].2 }
    }

    /// What to order for one of them. As in vLLM, a prompt's choices count up from its seed.
    pub fn choice(&self, choice: usize) -> (Request, Input) {
        let Self { request, prompts, steering, overflow } = self;
        let (prompt, tokens, _) = prompts[choice / request.n].clone();
        let seed = request.seed.map(|seed| seed.wrapping_add((choice % request.n) as u64));
        let lengths = self.lengths(choice);
        let mut ranking = request.ranking.clone();
        if tokens.len() > LEAST_CACHED {
            let opening = || blake3::hash(&encode(&&tokens[..LEAST_CACHED])).into();
            ranking.conversation.get_or_insert_with(opening);
        }
        let input = Input {
            prompt: tokens,
            steering: steering.clone(),
            lengths,
            overflow: overflow.clone(),
        };
        (Request { prompt, seed, choice, ranking, ..request.clone() }, input)
    }
}

/// A hash of what every later turn of `chat` begins with: its messages up to the user's first.
fn opening_of(chat: &Conversation) -> [u8; 32] {
    let first = chat.messages.iter().position(|it| it.role == "user").unwrap_or(0);
    let mut hasher = blake3::Hasher::new();
    for message in chat.messages.iter().take(first + 1) {
        hasher.update(blake3::hash(message.content.as_bytes()).as_bytes());
    }
    hasher.finalize().into()
}

/// It also tells `request` how the model writes calls, and whether its output begins as reasoning.
pub fn prompt_tokens(
    prompt: &Prompt,
    request: &mut Request,
    tokenizer: &Tokenizer,
) -> Result<Vec<Token>, ApiError> {
    let (param, tokens) = match prompt {
        Prompt::Messages(chat) => ("messages", chat_tokens(chat, request, tokenizer)),
        Prompt::Text(text) => ("prompt", tokenizer.encode(text)),
        Prompt::Tokens(tokens) => ("prompt", tokenizer.decode(tokens).map(|_| tokens.clone())),
    };
    match tokens {
        Ok(tokens) if tokens.is_empty() => {
            Err(ApiError::bad(param, "invalid_value", "the prompt is empty"))
        }
        Err(error @ TextError::TemplateNotRun(_)) => {
            Err(ApiError::unavailable("overloaded", error))
        }
        // Not a 5xx, which the SDKs would retry in vain.
        Err(error) if error.is_the_models_fault() => {
            Err(ApiError::bad("model", "chat_template_error", error))
        }
        tokens => tokens.map_err(|error| ApiError::bad(param, "invalid_value", error)),
    }
}

fn chat_tokens(
    chat: &Conversation,
    request: &mut Request,
    tokenizer: &Tokenizer,
) -> Result<Vec<Token>, TextError> {
    let is_constrained = request.needs_automaton();
    let ChatPrompt { tokens, format, unchecked, unescaped } =
        encode_chat(chat, request.endpoint, is_constrained, tokenizer)?;
    let is_tag_open = opens_reasoning(&tokens, tokenizer)?;
    request.starts_in_reasoning = is_tag_open || tokenizer.opens_analysis(&tokens)?;
    // An automaton allows no control token.
    request.has_channels = !is_constrained && tokenizer.has_channels(&tokens);
    request.has_tag_tokens = has_tag_tokens(&tokens, is_tag_open, tokenizer)?;
    request.earlier_prompts = unchecked.into_iter().chain(unescaped).map(Arc::from).collect();
    if let Some(format) = format {
        request.use_format(format);
    }
    Ok(tokens)
}

pub fn encode_chat(
    chat: &Conversation,
    endpoint: Endpoint,
    is_constrained: bool,
    tokenizer: &Tokenizer,
) -> Result<ChatPrompt, TextError> {
    tokenizer.fit(joined(chat, endpoint).as_ref().unwrap_or(chat), is_constrained)
}

/// Only `/v1/responses` gives the parts of one turn as items of their own.
fn joined(chat: &Conversation, endpoint: Endpoint) -> Option<Conversation> {
    (endpoint == Endpoint::Responses).then(|| with_turns_joined(chat))?
}

fn opens_reasoning(prompt: &[Token], tokenizer: &Tokenizer) -> Result<bool, TextError> {
    let end = &prompt[prompt.len().saturating_sub(PROMPT_END_TOKENS)..];
    let spelt = tokenizer.spell_out(end)?;
    // Mistral's tags are known only as control tokens.
    let other = OTHER_REASONING_TAGS[0];
    let is_other = |&token: &Token| {
        matches!(tokenizer.piece(token), Ok([])) && tokenizer.literal(token) == Some(other)
    };
    let spelt = spelt.trim_end();
    Ok(spelt.ends_with(REASONING_TAGS[0]) || spelt.ends_with(other) && end.iter().any(is_other))
}

/// Whether the model has a token for each tag of reasoning. If its `prompt` has opened that, it must be by such a token.
fn has_tag_tokens(
    prompt: &[Token],
    is_open: bool,
    tokenizer: &Tokenizer,
) -> Result<bool, TextError> {
    let end = tokenizer.spell_out(&prompt[prompt.len().saturating_sub(PROMPT_END_TOKENS)..])?;
    let serves = |tags: &[&str; 2]| {
        tags.iter().all(|tag| tokenizer.has_literal(tag))
            && (!is_open || end.trim_end().ends_with(tags[0]))
    };
    Ok([REASONING_TAGS, OTHER_REASONING_TAGS].iter().any(serves))
}

/// Gives `request` what it needs to know a purchase that an earlier try has made with another `prompt`.
fn note_other_prompts(
    chat: &Conversation,
    prompt: &[Token],
    request: &mut Request,
    tokenizer: &Tokenizer,
) -> Result<(), ApiError> {
    if !request.has_date && tokenizer.tells_date() {
        request.undated_chat = Some(serde_json::to_string(chat).expect("it came from JSON").into());
    } else {
        let unchecked = request.earlier_prompts.first().map_or(prompt, |it| it);
        let earlier = earlier_prompt(chat, request.endpoint, unchecked, tokenizer);
        let earlier = earlier.map_err(|error| ApiError::unavailable("overloaded", error))?;
        request.earlier_prompts.extend(earlier);
    }
    Ok(())
}

/// The prompt that the first releases made of `chat`, unless they refused it or made the [unchecked](ChatPrompt) `prompt`.
pub fn earlier_prompt(
    chat: &Conversation,
    endpoint: Endpoint,
    prompt: &[Token],
    tokenizer: &Tokenizer,
) -> Result<Option<Arc<[Token]>>, TextError> {
    match tokenizer.earlier_prompt(chat, joined(chat, endpoint).is_none().then_some(prompt)) {
        Err(error @ TextError::TemplateNotRun(_)) => Err(error),
        earlier => Ok(earlier.ok().filter(|earlier| earlier != prompt).map(Arc::from)),
    }
}

/// The prompt's length and the length limit. Neither is ever cut to fit.
fn lengths(
    context: u32,
    endpoint: Endpoint,
    prompt: usize,
    max_tokens: Option<u32>,
) -> Result<Lengths, ApiError> {
    let room = (context as usize).saturating_sub(prompt) as u32;
    let default = match endpoint {
        Endpoint::Text => DEFAULT_TEXT_TOKENS.min(room),
        Endpoint::Responses | Endpoint::Chat | Endpoint::Messages => room,
    };
    let output = max_tokens.unwrap_or(default.max(1));
    if output > room {
        // By these words, Claude Code knows to ask for less, or to compact its conversation.
        let cue = match endpoint {
            Endpoint::Messages if room == 0 => {
                format!("prompt is too long: {prompt} tokens > {context} maximum; ")
            }
            Endpoint::Messages => {
                format!(
                    "input length and `max_tokens` exceed context limit: {prompt} + {output} > {context}; "
                )
            }
            _ => String::new(),
        };
        let message = format!(
            "{cue}this model's maximum context length is {context} tokens, and the request needs \
             {prompt} for the prompt and {output} for the completion; shorten one of them"
        );
        return Err(too_long(endpoint, message));
    }
    Ok(Lengths::plain(prompt as u32, output))
}

/// The prompt and the steering share one Merkle tree, which a prompt of the longest context can fill.
fn check_input(endpoint: Endpoint, prompt: usize, steering: usize) -> Result<(), ApiError> {
    if prompt + steering <= MAX_TOKENS {
        return Ok(());
    }
    let message = format!(
        "this model's maximum context length is {MAX_TOKENS} tokens at most, and the request needs \
         {prompt} for the prompt and {steering} for its sampling settings and schemas; shorten the prompt"
    );
    Err(too_long(endpoint, message))
}

fn too_long(endpoint: Endpoint, message: String) -> ApiError {
    let param = match endpoint {
        Endpoint::Text => "prompt",
        Endpoint::Responses => "input",
        Endpoint::Chat | Endpoint::Messages => "messages",
    };
    ApiError::bad(param, "context_length_exceeded", message)
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tollgate_model_import::{Catalog, ModelName};

    use super::*;

    #[test]
    fn every_prompt_must_leave_room_for_the_steering() {
        let tokenizer = Catalog::from_env().tokenizer(&ModelName::Tiny).unwrap();
        let steering_after = |prompt: usize| {
            let body = json!({"model": "m", "prompt": [[5], vec![5; prompt]], "top_k": 3});
            let request = Request::parse(Endpoint::Text, body.to_string().as_bytes()).unwrap();
            let (cache, context) = (SteeringCache::new(), MAX_TOKENS as u32);
            Prepared::new(request, &tokenizer, &cache, context, 288, Revision::First)
                .map(|prepared| prepared.steering.len())
        };
        let longest = MAX_TOKENS - steering_after(1).unwrap();
        assert!(steering_after(longest).is_ok());
        let refusal = format!("{:?}", steering_after(longest + 1));
        assert!(refusal.contains("context_length_exceeded"), "{refusal}");
    }

    #[test]
    fn a_choice_has_no_copy_of_what_the_prompt_and_the_steering_left_out() {
        let bulk = vec!["unused"; 10_000];
        let schema = json!({"type": "json_schema", "json_schema": {"schema": {"const": 1, "examples": bulk}}});
        let body = json!({"model": "tiny", "n": 128, "messages": [{"role": "user", "content": "hi"}],
            "chat_template_kwargs": {"unused": bulk}, "response_format": schema});
        let request = Request::parse(Endpoint::Chat, body.to_string().as_bytes()).unwrap();
        let tokenizer = Catalog::from_env().tokenizer(&ModelName::Tiny).unwrap();
        let (request, _) =
            Prepared::new(request, &tokenizer, &SteeringCache::new(), 99, 288, Revision::First)
                .unwrap()
                .choice(127);
        assert!(request.is_constrained && !format!("{request:?}").contains("unused"));
    }
}
