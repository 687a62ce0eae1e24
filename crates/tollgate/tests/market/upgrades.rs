//! A market that an earlier release has left in mid-trade goes on under this one.

#[path = "../../../upgrade/fixtures/mod.rs"]
mod fixtures;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;

use serde_json::Value;
use tollgate_client::Client;
use tollgate_devnet::Ports;
use tollgate_protocol::{Credits, Receipt, encode};
use tollgate_wire::{Cluster, Founding, ReplicaSecrets, read_key};

use self::fixtures::Fixture;
use crate::evidence::verify;
use crate::explorer::shown;
use crate::local::{Local, agent, eventually, get, tollgate};
use crate::mirrors::start_mirror;
use crate::restored_mirrors::stopped_for_good;
use crate::restores::restore;

const NOT_LISTED: &str = "no such purchase at its upgrade";

fn upgrade(fixture: &Fixture) -> Command {
    let mut command = tollgate(&fixture.path("market"), "upgrade --accept-loss");
    // Only the oldest release has no mirror, and windows that cannot stay open.
    command.args((!fixture.path("market/data/mirror-0").exists()).then_some("--close-windows"));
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
    let second_watcher = local.dir.join("watcher-1.key").exists().then_some("watcher-1");
    for name in ["user", "server-0", "cheater-0", "watcher-0"].into_iter().chain(second_watcher) {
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
    // The explorer shows a step to strangers only once its answer is public.
    local.json(&format!("publish {id}"));
    let history = shown(local, &path, |it| it["ruling"]["winner"] == "challenger");
    // Only the mirror's archive keeps the roots of a game that is over, and the times of its moves.
    let first_round = history["earlier_story"].get(0).unwrap_or(&history["story"][0]);
    assert!(first_round["roots"].is_array() && !first_round["at"].is_null(), "{history}");
}

fn assert_keeps_the_saved_proof(local: &Local, fixture: &Fixture) {
    let saved = verify(local.dir, &fixture.path("proof.json")).unwrap();
    let again = fixture.path("again.json");
    local.json(&format!(
        "answer {} --save-proof {}",
        saved["id"].as_str().unwrap(),
        again.display()
    ));
    assert_eq!(verify(local.dir, &again).unwrap()["result"], saved["result"]);
}

fn goes_on(fixture: &Fixture, release: &str) {
    let dir = fixture.path("market");
    let mut up = tollgate(&dir, "up --port 0 --cheater-play prompt");
    up.env("TOLLGATE_CACHE", fixture.path("cache")).stdout(Stdio::null());
    let mut local = Local::start(&dir, &mut up);
    if ["36a35853", "89623a48", "630d404a"].contains(&release) {
        // Its gateway logged these under two addresses.
        for (name, old) in fixture.answers() {
            let list = || local.api("answers?limit=100", None)["data"].take();
            let is_old = |listed: &Value| listed["id"] == old["id"];
            eventually(name, || list().as_array()?.iter().any(is_old).then_some(()));
        }
    }

    let keyed = &fixture.facts["keyed"];
    let again = complete(&local, &keyed["request"].to_string(), keyed["key"].as_str());
    let again: Value = serde_json::from_str(&again).unwrap();
    for field in ["id", "choices"] {
        assert_eq!(again[field], keyed["response"][field]);
    }
    // The server had yet to claim this sample. Its client has seen the start, so a like request gets another.
    let [id, body] = ["id", "body"].map(|it| fixture.facts["unclaimed"][it].as_str().unwrap());
    let events = complete(&local, body, None);
    assert!(!events.contains(id) && events.contains("[DONE]"), "{events}");
    let first = events.lines().find_map(|line| line.strip_prefix("data: ")).unwrap();
    let first: Value = serde_json::from_str(first).unwrap();
    let prices =
        [id, first["id"].as_str().unwrap()].map(|it| local.settled(it)["price"].as_u64().unwrap());
    let mut spent: u64 = prices.iter().sum();
    assert_keeps_the_saved_proof(&local, fixture);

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

fn upgraded_despite_kills(release: &str) -> Fixture {
    let fixture = Fixture::unpack(release);
    let refused = tollgate(&fixture.path("market"), "up --port 0").output().unwrap();
    let refusal = String::from_utf8(refused.stderr).unwrap();
    assert!(refusal.contains("run `tollgate upgrade` first"), "{refusal}");
    upgrade_despite_kills(&fixture, &Fixture::unpack(release));
    fixture
}

fn goes_on_despite_kills(release: &str) -> Fixture {
    let fixture = upgraded_despite_kills(release);
    goes_on(&fixture, release);
    fixture
}

#[test]
fn a_market_of_36a35853_goes_on_whole_after_an_upgrade_that_is_killed_again_and_again() {
    goes_on_with_its_receipts_and_bookmarks("36a35853");
}

#[test]
fn a_market_of_89623a48_goes_on_whole_after_an_upgrade_that_is_killed_again_and_again() {
    goes_on_with_its_receipts_and_bookmarks("89623a48");
}

#[test]
fn a_market_of_630d404a_goes_on_whole_after_an_upgrade_that_is_killed_again_and_again() {
    goes_on_with_its_receipts_and_bookmarks("630d404a");
}

#[test]
fn a_market_of_4071d756_goes_on_whole_after_an_upgrade_that_is_killed_again_and_again() {
    goes_on_with_its_receipts_and_bookmarks("4071d756");
}

fn goes_on_with_its_receipts_and_bookmarks(release: &str) {
    let fixture = goes_on_despite_kills(release);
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
    assert_only_its_own_receipt_verifies(&fixture, NOT_LISTED);
}

#[test]
fn a_market_of_81b9cd0_goes_on_whole_after_an_upgrade_that_is_killed_again_and_again() {
    let fixture = upgraded_despite_kills("81b9cd0");
    let dir = fixture.path("market");
    assert_only_its_own_receipt_verifies(&fixture, NOT_LISTED);
    let mut local = Local::up(&dir, "");

    let keyed = &fixture.facts["keyed"];
    let again = complete(&local, &keyed["request"].to_string(), keyed["key"].as_str());
    let again: Value = serde_json::from_str(&again).unwrap();
    let text = &keyed["response"]["choices"][0]["text"];
    assert_eq!([&again["id"], &again["choices"][0]["text"]], [&keyed["response"]["id"], text]);
    let content = format!("answers/{}/content", again["id"].as_str().unwrap());
    assert_eq!(&local.api(&content, None)["text"], text);

    let mut spent = 0;
    for (name, old) in fixture.answers() {
        let id = old["id"].as_str().unwrap();
        let is_right = ["final", "saved", "pending"].contains(&name);
        let status = if is_right { "final" } else { "overturned" };
        assert_eq!(local.settled(id)["status"], status, "{name}");
        shown(&local, &format!("answers/{id}"), |it| it["status"] == status);
        // That release logged no owners, so only the user's own key may read these.
        assert!(local.json(&format!("answer {id}"))["prompt"].is_string(), "{name}");
        spent += if is_right { old["price"].as_u64().unwrap() } else { 0 };
    }
    assert_keeps_the_saved_proof(&local, &fixture);

    assert_eq!(local.settled(&local.buy("cheater-0"))["status"], "overturned");
    spent += local.chat("server-0")["receipt"]["price"].as_u64().unwrap();
    assert_money_adds_up(&local, spent);
    local.wipe("judge-3");
    local.restart("judge-3", &[]);
    local.json("operator hashes");
}

/// The fixture's saved receipt after a `change`, signed with the keys of so many replicas of the market in `dir`.
fn forge(fixture: &Fixture, dir: &Path, keys: u64, change: fn(&mut Receipt)) -> PathBuf {
    let saved = fs::read(fixture.path("receipt.json")).unwrap();
    let mut saved: Value = serde_json::from_slice(&saved).unwrap();
    let signed = hex::decode(saved["receipt"]["signed"].as_str().unwrap()).unwrap();
    let mut receipt: Receipt = borsh::BorshDeserialize::deserialize(&mut &signed[..]).unwrap();
    change(&mut receipt);
    let cluster = Cluster::read(&Founding::cluster_path(dir)).unwrap().genesis.cluster;
    let sign = |replica| {
        let stolen = ReplicaSecrets::read(&Founding::replica_path(dir, replica)).unwrap();
        encode(&stolen.identity().sign(cluster, receipt.clone()))
    };
    saved["receipt"]["signed"] = hex::encode(Vec::from_iter((0..keys).flat_map(sign))).into();
    saved["receipt"]["price"] = receipt.price.0.into();
    saved["id"] = receipt.id.to_string().into();
    fs::write(fixture.path("forged.json"), saved.to_string()).unwrap();
    fixture.path("forged.json")
}

fn assert_only_its_own_receipt_verifies(fixture: &Fixture, why_not: &str) {
    let dir = fixture.path("market");
    eventually("it verifies", || verify(&dir, &fixture.path("receipt.json")).ok());
    let changes: [fn(&mut Receipt); 3] =
        [|it| it.id.0[0] ^= 1, |it| it.price.0 += 1, |it| it.answer.0 += 1000];
    for (keys, change) in [1, 2].into_iter().flat_map(|keys| changes.map(|it| (keys, it))) {
        let refusal = verify(&dir, &forge(fixture, &dir, keys, change)).unwrap_err();
        assert!(refusal.contains(why_not), "{refusal}");
    }
}

#[test]
fn two_stolen_keys_forge_no_receipt_in_the_format_of_an_earlier_release() {
    let fixture = Fixture::unpack("4071d756");
    let dir = fixture.path("market");
    assert!(upgrade(&fixture).status().unwrap().success());
    assert_only_its_own_receipt_verifies(&fixture, NOT_LISTED);

    fs::remove_file(dir.join("earlier-receipts")).unwrap();
    let local = Local::up(&dir, "");
    assert_only_its_own_receipt_verifies(&fixture, "needs the upgraded judge");
    drop(local);

    let new = fixture.path("founded-since");
    for dir in [dir, new] {
        let local = Local::up(&dir, "");
        let bought = eventually("it sells", || {
            Some(local.chat("server-0")).filter(|it| it["id"].is_string())
        });
        fs::write(fixture.path("receipt.json"), bought.to_string()).unwrap();
        verify(&dir, &fixture.path("receipt.json")).unwrap();
        let forged = forge(&fixture, &dir, 2, |_| {});
        eventually("the judge is heard", || {
            verify(&dir, &forged).unwrap_err().contains("no earlier release has sold").then_some(())
        });
    }
}

/// Three hosts have put back copies, while the two that hold all that was sold since the upgrade are down.
#[test]
fn nobody_can_vouch_for_copies_from_before_an_upgrade_or_from_just_after_it() {
    for is_copied_after in [false, true] {
        let fixture = Fixture::unpack("630d404a");
        let dir = fixture.path("market");
        let copy = || {
            let mut copy = Command::new("cp");
            assert!(
                copy.arg("-a")
                    .args([dir.join("data"), fixture.path("copies")])
                    .status()
                    .unwrap()
                    .success()
            );
        };
        if !is_copied_after {
            copy();
        }
        assert!(upgrade(&fixture).status().unwrap().success());
        if is_copied_after {
            copy();
        }
        let mut local = Local::up(&dir, "");
        (0..5).for_each(|replica| local.wipe(&format!("judge-{replica}")));
        for replica in 0..3 {
            let name = format!("judge-{replica}");
            let data = dir.join("data").join(&name);
            fs::rename(fixture.path("copies").join(&name), &data).unwrap();
            let mut upgrade = tollgate(&dir, "upgrade");
            upgrade.arg("--data").arg(data).arg("--backup").arg(fixture.path("last.backup"));
            upgrade.arg("--secrets").arg(Founding::replica_path(&dir, replica));
            assert!(upgrade.output().unwrap().status.success());
            local.restarted.start(local.node(&name).clone()).unwrap();
            json(format!("{}/v1/status", local.node(&name).http));
        }
        eventually("the vouch is refused for the disks", || {
            let vouch = local.run("operator vouch 0");
            assert!(!vouch.status.success(), "{is_copied_after}: {vouch:?}");
            String::from_utf8(vouch.stderr).unwrap().contains("a copy").then_some(())
        });
    }
}

#[test]
fn an_upgrade_can_be_undone_though_its_mirror_has_been_started() {
    let fixture = Fixture::unpack("630d404a");
    let dir = fixture.path("market");
    assert!(upgrade(&fixture).status().unwrap().success());
    let mut ports = Ports::starting_at(0).unwrap();
    let mut cluster = Cluster::read(&Founding::cluster_path(&dir)).unwrap();
    cluster.replicas.iter_mut().for_each(|at| at.parties = ports.take().unwrap().to_string());
    cluster.write(&fixture.path("cluster.toml")).unwrap();
    let mut mirror = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    mirror.args(["mirror", "--http", "127.0.0.1:0", "--cluster"]).arg(fixture.path("cluster.toml"));
    let mut mirror =
        mirror.arg("--data").arg(dir.join("data/mirror-0")).stderr(Stdio::null()).spawn().unwrap();
    eventually("it has started", || dir.join("data/mirror-0/state").exists().then_some(()));
    mirror.kill().unwrap();
    mirror.wait().unwrap();
    let undo = tollgate(&dir, "upgrade --undo").output().unwrap();
    assert!(undo.status.success(), "{}", String::from_utf8_lossy(&undo.stderr));
}

/// Nobody has signed the state that an upgrade gives a mirror, so it can prove nothing by that.
#[test]
fn an_upgraded_mirror_stops_if_the_judge_is_restored_from_an_earlier_backup() {
    let fixture = Fixture::unpack("4071d756");
    let dir = fixture.path("market");
    assert!(upgrade(&fixture).status().unwrap().success());
    fs::rename(dir.join("data/mirror-0"), fixture.path("mirror")).unwrap();
    let mut local = Local::up(&dir, "");
    local.wipe("mirror-0");
    restore(&mut local, &fixture.path("earlier.backup"));
    fs::rename(fixture.path("mirror"), dir.join("data/mirror-0")).unwrap();
    start_mirror(&mut local, &[]);
    assert_eq!(stopped_for_good(&mut local)["restored"], true);
}

#[test]
fn an_old_backup_restores_a_judge_and_upgrades_an_old_mirror_which_keeps_its_history() {
    let fixture = Fixture::unpack("4071d756");
    let dir = fixture.path("market");
    for replica in 0..5 {
        fs::remove_dir_all(dir.join(format!("data/judge-{replica}"))).unwrap();
    }
    let mut restore = tollgate(&dir, "operator restore");
    restore.arg(fixture.path("last.backup")).arg("--data").arg(dir.join("data/judge-0"));
    assert!(restore.status().unwrap().success());
    let mut mirror = tollgate(&dir, "upgrade");
    mirror.arg("--backup").arg(fixture.path("last.backup"));
    assert!(mirror.arg("--data").arg(dir.join("data/mirror-0")).status().unwrap().success());

    let local = Local::up(&dir, "--cheater-play prompt");
    for name in ["overturned", "in_play"] {
        let id = fixture.facts["answers"][name]["id"].as_str().unwrap();
        assert_overturned_with_its_history(&local, &local.settled(id));
    }
}

#[test]
fn the_old_judge_does_not_inherit_the_variable_that_would_open_it_to_parties() {
    let fixture = Fixture::unpack("630d404a");
    let [source, old, seen] = ["old.sh", "old", "seen"].map(|name| fixture.path(name));
    let script = format!("#!/bin/sh\necho \"bind=$TOLLGATE_JUDGE_BIND\" >>{}\n", seen.display());
    fs::write(&source, script).unwrap();
    // A file that this process has had open for writing may be busy while another test forks.
    assert!(Command::new("install").args([&source, &old]).status().unwrap().success());
    let mut upgrade = tollgate(&fixture.path("market"), "upgrade");
    upgrade.arg("--old-binary").arg(old).env("TOLLGATE_JUDGE_BIND", "127.0.0.1");
    assert!(!upgrade.output().unwrap().status.success());
    assert_eq!(fs::read_to_string(seen).unwrap().lines().next(), Some("bind="));
}

/// Those releases put a backup's position only in its last part.
#[test]
fn a_backup_of_the_first_format_is_replaced_only_by_a_later_one_of_its_own_cluster() {
    let fixture = Fixture::unpack("b373414");
    let [other, own, file] = ["other", "market", "earlier.backup"].map(|name| fixture.path(name));
    let before = fs::read(&file).unwrap();
    let back_up = format!("operator backup {}", file.display());
    let local = Local::up(&other, "--servers 0 --watchers 0");
    eventually("it is refused", || {
        let said = String::from_utf8(local.run(&back_up).stderr).unwrap();
        assert!(fs::read(&file).unwrap() == before, "the backup has been replaced");
        said.contains("another cluster").then_some(())
    });
    drop(local);

    assert!(upgrade(&fixture).status().unwrap().success());
    let local = Local::up(&own, "");
    eventually("it is replaced", || local.run(&back_up).status.success().then_some(()));
}

#[test]
fn the_list_of_earlier_receipts_is_that_of_the_latest_backup_in_whichever_order_two_are_restored() {
    let list_after = |backups: &[&str]| {
        let fixture = Fixture::unpack("4071d756");
        let home = fixture.path("market");
        let genesis = Cluster::read(&Founding::cluster_path(&home)).unwrap().genesis;
        for backup in backups {
            let [file, data] = ["backup", "data"].map(|it| fixture.path(&format!("{backup}.{it}")));
            tollgate_upgrade::restore(&genesis, &file, &data, &home).unwrap();
        }
        fs::read(home.join("earlier-receipts")).unwrap()
    };
    let last = list_after(&["last"]);
    assert!(list_after(&["earlier"]).len() < last.len());
    assert_eq!(list_after(&["earlier", "last"]), last);
    assert_eq!(list_after(&["last", "earlier"]), last);
}

#[test]
fn the_list_of_another_history_is_kept_and_hides_no_receipt_of_this_one() {
    let [first, second] = ["4071d756"; 2].map(Fixture::unpack);
    assert!(upgrade(&first).status().unwrap().success());
    let mut other = fs::read(first.path("market/earlier-receipts")).unwrap();
    let header = "tollgate receipts 1\n".len() + 32;
    other[header..].iter_mut().for_each(|byte| *byte ^= 1);
    let list = second.path("market/earlier-receipts");
    fs::write(&list, &other).unwrap();
    assert!(upgrade(&second).status().unwrap().success());
    assert_eq!(fs::read(list).unwrap(), other);
    assert_only_its_own_receipt_verifies(&second, NOT_LISTED);
}
