//! The market, held to its promises. `planted/catch.sh` shows that these checks can fail.

use std::num::NonZeroUsize;

use tollgate_sim::{Campaign, Kind, Summary};

fn conduct(kind: Kind, runs: u64, threads: NonZeroUsize) -> Summary {
    Campaign { seed: 0, runs, kind: Some(kind), threads, stops_early: true }
        .conduct(|_, _| {})
        .unwrap()
}

fn cores() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap()
}

#[test]
fn every_promise_holds_under_every_kind_of_fault() {
    let summary = conduct(Kind::Faults, 300, cores());
    assert_eq!(summary.violations, 0, "\n{summary}");
    for event in [
        "batches sent elsewhere",
        "changes of leader",
        "claims in pieces",
        "clock faults",
        "corrupt disks",
        "crashes",
        "disks rolled back",
        "disks wiped",
        "final answers",
        "full disks",
        "noisy spells",
        "one-way partitions",
        "overturned by a contradiction",
        "overturned by a step",
        "overturned by a timeout",
        "partitions",
        "pauses",
        "snapshots installed",
    ] {
        assert!(summary.tally.get(event) > Some(&0), "no {event} in\n{summary}");
    }
}

#[test]
fn a_seed_gives_the_same_runs_on_any_number_of_threads() {
    let [alone, together] =
        [1, 5].map(|threads| conduct(Kind::Faults, 10, threads.try_into().unwrap()));
    assert_eq!(alone, together);
}

#[test]
#[ignore = "takes an hour or two of processor time"]
fn every_promise_holds_in_ten_thousand_runs() {
    let summary = conduct(Kind::Faults, 10_000, cores());
    assert_eq!(summary.violations, 0, "\n{summary}");
}
