//! Respelling gpt-oss's messages as the reasoning, text and calls that other models write.
//!
//! Its output begins inside a message of reasoning. Each later message has a header, which names a channel and perhaps
//! a tool, and which the user is not shown. Only control tokens delimit a header, so no text can pass for one.

use tollgate_constraints::REASONING_TAGS;
use tollgate_model_import::{CallFormat, RECIPIENT};

use crate::openai::stop::END_OF_HEADER;

pub struct Channels {
    /// Only if the request has tools.
    format: Option<CallFormat>,
    part: Part,
    /// Whether every message so far has been reasoning.
    is_reasoning: bool,
}

/// Where in a turn the next text belongs.
enum Part {
    /// A header, with its text so far.
    Header(String),
    Shown,
    Arguments,
    /// Reasoning after the answer has begun, for which a response has no place.
    Hidden,
}

impl Channels {
    pub fn new(format: Option<CallFormat>) -> Self {
        Self { format, part: Part::Shown, is_reasoning: true }
    }

    /// What is shown of the output's next `text`.
    pub fn text<'a>(&mut self, text: &'a str) -> &'a str {
        match &mut self.part {
            Part::Shown | Part::Arguments => return text,
            Part::Header(header) => *header += text,
            Part::Hidden => {}
        }
        ""
    }

    /// What is shown for the control token of this `name`.
    pub fn mark(&mut self, name: &str) -> String {
        match (std::mem::replace(&mut self.part, Part::Header(String::new())), &self.format) {
            (Part::Header(header), _) if name == END_OF_HEADER => {
                return self.begin_message(&header);
            }
            (Part::Header(header), _) => self.part = Part::Header(header + " "),
            (Part::Arguments, Some(format)) => return format.close.clone(),
            (_, _) if ["<|end|>", "<|start|>", "<|channel|>"].contains(&name) => {}
            (_, _) if name == END_OF_HEADER => return self.begin_message(""),
            (part, _) => self.part = part,
        }
        String::new()
    }

    fn begin_message(&mut self, header: &str) -> String {
        let tool = header.split_whitespace().find_map(|word| word.strip_prefix(RECIPIENT));
        if tool.is_none() && header.split_whitespace().any(|word| word == "analysis") {
            self.part = if self.is_reasoning { Part::Shown } else { Part::Hidden };
            return if self.is_reasoning { "\n\n" } else { "" }.to_owned();
        }
        let closing = if std::mem::take(&mut self.is_reasoning) { REASONING_TAGS[1] } else { "" };
        let Some((tool, CallFormat { open, middle, .. })) = tool.zip(self.format.as_ref()) else {
            self.part = Part::Shown;
            return closing.to_owned();
        };
        self.part = Part::Arguments;
        format!("{closing}{open}{tool}{middle}")
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::super::blocks::{Blocks, Kind};
    use super::super::reasoning::Section;
    use super::*;
    use crate::openai::request::{Endpoint, Request};

    /// The blocks of an `output` in which each control token is between `@`s, read a character at a time.
    fn read(output: &str) -> Vec<String> {
        let tools = [json!({"type": "function", "function": {"name": "run"}})];
        let body =
            json!({"model": "m", "messages": [{"role": "user", "content": "hi"}], "tools": tools});
        let mut request = Request::parse(Endpoint::Chat, body.to_string().as_bytes()).unwrap();
        request.use_format(CallFormat::fallback());
        request.shed_schemas(&[]);
        let mut channels = Channels::new(request.call_format.clone());
        let mut blocks = Blocks::of(&request, Section::Reasoning);
        for (index, piece) in output.split('@').enumerate() {
            if index % 2 == 1 {
                blocks.push(&channels.mark(&format!("<|{piece}|>")), None);
                continue;
            }
            for character in piece.split_inclusive(|_| true) {
                blocks.push(channels.text(character), None);
            }
        }
        blocks.push("", Some(true));
        Vec::from_iter(blocks.all.iter().map(|block| match &block.kind {
            Kind::Reasoning => format!("({})", block.body),
            Kind::Text => block.body.clone(),
            Kind::Call(name) => format!("{name}{}", block.body),
        }))
    }

    #[test]
    fn messages_become_reasoning_text_and_calls_and_no_header_is_shown() {
        const NEXT: &str = "@end@@start@assistant";
        let call = r#"@message@{"a": 1}@call@"#;
        let cases: [(String, &[&str]); 7] = [
            (format!("Hm.{NEXT}@channel@final@message@Yes.@return@"), &["(Hm.)", "Yes."]),
            (
                format!("Hm.{NEXT}@channel@commentary to=functions.run@constrain@json{call}"),
                &["(Hm.)", r#"run{"a": 1}"#],
            ),
            (format!("{NEXT} to=functions.run@channel@analysis json{call}"), &[r#"run{"a": 1}"#]),
            (
                format!(
                    "A{NEXT}@channel@analysis@message@B{NEXT}@channel@commentary@message@I will.\
                     {NEXT}@channel@analysis@message@C{NEXT}@channel@commentary to=functions.run {call}"
                ),
                &["(A\n\nB)", "I will.", r#"run{"a": 1}"#],
            ),
            (format!("Cut off{NEXT}@channel@fin"), &["(Cut off)"]),
            ("No <|end|><|message|> here".to_owned(), &["(No <|end|><|message|> here)"]),
            ("Hm.@message@Yes@reserved_9@.".to_owned(), &["(Hm.)", "Yes."]),
        ];
        for (output, blocks) in cases {
            assert_eq!(read(&output), blocks, "{output}");
        }
    }
}
