//! Credits come in through an issuer and a file, and move between keys.

use std::fs;
use std::process::Command;

use serde_json::json;
use tollgate_protocol::PartyKey;
use tollgate_wire::{new_identity, write_key};

use crate::local::Local;

/// Makes a key file in the market's directory. Gives its path and its public key.
pub fn new_key(local: &Local, name: &str) -> (String, PartyKey) {
    let (path, identity) = (local.dir.join(name), new_identity());
    write_key(&path, &identity).unwrap();
    (path.display().to_string(), identity.key())
}

/// The error of a command that must fail.
pub fn failure(local: &Local, arguments: &str) -> String {
    let output = local.run(arguments);
    assert!(!output.status.success(), "{arguments}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn an_issuer_funds_a_file_of_keys_once_however_often_it_is_run_and_mended() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--servers 1 --watchers 0");
    let (issuer_file, issuer) = new_key(&local, "issuer.key");
    let keys = Vec::from_iter((0..5000).map(|_| new_identity().key()));
    let rows = String::from_iter(keys.iter().map(|key| format!("{key};10\r\n")));
    let file = dir.path().join("users.csv");
    let issue = format!("operator issue --csv {} --key {issuer_file}", file.display());
    let issued = || local.json("operator issuer")["issuers"][0]["issued"].take();

    fs::write(&file, format!("\u{feff}Key;Credits\r\n{rows}")).unwrap();
    assert!(failure(&local, &issue).contains("this key may not issue"));
    local.json(&format!("operator issuer {issuer} --cap 49990"));
    fs::write(&file, format!("\u{feff}Key;Credits\r\n{rows}{issuer};ten\r\n")).unwrap();
    assert!(failure(&local, &issue).contains("line 5002: `ten` is no amount"));
    assert_eq!(issued(), 0);

    fs::write(&file, format!("\u{feff}Key;Credits\r\n{rows}")).unwrap();
    let error = failure(&local, &issue);
    assert!(error.contains("cap holds 0") && error.contains("other 4999 rows"), "{error}");
    local.json(&format!("operator issuer {issuer} --cap 60000"));
    assert_eq!(local.json(&issue), json!({"rows": 5000, "repeated": 4999, "credits": 10}));
    assert_eq!(issued(), 50_000);
    assert_eq!(local.json(&format!("balance {} {}", keys[0], keys[4999]))["balance"], 20);

    let one = format!("operator issue {} --add 7 --key {issuer_file}", keys[0]);
    assert!(failure(&local, &one).contains("--reference"));
    for repeated in [false, true] {
        let report = local.json(&format!("{one} --reference pi_1"));
        assert_eq!((&report["balance"], &report["repeated"]), (&json!(17), &json!(repeated)));
    }
    local.json(&format!("operator issuer {issuer} --revoke"));
    assert!(failure(&local, &format!("{one} --reference pi_2")).contains("cap holds 0"));
}

#[test]
fn a_transfer_is_safe_to_repeat_and_a_key_can_be_emptied_into_another() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--servers 1 --watchers 0");
    let [(old_file, old), (new_file, new)] = ["old.key", "new.key"].map(|it| new_key(&local, it));
    local.json(&format!("operator issue {old} --total 100"));
    let transfer = |how: &str| format!("transfer {how} --key {old_file} --to {new}");
    assert!(failure(&local, &transfer("1")).contains("has no account"));
    local.json(&format!("operator issue {new} --total 1"));
    for repeated in [false, true] {
        assert_eq!(local.json(&transfer("30 --reference rent"))["repeated"], repeated);
    }
    assert!(failure(&local, &transfer("31 --reference rent")).contains("has been used"));
    assert!(failure(&local, &transfer("71")).contains("holds 70 credits"));
    assert_eq!(local.json(&transfer("--all"))["credits"], 70);
    assert_eq!(local.json(&format!("balance {new}"))["balance"], 101);
    let both = local.json(&format!("balance {new} --key {old_file} --key {new_file}"));
    assert_eq!((&both["balance"], both["parties"].as_array().unwrap().len()), (&json!(101), 2));
}

#[test]
fn the_example_payment_hook_issues_once_for_a_webhook_that_is_repeated() {
    use std::io::{BufRead, BufReader};

    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--servers 1 --watchers 0");
    let ((issuer_file, issuer), buyer) = (new_key(&local, "issuer.key"), new_identity().key());
    local.json(&format!("operator issuer {issuer} --cap 1000"));
    let mut hook = Command::new("python3")
        .arg(crate::source("examples/payment_hook.py"))
        .args(["--tollgate", env!("CARGO_BIN_EXE_tollgate"), "--key", &issuer_file, "--port", "0"])
        .env("TOLLGATE_DIR", dir.path())
        .env("HOOK_SECRET", "secret")
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    let url = BufReader::new(hook.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let post = |secret: &str, id: &str, credits: u64| {
        let body = json!({"id": id, "key": buyer, "credits": credits}).to_string();
        let request = crate::local::agent().post(&url);
        request.header("Authorization", format!("Bearer {secret}")).send(body).unwrap().status()
    };
    let statuses = [
        post("guess", "pi_0", 1),
        post("secret", "pi_1", 600),
        post("secret", "pi_1", 600),
        post("secret", "pi_2", 600),
    ];
    hook.kill().unwrap();
    hook.wait().unwrap();
    assert_eq!(statuses, [401, 204, 204, 503]);
    assert_eq!(local.json(&format!("balance {buyer}"))["balance"], 600);
}

#[test]
fn a_doubtful_row_is_refused_unless_the_judge_has_it_already() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--servers 1 --watchers 0");
    let (_, ann) = new_key(&local, "ann.key");
    let file = dir.path().join("users.csv");
    let rows = format!("key,credits,reference\n{ann},100,Mar-2027\n{ann},7,invoice-1\n");
    std::fs::write(&file, rows).unwrap();
    let issue = format!("operator issue --csv {}", file.display());
    assert!(failure(&local, &issue).contains("line 2: its reference `Mar-2027`"));

    // An earlier release took that reference from a file.
    let issued = local.json(&format!("operator issue {ann} --add 100 --reference Mar-2027"));
    assert_eq!(issued["total_issued"], 100, "the refused file has issued something");
    assert_eq!(local.json(&issue), serde_json::json!({"rows": 2, "repeated": 1, "credits": 7}));
}
