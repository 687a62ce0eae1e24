//! What `tollgate market` lists, as the operator changes its terms, its names and its models.

use rustix::process::Signal;
use serde_json::json;

use crate::local::{Local, eventually, get, signal};
use crate::payments::failure;

#[test]
fn the_market_shows_new_terms_and_a_retired_model_sells_nothing_until_it_is_opened_again() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--servers 2 --watchers 0");
    let offers = || local.json("market")["models"][0]["offers"].as_array().unwrap().len();
    let model = local.json("market")["models"][0].take();
    assert_eq!((&model["name"], &model["source"], offers()), (&json!("tiny"), &json!("tiny"), 2));
    assert!(String::from_utf8(local.run("market").stdout).unwrap().contains("server-1"));

    let terms = local.json("operator terms --min-stake 5000 --collateral 120");
    assert_eq!((&terms["min_stake"], &terms["collateral"]), (&json!(5000), &json!(120)));
    assert_eq!(local.json("market")["terms"], terms);
    let dear = "operator terms --replay-price 1000000000";
    assert!(failure(&local, dear).contains("2 of 2 sellers"));
    assert!(failure(&local, "operator terms --collateral 4294967295").contains("2 of 2 sellers"));
    assert!(failure(&local, "operator terms --bond 1000000000000000").contains("2 of 2 sellers"));
    // They would list themselves again at the new default price.
    let signal_servers = |sent| ["server-0", "server-1"].map(|it| signal(local.node(it).pid, sent));
    signal_servers(Signal::STOP);
    local.json(&format!("{dear} --delist"));
    assert_eq!(offers(), 0);
    local.json(&format!("operator terms --replay-price {}", terms["replay_price"]));
    signal_servers(Signal::CONT);

    assert!(failure(&local, "operator retire tinny").contains("no model is called tinny"));
    local.json("operator retire tiny");
    assert_eq!((local.json("market")["models"][0]["retired"].take(), offers()), (json!(true), 0));
    eventually("the gateway stops buying", || local.chat("server-0").get("error").map(drop));
    local.json("operator retire tiny --undo");
    eventually("it buys again", || local.chat("server-0").get("id").map(drop));
}

#[test]
fn a_name_and_the_cluster_file_are_enough_to_sell_and_to_buy() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--servers 1 --watchers 0");
    local.json("operator register --model tiny --name house-2.5");
    assert_eq!(local.json("market")["models"][1]["offers"][0]["name"], "server-0");
    for node in &mut local.roster.nodes {
        for argument in node.argv.iter_mut().filter(|it| it.ends_with("tiny")) {
            *argument = argument.replace("tiny", "house-2.5");
        }
    }
    for name in ["server-0", "gateway"] {
        local.kill(name);
        local.restart(name, &[]);
    }
    assert_eq!(local.api("models", None)["data"][0]["id"], "house-2.5");
    let request = json!({
        "model": "house-2.5",
        "messages": [{"role": "user", "content": "hi"}],
        "max_tokens": 4,
    });
    let buy = || local.api("chat/completions", Some(request.clone())).get("receipt").map(drop);
    eventually("an answer is bought under the new name", buy);
}

#[test]
fn a_default_price_follows_the_terms_and_a_server_that_they_delist_says_so() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--servers 2 --watchers 0");
    local.kill("server-1");
    local.restart("server-1", &["--prompt-price", "1", "--output-price", "1"]);
    local.json("operator terms --replay-price 100000 --delist");
    eventually("the default price is listed", || local.chat("server-0").get("id").map(drop));
    let readiness = || get(&format!("{}/readyz", local.node("server-1").http));
    eventually("the other says why it is not", || {
        readiness().filter(|it| it.1.contains("raise its prices"))
    });
    local.json("operator terms --replay-price 100");
    eventually("it is ready again", || readiness().filter(|it| it.0 == 200));
}

#[test]
fn a_greedy_purchases_root_is_reached_again_from_its_salt() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--servers 1 --watchers 0");
    let request = json!({"model": "tiny", "prompt": "Hello", "max_tokens": 8, "temperature": 0});
    let receipt = local.api("completions", Some(request))["receipt"].take();
    let mut run = std::process::Command::new(env!("CARGO_BIN_EXE_tollgate"));
    run.args("run --json --model tiny --raw --prompt Hello --max-tokens 8 --salt".split(' '));
    let output = run.arg(receipt["salt"].as_str().unwrap()).output().unwrap();
    let ran: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(ran["root"].as_str().unwrap(), receipt["root"]);
}
