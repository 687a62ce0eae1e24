//! What `tollgate market` lists, as the operator changes its terms, its names and its models.

use serde_json::json;

use crate::local::{Local, eventually};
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
    local.json(&format!("{dear} --delist"));
    assert_eq!(offers(), 0);
    local.json(&format!("operator terms --replay-price {}", terms["replay_price"]));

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
