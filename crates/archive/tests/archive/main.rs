//! The archive, fed by the real rules.

#[path = "../../../rules/tests/rules/harness.rs"]
#[allow(dead_code, unused_imports, reason = "the rules' tests use the rest")]
mod harness;
#[path = "../../../rules/tests/rules/toy.rs"]
#[allow(dead_code, reason = "the rules' own tests use the rest")]
mod toy;

mod damage;
mod history;
mod lists;
mod privacy;
mod restarts;
mod script;
