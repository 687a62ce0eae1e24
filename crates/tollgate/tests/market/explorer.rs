//! The explorer, in a real browser.

use std::process::Command;

use serde_json::{Value, json};
use tollgate_devnet::{Layout, Ports};
use tollgate_protocol::GameParams;

use crate::by_hand::Hand;
use crate::evidence::verify;
use crate::local::{Local, eventually, get};
use crate::mirrors::{MIRROR, catch_up, roll_back_all_replicas};
use crate::newcomers::Service;
use crate::restores::{back_up, restore};
use crate::source;
use crate::strangers::drop_key;

const HOSTILE_NAME: &str = "<img/src=x/onerror=alert(1)>";

/// What the explorer has at `/api/PATH`, once that `is_so`.
pub fn shown(local: &Local, path: &str, is_so: impl Fn(&Value) -> bool) -> Value {
    eventually(&format!("the explorer shows {path}"), || {
        let (status, body) = get(&format!("{}/api/{path}", local.roster.explorer))?;
        serde_json::from_str(&body).ok().filter(|body| status == 200 && is_so(body))
    })
}

/// Node, ready to run `script` in Chromium. None if either is missing, and the test is then skipped.
fn browser(script: &str) -> Option<Command> {
    let modules = source("target/sdks/node/node_modules");
    let path = std::env::var_os("PATH").unwrap_or_default();
    let chromium =
        std::env::split_paths(&path).map(|dir| dir.join("chromium")).find(|it| it.exists());
    let Some(chromium) = chromium.filter(|_| modules.join("playwright-core").exists()) else {
        crate::skip("there is no browser; install chromium, and run .ci/install-sdks");
        return None;
    };
    let mut node = Command::new("node");
    node.arg(source("crates/tollgate/tests/market/explorer").join(script));
    node.env("NODE_PATH", modules).env("CHROMIUM", chromium);
    Some(node)
}

#[test]
fn a_browser_is_told_what_is_late_stopped_or_unchecked() {
    let Some(mut browser) = browser("troubles.cjs") else { return };
    let dir = tempfile::tempdir().unwrap();
    let _local = Local::up(dir.path(), "--watchers 0 --challenge-window 5s");
    assert!(browser.env("CLUSTER_DIR", dir.path()).status().unwrap().success());
}

/// Expected to fail in each of the ways that `faults.cjs` has. Take a fault out of both places when it is fixed.
#[test]
fn a_browser_shows_the_known_faults() {
    let Some(mut browser) = browser("faults.cjs") else { return };
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--watchers 0 --challenge-window 1h");
    local.json("operator redemptions --open");
    let user = Layout::key_path(dir.path(), "user");
    let redeemed = local.json(&format!("redeem 5 --key {} --memo first", user.display()));
    shown(&local, "credits", |it| it["redeemed"] == 5);
    let ran = browser.env("CLUSTER_DIR", dir.path()).arg(redeemed["id"].as_str().unwrap()).output();
    let ran = ran.unwrap();
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
    assert_eq!(String::from_utf8_lossy(&ran.stdout), "E1\nE2\nE3\nE4\nE5\nE6\nE7\n");
}

#[test]
fn a_browser_follows_a_cheat_from_the_playground_to_its_instruction_and_runs_no_hostile_text() {
    let Some(mut browser) = browser("browse.cjs") else { return };
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--cheaters 1 --challenge-window 1h");
    rename(&mut local, "cheater-0", HOSTILE_NAME);

    let status = browser.env("CLUSTER_DIR", dir.path()).env("CHEATER", HOSTILE_NAME).status();
    assert!(status.unwrap().success());
    let saved = |name| verify(dir.path(), &dir.path().join(name)).unwrap();
    let (receipt, proof) = (saved("receipt.json"), saved("proof.json"));
    assert_eq!((&receipt["id"], &proof["winner"]), (&proof["id"], &"challenger".into()));
    for name in ["buyers-proof.json", "strangers-proof.json"] {
        let complaint = verify(dir.path(), &dir.path().join(name)).unwrap_err();
        assert!(complaint.contains("wrong, or its `order`"), "{complaint}");
    }
}

/// Has a browser check one scene of `disputes.cjs`. Says whether there is a browser.
fn look(local: &Local, scene: &str, facts: Value) -> bool {
    let Some(mut browser) = browser("disputes.cjs") else { return false };
    browser.env("CLUSTER_DIR", local.dir).args([scene, &facts.to_string()]);
    assert!(browser.status().unwrap().success(), "{scene}");
    true
}

#[test]
fn a_seller_sees_its_earnings_and_whose_turn_it_is_in_disputes_older_than_a_page_of_sales() {
    let dir = tempfile::tempdir().unwrap();
    let clocks = "--cheaters 1 --challenge-window 20s --response-window 10s --allowance 20m";
    let mut local = Local::up(dir.path(), clocks);
    let hands = [(); 2].map(|()| Hand::join(&local));
    let [paid, lie] = ["server-0", "cheater-0"].map(|server| local.buy(server));
    let disputed = [(); 2].map(|()| local.buy("server-0"));
    let mut games =
        Vec::from_iter(hands.into_iter().zip(&disputed).map(|(hand, id)| hand.challenge(id)));
    let owed = Vec::from_iter(games.iter_mut().map(|game| game.wait_for_turn()));
    let sold = Vec::from_iter((0..26).map(|_| local.buy("server-0")).chain([paid]));
    let earned: u64 = sold.iter().map(|id| local.settled(id)["price"].as_u64().unwrap()).sum();
    local.kill("server-0");
    games[0].make_move(&owed[0]);

    let open = disputed.each_ref().map(|id| shown(&local, &format!("answers/{id}"), |_| true));
    let server = &open[0]["server"]["key"];
    let pending: u64 = open.iter().map(|answer| answer["price"].as_u64().unwrap()).sum();
    let turns = json!({"server": server, "ownTurn": disputed[0], "challengersTurn": disputed[1]});
    look(&local, "disputes", turns);
    let sums = json!({"server": server, "earned": earned, "pending": pending, "lost": 0});
    look(&local, "earnings", sums);
    let lie = shown(&local, &format!("answers/{lie}"), |it| it["status"] == "overturned");
    let (server, refunded, lost) = (&lie["server"]["key"], &lie["price"], &lie["collateral"]);
    let sums = json!({"server": server, "earned": 0, "refunded": refunded, "lost": lost});
    look(&local, "earnings", sums);
}

#[test]
fn a_browser_follows_a_volunteer_from_the_top_to_a_proof_that_verifies() {
    let dir = tempfile::tempdir().unwrap();
    let clocks = "--challenge-window 1h --response-window 10s --allowance 10s";
    let mut local = Local::up(dir.path(), clocks);
    let (challenger, id) = (Hand::join(&local), local.buy("server-0"));
    local.wipe("server-0");
    challenger.challenge(&id).play_out();
    if look(&local, "volunteer", json!({"id": id})) {
        assert_eq!(verify(dir.path(), &dir.path().join("proof.json")).unwrap()["winner"], "server");
    }
}

#[test]
fn a_browser_is_told_of_an_audit_that_a_timeout_forced_and_of_a_wait_for_the_watchers() {
    let dir = tempfile::tempdir().unwrap();
    let clocks = "--audit-share 0 --challenge-window 10s --response-window 3s --allowance 40s";
    let mut local = Local::up(dir.path(), clocks);
    let (challenger, id) = (Hand::join(&local), local.buy("server-0"));
    drop(challenger.challenge(&id));
    look(&local, "forced audit", json!({"id": id}));

    local.kill("watcher-0");
    let id = local.buy("server-0");
    look(&local, "awaits the watchers", json!({"id": id}));
    let paid = shown(&local, &format!("answers/{id}"), |it| it["status"] == "final");
    assert_eq!(paid["awaits_watchers"], false);
}

#[test]
fn a_buyer_that_was_sent_other_tokens_than_were_claimed_is_told_so_and_of_its_refund() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--servers 0 --cheaters 1 --watchers 0 --challenge-window 1h";
    let mut local = Local::up(dir.path(), flags);
    local.kill("cheater-0");
    local.restart("cheater-0", &["--lie", "output"]);
    look(&local, "false stream", json!({}));
}

#[test]
fn a_browser_is_shown_the_terms_and_each_redemption_and_told_why_a_huge_prompt_buys_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--watchers 0");
    local.json("operator terms --min-stake 250000");
    local.json("operator redemptions --open");
    let user = tollgate_devnet::Layout::key_path(dir.path(), "user");
    let memo = format!("<img/src=x>{}", "w".repeat(200));
    for (credits, memo) in [(5, &memo[..]), (7, "second")] {
        local.json(&format!("redeem {credits} --key {} --memo {memo}", user.display()));
    }
    let shown = shown(&local, "credits", |it| it["redeemed"] == 12);
    assert_eq!(
        (&shown["latest"][1]["memo"], &shown["terms"]["min_stake"]),
        (&json!(memo), &json!(250_000))
    );
    look(&local, "credits", json!({"memo": memo}));
    look(&local, "huge prompt", json!({}));
}

#[test]
fn a_browser_is_told_of_replicas_that_go_back_to_old_disks() {
    let dir = tempfile::tempdir().unwrap();
    let local = roll_back_all_replicas(dir.path());
    shown(&local, "mirror", |mirror| mirror["has_stopped"] == true);
    look(&local, "fork", json!({}));
}

#[test]
fn a_browser_is_not_told_that_a_restore_has_broken_the_rules() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    let backup = back_up(&local);
    local.buy("server-0");
    catch_up(&local, MIRROR);
    restore(&mut local, &backup);
    shown(&local, "mirror", |mirror| mirror["has_stopped"] == true);
    look(&local, "restore", json!({}));
}

#[test]
fn a_browser_is_told_that_the_clock_has_stopped_and_why_until_it_runs_again() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--cheaters 1 --challenge-window 10m");
    look(&local, "stopped clock", json!({}));
}

#[test]
fn a_game_in_which_nobody_has_moved_shows_no_move() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--challenge-window 1h --allowance 20m");
    let challenger = Hand::join(&local);
    let id = local.buy("server-0");
    local.kill("server-0");
    let _game = challenger.challenge(&id);
    look(&local, "no move", json!({"id": id}));
}

#[test]
fn a_buyer_is_told_when_its_text_expires_and_then_that_it_has() {
    let dir = tempfile::tempdir().unwrap();
    let settings = GameParams { challenge_window_ms: 3000, retention_ms: 20_000, ..<_>::default() };
    let mut ports = Ports::starting_at(0).unwrap();
    drop(Layout::open(dir.path(), "".into(), &mut ports, settings, <_>::default()).unwrap());
    // No flag of `up` sets the retention, but it takes up a founded cluster that has its plan.
    let other = tempfile::tempdir().unwrap();
    drop(Local::up(other.path(), "--watchers 0"));
    std::fs::copy(other.path().join("plan.json"), dir.path().join("plan.json")).unwrap();
    let local = Local::up(dir.path(), "");
    look(&local, "expiry", json!({"id": local.buy("server-0")}));
}

#[test]
fn the_explorer_of_an_open_mirror_says_which_verdicts_went_unchecked() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--cheaters 1 --challenge-window 1h");
    local.kill(MIRROR);
    let mut mirror = local.node(MIRROR).clone();
    drop_key(&mut mirror);
    local.restarted.start(mirror).unwrap();
    look(&local, "unchecked", json!({"id": local.buy("cheater-0")}));
}

#[test]
fn a_strange_address_gets_an_error_and_does_the_explorer_no_harm() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "");
    let status = |path: &str| get(&format!("{}/{path}", local.roster.explorer)).unwrap().0;
    let (id, most) = (local.buy("server-0"), u64::MAX);
    shown(&local, &format!("answers/{id}"), |_| true);
    for path in [
        format!("api/answers/{id}/right-text"),
        format!("api/parties/{id}"),
        "api/parties/%00".to_owned(),
        "api/answers?list=sold".to_owned(),
        format!("api/answers/{most}"),
        format!("api/answers/{most}0/text"),
        format!("api/answers/{id}/games/{id}"),
        format!("api/answers/{id}/games/%00/proof"),
        format!("api/answers/{id}/games/{id}-%C3%A9"),
        format!("api/answers/{id}/games/{id}-d{most}?to=7"),
        "api/answers/%3Cscript%3E".to_owned(),
        "..%2fcluster.json".to_owned(),
    ] {
        assert_eq!(status(&path), 404, "{path}");
    }
    assert_eq!(status("api/answers?before=-1"), 400);
    assert_eq!(status(&format!("api/answers/{id}?after={id}-")), 400);
    assert_eq!(status(&format!("api/parties/{id}/games?before=-c1")), 400);
    for path in [
        format!("api/answers?before={most}"),
        format!("api/answers/{id}?after={id}"),
        format!("api/parties?list=servers&after={id}"),
        format!("api/search?q=%00%27%25{most}{most}{id}"),
        format!("api/market?span_s={}", u32::MAX),
        "api/market?span_s=0".to_owned(),
        format!("api/answers/{id}"),
    ] {
        assert_eq!(status(&path), 200, "{path}");
    }
}

#[test]
fn games_that_the_judge_has_pruned_outlive_a_kill_of_the_mirror_in_the_explorer() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--public --cheaters 1 --challenge-window 5s");
    let id = local.buy("cheater-0");
    let challenger = local.settled(&id)["games"][0]["challenger"].as_str().unwrap().to_owned();
    let game = format!("answers/{id}/games/{challenger}");
    let before = shown(&local, &game, |game| game["ruling"]["winner"] == "challenger");
    assert_eq!(local.json("operator prune --older-than 1h")["pruned"], 0);
    let prune = || local.json("operator prune --older-than 0s");
    eventually("its window has closed", || (prune()["pruned_before"] == 1).then_some(()));

    let (judged, told) = (local.settled(&id), local.json("answer #0"));
    assert!(judged["pruned"].as_str().unwrap().contains("mirror") && told["pruned"] == true);
    for answer in [judged, told] {
        assert_eq!(
            (&answer["status"], &answer["games"]),
            (&"overturned".into(), &Value::Array(vec![]))
        );
        assert_eq!(answer["root"], before["answer"]["root"]);
    }
    local.json("operator hashes");

    local.kill("mirror-0");
    local.restart("mirror-0", &[]);
    shown(&local, &format!("answers/{}", local.buy("server-0")), |_| true);
    let after = shown(&local, &game, |_| true);
    assert_eq!((&after["story"], &after["ruling"]), (&before["story"], &before["ruling"]));
    let mirror = shown(&local, "mirror", |_| true);
    assert_eq!((&mirror["deviation"], &mirror["gaps"]), (&Value::Null, &Value::Array(vec![])));
}

#[test]
fn an_explorer_is_ready_once_its_mirror_has_an_archive_and_needs_no_judge() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let settings = format!("mirror = 'linked'\nlisten = '{}'", ports.take().unwrap());
    let mut explorer = Service::start(dir.path(), &mut ports, "explorer", &settings);
    explorer.wait_until("there is no archive yet");
    let data = Local::up(dir.path(), "--servers 0 --watchers 0").node("mirror-0").data.clone();
    std::os::unix::fs::symlink(data, dir.path().join("linked")).unwrap();
    explorer.wait_until("ready");
    explorer.stop();
}

fn rename(local: &mut Local, server: &str, name: &str) {
    local.wipe(server);
    let node = local.roster.nodes.iter_mut().find(|node| node.name == server).unwrap();
    node.change_flag("name", name);
    local.restart(server, &[]);
}
