//! Counts instructions, by running this program again under Callgrind.

use std::collections::BTreeMap;
use std::io::Write;
use std::process::Command;
use std::{env, fs};

use crate::ordeal::Meter;
use crate::{maze, ordeal};

/// Half a millisecond, at one instruction a cycle and 2 GHz.
const MOST_INSTRUCTIONS: u64 = 1_000_000;
const MARK: &str = "counted: ";

#[inline(never)]
fn counted_check(check: &mut dyn FnMut()) {
    check();
    // Or the call becomes a jump, and there is no return for Callgrind to see.
    std::hint::black_box(());
}

/// Callgrind writes a file for each count, so it gets the first checks of each kind, and then those
/// that follow a power of two. That is when a container would double.
#[test]
#[ignore = "the next test runs it"]
fn under_callgrind() {
    let mut seen = BTreeMap::<_, u64>::new();
    let meter: Meter = &mut |kind, check| {
        let earlier = seen.entry(kind).and_modify(|seen| *seen += 1).or_default();
        if *earlier < 16 || earlier.is_power_of_two() {
            counted_check(check);
            println!("{MARK}{kind}");
        } else {
            check();
        }
    };
    ordeal::run(100_000, meter);
    maze::run(2, meter);
}

#[test]
fn among_many_games_no_check_takes_many_instructions() {
    if Command::new("valgrind").arg("--version").output().is_err() {
        assert!(env::var_os("CI").is_none(), "install valgrind");
        // Not `eprintln!`, which the test harness would swallow.
        let _ = writeln!(std::io::stderr(), "SKIPPED: install valgrind to count instructions");
        return;
    }
    let (counts, function) = (tempfile::tempdir().unwrap(), "work::instructions::counted_check");
    let output = Command::new("valgrind")
        .args(["--tool=callgrind", "--callgrind-out-file=count", "--dump-line=no"])
        .args([format!("--toggle-collect={function}"), format!("--dump-after={function}")])
        .arg(env::current_exe().unwrap())
        .args(["under_callgrind", "--ignored", "--nocapture"])
        .current_dir(&counts)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let (printed, mut worst) = (String::from_utf8(output.stdout).unwrap(), BTreeMap::new());
    for (no, (_, kind)) in (1..).zip(printed.lines().filter_map(|line| line.split_once(MARK))) {
        let file = fs::read_to_string(counts.path().join(format!("count.{no}"))).unwrap();
        let total = file.lines().find_map(|line| line.strip_prefix("totals: ")).unwrap();
        let worst: &mut u64 = worst.entry(kind).or_default();
        *worst = total.parse::<u64>().unwrap().max(*worst);
    }
    worst.iter().for_each(|(kind, count)| println!("{kind:40} {count:9} instructions"));
    assert!(!worst.is_empty(), "nothing was counted");
    worst.retain(|_, count| !(1..=MOST_INSTRUCTIONS).contains(count));
    assert!(worst.is_empty(), "{worst:#?}");
}
