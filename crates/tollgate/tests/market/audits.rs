//! Audits, as a buyer meets them.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::local::{Local, agent, eventually, signal};

impl Local<'_> {
    fn read(&self, path: &str) -> Value {
        let request = agent().get(format!("{}/{path}", self.roster.gateway));
        let reply = request.header("Authorization", format!("Bearer {}", self.roster.api_key));
        serde_json::from_str(&reply.call().unwrap().body_mut().read_to_string().unwrap()).unwrap()
    }

    /// The status, and the body or a stream's last event with data. `key` is the idempotency key.
    fn order(&self, key: &str, servers: &[&str], more: Value) -> (u16, Value) {
        let mut body = json!({"model": "tiny", "prompt": "Why?", "max_tokens": 12, "seed": 1,
            "audit": true, "provider": {"only": servers}});
        body.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        let mut reply = (agent().post(format!("{}/completions", self.roster.gateway)))
            .header("Authorization", format!("Bearer {}", self.roster.api_key))
            .header("Idempotency-Key", key)
            .send(body.to_string())
            .unwrap();
        let text = reply.body_mut().read_to_string().unwrap();
        let parse = |line: &str| serde_json::from_str(line.trim_start_matches("data: ")).ok();
        (reply.status().as_u16(), text.lines().rev().find_map(parse).unwrap())
    }

    fn balance(&self) -> u64 {
        self.read("credits")["balance"].as_u64().unwrap()
    }
}

fn cost(reply: &Value) -> u64 {
    reply["receipt"]["price"].as_u64().unwrap() + reply["audit"]["price"].as_u64().unwrap()
}

#[test]
fn an_audited_purchase_delivers_only_a_right_answer_and_pays_only_for_that() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--cheaters 1 --challenge-window 1h");
    assert_eq!(local.read("models")["data"][0]["auditors"], 1);
    let start = local.balance();

    let (_, right) = local.order("right", &["server-0"], json!({}));
    let id = right["id"].as_str().unwrap();
    assert_eq!(local.read(&format!("answers/{id}"))["audited"], true);
    assert_eq!(local.json(&format!("answer {id}"))["audit"]["auditor"], right["audit"]["auditor"]);

    for stream in [false, true] {
        let key = format!("lie {stream}");
        let (status, lie) = local.order(&key, &["cheater-0"], json!({ "stream": stream }));
        assert_eq!(status, if stream { 200 } else { 502 });
        assert_eq!(lie["error"]["code"], "audit_failed");
    }

    // This key's first answer is the cheater's, so the retry must buy a second, and only once.
    let both = ["server-0", "cheater-0"];
    let [again, retried] = [(); 2].map(|()| local.order("lie false", &both, json!({})).1);
    for receipt in [&again["receipt"], &right["receipt"]] {
        let run =
            "run --json --model tiny --raw --prompt Why? --max-tokens 12 --seed 1 --temperature 1";
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_tollgate"));
        command.args(run.split(' ')).args(["--salt", receipt["salt"].as_str().unwrap()]);
        let truth: Value = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
        assert!(truth["root"].is_string());
        assert_eq!([&receipt["root"], &receipt["tokens"]], [&truth["root"], &truth["tokens"]]);
    }
    assert_eq!(again["id"], retried["id"]);
    assert_eq!(local.read(&format!("answers/{}", again["id"].as_str().unwrap()))["audited"], true);

    let asked = local.json("ask --audit --server server-0 --max-tokens 4 Why");
    let paid = cost(&right) + cost(&again) + cost(&asked);
    eventually("the lies are refunded", || (local.balance() == start - paid).then_some(()));
}

#[test]
fn while_the_auditor_is_down_answers_wait_and_buyers_are_told() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--audit-share 1 --challenge-window 1s --allowance 1h";
    let mut local = Local::up(dir.path(), flags);
    local.kill("gateway");
    local.restart("gateway", &["--audit-timeout", "1s"]);
    local.kill("watcher-0");

    let drawn = local.buy("server-0");
    let (status, overdue) = local.order("key", &["server-0"], json!({}));
    assert_eq!((status, &overdue["error"]["code"]), (504, &json!("audit_timeout")));
    let waiting = eventually("its window has closed", || {
        let told = local.json(&format!("answer {drawn}"));
        Some(told).filter(|it| it["log_time_ms"].as_u64() > it["window_closes_at_ms"].as_u64())
    });
    assert_eq!((&waiting["status"], &waiting["audited"]), (&json!("pending"), &json!(false)));

    let balance = local.balance();
    local.restart("watcher-0", &[]);
    assert_eq!(local.settled(&drawn)["status"], "final");
    assert_eq!(local.read(&format!("answers/{drawn}"))["audited"], true);
    eventually("the retry is audited", || {
        (local.order("key", &["server-0"], json!({})).0 == 200).then_some(())
    });
    assert_eq!(local.balance(), balance);

    // A watcher that is stopped leaves its seat.
    signal(local.restarted.nodes().find(|it| it.name == "watcher-0").unwrap().pid, Signal::TERM);
    let auditors = || local.read("models")["data"][0]["auditors"].clone();
    eventually("the model has no auditor", || (auditors() == 0).then_some(()));
    let (status, refused) = local.order("other", &["server-0"], json!({}));
    assert_eq!((status, &refused["error"]["code"]), (503, &json!("no_auditor")));
    assert_eq!(local.balance(), balance);
}
