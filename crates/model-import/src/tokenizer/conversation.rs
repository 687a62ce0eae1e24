//! Everything that a chat template is told.

use std::collections::BTreeMap;

pub use jiff::civil::Date;
use minijinja::{Value, context};
use serde::{Deserialize, Serialize};

use super::Json;
use super::printing::PLAIN_FRACTIONS;

/// All that decides a chat's prompt. No clock is read, so a retry has the same prompt on any day and
/// at any gateway, and is therefore the same purchase.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conversation {
    /// The turns so far.
    pub messages: Vec<Message>,
    /// What the assistant may call, each as `{"type": "function", "function": {"name": ...}}`.
    pub tools: Vec<Json>,
    /// Inputs that show how to call a tool, by its name.
    pub examples: BTreeMap<String, Json>,
    /// What a template that asks for today's date is told.
    #[serde(with = "date_as_text")]
    pub date: Date,
    /// Further variables for the template, such as `enable_thinking`. None may be one of [`Self::RESERVED`].
    pub settings: BTreeMap<String, Json>,
    /// Whether the model is to continue the last message, which is then the assistant's.
    pub is_continued: bool,
    /// Whether a constraint holds the answer from its first byte, which leaves no room for reasoning.
    pub is_answer_held: bool,
    /// Whether fractions are printed as earlier releases printed them.
    pub has_plain_fractions: bool,
}

/// One turn of a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// Who speaks: usually `system`, `user`, `assistant` or `tool`.
    pub role: String,
    /// Which of the speakers with that role it is.
    pub name: Option<String>,
    /// What is said.
    pub content: String,
    /// What an assistant thought before it spoke. The template decides whether the model sees that again.
    pub reasoning: String,
    /// The calls that an assistant makes.
    pub tool_calls: Vec<ToolCall>,
    /// The call that a tool answers.
    pub tool_call_id: Option<String>,
    /// Whether it was meant for an earlier turn only, so that the model is no longer to see it.
    pub is_cleared: bool,
}

/// An assistant's call of a function.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToolCall {
    /// What the tool's answer names it by.
    pub id: String,
    /// The function's name.
    pub name: String,
    /// An object, and not the string that OpenAI's API wraps it in.
    pub arguments: Json,
}

impl Conversation {
    /// The date of a conversation that is given none.
    pub const DEFAULT_DATE: Date = Date::constant(2026, 1, 1);

    /// The variables that every template is given.
    pub const RESERVED: [&str; 8] = [
        "messages",
        "tools",
        "documents",
        "add_generation_prompt",
        "bos_token",
        "eos_token",
        "strftime_now",
        "raise_exception",
    ];

    /// These turns, with no tools, on the default date.
    pub fn new(messages: Vec<Message>) -> Self {
        Self {
            messages,
            tools: Vec::new(),
            examples: BTreeMap::new(),
            date: Self::DEFAULT_DATE,
            settings: BTreeMap::new(),
            is_continued: false,
            is_answer_held: false,
            has_plain_fractions: false,
        }
    }

    /// Whether it has tools, calls or results, and so must be [adapted](super::Tokenizer::adapt_tools).
    pub fn speaks_of_tools(&self) -> bool {
        !self.tools.is_empty()
            || self.messages.iter().any(|it| !it.tool_calls.is_empty() || it.tool_call_id.is_some())
    }

    /// The variables that `transformers` gives a template.
    pub(super) fn variables(&self) -> Value {
        let mut messages = Vec::new();
        let mut called = BTreeMap::new();
        for message in &self.messages {
            if message.tool_call_id.is_none() {
                called = message.tool_calls.iter().rev().map(|it| (&it.id, &it.name)).collect();
            }
            messages.push(message.value(&called));
        }
        let tools: Vec<_> = self.tools.iter().map(Json::value).collect();
        let tools = if tools.is_empty() { Value::from(()) } else { tools.into() };
        let settings = self.settings.iter().map(|(name, value)| (name.clone(), value.value()));
        let spelling = (PLAIN_FRACTIONS.to_owned(), self.has_plain_fractions.into());
        let settings = Value::from_pairs(settings.chain([spelling]));
        context!(messages, tools, documents => (), add_generation_prompt => !self.is_continued, ..settings)
    }
}

impl Message {
    /// What `role` says.
    pub fn new(role: impl Into<String>, content: impl Into<String>) -> Self {
        let (role, content) = (role.into(), content.into());
        Self {
            role,
            name: None,
            content,
            reasoning: String::new(),
            tool_calls: Vec::new(),
            tool_call_id: None,
            is_cleared: false,
        }
    }

    /// Templates ask whether a key is there, so one with nothing to say is left out. `called` has the
    /// function of each call in the latest turn that is no result.
    fn value(&self, called: &BTreeMap<&String, &String>) -> Value {
        let Self { role, name, content, reasoning, tool_calls, tool_call_id, .. } = self;
        let mut fields = vec![("role", role.clone().into()), ("content", content.clone().into())];
        if !reasoning.is_empty() {
            fields.extend(
                ["reasoning", "reasoning_content"].map(|key| (key, reasoning.clone().into())),
            );
        }
        if !tool_calls.is_empty() {
            let calls: Vec<_> = tool_calls.iter().map(ToolCall::value).collect();
            fields.push(("tool_calls", Value::from(calls)));
        }
        let mut name = name.as_ref();
        if let Some(id) = tool_call_id {
            fields.push(("tool_call_id", id.clone().into()));
            // Some templates name the function that answers, which OpenAI's API leaves unsaid.
            name = called.get(id).copied().or(name);
        }
        fields.extend(name.map(|name| ("name", name.clone().into())));
        Value::from_pairs(fields)
    }
}

impl ToolCall {
    fn value(&self) -> Value {
        let function = context!(name => self.name.clone(), arguments => self.arguments.value());
        context!(id => self.id.clone(), type => "function", function)
    }
}

mod date_as_text {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::Date;

    pub fn serialize<S: Serializer>(date: &Date, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(date)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Date, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}
