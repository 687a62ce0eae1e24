//! Counts instructions, by running this program again under Callgrind. That ties the work meter to
//! time: no check may run more instructions than it paid for.

use std::collections::BTreeMap;
use std::io::Write;
use std::process::Command;
use std::{env, fs};

use tollgate_meter::INSTRUCTIONS_PER_NS;

use crate::counting::Inspector;
use crate::ordeal::Meter;
use crate::{maze, ordeal};

/// Half a millisecond, at one instruction a cycle and 2 GHz.
const MOST_INSTRUCTIONS: u64 = 1_000_000;
const MARK: &str = "counted: ";

/// The most that any check of one kind ran.
#[derive(Debug, Default)]
struct Worst {
    instructions: u64,
    percent_of_paid: u64,
}

/// Callgrind counts while this runs.
#[inline(never)]
fn counted(call: &mut dyn FnMut(&mut Inspector), inspector: &mut Inspector) {
    call(inspector);
    // Or the call becomes a jump, and there is no return for Callgrind to see.
    std::hint::black_box(());
}

/// Callgrind writes down its count when this returns, and starts another.
#[inline(never)]
fn end_count() {
    std::hint::black_box(MARK);
}

/// Callgrind writes a file for each count, so it gets the first checks of each kind, and then those
/// that follow a power of two. That is when a container would double.
#[test]
#[ignore = "the next test runs it"]
fn under_callgrind() {
    let mut seen = BTreeMap::<_, u64>::new();
    let meter: Meter = &mut |kind, check| {
        let earlier = seen.entry(kind).and_modify(|seen| *seen += 1).or_default();
        let mut inspector = Inspector::start();
        if *earlier < 16 || earlier.is_power_of_two() {
            inspector.on_checked = end_count;
            counted(check, &mut inspector);
            inspector.costs_ns.iter().for_each(|ns| println!("{MARK}{ns} {kind}"));
        } else {
            check(&mut inspector);
        }
    };
    ordeal::run(100_000, meter);
    maze::run(2, meter);
}

#[test]
fn among_many_games_no_check_takes_many_instructions_or_more_than_it_paid_for() {
    if Command::new("valgrind").arg("--version").output().is_err() {
        assert!(env::var_os("CI").is_none(), "install valgrind");
        // Not `eprintln!`, which the test harness would swallow.
        let _ = writeln!(std::io::stderr(), "SKIPPED: install valgrind to count instructions");
        return;
    }
    let counts = tempfile::tempdir().unwrap();
    let output = Command::new("valgrind")
        .args(["--tool=callgrind", "--callgrind-out-file=count", "--dump-line=no"])
        .arg("--toggle-collect=work::instructions::counted")
        .arg("--dump-after=work::instructions::end_count")
        .arg(env::current_exe().unwrap())
        .args(["under_callgrind", "--ignored", "--nocapture"])
        .current_dir(&counts)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let printed = String::from_utf8(output.stdout).unwrap();
    let mut worst = BTreeMap::<_, Worst>::new();
    for (no, (_, check)) in (1..).zip(printed.lines().filter_map(|line| line.split_once(MARK))) {
        let (metered_ns, kind) = check.split_once(' ').unwrap();
        let paid_for = metered_ns.parse::<u64>().unwrap() * INSTRUCTIONS_PER_NS;
        let file = fs::read_to_string(counts.path().join(format!("count.{no}"))).unwrap();
        let total = file.lines().find_map(|line| line.strip_prefix("totals: ")).unwrap();
        let instructions: u64 = total.parse().unwrap();
        let worst = worst.entry(kind).or_default();
        worst.instructions = worst.instructions.max(instructions);
        worst.percent_of_paid = worst.percent_of_paid.max((100 * instructions).div_ceil(paid_for));
    }
    worst.iter().for_each(|(kind, worst)| println!("{kind:40} {worst:?}"));
    assert!(!worst.is_empty(), "nothing was counted");
    worst.retain(|_, worst| {
        !(1..=MOST_INSTRUCTIONS).contains(&worst.instructions) || worst.percent_of_paid > 100
    });
    assert!(worst.is_empty(), "{worst:#?}");
}
