#!/usr/bin/env python3
"""Shows whether a long run's memory, files and disk level off.

    testing/bench/levels.py RUN -- tollgate load testing/workloads/hour.json --shipped --dir RUN ...

Each minute it prints the largest process of each role, as MiB of its own memory and open files, and the
largest folder of each kind under RUN/data, in MiB.
"""

import argparse
import re
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from time_spent import name_of

PERIOD_S = 60


def descendants(ancestor: int) -> Iterator[Path]:
    children = defaultdict(list)
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            parent = (process / "stat").read_text().rpartition(") ")[2].split()[1]
            children[int(parent)].append(int(process.name))
    pending = [ancestor]
    while pending:
        for child in children[pending.pop()]:
            pending.append(child)
            yield Path(f"/proc/{child}")


def role_of(name: str) -> str:
    return re.sub(r"-\d+", "", name)


def processes(pid: int) -> str:
    largest: dict[str, tuple[int, int]] = {}
    for process in descendants(pid):
        with suppress(FileNotFoundError, ProcessLookupError):
            name = name_of(process)
            anonymous = re.search(r"RssAnon:\s+(\d+)", (process / "status").read_text())
            if name and anonymous:
                mib, files = largest.get(role_of(name), (0, 0))
                open_files = len(list((process / "fd").iterdir()))
                largest[role_of(name)] = max(mib, int(anonymous[1]) >> 10), max(files, open_files)
    return ", ".join(f"{role} {mib}/{files}" for role, (mib, files) in sorted(largest.items()))


def folders(data: Path) -> str:
    # Files come and go while they are counted, which `du` reports as a failure.
    sizes = subprocess.run(["du", "-m", "-d2", "."], cwd=data, capture_output=True, text=True, check=False).stdout
    largest: dict[str, int] = {}
    for mib, path in (line.split("\t./") for line in sizes.splitlines() if "\t./" in line):
        largest[role_of(path)] = max(largest.get(role_of(path), 0), int(mib))
    return ", ".join(f"{kind} {mib}" for kind, mib in sorted(largest.items()) if mib > 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", type=Path, help="the folder that the command's --dir names")
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()
    began = time.monotonic()
    with subprocess.Popen(args.command, stdout=sys.stderr) as command:
        while command.poll() is None:
            try:
                command.wait(PERIOD_S)
            except subprocess.TimeoutExpired:
                minute = (time.monotonic() - began) / 60
                print(f"{minute:.0f} min | {processes(command.pid)} | {folders(args.run / 'data')}", flush=True)
    sys.exit(command.returncode)


if __name__ == "__main__":
    main()
