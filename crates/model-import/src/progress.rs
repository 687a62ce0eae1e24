//! What the catalog says on stderr. Signs of life during slow work show only on a terminal, and
//! erase themselves.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Goes to the log in a process that keeps one. Once, though weights and tokenizer both say it.
pub(crate) fn warn_once(message: String) {
    static SAID: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    if !SAID.lock().unwrap_or_else(PoisonError::into_inner).insert(message.clone()) {
        return;
    }
    match tracing::enabled!(tracing::Level::WARN) {
        true => tracing::warn!("{message}"),
        false => _ = writeln!(io::stderr(), "warning: {message}"),
    }
}

/// A line that stays, so that a long wait is explained where there is no terminal too.
pub(crate) fn note(message: &str) {
    match tracing::enabled!(tracing::Level::ERROR) {
        true => tracing::info!("{message}"),
        false => _ = writeln!(io::stderr(), "{message}"),
    }
}

/// A bar, as a function to call with how much is done, out of how much.
pub(crate) fn bar(message: String) -> impl Fn(u64, u64) + Sync {
    let bar = styled(ProgressBar::new(1), "{msg} {bar:40} {percent}%").with_message(message);
    move |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    }
}

/// A bar for a file of so many `bytes`, as a function to call with how many have come.
pub(crate) fn download(name: &str, bytes: u64) -> impl Fn(u64) + use<> {
    let template = "{msg} {bar:30} {decimal_bytes} of {decimal_total_bytes}, {eta} left";
    let bar = styled(ProgressBar::new(bytes), template).with_message(name.to_owned());
    move |done| bar.set_position(done)
}

fn styled(bar: ProgressBar, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is a valid constant");
    let bar = bar.with_style(style).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}
