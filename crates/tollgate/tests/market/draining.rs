//! A server that has had SIGTERM, and finishes the sales under way.

use std::io::{BufRead, BufReader};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::local::{Local, agent, eventually, signal};

/// Such a run takes many times as long as the test needs.
const LIMIT: usize = 60_000;

#[test]
fn a_closed_stream_ends_its_run_at_a_server_that_is_draining() {
    let dir = tempfile::tempdir().unwrap();
    let local =
        Local::up(dir.path(), "--model micro --servers 1 --watchers 0 --challenge-window 1h");
    let request = json!({"model": local.roster.model, "prompt": "x", "max_tokens": LIMIT, "ignore_eos": true,
        "logit_bias": {"120": 100}, "stream": true});
    let response = eventually("a stream begins", || {
        let call = agent().post(format!("{}/completions", local.roster.gateway));
        let call = call.header("Authorization", format!("Bearer {}", local.roster.api_key));
        call.send(request.to_string()).ok().filter(|it| it.status() == 200)
    });
    let mut lines = BufReader::new(response.into_body().into_reader()).lines();
    let event =
        lines.find_map(|it| it.unwrap().strip_prefix("data: ")?.parse::<Value>().ok()).unwrap();

    signal(local.node("server-0").pid, Signal::TERM);
    eventually("new orders are refused", || local.chat("server-0").get("error").map(drop));
    drop(lines);

    let path = format!("answers/{}/content", event["id"].as_str().unwrap());
    let billed =
        eventually("the claim", || local.api(&path, None)["tokens"].as_array().map(Vec::len));
    assert!(billed < LIMIT, "the whole limit is billed");
}
