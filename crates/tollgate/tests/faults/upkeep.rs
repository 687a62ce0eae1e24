//! Planned work on a judge that is in use: hand-overs, restarts, backups.

use std::fs;

use tollgate_client::Client;
use tollgate_protocol::Identity;
use tollgate_protocol::{AnswerRef, Credits, Decision, PartyKey};
use tollgate_wire::Founding;

use crate::judges::{ALL, Disk, Judges};
use crate::traffic::Traffic;
use crate::{patiently, until};

fn term(judges: &Judges, replica: usize) -> u64 {
    judges.status(replica).unwrap()["term"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_lead_goes_to_each_replica_in_turn_and_nothing_is_lost() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    let [first, rest @ ..] = judges.by_rank(ALL).await;
    for heir in rest.into_iter().chain([first]) {
        judges.operate(&["wait"]).unwrap();
        let report = judges.operate(&["hand-over", "--to", &heir.to_string()]).unwrap();
        assert_eq!(report["leader"], heir);
        traffic.flows().await;
    }
    assert_ne!(judges.operate(&["hand-over"]).unwrap()["leader"], first);
    traffic.audit(&mut judges, &ALL).await;
}

/// With one replica dead, two that restart together cannot find out what they have forgotten.
/// The leader then has no quorum, but Raft has it leading until someone else is elected.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_lead_never_goes_to_a_replica_that_is_down_or_rejoining() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    let [leader, _, forgetful, other, dead] = judges.by_rank(ALL).await;
    judges.kill(&[dead]);
    let refusal = judges.operate(&["hand-over", "--to", &dead.to_string()]).unwrap_err();
    assert!(refusal.contains("the leader stays"), "{refusal}");
    assert!(judges.operate(&["wait", "--timeout", "300ms"]).unwrap_err().contains("stop none"));
    traffic.flows().await;

    judges.kill(&[forgetful, other]);
    [forgetful, other].into_iter().for_each(|replica| judges.boot(replica, Disk::Empty));
    judges.stuck(forgetful).await;
    let peers = judges.peers();
    assert!(peers.hand_over(leader as u64, Some(forgetful as u64)).await.is_err());
    assert_eq!(term(&judges, forgetful), 0, "it must not have campaigned");

    judges.boot(dead, Disk::Intact);
    traffic.audit(&mut judges, &ALL).await;
}

/// Always the leader, which is the worst order for a rolling restart.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_is_asked_to_stop_has_a_successor_before_it_ends() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    for _ in ALL {
        judges.operate(&["wait"]).unwrap();
        let [leader, ..] = judges.by_rank(ALL).await;
        let handovers = |judges: &Judges| judges.log(leader).matches("handed over").count();
        let before = handovers(&judges);
        judges.stop(leader).await;
        assert_eq!(handovers(&judges), before + 1);
        traffic.flows().await;
        judges.boot(leader, Disk::Intact);
    }
    traffic.audit(&mut judges, &ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_judge_has_all_that_was_acknowledged_before_the_backup_and_nothing_after() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    let path = judges.layout.dir().join("backup");
    let (file, data) = (path.display().to_string(), judges.data(3).display().to_string());
    let kept = traffic.history().answers.clone();
    judges.operate(&["backup", &file]).unwrap();
    traffic.flows().await;
    let lost = traffic.newest();
    let restore = ["restore", &file, "--data", &data];
    assert!(judges.operate(&restore).unwrap_err().contains("a replica is running"));
    traffic.audit(&mut judges, &ALL).await;

    let last_term = term(&judges, 0);
    judges.kill(&ALL);
    assert!(judges.operate(&restore).unwrap_err().contains("not empty"));
    let whole = fs::read(&path).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;
    for damaged in [&flipped[..], &whole[..whole.len() - 1]] {
        fs::remove_dir_all(&data).unwrap();
        fs::write(&path, damaged).unwrap();
        assert!(judges.operate(&restore).unwrap_err().contains("damaged"));
    }
    fs::remove_dir_all(&data).unwrap();
    fs::write(&path, whole).unwrap();
    judges.operate(&restore).unwrap();
    for replica in ALL {
        judges.boot(replica, if replica == 3 { Disk::Intact } else { Disk::Empty });
    }

    judges.operate(&["wait", "--timeout", "60s"]).unwrap();
    assert!(term(&judges, 0) > last_term);
    let client = Client::connect(&judges.cluster());
    let read = async |id| patiently("a read", client.answer(AnswerRef::Id(id))).await;
    for told in kept.values() {
        assert_eq!(read(told.receipt.id).await.unwrap().receipt, told.receipt);
    }
    assert!(read(lost).await.is_none());
    Traffic::start(&judges).await.flows().await;
    judges.operate(&["hashes"]).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_replica_starts_on_a_failed_restore_or_goes_on_with_a_disk_from_before_one() {
    let mut judges = Judges::start().await;
    let path = judges.layout.dir().join("backup");
    let (file, data) = (path.display().to_string(), judges.data(0).display().to_string());
    judges.operate(&["backup", &file]).unwrap();
    Traffic::start(&judges).await.flows().await;
    judges.kill(&ALL);
    judges.copy_disk(4);

    let (whole, restore) = (fs::read(&path).unwrap(), ["restore", &file, "--data", &data]);
    fs::remove_dir_all(&data).unwrap();
    for length in [0, whole.len() - 1] {
        fs::write(&path, &whole[..length]).unwrap();
        assert!(judges.operate(&restore).unwrap_err().contains("damaged"));
        judges.boot(0, Disk::Intact);
        assert!(judges.last_words(0).await.contains("has not finished"));
    }
    fs::write(&path, whole).unwrap();
    judges.operate(&restore).unwrap();
    for replica in ALL {
        judges.boot(replica, if replica == 0 { Disk::Intact } else { Disk::Empty });
    }
    judges.operate(&["wait"]).unwrap();
    judges.serving(&ALL).await;

    judges.boot(4, Disk::Old);
    assert!(judges.last_words(4).await.contains("from before a restore"));
    judges.boot(4, Disk::Empty);
    judges.serving(&ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_leaves_alone_a_disk_in_a_format_that_it_does_not_know() {
    let mut judges = Judges::start().await;
    judges.kill(&[0]);
    fs::write(judges.data(0).join("format-999"), "").unwrap();
    judges.boot(0, Disk::Intact);
    assert!(judges.last_words(0).await.contains("run the release that wrote it"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_disk_whose_state_is_gone_does_not_pass_for_an_empty_judge() {
    let mut judges = Judges::start().await;
    let file = judges.layout.dir().join("backup").display().to_string();
    judges.operate(&["backup", &file]).unwrap();
    judges.kill(&ALL);
    let data = judges.data(0);
    fs::remove_dir_all(&data).unwrap();
    judges.operate(&["restore", &file, "--data", &data.display().to_string()]).unwrap();
    fs::remove_dir_all(data.join("state")).unwrap();
    for _ in 0..2 {
        judges.boot(0, Disk::Intact);
        assert!(judges.last_words(0).await.contains("its state is gone"));
    }
}

/// With no mark, five replicas would found an empty judge.
#[test]
fn a_restore_that_finds_no_cluster_file_leaves_its_mark() {
    let root = tempfile::tempdir().unwrap();
    let mut restore = std::process::Command::new(env!("CARGO_BIN_EXE_tollgate"));
    restore.args(["operator", "--dir", "mistyped", "restore", "backup", "--data", "data"]);
    assert!(!restore.current_dir(&root).output().unwrap().status.success());
    assert!(root.path().join("data/restore-unfinished").exists());
}

/// An operator who was told to start all five without it would have nothing left.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_cannot_run_its_state_says_to_keep_it() {
    let mut judges = Judges::start().await;
    judges.kill(&ALL);
    let mut edited = judges.cluster();
    edited.genesis.settings.allowance_ms += 1;
    // Only an older cluster's authority says nothing of the genesis, and so lets this file be read.
    edited.authority = rcgen::generate_simple_self_signed([]).unwrap().cert.pem();
    edited.write(&Founding::cluster_path(judges.layout.dir())).unwrap();
    judges.boot(0, Disk::Intact);
    let advice = judges.last_words(0).await;
    assert!(advice.contains("other settings") && advice.contains("Keep the directory"), "{advice}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "prints timings, and asserts none"]
async fn how_long_receipts_pause_when_a_leader_is_stopped_or_killed() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    for how in ["stopped", "killed"].repeat(8) {
        judges.operate(&["wait"]).unwrap();
        let ([leader, ..], start) = (judges.by_rank(ALL).await, std::time::Instant::now());
        match how {
            "stopped" => judges.stop(leader).await,
            _ => judges.kill(&[leader]),
        }
        traffic.flows().await;
        println!("{how}: {:.0?}", traffic.history().longest_outage(start));
        judges.boot(leader, Disk::Intact);
    }
    traffic.audit(&mut judges, &ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sigterm_ends_a_replica_whose_disk_hangs() {
    // A replica reads its cluster file twice a second. A pipe in its place makes that read hang.
    let folder = tempfile::tempdir().unwrap();
    let [file, pipe] = ["cluster.toml", "pipe"].map(|name| folder.path().join(name));
    let mut judges = Judges::start_with(|replica, mut node| {
        if replica == 0 {
            let path = node.argv.iter_mut().find(|it| it.ends_with("cluster.toml")).unwrap();
            fs::copy(&*path, &file).unwrap();
            *path = file.display().to_string();
        }
        node
    })
    .await;
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    fs::rename(pipe, &file).unwrap();
    // This opens only once the replica has begun to read.
    let opening = tokio::task::spawn_blocking(|| fs::File::options().write(true).open(file));
    let _writer = patiently("the replica to read the pipe", opening).await.unwrap().unwrap();
    judges.stop(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_lets_no_reader_or_auditor_back_in_that_the_operator_has_removed() {
    let mut judges = Judges::start().await;
    let [removed, readmitted] = [1, 2].map(|seed| Identity::from_secret([seed; 32]).key());
    let names = [removed, readmitted].map(|key| key.to_string());
    for key in &names {
        judges.operate(&["issue", key, "--total=1"]).unwrap();
        judges.operate(&["permit", key]).unwrap();
    }
    let file = judges.layout.dir().join("backup").display().to_string();
    judges.operate(&["backup", &file]).unwrap();
    for key in &names {
        judges.operate(&["admit", key, "--remove"]).unwrap();
        judges.operate(&["permit", key, "--deny"]).unwrap();
    }
    judges.operate(&["permit", &names[1]]).unwrap();

    judges.kill(&ALL);
    ALL.into_iter().for_each(|replica| fs::remove_dir_all(judges.data(replica)).unwrap());
    judges.operate(&["restore", &file, "--data", &judges.data(0).display().to_string()]).unwrap();
    ALL.into_iter().for_each(|replica| judges.boot(replica, Disk::Intact));
    judges.operate(&["wait", "--reopen"]).unwrap();
    let client = Client::connect(&judges.cluster());
    for (key, is_allowed) in [(removed, false), (readmitted, true)] {
        assert_eq!(client.access(key).await.reads_all(), is_allowed);
        assert_eq!(client.account(key).await.unwrap().permit.unwrap().is_granted, is_allowed);
    }
}

/// A key loses its rights after a backup, by a command that leaves no trace here. An earlier release or another
/// copy of the directory does so. Gives the key and the backup.
async fn remove_elsewhere(judges: &Judges) -> (PartyKey, String) {
    let key = Identity::from_secret([1; 32]).key();
    judges.operate(&["admit", &key.to_string()]).unwrap();
    judges.operate(&["issuer", &key.to_string(), "--cap=9"]).unwrap();
    let file = judges.layout.dir().join("backup").display().to_string();
    judges.operate(&["backup", &file]).unwrap();
    let operator = tollgate_wire::read_key(&Founding::operator_path(judges.layout.dir())).unwrap();
    let operator = Client::connect(&judges.cluster()).party(operator);
    operator.admit(key, false).await.unwrap();
    operator.decide(Decision::Appoint { key, cap: Credits::ZERO }).await.unwrap();
    (key, file)
}

async fn assert_has_no_rights(judges: &Judges, key: PartyKey) {
    let client = Client::connect(&judges.cluster());
    assert!(!client.access(key).await.reads_all(), "a removed reader reads again");
    let charter = client.charter().await;
    assert_eq!((charter.is_closed, charter.issuer(key).unwrap().cap), (false, Credits::ZERO));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_that_was_made_elsewhere_outlasts_a_restore_once_wait_has_run() {
    let mut judges = Judges::start().await;
    let (key, file) = remove_elsewhere(&judges).await;
    judges.operate(&["wait"]).unwrap();
    restore(&mut judges, &file).unwrap();
    assert_has_no_rights(&judges, key).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_market_stays_closed_until_the_operator_has_seen_who_would_read_and_issue() {
    let mut judges = Judges::start().await;
    let (key, file) = remove_elsewhere(&judges).await;
    let name = key.to_string();
    let said = restore(&mut judges, &file).unwrap_err();
    assert!(said.contains(&format!("reader  {key}\nissuer  {key}")), "{said}");
    judges.operate(&["admit", &name, "--remove"]).unwrap();
    assert!(judges.operate(&["reopen"]).unwrap_err().contains("still closed"));
    judges.operate(&["issuer", &name, "--revoke"]).unwrap();
    judges.operate(&["reopen"]).unwrap();
    assert_has_no_rights(&judges, key).await;

    restore(&mut judges, &file).unwrap();
    assert_has_no_rights(&judges, key).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wait_fails_on_a_closed_market_without_the_operators_key_too() {
    let mut judges = Judges::start().await;
    let (_, file) = remove_elsewhere(&judges).await;
    restore(&mut judges, &file).unwrap_err();
    let host = tempfile::tempdir().unwrap();
    let [ours, theirs] = [judges.layout.dir(), host.path()].map(|it| it.join("cluster.toml"));
    fs::copy(ours, theirs).unwrap();
    let wait = || crate::judges::operate(host.path(), &["wait"]);
    let said = wait().unwrap_err();
    assert!(said.contains("the market is closed"), "{said}");
    judges.operate(&["reopen", "--confirm"]).unwrap();
    wait().unwrap();
}

/// Gives the outcome of the `wait` that ends it.
fn restore(judges: &mut Judges, file: &str) -> Result<serde_json::Value, String> {
    judges.kill(&ALL);
    ALL.into_iter().for_each(|replica| fs::remove_dir_all(judges.data(replica)).unwrap());
    judges.operate(&["restore", file, "--data", &judges.data(0).display().to_string()]).unwrap();
    ALL.into_iter().for_each(|replica| judges.boot(replica, Disk::Intact));
    judges.operate(&["wait"])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_between_two_restores_outranks_the_admission_in_the_newer_backup() {
    let mut judges = Judges::start().await;
    let key = Identity::from_secret([1; 32]).key();
    let [older, newer] =
        ["older", "newer"].map(|name| judges.layout.dir().join(name).display().to_string());
    judges.operate(&["backup", &older]).unwrap();
    judges.operate(&["admit", &key.to_string()]).unwrap();
    judges.operate(&["backup", &newer]).unwrap();
    restore(&mut judges, &older).unwrap();
    judges.operate(&["admit", &key.to_string(), "--remove"]).unwrap();
    restore(&mut judges, &newer).unwrap();
    assert!(!Client::connect(&judges.cluster()).access(key).await.reads_all());
}

/// A vouch is refused if a peer misses its roll call.
async fn vouch(judges: &Judges, replica: &str) {
    until("a vouch", async || match judges.operate(&["vouch", replica, "--accept-loss"]) {
        Err(refusal) if refusal.contains("fewer than three replicas answer") => None,
        vouched => Some(vouched.unwrap()),
    })
    .await;
}

/// Three replicas come back on images from before a removal, and the first two are vouched for. Then come the
/// `last_steps`. Says whether the key is admitted after those, and whether the market is closed.
async fn after_vouches(last_steps: impl AsyncFnOnce(&mut Judges)) -> (bool, bool) {
    let mut judges = Judges::start().await;
    let key = Identity::from_secret([1; 32]).key();
    judges.operate(&["admit", &key.to_string()]).unwrap();
    let old = [0, 1, 2];
    judges.back_up(&old).await;
    judges.operate(&["admit", &key.to_string(), "--remove"]).unwrap();

    judges.kill(&ALL);
    old.into_iter().for_each(|replica| judges.boot(replica, Disk::Old));
    for replica in old {
        judges.stuck(replica).await;
        // Until the three have reached one another, each says that no vouch can help.
        until("a replica to advise a vouch", async || {
            judges.status(replica)?["waiting_because"]
                .as_str()?
                .contains("gone for good")
                .then_some(())
        })
        .await;
    }
    for replica in ["0", "1"] {
        vouch(&judges, replica).await;
    }
    last_steps(&mut judges).await;
    let client = Client::connect(&judges.cluster());
    let access = patiently("a read", client.access(key)).await;
    (access.reads_all(), client.charter().await.is_closed)
}

async fn replace_the_lost_replicas(judges: &mut Judges) {
    [3, 4].into_iter().for_each(|replica| judges.boot(replica, Disk::Empty));
    judges.serving(&ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_vouch_for_old_images_lets_no_removed_reader_back_in() {
    let outcome = after_vouches(async |judges| {
        vouch(judges, "2").await;
    });
    assert_eq!(outcome.await, (false, false));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_last_vouch_that_is_no_longer_needed_still_repeats_removals() {
    let outcome = after_vouches(async |judges| {
        replace_the_lost_replicas(judges).await;
        judges.operate(&["vouch", "2", "--accept-loss"]).unwrap_err();
    });
    assert_eq!(outcome.await, (false, false));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_market_that_serves_again_with_no_last_vouch_is_closed_to_the_reader_that_it_admits() {
    assert_eq!(after_vouches(replace_the_lost_replicas).await, (true, true));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_lacks_tokens_replaces_none_that_has_them() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    traffic.flows().await;
    traffic.audit(&mut judges, &ALL).await;
    let [whole, other] =
        ["whole", "other"].map(|name| judges.layout.dir().join(name).display().to_string());
    judges.operate(&["backup", &whole]).unwrap();
    let saved = fs::read(&whole).unwrap();

    judges.kill(&ALL);
    for replica in ALL {
        fs::remove_dir_all(judges.data(replica).join("payloads")).unwrap();
        judges.boot(replica, Disk::Intact);
    }
    judges.by_rank(ALL).await;
    assert!(judges.operate(&["backup", &whole]).unwrap_err().contains("their only copy"));
    assert!(fs::read(&whole).unwrap() == saved);
    for _ in 0..2 {
        assert_ne!(judges.operate(&["backup", &other]).unwrap()["lost_payloads"], 0);
    }
}
