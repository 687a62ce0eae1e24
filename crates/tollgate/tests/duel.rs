//! `tollgate duel`, as a script and as a person would use it.

use std::process::Command;

use serde_json::Value;

fn duel(arguments: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    let output = command.arg("duel").args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Plays with each side as the liar, and returns the most rounds that a game could have taken.
fn the_liar_loses(model: &str, seeds: u64, arity: u8) -> u64 {
    let mut most_rounds = 0;
    for (liar, winner) in [("server", "challenger"), ("challenger", "server")] {
        for seed in 0..seeds {
            let arguments = format!("--model {model} --seed {seed} --liar {liar} --arity {arity}");
            let report: Value =
                serde_json::from_str(&duel(&format!("{arguments} --json"))).unwrap();
            let number = |key: &str| report[key].as_u64().unwrap();
            assert_eq!((&report["winner"], &report["by"]), (&winner.into(), &"step".into()));
            assert!(report["node"].is_string() && report["slowest_check_us"].is_u64(), "{report}");
            assert!(number("rounds") <= number("round_bound"), "{report}");
            assert!(number("largest_check_bytes") <= 4096, "{report}");
            most_rounds = most_rounds.max(number("round_bound"));
        }
    }
    most_rounds
}

#[test]
fn the_liar_loses_on_tiny() {
    assert!(the_liar_loses("tiny", 3, 32) <= 12);
    assert!(the_liar_loses("tiny", 1, 2) > 12);
}

#[test]
fn the_liar_loses_on_micro() {
    assert!(the_liar_loses("micro", 2, 32) <= 12);
}

#[test]
#[ignore = "fetches the model, and takes half a minute"]
fn the_liar_loses_on_smollm2() {
    assert!(the_liar_loses("smollm2", 4, 32) <= 12);
}

#[test]
#[ignore = "needs HF_TOKEN or TOLLGATE_GEMMA3, and takes a minute"]
fn the_liar_loses_on_gemma3() {
    assert!(the_liar_loses("gemma3", 4, 32) <= 12);
}

#[test]
#[ignore = "needs 7 GB of disk and of memory, and some minutes"]
fn the_liar_loses_on_7b_shape() {
    assert!(the_liar_loses("7b-shape", 2, 32) <= 12);
}

#[test]
fn the_commentary_ends_at_the_node_that_was_corrupted_and_names_its_instruction() {
    let report: Value = serde_json::from_str(&duel("--model tiny --seed 2 --json")).unwrap();
    let [node, instruction] = ["node", "instruction"].map(|key| report[key].as_str().unwrap());
    let text = duel("--model tiny --seed 2");
    assert!(text.contains(&format!("corrupted one value in {node}.")), "{text}");
    assert!(
        text.contains(&format!("not after it: {node}.")) && text.contains(instruction),
        "{text}"
    );
    assert_eq!(text.matches("\nRound ").count() as u64, report["rounds"].as_u64().unwrap());
}

#[test]
fn an_answer_of_no_tokens_is_an_error_and_not_a_panic() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    let output = command.args("duel --model tiny --max-tokens 0".split(' ')).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{}", String::from_utf8_lossy(&output.stderr));
}
