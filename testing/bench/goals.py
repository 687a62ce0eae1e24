#!/usr/bin/env python3
"""Runs the workloads behind docs/performance.md with one build, and prints a line of figures for each.

    testing/bench/goals.py storm real-market
    testing/bench/goals.py --binary OTHER/tollgate storm

Each workload keeps its own seed, so two builds can be compared by calling this for each in turn.
It exits with 1 if a run broke a promise, or if a storm opened under 99% of its games.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from run import ROOT, dig, scattered, tenfold, unopened_games

Json = dict[str, Any]
SAMPLED = "--checked-share 0.01"
PRUNED = f"{SAMPLED} --retention 10s"
MADE_UP = "--checked-share 0.001 --retention 5s"
SPREADS = [
    "verdict_s",
    "clearing_s",
    "receipt_ms",
    "storm_receipt_ms",
    "surge_receipt_ms",
    "first_token_ms",
    "purchase_ms",
]


@dataclass
class Goal:
    workload: str
    flags: str = ""
    changes: tuple[Callable[[Json], None], ...] = ()


def brief(workload: Json) -> None:
    """No backlog, and no trade after the storm. With no storm, half a minute at the last rate."""
    *earlier, (_, rate) = workload["rate"]
    span_s = max((storm["challenge_s"][1] + 3 for storm in workload["storms"]), default=30)
    workload.update(backlog=0, rate=[*earlier, [span_s, rate]])


def lone_lie(workload: Json) -> None:
    workload.update(backlog=0, servers=4, users=10, watchers=1, rate=[[10, 1]])
    workload["storms"][0].update(answers=1, buy_s=[0, 0], challenge_s=[10, 10], honest_challengers=1)


def beyond_the_limit(workload: Json) -> None:
    """Steps of 6 s, up to about twice what the judge can take."""
    workload["surge"]["rate"] = [[10, 0], [4, 2300], [6, 8000], [6, 14000], [6, 24000]]


GOALS = {
    "storm": Goal("storm"),
    "storm-brief": Goal("storm", changes=(brief,)),
    "storm-many-cheaters": Goal("storm-many-cheaters"),
    "storm-apart": Goal("storm-apart", "--watcher-shares 50 --checked-share 0.0001 --cache-mib 1500"),
    "scattered": Goal("storm", changes=(scattered, brief)),
    "tenfold": Goal("storm", changes=(tenfold, brief)),
    "lone-lie": Goal("storm", "--round-trip 150ms", (lone_lie,)),
    "storm-stalling": Goal("storm-stalling"),
    "open-faults": Goal("open-faults"),
    "siege": Goal("siege"),
    "real-storm": Goal("real-storm", "--checked-share 0.0001 --cache-mib 12000"),
    "market": Goal("market"),
    "market-brief": Goal("market", changes=(brief,)),
    "real-market": Goal("real-market", f"--shipped {PRUNED}"),
    "real-burst": Goal("real-burst", PRUNED),
    "agents": Goal("agents", PRUNED),
    "regions": Goal("regions", f"--shipped {SAMPLED} --round-trip 150ms"),
    "steady-4000": Goal("steady-4000", MADE_UP),
    "watchers-4000": Goal("watchers-4000", f"{SAMPLED} --retention 5s --watcher-shares 200 --cache-mib 16"),
    "burst-4000": Goal("burst-4000", MADE_UP),
    "saturate-4000": Goal("saturate-4000", MADE_UP),
    "limit-4000": Goal("saturate-4000", MADE_UP, (beyond_the_limit,)),
    "two-lost-4000": Goal("two-lost-4000", MADE_UP),
    "leader-lost-4000": Goal("leader-lost-4000", MADE_UP),
    "wiped-4000": Goal("wiped-4000", "--checked-share 0.001 --retention 60s"),
    "far-4000": Goal("far-4000", f"{MADE_UP} --round-trip 150ms"),
    "far-cut": Goal("far-cut", f"{MADE_UP} --round-trip 150ms"),
    "far-latch": Goal("far-latch", f"{MADE_UP} --round-trip 165ms --judge-cores 5"),
}


def rates(timeline: list[Json], key: str, beats: int) -> list[float]:
    """How fast `key` grew over each run of so many beats."""
    spans = zip(timeline, timeline[beats:], strict=False)
    return [(last[key] - first[key]) / (last["at_s"] - first["at_s"]) for first, last in spans]


def summary(report: Json) -> str:
    """Each spread is given as p50/p99."""
    spreads = {name: report[name] for name in SPREADS if dig(report, f"{name}.p50") is not None}
    parts = [f"{name} {it['p50']:.4g}/{it['p99']:.4g}" for name, it in spreads.items()]
    timeline = report["timeline"]
    judge = report["judge"]
    if report["games"]:
        parts.append(f"games {report['games']}, party_cpu_s {report['party_cpu_s']:.1f}")
    if phases := report.get("phases"):
        parts.append(f"check_s {phases['check_s']['p50']}/{phases['check_s']['p99']}")
        parts.append(f"checking_cpu_s {phases['checking_cpu_s']:.1f}")
    parts.append(f"least_pace {min(rates(timeline, 'log_time_s', 5), default=1):.2f}")
    if report["surge_receipt_ms"]["count"]:
        busy = [beat["cores"] for beat in timeline if beat["surged"]]
        parts.append(f"best_per_s {max(rates(timeline, 'acknowledged', 3)):.0f}")
        parts.append(f"cores {statistics.median(busy):.2f}, idle_cores {judge['idle_cores'] or 0:.2f}")
        parts.append(f"outage_s {report['longest_outage_s']:.2f}")
    parts.append(f"cpu_s {judge['cpu_s']:.0f} in {report['run_s']:.0f}")
    parts.append(f"rss_mib {judge['peak_rss_mib']:.0f}")
    if report.get("fresh_tokens"):
        parts.append(f"watcher_mb_s {report['watcher_received_bytes'] / report['run_s'] / 1e6:.2f}")
        parts.append(f"disk_per_fresh {judge['disk_bytes'] / report['fresh_tokens']:.2f}")
        parts.append(f"paid {report['paid']}/{report['delivered']}")
    first_of_kind = {it.split(":")[0]: it[:120] for it in reversed(report["violations"])}
    return " | ".join([", ".join(parts), *first_of_kind.values()])


def measure(binary: Path, goal: Goal, more_flags: list[str], keeps_history: bool) -> Json:
    """The run's report. One that could not begin has only `violations`."""
    workload = json.loads((ROOT / f"testing/workloads/{goal.workload}.json").read_text())
    # The summary has the pace, and earlier releases do not know the floor.
    workload.pop("min_pace", None)
    for change in goal.changes:
        change(workload)
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch, "workload.json")
        path.write_text(json.dumps(workload))
        report = Path(scratch, "report.json")
        history = [f"--history={scratch}/history.jsonl"] if keeps_history else []
        command = [str(binary), "load", str(path), f"--report={report}", *history, *goal.flags.split(), *more_flags]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if not report.exists() or not report.stat().st_size:
            return {"violations": [f"no report: {done.stderr.strip()[-300:]}"]}
        found = json.loads(report.read_text())
    found["violations"] += unopened_games(workload, found, command)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("goals", nargs="+", choices=GOALS, metavar="GOAL", help=", ".join(GOALS))
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/tollgate")
    parser.add_argument("--history", action="store_true", help="also hold each run's history against the promises")
    parser.add_argument("--flags", default="", help="more flags for `tollgate load`, as in --flags='--arity 32'")
    parser.add_argument("--reports", type=Path, metavar="DIR", help="also save each run's report in this folder")
    args = parser.parse_args()
    has_failed = False
    for name in args.goals:
        report = measure(args.binary, GOALS[name], args.flags.split(), args.history)
        print(f"{name}: {summary(report) if 'judge' in report else report['violations'][0]}", flush=True)
        has_failed |= bool(report["violations"])
        if args.reports:
            (args.reports / f"{name}.json").write_text(json.dumps(report))
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
