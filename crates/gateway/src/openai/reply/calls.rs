//! Finding calls of tools in an answer's text as it arrives.
//!
//! A call has begun once the text has the format's opening, a tool's name and the brace of its arguments.
//! Until then the text is held back, and if it turns out otherwise it stays text. If the model has a token that
//! begins a call, an opening that is spelt without it is only quoted.

use std::collections::VecDeque;
use std::sync::Arc;

use tollgate_constraints::{REASONING_TAGS, is_name_byte};
use tollgate_model_import::CallFormat;

use super::nesting::Nesting;
use super::piece::Piece;
use super::varied;

/// What leads up to a call's arguments, with no white space, and the name of its tool.
type Lead = (String, String);

/// White space within the format is ignored, since a model that no automaton holds may vary it.
pub struct CallParser {
    format: CallFormat,
    steering: Arc<[u32]>,
    marker: String,
    /// Where there is no free text, the leads of strict tools as the automaton writes them. It holds no other spelling.
    strict_leads: Vec<String>,
    first_leads: Vec<Lead>,
    later_leads: Vec<Lead>,
    /// What follows a name up to the brace of the arguments, and the format's close, with no white space.
    middle: String,
    close: String,
    is_parallel: bool,
    state: State,
    /// What it goes on in when held text begins no call.
    outside_calls: State,
    /// The text that may yet be part of the format, and the same with no white space.
    held: String,
    compact: String,
    /// How much of `middle` the held text ends in, while that may be a lead with any name.
    middle_read: Option<usize>,
    /// So many more characters were part of an object that was no varied call, and so begin none.
    unvaried: usize,
    /// The text that has been given out between calls, with no white space.
    recent: String,
    /// How many bytes have been given to it, and how many of those it has read.
    given: usize,
    read: usize,
    /// The place of the first byte, but white space, after each token that begins a call.
    marks: Vec<usize>,
    follows_mark: bool,
    pieces: Vec<Piece>,
}

#[derive(Clone, Copy)]
enum State {
    /// The answer is either calls or JSON, and has yet to show which.
    Undecided,
    /// It is JSON, whatever that holds.
    Json,
    Text,
    /// The marker has been read.
    Lead,
    Arguments(Nesting),
    /// In the arguments of a call of no known tool. They stay text, with any call that they quote.
    UnknownCall(Nesting),
    /// In an object that may be a [varied] call. It is held to its end.
    Varied(Nesting),
    /// Another call may follow, or the format's close.
    AfterCall,
    /// The one call that was allowed has ended.
    Done {
        /// How many bytes but white space have followed its arguments.
        after: usize,
    },
}

impl CallParser {
    /// `steering` is the order's.
    pub fn new(
        format: &CallFormat,
        names: &[&str],
        is_parallel: bool,
        steering: Arc<[u32]>,
    ) -> Self {
        let leads = |start: &String| {
            let lead = |&name: &&str| {
                (compact(&format!("{start}{name}{}{{", format.middle)), name.to_owned())
            };
            Vec::from_iter(names.iter().map(lead))
        };
        Self {
            format: format.clone(),
            steering,
            marker: format.marker().to_owned(),
            strict_leads: Vec::new(),
            first_leads: leads(&format.open),
            later_leads: format.between.as_ref().map(leads).unwrap_or_default(),
            middle: compact(&format.middle) + "{",
            close: compact(&format.close),
            is_parallel,
            state: State::Text,
            outside_calls: State::Text,
            held: String::new(),
            compact: String::new(),
            middle_read: None,
            unvaried: 0,
            recent: String::new(),
            given: 0,
            read: 0,
            marks: Vec::new(),
            follows_mark: false,
            pieces: Vec::new(),
        }
    }

    /// For an answer that an automaton holds to calls or to a schema. It has calls only if it begins with one.
    pub fn without_free_text(self, format: &CallFormat, strict: &[&str]) -> Self {
        let lead = |name| format!("{}{name}{}{{", format.open, format.middle);
        let strict_leads = strict.iter().map(lead).collect();
        // The automaton may force a call's opening in any tokens.
        let format = CallFormat { mark: None, ..format.clone() };
        Self { format, strict_leads, state: State::Undecided, outside_calls: State::Json, ..self }
    }

    /// The pieces that `text` completes. They never depend on how the text was split.
    pub fn push(&mut self, text: &str, is_last: bool) -> Vec<Piece> {
        if self.follows_mark
            && let Some(first) = text.find(|it: char| !it.is_ascii_whitespace())
        {
            self.marks.push(self.given + first);
            self.follows_mark = false;
        }
        self.given += text.len();
        let mut unread = VecDeque::from_iter(text.chars());
        loop {
            let returned = match unread.pop_front() {
                Some(character) => {
                    self.read += character.len_utf8();
                    self.read(character)
                }
                None if is_last && !self.held.is_empty() => self.give_up(),
                None => return std::mem::take(&mut self.pieces),
            };
            self.read -= returned.len();
            returned.chars().rev().for_each(|character| unread.push_front(character));
        }
    }

    /// Takes a [mark](super::marks).
    pub fn mark(&mut self, name: &str) {
        self.follows_mark |= self.format.mark.as_deref() == Some(name);
    }

    /// Gives what it holds, since a part that is no text has come. A call that is under way ends there.
    pub fn interrupt(&mut self) -> Vec<Piece> {
        let pieces = self.push("", true);
        if !self.is_done() {
            self.state = self.outside_calls;
        }
        pieces
    }

    /// Whether the held text has the token that begins a call at this `place`, if the model has such a token.
    fn is_marked_at(&self, place: usize) -> bool {
        let place = self.read - self.held.len() + place;
        self.format.mark.is_none() || self.marks.binary_search(&place).is_ok()
    }

    /// Whether the text has ended before any whole marker that might begin a call of a known tool.
    pub fn is_in_text(&self) -> bool {
        match self.state {
            State::Lead => {
                !self.first_leads.iter().any(|(lead, _)| lead.starts_with(&self.compact))
            }
            state => matches!(state, State::Text | State::Varied(_)),
        }
    }

    /// Whether the one call that was allowed has ended.
    pub fn is_done(&self) -> bool {
        matches!(self.state, State::Done { .. })
    }

    /// Whether more than the format's close has followed that call.
    pub fn has_surplus(&self) -> bool {
        matches!(self.state, State::Done { after } if after > self.close.len())
    }

    /// Returns the text that must be read again.
    fn read(&mut self, character: char) -> String {
        match self.state {
            State::Done { .. } if character.is_ascii_whitespace() => {}
            State::Done { ref mut after } => *after += character.len_utf8(),
            State::Json => self.emit(Piece::Text, character),
            State::Undecided => {
                self.held.push(character);
                let read = compact(&self.held);
                let is_respaced = |lead: &String| compact(lead) == read && *lead != self.held;
                match self.first_leads.iter().find(|(lead, _)| lead.starts_with(&read)) {
                    Some((lead, _)) if *lead != read => {}
                    Some(_) if !self.strict_leads.iter().any(is_respaced) => {
                        self.state = State::Text;
                        return std::mem::take(&mut self.held);
                    }
                    _ => return self.give_up(),
                }
            }
            State::Arguments(nesting) => {
                self.emit(Piece::Arguments, character);
                self.state = nesting.after(character).map_or(self.after_call(), State::Arguments);
            }
            State::UnknownCall(nesting) => {
                self.emit(Piece::Text, character);
                self.state = nesting.after(character).map_or(State::Text, State::UnknownCall);
            }
            State::Varied(nesting) => {
                let may_be_call = match nesting {
                    Nesting { is_in_string: true, .. } => character != '\n',
                    Nesting { depth: 1, .. } => varied::may_go_on(&self.held, character),
                    _ => true,
                };
                self.held.push(character);
                match nesting.after(character) {
                    Some(next) if may_be_call => self.state = State::Varied(next),
                    None if self.take_varied_call().is_some() => return "}".to_owned(),
                    _ => return self.give_up(),
                }
            }
            State::Text => {
                self.held.push(character);
                if self.held == self.marker {
                    self.compact.clone_from(&self.marker);
                    self.state = State::Lead;
                } else if !self.marker.starts_with(&self.held) {
                    return self.give_up();
                }
            }
            State::Lead | State::AfterCall => {
                self.held.push(character);
                if !character.is_ascii_whitespace() {
                    return self.match_lead(character);
                }
            }
        }
        String::new()
    }

    fn after_call(&self) -> State {
        if self.is_parallel { State::AfterCall } else { State::Done { after: 0 } }
    }

    /// Takes the next `character` of a lead that is no white space.
    fn match_lead(&mut self, character: char) -> String {
        let is_after_call = matches!(self.state, State::AfterCall);
        let opening =
            if is_after_call { self.format.between.as_ref() } else { Some(&self.format.open) };
        let is_opened = opening.is_some_and(|it| compact(it) == self.compact);
        self.compact.push(character);
        let middle_read = if is_opened { Some(0) } else { self.middle_read };
        self.middle_read = middle_read.and_then(|read| {
            let is_next = self.middle[read..].starts_with(character);
            let is_in_name = read == 0 && u8::try_from(character).map_or(true, is_name_byte);
            if is_next { Some(read + character.len_utf8()) } else { is_in_name.then_some(0) }
        });
        let leads = if is_after_call { &self.later_leads } else { &self.first_leads };
        match leads.iter().find(|(lead, _)| lead.starts_with(&self.compact)) {
            Some((lead, name)) if *lead == self.compact => {
                // The automaton has not held a call whose marker has white space in it.
                let marker = self.held.find(&self.marker);
                // A token that has no text in the format may stand before the first call alone.
                let needs_mark = !is_after_call
                    || self.format.mark.as_ref().is_some_and(|it| self.marker.starts_with(it));
                let is_meant = marker.is_some_and(|at| !needs_mark || self.is_marked_at(at));
                // An automaton takes a quoted call for a real one, and so holds none that its arguments have.
                if marker.is_some() && !is_meant && !self.steering.is_empty() {
                    return self.take_as_text(is_after_call);
                }
                if lead.contains(&self.marker) && !is_meant {
                    return self.give_up();
                }
                self.pieces.extend([Piece::Call(name.clone()), Piece::Arguments("{".to_owned())]);
                self.state = State::Arguments(Nesting::OPENED);
                self.take_held();
            }
            Some(_) => {}
            None if is_after_call && self.close.starts_with(&self.compact) => {}
            None if !matches!(self.outside_calls, State::Text) => return self.give_up(),
            None if self.middle_read == Some(self.middle.len()) => {
                return self.take_as_text(is_after_call);
            }
            None if self.middle_read.is_some() => {}
            None => return self.give_up(),
        }
        String::new()
    }

    /// The held lead, and the arguments that follow it, stay text. Nothing is to be read again.
    fn take_as_text(&mut self, is_after_call: bool) -> String {
        let lead = if is_after_call { self.give_up() } else { self.take_held() };
        lead.chars().for_each(|character| self.emit(Piece::Text, character));
        self.state = State::UnknownCall(Nesting::OPENED);
        String::new()
    }

    /// Delivers the held object as a call, if it is one. No automaton has held it, so it must be one that the
    /// automaton would have allowed in the format's own spelling.
    fn take_varied_call(&mut self) -> Option<()> {
        self.is_marked_at(0).then_some(())?;
        let (name, arguments) = varied::read(&self.held[self.held.find('{')?..])?;
        self.first_leads.iter().find(|(_, known)| *known == name)?;
        let CallFormat { open, middle, close, .. } = &self.format;
        let respelt = [REASONING_TAGS[1], open, &name, middle, arguments, close].concat();
        tollgate_constraints::fits(&self.steering, respelt.bytes()).then_some(())?;
        self.pieces.extend([Piece::Call(name), Piece::Arguments(arguments.to_owned())]);
        self.state = self.after_call();
        self.take_held();
        Some(())
    }

    /// Where the held text goes on after the brace of an object that may be a [varied] call.
    fn start_of_varied_call(&self) -> Option<usize> {
        let is_in_text =
            matches!((self.state, self.outside_calls), (State::Text | State::Lead, State::Text));
        let (before, _) = self.held.split_once('{').filter(|_| is_in_text && self.unvaried == 0)?;
        let (tag, _) = self.format.open.split_once('{').filter(|_| self.close.starts_with('}'))?;
        (before.trim_end() == tag.trim_end()).then_some(before.len() + 1)
    }

    fn take_held(&mut self) -> String {
        self.compact.clear();
        self.middle_read = None;
        std::mem::take(&mut self.held)
    }

    /// The held text begins no call in the way that it was read. Returns the part of it that must be read again.
    fn give_up(&mut self) -> String {
        if let Some(start) = self.start_of_varied_call() {
            self.state = State::Varied(Nesting::OPENED);
            self.held = self.take_held();
            return self.held.split_off(start);
        }
        let compact = std::mem::take(&mut self.compact);
        let held = self.take_held();
        let mut rest = held.chars();
        if let State::Varied(_) = self.state {
            self.unvaried = held.chars().count() - 1;
        }
        if let State::AfterCall = std::mem::replace(&mut self.state, self.outside_calls) {
            // A model may leave out the closing tag, and write only the brackets before it.
            let is_closed = compact.starts_with(&self.close) || self.close.starts_with(&compact);
            let same = self.close.chars().zip(compact.chars()).take_while(|(a, b)| a == b);
            for _ in same.take_while(|&(it, _)| is_closed || "}]".contains(it)) {
                rest.find(|it| !it.is_ascii_whitespace());
            }
        } else if let Some(first) = rest.next() {
            self.emit(Piece::Text, first);
            self.recent.extend(Some(first).filter(|it| !it.is_ascii_whitespace()));
            if first == '{' && matches!(self.state, State::Text) && self.ends_in_later_lead() {
                self.state = State::UnknownCall(Nesting::OPENED);
            }
        }
        rest.collect()
    }

    /// Whether the text ends as a further call would begin, though it follows no call. The automaton takes that for a
    /// call, and so holds none that its arguments quote.
    fn ends_in_later_lead(&self) -> bool {
        let between = self.format.between.as_deref().filter(|_| self.is_parallel);
        self.recent.strip_suffix(&self.middle).zip(between).is_some_and(|(named, between)| {
            let opening = named.trim_end_matches(|it| u8::try_from(it).map_or(true, is_name_byte));
            opening.ends_with(&compact(between))
        })
    }

    fn emit(&mut self, kind: fn(String) -> Piece, character: char) {
        self.unvaried = self.unvaried.saturating_sub(1);
        match (self.pieces.last_mut(), kind(character.into())) {
            (Some(Piece::Text(text)), Piece::Text(more))
            | (Some(Piece::Arguments(text)), Piece::Arguments(more)) => *text += &more,
            (_, piece) => self.pieces.push(piece),
        }
    }
}

fn compact(text: &str) -> String {
    text.split_ascii_whitespace().collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The pieces of `text` in one string, with a call as `«NAME»` and then its arguments.
    fn parse(format: &CallFormat, is_parallel: bool, parts: &[&str]) -> String {
        let mut parser = CallParser::new(format, &["f", "ff"], is_parallel, Arc::default());
        let mut pieces = Vec::from_iter(parts.iter().flat_map(|part| parser.push(part, false)));
        pieces.extend(parser.push("", true));
        let show = |piece| match piece {
            Piece::Call(name) => format!("«{name}»"),
            Piece::Reasoning(text) | Piece::Text(text) | Piece::Arguments(text) => text,
        };
        pieces.into_iter().map(show).collect()
    }

    const F: &str =
        "<tool_call>\n{\"name\": \"f\", \"arguments\": {\"a\": [\"}\\\"\\\\\"]}}\n</tool_call>";
    const FF: &str = r#"<tool_call>{"name":"ff","arguments":{}}"#;
    const SHOWN_F: &str = r#"«f»{"a": ["}\"\\"]}"#;

    #[test]
    fn calls_are_found_among_text_and_whatever_is_no_call_stays_text() {
        let unknown = F.replace("\"f\"", "\"g\"");
        for (text, shown) in [
            (F.to_owned(), SHOWN_F.to_owned()),
            (format!("é <<{F}\n{FF}"), format!("é <<{SHOWN_F}«ff»{{}}")),
            (format!("{FF}{F} So."), format!("«ff»{{}}{SHOWN_F} So.")),
            (format!("{unknown}{F}"), format!("{unknown}{SHOWN_F}")),
            (F[..20].to_owned(), F[..20].to_owned()),
            (F[..43].to_owned(), "«f»{\"a\"".to_owned()),
            (F[..F.len() - 4].to_owned(), SHOWN_F.to_owned()),
        ] {
            assert_eq!(parse(&CallFormat::fallback(), true, &[&text]), shown, "{text}");
        }
    }

    #[test]
    fn a_call_may_have_other_keys_than_its_format_and_other_objects_stay_text() {
        let [open, middle, close] =
            [r#"{"name": ""#, r#"", "parameters": "#, "}"].map(str::to_owned);
        let bare = CallFormat { open, middle, between: None, close, ..CallFormat::fallback() };
        for (object, is_call) in [
            (r#"{"type": "function", "name": "f", "parameters": {"a": 1}}"#, true),
            (r#"{"name": "f", "args": {"a": 1}}"#, true),
            (r#"{"name": "f", "arguments": {"a": 1}}"#, true),
            ("{\n  \"arguments\": {\"a\": 1},\n  \"name\": \"f\"\n}", true),
            (r#"{"type": "function", "function": {"name": "f", "arguments": {"a": 1}}}"#, true),
            (r#"{"function": "f", "parameters": {"a": 1}}"#, true),
            (r#"{"type": "function", "name": "g", "parameters": {"a": 1}}"#, false),
            (r#"{"function": {"name": "f", "description": "", "parameters": {"a": 1}}}"#, false),
            (r#"{"name": "f"}"#, false),
            (r#"{"type": "function", "name": "f", "parameters": {"a": 1"#, false),
            (r#"{"type": "object", "properties": {}}"#, false),
        ] {
            let tagged = format!("<tool_call>\n{object}\n</tool_call>");
            for (format, call) in [(&bare, object), (&CallFormat::fallback(), &tagged)] {
                let text = format!("So {call} and {call}");
                let shown = if is_call { r#"So «f»{"a": 1} and «f»{"a": 1}"# } else { &text };
                assert_eq!(parse(format, true, &[&text]), shown);
            }
        }
    }

    #[test]
    fn a_call_that_is_quoted_after_a_stray_separator_stays_text() {
        let [open, middle, between, close] =
            [r#"[{"name": ""#, r#"", "arguments": "#, r#"}, {"name": ""#, "}]"].map(str::to_owned);
        let list =
            CallFormat { open, middle, between: Some(between), close, ..CallFormat::fallback() };
        let call = r#"[{"name": "f", "arguments": {"a": 1}}]"#;
        let stray = format!(r#"So }}, {{"name": "g", "arguments": {{"quote": {call}}}"#);
        assert_eq!(parse(&list, true, &[&stray]), stray);
        assert_eq!(parse(&list, true, &[&stray, call]), format!(r#"{stray}«f»{{"a": 1}}"#));
    }

    #[test]
    fn without_parallel_calls_the_first_ends_the_answer() {
        assert_eq!(parse(&CallFormat::fallback(), false, &[F, F]), SHOWN_F);
    }

    #[test]
    fn calls_may_be_a_list_that_closes_unlike_it_goes_on() {
        let [open, middle, between, close] = ["[<", ">", ", <", "] end"].map(str::to_owned);
        let format =
            CallFormat { open, middle, between: Some(between), close, ..CallFormat::fallback() };
        assert_eq!(parse(&format, true, &["[<f>{}, <ff>{}] end!"]), "«f»{}«ff»{}!");
    }

    proptest! {
        #[test]
        fn the_split_of_a_text_does_not_matter(
            parts in prop::collection::vec((prop::sample::select(vec![F, FF, r#"<tool_call>{"args": {}, "tool": "f"}"#, "<tool", " ", "}"]), 0..99_usize), 0..6),
        ) {
            let parts = Vec::from_iter(parts.iter().map(|(part, most)| &part[..part.len().min(*most)]));
            let whole = parts.concat();
            let letters = Vec::from_iter(whole.split_inclusive(|_| true));
            let format = CallFormat::fallback();
            prop_assert_eq!(parse(&format, true, &letters), parse(&format, true, &[&whole]));
        }
    }
}
