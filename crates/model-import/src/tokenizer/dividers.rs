//! The tokens that give a prompt its structure, and so must never come from a conversation's text.
//!
//! Every control token is one. But a tokenizer need not call its marks of turns special: DeepSeek's do not, nor does
//! Qwen's call `<tool_response>` so. So the *dividers* also include each other never-merged token that the template writes.

use std::collections::BTreeSet;

use serde_json::Value;
use tollgate_vm::Token;

use super::call_format::{probe, unless_refused};
use super::json::edit_strings;
use super::{Conversation, Encoder, Message, Template, TextError, Tokenizer};

const REASONING_TAGS: [&str; 2] = ["<think>", "</think>"];

/// The dividers that are no control tokens. Earlier releases knew none.
#[derive(Debug, Default)]
pub(super) struct Dividers {
    marks: BTreeSet<Token>,
    /// The tags of reasoning part no turns, but a model that copies one from a user or a tool would end its reasoning.
    /// They stay tokens in an assistant's message, where templates look for them, and in the system's, which may teach them.
    tags: BTreeSet<Token>,
}

impl Dividers {
    pub fn has(&self, token: Token) -> bool {
        self.marks.contains(&token)
    }

    /// Whether it is a divider, or a tag of reasoning.
    pub fn has_or_tags(&self, token: Token) -> bool {
        self.has(token) || self.tags.contains(&token)
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty() && self.tags.is_empty()
    }

    /// Gives `edit` every string in the JSON of a `chat`, with a test for the tokens of these that it must not become.
    pub fn edit_chat(
        &self,
        chat: &mut Value,
        edit: &mut impl FnMut(&mut String, &dyn Fn(Token) -> bool),
    ) {
        let mut messages = chat["messages"].take();
        edit_strings(chat, &mut |text| edit(text, &|token| self.has_or_tags(token)));
        for message in messages.as_array_mut().into_iter().flatten() {
            let keeps_tags = message["role"] == "assistant" || message["role"] == "system";
            let is_escaped =
                |token| if keeps_tags { self.has(token) } else { self.has_or_tags(token) };
            edit_strings(message, &mut |text| edit(text, &is_escaped));
        }
        chat["messages"] = messages;
    }
}

impl Tokenizer {
    /// They are learnt when they are first needed.
    pub(super) fn dividers(&self) -> Result<&Dividers, TextError> {
        if let Some(dividers) = self.dividers.get() {
            return Ok(dividers);
        }
        let mut tokens = BTreeSet::new();
        for text in self.own_texts()? {
            tokens.extend(self.literals_in(&text).map(|(_, token)| token));
        }
        // White space and single letters are ordinary text, however the vocabulary lists them.
        let may_divide = |name: &str| {
            let mut letters = name.trim().chars();
            let is_word = letters.clone().all(|it| it.is_alphanumeric() || it.is_whitespace());
            !is_word
                && (letters.nth(1).is_some() || !name.is_ascii())
                && !REASONING_TAGS.contains(&name)
        };
        tokens.retain(|&token| {
            !self.is_control(token) && self.literal(token).is_some_and(may_divide)
        });
        let tags = REASONING_TAGS
            .iter()
            .filter(|tag| self.has_literal(tag))
            .flat_map(|tag| self.literals_in(tag));
        let tags = tags.map(|(_, token)| token).filter(|&token| !self.is_control(token)).collect();
        Ok(self.dividers.get_or_init(|| Dividers { marks: tokens, tags }))
    }

    /// The templates' sources, and their prompts for made-up chats. Those show a token that is built, as from a role.
    fn own_texts(&self) -> Result<Vec<String>, TextError> {
        if matches!(self.encoder, Encoder::Bytes) {
            return Ok(Vec::new());
        }
        let mut texts = Vec::new();
        for template in self.tool_template.iter().chain([&self.template]) {
            texts.extend(Template::source(template).map(str::to_owned));
        }
        let render = |chat: &_| self.render(chat);
        let roles = ["system", "user", "assistant", "user"];
        for first in [0, 1] {
            let turns = roles[first..].iter().map(|&role| Message::new(role, "Probe"));
            texts.extend(unless_refused(render(&Conversation::new(turns.collect())))?);
        }
        for calls in [1, 2] {
            texts.extend(probe(&render, calls)?);
        }
        Ok(texts)
    }

    pub(super) fn is_control(&self, token: Token) -> bool {
        self.pieces[token as usize].is_empty()
    }

    /// Each token that is never merged, with the place where `text` spells it out.
    pub(super) fn literals_in(&self, text: &str) -> impl Iterator<Item = (usize, Token)> {
        let literals = match &self.encoder {
            Encoder::Bytes => None,
            Encoder::Trained(encoder) => Some(encoder.literals_in(text)),
        };
        literals.into_iter().flatten()
    }

    /// The same for control tokens and these `dividers` alone. Others, such as runs of spaces, stand for their own text.
    pub(super) fn dividers_in(
        &self,
        text: &str,
        dividers: &Dividers,
    ) -> impl Iterator<Item = (usize, Token)> {
        self.literals_in(text).filter(|&(_, token)| self.is_control(token) || dividers.has(token))
    }

    /// Whether the vocabulary has a token of this `name` that is never merged.
    pub fn has_literal(&self, name: &str) -> bool {
        self.literals_in(name).next().is_some_and(|(_, token)| self.literal(token) == Some(name))
    }
}
