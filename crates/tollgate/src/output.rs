//! How a command's result, or its failure, reaches whoever ran it.

use std::fmt::Display;
use std::io::{ErrorKind, Write};

use serde::Serialize;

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
        match writeln!(std::io::stdout(), "{text}") {
            Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// Prints an error and its causes on stderr, as one line even if a cause quotes hostile input.
pub fn print_error(error: &anyhow::Error) {
    eprintln!("error: {}", format!("{error:#}").replace(char::is_control, " "));
}

/// A span as flags take it.
pub fn shown(ms: u64) -> humantime::Duration {
    std::time::Duration::from_millis(ms).into()
}
