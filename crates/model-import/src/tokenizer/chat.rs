//! A model's chat template: a Jinja program, from the model's file, that lays out a conversation.

use std::error::Error as _;
use std::io;
use std::sync::LazyLock;

use minijinja::syntax::SyntaxConfig;
use minijinja::{AutoEscape, Environment, Error, ErrorKind, Value, context};
use regex_automata::meta::Regex;

use super::json::{self, MAX_PROMPT_BYTES};
use super::{Conversation, Date, TextError};

// A template is outside input and may loop. Real ones spend some hundred instructions a message.
const FUEL: u64 = 10_000_000;

const NAME: &str = "template";

pub(super) struct ChatTemplate {
    jinja: Environment<'static>,
    pub source: String,
}

/// A template's own objection to a conversation. Any other failure is a fault of the template.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Objection(String);

impl ChatTemplate {
    pub fn new(source: &str, start_text: &str, end_text: &str) -> Result<Self, String> {
        Self::compile(source, start_text, end_text).map_err(|error| one_line(&error))
    }

    /// Compiles `source` under the settings that `transformers` gives it.
    fn compile(source: &str, start_text: &str, end_text: &str) -> Result<Self, Error> {
        let mut jinja = Environment::new();
        jinja.set_syntax(SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?);
        jinja.set_auto_escape_callback(|_| AutoEscape::None);
        jinja.set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
        jinja.set_fuel(Some(FUEL));
        super::printing::install(&mut jinja);
        jinja.add_filter("tojson", json::to_json);
        // Python cannot iterate over `None`, and templates use that to ask whether there are tools.
        jinja.add_test("iterable", |value: &Value| !value.is_none() && value.try_iter().is_ok());
        jinja.add_function("raise_exception", |why: String| {
            Err::<Value, _>(Error::from(ErrorKind::InvalidOperation).with_source(Objection(why)))
        });
        jinja.add_global("bos_token", start_text.to_owned());
        jinja.add_global("eos_token", end_text.to_owned());
        jinja.add_template_owned(NAME, without_generation_tags(source))?;
        Ok(Self { jinja, source: source.to_owned() })
    }

    pub fn render(&self, conversation: &Conversation) -> Result<String, TextError> {
        if !conversation.tools.is_empty() && !self.source.contains("tools") {
            return Err(TextError::NoTools);
        }
        let date = conversation.date;
        let strftime_now = Value::from_function(move |format: &str| strftime(date, format));
        let variables = context!(strftime_now, ..conversation.variables());
        let mut prompt = Bounded(Vec::new());
        (self.jinja.get_template(NAME))
            .and_then(|template| template.render_captured_to(variables, &mut prompt).map(drop))
            .map_err(|error| blame(&error))?;
        Ok(String::from_utf8_lossy(&prompt.0).into_owned())
    }
}

/// `{% generation %}` marks the assistant's words for training. In a prompt it is only a scope.
fn without_generation_tags(source: &str) -> String {
    static TAG: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"\{%[-+]?\s*(?:end)?generation\s*[-+]?%\}").expect("the pattern is valid")
    });
    let (mut plain, mut done) = (String::new(), 0);
    for tag in TAG.find_iter(source) {
        plain += &source[done..tag.start()];
        plain += &source[tag.range()].replace("generation", "with");
        done = tag.end();
    }
    plain + &source[done..]
}

/// The time of day is always midnight.
fn strftime(date: Date, format: &str) -> Result<String, Error> {
    jiff::fmt::strtime::format(format, date.at(0, 0, 0, 0))
        .map_err(|error| Error::new(ErrorKind::InvalidOperation, error.to_string()))
}

fn blame(error: &Error) -> TextError {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    match causes.find_map(|cause| cause.downcast_ref::<Objection>()) {
        Some(objection) => TextError::Refused(one_line(objection)),
        None => TextError::TemplateFailed(match error.kind() {
            ErrorKind::OutOfFuel => format!("it took over {FUEL} steps on this conversation"),
            ErrorKind::WriteFailure => format!("it wrote over {} MiB", MAX_PROMPT_BYTES >> 20),
            _ => one_line(error),
        }),
    }
}

fn one_line(error: &impl ToString) -> String {
    format!("{:.300}", error.to_string()).replace(char::is_control, " ")
}

struct Bounded(Vec<u8>);

impl io::Write for Bounded {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.0.len() + bytes.len() > MAX_PROMPT_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
