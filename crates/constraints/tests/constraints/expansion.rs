//! A small schema that expands to a vast one takes bounded time and memory, and is never narrowed to fit.

use std::process::Command;

use rustix::process::{Resource, Rlimit, setrlimit};
use serde_json::{Value, json};
use tollgate_constraints::Constraint;

use crate::compile;

const MOST_BYTES: u64 = 256 << 20;
/// Of the processor's time, so a busy machine does not matter. The compiler's own limit is 2.
const MOST_SECONDS: u64 = 8;

/// Runs the calling test again, in a process that the kernel ends if it takes too much.
fn assert_bounded(schema: Value) {
    const IS_COPY: &str = "TOLLGATE_TEST_IS_BOUNDED";
    if std::env::var_os(IS_COPY).is_some() {
        let limits =
            [(Resource::Core, 0), (Resource::Cpu, MOST_SECONDS), (Resource::Data, MOST_BYTES)];
        for (resource, most) in limits {
            setrlimit(resource, Rlimit { current: Some(most), maximum: Some(most) }).unwrap();
        }
        return drop(compile(Constraint::Schema(schema)));
    }
    let mut copy = Command::new(std::env::current_exe().unwrap());
    copy.args(["--exact", std::thread::current().name().unwrap()]).env(IS_COPY, "");
    let output = copy.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
}

/// A schema that applies `shared` so many `times` under `keyword`.
fn repeating(keyword: &str, times: usize, shared: Value) -> Value {
    json!({"$defs": {"a": shared}, keyword: vec![json!({"$ref": "#/$defs/a"}); times]})
}

fn names(count: usize) -> Vec<String> {
    (0..count).map(|it| it.to_string()).collect()
}

#[test]
fn dependent_names_in_each_of_many_alternatives() {
    let dependent = json!({"a": vec!["b"; 20_000]});
    assert_bounded(json!({"anyOf": vec![true; 20_000], "dependentRequired": dependent}));
}

#[test]
fn long_constants_in_a_set_that_can_never_be_complete() {
    let constants = Vec::from_iter(names(8).into_iter().map(|it| it + &"é".repeat(100_000)));
    assert_bounded(json!({"uniqueItems": true, "minItems": 9, "items": {"enum": constants}}));
}

#[test]
fn one_long_list_of_required_names_behind_many_references() {
    assert_bounded(repeating("allOf", 1000, json!({"required": vec!["b"; 200_000]})));
}

#[test]
fn one_long_list_of_patterns_behind_many_references() {
    let patterns = Value::from_iter(names(100_000).into_iter().map(|name| (name, true)));
    assert_bounded(repeating("allOf", 1000, json!({"patternProperties": patterns})));
}

#[test]
fn one_long_forbidden_name_behind_many_references() {
    let name = "n".repeat(1_500_000);
    assert_bounded(repeating("allOf", 500, json!({"dependentSchemas": {name: false}})));
}

#[test]
fn many_patterns_that_each_have_many_large_look_aheads() {
    let pattern =
        |name| json!({"const": "", "pattern": format!("^{}{name}", "(?=a{30000})".repeat(15))});
    assert_bounded(json!({"anyOf": Vec::from_iter(names(16).into_iter().map(pattern))}));
}

#[test]
fn a_schema_that_would_fit_only_with_less_nesting_is_refused() {
    let free =
        json!({"properties": {"a": {}, "b": {}, "c": {}, "d": {}, "e": {}, "f": {}, "g": {}}});
    assert_eq!(
        compile(Constraint::Schema(free)).err(),
        Some(tollgate_constraints::Error::TooLarge)
    );
}
