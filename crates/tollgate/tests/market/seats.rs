//! Seats, as the operator meets them.

use serde_json::Value;

use crate::local::{Local, eventually, get};
use crate::monitoring::level;

#[test]
fn a_model_whose_auditor_is_barred_raises_the_alert_and_its_answers_wait_or_are_marked() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--audit-share 1 --challenge-window 1s");
    let judge = |name| level(&local, "judge-0", name);
    let read = |id: &str| -> Value {
        let (_, body) = get(&format!("{}/v1/answers/{id}", local.node("judge-0").http)).unwrap();
        serde_json::from_str(&body).unwrap()
    };
    let settled = |id: &str| {
        local.settled(id);
        read(id)["audit"].clone()
    };
    let first = settled(&local.buy("server-0"));
    assert_eq!(first["status"], "passed");
    let auditor = first["auditor"].as_str().unwrap();

    local.json(&format!("operator permit {auditor} --deny"));
    let waiting = local.buy("server-0");
    eventually("it shows", || {
        let levels = ["judge_models_without_auditor", "judge_audits_waiting"].map(judge);
        (levels == [1.0; 2]).then_some(())
    });
    local.json("operator audits --wait 0s");
    assert_eq!(settled(&local.buy("server-0"))["status"], "unaudited");
    assert_eq!(read(&waiting)["status"], "pending");

    local.json(&format!("operator permit {auditor}"));
    assert_eq!(settled(&waiting)["status"], "passed");
    eventually("it clears", || (judge("judge_models_without_auditor") == 0.0).then_some(()));
    let audits = local.json("operator audits");
    assert_eq!((&audits["passed"], &audits["unaudited"]), (&2.into(), &1.into()));

    // A permit also admits a key that was removed while it had one.
    local.json(&format!("operator admit {auditor} --remove"));
    eventually("it has left", || (judge("judge_models_without_auditor") == 1.0).then_some(()));
    local.json(&format!("operator permit {auditor}"));
    eventually("it is back", || (judge("judge_models_without_auditor") == 0.0).then_some(()));
}
