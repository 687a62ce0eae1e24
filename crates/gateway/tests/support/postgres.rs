//! A PostgreSQL server for one test.

use std::io::Write;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::net::TcpSocket;

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

pub struct PostgresServer {
    programs: PathBuf,
    pub home: TempDir,
    pub port: u16,
    /// Bound and never listening. PostgreSQL can bind beside it, and the kernel gives the port to nobody else.
    _reservation: TcpSocket,
    process: Option<Child>,
}

impl PostgresServer {
    /// Starts one with no books. None if PostgreSQL is not installed, and the test is then skipped, except in CI.
    pub fn start() -> Option<Self> {
        let on_path = Vec::from_iter(std::env::split_paths(&std::env::var_os("PATH")?));
        let of_debian = Path::new("/usr/lib/postgresql").read_dir().into_iter().flatten().flatten();
        let mut folders = on_path.into_iter().chain(of_debian.map(|it| it.path().join("bin")));
        let Some(programs) = folders.find(|it| it.join("initdb").exists()) else {
            assert!(std::env::var_os("CI").is_none(), "PostgreSQL is not installed");
            // Past the test harness, which would swallow `eprintln!`.
            std::io::stderr().write_all(b"SKIPPED: PostgreSQL is not installed\n").unwrap();
            return None;
        };
        let home = tempfile::tempdir().unwrap();
        if rustix::process::geteuid().is_root() {
            chown(&home, Some(NOBODY), Some(NOBODY)).unwrap();
        }
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let port = socket.local_addr().unwrap().port();
        let mut server = Self { programs, home, port, _reservation: socket, process: None };
        let made = server
            .command("initdb -D data -U tollgate -A trust -E UTF8 --locale C --no-sync")
            .output()
            .unwrap();
        assert!(made.status.success(), "{made:?}");
        server.run("");
        Some(server)
    }

    pub fn url(&self) -> String {
        format!("postgresql://tollgate@localhost:{}/postgres", self.port)
    }

    /// Starts it again with these `options`, and waits until it takes connections.
    pub fn run(&mut self, options: &str) {
        let port = self.port;
        let mut server =
            self.command(&format!("postgres -D data -h 127.0.0.1 -p {port} -k . {options}"));
        let mut process = server.stderr(Stdio::null()).spawn().unwrap();
        let began = Instant::now();
        let mut probe = self.command(&format!("pg_isready -q -U tollgate -h 127.0.0.1 -p {port}"));
        while !probe.status().unwrap().success() {
            assert!(process.try_wait().unwrap().is_none() && began.elapsed().as_secs() < 300);
            std::thread::sleep(Duration::from_millis(20));
        }
        self.process = Some(process);
    }

    /// Ends it at once, so that it loses what it has not flushed.
    pub fn crash(&mut self) {
        if let Some(mut process) = self.process.take() {
            kill_process(Pid::from_child(&process), Signal::QUIT).unwrap();
            process.wait().unwrap();
        }
    }

    /// One of its programs or the system's, as the account that owns its files.
    pub fn command(&self, line: &str) -> Command {
        let mut words = line.split_whitespace();
        let name = words.next().unwrap();
        let own = self.programs.join(name);
        let mut command = Command::new(if own.exists() { own } else { name.into() });
        let owner = self.home.path().metadata().unwrap();
        command.args(words).current_dir(&self.home).uid(owner.uid()).gid(owner.gid());
        command
    }
}

impl Drop for PostgresServer {
    fn drop(&mut self) {
        self.crash();
    }
}
