//! A chat template from a file that nobody has vouched for, which runs in a process of its own.
//!
//! Fuel counts a template's steps, but one step can recurse without end, compare 2^60 values, or ask for
//! any memory. So can compiling it. Only the kernel can stop all of those, and only by ending a process.

use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitCode, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use super::chat::ChatTemplate;
use super::{Conversation, TextError};

/// The argument that makes this program render one conversation, and do nothing else.
const RENDER: &str = "--render-chat-template";
const MOST_MIB: u64 = 512;
/// The limits on time are of the processor's, so a busy machine fails no chat.
const LEAST_SECONDS: u64 = 2;
/// Twice what the slowest real template needs.
const BYTES_A_SECOND: u64 = 80_000;
const CANCEL_POLL: Duration = Duration::from_millis(20);

static IS_ISOLATED: AtomicBool = AtomicBool::new(false);

#[derive(Serialize, Deserialize)]
pub(super) struct ForeignTemplate {
    pub source: String,
    pub start_text: String,
    pub end_text: String,
}

/// Has the templates of model files run in copies of this program. It must be the first thing that `main`
/// does: in such a copy it does the work, and gives the status with which to exit.
///
/// Without it they run in the caller's process, which a hostile one can then end.
pub fn isolate_templates() -> Option<ExitCode> {
    if std::env::args_os().nth(1).is_some_and(|first| first == RENDER) {
        return Some(serve().map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS));
    }
    IS_ISOLATED.store(true, Ordering::Relaxed);
    None
}

impl ForeignTemplate {
    pub fn compile(&self) -> Result<ChatTemplate, String> {
        ChatTemplate::new(&self.source, &self.start_text, &self.end_text)
    }

    pub fn render(&self, chat: &Conversation) -> Result<String, TextError> {
        if !IS_ISOLATED.load(Ordering::Relaxed) {
            return self.render_here(chat);
        }
        // On Linux that is this very program, even if an upgrade has replaced its file.
        let program = match cfg!(target_os = "linux") {
            true => PathBuf::from("/proc/self/exe"),
            false => std::env::current_exe().map_err(not_run)?,
        };
        self.render_apart(Command::new(program).arg(RENDER), chat).map_err(not_run)?
    }

    fn render_here(&self, chat: &Conversation) -> Result<String, TextError> {
        self.compile().map_err(TextError::NoTemplate)?.render(chat)
    }

    /// The outer error is this machine's, and says nothing about the template.
    fn render_apart(
        &self,
        renderer: &mut Command,
        chat: &Conversation,
    ) -> io::Result<Result<String, TextError>> {
        let chat = serde_json::to_string(chat)?;
        let request = serde_json::to_vec(&(self, chat))?;
        let mut child =
            renderer.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        // It reads all of this before it writes. If it dies first, its reply shows that.
        _ = child.stdin.take().map(|mut input| input.write_all(&request));
        let output = output_unless_cancelled(child)?;
        // A terminal or a service manager that stops a role signals its children too. A kill comes
        // from outside as well, since the limit on time sends another signal first.
        let stops = [Signal::TERM, Signal::INT, Signal::HUP, Signal::KILL];
        if stops.iter().any(|stop| output.status.signal() == Some(stop.as_raw())) {
            return Err(io::Error::other("its process was stopped"));
        }
        let greedy = || TextError::TemplateFailed("it took too much time, stack or memory".into());
        Ok(serde_json::from_slice(&output.stdout).unwrap_or_else(|_| Err(greedy())))
    }
}

/// Kills the `child` once nobody waits for the chat.
fn output_unless_cancelled(mut child: Child) -> io::Result<Output> {
    let mut pipe = child.stdout.take().expect("it is piped");
    let (sender, receiver) = mpsc::channel();
    let reader = thread::Builder::new().spawn(move || {
        let mut stdout = Vec::new();
        _ = sender.send(pipe.read_to_end(&mut stdout).map(|_| stdout));
    });
    let stdout = loop {
        match receiver.recv_timeout(CANCEL_POLL) {
            Err(RecvTimeoutError::Timeout) if tollgate_cancel::is_cancelled() => _ = child.kill(),
            Err(RecvTimeoutError::Timeout) => {}
            read => break read.map_err(io::Error::other).flatten(),
        }
    };
    let status = child.wait()?;
    Ok(Output { status, stdout: reader.and(stdout)?, stderr: Vec::new() })
}

fn not_run(error: io::Error) -> TextError {
    TextError::TemplateNotRun(error.to_string())
}

fn serve() -> io::Result<()> {
    let request = io::read_to_string(io::stdin())?;
    let (template, chat): (ForeignTemplate, String) = serde_json::from_str(&request)?;
    limit(Resource::Core, 0)?;
    limit(Resource::Cpu, LEAST_SECONDS + chat.len() as u64 / BYTES_A_SECOND)?;
    // Other systems do not count mapped memory against it, or refuse to set it.
    if cfg!(target_os = "linux") {
        limit(Resource::Data, MOST_MIB << 20)?;
    }
    let rendered = template.render_here(&serde_json::from_str(&chat)?);
    let mut output = io::stdout();
    output.write_all(&serde_json::to_vec(&rendered)?)?;
    output.flush()
}

fn limit(resource: Resource, most: u64) -> io::Result<()> {
    // Processor time brings SIGXCPU at the soft limit, and SIGKILL at the hard one.
    let hard = most + u64::from(resource == Resource::Cpu);
    let hard = hard.min(getrlimit(resource).maximum.unwrap_or(u64::MAX));
    Ok(setrlimit(resource, Rlimit { current: Some(most.min(hard)), maximum: Some(hard) })?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_template_that_nobody_waits_for_is_stopped() {
        let (source, start_text, end_text) = Default::default();
        let template = ForeignTemplate { source, start_text, end_text };
        let wanted = tollgate_cancel::Waiter::default().wanted();
        let chat = Conversation::new(vec![]);
        let rendered = wanted.run(|| template.render_apart(Command::new("sleep").arg("30"), &chat));
        assert_eq!(rendered.unwrap_err().to_string(), "its process was stopped");
    }

    #[test]
    fn a_template_is_not_blamed_for_a_process_that_does_not_start_or_is_stopped() {
        let (source, start_text, end_text) = Default::default();
        let template = ForeignTemplate { source, start_text, end_text };
        let is_blamed = |renderer: &mut Command| {
            let rendered = template.render_apart(renderer, &Conversation::new(vec![]));
            rendered.map_err(not_run).flatten().unwrap_err().is_the_models_fault()
        };
        assert!(!is_blamed(&mut Command::new("/no/such/program")));
        assert!(!is_blamed(Command::new("sh").args(["-c", "kill -TERM $$"])));
        assert!(!is_blamed(Command::new("sh").args(["-c", "kill -KILL $$"])));
        // That is how the limit on time ends it.
        assert!(is_blamed(Command::new("sh").args(["-c", "ulimit -c 0; kill -XCPU $$"])));
    }
}
