//! How a model writes a call of a tool, as learnt from its own chat template.
//!
//! No table of models is kept. The template is given a made-up conversation in which the assistant has
//! called a tool, and the format is whatever it writes around that call's name and arguments.

use serde_json::json;

use super::conversation::{Conversation, Message, ToolCall};
use super::{RECIPIENT, TextError};

const NAMES: [&str; 2] = ["probe_first", "probe_second"];
/// Mistral's templates want nine letters or digits.
const IDS: [&str; 2] = ["probeid01", "probeid02"];
const KEY: &str = "probe_key";
const DESCRIPTION: &str = "Probe description";
const RESULT: &str = "Probe result";
const ANSWER: &str = "Probe answer";
/// Any longer piece is a part of the conversation, and not of the call.
const MAX_PIECE_BYTES: usize = 200;

/// The text of calls is `open`, a name, `middle` and the arguments as a JSON object. Each further call
/// is `between`, a name, `middle` and the arguments. Then comes `close`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallFormat {
    /// What comes before the first name. It begins with no white space, and is not empty.
    pub open: String,
    /// What comes between a name and its arguments.
    pub middle: String,
    /// What comes between one call's arguments and the next name, if a turn may have several calls.
    pub between: Option<String>,
    /// What comes after the last arguments.
    pub close: String,
    /// The token by which the model begins a call, if it has one. The same text in other tokens only quotes a call.
    pub mark: Option<String>,
    /// What the model itself writes.
    pub dialect: Dialect,
}

/// How a model spells its calls. An automaton can hold a model only to the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// As its [`CallFormat`] says.
    Json,
    /// As `<function=NAME>` and `<parameter=KEY>`, as Qwen3-Coder does, between the tags `open` and `close`.
    Xml,
    /// With the name in a message's header, as gpt-oss does.
    Harmony,
}

/// Renders a conversation with a model's template.
pub(super) type Render<'a> = &'a dyn Fn(&Conversation) -> Result<String, TextError>;

impl CallFormat {
    /// The format for a template that has none. Hermes and Qwen models use it, so others have met it too.
    pub fn fallback() -> Self {
        let (open, close) = ("<tool_call>\n{\"name\": \"", "}\n</tool_call>");
        Self {
            open: open.to_owned(),
            middle: "\", \"arguments\": ".to_owned(),
            between: Some(format!("{close}\n{open}")),
            close: close.to_owned(),
            mark: None,
            dialect: Dialect::Json,
        }
    }

    /// The first word of `open`. Text that lacks it has no call.
    pub fn marker(&self) -> &str {
        self.open.split_ascii_whitespace().next().unwrap_or(&self.open)
    }

    /// The text of `calls`.
    pub fn write(&self, calls: &[ToolCall]) -> String {
        let one = |call: &ToolCall| format!("{}{}{}", call.name, self.middle, call.arguments);
        let between = self.between.as_deref().unwrap_or_default();
        let calls = Vec::from_iter(calls.iter().map(one)).join(between);
        format!("{}{calls}{}", self.open, self.close)
    }

    /// The template's own format, unless it ignores tools or writes arguments in no known [`Dialect`].
    pub(super) fn learn(render: Render) -> Result<Option<Self>, TextError> {
        let [Some(plain), Some(single), double] =
            [probe(render, 0)?, probe(render, 1)?, probe(render, 2)?]
        else {
            return Ok(None);
        };
        let as_xml = format!("<function={}><parameter={KEY}>1</parameter></function>", NAMES[0]);
        let in_header = format!("<|start|>assistant {RECIPIENT}{}<|channel|>", NAMES[0]);
        let call = single.replace('\n', "");
        if single.contains(DESCRIPTION) {
            if let Some((before, after)) = call.split_once(&as_xml) {
                return Ok(Some(Self::xml(before, after)));
            } else if call.contains(&in_header) {
                return Ok(Some(Self { dialect: Dialect::Harmony, ..Self::fallback() }));
            }
        }
        Ok(Self::read(&plain, &single, double.as_deref()))
    }

    /// The format whose `open` and `close` are the tags that end `before` a function in XML and begin `after` it.
    fn xml(before: &str, after: &str) -> Self {
        let name = after.strip_prefix("</").and_then(|it| Some(it.split_once('>')?.0));
        let name =
            name.filter(|name| before.ends_with(&format!("<{name}>"))).unwrap_or("tool_call");
        let [open, close] = [format!("<{name}>"), format!("</{name}>")];
        Self {
            open,
            middle: String::new(),
            between: None,
            close,
            mark: None,
            dialect: Dialect::Xml,
        }
    }

    /// The format as a reader knows it, to whom `show` gives each of its pieces, unless no call can be found so.
    pub(super) fn shown_by(&self, show: &dyn Fn(&str) -> String) -> Option<Self> {
        if self.dialect != Dialect::Json {
            return Some(self.clone());
        }
        let format = Self {
            open: show(&self.open).trim_start().to_owned(),
            middle: show(&self.middle),
            between: self.between.as_deref().map(show),
            close: show(&self.close).trim_end().to_owned(),
            ..self.clone()
        };
        // An ordinary word would be taken for the start of a call.
        format.open.starts_with(|first: char| !first.is_alphanumeric()).then_some(format)
    }

    /// Compares the prompts in which the assistant says something, makes one call, and makes two.
    fn read(plain: &str, single: &str, double: Option<&str>) -> Option<Self> {
        let (before, after) = plain.split_once(ANSWER)?;
        let end_of_turn = after.split_whitespace().next()?.split_inclusive('>').next()?;
        let same = before.bytes().zip(single.bytes()).take_while(|(a, b)| a == b).count();
        let turn = &single[single.floor_char_boundary(same)..single.find(RESULT)?];
        let (open, middle, rest) = split_call(turn, NAMES[0])?;
        let close = rest.split_once(end_of_turn)?.0;
        let between = double.and_then(|double| {
            let (_, _, rest) = split_call(double.get(same..)?, NAMES[0])?;
            Some(split_call(rest, NAMES[1])?.0)
        });
        let is_fixed = |piece: &str| {
            piece.len() <= MAX_PIECE_BYTES
                && !piece.contains("probe")
                && !piece.contains(end_of_turn)
        };
        let is_usable =
            single.contains(DESCRIPTION) && [open, middle, close].into_iter().all(is_fixed);
        is_usable.then(|| Self {
            open: open.to_owned(),
            middle: middle.to_owned(),
            between: between.filter(|it| is_fixed(it)).map(str::to_owned),
            close: close.to_owned(),
            mark: None,
            dialect: Dialect::Json,
        })
    }
}

/// What `text` has before `name`, between that and its arguments, and after those.
fn split_call<'a>(text: &'a str, name: &str) -> Option<(&'a str, &'a str, &'a str)> {
    let (before, after) = text.split_once(name)?;
    let (middle, arguments) = after.split_once(&format!("\"{KEY}\":"))?;
    let rest = arguments.trim_start().strip_prefix('1')?.trim_start().strip_prefix('}')?;
    Some((before, middle.trim_end().strip_suffix('{')?, rest))
}

/// The prompt for a conversation whose first answer makes so many calls, unless the template fails on it.
pub(super) fn probe(render: Render, calls: usize) -> Result<Option<String>, TextError> {
    let tool = |name| {
        let properties = json!({"x": {"type": "integer", "description": "X"}});
        let parameters = json!({"type": "object", "properties": properties, "required": ["x"]});
        let function = json!({"name": name, "description": DESCRIPTION, "parameters": parameters});
        json!({"type": "function", "function": function}).into()
    };
    let call = |no: usize| ToolCall {
        id: IDS[no].to_owned(),
        name: NAMES[no].to_owned(),
        arguments: json!({KEY: 1}).into(),
    };
    let result = |id: &&str| Message {
        tool_call_id: Some((*id).to_owned()),
        ..Message::new("tool", RESULT)
    };
    let mut messages = vec![Message::new("user", "First")];
    if calls > 0 {
        let tool_calls = (0..calls).map(call).collect();
        messages.push(Message { tool_calls, ..Message::new("assistant", "") });
        messages.extend(IDS[..calls].iter().map(result));
    }
    // A later question makes the call history, in which templates write no reasoning.
    messages.extend([Message::new("assistant", ANSWER), Message::new("user", "Second")]);
    unless_refused(render(&Conversation {
        tools: NAMES.map(tool).into(),
        ..Conversation::new(messages)
    }))
}

/// Only a failure of this machine is an error, since it says nothing about the template.
pub(super) fn unless_refused(
    prompt: Result<String, TextError>,
) -> Result<Option<String>, TextError> {
    match prompt {
        Err(error @ TextError::TemplateNotRun(_)) => Err(error),
        prompt => Ok(prompt.ok()),
    }
}
