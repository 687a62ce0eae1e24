#!/usr/bin/env python3
"""Runs the benchmarks, and writes the tables and plots of journal/runs/benchmarks.md.

    cargo build --release
    testing/bench/run.py                            # every trial: some hours
    testing/bench/run.py --short storm floor        # these two, cut down: a minute
    testing/bench/run.py --baseline OTHER/tollgate  # take turns with another build
    testing/bench/run.py --runs 0                   # only redraw

Every run has a fresh seed, which the two builds share. A trial's new runs replace its old ones in
testing/bench/results.jsonl, and none is ever left out for being slow or for failing. It needs Linux.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Sequence

import tables
from llama_cpp import Llama

ROOT = Path(__file__).resolve().parents[2]
RESULTS = ROOT / "testing/bench/results.jsonl"
ARITIES = [2, 4, 8, 16, 64]

# Where each figure is in the report of `tollgate load`.
FIGURES = {
    "p50_s": "verdict_s.p50",
    "p99_s": "verdict_s.p99",
    "max_s": "verdict_s.max",
    "games": "games",
    "released_s": "after_first_move_s",
    "clearing_s": "clearing_s.p99",
    "receipt_ms": "receipt_ms.p99",
    "storm_ms": "storm_receipt_ms.p99",
    "purchase_ms": "purchase_ms.p99",
    "refused": "answers.refused",
    "outage_s": "longest_outage_s",
    "cpu_s": "judge.cpu_s",
    "rss_mib": "judge.peak_rss_mib",
    "log_bytes": "judge.log_bytes",
    "check_us": "judge.metered_check_us",
    "reading_us": "judge.check_us.max",
    "check_bytes": "judge.largest_check_bytes",
    "games_s": "games_s",
    "replays_s": "replays_s",
}


@dataclass
class Load:
    """A workload under `tollgate load`."""

    workload: str
    flags: tuple = ()
    change: Callable[[dict], None] = lambda workload: None
    # The first builds lack some flags.
    suits_baseline: bool = True

    def run(self, binary, seed, is_short):
        workload = json.loads((ROOT / f"testing/workloads/{self.workload}.json").read_text())
        workload["seed"] = seed
        self.change(workload)
        if is_short:
            shorten(workload)
        with tempfile.TemporaryDirectory() as scratch:
            path, report = Path(scratch, "workload.json"), Path(scratch, "report.json")
            path.write_text(json.dumps(workload))
            done = call(binary, "load", path, "--report", report, *self.flags)
            if not report.exists() or not report.stat().st_size:
                return {"failed": last_line(done)}
            report = json.loads(report.read_text())
        figures = {name: dig(report, where) for name, where in FIGURES.items()}
        failures = report.get("violations", []) + unopened_games(workload, report, self.flags)
        figures["failed"] = next(iter(failures), None)
        return {name: figure for name, figure in figures.items() if figure is not None}


@dataclass
class Bench:
    """A `cargo bench`. Each pattern's group is a figure."""

    arguments: str
    patterns: dict
    # A further argument that cuts it down, if it has one.
    short: str = ""
    suits_baseline = False

    def run(self, _binary, _seed, is_short):
        done = call("cargo", "bench", *f"{self.arguments} {self.short if is_short else ''}".split())
        found = {name: re.search(pattern, done.stdout) for name, pattern in self.patterns.items()}
        if done.returncode != 0 or not all(found.values()):
            return {"failed": last_line(done)}
        return {name: float(match[1]) for name, match in found.items()}


def buyers(threads):
    """A server's output tokens, on 64-token prompts and answers."""
    rate = lambda count: rf"as built, +{count} buyers: .* (\d+) output tokens/s"
    return Bench(
        f"-p tollgate-server --bench batching -- smollm2 {threads}",
        {"one_per_s": rate(1), "sixteen_per_s": rate(16), "sixteen_times": r"16 buyers: .* ([\d.]+) times"},
    )


def unopened_games(workload: dict, report: dict, flags: Sequence) -> list[str]:
    """A verdict that comes before the other challenges saves their games, and would flatter the times."""
    planned = sum(round(it["answers"] * it["wrong"]) * it["honest_challengers"] for it in workload.get("storms", []))
    # A fault may take a watcher away, and a storm that is held back is another benchmark.
    if workload.get("faults") or "--hold-back" in flags or report.get("games", planned) >= 0.99 * planned:
        return []
    return [f"games: the storm opened {report['games']} of {planned}, and must open 99%"]


def tenfold(workload):
    """Its one server needs longer to sell that many."""
    storm = workload["storms"][0]
    storm.update(answers=10 * storm["answers"], buy_s=[0, 80], challenge_s=[95, 95])
    workload.update(rate=[[95, workload["rate"][0][1]]], limit_s=600)


def unshared(workload):
    """Fifty watchers on one machine can check only a tenth of the usual trade, and need time."""
    workload["storms"][0].update(challenge_s=[180, 180])
    workload.update(rate=[[200, workload["rate"][0][1] / 10]], limit_s=600)


def scattered(workload):
    """One watcher to an answer, and 49 accomplices who each go their own way. Sharing gains least."""
    storm = workload["storms"][0]
    storm.update(answers=2000, honest_challengers=1, false_challengers=49, false_play=["scatter"])


def shorten(workload):
    """No backlog, a storm that comes four times as soon, and no trade after it. Else half a minute."""
    storms, (_, rate) = workload["storms"], workload["rate"][-1]
    saved_s = min((storm["challenge_s"][0] * 3 / 4 for storm in storms), default=0)
    for storm in storms:
        storm["buy_s"] = [at / 4 for at in storm["buy_s"]]
        storm["challenge_s"] = [at - saved_s for at in storm["challenge_s"]]
    for fault in workload["faults"]:
        fault["at_s"] -= saved_s
    span_s = max((storm["challenge_s"][1] for storm in storms), default=30)
    workload.update(backlog=0, rate=[[span_s, rate]], challenge_window_s=604800)


TRIALS = {
    "storm": Load("storm"),
    "storm-untimed": Load("storm", ("--untimed",), suits_baseline=False),
    "floor": Load("storm", ("--floor",), suits_baseline=False),
    "storm-faults": Load("storm-faults"),
    "siege": Load("siege"),
    "market": Load("market"),
    "held-back": Load("storm", ("--hold-back",), suits_baseline=False),
    "small-caches": Load("storm", ("--cache-mib", 64), suits_baseline=False),
    "unshared": Load("storm", ("--watcher-shares", 50), unshared),
    "scatter": Load("storm", change=scattered),
    "tenfold": Load("storm", change=tenfold),
    "tenfold-1gib": Load("storm", ("--cache-mib", 1024), tenfold, suits_baseline=False),
    # It needs 50 GB of disk and a quarter of an hour. Cut down, 10 GB and three minutes.
    "pending-14m": Bench(
        "-p tollgate-judge -- backlog",
        {
            "rss_mib": r"peak memory (\d+)",
            "growth_mib": r"memory grew by (-?\d+)",
            "answer_bytes": r"(\d+) beside its",
            "restart_s": r"worst restart: ([\d.]+)",
            "wipe_s": r"worst wipe: ([\d.]+)",
            "wipe_ms": r"worst wipe: .* p99 ([\d.]+)",
        },
        short="2100000",
    ),
    # It needs 30 GB of disk and half an hour. Cut down to answers of two tokens, 16 GB.
    "pending-50m": Bench(
        "-p tollgate-judge -- pending 50000000",
        {
            "claim_14m_us": r"\n14000000 pending: ([\d.]+) us",
            "claim_50m_us": r"\n50000000 pending: ([\d.]+) us",
            "rss_14m_mib": r"\n14000000 pending: .* peak (\d+)",
            "rss_50m_mib": r"\n50000000 pending: .* peak (\d+)",
            "restart_s": r"answering ([\d.]+) s",
        },
        short="2",
    ),
    "games": Bench("-p tollgate-judge -- games", {"moves_per_s": r"(\d+) moves a second"}),
    "games-sustained": Bench("-p tollgate-judge -- games 200000", {"moves_per_s": r"(\d+) moves a second"}),
    **{f"arity-{k}": Load("storm", ("--arity", k), suits_baseline=False) for k in ARITIES},
    "claims": Bench("-p tollgate-judge -- claims", {"per_s": r"(\d+) claims a second"}),
    "overload": Load("overload"),
    "every-pick": Bench(
        "-p tollgate-judge -- storm 80000",
        {f"rss_mib_{replica}": rf"replica {replica}: .* peak (\d+) MiB" for replica in range(5)},
    ),
    "refusals": Bench("-p tollgate-judge -- refusals", {"log_time_times": r"third .* at ([\d.]+)"}),
    "llama-1": Llama(threads=1, turns=3),
    # Where a virtual machine's host puts eight threads changes their memory's speed by half.
    "llama-8": Llama(threads=8, turns=5),
    "llama-7b-1": Llama(threads=1, turns=1, model="7b-shape", decoded_tokens=16),
    "llama-7b-8": Llama(threads=8, turns=1, model="7b-shape", decoded_tokens=32),
    "plain-read": Bench(
        "-p tollgate-model --bench memory",
        {f"gb_s_{threads}": rf"threads={threads} +([\d.]+) GB/s" for threads in [1, 8]},
    ),
    "buyers-8": buyers(8),
    "buyers": buyers(os.cpu_count()),
    # It needs `etcd` on the path: Debian's package is `etcd-server`.
    "etcd": Bench(
        "-p tollgate-judge -- moves",
        {
            "picks_per_s": r"picks, .* judge (\d+)",
            "small_puts_per_s": r"picks, .* etcd (\d+)",
            "picks_times": r"picks, .* ([\d.]+) times",
            "moves_per_s": r"games, .* judge (\d+)",
            "mixed_puts_per_s": r"games, .* etcd (\d+)",
            "moves_times": r"games, .* ([\d.]+) times",
            "packed_mb_per_s": r"(\d+) MB a second",
        },
    ),
    "dispute": Bench(
        "-p tollgate-adversary --bench dispute -- smollm2 800 200 3",
        {side: rf"{side}: .* ([\d.]+) replays' worth" for side in ["server", "challenger"]},
    ),
}


def call(*command):
    words = [str(word) for word in command]
    return subprocess.run(words, cwd=ROOT, capture_output=True, errors="replace")


def last_line(done):
    return done.stderr.strip().rpartition("\n")[2] or f"exit code {done.returncode}"


def dig(report, where):
    for key in where.split("."):
        report = report.get(key) if isinstance(report, dict) else None
    return float(f"{report:.4g}") if isinstance(report, float) and report < 1e300 else report


def busy_cores():
    """How many processors other work keeps busy just now."""
    idle_s = lambda: float(Path("/proc/uptime").read_text().split()[1])
    before_s, started = idle_s(), time.monotonic()
    time.sleep(0.5)
    return max(0, round(os.cpu_count() - (idle_s() - before_s) / (time.monotonic() - started)))


def run_trial(name, args):
    trial, builds = TRIALS[name], {"this": args.tollgate}
    if args.baseline and trial.suits_baseline:
        builds = {"baseline": args.baseline, **builds}
    form = "short" if args.short and (isinstance(trial, Load) or trial.short) else "full"
    for _ in range(args.runs):
        seed = random.randrange(1_000_000)
        for build, binary in builds.items():
            run = {"trial": name, "form": form, "build": build, "seed": seed, "busy": busy_cores()}
            run |= trial.run(binary.resolve(), seed, args.short)
            print(json.dumps(run), flush=True)
            yield run


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trials", nargs="*", metavar="TRIAL", help=", ".join(TRIALS))
    parser.add_argument("--tollgate", type=Path, default=ROOT / "target/release/tollgate")
    # Taking turns makes two builds comparable on a shared host; that gain was not measured. It is
    # off by default because it needs a second binary. Turn it on to judge any change to speed, as
    # in journal/decisions/shared-dissections.md.
    parser.add_argument("--baseline", type=Path, help="another build's binary")
    parser.add_argument("--runs", type=int, default=3)
    # Drops the backlog and the later trade, to save time; the saving is not recorded in the
    # journal. It is off by default because such a run says nothing about two million pending
    # answers. Turn it on for a quick comparison of storms, as in journal/runs/storm-third-pass.md. See
    # journal/runs/benchmarks.md.
    parser.add_argument("--short", action="store_true", help=shorten.__doc__)
    args = parser.parse_args()
    if unknown := set(args.trials) - set(TRIALS):
        parser.error(f"there is no trial {min(unknown)}; choose among {', '.join(TRIALS)}")
    if args.runs and not args.tollgate.exists():
        parser.error(f"there is no {args.tollgate}; run `cargo build --release`")

    runs = [json.loads(line) for line in RESULTS.read_text().splitlines()]
    failed = []
    for name in (args.trials or TRIALS) if args.runs else []:
        new = list(run_trial(name, args))
        failed += [run for run in new if run["build"] == "this" and "failed" in run]
        runs = [run for run in runs if run["trial"] != name] + new
        RESULTS.write_text("".join(json.dumps(run) + "\n" for run in runs))
    tables.write(runs, list(TRIALS), ROOT / "journal/runs/benchmarks.md")
    if failed:
        sys.exit(f"{len(failed)} runs failed; the first, of {failed[0]['trial']}: {failed[0]['failed']}")


if __name__ == "__main__":
    main()
