//! A server that alters a tool's arguments falls, and its buyer hears of it.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use serde_json::{Value, json};

use crate::local::{Local, eventually, get};

/// The JSON of the next post to `listener`, which accepts it.
fn next_post(listener: &TcpListener) -> Value {
    listener.set_nonblocking(true).unwrap();
    let (mut stream, _) = eventually("the webhook is called", || listener.accept().ok());
    stream.set_nonblocking(false).unwrap();
    let mut reader = BufReader::new(&stream);
    (&mut reader).lines().map(Result::unwrap).find(String::is_empty);
    let post = serde_json::Deserializer::from_reader(reader).into_iter().next().unwrap().unwrap();
    stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").unwrap();
    post
}

/// The answer's id and its call's arguments, if it has a whole call that is valid JSON.
fn buy_call(local: &Local, server: &str, max_tokens: u32) -> Option<(String, Value)> {
    let account = json!({"type": "string", "pattern": "^[ -~]{80}$"});
    let parameters =
        json!({"type": "object", "properties": {"account": account}, "required": ["account"]});
    let body = json!({"model": "tiny", "messages": [{"role": "user", "content": "Pay the rent"}],
        "tools": [{"type": "function", "function": {"name": "pay", "parameters": parameters}}],
        "tool_choice": "required", "parallel_tool_calls": false, "max_tokens": max_tokens,
        "seed": 1, "provider": {"only": [server]}});
    let answer = local.api("chat/completions", Some(body));
    let arguments =
        answer["choices"][0]["message"]["tool_calls"][0]["function"]["arguments"].as_str()?;
    Some((answer["id"].as_str()?.to_owned(), serde_json::from_str(arguments).ok()?))
}

#[test]
fn an_altered_argument_is_overturned_and_its_buyer_is_told_in_four_ways() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--cheaters 1 --challenge-window 10m");
    let hook = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", hook.local_addr().unwrap());
    let secret = dir.path().join("webhook.secret");
    crate::write_secret(&secret, &format!("whsec_{}", "abcd".repeat(8)));
    local.wipe("cheater-0");
    local.restart("cheater-0", &["--lie", "output"]);
    local.kill("gateway");
    local.restart("gateway", &["--webhook", &url, "--webhook-secret", secret.to_str().unwrap()]);

    // The cheater changes one token at random. Some of its lies break the call, and the gateway catches others itself.
    let (honest_id, honest) = buy_call(&local, "server-0", 400).unwrap();
    // A request that repeats a failed one is its retry, and would meet the same lie for ever.
    let mut limits = 400..;
    let (id, _) = eventually("a call has another account, and looks sound", || {
        buy_call(&local, "cheater-0", limits.next()?)
            .filter(|(_, it)| it["account"].is_string() && *it != honest)
    });
    assert_eq!(local.settled(&id)["status"], "overturned");

    let post =
        std::iter::repeat_with(|| next_post(&hook)).find(|it| it["data"]["id"] == id).unwrap();
    assert_eq!(
        (&post["type"], &post["data"]["refunded"]),
        (&json!("answer.overturned"), &json!(true))
    );
    let listed = local.api("answers?status=overturned&limit=1000", None).to_string();
    assert!(listed.contains(&id) && !listed.contains(&honest_id), "{listed}");
    let log = fs::read_to_string(dir.path().join("logs/gateway.log")).unwrap();
    assert!(log.lines().any(|line| line.contains(&id) && line.contains("overturned")), "{log}");
    let (_, metrics) = get(&format!("{}/metrics", local.node("gateway").http)).unwrap();
    let count =
        metrics.lines().find_map(|it| it.strip_prefix("tollgate_answers_overturned_total "));
    assert!(count.unwrap().parse::<u64>().unwrap() > 0);
}
