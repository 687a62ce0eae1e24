//! What an agent pays for the part of its prompt that repeats.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::local::{Local, agent, eventually};
use crate::monitoring::level;

fn count(value: &Value) -> u64 {
    value.as_u64().unwrap_or_else(|| panic!("{value} is no count"))
}

/// The responses to twelve turns, each of which adds a tool's result to the history.
fn converse(local: &Local, task: &str, extra: &Value) -> Vec<Value> {
    let rules = "You are an agent. Use the tools, and say what you have found. ".repeat(8);
    let mut messages =
        vec![json!({"role": "system", "content": rules}), json!({"role": "user", "content": task})];
    let turn = |number| {
        let mut request = json!({"model": "tiny", "messages": messages, "max_tokens": 8,
            "structured_outputs": {"regex": "[a-z]{6}"}});
        request.as_object_mut().unwrap().extend(extra.as_object().unwrap().clone());
        let response = local.api("chat/completions", Some(request));
        let said = &response["choices"][0]["message"]["content"];
        messages.push(json!({"role": "assistant", "content": said}));
        messages.push(
            json!({"role": "user", "content": format!("Result {number}: no match. ").repeat(3)}),
        );
        response
    };
    (0..12).map(turn).collect()
}

#[test]
fn twelve_turns_on_four_servers_keep_to_one_and_cost_under_a_third() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--servers 4 --watchers 1");
    // The gateway is ready once one server answers, and a later one would take its conversations over.
    eventually("all four answer", || (level(&local, "gateway", "servers") == 4.0).then_some(()));
    let pricing = local.api("models/tiny", None)["pricing"].take();
    let [prompt_price, output_price, cached_price] = ["prompt", "completion", "input_cache_read"]
        .map(|name| pricing[name].as_str().unwrap().parse::<f64>().unwrap());
    assert_eq!(cached_price, prompt_price / 10.0);

    let mut spent = 0;
    let mut last = Value::Null;
    for (task, extra) in [("Find it.", json!({})), ("Fix it.", json!({"prompt_cache_key": "job"}))]
    {
        let turns = converse(&local, task, &extra);
        let servers = BTreeSet::from_iter(turns.iter().map(|it| it["provider"].as_str().unwrap()));
        assert_eq!(servers.len(), 1, "{servers:?}");
        let sum = |pointer| turns.iter().map(|it| count(it.pointer(pointer).unwrap())).sum::<u64>();
        let [prompt, cached, output, cost] = [
            "/usage/prompt_tokens",
            "/usage/prompt_tokens_details/cached_tokens",
            "/usage/completion_tokens",
            "/usage/cost",
        ]
        .map(|pointer| sum(pointer) as f64);
        let undiscounted = prompt * prompt_price + output * output_price;
        println!(
            "{cached} of {prompt} tokens were cached, for {cost} credits in place of {undiscounted}"
        );
        assert!(cached >= 0.8 * prompt && cost < undiscounted / 3.0);
        // Each bill is rounded up to a whole credit.
        let rounding = cost - (undiscounted - cached * (prompt_price - cached_price));
        assert!((-0.01..12.0).contains(&rounding), "{rounding}");
        spent += sum("/receipt/price");
        last = turns[11].clone();
    }
    assert_eq!(count(&local.api("usage", None)["spent"]), spent);
    let listed = local.api("answers?limit=1", None)["data"][0].take();
    assert_eq!(listed["cached_tokens"], last["usage"]["prompt_tokens_details"]["cached_tokens"]);
    assert_eq!(local.json(&format!("verify {}", last["id"].as_str().unwrap()))["right"], true);

    local.kill(last["provider"].as_str().unwrap());
    let turns = converse(&local, "Fix it.", &json!({"prompt_cache_key": "job"}));
    let servers = BTreeSet::from_iter(turns.iter().map(|it| it["provider"].as_str().unwrap()));
    assert!(servers.len() == 1 && turns[0]["provider"] != last["provider"], "{servers:?}");
}

#[test]
fn each_api_reports_cached_tokens_in_its_own_fields_and_a_retry_reports_the_same() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--watchers 0");
    let chat = json!([{"role": "user", "content": "Say it again. ".repeat(20)}]);
    let post = |path: &str, idempotency_key: &str, body: &Value| -> Value {
        let request = agent().post(format!("{}/{path}", local.roster.gateway));
        let request = request.header("x-api-key", &local.roster.api_key);
        let response = request.header("Idempotency-Key", idempotency_key).send(body.to_string());
        let body = response.unwrap().body_mut().read_to_string().unwrap();
        serde_json::from_str::<Value>(&body).unwrap()["usage"].take()
    };
    let message = json!({"model": "tiny", "messages": chat, "max_tokens": 1});
    let first = post("messages", "first", &message);
    let prompt = count(&first["input_tokens"]);
    assert_eq!(first["cache_read_input_tokens"], 0);

    let second = post("messages", "second", &message);
    assert_eq!([&second["input_tokens"], &second["cache_read_input_tokens"]], [1, prompt - 1]);
    assert!(count(&second["cost"]) < count(&first["cost"]) / 5);
    assert_eq!(post("messages", "second", &message), second);

    let response = json!({"model": "tiny", "input": chat, "max_output_tokens": 1});
    let usage = post("responses", "third", &response);
    let counts = [&usage["input_tokens"], &usage["input_tokens_details"]["cached_tokens"]];
    assert_eq!(counts, [prompt, prompt - 1]);
}
