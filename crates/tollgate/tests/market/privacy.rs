//! Who can read a prompt, on real processes.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use tempfile::TempDir;
use tollgate_client::Client;
use tollgate_devnet::{Layout, Ports};
use tollgate_protocol::{AnswerNo, LogTime, Query, ReadRequest, Refusal, Reply, Scope, Signed};
use tollgate_wire::{Cluster, Founding, new_identity, read_key};

use crate::explorer::shown;
use crate::local::{Local, agent, get};
use crate::newcomers::{Service, run};

const SECRET: &str = "My password is marmalade.";

fn buy_secret(local: &Local, server: &str) -> String {
    let request = json!({"model": "tiny", "prompt": SECRET, "max_tokens": 12, "temperature": 0,
        "provider": {"only": [server]}});
    local.api("completions", Some(request))["id"].as_str().unwrap().to_owned()
}

/// A directory with nothing but the cluster file.
fn strangers_home(local: &Local) -> TempDir {
    let home = tempfile::tempdir().unwrap();
    fs::copy(Founding::cluster_path(local.dir), Founding::cluster_path(home.path())).unwrap();
    home
}

fn new_key(dir: &Path) -> String {
    run(dir, "key new me.key").unwrap()["key"].as_str().unwrap().to_owned()
}

/// Whether `tollgate answer` shows the prompt. It must show the status either way.
fn shows_prompt(dir: &Path, arguments: &str) -> bool {
    let report = run(dir, &format!("answer {arguments}")).unwrap();
    let is_shown = report.to_string().contains(SECRET);
    assert!(report["status"].is_string() && report["withheld"] == !is_shown, "{report}");
    is_shown
}

#[test]
fn a_stranger_reads_no_prompt_until_it_is_admitted_or_the_buyer_publishes() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--watchers 0");
    let [id, other] = [(); 2].map(|()| buy_secret(&local, "server-0"));
    let home = strangers_home(&local);
    let (home, with_key) = (home.path(), format!("{id} --key me.key"));
    let key = new_key(home);
    assert!(shows_prompt(local.dir, &id));
    assert!(!shows_prompt(home, &id) && !shows_prompt(home, &with_key));
    assert!(run(home, &format!("verify {id}")).unwrap_err().contains("tollgate operator admit"));
    assert!(run(home, &format!("publish {with_key}")).unwrap_err().contains("did not buy"));
    assert_raw_reads_are_refused(&local);

    local.json(&format!("operator admit {key}"));
    assert!(shows_prompt(home, &with_key));
    local.json(&format!("operator admit {key} --remove"));
    assert!(!shows_prompt(home, &with_key));

    local.json(&format!("publish {id}"));
    assert!(shows_prompt(home, &id) && !shows_prompt(home, &other));
}

#[tokio::main(flavor = "current_thread")]
async fn assert_raw_reads_are_refused(local: &Local) {
    let client = Client::connect(&Cluster::read(&Founding::cluster_path(local.dir)).unwrap());
    let request = new_identity()
        .sign(client.cluster(), ReadRequest { answer: AnswerNo(0), expires_at: LogTime(u64::MAX) });
    let buyer = read_key(&Layout::key_path(local.dir, "user")).unwrap().key();
    let forged = Signed { signer: buyer, ..request.clone() };
    for (query, refusal) in [
        (Query::Transcripts(Scope::From(AnswerNo(0))), Refusal::NotAdmitted),
        (Query::SignedRead(request.into()), Refusal::NotAdmitted),
        (Query::SignedRead(forged.into()), Refusal::BadSignature),
    ] {
        assert_eq!(client.query(query).await, Reply::Refused(refusal));
    }
}

/// Whether any file under `path` has the secret, with one to four bytes for each token.
fn holds_secret(path: &Path) -> bool {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().any(|entry| holds_secret(&entry.path()));
    }
    let mut bytes = fs::read(path).unwrap_or_default();
    bytes.retain(|&byte| byte != 0);
    bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes())
}

#[test]
fn a_mirror_and_its_explorer_have_no_prompt_until_the_buyer_publishes_it() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "");
    let id = buy_secret(&local, "server-0");
    let text = format!("answers/{id}/text");
    shown(&local, &format!("answers/{id}"), |answer| answer["is_public"] == false);
    assert_eq!(get(&format!("{}/api/{text}", local.roster.explorer)).unwrap().0, 403);
    assert!(!holds_secret(&local.node("mirror-0").data) && !holds_secret(&dir.path().join("logs")));

    local.json(&format!("publish {id}"));
    assert!(shown_prompt(&local, &id).contains(SECRET));
    assert!(holds_secret(&local.node("mirror-0").data));
}

fn shown_prompt(local: &Local, id: &str) -> String {
    let text = shown(local, &format!("answers/{id}/text"), |_| true);
    let pieces = text["prompt"].as_array().unwrap().iter();
    pieces.map(|piece| piece.as_str().unwrap()).collect()
}

#[test]
fn the_right_text_of_a_private_answer_is_only_for_whoever_has_its_transcript() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--cheaters 1 --challenge-window 1h");
    let [lie, other] = ["cheater-0", "server-0"].map(|server| buy_secret(&local, server));
    shown(&local, &format!("answers/{lie}"), |answer| answer["status"] == "overturned");
    let url = format!("{}/api/answers/{lie}/right-text", local.roster.explorer);
    let post = |body: &str| agent().post(&url).send(body).unwrap().status();
    let transcript = |id| local.api(&format!("answers/{id}/content"), None)["transcript"].take();
    assert_eq!(post(transcript(&lie).as_str().unwrap()), 200);
    for body in [transcript(&other).as_str().unwrap(), "", "zz", "ffffffff"] {
        assert_eq!(post(body), 403);
    }
    assert_eq!(get(&url).unwrap().0, 403);
}

#[test]
fn a_public_market_shows_every_prompt_to_anyone() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--watchers 0 --public");
    let id = buy_secret(&local, "server-0");
    assert!(shows_prompt(strangers_home(&local).path(), &id));
    assert!(shown_prompt(&local, &id).contains(SECRET));
}

#[test]
fn a_watcher_says_once_that_it_is_not_admitted_and_catches_up_when_it_is() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let local = Local::up(dir.path(), "--watchers 0 --cheaters 1 --challenge-window 1h");
    let lie = buy_secret(&local, "cheater-0");
    let key = new_key(local.dir);
    local.json(&format!("operator issue {key} --total 9000000"));
    let mut watcher = Service::start(local.dir, &mut ports, "watcher", "key = 'me.key'");
    watcher.wait_until("this market is private");
    local.json(&format!("operator admit {key}"));
    assert_eq!(local.settled(&lie)["status"], "overturned");
    let log = watcher.stop();
    assert_eq!(log.matches("not admitted").count(), 1, "{log}");
    assert!(log.contains(&format!("tollgate operator admit {key}")), "{log}");
}

#[test]
fn an_api_key_can_neither_read_nor_publish_what_another_key_of_its_user_has_bought() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    let id = buy_secret(&local, "server-0");
    let (content, publish) = (format!("answers/{id}/content"), format!("answers/{id}/publish"));
    let path = dir.path().join("api-keys.json");
    let mut keys: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    keys["sk-colleague"] = keys[&local.roster.api_key].clone();
    fs::write(path, keys.to_string()).unwrap();

    let buyers = std::mem::replace(&mut local.roster.api_key, "sk-colleague".to_owned());
    assert_eq!(local.api(&content, None)["error"]["code"], "answer_not_found");
    assert_eq!(local.api(&publish, Some(json!({})))["error"]["code"], "answer_not_found");
    assert_eq!(local.api(&format!("answers/{id}"), None)["public"], false);

    local.roster.api_key = buyers;
    assert_eq!(local.api(&content, None)["tokens"].as_array().unwrap().len(), 12);
    assert_eq!(local.api(&publish, Some(json!({})))["public"], true);
    assert!(shows_prompt(strangers_home(&local).path(), &id));
}
