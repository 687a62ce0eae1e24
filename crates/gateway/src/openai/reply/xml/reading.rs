//! Which tags of a whole answer make up its calls, and which belong to values or to text.
//!
//! A value ends at a `</parameter>` that closes no parameter which the value has opened, and that another parameter or
//! the call's end follows. Agents run these calls, so a call that has no such reading stays text. So does one that
//! could as well be another call with a tag left out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde_json::Value;

use super::tags::{Kind, Tag};
use crate::openai::reply::piece::Piece;
use crate::openai::reply::varied;
use crate::openai::request::ParameterTypes;

pub struct Reading<'a> {
    pub text: &'a str,
    pub tags: &'a [Tag<'a>],
    pub tools: &'a BTreeMap<String, Arc<ParameterTypes>>,
    /// Whether the model has ended the text itself.
    pub has_ended: bool,
    /// Whether the wrapper's tags are tokens.
    pub has_tokens: bool,
}

/// What has the form of a call. Its ranges are of tags.
struct Call<'a> {
    name: &'a str,
    tags: Range<usize>,
    /// Each key, with the tags that open and close its value.
    values: Vec<(&'a str, Range<usize>)>,
    /// Its arguments, if it is written in JSON instead.
    json: Option<&'a str>,
}

/// A tag that ends a value though it stands outside every call.
struct Stray {
    tag: usize,
    follows_one_call: bool,
}

impl<'a> Reading<'a> {
    /// Takes time in proportion to the text.
    pub fn pieces(&self) -> Vec<Piece> {
        // A stray end may show that an earlier value held a call's end. If only one call has begun, it was that one's.
        let calls = match self.calls(0) {
            (_, Some(Stray { tag, follows_one_call: true })) => self.calls(tag),
            first => first,
        };
        let calls = if let (calls, None) = calls { calls } else { Vec::new() };
        let mut pieces = Vec::new();
        let mut done = 0;
        let mut meant: Vec<&Call> = Vec::new();
        for call in calls.iter().rev() {
            if self.is_meant(call, meant.last().copied()) {
                meant.push(call);
            }
        }
        for call in meant.into_iter().rev() {
            let Some(arguments) = self.arguments(call) else { continue };
            let before = &self.text[done..self.tags[call.tags.start].place.start];
            let name = call.name.to_owned();
            pieces.extend([
                Piece::Text(before.to_owned()),
                Piece::Call(name),
                Piece::Arguments(arguments),
            ]);
            done = self.tags[call.tags.end - 1].place.end;
        }
        pieces.push(Piece::Text(self.text[done..].to_owned()));
        pieces
    }

    /// The calls up to the first that cannot be read, and the last stray end. No value ends its call before the tag `least`.
    fn calls(&self, least: usize) -> (Vec<Call<'a>>, Option<Stray>) {
        let mut calls = Vec::new();
        let mut stray = None;
        let mut has_broken_call = false;
        let mut opened = 0_usize;
        let mut at = 0;
        while let Some(tag) = self.tags.get(at) {
            if let Some((function, name)) = self.function_at(at)
                && matches!(self.after(function), Some(Kind::Parameter(_) | Kind::FunctionEnd))
            {
                let Some(call) = self.call(at, function, name, least) else { break };
                at = call.tags.end;
                opened = 0;
                calls.push(call);
                continue;
            }
            if let Some(call) = self.call_in_json(at) {
                at = call.tags.end;
                calls.push(call);
                continue;
            }
            match tag.kind {
                Kind::Wrapper | Kind::Function(_) => has_broken_call |= !calls.is_empty(),
                Kind::Parameter(_) => opened += 1,
                Kind::ParameterEnd if opened > 0 => opened -= 1,
                Kind::ParameterEnd if !calls.is_empty() && self.ends_value(at, false, 0) => {
                    stray = Some(Stray {
                        tag: at,
                        follows_one_call: calls.len() == 1 && !has_broken_call,
                    });
                }
                _ => {}
            }
            at += 1;
        }
        (calls, stray)
    }

    /// The kind of the tag that follows the tag `at`, if only white space parts them.
    fn after(&self, at: usize) -> Option<Kind<'a>> {
        self.tags.get(at + 1).filter(|next| next.follows_tag).map(|next| next.kind)
    }

    /// The tag and the name of the function that opens at the tag `at`, with or without a wrapper.
    fn function_at(&self, at: usize) -> Option<(usize, &'a str)> {
        match (self.tags[at].kind, self.after(at)) {
            (Kind::Function(name), _) => Some((at, name)),
            (Kind::Wrapper | Kind::QuotedWrapper, Some(Kind::Function(name))) => {
                Some((at + 1, name))
            }
            _ => None,
        }
    }

    fn call(&self, first: usize, function: usize, name: &'a str, least: usize) -> Option<Call<'a>> {
        let is_wrapped = self.tags[first].kind == Kind::Wrapper;
        let types = self.tools.get(name).map(Arc::as_ref);
        let mut values = Vec::new();
        let mut at = function;
        while let Some(Kind::Parameter(key)) = self.after(at) {
            let opening = at + 1;
            at = self
                .end_of_value(opening, types, is_wrapped, least)
                .or_else(|| self.end_of_last_value(opening))?;
            values.push((key, opening..at));
            if self.tags[at].kind == Kind::FunctionEnd {
                break;
            }
        }
        for closing in [Kind::FunctionEnd, Kind::WrapperEnd] {
            at += usize::from(self.after(at) == Some(closing));
        }
        Some(Call { name, tags: first..at + 1, values, json: None })
    }

    /// A model may fall back on the JSON of its forebears. Only the wrapper's own tokens show that it means that as a call.
    fn call_in_json(&self, at: usize) -> Option<Call<'a>> {
        let [open, close] = self.tags.get(at..at + 2)? else { return None };
        (self.has_tokens && open.kind == Kind::Wrapper && close.kind == Kind::WrapperEnd)
            .then_some(())?;
        let (name, arguments) = varied::read(&self.text[open.place.end..close.place.start])?;
        let (name, _) = self.tools.get_key_value(&name)?;
        Some(Call { name, tags: at..at + 2, values: Vec::new(), json: Some(arguments) })
    }

    fn end_of_value(
        &self,
        opening: usize,
        types: Option<&ParameterTypes>,
        is_wrapped: bool,
        least: usize,
    ) -> Option<usize> {
        let mut opened = 0_usize;
        for (at, tag) in self.tags.iter().enumerate().skip(opening + 1) {
            match tag.kind {
                // One in the middle of a line that nothing closes there is only mentioned.
                Kind::Parameter(key)
                    if tag.begins_line
                        || tag.follows_tag
                        || types.is_some_and(|it| it.names(key)) =>
                {
                    opened += 1
                }
                Kind::Parameter(_) | Kind::Element if self.is_closed_in_line(at) => opened += 1,
                Kind::ParameterEnd if opened > 0 => opened -= 1,
                Kind::ParameterEnd if self.ends_value(at, is_wrapped, least) => return Some(at),
                _ => {}
            }
        }
        None
    }

    fn is_closed_in_line(&self, at: usize) -> bool {
        self.tags
            .get(at + 1)
            .is_some_and(|next| next.kind == Kind::ParameterEnd && next.shares_line)
    }

    /// Whether what follows the tag `at` is what must follow a value.
    fn ends_value(&self, at: usize, is_wrapped: bool, least: usize) -> bool {
        match self.after(at) {
            Some(Kind::Parameter(_)) => true,
            _ if at < least => false,
            Some(Kind::WrapperEnd) => true,
            Some(Kind::FunctionEnd) => !is_wrapped || self.ends_call(at + 1),
            _ => false,
        }
    }

    /// The model may leave out its last `</parameter>`. That is certain only if no tag at all is in or after the value.
    fn end_of_last_value(&self, opening: usize) -> Option<usize> {
        let end = opening + 1;
        let is_wrapped = self.after(end) == Some(Kind::WrapperEnd);
        let is_last = self.has_ended && self.is_last(end + usize::from(is_wrapped));
        (self.tags.get(end)?.kind == Kind::FunctionEnd && is_last).then_some(end)
    }

    /// Whether the wrapper's end, another call or the answer's end follows the tag `at`.
    fn ends_call(&self, at: usize) -> bool {
        let is_followed =
            matches!(self.after(at), Some(Kind::WrapperEnd | Kind::Wrapper | Kind::Function(_)));
        is_followed || self.has_ended && self.is_last(at)
    }

    fn is_last(&self, at: usize) -> bool {
        at + 1 == self.tags.len() && self.text[self.tags[at].place.end..].trim().is_empty()
    }

    /// The model may leave the wrapper out. But a function with no wrapper, in the midst of text, is only quoted.
    /// `next` is the next call that is meant.
    fn is_meant(&self, call: &Call, next: Option<&Call>) -> bool {
        let first = &self.tags[call.tags.start];
        let last = call.tags.end - 1;
        let is_closed = self.tags[last].kind == Kind::WrapperEnd;
        let is_followed =
            next.is_some_and(|it| it.tags.start == last + 1 && self.after(last).is_some());
        let ends_answer = is_followed || self.has_ended && self.is_last(last);
        match first.kind {
            Kind::Wrapper => is_closed || self.ends_call(last),
            Kind::QuotedWrapper => false,
            _ => is_closed || (first.begins_line || first.follows_tag) && ends_answer,
        }
    }

    /// None for an unknown tool, a key that is repeated or forbidden, or a value that may have swallowed a parameter.
    fn arguments(&self, call: &Call) -> Option<String> {
        if let Some(json) = call.json {
            return Some(json.to_owned());
        }
        let types = self.tools.get(call.name)?;
        let keys = BTreeSet::from_iter(call.values.iter().map(|&(key, _)| key));
        (keys.len() == call.values.len()).then_some(())?;
        let mut members = Vec::new();
        for (key, tags) in &call.values {
            if self.may_hide_parameter(&self.tags[tags.start + 1..tags.end], types, &keys) {
                return None;
            }
            let text = &self.text[self.tags[tags.start].place.end..self.tags[tags.end].place.start];
            let text = text.strip_prefix('\n').unwrap_or(text);
            let text = text.strip_suffix('\n').unwrap_or(text);
            members.push(format!("{}: {}", Value::from(*key), types.of_key(key)?.read(text)));
        }
        Some(format!("{{{}}}", members.join(", ")))
    }

    /// Whether a value with these `tags` could be two, of which one has lost a tag. Its call has these `keys`.
    fn may_hide_parameter(
        &self,
        tags: &[Tag],
        types: &ParameterTypes,
        keys: &BTreeSet<&str>,
    ) -> bool {
        // The parameters of a function that the value quotes are that function's.
        let mut quoted = 0_usize;
        let mut opened = 0_usize;
        let mut has_lone_end = false;
        for tag in tags {
            match tag.kind {
                Kind::Function(_) => quoted += 1,
                Kind::FunctionEnd => quoted = quoted.saturating_sub(1),
                Kind::Parameter(key) if quoted == 0 && types.names(key) && !keys.contains(key) => {
                    return true;
                }
                Kind::Parameter(_) | Kind::Element => opened += 1,
                Kind::ParameterEnd if opened > 0 => opened -= 1,
                Kind::ParameterEnd => has_lone_end |= tag.begins_line,
                _ => {}
            }
        }
        has_lone_end && types.keys().any(|key| !keys.contains(key))
    }
}
