//! Starting, disturbing and stopping the processes of a local cluster.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal, kill_process};

use crate::{Node, Role};

/// Set for a child whose stdin is a pipe from its supervisor.
const TETHERED: &str = "TOLLGATE_TETHERED";
/// Its value for a child of the supervisor's main thread, which ends only with the process.
const TO_MAIN_THREAD: &str = "main";
const POLL: Duration = Duration::from_millis(20);
/// How often a person is told which node is holding things up.
const REMINDER: Duration = Duration::from_secs(15);
/// How long a node may take over a clean shutdown.
const GRACE: Duration = Duration::from_secs(3);

/// Ends this process when its supervisor has gone, if it has one. `main` calls this first.
///
/// A supervisor that is killed outright runs no code, but the kernel closes its end of the pipe.
/// The tether is in the environment and not in `argv`, so a node restarted by hand is free of it.
pub fn follow_supervisor() {
    if let Some(tether) = std::env::var_os(TETHERED) {
        // A node that is being paused just as it is orphaned reads no pipe, and the kernel does not
        // yet count it as one to hang up on. This signal comes when the parent *thread* ends.
        if tether == TO_MAIN_THREAD {
            #[cfg(target_os = "linux")]
            let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
        }
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(1);
        });
    }
}

/// The parent of some nodes. None of them outlives it, and it restarts none unasked.
#[derive(Debug)]
pub struct Supervisor {
    logs: PathBuf,
    processes: Vec<Process>,
    /// The variables of this process that its nodes do not inherit.
    withheld: Vec<OsString>,
}

#[derive(Debug)]
struct Process {
    node: Node,
    /// None once it has been reaped, after which its pid may be anyone's.
    child: Option<Child>,
}

impl Supervisor {
    /// A supervisor whose nodes append their output to `logs/NAME.log`.
    pub fn new(logs: PathBuf) -> anyhow::Result<Self> {
        fs::create_dir_all(&logs).with_context(|| format!("cannot create {}", logs.display()))?;
        Ok(Self { logs, processes: vec![], withheld: vec![] })
    }

    /// Its nodes inherit no variable whose name starts with `prefix`.
    pub fn withhold_variables(&mut self, prefix: &str) {
        let names = std::env::vars_os().map(|(name, _)| name);
        self.withheld
            .extend(names.filter(|it| it.as_encoded_bytes().starts_with(prefix.as_bytes())));
    }

    /// Every node, dead or alive, in the order started.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.processes.iter().map(|process| &process.node)
    }

    /// Where a node's output goes.
    pub fn log(&self, name: &str) -> PathBuf {
        self.logs.join(format!("{name}.log"))
    }

    /// The last line of a node's output, and where the rest is.
    pub fn last_words(&self, name: &str) -> String {
        last_line(&self.log(name))
    }

    /// Runs a node's `argv`, and fills in its `pid`. It replaces any node of the same name.
    pub fn start(&mut self, node: Node) -> anyhow::Result<()> {
        let name = node.name.clone();
        self.processes.extract_if(.., |old| old.node.name == name).for_each(|mut old| old.kill());
        self.processes.push(Process { node, child: None });
        self.restart(&name)
    }

    /// Runs a node's `argv` again, killing it first if it is alive.
    pub fn restart(&mut self, name: &str) -> anyhow::Result<()> {
        self.kill(name)?;
        let (log, withheld) = (self.log(name), self.withheld.clone());
        let process = self.process(name)?;
        fs::create_dir_all(&process.node.data)?;
        let (program, arguments) = process.node.argv.split_first().context("argv is empty")?;
        let mut command = Command::new(program);
        withheld.into_iter().for_each(|name| _ = command.env_remove(name));
        let child = spawn_tethered(command.args(arguments), &log)
            .with_context(|| format!("cannot run {program} for {name}"))?;
        process.node.pid = child.id();
        process.child = Some(child);
        Ok(())
    }

    /// Runs `command` to its end, with its output in the log called `name`. Fails as soon as it fails
    /// or a node ends, with the last words of that.
    pub fn run(&mut self, name: &str, command: &mut Command) -> anyhow::Result<()> {
        let log = self.log(name);
        let mut child =
            spawn_tethered(command, &log).with_context(|| format!("cannot run {name}"))?;
        let mut remind_at = Instant::now() + REMINDER;
        loop {
            if Instant::now() > remind_at {
                self.first_unready(is_ready).inspect(|node| self.remind(node));
                remind_at += REMINDER;
            }
            if let Err(ended) = self.check_none_has_ended() {
                _ = child.kill();
                _ = child.wait();
                return Err(ended);
            }
            match child.try_wait()? {
                Some(status) if status.success() => return Ok(()),
                Some(_) => bail!(
                    "{}; see {}",
                    last_line(&log).trim_start_matches("error: "),
                    log.display()
                ),
                None => std::thread::sleep(POLL),
            }
        }
    }

    /// Kills a node without warning, and waits until it is gone.
    pub fn kill(&mut self, name: &str) -> anyhow::Result<()> {
        self.process(name)?.kill();
        Ok(())
    }

    /// Freezes a node.
    pub fn pause(&mut self, name: &str) -> anyhow::Result<()> {
        self.process(name).map(|process| process.signal(Signal::STOP))
    }

    /// Lets a frozen node go on.
    pub fn resume(&mut self, name: &str) -> anyhow::Result<()> {
        self.process(name).map(|process| process.signal(Signal::CONT))
    }

    /// The nodes that have ended by themselves, or by another's hand, since the last call.
    pub fn reap(&mut self) -> Vec<(String, ExitStatus)> {
        let ended = |process: &mut Process| Some((process.node.name.clone(), process.reap()?));
        self.processes.iter_mut().filter_map(ended).collect()
    }

    /// Waits until every living node is ready. Fails as soon as one ends, with its last words.
    pub fn wait_ready(&mut self, patience: Duration) -> anyhow::Result<()> {
        self.wait_ready_or(patience, |_| false)
    }

    /// The same, but a node that `will_do` need not be ready.
    pub fn wait_ready_or(
        &mut self,
        patience: Duration,
        will_do: impl Fn(&Node) -> bool,
    ) -> anyhow::Result<()> {
        let is_ready = |node: &Node| is_ready(node) || will_do(node);
        let (started, mut reminders) = (Instant::now(), 1);
        loop {
            self.check_none_has_ended()?;
            let Some(node) = self.first_unready(is_ready) else { return Ok(()) };
            if started.elapsed() > patience {
                bail!("{} is not ready; see {}", node.name, self.log(&node.name).display());
            }
            if started.elapsed() > REMINDER * reminders {
                self.remind(node);
                reminders += 1;
            }
            std::thread::sleep(POLL);
        }
    }

    fn first_unready(&self, is_ready: impl Fn(&Node) -> bool) -> Option<&Node> {
        let living = self.processes.iter().filter(|process| process.child.is_some());
        living.map(|process| &process.node).find(|node| !is_ready(node))
    }

    fn remind(&self, node: &Node) {
        eprintln!("waiting for {}: {}", node.name, last_line(&self.log(&node.name)));
    }

    fn check_none_has_ended(&mut self) -> anyhow::Result<()> {
        match self.reap().pop() {
            Some((name, status)) => {
                bail!("{name} ended ({status}): {}", last_line(&self.log(&name)))
            }
            None => Ok(()),
        }
    }

    fn process(&mut self, name: &str) -> anyhow::Result<&mut Process> {
        let found = self.processes.iter_mut().find(|process| process.node.name == name);
        found.with_context(|| format!("no node is called {name}"))
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        // The judges go last, so that servers can still file what they have sold.
        let (judges, parties) =
            self.processes.drain(..).partition(|process| process.node.role == Role::Judge);
        stop(parties);
        stop(judges);
    }
}

/// Starts a child that [follows this process](follow_supervisor), and appends its output to `log`.
fn spawn_tethered(command: &mut Command, log: &Path) -> std::io::Result<Child> {
    let log = File::options().create(true).append(true).open(log)?;
    // In a group of its own, a node is spared the terminal's Ctrl-C and so can be stopped in
    // order. And should it be paused when it is orphaned, the kernel hangs up on it.
    command
        .env(TETHERED, std::thread::current().name().unwrap_or("unnamed"))
        .process_group(0)
        .stdin(Stdio::piped())
        .stdout(log.try_clone()?)
        .stderr(log)
        .spawn()
}

fn stop(mut processes: Vec<Process>) {
    for process in &processes {
        process.signal(Signal::TERM);
        process.signal(Signal::CONT);
    }
    let started = Instant::now();
    for process in &mut processes {
        while process.child.is_some() && process.reap().is_none() && started.elapsed() < GRACE {
            std::thread::sleep(POLL);
        }
        process.kill();
    }
}

impl Process {
    fn signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            // It can only fail if the child has just ended, which the next `reap` reports.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(status)
    }

    fn kill(&mut self) {
        self.signal(Signal::KILL);
        if let Some(mut child) = self.child.take() {
            let _ = child.wait();
        }
    }
}

fn is_ready(node: &Node) -> bool {
    let request = ureq::get(format!("{}/readyz", node.http)).config().proxy(None);
    request.timeout_global(Some(Duration::from_secs(1))).build().call().is_ok()
}

fn last_line(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    format!("{} (more in {})", text.lines().last().unwrap_or("it said nothing"), log.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn supervise(dir: &Path, script: &str) -> Supervisor {
        let mut supervisor = Supervisor::new(dir.join("logs")).unwrap();
        let node = Node {
            name: "server-0".to_owned(),
            role: Role::Server,
            pid: 0,
            argv: ["sh", "-c", script].map(String::from).to_vec(),
            data: dir.join("data"),
            http: "http://127.0.0.1:1".to_owned(),
        };
        supervisor.start(node).unwrap();
        supervisor
    }

    #[test]
    fn a_node_that_dies_while_starting_is_reported_with_its_last_words() {
        let dir = tempfile::tempdir().unwrap();
        let mut supervisor = supervise(dir.path(), "echo no such model >&2; exit 1");
        let error = supervisor.wait_ready(Duration::MAX).unwrap_err().to_string();
        assert!(error.contains("server-0") && error.contains("no such model"), "{error}");
    }

    #[test]
    fn even_a_paused_node_is_gone_once_its_supervisor_is() {
        let dir = tempfile::tempdir().unwrap();
        let mut supervisor = supervise(dir.path(), "exec cat");
        supervisor.pause("server-0").unwrap();
        let pid = Pid::from_raw(supervisor.nodes().next().unwrap().pid as i32).unwrap();
        drop(supervisor);
        assert!(rustix::process::test_kill_process(pid).is_err());
    }
}
