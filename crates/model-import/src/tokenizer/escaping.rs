//! Keeping what a message says from becoming a control token.
//!
//! A template gives one string, in which its own `<|im_end|>` cannot be told from one in a message. So each
//! in a message is first marked by an *escape*: a character that no message has. The encoder takes it out again.

use std::ops::RangeInclusive;

use super::{Conversation, Encoder, TextError, Tokenizer};

/// Unicode keeps these for a program's own use, and no real text has them.
const ESCAPES: RangeInclusive<char> = '\u{fdd0}'..='\u{fdef}';

impl Tokenizer {
    /// `chat` with its control tokens escaped, and the escape. None if it spells none out.
    pub(super) fn escape(
        &self,
        chat: &Conversation,
    ) -> Result<Option<(Conversation, char)>, TextError> {
        let contents = || chat.messages.iter().map(|message| &message.content);
        if contents().all(|content| self.control_tokens_in(content).next().is_none()) {
            return Ok(None);
        }
        let escape = { ESCAPES }.find(|&it| contents().all(|content| !content.contains(it)));
        let escape = escape.ok_or_else(|| {
            TextError::Unencodable("it has a control token, and every noncharacter".into())
        })?;
        let mut chat = chat.clone();
        for message in &mut chat.messages {
            let (mut escaped, mut done) = (String::new(), 0);
            for start in self.control_tokens_in(&message.content) {
                escaped += &message.content[done..start];
                escaped.push(escape);
                done = start;
            }
            message.content = escaped + &message.content[done..];
        }
        Ok(Some((chat, escape)))
    }

    /// Where each begins. Other tokens that are never merged, such as runs of spaces, stand for their own text.
    fn control_tokens_in(&self, text: &str) -> impl Iterator<Item = usize> {
        let literals = match &self.encoder {
            Encoder::Bytes => None,
            Encoder::Trained(encoder) => Some(encoder.literals_in(text)),
        };
        let is_control = |&(_, token): &(usize, u32)| self.pieces[token as usize].is_empty();
        literals.into_iter().flatten().filter(is_control).map(|(start, _)| start)
    }
}
