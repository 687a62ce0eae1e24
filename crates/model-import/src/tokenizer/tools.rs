//! Tools for every model: through its template where that has a place for them, and otherwise as text.

use std::collections::BTreeMap;

use super::call_format::{CallFormat, Dialect, unless_refused};
use super::conversation::{Conversation, Message};
use super::{TextError, Tokenizer, harmony};

/// How a model's prompts tell it of tools.
#[derive(Clone, Debug)]
pub(super) struct ToolSupport {
    /// The format of calls, if the template has a place for tools.
    own: Option<CallFormat>,
    /// Whether only control tokens mark a call in that format. It then serves only free outputs.
    is_marked: bool,
    has_system_role: bool,
}

impl ToolSupport {
    pub fn learn(tokenizer: &Tokenizer) -> Result<Self, TextError> {
        const RULES: &str = "Probe rules";
        let render = &|chat: &_| tokenizer.render(chat);
        let as_text = &|text: &str| tokenizer.without_control_tokens(text);
        let learnt = CallFormat::learn(render)?;
        let learnt =
            learnt.map(|format| CallFormat { mark: mark_of(&format, tokenizer), ..format });
        let in_text = learnt.as_ref().and_then(|it| it.shown_by(as_text));
        let marked =
            learnt.filter(|_| in_text.is_none()).and_then(|it| it.shown_by(&str::to_owned));
        let messages = vec![Message::new("system", RULES), Message::new("user", "First")];
        let prompt = unless_refused(render(&Conversation::new(messages)))?;
        Ok(Self {
            is_marked: marked.is_some(),
            own: in_text.or(marked),
            has_system_role: prompt.is_some_and(|prompt| prompt.contains(RULES)),
        })
    }

    pub fn needs_control_tokens(&self) -> bool {
        self.is_marked
    }

    /// `chat` as the template should be given it, and the format in which the model will call.
    pub fn adapt(
        &self,
        mut chat: Conversation,
        is_constrained: bool,
    ) -> (Conversation, CallFormat) {
        match &self.own {
            Some(format)
                if !is_constrained || !self.is_marked && format.dialect == Dialect::Json =>
            {
                if format.dialect == Dialect::Harmony {
                    harmony::keep_reasoning_before_calls(&mut chat.messages);
                }
                // An automaton allows no control token, so a mark must then be one with a text.
                let mark =
                    format.mark.clone().filter(|it| !is_constrained || format.open.starts_with(it));
                (chat, CallFormat { mark, ..format.clone() })
            }
            _ => self.as_text(chat),
        }
    }

    /// The same, with tools, calls and results written into ordinary messages.
    pub fn as_text(&self, mut chat: Conversation) -> (Conversation, CallFormat) {
        let format = CallFormat::fallback();
        chat.messages = as_plain_turns(chat.messages, &format);
        let tools = std::mem::take(&mut chat.tools);
        if tools.is_empty() {
            return (chat, format);
        }
        let CallFormat { open, middle, close, .. } = &format;
        let list = String::from_iter(tools.iter().map(|tool| format!("{tool}\n")));
        let guide = format!(
            "You can call these tools:\n<tools>\n{list}</tools>\n\n\
             If a tool can help, your reply MUST be a call in exactly this format, with NO other text:\n\
             {open}NAME{middle}{{\"PARAMETER\": VALUE}}{close}\n\n\
             If you need no tool, answer in words."
        );
        match chat.messages.first_mut() {
            Some(first) if first.role == "system" => first.content += &format!("\n\n{guide}"),
            Some(first) if !self.has_system_role => {
                first.content.insert_str(0, &format!("{guide}\n\n"))
            }
            _ => chat.messages.insert(0, Message::new("system", guide)),
        }
        (chat, format)
    }
}

/// The token with which the text of a call begins, or else the last control token before that text.
fn mark_of(format: &CallFormat, tokenizer: &Tokenizer) -> Option<String> {
    let mut mark = None;
    let mut done = 0;
    for (start, token) in tokenizer.literals_in(&format.open) {
        let name = tokenizer.literal(token)?;
        if !format.open[done..start].trim().is_empty() {
            break;
        }
        done = start + name.len();
        if !name.trim().is_empty() {
            mark = Some(name.to_owned());
            if !tokenizer.is_control(token) {
                break;
            }
        }
    }
    mark
}

/// Calls become the assistant's words, and their results one turn of the user's. A result has no tags,
/// since a model that was not trained on them copies them into its answer.
fn as_plain_turns(messages: Vec<Message>, format: &CallFormat) -> Vec<Message> {
    let mut turns: Vec<Message> = Vec::new();
    let mut names = BTreeMap::new();
    let mut follows_result = false;
    for mut message in messages {
        let is_result = message.role == "tool";
        if is_result {
            let name = message.tool_call_id.and_then(|id| names.get(&id));
            let name = name.map(|name| format!(" {name}")).unwrap_or_default();
            let content = format!("The tool{name} returned: {}", message.content);
            message = Message::new("user", content);
        } else if !message.tool_calls.is_empty() {
            names.extend(message.tool_calls.iter().map(|it| (it.id.clone(), it.name.clone())));
            let gap = if message.content.is_empty() || message.content.ends_with('\n') {
                ""
            } else {
                "\n"
            };
            message.content +=
                &format!("{gap}{}", format.write(&std::mem::take(&mut message.tool_calls)));
        }
        match turns.last_mut() {
            // Many templates refuse two turns of the user's in a row.
            Some(last) if follows_result && message.role == "user" => {
                last.content += &format!("\n{}", message.content);
            }
            _ => turns.push(message),
        }
        follows_result = is_result;
    }
    turns
}
