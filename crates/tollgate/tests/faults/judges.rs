//! The five processes, and all that can be done to them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tollgate_devnet::{Layout, Node, Ports, Role, Supervisor};
use tollgate_judge::Peers;
use tollgate_protocol::{AnswerId, Economics, GameParams};
use tollgate_wire::{Cluster, Founding, ReplicaSecrets};

use crate::until;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tollgate");
pub const ALL: [usize; 5] = [0, 1, 2, 3, 4];

pub struct Judges {
    pub supervisor: Supervisor,
    pub layout: Layout,
    pub ports: Ports,
    _dir: TempDir,
}

/// The disk on which a killed replica comes back.
#[derive(Clone, Copy, Debug)]
pub enum Disk {
    Intact,
    Empty,
    /// An image of it as it was at [`Judges::back_up`], which passes for the original.
    Old,
    /// The files that it had then, put back into the folders that it has now.
    Copied,
}

pub fn name(replica: usize) -> String {
    Role::Judge.name(replica)
}

/// Short enough for answers to become final, and to be overturned, during a test.
pub fn settings() -> GameParams {
    GameParams {
        challenge_window_ms: 3000,
        response_window_ms: 2000,
        allowance_ms: 500,
        ..GameParams::default()
    }
}

pub fn short_log(_: usize, node: Node) -> Node {
    node.flag("log-retention-mib", 1)
}

impl Judges {
    pub async fn start() -> Self {
        Self::start_with(|_, node| node).await
    }

    /// Starts each replica as `adapt` would have it, and waits until all serve.
    pub async fn start_with(adapt: impl Fn(usize, Node) -> Node) -> Self {
        Self::start_under(settings(), adapt).await
    }

    pub async fn start_under(settings: GameParams, adapt: impl Fn(usize, Node) -> Node) -> Self {
        let (dir, mut ports) = (TempDir::new().unwrap(), Ports::starting_at(0).unwrap());
        let layout =
            Layout::open(dir.path(), PROGRAM.into(), &mut ports, settings, Economics::default())
                .unwrap();
        let mut supervisor = Supervisor::new(dir.path().join("logs")).unwrap();
        for (replica, node) in layout.judges().into_iter().enumerate() {
            supervisor.start(adapt(replica, node.switch("time-checks", true))).unwrap();
        }
        layout.wait_for_judge(&mut supervisor, crate::TIMEOUT).unwrap();
        let judges = Self { supervisor, layout, ports, _dir: dir };
        judges.serving(&ALL).await;
        judges
    }

    /// What the cluster file says now.
    pub fn cluster(&self) -> Cluster {
        Cluster::read(&Founding::cluster_path(self.layout.dir())).unwrap()
    }

    /// The status code with which `replica` answers a GET.
    pub fn code(&self, replica: usize, path: &str) -> Option<u16> {
        Some(get(&self.cluster().replicas[replica].http, path)?.0)
    }

    pub fn status(&self, replica: usize) -> Option<Value> {
        serde_json::from_str(&get(&self.cluster().replicas[replica].http, "/v1/status")?.1).ok()
    }

    /// Waits until each of `replicas` answers a linearizable read.
    pub async fn serving(&self, replicas: &[usize]) {
        let path = format!("/v1/answers/{}", AnswerId([0; 32]));
        for &replica in replicas {
            let reads = async || self.code(replica, &path).filter(|&code| code == 404);
            until(&format!("replica {replica} to serve"), reads).await;
        }
    }

    /// Waits until `replica` has written four times as much log as it keeps under [`short_log`], and has
    /// purged all that came before.
    pub async fn purges_its_log(&self, replica: usize) {
        let log_bytes = || self.status(replica)?["log_bytes"].as_u64();
        let written = log_bytes().unwrap();
        let index = |name| self.status(replica)?[name].as_u64();
        let before = index("applied").unwrap();
        // Each of these takes over 2,000 claims.
        for mib in 1..=4 {
            until("the log to grow, and be purged", async || {
                let has_grown = log_bytes()? > written + (mib << 20);
                (has_grown && (mib < 4 || index("purged")? > before)).then_some(())
            })
            .await;
        }
    }

    /// Waits until `replica` says that it cannot rejoin for want of peers.
    pub async fn stuck(&self, replica: usize) {
        until(&format!("replica {replica} to say what it waits for"), async || {
            let status = self.status(replica)?;
            assert_eq!(status["role"], "rejoining");
            status["waiting_because"].as_str()?.contains("operator vouch").then_some(())
        })
        .await;
    }

    /// `replicas`, with the leader first.
    pub async fn by_rank<const N: usize>(&self, mut replicas: [usize; N]) -> [usize; N] {
        let place = until("a leader", async || {
            let statuses = replicas.map(|replica| self.status(replica));
            let leaders = statuses.into_iter().enumerate().filter_map(|(place, status)| {
                Some((status.filter(|status| status["role"] == "leader")?["term"].as_u64(), place))
            });
            leaders.max().map(|(_, place)| place)
        });
        let place = place.await;
        replicas.swap(0, place);
        replicas
    }

    /// Kills `replicas` at one stroke: all are frozen first, so none sees another die.
    pub fn kill(&mut self, replicas: &[usize]) {
        self.pause(replicas);
        replicas.iter().for_each(|&replica| self.supervisor.kill(&name(replica)).unwrap());
    }

    /// Asks `replica` to stop, and waits until it has, cleanly.
    pub async fn stop(&mut self, replica: usize) {
        kill_process(self.pid(replica), Signal::TERM).unwrap();
        assert!(until("a clean end", async || self.ended(replica)).await.success());
    }

    pub fn pause(&mut self, replicas: &[usize]) {
        replicas.iter().for_each(|&replica| self.supervisor.pause(&name(replica)).unwrap());
    }

    pub fn resume(&mut self, replicas: &[usize]) {
        replicas.iter().for_each(|&replica| self.supervisor.resume(&name(replica)).unwrap());
    }

    /// Starts `replica` again, killing it first if it is alive.
    pub fn boot(&mut self, replica: usize, disk: Disk) {
        self.kill(&[replica]);
        match disk {
            Disk::Intact => {}
            Disk::Empty => fs::remove_dir_all(self.data(replica)).unwrap(),
            Disk::Old => self.restore_disk(replica),
            Disk::Copied => {
                let (from, to) = (self.backup(replica).join("."), self.data(replica));
                let mut emptying = Command::new("find");
                emptying.arg(&to).args(["-mindepth", "1", "!", "-path"]).arg(to.join("log"));
                assert!(emptying.arg("-delete").status().unwrap().success());
                assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
            }
        }
        self.supervisor.restart(&name(replica)).unwrap();
    }

    /// Copies each disk in turn, as a crash leaves it.
    pub async fn back_up(&mut self, replicas: &[usize]) {
        for &replica in replicas {
            self.copy_disk(replica);
            self.boot(replica, Disk::Intact);
            self.serving(&[replica]).await;
        }
    }

    pub fn copy_disk(&mut self, replica: usize) {
        self.kill(&[replica]);
        copy(&self.data(replica), &self.backup(replica));
    }

    pub fn restore_disk(&mut self, replica: usize) {
        self.kill(&[replica]);
        copy(&self.backup(replica), &self.data(replica));
        for entry in fs::read_dir(self.data(replica)).unwrap().map(Result::unwrap) {
            if entry.file_name().to_string_lossy().starts_with("born-") {
                fs::remove_file(entry.path()).unwrap();
            }
        }
    }

    /// Waits until `replica` ends by itself, and returns its last words.
    pub async fn last_words(&mut self, replica: usize) -> String {
        let status =
            until(&format!("replica {replica} to stop"), async || self.ended(replica)).await;
        let words = self.log(replica).lines().last().unwrap_or_default().to_owned();
        assert_eq!(status.code(), Some(1), "{words}");
        words
    }

    /// How `replica` ended, if it just has. No other may have.
    pub fn ended(&mut self, replica: usize) -> Option<ExitStatus> {
        let mut ended = self.supervisor.reap();
        assert!(ended.iter().all(|(node, _)| *node == name(replica)), "{ended:?}");
        ended.pop().map(|(_, status)| status)
    }

    pub fn pid(&self, replica: usize) -> Pid {
        Pid::from_raw(self.supervisor.nodes().nth(replica).unwrap().pid as i32).unwrap()
    }

    pub fn log(&self, replica: usize) -> String {
        fs::read_to_string(self.supervisor.log(&name(replica))).unwrap()
    }

    pub fn data(&self, replica: usize) -> PathBuf {
        self.layout.data(&name(replica))
    }

    fn backup(&self, replica: usize) -> PathBuf {
        self.data(replica).with_extension("old")
    }

    /// The replicas' own port, as the operator reaches it.
    pub fn peers(&self) -> Peers {
        let operator =
            tollgate_wire::read_key(&Founding::operator_path(self.layout.dir())).unwrap();
        Peers::dial_as(&self.cluster(), &self.secrets(0), &operator).unwrap()
    }

    pub fn secrets(&self, replica: usize) -> ReplicaSecrets {
        ReplicaSecrets::read(&Founding::replica_path(self.layout.dir(), replica as u64)).unwrap()
    }

    pub fn operate(&self, arguments: &[&str]) -> Result<Value, String> {
        operate(self.layout.dir(), arguments)
    }
}

impl Drop for Judges {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.supervisor.nodes() {
                let log = fs::read_to_string(self.supervisor.log(&node.name)).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                eprintln!("{}:\n{}", node.name, lines[lines.len().saturating_sub(20)..].join("\n"));
            }
        }
    }
}

/// The status code and the body.
pub fn get(address: &str, path: &str) -> Option<(u16, String)> {
    let request = ureq::get(format!("http://{address}{path}")).config().proxy(None);
    let request = request.http_status_as_error(false).timeout_global(Some(Duration::from_secs(5)));
    let mut response = request.build().call().ok()?;
    Some((response.status().as_u16(), response.body_mut().read_to_string().ok()?))
}

/// Runs `tollgate operator`, for its report or its complaint.
pub fn operate(dir: &Path, arguments: &[&str]) -> Result<Value, String> {
    let mut command = Command::new(PROGRAM);
    command.env("TOLLGATE_CACHE", dir.join("cache"));
    let output =
        command.args(["--json", "operator", "--dir"]).arg(dir).args(arguments).output().unwrap();
    if output.status.success() {
        Ok(serde_json::from_slice(&output.stdout).unwrap())
    } else {
        Err(String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
    }
}

fn copy(from: &Path, to: &Path) {
    if to.exists() {
        fs::remove_dir_all(to).unwrap();
    }
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}
