//! Which of the ignored fault tests CI runs. It names them, and a name that matches no test passes.

use std::fs;
use std::path::Path;

/// These print figures, and assert none.
const MEASUREMENTS: [&str; 2] = ["prints timings", "a measurement"];

fn ignored_fault_tests() -> Vec<String> {
    let tests = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    let files = fs::read_dir(tests.join("faults")).unwrap().map(|entry| entry.unwrap().path());
    let mut names = vec![];
    for file in files.chain([tests.join("../../../testing/lab/tests/load.rs")]) {
        for rest in fs::read_to_string(file).unwrap().split("\n#[ignore = \"").skip(1) {
            if !MEASUREMENTS.iter().any(|reason| rest.starts_with(reason)) {
                let (_, rest) = rest.split_once("fn ").unwrap();
                names.push(rest.split_once('(').unwrap().0.to_owned());
            }
        }
    }
    names
}

fn named_by_ci() -> Vec<&'static str> {
    let (_, rest) = include_str!("../../../../.ci/run").split_once("long_fault_tests=(").unwrap();
    rest.split_once(')').unwrap().0.split_whitespace().collect()
}

#[test]
fn each_long_fault_test_that_ci_names_exists() {
    let ignored = ignored_fault_tests();
    for name in named_by_ci() {
        assert!(ignored.iter().any(|it| it == name), "{name} is no ignored fault test");
    }
}

#[test]
fn ci_runs_every_ignored_fault_test() {
    let mut left_out = ignored_fault_tests();
    left_out.retain(|name| !named_by_ci().contains(&name.as_str()));
    assert!(left_out.is_empty(), "CI leaves out {left_out:?}");
}
