//! A log that cannot be written costs its lines, and nothing else.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;

use crate::local::{Local, eventually, get, signal, tollgate};
use crate::restores::{back_up, restore};

/// Killed if the test fails.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

impl Process {
    fn succeeds(mut self) -> bool {
        eventually("it has ended", || self.0.try_wait().unwrap()).success()
    }
}

fn full_disk() -> Stdio {
    File::options().write(true).open("/dev/full").unwrap().into()
}

/// A log with no room left, and its reader.
fn stalled_reader() -> (Stdio, UnixStream) {
    let (mut log, reader) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    (OwnedFd::from(log).into(), reader)
}

fn restart_watcher(local: &mut Local, log: Stdio) -> Process {
    local.kill("watcher-0");
    let node = local.node("watcher-0");
    let mut command = Command::new(&node.argv[0]);
    let mut watcher = Process(command.args(&node.argv[1..]).stderr(log).spawn().unwrap());
    eventually("it is ready", || {
        assert_eq!(watcher.0.try_wait().unwrap(), None);
        get(&format!("{}/readyz", node.http)).filter(|(status, _)| *status == 200)
    });
    watcher
}

fn a_watcher_catches_a_lie_and_ends_well(log: Stdio) {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--cheaters 1 --challenge-window 10m");
    let watcher = restart_watcher(&mut local, log);
    assert_eq!(local.settled(&local.buy("cheater-0"))["status"], "overturned");
    signal(watcher.0.id(), Signal::TERM);
    assert!(watcher.succeeds());
}

#[test]
fn a_watcher_whose_log_is_on_a_full_disk_catches_a_lie() {
    a_watcher_catches_a_lie_and_ends_well(full_disk());
}

#[test]
fn a_watcher_whose_log_is_no_longer_read_catches_a_lie() {
    let (log, _reader) = stalled_reader();
    a_watcher_catches_a_lie_and_ends_well(log);
}

#[test]
fn a_challenger_by_hand_whose_log_fails_catches_a_lie() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--cheaters 1 --watchers 0 --challenge-window 10m");
    let (stalled, _reader) = stalled_reader();
    for log in [full_disk(), stalled] {
        let id = local.buy("cheater-0");
        let mut verify = tollgate(local.dir, &format!("verify {id} --challenge"));
        assert!(Process(verify.stdout(Stdio::null()).stderr(log).spawn().unwrap()).succeeds());
        assert_eq!(local.settled(&id)["status"], "overturned");
    }
}

/// A watcher voids its bookmark just before it waits for its log, and starts again.
#[test]
fn a_stop_is_not_lost_while_a_restart_at_a_restore_waits_for_a_stalled_log() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "");
    let (backup, (log, _reader)) = (back_up(&local), stalled_reader());
    let watcher = restart_watcher(&mut local, log);
    let (data, id) = (local.node("watcher-0").data.clone(), watcher.0.id());
    let stopping = std::thread::spawn(move || {
        eventually("its bookmark is void", || {
            let mut files = data.read_dir().ok()?.flatten();
            files.find(|file| file.path().extension().is_some_and(|it| it == "void"))
        });
        signal(id, Signal::TERM);
    });
    restore(&mut local, &backup);
    stopping.join().unwrap();
    assert!(watcher.succeeds());
}
