//! The binary carries its allocator's settings, however it was built.

use std::process::Command;

#[test]
fn jemalloc_reads_its_settings_from_the_binary_and_not_from_the_build() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    let output = command.arg("--version").env("_RJEM_MALLOC_CONF", "confirm_conf:true").output();
    let said = String::from_utf8(output.unwrap().stderr).unwrap();
    let source = said.lines().find(|line| line.contains("global variable malloc_conf)"));
    for setting in ["thp:always", "lg_extent_max_active_fit:32", "disable_large_size_classes:false"]
    {
        assert!(source.is_some_and(|line| line.contains(setting)), "{setting} is missing: {said}");
    }
    assert!(!said.contains("Invalid conf"), "{said}");
}
