//! Clusters that an earlier release has founded. Their certificates do not name their genesis.

use std::fs;
use std::path::Path;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tollgate_wire::{Cluster, Founding, REPLICAS, ReplicaId};

use crate::local::{Local, eventually, get, is_listening};

/// Founds such a cluster in `dir`, with certificates that are valid until `last_year` begins.
fn found_as_before(dir: &Path, last_year: i32) {
    drop(Local::up(dir, "--watchers 0"));
    let params = |name: String| {
        let mut params = CertificateParams::new([name.clone()]).unwrap();
        params.distinguished_name.push(DnType::CommonName, name);
        params.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        params
    };
    let mut authority = params("authority".to_owned());
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let path = Founding::cluster_path(dir);
    Cluster { authority: authority.pem(), ..Cluster::read(&path).unwrap() }.write(&path).unwrap();
    for replica in 0..REPLICAS as ReplicaId {
        let key = KeyPair::generate().unwrap();
        let name = format!("replica-{replica}.tollgate.internal");
        let certificate = params(name).signed_by(&key, &authority).unwrap();
        let path = Founding::replica_path(dir, replica);
        let mut secrets: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        secrets["certificate"] = certificate.pem().into();
        secrets["tls_key"] = key.serialize_pem().into();
        fs::write(&path, secrets.to_string()).unwrap();
    }
}

/// Starts `name` again, on an empty disk and with another arity in its cluster file.
fn restart_with_another_arity(local: &mut Local, name: &str) {
    let mut cluster = Cluster::read(&Founding::cluster_path(local.dir)).unwrap();
    cluster.genesis.settings.arity -= 1;
    let path = local.dir.join("other.toml");
    cluster.write(&path).unwrap();
    local.kill(name);
    let mut node = local.node(name).clone();
    node.change_flag("cluster", path.display());
    if node.argv.iter().any(|word| word == "--data") {
        node.change_flag("data", local.dir.join(format!("empty-{name}")).display());
    }
    local.restarted.start(node).unwrap();
}

fn has_logged(local: &Local, name: &str, words: &str) -> bool {
    fs::read_to_string(local.restarted.log(name)).is_ok_and(|log| log.contains(words))
}

#[test]
fn a_replica_with_another_genesis_is_given_no_entry() {
    let dir = tempfile::tempdir().unwrap();
    found_as_before(dir.path(), 4096);
    let mut local = Local::up(dir.path(), "--watchers 0");
    restart_with_another_arity(&mut local, "judge-2");
    let status = format!("{}/v1/status", local.node("judge-2").http);
    eventually("it is told why", || {
        let status = serde_json::from_str::<serde_json::Value>(&get(&status)?.1).ok()?;
        assert_eq!(status["applied"].as_u64().unwrap_or(0), 0, "it runs the log by other rules");
        has_logged(&local, "judge-2", "differ in [genesis]").then_some(())
    });
    local.buy("server-0");
}

#[test]
fn a_party_or_a_mirror_stops_if_three_replicas_have_other_settings() {
    let dir = tempfile::tempdir().unwrap();
    found_as_before(dir.path(), 4096);
    let mut local = Local::up(dir.path(), "--watchers 1");
    local.buy("server-0");
    local.kill("judge-0");
    for name in ["server-0", "watcher-0", "mirror-0"] {
        restart_with_another_arity(&mut local, name);
        eventually("it says why it stops", || {
            has_logged(&local, name, "are not the judge's").then_some(())
        });
        eventually("it has stopped", || (!is_listening(local.node(name))).then_some(()));
    }
}

#[test]
fn a_challenger_by_hand_stakes_nothing_on_a_cluster_file_with_other_settings() {
    let dir = tempfile::tempdir().unwrap();
    found_as_before(dir.path(), 4096);
    let flags = "--cheaters 1 --watchers 0";
    let local = Local::up(dir.path(), flags);
    let id = local.buy("cheater-0");
    let path = Founding::cluster_path(local.dir);
    let mut cluster = Cluster::read(&path).unwrap();
    cluster.genesis.settings.arity -= 1;
    cluster.write(&path).unwrap();
    let said = String::from_utf8(local.run(&format!("verify {id} --challenge")).stderr).unwrap();
    assert!(said.contains("are not the judge's") && !said.contains("Playing"), "{said}");
}

/// A test cannot set the clock before the certificates' time, so it puts their time before the clock.
#[test]
fn no_certificate_is_held_against_the_wall_clock() {
    let dir = tempfile::tempdir().unwrap();
    found_as_before(dir.path(), 2001);
    let local = Local::up(dir.path(), "--watchers 0");
    assert!(local.chat("server-0")["id"].is_string());
}
