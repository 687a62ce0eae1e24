//! The explorer, in a real browser.

use std::process::Command;

use crate::evidence::verify;
use crate::local::{Local, get};
use crate::source;

const HOSTILE_NAME: &str = "<img/src=x/onerror=alert(1)>";

#[test]
fn a_browser_follows_a_cheat_from_the_playground_to_its_instruction_and_runs_no_hostile_text() {
    let modules = source("target/sdks/node/node_modules");
    let path = std::env::var_os("PATH").unwrap_or_default();
    let chromium =
        std::env::split_paths(&path).map(|dir| dir.join("chromium")).find(|it| it.exists());
    let Some(chromium) = chromium.filter(|_| modules.join("playwright-core").exists()) else {
        return crate::skip("there is no browser; install chromium, and run .ci/install-sdks");
    };
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--cheaters 1 --challenge-window 1h");
    rename(&mut local, "cheater-0", HOSTILE_NAME);

    let status = Command::new("node")
        .arg(source("crates/tollgate/tests/market/explorer/browse.cjs"))
        .env("NODE_PATH", modules)
        .env("CHROMIUM", chromium)
        .env("CLUSTER_DIR", dir.path())
        .env("CHEATER", HOSTILE_NAME)
        .status();
    assert!(status.unwrap().success());
    let saved = |name| verify(dir.path(), &dir.path().join(name)).unwrap();
    let (receipt, proof) = (saved("receipt.json"), saved("proof.json"));
    assert_eq!((&receipt["id"], &proof["winner"]), (&proof["id"], &"challenger".into()));
}

#[test]
fn a_strange_address_gets_an_error_and_does_the_explorer_no_harm() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "");
    let status = |path: &str| get(&format!("{}/{path}", local.roster.explorer)).unwrap().0;
    let (id, most) = (local.buy("server-0"), u64::MAX);
    for path in [
        format!("api/answers/{most}"),
        format!("api/answers/{most}0/text"),
        format!("api/answers/{id}/games/{id}"),
        format!("api/answers/{id}/games/%00/proof"),
        "api/answers/%3Cscript%3E".to_owned(),
        "..%2fcluster.json".to_owned(),
    ] {
        assert_eq!(status(&path), 404, "{path}");
    }
    assert_eq!(status("api/servers?page=-1"), 400);
    assert_eq!(status(&format!("api/servers?page={most}")), 200);
    assert_eq!(status(&format!("api/answers/{id}")), 200);
}

fn rename(local: &mut Local, server: &str, name: &str) {
    local.wipe(server);
    let node = local.roster.nodes.iter_mut().find(|node| node.name == server).unwrap();
    node.change_flag("name", name);
    local.restart(server, &[]);
}
