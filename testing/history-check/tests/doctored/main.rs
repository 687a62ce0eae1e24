//! A real history passes, and each check fails on one that has been doctored to break its promise.
//!
//! The history is of 21 answers, five of them wrong, with silent parties on both sides and a pause of
//! all five replicas. Most of the driver's routine reads have been thinned out of it.

mod audits;
mod doctor;
mod games;
mod limits;
mod log;
mod money;
mod orphans;
mod seats;

use serde_json::json;
use tollgate_history_check::check;

use crate::doctor::{History, REAL};

#[test]
fn a_real_history_passes_in_any_order_and_puts_the_checks_to_the_test() {
    let mut history = History::real();
    history.0.reverse();
    history.0.push(json!({ "kind": "yet to be invented" }));
    let report = history.report();
    assert!(report.violations.is_empty(), "{report}");
    let idle = report.checks.iter().filter(|it| it.cases == 0).map(|it| it.name);
    assert_eq!(
        Vec::from_iter(idle),
        [
            "refusals-hold",
            "drawn-falls",
            "audit-finality",
            "audit-seats",
            "audit-pay",
            "forced-audit"
        ]
    );
}

#[test]
fn every_check_is_in_the_list_of_promises() {
    let promises = include_str!("../../../promises.md");
    for finding in History::real().report().checks {
        assert!(promises.contains(&format!("`{}`", finding.name)), "{}", finding.name);
    }
}

#[test]
fn a_history_that_is_cut_short_or_mangled_is_an_error_and_not_a_pass() {
    let error = |text: &str| check(text.as_bytes()).unwrap_err().to_string();
    assert!(error("").contains("`run`"));
    assert!(error(&REAL.replace(r#""kind":"end""#, r#""kind":"x""#)).contains("`end`"));
    assert!(error(&format!("{{\n{REAL}")).starts_with("line 1 "));
}

#[test]
fn no_number_however_extreme_makes_the_checker_panic() {
    let names = ["sent_us", "returned_us", "at_us", "done_us", "log_time_ms", "deadline_ms"];
    for (name, extreme) in names.iter().flat_map(|name| [(name, i64::MIN), (name, i64::MAX)]) {
        let mut history = History::real();
        for line in history.0.iter_mut().step_by(2) {
            line[name] = extreme.into();
        }
        history.report();
    }
}
