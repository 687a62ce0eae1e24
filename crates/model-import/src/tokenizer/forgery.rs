//! Checking that a prompt's control tokens are all the template's own.
//!
//! [Escaping](super::escaping) covers those that a conversation spells out. But a template may delete from a
//! text, change its case or join it to another, and so make one out of parts. So the template is also given
//! a *decoy*: the same conversation, with all that could become part of such a token in other characters.
//! Both prompts must have the same control tokens.
//!
//! A template may also put a token's edges around a word that it cuts out of a text. So other decoys hide the letters
//! or the words of those tokens too. A template is free to choose its tokens by a word, such as `/think`, so that prompt may have
//! others. But none may appear in it when the words are put back. Every [divider](super::dividers) counts as a control token.

use std::collections::BTreeSet;

use aho_corasick::{AhoCorasick, MatchKind};
use tollgate_vm::Token;

use super::call_format::unless_refused;
use super::dividers::Dividers;
use super::escaping::unencodable;
use super::json::edit_strings;
use super::prefill::Layout;
use super::{Conversation, TextError, Tokenizer};

/// The words by which a template finds its way in a tool's description.
const KEYWORDS: &str = "type function name description parameters properties required items enum \
    object array string number integer boolean null";
/// The first of the characters that Unicode leaves to private use, in its last two planes.
const PRIVATE: u32 = 0xf_0000;

impl Tokenizer {
    /// Fails if any text of `chat`, which has been escaped, has become a control token in its `prompt`.
    pub(super) fn refuse_forgery(
        &self,
        chat: &Conversation,
        layout: Layout,
        prompt: &str,
        escape: Option<char>,
        dividers: &Dividers,
    ) -> Result<(), TextError> {
        let is_escaped = |start: usize| escape.is_some_and(|it| prompt[..start].ends_with(it));
        let found = self.dividers_in(prompt, dividers).filter(|&(start, _)| !is_escaped(start));
        let found = Vec::from_iter(found.map(|(_, token)| token));
        let tokens_in =
            |text: &str| Vec::from_iter(self.dividers_in(text, dividers).map(|(_, token)| token));
        let render = |chat: &Conversation| layout.render(&|chat| self.render(chat), chat);
        let parts = Parts::of(self, &found);
        let words = Vec::from_iter(
            found
                .iter()
                .filter_map(|&it| self.literal(it))
                .flat_map(|name| name.split(|it: char| !it.is_alphanumeric())),
        );
        let letters = words.iter().flat_map(|word| word.split_inclusive(|_| true));
        // Hidden letters may also break the text at which a template cuts, so whole words are tried after them.
        for hidden in [Hidden::of(letters), Hidden::of(words.iter().copied())] {
            let decoy = parts.decoy(chat, escape, Some(&hidden))?;
            if decoy == *chat {
                return Ok(());
            }
            let Some(own) = unless_refused(render(&decoy))? else { continue };
            let tokens = tokens_in(&own);
            if tokens == found {
                return Ok(());
            }
            if tokens_in(&with_words(&own)).len() > tokens.len() {
                return Err(TextError::Forged);
            }
        }
        let decoy = parts.decoy(chat, escape, None)?;
        if decoy == *chat || tokens_in(&render(&decoy)?) == found {
            Ok(())
        } else {
            Err(TextError::Forged)
        }
    }
}

/// What a text can give to some control tokens: a first or last character, or else all of itself.
struct Parts {
    edges: BTreeSet<char>,
    /// In lower case.
    names: Vec<String>,
}

impl Parts {
    fn of(tokenizer: &Tokenizer, tokens: &[Token]) -> Self {
        let names = BTreeSet::from_iter(tokens.iter().filter_map(|&it| tokenizer.literal(it)));
        let edges = names.iter().flat_map(|name| [name.chars().next(), name.chars().next_back()]);
        Self {
            edges: edges.flatten().collect(),
            names: names.iter().map(|name| name.to_lowercase()).collect(),
        }
    }

    /// Roles and the names of settings stay, since a template chooses its own control tokens by them.
    /// It may also do so by a setting's value, such as `high`.
    fn decoy(
        &self,
        chat: &Conversation,
        escape: Option<char>,
        hidden: Option<&Hidden>,
    ) -> Result<Conversation, TextError> {
        let mut decoy = serde_json::to_value(chat).map_err(unencodable)?;
        if let Some(escape) = escape {
            edit_strings(&mut decoy, &mut |text| break_quoted_tokens(text, escape));
        }
        let mut disguise = |text: &mut String| self.disguise(text, hidden);
        for message in decoy["messages"].as_array_mut().into_iter().flatten() {
            for (field, value) in message.as_object_mut().into_iter().flatten() {
                match value.as_array_mut() {
                    Some(calls) => (calls.iter_mut().filter_map(|it| it.as_object_mut()).flatten())
                        .for_each(|(_, value)| edit_strings(value, &mut disguise)),
                    None if field == "role" => {}
                    None => edit_strings(value, &mut disguise),
                }
            }
        }
        edit_strings(&mut decoy["tools"], &mut |text| {
            if !KEYWORDS.split(' ').any(|keyword| keyword == text) {
                self.disguise(text, hidden);
            }
        });
        for (_, value) in decoy["settings"].as_object_mut().into_iter().flatten() {
            edit_strings(value, &mut |text| replace(text, |it| self.edges.contains(&it)));
        }
        serde_json::from_value(decoy).map_err(unencodable)
    }

    fn disguise(&self, text: &mut String, hidden: Option<&Hidden>) {
        let core = text.trim().to_lowercase();
        let is_inside =
            self.names.iter().any(|name| name.len() > core.len() && name.contains(&core));
        replace(text, |it| self.edges.contains(&it) || is_inside && !it.is_whitespace());
        hidden.into_iter().for_each(|hidden| hidden.hide(text));
    }
}

/// Letters or words of some tokens, and a search for them in any case.
struct Hidden {
    parts: Vec<String>,
    search: AhoCorasick,
}

impl Hidden {
    fn of<'a>(parts: impl Iterator<Item = &'a str>) -> Self {
        let parts = BTreeSet::from_iter(parts.filter(|part| !part.is_empty()));
        let mut search = AhoCorasick::builder();
        search.ascii_case_insensitive(true).match_kind(MatchKind::LeftmostLongest);
        let search = search.build(&parts).expect("the tokenizer has built a larger one");
        let mut parts = Vec::from_iter(parts.into_iter().map(str::to_owned));
        parts.iter_mut().for_each(|part| replace(part, |_| true));
        Self { parts, search }
    }

    fn hide(&self, text: &mut String) {
        *text = self.search.replace_all(text, &self.parts);
    }
}

/// A decoy's `prompt` with its letters and digits put back. Edges stay hidden, so only the template can give those.
fn with_words(prompt: &str) -> String {
    let original = |it: char| char::from_u32(u32::from(it).checked_sub(PRIVATE)?);
    prompt.chars().map(|it| original(it).filter(|it| it.is_alphanumeric()).unwrap_or(it)).collect()
}

/// A template that deletes a quoted token leaves its escape, which could fall on a token of the template's own.
fn break_quoted_tokens(text: &mut String, escape: char) {
    let mut follows_escape = false;
    replace(text, |it| std::mem::replace(&mut follows_escape, it == escape) || it == escape);
}

/// It keeps the text's length, and keeps different texts apart.
fn replace(text: &mut String, mut is_replaced: impl FnMut(char) -> bool) {
    let mut private =
        |it| char::from_u32(PRIVATE + u32::from(it) % 0x2_0000).filter(|_| is_replaced(it));
    *text = text.chars().map(|it| private(it).unwrap_or(it)).collect();
}
