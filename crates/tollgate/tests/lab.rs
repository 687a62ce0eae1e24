//! `tollgate` passes the rigs' commands on to `tollgate-lab`.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::{Command, Output};

/// Runs `tollgate` from a folder of its own, in which `tollgate-lab` is `lab` or is missing.
fn run_beside(lab: Option<&str>, arguments: &[&str]) -> Output {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let tollgate = folder.path().join("tollgate");
    fs::hard_link(env!("CARGO_BIN_EXE_tollgate"), &tollgate).unwrap();
    if let Some(lab) = lab {
        symlink(lab, folder.path().join("tollgate-lab")).unwrap();
    }
    Command::new(tollgate).args(arguments).env("PATH", folder.path()).output().unwrap()
}

#[test]
fn every_argument_reaches_the_lab() {
    for command in ["sim --seed 3 --json", "--json check a b", "load --help", "load-share x"] {
        let output = run_beside(Some("/bin/echo"), &Vec::from_iter(command.split(' ')));
        assert_eq!(String::from_utf8(output.stdout).unwrap().trim_end(), command);
    }
}

#[test]
fn without_the_lab_it_says_how_to_install_it() {
    let output = run_beside(None, &["sim"]);
    assert!(!output.status.success());
    assert!(String::from_utf8(output.stderr).unwrap().contains("cargo install"));
}
