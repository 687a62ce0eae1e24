//! The tokens that give a prompt its structure, and so must never come from a conversation's text.
//!
//! Every control token is one. But a tokenizer need not call its marks of turns special: DeepSeek's do not, nor does
//! Qwen's call `<tool_response>` so. So the *dividers* also include each other never-merged token that the template writes.

use std::collections::BTreeSet;

use tollgate_vm::Token;

use super::call_format::{probe, unless_refused};
use super::{Conversation, Encoder, Message, Template, TextError, Tokenizer};

/// They part no turns. A template looks for them in an assistant's message, and a prefill may open its reasoning so.
const REASONING_TAGS: [&str; 2] = ["<think>", "</think>"];

/// The dividers that are no control tokens. Earlier releases knew none.
#[derive(Debug, Default)]
pub(super) struct Dividers(BTreeSet<Token>);

impl Dividers {
    pub fn has(&self, token: Token) -> bool {
        self.0.contains(&token)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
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
        Ok(self.dividers.get_or_init(|| Dividers(tokens)))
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
