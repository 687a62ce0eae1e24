#!/usr/bin/env python3
"""Says what a run's processes did with their time: computing, sending, on disk, or waiting.

    testing/bench/time_spent.py record OUT -- testing/bench/goals.py storm --flags=--untimed --reports OUT
    testing/bench/time_spent.py show OUT/storm.json OUT

`record` samples the Tollgate processes of this machine while a command runs, and needs `perf` and root.
On several machines, run it on each, as in `record OUT -- sleep 120`, and give `show` all the folders.
`show` covers a storm until 90% of its verdicts were heard, or else the span that `--span` names.
"""

import argparse
import gzip
import json
import os
import re
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]
SAMPLES_PER_S = 997
POLL_S = 0.02
BIN_S = 0.01
SENDING = re.compile(r"^(tcp_|inet_|sock_|net_rx|ip_)", re.MULTILINE)
FILING = re.compile(r"^(ext4_|xfs_|jbd2_|vfs_fsync|blk_|submit_bio|filemap_|iomap_)", re.MULTILINE)
PAGING = re.compile(r"^(asm_exc_page_fault|do_madvise|madvise_|do_mmap|do_vmi_munmap)", re.MULTILINE)
KINDS = ["computing", "sending", "files", "paging", "switching"]


def name_of(process: Path) -> str | None:
    """A replica is named by its data directory, and a share by its name."""
    words = (process / "cmdline").read_text().split("\0")
    if not Path(words[0]).name.startswith("tollgate") or len(words) < 3:
        return None
    if words[1] == "load-share":
        return words[2]
    if words[1] == "judge":
        return f"judge-{process.name}"
    return "driver" if words[1] == "load" else words[1]


@dataclass
class Recording:
    """One machine's samples. Times are in bins of `BIN_S` since 1970."""

    names: dict[int, str] = field(default_factory=dict)
    cores: dict[int, int] = field(default_factory=dict)
    # Of each poll: its bin, and for each thread of a replica that was not asleep, its process, name and state.
    polls: list[tuple[int, list[tuple[int, str, str]]]] = field(default_factory=list)
    # Rows of bin, process, thread's name, kind, and the number of samples.
    samples: list[tuple[int, int, str, str, int]] = field(default_factory=list)
    # Of each poll, the machine's ticks so far: all of them, and those that its host took.
    ticks: list[tuple[int, int, int]] = field(default_factory=list)

    def find_processes(self) -> list[tuple[int, int]]:
        """Returns each replica's threads, as the process and an open `stat` file."""
        threads = []
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if name := name_of(process):
                    pid = int(process.name)
                    self.names[pid] = name
                    self.cores[pid] = len(os.sched_getaffinity(pid))
                    if name.startswith("judge-"):
                        threads += [(pid, os.open(it, os.O_RDONLY)) for it in process.glob("task/*/stat")]
            except (FileNotFoundError, ProcessLookupError):
                continue
        return threads

    def poll(self, threads: list[tuple[int, int]]) -> None:
        now = int(time.time() / BIN_S)
        awake = []
        for pid, stat in threads:
            try:
                name, _, rest = os.pread(stat, 64, 0).decode().partition("(")[2].rpartition(") ")
            except ProcessLookupError:
                continue
            if rest[0] != "S":
                awake.append((pid, name, rest[0]))
        self.polls.append((now, awake))
        with open("/proc/stat") as totals:
            ticks = [int(it) for it in totals.readline().split()[1:9]]
        self.ticks.append((now, sum(ticks), ticks[7]))


def kind_of(kernel_frames: str) -> str:
    if not kernel_frames:
        return "computing"
    kinds = (("sending", SENDING), ("files", FILING), ("paging", PAGING))
    return next((kind for kind, frames in kinds if frames.search(kernel_frames)), "switching")


def read_samples(data: Path) -> Iterator[tuple[int, int, str, str]]:
    script = ["perf", "script", "-i", str(data), "-F", "comm,pid,time,ip,sym"]
    text = subprocess.run(script, capture_output=True, errors="replace", check=True).stdout
    for sample in text.split("\n\n"):
        head, _, stack = sample.strip("\n").partition("\n")
        if found := re.match(r"\s*(.*?)\s+(\d+)\s+([\d.]+):", head):
            frames = "\n".join(re.findall(r"ffff[0-9a-f]{12} (\S+)", stack))
            yield int(float(found[3]) / BIN_S), int(found[2]), found[1], kind_of(frames)


def record(out: Path, command: list[str]) -> None:
    out.mkdir(parents=True, exist_ok=True)
    data = out / "perf.data"
    recording = Recording()
    perf = ["perf", "record", "-q", "-a", "-e", "cpu-clock:I", "-F", str(SAMPLES_PER_S), "-g", "--kernel-callchains"]
    with subprocess.Popen([*perf, "-k", "realtime", "-N", "-B", "-o", str(data), "--", *command]) as running:
        while running.poll() is None:
            threads = recording.find_processes()
            for _ in range(round(2 / POLL_S)):
                recording.poll(threads)
                time.sleep(POLL_S)
            for _, stat in threads:
                os.close(stat)
    counts = Counter(it for it in read_samples(data) if it[1] in recording.names)
    recording.samples = [(*key, count) for key, count in counts.items()]
    data.unlink()
    (out / "samples.json.gz").write_bytes(gzip.compress(json.dumps(vars(recording)).encode()))


@dataclass
class Account:
    """One process over the span. Times are in processor-seconds."""

    name: str
    cores: int
    kinds: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    threads: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    # The shares of polls at which some thread waited for the disk, and at which threads waited for a core.
    on_disk: float = 0
    queued: float = 0

    def total(self) -> float:
        return sum(self.kinds.values())


def account(folder: Path, bins: range) -> tuple[list[Account], float]:
    """One machine's processes, and the share of its time that its host took."""
    found = json.loads(gzip.decompress((folder / "samples.json.gz").read_bytes()))
    accounts = {int(pid): Account(name, found["cores"][pid]) for pid, name in found["names"].items()}
    for at, pid, thread, kind, count in found["samples"]:
        if at in bins:
            accounts[pid].kinds[kind] += count / SAMPLES_PER_S
            accounts[pid].threads[thread.rstrip("-0123456789")] += count / SAMPLES_PER_S
    polls = [awake for at, awake in found["polls"] if at in bins]
    for awake in polls:
        for pid in {it[0] for it in awake}:
            states = Counter(state for owner, _, state in awake if owner == pid)
            accounts[pid].on_disk += (states["D"] > 0) / len(polls)
            accounts[pid].queued += (states["R"] > accounts[pid].cores) / len(polls)
    first, *_, last = [ticks for at, *ticks in found["ticks"] if at in bins]
    return [it for it in accounts.values() if it.total()], (last[1] - first[1]) / (last[0] - first[0])


def show_phases(report: Json) -> None:
    phases = report["phases"]
    print("| Phase, s | Processes | Half | 90% | Last | The last one |\n|---|--:|--:|--:|--:|---|")
    for phase in ("checked", "challenged", "defended", "settled"):
        it = phases[phase]
        last = max(it["by_share"], key=it["by_share"].get, default="")
        print(f"| {phase} | {it['count']} | {it['p50']} | {it['p90']} | {it['max']} | {last} |")
    print()
    names = ("check_s", "challenge_batch_ms", "move_batch_ms", "watchers_in_flight", "servers_in_flight")
    for name, it in [("verdict_s", report["verdict_s"]), *((name, phases[name]) for name in names)]:
        print(f"{name}: {it['p50']}, {it['p90']}, {it['p99']}, {it['max']} of {it['count']}")


def show(report: Json, folders: list[Path], span: list[float] | None) -> None:
    if span:
        start_s, length_s = report["zero_unix_s"] + span[0], span[1] - span[0]
    else:
        start_s, length_s = report["zero_unix_s"] + report["phases"]["began_s"], report["verdict_s"]["p90"]
        show_phases(report)
    bins = range(int(start_s / BIN_S), int((start_s + length_s) / BIN_S))
    machines = [account(folder, bins) for folder in folders]
    print(f"\n{length_s} s; the host took up to {max(stolen for _, stolen in machines):.0%}")
    print(f"| Of its cores | Cores | CPU, s | {' | '.join(KINDS)} | idle | on disk | queued | Threads, s |")
    groups = defaultdict(list)
    for it in (it for accounts, _ in machines for it in accounts):
        groups[it.name if it.name.startswith("judge-") else it.name.rstrip("-0123456789")].append(it)
    for name, group in sorted(groups.items(), key=lambda it: -sum(each.total() for each in it[1])):
        # Processes on one machine may share their cores, so a group is described by its mean.
        room_s = sum(it.cores for it in group) * length_s
        total_s = sum(it.total() for it in group)
        shares = [f"{sum(it.kinds[kind] for it in group) / room_s:.0%}" for kind in KINDS]
        threads: Counter[str] = sum((Counter(it.threads) for it in group), Counter())
        busiest = ", ".join(f"{thread} {seconds:.2f}" for thread, seconds in threads.most_common(4))
        waits = f"{group[0].on_disk:.0%} | {group[0].queued:.0%}" if name.startswith("judge-") else " | "
        print(
            f"| {name} | {len(group)} x {group[0].cores} | {total_s:.2f} | {' | '.join(shares)} "
            f"| {1 - total_s / room_s:.0%} | {waits} | {busiest} |"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    actions = parser.add_subparsers(dest="action", required=True)
    recorder = actions.add_parser("record")
    recorder.add_argument("out", type=Path)
    recorder.add_argument("command", nargs="+")
    shower = actions.add_parser("show")
    shower.add_argument("report", type=Path)
    shower.add_argument("folders", type=Path, nargs="+")
    shower.add_argument("--span", type=float, nargs=2, metavar=("FROM", "TO"), help="in seconds from time 0")
    args = parser.parse_args()
    if args.action == "record":
        record(args.out, args.command)
    else:
        show(json.loads(args.report.read_text()), args.folders, args.span)


if __name__ == "__main__":
    main()
