//! One gateway in front of the servers of two models.

use serde_json::{Value, json};
use tollgate_devnet::{Node, Ports};

use crate::local::{Local, eventually, get};
use crate::monitoring::level;
use crate::restores::{back_up, restore};

/// Starts a server of `micro` beside the market's server of `tiny`, with a key of its own.
fn serve_micro(local: &mut Local) {
    assert!(local.run("operator register --model micro").status.success());
    let key = local.dir.join("second.key");
    let seller = tollgate_wire::new_identity();
    tollgate_wire::write_key(&key, &seller).unwrap();
    assert!(
        local.run(&format!("operator issue {} --total 1000000000", seller.key())).status.success()
    );
    let mut ports = Ports::starting_at(0).unwrap();
    let [listen, http] = [(); 2].map(|()| ports.take().unwrap());
    let dir = local.dir.display();
    let command = format!(
        "{} server --cluster {dir}/cluster.toml --key {dir}/second.key --data {dir}/second \
         --model micro --name second --prompt-price 2 --output-price 3 \
         --stake 1000000000 --listen {listen} --http {http}",
        env!("CARGO_BIN_EXE_tollgate")
    );
    let node = Node {
        name: "second".to_owned(),
        argv: command.split_whitespace().map(str::to_owned).collect(),
        http: format!("http://{http}"),
        ..local.node("server-0").clone()
    };
    local.roster.nodes.push(node);
    local.restart("second", &[]);
}

#[test]
fn a_model_with_no_server_shows_in_the_metrics_of_a_gateway_that_is_ready() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    assert!(local.run("operator register --model micro").status.success());
    local.kill("gateway");
    local.restart("gateway", &["--model", "micro"]);
    eventually("one is counted", || {
        (level(&local, "gateway", "unserved_models") == 1.0).then_some(())
    });
}

#[test]
fn one_gateway_sells_two_models_each_at_its_listed_price() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    serve_micro(&mut local);
    local.kill("gateway");
    local.restart("gateway", &["--model", "micro"]);
    let models = eventually("each model's server answers", || {
        let models = local.api("models", None)["data"].as_array()?.clone();
        models.iter().all(|model| model["servers"] == 1).then_some(models)
    });
    assert_eq!(Vec::from_iter(models.iter().map(|it| &it["id"])), ["tiny", "micro"]);
    assert_ne!(models[0]["pricing"], models[1]["pricing"]);

    let ask = |model: &Value, length| {
        let body = json!({"model": model, "prompt": "a".repeat(length), "max_tokens": 8, "ignore_eos": true});
        local.api("completions", Some(body))
    };
    for (model, server) in models.iter().zip(["server-0", "second"]) {
        let answer = ask(&model["id"], 5);
        assert_eq!((&answer["model"], &answer["provider"]), (&model["id"], &json!(server)));
        let price = |kind: &str| model["pricing"][kind].as_str().unwrap().parse::<u64>().unwrap();
        assert_eq!(answer["receipt"]["price"], 5 * price("prompt") + 8 * price("completion"));
        assert_eq!(local.api("answers", None)["data"][0]["model"], model["id"]);
        let content = format!("answers/{}/content", answer["id"].as_str().unwrap());
        assert_eq!(local.api(&content, None)["text"], answer["choices"][0]["text"]);
    }
    assert_eq!(ask(&json!("tiny"), 10_000)["error"]["code"], "context_length_exceeded");
    assert_eq!(ask(&json!("micro"), 10_000)["usage"]["prompt_tokens"], 10_000);
    let unknown = ask(&json!("gpt-4"), 5);
    assert_eq!(unknown["error"]["message"], "this gateway offers only `tiny`, `micro`");
}

#[test]
fn parties_outlast_a_restore_that_undoes_a_registration_and_take_the_model_up_once_it_is_back() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    let backup = back_up(&local);
    serve_micro(&mut local);
    local.kill("gateway");
    local.restart("gateway", &["--model", "micro"]);

    restore(&mut local, &backup);
    for party in ["gateway", "second"] {
        eventually("it misses the model", || {
            let log = std::fs::read_to_string(local.restarted.log(party)).ok()?;
            log.contains("ask the operator to register").then_some(())
        });
    }
    let wait_until_sold = |local: &mut Local, model: &str| {
        eventually("it is sold", || {
            assert_eq!(local.restarted.reap(), []);
            get(&format!("{}/readyz", local.node("gateway").http)).filter(|it| it.0 == 200)?;
            let body = json!({"model": model, "prompt": "a", "max_tokens": 1});
            (local.api("completions", Some(body))["model"] == model).then_some(())
        })
    };
    wait_until_sold(&mut local, "tiny");
    assert_eq!(level(&local, "gateway", "unserved_models"), 1.0);

    local.json("operator register --model micro");
    let seller = tollgate_wire::read_key(&local.dir.join("second.key")).unwrap().key();
    local.json(&format!("operator issue {seller} --total 1000000000"));
    wait_until_sold(&mut local, "micro");
}
