#!/usr/bin/env python3
"""Runs workloads one after another, holds each one's history against the promises, and prints a line for each.

Each run leaves its report and its output in the folder `--out`.
One that fails also leaves its history and its processes' logs.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
ONE_CORE = ["--judge-cores", "1"]
SAMPLED = ["--checked-share", "0.01"]
PRUNED = [*SAMPLED, "--retention", "10s"]
MADE_UP = ["--checked-share", "0.001", "--retention", "5s"]
# The flags that README.md asks for.
FLAGS = {
    "agents": PRUNED,
    "burst-4000": MADE_UP,
    "calm": ["--round-trip", "80ms"],
    "far-4000": [*MADE_UP, "--round-trip", "150ms"],
    "far-cut": [*MADE_UP, "--round-trip", "150ms"],
    "far-latch": [*MADE_UP, "--round-trip", "165ms", "--judge-cores", "5"],
    "flood-transfer": ONE_CORE,
    "flood-transfers": ONE_CORE,
    "full-ports-storm": ["--checked-share", "0.001", "--retention", "10s"],
    "overload": ONE_CORE,
    "overloaded-siege": ["--shipped", *ONE_CORE, "--mob-connections", "30"],
    "real-burst": PRUNED,
    "real-market": ["--shipped", *PRUNED],
    "real-market-small": ["--shipped", *PRUNED],
    "real-storm": ["--checked-share", "0.0001", "--cache-mib", "12000"],
    "regions": ["--shipped", *SAMPLED, "--round-trip", "150ms"],
    "regions-small": ["--shipped", *SAMPLED, "--round-trip", "150ms"],
    "saturate-4000": MADE_UP,
    "steady-4000": MADE_UP,
    "storm-apart": ["--watcher-shares", "50", "--checked-share", "0.0001", "--cache-mib", "1500"],
    "surge": ONE_CORE,
    "surge-small": ONE_CORE,
    "two-lost-4000": MADE_UP,
    "watchers-4000": [*SAMPLED, "--retention", "5s", "--watcher-shares", "200", "--cache-mib", "16"],
}


def summary(report: dict) -> str:
    answers = report["answers"]
    judge = report["judge"]
    p99 = {name: report[f"{name}_s"]["p99"] for name in ("verdict", "clearing")}
    parts = [
        f"{answers['acknowledged']} answers",
        f"{answers['overturned']} fell of {answers['wrong']} wrong",
        f"{report['games']} games",
        *(f"{name} p99 {value:.3g} s" for name, value in p99.items() if value is not None),
        f"freeze {report['longest_freeze_s']:.3g} s",
        f"pace {report['least_pace']}",
        f"check {judge['metered_check_us']} us metered",
        f"{judge['check_us']['max']} us read",
        f"{judge['largest_check_bytes']} B",
        f"{judge['peak_rss_mib'] or 0:.0f} MiB",
    ]
    first_of_kind = {it.split(":")[0]: it[:200] for it in reversed(report["violations"])}
    return " | ".join([", ".join(parts), *first_of_kind.values()])


def run(lab: Path, name: str, out: Path) -> bool:
    """Says whether every promise held."""
    out.mkdir(parents=True)
    report = out / "report.json"
    history = out / "history.jsonl"
    cluster = out / "cluster"
    files = [f"--report={report}", f"--history={history}", f"--dir={cluster}"]
    command = [str(lab), "load", str(HERE / f"{name}.json"), *files, *FLAGS.get(name, [])]
    started = time.monotonic()
    with (out / "output.txt").open("w") as output:
        has_held = subprocess.run(command, stdout=output, stderr=output, check=False).returncode == 0
    seconds = time.monotonic() - started

    if has_held:
        history.unlink()
    else:
        for log in cluster.glob("logs/*.log"):
            log.rename(out / log.name)
    shutil.rmtree(cluster, ignore_errors=True)
    has_report = report.exists() and report.stat().st_size > 0
    said = (out / "output.txt").read_text().strip()
    details = summary(json.loads(report.read_text())) if has_report else said.split("\n")[-1]
    print(f"{name}: {'held' if has_held else 'FAILED'} in {seconds:.0f} s: {details}", flush=True)
    return has_held


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=sorted(it.stem for it in HERE.glob("*.json")), metavar="WORKLOAD")
    parser.add_argument("--lab", type=Path, default=HERE / "../../target/release/tollgate-lab")
    parser.add_argument("--out", type=Path, default=HERE / f"../../target/workloads/{time.time():.0f}")
    args = parser.parse_args()
    held = [run(args.lab, name, args.out.resolve() / name) for name in args.names]
    sys.exit(0 if all(held) else 1)


if __name__ == "__main__":
    main()
