//! The workloads that need a machine to themselves:
//!
//! ```sh
//! cargo test --release -p tollgate-lab --test open_workloads -- --ignored --test-threads 1
//! ```

use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

/// Runs a workload with the flags that it asks for, and panics with the line that says what broke.
fn assert_holds(workload: &str) {
    let out = TempDir::new().unwrap();
    let mut run = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../workloads/run.py"));
    run.args([workload, "--lab", env!("CARGO_BIN_EXE_tollgate-lab"), "--out"]).arg(out.path());
    let output = run.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

/// Known issue B191.
#[test]
#[ignore = "801 processes, in about 70 GB"]
#[should_panic(expected = "the run had not ended by its limit")]
fn real_market_keeps_every_promise() {
    assert_holds("real-market");
}

/// Known issue T6.
#[test]
#[ignore = "it needs nine quiet cores"]
#[should_panic(expected = "pace: log time kept")]
fn far_latch_keeps_its_pace() {
    assert_holds("far-latch");
}

#[test]
#[ignore = "220 processes, on 14 quiet cores or more"]
fn regions_keeps_every_promise() {
    assert_holds("regions");
}

#[test]
#[ignore = "it depends on when its faults strike, and so on eight quiet cores"]
fn audited_faults_keeps_every_promise() {
    assert_holds("audited-faults");
}
