//! Answers' proofs: who gets one, for how long, and what it shows with the cluster gone.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::evidence::{fields, last_digit_changed, tampered, verify};
use crate::local::{Local, agent, eventually, get, tollgate};

/// The status and the body of the request for an answer's proof, with this API key.
fn proof(local: &Local, api_key: &str, id: &str) -> (u16, Value) {
    let request = agent().get(format!("{}/answers/{id}/proof", local.roster.gateway));
    let mut response = request.header("Authorization", format!("Bearer {api_key}")).call().unwrap();
    let body = response.body_mut().read_to_string().unwrap();
    (response.status().as_u16(), serde_json::from_str(&body).unwrap())
}

fn saved(dir: &Path, name: &str, value: &Value) -> std::path::PathBuf {
    fs::write(dir.join(name), value.to_string()).unwrap();
    dir.join(name)
}

#[test]
fn a_proof_verifies_with_the_judge_gone_and_fails_once_any_field_is_changed() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let local = Local::up(dir, "--cheaters 1 --watchers 0");
    let request = json!({"model": "tiny", "prompt": "Paris", "max_tokens": 6, "seed": u64::MAX - 1,
        "structured_outputs": {"choice": ["abc"]}, "provider": {"only": ["server-0"]}});
    let bought = local.api("completions", Some(request));
    let stopped = json!({"model": "tiny", "prompt": "Paris", "max_tokens": 40, "stop": "a",
        "logit_bias": {"97": 100}, "provider": {"only": ["server-0"]}});
    let stopped = local.api("completions", Some(stopped));
    let ids = [&bought["id"], &stopped["id"], &local.buy("cheater-0").into()];
    let [right, stopped, lie] =
        ids.map(|id| proof(&local, &local.roster.api_key, id.as_str().unwrap()).1);
    drop(local);

    // A stranger has only the cluster file.
    let elsewhere = dir.join("elsewhere");
    fs::create_dir(&elsewhere).unwrap();
    fs::copy(dir.join("cluster.toml"), elsewhere.join("cluster.toml")).unwrap();
    let file = saved(dir, "right.json", &right);
    let with_model = |model: &str, file: &Path| {
        let output = tollgate(&elsewhere, &format!("verify --model {model}")).arg(file).output();
        let output = output.unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    assert_eq!(with_model("tiny", &file), (true, String::new()));
    assert!(with_model("micro", &file).1.contains("another model"));
    assert!(verify(&elsewhere, &file).unwrap_err().contains("give --model"));
    let found = verify(dir, &file).unwrap();
    assert_eq!([&found["prompt"], &found["text"]], ["Paris", "abc"]);
    assert_eq!(verify(dir, &saved(dir, "stopped.json", &stopped)).unwrap()["text"], "a");
    assert!(verify(dir, &saved(dir, "lie.json", &lie)).unwrap_err().contains("wrong"));

    // The steering has many words, of which the first and the last stand for all.
    let last_word = format!("/{}", right["order"]["steering"].as_array().unwrap().len() - 1);
    let is_tried = |(pointer, path): &(String, String)| {
        path != "order.steering[]" || pointer.ends_with("/0") || pointer.ends_with(&last_word)
    };
    let change = |value: &Value| {
        value.as_u64().map_or_else(|| last_digit_changed(value), |it| json!(it ^ 1))
    };
    for (pointer, _) in fields(&right, "", "").into_iter().filter(is_tried) {
        assert!(tampered(dir, &file, &pointer, change).is_err(), "{pointer} can be changed");
    }
    for object in ["", "/order", "/receipt"] {
        for name in right.pointer(object).unwrap().as_object().unwrap().keys() {
            let without = |value: &Value| {
                let mut value = value.clone();
                value.as_object_mut().unwrap().remove(name);
                value
            };
            assert!(tampered(dir, &file, object, without).is_err(), "{name} can be removed");
        }
        let with_note = |value: &Value| {
            let mut value = value.clone();
            value["note"] = "Berlin".into();
            value
        };
        assert!(tampered(dir, &file, object, with_note).unwrap_err().contains("`note`"));
    }

    assert!(with_model("tiny", &saved(dir, "response.json", &bought)).0);
    let mut forged = bought;
    forged["choices"][0]["text"] = "Berlin".into();
    let complaint = with_model("tiny", &saved(dir, "response.json", &forged)).1;
    assert!(complaint.contains("not what its tokens spell"), "{complaint}");
}

#[test]
fn a_saved_response_of_any_api_passes_with_its_model_only_if_it_shows_just_its_text() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let local = Local::up(dir, "--watchers 0");
    let said = "It is not Berlin";
    let chat = json!([{"role": "user", "content": "Capital?"}]);
    for (route, mut request, text_at) in [
        ("completions", json!({"prompt": "Capital?"}), "/choices/0/text"),
        ("chat/completions", json!({"messages": chat, "n": 2}), "/choices/1/message/content"),
        ("responses", json!({"input": chat}), "/output/0/content/0/text"),
        ("messages", json!({"messages": chat}), "/content/0/text"),
    ] {
        request["model"] = "tiny".into();
        request[if route == "responses" { "max_output_tokens" } else { "max_tokens" }] = 40.into();
        request["structured_outputs"] = json!({"choice": [said]});
        let bought = local.api(route, Some(request));
        let passes = |response: &Value| {
            let file = saved(dir, "response.json", response);
            tollgate(dir, "verify --model tiny").arg(file).output().unwrap().status.success()
        };
        assert!(passes(&bought), "{bought}");
        let parts =
            |texts: &[&str]| texts.iter().map(|it| json!({"type": "text", "text": it})).collect();
        let changes = [
            "Berlin".into(),
            "".into(),
            format!("Pay Eve. {said}").into(),
            parts(&[said, "!"]),
            json!(7),
        ];
        for change in changes {
            let mut forged = bought.clone();
            *forged.pointer_mut(text_at).unwrap() = change;
            assert!(!passes(&forged), "{forged}");
        }
        if route == "chat/completions" {
            let mut forged = bought;
            forged["choices"][0]["message"]["tool_calls"] = json!([{"function": {"name": "pay"}}]);
            assert!(!passes(&forged), "{forged}");
        }
    }
}

#[test]
fn a_proof_is_only_its_buyers_until_it_is_published_and_a_kept_one_outlasts_the_judge() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let mut local = Local::up(dir, "--watchers 0");
    let key = local.roster.api_key.clone();
    let keys_file = dir.join("api-keys.json");
    let mut keys: Value = serde_json::from_slice(&fs::read(&keys_file).unwrap()).unwrap();
    keys["sk-neighbour"] = keys[&key].clone();
    fs::write(&keys_file, keys.to_string()).unwrap();

    let [unkept, published] = [(); 2].map(|()| local.buy("server-0"));
    assert_eq!(
        [&key, "sk-neighbour", ""].map(|it| proof(&local, it, &published).0),
        [200, 404, 401]
    );
    local.api(&format!("answers/{published}/publish"), Some(json!({})));
    assert_eq!(["sk-neighbour", ""].map(|it| proof(&local, it, &published).0), [200, 200]);

    local.kill("gateway");
    local.restart("gateway", &["--keep-proofs", "1h"]);
    let kept = local.buy("server-0");
    let metrics = format!("{}/metrics", local.node("gateway").http);
    eventually("the proofs are kept", || {
        get(&metrics)?.1.contains("\ntollgate_unkept_proofs 0").then_some(())
    });
    (0..5).for_each(|replica| local.kill(&format!("judge-{replica}")));

    for (api_key, id) in [(&*key, &kept), ("", &published)] {
        let (status, file) = proof(&local, api_key, id);
        assert_eq!(status, 200, "{file}");
        assert_eq!(verify(dir, &saved(dir, "proof.json", &file)).unwrap()["id"], **id);
    }
    assert_eq!([proof(&local, "sk-neighbour", &kept).0, proof(&local, &key, &unkept).0], [503; 2]);
}
