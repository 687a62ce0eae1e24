//! A cluster under `tollgate up`, seen only through its outside interface.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tollgate_devnet::{Layout, Node, Roster, Supervisor};

pub struct Local<'a> {
    pub dir: &'a Path,
    pub roster: Roster,
    pub up: Child,
    /// The parent of the nodes that the test has restarted.
    pub restarted: Supervisor,
}

pub fn tollgate(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    command.args(arguments.split_whitespace()).arg("--dir").arg(dir).stdin(Stdio::null());
    command
}

/// Waits for a condition, failing only after far longer than it can rightly take.
pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(started.elapsed() < Duration::from_secs(300), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn agent() -> ureq::Agent {
    ureq::config::Config::builder().http_status_as_error(false).proxy(None).build().new_agent()
}

/// The status and the body, if anything answers.
pub fn get(url: &str) -> Option<(u16, String)> {
    let mut response = agent().get(url).call().ok()?;
    Some((response.status().as_u16(), response.body_mut().read_to_string().ok()?))
}

pub fn is_listening(node: &Node) -> bool {
    TcpStream::connect(node.http.trim_start_matches("http://")).is_ok()
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Buys a short chat completion, and returns the body of the gateway's response.
pub fn chat(roster: &Roster, server: &str) -> Value {
    let messages = json!([{"role": "user", "content": "What is the capital of France?"}]);
    let request = json!({"model": roster.model, "messages": messages, "max_tokens": 12,
            "temperature": 0, "provider": {"only": [server]}});
    api(roster, "chat/completions", Some(request))
}

/// The gateway's response at `path` under `/v1`. The request is a POST if it has a `body`.
fn api(Roster { gateway, api_key, .. }: &Roster, path: &str, body: Option<Value>) -> Value {
    let url = format!("{gateway}/{path}");
    let bearer = format!("Bearer {api_key}");
    let response = match body {
        Some(body) => agent().post(url).header("Authorization", bearer).send(body.to_string()),
        None => agent().get(url).header("Authorization", bearer).call(),
    };
    serde_json::from_str(&response.unwrap().body_mut().read_to_string().unwrap()).unwrap()
}

impl<'a> Local<'a> {
    pub fn up(dir: &'a Path, flags: &str) -> Self {
        // A lie in a random node makes games of every shape.
        let command = format!("up --port 0 --cheater-lie anywhere {flags}");
        Self::start(dir, tollgate(dir, &command).stdout(Stdio::null()))
    }

    pub fn start(dir: &'a Path, command: &mut Command) -> Self {
        let mut up = command.spawn().unwrap();
        let roster = eventually("the cluster is up", || {
            assert_eq!(up.try_wait().unwrap(), None);
            Roster::read(&Layout::roster_path(dir)).ok()
        });
        Self { dir, roster, up, restarted: Supervisor::new(dir.join("logs")).unwrap() }
    }

    pub fn node(&self, name: &str) -> &Node {
        self.roster.nodes.iter().find(|node| node.name == name).unwrap()
    }

    /// Kills a node without warning, and empties its disk.
    pub fn wipe(&mut self, name: &str) {
        self.kill(name);
        fs::remove_dir_all(&self.node(name).data).unwrap();
    }

    pub fn kill(&mut self, name: &str) {
        let node = self.node(name).clone();
        if self.restarted.kill(name).is_err() {
            signal(node.pid, Signal::KILL);
        }
        eventually("the node is gone", || (!is_listening(&node)).then_some(()));
    }

    /// Runs a dead node's `argv` and any `more`, until it is ready.
    pub fn restart(&mut self, name: &str, more: &[&str]) {
        self.restart_unready(name, more);
        self.restarted.wait_ready(Duration::from_secs(300)).unwrap();
    }

    pub fn restart_unready(&mut self, name: &str, more: &[&str]) {
        let mut node = self.node(name).clone();
        node.argv.extend(more.iter().map(|&argument| argument.to_owned()));
        self.restarted.start(node).unwrap();
    }

    pub fn restarted_pid(&self, name: &str) -> u32 {
        self.restarted.nodes().find(|node| node.name == name).unwrap().pid
    }

    pub fn run(&self, arguments: &str) -> Output {
        tollgate(self.dir, arguments).output().unwrap()
    }

    pub fn json(&self, arguments: &str) -> Value {
        let output = self.run(&format!("{arguments} --json"));
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    pub fn api(&self, path: &str, body: Option<Value>) -> Value {
        api(&self.roster, path, body)
    }

    pub fn chat(&self, server: &str) -> Value {
        chat(&self.roster, server)
    }

    /// The same, for its id alone.
    pub fn buy(&self, server: &str) -> String {
        let reply = self.chat(server);
        reply["id"].as_str().unwrap_or_else(|| panic!("{server}: {reply}")).to_owned()
    }

    /// What a replica says of an answer once it is final or overturned.
    pub fn settled(&self, id: &str) -> Value {
        let url = format!("{}/v1/answers/{id}", self.node("judge-0").http);
        eventually("the answer is settled", || {
            let (status, body) = get(&url).filter(|(status, _)| *status != 503)?;
            assert_eq!(status, 200, "{body}");
            Some(serde_json::from_str::<Value>(&body).unwrap())
                .filter(|it| it["status"] != "pending")
        })
    }
}

impl Drop for Local<'_> {
    fn drop(&mut self) {
        if self.up.try_wait().unwrap().is_none() {
            signal(self.up.id(), Signal::TERM);
            self.up.wait().unwrap();
        }
    }
}
