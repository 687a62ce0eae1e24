//! Laying out a chat whose last message the model is to continue.
//!
//! `transformers` has the template write that as a finished message, and cuts the prompt after its content.
//! But a template may then drop the message's reasoning, or a system prompt that it puts only in the last
//! turn. Where anything would be lost, the content follows the prompt for a new message instead.

use super::call_format::{Render, unless_refused};
use super::{Conversation, TextError};

const OPEN: &str = "<think>";
const CLOSE: &str = "</think>";

/// What comes before the content that is to be continued.
#[derive(Clone, Copy)]
pub(super) enum Layout {
    /// What the template writes before a finished message's.
    Message,
    /// The prompt for a new message.
    Prompt,
    /// That prompt, less the tags of reasoning at its end.
    BarePrompt,
}

impl Layout {
    /// The layout that loses nothing of `chat`, and the prompt that it gives.
    pub fn choose(render: Render, chat: &Conversation) -> Result<(Self, String), TextError> {
        let Some((history, content)) = split(chat) else {
            return Ok((Self::Prompt, render(chat)?));
        };
        let prompt = render(&history)?;
        let bare = without_tags(&prompt);
        if !content.trim_start().starts_with(OPEN) {
            if content.contains(CLOSE) {
                return Ok((Self::Prompt, prompt + &content));
            }
            let is_whole = |it: &String| {
                it.starts_with(bare.trim_end()) && it.trim_end().ends_with(content.trim())
            };
            if let Some(own) = unless_refused(Self::Message.render(render, chat))?.filter(is_whole)
            {
                return Ok((Self::Message, own));
            }
        }
        Ok((Self::BarePrompt, bare.to_owned() + &content))
    }

    pub fn render(self, render: Render, chat: &Conversation) -> Result<String, TextError> {
        let Some((history, content)) = split(chat) else { return render(chat) };
        match self {
            Self::Message => as_message(render, chat.clone()),
            Self::Prompt => Ok(render(&history)? + &content),
            Self::BarePrompt => Ok(without_tags(&render(&history)?).to_owned() + &content),
        }
    }
}

/// The chat before the message that is to be continued, and that message's content.
fn split(chat: &Conversation) -> Option<(Conversation, String)> {
    let mut history =
        chat.is_continued.then(|| Conversation { is_continued: false, ..chat.clone() })?;
    let content = history.messages.pop()?.content;
    Some((history, content))
}

fn without_tags(prompt: &str) -> &str {
    [CLOSE, OPEN].iter().fold(prompt, |rest, tag| rest.trim_end().strip_suffix(tag).unwrap_or(rest))
}

fn as_message(render: Render, mut chat: Conversation) -> Result<String, TextError> {
    const END: &str = "CONTINUE_FINAL_MESSAGE_TAG";
    let is_blank = chat.messages.last().is_some_and(|last| last.content.trim().is_empty());
    if let Some(last) = chat.messages.last_mut() {
        last.content += &format!("{END} ");
    }
    let prompt = render(&chat)?;
    let lost = || TextError::Refused("it leaves out the one that is to be continued".into());
    let (before, after) = prompt.rsplit_once(END).ok_or_else(lost)?;
    // A template that has trimmed the space would have trimmed the content, but not the turn's header.
    Ok(if after.starts_with(' ') || is_blank { before } else { before.trim_end() }.to_owned())
}

#[test]
fn an_empty_prefill_leaves_the_header_whole_under_a_template_that_trims() {
    use crate::Message;

    let render = |chat: &Conversation| {
        let answer = chat.messages.get(1).map_or("", |message| message.content.trim());
        Ok(format!("<assistant>\n\n{answer}"))
    };
    let messages = vec![Message::new("user", "Hi"), Message::new("assistant", "")];
    let chat = Conversation { is_continued: true, ..Conversation::new(messages) };
    assert_eq!(Layout::choose(&render, &chat).unwrap().1, "<assistant>\n\n");
}

#[test]
fn an_empty_prefill_keeps_the_reasoning_that_the_template_writes_before_it() {
    use crate::Message;

    let render = |chat: &Conversation| {
        let write = |it: &Message| format!("<think>{}</think>{}<end>", it.reasoning, it.content);
        Ok(format!("<assistant>{}", chat.messages.get(1).map(write).unwrap_or_default()))
    };
    let last = Message { reasoning: "Plan".into(), ..Message::new("assistant", "") };
    let messages = vec![Message::new("user", "Hi"), last];
    let chat = Conversation { is_continued: true, ..Conversation::new(messages) };
    assert_eq!(Layout::choose(&render, &chat).unwrap().1, "<assistant><think>Plan</think>");
}
