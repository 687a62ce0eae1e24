//! Receipts and step proofs, saved and then checked with the cluster gone.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::local::{Local, tollgate};

/// What `tollgate verify` finds in `file`, or its complaint.
pub fn verify(dir: &Path, file: &Path) -> Result<Value, String> {
    let output = tollgate(dir, "verify --json").arg(file).output().unwrap();
    match output.status.code() {
        Some(0) => Ok(serde_json::from_slice(&output.stdout).unwrap()),
        Some(1) => Err(String::from_utf8(output.stderr).unwrap()),
        _ => panic!("{output:?}"),
    }
}

/// The same, for a copy of `file` with the value at `pointer` changed.
pub fn tampered(
    dir: &Path,
    file: &Path,
    pointer: &str,
    change: impl Fn(&Value) -> Value,
) -> Result<Value, String> {
    let mut saved: Value = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    let value = saved.pointer_mut(pointer).unwrap();
    *value = change(value);
    let copy = dir.join("tampered.json");
    fs::write(&copy, saved.to_string()).unwrap();
    verify(dir, &copy)
}

pub fn last_digit_changed(hex: &Value) -> Value {
    let mut hex = hex.as_str().unwrap().to_owned();
    let digit = if hex.pop() == Some('0') { "1" } else { "0" };
    (hex + digit).into()
}

/// The pointer to each number and string in `value`, with its path as `verify` names fields.
pub fn fields(value: &Value, pointer: &str, path: &str) -> Vec<(String, String)> {
    match value {
        Value::Object(object) => Vec::from_iter(object.iter().flat_map(|(name, field)| {
            fields(field, &format!("{pointer}/{name}"), &format!("{path}.{name}"))
        })),
        Value::Array(items) => {
            Vec::from_iter(items.iter().enumerate().flat_map(|(no, item)| {
                fields(item, &format!("{pointer}/{no}"), &format!("{path}[]"))
            }))
        }
        Value::Number(_) | Value::String(_) => vec![(pointer.into(), path[1..].into())],
        Value::Null | Value::Bool(_) => vec![],
    }
}

fn assert_each_change_fails_or_is_named(dir: &Path, file: &Path) {
    let saved: Value = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    let change = |value: &Value| {
        value.as_u64().map_or_else(|| last_digit_changed(value), |it| json!(it + 1))
    };
    for (pointer, path) in fields(&saved, "", "") {
        let Ok(found) = tampered(dir, file, &pointer, change) else { continue };
        let mut named = found["unchecked"].as_array().into_iter().flatten();
        let covers = |name: &Value| {
            let rest = path.strip_prefix(name.as_str().unwrap());
            rest.is_some_and(|rest| rest.is_empty() || rest.starts_with(['.', '[']))
        };
        assert!(!path.contains("receipt") && named.any(covers), "{pointer} can be changed");
    }
}

#[test]
fn the_receipt_of_every_choice_is_checked() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let local = Local::up(dir, "--watchers 0");
    let request = json!({"model": local.roster.model, "prompt": "Hello", "max_tokens": 2, "n": 3});
    let bought = local.api("completions", Some(request));
    drop(local);
    let file = dir.join("response.json");
    fs::write(&file, bought.to_string()).unwrap();

    let complaint =
        |pointer, to: &Value| tampered(dir, &file, pointer, |_| to.clone()).unwrap_err();
    assert!(complaint("/choices/1/receipt/price", &json!(0)).contains("choice 1"));
    assert!(complaint("/choices/2", &json!({"text": "Forged"})).contains("choice 2"));
    assert!(complaint("/choices/2", &bought["choices"][1]).contains("an earlier choice"));
    assert_each_change_fails_or_is_named(dir, &file);
    tampered(dir, &file, "/choices/1/logprobs", |_| "0".repeat(17 << 20).into()).unwrap();
    let found = verify(dir, &file).unwrap();
    for no in 0..3 {
        assert_eq!(found["choices"][no]["id"].as_str().unwrap(), bought["choices"][no]["id"]);
    }
}

#[test]
fn saved_evidence_holds_offline_and_fails_once_tampered_with() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let (receipt, proof) = (dir.join("receipt.json"), dir.join("proof.json"));
    let local = Local::up(dir, "--cheaters 1 --challenge-window 1h");
    let ask = "ask hello --max-tokens 8 --server cheater-0 --save-receipt";
    let bought = local.json(&format!("{ask} {}", receipt.display()));
    let id = bought["id"].as_str().unwrap();
    assert_eq!(local.settled(id)["status"], "overturned");
    let answer = local.json(&format!("answer {id} --save-proof {}", proof.display()));
    drop(local);

    assert_eq!(fs::metadata(&receipt).unwrap().permissions().mode() & 0o077, 0);
    assert_each_change_fails_or_is_named(dir, &receipt);
    assert_each_change_fails_or_is_named(dir, &proof);
    let mut piped = tollgate(dir, "verify /dev/stdin")
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    piped.stdin.take().unwrap().write_all(&fs::read(&receipt).unwrap()).unwrap();
    assert!(piped.wait().unwrap().success());

    let found = verify(dir, &receipt).unwrap();
    assert_eq!([&found["id"], &found["root"]], [&answer["id"], &answer["root"]]);
    let (text, resaved) = (fs::read_to_string(&receipt).unwrap(), dir.join("resaved.json"));
    let text = format!("\u{feff}{text}");
    fs::write(&resaved, &text).unwrap();
    assert_eq!(verify(dir, &resaved), Ok(found));
    fs::write(&resaved, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    assert!(verify(dir, &resaved).unwrap_err().contains("save it as UTF-8"));
    let complaint = |file, pointer, change: &dyn Fn(&Value) -> Value| {
        tampered(dir, file, pointer, change).unwrap_err()
    };
    assert!(complaint(&receipt, "/receipt/signed", &last_digit_changed).contains("did not sign"));
    assert!(complaint(&receipt, "/receipt/signed", &|_| Value::Null).contains("signature on"));
    assert!(complaint(&receipt, "/receipt/price", &|_| json!(0)).contains("signed another"));
    assert!(complaint(&receipt, "/id", &last_digit_changed).contains("signed another"));

    let found = verify(&dir.join("nowhere"), &proof).unwrap();
    assert_eq!(found["winner"], "challenger");
    assert_eq!(found["instruction"], answer["games"][0]["instruction"]);
    let honest = tampered(dir, &proof, "/disputed", |_| found["result"].clone());
    assert_eq!(honest.unwrap()["winner"], found["claimed_by"]);
    let wrong = tampered(dir, &proof, "/disputed", |_| last_digit_changed(&found["result"]));
    assert_ne!(wrong.unwrap()["winner"], found["claimed_by"]);
    assert!(complaint(&proof, "/proof", &last_digit_changed).contains("not in the agreed memory"));
    assert!(complaint(&proof, "/agreed", &last_digit_changed).contains("another root"));
    assert!(complaint(&proof, "/image", &|_| "ff".repeat(36).into()).contains("address space"));
    assert!(complaint(&proof, "/format", &|_| "tollgate step proof 3".into()).contains("unknown"));
    assert!(complaint(&proof, "/format", &|_| "tollgate step proof 1".into()).contains("no valid"));
    assert!(complaint(&proof, "/start_root", &last_digit_changed).contains("another root"));
    for number in ["/node", "/step"] {
        assert!(complaint(&proof, number, &|_| u32::MAX.into()).contains("no run has such a step"));
    }
    assert!(verify(dir, &dir.join("plan.json")).unwrap_err().contains("--save-receipt"));
}
