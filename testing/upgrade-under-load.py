#!/usr/bin/env python3
"""Kills a busy market of an earlier release, upgrades it despite more kills, and checks every purchase.

    upgrade-under-load.py OLD_BINARY NEW_BINARY [SEED]

Every request has an `Idempotency-Key`, and is sent again to the upgraded market while a replica is killed.
A right answer must come back with its id and text, and end final. A lie must end overturned. Each saved
receipt must verify offline, and the buyer must have paid once for each right answer, and for nothing else.
"""

import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path
from typing import Any

Json = dict[str, Any]
FLAGS = ["--cheaters", "1", "--challenge-window", "60s", "--response-window", "5s"]
FLAGS += ["--allowance", "15s"]
SCHEMA = {"type": "object", "properties": {"a": {"type": "integer"}}, "required": ["a"]}
SHAPES: list[Json] = [
    {"prompt": "Plain"},
    {"messages": [{"role": "user", "content": "Chat"}]},
    {"messages": [{"role": "user", "content": "Any"}], "response_format": {"type": "json_object"}},
    {
        "messages": [{"role": "user", "content": "Schema"}],
        "response_format": {"type": "json_schema", "json_schema": {"name": "a", "schema": SCHEMA}},
    },
]
BUYERS = 8
PURCHASES = 400


@contextlib.contextmanager
def market(binary: str, folder: Path) -> Iterator[Json]:
    command = [binary, "up", "--json", "--port", "0", "--dir", str(folder), *FLAGS]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
        try:
            assert up.stdout
            yield json.loads(up.stdout.readline())
        finally:
            up.terminate()


def send(roster: Json, number: int, role: str | None = None) -> None:
    for node in roster["nodes"]:
        if role in (None, node["role"], node["name"]):
            os.kill(node["pid"], number)


def is_lie(key: int) -> bool:
    return key % 9 == 0


def buy(roster: Json, key: int) -> Json:
    """Returns the response, or its status if that is an error."""
    body = SHAPES[key % len(SHAPES)] | {"model": roster["model"], "max_tokens": 24}
    body["provider"] = {"only": ["cheater-0" if is_lie(key) else "server-0"]}
    path = "/completions" if "prompt" in body else "/chat/completions"
    headers = {"Authorization": f"Bearer {roster['api_key']}", "Idempotency-Key": str(key)}
    request = urllib.request.Request(roster["gateway"] + path, json.dumps(body).encode(), headers)
    request.add_header("Content-Type", "application/json")
    try:
        return dict(json.load(urllib.request.urlopen(request, timeout=120)))
    except urllib.error.HTTPError as error:
        return {"status": error.code}
    except (OSError, HTTPException):
        return {"status": None}


def trade(old: str, folder: Path) -> dict[int, Json]:
    responses: dict[int, Json] = {}
    keys = itertools.count()
    with ThreadPoolExecutor(BUYERS) as pool, market(old, folder) as roster:

        def buy_until_killed() -> None:
            for key in keys:
                responses[key] = buy(roster, key)
                if responses[key] == {"status": None}:
                    return

        buyers = [pool.submit(buy_until_killed) for _ in range(BUYERS)]
        for count, number, role in [(-60, signal.SIGSTOP, "watcher"), (0, signal.SIGKILL, None)]:
            while len(responses) < PURCHASES + count:
                assert not all(it.done() for it in buyers), "the old market has stopped selling"
                time.sleep(0.005)
            send(roster, number, role)
    return responses


def upgrade(old: str, new: str, folder: Path, draw: random.Random) -> int:
    """Returns how often it was killed."""
    command = [new, "upgrade", "--dir", str(folder), "--old-binary", old]
    kills = 0
    while True:
        try:
            limit = 0.3 * 1.5**kills * draw.uniform(0.5, 1)
            run = subprocess.run(command, timeout=limit, capture_output=True, check=False)
        except subprocess.TimeoutExpired:
            kills += 1
            continue
        assert run.returncode == 0, run.stderr
        return kills


def settled(roster: Json, answer_id: str) -> Json:
    url = f"{roster['nodes'][0]['http']}/v1/answers/{answer_id}"
    end = time.time() + 300
    while time.time() < end:
        with contextlib.suppress(OSError):
            answer = dict(json.load(urllib.request.urlopen(url, timeout=10)))
            if answer["status"] != "pending":
                return answer
        time.sleep(0.2)
    raise AssertionError(f"{answer_id} is missing, or still pending")


def check(new: str, folder: Path, before: dict[int, Json]) -> None:
    def run(*words: str) -> Json:
        command = [new, *words, "--json", "--dir", str(folder)]
        return dict(json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout))

    bought = {key: it for key, it in before.items() if "id" in it}
    for response in bought.values():
        (folder / "saved.json").write_text(json.dumps(response))
        assert run("verify", str(folder / "saved.json"))["id"] == response["id"]

    with ThreadPoolExecutor(BUYERS) as pool, market(new, folder) as roster:
        retries = {key: pool.submit(buy, roster, key) for key in before if not is_lie(key)}
        time.sleep(0.3)
        send(roster, signal.SIGKILL, "judge-3")
        spent = 0
        for key, retry in retries.items():
            again = retry.result()
            assert "id" in again, f"key {key} got {again}, after {before[key]}"
            for field in ("id", "choices") if key in bought else ():
                assert is_part(bought[key][field], again[field]), f"{bought[key]} became {again}"
            answer = settled(roster, again["id"])
            assert answer["status"] == "final", answer
            spent += answer["price"]
        for key in filter(is_lie, bought):
            assert settled(roster, bought[key]["id"])["status"] == "overturned", key
        funds = run("balance")
        assert funds["balance"] == 1_000_000_000 - spent, f"{funds}, after spending {spent}"


def is_part(old: object, new: object) -> bool:
    """Whether `new` is `old`, but for fields that have been added."""
    if isinstance(old, dict) and isinstance(new, dict):
        return all(is_part(value, new.get(name)) for name, value in old.items())
    if isinstance(old, list) and isinstance(new, list):
        return len(old) == len(new) and all(map(is_part, old, new))
    return old == new


def main() -> None:
    old, new = (os.path.abspath(it) for it in sys.argv[1:3])
    seed = int(sys.argv[3]) if len(sys.argv) > 3 else random.randrange(1 << 32)
    print(f"seed {seed}", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["TOLLGATE_CACHE"] = f"{scratch}/cache"
        folder = Path(scratch) / "market"
        before = trade(old, folder)
        kills = upgrade(old, new, folder, random.Random(seed))
        check(new, folder, before)
    statuses = Counter(it.get("status", 200) for it in before.values())
    print(f"PASS: the old market answered {dict(statuses)}; the upgrade was killed {kills} times")


if __name__ == "__main__":
    main()
