//! Logs on stderr, for people or for a collector.

use std::env::{self, VarError};
use std::io::{IsTerminal, stderr};

use anyhow::{Context, bail};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::MakeWriter;

use crate::stderr::{Queued, say};

const FILTER: &str = "TOLLGATE_LOG";
// JSON lines suit a collector; there is no gain to measure. They are off by default, since text is
// for people. Turn them on for a service, as deploy/tollgate@.service does. No journal entry covers
// this; see docs/operate.md.
const FORMAT: &str = "TOLLGATE_LOG_FORMAT";

/// Sends logs to stderr, filtered by `$TOLLGATE_LOG` or else by `default`. With
/// `TOLLGATE_LOG_FORMAT=json`, each line is one JSON object. Whoever logs a line waits for it, so this is
/// not for a role.
pub fn start_logging(default: &str) -> anyhow::Result<()> {
    start_logging_to(stderr, default)
}

/// Says what has ended this process, in the log's format, whether or not logging has begun.
pub fn say_error(message: &str) {
    say_unfiltered("error", message, || tracing::error!("{message}"));
}

/// The same for a warning.
pub fn say_warning(message: &str) {
    say_unfiltered("warning", message, || tracing::warn!("{message}"));
}

/// Whether each line of the log is to be a JSON object.
pub fn logs_json() -> bool {
    env::var(FORMAT).as_deref() == Ok("json")
}

fn say_unfiltered(level: &str, message: &str, log: impl FnOnce()) {
    if logs_json() {
        let logs = tracing_subscriber::fmt().with_writer(|| Queued).json().flatten_event(true);
        tracing::subscriber::with_default(logs.finish(), log);
    } else {
        say(format!("{level}: {message}").replace(char::is_control, " "));
    }
}

pub(crate) fn start_logging_to(
    writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
    default: &str,
) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new(env::var(FILTER).as_deref().unwrap_or(default))
        .with_context(|| format!("write {FILTER} like `warn,tollgate=debug`"))?;
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    match env::var(FORMAT).as_deref() {
        Ok("text") | Err(VarError::NotPresent) => logs.with_ansi(stderr().is_terminal()).init(),
        Ok("json") => logs.json().flatten_event(true).init(),
        _ => bail!("{FORMAT} must be `text` or `json`"),
    }
    Ok(())
}
