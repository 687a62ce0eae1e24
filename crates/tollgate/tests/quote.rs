//! `tollgate quote`, on the largest model.

use std::process::Command;

use serde_json::Value;

const TYPICAL: &str = "--prompt-tokens 1020 --output-tokens 129";

fn quote(flags: &str) -> Result<Value, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    let arguments = format!("quote --json --model 7b-shape {flags}");
    let output = command.args(arguments.split(' ')).output().unwrap();
    serde_json::from_slice(&output.stdout).map_err(|_| String::from_utf8(output.stderr).unwrap())
}

/// The bond and the collateral, in prices.
fn stakes(flags: &str) -> [f64; 2] {
    let quote = quote(flags).unwrap();
    ["bond", "collateral"].map(|it| quote[it].as_f64().unwrap() / quote["price"].as_f64().unwrap())
}

#[test]
fn a_fast_servers_answer_takes_a_bond_of_ten_prices_at_most_and_a_collateral_of_150() {
    let [bond, collateral] = stakes(&format!("{TYPICAL} --speed 6240"));
    assert!(bond <= 10.0 && (100.0..=150.0).contains(&collateral), "{bond} and {collateral}");
}

#[test]
fn the_slowest_seller_is_not_too_dear_to_challenge() {
    let [bond, _] = stakes(&format!("{TYPICAL} --speed 1"));
    assert!(bond <= 50.0, "{bond}");
}

#[test]
fn the_shortest_purchase_locks_up_no_more_for_its_price_than_two_typical_ones() {
    let [_, typical] = stakes(&format!("{TYPICAL} --speed 64"));
    let [_, shortest] = stakes("--prompt-tokens 1 --output-tokens 1 --speed 64");
    assert!(shortest <= 2.0 * typical, "{shortest} against {typical}");
}

#[test]
fn the_last_of_8000_verdicts_is_bounded_in_hours_at_the_least_speed() {
    let quote = quote(&format!("{TYPICAL} --challenged 8000 --challenge-window 1h")).unwrap();
    let hours = |name: &str| quote[name].as_f64().unwrap() / 3600.0;
    assert!((6.0..=7.0).contains(&hours("silent_verdict_s")), "{quote}");
    // Each of a defender's four moves takes 624.2 s, and is given that again for a second and a third crash.
    let for_crashes = 4.0 * 2.0 * 624.2 / 3600.0;
    assert!((7.0..=14.0).contains(&(hours("stalling_verdict_s") - for_crashes)), "{quote}");
    assert_eq!(hours("absent_seat_adds_s"), 4.0, "{quote}");
    assert!(
        (4.0 * 64.0..5.0 * 64.0).contains(&hours("through_slowest_volunteer_verdict_s")),
        "{quote}"
    );
    // A standby costs a cheater nothing, so this is the bound on what any cheater can do alone.
    // In each of its eight moves, fetching an answer's tokens takes 1.74 ms longer than delivering the move.
    let for_fetches = 8.0 * 8000.0 * 0.00174 / 3600.0;
    assert!(
        hours("through_standby_verdict_s") - 2.0 * for_crashes - for_fetches < 25.01,
        "{quote}"
    );
    let gain = hours("through_standby_verdict_s") - hours("stalling_verdict_s");
    // A second defender starts from the top: the same game again, with 2 hours of allowance for 4.
    assert!((gain - (hours("stalling_verdict_s") - 2.0)).abs() < 0.01, "{quote}");
    assert!((gain - hours("false_volunteers_add_s")).abs() < 0.01, "{quote}");
    let [bond, cost] =
        ["volunteer_bond", "false_volunteers_cost"].map(|it| quote[it].as_u64().unwrap());
    assert!(bond > quote["bond"].as_u64().unwrap() && cost == 8000 * bond, "{quote}");
}

#[test]
fn what_cannot_work_is_refused_with_the_figure_that_would() {
    for (flags, figure) in [
        (format!("{TYPICAL} --prompt-price 1"), "at least 57 credits"),
        (format!("{TYPICAL} --challenged 8000 --challenge-window 1h --speed 693"), "694"),
        ("--prompt-tokens 4294967295 --output-tokens 1".to_owned(), "context of"),
    ] {
        let refusal = quote(&flags).unwrap_err();
        assert!(refusal.contains(figure), "{refusal}");
    }
}

#[test]
fn the_bound_on_a_verdict_goes_by_each_of_the_judges_clocks() {
    let stalling = |flags| {
        let quote = quote(&format!("{TYPICAL} --challenged 8000 --challenge-window 1h{flags}"));
        quote.unwrap()["stalling_verdict_s"].as_f64().unwrap()
    };
    for flags in [" --response-window 1m", " --allowance 5h", " --horizon 20h", " --arity 2"] {
        assert!(stalling(flags) > stalling(""), "{flags}");
    }
}
