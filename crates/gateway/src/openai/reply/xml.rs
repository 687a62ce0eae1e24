//! Respelling Qwen3-Coder's calls as JSON, as their text arrives.
//!
//! A call is `<function=NAME>`, each `<parameter=KEY>VALUE</parameter>`, and `</function>`. The model may leave out
//! the `<tool_call>` around it. A value is passed on once it is whole. All other text is passed on as it is.

use std::collections::BTreeMap;

use serde_json::Value;
use tollgate_model_import::CallFormat;

use crate::openai::request::Tools;

const WRAPPER: [&str; 2] = ["<tool_call>", "</tool_call>"];
const FUNCTION: [&str; 2] = ["<function=", "</function>"];
const PARAMETER: [&str; 2] = ["<parameter=", "</parameter>"];

pub struct XmlCalls {
    format: CallFormat,
    /// Each tool's parameters that take a string.
    tools: BTreeMap<String, Vec<String>>,
    state: State,
    held: String,
}

enum State {
    Text,
    /// Between the parameters of a call, of which it has had these.
    Call(String, Vec<String>),
    AfterCall,
}

impl XmlCalls {
    pub fn new(format: &CallFormat, tools: &Tools) -> Self {
        let tools = tools.callable.iter().map(|it| (it.name.clone(), it.texts.clone())).collect();
        Self { format: format.clone(), tools, state: State::Text, held: String::new() }
    }

    /// The last text says whether the answer `is_complete`. What is given never depends on how the text was split.
    pub fn push(&mut self, text: &str, is_complete: Option<bool>) -> String {
        let mut respelt = String::new();
        for character in text.chars() {
            self.held.push(character);
            match self.state {
                State::Text => self.read_text(&mut respelt),
                State::Call(..) if character == '>' => self.read_tag(&mut respelt),
                State::Call(..) => {}
                State::AfterCall => self.read_end(&mut respelt),
            }
        }
        match (&self.state, is_complete) {
            (State::Text, Some(true)) => respelt += &std::mem::take(&mut self.held),
            // The model has ended without closing its tags.
            (State::Call(..), Some(true)) => {
                let ends = [WRAPPER[1], FUNCTION[1]];
                let open =
                    ends.iter().fold(&*self.held, |it, end| it.trim_end().trim_end_matches(end));
                self.held = format!("{open}{}", PARAMETER[1]);
                self.read_tag(&mut respelt);
                respelt += "}";
                respelt += &self.format.close;
            }
            _ => {}
        }
        respelt
    }

    fn read_text(&mut self, respelt: &mut String) {
        while let Some(first) = self.held.chars().next() {
            let tag = self.held.strip_prefix(WRAPPER[0]).map_or(&*self.held, str::trim_start);
            let named = tag.strip_prefix(FUNCTION[0]);
            let called = named.and_then(|it| it.strip_suffix('>'));
            if let Some(name) = called.filter(|&it| self.tools.contains_key(it)) {
                *respelt += &format!("{}{name}{}{{", self.format.open, self.format.middle);
                self.state = State::Call(name.to_owned(), Vec::new());
                return self.held.clear();
            }
            if WRAPPER[0].starts_with(&self.held)
                || FUNCTION[0].starts_with(tag)
                || named.is_some_and(|start| self.tools.keys().any(|it| it.starts_with(start)))
            {
                return;
            }
            respelt.extend(self.held.drain(..first.len_utf8()));
        }
    }

    fn read_tag(&mut self, respelt: &mut String) {
        let State::Call(name, keys) = &mut self.state else { return };
        let Some(parameter) = self.held.trim_start().strip_prefix(PARAMETER[0]) else {
            if [FUNCTION[1], WRAPPER[1]].iter().any(|end| self.held.ends_with(end)) {
                *respelt += "}";
                *respelt += &self.format.close;
                self.state = State::AfterCall;
            }
            return self.held.clear();
        };
        let whole = parameter.strip_suffix(PARAMETER[1]).and_then(|it| it.split_once('>'));
        let Some((key, text)) = whole else { return };
        let text = text.strip_prefix('\n').unwrap_or(text);
        let text = text.strip_suffix('\n').unwrap_or(text);
        if !keys.iter().any(|it| it == key) {
            let is_text = self.tools[name].iter().any(|it| it == key);
            let comma = if keys.is_empty() { "" } else { ", " };
            *respelt += &format!("{comma}{}: {}", Value::from(key), as_json(text, is_text));
            keys.push(key.to_owned());
        }
        self.held.clear();
    }

    /// Passes over the end of the wrapper.
    fn read_end(&mut self, respelt: &mut String) {
        let read = self.held.trim_start();
        if read == WRAPPER[1] {
            self.held.clear();
        } else if WRAPPER[1].starts_with(read) {
            return;
        }
        self.state = State::Text;
        self.read_text(respelt);
    }
}

/// The template writes a string bare, and a truth value or a null as Python does.
fn as_json(text: &str, is_text: bool) -> String {
    let json = match text.trim() {
        "True" => "true",
        "False" => "false",
        "None" => "null",
        other => other,
    };
    match !is_text && serde_json::from_str::<serde::de::IgnoredAny>(json).is_ok() {
        true => json.to_owned(),
        false => Value::from(text).to_string(),
    }
}
