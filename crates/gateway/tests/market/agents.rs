//! Coding agents, on a server that follows a script.

use std::process::{Command, Stdio};

use axum::Router;
use serde_json::{Value, json};
use tollgate_model::{Model, Shape, Weights};
use tollgate_protocol::{Delivery, GameParams, Token};

use crate::api::{gateway, post_to};
use crate::square::{PLENTY, Square};

/// What the agents are to find in a file.
const NOTE: &str = "harbour-42";

/// A gateway whose server replies to each prompt's text as `script` says.
async fn scripted(square: &Square, script: fn(&str) -> String) -> Router {
    let server = square.rogue("server", move |deal| async move {
        let prompt = Vec::from_iter(deal.prompt.iter().filter_map(|&it| u8::try_from(it).ok()));
        let mut output =
            Vec::from_iter(script(&String::from_utf8_lossy(&prompt)).bytes().map(Token::from));
        output.push(deal.order.body.task.stop[0]);
        vec![deal.says(&output), Delivery::Receipt(deal.claim(&output).await.unwrap())]
    });
    server.await;
    gateway(square, &square.party(PLENTY).await).await
}

fn call(name: &str, arguments: &Value) -> String {
    format!("<tool_call>\n{{\"name\": \"{name}\", \"arguments\": {arguments}}}\n</tool_call>")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_function_of_a_namespace_is_called_in_that_and_sent_back_so() {
    let square = Square::open().await;
    let api = scripted(&square, |prompt| {
        let made = call("goals.get", &json!({}));
        if prompt.contains(&made) { "done".to_owned() } else { made }
    });
    let api = api.await;
    let get = json!({"type": "function", "name": "get", "strict": false});
    let tools = json!([get, {"type": "namespace", "name": "goals", "description": "Goals.", "tools": [get]},
        {"type": "web_search", "external_web_access": false}]);
    let mut input = vec![json!({"role": "user", "content": "hi"})];
    let ask = |input: &[Value], stream| {
        let body = json!({"model": "tiny", "input": input, "tools": tools, "stream": stream, "max_output_tokens": 99});
        post_to(api.clone(), "/v1/responses", None, body)
    };
    let events = ask(&input, true).await.parts;
    let item = &events.iter().find(|it| it["type"] == "response.output_item.done").unwrap()["item"];
    assert_eq!([&item["namespace"], &item["name"]], ["goals", "get"]);
    input.extend([
        item.clone(),
        json!({"type": "function_call_output", "call_id": item["call_id"], "output": "none"}),
    ]);
    assert_eq!(ask(&input, false).await.parts[0]["output"][0]["content"][0]["text"], "done");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_claude_code_adds_to_a_request_changes_no_prompt() {
    let square = Square::open().await;
    let api = scripted(&square, |prompt| blake3::hash(prompt.as_bytes()).to_string()).await;
    let text = |text| json!({"type": "text", "text": text});
    let body = |found, system, tool| {
        json!({"model": "tiny", "max_tokens": 99, "system": system, "tools": [tool], "messages": [
            {"role": "user", "content": "hi"},
            {"role": "assistant", "content": [{"type": "tool_use", "id": "a", "name": "Find", "input": {}}]},
            {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "a", "content": [found]}]}]})
    };
    let ask = async |body| post_to(api.clone(), "/v1/messages", None, body).await.parts.remove(0);
    let plain = ask(body(text("Find"), json!("Be brief."), json!({"name": "Find"}))).await;
    let mut its_own = body(
        json!({"type": "tool_reference", "tool_name": "Find"}),
        json!([text("x-anthropic-billing-header: cc_version=2;"), text("Be brief.")]),
        json!({"name": "Find", "defer_loading": true}),
    );
    its_own["context_management"] =
        json!({"edits": [{"type": "clear_thinking_20251015", "keep": "all"}]});
    assert!(plain["content"].is_array(), "{plain}");
    assert_eq!(ask(its_own.clone()).await["content"], plain["content"]);
    its_own["context_management"]["edits"][0]["keep"] =
        json!({"type": "thinking_turns", "value": 1});
    assert_eq!(ask(its_own).await["error"]["param"], "context_management");
}

/// The recipes of `docs/clients.md`.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs `codex` and `claude`, from the npm packages @openai/codex and @anthropic-ai/claude-code"]
async fn codex_and_claude_code_each_finish_a_tool_loop() {
    let shape = Shape { vocabulary: Shape::TINY.vocabulary, context: 1 << 16, ..Shape::MICRO };
    let model = Model::new(Weights::seeded(shape, 0).unwrap()).unwrap();
    let square = Square::open_for(model, GameParams::default()).await;
    let api = scripted(&square, |prompt| match prompt {
        _ if prompt.contains(NOTE) => format!("It says {NOTE}."),
        _ if !prompt.contains("goals.get_goal") => call("Bash", &json!({"command": "cat note"})),
        _ if !prompt.contains(&call("goals.get_goal", &json!({}))) => {
            call("goals.get_goal", &json!({}))
        }
        _ => call("exec_command", &json!({"cmd": "cat note"})),
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, api.await).into_future());
    let home = tempfile::tempdir().unwrap();
    std::fs::write(home.path().join("note"), NOTE).unwrap();
    let provider = format!(
        r#"model_providers.tollgate={{name="Tollgate",base_url="{url}/v1",env_key="TOLLGATE_API_KEY"}}"#
    );
    let codex = [
        "codex",
        "exec",
        "--skip-git-repo-check",
        "-m",
        "tiny",
        "-c",
        "model_provider=tollgate",
        "-c",
        &provider,
    ];
    for words in [&codex[..], &["claude", "--model", "tiny", "-p"]] {
        let mut agent = Command::new(words[0]);
        agent
            .args(&words[1..])
            .arg("What does the note say?")
            .current_dir(&home)
            .stdin(Stdio::null());
        agent.env_clear().env("PATH", std::env::var_os("PATH").unwrap()).env("HOME", home.path());
        agent.envs([
            ("TOLLGATE_API_KEY", "sk-test"),
            ("ANTHROPIC_API_KEY", "sk-test"),
            ("ANTHROPIC_BASE_URL", &url),
        ]);
        let output = tokio::task::spawn_blocking(move || agent.output()).await.unwrap().unwrap();
        let [said, logged] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        println!("{logged}{said}");
        assert!(
            output.status.success() && said.contains(NOTE) && !logged.contains("unsupported call")
        );
    }
}
