//! Telling a model's reasoning from its answer, as the text arrives.
//!
//! Reasoning comes first, between `<think>` and `</think>`. Some chat templates write the first tag themselves.
//! White space around either tag is dropped. If the first tag is a token, the second must be one too.

use tollgate_constraints::REASONING_TAGS;
use tollgate_protocol::{Reasoning, ReasoningStart};

use crate::openai::request::{Endpoint, Request};
use crate::openai::stop::{END_OF_HEADER, REASONING_CHANNEL};

const OPEN: &str = REASONING_TAGS[0];
const CLOSE: &str = REASONING_TAGS[1];

/// Where in an answer the next text belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Section {
    /// Reasoning may yet begin.
    Start,
    Reasoning,
    Answer,
}

impl Section {
    /// Where the output of `request` begins. One that is constrained from end to end is all answer.
    pub fn first(request: &Request) -> Self {
        let is_free = !request.is_constrained || request.has_free_text;
        if request.endpoint == Endpoint::Text || !is_free {
            Self::Answer
        } else if request.starts_in_reasoning {
            Self::Reasoning
        } else if request.has_channels {
            Self::Answer
        } else {
            Self::Start
        }
    }
}

/// Tells a search for stop strings about the reasoning in the output of `request`.
pub fn reasoning_of(request: &Request) -> Option<Reasoning> {
    let first = Section::first(request);
    if request.has_channels {
        let start = ReasoningStart::InChannels { is_in_prompt: first == Section::Reasoning };
        return Some(Reasoning {
            open: REASONING_CHANNEL.into(),
            close: END_OF_HEADER.into(),
            start,
        });
    }
    let start = match first {
        Section::Answer => return None,
        _ if request.has_tag_tokens => {
            ReasoningStart::WithTokens { is_in_prompt: first == Section::Reasoning }
        }
        Section::Start => ReasoningStart::InOutput,
        Section::Reasoning => ReasoningStart::InPrompt,
    };
    Some(Reasoning { open: OPEN.into(), close: CLOSE.into(), start })
}

#[derive(Clone)]
pub struct ReasoningParser {
    section: Section,
    /// White space and the start of a tag, if they turn out to be that.
    blank: String,
    tag: String,
    is_after_tag: bool,
    /// Whether reasoning that a token has opened ends only at a token. It is cleared if text opens the reasoning.
    needs_mark: bool,
    /// Whether the tag that is being read is a token.
    is_marked: bool,
}

impl ReasoningParser {
    /// `has_tag_tokens` says whether the model has a token for each tag, and may write it.
    pub fn new(section: Section, has_tag_tokens: bool) -> Self {
        Self {
            section,
            blank: String::new(),
            tag: String::new(),
            is_after_tag: section == Section::Reasoning,
            needs_mark: has_tag_tokens,
            is_marked: false,
        }
    }

    /// Takes a [mark](super::marks), and gives what was held before it, as [`Self::push`] does.
    pub fn mark(&mut self, name: &str) -> [String; 2] {
        let mut added = [String::new(), String::new()];
        let is_whole_tag = [OPEN, CLOSE].contains(&name);
        let awaited = if self.section == Section::Start { OPEN } else { CLOSE };
        // A model may have tokens for the parts of a tag.
        let continues_tag = !is_whole_tag && awaited[self.tag.len()..].starts_with(name);
        if !self.tag.is_empty() && !continues_tag {
            self.release(&mut added);
        }
        self.is_marked = is_whole_tag && name == awaited;
        added
    }

    /// What `text` adds to the reasoning and to the answer. That never depends on how the text was split.
    pub fn push(&mut self, text: &str, is_last: bool) -> [String; 2] {
        let mut added = [String::new(), String::new()];
        for character in text.chars() {
            if self.is_after_tag && character.is_whitespace() {
                continue;
            }
            self.is_after_tag = false;
            self.read(character, &mut added);
        }
        if is_last {
            self.release(&mut added);
        }
        added
    }

    /// Where the next text belongs.
    pub fn section(&self) -> Section {
        self.section
    }

    fn read(&mut self, character: char, added: &mut [String; 2]) {
        let (awaited, next) = match self.section {
            Section::Start => (OPEN, Section::Reasoning),
            Section::Reasoning => (CLOSE, Section::Answer),
            Section::Answer => return added[1].push(character),
        };
        let is_quoted = self.section == Section::Reasoning && self.needs_mark && !self.is_marked;
        if !is_quoted && awaited[self.tag.len()..].starts_with(character) {
            self.tag.push(character);
            if self.tag == awaited {
                let needs_mark = self.needs_mark && self.is_marked;
                *self = Self { is_after_tag: true, ..Self::new(next, needs_mark) };
            }
        } else if !self.tag.is_empty() {
            self.release(added);
            self.read(character, added);
        } else if character.is_whitespace() {
            self.blank.push(character);
        } else {
            self.release(added).push(character);
        }
    }

    /// What was held is no tag. Gives the text that it has been added to.
    fn release<'a>(&mut self, [reasoning, answer]: &'a mut [String; 2]) -> &'a mut String {
        if self.section == Section::Start {
            self.section = Section::Answer;
        }
        let text = if self.section == Section::Reasoning { reasoning } else { answer };
        text.extend(self.blank.drain(..).chain(self.tag.drain(..)));
        text
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tollgate_model_import::CallFormat;

    use super::*;

    #[test]
    fn an_output_that_is_held_to_a_schema_is_all_answer_whatever_the_template_opened() {
        let tools = [json!({"type": "function", "function": {"name": "f", "strict": true}})];
        for (mut body, expected) in [
            (json!({"guided_json": {"type": "string"}}), Section::Answer),
            (json!({"tools": tools, "tool_choice": "required"}), Section::Answer),
            (json!({"tools": tools}), Section::Reasoning),
            (json!({}), Section::Reasoning),
        ] {
            body["messages"] = json!([{"role": "user", "content": "hi"}]);
            let mut request = Request::to_tokenize("m", body.to_string().as_bytes()).unwrap();
            request.starts_in_reasoning = true;
            request.use_format(CallFormat::fallback());
            request.shed_schemas(&[]);
            assert_eq!(Section::first(&request), expected, "{body}");
        }
    }

    #[test]
    fn only_tags_at_the_start_hold_reasoning_however_the_text_is_split() {
        for (section, text, expected) in [
            (Section::Start, "\n<think>\na <</b \n</think>\n\nc</think>", ["a <</b", "c</think>"]),
            (Section::Start, "<think>\n\n</think>\n\né", ["", "é"]),
            (Section::Start, "<think>a <</th", ["a <</th", ""]),
            (Section::Start, " a <think>b</think>", ["", " a <think>b</think>"]),
            (Section::Start, " <thin", ["", " <thin"]),
            (Section::Reasoning, "a<</think>b", ["a<", "b"]),
            (Section::Answer, " <think>a</think>", ["", " <think>a</think>"]),
        ] {
            for (at, _) in text.char_indices() {
                let mut parser = ReasoningParser::new(section, false);
                let [first, second] =
                    [parser.push(&text[..at], false), parser.push(&text[at..], true)];
                assert_eq!([0, 1].map(|it| first[it].clone() + &second[it]), expected, "{text}");
            }
        }
    }
}
