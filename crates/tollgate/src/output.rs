//! How a command's result, or its failure, reaches whoever ran it.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::time::Duration;

use serde::Serialize;
pub(crate) use tollgate_party::rough_span;

/// Who is reading stdout. Progress and logs go to stderr either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    /// A person.
    Text,
    /// A script, which gets exactly one JSON object.
    Json,
}

impl Output {
    /// Prints a command's result. A reader that has gone away, as `head` does, is not an error.
    pub fn print(self, report: &(impl Serialize + Display)) -> anyhow::Result<()> {
        let text = match self {
            Self::Text => report.to_string(),
            Self::Json => serde_json::to_string(report)?,
        };
        tollgate_service::flush_stderr();
        match writeln!(io::stdout(), "{text}") {
            Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Shows a person some text at once, ahead of the result. Fails if the reader has gone away.
    pub fn stream(self, text: &str) -> io::Result<()> {
        if self == Self::Json {
            return Ok(());
        }
        let mut stdout = io::stdout();
        stdout.write_all(harmless(text).as_bytes())?;
        stdout.flush()
    }
}

/// Prints an error and its causes on stderr, as one line even if a cause quotes hostile input.
pub fn print_error(error: &anyhow::Error) {
    tollgate_service::say_error(&format!("{error:#}"));
}

/// Text from strangers, with nothing left in it that could drive a terminal.
pub fn harmless(text: &str) -> String {
    text.replace(|c: char| c.is_control() && c != '\n' && c != '\t', "\u{fffd}")
}

/// A span as flags take it.
pub fn span(ms: u64) -> humantime::Duration {
    Duration::from_millis(ms).into()
}
