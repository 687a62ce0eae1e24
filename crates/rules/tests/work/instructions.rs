//! Counts instructions, by running this program again under Callgrind. That ties the work meter to
//! time: no check may run more instructions than it paid for.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::process::Command;
use std::{env, fs};

use tollgate_meter::INSTRUCTIONS_PER_NS;

use crate::counting::Inspector;
use crate::worst_cases::Meter;
use crate::{maze, worst_cases};

/// Half a millisecond, at one instruction a cycle and 2 GHz.
const MOST_INSTRUCTIONS: u64 = 1_000_000;
const ENDS: &str = "ends";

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
    std::hint::black_box(ENDS);
}

fn play(meter: Meter) {
    worst_cases::run(100_000, meter);
    maze::run(2, meter);
}

/// Callgrind writes a file for each count, so it gets a sample, by the numbers of the checks.
///
/// That has the first calls of each kind, and those that follow a power of two, which is when a
/// container would double. A tick has steps of many kinds, and some come only once. So the sample also
/// has the first step at each price.
fn sample() -> BTreeMap<u64, (&'static str, u64)> {
    let (mut calls, mut prices) = (BTreeMap::<_, u64>::new(), BTreeSet::new());
    let (mut sample, mut numbers) = (BTreeMap::new(), 1..);
    play(&mut |kind, check| {
        let earlier = *calls.entry(kind).and_modify(|calls| *calls += 1).or_default();
        let mut inspector = Inspector::start();
        check(&mut inspector);
        for (cost_ns, no) in inspector.costs_ns.into_iter().zip(&mut numbers) {
            let is_new_step = kind.ends_with("tick") && prices.insert((kind, cost_ns));
            if earlier < 16 || earlier.is_power_of_two() || is_new_step {
                sample.insert(no, (kind, cost_ns));
            }
        }
    });
    sample
}

/// Ends a count after each check whose number is in the file [`ENDS`].
#[test]
#[ignore = "the next test runs it"]
fn under_callgrind() {
    thread_local! {
        static CHECKS: Cell<u64> = const { Cell::new(0) };
        static ENDS_LEFT: RefCell<VecDeque<u64>> = RefCell::default();
    }
    let Ok(ends) = fs::read_to_string(ENDS) else { return };
    ENDS_LEFT.set(ends.lines().map(|no| no.parse().unwrap()).collect());
    play(&mut |_, check| {
        let mut inspector = Inspector::start();
        inspector.on_checked = || {
            CHECKS.set(CHECKS.get() + 1);
            if ENDS_LEFT
                .with_borrow_mut(|ends| ends.pop_front_if(|no| *no == CHECKS.get()))
                .is_some()
            {
                end_count();
            }
        };
        counted(check, &mut inspector);
    });
}

#[test]
#[ignore = "takes minutes of one core, so `.ci/run` runs it beside the others"]
fn among_many_games_no_check_takes_many_instructions_or_more_than_it_paid_for() {
    Command::new("valgrind").arg("--version").output().expect("install valgrind");
    let counts = tempfile::tempdir().unwrap();
    let sample = sample();
    // A count has one check alone if another count ended just before it.
    let ends = BTreeSet::from_iter(sample.keys().flat_map(|&no| [(no - 1).max(1), no]));
    let lines = String::from_iter(ends.iter().map(|no| format!("{no}\n")));
    fs::write(counts.path().join(ENDS), lines).unwrap();
    let output = Command::new("valgrind")
        .args(["--tool=callgrind", "--callgrind-out-file=count", "--dump-line=no"])
        .arg("--toggle-collect=work::instructions::counted")
        .arg("--dump-after=work::instructions::end_count")
        .arg(env::current_exe().unwrap())
        .args(["under_callgrind", "--ignored"])
        .current_dir(&counts)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let mut worst = BTreeMap::<_, Worst>::new();
    for (no, check) in (1..).zip(&ends) {
        let Some(&(kind, cost_ns)) = sample.get(check) else { continue };
        let paid_for = cost_ns * INSTRUCTIONS_PER_NS;
        let file = fs::read_to_string(counts.path().join(format!("count.{no}"))).unwrap();
        let total = file.lines().find_map(|line| line.strip_prefix("totals: ")).unwrap();
        let instructions: u64 = total.parse().unwrap();
        let worst = worst.entry(kind).or_default();
        worst.instructions = worst.instructions.max(instructions);
        worst.percent_of_paid = worst.percent_of_paid.max((100 * instructions).div_ceil(paid_for));
    }
    worst.iter().for_each(|(kind, worst)| println!("{kind:40} {worst:?}"));
    println!("{} checks were counted", sample.len());
    assert!(!worst.is_empty(), "nothing was counted");
    worst.retain(|_, worst| {
        !(1..=MOST_INSTRUCTIONS).contains(&worst.instructions) || worst.percent_of_paid > 100
    });
    assert!(worst.is_empty(), "{worst:#?}");
}
