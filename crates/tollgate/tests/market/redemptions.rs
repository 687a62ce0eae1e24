//! Credits leave the market, and no restore has them paid out twice.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tollgate_devnet::Layout;

use crate::local::{Local, eventually};
use crate::payments::{failure, new_key};
use crate::restores::{back_up, restore};

/// Runs the example payout job. Gives all that it has ever paid, a line each.
fn pay_out(local: &Local) -> String {
    assert!(run_payout_job(local));
    fs::read_to_string(local.dir.join("bank")).unwrap_or_default()
}

fn run_payout_job(local: &Local) -> bool {
    let job = Command::new("python3")
        .arg(crate::source("examples/payout_job.py"))
        .args(["--tollgate", env!("CARGO_BIN_EXE_tollgate"), "--cursor", "cursor", "--"])
        .args(["sh", "-c", r#"[ "$3" != nowhere ] || exit 65; echo "$2 $3" >> bank"#, "pay"])
        .env("TOLLGATE_DIR", local.dir)
        .current_dir(local.dir)
        .status();
    job.unwrap().success()
}

fn balance(local: &Local, file: &str) -> Value {
    local.json(&format!("balance --key {file}"))["balance"].take()
}

#[test]
fn a_seller_redeems_its_takings_and_is_paid_once() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--servers 1 --watchers 0 --challenge-window 2s");
    let seller = Layout::key_path(dir.path(), "server-0").display().to_string();
    let price = local.chat("server-0")["receipt"]["price"].take();
    eventually("it is paid", || {
        (balance(&local, &seller).as_u64() >= price.as_u64()).then_some(())
    });
    let redeem = format!("redeem {price} --key {seller} --memo iban-1 --reference may");
    assert!(failure(&local, &redeem).contains("takes no redemptions"));
    local.json("operator redemptions --open");
    let user = Layout::key_path(dir.path(), "user");
    let unpayable = local.json(&format!("redeem 1 --key {} --memo nowhere", user.display()));
    for repeated in [false, true] {
        assert_eq!(local.json(&redeem)["repeated"], repeated);
        assert_eq!(pay_out(&local), format!("{price} iban-1\n"));
    }
    let unpaid = fs::read(dir.path().join("cursor.unpaid")).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&unpaid).unwrap()["id"], unpayable["id"]);
    assert_eq!(local.json(&format!("balance --key {seller}"))["sales"]["net_revenue"], price);
}

#[test]
fn what_was_paid_is_burned_again_after_a_restore_and_a_shortfall_keeps_redemptions_closed() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--servers 1 --watchers 0");
    let [(ann_file, ann), (bob_file, bob)] = ["ann.key", "bob.key"].map(|it| new_key(&local, it));
    local.json(&format!("operator issue {ann} --total 100"));
    local.json(&format!("operator issue {bob} --total 1"));
    local.json("operator redemptions --open");
    let backup = back_up(&local);
    local.json(&format!("redeem 30 --key {ann_file} --memo ann"));
    let transfer = format!("transfer 50 --key {ann_file} --to {bob} --reference loan");
    local.json(&transfer);
    local.json(&format!("redeem 51 --key {bob_file} --memo bob"));
    assert_eq!(pay_out(&local), "30 ann\n51 bob\n");
    // The operator never sees this one, so it is not paid, and its credits come back.
    local.json(&format!("redeem 5 --key {ann_file} --memo lost"));

    restore(&mut local, &backup);
    assert_eq!([balance(&local, &ann_file), balance(&local, &bob_file)], [70, 0]);
    let again = format!("redeem --all --key {ann_file} --memo rest");
    assert!(failure(&local, &again).contains("takes no redemptions"));
    assert!(failure(&local, "operator redemptions --open").contains("--accept-loss 50"));
    eventually("all else goes on", || local.chat("server-0").get("id").map(drop));

    local.json(&transfer);
    let reopened = local.json("operator redemptions --open --after 2");
    assert_eq!(reopened, json!({"open": true, "shortfall": 0, "redemptions": []}));
    local.json(&again);
    assert_eq!(pay_out(&local), "30 ann\n51 bob\n20 rest\n");

    // An old copy of the register knows of none of those payouts.
    let register = dir.path().join("redemptions.json");
    fs::write(&register, r#"{"redemptions": []}"#).unwrap();
    restore(&mut local, &backup);
    assert!(failure(&local, "operator redemptions --open").contains("--accept-loss 101"));
    local.json("operator redemptions --open --accept-loss 101");
    (0..4).for_each(|_| drop(local.json(&format!("redeem 9 --key {ann_file} --memo twice"))));
    local.json("operator redemptions");
    assert!(!run_payout_job(&local));

    fs::remove_file(register).unwrap();
    assert!(failure(&local, "operator redemptions").contains("put back its latest copy"));
}

#[test]
fn neither_a_lost_register_nor_closing_hides_a_shortfall_or_a_redemption() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--servers 1 --watchers 0");
    let [(ann_file, ann), (bob_file, bob)] = ["ann.key", "bob.key"].map(|it| new_key(&local, it));
    for key in [&ann, &bob] {
        local.json(&format!("operator issue {key} --total 100"));
    }
    local.json("operator redemptions --open");
    let backup = back_up(&local);
    local.json(&format!("transfer 60 --key {bob_file} --to {ann}"));
    local.json(&format!("redeem 160 --key {ann_file} --memo ann"));
    local.json("operator redemptions");
    restore(&mut local, &backup);

    // With both files lost, the judge still knows what it could not burn again.
    fs::write(dir.path().join("redemptions.json"), r#"{"redemptions": []}"#).unwrap();
    fs::remove_file(dir.path().join("redemptions-tally.json")).unwrap();
    let closed = json!({"open": false, "shortfall": 60, "withheld": 1, "redemptions": []});
    assert_eq!(local.json("operator redemptions"), closed);
    assert!(failure(&local, "operator redemptions --open").contains("--accept-loss 60"));

    local.json("operator redemptions --open --accept-loss 60");
    local.json(&format!("redeem 5 --key {bob_file} --memo bob"));
    for command in ["--close --after 1", "--after 1"] {
        let listed = local.json(&format!("operator redemptions {command}"));
        assert_eq!(
            (&listed["open"], &listed["redemptions"][0]["memo"]),
            (&json!(false), &json!("bob"))
        );
    }
}
