//! The files of earlier releases, converted with no old binary and no running judge.

mod converted;
#[path = "../fixtures/mod.rs"]
mod fixtures;

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use tollgate_judge_state::Position;
use tollgate_judge_state::host::{LogDisk, StateDisk};
use tollgate_judge_state::store::{FileLog, FileState, claim_directory};
use tollgate_protocol::{
    AnswerRef, AnswerView, Credits, LogTime, Query, Reply, ReportView, Status,
};
use tollgate_rules::{MemoryStore, Rules};
use tollgate_upgrade::{Conversion, Replica, Report, Upgrade};
use tollgate_wire::{Cluster, Founding};

use self::converted::{converted_rules, genesis};
use self::fixtures::Fixture;

const RELEASES: [&str; 5] = ["36a35853", "89623a48", "630d404a", "4071d756", "b373414"];
const RELEASES_WITHOUT_REPORTS: [&str; 2] = ["4071d756", "b373414"];
const LAST_FOUR_RELEASES: [&str; 4] = ["36a35853", "89623a48", "630d404a", "4071d756"];
const LAST_RELEASE: &str = RELEASES[0];
const NODES: [&str; 6] = ["judge-0", "judge-1", "judge-2", "judge-3", "judge-4", "mirror-0"];

fn answer(rules: &Rules<MemoryStore>, id: &serde_json::Value) -> AnswerView {
    let answer = AnswerRef::Id(id.as_str().unwrap().parse().unwrap());
    match rules.query(&Query::Answer { answer, games_from: 0 }) {
        Reply::Answer(Some(view)) => view,
        other => panic!("{other:?}"),
    }
}

fn assert_money_adds_up(rules: &Rules<MemoryStore>) {
    let Reply::Overview(overview) = rules.query(&Query::Overview) else { panic!() };
    let held = rules.account_holders().fold(Credits::ZERO, |sum, key| {
        let Reply::Account(Some(account)) = rules.query(&Query::Account(key)) else { panic!() };
        let funds = account.funds;
        sum + funds.balance + funds.escrowed + funds.stake + funds.locked
    });
    assert!(held > Credits::ZERO);
    assert_eq!(held + overview.burned, overview.issued);
}

fn upgrade(fixture: &Fixture, backup: &str) -> Result<Option<Report>, String> {
    let upgrade = Upgrade::of_local_market(&fixture.path("market")).unwrap();
    // Every fixture is a copy.
    let upgrade = upgrade.accept_loss();
    upgrade.run(None, Some(&fixture.path(backup))).map_err(|error| format!("{error:#}"))
}

fn upgrade_host(fixture: &Fixture, node: &str, id: Option<u64>) -> Result<Option<Report>, String> {
    let (dir, data) = (fixture.path("market"), fixture.path("market/data").join(node));
    let secrets = |id| Founding::replica_path(&dir, id);
    let replica = id.map(|id| Replica { id, secrets: secrets(id), data: data.clone(), bind: None });
    let upgrade = Upgrade::of_host(&dir, &data, replica).unwrap();
    upgrade.run(None, Some(&fixture.path("last.backup"))).map_err(|error| format!("{error:#}"))
}

/// A child writes it. A file that this process has had open for writing may be busy while another test forks.
fn old_binary(fixture: &Fixture, script: &str) -> PathBuf {
    let [source, binary] = ["old.sh", "old"].map(|name| fixture.path(name));
    fs::write(&source, format!("#!/bin/sh\n{script}\n")).unwrap();
    assert!(Command::new("install").args([&source, &binary]).status().unwrap().success());
    binary
}

fn change_log(data: &Path, change: impl FnOnce(&FileLog) -> std::io::Result<()>) {
    let log = FileLog::open(&data.join("log")).unwrap();
    change(&log).unwrap();
    let (flushed, flush) = std::sync::mpsc::channel();
    log.flush(Box::new(move |result| flushed.send(result).unwrap())).unwrap();
    flush.recv().unwrap().unwrap();
}

fn assert_all_old(fixture: &Fixture) {
    for node in NODES {
        let refusal = claim_directory(&fixture.path("market/data").join(node)).unwrap_err();
        assert!(refusal.to_string().contains("run `tollgate upgrade` first"), "{refusal}");
    }
}

fn digest(data: &Path) -> u64 {
    claim_directory(data).unwrap();
    FileState::open(&data.join("state")).unwrap().digest().unwrap()
}

#[test]
fn every_answer_game_audit_and_credit_of_a_release_is_in_its_converted_backup() {
    for fixture in RELEASES.map(Fixture::unpack) {
        let rules = converted_rules(&fixture, "last.backup");
        for (name, old) in fixture.answers() {
            let new = answer(&rules, &old["id"]);
            assert_eq!(new.status.to_string(), old["status"], "{name}");
            assert_eq!(new.receipt.root.to_string(), old["root"], "{name}");
            assert_eq!(new.receipt.window_closes_at.0, old["window_closes_at_ms"], "{name}");
            let audit = new.audit.map(|it| it.status.to_string());
            assert_eq!(audit.as_deref(), old["audit"]["status"].as_str(), "{name}");
            let old_games = old["games"].as_array().unwrap().iter();
            let old_rounds = Vec::from_iter(old_games.map(|it| it["rounds"].as_u64().unwrap()));
            let rounds = Vec::from_iter(new.games.items.iter().map(|it| u64::from(it.moves / 2)));
            assert_eq!(rounds, old_rounds, "{name}");
        }
        assert_money_adds_up(&rules);
        assert_money_adds_up(&converted_rules(&fixture, "earlier.backup"));
    }
}

#[test]
fn the_fine_for_an_answer_that_was_final_before_the_upgrade_is_locked_until_its_tokens_go() {
    for fixture in ["36a35853", "89623a48"].map(Fixture::unpack) {
        let mut rules = converted_rules(&fixture, "last.backup");
        let views = fixture.answers().map(|(_, old)| answer(&rules, &old["id"]));
        let finals = Vec::from_iter(views.filter(|it| it.status == Status::Final));
        let held = |rules: &Rules<_>| match rules.query(&Query::Account(finals[0].server)) {
            Reply::Account(Some(account)) => account.held_for_refunds,
            other => panic!("{other:?}"),
        };
        let due = finals.iter().map(|it| it.receipt.price + it.collateral.percent(50));
        assert_eq!(held(&rules), due.sum());
        while rules.now().0 < 3 * genesis(&fixture).settings.retention_ms {
            rules.tick(u64::MAX);
        }
        assert_eq!(held(&rules), Credits::ZERO);
    }
}

#[test]
fn a_seat_of_a_release_owes_reports_on_every_open_window_with_its_whole_allowance() {
    for fixture in RELEASES_WITHOUT_REPORTS.map(Fixture::unpack) {
        let rules = converted_rules(&fixture, "last.backup");
        let seats = rules.account_holders().flat_map(|key| {
            let Reply::Account(Some(account)) = rules.query(&Query::Account(key)) else { panic!() };
            account.seats
        });
        let taken = Vec::from_iter(seats.filter(|seat| seat.is_taken));
        assert!(!taken.is_empty());
        let now = rules.now();
        let settings = genesis(&fixture).settings;
        let since = LogTime(now.0 - settings.challenge_window_ms);
        let deadline = now.after(settings.allowance_ms);
        for seat in taken {
            assert_eq!(
                seat.reports,
                Some(ReportView {
                    checked_before: since,
                    answered_before: since,
                    deadline,
                    frontier: since
                })
            );
        }
    }
}

#[test]
fn no_answer_that_is_pending_at_an_upgrade_is_behind_the_frontier() {
    for fixture in RELEASES_WITHOUT_REPORTS.map(Fixture::unpack) {
        let rules = converted_rules(&fixture, "last.backup");
        let Reply::Staffing(staffing) = rules.query(&Query::Staffing) else { panic!() };
        for name in ["pending", "in_play", "unchecked", "audit_owed"] {
            let view = answer(&rules, &fixture.facts["answers"][name]["id"]);
            assert_eq!(view.status, Status::Pending, "{name}");
            assert!(staffing[0].frontier <= view.receipt.claimed_at, "{name}");
        }
    }
}

#[test]
fn log_time_stands_still_for_one_grace_even_across_a_restart() {
    for fixture in LAST_FOUR_RELEASES.map(Fixture::unpack) {
        let genesis = genesis(&fixture);
        let mut rules = converted_rules(&fixture, "last.backup");
        let stopped_at = rules.now();
        for _ in 0..genesis.settings.allowance_ms / 10 - 1 {
            rules.tick(10);
        }
        rules.save();
        let mut rules = Rules::open(rules.store().clone(), &genesis).unwrap();
        assert_eq!(rules.now(), stopped_at);
        rules.tick(13);
        assert_eq!(rules.now(), stopped_at.after(3));
    }
}

#[test]
fn hosts_that_upgrade_apart_get_the_same_state_and_chain() {
    for fixture in RELEASES.map(Fixture::unpack) {
        let ids = [Some(0), Some(1), Some(2), Some(3), Some(4), None];
        let reports = NODES.iter().zip(ids).map(|(node, id)| upgrade_host(&fixture, node, id));
        let chains =
            Vec::from_iter(reports.map(|report| report.unwrap().unwrap().backup.unwrap().chain));
        assert_eq!(chains, vec![chains[0].clone(); 6]);
        let data = fixture.path("market/data");
        let digests = Vec::from_iter(NODES[..5].iter().map(|node| digest(&data.join(node))));
        assert_eq!(digests, [digests[0]; 5]);
        assert!(upgrade(&fixture, "last.backup").unwrap().is_none());
    }
}

#[test]
fn an_old_backup_is_restored_as_the_rows_that_an_upgrade_makes_of_it() {
    for fixture in RELEASES.map(Fixture::unpack) {
        let [file, restored, home] =
            ["last.backup", "restored", "."].map(|name| fixture.path(name));
        let position =
            tollgate_upgrade::restore(&genesis(&fixture), &file, &restored, &home).unwrap();
        let report = upgrade(&fixture, "last.backup").unwrap().unwrap();
        assert_eq!(position.index, report.backup.unwrap().index);
        assert_eq!(digest(&restored), digest(&fixture.path("market/data/judge-0")));
        let list = |dir: &str| std::fs::read(fixture.path(dir).join("earlier-receipts")).unwrap();
        assert_eq!(list("."), list("market"));
        let refusal =
            tollgate_upgrade::restore(&genesis(&fixture), &file, &restored, &home).unwrap_err();
        assert!(refusal.to_string().contains("not empty"), "{refusal}");
    }
}

#[test]
fn a_backup_that_lacks_what_any_disk_holds_is_refused_and_nothing_changes() {
    for fixture in LAST_FOUR_RELEASES.map(Fixture::unpack) {
        let refusal = upgrade(&fixture, "earlier.backup").err().unwrap();
        assert!(refusal.contains("mirror-0: it has followed the judge on"), "{refusal}");
        fs::rename(fixture.path("earlier.backup"), fixture.path("last.backup")).unwrap();
        for (id, node) in (0..5).zip(NODES) {
            let refusal = upgrade_host(&fixture, node, Some(id)).err().unwrap();
            assert!(refusal.contains("Nothing has been converted"), "{refusal}");
        }
        assert_all_old(&fixture);
    }
}

#[test]
fn a_copy_of_a_local_market_is_not_converted_by_its_originals_backup_unasked() {
    for fixture in LAST_FOUR_RELEASES.map(Fixture::unpack) {
        let upgrade = Upgrade::of_local_market(&fixture.path("market")).unwrap();
        let refusal = upgrade.run(None, Some(&fixture.path("last.backup"))).err().unwrap();
        assert!(refusal.to_string().contains("--accept-loss"), "{refusal}");
        assert_all_old(&fixture);
    }
}

#[test]
fn a_disk_that_the_old_program_has_marked_as_lost_stays_lost_and_no_other_does() {
    // It knows of no replica and no order, and calls its disk blank.
    const RECORD_OF_A_LOST_DISK: &[u8] = &[0; 12];
    for (release, lost) in LAST_FOUR_RELEASES.into_iter().flat_map(|it| [(it, 0), (it, 3)]) {
        let fixture = Fixture::unpack(release);
        let backup = fixture.path("last.backup");
        let taken_at = Conversion::open(&backup, &genesis(&fixture)).unwrap().position();
        for (replica, node) in NODES[..5].iter().enumerate() {
            let data = fixture.path("market/data").join(node);
            let mut files = fs::read_dir(&data).unwrap().map(Result::unwrap);
            let stamp = files.find(|it| it.file_name().as_encoded_bytes().starts_with(b"born-"));
            fs::remove_file(stamp.unwrap().path()).unwrap();
            change_log(&data, |log| log.purge(taken_at));
            if replica < lost {
                change_log(&data, |log| log.save_record(RECORD_OF_A_LOST_DISK.into()));
            }
        }
        let upgrade = Upgrade::of_local_market(&fixture.path("market")).unwrap();
        match upgrade.run(None, Some(&backup)) {
            Ok(_) => assert_eq!(lost, 0, "{release}"),
            Err(why) => assert!(lost > 0 && why.to_string().contains("--accept-loss"), "{why:#}"),
        }
    }
}

#[test]
fn a_mirror_that_is_ahead_of_the_backup_is_told_how_to_keep_its_archive_and_can() {
    for fixture in LAST_FOUR_RELEASES.map(Fixture::unpack) {
        let mirror = fixture.path("market/data/mirror-0");
        let upgrade = Upgrade::of_host(&fixture.path("market"), &mirror, None).unwrap();
        let refusal = upgrade.run(None, Some(&fixture.path("earlier.backup"))).err().unwrap();
        assert!(refusal.to_string().contains("--new-archive"), "{refusal}");
        assert!(upgrade.run(None, None).err().unwrap().to_string().contains("--new-archive"));
        upgrade.new_archive().run(None, None).unwrap().unwrap();
        assert!(!mirror.join("archive.sqlite").exists(), "it could mix two histories");
        let mut entries = mirror.read_dir().unwrap().flatten();
        let apart =
            entries.find(|it| it.file_name().to_string_lossy().starts_with("archive-until-"));
        assert!(
            tollgate_archive::Archive::open(&apart.unwrap().path()).unwrap().head.counts.claimed
                > 0
        );
    }
}

/// The fixture is replica 0's directory after 4071d756 was run, closed to parties, on five empty ones.
#[test]
fn a_judge_that_the_old_binary_has_founded_on_empty_directories_is_not_converted() {
    let fixture = Fixture::unpack("4071d756-founded-empty");
    let refusal = upgrade_host(&fixture, "judge-0", Some(0)).err().unwrap();
    assert!(refusal.contains("Check --data"), "{refusal}");
    assert!(claim_directory(&fixture.path("market/data/judge-0")).is_err());
}

#[test]
fn an_old_judge_that_waits_for_a_salvage_fails_the_upgrade_with_the_way_on() {
    for fixture in LAST_FOUR_RELEASES.map(Fixture::unpack) {
        let (dir, data) = (fixture.path("market"), fixture.path("market/data/judge-0"));
        let probes = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut cluster = Cluster::read(&Founding::cluster_path(&dir)).unwrap();
        cluster.replicas[0].http = probes.local_addr().unwrap().to_string();
        cluster.write(&Founding::cluster_path(&dir)).unwrap();
        let old_binary = old_binary(&fixture, "exec sleep 20");
        std::thread::spawn(move || {
            for mut probe in probes.incoming().flatten() {
                BufReader::new(&probe).lines().map_while(Result::ok).find(String::is_empty);
                let reason = "rejoining: fewer than three disks are whole, so those that are lost";
                let _ = write!(probe, "HTTP/1.0 503 Service Unavailable\r\n\r\n{reason}");
            }
        });

        let secrets = Founding::replica_path(&dir, 0);
        let replica = Replica { id: 0, secrets, data: data.clone(), bind: None };
        let upgrade = Upgrade::of_host(&dir, &data, Some(replica)).unwrap();
        let refusal = upgrade.run(Some(&old_binary), None).err().unwrap();
        assert!(refusal.to_string().contains("--accept-loss"), "{refusal}");
        assert_all_old(&fixture);
    }
}

#[test]
fn the_host_that_takes_the_backup_is_asked_for_the_operators_key_before_anything_runs() {
    let fixture = Fixture::unpack(LAST_RELEASE);
    let (dir, data) = (fixture.path("market"), fixture.path("market/data/judge-0"));
    let old_binary = old_binary(&fixture, "echo it has run >&2; exit 1");
    let refusal = |key: &str| {
        let secrets = Founding::replica_path(&dir, 0);
        let replica = Replica { id: 0, secrets, data: data.clone(), bind: None };
        let upgrade = Upgrade::of_host(&dir, &data, Some(replica)).unwrap();
        let refusal = upgrade.with_operator_key(dir.join(key)).run(Some(&old_binary), None);
        format!("{:#}", refusal.err().unwrap())
    };
    for key in ["absent.key", "user.key"] {
        assert!(refusal(key).contains("--operator-key"), "{key}");
    }
    assert!(refusal("operator.key").contains("it has run"));
    assert_all_old(&fixture);
}

#[test]
fn a_seat_of_the_last_release_keeps_its_reports_and_its_deadline() {
    let fixture = Fixture::unpack(LAST_RELEASE);
    let rules = converted_rules(&fixture, "last.backup");
    let watcher = tollgate_wire::read_key(&fixture.path("market/watcher-0.key")).unwrap().key();
    let Reply::Account(Some(account)) = rules.query(&Query::Account(watcher)) else { panic!() };
    let reports = account.seats[0].reports.unwrap();
    let claimed_at =
        |name: &str| answer(&rules, &fixture.facts["answers"][name]["id"]).receipt.claimed_at;
    assert!((claimed_at("final")..=claimed_at("unchecked")).contains(&reports.checked_before));
    assert_eq!(reports.frontier, reports.checked_before);
    assert!(reports.answered_before <= claimed_at("unchecked") && reports.deadline > rules.now());
}

/// The old binary stands for a replica that takes a snapshot from its peers, just after the backup.
#[test]
fn a_host_that_joins_an_upgrade_on_an_empty_directory_is_not_refused_for_what_its_peers_send() {
    let fixture = Fixture::unpack(LAST_RELEASE);
    let [dir, data, sent, backup] =
        ["market", "empty", "sent", "copied.backup"].map(|it| fixture.path(it));
    let taken_at =
        Conversion::open(&fixture.path("last.backup"), &genesis(&fixture)).unwrap().position();
    change_log(&sent, |log| log.purge(Position { index: taken_at.index + 1, ..taken_at }));
    fs::write(sent.join("format-8"), "").unwrap();
    fs::create_dir(&data).unwrap();
    let script = r#"cd "${0%/*}"; mkdir -p "$7"; mv sent/* "$7"; mv last.backup copied.backup; exec sleep 600"#;
    let old_binary = old_binary(&fixture, script);

    let secrets = Founding::replica_path(&dir, 4);
    let replica = Replica { id: 4, secrets, data: data.clone(), bind: None };
    let upgrade = Upgrade::of_host(&dir, &data, Some(replica)).unwrap();
    upgrade.run(Some(&old_binary), Some(&backup)).unwrap();
    // The backup may lack some of that snapshot, so the disk must not count as whole.
    assert!(fs::read_dir(&sent).unwrap().next().is_none() && !data.join("state").exists());
}

#[test]
fn a_host_on_whose_empty_disk_this_release_has_been_started_still_runs_its_old_replica() {
    let fixture = Fixture::unpack(LAST_RELEASE);
    let [dir, data] = ["market", "empty"].map(|it| fixture.path(it));
    claim_directory(&data).unwrap();
    change_log(&data, |_| Ok(()));
    let old_binary = old_binary(&fixture, "echo it has run >&2; exit 1");
    let secrets = Founding::replica_path(&dir, 0);
    let replica = Replica { id: 0, secrets, data: data.clone(), bind: None };
    let outcome =
        Upgrade::of_host(&dir, &data, Some(replica)).unwrap().run(Some(&old_binary), None);
    assert!(format!("{:#}", outcome.err().expect("it found nothing to do")).contains("it has run"));
}

#[test]
fn the_archive_of_a_mirror_that_has_stopped_is_set_apart_and_opens() {
    let fixture = Fixture::unpack(LAST_RELEASE);
    let mirror = tollgate_mirror::Directory(fixture.path("market/data/mirror-0"));
    let status = tollgate_mirror::Status { stopped: true, ..Default::default() };
    status.save(&mirror).unwrap();
    assert!(upgrade_host(&fixture, "mirror-0", None).err().unwrap().contains("--new-archive"));
    let upgrade = Upgrade::of_host(&fixture.path("market"), &mirror.0, None).unwrap();
    upgrade.new_archive().run(None, None).unwrap().unwrap();
    let archive = tollgate_archive::Archive::open(&mirror.0.join("archive-until-9")).unwrap();
    assert!(archive.head.counts.claimed > 0);
}

fn undo(fixture: &Fixture) -> Result<usize, String> {
    let undone = Upgrade::of_local_market(&fixture.path("market")).unwrap().undo();
    undone.map(|directories| directories.len()).map_err(|error| format!("{error:#}"))
}

#[test]
fn an_upgrade_that_is_undone_leaves_the_old_files_in_place_and_is_made_afresh() {
    for fixture in RELEASES.map(Fixture::unpack) {
        let names = |node| {
            let entries = fs::read_dir(fixture.path("market/data").join(node)).unwrap();
            let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
            BTreeSet::from_iter(names.filter(|name| !name.starts_with("archive.sqlite-")))
        };
        upgrade(&fixture, "earlier.backup").err().unwrap();
        let before = NODES.map(names);
        let first = upgrade(&fixture, "last.backup").unwrap().unwrap();
        assert_eq!((undo(&fixture), undo(&fixture)), (Ok(6), Ok(0)));
        assert_all_old(&fixture);
        assert_eq!(NODES.map(names), before);

        // The disks are held against the backup again, so nothing that they gain meanwhile is lost.
        assert!(upgrade(&fixture, "earlier.backup").is_err());
        let second = upgrade(&fixture, "last.backup").unwrap().unwrap();
        assert_eq!(first.backup.unwrap().chain, second.backup.unwrap().chain);
    }
}

#[test]
fn an_upgrade_is_not_undone_on_a_replica_that_has_only_a_snapshot_of_what_came_after() {
    let fixture = Fixture::unpack(LAST_RELEASE);
    upgrade(&fixture, "last.backup").unwrap();
    // A first start moves the log's beginning to the backup's entry.
    let data = fixture.path("market/data/judge-2");
    let at = Conversion::open(&fixture.path("last.backup"), &genesis(&fixture)).unwrap().position();
    change_log(&data, |log| log.purge(at));
    undo(&fixture).unwrap();

    upgrade(&fixture, "last.backup").unwrap();
    change_log(&data, |log| log.purge(Position { term: at.term + 1, index: at.index + 1 }));
    assert!(undo(&fixture).unwrap_err().contains("the new judge has served"));
}

#[test]
fn an_undo_keeps_the_list_of_receipts_only_if_the_old_judge_cannot_outdate_it() {
    for (release, is_kept) in
        [("36a35853", true), ("89623a48", true), ("630d404a", true), ("4071d756", false)]
    {
        let fixture = Fixture::unpack(release);
        let list = upgrade(&fixture, "last.backup").unwrap().unwrap().backup.unwrap().receipts;
        undo(&fixture).unwrap();
        assert_eq!(list.exists(), is_kept, "{release}");
    }
}

#[test]
fn a_damaged_short_or_foreign_backup_is_refused_and_nothing_changes() {
    for fixture in LAST_FOUR_RELEASES.map(Fixture::unpack) {
        let whole = fs::read(fixture.path("last.backup")).unwrap();
        let flipped = |at: usize| [&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat();
        for (bytes, why) in [
            (flipped(0), "not a backup"),
            (flipped(20), "another cluster"),
            (flipped(56), "damaged"),
            (flipped(whole.len() / 2), "damaged"),
            (flipped(whole.len() - 1), "damaged"),
            (whole[..whole.len() - 1].to_vec(), "cut short"),
            (vec![], "cut short"),
        ] {
            fs::write(fixture.path("bad.backup"), bytes).unwrap();
            let refusal = upgrade(&fixture, "bad.backup").err().unwrap();
            assert!(refusal.contains(why), "{refusal}");
        }
        assert!(upgrade(&fixture, "missing").err().unwrap().contains("--old-binary"));
        assert_all_old(&fixture);
    }
}

#[test]
fn a_directory_that_is_in_use_or_of_the_other_role_is_refused() {
    for fixture in LAST_FOUR_RELEASES.map(Fixture::unpack) {
        assert!(upgrade_host(&fixture, "judge-1", None).err().unwrap().contains("--secrets"));
        assert!(upgrade_host(&fixture, "mirror-0", Some(1)).err().unwrap().contains("a mirror's"));
        let running = fs::File::open(fixture.path("market/data/judge-3/state")).unwrap();
        running.lock().unwrap();
        assert!(upgrade(&fixture, "last.backup").err().unwrap().contains("stop that first"));
        assert_all_old(&fixture);
    }
}
