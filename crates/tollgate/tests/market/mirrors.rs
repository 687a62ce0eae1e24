//! Mirrors of real replicas, which nobody has altered.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use rustix::fs::{FlockOperation, fcntl_lock};
use serde_json::Value;
use tollgate_devnet::Ports;

use crate::local::{Local, eventually, get, tollgate};
use crate::monitoring::level;

pub const MIRROR: &str = "mirror-0";

pub fn status(local: &Local, node: &str) -> Option<Value> {
    serde_json::from_str(&get(&format!("{}/v1/status", local.node(node).http))?.1).ok()
}

/// Waits until `mirror` has verified all that the judge has done so far, and has found nothing wrong.
pub fn catch_up(local: &Local, mirror: &str) -> Value {
    // A follower may lag. It denies an answer only once it has applied all that has been acknowledged.
    let unknown = format!("{}/v1/answers/{}", local.node("judge-4").http, "0".repeat(64));
    eventually("a replica has caught up", || get(&unknown).filter(|(status, _)| *status == 404));
    let applied = eventually("a replica answers", || status(local, "judge-4")?["applied"].as_u64());
    eventually("the mirror has caught up", || {
        let status = status(local, mirror)?;
        assert_eq!(status["deviation"], Value::Null);
        (status["verified"].as_u64() >= Some(applied)).then_some(status)
    })
}

pub fn relay(local: &Local) -> String {
    let mut argv = local.node(MIRROR).argv.iter().skip_while(|word| *word != "--relay");
    format!("http://{}", argv.nth(1).unwrap())
}

/// As an image of the file system would, this leaves a replica no way to tell that it has a copy.
pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").arg(from.join(".")).arg(to).status().unwrap().success());
    let forgetting = Command::new("find").arg(to).args(["-name", "born-*", "-delete"]).status();
    assert!(forgetting.unwrap().success());
}

/// Starts the mirror again without waiting for it to be ready, which it may never be.
pub fn start_mirror(local: &mut Local, more: &[&str]) {
    let mut node = local.node(MIRROR).clone();
    node.argv.extend(more.iter().map(|&word| word.to_owned()));
    local.restarted.start(node).unwrap();
}

/// Waits for the mirror to stop, and has `tollgate verify` check its evidence with only the cluster file.
fn assert_stops_at_a_fork(local: &Local) {
    let status =
        eventually("the mirror stops", || status(local, MIRROR).filter(|it| it["stopped"] == true));
    assert_eq!(get(&format!("{}/readyz", local.node(MIRROR).http)).unwrap().0, 503);
    assert!(level(local, MIRROR, "mirror_deviants") >= 3.0);

    let (deviation, elsewhere) = (&status["deviation"], tempfile::tempdir().unwrap());
    fs::copy(local.dir.join("cluster.toml"), elsewhere.path().join("cluster.toml")).unwrap();
    let evidence = local.node(MIRROR).data.join(deviation["evidence"].as_str().unwrap());
    let verify =
        |file: &Path| tollgate(elsewhere.path(), "verify --json").arg(file).output().unwrap();
    let finding: Value = serde_json::from_slice(&verify(&evidence).stdout).unwrap();
    assert_eq!((&finding["kind"], &finding["at_fault"]), (&"fork".into(), &deviation["at_fault"]));

    let (mut bytes, doctored) = (fs::read(evidence).unwrap(), elsewhere.path().join("doctored"));
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&doctored, bytes).unwrap();
    assert!(!verify(&doctored).status.success());
}

#[test]
fn a_watcher_catches_a_cheater_through_two_mirrors_whatever_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--cheaters 1 --challenge-window 10m");
    let mut ports = Ports::starting_at(0).unwrap();
    let (http, second_relay) = (ports.take().unwrap(), ports.take().unwrap());
    let mut second = local.node(MIRROR).clone().flag("upstream", relay(&local));
    second.name = "mirror-1".to_owned();
    second.http = format!("http://{http}");
    second.change_flag("data", dir.path().join("second").display());
    second.change_flag("http", http);
    second.change_flag("relay", second_relay);
    local.roster.nodes.push(second.clone());
    local.restarted.start(second).unwrap();
    local.restarted.wait_ready(Duration::from_secs(300)).unwrap();
    local.kill("watcher-0");
    local.restart("watcher-0", &["--mirror", &format!("http://{second_relay}")]);
    eventually("it uses the mirror", || {
        (level(&local, "watcher-0", "mirror_in_use") == 1.0).then_some(())
    });

    for victim in [MIRROR, "judge-0", MIRROR, "judge-1"] {
        let id = local.buy("cheater-0");
        local.kill(victim);
        local.restart(victim, &[]);
        assert_eq!(local.settled(&id)["status"], "overturned");
    }
    assert_eq!(level(&local, "watcher-0", "mirror_departures_total"), 0.0);
    for mirror in [MIRROR, "mirror-1"] {
        assert_eq!(catch_up(&local, mirror)["skipped"], 0);
    }
}

/// The test holds the locks that a reader has if it is paused as it opens the archive.
#[test]
fn a_mirror_waits_at_its_start_for_whoever_has_locked_its_archive() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    let readiness = format!("{}/readyz", local.node(MIRROR).http);
    for file in ["archive.sqlite", "archive.sqlite-shm"] {
        local.kill(MIRROR);
        let locked = fs::File::options().write(true).open(local.node(MIRROR).data.join(file));
        let locked = locked.unwrap();
        eventually("the lock is free", || {
            fcntl_lock(&locked, FlockOperation::NonBlockingLockExclusive).ok()
        });
        start_mirror(&mut local, &[]);
        eventually("the mirror says why it waits", || {
            let log = fs::read_to_string(local.restarted.log(MIRROR)).unwrap();
            assert!(!log.contains("error: cannot use"), "{log}");
            get(&readiness).filter(|(_, why)| why.contains("has locked the archive"))
        });
        drop(locked);
        catch_up(&local, MIRROR);
    }
}

/// A market whose replicas have all gone back to old disks, after the mirror has verified a later sale.
pub fn roll_back_all_replicas(dir: &Path) -> Local<'_> {
    let old = tempfile::tempdir().unwrap();
    drop(Local::up(dir, "--watchers 0"));
    copy(&dir.join("data"), old.path());
    let mut local = Local::up(dir, "");
    local.buy("server-0");
    catch_up(&local, MIRROR);

    let replicas = (0..5).map(|replica| format!("judge-{replica}"));
    for name in replicas.clone() {
        local.wipe(&name);
        copy(&old.path().join(&name), &local.node(&name).data);
    }
    for name in replicas {
        local.restarted.start(local.node(&name).clone()).unwrap();
    }
    local
}

#[test]
fn five_replicas_that_go_back_to_old_disks_are_caught() {
    let dir = tempfile::tempdir().unwrap();
    assert_stops_at_a_fork(&roll_back_all_replicas(dir.path()));
}

#[test]
fn a_judge_that_shows_two_mirrors_two_logs_is_caught_when_they_meet() {
    let (dir, twin) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    drop(Local::up(dir.path(), "--servers 0 --watchers 0"));
    copy(dir.path(), twin.path());
    let (mut local, other) = (Local::up(dir.path(), ""), Local::up(twin.path(), ""));
    catch_up(&local, MIRROR);
    catch_up(&other, MIRROR);
    local.kill(MIRROR);
    start_mirror(&mut local, &["--upstream", &relay(&other)]);
    assert_stops_at_a_fork(&local);
}
