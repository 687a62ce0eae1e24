//! Different model files that go by one name.

#[allow(dead_code)]
#[path = "../../../model-import/tests/catalog/specimen.rs"]
mod specimen;

use std::fs::{self, File};
use std::process::{Command, Stdio};

use tollgate_devnet::Ports;

use self::specimen::{F32, OnDisk, Specimen, array, text};
use crate::local::{Local, eventually, get, tollgate};

/// As many tokens as the specimen, but its bytes have other ids.
fn namesake() -> OnDisk {
    let words = ["<unk>", "<s>", "</s>", "▁", "i", "h", "▁h", "▁hi"].map(text);
    let bytes = (0..=255).rev().map(|byte| text(&format!("<0x{byte:02X}>")));
    Specimen::new(F32)
        .with("tokenizer.ggml.tokens", array(words.into_iter().chain(bytes)))
        .on_disk()
}

/// Starts a gateway on `file`. It gives its last words, or None if it came to serve the API.
fn refusal(local: &Local, file: &OnDisk, flags: &[&str]) -> Option<String> {
    let mut ports = Ports::starting_at(0).unwrap();
    let [api, http] = [(); 2].map(|()| ports.take().unwrap().to_string());
    let log = local.dir.join("refusal.log");
    let mut gateway = Command::new(env!("CARGO_BIN_EXE_tollgate"))
        .args(["gateway", "--cluster", "cluster.toml", "--api-keys", "api-keys.json"])
        .args(["--data", "books", "--listen", &api, "--http", &http, "--model"])
        .arg(file.path())
        .args(flags)
        .current_dir(local.dir)
        .stderr(File::create(&log).unwrap())
        .spawn()
        .unwrap();
    let refusal = eventually("the gateway serves or ends", || match gateway.try_wait().unwrap() {
        Some(_) => Some(Some(fs::read_to_string(&log).unwrap())),
        None => get(&format!("http://{api}/v1/models")).map(|_| None),
    });
    _ = gateway.kill();
    gateway.wait().unwrap();
    refusal
}

#[test]
fn only_a_models_own_tokenizer_makes_its_text_and_no_second_model_takes_its_name() {
    let (dir, cache) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let command = |arguments: String| {
        let mut command = tollgate(dir.path(), &arguments);
        command.env("TOLLGATE_CACHE", cache.path()).stdout(Stdio::null());
        command
    };
    let (first, second) = (Specimen::new(F32).on_disk(), namesake());
    let up = format!("up --port 0 --watchers 0 --model {}", first.path().display());
    let local = Local::start(dir.path(), &mut command(up));
    let refused = refusal(&local, &second, &[]).expect("it serves with another tokenizer");
    assert!(refused.contains("has another tokenizer"), "{refused}");

    let register = |flags| {
        let arguments = format!("operator register --model {} {flags}", second.path().display());
        String::from_utf8(command(arguments).output().unwrap().stderr).unwrap()
    };
    assert!(register("").contains("another model has this name"));
    register("--name second");
    assert_eq!(refusal(&local, &first, &[]), None);
    assert_eq!(refusal(&local, &second, &["--name", "second"]), None);
    assert!(refusal(&local, &first, &["--name", "second"]).is_some());

    let id = local.json("ask hi --max-tokens 4")["id"].as_str().unwrap().to_owned();
    assert_eq!(local.json(&format!("answer {id}"))["prompt"], "hi");
    fs::copy(second.path(), first.path()).unwrap();
    assert!(local.json(&format!("answer {id}"))["prompt"].is_null());
}

#[test]
fn a_mended_chat_template_is_registered_beside_the_old_one_or_in_its_place() {
    let (dir, cache) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let command = |arguments: String| {
        let mut command = tollgate(dir.path(), &arguments);
        command.env("TOLLGATE_CACHE", cache.path()).stdout(Stdio::null());
        command
    };
    let template = text("{% for message in messages %}{{ message.content }}!{% endfor %}");
    let old = Specimen::new(F32).on_disk();
    let mended = Specimen::new(F32).with("tokenizer.chat_template", template).on_disk();
    let up = format!("up --port 0 --watchers 0 --model {}", old.path().display());
    let local = Local::start(dir.path(), &mut command(up));
    let register = |flags| {
        let arguments = format!("operator register --model {} {flags}", mended.path().display());
        let output = command(arguments).output().unwrap();
        (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
    };
    assert!(register("").unwrap().contains("add --replace"));
    assert_eq!(register("--name mended --source https://example.org/mended.gguf"), None);
    assert_eq!(local.json("market")["models"][1]["source"], "https://example.org/mended.gguf");
    assert_eq!(refusal(&local, &mended, &["--name", "mended"]), None);
    assert_eq!(refusal(&local, &old, &[]), None);
    let id = local.json("ask hi --max-tokens 4")["id"].as_str().unwrap().to_owned();
    let shown = local.json(&format!("answer {id} --model {}", mended.path().display()));
    assert!(shown["prompt"].is_string(), "{shown}");
    assert_eq!(register("--replace"), None);
    assert_eq!(refusal(&local, &mended, &[]), None);
    assert!(refusal(&local, &old, &[]).is_some());
}
