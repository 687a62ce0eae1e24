//! Checking that a template writes every part of a chat.
//!
//! A search for each text would not do: a template may trim or quote a text, and a short one is found by chance. So
//! the template is given a copy of the chat in which each part ends in a number of its own, a *tracer*.

use super::rearranging::roles_with_speakers;
use super::{Conversation, TextError};

/// A tracer is these digits and then its index. No filter changes digits.
const PREFIX: &str = "73105829";
const INDEX_DIGITS: usize = 8;

/// A chat with its tracers.
pub(super) struct Traced {
    pub chat: Conversation,
    /// What each tracer stands for, and the place of that among the messages or the tools.
    parts: Vec<(&'static str, usize)>,
}

impl Traced {
    /// An assistant's reasoning is not traced, since templates leave that of earlier turns out on purpose.
    pub fn of(chat: &Conversation) -> Self {
        let roles_with_speakers = roles_with_speakers(&chat.messages);
        let mut chat = chat.clone();
        let mut parts = Vec::new();
        let mut tracer = |part, place| {
            parts.push((part, place));
            format!("{PREFIX}{:0INDEX_DIGITS$}", parts.len() - 1)
        };
        for (place, message) in chat.messages.iter_mut().enumerate() {
            if !message.content.trim().is_empty() {
                message.content += &tracer("the text of message", place);
            }
            if roles_with_speakers.contains(&message.role.as_str()) {
                message.name.iter_mut().for_each(|it| *it += &tracer("the name in message", place));
            }
            for call in &mut message.tool_calls {
                call.name += &tracer("a call in message", place);
            }
        }
        for (place, tool) in chat.tools.iter_mut().enumerate() {
            tool.add_to_description(&tracer("tool", place));
        }
        Self { chat, parts }
    }

    /// Fails with the first part whose tracer `prompt` lacks.
    pub fn find_all_in(&self, prompt: &str) -> Result<(), TextError> {
        let mut is_found = vec![false; self.parts.len()];
        for (start, _) in prompt.match_indices(PREFIX) {
            let digits = prompt[start + PREFIX.len()..].get(..INDEX_DIGITS);
            let index = digits.and_then(|digits| digits.parse::<usize>().ok());
            if let Some(is_found) = index.and_then(|index| is_found.get_mut(index)) {
                *is_found = true;
            }
        }
        match is_found.iter().position(|is_found| !is_found).map(|index| self.parts[index]) {
            Some((part, place)) => Err(TextError::LeftOut(format!("{part} {}", place + 1))),
            None => Ok(()),
        }
    }
}
