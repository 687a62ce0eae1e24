//! A role's settings in its environment.

use std::process::Command;

use serde_json::Value;

/// A server with these gets as far as its files, which are missing.
const FLAGS: &str = "server --cluster none.toml --key none.key --data data --model tiny --name a \
    --listen 127.0.0.1:0 --http 127.0.0.1:0 --stake 1";

/// What the role says as it fails to start.
fn complaints(flags: &str, variable: &str, value: &str) -> String {
    let dir = tempfile::tempdir().unwrap();
    let mut role = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    let output =
        role.args(flags.split(' ')).current_dir(&dir).env(variable, value).output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_switch_takes_the_usual_words_for_on_and_off() {
    for (value, is_taken) in [("1", true), ("0", true), ("yes", true), ("soon", false)] {
        let said = complaints(FLAGS, "TOLLGATE_SERVER_RETIRE", value);
        assert_eq!(said.contains("none."), is_taken, "{said}");
    }
}

#[test]
fn a_misspelt_variable_is_named() {
    for (variable, is_named) in
        [("TOLLGATE_SERVER_THRADS", true), ("TOLLGATE_SERVER_THREADS", false)]
    {
        let said = complaints(FLAGS, variable, "1");
        assert_eq!(said.contains(&format!("{variable} is not a setting")), is_named, "{said}");
    }
}

#[test]
fn an_error_at_the_start_is_json_if_the_log_is() {
    for flags in ["server --config none.toml", "server --threads none.", FLAGS] {
        let said = complaints(flags, "TOLLGATE_LOG_FORMAT", "json");
        let last: Value = said.lines().last().unwrap().parse().expect(&said);
        assert_eq!(last["level"], "ERROR");
        assert!(last["message"].as_str().unwrap().contains("none."), "{said}");
    }
}
