//! A market that an earlier release has left in mid-trade goes on under this one.

#[path = "../../../upgrade/fixtures/mod.rs"]
mod fixtures;

use std::fs;
use std::process::{Command, Stdio};
use std::time::Instant;

use serde_json::Value;
use tollgate_client::Client;
use tollgate_protocol::Credits;
use tollgate_wire::{Cluster, Founding, read_key};

use self::fixtures::Fixture;
use crate::evidence::verify;
use crate::explorer::shown;
use crate::local::{Local, agent, eventually, get, tollgate};

fn upgrade(fixture: &Fixture) -> Command {
    let mut command = tollgate(&fixture.path("market"), "upgrade");
    command.arg("--backup").arg(fixture.path("last.backup"));
    command.stdout(Stdio::null()).stderr(Stdio::null());
    command
}

/// Kills one upgrade after another, each a little later than the last, until one ends by itself.
/// The steps are measured on `timed`, which is a copy.
fn upgrade_despite_kills(fixture: &Fixture, timed: &Fixture) {
    let started = Instant::now();
    assert!(upgrade(timed).status().unwrap().success());
    let step = started.elapsed() / 200;
    for attempt in 1.. {
        let mut running = upgrade(fixture).spawn().unwrap();
        std::thread::sleep(step * attempt);
        running.kill().unwrap();
        if let Some(code) = running.wait().unwrap().code() {
            return assert_eq!(code, 0);
        }
    }
}

fn json(url: String) -> Value {
    let (_, body) = eventually(&url, || get(&url).filter(|(status, _)| *status == 200));
    serde_json::from_str(&body).unwrap()
}

fn complete(local: &Local, body: &str, key: Option<&str>) -> String {
    let post = agent().post(format!("{}/completions", local.roster.gateway));
    let post = post.header("Authorization", format!("Bearer {}", local.roster.api_key));
    let post = key.into_iter().fold(post, |post, key| post.header("Idempotency-Key", key));
    post.send(body).unwrap().body_mut().read_to_string().unwrap()
}

/// The buyer has paid for just the answers that stand, and all credits are accounted for.
#[tokio::main]
async fn assert_money_adds_up(local: &Local, spent: u64) {
    let client = Client::connect(&Cluster::read(&Founding::cluster_path(local.dir)).unwrap());
    let mut held = Credits::ZERO;
    for name in ["user", "server-0", "cheater-0", "watcher-0"] {
        let key = read_key(&local.dir.join(format!("{name}.key"))).unwrap().key();
        let funds = client.account(key).await.unwrap().funds;
        held = held + funds.balance + funds.escrowed + funds.stake + funds.locked;
        if name == "user" {
            assert_eq!(funds.total_issued.0 - funds.balance.0, spent);
        }
    }
    let overview = client.overview().await;
    assert_eq!(held + overview.burned, overview.issued);
}

fn assert_overturned_with_its_history(local: &Local, answer: &Value) {
    let game = &answer["games"][0];
    assert_eq!((&game["by"], &answer["refunded"]), (&"step".into(), &true.into()), "{answer}");
    let [id, challenger] = [&answer["id"], &game["challenger"]].map(|it| it.as_str().unwrap());
    let path = format!("answers/{id}/games/{challenger}");
    let history = shown(local, &path, |it| it["ruling"]["winner"] == "challenger");
    // Only the mirror's archive keeps the roots of a game that is over, and the times of its moves.
    let first_round = history["earlier_story"].get(0).unwrap_or(&history["story"][0]);
    assert!(first_round["roots"].is_array() && !first_round["at"].is_null(), "{history}");
}

fn goes_on(fixture: &Fixture, release: &str) {
    let dir = fixture.path("market");
    let gateway_kept_files = fs::read_dir(fixture.path("cache/gateways")).unwrap().count() > 0;
    assert_eq!(gateway_kept_files, release != "b373414");
    let mut up = tollgate(&dir, "up --port 0 --cheater-play prompt");
    up.env("TOLLGATE_CACHE", fixture.path("cache")).stdout(Stdio::null());
    let mut local = Local::start(&dir, &mut up);

    let keyed = &fixture.facts["keyed"];
    let again = complete(&local, &keyed["request"].to_string(), keyed["key"].as_str());
    let again: Value = serde_json::from_str(&again).unwrap();
    for field in ["id", "choices"] {
        assert_eq!(again[field], keyed["response"][field]);
    }
    // The server had yet to claim this one, and the gateway to finish its response.
    let [id, body] = ["id", "body"].map(|it| fixture.facts["unclaimed"][it].as_str().unwrap());
    if gateway_kept_files {
        let events = complete(&local, body, None);
        assert!(events.contains(id) && events.contains("[DONE]"), "{events}");
    }
    let mut spent = local.settled(id)["price"].as_u64().unwrap();
    verify(&dir, &fixture.path("proof.json")).unwrap();

    for (name, old) in fixture.answers() {
        let id = old["id"].as_str().unwrap();
        let new = local.settled(id);
        let is_lie = ["overturned", "in_play", "unchecked"].contains(&name);
        assert_eq!(new["status"], if is_lie { "overturned" } else { "final" }, "{name}");
        let archived = shown(&local, &format!("answers/{id}"), |it| it["status"] != "pending");
        assert_eq!(archived["status"], new["status"], "{name}");
        if is_lie {
            assert_overturned_with_its_history(&local, &new);
        } else {
            spent += new["price"].as_u64().unwrap();
        }
        if !old["audit"].is_null() {
            assert_eq!(new["audit"]["status"], "passed", "{name}");
            spent += archived["audit"]["price"].as_u64().unwrap();
        }
    }
    assert_money_adds_up(&local, spent);

    let mirror = json(format!("{}/v1/status", local.node("mirror-0").http));
    assert_eq!((&mirror["deviation"], &mirror["stopped"]), (&Value::Null, &false.into()));
    for name in ["judge-3", "mirror-0"] {
        local.wipe(name);
        local.restart(name, &[]);
    }
    local.json("operator hashes");
}

fn goes_on_despite_kills(release: &str) -> Fixture {
    let fixture = Fixture::unpack(release);
    let refused = tollgate(&fixture.path("market"), "up --port 0").output().unwrap();
    let refusal = String::from_utf8(refused.stderr).unwrap();
    assert!(refusal.contains("run `tollgate upgrade` first"), "{refusal}");
    upgrade_despite_kills(&fixture, &Fixture::unpack(release));
    goes_on(&fixture, release);
    fixture
}

#[test]
fn a_market_of_4071d756_goes_on_whole_after_an_upgrade_that_is_killed_again_and_again() {
    let fixture = goes_on_despite_kills("4071d756");
    verify(&fixture.path("market"), &fixture.path("receipt.json")).unwrap();
    let undo = tollgate(&fixture.path("market"), "upgrade --undo").output().unwrap();
    let refusal = String::from_utf8(undo.stderr).unwrap();
    assert!(refusal.contains("the new judge has served"), "{refusal}");
    let watcher_log = fs::read_to_string(fixture.path("market/logs/watcher-0.log")).unwrap();
    assert!(!watcher_log.contains("checking every open answer again"), "{watcher_log}");
}

#[test]
fn a_market_of_b373414_goes_on_whole_after_an_upgrade_that_is_killed_again_and_again() {
    let fixture = goes_on_despite_kills("b373414");
    // That release saved one signature, which a stolen key could have made.
    let refusal = verify(&fixture.path("market"), &fixture.path("receipt.json")).unwrap_err();
    assert!(refusal.contains("only one replica has signed it"), "{refusal}");
}

#[test]
fn an_old_backup_restores_a_judge_and_an_old_mirror_that_has_no_backup_keeps_its_history() {
    let fixture = Fixture::unpack("4071d756");
    let dir = fixture.path("market");
    for replica in 0..5 {
        fs::remove_dir_all(dir.join(format!("data/judge-{replica}"))).unwrap();
    }
    let mut restore = tollgate(&dir, "operator restore");
    restore.arg(fixture.path("last.backup")).arg("--data").arg(dir.join("data/judge-0"));
    assert!(restore.status().unwrap().success());
    let mut mirror = tollgate(&dir, "upgrade");
    assert!(mirror.arg("--data").arg(dir.join("data/mirror-0")).status().unwrap().success());

    let local = Local::up(&dir, "--cheater-play prompt");
    for name in ["overturned", "in_play"] {
        let id = fixture.facts["answers"][name]["id"].as_str().unwrap();
        assert_overturned_with_its_history(&local, &local.settled(id));
    }
}
