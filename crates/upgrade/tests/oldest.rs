//! The files of `81b9cd0`, whose replicas shared a key and whose models no later release can run.

mod converted;
#[path = "../fixtures/mod.rs"]
mod fixtures;

use std::collections::BTreeSet;
use std::fs;

use tollgate_protocol::{AnswerRef, Credits, Query, Reply};
use tollgate_rules::{MemoryStore, Rules};
use tollgate_upgrade::{ClusterFile, Replica, Upgrade, restore};
use tollgate_wire::{Founding, ReplicaSecrets, shared_key};

use self::converted::{converted_rules, genesis};
use self::fixtures::Fixture;

const RELEASE: &str = "81b9cd0";

fn with_new_cluster_file() -> Fixture {
    let fixture = Fixture::unpack(RELEASE);
    ClusterFile { dir: &fixture.path("market") }.upgrade().unwrap().unwrap();
    fixture
}

fn run(
    upgrade: anyhow::Result<Upgrade>,
    fixture: &Fixture,
    backup: &str,
) -> Result<String, String> {
    let report = upgrade.and_then(|it| it.run(None, Some(&fixture.path(backup))));
    report.map(|it| it.unwrap().backup.unwrap().chain).map_err(|error| format!("{error:#}"))
}

fn host(fixture: &Fixture, id: u64) -> anyhow::Result<Upgrade> {
    let dir = fixture.path("market");
    let data = dir.join(format!("data/judge-{id}"));
    let secrets = Founding::replica_path(&dir, id);
    Upgrade::of_host(&dir, &data, Some(Replica { id, secrets, data: data.clone(), bind: None }))
}

/// Returns every account's balance.
fn assert_nothing_is_owed(rules: &Rules<MemoryStore>) -> Vec<Credits> {
    let Reply::Overview(overview) = rules.query(&Query::Overview) else { panic!() };
    assert_eq!(overview.counts.claimed, overview.counts.paid + overview.counts.overturned);
    let mut held = overview.burned;
    let balances = Vec::from_iter(rules.account_holders().map(|key| {
        let Reply::Account(Some(account)) = rules.query(&Query::Account(key)) else { panic!() };
        assert_eq!([account.funds.escrowed, account.funds.locked], [Credits::ZERO; 2]);
        held += account.funds.balance + account.funds.stake;
        account.funds.balance
    }));
    assert_eq!(held, overview.issued);
    balances
}

#[test]
fn every_answer_of_the_oldest_release_is_settled_once_and_keeps_its_games() {
    let fixture = with_new_cluster_file();
    let mut rules = converted_rules(&fixture, "last.backup");
    let mut paid_early = 0;
    for (name, old) in fixture.answers() {
        let answer = AnswerRef::Id(old["id"].as_str().unwrap().parse().unwrap());
        let Reply::Answer(Some(new)) = rules.query(&Query::Answer { answer, games_from: 0 }) else {
            panic!("{name}")
        };
        let is_right = ["final", "saved", "pending"].contains(&name);
        assert_eq!(new.status.to_string(), if is_right { "final" } else { "overturned" }, "{name}");
        assert_eq!(new.receipt.root.to_string(), old["root"], "{name}");
        assert_eq!(new.receipt.window_closes_at.0, old["window_closes_at_ms"], "{name}");
        assert_eq!(new.games.items.is_empty(), is_right, "{name}");
        for game in old["games"].as_array().unwrap().iter().filter(|it| !it["by"].is_null()) {
            let kept = new.games.items.iter().find(|it| game["challenger"] == it.party.to_string());
            let kept = kept.unwrap();
            assert_eq!(game["rounds"], kept.moves / 2, "{name}");
            assert_eq!(game["by"], kept.verdict.unwrap().by.to_string(), "{name}");
        }
        paid_early += u32::from(is_right && new.receipt.window_closes_at > rules.now());
    }
    assert_eq!(paid_early, 1);

    let balances = assert_nothing_is_owed(&rules);
    let settings = genesis(&fixture).settings;
    let end = rules.now().after(2 * settings.challenge_window_ms + settings.retention_ms);
    while rules.now() < end {
        rules.tick(settings.max_tick_ms);
    }
    assert_eq!(assert_nothing_is_owed(&rules), balances);
    assert_nothing_is_owed(&converted_rules(&fixture, "earlier.backup"));
}

#[test]
fn no_open_game_and_no_unchecked_answer_of_the_oldest_release_is_decided_by_an_upgrade() {
    let fixture = Fixture::unpack(RELEASE);
    let dir = fixture.path("market");
    let market = || Upgrade::of_local_market(&dir);
    let refusal = run(market().map(Upgrade::close_windows), &fixture, "in_play.backup");
    assert!(refusal.unwrap_err().contains("answers in dispute: 1"));
    assert!(
        run(market(), &fixture, "unchecked.backup").unwrap_err().contains("pending answers: 2")
    );
    assert!(run(market(), &fixture, "earlier.backup").unwrap_err().contains("later acts"));
    for watcher in ["watcher-0", "watcher-1"] {
        fs::remove_dir_all(dir.join("data").join(watcher)).unwrap();
    }
    assert!(run(market(), &fixture, "last.backup").unwrap_err().contains("--close-windows"));
    assert!(ClusterFile { dir: &dir }.is_old() && dir.join("data/judge-0/format-1").exists());
    run(market().map(Upgrade::close_windows), &fixture, "last.backup").unwrap();

    let restore =
        |backup| restore(&genesis(&fixture), &fixture.path(backup), &dir.join(backup), &dir);
    assert!(restore("unchecked.backup").unwrap_err().to_string().contains("the old program"));
    restore("earlier.backup").unwrap();
}

#[test]
fn hosts_of_the_oldest_release_keep_their_key_files_and_get_five_keys_and_one_chain() {
    let refusal = host(&Fixture::unpack(RELEASE), 0).err().unwrap().to_string();
    assert!(refusal.contains("the operator's directory"), "{refusal}");

    let fixture = with_new_cluster_file();
    assert!(run(host(&fixture, 0), &fixture, "last.backup").unwrap_err().contains("pending"));
    let upgrade = |id| run(host(&fixture, id).map(Upgrade::close_windows), &fixture, "last.backup");
    assert_eq!(BTreeSet::from_iter((0..5).map(|id| upgrade(id).unwrap())).len(), 1);
    let secrets = |id| ReplicaSecrets::read(&Founding::replica_path(&fixture.path("market"), id));
    let keys = [0, 1, 2, 3, 4].map(|id| secrets(id).unwrap().identity().key());
    assert_eq!((keys, BTreeSet::from(keys).len()), (genesis(&fixture).replicas, 5));
}

#[test]
fn the_oldest_program_gets_its_own_cluster_file_for_the_last_backup_and_after_an_undo() {
    let fixture = Fixture::unpack(RELEASE);
    let dir = fixture.path("market");
    let path = Founding::cluster_path(&dir);
    let original = fs::read_to_string(&path).unwrap();
    let market = || Upgrade::of_local_market(&dir).map(Upgrade::close_windows);
    let chain = run(market(), &fixture, "last.backup").unwrap();

    let cluster = tollgate_wire::Cluster::read(&path).unwrap();
    let made = dir.join("made.toml");
    shared_key::write_cluster(&cluster, &Founding::replica_path(&dir, 3), &made).unwrap();
    let made = fs::read_to_string(made).unwrap();
    assert_eq!(BTreeSet::from_iter(made.lines()), BTreeSet::from_iter(original.lines()));

    assert_eq!(Upgrade::of_local_market(&dir).unwrap().undo().unwrap().len(), 5);
    assert_eq!(fs::read_to_string(&path).unwrap(), original);
    assert_eq!(run(market(), &fixture, "last.backup"), Ok(chain));
}

#[test]
fn the_oldest_cluster_file_is_not_converted_with_a_missing_or_misplaced_key_file() {
    let fixture = Fixture::unpack(RELEASE);
    let dir = &fixture.path("market");
    let refusal = || format!("{:#}", ClusterFile { dir }.upgrade().unwrap_err());
    fs::remove_file(Founding::replica_path(dir, 2)).unwrap();
    assert!(refusal().contains("all five replicas' key files"));
    fs::copy(Founding::replica_path(dir, 1), Founding::replica_path(dir, 2)).unwrap();
    assert!(refusal().contains("not the key file of this cluster's replica 2"));
    assert!(ClusterFile { dir }.is_old());
}

#[test]
fn no_answer_of_the_oldest_release_is_final_before_its_window_has_closed() {
    let fixture = Fixture::unpack(RELEASE);
    let market = Upgrade::of_local_market(&fixture.path("market"));
    let refusal = run(market, &fixture, "last.backup").unwrap_err();
    assert!(refusal.contains("pending answers: 1"), "{refusal}");
}
