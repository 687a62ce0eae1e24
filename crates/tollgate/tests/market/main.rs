//! The market as its users meet it: `tollgate up`, and real processes over real sockets.

mod altered_calls;
mod audits;
mod books;
mod by_hand;
mod cluster_files;
mod databases;
mod decoys;
mod draining;
mod evidence;
mod explorer;
mod failover;
mod finality;
mod floods;
mod games;
mod gateway_settings;
mod governing;
mod gpus;
mod legacy_models;
mod local;
mod logs;
mod lying_mirrors;
mod mirrors;
mod monitoring;
mod moves;
mod names;
mod newcomers;
mod obligations;
mod payments;
mod people;
#[path = "../../../model-import/tests/support/pip.rs"]
mod pip;
mod prefixes;
mod privacy;
mod proofs;
mod protocol;
mod redemptions;
mod refunds;
mod repricing;
#[path = "../../../gateway/tests/market/resent.rs"]
mod resent;
mod restored_mirrors;
mod restores;
mod sdks;
mod seats;
mod several_models;
mod signals;
mod soundness;
mod standbys;
mod strangers;
mod up;
mod upgrades;
mod variables;

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// A file of the repository.
fn source(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

fn write_secret(path: &Path, text: &str) {
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    file.unwrap().write_all(text.as_bytes()).unwrap();
}

/// Says that a test is skipped, except in CI, where none may be.
fn skip(why: &str) {
    assert!(std::env::var_os("CI").is_none(), "{why}");
    // Past the test harness, which would swallow `eprintln!`.
    std::io::stderr().write_all(format!("SKIPPED: {why}\n").as_bytes()).unwrap();
}
