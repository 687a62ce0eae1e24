#!/usr/bin/env python3
"""Runs the workloads behind docs/performance.md with one build, and prints a line of figures for each.

    testing/bench/goals.py storm real-market
    testing/bench/goals.py --binary OTHER/tollgate storm

Each workload keeps its own seed, so two builds can be compared by calling this for each in turn.
"""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from run import ROOT, dig, scattered, tenfold

Json = dict[str, Any]
SAMPLED = "--checked-share 0.01"
PRUNED = f"{SAMPLED} --retention 10s"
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


GOALS = {
    "storm": Goal("storm"),
    "storm-brief": Goal("storm", changes=(brief,)),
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
}


def summary(report: Json) -> str:
    """Each spread is given as p50/p99."""
    spreads = {name: report[name] for name in SPREADS if dig(report, f"{name}.p50") is not None}
    parts = [f"{name} {it['p50']:.4g}/{it['p99']:.4g}" for name, it in spreads.items()]
    last = report["timeline"][-1]
    judge = report["judge"]
    parts.append(f"pace {last['log_time_s'] / last['at_s']:.2f}")
    parts.append(f"cpu_s {judge['cpu_s']:.0f} in {report['run_s']:.0f}")
    parts.append(f"rss_mib {judge['peak_rss_mib']:.0f}")
    if report.get("fresh_tokens"):
        parts.append(f"watcher_mb_s {report['watcher_received_bytes'] / report['run_s'] / 1e6:.2f}")
        parts.append(f"disk_per_fresh {judge['disk_bytes'] / report['fresh_tokens']:.2f}")
        parts.append(f"paid {report['paid']}/{report['delivered']}")
    first_of_kind = {it.split(":")[0]: it[:120] for it in reversed(report["violations"])}
    return " | ".join([", ".join(parts), *first_of_kind.values()])


def measure(binary: Path, goal: Goal, more_flags: list[str], keeps_history: bool) -> str:
    workload = json.loads((ROOT / f"testing/workloads/{goal.workload}.json").read_text())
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
            return f"no report: {done.stderr.strip()[-300:]}"
        return summary(json.loads(report.read_text()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("goals", nargs="+", choices=GOALS, metavar="GOAL", help=", ".join(GOALS))
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/tollgate")
    parser.add_argument("--history", action="store_true", help="also hold each run's history against the promises")
    parser.add_argument("--flags", default="", help="more flags for `tollgate load`, as in --flags='--arity 32'")
    args = parser.parse_args()
    for name in args.goals:
        print(f"{name}: {measure(args.binary, GOALS[name], args.flags.split(), args.history)}", flush=True)


if __name__ == "__main__":
    main()
