//! Text to tokens and back. Disputes are over token ids, so nothing here can decide a verdict.

mod call_format;
mod chat;
mod conversation;
mod declared;
mod decoder;
mod digest;
mod dividers;
mod earlier;
mod escaping;
mod fitting;
mod foreign;
mod forgery;
mod from_folder;
mod from_gguf;
mod harmony;
mod json;
mod merge;
mod prefill;
mod printing;
mod rearranging;
#[cfg(test)]
mod references;
mod scheme;
mod seeded;
mod tools;
mod tracing;
mod trained;
mod vocabulary;
mod words;

use std::sync::OnceLock;

use tollgate_merkle::Root;
use tollgate_vm::Token;

pub use self::call_format::{CallFormat, Dialect};
use self::chat::ChatTemplate;
pub use self::conversation::{Conversation, Date, Message, ToolCall};
pub use self::decoder::Decoder;
use self::digest::Digest;
use self::dividers::Dividers;
pub use self::fitting::ChatPrompt;
use self::foreign::ForeignTemplate;
pub use self::foreign::isolate_templates;
pub(crate) use self::from_folder::check_declared_tokens;
pub use self::harmony::RECIPIENT;
pub use self::json::Json;
use self::prefill::Layout;
use self::tools::ToolSupport;
use self::trained::TrainedEncoder;
use crate::error::Error;
use crate::folder::config::Config;
use crate::folder::files::Files;
use crate::gguf::Gguf;
use crate::refusal::Refusal;

/// Why a tokenizer cannot take some text or tokens.
#[derive(Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum TextError {
    /// A token id that the model does not have.
    #[error("token {token} is outside the vocabulary; use ids below {vocabulary}")]
    UnknownToken {
        /// The id given.
        token: Token,
        /// How many ids there are.
        vocabulary: u32,
    },
    /// The text cannot be written in the model's tokens.
    #[error("cannot tokenize the text ({0}); shorten or simplify it")]
    Unencodable(String),
    /// The model has no usable chat template.
    #[error("the model has no usable chat template ({0}); send raw text, or use an instruct model")]
    NoTemplate(String),
    /// The chat template rejected the conversation.
    #[error("the model's chat template refused the messages ({0}); check their roles and order")]
    Refused(String),
    /// The chat template leaves this part of the conversation out, however that is arranged.
    #[error(
        "the model's chat template would leave {0} out of the prompt; remove it, or use another model"
    )]
    LeftOut(String),
    /// The chat template broke down on a conversation that it did not reject.
    #[error("the model's chat template failed ({0}); send raw text, or use another model")]
    TemplateFailed(String),
    /// This machine could not run the chat template just now.
    #[error("cannot run the model's chat template ({0}); try again")]
    TemplateNotRun(String),
    /// The conversation has tools, and the model would never hear of them.
    #[error(
        "the model's chat template has no place for tools; leave them out, or use another model"
    )]
    NoTools,
    /// The chat template would put a control token together from the conversation's text.
    #[error(
        "the model's chat template would make a control token out of some text of the messages or \
         tools; remove whatever resembles one"
    )]
    Forged,
}

impl TextError {
    /// Whether the model lacks something, as opposed to the text being wrong.
    pub fn is_the_models_fault(&self) -> bool {
        matches!(self, Self::NoTemplate(_) | Self::TemplateFailed(_) | Self::NoTools)
    }
}

/// A model's vocabulary, chat template and stop tokens.
pub struct Tokenizer {
    encoder: Encoder,
    /// The bytes that each token stands for; none for a control token.
    pieces: Vec<Box<[u8]>>,
    context: u32,
    start: Option<Token>,
    /// Whether a chat gets that token though its template writes none, as in llama.cpp.
    starts_chats: bool,
    stop: Vec<Token>,
    /// What ends an answer in a chat besides.
    turn_ends: Vec<Token>,
    template: Template,
    /// Some files have a second template, for conversations with tools.
    tool_template: Option<Template>,
    /// Learnt from the template when it is first needed.
    tool_support: OnceLock<ToolSupport>,
    dividers: OnceLock<Dividers>,
    /// Of all that it was made from.
    digest: Root,
}

enum Template {
    /// A missing or broken one is kept as its error, because raw text works without one.
    Trusted(Result<Box<ChatTemplate>, String>),
    Foreign(ForeignTemplate),
}

impl Template {
    fn trusted(source: &str) -> Self {
        Self::Trusted(ChatTemplate::new(source, "", "").map(Box::new))
    }

    fn source(&self) -> Option<&str> {
        match self {
            Self::Trusted(template) => template.as_ref().ok().map(|it| &*it.source),
            Self::Foreign(template) => Some(&template.source),
        }
    }

    fn tells_date(&self) -> bool {
        self.source().is_some_and(|source| source.contains("strftime_now"))
    }

    fn render(&self, chat: &Conversation) -> Result<String, TextError> {
        match self {
            Self::Trusted(Ok(template)) => template.render(chat),
            Self::Trusted(Err(why)) => Err(TextError::NoTemplate(why.clone())),
            Self::Foreign(template) => template.render(chat),
        }
    }
}

enum Encoder {
    Bytes,
    Trained(Box<TrainedEncoder>),
}

impl Tokenizer {
    pub(crate) fn from_gguf(gguf: &Gguf, context: usize) -> Result<Self, Refusal> {
        Self::trained(from_gguf::describe(gguf)?, context)
    }

    pub(crate) fn from_folder(
        files: &dyn Files,
        config: &Config,
        context: usize,
    ) -> Result<Self, Error> {
        let tokenizer = Self::trained(from_folder::describe(files, config)?, context);
        // `transformers` leaves a chat's start to its template.
        Ok(Self { starts_chats: false, ..tokenizer.map_err(|cause| files.refuse(cause))? })
    }

    /// What a manifest knows it by. Two tokenizers with one digest give the same tokens for every text
    /// and chat, the same text for all tokens, and the same stop tokens.
    pub fn digest(&self) -> Root {
        self.digest
    }

    /// The number of token ids.
    pub fn vocabulary(&self) -> u32 {
        self.pieces.len() as u32
    }

    /// The most tokens that a prompt and its answer may have together.
    pub fn context(&self) -> u32 {
        self.context
    }

    /// The token that must start every prompt, for models trained with one.
    pub fn start_token(&self) -> Option<Token> {
        self.start
    }

    /// The tokens that end an answer; at most `tollgate_vm::MAX_STOP_TOKENS`.
    pub fn stop_tokens(&self) -> &[Token] {
        &self.stop
    }

    /// The same for an answer in a chat.
    pub fn chat_stop_tokens(&self) -> Vec<Token> {
        [&self.stop[..], &self.turn_ends].concat()
    }

    /// Whether a chat's prompt may depend on its [date](Conversation::date).
    pub fn tells_date(&self) -> bool {
        self.tool_template.iter().chain([&self.template]).any(Template::tells_date)
    }

    /// For a file that is known by its hash, whose template needs no process of its own.
    pub(crate) fn trusted(mut self) -> Self {
        if let Template::Foreign(template) = &self.template {
            self.template = Template::Trusted(template.compile().map(Box::new));
        }
        self
    }

    /// Lets a model that only continues text chat. The conversation is written as a transcript, and an answer
    /// is its next line.
    pub(crate) fn with_transcripts(mut self) -> Self {
        const TEMPLATE: &str = "{% for message in messages %}{{ message.role | capitalize }}: \
                                {{ message.content | trim }}\n{% endfor %}Assistant:";
        self.template = Template::trusted(TEMPLATE);
        self.starts_chats = true;
        let line_ends = ["\n", "\n\n"].iter().filter_map(|end| self.encode(end).ok()?.pop());
        self.turn_ends = line_ends.collect();
        let digest = Digest::of("transcripts").text(self.digest.to_string()).text(TEMPLATE);
        self.digest = digest.numbers(&self.turn_ends).finish();
        self
    }

    /// The prompt for raw text, led by the model's start token if it has one. A control token
    /// spelt out in the text, such as `<|im_end|>`, becomes that token.
    pub fn encode(&self, text: &str) -> Result<Vec<Token>, TextError> {
        Ok(self.with_start(self.encode_raw(text)?))
    }

    fn encode_raw(&self, text: &str) -> Result<Vec<Token>, TextError> {
        self.encode_escaped(text, None, &Dividers::default())
    }

    fn encode_escaped(
        &self,
        text: &str,
        escape: Option<char>,
        dividers: &Dividers,
    ) -> Result<Vec<Token>, TextError> {
        match &self.encoder {
            Encoder::Bytes => Ok(text.bytes().map(Token::from).collect()),
            Encoder::Trained(encoder) => encoder.encode(text, escape, dividers),
        }
    }

    fn with_start(&self, mut tokens: Vec<Token>) -> Vec<Token> {
        // Some chat templates spell the start token out, and a second one harms the answer.
        if let Some(start) = self.start.filter(|start| tokens.first() != Some(start)) {
            tokens.insert(0, start);
        }
        tokens
    }

    /// The prompt that asks for the assistant's next message, with no tools and no date given.
    pub fn encode_chat(&self, messages: &[Message]) -> Result<Vec<Token>, TextError> {
        self.encode_conversation(&Conversation::new(messages.to_vec()))
    }

    /// The prompt that asks for the assistant's next message. It depends on nothing else. A control token
    /// or a mark of the template that is spelt out anywhere in the conversation stays text, and one that
    /// the template would make out of its parts is refused.
    pub fn encode_conversation(&self, chat: &Conversation) -> Result<Vec<Token>, TextError> {
        self.encode_with_ending(chat, self.dividers()?, &|_| String::new())
    }

    /// The same, followed by the `ending` for what the template has written.
    fn encode_with_ending(
        &self,
        chat: &Conversation,
        dividers: &Dividers,
        ending: &dyn Fn(&str) -> String,
    ) -> Result<Vec<Token>, TextError> {
        let (escaped, escape) = self.escape(chat, dividers)?.unzip();
        let chat = escaped.as_ref().unwrap_or(chat);
        let (layout, prompt) = Layout::choose(&|chat| self.render(chat), chat)?;
        self.refuse_forgery(chat, layout, &prompt, escape, dividers)?;
        let ending = ending(&prompt);
        let tokens = self.encode_escaped(&(prompt + &ending), escape, dividers)?;
        Ok(if self.starts_chats { self.with_start(tokens) } else { tokens })
    }

    fn render(&self, chat: &Conversation) -> Result<String, TextError> {
        if tollgate_cancel::is_cancelled() {
            return Err(TextError::TemplateNotRun("nobody waits for it".into()));
        }
        let for_tools = self.tool_template.as_ref().filter(|_| !chat.tools.is_empty());
        for_tools.unwrap_or(&self.template).render(chat).map(harmony::with_header)
    }

    /// A conversation that has tools, calls or results, in a form that this model's template takes, and
    /// the format in which the model will call tools. That is the template's own if it writes calls as JSON.
    /// An output that `is_constrained` can have no control tokens, so neither has its format.
    pub fn adapt_tools(
        &self,
        chat: Conversation,
        is_constrained: bool,
    ) -> Result<(Conversation, CallFormat), TextError> {
        Ok(self.tool_support()?.adapt(chat, is_constrained))
    }

    fn tool_support(&self) -> Result<&ToolSupport, TextError> {
        if let Some(support) = self.tool_support.get() {
            return Ok(support);
        }
        let support = ToolSupport::learn(self)?;
        Ok(self.tool_support.get_or_init(|| support))
    }

    /// The text of a whole answer: the same as a [`Decoder`] gives piece by piece.
    pub fn decode(&self, tokens: &[Token]) -> Result<String, TextError> {
        let mut decoder = Decoder::default();
        let mut text = String::new();
        for &token in tokens {
            text += &decoder.push(self, token)?;
        }
        Ok(text + &decoder.finish())
    }

    /// The text that `tokens` were made from, with their control tokens spelt out.
    pub fn spell_out(&self, tokens: &[Token]) -> Result<String, TextError> {
        let is_literal = |&token: &Token| self.literal(token).is_some();
        let mut text = String::new();
        let mut is_at_start = true;
        for run in tokens.chunk_by(|a, b| !is_literal(a) && !is_literal(b)) {
            let pieces = run.iter().map(|&token| self.spelling(token));
            let bytes = pieces.collect::<Result<Vec<_>, _>>()?.concat();
            let stretch = String::from_utf8_lossy(&bytes);
            text += match &self.encoder {
                Encoder::Trained(encoder) if !is_literal(&run[0]) => {
                    encoder.without_added_space(&stretch, is_at_start)
                }
                _ => &stretch,
            };
            is_at_start &= self.start == Some(run[0]);
        }
        Ok(text)
    }

    /// The bytes that `token` stands for, or the name of a control token.
    pub fn spelling(&self, token: Token) -> Result<&[u8], TextError> {
        match self.piece(token)? {
            [] => Ok(self.literal(token).unwrap_or_default().as_bytes()),
            piece => Ok(piece),
        }
    }

    /// An `output` without the token that ended it. That is no part of the answer, even where the model's
    /// files give it a text.
    pub fn without_end<'a>(&self, output: &'a [Token]) -> &'a [Token] {
        match output.split_last() {
            Some((last, answer)) if self.stop.contains(last) => answer,
            _ => output,
        }
    }

    /// How a text spells `token` out, if it is a control token or another that is never merged.
    pub fn literal(&self, token: Token) -> Option<&str> {
        match &self.encoder {
            Encoder::Bytes => None,
            Encoder::Trained(encoder) => encoder.literal(token),
        }
    }

    /// The bytes that each token stands for.
    pub(crate) fn pieces(&self) -> &[Box<[u8]>] {
        &self.pieces
    }

    /// The bytes that `token` stands for. They need not be whole characters.
    pub fn piece(&self, token: Token) -> Result<&[u8], TextError> {
        let unknown = TextError::UnknownToken { token, vocabulary: self.vocabulary() };
        self.pieces.get(token as usize).map(AsRef::as_ref).ok_or(unknown)
    }
}
