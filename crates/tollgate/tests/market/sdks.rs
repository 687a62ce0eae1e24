//! OpenAI's and Anthropic's own clients, and LangChain's, unchanged against a running cluster.

use std::process::Command;

use serde_json::json;
use tollgate_wire::{new_identity, write_key};

use crate::local::Local;
use crate::source;

#[test]
fn the_python_node_and_langchain_clients_work_unchanged() {
    let sdks = source("target/sdks");
    if !sdks.join("installed").exists() {
        return crate::skip("the OpenAI clients are missing; run .ci/install-sdks");
    }
    let dir = tempfile::tempdir().unwrap();
    write_key(&dir.path().join("pauper.key"), &new_identity()).unwrap();
    let api_keys = json!({"sk-rich": "user.key", "sk-poor": "pauper.key"});
    crate::write_secret(&dir.path().join("api-keys.json"), &api_keys.to_string());
    let mut local = Local::up(dir.path(), "--servers 2 --cheaters 1 --watchers 0");
    local.wipe("server-1");
    local.wipe("cheater-0");
    local.restart("cheater-0", &["--lie", "output"]);

    for (program, script) in [("python3", "check.py"), ("node", "check.cjs")] {
        let status = Command::new(program)
            .arg(source("crates/tollgate/tests/market/sdks").join(script))
            .env("PYTHONPATH", sdks.join("python"))
            .env("NODE_PATH", sdks.join("node/node_modules"))
            .env("NO_PROXY", "127.0.0.1")
            .env("OPENAI_BASE_URL", &local.roster.gateway)
            .env("OPENAI_API_KEY", &local.roster.api_key)
            .env("JUDGE_URL", &local.node("judge-0").http)
            .status();
        assert!(status.unwrap().success(), "{script} failed");
    }
}
