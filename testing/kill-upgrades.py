#!/usr/bin/env python3
"""Kills `tollgate upgrade`, and the old binary under it, at random moments until one run ends.

    kill-upgrades.py OLD_BINARY NEW_BINARY FIXTURE.tar.gz ROUNDS [SEED]

Each round starts from the fixture's stopped market. It then starts the upgraded one, and fails unless
that has every answer, at the log time of the stop, with five equal replicas.
"""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path

# The old judge may have ticked on for this long between the fixture's last look and the kill.
UNSEEN_MS = 3000


def children(parent: int) -> list[int]:
    with contextlib.suppress(OSError):
        return [int(it) for it in Path(f"/proc/{parent}/task/{parent}/children").read_text().split()]
    return []


def stage(market: Path) -> str:
    if list(market.glob("data/*/format-*-upgrading-*")):
        return "converting"
    return "checking" if list(market.glob("upgrade-*/judge.backup")) else "backing up"


def upgrade(command: list[str], market: Path, rng: random.Random, kills: Counter[str]) -> None:
    for attempt in range(12):
        running = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        time.sleep(rng.uniform(0, 3.0 if stage(market) == "backing up" else 0.4))
        old = children(running.pid)
        victims = {"the command": [running.pid]}
        if old:
            victims |= {"one child": [rng.choice(old)], "all": [*old, running.pid]}
        name = rng.choice(sorted(victims))
        if running.poll() is None and attempt < 11:
            kills[f"{name}, while {stage(market)}"] += 1
            for pid in victims[name]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        said = running.communicate()[1].decode()
        if running.returncode == 0:
            return
        assert running.returncode < 0 or "SIGKILL" in said, said
    raise AssertionError("a run that was not killed has failed")


def check(new: str, root: Path) -> int:
    """Returns the log time at which the upgraded judge stands."""
    flags = ["--dir", str(root / "market")]
    with subprocess.Popen([new, "up", "--json", "--port=0", *flags], stdout=subprocess.PIPE) as up:
        try:
            assert up.stdout
            judge = json.loads(up.stdout.readline())["nodes"][0]["http"]
            for old in json.loads((root / "facts.json").read_text())["answers"].values():
                found = json.load(urllib.request.urlopen(f"{judge}/v1/answers/{old['id']}"))
                assert found["root"] == old["root"] and len(found["games"]) >= len(old["games"])
                assert old["status"] in ("pending", found["status"])
                assert 0 <= found["log_time_ms"] - old["log_time_ms"] < UNSEEN_MS
            subprocess.run([new, "operator", "hashes", *flags], check=True, capture_output=True)
            return int(found["log_time_ms"])
        finally:
            up.terminate()


def main() -> None:
    old, new, fixture = (os.path.abspath(it) for it in sys.argv[1:4])
    rng = random.Random(sys.argv[5] if sys.argv[5:] else 0)
    kills: Counter[str] = Counter()
    log_times: Counter[int] = Counter()
    for _ in range(int(sys.argv[4])):
        with tempfile.TemporaryDirectory() as scratch:
            market = Path(scratch, "market")
            os.environ["TOLLGATE_CACHE"] = f"{scratch}/cache"
            # Without these marks the old replicas take their unpacked disks for the originals.
            subprocess.run(["tar", "--exclude=born-*", "-xmzf", fixture], cwd=scratch, check=True)
            upgrade([new, "upgrade", "--dir", str(market), "--old-binary", old], market, rng, kills)
            log_times[check(new, Path(scratch))] += 1
    print(json.dumps({"kills": kills, "log_times_ms": log_times}, indent=1))


if __name__ == "__main__":
    main()
