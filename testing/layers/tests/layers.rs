//! What each part must not know, as ARCHITECTURE.md has it.

use std::collections::BTreeSet;

use tollgate_layers::{Crate, dependencies, is_within, workspace};

const NETWORK: &str = "wire listener tokio tonic hyper axum";
const THE_REPLICA: &str = "judge judge-state openraft";
const RIGS: &str = "sim load history-check";
const ROLES: &str = "server watcher gateway";

/// Crates, and those that they must not depend on.
const CRATES: &[(&str, &[&str])] = &[
    ("meter merkle vm protocol rules", &[NETWORK, "model rayon openraft fjall"]),
    ("kernels model cuda model-import constraints", &[NETWORK, "protocol rules"]),
    ("segments", &[NETWORK, "protocol rules"]),
    ("judge-state mirror", &["judge openraft"]),
    ("judge-state judge mirror archive", &["model player client party adversary", ROLES]),
    ("archive evidence player", &[NETWORK]),
    ("client wire listener service", &["model player rules"]),
    (
        "client player player-runtime party server watcher gateway",
        &[ROLES, THE_REPLICA, "adversary"],
    ),
    ("explorer", &["client", THE_REPLICA]),
    ("adversary load", &[THE_REPLICA]),
    ("load", &["history-check"]),
    ("history-check", &["protocol vm merkle meter", NETWORK]),
    ("tollgate", &[RIGS]),
];

/// A crate, one of its folders, and what no file in that may name.
const FOLDERS: &[(&str, &str, &str)] = &[
    ("rules", "", "std::fs std::net std::thread std::time"),
    ("protocol", "", "std::fs std::net std::thread std::time::Instant std::time::SystemTime"),
    ("player", "strategy", "std::net std::thread std::time"),
    ("player", "tracker", "std::net std::thread std::time"),
    (
        "gateway",
        "",
        "tollgate_player tollgate_player_runtime tollgate_party::device tollgate_model::Engine",
    ),
    ("judge-state", "", "std::net tokio::net tonic"),
    (
        "judge",
        "clock",
        "tokio tonic openraft std::net crate::consensus crate::admission crate::host",
    ),
    ("judge", "leadership", "crate::clock crate::clock_driver tollgate_protocol::LogTime"),
    ("judge", "consensus", "crate::admission tollgate_listener"),
    ("judge", "admission", "crate::clock::governor crate::clock::ticker"),
    ("judge", "payloads", "crate::admission crate::clock tollgate_listener openraft"),
    ("judge", "recovery", "crate::admission crate::clock tollgate_listener"),
    ("judge", "state_sync", "crate::admission crate::clock tollgate_listener"),
];

#[test]
fn no_crate_depends_on_what_it_must_not_know() {
    let mut faults = vec![];
    for (names, forbidden) in CRATES {
        for name in names.split(' ') {
            assert!(workspace().contains_key(name), "there is no crate {name}");
            let known = dependencies(name);
            let wrong =
                forbidden.iter().flat_map(|it| it.split(' ')).filter(|it| known.contains(*it));
            faults.extend(wrong.map(|wrong| format!("{name} depends on {wrong}")));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
    assert!(dependencies("tollgate").contains("openraft"), "an indirect dependency went unseen");
}

#[test]
fn no_folder_names_what_it_must_not_know() {
    let mut faults = vec![];
    for (name, folder, forbidden) in FOLDERS {
        let mut imports = Crate::read(&workspace()[*name]).imports();
        imports.retain(|(module, _)| is_within(module, folder));
        assert!(!imports.is_empty(), "{name} has no folder {folder}");
        imports.retain(|(_, named)| forbidden.split(' ').any(|it| is_within(named, it)));
        faults.extend(
            imports.iter().map(|(module, named)| format!("{name}: {module} names {named}")),
        );
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

#[test]
fn no_files_import_each_other_in_a_circle() {
    let mut faults = String::new();
    for (name, folder) in workspace() {
        let source = Crate::read(&folder);
        for circle in source.circles() {
            faults += &format!(
                "in {name}:
{}",
                source.describe(&circle)
            );
        }
    }
    assert!(faults.is_empty(), "{faults}");
}

#[test]
fn a_circle_is_seen_through_re_exports_and_tests_make_none() {
    let mut planted = Crate::default();
    planted.add("", "mod a; mod b; mod c; pub use a::A;");
    planted.add("a", "use crate::b::{self, B}; pub struct A;");
    planted.add("b", "pub fn f() { super::c::g() }");
    planted.add("c", "#[cfg(test)] mod tests { use crate::A; }");
    assert!(planted.circles().is_empty());
    planted.add("c", "use crate::A;");
    assert_eq!(planted.circles(), [BTreeSet::from(["a", "b", "c"].map(str::to_owned))]);
}
