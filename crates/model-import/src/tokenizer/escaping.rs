//! Keeping what a message says from becoming a control token, or any other [divider](super::dividers).
//!
//! A template gives one string, in which its own `<|im_end|>` cannot be told from one in a message. So each
//! in a message is first marked by an *escape*: a character that no message has. The encoder takes it out again.

use tollgate_vm::Token;

use super::dividers::Dividers;
use super::json::ESCAPES;
use super::{Conversation, TextError, Tokenizer};

impl Tokenizer {
    /// `chat` with its control tokens and `dividers` escaped, and the escape. None if it spells none out.
    pub(super) fn escape(
        &self,
        chat: &Conversation,
        dividers: &Dividers,
    ) -> Result<Option<(Conversation, char)>, TextError> {
        // Tools, calls and settings are as much a stranger's text as a message is, so every string counts.
        let mut chat = serde_json::to_value(chat).map_err(unencodable)?;
        let mut has_control_token = false;
        let mut unused = Vec::from_iter(ESCAPES);
        dividers.edit_chat(&mut chat, &mut |text, is_escaped| {
            has_control_token |=
                self.literals_in(text).any(|(_, it)| self.is_control(it) || is_escaped(it));
            for used in text.chars().filter(|it| ESCAPES.contains(it)) {
                unused.retain(|&escape| escape != used);
            }
        });
        if !has_control_token {
            return Ok(None);
        }
        let &escape = unused.first().ok_or_else(|| {
            TextError::Unencodable("it has a control token, and every noncharacter".into())
        })?;
        dividers.edit_chat(&mut chat, &mut |text, is_escaped| {
            *text = self.replace_dividers(text, is_escaped, |literal| format!("{escape}{literal}"));
        });
        Ok(Some((serde_json::from_value(chat).map_err(unencodable)?, escape)))
    }

    /// What a reader sees of `text` once a model has written it.
    pub(super) fn without_control_tokens(&self, text: &str) -> String {
        self.replace_dividers(text, &|_| false, |_| String::new())
    }

    fn replace_dividers(
        &self,
        text: &str,
        is_divider: &dyn Fn(Token) -> bool,
        replacement: impl Fn(&str) -> String,
    ) -> String {
        let (mut replaced, mut done) = (String::new(), 0);
        for (start, token) in
            self.literals_in(text).filter(|&(_, it)| self.is_control(it) || is_divider(it))
        {
            let literal = self.literal(token).unwrap_or_default();
            replaced += &text[done..start];
            replaced += &replacement(literal);
            done = start + literal.len();
        }
        replaced + &text[done..]
    }
}

pub(super) fn unencodable(why: serde_json::Error) -> TextError {
    TextError::Unencodable(why.to_string())
}
